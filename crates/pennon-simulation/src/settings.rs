//! The settings of the simulated service, and the bugs that can be planted in it.

use std::sync::OnceLock;

/// Short, so that ids, versions and files expire within a run.
pub const TRANSACTION_LIFETIME_S: u64 = 4;
pub const ORPHAN_AGE_S: u64 = 2 * TRANSACTION_LIFETIME_S;
pub const RETENTION_S: u64 = 3;
pub const CLUSTER_SECRET: &str = "simulation";

/// Each is planted in this crate, at the boundary of the production code, which has no switch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum PlantedBug {
    /// `sync_data` returns before the bytes are durable.
    AcknowledgeBeforeFsync,
    /// A catalog node answers a read barrier at once.
    SkipBarrier,
    /// A voter confirms any leader to a cache node.
    ConfirmAnyLeader,
    /// A restarted voter confirms a leader to a cache node before it has restored its vote.
    ConfirmBeforeRestoringVote,
    /// A leader does not notice that a cache node asks the voters of an earlier membership.
    AcceptOldQuorum,
    /// A delta that was resolved against an old head passes the parent check.
    SkipParentCheck,
    /// A catalog node does not recognize a repeated transaction id.
    SkipDeduplication,
    /// A restarted voter overrides the restart rule.
    VoteAfterRestart,
}

pub static PLANTED_BUG: OnceLock<PlantedBug> = OnceLock::new();

pub fn is_planted(bug: PlantedBug) -> bool {
    PLANTED_BUG.get() == Some(&bug)
}

pub fn has_planted_bug() -> bool {
    PLANTED_BUG.get().is_some()
}
