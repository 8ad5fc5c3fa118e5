//! Reads of fragments with the Lance reader.

use std::{ops::Range, sync::Arc};

use arrow::{
    array::{ArrayRef, RecordBatch, RecordBatchOptions, UInt32Array, make_array},
    compute::{concat_batches, take_record_batch},
    datatypes::{Field, FieldRef, Schema as ArrowSchema},
};
use futures::{StreamExt, future::try_join_all};
use lance_core::datatypes::Schema;
use lance_encoding::decoder::ColumnInfo;
use lance_file::{reader::CachedFileMetadata, version::ConcreteFileVersion};
use lance_io::scheduler::{ScanScheduler, SchedulerConfig};
use lance_table::format::DataFile as LanceDataFile;
use lance_table_runtime::{FileFragment, FragReadConfig, FragmentReader};
use pennon_core::{ErrorKind, Fragment, Result, ensure, error};
use pennon_rows::{count_rows_within, measure_rows};

use crate::{
    FileSource, TableSchema, ValueLimit,
    error::Context,
    partial_dictionaries::PartialDictionaries,
    source::{FragmentStore, MAX_BLOCK_BYTES, MIN_BLOCK_BYTES, has_exceeded_capacity},
    split_lists::{merge_file_batches, split_projection},
    stored_dictionary::StoredDictionary,
    stored_types::{apply_nullability, convert_from_stored_types},
    value_limit::MIN_CHECKED_FILE_BYTES,
    zstd_values::find_value_buffer,
};

/// A bounded read decodes this many rows at a time, or more if that makes too many batches.
const MIN_BATCH_ROW_COUNT: u32 = 8;
const MAX_BATCH_COUNT: u32 = 64;
/// A read that exceeds the node's capacity is repeated with this share of its rows, as a divisor.
const OVERSIZED_READ_DIVISOR: u32 = 16;
/// To decode all of an uncompressed file of this size costs less than to open Lance's reader.
const MAX_WHOLE_TAKE_BYTES: usize = 256 << 10;
/// The columns that count as narrow take at most this share of their file together, as a divisor.
const NARROW_COLUMNS_DIVISOR: u64 = 16;
/// The distinct values that a dictionary with keys of 8 bits holds beside a null.
const NARROW_BATCH_ROW_COUNT: u32 = 127;

/// Reads physical rows, deleted ones included. `columns` are top-level names; `None` selects all.
/// A column that no file of the fragment holds is null. The values of a deleted row are undefined,
/// so a field of the result may be nullable although the table's is not.
pub async fn read_fragment(
    schema: &TableSchema,
    fragment: &Fragment,
    offsets: Range<u32>,
    columns: Option<&[String]>,
    source: Arc<dyn FileSource>,
) -> Result<RecordBatch> {
    read_fragment_prefix(schema, fragment, offsets, columns, usize::MAX, source).await
}

/// As [`read_fragment`], for the leading rows of `offsets` that decode to about `max_bytes` or
/// less, and at least one. A file's size says nothing about that: its values may be compressed.
/// Beyond `max_bytes`, it decodes at most 8 rows or one 64th of `offsets`, and fewer if the limit
/// of `source` requires it.
pub async fn read_fragment_prefix(
    schema: &TableSchema,
    fragment: &Fragment,
    offsets: Range<u32>,
    columns: Option<&[String]>,
    max_bytes: usize,
    source: Arc<dyn FileSource>,
) -> Result<RecordBatch> {
    let mut row_count = offsets.len() as u32;
    let max_row_count = match max_bytes {
        usize::MAX => row_count,
        _ => row_count.div_ceil(MAX_BATCH_COUNT).max(MIN_BATCH_ROW_COUNT).min(row_count),
    };
    let max_row_count = limit_batch_row_count(schema, max_row_count);
    // The rows of one batch, and of the read. The entries of partial dictionaries are all held at once.
    let get_row_counts = |row_count| match source.get_value_limit() {
        Some(limit) if limit.has_oversized_dictionaries() => {
            (limit.limit_row_count(max_row_count), limit.limit_row_count(row_count).min(row_count))
        }
        Some(limit) => (limit.limit_row_count(max_row_count), row_count),
        None => (max_row_count, row_count),
    };
    loop {
        let row_counts @ (batch_row_count, read_row_count) = get_row_counts(row_count);
        let offsets = offsets.start..offsets.start + read_row_count;
        let read = read_batches(
            schema,
            fragment,
            offsets,
            columns,
            max_bytes,
            batch_row_count,
            source.clone(),
        );
        match read.await {
            Err(error)
                if error.kind == ErrorKind::LimitExceeded
                    && has_exceeded_capacity(&*source)
                    && read_row_count > 1
                    && max_bytes != usize::MAX =>
            {
                row_count = read_row_count.div_ceil(OVERSIZED_READ_DIVISOR);
            }
            Err(_) if get_row_counts(row_count) != row_counts => {}
            result => return result,
        }
    }
}

