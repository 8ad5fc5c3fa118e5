//! Writes the live rows of several fragments as one file, or one for each shard, from cached rows,
//! and commits them.

use std::{
    iter,
    sync::{Arc, LazyLock},
};

use arrow::array::RecordBatch;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, future::try_join_all, stream};
use pennon_core::{
    CommitRequest, CompactionIntent, DataFile, Error, ErrorKind, FileLocation, Fragment,
    FragmentId, FragmentState, Intent, Lineage, Result, TableInfo, TablePlacement, TableState,
    Version, VersionSequence, layout,
};
use pennon_lance::{
    DictionaryBudget, FileEncoder, KeySequenceCheck, TableSchema, encode_file, has_long_lineage,
    lacks_update_versions, read_update_versions, release_update_versions,
};
use pennon_rows::measure_json_tree;
use pennon_store::{Priority, Upload};

use super::{
    Compactor,
    chunks::{CHUNK_BYTES, ChunkReader, SourceRow},
    output_copy::{OutputCopy, are_mostly_cached},
    planner::CompactionPlan,
    row_ranges::{RangeClass, RowRanges},
    stalled_reads::run_reads,
};
use crate::{
    pages::{KeyEntries, RowSource},
    runtime::{MemoryBudget, MemoryClass, Reservation},
    tables::Table,
};

/// A merge of rows of several shards writes a file for each once those have this size on average, or
/// `MAX_UNCUT_BYTES` together. Each shard's primary then merges its own.
const MIN_MEAN_OUTPUT_BYTES: u64 = 256 << 10;
const MAX_UNCUT_BYTES: u64 = 64 << 20;
/// The files of one merge whose uploads finish together.
const UPLOAD_CONCURRENCY: usize = 16;
const LINEAGE_READ_CONCURRENCY: usize = 8;
/// The decoded column, and Lance's run for each row that was updated by itself.
const LINEAGE_READ_BYTES_PER_ROW: usize = 96;
const MAX_PENDING_UPLOAD_BYTES: usize = 16 << 20;

/// A file whose upload lacks its last request.
struct WrittenFile {
    fragment: Fragment,
    file: DataFile,
    upload: Upload,
    keys: KeyEntries,
    copy: Option<(OutputCopy, Arc<TableInfo>)>,
}

/// Merges the sources of `plan`, in one commit unless their dictionary values exceed its keys or Lance
/// cannot encode their rows together. Returns the sources that cannot be merged with others.
pub async fn merge_fragments(
    compactor: &Arc<Compactor>,
    table: &Arc<Table>,
    state: &TableState,
    mut plan: CompactionPlan,
) -> Result<Vec<FragmentState>> {
    let planned_count = plan.sources.len();
    match count_fitting_sources(compactor, table, state, &plan).await? {
        0 => return Ok(plan.sources[..1].to_vec()),
        source_count => plan.sources.truncate(source_count),
    }
    let schemas = table.get_schema(&state.definition)?;
    let omitted_field_ids = schemas.lance.list_omitted_field_ids(&plan.sources[0].fragment);
    let schema = schemas.lance.omit_fields(&omitted_field_ids);
    let (mut plans, mut unmergeable_sources) = (vec![plan], Vec::new());
    while let Some(mut plan) = plans.pop() {
        if matches!(&plan.sources[..], [source] if planned_count > 1 && !frees_storage(source)) {
            unmergeable_sources.append(&mut plan.sources);
            continue;
        }
        let mut result = write_fragments(compactor, table, state, &schema, &plan).await;
        if result.as_ref().is_err_and(is_encoding_error)
            && let Some(schema) = schema.remove_encoding_options()
        {
            result = write_fragments(compactor, table, state, &schema, &plan).await;
        }
        match result {
            Ok(fragments) => commit_merge(compactor, table, state, &plan, fragments).await?,
            Err(error) if !is_source_error(&error) => return Err(error),
            Err(error) if plan.sources.len() == 1 => {
                compactor.runtime.failures.record_failure(
                    "compaction",
                    Some(state.table_id),
                    error,
                );
                unmergeable_sources.append(&mut plan.sources);
            }
            Err(_) => {
                plan.estimated_bytes /= 2;
                let sources = plan.sources.split_off(plan.sources.len() / 2);
                plans.extend([CompactionPlan { sources, ..plan }, plan]);
            }
        }
    }
    Ok(unmergeable_sources)
}

