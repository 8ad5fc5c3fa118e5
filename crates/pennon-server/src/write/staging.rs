//! Turns rows into uploaded Lance files whose row pages are in the cache.

use std::{pin::pin, sync::Arc};

use arrow::{array::RecordBatch, compute::concat_batches, datatypes::Schema};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use pennon_core::{
    DataFile, FileLocation, KeyList, NewFragment, Result, TableInfo, ensure, error, layout,
};
use pennon_lance::{KeySequenceCheck, TableSchema};
use pennon_rows::{EncodedRows, conform_batch, encode_keys, measure_rows};
use pennon_store::{Priority, SharedUploader};
use pennon_transport::{decode_message, encode_message};

use super::{
    Writer,
    given_rows::select_key,
    input::{Input, RowReader, Segment, Spool},
    invalid_rows::convert_rows,
    keys::{KeyListSize, check_distinct_keys},
    memory::{WorkingMemory, run_step},
};
use crate::{
    pages::{RowFill, Schemas, StoredFile},
    runtime::{InStage, Stage},
};

const MAX_FILE_ROW_COUNT: usize = 1 << 20;
/// Rows are converted in slices of this fraction of a file, as a divisor.
const SLICE_DIVISOR: usize = 8;
pub const MAX_SLICE_ROW_COUNT: usize = MAX_FILE_ROW_COUNT / SLICE_DIVISOR;
/// The rows of a file are held converted, concatenated, as row pages and as the file.
const ROW_COPY_COUNT: usize = 4;
/// The segments of one write that are staged at a time.
pub const SEGMENT_CONCURRENCY: usize = 8;
/// The rows of one file are split into at most this many, where the format has no null structs.
const MAX_SPLIT_FILE_COUNT: usize = 1024;
const SPLIT_FILE_CONCURRENCY: usize = 64;
/// Smaller batches are joined, because each array takes some hundred bytes beside its values.
const MIN_BYTES_PER_COLUMN: usize = 4096;
/// More rows than this are encoded on the background threads.
pub const MAX_INLINE_BYTES: usize = 256 << 10;

/// Uploaded rows, and their keys in the same order.
#[derive(Default)]
pub struct StagedRows {
    pub fragments: Vec<NewFragment>,
    pub keys: KeyList,
    pub key_size: KeyListSize,
}

/// Writes the files of one commit.
#[derive(Clone, Copy)]
pub struct FileStager<'a> {
    pub writer: &'a Arc<Writer>,
    pub info: &'a TableInfo,
    pub schemas: &'a Arc<Schemas>,
    /// Whether the last file may be in a shared object. The commit must then follow the first
    /// segment, because the catalog refuses a shared object that is minutes old.
    pub may_share_object: bool,
    /// Whether all rows are new. Many new rows are a bulk load, which nobody may read soon.
    pub is_append: bool,
}

impl<'a> FileStager<'a> {
    pub fn get_slice_bytes(&self) -> usize {
        self.writer.max_file_bytes / SLICE_DIVISOR
    }

    /// What staging `segment` needs unless its rows expand.
    pub fn estimate_memory_bytes(&self, segment: &Segment) -> usize {
        let row_bytes = segment.get_size_bytes().min(self.writer.max_file_bytes);
        segment.get_load_bytes() + (ROW_COPY_COUNT + 1) * row_bytes
    }

