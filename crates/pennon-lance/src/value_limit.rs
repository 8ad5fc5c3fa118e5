//! Stops a read before Lance decompresses more than its caller has memory for.
//!
//! Lance reports no decoded size in advance. But it stores each value or block that it compresses
//! with zstd as the decoded length, in 8 bytes, and a frame. So the bytes that it reads give the sizes.
//! Other data with that pattern raises the estimate. Lance decodes a dictionary whole, and by
//! default compresses it with LZ4. That has no magic number, so the file's metadata locates its length.
//!
//! An estimate only raises a reservation or lowers a row count. A refusal needs a lower bound.

use std::{
    ops::Range,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
};

use async_trait::async_trait;
use bytes::Bytes;
use pennon_core::{DataFile, Error, Result, TableId, error};
use zstd::zstd_safe::find_frame_compressed_size;

use crate::{
    FileSource,
    zstd_values::{iter_values, list_exact_sizes},
};

const INITIAL_MAX_BYTES: usize = 4 << 20;
/// LZ4 expands at most 255 times, so the dictionaries of a smaller file are within any limit.
pub(crate) const MIN_CHECKED_FILE_BYTES: u64 = INITIAL_MAX_BYTES as u64 / 255;
/// A larger read may exceed its caller's pool, even if it was expected.
const MAX_UNCOUNTED_STORED_BYTES: usize = 8 << 20;
/// Stored bytes are held beside their decoded copy.
const STORED_COPY_COUNT: usize = 2;

/// The decompressed bytes of one batch. The atomic sizes are powers of two. It serves one read at a time.
pub struct ValueLimit {
    max_bytes: AtomicUsize,
    /// A read with a larger estimate is repeated with fewer rows, if `is_divisible`.
    capacity_bytes: usize,
    has_exceeded_capacity: AtomicBool,
    /// The largest estimate for a read of one row.
    single_row_bytes: AtomicUsize,
    /// A row with a larger lower bound is refused.
    max_row_bytes: usize,
    refusal: OnceLock<Error>,
    is_divisible: AtomicBool,
    is_split_allowed: AtomicBool,
    is_single_row: AtomicBool,
    /// Whether the requests of the read span no gaps.
    is_exact: AtomicBool,
    /// Covers the largest value for which a read was stopped.
    value_bytes: AtomicUsize,
    /// Covers the dictionaries or stored bytes for which a read was stopped.
    buffer_bytes: AtomicUsize,
    max_whole_dictionary_bytes: usize,
    /// Whether a read was stopped for dictionaries beyond `max_whole_dictionary_bytes`.
    has_oversized_dictionaries: AtomicBool,
    requires_whole_dictionaries: AtomicBool,
}

impl ValueLimit {
    /// A read whose dictionaries exceed `max_whole_dictionary_bytes` decodes only the entries that it uses.
    pub fn new(
        capacity_bytes: usize,
        max_row_bytes: usize,
        max_whole_dictionary_bytes: usize,
    ) -> Self {
        Self {
            max_bytes: INITIAL_MAX_BYTES.into(),
            capacity_bytes,
            has_exceeded_capacity: false.into(),
            single_row_bytes: 0.into(),
            max_row_bytes,
            refusal: OnceLock::new(),
            is_divisible: false.into(),
            is_split_allowed: false.into(),
            is_single_row: false.into(),
            is_exact: false.into(),
            value_bytes: 1.into(),
            buffer_bytes: 1.into(),
            max_whole_dictionary_bytes,
            has_oversized_dictionaries: false.into(),
            requires_whole_dictionaries: false.into(),
        }
    }

    /// Stops only a read of a row that exceeds `max_row_bytes`.
    pub fn for_max_row_bytes(max_row_bytes: usize) -> Self {
        Self { max_bytes: usize::MAX.into(), ..Self::new(usize::MAX, max_row_bytes, usize::MAX) }
    }

    /// As [`Self::for_max_row_bytes`], and shortens a read of several rows that may exceed `capacity_bytes`.
    pub(crate) fn for_capacity(capacity_bytes: usize, max_row_bytes: usize) -> Self {
        Self {
            max_bytes: usize::MAX.into(),
            ..Self::new(capacity_bytes, max_row_bytes, capacity_bytes)
        }
    }

