//! The rows of the history check. Each names its key and the write that produced it.

use std::sync::{Arc, LazyLock};

use arrow::{
    array::{BinaryArray, Int64Array, RecordBatch},
    datatypes::{DataType, Field, Schema, SchemaRef},
};
use pennon_core::RowId;
use pennon_rows::RowCodec;

use super::record::Row;
use crate::generator::{HashState, KEY_COLUMN};

const MAX_PAYLOAD_WORDS: u64 = 64;

pub static SCHEMA: LazyLock<SchemaRef> = LazyLock::new(|| {
    Arc::new(Schema::new(vec![
        Field::new(KEY_COLUMN, DataType::Int64, false),
        Field::new("value", DataType::Int64, false),
        Field::new("payload", DataType::Binary, false),
    ]))
});

static CODEC: LazyLock<RowCodec> =
    LazyLock::new(|| RowCodec::new(SCHEMA.clone()).expect("the schema is supported"));

fn generate_payload(key: u64, value: u64) -> Vec<u8> {
    let hash = HashState(key).add_argument(value);
    (0..hash.0 % MAX_PAYLOAD_WORDS)
        .flat_map(|index| hash.draw_integer(index).to_le_bytes())
        .collect()
}

pub fn build_batch(keys: &[u64], value: u64) -> RecordBatch {
    let columns: Vec<arrow::array::ArrayRef> = vec![
        Arc::new(Int64Array::from_iter_values(keys.iter().map(|&key| key as i64))),
        Arc::new(Int64Array::from_value(value as i64, keys.len())),
        Arc::new(BinaryArray::from_iter_values(
            keys.iter().map(|&key| generate_payload(key, value)),
        )),
    ];
    RecordBatch::try_new(SCHEMA.clone(), columns).expect("the columns match the schema")
}

pub fn parse_row((row_id, bytes): (RowId, &[u8])) -> Row {
    let get_integer =
        |index| Some(u64::from_le_bytes(CODEC.get_column(bytes, index)?.try_into().ok()?));
    let [key, value] = [0, 1].map(|index| get_integer(index).unwrap_or(u64::MAX));
    Row {
        row_id,
        key,
        value,
        is_intact: CODEC.get_column(bytes, 2) == Some(&generate_payload(key, value)),
    }
}