    pub fn start_files(self) -> FileBuilder<'a> {
        let (batches, size_bytes, row_count, staged) = Default::default();
        FileBuilder { stager: self, batches, size_bytes, row_count, staged }
    }

    /// The distinct primary keys of `segments`. It converts no other column.
    pub async fn read_keys(
        &self,
        segments: &[Segment],
        memory: &mut WorkingMemory,
    ) -> Result<KeyList> {
        let key_field = self.schemas.lance.get_primary_key_field().cloned();
        let schema = Schema::new(Vec::from_iter(key_field));
        let (mut keys, mut key_size) = (KeyList::default(), KeyListSize::default());
        for segment in segments {
            let mut reader = RowReader::open(segment, memory).await?;
            while let Some(rows) =
                reader.peek_rows(&schema, self.get_slice_bytes(), MAX_SLICE_ROW_COUNT, memory)?
            {
                reader.skip_rows(rows.num_rows());
                memory.require_rows(ROW_COPY_COUNT * measure_rows(&rows, &schema))?;
                let key_column = select_key(&rows, schema.field(0).name())?;
                let new_keys = encode_keys(conform_batch(&key_column, &schema)?.column(0))?;
                let new_keys = self.schemas.lance.normalize_keys(&new_keys)?.unwrap_or(new_keys);
                key_size.add(KeyListSize::measure(&new_keys))?;
                memory.require_keys(key_size.estimate_list_bytes())?;
                keys.append_keys(&new_keys);
            }
        }
        check_distinct_keys(&keys).map(|()| keys)
    }

    /// Converts whole rows, in which an omitted column is null, and uploads all files but the last.
    pub async fn convert_segment(
        self,
        segment: &Segment,
        memory: &mut WorkingMemory,
    ) -> Result<FileBuilder<'a>> {
        let (schema, slice_bytes) = (self.schemas.lance.get_arrow_schema(), self.get_slice_bytes());
        let (mut reader, mut files) = (RowReader::open(segment, memory).await?, self.start_files());
        // Only the first segment's offset in the input is known.
        let mut row_index = self.may_share_object.then_some(0);
        while let Some(rows) = reader.peek_rows(schema, slice_bytes, MAX_SLICE_ROW_COUNT, memory)? {
            reader.skip_rows(rows.num_rows());
            files.make_room(measure_rows(&rows, schema), rows.num_rows(), memory).await?;
            memory.require_json_tree(&rows, schema)?;
            let conform = |rows: &RecordBatch| self.schemas.lance.conform_batch(rows);
            files.push_rows(convert_rows(self.schemas, &rows, row_index, conform)?)?;
            row_index = row_index.map(|index| index + rows.num_rows());
            memory.require_keys(files.get_key_size().estimate_list_bytes())?;
        }
        // A repeated key is refused before the upload, unless the rows fill several files.
        check_distinct_keys(&files.staged.keys)?;
        Ok(files)
    }

    /// Stages the segments of `input` as they arrive, and returns the memory for their commit too.
    /// Until the last, their keys are spooled, so that a stalled client holds no memory.
    pub async fn stage_input(
        self,
        input: &mut Input,
        replaces_rows: bool,
    ) -> Result<(StagedRows, WorkingMemory)> {
        let (mut staged, mut key_spools) = (StagedRows::default(), Vec::new());
        let message_bytes = input.get_only_segment().map_or(0, Segment::get_message_bytes);
        let segments = input.take_segments().map_ok(|segment| self.stage_and_spool_keys(segment));
        let mut segments = pin!(segments.try_buffered(SEGMENT_CONCURRENCY));
        while let Some((fragments, key_size, key_spool)) = segments.try_next().await? {
            staged.key_size.add(key_size)?;
            staged.fragments.extend(fragments);
            key_spools.extend(key_spool);
        }
        // The input is gone, so the commit cannot restart, and reserves for replacing every row.
        let replaced_row_count = if replaces_rows { staged.key_size.key_count } else { 0 };
        let commit_bytes = staged.key_size.estimate_commit_bytes(replaced_row_count);
        let mut memory =
            self.writer.create_memory(commit_bytes).with_message(message_bytes).with_long_timeout();
        memory.acquire().await?;
        memory.require_commit(staged.key_size.estimate_commit_bytes(0))?;
        staged.keys = KeyList::with_capacity(staged.key_size.key_count);
        for spool in key_spools {
            staged.keys.append_keys(&decode_message(&spool.read_all().await?)?);
        }
        check_distinct_keys(&staged.keys)?;
        Ok((staged, memory))
    }

    async fn stage_and_spool_keys(
        self,
        segment: Segment,
    ) -> Result<(Vec<NewFragment>, KeyListSize, Option<Spool>)> {
        let memory = self.writer.create_memory(self.estimate_memory_bytes(&segment));
        let mut memory = memory.with_message(segment.get_message_bytes()).with_long_timeout();
        let staged = run_step!(memory, async {
            self.convert_segment(&segment, &mut memory).await?.finish_segment(&mut memory).await
        })?;
        let mut key_spool = (!staged.keys.is_empty()).then(|| self.writer.spools.create_spool());
        if let Some(spool) = &mut key_spool {
            spool.append(encode_message(&staged.keys)?.into_bytes()).await?;
        }
        Ok((staged.fragments, staged.key_size, key_spool))
    }

    async fn upload_file(self, encoded: EncodedFile, may_share: bool) -> Result<NewFragment> {
        let Self { writer, info, schemas, .. } = self;
        let EncodedFile { data, lance_metadata, rows } = encoded;
        let row_count = rows.get_row_count() as u32;
        metrics::counter!("pennon_written_file_bytes_total").increment(data.len() as u64);
        let mut file = DataFile {
            id: writer.cluster.create_file_id(),
            location: FileLocation::Standalone,
            size_bytes: data.len() as u64,
            lance_metadata,
        };
        let upload = async {
            let _upload_guard = writer.admission.record_upload(info.id);
            if may_share && data.len() <= SharedUploader::MAX_FILE_BYTES {
                let owner = pennon_store::FileOwner::from_location(&info.location);
                let (object_id, offset) =
                    writer.shared_uploader.upload(owner, data.clone()).await?;
                return Ok(FileLocation::Shared { object_id, offset });
            }
            let key = layout::get_standalone_object_key(&info.location, file.id);
            writer.store.put(&key, data.clone(), Priority::Demand).await?;
            Ok::<_, pennon_core::Error>(FileLocation::Standalone)
        };
        // The keys of row pages do not depend on the file's location.
        let (layout_hash, files) = (schemas.lance.get_layout_hash(), std::slice::from_ref(&file));
        let fill = RowFill::new(info.id, layout_hash, files, rows);
        file.location = writer
            .pages
            .fill_row_pages(fill, self.is_append, upload)
            .in_stage(Stage::Upload)
            .await?;
        if writer.tables.read_table(info.id, |table| table.has_gateway_readers()) == Some(true) {
            let stored_file = StoredFile::for_data_file(info, &file);
            writer
                .pages
                .fill_stored_file(&stored_file, data, pennon_cache::Admission::Normal)
                .await;
        }
        Ok(NewFragment { files: vec![file], row_count })
    }
}