    /// The caller splits its range on `LimitExceeded`, so even its first row may not exceed the capacity.
    pub fn allow_split(&self) {
        self.is_split_allowed.store(true, Relaxed);
    }

    /// Starts a read of `row_count` rows. With `accepts_prefix`, its caller can use fewer.
    pub(crate) fn start_read(&self, row_count: usize, accepts_prefix: bool) {
        let is_divisible = (accepts_prefix && row_count > 1) || self.is_split_allowed.load(Relaxed);
        self.is_divisible.store(is_divisible, Relaxed);
        self.is_single_row.store(row_count == 1, Relaxed);
        self.is_exact.store(self.has_exceeded_capacity(), Relaxed);
    }

    pub(crate) fn exceeds_capacity(&self, size_bytes: usize) -> bool {
        size_bytes > self.capacity_bytes
    }

    pub(crate) fn get_single_row_bytes(&self) -> usize {
        self.single_row_bytes.load(Relaxed)
    }

    fn check_capacity(&self, size_bytes: usize, subject: &str) -> Result<()> {
        if self.is_single_row.load(Relaxed) {
            self.single_row_bytes.fetch_max(size_bytes, Relaxed);
        }
        if !self.exceeds_capacity(size_bytes) || !self.is_divisible.load(Relaxed) {
            return Ok(());
        }
        self.has_exceeded_capacity.store(true, Relaxed);
        Err(error!(
            LimitExceeded,
            "{subject} may take {size_bytes} bytes, over the capacity of {}", self.capacity_bytes
        ))
    }

    pub(crate) fn has_exceeded_capacity(&self) -> bool {
        self.has_exceeded_capacity.load(Relaxed)
    }

    /// The read must be certain to allocate `size_bytes`.
    pub(crate) fn check_lower_bound(&self, size_bytes: usize) -> Result<()> {
        self.check_row_bytes(if self.is_single_row.load(Relaxed) { size_bytes } else { 0 })
    }

    /// The only refusal. In an exact read, one row must be certain to take `size_bytes`.
    fn check_row_bytes(&self, size_bytes: usize) -> Result<()> {
        if size_bytes <= self.max_row_bytes {
            return Ok(());
        }
        let refusal = error!(
            LimitExceeded,
            "a row takes at least {size_bytes} bytes to decode, and this node's limit is {}; raise its memory_bytes, or read the rows with a Lance client",
            self.max_row_bytes
        );
        if !self.is_exact.load(Relaxed) {
            // The read is repeated with exact requests.
            self.has_exceeded_capacity.store(true, Relaxed);
            return Err(refusal);
        }
        Err(self.refusal.get_or_init(|| refusal).clone())
    }

    /// The error of a row that exceeds the node. A concurrent request may have failed before it.
    pub fn get_refusal(&self) -> Option<&Error> {
        self.refusal.get()
    }

    /// Checks a request for `size_bytes` of a file. `total_bytes` sums the requests of one read,
    /// whose caller has memory for `expected_bytes`.
    pub(crate) fn check_request(
        &self,
        size_bytes: usize,
        expected_bytes: usize,
        total_bytes: &AtomicUsize,
    ) -> Result<()> {
        let sum_bytes = total_bytes.fetch_add(size_bytes, Relaxed) + size_bytes;
        self.check_lower_bound(sum_bytes)?;
        if sum_bytes <= expected_bytes.min(MAX_UNCOUNTED_STORED_BYTES) {
            return Ok(());
        }
        self.check_buffers(STORED_COPY_COUNT * sum_bytes, "the stored values")
    }

    /// Checks an estimate of `size_bytes` that a smaller batch does not lower.
    pub(crate) fn check_buffers(&self, size_bytes: usize, subject: &str) -> Result<()> {
        self.check_capacity(size_bytes, subject)?;
        let max_bytes = self.max_bytes.load(Relaxed);
        if size_bytes <= max_bytes {
            return Ok(());
        }
        self.buffer_bytes.fetch_max(size_bytes.next_power_of_two(), Relaxed);
        Err(error!(
            LimitExceeded,
            "{subject} take {size_bytes} bytes, over the limit of {max_bytes}"
        ))
    }

