//! Looks up the keys of a table with key shards on the nodes that hold their slices.
//!
//! Every node answers at the same version, so the result is that of one node with all keys. A node
//! never builds the pages of another's slices, which would read the table's whole key column.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, future::try_join_all};
use pennon_core::{
    KeyList, KeySlice, NodeId, Result, RowId, TableId, Version, encoding::Packed, ensure, error,
};
use pennon_index::{KeyDigest, MAX_INLINE_KEY_COUNT};
use pennon_proto::service::{RowSelector, VersionSelector};
use pennon_transport::{Body, decode_message, encode_message};
use serde::{Deserialize, Serialize};

use super::{Table, TableRegistry};
use crate::cluster::peers::method;

/// No row has this id. It stands for a key that is absent.
pub(super) const ABSENT_ROW_ID: RowId = RowId(u64::MAX);
/// A lookup may wait for the store. The call ends sooner if the peer falls silent.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_REQUEST_KEY_BYTES: usize = 4 << 20;

#[derive(Serialize, Deserialize)]
struct KeyLookupRequest {
    table_id: TableId,
    version: Version,
    keys: KeyList,
}

/// The keys of one lookup, with their positions among all keys.
#[derive(Default)]
struct KeyGroup {
    /// Empty for a lookup on this node.
    node_ids: Vec<NodeId>,
    keys: KeyList,
    positions: Vec<u32>,
}

impl TableRegistry {
    /// The row id of each key at `version`, or [`ABSENT_ROW_ID`]. `None` if `rows` are no keys, or
    /// this node looks up all of them by itself.
    pub(super) async fn resolve_foreign_keys(
        self: &Arc<Self>,
        table: &Arc<Table>,
        rows: &RowSelector,
        version: Version,
    ) -> Result<Option<Vec<RowId>>> {
        let RowSelector::Keys(keys) = rows else { return Ok(None) };
        let Some(groups) = self.group_keys(table.get_id(), keys)? else { return Ok(None) };
        let look_up_group = async |KeyGroup { node_ids, keys, positions }| {
            let row_ids = match node_ids.is_empty() {
                true => self.look_up_own_keys(table, keys, version).await?,
                false => {
                    let request = KeyLookupRequest { table_id: table.get_id(), version, keys };
                    self.look_up_on_peer(&node_ids, &request).await?
                }
            };
            ensure!(row_ids.len() == positions.len(), Internal, "a key lookup lacks some keys");
            Result::Ok(positions.into_iter().zip(row_ids))
        };
        let results = try_join_all(groups.into_iter().map(look_up_group)).await?;
        let mut row_ids = vec![ABSENT_ROW_ID; keys.len()];
        results.into_iter().flatten().for_each(|(position, id)| row_ids[position as usize] = id);
        Ok(Some(row_ids))
    }

    /// Answers [`method::LOOK_UP_KEYS`].
    pub(crate) async fn serve_key_lookup(self: &Arc<Self>, body: &Bytes) -> Result<Body> {
        let KeyLookupRequest { table_id, version, keys } = decode_message(body)?;
        let (registry, is_bulk) = (self.clone(), keys.len() > MAX_INLINE_KEY_COUNT);
        let look_up_keys = async move {
            let table = registry.open_table(table_id).await?;
            registry.resolve_version(&table, VersionSelector::Pinned(version)).await?;
            let (placement, own_id) =
                (registry.cluster.find_shard_map(table_id), registry.cluster.info.id);
            let slices = placement.map(|it| it.list_key_slices(own_id)).unwrap_or_default();
            ensure!(
                keys.iter().all(|key| slices.contains(KeyDigest::new(key).get_slice())),
                Unavailable,
                "node {own_id} does not hold these keys of table {table_id}"
            );
            encode_message(&Packed(registry.look_up_own_keys(&table, keys, version).await?))
        };
        if is_bulk { self.runtime.background.run(look_up_keys).await } else { look_up_keys.await }
    }

    /// `None` unless another node must look up one of `keys`.
    fn group_keys(&self, table_id: TableId, keys: &KeyList) -> Result<Option<Vec<KeyGroup>>> {
        let placement = self.cluster.find_shard_map(table_id);
        let Some(placement) = placement.filter(|it| it.has_key_shards()) else { return Ok(None) };
        let own_id = self.cluster.info.id;
        let is_served = |slice: KeySlice| {
            placement.get_replicas(placement.get_key_shard_index(slice)).contains(&own_id)
        };
        if keys.iter().all(|key| is_served(KeyDigest::new(key).get_slice())) {
            return Ok(None);
        }
        let (mut open_groups, mut groups) = (Vec::<KeyGroup>::new(), Vec::new());
        let (mut indexes_by_nodes, mut indexes) = (BTreeMap::new(), [None; KeySlice::COUNT]);
        for (position, key) in (0..).zip(keys.iter()) {
            let slice = KeyDigest::new(key).get_slice();
            let index = match indexes[slice.get_index()] {
                Some(index) => index,
                None => {
                    let mut node_ids =
                        self.cluster.list_replicas(table_id, Some(slice.get_row_id()));
                    if is_served(slice) || node_ids.first() == Some(&own_id) {
                        node_ids.clear();
                    } else if node_ids.is_empty() {
                        return Err(error!(Unavailable, "no node holds a key of table {table_id}"));
                    }
                    let index = indexes_by_nodes.entry(node_ids.clone()).or_insert_with(|| {
                        open_groups.push(KeyGroup { node_ids, ..KeyGroup::default() });
                        open_groups.len() - 1
                    });
                    *indexes[slice.get_index()].insert(*index)
                }
            };
            let group = &mut open_groups[index];
            if group.keys.get_size_bytes() >= MAX_REQUEST_KEY_BYTES {
                let next_group =
                    KeyGroup { node_ids: group.node_ids.clone(), ..KeyGroup::default() };
                groups.push(std::mem::replace(group, next_group));
            }
            group.keys.push_encoded(key);
            group.positions.push(position);
        }
        groups.extend(open_groups);
        Ok(Some(groups))
    }

    async fn look_up_own_keys(
        self: &Arc<Self>,
        table: &Arc<Table>,
        keys: KeyList,
        version: Version,
    ) -> Result<Vec<RowId>> {
        let rows = self.reference_own_rows(table, &RowSelector::Keys(keys), version).await?;
        Ok(rows.row_ids.into_iter().map(|row_id| row_id.unwrap_or(ABSENT_ROW_ID)).collect())
    }

    async fn look_up_on_peer(
        &self,
        node_ids: &[NodeId],
        request: &KeyLookupRequest,
    ) -> Result<Vec<RowId>> {
        let (peers, body) = (&self.cluster.peers, encode_message(request)?.into_bytes());
        metrics::counter!("pennon_forwarded_key_lookups_total").increment(1);
        let call = |node_id| {
            let reply = peers.call(node_id, method::LOOK_UP_KEYS, body.clone(), LOOKUP_TIMEOUT);
            reply.map(|reply| {
                Some(reply).filter(|it| !it.as_ref().is_err_and(|it| it.kind.is_transient()))
            })
        };
        let reply = peers.call_any(node_ids, call).await.unwrap_or_else(|| {
            Err(error!(Unavailable, "no holder of some keys of table {} answers", request.table_id))
        });
        decode_message(&reply?).map(|Packed(row_ids)| row_ids)
    }
}
