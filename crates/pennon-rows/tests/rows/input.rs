//! Checks of users' input: schemas, keys and IPC streams.

use std::sync::Arc;

use arrow::{
    array::*,
    datatypes::{DataType, Field, Float64Type, Schema, TimeUnit},
    ipc::{
        CompressionType,
        writer::{IpcWriteOptions, StreamWriter},
    },
};
use pennon_core::{ErrorKind, Result};
use pennon_rows::{conform_batch, encode_keys, read_ipc_stream, relabel_batch, write_ipc_stream};
use proptest::{prelude::*, sample::Index};

use crate::arbitrary::generate_batch;

fn conform_column(column: impl Array + 'static, data_type: DataType) -> Result<ArrayRef> {
    let batch = RecordBatch::try_from_iter([("c", Arc::new(column) as ArrayRef)]).unwrap();
    let schema = Schema::new(vec![Field::new("c", data_type, false)]);
    Ok(conform_batch(&batch, &schema)?.column(0).clone())
}

#[test]
fn equivalent_types_are_converted_and_others_refused() {
    let build_vector_type = |size| DataType::new_fixed_size_list(DataType::Float32, size, true);
    let lists = ListArray::from_iter_primitive::<Float64Type, _, _>([Some([Some(1.0), Some(2.0)])]);
    let vectors = conform_column(lists.clone(), build_vector_type(2)).unwrap();
    assert_eq!(vectors.as_fixed_size_list().values().as_ref(), &Float32Array::from(vec![1.0, 2.0]));
    let text = conform_column(StringViewArray::from(vec!["a"]), DataType::Utf8).unwrap();
    assert_eq!(text.as_ref(), &StringArray::from(vec!["a"]));

    let seconds = DataType::Timestamp(TimeUnit::Second, None);
    assert!(conform_column(TimestampMillisecondArray::from(vec![2000]), seconds.clone()).is_ok());
    for result in [
        conform_column(lists, build_vector_type(3)),
        conform_column(Int64Array::from(vec![300]), DataType::Int8),
        conform_column(Int64Array::from(vec![None]), DataType::Int64),
        conform_column(Float64Array::from(vec![1.5]), DataType::Int64),
        conform_column(StringArray::from(vec!["1"]), DataType::Int64),
        conform_column(TimestampMillisecondArray::from(vec![2001]), seconds),
    ] {
        let error = result.unwrap_err();
        assert!(
            error.kind == ErrorKind::InvalidInput && error.message.contains("\"c\""),
            "{error}"
        );
    }
}

#[test]
fn nulls_that_would_expand_without_bound_are_refused() {
    let batch =
        RecordBatch::try_from_iter([("c", Arc::new(NullArray::new(60_000)) as ArrayRef)]).unwrap();
    let field =
        Field::new("c", DataType::new_fixed_size_list(DataType::Float64, 1 << 20, true), true);
    assert_eq!(
        conform_batch(&batch, &Schema::new(vec![field])).unwrap_err().kind,
        ErrorKind::LimitExceeded
    );
}

#[test]
fn columns_and_struct_fields_are_matched_by_name() {
    let build_batch = |columns: &[(&str, i32)]| {
        let build_column =
            |&(name, value)| (name, Arc::new(Int32Array::from(vec![value])) as ArrayRef);
        RecordBatch::try_from_iter(columns.iter().map(build_column)).unwrap()
    };
    let (expected, reordered) =
        (build_batch(&[("a", 1), ("b", 2)]), build_batch(&[("b", 2), ("a", 1)]));
    assert_eq!(conform_batch(&reordered, &expected.schema()).unwrap(), expected);
    let expected_struct = StructArray::from(expected.clone());
    let actual_struct =
        conform_column(StructArray::from(reordered), expected_struct.data_type().clone());
    assert_eq!(actual_struct.unwrap().as_struct(), &expected_struct);
    for (columns, cause) in [
        (&[("a", 1)][..], "\"b\" is missing"),
        (&[("a", 1), ("b", 2), ("c", 3)], "\"c\" is not in"),
        (&[("a", 1), ("b", 2), ("a", 3)], "\"a\" is repeated"),
    ] {
        let error = conform_batch(&build_batch(columns), &expected.schema()).unwrap_err();
        assert!(error.message.contains(cause), "{error}");
    }
}

#[test]
fn keys_do_not_depend_on_the_arrow_encoding() {
    let encode = |array: &dyn Array| encode_keys(array).unwrap();
    assert_eq!(encode(&Int8Array::from(vec![0, 7])), encode(&UInt64Array::from(vec![0, 7])));
    assert_ne!(encode(&Int64Array::from(vec![-1])), encode(&UInt64Array::from(vec![u64::MAX])));
    assert_eq!(encode(&StringArray::from(vec!["a"])), encode(&StringViewArray::from(vec!["a"])));
    assert_eq!(encode(&Date32Array::from(vec![3])), encode(&Int32Array::from(vec![3])));

    let error = encode_keys(&Int8Array::from(vec![Some(1), None])).unwrap_err();
    assert!(error.message.contains("row 1 is null"), "{error}");
    assert!(encode_keys(&Float32Array::from(vec![1.0])).is_err());
    let error = encode_keys(&StringArray::from(vec!["k".repeat(2000)])).unwrap_err();
    assert_eq!(error.kind, ErrorKind::LimitExceeded);
}

