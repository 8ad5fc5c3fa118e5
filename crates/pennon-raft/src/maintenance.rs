//! The periodic work of a node: snapshots, purging, and yielding leadership without a quorum.

use std::sync::atomic::Ordering;

use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use openraft::errors::Fatal;

use crate::leadership::get_quorum_silence;
use crate::node::NodeState;
use crate::types::{Raft, Types};

/// Returns only after openraft has stopped.
pub async fn run_maintenance(node: &NodeState, raft: &Raft) -> Result<(), Fatal<Types>> {
    // Ticks are counted, not timed, so that a pause of this process is not taken for a partition.
    let mut ticks_without_quorum = 0;
    loop {
        tokio::time::sleep(node.config.get_heartbeat_interval()).await;
        let timeout = node.config.get_election_timeout();
        let has_quorum = get_quorum_silence(raft).is_some_and(|silence| silence < timeout);
        let election_delay = &node.log.election_delay;
        if has_quorum {
            election_delay.finish_election();
        }
        let is_isolated = raft.is_leader() && !has_quorum && election_delay.check_elapsed().is_ok();
        ticks_without_quorum = if is_isolated { ticks_without_quorum + 1 } else { 0 };
        // A leader that can send but not receive would keep its followers from campaigning for
        // ever. It alternates one timeout of heartbeats with three of silence.
        let timeout_count = ticks_without_quorum * node.config.heartbeat_interval_ms
            / node.config.election_timeout_ms;
        node.is_leader_silent.store(!timeout_count.is_multiple_of(4), Ordering::Relaxed);
        compact_log(node, raft).await?;
    }
}

async fn compact_log(node: &NodeState, raft: &Raft) -> Result<(), Fatal<Types>> {
    let (snapshot_log_id, last_applied) = {
        let metrics = raft.metrics();
        let metrics = metrics.borrow_watched();

        (metrics.snapshot, metrics.last_applied)
    };
    let (new_bytes, purge_index) = {
        let log = node.log.lock_state();
        metrics::gauge!("pennon_raft_log_bytes").set(log.count_bytes(0..u64::MAX) as f64);
        let retained_bytes = node.config.retained_log_bytes;
        (
            log.count_bytes(snapshot_log_id.next_index()..last_applied.next_index()),
            snapshot_log_id.and_then(|log_id| log.find_purge_index(log_id.index, retained_bytes)),
        )
    };
    // Waiting for as much log as the snapshot is large keeps the write amplification at 2.
    let snapshot_bytes = node.snapshots.get_current().map_or(0, |it| it.snapshot.state_bytes);
    let interval_bytes = snapshot_bytes.max(node.config.snapshot_interval_bytes);
    // Voters that wrote their snapshots together would leave no quorum with an idle disk.
    let addresses = node.get_addresses();
    let rank = addresses.range(..node.get_id()).count() as u64;
    let delay_bytes = interval_bytes * rank / (2 * addresses.len().max(1) as u64);
    let erased_index = node.log.erasure.find_required_index();
    let is_erasure_applied = erased_index.is_some_and(|index| index < last_applied.next_index());
    let covered_index = erased_index.filter(|index| *index < snapshot_log_id.next_index());
    if new_bytes >= interval_bytes + delay_bytes || is_erasure_applied && covered_index.is_none() {
        raft.trigger().snapshot().await?;
    }
    if let Some(index) = purge_index.max(covered_index) {
        raft.trigger().purge_log(index).await?;
    }
    Ok(())
}
