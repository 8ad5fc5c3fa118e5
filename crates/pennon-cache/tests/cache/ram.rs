//! The RAM tier alone, and miss coalescing.

use std::ops::Range;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::join_all;
use pennon_cache::Admission::{Normal, Scan};
use pennon_cache::{Admission, CacheConfig, Extent, Lookup, PageCache};
use pennon_core::{ErrorKind, error};
use rand::random_range;
use tokio::sync::oneshot;

use crate::{MIB, generate_extent, generate_record, get_key, is_in_ram, wait_until};

async fn open_cache(memory_bytes: u64) -> Arc<PageCache> {
    PageCache::open(CacheConfig { memory_bytes, ..Default::default() }).await.unwrap()
}

async fn insert_extents(cache: &PageCache, numbers: Range<u64>, admission: Admission) {
    for number in numbers {
        let extent = generate_extent(number, 10);
        cache.insert_with_backpressure(get_key(number), extent, admission).await;
    }
}

#[tokio::test]
async fn extents_of_any_size_are_returned_whole_and_by_record() {
    let cache = open_cache(64 * MIB).await;
    let extents = [
        Extent::from_records::<&[u8]>(&[]),
        Extent::from_records(&["", "a", ""]),
        Extent::new("0123456789".into(), vec![2, 4, 9]),
        Extent::from_chunks(vec![7; 5_000_000].into(), 3_000_000),
        generate_extent(1, 200),
    ];
    for (key, extent) in (0..).map(get_key).zip(extents) {
        cache.insert(key, extent.clone(), Normal);
        assert!(cache.get_extent(key).await == Some(extent.clone()));
        let requests: Vec<_> =
            (0..=extent.get_record_count()).chain([u32::MAX]).map(|index| (key, index)).collect();
        let mut lookups = Vec::new();
        cache.get_records(&requests, |position, lookup| {
            lookups.push((requests[position].1, lookup))
        });
        assert_eq!(lookups.len(), requests.len());
        for (index, lookup) in lookups {
            assert!(lookup == extent.get_record(index).map_or(Lookup::Miss, Lookup::Hit));
            assert!(lookup == cache.get_record(key, index));
            let copy_record = |records: &[&[u8]]| records[0].to_vec();
            let record = match cache.locate_records(&[(key, index)], copy_record) {
                pennon_cache::RecordLookup::InRam(record) => Some(record),
                _ => None,
            };
            assert!(record == cache.peek_records(&[(key, index)], copy_record));
            assert!(record.map(Into::into) == extent.get_record(index));
        }
        cache.remove(key);
        assert!(!cache.contains(key));
    }
    assert_eq!(cache.get_statistics().memory_live_bytes, 0);
}

#[tokio::test]
async fn nothing_is_evicted_while_live_extents_fit() {
    let cache = open_cache(64 * MIB).await;
    let mut numbers = Vec::new();
    for number in 0..10_000 {
        let extent = generate_extent(number, random_range(1..20));
        cache.insert_with_backpressure(get_key(number), extent, Normal).await;
        numbers.push(number);
        // The margin is for the next extent.
        while cache.get_statistics().memory_live_bytes + MIB / 4
            > cache.get_statistics().memory_capacity_bytes
        {
            let key = get_key(numbers.swap_remove(random_range(..numbers.len())));
            cache.demote(key);
            cache.remove(key);
        }
    }
    assert!(numbers.iter().all(|number| is_in_ram(&cache, *number, 0)));
    assert!(cache.get_statistics().memory_live_bytes > 55 * MIB);
}

