//! Extents whose rows are in several shards.
//!
//! A node caches only the rows of its own shards of such an extent. The others are empty records, as
//! in a pruned extent, so the extent keeps its key and its record indexes under every shard map. A
//! read of an empty record is a miss. An extent that is in one shard is always cached whole.

use std::collections::BTreeMap;

use bytes::Bytes;
use foldhash::HashSet;
use futures::future::join_all;
use parking_lot::Mutex;
use pennon_cache::{Admission, Extent, ExtentKey};
use pennon_core::{FileLocation, Fragment, NodeId, Result, ShardRuns, TablePlacement};
use pennon_store::Priority;

use super::{
    FragmentPages, PageStore, RecordAddress, RowExtent, RowReference, RowSource,
    estimate_row_bytes, row_pages::assemble_rows,
};
use crate::runtime::MemoryClass;

/// Beyond this, the set of incomplete extents starts again. A fetch adds an extent that lacks its row.
const MAX_INCOMPLETE_EXTENT_COUNT: usize = 1 << 16;
/// The node that wrote a file of up to this age may still have rows that it has not distributed.
const MAX_STAGED_FILE_AGE_MS: u64 = 120_000;

/// Extents that may lack rows of this node's shards although they are cached. A repair completes them.
#[derive(Default)]
pub(super) struct IncompleteExtents(Mutex<HashSet<ExtentKey>>);

