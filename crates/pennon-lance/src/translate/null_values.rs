//! Checks that new data files hold no null in a non-nullable field. A file may have been written while
//! the field was nullable, and Lance compares no values when it commits the file.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

use arrow::{array::UInt32Array, compute::take};
use futures::{StreamExt, TryStreamExt, stream};
use lance_file::{format::pb::Field, version::ConcreteFileVersion};
use pennon_core::{DataFile, FragmentState, Result, TableState, ensure};

use super::{TableSource, fragments::FRAGMENT_CONCURRENCY};
use crate::{
    TableSchema, definition::decode_definition, error::Context, file_schema::read_file_descriptor,
    flags::parse_file_version, fragment::decode_file_message, read_fragment_prefix,
    stored_types::restore_nullability,
};

const READ_BYTES: usize = 4 << 20;
/// A read is decoded, joined and then copied without its deleted rows.
const READ_COPY_COUNT: usize = 4;
const FIRST_READ_ROW_COUNT: u32 = 512;
/// Each later read asks for this multiple of the rows that the previous one returned.
const READ_GROWTH_FACTOR: u32 = 4;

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
    if columns.iter().any(|names| !names.is_empty()) {
        source.reserve_memory((READ_BYTES * READ_COPY_COUNT) as u64).await?;
    }
    for ((fragment, _), names) in new_files.into_iter().zip(columns) {
        for name in names {
            check_column(schema, fragment, name, source).await?;
        }
    }
    Ok(())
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
        let get_parent = |field: &&&Field| fields_by_id.get(&field.parent_id);
        let path: Vec<_> = std::iter::successors(fields_by_id.get(id), get_parent).collect();
        if let Some(column) = path.last().map(|it| &it.name).filter(|it| Some(*it) != primary_key) {
            required_fields.extend(path.iter().filter(|it| !it.nullable).map(|it| (**it, column)));
        }
    }
    if required_fields.is_empty() || parse_file_version(&message) == Some(ConcreteFileVersion::V1) {
        return Ok(BTreeSet::new());
    }
    let file_fields = read_file_descriptor(file, source).await?.0.schema.unwrap_or_default().fields;
    let mut fields_by_name: HashMap<_, Vec<_>> = HashMap::new();
    file_fields.iter().for_each(|it| fields_by_name.entry(&it.name).or_default().push(it));
    // A caller that maps a file's columns to fields itself may have written it with other ids.
    let is_declared = |field: &Field| {
        fields_by_name.get(&field.name).is_some_and(|stored| {
            stored.iter().all(|it| !it.nullable)
                || stored.iter().any(|it| {
                    (it.id, it.parent_id, it.nullable) == (field.id, field.parent_id, false)
                })
        })
    };
    Ok(required_fields.into_iter().filter(|it| !is_declared(it.0)).map(|it| it.1).collect())
}

async fn check_column(
    schema: &TableSchema,
    state: &FragmentState,
    name: &String,
    source: &Arc<dyn TableSource>,
) -> Result<()> {
    let field = schema.get_arrow_schema().field_with_name(name).or_internal("no such column")?;
    let (mut start, mut row_count) = (0, FIRST_READ_ROW_COUNT);
    while start < state.fragment.physical_row_count {
        let offsets = start..state.fragment.physical_row_count.min(start.saturating_add(row_count));
        let columns = Some(std::slice::from_ref(name));
        let batch = read_fragment_prefix(
            schema,
            &state.fragment,
            offsets,
            columns,
            READ_BYTES,
            source.clone(),
        );
        let batch = batch.await?;
        row_count = batch.num_rows() as u32;
        let live_indexes = (0..row_count).filter(|index| !state.is_deleted(start + index));
        let values = take(batch.column(0), &UInt32Array::from_iter_values(live_indexes), None)
            .or_internal("cannot select the live rows")?;
        ensure!(
            (field.is_nullable() || values.logical_null_count() == 0)
                && restore_nullability(values.to_data(), field.data_type()).is_some(),
            InvalidInput,
            "a new data file has a null in a non-nullable field of column {name:?}"
        );
        (start, row_count) = (start + row_count, row_count.saturating_mul(READ_GROWTH_FACTOR));
    }
    Ok(())
}
