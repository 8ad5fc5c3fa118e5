//! The main task of a simulated catalog process: a production node behind a faulty front end.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use pennon_catalog::{
    CatalogConfig, CatalogNode, ConnectionState, Environment, PeerConfig, Threads,
};
use pennon_core::{Error, NodeId, Result, TransactionId, ensure, error};
use pennon_proto::catalog::{
    BarrierReply, BarrierRequest, CommitOperation, build_system_clock, method,
};
use pennon_raft::{RaftConfig, method as raft_method};
use pennon_transport::{
    Body, Handler, RemoteIdentity, ServerOptions, decode_message, encode_message, serve_connection,
};
use rand::random_bool;
use rand::seq::IteratorRandom;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use crate::environment::HostId;
use crate::environment::disk::Disk;
use crate::environment::network::{Incoming, Interface, NETWORK};
use crate::environment::store::connect_to_store;
use crate::history::{HISTORY, count_event};
use crate::settings::{
    CLUSTER_SECRET, ORPHAN_AGE_S, PlantedBug, RETENTION_S, TRANSACTION_LIFETIME_S, is_planted,
};

/// What the driver sees of one catalog process.
#[derive(Default)]
pub struct ServerStatus {
    pub node: Mutex<Option<Arc<CatalogNode>>>,
    pub exit_status: Mutex<Option<Result<()>>>,
    /// Asks for a graceful stop.
    pub shutdown: CancellationToken,
}

pub struct HostOptions {
    pub host_id: HostId,
    pub peer_ids: Vec<HostId>,
    pub disk: Disk,
    pub snapshot_interval_bytes: u64,
    pub is_restart: bool,
}

pub async fn run_catalog_server(options: HostOptions, status: Arc<ServerStatus>) {
    let result = serve_catalog(options, &status).await;
    *status.exit_status.lock() = Some(result);
}

async fn serve_catalog(options: HostOptions, status: &ServerStatus) -> Result<()> {
    let HostOptions { host_id, peer_ids, disk, snapshot_interval_bytes, is_restart } = options;
    let create_peer = |&id: &HostId| PeerConfig { id: NodeId(id), address: id.to_string() };
    let config = CatalogConfig {
        node_id: NodeId(host_id),
        peers: peer_ids.iter().map(create_peer).collect(),
        // It stays set, as it does under `pennon dev`, and must never create a second cluster.
        create_cluster: true,
        cluster_secret: CLUSTER_SECRET.into(),
        default_retention_s: RETENTION_S,
        transaction_lifetime_s: TRANSACTION_LIFETIME_S,
        archive_interval_ms: 700,
        cleanup_interval_ms: 1000,
        orphan_age_s: ORPHAN_AGE_S,
        replication_delay_s: 3,
        ..CatalogConfig::default()
    };
    let raft_config = RaftConfig {
        snapshot_interval_bytes,
        snapshot_chunk_bytes: 16 << 10,
        segment_bytes: snapshot_interval_bytes / 4,
        retained_log_bytes: snapshot_interval_bytes / 4,
        ..config.build_raft_config()
    };
    let (clock, network, store) =
        (build_system_clock(), Interface::new(host_id), connect_to_store(host_id));
    let threads = Threads::share_current_runtime();
    let environment =
        Environment { clock, file_system: Arc::new(disk), network, store, raft_config, threads };
    let node = CatalogNode::start(config, environment).await?;
    if is_restart && is_planted(PlantedBug::VoteAfterRestart) {
        node.handle(&ConnectionState::default(), method::FORCE_TRUSTED_ADMISSION, Bytes::new())
            .await?;
    }
    *status.node.lock() = Some(node.clone());
    tokio::spawn(accept_incoming(Arc::new(FrontEnd { host_id, node: node.clone() })));
    match status.shutdown.run_until_cancelled(node.wait_for_failure()).await {
        Some(failure) => return Err(failure),
        None => node.shutdown().await,
    }
    Ok(())
}

async fn accept_incoming(front_end: Arc<FrontEnd>) {
    let (sender, mut receiver) = mpsc::unbounded_channel();
    NETWORK.lock().listeners.insert(front_end.host_id, sender);
    let options = ServerOptions::new(CLUSTER_SECRET, None).expect("options without TLS");
    while let Some(incoming) = receiver.recv().await {
        let (front_end, options) = (front_end.clone(), options.clone());
        tokio::spawn(async move {
            match incoming {
                Incoming::Connection(stream) => {
                    let _ =
                        serve_connection(stream, &*front_end, &options, &Default::default()).await;
                }
                Incoming::Request { method, body, reply } => {
                    if method == raft_method::SNAPSHOT_CHUNK {
                        count_event("snapshot_chunks");
                    }

                    reply(
                        front_end
                            .node
                            .handle(&ConnectionState::default(), method, body)
                            .await
                            .map(Body::into_bytes),
                    );
                }
            }
        });
    }
}

