//! The small tables of a node that has many. Such a table is open only while it is used. Otherwise
//! the node keeps its pages cached, and in RAM only their keys and its packed history.
//!
//! A *check* reads the heads of a batch of tables from the catalog, and copies the pages that this
//! node lacks. It follows a change of the placement, a commit to a closed table or between two
//! sessions, and a slow sweep.
//! Nothing here is needed for a correct answer: a table that opens subscribes as any other does.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

use pennon_cache::ExtentKey;
use pennon_core::{Result, RowId, TableId, Version};
use pennon_proto::catalog::CoveredPercent;
use tokio::task::JoinSet;

use super::{
    Placer,
    small_checks::{CheckedTable, SmallTable, check_tables},
};
use crate::{pages::select_admission, tables::Table};

const BATCH_TABLE_COUNT: usize = 256;
const MAX_RUNNING_BATCH_COUNT: usize = 4;
/// The pages of a replaced fragment stay this long, for the reads of older versions.
const REPLACED_PAGE_LIFETIME: Duration = Duration::from_secs(60);
/// For each call of [`SmallTables::run_periodic_work`].
const MAX_OPENED_TABLE_COUNT: usize = 256;
const SWEPT_TABLE_COUNT: usize = 256;

pub(super) struct SmallTables {
    placer: Arc<Placer>,
    /// The tables that have been checked.
    tables: BTreeMap<TableId, SmallTable>,
    /// The placed tables that have not.
    cold_ids: BTreeSet<TableId>,
    /// The covered percentage of each of `tables` that lacks rows.
    pub gaps: BTreeMap<TableId, u8>,
    queued_ids: BTreeSet<TableId>,
    /// They are queued after the next period, by when the primary has built the pages of a merge.
    delayed_ids: BTreeSet<TableId>,
    checks: JoinSet<(Vec<TableId>, Result<Vec<CheckedTable>>)>,
    sweep_cursor: TableId,
    replaced_pages: VecDeque<(Instant, ExtentKey)>,
    /// The catalog time at which each table is opened for its compaction and its export.
    openings: BTreeSet<(u64, TableId)>,
    /// The tables that are complete, and that the catalog may still list as warming.
    pub warmed_ids: BTreeSet<TableId>,
    pub cached_bytes: u64,
}

impl SmallTables {
    pub fn new(placer: Arc<Placer>) -> Self {
        placer.tables.closed_tables.clear_warm_tables();
        Self {
            placer,
            tables: BTreeMap::new(),
            cold_ids: BTreeSet::new(),
            gaps: BTreeMap::new(),
            queued_ids: BTreeSet::new(),
            delayed_ids: BTreeSet::new(),
            checks: JoinSet::new(),
            sweep_cursor: TableId::default(),
            replaced_pages: VecDeque::new(),
            openings: BTreeSet::new(),
            warmed_ids: BTreeSet::new(),
            cached_bytes: 0,
        }
    }

    pub fn count_tables(&self) -> usize {
        self.tables.len() + self.cold_ids.len()
    }

    pub fn iter_table_ids(&self) -> impl Iterator<Item = TableId> {
        self.tables.keys().chain(&self.cold_ids).copied()
    }

    pub fn contains(&self, table_id: TableId) -> bool {
        self.tables.contains_key(&table_id) || self.cold_ids.contains(&table_id)
    }

    /// `None` unless the table has been checked.
    pub fn get_cached_bytes(&self, table_id: TableId) -> Option<u64> {
        self.tables.get(&table_id).map(|table| table.cached_bytes.into())
    }

    /// The tables that are not known to be complete.
    pub fn iter_coverage(&self) -> impl Iterator<Item = (TableId, RowId, CoveredPercent)> {
        let gaps =
            self.gaps.iter().map(|(table_id, percent)| (*table_id, RowId(0), Some(*percent)));
        gaps.chain(self.cold_ids.iter().map(|table_id| (*table_id, RowId(0), None)))
    }

    pub fn record_coverage(&mut self, table_id: TableId, covered_percent: u8) {
        match covered_percent {
            100.. => self.gaps.remove(&table_id),
            _ => self.gaps.insert(table_id, covered_percent),
        };
    }

    pub fn has_cold_table_below(&self, end_id: TableId) -> bool {
        self.cold_ids.first().is_some_and(|table_id| *table_id < end_id)
    }

    /// Call it when the table's placement has changed. A check returns it if it is not small.
    pub fn add_table(&mut self, table_id: TableId) {
        if !self.tables.contains_key(&table_id) {
            self.cold_ids.insert(table_id);
        }
        self.queued_ids.insert(table_id);
    }

    /// With `frees_pages`, the table leaves the node.
    pub fn remove_table(&mut self, table_id: TableId, frees_pages: bool) {
        self.cold_ids.remove(&table_id);
        self.warmed_ids.remove(&table_id);
        self.gaps.remove(&table_id);
        let Some(table) = self.tables.remove(&table_id) else { return };
        self.placer.tables.closed_tables.remove_table(table_id);
        self.cached_bytes -= u64::from(table.cached_bytes);
        self.openings.remove(&(table.opening_time_ms, table_id));
        if frees_pages {
            table.extent_keys.iter().for_each(|key| self.placer.pages.cache.remove(*key));
        }
    }

    /// Takes over a warm table that is about to be closed. `retained_keys` are the pages of its history.
    pub fn record_open_table(&mut self, table: &Table, retained_keys: Vec<ExtentKey>) {
        let (head, metadata) = (table.get_head(), self.placer.cluster.catalog.get_metadata());
        let source = table.get_row_source(&head.definition).ok();
        let mut small_table = SmallTable::new(&self.placer, &metadata, &head, source.as_ref());
        // Compaction has had its turn, and may be paused.
        if small_table.opening_time_ms <= self.placer.cluster.catalog.get_time_ms() {
            small_table.opening_time_ms = u64::MAX;
        }
        self.insert_table(table.get_id(), small_table, retained_keys);
    }

