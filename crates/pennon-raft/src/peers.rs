//! The sending side of the requests between Raft nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{BoxStream, FuturesUnordered};
use futures::{Stream, StreamExt};
use openraft::async_runtime::WatchReceiver;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{BasicNode, RaftNetworkFactory, RaftNetworkV2};
use pennon_core::encoding::{append_value, encode_value, measure_value};
use pennon_core::{Error, ErrorKind, Result, ensure, error};
use pennon_transport::decode_message;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use crate::election_delay::MAX_ELECTION_DELAY;
use crate::messages::{Append, AppendKind, AppendRejection, Ballot, Probe, Report, method};
use crate::node::NodeState;
use crate::snapshot::{SnapshotFile, transfer};
use crate::types::{Snapshot, Types, Vote, get_entry_bytes, has_quorum};

/// Entries that arrive while this many requests are unanswered join the next request.
const MAX_APPENDS_IN_FLIGHT: usize = 4;
const MIN_APPENDED_BYTES_PER_MS: u64 = 1_000;

type RpcResult<T> = Result<T, RPCError<Types>>;

fn convert_error(error: Error) -> RPCError<Types> {
    RPCError::Unreachable(Unreachable::new(&error))
}

pub fn encode_request(node: &NodeState, target: u64, message: &impl Serialize) -> Result<Bytes> {
    let encode = || {
        let mut body = encode_value(&(target, node.log.get_cluster_id()))?;
        // A buffer that grew meanwhile would copy the bytes of an entry again.
        body.reserve(measure_value(message)?);
        append_value(&mut body, message).map(|()| body.into())
    };
    encode().map_err(|cause| error!(Internal, "cannot encode a Raft request: {cause}"))
}

/// Returns the reports of the nodes in `addresses` that answer in time, this node excepted.
pub async fn probe_peers(
    node: &Arc<NodeState>,
    addresses: BTreeMap<u64, String>,
    probe: &Probe,
) -> BTreeMap<u64, Report> {
    start_probes(node, addresses, probe).collect().await
}

/// Collects vote tokens, and fails unless a quorum can vote for this node. Once one has answered,
/// a silent member adds only half a heartbeat interval.
pub async fn probe_quorum(node: &Arc<NodeState>, probe: Probe) -> Result<()> {
    let membership = node.get_membership();
    let mut reports = start_probes(node, node.resolve_addresses(&membership), &probe);
    let mut voting_ids = BTreeSet::from([node.get_id()]);
    while !has_quorum(&membership, |node_id| voting_ids.contains(&node_id)) {
        let Some((node_id, report)) = reports.next().await else {
            return Err(error!(
                Unavailable,
                "the reachable voters {voting_ids:?} are not a quorum"
            ));
        };
        if report.is_vote_restored && !node.is_foreign(&report) {
            voting_ids.insert(node_id);
        }
    }
    // With the other tokens, a campaign does not depend on every disk of the first quorum.
    let _ = tokio::time::timeout(node.config.get_heartbeat_interval() / 2, reports.count()).await;
    Ok(())
}

/// Yields the reports as they arrive.
pub fn start_probes<'a>(
    node: &'a Arc<NodeState>,
    addresses: BTreeMap<u64, String>,
    probe: &'a Probe,
) -> BoxStream<'a, (u64, Report)> {
    let timeout = node.config.get_election_timeout() / 2;
    let peers = addresses.into_iter().filter(|(node_id, _)| *node_id != node.get_id());
    let calls = peers.map(|(target, address)| async move {
        let peer = PeerClient::new(node, target, address.clone());
        let result = peer.call::<Report>(method::PROBE, probe, timeout).await;
        if !result.as_ref().is_err_and(|error| error.kind == ErrorKind::Unauthenticated) {
            node.unauthenticated_peer_ids.lock().remove(&target);
        } else if node.unauthenticated_peer_ids.lock().insert(target) {
            tracing::warn!(node_id = target, address, "a peer has another cluster_secret");
        }
        match &result {
            Err(error) if error.kind == ErrorKind::Unsupported => {
                if node.incompatible_peer_ids.lock().insert(target) {
                    tracing::warn!(node_id = target, address, %error, "a peer uses another protocol");
                }
            }
            _ => drop(node.incompatible_peer_ids.lock().remove(&target)),
        }
        let report = result.ok()?;
        if !node.is_foreign(&report) {
            node.peer_addresses.record_report(target, &address, &report);
        }
        node.received_tokens.insert(target, report.vote_token);
        Some((target, report))
    });
    FuturesUnordered::from_iter(calls).filter_map(std::future::ready).boxed()
}

pub struct PeerClientFactory(pub Arc<NodeState>);

impl RaftNetworkFactory<Types> for PeerClientFactory {
    type Network = PeerClient;

    async fn new_client(&mut self, target: u64, member: &BasicNode) -> PeerClient {
        PeerClient {
            is_logged_address: true,
            ..PeerClient::new(&self.0, target, member.addr.clone())
        }
    }

    async fn new_heartbeat_client(&mut self, target: u64, member: &BasicNode) -> PeerClient {
        PeerClient { is_for_heartbeats: true, ..self.new_client(target, member).await }
    }
}

pub struct PeerClient {
    node: Arc<NodeState>,
    target: u64,
    address: String,
    /// Whether each request resolves `address`, as that of a member.
    is_logged_address: bool,
    is_for_heartbeats: bool,
}

impl PeerClient {
    pub fn new(node: &Arc<NodeState>, target: u64, address: String) -> Self {
        Self {
            node: node.clone(),
            target,
            address,
            is_logged_address: false,
            is_for_heartbeats: false,
        }
    }

