//! Applies the change feed to a table's history and index.
//!
//! Every read barrier waits for the feed, so the feed's task applies only small deltas to the
//! index. A background task applies the others and rebuilds the index, and only the fetches of that
//! table's newest versions wait for it.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use pennon_core::{
    Delta, FragmentState, Operation, Result, TableHistory, TableState, Version, ensure,
};
use pennon_index::{FragmentPages, MAX_INLINE_KEY_COUNT, PageKeys, RowIndex};
use pennon_lance::find_key_column;

use super::{SharedRowIndex, Table, TableRegistry, estimate_merge_work_bytes, table::HistoryState};

/// An estimate of the undo entry of a replaced or deleted row.
const UNDO_BYTES_PER_ROW: usize = 96;

impl Table {
    /// Replaces the history, at the start of a subscription or after the node fell behind.
    pub(super) fn install_history(
        self: &Arc<Self>,
        registry: &Arc<TableRegistry>,
        history: TableHistory,
    ) {
        let mut state = self.state.lock();
        registry.table_memory.add_bytes(history.get_size_bytes());
        self.publish_definition(&history);
        state.history = history;
        self.start_index_update(registry, &mut state);
        self.publish_version(state.history.get_head().version);
    }

    pub(super) fn apply_delta(
        self: &Arc<Self>,
        registry: &Arc<TableRegistry>,
        delta: &Arc<Delta>,
    ) -> Result<()> {
        let mut state = self.state.lock();
        let previous_bytes = state.history.get_size_bytes();
        state.history.apply_delta(delta.clone())?;
        self.publish_definition(&state.history);
        let is_small = count_written_rows(delta) <= MAX_INLINE_KEY_COUNT;
        if !is_small {
            registry
                .table_memory
                .add_history_bytes(state.history.get_size_bytes() - previous_bytes);
        }
        let apply_inline = |index: &Arc<SharedRowIndex>| {
            let is_applied = index.try_write(|index| try_apply_delta(index, delta)) == Some(true);
            if is_applied {
                self.schedule_compactions(registry, index, delta);
            }
            is_applied
        };
        let is_inline = is_small && !state.is_index_updating;
        if !(is_inline && self.head_index.load().as_ref().is_some_and(apply_inline)) {
            self.start_index_update(registry, &mut state);
        }
        self.publish_version(delta.version);
        Ok(())
    }

    /// For a table that has got its history from [`Table::new`] alone. With `needs_keys`, the task that
    /// builds its index also loads its keys from the cache.
    pub(super) fn ensure_index(self: &Arc<Self>, registry: &Arc<TableRegistry>, needs_keys: bool) {
        if self.head_index.load().is_some()
            || std::mem::replace(&mut self.state.lock().is_index_updating, true)
        {
            return;
        }
        let (table, task_registry) = (self.clone(), registry.clone());
        let task = async move {
            table.clone().update_index(task_registry.clone()).await;
            // A read of the store must wait for the admission of its fetch.
            let is_cached = |pages: &FragmentPages| {
                pages.iter_extent_keys().all(|key| task_registry.pages.cache.contains(key))
            };
            if needs_keys
                && table.get_head_definition().primary_key.is_some()
                && table.list_pages(&table.get_head()).iter().all(is_cached)
            {
                // The lookup repeats a load that fails, and reports its error.
                task_registry.prepare_keys(&table).await.ok();
            }
        };
        registry.spawn_table_task(
            "row index",
            self,
            registry.runtime.background.get_handle(),
            task,
        );
    }

    fn start_index_update(
        self: &Arc<Self>,
        registry: &Arc<TableRegistry>,
        state: &mut HistoryState,
    ) {
        let is_created = state.history.get_head().version >= Version::FIRST;
        if is_created && !std::mem::replace(&mut state.is_index_updating, true) {
            registry.spawn_table_task(
                "row index",
                self,
                registry.runtime.background.get_handle(),
                self.clone().update_index(registry.clone()),
            );
        }
    }

