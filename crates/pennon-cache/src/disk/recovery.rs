//! Rebuilds the index from the tables of the regions.

use std::sync::atomic::Ordering::Relaxed;

use super::Shared;
use super::device::PageBuffer;
use super::format::{FORMAT_VERSION, PAGE_BYTES, RegionTable, TableEntry, TableError};
use super::index::{Claim, Entry, Location};
use super::writer::RegionKeys;
use crate::ExtentKey;

const THREAD_COUNT: usize = 16;

/// A region whose table is not valid is treated as empty: its contents can be loaded again.
pub(super) fn recover_regions(shared: &Shared) -> Vec<Option<RegionKeys>> {
    let mut regions: Vec<Option<RegionKeys>> = shared.index.regions.iter().map(|_| None).collect();
    let chunk_size = regions.len().div_ceil(THREAD_COUNT);
    std::thread::scope(|scope| {
        for (chunk_index, chunk) in regions.chunks_mut(chunk_size).enumerate() {
            let ids = chunk_index * chunk_size..;
            scope.spawn(move || {
                ids.zip(chunk).for_each(|(id, region)| *region = recover_region(shared, id))
            });
        }
    });
    shared.index.regions.iter().for_each(|usage| usage.is_dirty.store(false, Relaxed));
    regions
}

fn recover_region(shared: &Shared, id: usize) -> Option<RegionKeys> {
    let region_page_count = shared.index.region_page_count;
    let region_first_page = id as u64 * u64::from(region_page_count);
    let read_table = |page_count: usize| {
        let mut tail = PageBuffer::new(page_count);
        let first_page = region_first_page + u64::from(region_page_count) - page_count as u64;
        let result = shared.device.read_pages(first_page, &mut tail);
        result
            .inspect_err(|cause| shared.report_error("read", cause))
            .or(Err(TableError::Invalid))?;
        RegionTable::decode(&tail, region_page_count)
    };
    let table = match read_table(4) {
        Err(TableError::Incomplete(size_bytes)) => {
            read_table(size_bytes.div_ceil(PAGE_BYTES)).ok()?
        }
        Err(TableError::UnknownVersion(version)) => {
            let cause = format!(
                "format version {version} is not {FORMAT_VERSION}: its regions are discarded"
            );
            shared.report_error("recover", &cause);
            return None;
        }
        result => result.ok()?,
    };
    let (index, mut keys) = (&shared.index, Vec::new());
    index.holes.lock().free_range(index.get_extent_pages(id));
    for TableEntry { key, nonce, first_page, layout, queue, hit_count } in table.entries {
        let first_page = region_first_page + u64::from(first_page);
        let pages = first_page..first_page + u64::from(layout.get_allocated_page_count());
        if index.holes.lock().take_range(pages) {
            let entry = index.create_entry(Location::Stored { first_page, layout }, nonce, queue);
            let entry = Entry { hit_count: hit_count.into(), claim: Claim::Pending, ..entry };
            index.update_entry(ExtentKey(key), |_| Some(entry));
            keys.push(ExtentKey(key));
        }
    }
    Some(keys)
}
