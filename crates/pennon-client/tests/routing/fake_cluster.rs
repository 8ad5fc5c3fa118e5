//! Cache nodes that answer from a script, so that a test controls placement and failures.

use std::{collections::BTreeMap, sync::Arc};

use arrow::{
    array::{ArrayRef, RecordBatch, UInt64Array},
    datatypes::UInt64Type,
};
use axum::{Json, Router, routing::get};
use bytes::Bytes;
use parking_lot::Mutex;
use pennon_client::{Client, ClientOptions, FetchedRows, Table};
use pennon_core::{
    CommitResult, Error, ErrorKind, NodeId, Result, RowIdSequence, TableId, TablePlacement,
    TransactionId, Version,
};
use pennon_proto::{
    admin::AdminRequest,
    catalog::{OperationKind, VersionInfo},
    service::*,
};
use pennon_rows::{RowCodec, write_ipc_stream};
use pennon_transport::{
    Body, Handler, RemoteIdentity, ServerOptions, bind_listener, decode_message, encode_message,
    serve,
};
use tokio_util::sync::{CancellationToken, DropGuard};

pub const TABLE_ID: TableId = TableId(9);

#[derive(Clone, Copy, PartialEq)]
pub enum Fault {
    /// Answers nothing, not even a ping or a handshake.
    Paused,
    /// Answers everything but fetches and writes.
    Slow,
    /// Refuses the fetches that may not load rows.
    Cold,
    Refusing(ErrorKind),
}

#[derive(Default)]
pub struct State {
    pub map: RoutingMap,
    pub faults: BTreeMap<u64, Fault>,
    /// Each node's latest version is its id.
    pub fetches: Vec<(u64, FetchRequest)>,
    pub writes: Vec<(u64, TransactionId)>,
    pub connection_count: usize,
    pub refused_hedge_count: usize,
    pub map_request_count: usize,
    pub has_disk_tier: bool,
}

pub struct FakeCluster {
    pub state: Arc<Mutex<State>>,
    url: String,
    /// Removing a node's guard stops it.
    pub node_guards: BTreeMap<u64, DropGuard>,
}

struct FakeNode {
    id: u64,
    state: Arc<Mutex<State>>,
}

impl FakeCluster {
    /// Starts nodes 1 to 3.
    pub fn start(shards: &[&[u64]]) -> Self {
        let (state, mut node_guards) = (Arc::<Mutex<State>>::default(), BTreeMap::new());
        let bind = || bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let http_listener = bind();
        let url = format!("http://{}", http_listener.local_addr().unwrap());
        for id in 1..=3 {
            let (listener, shutdown) = (bind(), CancellationToken::new());
            let (rpc_address, url) = (listener.local_addr().unwrap().to_string(), url.clone());
            let status = CacheNodeStatus {
                id: NodeId(id),
                rpc_address,
                url,
                is_draining: false,
                is_reachable: true,
                zone: Some(format!("zone-{id}")),
            };
            state.lock().map.cache_nodes.push(status);
            let (node, options) = (
                FakeNode { id, state: state.clone() },
                ServerOptions::new("secret", None).unwrap(),
            );
            tokio::spawn(serve(listener, Arc::new(node), options, shutdown.clone()));
            node_guards.insert(id, shutdown.drop_guard());
        }
        let http_state = state.clone();
        let get_status = || async move {
            let State { map, has_disk_tier, .. } = &*http_state.lock();
            let (cache_nodes, has_disk_tier) = (map.cache_nodes.clone(), *has_disk_tier);
            Json(ClusterStatus { cache_nodes, has_disk_tier, ..Default::default() })
        };
        let router = Router::new().route("/v1/cluster", get(get_status));
        tokio::spawn(axum::serve(http_listener, router).into_future());
        let cluster = Self { state, url, node_guards };
        cluster.place_table(shards);
        cluster
    }

    pub fn place_table(&self, shards: &[&[u64]]) {
        let split_row_ids =
            (1..shards.len() as u64).map(|index| pennon_core::RowId(index << 20)).collect();
        let shards = shards.iter().map(|ids| ids.iter().copied().map(NodeId).collect()).collect();
        let map = &mut self.state.lock().map;
        map.placements =
            vec![(TABLE_ID, TablePlacement { shards, warming_nodes: Vec::new(), split_row_ids })];
        map.placement_epoch += 1;
    }