    async fn update_index(self: Arc<Self>, registry: Arc<TableRegistry>) {
        loop {
            let history = self.get_history();
            let size_check = check_index_size(&registry, history.get_head());
            self.index_error.store(size_check.clone().err().map(Arc::new));
            if size_check.is_err() {
                self.head_index.store(None);
            } else if !self.advance_index(&registry, &history).await {
                let schemas = self.get_schema_slot(&history.get_head().definition);
                // No row of a schema that cannot be parsed is read.
                let page_keys =
                    schemas.clone().map_or(Arc::new(0_u64) as Arc<dyn PageKeys>, |it| it);
                let index = self.build_index(&history, page_keys).await;
                let index = SharedRowIndex::new(index, schemas);
                if let Some(previous_index) = self.head_index.swap(Some(index.clone())) {
                    self.add_old_index(previous_index.clone());
                    self.limit_old_indexes(&registry, &history, &previous_index).await;
                }
                self.changed.notify_waiters();
                for delta in history.iter_deltas_after(Version(0)) {
                    self.index_bulk_keys(&registry, &index, &delta).await;
                }
            }
            self.changed.notify_waiters();
            let mut state = self.state.lock();
            if state.history.get_head().version == history.get_head().version {
                state.is_index_updating = false;
                return;
            }
        }
    }

    /// Forgets all past versions if a bulk upsert or delete has replaced `old_index`, and the
    /// histories have no room for it. The head's index must have reached the head of `history`.
    async fn limit_old_indexes(
        &self,
        registry: &TableRegistry,
        history: &TableHistory,
        old_index: &SharedRowIndex,
    ) {
        let (memory, version) = (&registry.table_memory, history.get_head().version);
        let is_bulk = |delta: Arc<Delta>| delta.change.deleted_rows.len() > MAX_INLINE_KEY_COUNT;
        if history.get_delta(version).is_some_and(is_bulk)
            && !memory.try_add_history_bytes(old_index.measure_memory().await.total_bytes)
        {
            self.clear_old_indexes();
            memory.remove_bytes(self.truncate_deltas(version));
        }
    }

    /// Returns false if the index cannot reach the head of `history`.
    async fn advance_index(
        self: &Arc<Self>,
        registry: &Arc<TableRegistry>,
        history: &TableHistory,
    ) -> bool {
        let Some(index) = self.head_index.load_full() else { return false };
        let mut version = index.read(RowIndex::get_version).await;
        while version < history.get_head().version {
            version = version.get_next();
            let Some(delta) = history.get_delta(version) else { return false };
            if !index.read(|index| can_apply_delta(index, &delta)).await {
                return false;
            }
            let undo_bytes = UNDO_BYTES_PER_ROW * delta.change.deleted_rows.len();
            if count_written_rows(&delta) <= MAX_INLINE_KEY_COUNT
                || registry.table_memory.try_add_history_bytes(undo_bytes)
            {
                index.write(|index| index.apply_delta(&delta)).await;
            } else {
                let fragments = index.write(|index| index.apply_delta_and_truncate(&delta)).await;
                registry.remove_released_pages(self, fragments);
                registry.table_memory.remove_bytes(self.truncate_deltas(version));
            }
            self.schedule_compactions(registry, &index, &delta);
            self.index_bulk_keys(registry, &index, &delta).await;
        }
        true
    }

    fn schedule_compactions(
        self: &Arc<Self>,
        registry: &Arc<TableRegistry>,
        index: &Arc<SharedRowIndex>,
        delta: &Delta,
    ) {
        if delta.operation == Operation::Compaction {
            let task = registry.clone().process_compactions(self.clone(), index.clone());
            let outputs = delta.change.added_fragments.iter();
            let work_bytes = outputs.map(|FragmentState { fragment, .. }| {
                estimate_merge_work_bytes(
                    fragment.get_size_bytes(),
                    fragment.physical_row_count.into(),
                )
            });
            let handle = registry.runtime.background.select_merge_handle(work_bytes.sum());
            registry.spawn_table_task("compacted pages", self, handle, task);
        }
    }

    /// The index has paged the fragments of a bulk write, whose keys are still at hand.
    async fn index_bulk_keys(
        self: &Arc<Self>,
        registry: &Arc<TableRegistry>,
        index: &SharedRowIndex,
        delta: &Delta,
    ) {
        if delta.change.written_keys.len() > MAX_INLINE_KEY_COUNT {
            registry.cache_written_keys(index, delta).await;
            registry.schedule_key_maintenance(self);
        }
    }

