//! Checks that data files hold no null in a non-nullable field. A file may have been written while the
//! field was nullable, and Lance compares no values when it commits the file or the schema.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    ops::Range,
    sync::Arc,
};

use arrow::array::RecordBatch;
use futures::{StreamExt, TryStreamExt, stream};
use lance_file::format::pb::Field;
use pennon_core::{
    DataFile, Error, ErrorKind, Fragment, FragmentState, Result, TableState, ensure,
};

use super::{TableSource, file_fields::iter_ancestors, fragments::FRAGMENT_CONCURRENCY};
use crate::{
    LimitedSource, TableSchema, ValueLimit,
    definition::decode_definition,
    error::Context,
    file_schema::{FileFields, is_legacy_file},
    fragment::decode_file_message,
    read_fragment_prefix,
    stored_types::apply_nullability,
};

pub(super) const READ_BYTES: usize = 4 << 20;
/// A read is fetched, decoded and joined.
const READ_COPY_COUNT: usize = 4;
pub(super) const READ_MEMORY_BYTES: u64 = (READ_BYTES * READ_COPY_COUNT) as u64;
pub(super) const FIRST_READ_ROW_COUNT: u32 = 512;
/// Each later read asks for this multiple of the rows that the previous one returned.
pub(super) const READ_GROWTH_FACTOR: u32 = 4;
/// The check of a schema change stops after this many fragments, or this size of their files.
const MAX_CHECKED_FRAGMENT_COUNT: usize = 256;
const MAX_CHECKED_BYTES: u64 = 1 << 30;

/// Checks the `new_files` of fragments of `state`. It reads only the columns that their own schemas
/// declare nullable, apart from the primary key, which has its own check.
pub(super) async fn check_null_values(
    state: &TableState,
    schema: &TableSchema,
    new_files: Vec<(&FragmentState, &DataFile)>,
    source: &Arc<dyn TableSource>,
) -> Result<()> {
    let fields = decode_definition(&state.definition)?.fields;
    let fields_by_id: HashMap<_, _> = fields.iter().map(|field| (field.id, field)).collect();
    let key = state.definition.primary_key.as_ref();
    let searches: Vec<_> = (new_files.iter())
        .map(|(_, file)| list_unchecked_columns(file, &fields_by_id, key, source.as_ref()))
        .collect();
    let columns: Vec<_> =
        stream::iter(searches).buffered(FRAGMENT_CONCURRENCY).try_collect().await?;
    if columns.iter().all(BTreeSet::is_empty) {
        return Ok(());
    }
    source.reserve_memory(READ_MEMORY_BYTES).await?;
    for ((fragment, _), names) in new_files.into_iter().zip(columns) {
        for name in names {
            check_column(schema, fragment, name, source).await?;
        }
    }
    source.release_memory(READ_MEMORY_BYTES).await
}

/// Checks the columns with a field that is nullable in `base` and not in `state`. Lance's
/// `alter_columns` has read all rows, but a prepared transaction misses those that were written since.
/// So the newest fragments are first.
pub(super) async fn check_tightened_columns(
    base: &TableState,
    state: &TableState,
    schema: &TableSchema,
    source: &Arc<dyn TableSource>,
) -> Result<()> {
    if base.definition.schema_hash == state.definition.schema_hash {
        return Ok(());
    }
    let base_fields = decode_definition(&base.definition)?.fields;
    let nullable_ids: HashSet<_> =
        base_fields.iter().filter(|field| field.nullable).map(|field| field.id).collect();
    let fields = decode_definition(&state.definition)?.fields;
    let fields_by_id: HashMap<_, _> = fields.iter().map(|field| (field.id, field)).collect();
    let names: BTreeSet<_> = (fields.iter())
        .filter(|field| !field.nullable && nullable_ids.contains(&field.id))
        .filter_map(|field| Some(&iter_ancestors(&fields_by_id, field.id).last()?.name))
        .collect();
    if names.is_empty() {
        return Ok(());
    }
    source.reserve_memory(READ_MEMORY_BYTES).await?;
    let mut checked_bytes = 0;
    for fragment in state.fragments.values().rev().take(MAX_CHECKED_FRAGMENT_COUNT) {
        let Some(file) = fragment.fragment.files.first() else { continue };
        if checked_bytes >= MAX_CHECKED_BYTES
            || is_legacy_file(&decode_file_message(&file.lance_metadata)?)
        {
            break;
        }
        for name in &names {
            check_column(schema, fragment, name, source).await?;
        }
        checked_bytes += fragment.fragment.get_size_bytes();
    }
    source.release_memory(READ_MEMORY_BYTES).await
}