    /// The most rows, up to `row_count`, that a batch may have.
    pub(crate) fn limit_row_count(&self, row_count: u32) -> u32 {
        let max_row_count = self.max_bytes.load(Relaxed) / self.value_bytes.load(Relaxed);
        (row_count as usize).min(max_row_count).max(1) as u32
    }

    /// Checks `data`, which a read in batches of `row_count` rows has requested. `total_bytes` sums
    /// the values of all its requests, which one row with lists may hold. With `is_value_buffer`,
    /// Lance has compressed each value of the page of `data` with zstd.
    pub(crate) fn check_values(
        &self,
        data: &[u8],
        is_value_buffer: bool,
        row_count: usize,
        total_bytes: &AtomicUsize,
    ) -> Result<()> {
        let (mut sum_bytes, mut value_bytes) = (0, 0);
        for (size_bytes, frame) in iter_values(data) {
            // Other data with the magic number should not cause a large reservation.
            if size_bytes > INITIAL_MAX_BYTES && find_frame_compressed_size(frame).is_err() {
                continue;
            }
            (sum_bytes, value_bytes) = (sum_bytes + size_bytes, size_bytes.max(value_bytes));
        }
        if !self.is_exact.load(Relaxed) {
            // An estimate over the limit only causes an exact read.
            self.check_row_bytes(value_bytes)?;
            self.check_lower_bound(sum_bytes)?;
        } else if is_value_buffer && let Some(sizes) = list_exact_sizes(data) {
            if !self.is_divisible.load(Relaxed) {
                self.check_row_bytes(sizes.iter().copied().max().unwrap_or(0))?;
            }
            self.check_lower_bound(sizes.iter().sum())?;
        }
        let sum_bytes = total_bytes.fetch_add(sum_bytes, Relaxed) + sum_bytes;
        self.check_capacity(sum_bytes, "the values")?;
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
        self.check_capacity(size_bytes, "the dictionary entries")?;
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
        self.has_oversized_dictionaries.load(Relaxed)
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
        if may_read_partially
            && sum_bytes > self.max_bytes.load(Relaxed).min(self.capacity_bytes)
            && sum_bytes > self.max_whole_dictionary_bytes
            && !self.requires_whole_dictionaries.load(Relaxed)
        {
            self.has_oversized_dictionaries.store(true, Relaxed);
            return Err(error!(
                LimitExceeded,
                "dictionaries of {sum_bytes} bytes must be read partially"
            ));
        }
        // Not the sum: a stored dictionary may be freed once it is decompressed.
        self.check_lower_bound(size_bytes)?;
        self.check_buffers(sum_bytes, "the dictionaries")
    }

    /// Whether a read was stopped.
    pub fn has_stopped_read(&self) -> bool {
        self.get_required_bytes() > 1
    }

    /// If one value, the dictionaries or the stored bytes have exceeded the limit, raises it and returns the new one.
    pub fn raise_limit(&self) -> Option<usize> {
        let size_bytes = self.get_required_bytes();
        (self.max_bytes.fetch_max(size_bytes, Relaxed) < size_bytes).then_some(size_bytes)
    }

    fn get_required_bytes(&self) -> usize {
        self.value_bytes.load(Relaxed).max(self.buffer_bytes.load(Relaxed))
    }
}

/// A source whose reads of rows fail if a batch would exceed `limit`.
pub struct LimitedSource {
    source: Arc<dyn FileSource>,
    pub limit: ValueLimit,
}

impl LimitedSource {
    pub fn new(source: Arc<dyn FileSource>) -> Arc<Self> {
        Self::with_limit(source, ValueLimit::new(usize::MAX, usize::MAX, usize::MAX))
    }

    pub fn with_limit(source: Arc<dyn FileSource>, limit: ValueLimit) -> Arc<Self> {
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
