//! The types that openraft is instantiated with.

use std::any::Any;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use openraft::raft::responder::Responder;
use openraft::type_config::alias;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

openraft::declare_raft_types!(
    pub Types: D = Command, R = Output, Responder<T> = Reply<T>
);

pub type Raft = openraft::Raft<Types, crate::applier::Applier>;
pub type Entry = alias::EntryOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Membership = alias::MembershipOf<Types>;
pub type Snapshot = alias::SnapshotOf<Types, crate::snapshot::SnapshotFile>;
pub type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub type StoredMembership = alias::StoredMembershipOf<Types>;
pub type Vote = alias::VoteOf<Types>;

#[derive(Clone, Serialize, Deserialize)]
pub struct Command(pub Bytes);

impl fmt::Display for Command {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} bytes", self.0.len())
    }
}

impl fmt::Debug for Command {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// A `StateMachine::Output`. It never leaves the process, though openraft requires `Serialize`.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Output {
    #[serde(skip)]
    pub value: Mutex<Option<Box<dyn Any + Send>>>,
}

/// Delivers the result of one proposal.
pub struct Reply<T> {
    pub sender: oneshot::Sender<T>,
    /// Set if the proposal ends without committing.
    pub failure_flag: Option<Arc<AtomicBool>>,
}

impl<T: Send + 'static> Responder<Types, T> for Reply<T> {
    fn on_commit(&mut self, _log_id: LogId) {
        self.failure_flag = None;
    }

    fn on_complete(self, result: T) {
        if let Some(failure_flag) = self.failure_flag {
            failure_flag.store(true, Ordering::Release);
        }
        let _ = self.sender.send(result);
    }
}

/// The approximate size of `entry` in memory and on disk.
pub fn get_entry_bytes(entry: &Entry) -> u64 {
    const OVERHEAD_BYTES: u64 = 64;
    match &entry.payload {
        openraft::EntryPayload::Normal(command) => OVERHEAD_BYTES + command.0.len() as u64,
        _ => OVERHEAD_BYTES,
    }
}

/// Whether `is_counted` holds for a majority of each set of voters in `membership`.
pub fn has_quorum(membership: &StoredMembership, is_counted: impl Fn(u64) -> bool) -> bool {
    let mut voter_sets = membership.get_joint_config().iter();
    voter_sets.all(|ids| ids.iter().filter(|&&id| is_counted(id)).count() > ids.len() / 2)
}
