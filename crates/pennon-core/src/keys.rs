//! Encoded primary keys. `pennon_rows::encode_keys` produces them from Arrow arrays.

use serde::{Deserialize, Serialize};

/// First byte of an integer key. The rest is the value as a zigzag-encoded 128-bit integer,
/// little-endian, without trailing zero bytes, so that a key is the same for every integer type.
const INTEGER_TAG: u8 = 0;
/// First byte of a string or binary key. The rest is the value.
const BYTES_TAG: u8 = 1;

/// A packed list of encoded keys. Two keys are equal if and only if their bytes are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "UncheckedKeyList")]
pub struct KeyList {
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
    lengths: Vec<u32>,
}

#[derive(Deserialize)]
struct UncheckedKeyList {
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
    lengths: Vec<u32>,
}

impl TryFrom<UncheckedKeyList> for KeyList {
    type Error = &'static str;

    fn try_from(list: UncheckedKeyList) -> Result<Self, Self::Error> {
        let total_length: u64 = list.lengths.iter().copied().map(u64::from).sum();
        if total_length != list.bytes.len() as u64 {
            return Err("the key lengths do not add up to the length of the key bytes");
        }
        Ok(Self { bytes: list.bytes, lengths: list.lengths })
    }
}

impl KeyList {
    /// With room for `key_count` integer keys of up to 7 bytes.
    pub fn with_capacity(key_count: usize) -> Self {
        Self { bytes: Vec::with_capacity(8 * key_count), lengths: Vec::with_capacity(key_count) }
    }

    pub fn len(&self) -> usize {
        self.lengths.len()
    }

    /// The size of the keys, without their lengths.
    pub fn get_encoded_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// The size of the keys and of their lengths.
    pub fn get_size_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(self.lengths.as_slice())
    }

    pub fn is_empty(&self) -> bool {
        self.lengths.is_empty()
    }

    /// `None` unless there are keys, and all are integers.
    pub fn find_bounds(&self) -> Option<KeyBounds> {
        let mut bounds = self.iter().map(KeyBounds::from_key);
        let first_bounds = bounds.next()??;
        bounds.try_fold(first_bounds, |left, right| Some(left.join(right?)))
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &[u8]> + Clone {
        let mut remainder = self.bytes.as_slice();
        self.lengths.iter().map(move |&length| {
            let key;
            (key, remainder) = remainder.split_at(length as usize);
            key
        })
    }

    /// Appends a key taken from another list.
    #[inline]
    pub fn push_encoded(&mut self, key: &[u8]) {
        self.bytes.extend_from_slice(key);
        self.lengths.push(key.len() as u32);
    }

    pub fn append_keys(&mut self, other: &Self) {
        self.bytes.extend_from_slice(&other.bytes);
        self.lengths.extend_from_slice(&other.lengths);
    }

    #[inline]
    pub fn push_integer(&mut self, value: impl Into<i128>) {
        self.push_encoded(IntegerKey::new(value.into()).as_bytes());
    }

    pub fn push_bytes(&mut self, value: &[u8]) {
        self.bytes.push(BYTES_TAG);
        self.bytes.extend_from_slice(value);
        self.lengths.push(value.len() as u32 + 1);
    }
}

impl<'a> FromIterator<&'a [u8]> for KeyList {
    fn from_iter<I: IntoIterator<Item = &'a [u8]>>(encoded_keys: I) -> Self {
        let mut list = Self::default();
        encoded_keys.into_iter().for_each(|key| list.push_encoded(key));
        list
    }
}

/// The lowest and the highest of some integer keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyBounds {
    pub lowest: i128,
    pub highest: i128,
}

impl KeyBounds {
    #[inline]
    pub(crate) fn from_key(key: &[u8]) -> Option<Self> {
        decode_integer_key(key).map(|value| Self { lowest: value, highest: value })
    }

    #[inline]
    #[must_use]
    pub fn join(self, other: Self) -> Self {
        Self { lowest: self.lowest.min(other.lowest), highest: self.highest.max(other.highest) }
    }

    pub fn intersects(self, other: Self) -> bool {
        self.lowest <= other.highest && other.lowest <= self.highest
    }
}

/// An encoded integer key.
#[derive(Clone, Copy)]
pub struct IntegerKey {
    bytes: [u8; 17],
    length: u8,
}

impl IntegerKey {
    #[inline]
    pub(crate) fn new(value: i128) -> Self {
        let zigzag = ((value << 1) ^ (value >> 127)) as u128;
        let mut bytes = [INTEGER_TAG; 17];
        bytes[1..].copy_from_slice(&zigzag.to_le_bytes());
        Self { bytes, length: 17 - zigzag.leading_zeros() as u8 / 8 }
    }

    #[inline]
    pub(crate) fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.length.into()]
    }
}

/// The value of an encoded integer key.
#[inline]
pub fn decode_integer_key(key: &[u8]) -> Option<i128> {
    let (&INTEGER_TAG, value) = key.split_first()? else { return None };
    let zigzag = match (value.len(), value.first_chunk().zip(value.last_chunk())) {
        (17.., _) => return None,
        // Two loads that may overlap replace a loop over the bytes.
        (length @ ..=8, Some((low, high))) => {
            let (low, high) = (u32::from_le_bytes(*low), u32::from_le_bytes(*high));
            (u64::from(low) | u64::from(high) << (8 * (length - 4))).into()
        }
        _ => value.iter().rfold(0, |zigzag, byte| zigzag << 8 | u128::from(*byte)),
    };
    Some((zigzag >> 1) as i128 ^ -((zigzag & 1) as i128))
}

/// The value of an encoded string or binary key.
pub fn decode_bytes_key(key: &[u8]) -> Option<&[u8]> {
    key.strip_prefix(&[BYTES_TAG])
}

/// An encoded key as text, for error messages.
pub fn format_key(key: &[u8]) -> String {
    match decode_integer_key(key) {
        Some(value) => value.to_string(),
        None => String::from_utf8_lossy(key.get(1..).unwrap_or_default()).into_owned(),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn integer_of_every_length_is_decoded(value: i128, shift in 0..128) {
            let value = value >> shift;
            prop_assert_eq!(decode_integer_key(IntegerKey::new(value).as_bytes()), Some(value));
        }
    }
}