fn is_encoding_error(error: &Error) -> bool {
    error.kind == ErrorKind::InvalidInput
}

/// Whether the rows of one source may have caused `error`, so that the others can merge without it.
fn is_source_error(error: &Error) -> bool {
    is_encoding_error(error) || error.kind == ErrorKind::LimitExceeded
}

/// Whether a rewrite of `source` alone gains anything.
fn frees_storage(source: &FragmentState) -> bool {
    let is_shared = |file: &DataFile| matches!(file.location, FileLocation::Shared { .. });
    source.deletions.is_some() || source.fragment.files.iter().any(is_shared)
}

async fn count_fitting_sources(
    compactor: &Arc<Compactor>,
    table: &Arc<Table>,
    state: &TableState,
    plan: &CompactionPlan,
) -> Result<usize> {
    let schemas = table.get_schema(&state.definition)?;
    let Some(mut budget) = DictionaryBudget::new(&schemas.lance)? else {
        return Ok(plan.sources.len());
    };
    let mut reader = ChunkReader::open(&compactor.tables, table, state, &plan.sources, 0).await?;
    let mut rows = list_source_rows(&plan.sources);
    rows.sort_by_key(|row| row.source_index);
    for mut source_rows in rows.chunk_by(|left, right| left.source_index == right.source_index) {
        let source_index = source_rows[0].source_index as usize;
        while let Some(batch) = reader.read_chunk(&mut source_rows).await.transpose() {
            if batch.as_ref().is_err_and(is_source_error) || !budget.try_add_batch(&batch?) {
                return Ok(source_index);
            }
        }
    }
    Ok(plan.sources.len())
}

async fn write_fragments(
    compactor: &Arc<Compactor>,
    table: &Arc<Table>,
    state: &TableState,
    schema: &TableSchema,
    plan: &CompactionPlan,
) -> Result<Vec<Fragment>> {
    let estimated_bytes = plan.estimated_bytes as usize;
    let mut reader =
        ChunkReader::open(&compactor.tables, table, state, &plan.sources, estimated_bytes).await?;
    let row_source = table.get_row_source(&state.definition)?;
    let rows = list_source_rows(&load_lineage(compactor, &row_source, &plan.sources).await?);
    let shard_map = compactor.cluster.find_shard_map(state.table_id);
    // The nodes that look up the keys lack the rows from which they would build the key runs.
    let key_source = shard_map.is_some().then_some(&row_source);
    let outputs = cut_outputs(state, plan, &rows, shard_map.as_deref());
    let (mut fragments, mut uploads, mut pending_row_count) = (Vec::new(), Vec::new(), 0);
    let has_cached_sources = LazyLock::new(|| are_mostly_cached(compactor, table, &plan.sources));
    for output_rows in outputs {
        let output_bytes = estimated_bytes * output_rows.len() / rows.len();
        let copy =
            OutputCopy::reserve(compactor, table, state, output_bytes, || *has_cached_sources);
        let file = write_file(compactor, schema, state, &mut reader, output_rows, key_source, copy)
            .await?;
        uploads.push(finish_file(compactor, file, key_source));
        pending_row_count += output_rows.len();
        if uploads.len() == UPLOAD_CONCURRENCY
            || estimated_bytes * pending_row_count / rows.len() >= MAX_PENDING_UPLOAD_BYTES
        {
            fragments.extend(try_join_all(std::mem::take(&mut uploads)).await?);
            pending_row_count = 0;
        }
    }
    fragments.extend(try_join_all(uploads).await?);
    Ok(fragments)
}

