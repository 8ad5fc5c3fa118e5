//! The keys of a commit. Every catalog node holds them for minutes, so the consecutive integers of a
//! bulk load are stored as runs.

use std::ops::{Deref, Range};

use serde::{Deserialize, Serialize};

use crate::{KeyBounds, KeyList, decode_integer_key, keys::IntegerKey};

/// Runs must have this many keys on average.
const MIN_MEAN_RUN_LENGTH: usize = 32;

/// Either `list` or `runs` is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrittenKeys {
    list: KeyList,
    /// The first value and the length of each run.
    runs: Box<[(i64, u32)]>,
}

/// The bytes of an encoded key.
#[derive(Clone, Copy)]
pub enum WrittenKey<'a> {
    Listed(&'a [u8]),
    Integer(IntegerKey),
}

impl Deref for WrittenKey<'_> {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            Self::Listed(key) => key,
            Self::Integer(key) => key.as_bytes(),
        }
    }
}

impl WrittenKeys {
    pub fn new(keys: &KeyList) -> Self {
        Self::find_runs(keys).unwrap_or_else(|| Self { list: keys.clone(), runs: Box::default() })
    }

    pub(crate) fn find_runs(keys: &KeyList) -> Option<Self> {
        Some(Self { list: KeyList::default(), runs: find_runs(keys)?.into() })
    }

    pub fn len(&self) -> usize {
        self.list.len() + self.runs.iter().map(|run| run.1 as usize).sum::<usize>()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn get_size_bytes(&self) -> usize {
        self.list.get_size_bytes() + size_of_val(&*self.runs)
    }

    /// Of those keys that are integers.
    pub fn find_integer_bounds(&self) -> Option<KeyBounds> {
        self.iter_bounds().reduce(KeyBounds::join)
    }

    /// Whether one of the keys is an integer within `bounds`.
    pub(crate) fn intersects(&self, bounds: KeyBounds) -> bool {
        self.iter_bounds().any(|it| it.intersects(bounds))
    }

    /// Those of each run, and of each listed integer.
    fn iter_bounds(&self) -> impl Iterator<Item = KeyBounds> {
        let runs =
            self.iter_runs().map(|run| KeyBounds { lowest: run.start, highest: run.end - 1 });
        runs.chain(self.list.iter().filter_map(KeyBounds::from_key))
    }

    /// Those that are not part of a run.
    pub fn get_listed_keys(&self) -> &KeyList {
        &self.list
    }

    pub fn iter_runs(&self) -> impl Iterator<Item = Range<i128>> + Clone {
        self.runs
            .iter()
            .map(|&(first, length)| first.into()..i128::from(first) + i128::from(length))
    }

    pub fn iter(&self) -> impl Iterator<Item = WrittenKey<'_>> + Clone {
        let values = self.iter_runs().flatten();
        let integer_keys = values.map(|value| WrittenKey::Integer(IntegerKey::new(value)));
        self.list.iter().map(WrittenKey::Listed).chain(integer_keys)
    }
}

/// `None` unless all keys are integers that form long runs.
fn find_runs(keys: &KeyList) -> Option<Vec<(i64, u32)>> {
    let mut runs = Vec::<(i64, u32)>::new();
    for key in keys.iter() {
        // A key with trailing zero bytes is another key than its value's.
        let value = decode_integer_key(key).filter(|_| key.len() == 1 || key.last() != Some(&0))?;
        let is_run_affordable = runs.len() < keys.len() / MIN_MEAN_RUN_LENGTH;
        match runs.last_mut() {
            Some((first_value, length))
                if i128::from(*first_value) + i128::from(*length) == value =>
            {
                *length = length.checked_add(1)?;
            }
            _ if is_run_affordable => runs.push((value.try_into().ok()?, 1)),
            _ => return None,
        }
    }
    Some(runs)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::{decode_value, encode_value};

    fn encode_integers(values: impl IntoIterator<Item = i128>) -> KeyList {
        let mut keys = KeyList::default();
        values.into_iter().for_each(|value| keys.push_integer(value));
        keys
    }

    fn assert_equal_keys(written_keys: &WrittenKeys, keys: &KeyList) {
        assert_eq!(written_keys.len(), keys.len());
        assert!(written_keys.iter().map(|key| key.to_vec()).eq(keys.iter()));
    }

    #[test]
    fn only_long_runs_of_integers_are_compressed_and_every_list_is_preserved() {
        let max_value = i128::from(i64::MAX);
        let append_key = |key: &[u8]| {
            let mut keys = encode_integers(0..100);
            keys.push_encoded(key);
            keys
        };
        for (keys, is_compressed) in [
            (encode_integers(-70_000..70_000), true),
            (encode_integers((500..900).chain([7, 7]).chain(0..100)), true),
            (encode_integers(max_value - 100..max_value + 100), true),
            (encode_integers(max_value + 1..max_value + 100), false),
            (encode_integers((0..1000).step_by(2)), false),
            (encode_integers([5]), false),
            (append_key(b"\x01text"), false),
            (append_key(&[0, 200, 0]), false),
        ] {
            let bytes = encode_value(&WrittenKeys::new(&keys)).unwrap();
            let written_keys: WrittenKeys = decode_value(&bytes).unwrap();
            assert_equal_keys(&written_keys, &keys);
            assert_eq!(written_keys.get_size_bytes() < keys.get_size_bytes(), is_compressed);
        }
    }
}
