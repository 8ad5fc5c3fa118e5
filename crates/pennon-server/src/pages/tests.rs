use std::{ops::Range, time::Duration};

use futures::future::try_join_all;
use pennon_cache::{Admission, Extent, ExtentKey, LoadKind, Lookup};
use pennon_core::{ErrorKind, KeySlice, Result};
use pennon_store::Priority;
use tokio::time::timeout;

use super::{BYTE_EXTENT_BYTES, LoadOptions, LoadUnit, RowBuffer, row_extent::RowExtent};
use crate::{runtime::MemoryClass, test_node::*};

async fn check_offsets(node: &TestNode, texts: &[String], offsets: Range<u32>) -> Result<()> {
    let references = node.source.reference_rows(&node.fragment_pages.fragment, offsets.clone());
    let options = LoadOptions::SCAN;
    let mut buffer = RowBuffer::new(&node.runtime.memory, references.len(), None);
    node.pages.copy_cached_rows(&references, &mut buffer, options.admission).await?;
    node.pages
        .load_missing_rows(&node.source, &references, &mut buffer, options, LoadUnit::Extent)
        .await?;
    let (rows, _reservation) = buffer.finish();
    check_rows(&node.source.schemas.codec.decode_rows(&rows)?, texts, offsets.map(i64::from));
    Ok(())
}

#[tokio::test]
async fn concurrent_misses_share_one_load_and_release_its_memory() {
    let texts = generate_texts(100, 1000);
    let node = TestNode::start(&texts).await;
    try_join_all((0..50).map(|start| check_offsets(&node, &texts, start..start + 5)))
        .await
        .unwrap();
    assert_eq!(node.count_store_reads(), 1);
    node.pages.cache.flush().await;
    let memory = &node.runtime.memory;
    drop(memory.reserve(MemoryClass::Load, memory.get_max_bytes(MemoryClass::Load)).await.unwrap());
}

#[tokio::test]
async fn fetched_extent_outlasts_one_that_only_a_key_run_has_read() {
    // Extents with equal hit counts leave in the order of their insertion, which one case contradicts.
    for (fetched_offset, unread_offset) in [(0, 599), (590, 0)] {
        let texts = generate_texts(600, 4000);
        let node = TestNode::start(&texts).await;
        let TestNode { pages, source, fragment_pages, .. } = &node;
        for index in 0..fragment_pages.count_extents() {
            let load = pages.load_row_extent(source, fragment_pages, index, LoadOptions::DEMAND);
            load.await.unwrap();
        }
        check_offsets(&node, &texts, fetched_offset..fetched_offset + 10).await.unwrap();
        for run in source.list_key_runs(&fragment_pages.fragment) {
            assert!(pages.read_keys_in_memory(source, &run).unwrap().is_some());
        }

        let is_in_ram = |offset| {
            let address = fragment_pages.layout.get_record_address(offset);
            pages.cache.peek_records(&[address], |_| ()).is_some()
        };
        pages.cache.set_reserved_bytes(u64::MAX);
        let filler = Extent::from_chunks(vec![0; 128 << 10].into(), 4096);
        for key in (0..1024).map(ExtentKey).take_while(|_| is_in_ram(unread_offset)) {
            pages.cache.insert_with_backpressure(key, filler.clone(), Admission::Normal).await;
            while pages.cache.get_statistics().memory_live_bytes
                > pages.cache.get_statistics().memory_capacity_bytes
            {
                tokio::task::yield_now().await;
            }
        }
        assert_eq!([fetched_offset, unread_offset].map(is_in_ram), [true, false]);
    }
}

fn generate_compressible_texts() -> Vec<String> {
    (0..256).map(|key| format!("{key}{}", " ".repeat(120_000))).collect()
}

#[tokio::test]
async fn one_compressible_row_loads_only_its_part_of_the_extent() {
    let texts = generate_compressible_texts();
    let node = TestNode::start(&texts).await;
    check_offsets(&node, &texts, 77..78).await.unwrap();
    let statistics = node.pages.cache.get_statistics();
    assert!(statistics.memory_live_bytes < 4 << 20, "{statistics:?}");
    check_offsets(&node, &texts, 77..78).await.unwrap();
    assert_eq!(node.pages.cache.get_statistics().load_count, statistics.load_count);
}

#[tokio::test]
async fn filled_rows_that_are_split_need_no_store_read() {
    let texts = generate_compressible_texts();
    let (source_node, node) = (TestNode::start(&texts).await, TestNode::start(&texts).await);
    let fragment = &source_node.fragment_pages.fragment;
    let source = &source_node.source;
    let files = source_node.pages.open_store_reader(source.table_id, false, Priority::Demand).await;
    let read =
        pennon_lance::read_fragment(&source.schemas.lance, fragment, 0..256, None, files.unwrap());
    let rows = node.source.schemas.codec.encode_batch(&read.await.unwrap()).unwrap();
    let (layout_hash, files) =
        (node.source.schemas.lance.get_layout_hash(), &node.fragment_pages.fragment.files);
    let fill = super::RowFill::new(TABLE_ID, layout_hash, files, rows);
    node.pages.fill_row_pages(fill, false, async {}).await;
    check_offsets(&node, &texts, 0..256).await.unwrap();
    assert_eq!(node.count_store_reads(), 0);
}

