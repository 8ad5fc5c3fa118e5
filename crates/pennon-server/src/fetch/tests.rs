use std::sync::atomic::Ordering;

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use pennon_cache::{Admission, Extent, ExtentKey, Lookup};
use pennon_core::{ErrorKind, KeyList, RowId, Version, limits::MAX_FETCH_ROW_COUNT};
use pennon_proto::service::{FetchRequest, RowSelector, VersionSelector};

use super::FetchOrigin;
use crate::{pages::LoadOptions, runtime::MemoryClass, test_node::*};

fn build_request(rows: RowSelector) -> FetchRequest {
    let version = VersionSelector::Pinned(Version::FIRST);
    FetchRequest { table_id: TABLE_ID, version, rows, columns: None, known_schema_hash: None }
}

#[tokio::test]
async fn rows_come_in_request_order_and_a_warm_fetch_does_not_wait() {
    let texts = generate_texts(600, 4000);
    let node = TestNode::start(&texts).await;
    node.tables.get_table(TABLE_ID).unwrap().is_warm.store(true, Ordering::Relaxed);
    let mut keys = KeyList::default();
    [599, 3, 600, 3, 300].into_iter().for_each(|key| keys.push_integer(key));
    let take = build_request(RowSelector::RowIds([599, 3, 600, 3, 300].map(RowId).into()));
    for request in [&take, &build_request(RowSelector::Keys(keys))] {
        let batch = node.fetcher.fetch(request).await.unwrap().to_record_batch().unwrap();
        check_rows(&batch, &texts, [599, 3, 3, 300]);
    }
    // A concurrent insert into the cache can fail one attempt.
    let fetched = (0..100).find_map(|_| node.fetcher.fetch(&take).now_or_never()).unwrap();
    check_rows(&fetched.unwrap().to_record_batch().unwrap(), &texts, [599, 3, 3, 300]);
}

#[tokio::test]
async fn large_projection_has_the_same_rows_cold_and_warm() {
    let texts = generate_texts(3000, 2000);
    let node = TestNode::start(&texts).await;
    let columns = Some(vec!["text".into(), "id".into()]);
    let request = FetchRequest { columns, ..build_request(select_row_ids(0..3000)) };
    for _ in ["cold", "warm"] {
        let batch = node.fetcher.fetch(&request).await.unwrap().to_record_batch().unwrap();
        assert_eq!(batch.schema().field(0).name(), "text");
        check_rows(&batch, &texts, 0..3000);
    }
}

#[tokio::test]
async fn bad_fetch_is_refused_before_any_store_read() {
    let node = TestNode::start(&generate_texts(10, 10)).await;
    let request = build_request(select_row_ids(0..1));
    for (request, origin, expected_kind) in [
        (
            build_request(select_row_ids(0..MAX_FETCH_ROW_COUNT as u64 + 1)),
            FetchOrigin::Client,
            ErrorKind::LimitExceeded,
        ),
        (
            FetchRequest { columns: Some(vec!["other".into()]), ..request.clone() },
            FetchOrigin::Client,
            ErrorKind::ColumnNotFound,
        ),
        // A node that is not warm must not forward a peer's fetch again.
        (request, FetchOrigin::Peer, ErrorKind::Unavailable),
    ] {
        let error = node.fetcher.answer_fetch(&request, origin, None).await.unwrap_err();
        assert_eq!(error.kind, expected_kind, "{error}");
    }
    assert_eq!(node.count_store_reads(), 0);
}

#[tokio::test]
async fn first_miss_is_flagged_and_loads_a_small_table() {
    let node = TestNode::start(&generate_texts(3000, 4000)).await;
    let is_miss = async |row_id| {
        let request = build_request(select_row_ids(row_id..row_id + 1));
        node.fetcher.fetch(&request).await.unwrap().reply.is_miss
    };
    assert!(node.fragment_pages.count_extents() > 8 && is_miss(0).await);
    node.wait_until_cached().await;
    assert!(!is_miss(0).await && !is_miss(2999).await);
}

#[tokio::test]
async fn stalled_misses_are_refused_and_take_nothing_from_a_hit() {
    let texts = generate_texts(5000, 4000);
    let node = TestNode::start(&texts).await;
    let hit = build_request(select_row_ids(0..10));
    node.pages
        .load_row_extent(&node.source, &node.fragment_pages, 0, LoadOptions::SCAN)
        .await
        .unwrap();
    let memory = &node.runtime.memory;
    let _pool = memory.reserve(MemoryClass::Load, memory.get_max_bytes(MemoryClass::Load)).await;
    node.fetcher.fetch(&hit).await.unwrap();
    // Each has 19 cached rows. Together they have more than the memory for replies.
    let miss = build_request(RowSelector::RowIds((0..19).chain([4999]).map(RowId).collect()));
    let mut misses: FuturesUnordered<_> = (0..1000).map(|_| node.fetcher.fetch(&miss)).collect();
    let error = misses.next().await.unwrap().err().unwrap();
    assert!(error.message.contains("waiting for the object store"), "{error}");
    assert!(!memory.is_contended(MemoryClass::Reply));
    let fetched = node.fetcher.fetch(&hit).await.unwrap();
    check_rows(&fetched.to_record_batch().unwrap(), &texts, 0..10);
}

