//! The hash of rows depends on their values and on nothing else.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, Float32Array, Int32Array, NullArray, RecordBatch, StringArray, StructArray},
    compute::cast,
    datatypes::{DataType, Field},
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

fn hash_column(name: &str, column: ArrayRef) -> u128 {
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

fn build_struct(name: &str, column: ArrayRef, is_valid: bool) -> ArrayRef {
    let fields = vec![Field::new(name, column.data_type().clone(), true)];
    Arc::new(StructArray::new(fields.into(), vec![column], Some(vec![is_valid].into())))
}

#[test]
fn hash_covers_the_nesting_of_structs() {
    let null: ArrayRef = Arc::new(NullArray::new(1));
    let hash_nested = |[column_name, outer_name, inner_name]: [&str; 3], is_valid| {
        let inner = build_struct(inner_name, null.clone(), true);
        hash_column(column_name, build_struct(outer_name, inner, is_valid))
    };
    assert_ne!(hash_nested(["c0"; 3], true), hash_nested(["c0"; 3], false));
    assert_ne!(hash_nested(["a", "b", "c"], true), hash_nested(["b", "a", "c"], true));
}

/// A write may be repeated through a node of another release.
#[test]
fn low_half_of_the_hash_is_that_of_format_version_6() {
    let numbers: ArrayRef = Arc::new(Int32Array::from(vec![7]));
    let nested_hash = hash_column("a", build_struct("b", numbers.clone(), true));
    assert_eq!(
        (hash_column("a", numbers), nested_hash as u64),
        (1643894479161081919, 5020694576142578669)
    );
}

#[test]
fn null_struct_hashes_like_a_value_of_the_null_type() {
    let numbers: ArrayRef = Arc::new(Int32Array::from(vec![7]));
    let hash_beside_struct = |column| {
        let columns = [("a", column), ("b", build_struct("c", numbers.clone(), true))];
        hash_rows(&RecordBatch::try_from_iter(columns).unwrap(), 0)
    };
    let null_struct = build_struct("c", numbers.clone(), false);
    assert_eq!(hash_beside_struct(null_struct), hash_beside_struct(Arc::new(NullArray::new(1))));
}