#[tokio::test]
async fn split_extents_are_read_back_from_the_disk() {
    let texts = generate_compressible_texts();
    let node = TestNode::start(&texts).await;
    check_offsets(&node, &texts, 0..256).await.unwrap();
    let (cache, read_count) = (&node.pages.cache, node.count_store_reads());
    let first_extent = cache.get_extent(node.fragment_pages.layout.get_extent_key(0)).await;
    assert_eq!(first_extent.unwrap().get_record_count(), 0);
    cache.flush().await;
    // Evicts all but the newest segments from RAM.
    cache.set_reserved_bytes(u64::MAX);
    while !cache.is_within_memory_limit() {
        tokio::task::yield_now().await;
    }
    // `disk_read_count` excludes reads of whole extents, such as those of parts.
    let extent = RowExtent::from_index(&node.fragment_pages, 0);
    let mut part_keys = extent.offsets.clone().map(|offset| extent.get_part(offset).get_key());
    assert!(part_keys.any(|key| cache.get_record(key, 0) == Lookup::OnDisk));
    check_offsets(&node, &texts, 0..256).await.unwrap();
    assert_eq!(node.count_store_reads(), read_count);
}

#[tokio::test]
async fn file_range_spans_extents_and_a_missing_file_names_no_key() {
    let node = TestNode::start(&generate_texts(1, 1)).await;
    let data: Vec<u8> = rand::random_iter().take(5 * BYTE_EXTENT_BYTES as usize / 2).collect();
    node.store.put("secret/file", data.clone().into(), Priority::Demand).await.unwrap();
    let file = node.pages.resolve_object(TABLE_ID, "secret/file", data.len() as u64);
    for range in [BYTE_EXTENT_BYTES - 3..2 * BYTE_EXTENT_BYTES + 5, 7..20_000, 9..9] {
        let actual = node.pages.read_stored_file(&file, range.clone(), Priority::Demand).await;
        assert!(actual.unwrap() == data[range.start as usize..range.end as usize]);
    }
    assert_eq!(node.count_store_reads(), 3);
    let error = node.pages.get_object_size(TABLE_ID, "secret/other").await.unwrap_err();
    assert!(error.kind == ErrorKind::NotFound && !error.message.contains("secret"), "{error}");
}

