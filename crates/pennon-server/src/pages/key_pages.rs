//! Key runs in the page cache. A missing run is built from cached rows, copied from a peer, or
//! built from the key column in the store.

use std::{ops::Range, sync::Arc};

use arrow::array::RecordBatch;
use pennon_cache::{Admission, Extent};
use pennon_core::{Fragment, KeySlice, Result, error};
use pennon_index::{KeyDigest, KeyRun, Records};
use pennon_lance::{FileSource, read_fragment_prefix};
use pennon_rows::encode_valid_keys;
use pennon_store::Priority;

use super::{
    FragmentPages, LoadOptions, MIN_SLICED_ROW_COUNT, PageStore, RowFill, RowSource, Schemas,
    UNCOMMITTED_ROW, is_fetch, signal_miss,
};
use crate::runtime::{MemoryClass, Reservation};

/// The rows of one read of the cache.
const CHUNK_ROW_COUNT: usize = 1024;
/// Loading all rows of a smaller fragment costs about as much as reading its key column.
pub const MIN_COLUMN_READ_BYTES: u64 = 1 << 20;
/// With less of the memory for loads free, the rows would queue behind misses.
const MIN_FREE_LOAD_SHARE: f32 = 0.25;
/// The memory of one key while its run is built: the column, the encoded key and two entries.
const BUILD_BYTES_PER_ROW: usize = 160;
/// The keys that one read of a key column decodes.
const MAX_DECODED_BYTES: usize = 8 << 20;
/// The runs of a larger fragment stay cached while its keys are resident, for old versions and
/// restarts. A smaller one's would take more space on the disk than they save time.
pub const MIN_CACHED_RUN_ROW_COUNT: u32 = 1024;

/// Keys with their offsets, which ascend.
pub type KeyEntries = Vec<(KeyDigest, u32)>;

pub fn convert_to_extent(records: Records) -> Extent {
    Extent::new(records.data, records.offsets)
}

/// Those of a fragment's `keys` whose rows `run` covers.
pub(super) fn select_run_keys<'a>(
    run: &KeyRun,
    keys: &'a KeyEntries,
) -> impl Iterator<Item = (KeyDigest, u32)> + use<'a> {
    let [start, end] = [run.offsets.start, run.offsets.end]
        .map(|offset| keys.partition_point(|entry| entry.1 < offset));
    keys[start..end].iter().copied()
}

impl Schemas {
    /// See [`pennon_lance::find_first_sequential_key`]. A small fragment needs no parsed schema.
    pub fn find_first_sequential_key(&self, fragment: &Fragment) -> Option<i64> {
        (fragment.physical_row_count >= pennon_lance::MIN_SEQUENCE_ROW_COUNT)
            .then(|| pennon_lance::find_first_sequential_key(&self.lance, fragment))?
    }
}

impl RowSource {
    /// The whole runs. Empty if the table has no primary key, or the keys are a sequence.
    pub fn list_key_runs(&self, fragment: &Arc<Fragment>) -> Vec<KeyRun> {
        self.list_slice_runs(fragment, None)
    }

    /// The runs of `slice`, or else the whole ones.
    pub fn list_slice_runs(
        &self,
        fragment: &Arc<Fragment>,
        slice: Option<KeySlice>,
    ) -> Vec<KeyRun> {
        if self.schemas.definition.primary_key.is_none()
            || self.schemas.find_first_sequential_key(fragment).is_some()
        {
            return Vec::new();
        }
        // A fragment without the column has null keys, so none of its runs is ever cached.
        let column = pennon_lance::find_key_column(&self.schemas.lance, fragment);
        let column_id = postcard::to_stdvec(&column).expect("ids and integers can be encoded");
        KeyRun::list_for_fragment(self.table_id, &column_id, fragment, slice)
    }

