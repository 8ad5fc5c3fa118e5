//! Extents whose rows are in several shards.
//!
//! A node caches only the rows of its own shards of such an extent. The others are empty records, as
//! in a pruned extent, so the extent keeps its key and its record indexes under every shard map. A
//! read of an empty record is a miss. An extent that is in one shard is always cached whole.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream};
use pennon_cache::{Admission, Extent, ExtentKey};
use pennon_core::{FileLocation, Fragment, NodeId, Result, ShardRuns, TablePlacement};
use pennon_store::Priority;
use tokio::sync::{RwLock, RwLockReadGuard, RwLockWriteGuard};

use super::{
    FragmentPages, PageStore, RowExtent, RowReference, RowSource, estimate_row_bytes,
    row_pages::assemble_rows,
};
use crate::runtime::MemoryClass;

const LOCK_COUNT: usize = 64;
const COPY_CONCURRENCY: usize = 8;
/// The node that wrote a file of up to this age may still have rows that it has not distributed.
const MAX_STAGED_FILE_AGE_MS: u64 = 120_000;

/// Orders the tasks that read an extent, change it and insert it again, and the fills that replace it.
pub(super) struct ExtentLocks([RwLock<()>; LOCK_COUNT]);

impl Default for ExtentLocks {
    fn default() -> Self {
        Self(std::array::from_fn(|_| RwLock::default()))
    }
}

/// The rows of an extent, by shard.
pub struct ExtentShards {
    pub extent: RowExtent,
    pub runs: ShardRuns,
}

impl ExtentShards {
    pub fn new(placement: &TablePlacement, fragment: &Fragment, extent: RowExtent) -> Self {
        Self { runs: placement.list_shard_runs(&fragment.row_ids, extent.offsets.clone()), extent }
    }

    pub fn from_index(placement: &TablePlacement, pages: &FragmentPages, index: u32) -> Self {
        Self::new(placement, &pages.fragment, RowExtent::from_index(pages, index))
    }

    pub fn has_several_shards(&self) -> bool {
        self.runs.len() > 1
    }

    /// Ascending, each once.
    pub fn list_shards(&self) -> Vec<u32> {
        let mut shard_indexes: Vec<_> = self.runs.iter().map(|run| run.0).collect();
        shard_indexes.sort_unstable();
        shard_indexes.dedup();
        shard_indexes
    }

    /// The offsets of the rows whose shard `is_selected`.
    pub fn iter_offsets(&self, is_selected: impl Fn(u32) -> bool) -> impl Iterator<Item = u32> {
        self.runs.iter().filter(move |run| is_selected(run.0)).flat_map(|run| run.1.clone())
    }

    /// Whether `node_id` holds each of its shards of the extent only as a second copy.
    pub fn is_second_copy(&self, placement: &TablePlacement, node_id: NodeId) -> bool {
        let mut runs = self.runs.iter().filter(|run| placement.is_holder(run.0, node_id));
        runs.all(|run| placement.is_second_copy(run.0, node_id))
    }

    /// `rows` with only the records whose shard `is_selected`.
    pub fn select_records(&self, rows: &Extent, is_selected: impl Fn(u32) -> bool) -> Extent {
        if self.runs.iter().all(|run| is_selected(run.0)) {
            return rows.clone();
        }
        let flags =
            self.runs.iter().flat_map(|run| std::iter::repeat_n(is_selected(run.0), run.1.len()));
        let records = rows.iter_records().zip(flags);
        let records = records.map(|(record, is_kept)| if is_kept { record } else { &[] });
        Extent::from_records(&records.collect::<Vec<_>>())
    }
}