/// The rows of each output file. A merge of a base keeps its range.
pub(super) fn cut_outputs<'a>(
    state: &TableState,
    plan: &CompactionPlan,
    rows: &'a [SourceRow],
    shard_map: Option<&TablePlacement>,
) -> Vec<&'a [SourceRow]> {
    let (ranges, outputs) =
        (RowRanges::new(state), cut_rows(rows, shard_map, plan.estimated_bytes));
    let is_base = |it: &FragmentState| ranges.classify_fragment(&it.fragment) == RangeClass::Base;
    match plan.sources.iter().any(is_base) {
        true => outputs,
        false => outputs.into_iter().flat_map(|rows| ranges.cut_rows(rows)).collect(),
    }
}

/// One part for each shard, unless those would be too small.
fn cut_rows<'a>(
    rows: &'a [SourceRow],
    shard_map: Option<&TablePlacement>,
    size_bytes: u64,
) -> Vec<&'a [SourceRow]> {
    let get_shard = |row: &SourceRow| shard_map.map(|it| it.get_shard_index(row.row_id));
    let outputs: Vec<_> =
        rows.chunk_by(|left, right| get_shard(left) == get_shard(right)).collect();
    let min_bytes = (outputs.len() as u64 * MIN_MEAN_OUTPUT_BYTES).min(MAX_UNCUT_BYTES);
    if outputs.len() > 1 && size_bytes < min_bytes { vec![rows] } else { outputs }
}

async fn commit_merge(
    compactor: &Compactor,
    table: &Arc<Table>,
    state: &TableState,
    plan: &CompactionPlan,
    fragments: Vec<Fragment>,
) -> Result<()> {
    let size_bytes = fragments.iter().map(Fragment::get_size_bytes).sum();
    let is_cut = fragments.len() > 1;
    let intent = Intent::Compaction(CompactionIntent {
        read_version: state.version,
        source_fragment_ids: plan.sources.iter().map(|source| source.fragment.id).collect(),
        fragments,
    });
    let transaction_id = compactor.cluster.catalog.new_transaction_id();
    compactor
        .writer
        .submit_commit(
            table,
            CommitRequest { transaction_id, table_id: state.table_id, intent },
            Default::default(),
        )
        .await?;
    metrics::counter!("pennon_compactions_total").increment(1);
    metrics::counter!("pennon_cut_compactions_total").increment(is_cut.into());
    metrics::counter!("pennon_compacted_file_bytes_total").increment(size_bytes);
    Ok(())
}

/// `sources`, with the lineage that only their files have.
async fn load_lineage(
    compactor: &Compactor,
    row_source: &RowSource,
    sources: &[FragmentState],
) -> Result<Vec<FragmentState>> {
    let load_source = |mut source: FragmentState| async move {
        if lacks_update_versions(&source.fragment) {
            let (fragment, schema) =
                (Arc::make_mut(&mut source.fragment), &row_source.schemas.lance);
            let offsets = 0..fragment.physical_row_count;
            let _memory =
                compactor.runtime.memory.track(offsets.len() * LINEAGE_READ_BYTES_PER_ROW);
            let files = (compactor.pages)
                .open_range_reader(row_source, fragment, &offsets, Priority::Maintenance)
                .await?;
            let versions = run_reads(read_update_versions(schema, fragment, files)).await?;
            fragment.lineage.last_updated_at = versions;
            metrics::counter!("pennon_lineage_reads_total").increment(1);
        }
        Ok(source)
    };
    let reads = stream::iter(sources.to_vec()).map(load_source);
    reads.buffered(LINEAGE_READ_CONCURRENCY).try_collect().boxed().await
}

