use std::sync::Arc;

use arrow::{
    array::*,
    compute::take_record_batch,
    datatypes::{DataType, Field, Float32Type, Schema},
};
use bytes::Bytes;
use pennon_core::ErrorKind;
use pennon_rows::RowCodec;
use proptest::{prelude::*, sample::Index};

use crate::arbitrary::{build_array, generate_batch};

fn assert_round_trip(batch: &RecordBatch) {
    let codec = RowCodec::new(batch.schema()).unwrap();
    let rows = codec.encode_batch(batch).unwrap();
    let decoded = codec.decode_rows(&rows.iter_rows().collect::<Vec<_>>()).unwrap();
    decoded.columns().iter().for_each(|column| column.to_data().validate_full().unwrap());
    assert_eq!(&decoded, batch);
}

#[test]
fn null_counts_with_its_decoded_width_at_any_depth() {
    let tensor_type = DataType::new_fixed_size_list(DataType::Float32, 1000, true);
    let field = Arc::new(Field::new_list_field(tensor_type.clone(), true));
    let offsets = arrow::buffer::OffsetBuffer::from_lengths([3; 4]);
    let lists = ListArray::new(field, offsets, new_null_array(&tensor_type, 12), None);
    let columns = [("tensor", new_null_array(&tensor_type, 4)), ("lists", Arc::new(lists))];
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let codec = RowCodec::new(batch.schema()).unwrap();
    let rows = codec.encode_batch(&batch).unwrap();
    let rows: Vec<_> = rows.iter_rows().collect();
    assert_eq!(codec.measure_leading_rows(&rows, 20_000), (2, 32_000));
    assert_eq!(codec.measure_leading_rows(&rows, usize::MAX), (4, 64_000));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn rows_decode_to_the_encoded_batch(batch in generate_batch()) {
        assert_round_trip(&batch);
        assert_round_trip(&batch.slice(0, 0));
    }

    #[test]
    fn projected_rows_equal_a_projected_take(
        batch in generate_batch(),
        row_indices in prop::collection::vec(any::<Index>(), 0..12),
        column_order in Just(vec![0, 1, 2, 3]).prop_shuffle(),
        column_count in 1..5_usize,
    ) {
        let column_indices = column_order.into_iter().filter(|&index| index < batch.num_columns());
        let column_indices: Vec<usize> = column_indices.take(column_count).collect();
        let row_indices: Vec<usize> =
            row_indices.iter().map(|index| index.index(batch.num_rows())).collect();
        let codec = RowCodec::new(batch.schema()).unwrap();
        let rows = codec.encode_batch(&batch).unwrap();
        let names: Vec<String> = column_indices.iter().map(|index| format!("c{index}")).collect();
        let projection = codec.project(&names).unwrap();
        let project_row = |&index| projection.project_row(&Bytes::copy_from_slice(rows.get_row(index)));
        let projected_rows: Vec<Bytes> = row_indices.iter().map(|index| project_row(index).unwrap()).collect();

        let indices: UInt32Array = row_indices.iter().map(|&index| index as u32).collect();
        let expected = take_record_batch(&batch.project(&column_indices).unwrap(), &indices).unwrap();
        assert_eq!(projection.get_codec().decode_rows(&projected_rows).unwrap(), expected);
    }

    #[test]
    fn damaged_rows_give_an_error_or_a_valid_batch(
        batch in generate_batch(),
        changes in prop::collection::vec((any::<Index>(), any::<u8>()), 1..4),
        length in any::<Index>(),
    ) {
        let codec = RowCodec::new(batch.schema()).unwrap();
        let mut row = codec.encode_batch(&batch).unwrap().get_row(0).to_vec();
        assert!(codec.decode_rows(&[&row[..length.index(row.len())]]).is_err());
        for (position, value) in changes {
            *position.get_mut(&mut row) = value;
        }
        if let Ok(decoded) = codec.decode_rows(&[&row]) {
            decoded.columns().iter().for_each(|column| column.to_data().validate_full().unwrap());
        }
    }

    #[test]
    fn views_and_fixed_size_lists_of_any_element_round_trip(
        mut random in Just(()).prop_perturb(|(), random| random),
    ) {
        use DataType::*;
        let build_list = |element| FixedSizeList(Field::new_list_field(element, true).into(), 2);
        let record = Struct(vec![Field::new("a", Int8, false), Field::new("b", Utf8, true)].into());
        let lists = [Boolean, Utf8, Null, record, build_list(Int16)].map(build_list);
        for data_type in lists.into_iter().chain([Utf8View, BinaryView]) {
            let column = build_array(&Field::new("c", data_type, true), 9, &mut random);
            assert_round_trip(&RecordBatch::try_from_iter([("c", column)]).unwrap().slice(2, 6));
        }
    }
}

#[test]
fn get_column_returns_the_raw_value() {
    let vectors = [Some([Some(1.0), None]), None];
    let vectors = FixedSizeListArray::from_iter_primitive::<Float32Type, _, _>(vectors, 2);
    let batch = RecordBatch::try_from_iter([
        ("id", Arc::new(Int64Array::from(vec![7, 8])) as ArrayRef),
        ("vector", Arc::new(vectors)),
        ("text", Arc::new(StringArray::from(vec!["one", ""]))),
    ])
    .unwrap();
    let codec = RowCodec::new(batch.schema()).unwrap();
    let rows = codec.encode_batch(&batch).unwrap();
    assert_eq!(codec.get_column(rows.get_row(0), 0), Some(&7_i64.to_le_bytes()[..]));
    assert_eq!(codec.get_column(rows.get_row(0), 1), Some(&[0, 0, 0x80, 0x3f, 0, 0, 0, 0][..]));
    assert_eq!(codec.get_column(rows.get_row(0), 2), Some(&b"one"[..]));
    assert_eq!(codec.get_column(rows.get_row(1), 1), None);
    assert_eq!(codec.get_column(rows.get_row(1), 3), None);
}

#[test]
fn projection_refuses_unknown_and_repeated_columns() {
    let schema = Schema::new(vec![Field::new("id", DataType::Int64, false)]);
    let codec = RowCodec::new(Arc::new(schema)).unwrap();
    assert_eq!(codec.project(&["other".into()]).unwrap_err().kind, ErrorKind::ColumnNotFound);
    assert_eq!(
        codec.project(&["id".into(), "id".into()]).unwrap_err().kind,
        ErrorKind::InvalidInput
    );
    let empty_projection = codec.project(&[]).unwrap();
    assert_eq!(empty_projection.get_codec().decode_rows(&[b"", b""]).unwrap().num_rows(), 2);
}