#[tokio::test]
async fn latest_fetches_without_a_leader_take_nothing_from_a_pinned_fetch_of_a_closed_table() {
    let texts = generate_texts(10, 10);
    let node = TestNode::start(&texts).await;
    node.tables.set_closed_table_warm(TABLE_ID);
    node.tables.close_table(&node.tables.get_table(TABLE_ID).unwrap());
    let pinned = build_request(select_row_ids(0..10));
    let latest = FetchRequest { version: VersionSelector::Latest, ..pinned.clone() };
    let mut fetches = Vec::from_iter((0..1000).map(|_| Box::pin(node.fetcher.fetch(&latest))));
    assert!(fetches.iter_mut().all(|fetch| fetch.now_or_never().is_none()), "none is refused");
    let fetched = node.fetcher.fetch(&pinned).await.unwrap();
    check_rows(&fetched.to_record_batch().unwrap(), &texts, 0..10);
}

async fn wait_for_waiter(node: &TestNode, class: MemoryClass) {
    while node.runtime.memory.count_waiters(class) == 0 {
        tokio::time::sleep(std::time::Duration::from_millis(1)).await;
    }
}

#[tokio::test]
async fn miss_that_outgrows_its_memory_waits_for_more() {
    let texts = generate_texts(2000, 4000);
    let node = TestNode::start(&texts).await;
    let (memory, class) = (&node.runtime.memory, MemoryClass::Request);
    // The projection has no estimate of its size.
    let columns = Some(vec!["id".into(), "text".into()]);
    let request = FetchRequest { columns, ..build_request(select_row_ids(0..2000)) };
    let mut fetch = Box::pin(node.fetcher.fetch(&request));
    let loads = memory.reserve(MemoryClass::Load, memory.get_max_bytes(MemoryClass::Load)).await;
    let block_large_pool = async {
        wait_for_waiter(&node, MemoryClass::Load).await;
        let _large_pool = memory.reserve(class, memory.get_max_bytes(class) - (1 << 20)).await;
        drop(loads);
        wait_for_waiter(&node, class).await;
    };
    tokio::select! {
        () = block_large_pool => {}
        result = &mut fetch => panic!("the fetch did not wait: {:?}", result.err()),
    }
    check_rows(&fetch.await.unwrap().to_record_batch().unwrap(), &texts, 0..2000);
}

#[tokio::test]
async fn hit_that_exceeds_its_estimate_waits_for_memory() {
    // More rows would split their extent, whose parts are read as misses are.
    let texts = vec!["x".repeat(100_000); 20];
    let keys = (0..100).map(|index| index % 20);
    let node = TestNode::start(&texts).await;
    let (memory, class) = (&node.runtime.memory, MemoryClass::Request);
    let request =
        build_request(RowSelector::RowIds(keys.clone().map(|key| RowId(key as u64)).collect()));
    node.fetcher.fetch(&request).await.unwrap();
    let large_pool = memory.reserve(class, memory.get_max_bytes(class)).await.unwrap();
    let mut fetch = Box::pin(node.fetcher.fetch(&request));
    tokio::select! {
        () = wait_for_waiter(&node, class) => drop(large_pool),
        result = &mut fetch => panic!("the fetch did not wait: {:?}", result.err()),
    }
    check_rows(&fetch.await.unwrap().to_record_batch().unwrap(), &texts, keys);
}

#[tokio::test]
async fn overloaded_disk_refuses_the_fetch_of_a_client_but_not_that_of_a_shard() {
    let node = TestNode::start(&generate_texts(10, 10)).await;
    node.tables.get_table(TABLE_ID).unwrap().is_warm.store(true, Ordering::Relaxed);
    let cache = &node.pages.cache;
    let extent = Extent::from_chunks(vec![0; 500_000].into(), 4000);
    cache.set_reserved_bytes(u64::MAX);
    for key in (0..60).map(ExtentKey) {
        cache.insert_with_backpressure(key, extent.clone(), Admission::Normal).await;
    }
    cache.flush().await;
    let key = (0..60).map(ExtentKey).find(|key| cache.get_record(*key, 0) == Lookup::OnDisk);
    let addresses = [(key.unwrap(), 0)];
    // A read counts as pending until it is polled again.
    let mut reads: Vec<_> = (0..20_000).map(|_| Box::pin(cache.read_records(&addresses))).collect();
    reads.retain_mut(|read| read.now_or_never().is_none());
    let request = build_request(select_row_ids(0..1));
    let error = node.fetcher.answer_fetch(&request, FetchOrigin::Client, None).await.unwrap_err();
    assert!(error.message.contains("waiting for the disk"), "{error}");
    node.fetcher.answer_fetch(&request, FetchOrigin::Shard, None).await.unwrap();
}
