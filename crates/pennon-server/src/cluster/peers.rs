//! Calls to other cache nodes.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use foldhash::HashMap;
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::RwLock;
use pennon_cache::{Extent, ExtentKey};
use pennon_catalog_client::CatalogClient;
use pennon_core::{
    Error, NodeId, Result,
    encoding::{Packed, take_value},
    ensure, error,
};
use pennon_store::Priority;
use pennon_transport::{Body, Channel, Credential, Health, TcpConnector, encode_message};
use tokio::runtime::Handle;

use super::peer_link::PeerLink;
use crate::CacheConfig;

/// The methods that cache nodes serve to each other.
pub mod method {
    /// A list of extent keys to the extents that the node has cached. It never waits for a load, or for
    /// an overloaded disk.
    pub const GET_EXTENTS: u8 = 64;
    /// The options of their insertion and extents, to an empty body.
    pub const INSERT_EXTENTS: u8 = 65;
    pub const LOAD_ROW_EXTENT: u8 = 66;
    pub const LOAD_BYTE_EXTENT: u8 = 67;
    /// A fetch, which the node refuses unless it is a warm replica.
    pub const FETCH_FROM_REPLICA: u8 = 68;
    /// A fetch of rows of the node's own shard, which it does not forward.
    pub const FETCH_FROM_SHARD: u8 = 69;
    /// A table id to an empty body.
    pub const RECORD_GATEWAY_READER: u8 = 70;
    /// A table id to whether the node looks up the table's keys.
    pub const HAS_KEY_INDEX: u8 = 71;
    /// A list of extent keys to whether the node has each one cached.
    pub const HAS_EXTENTS: u8 = 76;
    /// An empty body to the node's last `LoadReport`.
    pub const GET_LOAD_REPORT: u8 = 77;
    /// An empty body to whether the store answers a new read of the node.
    pub const PROBE_STORE: u8 = 78;
    /// A list of extent keys with record indexes, to one extent of those records. A record that the
    /// node lacks is empty. It never waits for a load.
    pub const GET_RECORDS: u8 = 79;
    /// A `WriteRequest` and the arguments of its `Caller`, to its `CommitResult`.
    pub const FORWARD_WRITE: u8 = 80;
    /// Served by `Writer::serve_claim_request`.
    pub const CLAIM_KEYS: u8 = 83;
    /// An empty body to whether the store accepts an upload of the node. It needs cluster version 7.
    pub const PROBE_UPLOAD: u8 = 85;
    /// Served by `TableRegistry::serve_key_lookup`.
    pub const LOOK_UP_KEYS: u8 = 84;
    /// Served by `PageStore::serve_extent_copies`.
    pub const COPY_EXTENTS: u8 = 90;
    /// As `GET_RECORDS`, at the rate that the node allows for copies.
    pub const COPY_RECORDS: u8 = 91;
    /// As `GET_RECORDS`, for a fetch. Its reads precede those of maintenance.
    pub const GET_AWAITED_RECORDS: u8 = 92;
    /// Served by `Purger::serve_peer_request`.
    pub const PURGE: u8 = 93;
    /// The id of a node that is cut off from the store, to an empty body.
    pub const REPORT_STORE_LOSS: u8 = 94;
    /// Served by `lance_commit::handle_peer_request`.
    pub const LANCE_COMMIT: u8 = 95;
}

pub(crate) fn is_fetch(method: u8) -> bool {
    matches!(method, method::FETCH_FROM_REPLICA | method::FETCH_FROM_SHARD)
}

/// A peer that has not sent a cached extent by then is slower than the store.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(250);
/// Scattered records take a disk read each, behind those of the peer's fetches.
const RECORDS_TIMEOUT: Duration = Duration::from_secs(1);
/// A source may pace the copies of many nodes. A silent one is detected much sooner.
pub(crate) const COPY_TIMEOUT: Duration = Duration::from_secs(30);
/// A load may queue behind many others. The wait ends sooner if the peer becomes unreachable.
const LOAD_TIMEOUT: Duration = Duration::from_secs(20);

const PEER_SAMPLE_COUNT: usize = 3;

pub struct Peers {
    node_id: NodeId,
    catalog: CatalogClient,
    connector: Arc<TcpConnector>,
    credential: Credential,
    /// Drives the connections, whichever thread opens them.
    runtime: Handle,
    links: RwLock<HashMap<NodeId, Arc<PeerLink>>>,
}