#[test]
fn stream_that_declares_huge_arrays_is_refused() {
    let nulls =
        RecordBatch::try_from_iter([("c", Arc::new(NullArray::new(1 << 40)) as ArrayRef)]).unwrap();
    let stream = write_ipc_stream(&nulls.schema(), &[nulls]).unwrap();
    assert_eq!(read_ipc_stream(stream).unwrap_err().kind, ErrorKind::InvalidInput);

    let zeros = Arc::new(UInt8Array::from(vec![0; 0x12_3456])) as ArrayRef;
    let zeros = RecordBatch::try_from_iter([("c", zeros)]).unwrap();
    let options = IpcWriteOptions::default().try_with_compression(Some(CompressionType::ZSTD));
    let mut writer =
        StreamWriter::try_new_with_options(Vec::new(), &zeros.schema(), options.unwrap()).unwrap();
    writer.write(&zeros).unwrap();
    let mut stream = writer.into_inner().unwrap();
    assert_eq!(read_ipc_stream(stream.clone().into()).unwrap().1, [zeros]);
    let length_offset = stream.windows(8).rposition(|bytes| bytes == 0x12_3456_u64.to_le_bytes());
    stream[length_offset.unwrap() + 5] = 1;
    assert_eq!(read_ipc_stream(stream.into()).unwrap_err().kind, ErrorKind::LimitExceeded);
}

#[test]
fn repeated_schema_is_decoded_once_and_only_at_the_start_of_a_stream() {
    let column: ArrayRef = Arc::new(Int64Array::from(vec![7]));
    let batch = RecordBatch::try_from_iter([("c", column)]).unwrap();
    let stream = write_ipc_stream(&batch.schema(), std::slice::from_ref(&batch)).unwrap();
    let [first, second] = [(); 2].map(|()| read_ipc_stream(stream.clone()).unwrap());
    assert!(Arc::ptr_eq(&first.0, &second.0));
    assert_eq!(second.1, [batch]);
    for prefix in [&stream[..], &stream[..stream.len() - 8], &stream[stream.len() - 8..]] {
        let error = read_ipc_stream([prefix, &stream].concat().into()).unwrap_err();
        assert_eq!(error.kind, ErrorKind::InvalidInput);
    }
}

#[test]
fn only_plain_columns_without_nulls_skip_the_conversion() {
    let relabel_column = |column: ArrayRef, metadata: &[(&str, &str)]| {
        let metadata = metadata.iter().map(|&(key, value)| (key.into(), value.into())).collect();
        let field = Field::new("c", column.data_type().clone(), true).with_metadata(metadata);
        let batch = RecordBatch::try_from_iter([("c", column)]).unwrap();
        relabel_batch(&batch, &Arc::new(Schema::new(vec![field]))).is_some()
    };
    let build_vectors = |value| {
        Arc::new(FixedSizeListArray::from_iter_primitive::<Float64Type, _, _>([Some([value])], 1))
    };
    let text = Arc::new(StringArray::from(vec!["{"]));
    assert!(relabel_column(build_vectors(Some(1.0)), &[]));
    assert!(!relabel_column(build_vectors(None), &[]));
    assert!(relabel_column(text.clone(), &[("lance-schema:unenforced-primary-key", "true")]));
    assert!(!relabel_column(text, &[("ARROW:extension:name", "arrow.json")]));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]

    #[test]
    fn relabeled_batch_equals_the_converted_one(batch in generate_batch()) {
        if let Some(relabeled) = relabel_batch(&batch, batch.schema_ref()) {
            assert_eq!(relabeled, conform_batch(&batch, batch.schema_ref()).unwrap());
        }
    }

    #[test]
    fn damaged_stream_gives_an_error_or_valid_batches(
        batch in generate_batch(),
        changes in prop::collection::vec((any::<Index>(), any::<u8>()), 1..4),
    ) {
        let stream = write_ipc_stream(&batch.schema(), std::slice::from_ref(&batch)).unwrap();
        assert_eq!(read_ipc_stream(stream.clone()).unwrap(), (batch.schema(), vec![batch]));
        let mut stream = stream.to_vec();
        for (position, value) in changes {
            *position.get_mut(&mut stream) = value;
        }
        for batch in read_ipc_stream(stream.into()).into_iter().flat_map(|(_, batches)| batches) {
            batch.columns().iter().for_each(|column| column.to_data().validate_full().unwrap());
        }
    }
}
