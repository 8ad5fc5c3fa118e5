//! Finds rows by row id or key: in the index of a recent version, or in an old version's state.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Instant,
};

use futures::FutureExt;
use pennon_core::{
    DeletedRow, Error, KeyList, KeySlice, Result, RowId, TableState, Version, error,
};
use pennon_index::{
    IndexGap, KeyLookup, LocatedRows, PagedRuns, RowIndex, locate_snapshot_keys,
    locate_snapshot_row_ids,
};
use pennon_proto::service::{RowSelector, VersionSelector};

use super::{
    SharedRowIndex, Table, TableRegistry, key_directories::CachedKeyPages,
    key_shards::ABSENT_ROW_ID, snapshots::Snapshot,
};
use crate::pages::{RowReference, RowSource, is_fetch, signal_miss};

/// A lookup probes again if, during a probe, a commit or a compaction added a paged fragment.
const MAX_PROBE_COUNT: usize = 64;
/// The first lookup in a table of at most this many rows waits for its keys to be loaded, which
/// takes no longer than building their runs.
const MAX_AWAITED_ROW_COUNT: usize = 65_536;
/// A fetch that must read more runs for each key, as before a directory is built, takes one of its
/// table's few permits. Thousands of such probes would take the disk and the memory of other tables.
const MAX_NARROW_RUN_COUNT: usize = 24;
/// The digests of more keys are computed before the index is locked.
const MAX_INLINE_KEY_COUNT: usize = 1024;
const RESIDENT_LOOKUP_ROW_COUNT: usize = 8192;
const MAX_LOOKUP_ROW_COUNT: usize = 1 << 19;
/// A lookup of paged keys for a write takes at most this share of the node's memory, as a divisor.
const LOOKUP_MEMORY_DIVISOR: usize = 32;
/// A bulk write makes up to this many lookups below that size. Each then takes less memory than the
/// write has reserved, which bounds their sum over concurrent writes.
const LOOKUPS_PER_WRITE: usize = 8;

/// Where the rows of a fetch are.
pub(crate) struct ReferencedRows {
    pub source: RowSource,
    /// For each requested row, its id if it is present.
    pub row_ids: Vec<Option<RowId>>,
    /// For each row that is present.
    pub references: Vec<RowReference>,
}

impl TableRegistry {
    /// The rows to pass to one call of [`Self::resolve_rows`]. Resident keys are looked up under the
    /// index's lock, so a call should be short. Paged keys cost a pass over the directories for each
    /// call, so there should be few calls for the `total_row_count` rows of a write.
    pub fn get_lookup_row_count(&self, table: &Table, total_row_count: usize) -> usize {
        let has_paged_keys = (table.head_index.load().as_ref())
            .and_then(|index| index.try_read().map(|index| !index.has_all_keys_resident()));
        let memory_bytes = self.runtime.memory.get_total_bytes() as usize / LOOKUP_MEMORY_DIVISOR;
        let max_row_count = memory_bytes / KeyLookup::BYTES_PER_KEY;
        let row_count = total_row_count.max(max_row_count).div_ceil(LOOKUPS_PER_WRITE);
        match has_paged_keys {
            Some(false) => RESIDENT_LOOKUP_ROW_COUNT,
            _ => row_count.min(max_row_count).min(MAX_LOOKUP_ROW_COUNT),
        }
    }