async fn read_batches(
    schema: &TableSchema,
    fragment: &Fragment,
    offsets: Range<u32>,
    columns: Option<&[String]>,
    max_bytes: usize,
    batch_row_count: u32,
    source: Arc<dyn FileSource>,
) -> Result<RecordBatch> {
    let (row_count, start_offset, end_offset) = (offsets.len() as u32, offsets.start, offsets.end);
    let read_rows = |reader: FragmentReader| async move {
        let mut tasks = reader.take_range(start_offset..end_offset, batch_row_count).await?;
        let (mut batches, mut remaining_bytes) = (Vec::new(), max_bytes);
        while let Some(task) = tasks.next().await {
            let batch = task.await?;
            let size_bytes = measure_rows(&batch, batch.schema_ref());
            if size_bytes <= remaining_bytes {
                remaining_bytes -= size_bytes;
                batches.push(batch);
                continue;
            }
            if batches.is_empty() {
                batches
                    .push(batch.slice(0, count_rows_within(&batch, batch.schema_ref(), max_bytes)));
            }
            break;
        }
        Ok(batches)
    };
    let max_whole_bytes = if row_count == fragment.physical_row_count { max_bytes } else { 0 };
    let selection = RowSelection {
        row_count: row_count as usize,
        batch_row_count: batch_row_count as usize,
        accepts_prefix: max_bytes != usize::MAX,
        end_offset,
        max_whole_bytes,
        is_sparse: false,
    };
    read_with(schema, fragment, selection, columns, source, read_rows).await
}

/// As [`read_fragment`], for the rows at `offsets`, in that order.
pub async fn take_fragment_rows(
    schema: &TableSchema,
    fragment: &Fragment,
    offsets: &[u32],
    columns: Option<&[String]>,
    source: Arc<dyn FileSource>,
) -> Result<RecordBatch> {
    let end_offset = offsets.iter().max().map_or(0, |offset| offset.saturating_add(1));
    let read_rows = |reader: FragmentReader| async move {
        let chunks = offsets.chunks(limit_batch_row_count(schema, u32::MAX) as usize);
        try_join_all(chunks.map(|offsets| reader.take_as_batch(offsets, None))).await
    };
    let row_count = offsets.len();
    // A batch of all rows must either be the selection, or differ from it in its row count.
    let may_read_whole = row_count < fragment.physical_row_count as usize
        || offsets.iter().copied().eq(0..fragment.physical_row_count);
    let max_whole_bytes = if may_read_whole { MAX_WHOLE_TAKE_BYTES } else { 0 };
    let selection = RowSelection {
        row_count,
        batch_row_count: row_count,
        accepts_prefix: false,
        end_offset,
        max_whole_bytes,
        is_sparse: false,
    };
    let batch = read_with(schema, fragment, selection, columns, source, read_rows).await?;
    if batch.num_rows() == row_count {
        return Ok(batch);
    }
    take_record_batch(&batch, &UInt32Array::from(offsets.to_vec())).or_internal("cannot take rows")
}

