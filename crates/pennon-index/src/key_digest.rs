//! Primary keys in fixed size.

use pennon_core::{KeySlice, decode_integer_key};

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
