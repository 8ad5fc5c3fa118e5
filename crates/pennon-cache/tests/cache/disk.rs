//! Both tiers, with RAM much smaller than the data.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use futures::FutureExt;
use pennon_cache::Admission::{Normal, Scan};
use pennon_cache::{Admission, CacheConfig, Extent, Lookup, PageCache, RecordLookup};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng, random_range};

use crate::{
    MIB, count_readable_records, generate_extent, generate_record, get_key, is_in_ram, wait_until,
};

/// About 225 KB.
const RECORD_COUNT: u32 = 50;

fn build_config(directory: &Path, disk_bytes: u64) -> CacheConfig {
    CacheConfig {
        memory_bytes: 12 * MIB,
        disk_bytes,
        directory: directory.into(),
        use_io_uring: true,
    }
}

/// Waits for the threads of a dropped cache to release its file.
async fn open_cache(config: &CacheConfig) -> Arc<PageCache> {
    let is_unlocked = || {
        std::fs::File::open(config.directory.join("pages"))
            .ok()
            .is_none_or(|file| file.try_lock().is_ok())
    };
    wait_until(is_unlocked).await;
    PageCache::open(config.clone()).await.unwrap()
}

async fn insert_extents(cache: &PageCache, numbers: Range<u64>, admission: Admission) {
    for number in numbers {
        cache
            .insert_with_backpressure(
                get_key(number),
                generate_extent(number, RECORD_COUNT),
                admission,
            )
            .await;
    }
    cache.flush().await;
}

/// Also checks their contents.
async fn count_readable_extents(
    cache: &PageCache,
    numbers: impl IntoIterator<Item = u64>,
) -> usize {
    let mut extent_count = 0;
    for number in numbers {
        let extent = cache.get_extent(get_key(number)).await;
        extent_count += extent
            .inspect(|extent| assert!(*extent == generate_extent(number, RECORD_COUNT)))
            .iter()
            .len();
    }
    extent_count
}

#[tokio::test]
async fn record_takes_one_read_with_io_uring_and_with_pread() {
    for use_io_uring in [true, false] {
        let directory = tempfile::tempdir().unwrap();
        let cache =
            open_cache(&CacheConfig { use_io_uring, ..build_config(directory.path(), 128 * MIB) })
                .await;
        insert_extents(&cache, 0..300, Normal).await;
        assert_eq!(cache.get_record(get_key(0), 7), Lookup::OnDisk);
        // RAM drops new extents while its reclaim thread lags, and then keeps some of these.
        cache.set_reserved_bytes(u64::MAX);
        wait_until(|| cache.get_statistics().memory_live_bytes < MIB).await;
        cache.set_reserved_bytes(0);
        let records: Vec<_> =
            (0..200).flat_map(|number| [(number, 7), (number, RECORD_COUNT - 1)]).collect();
        assert_eq!(count_readable_records(&cache, &records).await, 400);
        assert_eq!(
            (cache.get_statistics().disk_record_count, cache.get_statistics().disk_read_count),
            (400, 400)
        );

        // Adjacent and repeated records share a read, and absent ones take none.
        let records =
            [(5, 21), (5, 20), (5, 22), (5, 21), (6, RECORD_COUNT), (6, u32::MAX), (999, 0)];
        assert_eq!(count_readable_records(&cache, &records).await, 4);
        let statistics = cache.get_statistics();
        assert_eq!(
            (
                statistics.disk_read_count,
                statistics.disk_skipped_write_count,
                statistics.disk_error_count
            ),
            (401, 0, 0)
        );
    }
}

#[tokio::test]
async fn hot_records_stay_in_ram_beside_records_read_once() {
    let directory = tempfile::tempdir().unwrap();
    let cache = open_cache(&build_config(directory.path(), 128 * MIB)).await;
    insert_extents(&cache, 0..300, Normal).await;
    for index in (1..10).flat_map(|index| [0, index]).chain(10..RECORD_COUNT) {
        for number in 0..300 {
            assert_eq!(count_readable_records(&cache, &[(number, index)]).await, 1);
        }
    }
    let hot_count = (0..300).filter(|number| is_in_ram(&cache, *number, 0)).count();
    assert!(hot_count >= 270, "{hot_count}");
    assert!(!is_in_ram(&cache, 0, 10), "a record's neighbours are not kept with it");
}