/// As [`read_fragment`], for the row at `offset`. It reads few bytes beyond the row's, whatever the
/// size of the files. Those of the narrowest columns are read in shared ranges, so a `source` that
/// caches these sends one request for each wide column.
pub async fn read_fragment_row(
    schema: &TableSchema,
    fragment: &Fragment,
    offset: u32,
    source: Arc<dyn FileSource>,
) -> Result<RecordBatch> {
    let read_rows = |reader: FragmentReader| async move {
        Ok(vec![reader.take_as_batch(&[offset], None).await?])
    };
    let end_offset = offset.saturating_add(1);
    let selection = RowSelection {
        row_count: 1,
        batch_row_count: 1,
        accepts_prefix: false,
        end_offset,
        max_whole_bytes: 0,
        is_sparse: true,
    };
    read_with(schema, fragment, selection, None, source, read_rows).await
}

/// Older Lance versions wrote files with more values than a narrow dictionary key addresses. Lance
/// decodes a batch of such a file only if the batch's own values fit.
fn limit_batch_row_count(schema: &TableSchema, row_count: u32) -> u32 {
    match schema.file_layout.narrow_schema {
        Some(_) => row_count.min(NARROW_BATCH_ROW_COUNT),
        None => row_count,
    }
}

#[derive(Clone, Copy)]
struct RowSelection {
    row_count: usize,
    /// The rows that are decoded at a time.
    batch_row_count: usize,
    /// Whether the caller can use fewer than `row_count` rows.
    accepts_prefix: bool,
    end_offset: u32,
    /// An uncompressed file of up to this size may be returned whole.
    max_whole_bytes: usize,
    /// Whether to read only the bytes of the rows, even if that takes more requests.
    is_sparse: bool,
}

/// The first estimate over the capacity may be for values that only lie near the rows, so it is checked with exact requests.
async fn read_with<F: Future<Output = lance_core::Result<Vec<RecordBatch>>>>(
    schema: &TableSchema,
    fragment: &Fragment,
    selection: RowSelection,
    columns: Option<&[String]>,
    source: Arc<dyn FileSource>,
    read_rows: impl Fn(FragmentReader) -> F,
) -> Result<RecordBatch> {
    loop {
        if let Some(limit) = source.get_value_limit() {
            limit.start_read(selection.row_count, selection.accepts_prefix);
        }
        let is_exact = has_exceeded_capacity(&*source);
        match read_selection(schema, fragment, selection, columns, source.clone(), &read_rows).await
        {
            Err(error)
                if error.kind == ErrorKind::LimitExceeded
                    && !is_exact
                    && has_exceeded_capacity(&*source) => {}
            result => return result,
        }
    }
}

