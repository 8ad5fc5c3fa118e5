//! The end of a shared object, which says whose each file is. No commit names a losing copy or the
//! upload of a rejected write, so a purge has no other way to find those.
//!
//! It is the owner and the size of each file, the number of files and a magic. Integers are
//! little-endian `u32`s.

use std::{collections::BTreeSet, ops::Range};

use bytes::Bytes;
use pennon_core::{ErrorKind, Result, ensure, error};

use crate::{ObjectInfo, Priority, Store};

const MAGIC: &[u8; 8] = b"PNSHARE1";
const FOOTER_BYTES: usize = 4 + MAGIC.len();
const OWNER_BYTES: usize = 16;
const ENTRY_BYTES: usize = OWNER_BYTES + 4;
/// The trailer of 200 files.
const FIRST_READ_BYTES: u64 = 4096;

/// A hash of a table's location, which a restore of the catalog does not change. The default is that
/// of a file which belongs to no table, or has been erased.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileOwner([u8; OWNER_BYTES]);

impl FileOwner {
    pub fn from_location(location: &str) -> Self {
        Self(blake3::hash(location.as_bytes()).as_bytes().as_chunks().0[0])
    }
}

pub(crate) fn encode_trailer(files: impl ExactSizeIterator<Item = (FileOwner, usize)>) -> Bytes {
    let file_count = files.len();
    let mut trailer = Vec::with_capacity(file_count * ENTRY_BYTES + FOOTER_BYTES);
    for (owner, size_bytes) in files {
        trailer.extend(owner.0);
        trailer.extend((size_bytes as u32).to_le_bytes());
    }
    trailer.extend((file_count as u32).to_le_bytes());
    trailer.extend(MAGIC);
    trailer.into()
}

/// `None` unless `tail` ends with a footer.
fn measure_trailer(tail: &[u8]) -> Option<usize> {
    let file_count = u32::from_le_bytes(*tail.strip_suffix(MAGIC)?.last_chunk()?);
    Some(file_count as usize * ENTRY_BYTES + FOOTER_BYTES)
}

/// The owner and the range of each file of an object of `size_bytes` that ends with `tail`. `None`
/// unless the files and the trailer fill it exactly.
fn decode_trailer(tail: &[u8], size_bytes: u64) -> Option<Vec<(FileOwner, Range<usize>)>> {
    let trailer_bytes = measure_trailer(tail)?;
    let entries = &tail[tail.len().checked_sub(trailer_bytes)?..tail.len() - FOOTER_BYTES];
    let (mut files, mut end) = (Vec::new(), 0);
    for entry in entries.chunks(ENTRY_BYTES) {
        let start = end;
        end += u32::from_le_bytes(*entry.last_chunk()?) as usize;
        files.push((FileOwner(*entry.first_chunk()?), start..end));
    }
    ((end + trailer_bytes) as u64 == size_bytes).then_some(files)
}

/// `object` with zeros for the files of `owners`. `None` if it has none.
fn erase_files(object: &[u8], owners: &BTreeSet<FileOwner>) -> Option<Bytes> {
    let mut files = decode_trailer(object, object.len() as u64)?;
    let mut contents = object[..files.last()?.1.end].to_vec();
    for (owner, range) in files.iter_mut().filter(|(owner, _)| owners.contains(owner)) {
        contents[range.clone()].fill(0);
        *owner = FileOwner::default();
    }
    contents.extend(encode_trailer(files.into_iter().map(|(owner, range)| (owner, range.len()))));
    (contents != object).then(|| contents.into())
}

impl Store {
    /// The owners of the files in a shared object, or none if it has been deleted. Fails with
    /// `Unsupported` if it has no trailer.
    pub async fn list_file_owners(&self, object: &ObjectInfo) -> Result<BTreeSet<FileOwner>> {
        let ObjectInfo { key, size_bytes, .. } = object;
        let read_tail = |tail_bytes| {
            let range = size_bytes.saturating_sub(tail_bytes)..*size_bytes;
            self.get_range(key, range, Priority::Maintenance)
        };
        let read_trailer = async {
            let tail = read_tail(FIRST_READ_BYTES).await?;
            match measure_trailer(&tail).filter(|trailer_bytes| *trailer_bytes > tail.len()) {
                Some(trailer_bytes) => read_tail(trailer_bytes as u64).await,
                None => Ok(tail),
            }
        };
        let tail = match read_trailer.await {
            Err(error) if error.kind == ErrorKind::NotFound => return Ok(BTreeSet::new()),
            tail => tail?,
        };
        ensure!(tail.ends_with(MAGIC), Unsupported, "{key:?} does not say whose files it holds");
        let files = decode_trailer(&tail, *size_bytes)
            .ok_or_else(|| error!(Internal, "{key:?} has a malformed trailer"))?;
        Ok(files.into_iter().map(|(owner, _)| owner).collect())
    }

    /// Overwrites the files of `owners` with zeros. The other files keep their offsets.
    pub async fn erase_shared_files(&self, key: &str, owners: &BTreeSet<FileOwner>) -> Result<()> {
        self.update_object(key, Priority::Maintenance, |object| erase_files(&object?, owners)).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn erasure_zeroes_only_the_files_of_its_owners() {
        let (store, owners) = (Store::new_in_memory(), ["a", "b"].map(FileOwner::from_location));
        let files = (0..500).map(|index| (owners[index % 2], 3));
        let object = [&b"aaabbb".repeat(250), &encode_trailer(files)[..]].concat();
        store.put("key", object.into(), Priority::Demand).await.unwrap();
        let info = store.head("key", Priority::Demand).await.unwrap();
        assert_eq!(store.list_file_owners(&info).await, Ok(owners.into()));

        store.erase_shared_files("key", &[owners[0]].into()).await.unwrap();
        let object = store.get("key", Priority::Demand).await.unwrap();
        assert!(object.starts_with(&b"\0\0\0bbb".repeat(250)));
        let expected_owners = [FileOwner::default(), owners[1]].into();
        assert_eq!(store.list_file_owners(&info).await, Ok(expected_owners));
    }
}