    /// The keys of whole rows, the first of which is at `first_offset`.
    pub fn digest_row_keys(&self, rows: &RecordBatch, first_offset: u32) -> Result<KeyEntries> {
        let Some(index) = self.schemas.lance.get_primary_key_index() else { return Ok(Vec::new()) };
        let keys = rows.project(&[index]);
        digest_keys(
            &keys.map_err(|cause| error!(Internal, "no key column: {cause}"))?,
            first_offset..,
        )
    }

    fn get_key_column(&self) -> Result<&[String]> {
        let column = self.schemas.definition.primary_key.as_ref().map(std::slice::from_ref);
        column.ok_or_else(|| error!(Internal, "table {} has no primary key", self.table_id))
    }

    /// The pages that hold the key column of `fragment`.
    fn find_key_group(&self, fragment: &Arc<Fragment>) -> (Self, FragmentPages) {
        let column = pennon_lance::find_key_column(&self.schemas.lance, fragment);
        let has_column = |(source, pages): &(Self, FragmentPages)| {
            column.is_some()
                && pennon_lance::find_key_column(&source.schemas.lance, &pages.fragment) == column
        };
        let group = self.list_groups(fragment).into_iter().find(has_column);
        group.unwrap_or_else(|| (self.clone(), self.get_pages(fragment)))
    }

    /// The keys of `rows`, which are at `offsets`. `None` if one of them was pruned, or is a
    /// deleted row whose key is null.
    fn extract_keys(&self, rows: &[&[u8]], offsets: Range<u32>) -> Result<Option<KeyEntries>> {
        if rows.iter().any(|row| row.is_empty()) {
            return Ok(None);
        }
        let rows = rows.iter().copied().zip(offsets).filter(|row| row.0 != UNCOMMITTED_ROW);
        self.schemas.with_projection(self.get_key_column()?, |projection| {
            let get_key = |(row, _): (_, u32)| {
                let row: &[u8] = row;
                Ok(&row[projection.find_ranges(row)?[0].clone()])
            };
            let key_rows = rows.clone().map(get_key).collect::<Result<Vec<_>>>()?;
            let batch = projection.get_codec().decode_rows(&key_rows).ok();
            batch.map(|batch| digest_keys(&batch, rows.map(|row| row.1))).transpose()
        })
    }
}

impl PageStore {
    /// Concurrent calls share one load. The result may refer to cache memory.
    pub(crate) async fn load_key_run(
        self: &Arc<Self>,
        source: &RowSource,
        run: &KeyRun,
        options: LoadOptions,
    ) -> Result<Extent> {
        let start_load = || {
            let (pages, source, run) = (self.clone(), source.clone(), run.clone());
            async move {
                let runtime = pages.runtime.clone();
                let build = async move {
                    match run.slice {
                        None => pages.build_key_run(&source, &run, options.priority).await,
                        Some(_) => pages.build_sliced_run(&source, &run, options.priority).await,
                    }
                };
                runtime.background.run(build).await.map(|run| runtime.memory.track_extent(run))
            }
        };
        if !self.cache.contains(run.extent_key) {
            signal_miss(super::MissKind::KeyRun);
        } else if !is_fetch()
            // After a restart, the builds of all tables would otherwise count as an overload of the disk.
            && let Some(extent) = self.cache.get_extent(run.extent_key).await
        {
            return Ok(extent);
        }
        self.cache.get_or_load(run.extent_key, options.admission, start_load).await
    }

    /// Caches the runs of a new fragment with `keys` on the nodes that look up the table's keys.
    pub(crate) async fn fill_key_runs(
        self: &Arc<Self>,
        source: &RowSource,
        fragment: &Arc<Fragment>,
        keys: &KeyEntries,
    ) {
        if fragment.physical_row_count >= MIN_SLICED_ROW_COUNT
            && let Some(placement) = self.cluster.find_shard_map(source.table_id)
            && placement.has_key_shards()
        {
            return self.fill_sliced_runs(&placement, source, fragment, keys).await;
        }
        for run in source.list_key_runs(fragment) {
            let extent = convert_to_extent(run.encode_keys(select_run_keys(&run, keys)));
            let fill = RowFill::from_extent(source.table_id, run.extent_key, extent);
            self.fill_row_pages(fill, false, async {}).await;
        }
    }

