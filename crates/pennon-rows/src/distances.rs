//! The column that a search adds to its rows.

use std::sync::{Arc, LazyLock};

use arrow::{
    array::{Float32Array, RecordBatch},
    datatypes::{DataType, Field, Schema},
};
use pennon_core::{Result, error};

pub const DISTANCE_COLUMN: &str = "_distance";
static DISTANCE_FIELD: LazyLock<Arc<Field>> =
    LazyLock::new(|| Arc::new(Field::new(DISTANCE_COLUMN, DataType::Float32, true)));

/// `distances` has one value for each row. It replaces a stored column of that name, as a table of
/// earlier hits has.
pub fn append_distances(mut rows: RecordBatch, distances: &[f32]) -> Result<RecordBatch> {
    if let Some((index, _)) = rows.schema_ref().fields().find(DISTANCE_COLUMN) {
        rows.remove_column(index);
    }
    let (schema, mut columns, _) = rows.into_parts();
    columns.push(Arc::new(Float32Array::from(distances.to_vec())));
    let mut fields = schema.fields().to_vec();
    fields.push(DISTANCE_FIELD.clone());
    RecordBatch::try_new(
        Schema::new_with_metadata(fields, schema.metadata().clone()).into(),
        columns,
    )
    .map_err(|cause| error!(Internal, "cannot add the {DISTANCE_COLUMN} column: {cause}"))
}
