//! Conversions that must be refused or exact, omitted values, keys, and sizes.

use std::sync::Arc;

use arrow::{
    array::*,
    buffer::NullBuffer,
    compute::cast,
    datatypes::{DataType, Field, Int8Type, Int32Type, Int64Type, Schema, TimeUnit},
    ipc::{
        CompressionType,
        writer::{IpcWriteOptions, StreamWriter},
    },
};
use pennon_core::{ErrorKind, KeyList, Result};
use pennon_rows::*;

fn build_batch<const N: usize>(columns: [(&str, &dyn Array); N]) -> RecordBatch {
    RecordBatch::try_from_iter(columns.map(|(name, array)| (name, make_array(array.to_data()))))
        .unwrap()
}

fn convert(array: &dyn Array, field: Field) -> Result<ArrayRef> {
    Ok(conform_batch(&build_batch([("c", array)]), &Schema::new(vec![field]))?.column(0).clone())
}

fn build_field(data_type: DataType) -> Field {
    Field::new("c", data_type, true)
}

#[test]
fn lossy_conversion_is_refused_at_every_depth() {
    use DataType::*;
    let decimals = Decimal128Array::from(vec![15]).with_precision_and_scale(5, 1).unwrap();
    let cases: [(&dyn Array, DataType); 16] = [
        (&Int64Array::from(vec![(1 << 53) + 1]), Float64),
        (&Int64Array::from(vec![i64::MAX]), Float64),
        (&Int32Array::from(vec![65_536]), Float16),
        (&Int64Array::from(vec![-1]), UInt64),
        (&Float64Array::from(vec![1e39]), Float32),
        (&Float32Array::from(vec![70_000.0]), Float16),
        (&Float64Array::from(vec![f64::NAN]), Int64),
        (&Float32Array::from(vec![16_777_216.0]), Int64),
        (&decimals, Decimal128(5, 0)),
        (&Int64Array::from(vec![15]), Decimal128(5, -1)),
        (&Date64Array::from(vec![1]), Date32),
        (&Date64Array::from(vec![86_400_000 << 32]), Date32),
        (&DurationSecondArray::from(vec![i64::MAX / 10]), Duration(TimeUnit::Millisecond)),
        (&TimestampSecondArray::from(vec![0]), Timestamp(TimeUnit::Second, Some("UTC".into()))),
        (&BooleanArray::from(vec![true]), Int8),
        (&BinaryArray::from_vec(vec![b"a"]), Utf8),
    ];
    for (array, target) in cases {
        let nest_values = |array: ArrayRef| {
            let field = Arc::new(Field::new("a", array.data_type().clone(), true));
            let structs = Arc::new(StructArray::from(vec![(field, array)]));
            let element = Field::new_list_field(structs.data_type().clone(), true);
            FixedSizeListArray::new(element.into(), 1, structs, None)
        };
        let nested_array = nest_values(make_array(array.to_data()));
        let nested_target = nest_values(new_null_array(&target, 1)).data_type().clone();
        for (array, target, path) in [(array, target, "c"), (&nested_array, nested_target, "c[].a")]
        {
            let error = convert(array, build_field(target)).unwrap_err();
            assert!(error.message.starts_with(&format!("column {path:?} ")), "{error}");
        }
    }
}

#[test]
fn value_under_a_null_is_not_converted() {
    let nulls = Some(NullBuffer::from(vec![true, false]));
    let fields = vec![Field::new("a", DataType::Int64, true)];
    let structs =
        StructArray::new(fields.into(), vec![Arc::new(Int64Array::from(vec![1, 300]))], nulls);
    let converted = convert(
        &structs,
        Field::new_struct("c", vec![Field::new("a", DataType::Int8, false)], true),
    );
    assert_eq!(converted.unwrap().as_struct().column(0).as_primitive::<Int8Type>().value(0), 1);
}

