//! Rows that omit columns. An omitted value is not a null: an upsert keeps the stored value.
//!
//! A column that every row omits is absent from the batch. If only some rows omit the column
//! `name`, the batch also has the Boolean column `name.omitted`, which is true for those rows.
//! Lance forbids a dot in the name of a column, so no table has such a column.

use std::{collections::HashSet, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, AsArray, RecordBatch, new_null_array},
    buffer::NullBuffer,
    compute::{interleave, nullif},
    datatypes::{Field, Schema, SchemaRef},
};
use pennon_core::{Result, ensure, error};

use crate::{
    convert::{build_batch, convert_columns},
    path::Path,
    types::{OmittedFields, check_columns, has_same_plain_columns},
};

const OMITTED_SUFFIX: &str = ".omitted";

/// Converts `batch` to `schema`. Columns and struct fields are matched by name, and an omitted one
/// is null. docs/types.md lists the conversions.
pub fn conform_batch(batch: &RecordBatch, schema: &Schema) -> Result<RecordBatch> {
    PartialBatch::new(batch, schema)?.fill_with_nulls()
}

/// The result of [`conform_batch`], if it is certain to have the arrays of `batch`.
pub fn relabel_batch(batch: &RecordBatch, schema: &SchemaRef) -> Option<RecordBatch> {
    let has_nulls = |column: &ArrayRef| {
        column.null_count() > 0
            || column.as_fixed_size_list_opt().is_some_and(|lists| lists.values().null_count() > 0)
    };
    (has_same_plain_columns(batch.schema_ref(), schema) && !batch.columns().iter().any(has_nulls))
        .then(|| RecordBatch::try_new(schema.clone(), batch.columns().to_vec()).ok())?
}

/// Refuses rows of `input` whose structs, at any depth, lack a field that `table` has. In an upsert
/// or update, the null that fills such a field would replace its stored value.
pub fn check_no_omitted_fields(input: &Schema, table: &Schema) -> Result<()> {
    check_columns(input, table, OmittedFields::Refuse)
}

/// Whether a row with the schema `input` can omit the column `name`.
pub fn may_omit_column(input: &Schema, name: &str) -> bool {
    let has_column = |name: &str| input.fields().find(name).is_some();
    !has_column(name) || has_column(&format!("{name}{OMITTED_SUFFIX}"))
}

/// Rows in a table's types, some of whose values may be omitted.
#[derive(Clone, Debug)]
pub struct PartialBatch {
    schema: SchemaRef,
    batch: RecordBatch,
    /// For each column that some row omits, a buffer that is null at those rows.
    omitted_rows: Vec<Option<NullBuffer>>,
}

impl PartialBatch {
    /// Converts a user's batch to `schema`, as [`conform_batch`] does.
    pub fn new(batch: &RecordBatch, schema: &Schema) -> Result<Self> {
        let row_count = batch.num_rows();
        let omitted_rows = find_omitted_rows(batch, schema)?;
        let columns = convert_columns(batch, schema, &omitted_rows)?;
        let (mut fields, mut arrays) = (schema.fields().to_vec(), Vec::new());
        for ((field, column), omitted_rows) in fields.iter_mut().zip(columns).zip(&omitted_rows) {
            if omitted_rows.is_some() {
                Arc::make_mut(field).set_nullable(true);
            }
            arrays.push(match (column, omitted_rows) {
                (None, _) => new_null_array(field.data_type(), row_count),
                (Some(column), None) => column,
                (Some(column), Some(omitted_rows)) => {
                    nullif(&column, &(!omitted_rows.inner()).into()).map_err(build_merge_error)?
                }
            });
        }
        let nullable_schema = Schema::new_with_metadata(fields, schema.metadata().clone());
        let batch = build_batch(Arc::new(nullable_schema), arrays, row_count)?;
        Ok(Self { schema: Arc::new(schema.clone()), batch, omitted_rows })
    }

    /// Has every column of the table, and a null for each omitted value.
    pub fn get_batch(&self) -> &RecordBatch {
        &self.batch
    }

    /// Replaces the batch with one that has the same schema and rows.
    pub fn try_map_batch(
        self,
        map_batch: impl FnOnce(RecordBatch) -> Result<RecordBatch>,
    ) -> Result<Self> {
        Ok(Self { batch: map_batch(self.batch)?, ..self })
    }

