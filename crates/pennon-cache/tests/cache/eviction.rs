//! The order of eviction and the reuse of space, in RAM alone and on the disk.

use std::ops::Range;
use std::sync::Arc;

use pennon_cache::Admission::{Active, Bulk, Normal, Optional, Scan, SecondCopy, Unplaced};
use pennon_cache::{Admission, CacheConfig, Extent, PageCache};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

use crate::{MIB, count_readable_records, generate_extent, get_key, is_in_ram, wait_until};

/// The RAM above a disk tier keeps fewer of the extents that the disk has evicted.
const MAX_RAM_EXTENT_COUNT: usize = 100;

/// A cache whose lowest tier holds about 1,200 extents of 10 records.
struct Tier {
    cache: Arc<PageCache>,
    directory: Option<TempDir>,
}

impl Tier {
    async fn open_both() -> [Self; 2] {
        [Self::open(None).await, Self::open(Some(tempfile::tempdir().unwrap())).await]
    }

    async fn open(directory: Option<TempDir>) -> Self {
        let config = match &directory {
            None => CacheConfig { memory_bytes: 60 * MIB, ..Default::default() },
            Some(directory) => CacheConfig {
                memory_bytes: 12 * MIB,
                disk_bytes: 64 * MIB,
                directory: directory.path().into(),
                use_io_uring: true,
            },
        };
        Self { cache: PageCache::open(config).await.unwrap(), directory }
    }

    async fn insert_extents(&self, numbers: Range<u64>, admission: Admission) {
        for number in numbers {
            let extent = generate_extent(number, 10);
            self.cache.insert_with_backpressure(get_key(number), extent, admission).await;
        }
        self.cache.flush().await;
    }

    async fn read_extents(&self, numbers: Range<u64>) {
        count_readable_records(&self.cache, &Vec::from_iter(numbers.map(|it| (it, 0)))).await;
    }

    /// This does not count as a hit.
    fn count_extents(&self, numbers: Range<u64>) -> usize {
        numbers.filter(|number| self.cache.contains(get_key(*number))).count()
    }
}

#[tokio::test]
async fn classes_are_evicted_in_order_whatever_their_age() {
    for tier in Tier::open_both().await {
        let groups = [0..200, 200..400, 400..600, 600..800, 800..1000];
        for (numbers, admission) in groups.iter().zip([Normal, Bulk, SecondCopy, Scan, Normal]) {
            tier.insert_extents(numbers.clone(), admission).await;
        }
        groups[4].clone().for_each(|number| tier.cache.demote(get_key(number)));
        let mut next_number = 1000;
        for group_index in (1..groups.len()).rev() {
            // The last extents of a class keep its small share for a while.
            while tier.count_extents(groups[group_index].clone()) > 70 {
                tier.insert_extents(next_number..next_number + 5, Normal).await;
                next_number += 5;
            }
            let kept_numbers = 0..groups[group_index].start;
            assert_eq!(tier.count_extents(kept_numbers.clone()), kept_numbers.count());
        }
    }
}

#[tokio::test]
async fn bulk_load_and_its_second_copies_evict_nothing_that_was_read() {
    for tier in Tier::open_both().await {
        tier.insert_extents(0..400, Normal).await;
        tier.insert_extents(400..800, Bulk).await;
        let records = Vec::from_iter((400..800).map(|number| (number, 0)));
        assert_eq!(count_readable_records(&tier.cache, &records).await, 400);
        for start in (1000..5000).step_by(200) {
            tier.insert_extents(start..start + 100, Bulk).await;
            tier.insert_extents(start + 100..start + 200, SecondCopy).await;
        }
        assert_eq!(tier.count_extents(0..800), 800);
        assert_eq!(tier.count_extents(4800..4900), 100);
    }
}

#[tokio::test]
async fn optional_extents_evict_no_second_copy() {
    for admission in [Scan, Optional, Unplaced] {
        for tier in Tier::open_both().await {
            tier.insert_extents(0..1000, SecondCopy).await;
            for start in (1000..2000).step_by(10) {
                tier.insert_extents(start..start + 10, admission).await;
                // Only unplaced extents stay optional if they are read again later.
                let first_number = if admission == Unplaced { 1000 } else { start };
                tier.read_extents(first_number..start + 10).await;
            }
            assert_eq!(tier.count_extents(0..1000), 1000, "{admission:?}");
        }
    }
}

