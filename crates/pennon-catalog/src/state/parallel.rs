//! Updates many distinct tables on several threads.
//!
//! An update mostly waits for memory: a table is touched about once a second, so none of it is in a
//! CPU cache, and after a snapshot its first update copies it. Updates of distinct tables commute,
//! so the state does not depend on the threads. See journal/catalog-threads.md.

use std::{
    num::NonZeroUsize,
    sync::{Arc, LazyLock},
};

use parking_lot::Mutex;
use pennon_core::{TableId, TableState};
use rayon::{ThreadPool, ThreadPoolBuilder};

use super::{CatalogState, Retention, TableRecord};

/// A helper is woken for each this many updates. Fewer take less time than its wake-up costs.
pub(super) const MIN_PARALLEL_TABLE_COUNT: usize = 48;
const CHUNK_TABLE_COUNT: usize = 8;
const MAX_HELPER_COUNT: usize = 7;

/// `None` on a machine with too few cores.
pub(crate) static HELPERS: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let thread_count = NonZeroUsize::new((core_count / 2).min(MAX_HELPER_COUNT))?;
    let builder = ThreadPoolBuilder::new().num_threads(thread_count.get());
    builder.thread_name(|_| "apply-helper".into()).build().ok()
});

impl CatalogState {
    /// Calls `update` with the index of each of `table_ids`, which exist and are distinct, and with
    /// its record. The state that it gets holds placeholders for those records.
    pub(super) fn update_tables<T: Default + Send>(
        &mut self,
        table_ids: &[TableId],
        update: impl Fn(&Self, usize, &mut Arc<TableRecord>) -> T + Sync,
    ) -> Vec<T> {
        let empty_state = TableState::new_uncommitted(TableId::default());
        let placeholder = Arc::new(TableRecord::new(empty_state, Retention::new(0, 0), 0));
        let take_table = |(index, table_id)| {
            (index, self.tables.replace_record(table_id, placeholder.clone()), None, T::default())
        };
        let mut items: Vec<_> = table_ids.iter().enumerate().map(take_table).collect();
        let chunks = Mutex::new(items.chunks_mut(CHUNK_TABLE_COUNT));
        let update_chunks = || {
            let items = std::iter::from_fn(|| chunks.lock().next()).flatten();
            for (index, table, settled_backlog, result) in items {
                *settled_backlog = self.tables.measure_settled_table(table_ids[*index], table);
                *result = update(self, *index, table);
            }
        };
        let helper_count = table_ids.len() / MIN_PARALLEL_TABLE_COUNT;
        match (helper_count > 0).then(|| HELPERS.as_ref()).flatten() {
            Some(helpers) => helpers.in_place_scope(|scope| {
                let helper_count = helper_count.min(helpers.current_num_threads());
                (0..helper_count).for_each(|_| scope.spawn(|_| update_chunks()));
                update_chunks();
            }),
            None => update_chunks(),
        }
        let return_table = |(index, table, settled_backlog, result): (usize, _, _, _)| {
            self.tables.replace_record(&table_ids[index], table);
            if let Some(backlog) = settled_backlog {
                self.tables.record_update(table_ids[index], backlog);
            }
            result
        };
        items.into_iter().map(return_table).collect()
    }
}

#[cfg(test)]
mod tests {
    use pennon_core::{
        CommitRequest, DataFile, Delta, FileId, FileLocation, Intent, NewFragment, RequestDigest,
        TableHistory, TableName, TransactionId, WriteIntent, resolve_commit,
        stored_format::FormatVersion,
    };
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::state::{Record, Tick};

    const NOW_MS: u64 = 1 << 40;
    const TABLE_COUNT: usize = 8 * MIN_PARALLEL_TABLE_COUNT;

