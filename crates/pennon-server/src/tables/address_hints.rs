//! The addresses that lead from a table's id to its index, as its last fetch found them.
//!
//! Following them takes six dependent cache misses, and loading them from here two. They are only
//! ever prefetched, so an outdated one costs time and nothing else. See journal/fetch-hit-path.md.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use pennon_core::{TableId, prefetch_line};

use super::SharedRowIndex;

const HINT_COUNT: usize = 4096;
const LINE_BYTES: usize = 64;

/// The fields may be those of different tables for a moment.
#[derive(Default)]
#[repr(align(64))]
pub(super) struct AddressHint {
    table_id: AtomicU64,
    /// The registry's map, its entry, and the two lines of the table.
    table_lines: [AtomicUsize; 4],
    /// The head index, and its schema slot.
    index_addresses: [AtomicUsize; 2],
}

pub(super) struct AddressHints(Box<[AddressHint]>);

impl AddressHints {
    pub fn new() -> Self {
        Self((0..HINT_COUNT).map(|_| AddressHint::default()).collect())
    }

    /// Starts loading the table, and its index with `needs_index`.
    #[inline]
    pub fn prefetch_table(&self, table_id: TableId, needs_index: bool) -> &AddressHint {
        let hint = &self.0[table_id.0 as usize % HINT_COUNT];
        if hint.table_id.load(Relaxed) != table_id.0 {
            hint.table_id.store(table_id.0, Relaxed);
            return hint;
        }
        hint.table_lines.iter().for_each(|address| prefetch_address(address.load(Relaxed)));
        if needs_index {
            prefetch_index(hint.index_addresses.each_ref().map(|address| address.load(Relaxed)));
        }
        hint
    }
}

impl AddressHint {
    #[inline]
    pub fn record_table(&self, map_address: usize, entry_address: usize, table_address: usize) {
        let lines = [map_address, entry_address, table_address, table_address + LINE_BYTES];
        replace_addresses(&self.table_lines, lines);
    }

    /// Also starts loading an index that the hint did not name.
    #[inline]
    pub fn record_index(&self, index: &SharedRowIndex) {
        let index_address = (&raw const *index).addr();
        if self.index_addresses[0].load(Relaxed) != index_address {
            prefetch_index([index_address; 2]);
            let schema_address = index.schemas.as_ref().map_or(0, |it| (&raw const **it).addr());
            replace_addresses(&self.index_addresses, [index_address, schema_address]);
        }
    }
}

/// Writes nothing if they are equal, since all threads read the line.
#[inline]
fn replace_addresses<const N: usize>(slots: &[AtomicUsize; N], addresses: [usize; N]) {
    for (slot, address) in slots.iter().zip(addresses) {
        if slot.load(Relaxed) != address {
            slot.store(address, Relaxed);
        }
    }
}

#[inline]
fn prefetch_address(address: usize) {
    prefetch_line(std::ptr::without_provenance::<u8>(address));
}

#[inline]
fn prefetch_index([index_address, schema_address]: [usize; 2]) {
    let index_lines = index_address..index_address + size_of::<SharedRowIndex>();
    index_lines.step_by(LINE_BYTES).chain([schema_address]).for_each(prefetch_address);
}
