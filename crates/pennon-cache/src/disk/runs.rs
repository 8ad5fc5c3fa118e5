//! Reads runs of consecutive records, each with one request to the device.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use bytes::Bytes;

use super::DiskTier;
use super::buffers::ReadBuffer;
use super::format::{PAGE_BYTES, RecordOffsets, RecordSpan, decode_records};
use super::index::Location;
use super::reader::{PageRead, ReadPriority};
use crate::{Extent, ExtentKey};

/// A read is repeated this often if its extent has moved meanwhile.
const MAX_READ_ATTEMPT_COUNT: usize = 3;
/// A buffer of up to this size is mostly padding and other records, so an extent does not keep it.
const MAX_COPIED_BYTES: usize = 3 * PAGE_BYTES;
/// Two runs share a read if at most this many pages lie between theirs, up to the size below. A
/// request costs the kernel and most devices more than a page does. See journal/disk-reads.md.
const MAX_GAP_PAGE_COUNT: u32 = 1;
const MAX_MERGED_PAGE_COUNT: u32 = 16;

/// Consecutive records of an extent.
pub(crate) struct RecordRun {
    key: ExtentKey,
    /// `None` is the whole extent.
    records: Option<Range<u32>>,
    /// How many of `records` are read only because they lie between requested ones.
    gap_record_count: u32,
    state: RunState,
}

enum RunState {
    Absent,
    Stored {
        first_page: u64,
        nonce: u64,
        span: RecordSpan,
    },
    /// Taken from the write queue.
    Queued(Extent),
    Read(ReadBuffer, RecordOffsets),
}

impl RecordRun {
    pub fn is_absent(&self) -> bool {
        matches!(self.state, RunState::Absent)
    }

    pub fn is_read(&self) -> bool {
        matches!(self.state, RunState::Read(..))
    }

    /// The extent's key, and the bounds of the records.
    pub fn get_id(&self) -> (ExtentKey, Option<(u32, u32)>) {
        (self.key, self.records.as_ref().map(|records| (records.start, records.end)))
    }

    /// Takes the buffer of a run with the same id.
    pub fn reuse_read(&mut self, earlier: Self) {
        assert_eq!(self.get_id(), earlier.get_id());
        self.state = earlier.state;
    }

    /// A bound on the bytes of the records.
    pub fn get_size_bytes(&self) -> usize {
        match &self.state {
            RunState::Absent => 0,
            RunState::Stored { span, .. } => span.pages.len() * PAGE_BYTES,
            RunState::Queued(extent) => extent.get_data().len(),
            RunState::Read(buffer, _) => buffer.len(),
        }
    }

    /// The requested records, or 0 for a whole extent.
    pub fn get_record_count(&self) -> usize {
        self.records.as_ref().map_or(0, ExactSizeIterator::len) - self.get_gap_record_count()
    }

    pub fn get_gap_record_count(&self) -> usize {
        self.gap_record_count as usize
    }

    /// Extends this run over `later`, if their pages are close. `later` starts after this run's end.
    pub fn try_merge(&mut self, later: &Self) -> bool {
        let (
            RunState::Stored { first_page, nonce, span },
            RunState::Stored { first_page: later_first_page, nonce: later_nonce, span: later_span },
            Some(records),
            Some(later_records),
        ) = (&mut self.state, &later.state, &mut self.records, &later.records)
        else {
            return false;
        };
        let is_close = (self.key, *first_page, *nonce)
            == (later.key, *later_first_page, *later_nonce)
            && later_span.pages.start <= span.pages.end + MAX_GAP_PAGE_COUNT
            && later_span.pages.end <= span.pages.start + MAX_MERGED_PAGE_COUNT;
        if is_close {
            self.gap_record_count += later_records.start - records.end + later.gap_record_count;
            records.end = later_records.end;
            span.extend_to(later_span, records.len() as u32);
        }
        is_close
    }

    /// `index` counts from the start of the extent. `None` unless the run has been read.
    #[inline]
    pub fn get_record(&self, index: u32) -> Option<&[u8]> {
        let index = index.checked_sub(self.records.as_ref()?.start)?;
        let (data, offsets): (&[u8], &[u32]) = match &self.state {
            RunState::Absent | RunState::Stored { .. } => return None,
            RunState::Queued(extent) => (extent.get_data(), extent.get_offsets()),
            RunState::Read(buffer, offsets) => (buffer, offsets),
        };
        let bounds = offsets.get(index as usize..index as usize + 2)?;
        Some(&data[bounds[0] as usize..bounds[1] as usize])
    }

    /// `None` unless the run has been read.
    pub fn into_extent(self) -> Option<Extent> {
        match self.state {
            RunState::Absent | RunState::Stored { .. } => None,
            RunState::Queued(extent) => Some(extent),
            RunState::Read(buffer @ ReadBuffer::Heap(_), offsets)
                if buffer.len() > MAX_COPIED_BYTES =>
            {
                Some(Extent::new(Bytes::from_owner(buffer), offsets.into_vec()))
            }
            RunState::Read(buffer, offsets) => {
                let (start, end) = (offsets[0], offsets[offsets.len() - 1]);
                let data = Bytes::copy_from_slice(&buffer[start as usize..end as usize]);
                Some(Extent::new(data, offsets.iter().map(|offset| offset - start).collect()))
            }
        }
    }
}

