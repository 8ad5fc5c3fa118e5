//! The handle of a running Raft node.
#![allow(unused_variables)]

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use pennon_core::{Error, NodeId, Result};
use tokio::sync::watch;

use crate::{FileSystem, Leadership, Network, RaftConfig, RaftStatus, StateMachine, Term};

/// Resolves once the command is applied on this node. `Unavailable` means that the command is in
/// no log, and `OutcomeUnknown` that it may still commit.
pub type Proposal<Output> = BoxFuture<'static, Result<Output>>;

pub struct RaftNode<S: StateMachine> {
    state_machine: std::marker::PhantomData<fn() -> S>,
}

impl<S: StateMachine> RaftNode<S> {
    /// Reads the disk and returns without waiting for a peer. The caller must then pass
    /// `RAFT_METHODS` to `handle_request`.
    pub async fn start(
        config: RaftConfig,
        state_machine: S,
        file_system: Arc<dyn FileSystem>,
        network: Arc<dyn Network>,
    ) -> Result<Arc<Self>> {
        todo!()
    }

    /// Queues `command` at the time of the call. Commands of one term enter the log in call order
    /// and with no gap: once one fails, this node accepts no other in that term. Dropping the
    /// future does not cancel the command. The caller bounds the number of commands in flight.
    pub fn propose(&self, term: Term, command: Bytes) -> Proposal<S::Output> {
        todo!()
    }

    /// Confirms with a quorum that this node leads, and returns an index at or above that of every
    /// entry committed before the call, once this node has applied it. Uses no clock. Fails with
    /// `Unavailable` on a follower or without a quorum.
    pub async fn read_index(&self) -> Result<u64> {
        todo!()
    }

    /// Returns once `StateMachine::publish` has been called for `index` or a later one.
    pub async fn wait_until_applied(&self, index: u64) -> Result<()> {
        todo!()
    }

    pub fn watch_leadership(&self) -> watch::Receiver<Leadership> {
        todo!()
    }

    /// The id and RPC address of each member, as this node knows them.
    pub fn get_members(&self) -> Vec<(NodeId, String)> {
        todo!()
    }

    /// Whether the restart rule lets this node vote.
    pub fn is_admitted(&self) -> bool {
        todo!()
    }

    /// Answers one of `RAFT_METHODS` from an authenticated node.
    pub async fn handle_request(&self, method: u8, body: Bytes) -> Result<Bytes> {
        todo!()
    }

    /// Asks each member for its status, with a short timeout.
    pub async fn get_status(&self) -> RaftStatus {
        todo!()
    }

    /// On the leader: copies the log to a running node, then makes it a voter.
    pub async fn add_voter(&self, node_id: NodeId, address: String) -> Result<()> {
        todo!()
    }

    /// On the leader: removes a member, which may be the leader itself.
    pub async fn remove_voter(&self, node_id: NodeId) -> Result<()> {
        todo!()
    }

    /// The operator's override: this node trusts its disk and the peers that answer. It can lose
    /// acknowledged commits if its disk is older than it was when the node stopped.
    pub fn force_admission(&self) {
        todo!()
    }

    /// Returns the error that stopped the node, such as a failed fsync. The process must exit.
    pub async fn wait_for_failure(&self) -> Error {
        todo!()
    }

    /// Transfers leadership if this node leads, then stops. Keep serving `handle_request` until
    /// it returns.
    pub async fn shutdown(&self) {
        todo!()
    }
}
