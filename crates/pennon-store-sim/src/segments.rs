//! The contents of objects, appended to a few large files.
//!
//! A file for each object costs more CPU time than the rest of a small `PUT`. Space is freed by
//! punching holes, so no contents ever move. See `journal/store-simulator.md`.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde::{Deserialize, Serialize};

/// Extents start at multiples of this, as holes and direct writes require.
pub(crate) const BLOCK_BYTES: u64 = 4096;
const SEGMENT_BYTES: u64 = 256 << 20;
const SEGMENT_EXTENSION: &str = "segment";

/// One file. Dropping it deletes the file, unless a stored object refers to it.
pub(crate) struct Segment {
    id: u64,
    pub path: PathBuf,
    pub file: File,
    reference_count: AtomicU64,
}

impl Segment {
    fn open(directory: &Path, id: u64) -> io::Result<Arc<Self>> {
        let path = directory.join(format!("{id}.{SEGMENT_EXTENSION}"));
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
        // SAFETY: the call takes no pointer, and the descriptor is open. It turns off read-ahead,
        // which would load other objects.
        unsafe { libc::posix_fadvise(file.as_raw_fd(), 0, 0, libc::POSIX_FADV_RANDOM) };
        Ok(Arc::new(Self { id, path, file, reference_count: 0.into() }))
    }

    /// Without support for holes, the space is freed with the whole segment.
    fn punch_hole(&self, start: u64, end: u64) {
        let mode = libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE;
        // SAFETY: the call takes no pointer, and the descriptor is open.
        unsafe { libc::fallocate(self.file.as_raw_fd(), mode, start as i64, (end - start) as i64) };
    }
}

impl Drop for Segment {
    fn drop(&mut self) {
        if *self.reference_count.get_mut() == 0 {
            let _ = fs::remove_file(&self.path);
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ExtentAddress {
    pub segment_id: u64,
    pub offset: u64,
    pub size_bytes: u64,
}

impl ExtentAddress {
    pub fn get_aligned_end(self) -> u64 {
        (self.offset + self.size_bytes).next_multiple_of(BLOCK_BYTES)
    }
}

/// A part of an object. Dropping it frees its space, unless a stored object refers to it.
pub(crate) struct Extent {
    pub address: ExtentAddress,
    pub segment: Arc<Segment>,
    reference_count: AtomicU64,
}

impl Extent {
    fn new(segment: &Arc<Segment>, offset: u64, size_bytes: u64) -> Arc<Self> {
        let address = ExtentAddress { segment_id: segment.id, offset, size_bytes };
        Arc::new(Self { address, segment: segment.clone(), reference_count: 0.into() })
    }

    /// Counts the stored objects that refer to it, with a `change` of 1 or -1.
    pub fn change_reference_count(&self, change: i64) {
        for count in [&self.reference_count, &self.segment.reference_count] {
            count.fetch_add(change as u64, Relaxed);
        }
    }

    pub fn read_bytes(&self, output: &mut [u8], offset: u64) -> io::Result<()> {
        self.segment.file.read_exact_at(output, self.address.offset + offset)
    }

    /// Writes through the page cache.
    pub fn write_chunks(&self, chunks: &[impl AsRef<[u8]>]) -> io::Result<()> {
        let mut offset = self.address.offset;
        for chunk in chunks {
            self.segment.file.write_all_at(chunk.as_ref(), offset)?;
            offset += chunk.as_ref().len() as u64;
        }
        Ok(())
    }
}

impl Drop for Extent {
    fn drop(&mut self) {
        if *self.reference_count.get_mut() == 0 {
            self.segment.punch_hole(self.address.offset, self.address.get_aligned_end());
        }
    }
}

pub(crate) struct Segments {
    directory: PathBuf,
    next_id: AtomicU64,
}

/// The end of a segment that one writer at a time appends to.
#[derive(Default)]
pub(crate) struct Tail(Option<(Arc<Segment>, u64)>);

impl Segments {
    /// Returns an extent with one reference for each of `addresses`, which must be sorted and
    /// distinct, and frees all other space.
    pub fn open(
        directory: &Path,
        addresses: &[ExtentAddress],
    ) -> io::Result<(Self, Vec<Arc<Extent>>)> {
        let get_segment_id = |address: &ExtentAddress| address.segment_id;
        let mut next_id = 0;
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            let name =
                path.file_stem().filter(|_| path.extension() == Some(SEGMENT_EXTENSION.as_ref()));
            let Some(id) = name.and_then(|name| name.to_str()?.parse::<u64>().ok()) else {
                continue;
            };
            next_id = next_id.max(id + 1);
            if addresses.binary_search_by_key(&id, get_segment_id).is_err() {
                fs::remove_file(path)?;
            }
        }
        let mut extents = Vec::new();
        for group in addresses.chunk_by(|left, right| left.segment_id == right.segment_id) {
            let (segment, mut end) = (Segment::open(directory, group[0].segment_id)?, 0);
            for address in group {
                if end < address.offset {
                    segment.punch_hole(end, address.offset);
                }
                end = address.get_aligned_end();
                let extent = Extent::new(&segment, address.offset, address.size_bytes);
                extent.change_reference_count(1);
                extents.push(extent);
            }
            segment.file.set_len(end.min(segment.file.metadata()?.len()))?;
            next_id = next_id.max(segment.id + 1);
        }
        Ok((Self { directory: directory.into(), next_id: next_id.into() }, extents))
    }

    /// Returns consecutive extents of one segment.
    pub fn allocate_extents(
        &self,
        tail: &mut Tail,
        sizes: impl IntoIterator<Item = u64>,
    ) -> io::Result<Vec<Arc<Extent>>> {
        let (segment, end) = match &mut tail.0 {
            Some(current) if current.1 < SEGMENT_BYTES => current,
            slot => slot
                .insert((Segment::open(&self.directory, self.next_id.fetch_add(1, Relaxed))?, 0)),
        };
        let allocate_extent = |size_bytes| {
            let extent = Extent::new(segment, *end, size_bytes);
            *end = extent.address.get_aligned_end();
            extent
        };
        Ok(sizes.into_iter().map(allocate_extent).collect())
    }
}
