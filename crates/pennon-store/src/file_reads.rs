//! Reads of data files that never return the zeros of a purge.
//!
//! A purge replaces a whole file of a shared object with zeros, in one PUT, and a GET sees one state of
//! its object. So a range with any other byte is genuine. A range of only zeros is genuine if the same
//! state of the object has the magic that ends a Lance file.

use std::ops::Range;

use bytes::Bytes;
use pennon_core::{Error, Result, ensure, error, layout::SHARED_OBJECT_PREFIX};

use crate::{Priority, Store};

const LANCE_MAGIC_BYTES: u64 = 4;
/// The purge of another table may rewrite the object between the two requests of an attempt.
const MAX_ATTEMPT_COUNT: usize = 4;

/// Whether `data`, which is a part of one file in the object at `key`, may come from a purge.
pub fn may_be_erased(key: &str, data: &[u8]) -> bool {
    key.starts_with(SHARED_OBJECT_PREFIX) && !data.is_empty() && data.iter().all(|byte| *byte == 0)
}

impl Store {
    /// Reads exactly `range` of the Lance file that occupies `file_range` of the object at `key`. Fails
    /// with `NotFound` if a purge has erased the file.
    pub async fn get_file_range(
        &self,
        key: &str,
        file_range: Range<u64>,
        range: Range<u64>,
        priority: Priority,
    ) -> Result<Bytes> {
        let range = file_range.start + range.start..file_range.start + range.end;
        let magic_start = file_range.end.saturating_sub(LANCE_MAGIC_BYTES).max(file_range.start);
        let read_range = async |range: Range<u64>| {
            let (data, e_tag) = self.get_range_with_e_tag(key, range.clone(), priority).await?;
            ensure!(
                data.len() as u64 == range.end - range.start,
                Internal,
                "the object {key:?} is truncated inside the range {range:?}"
            );
            Ok((data, e_tag))
        };
        for _ in 0..MAX_ATTEMPT_COUNT {
            let (data, e_tag) = read_range(range.clone()).await?;
            if !may_be_erased(key, &data) {
                return Ok(data);
            }
            let (magic, magic_e_tag) = read_range(magic_start..file_range.end).await?;
            if may_be_erased(key, &magic) {
                let error = error!(NotFound, "a purge has erased {file_range:?} of {key:?}");
                return Err(Error { is_from_store: true, ..error });
            }
            if e_tag == magic_e_tag {
                return Ok(data);
            }
        }
        let error = error!(Unavailable, "{key:?} has changed during {MAX_ATTEMPT_COUNT} reads");
        Err(Error { is_from_store: true, ..error })
    }
}

#[cfg(test)]
mod tests {
    use pennon_core::ErrorKind;

    use super::*;

    #[tokio::test]
    async fn zeros_are_returned_only_from_a_file_that_is_not_erased() {
        let (store, key) = (Store::new_in_memory(), format!("{SHARED_OBJECT_PREFIX}/object"));
        let object = [&[0; 12][..], b"row\0\0\0\0\0LANC"].concat();
        store.put(&key, object.into(), Priority::Demand).await.unwrap();
        let read_range =
            |file_range, range| store.get_file_range(&key, file_range, range, Priority::Demand);

        assert_eq!(read_range(12..24, 0..5).await.unwrap(), &b"row\0\0"[..]);
        assert_eq!(store.get_statistics().read_count, 1);
        assert_eq!(read_range(12..24, 3..8).await.unwrap(), &[0; 5][..]);
        for range in [0..12, 0..1, 3..8, 11..12] {
            assert_eq!(read_range(0..12, range).await.unwrap_err().kind, ErrorKind::NotFound);
        }
    }
}
