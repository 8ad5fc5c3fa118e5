//! Stops a read before Lance decompresses more than its caller has memory for.
//!
//! Lance reports no decoded size in advance. But it stores each value or block that it compresses
//! with zstd as the decoded length, in 8 bytes, and a frame. So the bytes that it reads give the sizes.
//! Other data with that pattern only raises the estimate. Lance decodes a dictionary whole, and by
//! default compresses it with LZ4. That has no magic number, so the file's metadata locates its length.

use std::{
    ops::Range,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
};

use async_trait::async_trait;
use bytes::Bytes;
use memchr::memmem::Finder;
use pennon_core::{DataFile, Result, TableId, error};

use crate::FileSource;

const ZSTD_MAGIC_NUMBER: [u8; 4] = [0x28, 0xB5, 0x2F, 0xFD];
const INITIAL_MAX_BYTES: usize = 4 << 20;
/// LZ4 expands at most 255 times, so the dictionaries of a smaller file are within any limit.
pub(crate) const MIN_CHECKED_FILE_BYTES: u64 = INITIAL_MAX_BYTES as u64 / 255;

/// The decompressed bytes of one batch. All sizes are powers of two.
pub struct ValueLimit {
    max_bytes: AtomicUsize,
    /// Covers the largest value for which a read was stopped.
    value_bytes: AtomicUsize,
    /// Covers the dictionaries for which a read was stopped.
    dictionary_bytes: AtomicUsize,
    max_whole_dictionary_bytes: usize,
    /// Covers the dictionaries beyond `max_whole_dictionary_bytes` for which a read was stopped.
    oversized_dictionary_bytes: AtomicUsize,
    requires_whole_dictionaries: AtomicBool,
}

impl ValueLimit {
    /// The most rows, up to `row_count`, that a batch may have.
    pub(crate) fn limit_row_count(&self, row_count: u32) -> u32 {
        let max_row_count = self.max_bytes.load(Relaxed) / self.value_bytes.load(Relaxed);
        (row_count as usize).min(max_row_count).max(1) as u32
    }

    /// Checks `data`, which a read in batches of `row_count` rows has requested. `total_bytes` sums
    /// the values of all its requests.
    pub(crate) fn check_values(
        &self,
        data: &[u8],
        row_count: usize,
        total_bytes: &AtomicUsize,
    ) -> Result<()> {
        let (sum_bytes, value_bytes) =
            iter_value_sizes(data).fold((0, 0), |(sum, max), size| (sum + size, size.max(max)));
        let sum_bytes = total_bytes.fetch_add(sum_bytes, Relaxed) + sum_bytes;
        let max_bytes = self.max_bytes.load(Relaxed);
        if sum_bytes.min(value_bytes.saturating_mul(row_count)) <= max_bytes {
            return Ok(());
        }
        self.value_bytes.fetch_max(value_bytes.next_power_of_two(), Relaxed);
        Err(error!(
            LimitExceeded,
            "{row_count} values of up to {value_bytes} bytes may exceed the limit of {max_bytes}"
        ))
    }

    /// Checks that `row_count` rows may take `size_bytes`.
    pub(crate) fn check_rows(&self, size_bytes: usize, row_count: usize) -> Result<()> {
        let max_bytes = self.max_bytes.load(Relaxed);
        if size_bytes <= max_bytes {
            return Ok(());
        }
        let row_bytes = size_bytes.div_ceil(row_count.max(1)).min(u32::MAX as usize);
        self.value_bytes.fetch_max(row_bytes.next_power_of_two(), Relaxed);
        Err(error!(
            LimitExceeded,
            "{row_count} rows of {size_bytes} bytes exceed the limit of {max_bytes}"
        ))
    }

    /// Whether a read has met dictionaries that it must not decode whole.
    pub(crate) fn has_oversized_dictionaries(&self) -> bool {
        self.oversized_dictionary_bytes.load(Relaxed) > 0
            && !self.requires_whole_dictionaries.load(Relaxed)
    }

    /// From now on, dictionaries of any size are decoded whole.
    pub(crate) fn require_whole_dictionaries(&self) {
        self.requires_whole_dictionaries.store(true, Relaxed);
    }