/// Refuses requests, loses the replies to commits and commands, and sends late copies of those to
/// any catalog node.
struct FrontEnd {
    host_id: HostId,
    node: Arc<CatalogNode>,
}

impl Handler for FrontEnd {
    type ConnectionState = ConnectionState;

    async fn authenticate(&self, peer: RemoteIdentity) -> Result<ConnectionState> {
        self.node.authenticate(peer).await
    }

    async fn handle(
        &self,
        connection: &ConnectionState,
        method: u8,
        mut body: Bytes,
    ) -> Result<Body> {
        if method == method::READ_BARRIER && is_planted(PlantedBug::SkipBarrier) {
            return encode_message(&BarrierReply {
                event_count: 0,
                is_confirmed: true,
                new_quorum: None,
                min_interval_us: 0,
                pending_table_ids: None,
            });
        }
        if method == method::READ_BARRIER && is_planted(PlantedBug::AcceptOldQuorum) {
            let mut request: BarrierRequest = decode_message(&body)?;
            request.quorum_id = request.quorum_id.and(self.node.get_read_quorum_id());
            body = encode_message(&request)?.into_bytes();
        }
        if method == method::COMMIT && is_planted(PlantedBug::SkipDeduplication) {
            let mut operations: Vec<CommitOperation> = decode_message(&body)?;
            operations.iter_mut().for_each(disguise_repeat);
            body = encode_message(&operations)?.into_bytes();
        }
        let refusal_rate = NETWORK.lock().faults.loss / 4.0;
        ensure!(!random_bool(refusal_rate), Overloaded, "the request was refused");
        let mut is_reply_lost = false;
        if matches!(method, method::COMMIT | method::EXECUTE)
            && !is_membership_change(method, &body)
        {
            let mut network = NETWORK.lock();
            is_reply_lost = random_bool(network.faults.loss);
            let destination = network.listeners.keys().copied().choose(&mut rand::rng());
            if let Some(destination) = destination.filter(|_| random_bool(network.faults.repeat)) {
                network.send_request((self.host_id, destination), method, body.clone(), None);
            }
        }
        let result = self.node.handle(connection, method, body).await;
        if method == raft_method::CONFIRM_LEADER {
            count_event(if result.is_ok() { "direct_confirmations" } else { "direct_refusals" });
            if result.as_ref().is_err_and(is_refusal_ignored) {
                return encode_message(&());
            }
        }
        if is_reply_lost { Err(error!(OutcomeUnknown, "the reply was lost")) } else { result }
    }
}

fn is_refusal_ignored(refusal: &Error) -> bool {
    is_planted(PlantedBug::ConfirmAnyLeader)
        || is_planted(PlantedBug::ConfirmBeforeRestoringVote)
            && refusal.message.contains("has restarted")
}

/// These have no recorded outcome, so a late copy would undo a later change.
fn is_membership_change(method: u8, body: &[u8]) -> bool {
    use pennon_proto::catalog::{
        Command::{AddVoter, RemoveVoter},
        CommandOptions,
    };
    let request = decode_message::<(TransactionId, _, CommandOptions)>(body);
    method == method::EXECUTE && matches!(request, Ok((_, AddVoter { .. } | RemoveVoter { .. }, _)))
}

/// Gives each later request of a transaction a new id for the same writes.
fn disguise_repeat(operation: &mut CommitOperation) {
    static SEEN_IDS: Mutex<BTreeSet<TransactionId>> = Mutex::new(BTreeSet::new());
    let parts = match operation {
        CommitOperation::Commit(requests, ..) => {
            requests.iter_mut().map(|it| (&mut it.transaction_id, it.table_id)).collect()
        }
        CommitOperation::Reject { transaction_id, table_id, .. } => {
            vec![(transaction_id, *table_id)]
        }
        CommitOperation::Renew(_) | CommitOperation::Admit(_) => return,
    };
    let original_id = *parts[0].0;
    if !SEEN_IDS.lock().insert(original_id) {
        let new_id = TransactionId::new(original_id.get_timestamp_ms(), rand::random());
        let writes = &mut HISTORY.lock().writes;
        for (transaction_id, table_id) in parts {
            writes.insert((new_id, table_id), writes[&(original_id, table_id)].clone());
            *transaction_id = new_id;
        }
    }
}