async fn read_selection<F: Future<Output = lance_core::Result<Vec<RecordBatch>>>>(
    schema: &TableSchema,
    fragment: &Fragment,
    RowSelection { row_count, batch_row_count, end_offset, max_whole_bytes, is_sparse, .. }: RowSelection,
    columns: Option<&[String]>,
    source: Arc<dyn FileSource>,
    read_rows: impl Fn(FragmentReader) -> F,
) -> Result<RecordBatch> {
    let physical_row_count = fragment.physical_row_count;
    ensure!(
        end_offset <= physical_row_count,
        Internal,
        "offset {} is past the {physical_row_count} rows of fragment {}",
        end_offset - 1,
        fragment.id
    );
    let column_indices = find_columns(schema, columns)?;
    let output_schema = schema.get_arrow_schema().project(&column_indices);
    let output_schema = Arc::new(output_schema.or_internal("cannot project the schema")?);
    let (arrays, row_count) = if row_count == 0 || column_indices.is_empty() {
        (RecordBatch::new_empty(output_schema.clone()).columns().to_vec(), row_count)
    } else {
        let mut store = FragmentStore::new(&fragment.files, source.clone());
        store.batch_row_count = batch_row_count;
        // Twice the mean size of the rows, and a gap for each column's offsets and values.
        let row_bytes =
            fragment.get_size_bytes().div_ceil(physical_row_count.max(1).into()) as usize;
        let column_count = schema.manifest.schema.fields_pre_order().count();
        store.expected_bytes = 2 * (row_count * row_bytes + column_count * MAX_BLOCK_BYTES);
        if is_sparse {
            store.max_block_bytes = MIN_BLOCK_BYTES;
        } else if columns.is_none() {
            store = store.load_small_files().await?;
            if let Some(contents) = store.get_first_contents()
                && contents.len() <= max_whole_bytes
                && let Some(batch) = schema.decode_small_fragment(fragment, contents)
            {
                return Ok(batch);
            }
        }
        let (projection, dictionaries) =
            (project_schema(schema, &column_indices), store.dictionaries.clone());
        let read = LanceRead { schema, fragment, source, projection, batch_row_count, is_sparse };
        let result = read.read_stored_batches(store, None, &read_rows).await;
        let batches = match (result, read.source.get_value_limit(), dictionaries.get()) {
            (Err(_), Some(limit), Some(dictionaries)) if limit.has_oversized_dictionaries() => {
                Box::pin(read.read_with_oversized_dictionaries(dictionaries, limit, &read_rows))
                    .await
            }
            (result, ..) => result,
        };
        let batches = batches?.into_iter().map(convert_from_stored_types);
        let batches = batches.collect::<Result<Vec<_>>>()?;
        let first_batch = batches.first().ok_or_else(|| error!(Internal, "Lance read no rows"))?;
        let batch = concat_batches(first_batch.schema_ref(), &batches);
        let (_, arrays, row_count) = batch.or_internal("cannot join the batches")?.into_parts();
        (arrays, row_count)
    };
    let build_column = |(field, array): (&FieldRef, ArrayRef)| {
        let array = apply_nullability(array.to_data(), field.data_type()).map_or(array, make_array);
        let field = Field::clone(field).with_nullable(field.is_nullable() || array.is_nullable());
        (field.with_data_type(array.data_type().clone()), array)
    };
    let (fields, arrays): (Vec<_>, _) =
        output_schema.fields().iter().zip(arrays).map(build_column).unzip();
    let output_schema = ArrowSchema::new_with_metadata(fields, output_schema.metadata().clone());
    let options = RecordBatchOptions::new().with_row_count(Some(row_count));
    RecordBatch::try_new_with_options(output_schema.into(), arrays, &options)
        .or_internal("a data file does not match the table's schema")
}

/// One read of `projection` with Lance's reader.
struct LanceRead<'a> {
    schema: &'a TableSchema,
    fragment: &'a Fragment,
    source: Arc<dyn FileSource>,
    projection: Schema,
    batch_row_count: usize,
    is_sparse: bool,
}