impl DiskTier {
    pub fn prefetch_entries(&self, keys: impl Iterator<Item = ExtentKey>) {
        self.shared.index.prefetch_entries(keys);
    }

    /// Looks the run up in the index. `records` of `None` is the whole extent.
    pub fn locate_run(
        &self,
        key: ExtentKey,
        records: Option<Range<u32>>,
        priority: ReadPriority,
    ) -> RecordRun {
        let state = self.shared.index.read_entry(key, |entry| match &entry.location {
            Location::Queued(extent) => Some(RunState::Queued(match &records {
                Some(records) => {
                    let offsets =
                        extent.get_offsets().get(records.start as usize..=records.end as usize)?;
                    Extent::new(extent.get_data().clone(), offsets.to_vec())
                }
                None => Extent::clone(extent),
            })),
            Location::Stored { .. } if self.has_stalled_read() => None,
            Location::Stored { first_page, layout } => {
                if priority == ReadPriority::Demand {
                    entry.hit_count.store(entry.hit_count.load(Relaxed).saturating_add(1), Relaxed);
                }
                let span = layout.locate_records(
                    records.clone().unwrap_or_else(|| 0..layout.get_record_count()),
                )?;
                Some(RunState::Stored { first_page: *first_page, nonce: entry.nonce, span })
            }
        });
        RecordRun {
            key,
            records,
            gap_record_count: 0,
            state: state.flatten().unwrap_or(RunState::Absent),
        }
    }

    pub async fn read_extent(&self, key: ExtentKey, priority: ReadPriority) -> Option<Extent> {
        let mut runs = [self.locate_run(key, None, priority)];
        self.read_runs(&mut runs, priority).await;
        let [run] = runs;
        run.into_extent()
    }

    /// Reads all runs in parallel. A run that is damaged or has been evicted stays unread.
    pub async fn read_runs(&self, runs: &mut [RecordRun], priority: ReadPriority) {
        let is_stored = |run: &&mut RecordRun| matches!(run.state, RunState::Stored { .. });
        for attempt in 0..MAX_READ_ATTEMPT_COUNT {
            let read_count = runs.iter_mut().filter(is_stored).count();
            if read_count == 0 {
                return;
            }
            // Maintenance bounds its own reads, and must not cause the refusal of fetches.
            let pending_reads = (priority == ReadPriority::Demand)
                .then(|| self.load.add_reads(read_count as u64, Instant::now()));
            let _permit = match &pending_reads {
                Some(pending_reads) => pending_reads.acquire_start_permit().await,
                None => self.background_permits.acquire().await.ok(),
            };
            if self.has_stalled_read() {
                return;
            }
            let reads = self.read_pages(self.prepare_reads(runs, attempt == 0), priority).await;
            if let Some(pending_reads) = pending_reads {
                pending_reads.complete_reads(Instant::now(), self.reader.is_device_full());
            }
            for (run, read) in runs.iter_mut().filter(is_stored).zip(reads) {
                self.verify_run(run, read, priority);
            }
        }
    }

    /// One read for each run that is stored.
    fn prepare_reads(&self, runs: &[RecordRun], is_first_attempt: bool) -> Vec<PageRead> {
        let (mut reads, mut read_count, mut record_count) = (Vec::with_capacity(runs.len()), 0, 0);
        for run in runs {
            let RunState::Stored { first_page, span, .. } = &run.state else { continue };
            reads.push(PageRead {
                first_page: first_page + u64::from(span.pages.start),
                buffer: self.reader.buffers.take_buffer(span.pages.len()),
                is_complete: false,
            });
            read_count += u64::from(run.records.is_some());
            record_count += run.get_record_count() as u64;
        }
        if read_count > 0 {
            let counters = &self.shared.counters;
            counters.read_count.fetch_add(read_count, Relaxed);
            counters
                .record_count
                .fetch_add(if is_first_attempt { record_count } else { 0 }, Relaxed);
        }
        reads
    }

    /// If the checksums fail, the extent has moved or is damaged.
    fn verify_run(&self, run: &mut RecordRun, mut read: PageRead, priority: ReadPriority) {
        let RunState::Stored { first_page, nonce, ref span } = run.state else { return };
        if read.is_complete
            && let Some(offsets) = decode_records(&mut read.buffer, run.key, nonce, span)
        {
            run.state = RunState::Read(read.buffer, offsets);
            return;
        }
        if self.shared.index.remove_copy(run.key, nonce, Some(first_page)) {
            let cause = if read.is_complete { "checksum mismatch" } else { "I/O error" };
            self.shared.report_error("read", &cause);
        }
        run.state = self.locate_run(run.key, run.records.clone(), priority).state;
    }
}