impl Peers {
    pub(crate) fn new(config: &CacheConfig, catalog: CatalogClient) -> Result<Self> {
        let cluster_secret = config.cluster_secret.clone();
        Ok(Self {
            node_id: config.node_id,
            catalog,
            connector: Arc::new(TcpConnector::new(config.tls.as_ref())?),
            credential: Credential::Node { id: config.node_id, cluster_secret },
            runtime: Handle::current(),
            links: RwLock::default(),
        })
    }

    /// Makes one attempt, which fails before `timeout` if the peer falls silent. Calls are not
    /// ordered.
    pub async fn call(
        &self,
        node_id: NodeId,
        method: u8,
        body: impl Into<Body>,
        timeout: Duration,
    ) -> Result<Bytes> {
        self.get_link(node_id)?.call(method, body.into(), timeout).await
    }

    /// The first result that is `Some` among the other nodes in `node_ids`. They are called in turn,
    /// the healthiest first. A node that stalls keeps its call, and the next one starts beside it.
    pub async fn call_any<T, F: Future<Output = Option<T>>>(
        &self,
        node_ids: &[NodeId],
        call: impl Fn(NodeId) -> F,
    ) -> Option<T> {
        let mut node_ids =
            Vec::from_iter(node_ids.iter().copied().filter(|id| *id != self.node_id));
        node_ids.sort_by_cached_key(|node_id| self.get_health(*node_id));
        let mut calls = FuturesUnordered::new();
        for node_id in node_ids {
            let call = call(node_id);
            calls.push(async move { (node_id, call.await) });
            let mut stall = std::pin::pin!(self.wait_for_stall(node_id));
            loop {
                tokio::select! {
                    biased;
                    Some((finished_id, result)) = calls.next() => match result {
                        Some(result) => return Some(result),
                        None if finished_id == node_id => break,
                        None => {}
                    },
                    () = &mut stall => break,
                }
            }
        }
        while let Some((_, result)) = calls.next().await {
            if result.is_some() {
                return result;
            }
        }
        None
    }

    fn get_health(&self, node_id: NodeId) -> Health {
        let links = self.links.read();
        links.get(&node_id).map_or(Health::Responsive, |link| link.monitor.check_health())
    }

    pub fn is_responsive(&self, node_id: NodeId) -> bool {
        self.get_health(node_id) == Health::Responsive
    }

    /// Returns once a late call has found that `node_id` answers nothing.
    pub(crate) async fn wait_for_stall(&self, node_id: NodeId) {
        if let Ok(link) = self.get_link(node_id) {
            link.monitor.wait_until(|health| health >= Health::Stalled).await;
        }
    }

    /// Those of the extents that `node_id` has cached.
    async fn get_extents(
        &self,
        node_id: NodeId,
        keys: &[ExtentKey],
        timeout: Duration,
    ) -> Result<Vec<(ExtentKey, Extent)>> {
        let request = encode_message(&Packed(Vec::from_iter(keys.iter().map(|key| key.0))))?;
        decode_extents(self.call(node_id, method::GET_EXTENTS, request, timeout).await?)
    }

    /// One entry for each of `addresses`: `None` unless `node_id` has the record cached.
    pub(crate) async fn get_records(
        &self,
        node_id: NodeId,
        addresses: &[(ExtentKey, u32)],
        priority: Priority,
    ) -> Result<Vec<Option<Bytes>>> {
        let (method, timeout) = match priority {
            Priority::Demand => (method::GET_AWAITED_RECORDS, RECORDS_TIMEOUT),
            Priority::Prefetch => (method::COPY_RECORDS, COPY_TIMEOUT),
            Priority::Maintenance => (method::GET_RECORDS, RECORDS_TIMEOUT),
        };
        let request: Vec<_> = addresses.iter().map(|(key, index)| (key.0, *index)).collect();
        let reply = self.call(node_id, method, encode_message(&Packed(&request))?, timeout).await?;
        let extent = decode_extents(reply)?.pop();
        let get_record = |index| extent.as_ref()?.1.get_record(index).filter(|it| !it.is_empty());
        Ok((0..addresses.len() as u32).map(get_record).collect())
    }

    /// A cached copy from the first of the other nodes in `node_ids` that has one.
    pub(crate) async fn find_extent(&self, node_ids: &[NodeId], key: ExtentKey) -> Option<Extent> {
        let get_extent = |node_id| async move {
            Some(self.get_extents(node_id, &[key], LOOKUP_TIMEOUT).await.ok()?.pop()?.1)
        };
        self.call_any(node_ids, get_extent).await
    }

