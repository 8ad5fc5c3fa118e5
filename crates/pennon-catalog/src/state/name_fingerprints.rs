//! A bounded set of name hashes, at 5 bytes each.

use std::{collections::VecDeque, sync::Arc};

use serde::{Deserialize, Serialize};

/// With 16,384 names in each, a new name has a false match at most once in a million, and the set
/// takes at most 5 MiB. A filter that forgets nothing would end up matching every name.
const MAX_GENERATION_COUNT: usize = 64;

type Fingerprint = [u8; 5];

/// Sorted generations, the oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct NameFingerprints(VecDeque<Arc<[Fingerprint]>>);

impl NameFingerprints {
    /// Forgets the oldest generation if the set is full.
    pub fn push_generation(&mut self, hashes: impl IntoIterator<Item = u64>) {
        let mut fingerprints: Vec<_> = hashes.into_iter().map(compute_fingerprint).collect();
        if fingerprints.is_empty() {
            return;
        }
        fingerprints.sort_unstable();
        if self.0.len() == MAX_GENERATION_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(fingerprints.into());
    }

    pub fn contains_hash(&self, hash: u64) -> bool {
        let fingerprint = compute_fingerprint(hash);
        self.0.iter().any(|generation| generation.binary_search(&fingerprint).is_ok())
    }
}

fn compute_fingerprint(hash: u64) -> Fingerprint {
    std::array::from_fn(|index| hash.to_le_bytes()[index])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_oldest_generation_beyond_the_limit_is_forgotten() {
        let (mut fingerprints, count) = (NameFingerprints::default(), MAX_GENERATION_COUNT as u64);
        for index in 0..=count {
            fingerprints.push_generation([index << 8 | 1, index << 8]);
        }
        for index in 0..=count {
            let matches = [0, 1, 2].map(|bits| fingerprints.contains_hash(index << 8 | bits));
            assert_eq!(matches, [index > 0, index > 0, false]);
        }
    }
}