#[tokio::test]
async fn active_extents_outrank_second_copies_until_they_are_idle() {
    let tier = Tier::open(None).await;
    tier.insert_extents(0..400, Active).await;
    tier.read_extents(0..200).await;
    tier.cache.age_active_extents();
    tier.insert_extents(1000..3000, SecondCopy).await;
    assert_eq!((tier.count_extents(0..200), tier.count_extents(200..400)), (200, 0));

    let tier = Tier::open(Some(tempfile::tempdir().unwrap())).await;
    tier.insert_extents(0..400, Active).await;
    tier.insert_extents(1000..3000, SecondCopy).await;
    assert_eq!(tier.count_extents(0..400), 400);
    tier.cache.age_active_extents();
    tier.insert_extents(3000..5000, SecondCopy).await;
    assert!(tier.count_extents(0..400) <= MAX_RAM_EXTENT_COUNT);
}

#[tokio::test]
async fn placement_raises_unplaced_extents_and_not_those_of_scans() {
    for tier in Tier::open_both().await {
        tier.insert_extents(0..200, Unplaced).await;
        tier.insert_extents(200..400, Scan).await;
        (0..400).for_each(|number| tier.cache.mark_placed(get_key(number), Normal));
        tier.insert_extents(1000..3000, SecondCopy).await;
        assert_eq!(tier.count_extents(0..200), 200);
        assert!(tier.count_extents(200..400) <= MAX_RAM_EXTENT_COUNT);
    }
}

#[tokio::test]
async fn repair_evicts_optional_extents_and_no_live_one() {
    let tier = Tier::open(Some(tempfile::tempdir().unwrap())).await;
    tier.insert_extents(0..800, SecondCopy).await;
    tier.insert_extents(800..1000, Optional).await;
    for number in 1000..2000 {
        tier.cache.insert_repair(get_key(number), generate_extent(number, 10), Normal).await;
    }
    tier.cache.flush().await;
    assert_eq!((tier.count_extents(0..800), tier.count_extents(1000..1300)), (800, 300));
    assert!(tier.count_extents(800..1000) <= MAX_RAM_EXTENT_COUNT);
}

#[tokio::test]
async fn changed_class_decides_the_eviction() {
    for tier in Tier::open_both().await {
        tier.insert_extents(0..400, SecondCopy).await;
        tier.insert_extents(400..800, Normal).await;
        (0..400).for_each(|number| tier.cache.set_admission(get_key(number), Normal));
        (400..800).for_each(|number| tier.cache.set_admission(get_key(number), SecondCopy));
        tier.insert_extents(1000..2500, Bulk).await;
        assert_eq!((tier.count_extents(0..400), tier.count_extents(400..800)), (400, 0));
    }
}

#[tokio::test]
async fn second_copy_is_on_the_disk_only_and_keeps_its_class_through_a_restart() {
    let tier = Tier::open(Some(tempfile::tempdir().unwrap())).await;
    tier.insert_extents(400..800, SecondCopy).await;
    assert_eq!(tier.cache.get_statistics().memory_live_bytes, 0);
    tier.insert_extents(0..400, Normal).await;
    let Tier { cache, directory } = tier;
    drop(cache);
    let path = directory.as_ref().unwrap().path().join("pages");
    wait_until(|| std::fs::File::open(&path).unwrap().try_lock().is_ok()).await;
    let tier = Tier::open(directory).await;
    assert_eq!(tier.count_extents(0..800), 800);
    tier.insert_extents(1000..2500, Bulk).await;
    assert_eq!((tier.count_extents(0..400), tier.count_extents(400..800)), (400, 0));
}

#[tokio::test]
async fn extent_that_is_hit_only_in_ram_stays_on_the_disk() {
    let tier = Tier::open(Some(tempfile::tempdir().unwrap())).await;
    for number in 0..20_000 {
        let extent = generate_extent(number, 1);
        tier.cache.insert_with_backpressure(get_key(number), extent, Normal).await;
        assert!(is_in_ram(&tier.cache, 0, 0));
    }
    tier.cache.flush().await;
    let Tier { cache, directory } = tier;
    drop(cache);
    let path = directory.as_ref().unwrap().path().join("pages");
    wait_until(|| std::fs::File::open(&path).unwrap().try_lock().is_ok()).await;
    let tier = Tier::open(directory).await;
    assert_eq!((tier.count_extents(0..1), tier.count_extents(1..100)), (1, 0));
}