    /// Asks a node to load one extent. After a transient error, the caller reads the store itself.
    pub(crate) async fn delegate_load(
        &self,
        node_id: NodeId,
        method: u8,
        request: Body,
    ) -> Result<Extent> {
        let reply = tokio::select! {
            reply = self.call(node_id, method, request, LOAD_TIMEOUT) => reply,
            error = self.wait_until_unreachable(node_id) => Err(error),
        };
        let (_, extent) = (decode_extents(reply?)?.pop())
            .ok_or_else(|| error!(Unavailable, "node {node_id} has sent no extent"))?;
        Ok(extent)
    }

    /// Returns an `Unavailable` error once the catalog reports `node_id` as unreachable.
    pub(crate) async fn wait_until_unreachable(&self, node_id: NodeId) -> Error {
        let mut metadata = self.catalog.watch_metadata();
        drop(metadata.wait_for(|metadata| metadata.unreachable_nodes.contains(&node_id)).await);
        error!(Unavailable, "node {node_id} is unreachable")
    }

    /// The queueing delay of this node's own link, in both directions. It is the least of several
    /// random peers', so that one slow peer does not count. Call it on the worker threads.
    pub async fn measure_link_delay(&self) -> Option<Duration> {
        let node_ids = self.sample_reachable_peers();
        let measure = async |node_id| self.get_link(node_id).ok()?.measure_queueing_delay().await;
        futures::future::join_all(node_ids.into_iter().map(measure))
            .await
            .into_iter()
            .flatten()
            .min()
    }

    /// Up to `PEER_SAMPLE_COUNT` random other nodes.
    pub(crate) fn sample_reachable_peers(&self) -> Vec<NodeId> {
        self.catalog.read_metadata(|metadata| {
            let is_peer =
                |id: &NodeId| *id != self.node_id && !metadata.unreachable_nodes.contains(id);
            let node_ids = metadata.cache_nodes.keys().copied().filter(is_peer);
            rand::seq::IteratorRandom::sample(node_ids, &mut rand::rng(), PEER_SAMPLE_COUNT)
        })
    }

    fn get_link(&self, node_id: NodeId) -> Result<Arc<PeerLink>> {
        self.catalog.read_metadata(|metadata| {
            let info = metadata.cache_nodes.get(&node_id);
            let address =
                &info.ok_or_else(|| error!(Unavailable, "node {node_id} is unknown"))?.rpc_address;
            if let Some(link) = self.links.read().get(&node_id)
                && link.get_address() == address
            {
                return Ok(link.clone());
            }
            let create_channel =
                || Channel::new(address, self.connector.clone(), self.credential.clone());
            let (changes, runtime) = (self.catalog.watch_metadata(), self.runtime.clone());
            let link = PeerLink::new(node_id, create_channel, changes, runtime);
            let mut links = self.links.write();
            links.retain(|node_id, _| metadata.cache_nodes.contains_key(node_id));
            links.insert(node_id, link.clone());
            Ok(link)
        })
    }
}

/// A packed list of each extent's key and offsets, then the data of each, which is not copied.
pub(crate) fn encode_extents(extents: &[(ExtentKey, Extent)]) -> Result<Body> {
    let headers: Vec<_> =
        extents.iter().map(|(key, extent)| (key.0, extent.get_offsets())).collect();
    let mut body = encode_message(&Packed(headers))?;
    body.parts.extend(extents.iter().map(|(_, extent)| extent.get_data().clone()));
    Ok(body)
}

pub(crate) fn decode_extents(body: Bytes) -> Result<Vec<(ExtentKey, Extent)>> {
    let (Packed(headers), data) = take_value::<Packed<Vec<(u128, Vec<u32>)>>>(&body)
        .map_err(|cause| error!(InvalidInput, "malformed list of extents: {cause}"))?;
    let mut data = body.slice(body.len() - data.len()..);
    let decode_extent = |(key, offsets): (u128, Vec<u32>)| {
        let size_bytes = offsets.last().map_or(usize::MAX, |&size_bytes| size_bytes as usize);
        ensure!(
            offsets.is_sorted() && size_bytes <= data.len(),
            InvalidInput,
            "the offsets of extent {key:032x} are unsorted or exceed its data"
        );
        Ok((ExtentKey(key), Extent::new(data.split_to(size_bytes), offsets)))
    };
    headers.into_iter().map(decode_extent).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn extents_round_trip_and_any_truncation_is_refused() {
        let extents = vec![
            (ExtentKey(u128::MAX), Extent::from_records(&["one", "", "three"])),
            (ExtentKey(2), Extent::from_records(&["four"])),
        ];
        let body = encode_extents(&extents).unwrap().into_bytes();
        assert_eq!(decode_extents(body.clone()).unwrap(), extents);
        assert!((0..body.len()).all(|size| decode_extents(body.slice(..size)).is_err()));
    }
}