    fn resolve_append(history: &TableHistory, number: u128, upload_ms: u64) -> Arc<Delta> {
        let (head, location) = (history.get_head(), FileLocation::Standalone);
        let (id, lance_metadata) = (FileId::new(upload_ms, number), Default::default());
        let files = vec![DataFile { id, location, size_bytes: 1, lance_metadata }];
        let fragments = vec![NewFragment { files, row_count: 1 }];
        let write = WriteIntent { fragments, ..WriteIntent::default() };
        let intent = match head.version.0 {
            0 => Intent::Create { definition: head.definition.clone(), write },
            _ => Intent::Write(write),
        };
        let transaction_id = TransactionId::new(NOW_MS, number);
        let request = CommitRequest { transaction_id, table_id: head.table_id, intent };
        Arc::new(resolve_commit(history, &request, NOW_MS).unwrap())
    }

    /// Some commits share a table or a transaction id, are atomic, repeat an earlier one, have an
    /// expired file, or follow a delta that fails.
    fn build_commits(state: &CatalogState, rng: &mut StdRng) -> Vec<Record> {
        let mut histories: Vec<_> = state.tables.values().map(|it| it.history.clone()).collect();
        let mut build_delta = |rng: &mut StdRng| {
            let history = &mut histories[rng.random_range(0..TABLE_COUNT)];
            let last_delta = history.get_delta(history.get_head().version);
            last_delta.filter(|_| rng.random_bool(0.05)).unwrap_or_else(|| {
                let upload_ms = if rng.random_bool(0.05) { 1 } else { NOW_MS };
                let delta = resolve_append(history, rng.random_range(0..20_000), upload_ms);
                history.apply_delta(delta.clone()).unwrap();
                delta
            })
        };
        let build_commit = |_| {
            let mut deltas = vec![build_delta(rng)];
            let other_delta = rng.random_bool(0.05).then(|| build_delta(rng));
            deltas.extend(other_delta.filter(|delta| delta.table_id != deltas[0].table_id));
            Record::Commit(deltas, RequestDigest::default())
        };
        (0..TABLE_COUNT).map(build_commit).collect()
    }

    #[test]
    fn large_entry_has_the_effect_of_its_records_in_order() {
        let (mut state, mut rng) = (CatalogState::default(), StdRng::seed_from_u64(1));
        let tick = Record::Tick(Tick {
            now_ms: NOW_MS,
            transaction_lifetime_ms: 1000,
            orphan_age_ms: 1000,
            table_count: TABLE_COUNT,
        });
        state.start_entry(FormatVersion::CURRENT);
        state.apply_record(&tick).unwrap();
        for index in 0..TABLE_COUNT {
            let name = TableName::parse_identifier(&index.to_string(), TableName::DELIMITER);
            state.declare_table(&name, 60, &[].into()).unwrap();
        }
        state.take_events();
        let mut parallel_entry_count = 0;
        for _ in 0..10 {
            let mut records = build_commits(&state, &mut rng);
            let early_count = state.clone().apply_independent_commits(&records).len();
            parallel_entry_count += usize::from(early_count >= MIN_PARALLEL_TABLE_COUNT);
            records.push(tick.clone());
            let mut expected_state = state.clone();
            let expected: Vec<_> =
                records.iter().map(|it| expected_state.apply_record(it)).collect();
            let outputs = state.apply_records(&records);

            assert!(expected.iter().any(Result::is_err));
            assert_eq!(format!("{outputs:?}"), format!("{expected:?}"));
            assert!(postcard::to_stdvec(&state) == postcard::to_stdvec(&expected_state));
            assert_eq!(state.get_backlog(), expected_state.get_backlog());
            assert_eq!(list_versions(&mut state), list_versions(&mut expected_state));
        }
        assert!(parallel_entry_count > 5, "{parallel_entry_count}");
    }

    /// The versions in the feed events, in their order for each table.
    fn list_versions(state: &mut CatalogState) -> Vec<(TableId, u64)> {
        let events = state.take_events().into_iter();
        let mut versions = Vec::from_iter(events.filter_map(|event| match event {
            pennon_proto::catalog::FeedEvent::Delta(delta) => {
                Some((delta.table_id, delta.version.0))
            }
            _ => None,
        }));
        versions.sort_by_key(|(table_id, _)| *table_id);
        versions
    }
}