    /// The id and address of each row that is present, all at the returned version, which is at
    /// least [`Table::get_version`] at the time of the call. If the table has key shards, an address
    /// may be that of a later version.
    pub async fn resolve_rows(
        self: &Arc<Self>,
        table: &Arc<Table>,
        rows: &RowSelector,
    ) -> Result<(Version, Vec<Option<DeletedRow>>)> {
        if let RowSelector::Keys(keys) = rows
            && let Some(bounds) = keys.find_bounds()
        {
            let index =
                table.wait_for_index(table.select_version(VersionSelector::Latest)?).await?;
            let exclude_keys = |it: &RowIndex| it.excludes_keys(bounds).then(|| it.get_version());
            if let Some(version) = index.read(exclude_keys).await {
                return Ok((version, vec![None; keys.len()]));
            }
        }
        for _ in 0..MAX_PROBE_COUNT {
            let version = table.select_version(VersionSelector::Latest)?;
            let Some(row_ids) = self.resolve_foreign_keys(table, rows, version).boxed().await?
            else {
                return self.resolve_own_rows(table, rows).await;
            };
            let present_count = row_ids.iter().filter(|id| **id != ABSENT_ROW_ID).count();
            let (_, rows) = self.resolve_own_rows(table, &RowSelector::RowIds(row_ids)).await?;
            // Otherwise a row has left the head since `version`, and its key may have another.
            if rows.iter().flatten().count() == present_count {
                return Ok((version, rows));
            }
        }
        Err(error!(Unavailable, "the rows of table {} change faster than a lookup", table.get_id()))
    }

    async fn resolve_own_rows(
        self: &Arc<Self>,
        table: &Arc<Table>,
        rows: &RowSelector,
    ) -> Result<(Version, Vec<Option<DeletedRow>>)> {
        let index = table.wait_for_index(table.select_version(VersionSelector::Latest)?).await?;
        let resolve_rows = |index: &RowIndex, located_rows: LocatedRows| {
            let resolve_row = |row: &Option<_>| {
                let (row_id, _) = (*row)?;
                Some(DeletedRow { row_id, address: index.get_locator().get_head_address(row_id)? })
            };
            (index.get_version(), located_rows.iter().map(resolve_row).collect())
        };
        let result = self.read_located_rows(table, &index, rows, None, resolve_rows).await?;
        result.ok_or_else(|| error!(Internal, "an index does not cover its newest version"))
    }

    /// The node must hold or have held `version`.
    pub(crate) async fn reference_rows(
        self: &Arc<Self>,
        table: &Arc<Table>,
        rows: &RowSelector,
        version: Version,
    ) -> Result<ReferencedRows> {
        let reference_rows = async move {
            let row_ids = self.resolve_foreign_keys(table, rows, version).await?;
            let row_ids = row_ids.map(RowSelector::RowIds);
            self.reference_own_rows(table, row_ids.as_ref().unwrap_or(rows), version).await
        };
        // The type of a caller's future would otherwise exceed the compiler's recursion limit.
        reference_rows.boxed().await
    }

    /// As [`Self::reference_rows`], with this node's key index.
    pub(super) async fn reference_own_rows(
        self: &Arc<Self>,
        table: &Arc<Table>,
        rows: &RowSelector,
        version: Version,
    ) -> Result<ReferencedRows> {
        let head_index = table.wait_for_index(version).await?;
        let old_indexes = std::iter::once_with(|| table.list_old_indexes()).flatten();
        for (position, index) in std::iter::once(head_index).chain(old_indexes).enumerate() {
            let source = index.get_row_source(table.get_id());
            let reference_rows = |index: &RowIndex, located_rows: LocatedRows| {
                let source = source.clone()?;
                let locations = located_rows.iter().flatten();
                let references = locations
                    .map(|row| source.reference_location(index.get_locator(), row.1))
                    .collect();
                let row_ids = located_rows.iter().map(|row| row.map(|row| row.0)).collect();
                Ok(ReferencedRows { source, row_ids, references })
            };
            if let Some(rows) =
                self.read_located_rows(table, &index, rows, Some(version), reference_rows).await?
            {
                if position > 0 {
                    *index.last_used_at.lock() = Instant::now();
                }
                return rows;
            }
        }
        let load_snapshot = async {
            self.create_snapshot(table, self.get_pinned_state(table, version).await?).await
        };
        let snapshot = Box::pin(table.snapshots.get_or_load(version, load_snapshot)).await?;
        Box::pin(self.reference_snapshot_rows(table, &snapshot, rows)).await
    }

