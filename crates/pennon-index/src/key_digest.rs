//! Primary keys in fixed size.

use pennon_core::{KeyList, KeySlice, WrittenKeys, decode_integer_key};

/// Two keys are treated as equal if their digests are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum KeyDigest {
    /// The key itself.
    Integer(i64),
    /// 128 bits of the BLAKE3 hash of any other key.
    Hash([u64; 2]),
}

impl KeyDigest {
    #[inline]
    pub fn new(encoded_key: &[u8]) -> Self {
        match decode_integer_key(encoded_key).map(i64::try_from) {
            Some(Ok(value)) => Self::Integer(value),
            _ => {
                let hash = blake3::hash(encoded_key);
                let (words, _) = hash.as_bytes().as_chunks::<8>();
                Self::Hash([words[0], words[1]].map(u64::from_le_bytes))
            }
        }
    }

    /// The digest of each of `keys`. It encodes no key of a run.
    pub fn iter_written(keys: &WrittenKeys) -> impl Iterator<Item = Self> + Send {
        let digest_value = |value: i128| {
            value.try_into().map(Self::Integer).unwrap_or_else(|_| {
                let mut keys = KeyList::default();
                keys.push_integer(value);
                keys.iter().map(Self::new).next().expect("it has a key")
            })
        };
        let listed_keys = keys.get_listed_keys().iter().map(Self::new);
        listed_keys.chain(keys.iter_runs().flatten().map(digest_value))
    }

    #[inline]
    pub fn get_slice(self) -> KeySlice {
        KeySlice::from_hash(self.get_hash())
    }

    /// Uniformly distributed. It selects buckets in cached pages, so it is part of their format.
    #[inline]
    pub(crate) fn get_hash(self) -> u64 {
        match self {
            Self::Integer(value) => xxhash_rust::xxh3::xxh3_64(&value.to_le_bytes()),
            Self::Hash([hash, _]) => hash,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn run_across_the_largest_integer_has_the_digests_of_its_keys() {
        let (mut keys, max_value) = (KeyList::default(), i128::from(i64::MAX));
        (max_value - 100..max_value + 100).for_each(|value| keys.push_integer(value));
        let written_keys = WrittenKeys::new(&keys);
        assert_eq!(written_keys.iter_runs().count(), 1);
        assert!(KeyDigest::iter_written(&written_keys).eq(keys.iter().map(KeyDigest::new)));
    }
}
