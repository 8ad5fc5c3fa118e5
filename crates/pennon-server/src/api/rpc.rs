//! The listener of the binary transport: authorization and dispatch.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use pennon_core::{Error, NodeId, Permission, Result, TableId, TransactionId, error};
use pennon_proto::service::{
    CommitTransactionRequest, CreateTableRequest, DescribeTableRequest, FetchRequest,
    PrefetchRequest, RoutingMap, RoutingMapRequest, TableSelector, UploadRequest, UploadTarget,
    WriteRequest, method,
};
use pennon_transport::{
    Body, Executor, ExecutorSelector, Handler, RemoteIdentity, ServerOptions, encode_message,
};
use tokio::{net::TcpListener, runtime::Handle};
use tokio_util::sync::CancellationToken;

use super::{
    Services, admin,
    auth::Principal,
    peer::handle_peer_method,
    repeats::{authorize_write, record_refusal},
    request_decoding::{decode_request, reserve_decoded_bytes},
    running_writes::{RunningWrite, RunningWrites},
    upload::{Uploads, write_upload},
};
use crate::{
    cluster::peers,
    fetch::{FetchOrigin, Tenant, count_rows},
    lance_commit,
    runtime::{
        MemoryClass, TrackedMemory, TransportMemory,
        rpc_threads::{RpcThreads, count_fetch},
    },
    write::{self, Caller},
};

/// The memory of a connection and its task.
const CONNECTION_BYTES: usize = 4 << 10;
/// A routing map of thousands of tables takes milliseconds, and is built on a background thread.
const MAX_INLINE_MAP_TABLE_COUNT: u64 = 64;
/// A node that has not joined refuses connections for this long. After that the catalog may lack a
/// quorum, and the node must relay `pennon status` and `force-admit`.
const JOIN_REFUSAL_DURATION: Duration = Duration::from_secs(3);
const MAX_REQUEST_BYTES: usize = 256 << 20;
/// A bound on the size of a parsed transaction, as a multiple of its JSON.
const TRANSACTION_EXPANSION_FACTOR: usize = 16;
/// An estimate of the same ratio for the fragments that Lance writes, held until the commit ends.
const RETAINED_TRANSACTION_FACTOR: usize = 2;

pub async fn serve(
    services: Arc<Services>,
    listener: TcpListener,
    shutdown: CancellationToken,
) -> Result<()> {
    let core_count = || crate::count_usable_cores(services.config.memory_bytes);
    let max_thread_count = services.config.rpc_threads.unwrap_or_else(core_count);
    let threads = RpcThreads::start(max_thread_count)?;
    let poll_interval = Duration::from_micros(services.config.rpc_poll_interval_us);
    let memory = services.runtime.memory.clone();
    let options = ServerOptions {
        max_request_bytes: memory.get_max_bytes(MemoryClass::Message).min(MAX_REQUEST_BYTES),
        memory: Arc::new(TransportMemory(memory)),
        max_connection_count: services.config.max_connection_count,
        cluster_secrets: services.config.list_cluster_secrets(),
        ..ServerOptions::new(&services.config.cluster_secret, services.config.tls.as_ref())?
    };
    let handler = Arc::new(RpcHandler {
        services,
        threads,
        started_at: Instant::now(),
        worker_runtime: Handle::current(),
        connections: Arc::new(()),
        next_peer_index: AtomicU32::new(0),
        forwarded_writes: RunningWrites::default(),
    });
    let get_connection_count = || {
        let connection_count = Arc::strong_count(&handler.connections) as u64 - 1;
        metrics::gauge!("pennon_connections").set(connection_count as f64);
        connection_count
    };
    tokio::select! {
        () = pennon_transport::serve_on_executors(listener, handler.clone(), options, shutdown) => Ok(()),
        never = handler.threads.follow_load(poll_interval, get_connection_count) => match never {},
    }
}

struct RpcHandler {
    services: Arc<Services>,
    threads: RpcThreads,
    started_at: Instant,
    /// Runs the requests that must finish even if their connection closes.
    worker_runtime: Handle,
    /// Each connection holds a clone.
    connections: Arc<()>,
    next_peer_index: AtomicU32,
    /// A node may cancel a write on another of its connections.
    forwarded_writes: RunningWrites,
}

struct ClientState {
    /// `None` for a node of the cluster, which may call every method.
    principal: Option<Principal>,
    /// `None` for a client.
    node_id: Option<NodeId>,
    tenant: Option<Tenant>,
    /// For a node: the connection's index in the peer pool.
    peer_index: u32,
    /// A node sends its fetches and pings on connections that carry nothing else. They leave the
    /// peer pool after the first.
    is_in_peer_pool: AtomicBool,
    uploads: Uploads,
    writes: RunningWrites,
    _connection: Arc<()>,
    _memory: TrackedMemory,
}