#[tokio::test]
async fn empty_and_oversized_extents_are_handled() {
    let directory = tempfile::tempdir().unwrap();
    let config = build_config(directory.path(), 64 * MIB);
    let extents = [0, 3_000_000, 5_000_000]
        .map(|size_bytes| Extent::from_chunks(vec![1; size_bytes].into(), 1 << 20));
    let cache = open_cache(&config).await;
    for (number, extent) in (0..).zip(&extents) {
        cache.insert_with_backpressure(get_key(number), extent.clone(), Normal).await;
    }
    cache.flush().await;
    drop(cache);
    let cache = open_cache(&config).await;
    assert!(cache.get_extent(get_key(0)).await.as_ref() == Some(&extents[0]));
    assert!(cache.get_extent(get_key(1)).await.as_ref() == Some(&extents[1]));
    assert!(!cache.contains(get_key(2)), "an extent larger than a region is not written");
}

#[tokio::test]
async fn restart_finds_live_extents_and_not_removed_ones() {
    let directory = tempfile::tempdir().unwrap();
    let config = build_config(directory.path(), 128 * MIB);
    for round in 0..3 {
        let cache = open_cache(&config).await;
        assert!(
            PageCache::open(config.clone())
                .await
                .is_err_and(|error| error.message.contains("another cache"))
        );
        assert_eq!(
            count_readable_extents(&cache, (0..round * 100).step_by(2)).await as u64,
            round * 50
        );
        assert_eq!(count_readable_extents(&cache, (1..round * 100).step_by(2)).await, 0);
        insert_extents(&cache, round * 100..round * 100 + 100, Normal).await;
        (1..300).step_by(2).for_each(|number| cache.remove(get_key(number)));
        cache.flush().await;
    }
}

