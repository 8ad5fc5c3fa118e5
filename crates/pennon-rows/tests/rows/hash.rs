//! The hash of rows depends on their values and on nothing else.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, Float32Array, Int32Array, RecordBatch, StringArray},
    compute::cast,
    datatypes::DataType,
};
use pennon_rows::{hash_rows, read_ipc_stream, write_ipc_stream};
use proptest::{prelude::*, sample::Index};

use crate::arbitrary::generate_batch;

proptest! {
    #[test]
    fn hash_does_not_depend_on_batches_or_column_order(batch in generate_batch(), index: Index) {
        let row_count = index.index(batch.num_rows());
        let parts = [batch.slice(0, row_count), batch.slice(row_count, batch.num_rows() - row_count)];
        let (_, parts) = read_ipc_stream(write_ipc_stream(&batch.schema(), &parts).unwrap()).unwrap();
        let column_indices: Vec<_> = (0..batch.num_columns()).rev().collect();
        let hash = parts.iter().fold(0, |hash, part| hash_rows(&part.project(&column_indices).unwrap(), hash));
        prop_assert_eq!(hash, hash_rows(&batch, 0));
    }

    #[test]
    fn rows_have_equal_hashes_only_if_their_values_are_equal(batch in generate_batch()) {
        let first_row = batch.slice(0, 1);
        for row in (1..batch.num_rows()).map(|index| batch.slice(index, 1)) {
            prop_assert_eq!(hash_rows(&row, 0) == hash_rows(&first_row, 0), row == first_row);
        }
    }
}

fn hash_column(name: &str, column: ArrayRef) -> u64 {
    hash_rows(&RecordBatch::try_from_iter([(name, column)]).unwrap(), 0)
}

#[test]
fn hash_covers_names_types_and_row_order_but_not_layout() {
    let strings: ArrayRef = Arc::new(StringArray::from(vec![Some("a"), None, Some("")]));
    let dictionary_type = DataType::Dictionary(DataType::Int8.into(), DataType::Utf8.into());
    for data_type in [DataType::LargeUtf8, DataType::Utf8View, dictionary_type] {
        let column = cast(&strings, &data_type).unwrap();
        assert_eq!(hash_column("a", column), hash_column("a", strings.clone()), "{data_type}");
    }
    let hash = hash_column("a", Arc::new(Int32Array::from(vec![0, 1])));
    assert_ne!(hash, hash_column("b", Arc::new(Int32Array::from(vec![0, 1]))));
    assert_ne!(hash, hash_column("a", Arc::new(Int32Array::from(vec![1, 0]))));
    assert_ne!(hash, hash_column("a", Arc::new(Float32Array::from(vec![0.0, f32::from_bits(1)]))));
}