    /// Caches a run whose keys the caller has, each with its offset.
    pub(crate) async fn insert_key_run(
        &self,
        run: &KeyRun,
        keys: impl Iterator<Item = (KeyDigest, u32)>,
    ) {
        if !self.cache.contains(run.extent_key) {
            let extent = convert_to_extent(run.encode_keys(keys));
            self.cache.insert_with_backpressure(run.extent_key, extent, Admission::Normal).await;
        }
    }

    /// The keys of a run, if all its rows are in RAM. It counts no hit: every merged or pruned fragment
    /// is read here, and its extents would outlast those that fetches read.
    pub(crate) fn read_keys_in_memory(
        &self,
        source: &RowSource,
        run: &KeyRun,
    ) -> Result<Option<KeyEntries>> {
        let (source, FragmentPages { layout, .. }) = source.find_key_group(&run.fragment);
        let mut keys = Vec::new();
        for start in run.offsets.clone().step_by(CHUNK_ROW_COUNT) {
            let offsets = start..run.offsets.end.min(start.saturating_add(CHUNK_ROW_COUNT as u32));
            let addresses: Vec<_> =
                offsets.clone().map(|offset| layout.get_record_address(offset)).collect();
            let extract_keys = |rows: &[&[u8]]| source.extract_keys(rows, offsets.clone());
            let chunk_keys = self.cache.peek_records(&addresses, extract_keys);
            let Some(chunk_keys) = chunk_keys.transpose()?.flatten() else { return Ok(None) };
            keys.extend(chunk_keys);
        }
        Ok(Some(keys))
    }

    /// As [`Self::read_keys_in_memory`], and also if a small fragment's rows are on this node's disk.
    pub(crate) async fn read_cached_keys(
        self: &Arc<Self>,
        source: &RowSource,
        run: &KeyRun,
    ) -> Result<Option<KeyEntries>> {
        match self.read_keys_in_memory(source, run)? {
            None if run.fragment.get_size_bytes() < MIN_COLUMN_READ_BYTES
                && let (_, pages) = source.find_key_group(&run.fragment)
                && pages.iter_extent_keys().all(|key| self.cache.contains(key)) =>
            {
                self.load_row_keys(source, run).await
            }
            keys => Ok(keys),
        }
    }

    pub(super) async fn build_key_run(
        self: &Arc<Self>,
        source: &RowSource,
        run: &KeyRun,
        priority: Priority,
    ) -> Result<Extent> {
        // A commit may wait for the run, so it must not queue behind the misses of fetches.
        let reserve_memory = async || {
            let size_bytes = run.offsets.len() * BUILD_BYTES_PER_ROW;
            tokio::select! {
                biased;
                memory = self.reserve_load(MemoryClass::Load, size_bytes, Priority::Demand) => memory,
                memory = self.reserve_load(MemoryClass::PeerLoad, size_bytes, Priority::Demand) => memory,
            }
        };
        let encode_run = |keys: KeyEntries| {
            metrics::counter!("pennon_key_run_builds_total").increment(1);
            convert_to_extent(run.encode_keys(keys.into_iter()))
        };
        let reservation = reserve_memory().await?;
        if let Some(keys) = self.read_keys_in_memory(source, run)? {
            return Ok(encode_run(keys));
        }
        let replicas = self.cluster.list_replicas(source.table_id, None);
        if let Some(extent) = self.cluster.peers.find_extent(&replicas, run.extent_key).await {
            return Ok(extent);
        }
        // The holder of a reservation must not wait for the loads of row extents.
        drop(reservation);
        if run.fragment.get_size_bytes() < MIN_COLUMN_READ_BYTES
            && self.cluster.find_shard_map(source.table_id).is_none()
            && self.runtime.memory.get_free_share(MemoryClass::Load) > MIN_FREE_LOAD_SHARE
            && let Some(keys) = self.load_row_keys(source, run).await?
        {
            return Ok(encode_run(keys));
        }
        let memory = reserve_memory().await?;
        let files = self.open_range_reader(source, &run.fragment, &run.offsets, priority).await?;
        self.read_run_keys(source, run, files, memory, Priority::Demand).await.map(encode_run)
    }