#[tokio::test]
async fn scan_does_not_evict_the_disk_and_removed_space_is_reused() {
    let directory = tempfile::tempdir().unwrap();
    let cache = open_cache(&build_config(directory.path(), 64 * MIB)).await;
    let mut numbers = Vec::from_iter(0..150);
    insert_extents(&cache, 0..150, Normal).await;
    for number in 150..700 {
        cache.remove(get_key(std::mem::replace(&mut numbers[random_range(..150usize)], number)));
        cache
            .insert_with_backpressure(
                get_key(number),
                generate_extent(number, RECORD_COUNT),
                Normal,
            )
            .await;
    }
    insert_extents(&cache, 1000..1600, Scan).await;
    assert_eq!(count_readable_extents(&cache, numbers).await, 150);
    assert!(std::fs::metadata(directory.path().join("pages")).unwrap().len() <= 64 * MIB);
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_during_compaction_always_find_their_records() {
    let directory = tempfile::tempdir().unwrap();
    let cache = open_cache(&build_config(directory.path(), 48 * MIB)).await;
    for number in 0..100 {
        insert_extents(&cache, number..number + 1, Normal).await;
        insert_extents(&cache, 1000 + number % 20..1001 + number % 20, Normal).await;
    }
    let writer_cache = cache.clone();
    let writer = tokio::spawn(async move {
        for number in (0..1500).map(|_| random_range(0..100)) {
            writer_cache
                .insert_with_backpressure(
                    get_key(number),
                    generate_extent(number, RECORD_COUNT),
                    Normal,
                )
                .await;
        }
    });
    while !writer.is_finished() {
        let records: Vec<_> =
            (0..50).map(|_| (random_range(0..100), random_range(0..RECORD_COUNT))).collect();
        assert_eq!(count_readable_records(&cache, &records).await, 50);
    }
    writer.await.unwrap();
    assert_eq!(cache.get_statistics().disk_error_count, 0);
}

#[tokio::test]
async fn old_torn_or_damaged_file_never_gives_a_wrong_record() {
    let directory = tempfile::tempdir().unwrap();
    let (config, path) = (build_config(directory.path(), 32 * MIB), directory.path().join("pages"));
    let mut files = Vec::new();
    for numbers in [0..100, 100..200] {
        insert_extents(&*open_cache(&config).await, numbers, Normal).await;
        files.push(std::fs::read(&path).unwrap());
    }
    let (mut random, mut readable_count, mut error_count) = (StdRng::seed_from_u64(1), 0, 0);
    for round in 0..24 {
        let mut file = files[1].clone();
        for _ in 0..40 {
            let (sector_count, size_bytes) = (file.len() / 512, 512 << random.random_range(0..11));
            let [source, target] =
                [(); 2].map(|()| random.random_range(..sector_count - size_bytes / 512) * 512);
            let region_end = (target + 1).next_multiple_of(4 << 20);
            match round % 6 {
                0 => {
                    file[target..][..size_bytes].copy_from_slice(&files[0][target..][..size_bytes])
                }
                1 => file[region_end - 4096..region_end]
                    .copy_from_slice(&files[0][region_end - 4096..region_end]),
                2 => file.copy_within(
                    source / 4096 * 4096..source + size_bytes,
                    (target / 4096 * 4096).saturating_sub(4096),
                ),
                3 => file[target + random.random_range(..size_bytes)] ^= 1,
                4 => file[region_end - 1 - random.random_range(..2000usize)] ^= 1,
                _ => file.truncate(file.len() - 512 * random.random_range(..1000usize)),
            }
        }
        wait_until(|| std::fs::File::open(&path).unwrap().try_lock().is_ok()).await;
        std::fs::write(&path, file).unwrap();
        let cache = open_cache(&config).await;
        count_readable_records(&cache, &Vec::from_iter((0..200).map(|number| (number, round))))
            .await;
        readable_count += count_readable_extents(&cache, 0..200).await;
        error_count += cache.get_statistics().disk_error_count;
        insert_extents(&cache, 300..310, Normal).await;
        assert_eq!(count_readable_extents(&cache, 300..310).await, 10);
    }
    assert!(readable_count > 200 && error_count > 50, "{readable_count} {error_count}");
}

/// Reads records as a fetch does, and checks them. Returns whether it read the disk, or `None` on a
/// miss.
async fn read_in_one_pass(cache: &PageCache, records: &[(u64, u32)]) -> Option<bool> {
    let requests = Vec::from_iter(records.iter().map(|&(number, index)| (get_key(number), index)));
    let check_records = |found: &[&[u8]]| {
        let expected = records.iter().map(|&(number, index)| generate_record(number, index));
        assert!(expected.eq(found.iter().copied()));
        found.iter().map(|record| record.len()).sum::<usize>()
    };
    match cache.locate_records(&requests, check_records) {
        RecordLookup::InRam(_) => Some(false),
        RecordLookup::Miss => None,
        RecordLookup::OnDisk(disk_read) => {
            let max_bytes = disk_read.get_size_bytes();
            let size_bytes =
                cache.read_located_records(&requests, disk_read, check_records).await?;
            assert!(size_bytes <= max_bytes);
            Some(true)
        }
    }
}

/// Returns a cache with 300 extents on its disk and none in RAM.
async fn reopen_filled_cache(config: &CacheConfig) -> Arc<PageCache> {
    insert_extents(&*open_cache(config).await, 0..300, Normal).await;
    open_cache(config).await
}

#[test]
fn one_pass_merges_both_tiers_on_every_kind_of_runtime() {
    use tokio::runtime::Builder;
    for (mut runtime, use_io_uring) in [
        (Builder::new_current_thread(), true),
        (Builder::new_multi_thread(), true),
        (Builder::new_current_thread(), false),
    ] {
        runtime.enable_all().build().unwrap().block_on(async {
            let directory = tempfile::tempdir().unwrap();
            let config = CacheConfig { use_io_uring, ..build_config(directory.path(), 128 * MIB) };
            let cache = reopen_filled_cache(&config).await;
            assert_eq!(read_in_one_pass(&cache, &[(9, 4)]).await, Some(true));
            let records = [(5, 21), (9, 4), (5, 20), (7, 0), (5, 21), (5, 21), (5, 21), (9, 4)];
            assert_eq!(read_in_one_pass(&cache, &records).await, Some(true));
            assert_eq!(read_in_one_pass(&cache, &records).await, Some(false));
            assert_eq!(read_in_one_pass(&cache, &[(1, 1), (1, RECORD_COUNT)]).await, None);
            assert_eq!(read_in_one_pass(&cache, &[(1, 1), (999, 0)]).await, None);
            assert_eq!(cache.get_statistics().disk_read_count, 3);

            // More reads than a ring or the arena holds, after as many that are cancelled.
            let records =
                Vec::from_iter((10..300).flat_map(|key| [(key, 1), (key, 11), (key, 21)]));
            assert_eq!(read_in_one_pass(&cache, &records).now_or_never(), None);
            assert_eq!(read_in_one_pass(&cache, &records).await, Some(true));
            assert_eq!(cache.get_statistics().disk_error_count, 0);
        });
    }
}

#[tokio::test]
async fn close_records_share_a_read_and_those_between_them_do_not_enter_ram() {
    let directory = tempfile::tempdir().unwrap();
    let cache = reopen_filled_cache(&build_config(directory.path(), 128 * MIB)).await;
    let records = [(5, 24), (5, 20), (5, 40), (5, 22), (5, 22), (6, 23)];
    assert_eq!(read_in_one_pass(&cache, &records).await, Some(true));
    let records = records.map(|(number, index)| (number + 2, index));
    assert_eq!(count_readable_records(&cache, &records).await, records.len());
    let statistics = cache.get_statistics();
    assert_eq!((statistics.disk_record_count, statistics.disk_read_count), (10, 6));
    assert!([5, 7].iter().all(|&number| !is_in_ram(&cache, number, 21)));

    let mut random = StdRng::seed_from_u64(1);
    for number in (10..300).step_by(2) {
        let indexes: Vec<_> =
            (0..number / 8).map(|_| random.random_range(0..RECORD_COUNT)).collect();
        let list_records = |number| Vec::from_iter(indexes.iter().map(|index| (number, *index)));
        assert_eq!(read_in_one_pass(&cache, &list_records(number)).await, Some(true));
        assert_eq!(count_readable_records(&cache, &list_records(number + 1)).await, indexes.len());
    }
    assert_eq!(cache.get_statistics().disk_error_count, 0);
}

#[tokio::test]
async fn read_ahead_is_reused_only_for_the_same_records() {
    let directory = tempfile::tempdir().unwrap();
    let cache = reopen_filled_cache(&build_config(directory.path(), 128 * MIB)).await;
    let locate_records = |records: &[(u64, u32)]| {
        let requests = Vec::from_iter(records.iter().map(|it| (get_key(it.0), it.1)));
        let RecordLookup::OnDisk(disk_read) = cache.locate_records(&requests, |_| ()) else {
            panic!("the records {records:?} are not on the disk");
        };
        (requests, disk_read)
    };
    let (_, mut early_read) = locate_records(&[(5, 20), (5, 21), (6, 1), (7, 1), (8, 30), (9, 9)]);
    cache.read_ahead(&mut early_read).await;
    assert_eq!(cache.get_statistics().disk_read_count, 5);

    let records = [(9, 9), (5, 21), (4, 1), (6, 1), (6, 2), (8, 10), (5, 20)];
    let (requests, mut disk_read) = locate_records(&records);
    disk_read.reuse_reads(early_read);
    let copy_records = |records: &[&[u8]]| Vec::from_iter(records.iter().map(|it| it.to_vec()));
    let result = cache.read_located_records(&requests, disk_read, copy_records).await;
    assert!(result.unwrap() == records.map(|(number, index)| generate_record(number, index)));
    assert_eq!(cache.get_statistics().disk_read_count, 8);
}

#[tokio::test]
async fn one_pass_misses_a_damaged_record() {
    let directory = tempfile::tempdir().unwrap();
    let cache = reopen_filled_cache(&build_config(directory.path(), 128 * MIB)).await;
    let file = std::fs::File::options().write(true).open(directory.path().join("pages")).unwrap();
    file.set_len(0).and_then(|()| file.set_len(128 * MIB)).unwrap();
    assert_eq!(read_in_one_pass(&cache, &[(3, 3)]).await, None);
    assert!(!cache.contains(get_key(3)));
}

#[tokio::test]
async fn reads_continue_after_the_runtime_of_a_ring_stops() {
    let directory = tempfile::tempdir().unwrap();
    let cache = reopen_filled_cache(&build_config(directory.path(), 128 * MIB)).await;
    let read_records = move || {
        for number in 0..3 {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            let is_read = runtime.unwrap().block_on(read_in_one_pass(&cache, &[(number, 0)]));
            assert_eq!(is_read, Some(true));
        }
    };
    std::thread::spawn(read_records).join().unwrap();
}

#[tokio::test]
async fn copies_fill_free_ram_and_then_only_the_disk() {
    let directory = tempfile::tempdir().unwrap();
    let config =
        CacheConfig { memory_bytes: 24 * MIB, ..build_config(directory.path(), 128 * MIB) };
    let cache = open_cache(&config).await;
    for number in 0..300 {
        cache.insert_copy(get_key(number), generate_extent(number, RECORD_COUNT), Normal).await;
        cache.flush().await;
    }
    assert!((0..10).all(|number| is_in_ram(&cache, number, 0)));
    assert!(!is_in_ram(&cache, 299, 0));
    let records: Vec<_> = (0..300).map(|number| (number, 1)).collect();
    assert_eq!(count_readable_records(&cache, &records).await, 300);
}

#[tokio::test]
async fn second_copies_that_exceed_a_small_disk_stay_in_a_larger_ram() {
    let directory = tempfile::tempdir().unwrap();
    let config =
        CacheConfig { memory_bytes: 256 * MIB, ..build_config(directory.path(), 32 * MIB) };
    let cache = open_cache(&config).await;
    insert_extents(&cache, 0..300, Admission::SecondCopy).await;
    assert!((0..300).all(|number| is_in_ram(&cache, number, 0)));
}

#[tokio::test]
async fn extent_that_only_the_disk_takes_replaces_its_earlier_copy_in_ram() {
    let directory = tempfile::tempdir().unwrap();
    let (cache, key) = (open_cache(&build_config(directory.path(), 128 * MIB)).await, get_key(0));
    cache.insert_with_backpressure(key, Extent::from_records(&["one", ""]), Normal).await;
    assert_eq!(cache.get_record(key, 0), Lookup::Hit("one".into()));
    let extent = Extent::from_records(&["one", "two"]);
    cache.insert_with_backpressure(key, extent, Admission::SecondCopy).await;
    assert_eq!(cache.read_records(&[(key, 1)]).await, [Some("two".into())]);
}

#[tokio::test]
async fn recovered_extents_that_nothing_asks_for_are_not_live_and_are_evicted_first() {
    let directory = tempfile::tempdir().unwrap();
    let config = build_config(directory.path(), 64 * MIB);
    insert_extents(&*open_cache(&config).await, 0..150, Normal).await;
    let cache = open_cache(&config).await;
    let live_bytes = cache.get_statistics().disk_live_bytes;
    assert!((0..10).all(|number| cache.contains(get_key(number))));
    assert_eq!(cache.demote_orphans(), 140);
    assert!(cache.get_statistics().disk_live_bytes < live_bytes / 10);
    assert!((10..20).all(|number| cache.contains(get_key(number))));
    insert_extents(&cache, 150..320, Admission::SecondCopy).await;
    assert!(cache.get_statistics().disk_eviction_count > 0);
    assert_eq!(count_readable_extents(&cache, (0..20).chain(150..320)).await, 190);
}

#[tokio::test]
async fn reads_of_narrow_records_fill_unused_ram_with_their_extents() {
    let directory = tempfile::tempdir().unwrap();
    let config = build_config(directory.path(), 128 * MIB);
    let cache = open_cache(&config).await;
    for number in 0..200 {
        let extent = Extent::from_chunks(vec![number as u8; 256 << 10].into(), 32);
        cache.insert_with_backpressure(get_key(number), extent, Normal).await;
    }
    cache.flush().await;
    drop(cache);

    let cache = open_cache(&config).await;
    let is_promoted = |number| match cache.get_record(get_key(number), 7000) {
        Lookup::Hit(record) => record == vec![number as u8; 32],
        _ => false,
    };
    for number in 0..4 {
        assert!(!is_promoted(number));
        assert!(cache.read_records(&[(get_key(number), 5)]).await[0].is_some());
        wait_until(|| is_promoted(number)).await;
    }
    for number in 4..200 {
        assert!(cache.read_records(&[(get_key(number), 5)]).await[0].is_some());
    }
    let statistics = || cache.get_statistics();
    wait_until(|| statistics().memory_live_bytes > statistics().memory_capacity_bytes / 2).await;
    assert_eq!(statistics().memory_eviction_count, 0);
}

#[tokio::test]
async fn erasure_leaves_no_byte_of_a_removed_extent_even_under_a_stale_table() {
    use std::os::unix::fs::FileExt;
    const SECRET: &[u8] = b"a purged row";
    let directory = tempfile::tempdir().unwrap();
    let (config, path) = (build_config(directory.path(), 32 * MIB), directory.path().join("pages"));
    let find_bytes = |pattern: &[u8]| {
        std::fs::read(&path).unwrap().windows(pattern.len()).position(|bytes| bytes == pattern)
    };
    let cache = open_cache(&config).await;
    cache.insert_with_backpressure(get_key(100), Extent::from_records(&[SECRET]), Normal).await;
    insert_extents(&cache, 0..8, Normal).await;
    drop(cache);
    // As a crash leaves it: a page of a saved extent was reused before its table was saved again.
    let offset = find_bytes(&generate_record(3, 20)[..16]).unwrap() as u64;
    std::fs::File::options().write(true).open(&path).unwrap().write_all_at(SECRET, offset).unwrap();

    let cache = open_cache(&config).await;
    cache.remove_all(&cache.list_keys(|key| key == get_key(100)));
    cache.erase_free_space().await.unwrap();
    assert_eq!(find_bytes(SECRET), None);
    drop(cache);
    assert_eq!(count_readable_extents(&*open_cache(&config).await, 0..8).await, 7);
}

#[tokio::test]
async fn overloaded_disk_reads_no_optional_extent() {
    let directory = tempfile::tempdir().unwrap();
    let cache = open_cache(&build_config(directory.path(), 256 * MIB)).await;
    insert_extents(&cache, 0..200, Normal).await;
    let (ram_numbers, disk_numbers): (Vec<_>, Vec<_>) =
        (0..200).partition(|number| is_in_ram(&cache, *number, 0));
    let [ram_key, disk_key] = [ram_numbers[ram_numbers.len() - 1], disk_numbers[0]].map(get_key);
    assert!(cache.get_extent_unless_overloaded(disk_key).await.is_some());

    // A read stays pending until its future is polled again.
    let list_records = |&number| (0..RECORD_COUNT).map(move |index| [(get_key(number), index)]);
    let addresses = Vec::from_iter(disk_numbers[1..].iter().flat_map(list_records));
    let start_read = |address| Box::pin(cache.read_admitted_records(address, Normal));
    let mut reads = Vec::from_iter(addresses.iter().map(|it| start_read(it.as_slice())));
    reads.retain_mut(|read| read.now_or_never().is_none());
    assert!(cache.is_disk_overloaded());
    assert!(cache.get_extent_unless_overloaded(disk_key).await.is_none());
    assert!(cache.get_extent_unless_overloaded(ram_key).await.is_some());
}

#[tokio::test]
async fn erasure_without_a_disk_tier_removes_the_file_of_an_earlier_run() {
    let directory = tempfile::tempdir().unwrap();
    insert_extents(&*open_cache(&build_config(directory.path(), 32 * MIB)).await, 0..1, Normal)
        .await;
    let cache = open_cache(&build_config(directory.path(), 0)).await;
    cache.erase_free_space().await.unwrap();
    assert!(!directory.path().join("pages").exists());
}
