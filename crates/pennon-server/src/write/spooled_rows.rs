//! The stored rows of a large read-modify-write, read in the order of their files.
//!
//! A write reads them in slices, in the order of its input. If that order is random and the table is
//! not cached, each slice loads most extents of the table again.

use std::ops::Range;

use arrow::array::RecordBatch;
use pennon_core::{KeyList, Result, limits::MAX_FETCH_ROW_COUNT};
use pennon_proto::service::RowSelector;
use pennon_rows::RowCodec;

use super::{
    commit::Write,
    input::Spool,
    merge::{FIRST_READ_ROW_COUNT, compute_read_row_count},
    staging::FileStager,
};

/// The memory of a key beside its bytes: its address, its slice and its range of the spool.
pub const SPOOLED_ROW_BYTES: usize = 64;
/// With fewer sorted runs of uncached rows than this, the order of the input costs few loads.
pub const MIN_SPOOLED_RUN_COUNT: usize = 256;

pub struct SpooledRows {
    spool: Spool,
    codec: RowCodec,
    /// For each key of the input, the range of its row in `spool`. It is empty if the key is absent.
    ranges: Vec<Range<usize>>,
}

impl SpooledRows {
    pub fn get_range_bytes(&self) -> usize {
        size_of_val(&self.ranges[..])
    }

    pub fn measure_rows(&self, key_indexes: Range<usize>) -> usize {
        self.ranges[key_indexes].iter().map(Range::len).sum()
    }

    /// Whether each key is present, and the rows of those that are.
    pub async fn read_rows(&self, key_indexes: Range<usize>) -> Result<(Vec<bool>, RecordBatch)> {
        let ranges = &self.ranges[key_indexes];
        let mut data = self.spool.read_ranges(ranges.to_vec()).await?;
        let rows = ranges.iter().map(|range| data.split_to(range.len()));
        let rows: Vec<_> = rows.filter(|row| !row.is_empty()).collect();
        Ok((ranges.iter().map(|it| !it.is_empty()).collect(), self.codec.decode_rows(&rows)?))
    }
}

impl Write<'_> {
    /// `None` if the rows are cached, nearly in order, or too large. `columns` must not be empty.
    pub(super) async fn spool_rows(
        &self,
        stager: FileStager<'_>,
        keys: &KeyList,
        columns: Vec<String>,
    ) -> Result<Option<SpooledRows>> {
        let keys: Vec<_> = keys.iter().collect();
        let Some(key_indexes) = self.sort_by_address(&keys).await? else { return Ok(None) };
        let codec = stager.schemas.codec.project(&columns)?.get_codec().clone();
        let (mut spool, mut ranges) = (self.writer.spools.create_spool(), vec![0..0; keys.len()]);
        let (mut key_indexes, mut max_row_count) = (&key_indexes[..], FIRST_READ_ROW_COUNT);
        while !key_indexes.is_empty() {
            let (indexes, remaining_indexes) =
                key_indexes.split_at(max_row_count.min(key_indexes.len()));
            let keys = KeyList::from_iter(indexes.iter().map(|&index| keys[index]));
            let Some(stored) = self.fetch_stored_rows(&stager, keys, columns.clone()).await? else {
                max_row_count = indexes.len().div_ceil(4);
                continue;
            };
            let mut data = Vec::with_capacity(stored.reply.get_size());
            for (&index, row) in indexes.iter().zip(stored.reply.iter_rows()) {
                let start = spool.get_size_bytes() + data.len();
                row.inspect(|(_, row)| data.extend_from_slice(row));
                ranges[index] = start..spool.get_size_bytes() + data.len();
            }
            max_row_count = compute_read_row_count(&stager, indexes.len(), data.len());
            // The rest is left to uploads.
            if (spool.get_size_bytes() + data.len()) as u64 > self.writer.spools.get_max_bytes() / 2
            {
                return Ok(None);
            }
            spool.append(data.into()).await?;
            key_indexes = remaining_indexes;
        }
        Ok(Some(SpooledRows { spool, codec, ranges }))
    }

    /// The indexes of `keys` in the order of their rows, if that order saves loads.
    async fn sort_by_address(&self, keys: &[&[u8]]) -> Result<Option<Vec<usize>>> {
        let (tables, pages) = (&self.writer.tables, &self.writer.pages);
        let (mut addresses, mut run_count) = (Vec::with_capacity(keys.len()), 0);
        for keys in keys.chunks(MAX_FETCH_ROW_COUNT) {
            let selector = RowSelector::Keys(KeyList::from_iter(keys.iter().copied()));
            let rows =
                tables.reference_rows(&self.table, &selector, self.table.get_version()).await?;
            let missing_rows = pages.list_missing_rows(&rows.references);
            run_count += missing_rows
                .chunk_by(|left, right| {
                    (left.fragment.id, left.offset) < (right.fragment.id, right.offset)
                })
                .count();
            let mut present_addresses =
                rows.references.iter().map(|row| (row.fragment.id, row.offset));
            addresses
                .extend(rows.row_ids.iter().map(|id| id.and_then(|_| present_addresses.next())));
        }
        Ok((run_count >= MIN_SPOOLED_RUN_COUNT).then(|| {
            let mut indexes = Vec::from_iter(0..keys.len());
            indexes.sort_unstable_by_key(|&index| addresses[index]);
            indexes
        }))
    }
}