    /// Builds a run from the key column in `files`.
    pub(super) async fn decode_key_run(
        &self,
        source: &RowSource,
        run: &KeyRun,
        files: Arc<dyn FileSource>,
    ) -> Result<Extent> {
        let size_bytes = run.offsets.len() * BUILD_BYTES_PER_ROW;
        let memory = self.reserve_load(MemoryClass::Load, size_bytes, Priority::Prefetch).await?;
        let keys = self.read_run_keys(source, run, files, memory, Priority::Prefetch).await?;
        Ok(convert_to_extent(run.encode_keys(keys.into_iter())))
    }

    /// If `memory` is too small for the key column, it waits for more with `priority`.
    async fn read_run_keys(
        &self,
        source: &RowSource,
        run: &KeyRun,
        files: Arc<dyn FileSource>,
        mut memory: Reservation,
        priority: Priority,
    ) -> Result<KeyEntries> {
        let (schema, columns) = (&source.schemas.lance, Some(source.get_key_column()?));
        let (mut offsets, mut keys) = (run.offsets.clone(), Vec::new());
        while !offsets.is_empty() {
            let read = |files| {
                read_fragment_prefix(
                    schema,
                    &run.fragment,
                    offsets.clone(),
                    columns,
                    MAX_DECODED_BYTES,
                    files,
                )
            };
            let pool = (MemoryClass::Load, priority);
            let batch = self.read_within_memory(files.clone(), &mut memory, pool, read).await?;
            keys.extend(digest_keys(&batch, offsets.clone())?);
            offsets.start += batch.num_rows() as u32;
        }
        Ok(keys)
    }

    /// Caches the run's rows and returns their keys, unless the rows decode to far more than their
    /// size in the file.
    async fn load_row_keys(
        self: &Arc<Self>,
        source: &RowSource,
        run: &KeyRun,
    ) -> Result<Option<KeyEntries>> {
        let ((source, pages), mut keys) = (source.find_key_group(&run.fragment), Vec::new());
        // Lookups join the load of the run, and a lower priority would yield to every miss.
        let options = LoadOptions::DEMAND;
        // An extent's row count is a power of two that divides a full run's.
        let first_index = pages.layout.get_extent_index(run.offsets.start);
        for extent_index in first_index..pages.layout.count_extents(run.offsets.end) {
            let extent =
                match self.cache.get_extent(pages.layout.get_extent_key(extent_index)).await {
                    Some(extent) => extent,
                    None => self.load_row_extent(&source, &pages, extent_index, options).await?,
                };
            if extent.get_record_count() == 0 {
                return Ok(None);
            }
            let rows: Vec<_> = extent.iter_records().collect();
            let offsets = pages.get_extent_offsets(extent_index);
            let Some(extent_keys) = source.extract_keys(&rows, offsets)? else { return Ok(None) };
            keys.extend(extent_keys);
        }
        Ok(Some(keys))
    }
}

/// `batch` has the key column of the rows at `offsets`.
fn digest_keys(batch: &RecordBatch, offsets: impl Iterator<Item = u32>) -> Result<KeyEntries> {
    let (keys, has_key) = encode_valid_keys(batch.column(0))?;
    let offsets = offsets.zip(&has_key).filter_map(|(offset, has_key)| has_key.then_some(offset));
    Ok(keys.iter().map(KeyDigest::new).zip(offsets).collect())
}