impl ClientState {
    fn register_write(&self, transaction_id: TransactionId) -> (RunningWrite<'_>, Caller) {
        let caller = self.principal.as_ref().map(Principal::create_caller).unwrap_or_default();
        self.writes.register_write(transaction_id, caller)
    }
}

impl ExecutorSelector for RpcHandler {
    #[inline]
    fn select_executor(&self, index: u32, client: Option<&ClientState>) -> &Executor {
        match client.filter(|client| client.is_in_peer_pool.load(Ordering::Relaxed)) {
            Some(peer) => self.threads.peer_pool.select_executor(peer.peer_index),
            None if client
                .and_then(|client| client.tenant.as_ref())
                .is_some_and(Tenant::is_bulk) =>
            {
                self.threads.bulk_pool.select_executor(index)
            }
            None => self.threads.fetch_pool.select_executor(index),
        }
    }
}

impl Handler for RpcHandler {
    type ConnectionState = ClientState;

    async fn authenticate(&self, identity: RemoteIdentity) -> Result<ClientState> {
        // Joining takes several store requests, for which the caller need not wait.
        let has_joined = self.services.cluster.catalog.get_last_barrier_sent_at().is_some();
        let is_joining = !has_joined && self.started_at.elapsed() < JOIN_REFUSAL_DURATION;
        pennon_core::ensure!(!is_joining, Unavailable, "this node has not joined the cluster yet");
        let (principal, node_id) = match identity {
            RemoteIdentity::ApiKey(key) => {
                (Some(self.services.authorizer.authenticate(&key).await?), None)
            }
            RemoteIdentity::Node(node_id) => (None, Some(node_id)),
        };
        let is_peer = principal.is_none();
        let find_tenant = |principal: Principal| {
            self.services.cluster.catalog.read_metadata(|metadata| {
                principal.get_grant(metadata).map(|grant| Tenant::new(&grant.namespace))
            })
        };
        Ok(ClientState {
            tenant: principal.map(find_tenant).transpose()?,
            peer_index: self.next_peer_index.fetch_add(is_peer.into(), Ordering::Relaxed),
            is_in_peer_pool: AtomicBool::new(is_peer),
            principal,
            node_id,
            uploads: Uploads::default(),
            writes: RunningWrites::default(),
            _connection: self.connections.clone(),
            _memory: self.services.runtime.memory.track(CONNECTION_BYTES),
        })
    }

    async fn handle(&self, client: &ClientState, method: u8, body: Bytes) -> Result<Body> {
        let mut _decoded_memory = None;
        match &client.principal {
            Some(principal) => {
                self.services.authorizer.check_grant_age(principal)?;
                let memory = &self.services.runtime.memory;
                _decoded_memory = reserve_decoded_bytes(memory, method, &body)?;
            }
            None if peers::is_fetch(method) || method == method::PING => {
                client.is_in_peer_pool.store(false, Ordering::Relaxed);
            }
            None => {}
        }
        let origin = match method {
            method::FETCH => FetchOrigin::Client,
            method::RESOLVE_KEYS => FetchOrigin::KeyLookup,
            method::FETCH_CACHED => FetchOrigin::Hedge,
            peers::method::FETCH_FROM_REPLICA if client.principal.is_none() => FetchOrigin::Peer,
            peers::method::FETCH_FROM_SHARD if client.principal.is_none() => FetchOrigin::Shard,
            _ => {
                let reply = Box::pin(self.handle_other_method(client, method, body)).await;
                // A peer handles the refusals of the store itself.
                return if client.principal.is_some() {
                    reply.map_err(Error::attribute_to_service)
                } else {
                    reply
                };
            }
        };
        count_fetch();
        let request: FetchRequest = decode_request(&body)?;
        drop(body);
        if let Some(principal) = &client.principal
            && !self.services.authorizer.is_table_readable(principal, request.table_id)
        {
            Box::pin(self.check_table_permission(client, request.table_id, Permission::Read))
                .await?;
        }
        let tenant = client.tenant.as_ref();
        let reply = match self.services.fetcher.answer_fetch(&request, origin, tenant).await {
            Ok(reply) => reply,
            Err(error) => {
                let error = Box::pin(self.services.writer.qualify_store_refusal(error)).await;
                return Err(self.services.readiness.qualify_refusal(error));
            }
        };
        self.confirm_read(client, request.table_id)?;
        tenant.inspect(|tenant| tenant.record_reply(count_rows(&request.rows), reply.get_size()));
        Ok(reply)
    }
}

