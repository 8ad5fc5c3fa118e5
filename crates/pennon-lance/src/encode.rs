//! Record batches to Lance data files.

use std::{
    borrow::Cow,
    io,
    panic::AssertUnwindSafe,
    pin::Pin,
    sync::{Arc, OnceLock},
    task::{Context as TaskContext, Poll},
};

use arrow::{
    array::RecordBatch,
    datatypes::{DataType, SchemaRef},
};
use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use lance_arrow::RecordBatchExt;
use lance_core::datatypes::{Field, Schema};
use lance_encoding::{
    constants::{COMPRESSION_META_KEY, PACKED_STRUCT_META_KEY, PCODEC_COMPRESSION},
    encodings::physical::block::CompressionScheme,
};
use lance_file::{
    version::ConcreteFileVersion,
    versions::{create_writer, data_file_columns},
    writer::{FileWriter, FileWriterOptions},
};
use lance_io::{object_writer::WriteResult, traits::Writer};
use lance_table::format::{Manifest, pb};
use parking_lot::Mutex;
use pennon_core::{Fragment, Result, TableDefinition, ensure, error};
use prost::Message;
use tokio::io::AsyncWrite;

use crate::{
    TableSchema,
    error::Context,
    lineage::SpilledLineage,
    small_decode::decode_small_file,
    small_file::{encode_small_file, measure_batch},
    small_footer::FooterWriter,
    storable_fields::{OmittableField, check_storable_field, list_omittable_fields, remove_fields},
    stored_types::{convert_to_stored_types, encode_json_columns, find_narrow_schema},
};

/// The decoded values that Lance holds before it encodes pages: for all columns, and its default for one.
const MAX_BUFFERED_BYTES: u64 = 40 << 20;
const MAX_COLUMN_BUFFER_BYTES: u64 = 8 << 20;
const OPTION_PREFIX: &str = "lance-encoding:";

/// What all the files that Pennon writes for one schema have in common.
#[derive(Debug)]
pub(crate) struct FileLayout {
    version: ConcreteFileVersion,
    /// The table's schema with Pennon's encoding options.
    schema: Arc<Schema>,
    pub lance_metadata: Bytes,
    pub narrow_schema: Option<SchemaRef>,
    pub omittable_fields: Vec<OmittableField>,
    /// The fields that are written, if the files omit some.
    projection: Option<SchemaRef>,
    /// Whether the user chose encoding options. Lance checks them only when it encodes rows, so
    /// every file then goes through its writer, as the files of a compaction do.
    has_encoding_options: bool,
    /// Built for the first small file.
    footer: OnceLock<Option<FooterWriter>>,
}

impl FileLayout {
    pub fn new(manifest: &Manifest) -> Self {
        let mut schema = manifest.schema.clone();
        let has_encoding_options = (schema.fields_pre_order())
            .any(|field| field.metadata.keys().any(|key| key.starts_with(OPTION_PREFIX)));
        schema.fields.iter_mut().for_each(disable_text_compression);
        Self {
            narrow_schema: find_narrow_schema((&manifest.schema).into()),
            has_encoding_options,
            ..Self::from_schema(manifest.data_storage_format.lance_file_format(), schema)
        }
    }

    /// The layout of files that store the same batches with `schema`.
    fn with_schema(&self, schema: Schema) -> Self {
        Self {
            narrow_schema: self.narrow_schema.clone(),
            projection: self.projection.clone(),
            has_encoding_options: self.has_encoding_options,
            ..Self::from_schema(self.version, schema)
        }
    }

    /// `None` if every file goes through Lance's writer.
    fn get_small_footer(&self) -> Option<&FooterWriter> {
        if self.has_encoding_options {
            return None;
        }
        self.footer.get_or_init(|| FooterWriter::new(self.version, &self.schema)).as_ref()
    }

    fn from_schema(version: ConcreteFileVersion, schema: Schema) -> Self {
        let (fields, column_indices) = data_file_columns(version, &schema);
        let (file_major_version, file_minor_version) = version.to_data_file_numbers();
        let file = pb::DataFile {
            fields,
            column_indices,
            file_major_version,
            file_minor_version,
            ..Default::default()
        };
        Self {
            version,
            omittable_fields: list_omittable_fields(&schema.fields, &[], version),
            projection: None,
            schema: Arc::new(schema),
            lance_metadata: file.encode_to_vec().into(),
            narrow_schema: None,
            has_encoding_options: false,
            footer: OnceLock::new(),
        }
    }
}