impl LanceRead<'_> {
    /// The batches have Lance's types.
    async fn read_stored_batches<F: Future<Output = lance_core::Result<Vec<RecordBatch>>>>(
        &self,
        mut store: FragmentStore,
        partial_dictionaries: Option<Arc<PartialDictionaries>>,
        read_rows: &impl Fn(FragmentReader) -> F,
    ) -> Result<Vec<RecordBatch>> {
        let (projection, has_limit) = (&self.projection, self.source.get_value_limit().is_some());
        let (shared_buffers, dictionaries) =
            (store.shared_buffers.clone(), store.dictionaries.clone());
        let (zstd_buffers, is_exact) =
            (store.zstd_buffers.clone(), has_exceeded_capacity(&*self.source));
        let relocation =
            partial_dictionaries.map(|it| (store.relocate_dictionaries(it.clone()), it));
        let operation = |fragment: FileFragment| async move {
            let (scheduler, files) =
                (build_scheduler(&fragment).await?, &fragment.metadata().files);
            if has_limit {
                let field_ids = projection.field_ids();
                let lists = files
                    .iter()
                    .map(|file| list_dictionaries(&fragment, &scheduler, file, &field_ids));
                dictionaries.set(try_join_all(lists).await?).ok();
            }
            if is_exact {
                let lists = files.iter().map(|file| list_zstd_buffers(&fragment, &scheduler, file));
                zstd_buffers.set(try_join_all(lists).await?).ok();
            }
            if let Some((cache, partial_dictionaries)) = &relocation {
                let lists = dictionaries.get().map_or(&[][..], Vec::as_slice);
                for (index, file) in files.iter().enumerate() {
                    if lists.get(index).is_some_and(|list| !list.is_empty()) {
                        let stored = read_file_metadata(&fragment, &scheduler, file).await?;
                        let relocated = partial_dictionaries.relocate_metadata(index, &stored);
                        if !cache.replace_entry(stored, Arc::new(relocated)) {
                            return Err(lance_core::Error::internal("the metadata is not cached"));
                        }
                    }
                }
            } else if self.is_sparse {
                let buffers =
                    files.iter().map(|file| list_narrow_buffers(&fragment, &scheduler, file));
                shared_buffers.set(try_join_all(buffers).await?).ok();
            }
            let config = FragReadConfig::default()
                .with_ignore_deletions(true)
                .with_scan_scheduler(scheduler);
            match split_projection(&fragment, projection) {
                None => read_rows(fragment.open(projection, config).await?).await,
                Some(parts) => {
                    let readers = parts.iter().map(|(file, part)| file.open(part, config.clone()));
                    let reads = try_join_all(readers).await?.into_iter().map(read_rows);
                    Ok(vec![merge_file_batches(projection, &try_join_all(reads).await?)?])
                }
            }
        };
        store.run_operation(self.schema, self.fragment.physical_row_count, operation).await
    }

    fn create_store(&self) -> FragmentStore {
        let mut store = FragmentStore::new(&self.fragment.files, self.source.clone());
        store.batch_row_count = self.batch_row_count;
        store
    }

    /// If `dictionaries` cannot be read partially, Lance decodes them whole. So Lance alone decides
    /// whether a file is corrupt or has another layout.
    async fn read_with_oversized_dictionaries<
        F: Future<Output = lance_core::Result<Vec<RecordBatch>>>,
    >(
        &self,
        dictionaries: &[Vec<StoredDictionary>],
        limit: &ValueLimit,
        read_rows: &impl Fn(FragmentReader) -> F,
    ) -> Result<Vec<RecordBatch>> {
        match self.read_with_partial_dictionaries(dictionaries, limit, read_rows).await {
            Err(error) if error.kind == ErrorKind::Internal && !error.is_from_store => {
                limit.require_whole_dictionaries();
                self.read_stored_batches(self.create_store(), None, read_rows).await
            }
            result => result,
        }
    }

    /// As [`Self::read_stored_batches`], with only the entries of `dictionaries` that the rows use.
    async fn read_with_partial_dictionaries<
        F: Future<Output = lance_core::Result<Vec<RecordBatch>>>,
    >(
        &self,
        dictionaries: &[Vec<StoredDictionary>],
        limit: &ValueLimit,
        read_rows: &impl Fn(FragmentReader) -> F,
    ) -> Result<Vec<RecordBatch>> {
        let read_batches = |dictionaries| {
            self.read_stored_batches(self.create_store(), Some(Arc::new(dictionaries)), read_rows)
        };
        let dictionaries = PartialDictionaries::new(dictionaries);
        limit.check_buffers(dictionaries.estimate_overhead_bytes(), "the dictionaries")?;
        let markers = read_batches(dictionaries.clone()).await?;
        let files = (&*self.source, &self.fragment.files[..]);
        let mut batches =
            read_batches(dictionaries.load_entries(&markers, files, limit).await?).await?;
        // A read that is bounded in bytes may go beyond the rows whose entries were loaded.
        let mut remaining_row_count: usize = markers.iter().map(RecordBatch::num_rows).sum();
        for batch in &mut batches {
            *batch = batch.slice(0, batch.num_rows().min(remaining_row_count));
            remaining_row_count -= batch.num_rows();
        }
        batches.retain(|batch| batch.num_rows() > 0);
        Ok(batches)
    }
}

