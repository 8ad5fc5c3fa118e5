//! The replicated log: openraft with a synced log, snapshots and the restart rule.

mod config;
mod file_system;
mod network;
mod node;
mod state_machine;
mod status;

pub use config::RaftConfig;
pub use file_system::{BlockingTask, DiskFileSystem, FileSystem, WritableFile};
pub use network::{Network, RAFT_METHODS};
pub use node::{Proposal, RaftNode};
pub use state_machine::{SnapshotWriter, StateMachine};
pub use status::{Admission, Leadership, MemberStatus, RaftStatus, Term};