    /// Checks `size_bytes` more for dictionaries. `total_bytes` sums those of one read. With
    /// `may_read_partially`, the read can be repeated with only the entries that it uses.
    pub(crate) fn check_dictionary(
        &self,
        size_bytes: usize,
        total_bytes: &AtomicUsize,
        may_read_partially: bool,
    ) -> Result<()> {
        let sum_bytes = total_bytes.fetch_add(size_bytes, Relaxed) + size_bytes;
        let max_bytes = self.max_bytes.load(Relaxed);
        if sum_bytes <= max_bytes {
            return Ok(());
        }
        if may_read_partially && sum_bytes > self.max_whole_dictionary_bytes {
            self.oversized_dictionary_bytes.fetch_max(sum_bytes.next_power_of_two(), Relaxed);
        } else {
            self.dictionary_bytes.fetch_max(sum_bytes.next_power_of_two(), Relaxed);
        }
        Err(error!(
            LimitExceeded,
            "dictionaries of {sum_bytes} bytes exceed the limit of {max_bytes}"
        ))
    }

    /// Whether a read was stopped.
    pub fn has_stopped_read(&self) -> bool {
        self.get_required_bytes() > 1
    }

    /// If one value or the dictionaries have exceeded the limit, raises it and returns the new one.
    pub fn raise_limit(&self) -> Option<usize> {
        let size_bytes = self.get_required_bytes();
        (self.max_bytes.fetch_max(size_bytes, Relaxed) < size_bytes).then_some(size_bytes)
    }

    fn get_required_bytes(&self) -> usize {
        let size_bytes = self.value_bytes.load(Relaxed).max(self.dictionary_bytes.load(Relaxed));
        match self.requires_whole_dictionaries.load(Relaxed) {
            true => size_bytes.max(self.oversized_dictionary_bytes.load(Relaxed)),
            false => size_bytes,
        }
    }
}

fn iter_value_sizes(data: &[u8]) -> impl Iterator<Item = usize> {
    static FINDER: LazyLock<Finder> = LazyLock::new(|| Finder::new(&ZSTD_MAGIC_NUMBER));
    let lengths = FINDER.find_iter(data).filter_map(|offset| data[..offset].last_chunk());
    let sizes = lengths.filter_map(|length| u32::try_from(u64::from_le_bytes(*length)).ok());
    sizes.map(|size_bytes| size_bytes as usize)
}

/// A source whose reads of rows fail if a batch would exceed `limit`.
pub struct LimitedSource {
    source: Arc<dyn FileSource>,
    pub limit: ValueLimit,
}

impl LimitedSource {
    pub fn new(source: Arc<dyn FileSource>) -> Arc<Self> {
        Self::with_dictionary_limit(source, usize::MAX)
    }

    /// A read whose dictionaries exceed `max_whole_dictionary_bytes` decodes only the entries that it uses.
    pub fn with_dictionary_limit(
        source: Arc<dyn FileSource>,
        max_whole_dictionary_bytes: usize,
    ) -> Arc<Self> {
        let limit = ValueLimit {
            max_bytes: INITIAL_MAX_BYTES.into(),
            value_bytes: 1.into(),
            dictionary_bytes: 1.into(),
            max_whole_dictionary_bytes,
            oversized_dictionary_bytes: 0.into(),
            requires_whole_dictionaries: false.into(),
        };
        Arc::new(Self { source, limit })
    }
}

#[async_trait]
impl FileSource for LimitedSource {
    fn get_table_id(&self) -> TableId {
        self.source.get_table_id()
    }

    fn get_value_limit(&self) -> Option<&ValueLimit> {
        Some(&self.limit)
    }

    async fn read_range(&self, file: &DataFile, range: Range<u64>) -> Result<Bytes> {
        self.source.read_range(file, range).await
    }

    async fn read_shared_range(&self, file: &DataFile, range: Range<u64>) -> Result<Bytes> {
        self.source.read_shared_range(file, range).await
    }

    async fn read_streamed_range(&self, file: &DataFile, range: Range<u64>) -> Result<Bytes> {
        self.source.read_streamed_range(file, range).await
    }
}