/// Sorted by row id, which keeps the row id sequence short and searchable.
pub(super) fn list_source_rows(sources: &[FragmentState]) -> Vec<SourceRow> {
    // Lance reads missing lineage as version 1.
    fn iter_versions(sequence: &VersionSequence) -> impl Iterator<Item = Version> {
        sequence.iter().chain(iter::repeat(Version::FIRST))
    }
    let row_count = sources.iter().map(|source| source.get_live_row_count() as usize).sum();
    let mut rows = Vec::with_capacity(row_count);
    for (source_index, source) in (0..).zip(sources) {
        let Fragment { row_ids, lineage, .. } = source.fragment.as_ref();
        let versions =
            iter_versions(&lineage.created_at).zip(iter_versions(&lineage.last_updated_at));
        for ((offset, row_id), (created_at, last_updated_at)) in
            (0..).zip(row_ids.iter()).zip(versions)
        {
            if !source.is_deleted(offset) {
                rows.push(SourceRow { row_id, source_index, offset, created_at, last_updated_at });
            }
        }
    }
    rows.sort_by_key(|row| row.row_id);
    rows
}

async fn write_file(
    compactor: &Compactor,
    schema: &TableSchema,
    state: &TableState,
    reader: &mut ChunkReader<'_>,
    mut rows: &[SourceRow],
    key_source: Option<&RowSource>,
    mut copy: Option<OutputCopy>,
) -> Result<WrittenFile> {
    let mut fragment = Fragment {
        id: FragmentId::default(),
        physical_row_count: rows.len() as u32,
        files: Vec::new(),
        row_ids: rows.iter().map(|row| row.row_id).collect(),
        lineage: Lineage {
            created_at: rows.iter().map(|row| row.created_at).collect(),
            last_updated_at: rows.iter().map(|row| row.last_updated_at).collect(),
        },
        lance_metadata: Bytes::new(),
    };
    let (mut keys, fragment_row_count) = (KeyEntries::new(), fragment.physical_row_count);
    let schemas = reader.get_schemas();
    let mut sequence = KeySequenceCheck::new(iter_row_ids(rows), fragment_row_count);
    let mut read_chunk = async |rows: &mut &[SourceRow]| {
        let first_offset = fragment_row_count - rows.len() as u32;
        let batch = reader.read_chunk(rows).await?;
        batch.iter().for_each(|batch| sequence.add_rows(&schemas.lance, batch));
        if let Some((source, batch)) = key_source.zip(batch.as_ref()) {
            keys.extend(source.digest_row_keys(batch, first_offset)?);
        }
        Result::Ok(batch)
    };
    let info = compactor.cluster.get_table_info(state.table_id).await?;
    let (id, budget) = (compactor.cluster.create_file_id(), &compactor.runtime.memory);
    let key = layout::get_standalone_object_key(&info.location, id);
    let mut upload = compactor.store.start_upload(&key, Priority::Maintenance);
    let mut batch = read_chunk(&mut rows).await?;
    let (remaining_data, lance_metadata) = if rows.is_empty() && !has_long_lineage(&fragment) {
        let _tree_memory = reserve_json_tree(budget, batch.as_ref()).await?;
        // This encodes a small file on the calling thread.
        let (data, lance_metadata) = encode_file(schema, batch.as_slice()).await?;
        (vec![data], lance_metadata)
    } else {
        let mut encoder = FileEncoder::for_fragment(schema, &state.definition, &mut fragment)?;
        while let Some(chunk) = batch.take() {
            let tree_memory = reserve_json_tree(budget, Some(&chunk)).await?;
            let parts = encoder.write_batch(&chunk).await?;
            drop((chunk, tree_memory));
            for data in parts {
                copy = copy.and_then(|copy| copy.append(&data));
                upload.write(data).await?;
            }
            tokio::task::yield_now().await;
            batch = read_chunk(&mut rows).await?;
        }
        encoder.finish().await?
    };
    drop(batch);
    release_update_versions(&mut fragment);
    let run_count = fragment.row_ids.iter_ranges().len();
    let lance_metadata = sequence.mark_file(&schemas.lance, lance_metadata, run_count);
    for data in remaining_data {
        copy = copy.and_then(|copy| copy.append(&data));
        upload.write(data).await?;
    }
    let file = DataFile { id, location: FileLocation::Standalone, size_bytes: 0, lance_metadata };
    Ok(WrittenFile { fragment, file, upload, keys, copy: copy.map(|copy| (copy, info)) })
}