    /// As [`Self::reference_rows`], but the result refers only to the files of `state`.
    pub(crate) async fn reference_state_rows(
        self: &Arc<Self>,
        table: &Arc<Table>,
        rows: &RowSelector,
        state: TableState,
    ) -> Result<ReferencedRows> {
        let row_ids = self.resolve_foreign_keys(table, rows, state.version).boxed().await?;
        let row_ids = row_ids.map(RowSelector::RowIds);
        let rows = row_ids.as_ref().unwrap_or(rows);
        self.reference_snapshot_rows(table, &*self.create_snapshot(table, state).await?, rows)
            .boxed()
            .await
    }

    async fn create_snapshot(&self, table: &Table, state: TableState) -> Result<Arc<Snapshot>> {
        let head = table.get_head();
        self.runtime.background.run(async move { Ok(Snapshot::new(state, &head)) }).await
    }

    async fn reference_snapshot_rows(
        self: &Arc<Self>,
        table: &Arc<Table>,
        snapshot: &Snapshot,
        rows: &RowSelector,
    ) -> Result<ReferencedRows> {
        let (state, table_id) = (&snapshot.state, table.get_id());
        let source = RowSource { table_id, schemas: table.get_schema(&state.definition)? };
        let located_rows = match rows {
            RowSelector::RowIds(row_ids) => locate_snapshot_row_ids(state, row_ids),
            RowSelector::Keys(_) if state.definition.primary_key.is_none() => {
                return Err(build_missing_key_error(state.version));
            }
            RowSelector::Keys(keys) => {
                self.record_probe(table);
                let directories =
                    table.keys.directories.get_list(&self.pages.cache, table_id).await;
                let plan = snapshot.get_plan(&source, directories, self.select_plan_slice(table));
                let reader = self.open_key_pages(table, &source, keys.len());
                locate_snapshot_keys(state, (snapshot.get_sequences(&source), &plan), keys, &reader)
                    .await?
            }
        };
        let references = (located_rows.iter().flatten())
            .flat_map(|&(_, (fragment, offset))| {
                source.reference_rows(fragment, [offset].into_iter())
            })
            .collect();
        let row_ids = located_rows.iter().map(|row| row.map(|row| row.0)).collect();
        Ok(ReferencedRows { source, row_ids, references })
    }

    /// Locates `rows` at `version`, or else at the index's newest version, and passes them to
    /// `read` under the index's lock. Returns `None` if the index does not cover `version`.
    async fn read_located_rows<T>(
        self: &Arc<Self>,
        table: &Arc<Table>,
        index: &Arc<SharedRowIndex>,
        rows: &RowSelector,
        version: Option<Version>,
        read: impl Fn(&RowIndex, LocatedRows) -> T,
    ) -> Result<Option<T>> {
        let get_version = |index: &RowIndex| version.unwrap_or(index.get_version());
        let locate_rows = |index: &RowIndex| match rows {
            RowSelector::Keys(keys) if keys.len() > MAX_INLINE_KEY_COUNT => {
                Err((IndexGap::KeysNotResident, get_version(index)))
            }
            _ => (super::locate_rows(index, rows, get_version(index)))
                .map(|located_rows| read(index, located_rows))
                .map_err(|gap| (gap, get_version(index))),
        };
        match (index.read(locate_rows).await, rows) {
            (Err((IndexGap::KeysNotResident, _)), RowSelector::Keys(keys)) => {
                Box::pin(self.probe_keys(table, index, keys, get_version, read)).await
            }
            (result, _) => result.map(Some).or_else(convert_gap),
        }
    }