struct EncodedFile {
    data: Bytes,
    lance_metadata: Bytes,
    rows: EncodedRows,
}

/// Collects converted rows, and uploads a file whenever they fill one.
pub struct FileBuilder<'a> {
    stager: FileStager<'a>,
    batches: Vec<RecordBatch>,
    size_bytes: usize,
    row_count: usize,
    staged: StagedRows,
}

impl FileBuilder<'_> {
    pub fn get_stager(&self) -> &FileStager<'_> {
        &self.stager
    }

    pub fn get_key_size(&self) -> KeyListSize {
        self.staged.key_size
    }

    /// Requires the memory for the collected rows and `size_bytes` more.
    pub fn require_room(&self, size_bytes: usize, memory: &mut WorkingMemory) -> Result<()> {
        memory.require_rows(ROW_COPY_COUNT * (self.size_bytes + size_bytes))
    }

    /// Call it before converting the rows for [`Self::push_rows`], with their converted size.
    pub async fn make_room(
        &mut self,
        size_bytes: usize,
        row_count: usize,
        memory: &mut WorkingMemory,
    ) -> Result<()> {
        if self.size_bytes + size_bytes > self.stager.writer.max_file_bytes
            || self.row_count + row_count > MAX_FILE_ROW_COUNT
        {
            self.upload_rows(false).await?;
        }
        self.size_bytes += size_bytes;
        self.row_count += row_count;
        self.require_room(0, memory)
    }

    /// `batch` has the table's schema.
    pub fn push_rows(&mut self, mut batch: RecordBatch) -> Result<()> {
        if let Some(key_index) = self.stager.schemas.lance.get_primary_key_index() {
            let keys = encode_keys(batch.column(key_index))?;
            self.staged.key_size.add(KeyListSize::measure(&keys))?;
            self.staged.keys.append_keys(&keys);
        }
        // Joining only batches of similar lengths copies each row a logarithmic number of times.
        while let Some(previous) = self.batches.pop_if(|previous| {
            previous.num_rows() <= 2 * batch.num_rows()
                && measure_rows(previous, previous.schema_ref())
                    < MIN_BYTES_PER_COLUMN * previous.num_columns()
        }) {
            batch = join_batches(self.stager.schemas, &[previous, batch])?;
        }
        self.batches.extend((batch.num_rows() > 0).then_some(batch));
        Ok(())
    }

    pub fn get_keys(&self) -> &KeyList {
        &self.staged.keys
    }

    pub fn has_uploaded_file(&self) -> bool {
        !self.staged.fragments.is_empty()
    }

    /// As [`Self::finish`], where `fragment` already has the collected rows.
    pub fn reuse_fragment(mut self, fragment: NewFragment) -> StagedRows {
        metrics::counter!("pennon_reused_uploads_total").increment(1);
        self.staged.fragments.push(fragment);
        self.staged
    }

    /// As [`Self::finish`]. Afterwards `memory` holds only what the commit needs, or less.
    pub async fn finish_segment(mut self, memory: &mut WorkingMemory) -> Result<StagedRows> {
        let (stager, key_size) = (self.stager, self.get_key_size());
        let commit_bytes = key_size.estimate_commit_bytes(key_size.key_count);
        let files = self.encode_files().await?;
        let file_bytes: usize = files.iter().map(|it| it.data.len() + it.rows.data.len()).sum();
        memory.shrink_to(file_bytes + commit_bytes);
        self.upload_files(files, stager.may_share_object).await?;
        memory.shrink_to(commit_bytes);
        Ok(self.staged)
    }

    pub async fn finish(mut self) -> Result<StagedRows> {
        self.upload_rows(self.stager.may_share_object).await.map(|()| self.staged)
    }

    async fn upload_rows(&mut self, may_share: bool) -> Result<()> {
        let files = self.encode_files().await?;
        self.upload_files(files, may_share).await
    }

    async fn upload_files(&mut self, files: Vec<EncodedFile>, may_share: bool) -> Result<()> {
        let stager = self.stager;
        let upload_file = move |file| stager.upload_file(file, may_share);
        match <[_; 1]>::try_from(files) {
            Ok([file]) => self.staged.fragments.push(upload_file(file).await?),
            Err(files) => {
                let uploads = stream::iter(files).map(upload_file).buffered(SPLIT_FILE_CONCURRENCY);
                self.staged.fragments.extend(uploads.try_collect::<Vec<_>>().boxed().await?);
            }
        }
        Ok(())
    }

    /// Takes the collected rows, if there are any.
    async fn encode_files(&mut self) -> Result<Vec<EncodedFile>> {
        let is_inline = self.size_bytes <= MAX_INLINE_BYTES;
        (self.size_bytes, self.row_count) = (0, 0);
        if self.batches.is_empty() {
            return Ok(Vec::new());
        }
        let encode = encode_batches(self.stager.schemas.clone(), std::mem::take(&mut self.batches));
        let background = &self.stager.writer.runtime.background;
        if is_inline { encode.await } else { background.run(encode).await }
    }
}

