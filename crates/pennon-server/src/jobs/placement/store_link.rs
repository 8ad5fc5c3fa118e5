//! Detects that this node is cut off from a store that other cache nodes reach.
//!
//! The leader then counts no contact from it, since it cannot write. In an outage of the whole store
//! no node can, so a peer has to confirm that the store answers. Placement ignores the result, but the
//! other nodes take over its compactions and exports.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use pennon_core::NodeId;
use pennon_store::{IDENTITY_KEY, Priority, Store};
use pennon_transport::{decode_message, encode_message};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, timeout};

use super::Placer;
use crate::{
    cluster::{ClusterView, peers::method},
    write::Writer,
};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
pub const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// A store that answers no read for this long counts as unreachable, not as slow.
pub const MAX_STORE_LATENCY: Duration = Duration::from_secs(10);
/// Bounds the probes of a large cluster during an outage of the store.
const PROBED_PEER_COUNT: usize = 3;
/// A node may recover from an outage of the store this much later than its peers.
const MIN_PARTITION_DURATION: Duration = Duration::from_secs(4);
/// A partition counts as an outage again once no peer has reached the store for this long.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(15);

/// Maintains [`Placer::is_cut_off_from_store`]. Sends no request while the store answers.
pub async fn watch_store_link(placer: Arc<Placer>, store: Arc<Store>, writer: Arc<Writer>) {
    // The first and the latest time in this failure at which a peer reached the store.
    let mut confirmation_times: Option<(Instant, Instant)> = None;
    loop {
        sleep(CHECK_INTERVAL).await;
        let has_failed = store.is_unresponsive() || writer.find_store_outage().is_some();
        let is_linked = !has_failed
            || probe_store(&store, PROBE_TIMEOUT).await
                && !writer.is_only_node_without_uploads().await;
        confirmation_times
            .take_if(|(_, latest)| is_linked || latest.elapsed() > CONFIRMATION_TIMEOUT);
        let is_cut_off = confirmation_times
            .is_some_and(|(first, latest)| latest - first >= MIN_PARTITION_DURATION);
        let was_cut_off = std::mem::replace(&mut *placer.is_cut_off_from_store.lock(), is_cut_off);
        if is_cut_off && !was_cut_off {
            tracing::warn!("only other cache nodes reach the store");
        }
        if is_cut_off {
            report_store_loss(&placer.cluster).await;
        }
        if !is_linked && probe_store_from_peers(&placer.cluster).await {
            let now = Instant::now();
            confirmation_times.get_or_insert((now, now)).1 = now;
        }
    }
}

/// Whether the store answers this read, or another one meanwhile. Throttling is an answer.
pub async fn probe_store(store: &Arc<Store>, probe_timeout: Duration) -> bool {
    let reader = store.clone();
    let read = async move { reader.get_if_present(IDENTITY_KEY, Priority::Maintenance).await };
    // The read outlasts `probe_timeout`, or else a slow store would stay unresponsive.
    match timeout(probe_timeout, tokio::spawn(timeout(MAX_STORE_LATENCY, read))).await {
        Ok(result) => matches!(result, Ok(Ok(Ok(_)))),
        Err(_) => !store.is_unresponsive(),
    }
}

/// The next check repeats a report that fails.
async fn report_store_loss(cluster: &ClusterView) {
    let report = |peer_id| async move {
        let body = encode_message(&cluster.info.id)?;
        cluster.peers.call(peer_id, method::REPORT_STORE_LOSS, body, PROBE_TIMEOUT).await
    };
    join_all(list_peers(cluster).into_iter().map(report)).await;
}

/// A peer that the leader does not reach counts too.
fn list_peers(cluster: &ClusterView) -> Vec<NodeId> {
    let metadata = cluster.catalog.get_metadata();
    metadata.cache_nodes.keys().copied().filter(|node_id| *node_id != cluster.info.id).collect()
}

async fn probe_store_from_peers(cluster: &ClusterView) -> bool {
    let mut peer_ids = list_peers(cluster);
    peer_ids.shuffle(&mut rand::rng());
    let probes = peer_ids.into_iter().take(PROBED_PEER_COUNT).map(|peer_id| {
        cluster.peers.call(peer_id, method::PROBE_STORE, Bytes::new(), 2 * PROBE_TIMEOUT)
    });
    let mut replies = join_all(probes).await.into_iter().flatten();
    replies.any(|reply| decode_message(&reply).unwrap_or(false))
}
