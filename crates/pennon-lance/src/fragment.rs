//! Fragments to Lance's `DataFragment` messages.

use bytes::Bytes;
use lance_table::{
    format::pb::{
        self,
        data_fragment::{
            CreatedAtVersionSequence::InlineCreatedAtVersions,
            LastUpdatedAtVersionSequence::InlineLastUpdatedAtVersions, RowIdSequence::InlineRowIds,
        },
        deletion_file::DeletionFileType,
    },
    rowids::{RowIdSequence as LanceRowIds, segment::U64Segment},
};
use pennon_core::{
    DataFile, Deletions, FileLocation, Fragment, FragmentState, Result, RowIdSequence, TableId,
    VersionSequence, layout::FileNamer,
};
use prost::Message;

use crate::{
    error::Context, metadata_cache::get_or_encode_row_ids, names::compute_deletion_file_id,
};

/// The approximate size of a range segment. A bitmap takes one bit for each id that it spans.
const RANGE_SEGMENT_BYTES: u64 = 12;
/// Fewer ids of one 16-bit block are cheap in any encoding.
const MIN_SPARSE_ROW_COUNT: usize = 1024;
/// Fewer ranges of row ids are encoded as fast as their encoding is looked up.
const MIN_CACHED_RANGE_COUNT: usize = 32;
/// In a data file's fields, it marks a column whose values another file has replaced.
pub(crate) const REPLACED_FIELD_ID: i32 = -2;

pub(crate) fn build_fragment_message(
    table_id: TableId,
    state: &FragmentState,
    has_stable_row_ids: bool,
    namer: &FileNamer,
) -> Result<pb::DataFragment> {
    let fragment = &state.fragment;
    // It names the sequences that are stored in columns of a data file.
    let mut message = pb::DataFragment::decode(fragment.lance_metadata.clone())
        .or_internal("cannot decode a fragment's metadata")?;
    message.id = fragment.id.0.into();
    message.physical_rows = fragment.physical_row_count.into();
    let files = fragment.files.iter();
    let files = files.map(|file| build_file_message(file, namer.format_file_name(file)));
    message.files = files.collect::<Result<_>>()?;
    let deletions = state.deletions.as_deref();
    message.deletion_file = deletions.map(|it| build_deletion_message(table_id, it)).transpose()?;
    if has_stable_row_ids {
        let lineage = &fragment.lineage;
        message.row_id_sequence.get_or_insert_with(|| {
            let encode = || encode_fragment_row_ids(fragment);
            InlineRowIds(match fragment.row_ids.iter_ranges().len() < MIN_CACHED_RANGE_COUNT {
                true => encode(),
                false => get_or_encode_row_ids(table_id, fragment, encode),
            })
        });
        message
            .created_at_version_sequence
            .get_or_insert_with(|| InlineCreatedAtVersions(encode_versions(&lineage.created_at)));
        message.last_updated_at_version_sequence.get_or_insert_with(|| {
            InlineLastUpdatedAtVersions(encode_versions(&lineage.last_updated_at))
        });
    }
    Ok(message)
}

pub(crate) fn decode_file_message(lance_metadata: &Bytes) -> Result<pb::DataFile> {
    pb::DataFile::decode(lance_metadata.clone()).or_internal("cannot decode a data file's metadata")
}

pub(crate) fn build_file_message(file: &DataFile, path: String) -> Result<pb::DataFile> {
    let message = decode_file_message(&file.lance_metadata)?;
    Ok(pb::DataFile { path, file_size_bytes: file.size_bytes, ..message })
}

pub(crate) fn build_deletion_message(
    table_id: TableId,
    deletions: &Deletions,
) -> Result<pb::DeletionFile> {
    if !deletions.lance_metadata.is_empty() {
        return pb::DeletionFile::decode(deletions.lance_metadata.clone())
            .or_internal("cannot decode a deletion file's metadata");
    }
    Ok(pb::DeletionFile {
        file_type: DeletionFileType::Bitmap.into(),
        read_version: deletions.version.0,
        id: compute_deletion_file_id(table_id),
        num_deleted_rows: deletions.offsets.len(),
        ..Default::default()
    })
}

/// The contents of the file that [`crate::format_deletion_file_name`] names.
pub fn generate_deletion_file(deletions: &Deletions) -> Bytes {
    // Whether a bitmap has run containers depends on how it was built.
    let mut offsets = deletions.offsets.clone();
    offsets.remove_run_compression();
    let mut contents = Vec::with_capacity(offsets.serialized_size());
    offsets.serialize_into(&mut contents).expect("writing to a Vec does not fail");
    contents.into()
}