fn join_batches(schemas: &Schemas, batches: &[RecordBatch]) -> Result<RecordBatch> {
    let schema = schemas.lance.get_arrow_schema();
    match batches {
        [batch] if Arc::ptr_eq(batch.schema_ref(), schema) => Ok(batch.clone()),
        _ => concat_batches(schema, batches)
            .map_err(|cause| error!(InvalidInput, "cannot concatenate the input batches: {cause}")),
    }
}

async fn encode_batches(
    schemas: Arc<Schemas>,
    batches: Vec<RecordBatch>,
) -> Result<Vec<EncodedFile>> {
    let batch = join_batches(&schemas, &batches)?;
    drop(batches);
    let Some(runs) = schemas.lance.split_by_omitted_fields(&batch) else {
        return Ok(vec![encode_batch(&schemas, &schemas.lance, batch).await?]);
    };
    // The rows keep their order, which is that of the ids in the commit's result.
    let runs: Vec<_> = runs.take(MAX_SPLIT_FILE_COUNT + 1).collect();
    ensure!(
        runs.len() <= MAX_SPLIT_FILE_COUNT,
        LimitExceeded,
        "rows with and without null structs alternate more than {MAX_SPLIT_FILE_COUNT} times, and file format 2.0 needs a file for each run; group such rows, or write fewer at a time"
    );
    let mut files = Vec::new();
    for (offsets, field_ids) in runs {
        let rows = batch.slice(offsets.start, offsets.len());
        files.push(encode_batch(&schemas, &schemas.lance.omit_fields(&field_ids), rows).await?);
    }
    Ok(files)
}

async fn encode_batch(
    schemas: &Schemas,
    file_schema: &TableSchema,
    batch: RecordBatch,
) -> Result<EncodedFile> {
    let rows = schemas.codec.encode_batch(&batch)?;
    let mut sequence = KeySequenceCheck::new(0.., batch.num_rows() as u32);
    sequence.add_rows(&schemas.lance, &batch);
    let (data, lance_metadata) = pennon_lance::encode_file(file_schema, &[batch]).await?;
    let lance_metadata = sequence.mark_file(&schemas.lance, lance_metadata, 1);
    Ok(EncodedFile { data, lance_metadata, rows })
}