/// The index of a row's shard, and whether the nodes that write the table may have staged the row.
type RowSources = (u32, bool);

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
    /// Adds `rows`, each with its offset, to the cached part of `extent`.
    pub async fn add_records(
        &self,
        extent: &RowExtent,
        rows: Vec<(u32, Bytes)>,
        admission: Admission,
        priority: Priority,
    ) {
        // They may keep segments of the cache from the reuse that an insert waits for.
        let (offsets, rows): (Vec<_>, Vec<_>) = rows.into_iter().unzip();
        let new_rows = Extent::from_records(&rows);
        drop(rows);
        let add_rows = |cached_rows: Option<Extent>| {
            let mut records: Vec<&[u8]> = match &cached_rows {
                Some(cached_rows) => cached_rows.iter_records().collect(),
                None => vec![&[]; extent.offsets.len()],
            };
            let mut has_added_row = false;
            for (offset, row) in offsets.iter().zip(new_rows.iter_records()) {
                // A split extent has no record.
                let record = records.get_mut((offset - extent.offsets.start) as usize);
                if let Some(record) = record.filter(|it| it.is_empty() && !row.is_empty()) {
                    (*record, has_added_row) = (row, true);
                }
            }
            let size_bytes: usize = records.iter().map(|record| record.len()).sum();
            (has_added_row && size_bytes <= extent.get_max_bytes())
                .then(|| Extent::from_records(&records))
        };
        let is_awaited = priority == Priority::Demand;
        self.cache.edit_extent(extent.get_key(), admission, is_awaited, add_rows).await;
    }

    /// Call it if the cached part of an extent lacks live rows of this node's shards.
    pub fn record_incomplete_extent(&self, key: ExtentKey) {
        let mut keys = self.incomplete_extents.0.lock();
        if keys.len() == MAX_INCOMPLETE_EXTENT_COUNT {
            keys.clear();
        }
        keys.insert(key);
    }

    /// Whether an extent of several shards is absent, or known to lack rows of this node's shards.
    pub fn is_incomplete(&self, key: ExtentKey) -> bool {
        !self.cache.contains(key) || self.incomplete_extents.0.lock().contains(&key)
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
            Box::pin(self.add_records(&extent, rows, Admission::Normal, Priority::Demand)).await;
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
        let select_own_rows = |rows: Option<Extent>| {
            let rows = rows?;
            let own_rows = shards.select_records(&rows, is_held);
            (own_rows.get_data().len() < rows.get_data().len()).then_some(own_rows)
        };
        let admission = select_admission(shards.is_second_copy(placement, own_id));
        self.cache.edit_extent(key, admission, false, select_own_rows).await;
    }

    /// Whether a missing row of this node's shards needs [`Self::read_rows_from_peers`]. The load of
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

    /// Copies the rows of this node's shards that it lacks of an extent, all at once, so that the extent
    /// is rewritten once. Returns their bytes. It fails if a row is still missing that a node which did
    /// not answer may have.
    pub async fn copy_shard_rows(
        &self,
        placement: &TablePlacement,
        pages: &FragmentPages,
        shards: &ExtentShards,
    ) -> Result<usize> {
        let (key, start) = (shards.extent.get_key(), shards.extent.offsets.start);
        let (own_id, priority) = (self.cluster.info.id, Priority::Prefetch);
        let runs = shards.runs.iter().filter(|run| placement.is_holder(run.0, own_id));
        let mut rows: Vec<_> = runs.flat_map(|run| run.1.clone().map(|it| (run.0, it))).collect();
        let size_bytes = 3 * rows.len() * estimate_row_bytes(&pages.fragment);
        let _memory = self.reserve_load(MemoryClass::PeerLoad, size_bytes, priority).await?;
        if let Some(cached_rows) = self.cache.get_extent(key).await {
            rows.retain(|it| cached_rows.get_record(it.1 - start).is_some_and(|it| it.is_empty()));
        }
        let may_be_staged = self.may_be_staged(&pages.fragment);
        let addresses: Vec<_> =
            rows.iter().map(|row| ((row.0, may_be_staged), (key, row.1 - start))).collect();
        let (records, result) = self.read_peer_records(placement, &addresses, priority).await;
        let rows: Vec<_> =
            rows.iter().zip(records).filter_map(|(row, record)| Some((row.1, record?))).collect();
        let size_bytes = rows.iter().map(|row| row.1.len()).sum();
        if !rows.is_empty() {
            let admission = select_admission(shards.is_second_copy(placement, own_id));
            self.add_records(&shards.extent, rows, admission, priority).await;
        }
        match result {
            Ok(()) => drop(self.incomplete_extents.0.lock().remove(&key)),
            Err(_) => self.record_incomplete_extent(key),
        }
        result.map(|()| size_bytes)
    }

    /// Sets each of `values` that is `None`, if a node of its row's shard has that row cached. For a
    /// fetch, it also asks the node that may have staged the row, and leaves the extent to a repair.
    pub async fn read_rows_from_peers(
        &self,
        placement: &TablePlacement,
        references: &[RowReference],
        values: &mut [Option<Bytes>],
        priority: Priority,
    ) {
        let missing_rows = references.iter().zip(&*values).filter(|row| row.1.is_none());
        let rows: Vec<_> = missing_rows.map(|row| row.0.clone()).collect();
        let (is_fetch, mut addresses) = (priority == Priority::Demand, Vec::new());
        for row in &rows {
            let row_id = row.fragment.row_ids.get_row_id(row.offset).unwrap_or_default();
            let sources =
                (placement.get_shard_index(row_id), is_fetch && self.may_be_staged(&row.fragment));
            addresses.extend(row.get_addresses().iter().map(|address| (sources, *address)));
        }
        // The caller loads what is still missing.
        let (records, _) = self.read_peer_records(placement, &addresses, priority).await;
        for ((_, (key, _)), record) in addresses.iter().zip(&records).filter(|_| is_fetch) {
            if record.is_some() && self.cache.contains(*key) {
                self.record_incomplete_extent(*key);
            }
        }
        let missing_values = values.iter_mut().filter(|value| value.is_none());
        missing_values.zip(assemble_rows(&rows, records)).for_each(|(value, row)| *value = row);
    }

    /// Asks the sources of each record in turn. The error is that of a source of a record that no other
    /// has.
    async fn read_peer_records(
        &self,
        placement: &TablePlacement,
        addresses: &[(RowSources, RecordAddress)],
        priority: Priority,
    ) -> (Vec<Option<Bytes>>, Result<()>) {
        let (mut records, mut source_ids) = (vec![None; addresses.len()], BTreeMap::new());
        let mut failures = Vec::new();
        for attempt_index in 0.. {
            let mut positions_by_node = BTreeMap::<NodeId, Vec<usize>>::new();
            for position in (0..records.len()).filter(|position| records[*position].is_none()) {
                let node_ids = source_ids
                    .entry(addresses[position].0)
                    .or_insert_with_key(|it| self.list_sources(placement, *it));
                if let Some(node_id) = node_ids.get(attempt_index) {
                    positions_by_node.entry(*node_id).or_default().push(position);
                }
            }
            if positions_by_node.is_empty() {
                break;
            }
            let read_records = async |(node_id, positions): (NodeId, Vec<usize>)| {
                let addresses: Vec<_> = positions.iter().map(|it| addresses[*it].1).collect();
                (self.cluster.peers.get_records(node_id, &addresses, priority).await, positions)
            };
            for reply in join_all(positions_by_node.into_iter().map(read_records)).await {
                match reply {
                    (Ok(values), positions) => positions
                        .into_iter()
                        .zip(values)
                        .for_each(|(it, value)| records[it] = value),
                    (Err(error), positions) => failures.push((error, positions)),
                }
            }
        }
        failures.retain(|(_, positions)| positions.iter().any(|it| records[*it].is_none()));
        (records, failures.pop().map_or(Ok(()), |(error, _)| Err(error)))
    }

    fn list_sources(&self, placement: &TablePlacement, sources: RowSources) -> Vec<NodeId> {
        let (shard_index, may_be_staged) = sources;
        let mut node_ids = self.list_peers(placement, shard_index);
        if may_be_staged {
            let writer_ids = self.list_peers(placement, 0).into_iter();
            node_ids.splice(0..0, writer_ids.filter(|id| !placement.is_holder(shard_index, *id)));
        }
        node_ids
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