impl PageStore {
    /// Hold the result from the read of the extent to the insert of its changed copy.
    pub async fn lock_extent(&self, key: ExtentKey) -> RwLockWriteGuard<'_, ()> {
        self.extent_locks.0[key.0 as usize % LOCK_COUNT].write().await
    }

    /// Hold the result while a fill inserts the extent, so that no changed copy of an earlier read
    /// overwrites it. Fills share the lock.
    pub(super) async fn lock_extent_for_fill(&self, key: ExtentKey) -> RwLockReadGuard<'_, ()> {
        self.extent_locks.0[key.0 as usize % LOCK_COUNT].read().await
    }

    /// Adds `rows`, each with its offset, to the cached part of `extent`.
    pub async fn add_records(
        &self,
        extent: &RowExtent,
        rows: Vec<(u32, Bytes)>,
        admission: Admission,
    ) {
        let _guard = self.lock_extent(extent.get_key()).await;
        let cached_rows = self.cache.get_extent(extent.get_key()).await;
        let mut records: Vec<&[u8]> = match &cached_rows {
            Some(cached_rows) => cached_rows.iter_records().collect(),
            None => vec![&[]; extent.offsets.len()],
        };
        let mut has_added_row = false;
        for (offset, row) in &rows {
            // A split extent has no record.
            let record = records.get_mut((offset - extent.offsets.start) as usize);
            if let Some(record) = record.filter(|record| record.is_empty() && !row.is_empty()) {
                (*record, has_added_row) = (row, true);
            }
        }
        let size_bytes: usize = records.iter().map(|record| record.len()).sum();
        if has_added_row && size_bytes <= extent.get_max_bytes() {
            let merged_rows = Extent::from_records(&records);
            // They may keep segments of the cache from the reuse that an insert waits for.
            drop((cached_rows, rows));
            self.cache.insert_with_priority(extent.get_key(), merged_rows, admission).await;
        }
    }

    /// Adds a part that was loaded because its extent lacked a row, so that the next fetch hits.
    pub(super) async fn add_loaded_part(
        &self,
        source: &RowSource,
        pages: &FragmentPages,
        part: &RowExtent,
        rows: &Extent,
    ) {
        let extent =
            RowExtent::from_index(pages, pages.layout.get_extent_index(part.offsets.start));
        if extent.get_key() != part.get_key()
            && self.cache.get_record_count(extent.get_key()).is_some_and(|count| count > 0)
            && self.cluster.find_shard_map(source.table_id).is_some()
        {
            let records = rows.iter_records().map(Bytes::copy_from_slice);
            let rows = part.offsets.clone().zip(records).collect();
            Box::pin(self.add_records(&extent, rows, Admission::Normal)).await;
        }
    }

    /// Frees the cached rows of an extent whose shard this node does not hold.
    pub async fn remove_foreign_rows(&self, placement: &TablePlacement, shards: &ExtentShards) {
        let (key, own_id) = (shards.extent.get_key(), self.cluster.info.id);
        let is_held = |shard_index| placement.is_holder(shard_index, own_id);
        if !shards.runs.iter().any(|run| is_held(run.0)) {
            return self.cache.remove(key);
        }
        if shards.runs.iter().all(|run| is_held(run.0)) {
            return;
        }
        let _guard = self.lock_extent(key).await;
        let Some(rows) = self.cache.get_extent(key).await else { return };
        let own_rows = shards.select_records(&rows, is_held);
        if own_rows.get_data().len() < rows.get_data().len() {
            drop(rows);
            let admission = select_admission(shards.is_second_copy(placement, own_id));
            self.cache.insert_with_backpressure(key, own_rows, admission).await;
        }
    }

    /// Whether a missing row of this node's shards needs [`Self::copy_missing_rows`]. The load of
    /// any other finds every cached copy of its extent.
    pub fn needs_row_copy(
        &self,
        placement: &TablePlacement,
        source: &RowSource,
        row: &RowReference,
    ) -> bool {
        let has_several_shards = |pages: FragmentPages| {
            let extent_index = pages.layout.get_extent_index(row.offset);
            ExtentShards::from_index(placement, &pages, extent_index).has_several_shards()
        };
        self.may_be_staged(&row.fragment)
            || source.iter_pages(&row.fragment).any(has_several_shards)
    }

    fn may_be_staged(&self, fragment: &Fragment) -> bool {
        let min_time_ms = self.cluster.catalog.get_time_ms().saturating_sub(MAX_STAGED_FILE_AGE_MS);
        fragment.files.iter().any(|file| {
            matches!(file.location, FileLocation::External { .. })
                || file.id.get_timestamp_ms() >= min_time_ms
        })
    }

    /// Caches `rows`, and the others of their shards in the same extents, if a peer has them.
    pub async fn copy_missing_rows(
        &self,
        placement: &TablePlacement,
        source: &RowSource,
        rows: &[RowReference],
    ) {
        let mut copies = BTreeMap::new();
        for row in rows {
            let row_id = row.fragment.row_ids.get_row_id(row.offset).unwrap_or_default();
            for pages in source.iter_pages(&row.fragment) {
                let extent_index = pages.layout.get_extent_index(row.offset);
                let key = pages.layout.get_extent_key(extent_index);
                copies.insert((key, placement.get_shard_index(row_id)), (pages, extent_index));
            }
        }
        metrics::counter!("pennon_shard_row_copies_total").increment(copies.len() as u64);
        let copy = async |((_, shard_index), (pages, extent_index))| {
            let shards = ExtentShards::from_index(placement, &pages, extent_index);
            let copy =
                self.copy_shard_rows(placement, &pages, &shards, shard_index, Priority::Demand);
            // The caller loads what is still missing.
            copy.await.ok();
        };
        stream::iter(copies).for_each_concurrent(COPY_CONCURRENCY, copy).await;
    }

    /// Copies the rows of one shard that this node lacks of an extent. Returns their bytes.
    pub async fn copy_shard_rows(
        &self,
        placement: &TablePlacement,
        pages: &FragmentPages,
        shards: &ExtentShards,
        shard_index: u32,
        priority: Priority,
    ) -> Result<usize> {
        let (key, Range { start, .. }) = (shards.extent.get_key(), shards.extent.offsets.clone());
        let mut offsets: Vec<_> = shards.iter_offsets(|index| index == shard_index).collect();
        let size_bytes = 2 * offsets.len() * estimate_row_bytes(&pages.fragment);
        let _memory = self.reserve_load(MemoryClass::PeerLoad, size_bytes, priority).await?;
        if let Some(cached_rows) = self.cache.get_extent(key).await {
            offsets.retain(|it| cached_rows.get_record(it - start).is_some_and(|it| it.is_empty()));
        }
        let mut node_ids = self.list_peers(placement, shard_index);
        if self.may_be_staged(&pages.fragment) {
            let writer_ids = self.list_peers(placement, 0).into_iter();
            node_ids.splice(0..0, writer_ids.filter(|id| !placement.is_holder(shard_index, *id)));
        }
        let mut rows = Vec::new();
        for node_id in node_ids {
            if offsets.is_empty() {
                break;
            }
            let addresses: Vec<_> = offsets.iter().map(|offset| (key, offset - start)).collect();
            let is_paced = priority != Priority::Demand;
            let mut records =
                self.cluster.peers.get_records(node_id, &addresses, is_paced).await.into_iter();
            offsets.retain(|&offset| {
                records.next().flatten().map(|record| rows.push((offset, record))).is_none()
            });
        }
        let size_bytes = rows.iter().map(|row| row.1.len()).sum();
        if !rows.is_empty() {
            let is_second_copy = shards.is_second_copy(placement, self.cluster.info.id);
            self.add_records(&shards.extent, rows, select_admission(is_second_copy)).await;
        }
        Ok(size_bytes)
    }

    /// Sets each of `values` that is `None`, if a node of its row's shard has that row cached.
    pub async fn read_rows_from_peers(
        &self,
        placement: &TablePlacement,
        references: &[RowReference],
        values: &mut [Option<Bytes>],
    ) {
        let mut peer_ids = BTreeMap::new();
        for attempt_index in 0.. {
            let mut positions_by_node = BTreeMap::<NodeId, Vec<usize>>::new();
            for position in (0..values.len()).filter(|position| values[*position].is_none()) {
                let RowReference { fragment, offset, .. } = &references[position];
                let row_id = fragment.row_ids.get_row_id(*offset).unwrap_or_default();
                let node_ids = (peer_ids.entry(placement.get_shard_index(row_id)))
                    .or_insert_with_key(|shard_index| self.list_peers(placement, *shard_index));
                if let Some(node_id) = node_ids.get(attempt_index) {
                    positions_by_node.entry(*node_id).or_default().push(position);
                }
            }
            if positions_by_node.is_empty() {
                return;
            }
            let read_rows = async |(node_id, positions): (NodeId, Vec<usize>)| {
                let rows: Vec<_> = positions.iter().map(|it| references[*it].clone()).collect();
                let addresses: Vec<_> =
                    rows.iter().flat_map(RowReference::get_addresses).copied().collect();
                let records = self.cluster.peers.get_records(node_id, &addresses, false).await;
                positions.into_iter().zip(assemble_rows(&rows, records))
            };
            let replies = join_all(positions_by_node.into_iter().map(read_rows)).await;
            replies.into_iter().flatten().for_each(|(position, row)| values[position] = row);
        }
    }

    /// The other reachable nodes that hold a shard. The responsive ones come first, in their order.
    fn list_peers(&self, placement: &TablePlacement, shard_index: u32) -> Vec<NodeId> {
        let is_peer = |id: &NodeId| *id != self.cluster.info.id && self.cluster.is_reachable(*id);
        let mut peer_ids = Vec::from_iter(placement.iter_holders(shard_index).filter(is_peer));
        peer_ids.sort_by_key(|id| !self.cluster.peers.is_responsive(*id));
        peer_ids
    }
}

pub fn select_admission(is_second_copy: bool) -> Admission {
    if is_second_copy { Admission::SecondCopy } else { Admission::Normal }
}