#[tokio::test]
async fn full_tier_reuses_holes_with_few_copies_and_no_eviction() {
    for tier in Tier::open_both().await {
        let (mut random, mut numbers, mut inserted_bytes) = (StdRng::seed_from_u64(1), vec![], 0);
        let get_free_bytes = || match (tier.cache.get_statistics(), &tier.directory) {
            (it, None) => it.memory_capacity_bytes.saturating_sub(it.memory_live_bytes),
            (it, Some(_)) => it.disk_capacity_bytes.saturating_sub(it.disk_live_bytes),
        };
        for number in 0..10_000 {
            let extent = generate_extent(number, random.random_range(1..14));
            inserted_bytes += extent.get_data().len() as u64;
            tier.cache.insert_with_backpressure(get_key(number), extent, Normal).await;
            numbers.push(number);
            // The margin is for the disk's write queue.
            while get_free_bytes() < 3 * MIB / 2 {
                let number = numbers.swap_remove(random.random_range(..numbers.len()));
                tier.cache.remove(get_key(number));
            }
        }
        tier.cache.flush().await;
        let records = Vec::from_iter(numbers.iter().map(|number| (*number, 0)));
        assert_eq!(count_readable_records(&tier.cache, &records).await, numbers.len());
        let statistics = tier.cache.get_statistics();
        let copied_bytes = statistics.disk_copied_bytes + statistics.memory_copied_bytes;
        println!("{inserted_bytes} {statistics:?}");
        assert!(copied_bytes < inserted_bytes / 2, "{inserted_bytes} {statistics:?}");
    }
}

#[tokio::test]
async fn small_holes_are_merged_for_large_extents() {
    for tier in Tier::open_both().await {
        tier.insert_extents(0..1100, Normal).await;
        (0..1100).step_by(2).for_each(|number| tier.cache.remove(get_key(number)));
        for number in 2000..2040 {
            let extent = Extent::from_chunks(vec![1; 600_000].into(), 4000);
            tier.cache.insert_with_backpressure(get_key(number), extent, Normal).await;
        }
        tier.cache.flush().await;
        let records = Vec::from_iter((1..1100).step_by(2).map(|number| (number, 9)));
        assert_eq!(count_readable_records(&tier.cache, &records).await, 550);
        assert_eq!(tier.count_extents(2000..2040), 40);
    }
}

#[tokio::test]
async fn removed_extent_frees_its_single_records_in_ram() {
    let tier = Tier::open(Some(tempfile::tempdir().unwrap())).await;
    tier.insert_extents(0..1, SecondCopy).await;
    while !is_in_ram(&tier.cache, 0, 9) {
        assert_eq!(count_readable_records(&tier.cache, &[(0, 9)]).await, 1);
    }
    tier.cache.remove(get_key(0));
    assert_eq!(tier.cache.get_statistics().memory_live_bytes, 0);
}

#[tokio::test]
async fn extent_of_nearly_a_region_evicts_little_more_than_its_size() {
    let tier = Tier::open(Some(tempfile::tempdir().unwrap())).await;
    let (mut random, mut numbers) = (StdRng::seed_from_u64(1), Vec::from_iter(0..1150));
    tier.insert_extents(0..1150, Normal).await;
    // This makes the order of eviction independent of the positions.
    numbers.shuffle(&mut random);
    numbers.iter().for_each(|number| tier.cache.set_admission(get_key(*number), Bulk));
    let extent = Extent::from_chunks(vec![1; 3_900_000].into(), 4000);
    tier.cache.insert_with_backpressure(get_key(1999), extent.clone(), Scan).await;
    tier.cache.insert_with_backpressure(get_key(1998), extent.clone(), Scan).await;
    tier.cache.flush().await;
    assert_eq!(tier.count_extents(0..1150), 1150);
    for number in 2000..2003 {
        tier.cache.insert_with_backpressure(get_key(number), extent.clone(), Normal).await;
    }
    tier.cache.flush().await;
    assert_eq!(tier.count_extents(2000..2003), 3);
    assert!(tier.count_extents(0..1150) >= 850, "{}", tier.count_extents(0..1150));
}
