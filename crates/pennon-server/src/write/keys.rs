//! The primary keys of one write, which may be millions.

use foldhash::HashSet;
use pennon_core::{
    KeyList, Result, decode_integer_key, ensure, error, format_key, limits::MAX_COMMIT_KEY_COUNT,
};
use xxhash_rust::xxh3::xxh3_64;

/// What a commit holds for each key beside copies of its bytes: lengths, and a hash for the lock.
const COMMIT_BYTES_PER_KEY: usize = 13;
/// The id and the address of a row that the commit replaces or deletes.
const COMMIT_BYTES_PER_REMOVED_ROW: usize = 24;
/// A commit holds the keys in the write, in the intent and in the encoded request.
const COMMIT_KEY_COPY_COUNT: usize = 3;
/// What a list holds for each key beside its bytes: the length, and a hash to find repeats.
const LIST_BYTES_PER_KEY: usize = 12;

/// The size of some keys, by which memory is reserved before they are collected.
#[derive(Clone, Copy, Default)]
pub struct KeyListSize {
    pub key_count: usize,
    pub encoded_bytes: usize,
}

impl KeyListSize {
    pub fn measure(keys: &KeyList) -> Self {
        Self { key_count: keys.len(), encoded_bytes: keys.get_encoded_bytes() }
    }

    /// Fails if the sum has more keys than one commit may write.
    pub fn add(&mut self, other: Self) -> Result<()> {
        self.key_count += other.key_count;
        self.encoded_bytes += other.encoded_bytes;
        check_key_count(self.key_count)
    }

    pub fn estimate_list_bytes(self) -> usize {
        self.encoded_bytes + LIST_BYTES_PER_KEY * self.key_count
    }

    pub fn estimate_commit_bytes(self, removed_row_count: usize) -> usize {
        COMMIT_KEY_COPY_COUNT * self.encoded_bytes
            + COMMIT_BYTES_PER_KEY * self.key_count
            + COMMIT_BYTES_PER_REMOVED_ROW * removed_row_count
    }
}

pub fn check_key_count(key_count: usize) -> Result<()> {
    ensure!(
        key_count <= MAX_COMMIT_KEY_COUNT,
        LimitExceeded,
        "a commit writes at most {MAX_COMMIT_KEY_COUNT} keys or deleted rows"
    );
    Ok(())
}

pub fn check_distinct_keys(keys: &KeyList) -> Result<()> {
    let mut is_repeat = build_repeat_test(keys);
    match keys.iter().find(|key| is_repeat(key)) {
        Some(key) => {
            Err(error!(InvalidInput, "primary key {} is repeated in the input", format_key(key)))
        }
        None => Ok(()),
    }
}

pub fn remove_repeated_keys(keys: &KeyList) -> KeyList {
    let mut is_repeat = build_repeat_test(keys);
    keys.iter().filter(|key| !is_repeat(key)).collect()
}

/// Returns a function that tells whether it has seen a key of `keys` before. It remembers only the
/// keys whose hash repeats, since a set of all would take 34 bytes for each.
fn build_repeat_test<'a>(keys: &KeyList) -> impl FnMut(&'a [u8]) -> bool + use<'a> {
    let are_ascending_integers =
        keys.iter().map(decode_integer_key).is_sorted_by(|left, right| left < right);
    let hashed_count = if are_ascending_integers { 0 } else { keys.len() };
    let mut hashes: Vec<u64> = keys.iter().take(hashed_count).map(xxh3_64).collect();
    hashes.sort_unstable();
    let runs = hashes.chunk_by(u64::eq).filter(|run| run.len() > 1);
    let repeated_hashes: Vec<u64> = runs.map(|run| run[0]).collect();
    let mut seen_keys = HashSet::default();
    move |key| {
        !repeated_hashes.is_empty()
            && repeated_hashes.binary_search(&xxh3_64(key)).is_ok()
            && !seen_keys.insert(key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_keys(values: &[i64]) -> KeyList {
        let mut keys = KeyList::default();
        values.iter().for_each(|&value| keys.push_integer(value));
        keys
    }

    #[test]
    fn repeated_keys_are_named_or_removed_in_input_order() {
        let keys = build_keys(&[5, 3, 9, 3, 5, 3, 1]);
        let error = check_distinct_keys(&keys).unwrap_err();
        assert_eq!(error.message, "primary key 3 is repeated in the input");
        let distinct_keys = remove_repeated_keys(&keys);
        assert_eq!(distinct_keys, build_keys(&[5, 3, 9, 1]));
        assert_eq!(check_distinct_keys(&distinct_keys), Ok(()));
    }
}