impl TableSchema {
    /// All rows of `fragment`, if `contents` is its only file and Pennon's encoder of small files
    /// wrote that for this schema.
    pub(crate) fn decode_small_fragment(
        &self,
        fragment: &Fragment,
        contents: &[u8],
    ) -> Option<RecordBatch> {
        let (layout, row_count) = (&self.file_layout, fragment.physical_row_count as usize);
        if !matches!(&fragment.files[..], [file] if file.lance_metadata == layout.lance_metadata) {
            return None;
        }
        let footer = layout.get_small_footer()?;
        decode_small_file(&layout.schema, footer, self.get_arrow_schema(), contents, row_count)
    }

    /// A schema for encoding the same batches to files without the fields `field_ids`.
    pub fn omit_fields(&self, field_ids: &[i32]) -> Cow<'_, Self> {
        let mut schema = Cow::Borrowed(self);
        if !field_ids.is_empty() {
            let mut file_schema = Schema::clone(&self.file_layout.schema);
            remove_fields(&mut file_schema.fields, field_ids);
            let projection = Some(SchemaRef::new((&file_schema).into()));
            let layout = FileLayout { projection, ..self.file_layout.with_schema(file_schema) };
            schema.to_mut().file_layout = layout.into();
        }
        schema
    }

    /// A schema for encoding the same batches without the user's encoding options, if it has any.
    pub fn remove_encoding_options(&self) -> Option<Self> {
        fn remove_options(field: &mut Field) {
            field.children.iter_mut().for_each(remove_options);
            (field.metadata)
                .retain(|key, _| !key.starts_with(OPTION_PREFIX) || key == PACKED_STRUCT_META_KEY);
        }
        self.file_layout.has_encoding_options.then(|| {
            let (mut schema, mut file_schema) =
                (self.clone(), Schema::clone(&self.file_layout.schema));
            file_schema.fields.iter_mut().for_each(remove_options);
            schema.file_layout = self.file_layout.with_schema(file_schema).into();
            schema
        })
    }

    /// Whether the table's files are in the legacy format, which Pennon reads but does not write.
    pub fn has_legacy_format(&self) -> bool {
        self.file_layout.version == ConcreteFileVersion::V1
    }
}

/// Lance checks the name of a compression only for a page whose values differ.
pub(crate) fn check_compression(field: &Field) -> Result<()> {
    match field.metadata.get(COMPRESSION_META_KEY).filter(|name| *name != PCODEC_COMPRESSION) {
        Some(name) => (name.parse::<CompressionScheme>().map(drop))
            .or_invalid(&format!("cannot compress the field {:?}", field.name)),
        None => Ok(()),
    }
}

/// By default Lance trains an FSST table for every page of text, which costs more CPU than all
/// other encoding (journal/file-encoding.md). A compression that the user chose is kept.
fn disable_text_compression(field: &mut Field) {
    field.children.iter_mut().for_each(disable_text_compression);
    use DataType::*;
    if matches!(field.data_type(), Utf8 | LargeUtf8 | Binary | LargeBinary) {
        field.metadata.entry(COMPRESSION_META_KEY.into()).or_insert_with(|| "none".into());
    }
}

/// Encodes one data file in memory. Returns its bytes and its `DataFile::lance_metadata`.
pub async fn encode_file(schema: &TableSchema, batches: &[RecordBatch]) -> Result<(Bytes, Bytes)> {
    let layout = &schema.file_layout;
    if let [batch] = batches
        && let Some(footer) = layout.get_small_footer()
        && let Some(file) = encode_small_file(&layout.schema, footer, &encode_json_columns(batch)?)?
    {
        return Ok((file, layout.lance_metadata.clone()));
    }
    let mut encoder = FileEncoder::new(schema)?;
    let size_bytes = batches.iter().filter_map(measure_batch).sum::<usize>();
    encoder.output.0.lock().reserve(size_bytes + size_bytes / 16);
    for batch in batches {
        encoder.encode_batch(batch).await?;
    }
    encoder.finish_file().await?;
    Ok((encoder.output.take_bytes(), encoder.layout.lance_metadata.clone()))
}

/// Encodes one data file in bounded memory. The file is the concatenation of the returned chunks.
pub struct FileEncoder {
    writer: FileWriter,
    layout: Arc<FileLayout>,
    output: SharedBuffer,
    spilled_lineage: Option<SpilledLineage>,
}

impl FileEncoder {
    pub fn new(schema: &TableSchema) -> Result<Self> {
        Self::from_layout(schema.file_layout.clone(), None)
    }

