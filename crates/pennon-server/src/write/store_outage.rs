//! Fails writes quickly on a node that cannot write to the store, so that clients try another node.
//!
//! Otherwise each write would hold its keys for the store's whole retry timeout, one after another.
//! The store may also refuse one node, as when its clock is wrong or its credentials are revoked.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use pennon_core::{Error, ErrorKind, Result, ensure, error, stored_format::FormatVersion};
use pennon_transport::decode_message;
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};

use super::Writer;
use crate::cluster::peers::method;

const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// A store that takes less than this for a probe is only slow.
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(5);
/// A write that arrives after the end of an outage outlasts the next probe.
const MIN_WRITE_DURATION: Duration = Duration::from_secs(2);

impl Writer {
    /// Returns the error of a write for its client. If `error` is a failure of the store, an outage
    /// lasts from now until a probe is uploaded.
    pub(super) async fn record_write_error(self: &Arc<Self>, error: Error) -> Error {
        if error.is_from_store && error.kind == ErrorKind::Unavailable {
            self.start_outage();
        }
        self.qualify_store_refusal(error).await
    }

    /// Makes a refusal of the store `Unavailable`, and starts an outage, if another node would succeed.
    pub(crate) async fn qualify_store_refusal(self: &Arc<Self>, error: Error) -> Error {
        let is_refusal = error.is_from_store && error.kind == ErrorKind::Internal;
        if !is_refusal || !Box::pin(self.is_only_node_without_uploads()).await {
            return error;
        }
        self.start_outage();
        let node_id = self.cluster.info.id;
        error!(Unavailable, "the object store refuses node {node_id}, but not its peers: {error}")
    }

    /// Whether a probe of this node fails, and that of a peer is uploaded. The calls within one
    /// `PROBE_INTERVAL` share the result.
    pub(crate) async fn is_only_node_without_uploads(&self) -> bool {
        let mut comparison = self.upload_comparison.lock().await;
        if let Some((_, result)) = comparison.filter(|it| it.0.elapsed() < PROBE_INTERVAL) {
            return result;
        }
        let peers = &self.cluster.peers;
        let probe_peer = |node_id| async move {
            let reply = peers.call(node_id, method::PROBE_UPLOAD, Bytes::new(), 2 * PROBE_TIMEOUT);
            decode_message::<bool>(&reply.await.ok()?).ok()?.then_some(())
        };
        let result = self.cluster.catalog.has_cluster_version(FormatVersion::V7)
            && !self.probe_upload().await
            && peers.call_any(&peers.sample_reachable_peers(), probe_peer).await.is_some();
        *comparison = Some((std::time::Instant::now(), result));
        result
    }

    /// Whether the store accepts a probe within `PROBE_TIMEOUT`.
    pub(crate) async fn probe_upload(&self) -> bool {
        timeout(PROBE_TIMEOUT, self.upload_probe()).await == Ok(true)
    }

    /// Cleanup deletes the uploaded probe as an orphan.
    async fn upload_probe(&self) -> bool {
        self.shared_uploader.upload(Default::default(), Bytes::from_static(b"probe")).await.is_ok()
    }

    fn start_outage(self: &Arc<Self>) {
        let mut started_at = self.store_outage_started_at.lock();
        if started_at.is_none() {
            *started_at = Some(Instant::now());
            self.runtime.background.spawn(self.clone().probe_store());
        }
    }

    async fn probe_store(self: Arc<Self>) {
        let (mut uploads, mut timer) = (FuturesUnordered::new(), interval(PROBE_INTERVAL));
        timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                _ = timer.tick() => uploads.push(self.upload_probe()),
                Some(is_uploaded) = uploads.next() => if is_uploaded { break },
            }
        }
        *self.store_outage_started_at.lock() = None;
    }

    /// The duration of the current outage, from `MIN_OUTAGE_DURATION` on.
    pub(crate) fn find_store_outage(&self) -> Option<Duration> {
        let duration = self.store_outage_started_at.lock().map(|it| it.elapsed());
        duration.filter(|duration| *duration >= MIN_OUTAGE_DURATION)
    }

    pub(super) fn check_store(&self, write_started_at: Instant) -> Result<()> {
        let Some(duration) = self.find_store_outage() else { return Ok(()) };
        ensure!(
            write_started_at.elapsed() < MIN_WRITE_DURATION,
            Unavailable,
            "node {} has not been able to write to the object store for {duration:.0?}",
            self.cluster.info.id
        );
        Ok(())
    }
}