impl RpcHandler {
    fn run_detached<T: Send + 'static>(
        &self,
        future: impl Future<Output = Result<T>> + Send + 'static,
    ) -> impl Future<Output = Result<T>> + Send {
        let _context = self.worker_runtime.enter();
        pennon_transport::run_detached(future)
    }

    fn check_permission(
        &self,
        client: &ClientState,
        namespace: &[String],
        permission: Permission,
    ) -> Result<()> {
        let Some(principal) = &client.principal else { return Ok(()) };
        self.services.authorizer.check_namespace(principal, namespace, permission)
    }

    async fn check_table_permission(
        &self,
        client: &ClientState,
        table_id: TableId,
        permission: Permission,
    ) -> Result<()> {
        let Some(principal) = &client.principal else { return Ok(()) };
        self.services.authorizer.authorize_table(principal, table_id, permission).await.map(drop)
    }

    #[inline]
    fn confirm_read(&self, client: &ClientState, table_id: TableId) -> Result<()> {
        let Some(principal) = &client.principal else { return Ok(()) };
        self.services.authorizer.confirm_read(principal, table_id)
    }

    async fn check_write_permission(
        &self,
        client: &ClientState,
        table_id: TableId,
        transaction_id: TransactionId,
    ) -> Result<()> {
        let Some(principal) = &client.principal else { return Ok(()) };
        authorize_write(&self.services, principal, table_id, transaction_id).await
    }

    async fn run_forwarded_write(&self, body: Bytes) -> Result<Body> {
        let (request, key_hash, table_name): (WriteRequest, _, _) = decode_request(&body)?;
        let (_write, caller) = self
            .forwarded_writes
            .register_write(request.transaction_id, Caller::new(key_hash, table_name));
        let Services { cluster, writer, .. } = &*self.services;
        if caller.check_permission(&cluster.catalog, Some(request.table_id)).is_err() {
            // The other node may know a newer key or table name.
            cluster.catalog.pass_read_barrier().await?;
        }
        encode_message(
            &write::write_rows(writer, request, body.len(), write::Destination::ThisNode, caller)
                .await?,
        )
    }

    async fn commit_transaction(
        &self,
        client: &ClientState,
        request: CommitTransactionRequest,
        message_bytes: usize,
    ) -> Result<Body> {
        let CommitTransactionRequest { table_id, transaction_id, transaction_json } = request;
        let (_write, caller) = client.register_write(transaction_id);
        self.check_write_permission(client, table_id, transaction_id).await?;
        let (Services { runtime, committer, .. }, size_bytes) =
            (&*self.services, transaction_json.len());
        let max_bytes =
            runtime.memory.get_max_bytes(MemoryClass::Request) / TRANSACTION_EXPANSION_FACTOR;
        if size_bytes > max_bytes {
            let error = error!(
                LimitExceeded,
                "the transaction has {size_bytes} bytes of JSON, and a node with memory_bytes {} allows {max_bytes}",
                runtime.memory.get_total_bytes()
            );
            record_refusal(&self.services, transaction_id, Some(table_id), &error).await?;
            return Err(error);
        }
        let memory = runtime
            .memory
            .reserve_with_message(
                MemoryClass::Request,
                TRANSACTION_EXPANSION_FACTOR * size_bytes,
                message_bytes,
            )
            .await?;
        let parse = async move {
            let _memory = memory;
            serde_json::from_slice(&transaction_json)
                .map_err(|cause| error!(InvalidInput, "the transaction is not valid: {cause}"))
        };
        let transaction = runtime.background.run(parse).await?;
        let _memory = runtime.memory.track(RETAINED_TRANSACTION_FACTOR * size_bytes);
        let commit = lance_commit::commit_transaction(
            committer,
            table_id,
            transaction_id,
            transaction,
            caller,
        );
        encode_message(&commit.await?)
    }

    async fn run_upload(&self, client: &ClientState, request: UploadRequest) -> Result<Body> {
        // Before the first await, because the connection's next request is the first chunk.
        let (_registration, rows) =
            client.uploads.register(request.upload_id, request.size_bytes)?;
        let (_write, caller) = client.register_write(request.target.get_transaction_id());
        match &request.target {
            UploadTarget::Write(write) => {
                self.check_write_permission(client, write.table_id, write.transaction_id).await?
            }
            UploadTarget::CreateTable(create) => {
                self.check_permission(client, &create.name.namespace, Permission::Write)?
            }
        }
        self.services
            .runtime
            .background
            .run(write_upload(self.services.clone(), request.target, rows, caller))
            .await
    }

    async fn handle_other_method(
        &self,
        client: &ClientState,
        method: u8,
        body: Bytes,
    ) -> Result<Body> {
        let services = self.services.clone();
        match method {
            method::WRITE => {
                let request: WriteRequest = decode_request(&body)?;
                let message_bytes = body.len();
                // It may be a slice of a much larger read buffer.
                drop(body);
                let (_write, caller) = client.register_write(request.transaction_id);
                self.check_write_permission(client, request.table_id, request.transaction_id)
                    .await?;
                let destination = write::Destination::ThisNode;
                encode_message(
                    &write::write_rows(
                        &services.writer,
                        request,
                        message_bytes,
                        destination,
                        caller,
                    )
                    .await?,
                )
            }
            method::CREATE_TABLE => {
                let request: CreateTableRequest = decode_request(&body)?;
                self.check_permission(client, &request.name.namespace, Permission::Write)?;
                let (_write, caller) = client.register_write(request.transaction_id);
                let create =
                    async move { write::create_table(&services.writer, request, caller).await };
                encode_message(&self.run_detached(create).await?)
            }
            method::COMMIT_TRANSACTION => {
                self.commit_transaction(client, decode_request(&body)?, body.len()).await
            }
            peers::method::FORWARD_WRITE if client.principal.is_none() => {
                self.run_forwarded_write(body).await
            }
            peers::method::CLAIM_KEYS if let Some(node_id) = client.node_id => {
                let request = pennon_transport::decode_message(&body)?;
                encode_message(&services.writer.serve_claim_request(node_id, request).await?)
            }
            method::CANCEL_WRITE => {
                let id = decode_request(&body)?;
                match client.principal {
                    Some(_) => {
                        client.writes.list_callers(id).iter().for_each(Caller::record_cancellation)
                    }
                    None => self
                        .forwarded_writes
                        .list_callers(id)
                        .iter()
                        .for_each(Caller::record_disconnection),
                }
                Ok(Body::default())
            }
            method::START_UPLOAD => self.run_upload(client, decode_request(&body)?).await,
            method::UPLOAD_CHUNK => client.uploads.receive_chunk(body).await,
            method::WAIT_FOR_UPLOAD => {
                client.uploads.wait_until_consumed(decode_request(&body)?).await
            }
            method::DESCRIBE_TABLE => {
                let request: DescribeTableRequest = decode_request(&body)?;
                let describe = |table_id| async move {
                    self.check_table_permission(client, table_id, Permission::Read).await?;
                    let description =
                        self.services.tables.describe_table(table_id, request.version).await?;
                    self.confirm_read(client, table_id).map(|()| description)
                };
                encode_message(&match request.table {
                    TableSelector::Id(table_id) => describe(table_id).await?,
                    TableSelector::Name(name) => {
                        self.check_permission(client, &name.namespace, Permission::Read)?;
                        let info = services.cluster.resolve_table(&name).await?;
                        services.cluster.read_named_table(info, |info| describe(info.id)).await?
                    }
                })
            }
            method::GET_ROUTING_MAP => {
                let (metadata, principal) =
                    (services.cluster.catalog.get_metadata(), client.principal);
                let catalog = services.cluster.catalog.clone();
                let request: RoutingMapRequest = decode_request(&body)?;
                let change_count = request
                    .known_epoch
                    .map_or(0, |epoch| metadata.placement_epoch.saturating_sub(epoch));
                let is_small =
                    change_count + request.table_ids.len() as u64 <= MAX_INLINE_MAP_TABLE_COUNT;
                let build_map = async move {
                    let moved_ids =
                        request.known_epoch.and_then(|epoch| catalog.list_moved_tables(epoch));
                    let grant = principal
                        .as_ref()
                        .map(|principal| principal.get_grant(&metadata))
                        .transpose()?;
                    encode_message(&RoutingMap::new(
                        catalog.get_time_ms(),
                        &metadata,
                        &request.table_ids,
                        moved_ids,
                        |info| {
                            grant.is_none_or(|grant| {
                                grant.is_allowed(&info.name.namespace, Permission::Read)
                            })
                        },
                    ))
                };
                match is_small {
                    true => build_map.await,
                    false => services.runtime.background.run(build_map).await,
                }
            }
            method::SEARCH => {
                let request: pennon_proto::search::SearchRequest = decode_request(&body)?;
                let table_id = request.table_id;
                self.check_table_permission(client, table_id, Permission::Read).await?;
                let reply =
                    services.searcher.answer_search(request, client.principal.is_none()).await?;
                self.confirm_read(client, table_id).map(|()| reply)
            }
            method::PREFETCH => {
                let request: PrefetchRequest = decode_request(&body)?;
                self.check_table_permission(client, request.table_id, Permission::Read).await?;
                encode_message(&services.prefetcher.prefetch(request).await?)
            }
            method::ADMINISTER if let Some(principal) = &client.principal => {
                admin::answer_request(&services, principal, decode_request(&body)?).await
            }
            method::PING => match services.cluster.catalog.measure_outage() {
                Some(duration) => encode_message(&(duration.as_millis() as u64)),
                None => Ok(Body::default()),
            },
            _ if client.principal.is_none() => handle_peer_method(&services, method, body).await,
            _ => Err(error!(Unsupported, "method {method} is not served to clients")),
        }
    }
}
