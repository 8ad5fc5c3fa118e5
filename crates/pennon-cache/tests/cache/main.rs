mod disk;
mod eviction;
mod ram;

use std::time::Duration;

use pennon_cache::{Extent, ExtentKey, Lookup, PageCache};

const MIB: u64 = 1 << 20;

fn get_key(number: u64) -> ExtentKey {
    ExtentKey(number.into())
}

/// The contents and the length, from 3,000 to 5,999 bytes, depend on both arguments.
fn generate_record(number: u64, index: u32) -> Vec<u8> {
    let seed =
        (number << 20 | u64::from(index)).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let mut record = seed.to_le_bytes().repeat(750);
    record.truncate(3000 + (seed >> 32) as usize % 3000);
    record
}

fn generate_extent(number: u64, record_count: u32) -> Extent {
    Extent::from_records(&Vec::from_iter(
        (0..record_count).map(|index| generate_record(number, index)),
    ))
}

/// Also checks the record's contents.
fn is_in_ram(cache: &PageCache, number: u64, index: u32) -> bool {
    let Lookup::Hit(record) = cache.get_record(get_key(number), index) else { return false };
    assert!(record == generate_record(number, index));
    true
}

/// Returns how many of the records either tier has, and checks their contents.
async fn count_readable_records(cache: &PageCache, records: &[(u64, u32)]) -> usize {
    let requests: Vec<_> =
        records.iter().map(|&(number, index)| (get_key(number), index)).collect();
    let results = cache.read_records(&requests).await.into_iter().zip(records);
    let found = results.filter_map(|(result, record)| Some((result?, record)));
    found.map(|(bytes, &(number, index))| assert!(bytes == generate_record(number, index))).count()
}

async fn wait_until(condition: impl Fn() -> bool) {
    let poll = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), poll).await.unwrap();
}