fn iter_row_ids(rows: &[SourceRow]) -> impl Iterator<Item = u64> + Send {
    rows.iter().map(|row| row.row_id.0)
}

async fn finish_file(
    compactor: &Compactor,
    WrittenFile { mut fragment, file, upload, keys, copy }: WrittenFile,
    key_source: Option<&RowSource>,
) -> Result<Fragment> {
    fragment.files.push(DataFile { size_bytes: upload.finish().await?, ..file });
    if let Some((copy, info)) = copy {
        copy.fill_cache(compactor, &info, &fragment.files[0]).await;
    }
    if let Some(source) = key_source {
        compactor.pages.fill_key_runs(source, &Arc::new(fragment.clone()), &keys).await;
    }
    Ok(fragment)
}

/// Covers Lance's parsing of the JSON values of `batch`, which can exceed the whole pool of merges.
async fn reserve_json_tree(
    budget: &Arc<MemoryBudget>,
    batch: Option<&RecordBatch>,
) -> Result<Option<Reservation>> {
    let class = MemoryClass::Request;
    match batch.map_or(0, |batch| measure_json_tree(batch, batch.schema_ref())) {
        // An ordinary merge must not wait behind writes.
        ..=CHUNK_BYTES => Ok(None),
        size_bytes => {
            budget.reserve(class, size_bytes.min(budget.get_max_bytes(class))).await.map(Some)
        }
    }
}

#[cfg(test)]
mod tests {
    use arrow::{
        array::StringArray,
        datatypes::{DataType, Field, Schema},
    };

    use super::*;

    #[test]
    fn output_is_cut_at_shard_boundaries_once_its_parts_are_large_enough() {
        let build_row = |row_id| SourceRow {
            row_id: pennon_core::RowId(row_id),
            source_index: 0,
            offset: 0,
            created_at: Version::FIRST,
            last_updated_at: Version::FIRST,
        };
        let rows = [1, 9, 10, 30, 31, 32].map(build_row);
        let split_row_ids = [10, 20, 30].map(pennon_core::RowId).into();
        let placement = TablePlacement { split_row_ids, ..Default::default() };
        let count_rows = |shard_map, size_bytes| {
            Vec::from_iter(cut_rows(&rows, shard_map, size_bytes).iter().map(|rows| rows.len()))
        };
        assert_eq!(count_rows(Some(&placement), 3 * MIN_MEAN_OUTPUT_BYTES), [2, 1, 3]);
        assert_eq!(count_rows(Some(&placement), 3 * MIN_MEAN_OUTPUT_BYTES - 1), [6]);
        assert_eq!(count_rows(None, MAX_UNCUT_BYTES), [6]);
    }

    #[tokio::test]
    async fn only_a_large_json_tree_is_reserved_and_none_is_refused() {
        let budget = MemoryBudget::open_for_test(128 << 20).await;
        let metadata = [("ARROW:extension:name".to_owned(), "arrow.json".to_owned())];
        let field = Field::new("shape", DataType::Utf8, true).with_metadata(metadata.into());
        let schema = Arc::new(Schema::new(vec![field]));
        let max_bytes = budget.get_max_bytes(MemoryClass::Request);
        for (element_count, expected_bytes) in [(100, None), (900_000, Some(max_bytes))] {
            let texts = StringArray::from(vec![format!("{:?}", vec![0; element_count])]);
            let batch = RecordBatch::try_new(schema.clone(), vec![Arc::new(texts)]).unwrap();
            let memory = reserve_json_tree(&budget, Some(&batch)).await.unwrap();
            assert_eq!(memory.map(|it| it.get_size_bytes()), expected_bytes);
        }
    }
}
