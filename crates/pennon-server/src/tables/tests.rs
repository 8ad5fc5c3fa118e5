use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use pennon_core::*;
use pennon_proto::service::{FetchRequest, RowSelector, VersionSelector};

use super::{Table, history_budget::HistoryLimits};
use crate::{pages::LoadOptions, runtime::MemoryClass, test_node::*};

const ROW_COUNT: u32 = 600;

/// A node that has cached the rows of version 1.
struct Fixture {
    node: TestNode,
    table: Arc<Table>,
    texts: Vec<String>,
}

impl Fixture {
    async fn start() -> Self {
        let texts = generate_texts(ROW_COUNT as usize, 4000);
        let node = TestNode::start(&texts).await;
        let table = node.tables.get_table(TABLE_ID).unwrap();
        table.is_warm.store(true, Relaxed);
        let fixture = Self { node, table, texts };
        let TestNode { pages, source, fragment_pages, .. } = &fixture.node;
        for index in 0..fragment_pages.count_extents() {
            pages
                .load_row_extent(source, fragment_pages, index, LoadOptions::DEMAND)
                .await
                .unwrap();
        }
        fixture.check_version(1, 0..ROW_COUNT).await;
        fixture
    }

    async fn commit_change(&self, operation: Operation, change: Change) {
        let head = self.table.get_head();
        let version = head.version.get_next();
        let delta = Delta {
            table_id: TABLE_ID,
            version,
            transaction_id: TransactionId::new(version.0, 0),
            parent_transaction_id: head.transaction_id,
            timestamp_ms: version.0,
            operation,
            change: Change {
                next_fragment_id: FragmentId(2),
                next_row_id: head.next_row_id,
                ..change
            },
        };
        self.table.apply_delta(&self.node.tables, &Arc::new(delta)).unwrap();
        self.table.wait_for_index(version).await.unwrap();
    }

    async fn delete_even_rows(&self) {
        let delete_row = |offset: u32| DeletedRow {
            row_id: RowId(offset.into()),
            address: RowAddress { fragment_id: FragmentId(0), offset },
        };
        let deleted_rows = (0..ROW_COUNT).step_by(2).map(delete_row).collect();
        self.commit_change(Operation::Delete, Change { deleted_rows, ..Change::default() }).await;
    }

    /// The output has no file in the store, so a read of it fails.
    async fn compact_odd_rows(&self) {
        let mut fragment = Fragment::clone(&self.node.fragment_pages.fragment);
        (fragment.id, fragment.physical_row_count) = (FragmentId(1), ROW_COUNT / 2);
        fragment.row_ids = (1..ROW_COUNT).step_by(2).map(|offset| RowId(offset.into())).collect();
        fragment.files[0].id = FileId::new(1, 1);
        fragment.files[0].size_bytes /= 2;
        let change = Change {
            removed_fragment_ids: vec![FragmentId(0)],
            added_fragments: vec![FragmentState { fragment: fragment.into(), deletions: None }],
            ..Change::default()
        };
        self.commit_change(Operation::Compaction, change).await;
    }

    async fn check_version(&self, version: u64, offsets: impl Iterator<Item = u32>) {
        let keys: Vec<_> = offsets.map(i64::from).collect();
        // A small fetch is answered from RAM without waiting, if it can be.
        for keys in keys.chunks(5) {
            let request = FetchRequest {
                table_id: TABLE_ID,
                version: VersionSelector::Pinned(Version(version)),
                rows: RowSelector::RowIds(keys.iter().map(|&key| RowId(key as u64)).collect()),
                columns: None,
                known_schema_hash: None,
            };
            let batch = self.node.fetcher.fetch(&request).await.unwrap().to_record_batch().unwrap();
            check_rows(&batch, &self.texts, keys.iter().copied());
        }
    }

    /// The rows of the first fragment that are cached under its own keys.
    async fn count_cached_rows(&self) -> usize {
        let mut row_count = 0;
        for key in self.node.fragment_pages.iter_extent_keys() {
            if let Some(extent) = self.node.pages.cache.get_extent(key).await {
                row_count += extent.iter_records().filter(|record| !record.is_empty()).count();
            }
        }
        row_count
    }

    async fn forget_past_versions(&self) {
        let (retention, pin_retention) = Default::default();
        let limits = HistoryLimits { retention, pin_retention, max_large_delta_bytes: 0 };
        let fragments = self.table.truncate_history(u64::MAX, limits).await;
        self.node.tables.remove_released_pages(&self.table, fragments);
    }
}