#[test]
fn json_that_lance_would_change_is_refused() {
    let metadata = [("ARROW:extension:name".to_owned(), "arrow.json".to_owned())];
    let field = build_field(DataType::Utf8).with_metadata(metadata.into());
    let convert_text = |text: &str| convert(&StringArray::from(vec![text]), field.clone());
    let (deep_text, wide_text) = ("[".repeat(200_000) + &"]".repeat(200_000), "0,".repeat(1 << 20));
    for text in [
        "",
        "[1,,2]",
        "NaN",
        "1e999",
        "18446744073709551616",
        r#""\ud800""#,
        &deep_text,
        &format!("[{wide_text}0]"),
    ] {
        assert_eq!(convert_text(text).unwrap_err().kind, ErrorKind::InvalidInput, "{text:.30}");
    }
    let brackets = "[".repeat(200);
    convert_text(&format!(r#"["\"{brackets}\\", "\ud83d\ude00", -9223372036854775808, 1E+2]"#))
        .unwrap();
}

#[test]
fn schema_that_lance_cannot_use_is_refused_with_its_path() {
    use DataType::*;
    let nest_type = |depth| (1..depth).fold(Int8, |element, _| DataType::new_list(element, true));
    let build_schema = |data_type| build_table_schema(&Schema::new(vec![build_field(data_type)]));
    build_schema(nest_type(MAX_TYPE_DEPTH)).unwrap();
    for (data_type, cause) in [
        (nest_type(MAX_TYPE_DEPTH + 1), "\"c\" is nested more than 32"),
        (Struct(vec![Field::new("", Int8, true)].into()), "\"c.\" has an empty name"),
        (DataType::new_list(Struct(Default::default()), true), "\"c[]\" has type Struct"),
        (DataType::new_fixed_size_list(Utf8, 2, true), "\"c\" is a fixed-size list of Utf8"),
        (DataType::new_fixed_size_list(Int64, i32::MAX, true), "a row of this schema"),
    ] {
        let error = build_schema(data_type).unwrap_err();
        assert!(error.message.contains(cause), "{error}");
    }
    for name in ["", "a.b", "a`b", "a\0b"] {
        let error = build_table_schema(&Schema::new(vec![Field::new(name, Int8, true)]));
        assert!(error.unwrap_err().message.contains("name"), "{name:?}");
    }
    let stream = write_ipc_stream(&Schema::new(vec![build_field(nest_type(300))]), &[]).unwrap();
    assert!(read_ipc_stream(stream).unwrap_err().message.contains("nested more than"));
}

#[test]
fn omitted_value_is_the_stored_one_and_null_in_a_new_row() {
    let schema = Schema::new(vec![
        Field::new("a", DataType::Int64, true),
        Field::new("b", DataType::Int64, false),
    ]);
    let input = build_batch([
        ("a", &Int8Array::from(vec![Some(9), None, Some(3), Some(9)])),
        ("a.omitted", &BooleanArray::from(vec![true, false, false, true])),
        ("b", &Int8Array::from(vec![None, None, Some(3), Some(4)])),
        ("b.omitted", &BooleanArray::from(vec![true, true, false, false])),
    ]);
    let rows = PartialBatch::new(&input, &schema).unwrap();
    let stored = build_batch([
        ("b", &Int64Array::from(vec![20, 21])),
        ("a", &Int64Array::from(vec![10, 11])),
    ]);
    let merged = rows.merge_stored_rows(&stored, &[Some(1), Some(0), Some(0), None]).unwrap();
    assert_eq!(merged.column(0).as_ref(), &Int64Array::from(vec![Some(11), None, Some(3), None]));
    assert_eq!(merged.column(1).as_ref(), &Int64Array::from(vec![21, 20, 3, 4]));
    for result in [rows.merge_stored_rows(&stored, &[None; 4]), rows.fill_with_nulls()] {
        assert!(result.unwrap_err().message.contains("\"b\" is missing from a new row"));
    }
}

#[test]
fn key_of_another_type_is_an_error() {
    let build_keys = |texts: &[&str], integers: &[i128]| {
        let mut keys = KeyList::default();
        texts.iter().for_each(|text| keys.push_bytes(text.as_bytes()));
        integers.iter().for_each(|&value| keys.push_integer(value));
        keys
    };
    let (integer_field, text_field) = (build_field(DataType::Int64), build_field(DataType::Utf8));
    let keys = convert_json_keys(&build_keys(&["-9007199254740993"], &[7]), &integer_field);
    assert_eq!(keys.unwrap(), build_keys(&[], &[-9_007_199_254_740_993, 7]));
    let digits = build_keys(&["42"], &[]);
    assert_eq!(convert_json_keys(&digits, &text_field).unwrap(), digits);
    let uuid = build_keys(&["30313233-3435-3637-3839-616263646566"], &[]);
    let uuid_field = build_field(DataType::FixedSizeBinary(16));
    assert_eq!(
        convert_json_keys(&uuid, &uuid_field).unwrap(),
        build_keys(&["0123456789abcdef"], &[])
    );

    assert!(check_keys(&digits, &integer_field).is_err());
    assert!(convert_json_keys(&digits, &uuid_field).is_err());
    assert!(convert_json_keys(&build_keys(&[], &[42]), &text_field).is_err());
    for text in ["", "a", "4.0", "+4", "04", " 4", "9223372036854775808"] {
        let error = convert_json_keys(&build_keys(&[text], &[]), &integer_field).unwrap_err();
        assert!(error.message.contains("primary key \"c\", which has type Int64"), "{error}");
    }
    for keys in [&Float64Array::from(vec![1.0]) as &dyn Array, &Date32Array::from(vec![1])] {
        let field = build_field(keys.data_type().clone());
        assert!(convert_keys(keys, &field, &integer_field).is_err());
    }
}

#[test]
fn expansion_is_measured_before_it_happens() {
    let text = StringArray::from(vec!["a".repeat(1000)]);
    let dictionary = DictionaryArray::new(Int8Array::from(vec![0; 1000]), Arc::new(text.clone()));
    let runs = RunArray::<Int32Type>::try_new(&Int32Array::from(vec![1000]), &text).unwrap();
    let views = cast(&dictionary, &DataType::Utf8View).unwrap();
    let schema = Schema::new(vec![build_field(DataType::Utf8)]);
    for array in [&dictionary as &dyn Array, &runs, &views] {
        let batch = build_batch([("c", array)]);
        assert_eq!(measure_rows(&batch, &schema), 1_004_000);
        assert_eq!(count_rows_within(&batch, &schema, 100_400), 100);
        assert_eq!(count_rows_within(&batch, &schema, 1), 1);
    }

    // Each level multiplies the size by 1,000.
    let repeat_values = |values: ArrayRef| -> ArrayRef {
        let element = Arc::new(Field::new_list_field(values.data_type().clone(), true));
        let (starts, lengths) = (vec![0; 1000].into(), vec![1000; 1000].into());
        Arc::new(ListViewArray::new(element, starts, lengths, values, None))
    };
    let lists = (0..8).fold(Arc::new(dictionary) as ArrayRef, |values, _| repeat_values(values));
    let batch = build_batch([("c", &lists)]);
    let error = conform_batch(&batch, &build_table_schema(&batch.schema()).unwrap()).unwrap_err();
    assert_eq!(error.kind, ErrorKind::LimitExceeded);
}

#[test]
fn compressed_stream_allocates_no_more_than_was_measured() {
    let zeros = build_batch([("c", &PrimitiveArray::<Int64Type>::from(vec![0; 0x12_3456]))]);
    for codec in [CompressionType::ZSTD, CompressionType::LZ4_FRAME] {
        let options = IpcWriteOptions::default().try_with_compression(Some(codec)).unwrap();
        let mut writer =
            StreamWriter::try_new_with_options(Vec::new(), &zeros.schema(), options).unwrap();
        writer.write(&zeros).unwrap();
        let mut stream = writer.into_inner().unwrap();
        let size_bytes = measure_ipc_messages(&stream).unwrap();
        assert!((8 * 0x12_3456..9 * 0x12_3456).contains(&size_bytes));
        assert_eq!(read_ipc_stream(stream.clone().into()).unwrap().1, std::slice::from_ref(&zeros));

        let declared_size = (8 * 0x12_3456_u64).to_le_bytes();
        let offset = stream.windows(8).rposition(|bytes| bytes == declared_size).unwrap();
        stream[offset + 2] = 1;
        let error = read_ipc_stream(stream.into()).unwrap_err();
        assert!(
            codec == CompressionType::ZSTD || error.message.contains("declared size"),
            "{error}"
        );
    }
    let plain_stream = write_ipc_stream(&zeros.schema(), &[zeros]).unwrap();
    assert_eq!(measure_ipc_messages(&plain_stream).unwrap(), 0);
}

#[test]
fn other_format_is_named_and_is_not_taken_for_a_large_message() {
    for (body, cause) in
        [("ARROW1\0\0", "Arrow file"), ("[{\"id\": 1}]", "JSON"), ("id,v\n", "CSV")]
    {
        let error = IpcStreamDecoder::measure_message(body.as_bytes()).unwrap_err();
        assert!(error.kind == ErrorKind::InvalidInput && error.message.contains(cause), "{error}");
    }
}