fn build_range_segment(start: u64, end: u64) -> pb::U64Segment {
    U64Segment::Range(start..end).into()
}

/// A client reads its own commit at the size of its own encoding, so its fragments keep the smallest.
fn encode_fragment_row_ids(fragment: &Fragment) -> Bytes {
    let is_compacted =
        fragment.files.first().is_some_and(|it| it.location == FileLocation::Standalone);
    let sparse_encoding = is_compacted.then(|| encode_sparse_row_ids(&fragment.row_ids)).flatten();
    sparse_encoding.unwrap_or_else(|| encode_row_ids(&fragment.row_ids))
}

/// Lance would encode scattered, sorted ids as a bitmap. Each search of a new version turns that into
/// a set in time proportional to its holes times its runs, so these get arrays, at 2 bytes a row.
/// Returns `None` if `row_ids` has no such part. See journal/indexer.md.
fn encode_sparse_row_ids(row_ids: &RowIdSequence) -> Option<Bytes> {
    let ranges = row_ids.iter_ranges();
    let row_count = row_ids.get_row_count() as usize;
    if ranges.len() < MIN_SPARSE_ROW_COUNT.max(row_count / 16)
        || !ranges.clone().is_sorted_by_key(|range| range.start)
    {
        return None;
    }
    let values: Vec<u64> = ranges.flatten().collect();
    let blocks = values.chunk_by(|left, right| left >> u16::BITS == right >> u16::BITS);
    let is_sparse = |block: &[u64]| {
        block.len() >= MIN_SPARSE_ROW_COUNT
            && block[block.len() - 1] - block[0] > 4 * block.len() as u64
    };
    blocks.clone().any(is_sparse).then(|| {
        let encode_block = |block: &[u64]| match is_sparse(block) {
            true => U64Segment::Array(block.to_vec().into()).into(),
            false => U64Segment::from_slice(block).into(),
        };
        pb::RowIdSequence { segments: blocks.map(encode_block).collect() }.encode_to_vec().into()
    })
}

/// Takes time proportional to the runs, unless another encoding is smaller than ranges.
pub(crate) fn encode_row_ids(row_ids: &RowIdSequence) -> Bytes {
    let ranges = row_ids.iter_ranges();
    let range_bytes = ranges.len() as u64 * RANGE_SEGMENT_BYTES;
    let packed_sequence =
        if ranges.len() > 2 && range_bytes > u64::from(row_ids.get_row_count()) / 4 {
            let values: Vec<u64> = ranges.clone().flatten().collect();
            let sequence = pb::RowIdSequence::from(LanceRowIds::from(values.as_slice()));
            Some(sequence).filter(|sequence| (sequence.encoded_len() as u64) < range_bytes)
        } else {
            None
        };
    let sequence = packed_sequence.unwrap_or_else(|| pb::RowIdSequence {
        segments: ranges.map(|range| build_range_segment(range.start, range.end)).collect(),
    });
    sequence.encode_to_vec().into()
}

pub(crate) fn encode_versions(versions: &VersionSequence) -> Vec<u8> {
    let runs = versions.iter_runs().map(|(offsets, version)| pb::RowDatasetVersionRun {
        span: Some(build_range_segment(offsets.start.into(), offsets.end.into())),
        version: version.0,
    });
    pb::RowDatasetVersionSequence { runs: runs.collect() }.encode_to_vec()
}

#[cfg(test)]
mod sparse_row_id_tests {
    use pennon_core::RowId;

    use super::*;

    #[test]
    fn only_scattered_row_ids_are_encoded_as_arrays() {
        let values: Vec<u64> = (0..100_000).step_by(10).chain(200_000..210_000).collect();
        let encoding = encode_sparse_row_ids(&values.iter().copied().map(RowId).collect()).unwrap();
        assert!(encoding.len() < 20_100);
        let segments = pb::RowIdSequence::decode(encoding).unwrap().segments.into_iter();
        let segments: Vec<_> = segments.map(|it| U64Segment::try_from(it).unwrap()).collect();
        assert!(matches!(
            segments[..],
            [U64Segment::Array(_), U64Segment::Array(_), U64Segment::Range(_)]
        ));
        assert!(segments.iter().flat_map(U64Segment::iter).eq(values));
        assert_eq!(encode_sparse_row_ids(&(0..100_000).step_by(2).map(RowId).collect()), None);
    }
}