/// Not Lance's lite scheduler, which sends the reads of the columns one after another.
async fn build_scheduler(fragment: &FileFragment) -> lance_core::Result<Arc<ScanScheduler>> {
    let store = fragment.table().object_store(None).await?;
    let config = SchedulerConfig::max_bandwidth(&store);
    Ok(ScanScheduler::new(store, config))
}

fn find_columns(schema: &TableSchema, columns: Option<&[String]>) -> Result<Vec<usize>> {
    let arrow_schema = schema.get_arrow_schema();
    let Some(columns) = columns else { return Ok((0..arrow_schema.fields().len()).collect()) };
    let find_column = |name: &String| {
        arrow_schema
            .index_of(name)
            .map_err(|_| error!(ColumnNotFound, "column {name:?} does not exist"))
    };
    columns.iter().map(find_column).collect()
}

fn project_schema(schema: &TableSchema, column_indices: &[usize]) -> Schema {
    let fields = column_indices.iter().map(|&index| schema.manifest.schema.fields[index].clone());
    Schema { fields: fields.collect(), metadata: Default::default() }
}

/// The byte ranges that a scan of `columns` reads, file metadata included, each with the index of
/// its file in `fragment.files`. The ranges of a file are sorted and disjoint.
pub async fn get_column_ranges(
    schema: &TableSchema,
    fragment: &Fragment,
    columns: Option<&[String]>,
    source: Arc<dyn FileSource>,
) -> Result<Vec<(usize, Range<u64>)>> {
    if columns.is_none() {
        return Ok(fragment.files.iter().map(|file| 0..file.size_bytes).enumerate().collect());
    }
    let field_ids = project_schema(schema, &find_columns(schema, columns)?).field_ids();
    let list_ranges = |fragment: FileFragment| async move {
        let files = fragment.metadata().files.iter();
        try_join_all(files.map(|file| list_file_ranges(&fragment, file, &field_ids))).await
    };
    let store = FragmentStore::new(&fragment.files, source);
    let file_ranges = store.run_operation(schema, fragment.physical_row_count, list_ranges).await?;
    let mut merged_ranges: Vec<(usize, Range<u64>)> = Vec::new();
    for (file_index, mut ranges) in file_ranges.into_iter().enumerate() {
        ranges.sort_unstable_by_key(|range| range.start);
        for range in ranges.into_iter().filter(|range| !range.is_empty()) {
            match merged_ranges.last_mut() {
                Some((index, last))
                    if *index == file_index && range.start <= last.end + MAX_PADDING_BYTES =>
                {
                    last.end = last.end.max(range.end);
                }
                _ => merged_ranges.push((file_index, range)),
            }
        }
    }
    Ok(merged_ranges)
}

/// Lance aligns buffers to this many bytes.
const MAX_PADDING_BYTES: u64 = 64;

async fn list_file_ranges(
    fragment: &FileFragment,
    file: &LanceDataFile,
    field_ids: &[i32],
) -> lance_core::Result<Vec<Range<u64>>> {
    let size = file.file_size_bytes.get().map_or(0, u64::from);
    if !file.fields.iter().any(|id| field_ids.contains(id)) {
        return Ok(Vec::new());
    }
    // The legacy format interleaves the columns of each row group.
    if file.file_version()? == ConcreteFileVersion::V1 {
        return Ok(std::iter::once(0..size).collect());
    }
    let metadata = read_file_metadata(fragment, &build_scheduler(fragment).await?, file).await?;
    let ranges = (file.fields.iter().zip(file.column_indices.iter()))
        .filter(|(id, _)| field_ids.contains(id))
        .filter_map(|(_, &index)| metadata.column_infos.get(usize::try_from(index).ok()?))
        .flat_map(|column| iter_column_buffers(column, size));
    Ok(ranges.chain(std::iter::once(metadata.num_data_bytes..size)).collect())
}