#[tokio::test]
async fn suspended_read_of_a_file_holds_no_memory_of_loads() {
    let node = TestNode::start(&generate_texts(1, 1)).await;
    let data: Vec<u8> = rand::random_iter().take(3 * BYTE_EXTENT_BYTES as usize).collect();
    node.store.put("file", data.clone().into(), Priority::Demand).await.unwrap();
    let range = 0..data.len() as u64;
    let file = node.pages.resolve_object(TABLE_ID, "file", range.end);
    let mut read = Box::pin(node.pages.read_stored_file(&file, range.clone(), Priority::Demand));
    assert!(futures::poll!(&mut read).is_pending());
    let wait_until_cached = async {
        while !node.pages.has_byte_pages(&file, &range) {
            tokio::task::yield_now().await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(60), wait_until_cached).await.unwrap();
    node.pages.cache.flush().await;
    let memory = &node.runtime.memory;
    drop(memory.reserve(MemoryClass::Load, memory.get_max_bytes(MemoryClass::Load)).await.unwrap());
    assert!(read.await.unwrap() == data);
}

#[tokio::test]
async fn small_file_is_read_once_and_only_its_rows_are_cached() {
    let texts = generate_texts(800, 4000);
    let node = TestNode::start(&texts).await;
    assert!(node.fragment_pages.count_extents() > 2);
    check_offsets(&node, &texts, 0..1).await.unwrap();
    node.wait_until_cached().await;
    check_offsets(&node, &texts, 0..800).await.unwrap();
    assert_eq!(node.count_store_reads(), 1);
    let load_count = node.pages.cache.get_statistics().load_count;
    assert_eq!(load_count, u64::from(node.fragment_pages.count_extents()));
}

#[tokio::test]
async fn queued_load_without_a_waiter_never_starts() {
    let texts = generate_texts(100, 1000);
    let node = TestNode::start(&texts).await;
    let memory = &node.runtime.memory;
    let _pool = memory.reserve(MemoryClass::Load, memory.get_max_bytes(MemoryClass::Load)).await;
    let mut load = Box::pin(node.pages.load_row_extent(
        &node.source,
        &node.fragment_pages,
        0,
        LoadOptions::DEMAND,
    ));
    assert!(futures::poll!(&mut load).is_pending() && memory.is_contended(MemoryClass::Load));
    drop(load);
    assert!(!memory.is_contended(MemoryClass::Load));
    assert!(!node.pages.cache.is_loading(node.fragment_pages.layout.get_extent_key(0)));
}

/// Starts a delegated load of `key` that never ends, as if the peer waited for this node.
async fn start_endless_delegated_load(node: &TestNode, key: ExtentKey) {
    let (cache, kind) = (&node.pages.cache, LoadKind::Delegated);
    let load = cache.get_or_load_with_kind(key, kind, Admission::Normal, std::future::pending);
    assert!(futures::poll!(Box::pin(load)).is_pending() && cache.is_loading(key));
}

#[tokio::test]
async fn primary_waits_for_no_delegated_load_or_its_memory() {
    let texts = generate_texts(800, 4000);
    let node = TestNode::start(&texts).await;
    let (memory, class) = (&node.runtime.memory, MemoryClass::PeerLoad);
    let _pool = memory.reserve(class, memory.get_max_bytes(class)).await.unwrap();
    for key in node.fragment_pages.iter_extent_keys() {
        start_endless_delegated_load(&node, key).await;
    }
    timeout(Duration::from_secs(60), check_offsets(&node, &texts, 0..1)).await.unwrap().unwrap();
    node.wait_until_cached().await;
    assert_eq!(node.count_store_reads(), 1);
}

#[tokio::test]
async fn concurrent_builds_of_uncached_slices_read_the_key_column_once() {
    let mut read_counts = Vec::new();
    for slice_count in [1, KeySlice::COUNT] {
        let node = TestNode::start(&generate_texts(30_000, 200)).await;
        let list_runs = |it| node.source.list_slice_runs(&node.fragment_pages.fragment, Some(it));
        let runs = Vec::from_iter(KeySlice::iter_all().take(slice_count).flat_map(list_runs));
        assert_eq!(runs.len(), slice_count);
        let build_run = |run| node.pages.build_sliced_run(&node.source, run, Priority::Demand);
        try_join_all(runs.iter().map(build_run)).await.unwrap();
        read_counts.push(node.count_store_reads());
    }
    assert_eq!(read_counts[1], read_counts[0]);
}

#[tokio::test]
async fn key_run_is_built_while_misses_hold_all_memory_for_loads() {
    let node = TestNode::start(&generate_texts(100, 1000)).await;
    let memory = &node.runtime.memory;
    let _pool = memory.reserve(MemoryClass::Load, memory.get_max_bytes(MemoryClass::Load)).await;
    let run = &node.source.list_key_runs(&node.fragment_pages.fragment)[0];
    let extent = node.pages.load_key_run(&node.source, run, LoadOptions::DEMAND).await.unwrap();
    assert_eq!(run.decode_keys(extent.get_data()).count(), 100);
}

#[tokio::test]
async fn lookup_that_joins_the_prefetch_of_a_key_run_does_not_wait_for_misses_to_end() {
    let node = TestNode::start(&generate_texts(100, 100)).await;
    let (memory, class) = (&node.runtime.memory, crate::runtime::MemoryClass::Load);
    let _misses = memory.reserve(class, memory.get_max_bytes(class) / 2).await.unwrap();
    let run = &node.source.list_key_runs(&node.fragment_pages.fragment)[0];
    let load_run = |options| node.pages.load_key_run(&node.source, run, options);
    let (_, lookup) =
        tokio::join!(biased; load_run(LoadOptions::PREFETCH), load_run(LoadOptions::DEMAND));
    lookup.unwrap();
}

#[tokio::test]
async fn fill_is_not_overwritten_by_a_changed_copy_of_an_earlier_read() {
    let node = TestNode::start(&generate_texts(1, 10)).await;
    let (pages, key, rows) = (&node.pages, ExtentKey(1), Extent::from_records(&["one", "two"]));
    let add_first_row = |cached_rows: Option<Extent>| {
        cached_rows.is_none().then(|| {
            let extents = [(key, rows.clone())];
            let fill = pages.send_extents(pages.cluster.info.id, &extents, Admission::Normal);
            futures::FutureExt::now_or_never(fill).expect("a fill does not wait for an edit");
            Extent::from_records(&["one", ""])
        })
    };
    assert!(!pages.cache.edit_extent(key, Admission::Normal, false, add_first_row).await);
    assert_eq!(pages.cache.get_extent(key).await, Some(rows));
}

#[tokio::test]
async fn failed_copy_of_a_shards_rows_is_an_error_and_leaves_the_extent_to_a_repair() {
    let node = TestNode::start(&generate_texts(2, 10)).await;
    let (pages, unknown_id) = (&node.pages, pennon_core::NodeId(99));
    let placement = pennon_core::TablePlacement {
        shards: [[NODE_ID].into(), [unknown_id, NODE_ID].into()].into(),
        warming_nodes: vec![],
        split_row_ids: vec![pennon_core::RowId(1)],
    };
    let shards = super::ExtentShards::from_index(&placement, &node.fragment_pages, 0);
    let key = shards.extent.get_key();
    let copy_rows = || pages.copy_shard_rows(&placement, &node.fragment_pages, &shards);
    pages.cache.insert(key, Extent::from_records(&["one", ""]), Admission::Normal);
    assert!(!pages.is_incomplete(key));
    assert!(copy_rows().await.is_err() && pages.is_incomplete(key));
    pages.cache.insert(key, Extent::from_records(&["one", "two"]), Admission::Normal);
    assert!(copy_rows().await == Ok(0) && !pages.is_incomplete(key));
}
