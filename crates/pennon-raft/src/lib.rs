//! The replicated log: openraft with a synced log, snapshots and the restart rule.
//!
//! The crate starts no thread, reads only tokio's clock, and does its I/O through [`FileSystem`]
//! and [`Network`], so that a simulation can run it unchanged.

mod addresses;
mod admission;
mod applier;
mod cluster_marker;
mod config;
mod damage;
mod election_delay;
mod failure_detector;
mod file_system;
mod frame;
mod handler;
mod latency_monitor;
mod leadership;
mod log;
mod log_forwarding;
mod maintenance;
mod messages;
mod network;
mod node;
mod peers;
mod read_index;
mod snapshot;
mod state_machine;
mod status;
#[cfg(test)]
mod storage_tests;
mod types;

pub use config::RaftConfig;
pub use file_system::{BlockingTask, DiskFileSystem, FileSystem, WritableFile};
pub use messages::method;
pub use network::{ChannelNetwork, Network, RAFT_METHODS};
pub use node::{Proposal, RaftNode};
pub use state_machine::{SnapshotWriter, StateMachine};
pub use status::{Admission, Leadership, MemberStatus, RaftStatus, Term};
