//! A leader that is cut off from the cache nodes or from the store passes its role to a voter that is not.
//!
//! Cache nodes contact every voter, often while their heartbeats go unanswered and rarely otherwise. A
//! cluster whose cache nodes are all down keeps its leader. If no voter reaches both, one that the cache
//! nodes reach leads, because it can commit under the ownership lease of another.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use pennon_core::NodeId;
use pennon_proto::catalog::method;
use tokio::time::sleep;

use crate::{config::DEFAULT_OWNERSHIP_LEASE_MS, context::Context};

const CHECK_INTERVAL: Duration = Duration::from_millis(150);
/// Intervals are counted, not timed, so that a pause of the process is not taken for a partition.
const MAX_SILENT_INTERVAL_COUNT: u32 = 5;

/// A counter that each voter has, and that rises while the voter reaches `peer_name`.
struct Link<'a> {
    peer_name: &'static str,
    counter: &'a AtomicU64,
    /// Reads the counter of another voter.
    method: u8,
    check_interval: Duration,
    /// How much later than the other voters the leader may recover from an outage of them all.
    recovery_timeout: Duration,
}

pub(crate) async fn watch_for_isolation(context: Arc<Context>) {
    let cache_link = Link {
        peer_name: "the cache nodes",
        counter: &context.contact_count,
        method: method::GET_CONTACT_COUNT,
        check_interval: CHECK_INTERVAL,
        recovery_timeout: Duration::ZERO,
    };
    // Each voter reads the marker about four times in a lease.
    let lease =
        Duration::from_millis(context.config.ownership_lease_ms.max(DEFAULT_OWNERSHIP_LEASE_MS));
    let store_link = Link {
        peer_name: "the store",
        counter: &context.marker_read_count,
        method: method::GET_MARKER_READ_COUNT,
        check_interval: lease / 8,
        recovery_timeout: lease * 3 / 4,
    };
    tokio::join!(watch_link(&context, cache_link), watch_link(&context, store_link));
}

async fn watch_link(context: &Context, link: Link<'_>) {
    let (mut silent_interval_count, mut previous_counts) = (0, BTreeMap::new());
    let mut own_count = link.counter.load(Relaxed);
    loop {
        sleep(link.check_interval).await;
        silent_interval_count = MAX_SILENT_INTERVAL_COUNT.min(silent_interval_count + 1);
        let counts = match silent_interval_count {
            MAX_SILENT_INTERVAL_COUNT => read_contact_counts(context, link.method).await,
            _ => BTreeMap::new(),
        };
        let mut node_ids = list_risen_counts(&previous_counts, &counts);
        if !node_ids.is_empty() && !link.recovery_timeout.is_zero() {
            // A successor that no cache node reaches would pass the role back.
            let own_contact_count = context.contact_count.load(Relaxed);
            let first_counts = read_contact_counts(context, method::GET_CONTACT_COUNT).await;
            sleep(link.recovery_timeout).await;
            let last_counts = read_contact_counts(context, method::GET_CONTACT_COUNT).await;
            if context.contact_count.load(Relaxed) != own_contact_count {
                let contacted_ids = list_risen_counts(&first_counts, &last_counts);
                node_ids.retain(|node_id| contacted_ids.contains(node_id));
            }
        }
        let current_count = link.counter.load(Relaxed);
        if std::mem::replace(&mut own_count, current_count) != current_count {
            silent_interval_count = 0;
        } else if !node_ids.is_empty() {
            tracing::warn!(
                ?node_ids,
                "only other voters reach {}; transferring the leadership",
                link.peer_name
            );
            context.raft.transfer_leadership(&node_ids).await;
            silent_interval_count = 0;
        }
        previous_counts = counts;
    }
}

fn list_risen_counts(
    previous_counts: &BTreeMap<NodeId, u64>,
    counts: &BTreeMap<NodeId, u64>,
) -> Vec<NodeId> {
    let has_risen = |id: &NodeId| previous_counts.get(id).is_some_and(|it| *it < counts[id]);
    counts.keys().copied().filter(has_risen).collect()
}

async fn read_contact_counts(context: &Context, method: u8) -> BTreeMap<NodeId, u64> {
    let read_count = async |(node_id, address): (NodeId, String)| {
        Some((node_id, context.read_member_value(node_id, &address, method).await.ok()?))
    };
    join_all(context.list_other_members().into_iter().map(read_count))
        .await
        .into_iter()
        .flatten()
        .collect()
}
