//! Starts to load whole values into the CPU's cache, so that the misses of their lines overlap.

use std::ops::Range;

const LINE_BYTES: usize = 64;

pub fn get_address_range<T>(value: &T) -> Range<usize> {
    let start = std::ptr::from_ref(value).addr();
    start..start + size_of::<T>()
}

/// The addresses need not be valid.
pub fn prefetch_range(addresses: Range<usize>) {
    for address in addresses.step_by(LINE_BYTES) {
        pennon_core::prefetch_line(std::ptr::without_provenance::<u8>(address));
    }
}
