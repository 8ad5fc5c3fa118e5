//! Lance manifests to and from deltas, and Lance file I/O. This is the only crate that imports
//! Lance, and its API has no Lance type except the Namespace REST models.
#![allow(unused_variables)]

mod names;

use std::{ops::Range, sync::Arc};

use arrow::{
    array::RecordBatch,
    datatypes::{Schema, SchemaRef},
};
use async_trait::async_trait;
use bytes::Bytes;
pub use lance_namespace::{
    ErrorCode as NamespaceErrorCode, models as namespace_models, schema::arrow_schema_to_json,
};
pub use names::*;
use pennon_core::*;

/// The definition of a new table, with stable row ids. Without `primary_key`, a key that the
/// schema's field metadata declares is used.
pub fn build_definition(schema: &Schema, primary_key: Option<&str>) -> Result<TableDefinition> {
    todo!()
}

/// A parsed [`TableDefinition`].
#[derive(Clone, Debug)]
pub struct TableSchema {}

impl TableSchema {
    pub fn new(definition: &TableDefinition) -> Result<Self> {
        todo!()
    }
    pub fn get_arrow_schema(&self) -> &SchemaRef {
        todo!()
    }
    /// The index of the primary key among the top-level columns.
    pub fn get_primary_key_index(&self) -> Option<usize> {
        todo!()
    }
}

/// Encodes one data file in memory. Returns its bytes and its [`DataFile::lance_metadata`].
pub async fn encode_file(schema: &TableSchema, batches: &[RecordBatch]) -> Result<(Bytes, Bytes)> {
    todo!()
}

/// Encodes one data file in bounded memory. The file is the concatenation of the returned chunks.
pub struct FileEncoder {}

impl FileEncoder {
    pub fn new(schema: &TableSchema) -> Result<Self> {
        todo!()
    }
    /// Returns the chunks that are complete, possibly none.
    pub async fn write_batch(&mut self, batch: &RecordBatch) -> Result<Vec<Bytes>> {
        todo!()
    }
    /// Returns the remaining chunks and the file's [`DataFile::lance_metadata`].
    pub async fn finish(self) -> Result<(Vec<Bytes>, Bytes)> {
        todo!()
    }
}

/// Reads the data files of one table.
#[async_trait]
pub trait FileSource: Send + Sync + 'static {
    /// `range` is relative to the start of `file`, and within it.
    async fn read_range(&self, file: &DataFile, range: Range<u64>) -> Result<Bytes>;
}

/// Reads physical rows, deleted ones included. `columns` are top-level names; `None` selects all.
pub async fn read_fragment(
    schema: &TableSchema,
    fragment: &Fragment,
    offsets: Range<u32>,
    columns: Option<&[String]>,
    source: Arc<dyn FileSource>,
) -> Result<RecordBatch> {
    todo!()
}

/// The byte ranges that a scan of `columns` reads, file metadata included, each with the index of
/// its file in `fragment.files`.
pub async fn get_column_ranges(
    schema: &TableSchema,
    fragment: &Fragment,
    columns: Option<&[String]>,
    source: Arc<dyn FileSource>,
) -> Result<Vec<(usize, Range<u64>)>> {
    todo!()
}

/// The path, relative to the table's location, and the size of each file of an index. Empty if
/// the index does not record its files: then list `_indices/<uuid>/`.
pub fn list_index_files(index: &Index) -> Result<Vec<(String, u64)>> {
    todo!()
}

/// The manifest file of `state`, the same bytes on every node. `delta` is the one that produced
/// `state`; without it the manifest holds no transaction.
pub fn generate_manifest(
    state: &TableState,
    delta: Option<&Delta>,
    namer: &impl Sized,
) -> Result<Bytes> {
    todo!()
}

/// The contents of the file that [`format_deletion_file_name`] names.
pub fn generate_deletion_file(deletions: &Deletions) -> Bytes {
    todo!()
}