    /// An encoder for the one file of `fragment`, whose lineage is already known. A long lineage
    /// goes into the file instead of into manifests, and `fragment.lance_metadata` then says so.
    pub fn for_fragment(
        schema: &TableSchema,
        definition: &TableDefinition,
        fragment: &mut Fragment,
    ) -> Result<Self> {
        let Some(lineage) = SpilledLineage::spill_if_long(definition, fragment)? else {
            return Self::new(schema);
        };
        let mut file_schema = Schema::clone(&schema.file_layout.schema);
        file_schema.fields.extend(SpilledLineage::build_fields()?);
        Self::from_layout(Arc::new(schema.file_layout.with_schema(file_schema)), Some(lineage))
    }

    fn from_layout(
        layout: Arc<FileLayout>,
        spilled_lineage: Option<SpilledLineage>,
    ) -> Result<Self> {
        ensure!(
            layout.version != ConcreteFileVersion::V1,
            Unsupported,
            "Pennon does not write the legacy Lance file format: write with a Lance client, or overwrite the table with data_storage_version=\"stable\""
        );
        layout.schema.fields.iter().try_for_each(|it| check_storable_field(it, layout.version))?;
        let output = SharedBuffer::default();
        let sink = Box::new(FileSink { output: output.clone(), size_bytes: 0 });
        let leaf_count = layout.schema.fields_pre_order().filter(|field| field.is_leaf()).count();
        let data_cache_bytes =
            Some(MAX_BUFFERED_BYTES.min(leaf_count as u64 * MAX_COLUMN_BUFFER_BYTES));
        // The input arrays are immutable, so Lance need not copy the ones that it buffers.
        let options = FileWriterOptions {
            keep_original_array: Some(true),
            data_cache_bytes,
            ..Default::default()
        };
        let writer = create_writer(layout.version, sink, Schema::clone(&layout.schema), options)
            .or_invalid("Lance cannot store the schema")?;
        Ok(Self { writer, layout, output, spilled_lineage })
    }

    /// Returns the chunks that are complete, possibly none.
    pub async fn write_batch(&mut self, batch: &RecordBatch) -> Result<Vec<Bytes>> {
        self.encode_batch(batch).await?;
        let chunk = self.output.take_bytes();
        Ok(if chunk.is_empty() { Vec::new() } else { vec![chunk] })
    }

    /// Returns the remaining chunks and the file's `DataFile::lance_metadata`.
    pub async fn finish(mut self) -> Result<(Vec<Bytes>, Bytes)> {
        self.finish_file().await?;
        Ok((vec![self.output.take_bytes()], self.layout.lance_metadata.clone()))
    }

    async fn encode_batch(&mut self, batch: &RecordBatch) -> Result<()> {
        let mut batch = convert_to_stored_types(batch, self.layout.narrow_schema.as_ref())?;
        if let Some(projection) = &self.layout.projection {
            batch = batch.project_by_schema(projection).or_internal("cannot omit null fields")?;
        }
        if let Some(lineage) = &mut self.spilled_lineage {
            batch = lineage.append_columns(&batch)?;
        }
        run_writer(self.writer.write_batch(&batch)).await
    }

    async fn finish_file(&mut self) -> Result<()> {
        run_writer(self.writer.finish()).await.map(drop)
    }
}

/// Lance's encoders assert on some values that they cannot store.
async fn run_writer<T>(write: impl Future<Output = lance_core::Result<T>>) -> Result<T> {
    match AssertUnwindSafe(write).catch_unwind().await {
        Ok(result) => result.or_invalid("cannot encode the rows"),
        Err(_) => Err(error!(InvalidInput, "cannot encode the rows: Lance's encoder failed")),
    }
}

/// The bytes that the Lance writer has written and the caller has not yet taken.
#[derive(Clone, Default)]
struct SharedBuffer(Arc<Mutex<Vec<u8>>>);

impl SharedBuffer {
    fn take_bytes(&self) -> Bytes {
        std::mem::take(&mut *self.0.lock()).into()
    }
}

struct FileSink {
    output: SharedBuffer,
    size_bytes: usize,
}

impl AsyncWrite for FileSink {
    fn poll_write(
        mut self: Pin<&mut Self>,
        _: &mut TaskContext<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let mut output = self.output.0.lock();
        if output.capacity() - output.len() < bytes.len() {
            // Leaves room for the small buffers that follow a large one, so that it is not moved.
            output.reserve(bytes.len() + bytes.len() / 2 + 4096);
        }
        output.extend_from_slice(bytes);
        drop(output);
        self.size_bytes += bytes.len();
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut TaskContext<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut TaskContext<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

#[async_trait]
impl Writer for FileSink {
    async fn tell(&mut self) -> lance_core::Result<usize> {
        Ok(self.size_bytes)
    }

    async fn shutdown(&mut self) -> lance_core::Result<WriteResult> {
        Ok(WriteResult { size: self.size_bytes, e_tag: None })
    }
}