    pub fn set_fault(&self, node_id: u64, fault: Fault) {
        self.state.lock().faults.insert(node_id, fault);
    }

    pub async fn open_table(&self, configure: impl FnOnce(&mut ClientOptions)) -> Table {
        let mut options = ClientOptions::new("key");
        configure(&mut options);
        Client::connect(&[&self.url], options).await.unwrap().get_table(TABLE_ID)
    }
}

/// A row holds its own id, and ids that end in 9 are absent.
fn build_fetch_reply(
    request: &FetchRequest,
    version: Version,
    placement_epoch: u64,
) -> Result<Body> {
    let RowSelector::RowIds(row_ids) = &request.rows else { panic!("the tests fetch by row id") };
    let values: ArrayRef = Arc::new(UInt64Array::from_iter_values(row_ids.iter().map(|id| id.0)));
    let batch = RecordBatch::try_from_iter([("value", values)]).unwrap();
    let schema = request
        .known_schema_hash
        .is_none()
        .then(|| write_ipc_stream(&batch.schema(), &[]))
        .transpose()?;
    let mut encoder = FetchReplyEncoder::new(
        &FetchHeader { version, schema_hash: 1, schema, placement_epoch },
        0,
    );
    for (&row_id, row) in
        row_ids.iter().zip(RowCodec::new(batch.schema())?.encode_batch(&batch)?.iter_rows())
    {
        if row_id.0 % 10 == 9 {
            encoder.push_absent()
        } else {
            encoder.push_row(row_id, Bytes::copy_from_slice(row))
        }
    }
    Ok(encoder.finish())
}

pub fn get_values(rows: &FetchedRows) -> Vec<u64> {
    use arrow::array::AsArray;
    rows.to_record_batch().unwrap().column(0).as_primitive::<UInt64Type>().values().to_vec()
}

impl FakeNode {
    fn answer_request(&self, method: u8, body: &[u8]) -> Result<Body> {
        let mut state = self.state.lock();
        match method {
            method::FETCH => {
                let request: FetchRequest = decode_message(body)?;
                let version = if let VersionSelector::Pinned(version) = request.version {
                    version
                } else {
                    Version(self.id)
                };
                state.fetches.push((self.id, request.clone()));
                build_fetch_reply(&request, version, state.map.placement_epoch)
            }
            method::WRITE => {
                state.writes.push((self.id, decode_message::<WriteRequest>(body)?.transaction_id));
                encode_message(&CommitResult {
                    version: Version(100),
                    row_ids: RowIdSequence::default(),
                })
            }
            method::ADMINISTER
                if matches!(decode_message(body)?, AdminRequest::ConfirmRefusal(_)) =>
            {
                encode_message(&false)
            }
            // The only other administrative request of the tests lists versions.
            method::ADMINISTER => encode_message(&vec![VersionInfo {
                version: Version(200),
                timestamp_ms: 0,
                transaction_id: TransactionId::default(),
                operation: OperationKind::Append,
            }]),
            method::PREFETCH => encode_message(&PrefetchReport::default()),
            method::GET_ROUTING_MAP => {
                state.map_request_count += 1;
                encode_message(&state.map)
            }
            _ => Ok(Body::default()),
        }
    }
}

impl Handler for FakeNode {
    type ConnectionState = ();

    async fn authenticate(&self, _: RemoteIdentity) -> Result<()> {
        self.state.lock().connection_count += 1;
        while self.state.lock().faults.get(&self.id) == Some(&Fault::Paused) {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
        Ok(())
    }

    async fn handle(&self, _: &(), method: u8, body: Bytes) -> Result<Body> {
        let fault = self.state.lock().faults.get(&self.id).copied();
        let method = match (method, fault) {
            (method::FETCH_CACHED, Some(Fault::Cold)) => {
                self.state.lock().refused_hedge_count += 1;
                return Err(Error::new(ErrorKind::Overloaded, "refused by the test"));
            }
            (method::FETCH_CACHED, _) => method::FETCH,
            _ => method,
        };
        let reply = self.answer_request(method, &body);
        match (fault, matches!(method, method::FETCH | method::RESOLVE_KEYS | method::WRITE)) {
            (Some(Fault::Paused), _) | (Some(Fault::Slow), true) => std::future::pending().await,
            (Some(Fault::Refusing(kind)), true) => Err(Error::new(kind, "refused by the test")),
            _ => reply,
        }
    }
}