/// The dictionaries of `file` that a read of `field_ids` must check.
async fn list_dictionaries(
    fragment: &FileFragment,
    scheduler: &Arc<ScanScheduler>,
    file: &LanceDataFile,
    field_ids: &[i32],
) -> lance_core::Result<Vec<StoredDictionary>> {
    if file.file_size_bytes.get().map_or(0, u64::from) < MIN_CHECKED_FILE_BYTES
        || !file.fields.iter().any(|id| field_ids.contains(id))
        || file.file_version()? == ConcreteFileVersion::V1
    {
        return Ok(Vec::new());
    }
    let metadata = read_file_metadata(fragment, scheduler, file).await?;
    let pages = metadata.column_infos.iter().flat_map(|column| column.page_infos.iter());
    Ok(pages.filter_map(StoredDictionary::from_page).collect())
}

async fn list_zstd_buffers(
    fragment: &FileFragment,
    scheduler: &Arc<ScanScheduler>,
    file: &LanceDataFile,
) -> lance_core::Result<Vec<Range<u64>>> {
    if file.file_version()? == ConcreteFileVersion::V1 {
        return Ok(Vec::new());
    }
    let metadata = read_file_metadata(fragment, scheduler, file).await?;
    let pages = metadata.column_infos.iter().flat_map(|column| column.page_infos.iter());
    Ok(pages.filter_map(find_value_buffer).collect())
}

/// The buffers of the smallest columns of `file`.
async fn list_narrow_buffers(
    fragment: &FileFragment,
    scheduler: &Arc<ScanScheduler>,
    file: &LanceDataFile,
) -> lance_core::Result<Vec<Range<u64>>> {
    if file.file_version()? == ConcreteFileVersion::V1 {
        return Ok(Vec::new());
    }
    let size = file.file_size_bytes.get().map_or(0, u64::from);
    let metadata = read_file_metadata(fragment, scheduler, file).await?;
    let measure_column = |column: &ColumnInfo| {
        let buffers = iter_column_buffers(column, size);
        buffers
            .fold(0, |sum: u64, buffer| sum.saturating_add(buffer.end.saturating_sub(buffer.start)))
    };
    let mut columns: Vec<_> =
        metadata.column_infos.iter().map(|it| (measure_column(it), it)).collect();
    columns.sort_by_key(|(size_bytes, _)| *size_bytes);
    let narrow_columns = columns.into_iter().scan(
        size / NARROW_COLUMNS_DIVISOR,
        |remaining_bytes, (size_bytes, column)| {
            *remaining_bytes = remaining_bytes.checked_sub(size_bytes)?;
            Some(column)
        },
    );
    Ok(narrow_columns.flat_map(|column| iter_column_buffers(column, size)).collect())
}

async fn read_file_metadata(
    fragment: &FileFragment,
    scheduler: &Arc<ScanScheduler>,
    file: &LanceDataFile,
) -> lance_core::Result<Arc<CachedFileMetadata>> {
    let path = fragment.table().data_dir().join(file.path.as_str());
    fragment.get_file_metadata(&scheduler.open_file(&path, &file.file_size_bytes).await?).await
}

fn iter_column_buffers(column: &ColumnInfo, file_size: u64) -> impl Iterator<Item = Range<u64>> {
    let page_buffers =
        column.page_infos.iter().flat_map(|page| page.buffer_offsets_and_sizes.iter());
    (page_buffers.chain(column.buffer_offsets_and_sizes.iter()))
        .map(move |&(offset, length)| offset..offset.saturating_add(length).min(file_size))
}
