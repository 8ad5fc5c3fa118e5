//! Fails writes quickly on a node that cannot write to the store, so that clients try another node.
//!
//! Otherwise each write would hold its keys for the store's whole retry timeout, one after another.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use pennon_core::{Error, ErrorKind, Result, ensure};
use tokio::time::{Instant, MissedTickBehavior, interval};

use super::Writer;

const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// A store that takes less than this for a probe is only slow.
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(5);
/// A write that arrives after the end of an outage outlasts the next probe.
const MIN_WRITE_DURATION: Duration = Duration::from_secs(2);

impl Writer {
    /// If `error` is a failure of the store, an outage lasts from now until a probe is uploaded.
    pub(super) fn record_write_error(self: &Arc<Self>, error: &Error) {
        if !error.is_from_store || error.kind != ErrorKind::Unavailable {
            return;
        }
        let mut started_at = self.store_outage_started_at.lock();
        if started_at.is_none() {
            *started_at = Some(Instant::now());
            self.runtime.background.spawn(self.clone().probe_store());
        }
    }

    /// Cleanup deletes the uploaded probe as an orphan.
    async fn probe_store(self: Arc<Self>) {
        let (mut uploads, mut timer) = (FuturesUnordered::new(), interval(PROBE_INTERVAL));
        timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                _ = timer.tick() => uploads.push(self.shared_uploader.upload(Default::default(), Bytes::from_static(b"probe"))),
                Some(result) = uploads.next() => if result.is_ok() { break },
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
