//! Reads the rows of a merge that are not cached from the store, past the cache and its loads.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::future::try_join_all;
use pennon_core::{FragmentState, Result};
use pennon_lance::{LimitedSource, read_fragment_prefix};
use pennon_rows::EncodedRows;
use pennon_store::Priority;

use super::{
    chunks::{CHUNK_BYTES, SourceRow},
    stalled_reads::run_reads,
};
use crate::{
    pages::{PageStore, RowSource, estimate_row_bytes},
    runtime::{MemoryBudget, MemoryClass},
};

const MAX_READ_CONCURRENCY: usize = 32;
const MAX_BUFFERED_BYTES: usize = 32 << 20;
/// Exceeds that of a source with as many deleted rows as force its merge.
const MAX_READ_AMPLIFICATION: usize = 8;
/// The least that one read may decode.
const MIN_READ_BYTES: usize = 256 << 10;

pub struct StoreRows<'a> {
    pages: &'a Arc<PageStore>,
    budget: &'a Arc<MemoryBudget>,
    source: RowSource,
    fragments: &'a [FragmentState],
    /// The rows of earlier reads, by source index and first offset. The sources of a merge
    /// interleave, so each read serves several chunks.
    buffers: BTreeMap<(u32, u32), EncodedRows>,
    size_bytes: usize,
    max_bytes: usize,
    /// The bytes of all buffers that were discarded, and of all rows that were returned.
    discarded_bytes: usize,
    returned_bytes: usize,
}

impl<'a> StoreRows<'a> {
    /// It holds about `max_bytes` at most.
    pub fn new(
        pages: &'a Arc<PageStore>,
        budget: &'a Arc<MemoryBudget>,
        source: RowSource,
        fragments: &'a [FragmentState],
        max_bytes: usize,
    ) -> Self {
        let max_bytes = max_bytes.min(MAX_BUFFERED_BYTES);
        Self {
            pages,
            budget,
            source,
            fragments,
            buffers: BTreeMap::new(),
            size_bytes: 0,
            max_bytes,
            discarded_bytes: 0,
            returned_bytes: 0,
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Whether most rows leave the buffers unused. The rows of upserts are not in the order of their
    /// ids, and the merge would read such a source again for each of them.
    pub fn is_wasteful(&self) -> bool {
        self.discarded_bytes > MAX_READ_AMPLIFICATION * self.returned_bytes
    }

    /// Fills the first entry of `values`, which has one for each of `rows`, and as many of
    /// the following ones as one round of reads brings.
    pub async fn read_missing_rows(
        &mut self,
        rows: &[SourceRow],
        values: &mut [Option<Bytes>],
    ) -> Result<()> {
        self.copy_buffered_rows(rows, values);
        if values[0].is_some() {
            return Ok(());
        }
        if self.size_bytes > self.max_bytes / 2 {
            self.discarded_bytes += std::mem::take(&mut self.size_bytes);
            self.buffers.clear();
        }
        let missing_rows = rows.iter().zip(&*values).filter(|row| row.1.is_none());
        let reads = self.plan_reads(missing_rows.map(|row| row.0));
        let buffers = (0..).zip(&reads).map(|(index, read)| self.read_range(read, index == 0));
        let buffers = run_reads(try_join_all(buffers)).await?;
        for (read, buffer) in reads.iter().zip(buffers) {
            let Some(buffer) = buffer else { continue };
            self.size_bytes += buffer.data.len();
            self.buffers.insert((read.source_index, read.offsets.start), buffer);
        }
        self.copy_buffered_rows(rows, values);
        Ok(())
    }

    fn copy_buffered_rows(&mut self, rows: &[SourceRow], values: &mut [Option<Bytes>]) {
        for (row, value) in rows.iter().zip(values).filter(|row| row.1.is_none()) {
            let keys = (row.source_index, 0)..=(row.source_index, row.offset);
            *value = self.buffers.range(keys).rev().find_map(|((_, first_offset), buffer)| {
                let index = (row.offset - first_offset) as usize;
                (index < buffer.get_row_count())
                    .then(|| buffer.data.slice_ref(buffer.get_row(index)))
            });
            self.returned_bytes += value.as_ref().map_or(0, Bytes::len);
        }
    }

    /// Each read starts at a missing row, in the order of `missing_rows`.
    fn plan_reads<'b>(&self, missing_rows: impl Iterator<Item = &'b SourceRow>) -> Vec<RangeRead> {
        let (mut reads, mut total_bytes) = (Vec::<RangeRead>::new(), 0);
        for &SourceRow { source_index, offset, .. } in missing_rows {
            if reads
                .iter()
                .any(|it| it.source_index == source_index && it.offsets.contains(&offset))
            {
                continue;
            }
            let fragment = &self.fragments[source_index as usize].fragment;
            let row_bytes = estimate_row_bytes(fragment).max(1);
            let max_row_count = (CHUNK_BYTES / row_bytes).clamp(1, 1 << 16) as u32;
            let end_offset = fragment.physical_row_count.min(offset.saturating_add(max_row_count));
            let offsets = offset..end_offset;
            // Most rows decode to about their size in the file.
            let max_bytes = (offsets.len() * row_bytes * 3 / 2).max(MIN_READ_BYTES);
            total_bytes += max_bytes;
            if !reads.is_empty()
                && (total_bytes > self.max_bytes / 2 || reads.len() == MAX_READ_CONCURRENCY)
            {
                break;
            }
            reads.push(RangeRead { source_index, offsets, max_bytes });
        }
        // A compressed source may use all the memory that the round leaves.
        let spare_bytes = (self.max_bytes / 2).saturating_sub(total_bytes) / reads.len();
        reads.iter_mut().for_each(|read| read.max_bytes += spare_bytes.min(CHUNK_BYTES));
        reads
    }

    /// Returns at least the first row of `read`, or `None` if it meets a value of many megabytes and
    /// `is_required` is false.
    async fn read_range(&self, read: &RangeRead, is_required: bool) -> Result<Option<EncodedRows>> {
        metrics::counter!("pennon_compaction_store_reads_total").increment(1);
        let (Self { pages, source, .. }, priority) = (self, Priority::Maintenance);
        let fragment = &self.fragments[read.source_index as usize].fragment;
        let files = pages.open_range_reader(source, fragment, &read.offsets, priority).await?;
        let read_prefix = |files| {
            let (schema, offsets) = (&source.schemas.lance, read.offsets.clone());
            read_fragment_prefix(schema, fragment, offsets, None, read.max_bytes, files)
        };
        let mut memory = self.budget.create_empty_reservation(MemoryClass::Load);
        let batch = if is_required {
            let pool = (MemoryClass::Load, priority);
            pages.read_within_memory(files, &mut memory, pool, read_prefix).await?
        } else {
            let files = LimitedSource::new(files);
            match read_prefix(files.clone()).await {
                Err(_) if files.limit.raise_limit().is_some() => return Ok(None),
                batch => batch?,
            }
        };
        source.schemas.codec.encode_batch(&batch).map(Some)
    }
}

struct RangeRead {
    source_index: u32,
    offsets: Range<u32>,
    max_bytes: usize,
}