    async fn probe_keys<T>(
        self: &Arc<Self>,
        table: &Arc<Table>,
        index: &Arc<SharedRowIndex>,
        keys: &KeyList,
        get_version: impl Fn(&RowIndex) -> Version,
        read: impl Fn(&RowIndex, LocatedRows) -> T,
    ) -> Result<Option<T>> {
        let table_id = table.get_id();
        let _memory = (keys.len() > MAX_INLINE_KEY_COUNT)
            .then(|| self.runtime.memory.track(keys.len() * KeyLookup::BYTES_PER_KEY));
        let mut lookup = KeyLookup::new(keys.iter());
        let mut wide_probe_permit = None;
        for probe_count in 0..MAX_PROBE_COUNT {
            let directories = table.keys.directories.get_list(&self.pages.cache, table_id).await;
            let slice = self.select_plan_slice(table);
            let cached_runs = index.get_paged_runs(&directories);
            let cached_runs = cached_runs.filter(|runs| runs.is_sliced() == slice.is_some());
            let continue_lookup = |index: &RowIndex| {
                let version = get_version(index);
                let gap = match index.continue_lookup(&mut lookup, version) {
                    Ok(located_rows) => return Ok(Ok(Some(read(index, located_rows)))),
                    Err(gap) => gap,
                };
                if gap != IndexGap::KeysNotResident {
                    return Ok(convert_gap((gap, version)));
                }
                let is_loadable = !(index.is_paging_keys() || index.has_all_keys_resident())
                    && index.count_listed_keys() <= MAX_AWAITED_ROW_COUNT;
                let runs = cached_runs
                    .filter(|runs| runs.get_revision() == index.get_paging_revision())
                    .ok_or_else(|| index.list_paged_fragments());
                Err((version, is_loadable, runs))
            };
            let (version, is_loadable, runs) = match index.read(continue_lookup).await {
                Ok(result) => return result,
                Err(probe) => probe,
            };
            let source = index.get_row_source(table_id)?;
            if is_loadable && probe_count == 0 && table.is_head_index(index) {
                signal_miss(crate::pages::MissKind::KeyIndex);
                self.prepare_keys(table).await?;
                continue;
            }
            self.record_probe(table);
            let runs = runs.unwrap_or_else(|fragments| {
                let list_runs = |fragment: &_| source.list_slice_runs(fragment, slice);
                let runs = Arc::new(PagedRuns::new(fragments, list_runs, &directories));
                index.set_paged_runs(directories, runs.clone());
                runs
            });
            if !is_fetch() || lookup.count_uncovered_runs(&runs, version) <= MAX_NARROW_RUN_COUNT {
                wide_probe_permit = None;
            } else if wide_probe_permit.is_none() {
                let permits = &table.keys.wide_probe_permits;
                if permits.available_permits() == 0 {
                    signal_miss(crate::pages::MissKind::KeyIndex);
                }
                wide_probe_permit = permits.acquire().await.ok();
                // A directory may have been built meanwhile.
                continue;
            }
            let reader = self.open_key_pages(table, &source, keys.len());
            lookup.probe_runs(&runs, version, &reader).await?;
        }
        Err(error!(
            Unavailable,
            "the fragments of table {table_id} change faster than a key lookup"
        ))
    }

    /// The slice whose runs stand for all in a plan, or `None` for a plan of whole runs.
    fn select_plan_slice(&self, table: &Table) -> Option<KeySlice> {
        let placement = self.cluster.find_shard_map(table.get_id())?;
        placement.has_key_shards().then_some(KeySlice::FIRST)
    }

    fn record_probe(self: &Arc<Self>, table: &Arc<Table>) {
        metrics::counter!("pennon_key_probes_total").increment(1);
        if !table.keys.was_probed.load(Relaxed) {
            table.keys.was_probed.store(true, Relaxed);
        }
        if !table.has_used_keys() {
            table.keys.is_used.store(true, Relaxed);
            self.schedule_key_maintenance(table);
        }
    }

    fn open_key_pages<'a>(
        &'a self,
        table: &'a Table,
        source: &'a RowSource,
        key_count: usize,
    ) -> CachedKeyPages<'a> {
        CachedKeyPages {
            pages: &self.pages,
            source,
            directories: &table.keys.directories,
            key_count,
        }
    }
}

fn convert_gap<T>((gap, version): (IndexGap, Version)) -> Result<Option<T>> {
    match gap {
        IndexGap::NoPrimaryKey => Err(build_missing_key_error(version)),
        IndexGap::VersionNotCovered | IndexGap::KeysNotResident => Ok(None),
    }
}

fn build_missing_key_error(version: Version) -> Error {
    error!(InvalidInput, "the table has no primary key at version {version}; use row ids")
}
