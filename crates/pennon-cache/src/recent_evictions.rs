//! Measures whether a tier evicts data that is in use. A refault is the first miss of an extent
//! shortly after its eviction.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::ExtentKey;

const MAX_REFAULT_DELAY: Duration = Duration::from_secs(3);
/// Smaller extents are mostly file metadata, and rows that only old versions read.
const MIN_SAMPLED_BYTES: u64 = 128 << 10;
const SLOT_COUNT: usize = 2048;
/// The weight of one eviction in the mean.
const SAMPLE_WEIGHT: f64 = 1.0 / 128.0;

pub(crate) struct RecentEvictions(Mutex<State>);

struct State {
    /// A fingerprint of a key, and the time of its eviction. A new entry replaces the one in its slot.
    slots: Box<[Option<(u64, Instant)>]>,
    refault_share: f64,
}

/// Keys are hashes.
fn find_slot(ExtentKey(key): ExtentKey) -> (usize, u64) {
    (key as usize % SLOT_COUNT, key as u64)
}

impl RecentEvictions {
    pub fn new() -> Self {
        Self(Mutex::new(State { slots: vec![None; SLOT_COUNT].into(), refault_share: 0.0 }))
    }

    pub fn record_eviction(&self, key: ExtentKey, size_bytes: u64, now: Instant) {
        if size_bytes >= MIN_SAMPLED_BYTES {
            let ((index, fingerprint), mut state) = (find_slot(key), self.0.lock());
            state.slots[index] = Some((fingerprint, now));
            state.refault_share *= 1.0 - SAMPLE_WEIGHT;
        }
    }

    pub fn record_miss(&self, key: ExtentKey, now: Instant) {
        let ((index, fingerprint), mut state) = (find_slot(key), self.0.lock());
        let eviction = state.slots[index].take_if(|entry| entry.0 == fingerprint);
        if eviction.is_some_and(|(_, evicted_at)| now < evicted_at + MAX_REFAULT_DELAY) {
            state.refault_share = (state.refault_share + SAMPLE_WEIGHT).min(1.0);
        }
    }

    /// Whether a miss of `key` would be a refault.
    pub fn contains(&self, key: ExtentKey, now: Instant) -> bool {
        let (index, fingerprint) = find_slot(key);
        self.0.lock().slots[index]
            .is_some_and(|it| it.0 == fingerprint && now < it.1 + MAX_REFAULT_DELAY)
    }

    pub fn get_refault_share(&self) -> f64 {
        self.0.lock().refault_share
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn share_follows_the_evicted_extents_that_miss_soon() {
        let (evictions, now) = (RecentEvictions::new(), Instant::now());
        for (missed_step, delay, expected_share) in
            [(1, Duration::ZERO, 1.0), (4, Duration::ZERO, 0.25), (1, MAX_REFAULT_DELAY, 0.0)]
        {
            for key in 0..1000 {
                evictions.record_eviction(ExtentKey(key), MIN_SAMPLED_BYTES, now);
                evictions.record_eviction(ExtentKey(key + 1000), MIN_SAMPLED_BYTES - 1, now);
                evictions.record_miss(ExtentKey(key + SLOT_COUNT as u128), now);
                for _ in (0..2).filter(|_| key % missed_step == 0) {
                    evictions.record_miss(ExtentKey(key), now + delay);
                }
            }
            assert!((evictions.get_refault_share() - expected_share).abs() < 0.02);
        }
    }
}
