//! Decides which of the records that are read from the disk are copied into RAM.
//!
//! Most are not read again before RAM would evict them, so a record is copied on its third read.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicBool, AtomicU16, Ordering::Relaxed};

use foldhash::quality::RandomState;

use crate::ExtentKey;

const ADMITTED_READ_COUNT: u16 = 3;
const COUNT_MASK: u16 = 3;
/// The filter has one counter for this many bytes of the cache's memory.
const BYTES_PER_COUNTER: u64 = 2048;

pub(crate) struct AdmissionFilter {
    /// Each holds a fingerprint and a read count. A record replaces another's counter, so counts
    /// expire after about as many reads as there are counters.
    counters: Box<[AtomicU16]>,
    hasher: RandomState,
    /// While it is true, every record is admitted.
    pub has_free_memory: AtomicBool,
}

impl AdmissionFilter {
    pub fn new(memory_bytes: u64) -> Self {
        Self {
            counters: (0..=memory_bytes / BYTES_PER_COUNTER).map(|_| AtomicU16::new(0)).collect(),
            hasher: RandomState::default(),
            has_free_memory: false.into(),
        }
    }

    pub fn get_size_bytes(&self) -> u64 {
        size_of_val(&*self.counters) as u64
    }

    /// Counts a read from the disk, and returns whether to copy the record. Concurrent reads may
    /// count as one.
    pub fn count_read(&self, record: (ExtentKey, u32)) -> bool {
        if self.has_free_memory.load(Relaxed) {
            return true;
        }
        let hash = self.hasher.hash_one(record);
        let index = (u128::from(hash) * self.counters.len() as u128) >> 64;
        let (counter, fingerprint) = (&self.counters[index as usize], hash as u16 & !COUNT_MASK);
        let value = counter.load(Relaxed);
        let previous_count =
            if value & !COUNT_MASK == fingerprint { value & COUNT_MASK } else { 0 };
        let read_count = ADMITTED_READ_COUNT.min(previous_count + 1);
        counter.store(fingerprint | read_count, Relaxed);
        read_count == ADMITTED_READ_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn third_recent_read_is_admitted() {
        let filter = AdmissionFilter::new(1000 * BYTES_PER_COUNTER);
        let count_read = |index| filter.count_read((ExtentKey(1), index));
        assert_eq!([0; 4].map(count_read), [false, false, true, true]);
        let admitted_count = (1..100_000).filter(|index| count_read(*index)).count();
        assert!(admitted_count < 5, "{admitted_count}");
        assert!(!count_read(0), "the count has expired");
        filter.has_free_memory.store(true, Relaxed);
        assert!(count_read(100_000));
    }
}