#[tokio::test]
async fn scans_do_not_evict_the_working_set() {
    for admission in [Scan, Normal] {
        let cache = open_cache(64 * MIB).await;
        insert_extents(&cache, 0..600, Normal).await;
        // Only a scan that is not declared needs the working set to have been read.
        assert!(admission == Scan || (0..600).all(|number| is_in_ram(&cache, number, 0)));
        for number in 1000..8000 {
            insert_extents(&cache, number..number + 1, admission).await;
            assert!(admission == Normal || is_in_ram(&cache, number, 3));
        }
        let kept_count = (0..600).filter(|number| is_in_ram(&cache, *number, 0)).count();
        assert!(
            kept_count >= if admission == Scan { 600 } else { 440 },
            "{admission:?}: {kept_count}"
        );
    }
}

#[tokio::test]
async fn demoted_extents_are_evicted_first() {
    let cache = open_cache(64 * MIB).await;
    insert_extents(&cache, 0..1000, Normal).await;
    (500..1000).for_each(|number| cache.demote(get_key(number)));
    assert!(is_in_ram(&cache, 500, 0));
    insert_extents(&cache, 1000..1500, Normal).await;
    assert!((0..500).chain(1000..1500).all(|number| is_in_ram(&cache, number, 0)));
}

#[tokio::test]
async fn reservation_shrinks_the_cache_and_held_records_stay_valid() {
    let cache = open_cache(64 * MIB).await;
    insert_extents(&cache, 0..1000, Normal).await;
    let held_record = cache.get_record(get_key(0), 1);
    cache.remove(get_key(0));
    cache.set_reserved_bytes(48 * MIB);
    wait_until(|| cache.get_statistics().memory_used_bytes <= 16 * MIB).await;
    insert_extents(&cache, 1000..3000, Normal).await;
    assert!(cache.get_statistics().memory_used_bytes <= 16 * MIB);
    assert!(is_in_ram(&cache, 2999, 0) && held_record == Lookup::Hit(generate_record(0, 1).into()));
}

#[tokio::test]
async fn readers_of_all_segments_do_not_make_a_small_reservation_empty_the_cache() {
    let cache = open_cache(64 * MIB).await;
    for number in 0..15_000 {
        cache.insert_with_backpressure(get_key(number), generate_extent(number, 1), Normal).await;
    }
    let held_records: Vec<_> = (0..15_000).map(|it| cache.get_record(get_key(it), 0)).collect();
    // As after merges, each segment has a freed range.
    (0..15_000).step_by(25).for_each(|number| cache.remove(get_key(number)));
    let live_bytes = cache.get_statistics().memory_live_bytes;
    cache.set_reserved_bytes(4 * MIB);
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    drop(held_records);
    wait_until(|| {
        cache.set_reserved_bytes(4 * MIB);
        cache.is_within_memory_limit()
    })
    .await;
    let statistics = cache.get_statistics();
    assert!(statistics.memory_live_bytes > live_bytes / 2, "{statistics:?} of {live_bytes}");
}

#[tokio::test]
async fn replaced_extent_keeps_its_hits() {
    let cache = open_cache(64 * MIB).await;
    insert_extents(&cache, 0..1, Admission::Protected).await;
    assert!(is_in_ram(&cache, 0, 0));
    insert_extents(&cache, 0..2000, Admission::Protected).await;
    assert_eq!([0, 1].map(|number| is_in_ram(&cache, number, 0)), [true, false]);
}

#[tokio::test]
async fn concurrent_churn_returns_only_correct_records_within_the_budget() {
    let cache = open_cache(8 * MIB).await;
    let run_operations = || {
        let mut hit_count = 0;
        for _ in 0..60_000 {
            let number = random_range(0..600);
            match random_range(0..20) {
                0..3 => cache.insert(
                    get_key(number),
                    generate_extent(number, 1 + number as u32 % 12),
                    Normal,
                ),
                3 => cache.remove(get_key(number)),
                4 => cache.demote(get_key(number)),
                5 => assert!(cache.get_statistics().memory_used_bytes <= 8 * MIB),
                6..12 => {
                    cache.locate_records(&[(get_key(number), 0)], |records| {
                        assert!(records[0] == generate_record(number, 0));
                        hit_count += 1;
                    });
                }
                _ => cache.get_records(
                    &[(get_key(number), 0), (get_key(number), 1)],
                    |index, lookup| {
                        if let Lookup::Hit(record) = lookup {
                            assert!(record == generate_record(number, index as u32));
                            hit_count += 1;
                        }
                    },
                ),
            }
        }
        assert!(hit_count > 5000);
    };
    std::thread::scope(|scope| (0..8).for_each(|_| drop(scope.spawn(run_operations))));
    (0..600).for_each(|number| cache.remove(get_key(number)));
    assert_eq!(cache.get_statistics().memory_live_bytes, 0);
}