    fn insert_table(&mut self, table_id: TableId, table: SmallTable, mut keys: Vec<ExtentKey>) {
        self.cold_ids.remove(&table_id);
        self.record_coverage(table_id, table.covered_percent);
        let previous_table = self.tables.remove(&table_id);
        if previous_table.as_ref().is_none_or(|it| it.is_second_copy != table.is_second_copy) {
            let (cache, admission) =
                (&self.placer.pages.cache, select_admission(table.is_second_copy));
            table.extent_keys.iter().for_each(|key| cache.set_admission(*key, admission));
        }
        match previous_table {
            Some(previous_table) => {
                self.cached_bytes -= u64::from(previous_table.cached_bytes);
                self.openings.remove(&(previous_table.opening_time_ms, table_id));
                keys.extend(previous_table.extent_keys);
            }
            None => self.placer.tables.set_closed_table_warm(table_id),
        }
        let expires_at = Instant::now() + REPLACED_PAGE_LIFETIME;
        keys.retain(|key| table.extent_keys.binary_search(key).is_err());
        self.replaced_pages.extend(keys.into_iter().map(|key| (expires_at, key)));
        self.cached_bytes += u64::from(table.cached_bytes);
        if table.opening_time_ms < u64::MAX {
            self.openings.insert((table.opening_time_ms, table_id));
        }
        self.tables.insert(table_id, table);
    }

    /// Call it once a second.
    pub fn run_periodic_work(&mut self) {
        let (placer, now) = (&self.placer, Instant::now());
        let changed_ids = placer.tables.closed_tables.take_changed_tables();
        self.queued_ids.extend(std::mem::replace(&mut self.delayed_ids, changed_ids));

        let swept_ids = self.tables.range(self.sweep_cursor..).map(|(table_id, _)| *table_id);
        let mut swept_ids = Vec::from_iter(swept_ids.take(SWEPT_TABLE_COUNT + 1));
        self.sweep_cursor = swept_ids.get(SWEPT_TABLE_COUNT).copied().unwrap_or_default();
        swept_ids.truncate(SWEPT_TABLE_COUNT);
        self.queued_ids.extend(swept_ids);

        while let Some((_, key)) = self.replaced_pages.pop_front_if(|entry| entry.0 <= now) {
            placer.pages.cache.remove(key);
        }
        let due_openings = ..(placer.cluster.catalog.get_time_ms(), TableId(0));
        let openings = self.openings.extract_if(due_openings, |_| true);
        for (_, table_id) in openings.take(MAX_OPENED_TABLE_COUNT) {
            let tables = placer.tables.clone();
            // After a failure, the sweep schedules it again.
            placer.runtime.background.spawn(async move { drop(tables.open_table(table_id).await) });
        }
        metrics::gauge!("pennon_small_tables").set(self.tables.len() as f64);
    }

    pub fn start_checks(&mut self) {
        while self.checks.len() < MAX_RUNNING_BATCH_COUNT && !self.queued_ids.is_empty() {
            let table_ids = std::iter::from_fn(|| self.queued_ids.pop_first());
            let mut table_ids = Vec::from_iter(table_ids.take(BATCH_TABLE_COUNT));
            table_ids.retain(|table_id| self.contains(*table_id));
            let cold_ids = table_ids.iter().copied().filter(|id| self.cold_ids.contains(id));
            let (placer, cold_ids) = (self.placer.clone(), cold_ids.collect());
            if !table_ids.is_empty() {
                self.checks.spawn(async move {
                    let result = check_tables(&placer, &table_ids, &cold_ids).await;
                    (table_ids, result)
                });
            }
        }
    }

    /// Waits for a batch, and returns its tables that are not small or that the catalog has dropped.
    /// It is cancel-safe, and `None` if no batch runs.
    pub async fn finish_next_check(&mut self) -> Option<Vec<TableId>> {
        let (mut table_ids, result) = (self.checks.join_next().await?)
            .unwrap_or_else(|cause| panic!("cannot check small tables: {cause}"));
        let metadata = self.placer.cluster.catalog.get_metadata();
        let Ok(checked_tables) = result else {
            self.delayed_ids.extend(table_ids);
            return Some(Vec::new());
        };
        let small_ids = BTreeSet::from_iter(checked_tables.iter().map(|it| it.table_id));
        for CheckedTable { table_id, mut table, is_complete, head, recovery_epoch } in
            checked_tables
        {
            let known_version = self.tables.get(&table_id).map(|it| it.version);
            if !is_complete {
                self.delayed_ids.insert(table_id);
            } else if self.contains(table_id) && known_version <= Some(table.version) {
                let placement = metadata.placements.get(&table_id);
                let own_id = self.placer.cluster.info.id;
                if placement.is_some_and(|it| it.warming_nodes.contains(&(0, own_id))) {
                    self.warmed_ids.insert(table_id);
                }
                // Another node has committed, and the export of version 1 is its creator's.
                if known_version.is_some_and(|it| it.max(Version::FIRST) < table.version)
                    && placement.is_some_and(|it| it.get_primary() == Some(own_id))
                    && self.placer.tables.get_table(table_id).is_none()
                {
                    table.opening_time_ms = 0;
                }
                self.insert_table(table_id, table, Vec::new());
            }
            if self.tables.contains_key(&table_id) {
                self.placer.tables.pack_closed_table(head, recovery_epoch);
            }
        }
        table_ids.retain(|table_id| self.contains(*table_id) && !small_ids.contains(table_id));
        Some(table_ids)
    }
}
