//! Commits from unmodified Lance clients.
//!
//! Such a client lists `_versions/`, builds the next manifest, stages it in the gateway and asks
//! for that version by compare-and-swap. The catalog's parent check alone makes this safe. Turns
//! only make it fair and fast: the gateway holds the listing until the table's primary has paused
//! every other writer, so that the compare-and-swap succeeds.

mod commit;
mod handle;
mod peer;
mod turn;
mod turn_queue;

pub use commit::{StagedManifest, commit_staged_manifests, stage_manifest};
pub use handle::{Handle, RequestGuard, reserve_turn_for_retry};
pub use peer::{PEER_METHOD, handle_peer_request};

#[derive(Default)]
pub struct StockState {
    /// The writers that use this node's gateway.
    pub handles: handle::HandleRegistry,
    staged_commits: commit::StagedCommits,
    /// The turns of the tables whose primary this node is.
    turn_queues: turn_queue::TurnQueues,
}