#[tokio::test]
async fn replaced_rows_stay_cached_through_a_compaction_until_their_version_expires() {
    let fixture = Fixture::start().await;
    let read_count = fixture.node.count_store_reads();
    fixture.delete_even_rows().await;
    fixture.compact_odd_rows().await;
    while fixture.count_cached_rows().await != 300 {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    fixture.check_version(1, 0..ROW_COUNT).await;
    assert_eq!(fixture.node.count_store_reads(), read_count);
    fixture.forget_past_versions().await;
    assert_eq!(fixture.count_cached_rows().await, 0);
    fixture.check_version(3, (1..ROW_COUNT).step_by(2)).await;
}

#[tokio::test]
async fn full_cache_keeps_the_version_of_the_last_write_through_a_compaction() {
    let fixture = Fixture::start().await;
    fixture.delete_even_rows().await;
    fixture.compact_odd_rows().await;
    let (table, now_ms) = (&fixture.table, 60_002);
    for (version, expected_age_s) in [(1, 60), (2, 0)] {
        table.select_version(VersionSelector::Pinned(Version(version))).unwrap();
        assert_eq!(table.take_pin_age(now_ms), Duration::from_secs(expected_age_s));
    }
    let [retention, pin_retention] = [125, 15].map(Duration::from_secs);
    let limits = HistoryLimits { retention, pin_retention, max_large_delta_bytes: usize::MAX };
    table.truncate_history(now_ms, limits).await;
    assert_eq!(table.get_history().get_oldest_version(), Version(2));
}

#[tokio::test]
async fn expired_rows_leave_the_cache_without_a_compaction() {
    let fixture = Fixture::start().await;
    let read_count = fixture.node.count_store_reads();
    fixture.delete_even_rows().await;
    fixture.node.tables.prune_expired_rows(&fixture.table).await;
    assert_eq!(fixture.count_cached_rows().await, 600);
    fixture.forget_past_versions().await;
    fixture.node.tables.prune_expired_rows(&fixture.table).await;
    assert_eq!(fixture.count_cached_rows().await, 300);
    fixture.check_version(2, (1..ROW_COUNT).step_by(2)).await;
    assert_eq!(fixture.node.count_store_reads(), read_count);
}

/// A peer with a shorter history, or the disk after a restart, can supply such extents.
#[tokio::test]
async fn pruned_rows_and_their_keys_are_read_from_the_store() {
    for is_on_disk in [false, true] {
        let fixture = Fixture::start().await;
        let (node, first_state) = (&fixture.node, fixture.table.get_head());
        fixture.delete_even_rows().await;
        fixture.forget_past_versions().await;
        node.tables.prune_expired_rows(&fixture.table).await;
        assert_eq!(fixture.count_cached_rows().await, 300);
        if is_on_disk {
            node.pages.cache.flush().await;
            let filler = pennon_cache::Extent::from_chunks(vec![0; 1 << 20].into(), 4096);
            node.pages.cache.set_reserved_bytes(u64::MAX);
            for key in (0..64).map(ExtentKey) {
                let admission = pennon_cache::Admission::Normal;
                node.pages.cache.insert_with_backpressure(key, filler.clone(), admission).await;
            }
        }

        fixture.table.head_index.store(None);
        fixture.table.install_history(&node.tables, TableHistory::new(first_state));
        let mut keys = KeyList::default();
        [4, 5, 598].into_iter().for_each(|key| keys.push_integer(key));
        let (_, rows) =
            node.tables.resolve_rows(&fixture.table, &RowSelector::Keys(keys)).await.unwrap();
        assert!(rows.iter().map(|row| row.unwrap().row_id.0).eq([4, 5, 598]));
        fixture.check_version(1, 0..ROW_COUNT).await;
    }
}

#[tokio::test]
async fn directory_of_an_active_table_outlasts_rows() {
    let Fixture { node, table, .. } = &Fixture::start().await;
    let (cache, directories) = (&node.pages.cache, &table.keys.directories);
    let runs = node.source.list_key_runs(&node.fragment_pages.fragment);
    let merge = pennon_index::DirectoryMerge { runs, replaced_directories: Vec::new() };
    directories.apply_merge(&node.pages, &node.source, merge).await.unwrap();
    let list = directories.get_list(cache, TABLE_ID).await;
    let extent = pennon_cache::Extent::from_chunks(vec![0; 500_000].into(), 4000);
    cache.set_reserved_bytes(u64::MAX);
    let extent_count = cache.get_statistics().disk_capacity_bytes / 500_000;
    for key in (0..3 * u128::from(extent_count)).map(ExtentKey) {
        let admission = pennon_cache::Admission::Protected;
        cache.insert_with_backpressure(key, extent.clone(), admission).await;
        if key.0 % 10 == 0 {
            cache.flush().await;
            node.tables.check_keys(table).await;
        }
    }
    assert!(cache.get_statistics().disk_eviction_count > extent_count);
    // Only small extents evict the directory's copy in RAM.
    let extent = pennon_cache::Extent::from_chunks(vec![0; 8000].into(), 4000);
    for key in (1 << 20..).take(4000).map(ExtentKey) {
        cache.insert_with_backpressure(key, extent.clone(), pennon_cache::Admission::Normal).await;
    }
    assert!(list[0].iter_extent_keys().all(|key| cache.contains(key)));
    assert!(list[0].iter_run_keys().all(|key| cache.contains(key)));
}

#[tokio::test]
async fn compaction_of_partly_cached_rows_does_not_wait_for_misses_to_end() {
    let fixture = Fixture::start().await;
    let Fixture { node, table, .. } = &fixture;
    let memory = &node.runtime.memory;
    fixture.delete_even_rows().await;
    node.pages.cache.remove(node.fragment_pages.layout.get_extent_key(0));
    let size_bytes = memory.get_max_bytes(MemoryClass::Load) / 2;
    let _miss_memory = memory.reserve(MemoryClass::Load, size_bytes).await.unwrap();
    let read_count = node.count_store_reads();
    fixture.compact_odd_rows().await;
    node.tables.wait_for_compacted_pages(table).await;
    assert!(node.count_store_reads() > read_count, "the load of the new extent never started");
}