    /// Builds an index of the head of `history` and of as many versions before it as possible.
    async fn build_index(&self, history: &TableHistory, page_keys: Arc<dyn PageKeys>) -> RowIndex {
        let definition = &history.get_head().definition;
        let last_break = history.iter_deltas_after(Version(0)).rev().find(|delta| {
            // A new definition may be the head's and still differ from the one before it.
            delta.change.definition.is_some() || !RowIndex::can_apply(definition, delta)
        });
        let first_state = match last_break {
            None => history.get_oldest_state().clone(),
            // Applying the first delta fills the key index with no read of the key column.
            Some(delta) if delta.operation == Operation::Create => TableState {
                definition: definition.clone(),
                ..TableState::new_uncommitted(self.get_id())
            },
            Some(delta) => history.get_state(delta.version).expect("the history holds the delta"),
        };
        if first_state.fragments.is_empty() && definition.primary_key.is_some() {
            self.keys.is_used.store(true, Relaxed);
        }
        let mut index = RowIndex::new(&first_state, page_keys.clone());
        if let Some(parent) = self.head_index.load_full()
            && let Some(parent_state) = history.get_state(parent.read(RowIndex::get_version).await)
            // The keys of deleted rows stay resident, and a renumbering lets their row ids recur.
            && !first_state.is_renumbered_after(parent_state.version)
            && self.has_same_keys(&parent_state, &first_state)
        {
            parent.read(|parent| index.inherit_keys(parent)).await;
        }
        for delta in history.iter_deltas_after(first_state.version) {
            if !try_apply_delta(&mut index, &delta) {
                let state = history.get_state(delta.version).expect("the history holds the delta");
                index = RowIndex::new(&state, page_keys.clone());
            }
            index.skip_pending_compactions();
        }
        index.truncate_before(Version::FIRST);
        index
    }

    /// Whether both states have the same live rows in the same fragments, and read their keys from
    /// the same files. Only other columns differ then.
    fn has_same_keys(&self, left: &TableState, right: &TableState) -> bool {
        let [Ok(left_schemas), Ok(right_schemas)] =
            [left, right].map(|state| self.get_schema(&state.definition))
        else {
            return false;
        };
        let schemas = [&left_schemas.lance, &right_schemas.lance];
        let key_types = schemas.map(|it| it.get_primary_key_field().map(|it| it.data_type()));
        let is_same_fragment = |(left, right): (&FragmentState, &FragmentState)| {
            let offsets = [left, right].map(|it| it.deletions.as_ref().map(|it| &it.offsets));
            let (left, right) = (&left.fragment, &right.fragment);
            (left.id, &left.row_ids, offsets[0]) == (right.id, &right.row_ids, offsets[1])
                && find_key_column(schemas[0], left) == find_key_column(schemas[1], right)
        };
        key_types[0].is_some()
            && key_types[0] == key_types[1]
            && left.fragments.len() == right.fragments.len()
            && left.fragments.values().zip(right.fragments.values()).all(is_same_fragment)
    }
}

/// A small file of constant values can hold billions of rows, and the index takes 0.1 bytes for each.
fn check_index_size(registry: &TableRegistry, state: &TableState) -> Result<()> {
    const MAX_ROW_COUNT_PER_MEMORY_BYTE: u64 = 3;
    let max_row_count = registry.runtime.memory.get_total_bytes() * MAX_ROW_COUNT_PER_MEMORY_BYTE;
    let fragments = state.fragments.values();
    let row_count: u64 = fragments.map(|it| u64::from(it.fragment.physical_row_count)).sum();
    ensure!(
        row_count <= max_row_count,
        LimitExceeded,
        "table {} has {row_count} rows, and this node's memory_bytes allows an index of {max_row_count}",
        state.table_id
    );
    Ok(())
}

fn can_apply_delta(index: &RowIndex, delta: &Delta) -> bool {
    RowIndex::can_apply(index.get_definition(), delta)
        && !index.is_too_large(delta)
        && !index.reuses_fragment_id(delta)
}

fn try_apply_delta(index: &mut RowIndex, delta: &Arc<Delta>) -> bool {
    let can_apply = can_apply_delta(index, delta);
    if can_apply {
        index.apply_delta(delta);
    }
    can_apply
}

fn count_written_rows(delta: &Delta) -> usize {
    let change = &delta.change;
    match delta.operation {
        Operation::Compaction => 0,
        Operation::Lance { .. } if !change.removed_fragment_ids.is_empty() => usize::MAX,
        _ => {
            let fragments = change.added_fragments.iter().map(|state| &state.fragment);
            let added_count: usize =
                fragments.map(|fragment| fragment.physical_row_count as usize).sum();
            change.deleted_rows.len() + added_count.max(change.written_keys.len())
        }
    }
}