    fn get_address(&self) -> String {
        match self.is_logged_address {
            true => self.node.resolve_address(self.target, &BasicNode::new(&self.address)),
            false => self.address.clone(),
        }
    }

    pub async fn call<T: DeserializeOwned>(
        &self,
        method: u8,
        message: &(impl Serialize + Sync),
        timeout: Duration,
    ) -> Result<T> {
        let body = encode_request(&self.node, self.target, message)?;
        decode_message(&self.node.network.call(&self.get_address(), method, body, timeout).await?)
    }

    /// Sends a request that keeps the follower from campaigning.
    pub async fn call_as_leader<T: DeserializeOwned>(
        &self,
        method: u8,
        message: &(impl Serialize + Sync),
        timeout: Duration,
    ) -> Result<T> {
        self.send_as_leader(method, encode_request(&self.node, self.target, message)?, timeout)
            .await
    }

    async fn send_as_leader<T: DeserializeOwned>(
        &self,
        method: u8,
        body: Bytes,
        timeout: Duration,
    ) -> Result<T> {
        let is_silent = self.node.is_leader_silent.load(Ordering::Relaxed);
        ensure!(!is_silent, Unavailable, "this leader has no quorum and is allowing an election");
        let (network, address) = (&self.node.network, self.get_address());
        let call = match self.is_for_heartbeats {
            true => network.call(&address, method, body, timeout),
            false => network.call_bulk(&address, method, body, timeout),
        };
        decode_message(&call.await?)
    }

    pub async fn send_append(
        &self,
        mut request: AppendEntriesRequest<Types>,
        kind: AppendKind,
    ) -> RpcResult<AppendResult<Types>> {
        // A read from a follower must not show an entry that a later read from the leader lacks.
        let last_applied =
            self.node.raft.get().and_then(|it| it.metrics().borrow_watched().last_applied);
        request.leader_commit = request.leader_commit.min(last_applied);
        let election_timeout = self.node.config.get_election_timeout();
        let entry_bytes: u64 = request.entries.iter().map(get_entry_bytes).sum();
        let (kind, timeout) = if self.is_for_heartbeats {
            // The next heartbeat waits for this one, so two may be lost without an election.
            (AppendKind::Heartbeat, election_timeout / 2)
        } else {
            let transfer_time = Duration::from_millis(entry_bytes / MIN_APPENDED_BYTES_PER_MS);
            (kind, election_timeout * 2 + transfer_time)
        };
        let get_own_address = || self.node.get_addresses().remove(&self.node.get_id());
        let leader_address = self.is_for_heartbeats.then(get_own_address).flatten();
        let append = Append { kind, request, leader_address };
        let (node, target) = (self.node.clone(), self.target);
        let encode = move || encode_request(&node, target, &append);
        let body = self.node.run_codec(entry_bytes, encode).await.map_err(convert_error)?;
        let result: Result<_, AppendRejection> =
            self.send_as_leader(method::APPEND, body, timeout).await.map_err(convert_error)?;
        Ok(result.map_err(Into::into))
    }
}

impl RaftNetworkV2<Types> for PeerClient {
    type SnapshotData = SnapshotFile;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<AppendResult<Types>> {
        self.send_append(request, AppendKind::First).await
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _: RPCOption,
    ) -> BoxFuture<'s, RpcResult<BoxStream<'s, RpcResult<AppendResult<Types>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let client = &*self;
        // A follower's state is rarely read, so it learns the commit index from heartbeats. That saves
        // a request for each entry, and it applies the entries of one heartbeat interval together.
        let calls = requests.enumerate().filter_map(|(position, mut request)| {
            let is_needed = position == 0 || !request.entries.is_empty();
            request.leader_commit.take_if(|_| position > 0);
            let kind = if position == 0 { AppendKind::First } else { AppendKind::Continuation };
            std::future::ready(is_needed.then(|| client.send_append(request, kind)))
        });
        Box::pin(std::future::ready(Ok(calls.buffered(MAX_APPENDS_IN_FLIGHT).boxed())))
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<VoteResponse<Types>> {
        self.node.log.election_delay.check_elapsed().map_err(convert_error)?;
        if self.node.failure_detector.is_leader_alive() {
            return Err(convert_error(error!(Unavailable, "the leader is not suspected")));
        }
        let timeout = self.node.config.get_election_timeout();
        let (response, vote_token) =
            self.call(method::PRE_VOTE, &request, timeout).await.map_err(convert_error)?;
        self.node.received_tokens.insert(self.target, vote_token);
        Ok(response)
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<VoteResponse<Types>> {
        let vote_token = self.node.received_tokens.get_for_campaign(request.vote, self.target);
        let vote_token = vote_token.ok_or_else(|| {
            convert_error(error!(Unavailable, "node {} gave no vote token", self.target))
        })?;
        let (ballot, started_at) = (Ballot { request, vote_token }, Instant::now());
        let response = self.call(method::VOTE, &ballot, MAX_ELECTION_DELAY).await;
        let response: VoteResponse<Types> = response.map_err(convert_error)?;
        if response.vote_granted {
            self.node.log.election_delay.record_step(started_at);
        }
        Ok(response)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let send = transfer::send_snapshot(&self.node.snapshots, self, vote, snapshot.snapshot);
        let result = tokio::select! {
            biased;
            closed = cancel => return Err(closed.into()),
            result = send => result,
        };
        // A restart discards the damaged file, and lets another node lead and send its own.
        let result = result.unwrap_or_else(|cause| Err(self.node.fail("read the snapshot", cause)));
        result.map_err(|error| Unreachable::new(&error).into())
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<TransferLeaderResponse<Types>> {
        let timeout = self.node.config.get_election_timeout() * 2;
        self.call(method::TRANSFER_LEADER, &request, timeout).await.map_err(convert_error)
    }
}