    /// The indices in the table's schema of the columns that at least one row omits.
    pub fn list_omitted_columns(&self) -> Vec<usize> {
        (0..self.omitted_rows.len()).filter(|&index| self.omitted_rows[index].is_some()).collect()
    }

    /// The batch as new rows. Fails if one omits a column that is not nullable.
    pub fn fill_with_nulls(self) -> Result<RecordBatch> {
        for index in self.list_omitted_columns() {
            check_nullable(self.schema.field(index))?;
        }
        Ok(self.batch)
    }

    /// Takes the omitted values of row `i` from row `stored_indices[i]` of `stored`, which has at
    /// least the omitted columns. `None` marks a new row, as in [`Self::fill_with_nulls`].
    pub fn merge_stored_rows(
        &self,
        stored: &RecordBatch,
        stored_indices: &[Option<usize>],
    ) -> Result<RecordBatch> {
        let row_count = self.batch.num_rows();
        ensure!(
            stored_indices.len() == row_count
                && stored_indices.iter().flatten().all(|&index| index < stored.num_rows()),
            Internal,
            "stored_indices does not match {row_count} given and {} stored rows",
            stored.num_rows()
        );
        let mut columns = self.batch.columns().to_vec();
        for (index, field) in self.schema.fields().iter().enumerate() {
            let Some(omitted_rows) = &self.omitted_rows[index] else { continue };
            let select_source = |(row_index, is_given)| match stored_indices[row_index] {
                _ if is_given => Ok((0, row_index)),
                Some(stored_index) => Ok((1, stored_index)),
                None => check_nullable(field).map(|()| (0, row_index)),
            };
            let sources = omitted_rows.iter().enumerate().map(select_source);
            let sources: Vec<(usize, usize)> = sources.collect::<Result<_>>()?;
            if sources.iter().any(|&(source, _)| source == 1) {
                let stored_column = stored.column_by_name(field.name()).ok_or_else(|| {
                    error!(Internal, "the stored rows lack column {:?}", field.name())
                })?;
                columns[index] = interleave(&[&columns[index], stored_column], &sources)
                    .map_err(build_merge_error)?;
            }
        }
        build_batch(self.schema.clone(), columns, row_count)
    }
}

fn build_merge_error(cause: arrow::error::ArrowError) -> pennon_core::Error {
    error!(Internal, "cannot fill in omitted values: {cause}")
}

fn check_nullable(field: &Field) -> Result<()> {
    match field.is_nullable() {
        true => Ok(()),
        false => {
            Err(Path::new(field).build_error("is missing from a new row, and is not nullable"))
        }
    }
}

/// Also refuses columns that are unknown or repeated.
fn find_omitted_rows(batch: &RecordBatch, schema: &Schema) -> Result<Vec<Option<NullBuffer>>> {
    let all_rows = (batch.num_rows() > 0).then(|| NullBuffer::new_null(batch.num_rows()));
    let mut omitted_rows = vec![all_rows; schema.fields().len()];
    let (mut names, mut masks) = (HashSet::new(), Vec::new());
    for (field, column) in batch.schema_ref().fields().iter().zip(batch.columns()) {
        let (name, path) = (field.name(), Path::new(field));
        if !names.insert(name) {
            return Err(path.build_error("is repeated"));
        }
        let masked_name = name.strip_suffix(OMITTED_SUFFIX);
        let masked_name = masked_name.filter(|name| batch.column_by_name(name).is_some());
        let (index, _) = (schema.fields().find(masked_name.unwrap_or(name)))
            .ok_or_else(|| path.build_error("is not in the table's schema"))?;
        match masked_name {
            None => omitted_rows[index] = None,
            Some(_) => masks.push((index, parse_mask(column, &path)?)),
        }
    }
    for (index, mask) in masks {
        omitted_rows[index] = Some(mask).filter(|mask| mask.null_count() > 0);
    }
    Ok(omitted_rows)
}

fn parse_mask(column: &ArrayRef, path: &Path) -> Result<NullBuffer> {
    let mask = column.as_boolean_opt().filter(|mask| mask.null_count() == 0);
    let mask = mask.ok_or_else(|| path.build_error("must be a Boolean column with no nulls"))?;
    Ok(NullBuffer::new(!mask.values()))
}