#[tokio::test]
async fn concurrent_misses_share_a_load_that_survives_its_first_caller() {
    let (cache, key) = (open_cache(64 * MIB).await, get_key(1));
    let (sender, receiver) = oneshot::channel();
    assert!(
        cache.get_or_load(key, Normal, || receiver.map(Result::unwrap)).now_or_never().is_none()
    );
    let waiters = join_all((0..100).map(|_| {
        cache.get_or_load(key, Normal, || async { Err(error!(Internal, "second load")) })
    }));
    let (results, _) = tokio::join!(waiters, async { sender.send(Ok(generate_extent(1, 3))) });
    assert!(results.into_iter().all(|result| result == Ok(generate_extent(1, 3))));
    assert!(is_in_ram(&cache, 1, 2) && cache.get_statistics().load_count == 1);
}

#[tokio::test]
async fn erasure_waits_for_the_selected_loads() {
    let (cache, key) = (open_cache(64 * MIB).await, get_key(1));
    let (sender, receiver) = oneshot::channel();
    let load = cache.get_or_load(key, Normal, || receiver.map(Result::unwrap));
    assert!(load.now_or_never().is_none());
    assert!(cache.wait_for_loads(|it| it != key).now_or_never().is_some());
    let finish_load = async { sender.send(Ok(generate_extent(1, 3))) };
    let _ = tokio::join!(biased; cache.wait_for_loads(|it| it == key), finish_load);
    assert!(cache.contains(key));
}

#[tokio::test]
async fn earlier_load_cannot_report_that_a_recent_source_is_absent() {
    let (cache, key) = (open_cache(64 * MIB).await, get_key(1));
    let (sender, receiver) = oneshot::channel();
    let earlier_call = cache.get_or_load(key, Normal, || receiver.map(Result::unwrap));
    assert!(earlier_call.now_or_never().is_none());
    let later_call = cache.get_or_load_recent(key, Normal, || async { Ok(generate_extent(1, 3)) });
    let end_earlier_load = async { sender.send(Err(error!(NotFound, "not created yet"))) };
    let (result, _) = tokio::join!(biased; later_call, end_earlier_load);
    assert_eq!(result, Ok(generate_extent(1, 3)));
}

#[tokio::test]
async fn failed_or_panicked_load_is_not_cached() {
    let (cache, key) = (open_cache(64 * MIB).await, get_key(1));
    let failed =
        cache.get_or_load(key, Normal, || async { Err(error!(Unavailable, "outage")) }).await;
    assert_eq!(failed.unwrap_err().kind, ErrorKind::Unavailable);
    let panicked = cache.get_or_load(key, Normal, || async { panic!("planted panic") }).await;
    assert_eq!(panicked.unwrap_err().kind, ErrorKind::Internal);
    assert!(cache.get_or_load(key, Normal, || async { Ok(generate_extent(1, 1)) }).await.is_ok());
}

#[tokio::test]
async fn load_whose_runtime_stops_is_unavailable() {
    let (cache, key) = (open_cache(64 * MIB).await, get_key(1));
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let mut load = Box::pin(cache.get_or_load(key, Normal, std::future::pending));
    {
        let _runtime_guard = runtime.enter();
        assert!((&mut load).now_or_never().is_none());
    }
    runtime.shutdown_background();
    assert_eq!(load.await.unwrap_err().kind, ErrorKind::Unavailable);
}
