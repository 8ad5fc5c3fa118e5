//! The heap memory of a retained version. It has its own binary, since it counts every allocation.

use std::{
    alloc::System,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use pennon_core::*;
use stats_alloc::{INSTRUMENTED_SYSTEM, Region, StatsAlloc};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;
static MEASUREMENT_LOCK: Mutex<()> = Mutex::new(());

/// As the change feed delivers it. Returns its encoded size.
fn commit(history: &mut TableHistory, intent: Intent) -> usize {
    let head = history.get_head();
    let now_ms = 1_800_000_000_000 + head.version.0;
    let transaction_id = TransactionId::new(now_ms, head.version.0.into());
    let request = CommitRequest { transaction_id, table_id: head.table_id, intent };
    let bytes = postcard::to_stdvec(&resolve_commit(history, &request, now_ms).unwrap()).unwrap();
    history.apply_delta(postcard::from_bytes(&bytes).unwrap()).unwrap();
    bytes.len()
}

/// Replaces the table's one row, so that the head does not grow.
fn upsert_row(history: &mut TableHistory) -> usize {
    let head = history.get_head();
    let file = DataFile {
        id: FileId::new(head.timestamp_ms, 1),
        location: FileLocation::Shared { object_id: SharedObjectId::new(1, 2), offset: 70_000 },
        size_bytes: 5000,
        lance_metadata: Bytes::from(vec![1; 18]),
    };
    let replaced_row = head.fragments.get_min().map(|&(fragment_id, _)| {
        (0, DeletedRow { row_id: RowId(0), address: RowAddress { fragment_id, offset: 0 } })
    });
    let mut write = WriteIntent {
        base_version: head.version,
        resolved_version: head.version,
        fragments: vec![NewFragment { files: vec![file], row_count: 1 }],
        replaced_rows: replaced_row.into_iter().collect(),
        ..WriteIntent::default()
    };
    write.written_keys.push_integer(123_456);
    commit(history, Intent::Write(write))
}

#[test]
fn one_row_version_takes_less_than_twice_its_encoded_size() {
    let _guard = MEASUREMENT_LOCK.lock();
    for (table_count, version_count) in [(300, 20), (100, 70), (1, 10_000)] {
        let create_table = |index: u64| {
            let state = TableState::new_uncommitted(TableId(1 << 50 | index));
            let mut definition = TableDefinition::clone(&state.definition);
            (definition.primary_key, definition.has_stable_row_ids) = (Some("id".into()), true);
            let (definition, write) = (Arc::new(definition), WriteIntent::default());
            let mut history = TableHistory::new(state);
            commit(&mut history, Intent::Create { definition, write });
            upsert_row(&mut history);
            history.truncate_before(Version(2));
            history
        };
        let mut histories: Vec<_> = (0..table_count).map(create_table).collect();
        let region = Region::new(ALLOCATOR);
        let mut encoded_bytes = 0;
        for history in &mut histories {
            encoded_bytes += (0..version_count).map(|_| upsert_row(history)).sum::<usize>();
        }
        let change = region.change();
        let heap_bytes = change.bytes_allocated - change.bytes_deallocated;
        let total_count = table_count as usize * version_count;
        println!(
            "{table_count} tables of {version_count} versions: {} bytes a version, {} encoded",
            heap_bytes / total_count,
            encoded_bytes / total_count
        );
        assert!(heap_bytes < 2 * encoded_bytes, "{heap_bytes} bytes for {encoded_bytes}");
    }
}

#[test]
fn scattered_deletes_do_not_copy_the_deletions_for_each_checkpoint() {
    const FRAGMENT_ROW_COUNT: u32 = 1 << 20;
    let _guard = MEASUREMENT_LOCK.lock();
    let mut state = TableState::new_uncommitted(TableId(1));
    state.version = Version::FIRST;
    let mut history = TableHistory::new(state);
    let mut write_rows = |fragments, deleted_rows| {
        let version = history.get_head().version;
        let write = WriteIntent {
            base_version: version,
            resolved_version: version,
            fragments,
            deleted_rows,
            ..Default::default()
        };
        commit(&mut history, Intent::Write(write));
    };
    let build_row = |id, offset| {
        let address = RowAddress { fragment_id: FragmentId(id), offset };
        DeletedRow { row_id: address.into(), address }
    };
    write_rows(
        vec![NewFragment { files: Vec::new(), row_count: FRAGMENT_ROW_COUNT }; 16],
        Vec::new(),
    );
    for id in 0..16 {
        let offsets = (1..FRAGMENT_ROW_COUNT).step_by(8);
        write_rows(Vec::new(), offsets.map(|offset| build_row(id, offset)).collect());
    }
    let (region, version_count) = (Region::new(ALLOCATOR), 20_000);
    for index in 0..version_count {
        write_rows(Vec::new(), vec![build_row(index % 16, 8 * index)]);
    }
    let change = region.change();
    let bytes_per_version =
        (change.bytes_allocated - change.bytes_deallocated) / version_count as usize;
    assert!(bytes_per_version < 1024, "{bytes_per_version}");
    let state = history.get_state(Version(18 + 15_000)).unwrap();
    assert_eq!(state.count_live_rows(), 14 * u64::from(FRAGMENT_ROW_COUNT) - 15_000);
}
