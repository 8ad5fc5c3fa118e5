//! A leader that no cache node reaches passes its role to a voter that they do reach.
//!
//! Cache nodes ask the other voters for the leader only while their heartbeats go unanswered, so a
//! cluster whose cache nodes are all down keeps its leader.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::future::join_all;
use pennon_core::NodeId;
use pennon_proto::catalog::method;
use tokio::time::sleep;

use crate::context::Context;

const CHECK_INTERVAL: Duration = Duration::from_millis(150);
/// Intervals are counted, not timed, so that a pause of the process is not taken for a partition.
const MAX_SILENT_INTERVAL_COUNT: u32 = 5;

pub(crate) async fn watch_for_isolation(context: Arc<Context>) {
    let (mut silent_interval_count, mut previous_counts) = (0, BTreeMap::new());
    let mut own_count = context.contact_count.load(Relaxed);
    loop {
        sleep(CHECK_INTERVAL).await;
        silent_interval_count = MAX_SILENT_INTERVAL_COUNT.min(silent_interval_count + 1);
        let counts = match silent_interval_count {
            MAX_SILENT_INTERVAL_COUNT => read_contact_counts(&context).await,
            _ => BTreeMap::new(),
        };
        let has_risen = |id: &NodeId| previous_counts.get(id).is_some_and(|it| *it < counts[id]);
        let node_ids: Vec<_> = counts.keys().copied().filter(has_risen).collect();
        let current_count = context.contact_count.load(Relaxed);
        if std::mem::replace(&mut own_count, current_count) != current_count {
            silent_interval_count = 0;
        } else if !node_ids.is_empty() {
            tracing::warn!(
                ?node_ids,
                "cache nodes reach only other voters; transferring the leadership"
            );
            context.raft.transfer_leadership(&node_ids).await;
            silent_interval_count = 0;
        }
        previous_counts = counts;
    }
}

async fn read_contact_counts(context: &Context) -> BTreeMap<NodeId, u64> {
    let read_count = async |(node_id, address): (NodeId, String)| {
        Some((
            node_id,
            context.read_member_value(node_id, &address, method::GET_CONTACT_COUNT).await.ok()?,
        ))
    };
    join_all(context.list_other_members().into_iter().map(read_count))
        .await
        .into_iter()
        .flatten()
        .collect()
}
