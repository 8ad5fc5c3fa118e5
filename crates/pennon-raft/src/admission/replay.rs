//! An admitted node has the log, but may need long to apply it. It could not serve as the leader
//! until then, so it is not ready, and leaves elections to the other voters.

use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;

use crate::node::NodeState;
use crate::types::Raft;

/// Returns once the node has applied its log, and what the current leader has committed since.
pub async fn wait_for_replay(node: &NodeState, raft: &Raft) {
    let get_end_index = || node.log.lock_state().get_last_log_id().next_index();
    let (initial_end_index, mut target_log_id) = (get_end_index(), None);
    let mut target_set_at = tokio::time::Instant::now();
    loop {
        let (applied, committed, vote) = {
            let metrics = raft.metrics();
            let metrics = metrics.borrow_watched();
            (metrics.last_applied, metrics.local_committed, metrics.vote)
        };
        let is_lagging = target_set_at.elapsed() > node.config.get_election_timeout() / 2;
        // Only a leader commits the rest of the log, so a node that is not applying must campaign.
        raft.runtime_config().elect(!is_lagging);
        if applied >= target_log_id {
            if !is_lagging
                && applied.next_index() >= initial_end_index.min(get_end_index())
                && target_log_id.is_some_and(|log_id| log_id.leader_id == vote.leader_id)
            {
                return;
            }
            (target_log_id, target_set_at) = (committed, tokio::time::Instant::now());
        }
        tokio::time::sleep(node.config.get_heartbeat_interval() / 5).await;
    }
}
