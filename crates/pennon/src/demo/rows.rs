//! The demo's rows. Each is a function of its id, so that every answer can be checked.

use std::{ops::Range, sync::Arc};

use anyhow::Result;
use arrow::{
    array::{ArrayRef, FixedSizeListArray, Float32Array, RecordBatch, StringArray, UInt64Array},
    datatypes::{DataType, Field},
};
use rand::{RngExt, SeedableRng, rngs::SmallRng};

const VECTOR_DIMENSION: usize = 768;
pub const ROW_BYTES: u64 = 4_300;

pub fn build_rows(ids: &[u64]) -> Result<RecordBatch> {
    let build_vector =
        |&id: &u64| SmallRng::seed_from_u64(id).random_iter::<f32>().take(VECTOR_DIMENSION);
    let values = Arc::new(Float32Array::from_iter_values(ids.iter().flat_map(build_vector)));
    let item = Arc::new(Field::new_list_field(DataType::Float32, true));
    let vectors = FixedSizeListArray::try_new(item, VECTOR_DIMENSION as i32, values, None)?;
    let texts =
        StringArray::from_iter_values(ids.iter().map(|id| format!("memory {id:08}. ").repeat(72)));
    Ok(RecordBatch::try_from_iter([
        ("id", Arc::new(UInt64Array::from(ids.to_vec())) as ArrayRef),
        ("vector", Arc::new(vectors)),
        ("text", Arc::new(texts)),
    ])?)
}

pub fn build_row_range(ids: Range<u64>) -> Result<RecordBatch> {
    build_rows(&ids.collect::<Vec<_>>())
}