/// The top-level columns with a non-nullable field that is not declared so in `file`.
async fn list_unchecked_columns<'a>(
    file: &DataFile,
    fields_by_id: &HashMap<i32, &'a Field>,
    primary_key: Option<&String>,
    source: &dyn TableSource,
) -> Result<BTreeSet<&'a String>> {
    let message = decode_file_message(&file.lance_metadata)?;
    let mut required_fields = Vec::new();
    for id in &message.fields {
        let path: Vec<_> = iter_ancestors(fields_by_id, *id).collect();
        if let Some(column) = path.last().map(|it| &it.name).filter(|it| Some(*it) != primary_key) {
            required_fields.extend(path.iter().filter(|it| !it.nullable).map(|it| (*it, column)));
        }
    }
    if required_fields.is_empty() || is_legacy_file(&message) {
        return Ok(BTreeSet::new());
    }
    let file_fields = FileFields::read_from_file(file, &message, source).await?;
    let (mut declared_ids, mut nullable_ids) = (HashSet::new(), HashSet::new());
    for &(id, file_id) in &file_fields.id_pairs {
        let field_pairs = iter_ancestors(fields_by_id, id).zip(file_fields.iter_ancestors(file_id));
        for (field, stored) in field_pairs {
            let is_declared = !stored.nullable && stored.id == field.id;
            if is_declared { &mut declared_ids } else { &mut nullable_ids }.insert(field.id);
        }
    }
    let declared_ids = &declared_ids - &nullable_ids;
    required_fields.retain(|(field, _)| !declared_ids.contains(&field.id));
    Ok(required_fields.into_iter().map(|(_, column)| column).collect())
}

/// Reads consecutive rows of one fragment, and shortens each read to fit in `READ_MEMORY_BYTES`.
pub(super) struct BoundedReader<'a> {
    schema: &'a TableSchema,
    fragment: &'a Fragment,
    source: &'a Arc<dyn TableSource>,
    /// The most that one row has taken, as for a dictionary. Fewer rows would not save it, so later reads may add it.
    single_row_bytes: usize,
}

impl<'a> BoundedReader<'a> {
    pub fn new(
        schema: &'a TableSchema,
        fragment: &'a Fragment,
        source: &'a Arc<dyn TableSource>,
    ) -> Self {
        Self { schema, fragment, source, single_row_bytes: 0 }
    }

    /// Returns at least the first row of `offsets`.
    pub async fn read_prefix(
        &mut self,
        offsets: Range<u32>,
        columns: &[String],
    ) -> Result<RecordBatch> {
        let capacity_bytes = self.single_row_bytes.saturating_add(READ_MEMORY_BYTES as usize);
        let limit = ValueLimit::for_capacity(capacity_bytes, self.source.get_max_row_bytes());
        let files = LimitedSource::with_limit(self.source.clone(), limit);
        let (schema, fragment) = (self.schema, self.fragment);
        let batch = read_fragment_prefix(
            schema,
            fragment,
            offsets,
            Some(columns),
            READ_BYTES,
            files.clone(),
        )
        .await?;
        self.single_row_bytes = self.single_row_bytes.max(files.limit.get_single_row_bytes());
        Ok(batch)
    }
}

/// Also checks deleted rows, which Lance decodes.
async fn check_column(
    schema: &TableSchema,
    state: &FragmentState,
    name: &String,
    source: &Arc<dyn TableSource>,
) -> Result<()> {
    let field = schema.get_arrow_schema().field_with_name(name).or_internal("no such column")?;
    let (mut start, mut row_count) = (0, FIRST_READ_ROW_COUNT);
    let mut reader = BoundedReader::new(schema, &state.fragment, source);
    while start < state.fragment.physical_row_count {
        let offsets = start..state.fragment.physical_row_count.min(start.saturating_add(row_count));
        let batch = reader.read_prefix(offsets, std::slice::from_ref(name));
        // The commit may map the field to a column of another type.
        let batch = batch.await.map_err(|cause| match cause.kind {
            ErrorKind::Internal if !cause.is_from_store => {
                Error { kind: ErrorKind::InvalidInput, ..cause }
            }
            _ => cause,
        })?;
        row_count = batch.num_rows() as u32;
        let values = batch.column(0);
        ensure!(
            (field.is_nullable() || values.logical_null_count() == 0)
                && apply_nullability(values.to_data(), field.data_type()).is_some(),
            InvalidInput,
            "a data file has a null in a non-nullable field of column {name:?}"
        );
        (start, row_count) = (start + row_count, row_count.saturating_mul(READ_GROWTH_FACTOR));
    }
    Ok(())
}
