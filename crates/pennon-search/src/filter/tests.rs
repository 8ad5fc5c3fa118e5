use std::sync::Arc;

use arrow::{array::*, compute::cast, datatypes::*};
use pennon_core::{ErrorKind, Result, RowTtl};

use super::{ColumnValues, Filter};

fn build_batch() -> RecordBatch {
    let names: ArrayRef =
        Arc::new(LargeStringArray::from(vec![Some("a"), None, Some("c"), Some("a")]));
    let metadata = StructArray::new(
        vec![Field::new("user", DataType::LargeUtf8, true)].into(),
        vec![names],
        Some(vec![true, true, true, false].into()),
    );
    let prices =
        Decimal128Array::from(vec![100, 150, -25, 0]).with_precision_and_scale(5, 2).unwrap();
    let kinds: DictionaryArray<Int8Type> = ["x", "y", "x", "it's"].into_iter().collect();
    let digests =
        FixedSizeBinaryArray::try_from_iter([[1, 2], [3, 4], [0, 0], [1, 2]].iter()).unwrap();
    let columns: [(_, ArrayRef); 14] = [
        ("n", Arc::new(Int32Array::from(vec![Some(1), Some(2), None, Some(-4)]))),
        ("Other n", Arc::new(Int32Array::from(vec![1, 1, 1, 1]))),
        ("large", Arc::new(UInt64Array::from(vec![u64::MAX, u64::MAX - 1, 0, 1]))),
        ("score", Arc::new(Float32Array::from(vec![0.1, -0.0, 0.0, 2.5]))),
        ("flag", Arc::new(BooleanArray::from(vec![Some(true), Some(false), None, Some(true)]))),
        ("metadata", Arc::new(metadata)),
        ("price", Arc::new(prices)),
        ("kind", Arc::new(kinds)),
        ("digest", Arc::new(digests)),
        (
            "timestamp",
            Arc::new(TimestampSecondArray::from(vec![0, 60, 3600, 86_400]).with_timezone("UTC")),
        ),
        (
            "local",
            Arc::new(TimestampNanosecondArray::from(vec![0, 1, 2, 3]).with_timezone("Asia/Seoul")),
        ),
        ("current_date", Arc::new(NullArray::new(4))),
        ("date", Arc::new(Date32Array::from(vec![0, 1, 2, 3]))),
        ("nothing", Arc::new(NullArray::new(4))),
    ];
    RecordBatch::try_from_iter(columns).unwrap()
}

fn select_rows(text: &str) -> Result<Vec<usize>> {
    let batch = build_batch();
    let filter = Filter::parse(text, batch.schema_ref())?;
    let columns: Vec<_> = filter
        .get_columns()
        .iter()
        .map(|it| ColumnValues::new(it.extract_values(&batch).unwrap()))
        .collect();
    Ok(filter.evaluate(&columns, batch.num_rows()).unwrap().set_indices().collect())
}

fn check_cases(cases: &[(&str, &[usize])]) {
    for (text, expected_rows) in cases {
        assert_eq!(select_rows(text).as_deref(), Ok(*expected_rows), "{text}");
    }
}

#[test]
fn null_follows_three_valued_logic() {
    check_cases(&[
        ("n != 1", &[1, 3]),
        ("NOT n = 1", &[1, 3]),
        ("n = NULL OR NOT (n = NULL)", &[]),
        ("n = 1 OR score = 0", &[0, 1, 2]),
        ("NOT (n = 1 AND score = 2.5)", &[0, 1, 2, 3]),
        ("n IN (1, NULL)", &[0]),
        ("n NOT IN (1, NULL)", &[]),
        ("n NOT IN (1, 2)", &[3]),
        ("n IS NULL", &[2]),
        ("nothing IS NULL AND n IS NOT NULL", &[0, 1, 3]),
        ("NOT flag", &[1]),
        ("metadata.user IS NULL", &[1, 3]),
        ("metadata.user = 'a'", &[0]),
        ("NOT metadata.user = ''", &[0, 2]),
        ("true", &[0, 1, 2, 3]),
    ]);
}

#[test]
fn long_list_agrees_with_comparisons() {
    let padding = Vec::from_iter((100..2000).map(|number| format!("-{number}"))).join(", ");
    for list in ["1, -4", "1, NULL", "1.5, 2.0, 99999999999"] {
        for operator in ["IN", "NOT IN"] {
            let expected = select_rows(&format!("n {operator} ({list})")).unwrap();
            assert_eq!(
                select_rows(&format!("n {operator} ({list}, {padding})")).unwrap(),
                expected
            );
        }
    }
}

#[test]
fn literals_are_compared_without_loss() {
    check_cases(&[
        ("n > 1.5", &[1]),
        ("n = 2.0 OR n = -4e0", &[1, 3]),
        ("1 < n", &[1]),
        ("n < 99999999999", &[0, 1, 3]),
        ("n NOT BETWEEN -4 AND 1", &[1]),
        ("large = 18446744073709551615", &[0]),
        ("large > 18446744073709551614 AND large < 1e30", &[0]),
        ("large > -1", &[0, 1, 2, 3]),
        ("score = 0.1", &[0]),
        ("score = -0.0", &[1, 2]),
        ("price = 1.5 OR price < -0.249", &[1, 2]),
        ("kind = 'it''s' OR KIND = \"y\"", &[1, 3]),
        ("digest = X'0102'", &[0, 3]),
        ("timestamp >= TIMESTAMP '1970-01-01 01:00:00'", &[2, 3]),
        ("timestamp = '1970-01-01T02:01:00+02:00'", &[1]),
        ("timestamp < '9999-01-01'", &[0, 1, 2, 3]),
        ("date == DATE '1970-01-03'", &[2]),
        ("n > `Other n`", &[1]),
    ]);
}

#[test]
fn other_expressions_are_refused_with_the_way_through_lance() {
    let nested_calls = format!("{}n{}", "NOT(".repeat(40), " n)".repeat(40));
    let long_sum = format!("n = 1{}", "+1".repeat(500));
    for text in [
        "",
        "kind LIKE 'x%'",
        "lower(kind) = 'x'",
        "n + 1 = 2",
        "n = '1'",
        "kind = 1",
        "n",
        "n = score",
        "kind = DATE '1970-01-01'",
        "n = 1; n = 2",
        "n IN (SELECT 1)",
        "timestamp < '1970-01-01 00:00:00.5'",
        "date < '1970-01-02 12:00:00'",
        &nested_calls,
        &long_sum,
    ] {
        let error = select_rows(text).unwrap_err();
        assert!(
            error.kind == ErrorKind::InvalidInput && error.message.contains("to_lance()"),
            "{error}"
        );
    }
    assert_eq!(select_rows("absent = 1").unwrap_err().kind, ErrorKind::ColumnNotFound);
    let long_chain = format!("flag{}", " OR flag".repeat(20_000));
    assert_eq!(select_rows(&long_chain).unwrap_err().kind, ErrorKind::LimitExceeded);
    assert_eq!(select_rows(&format!("flag{}", " OR flag".repeat(512))).unwrap(), [0, 3]);
}

#[test]
fn literal_that_lance_reads_otherwise_is_refused_with_another_spelling() {
    for (text, spelling) in [
        ("large > 18446744073709551614.5", "an integer"),
        ("n IN (1, 1.00000000000000000001)", "an integer"),
        ("score = 1.0000000596046448", "float32"),
        ("timestamp = '1970-01-01 00:00:60'", "leap second"),
        ("Current_Date IS NULL", "`Current_Date`"),
        ("timestamp < DATE '1970-01-01 01:00:00'", "TIMESTAMP"),
        ("local < DATE '1970-01-02'", "+00:00"),
        ("local < '1970-01-01 01:00:00'", "+00:00"),
        ("local < TIMESTAMP '1970-01-01 00:00:00.000000002Z'", "TIMESTAMP(9)"),
        ("\"n\" = 1", "`n`"),
        ("\"knid\" != kind", "`knid`"),
        ("kind IN ('x', \"Kind\")", "'Kind'"),
    ] {
        let error = select_rows(text).unwrap_err();
        assert!(
            error.kind == ErrorKind::InvalidInput && error.message.contains(spelling),
            "{error}"
        );
    }
    check_cases(&[("local < TIMESTAMP(9) '1970-01-01 09:00:00.000000002+09:00'", &[0, 1])]);
}

#[test]
fn time_to_live_of_any_length_selects_the_older_rows() {
    const YEAR_S: i64 = 365 * 86_400;
    let times = TimestampSecondArray::from(vec![-200 * YEAR_S, -YEAR_S, YEAR_S]);
    let seconds = cast(&times, &DataType::Int64).unwrap();
    let nanoseconds = DataType::Timestamp(TimeUnit::Nanosecond, Some("+09:00".into()));
    let types = [times.data_type().clone(), nanoseconds, DataType::Date32, DataType::Date64];
    let mut arrays = Vec::from(types.map(|data_type| cast(&times, &data_type).unwrap()));
    arrays.extend([cast(&seconds, &DataType::Float64).unwrap(), seconds]);
    for array in arrays {
        let batch = RecordBatch::try_from_iter([("at", array.clone())]).unwrap();
        for (year_count, expected_count) in [(1, 3), (10, 2), (100, 1), (1000, 0), (u64::MAX, 0)] {
            let ttl =
                RowTtl { column: "at".into(), ttl_s: year_count.saturating_mul(YEAR_S as u64) };
            let filter = Filter::select_expired_rows(&ttl, 10 * YEAR_S as u64, batch.schema_ref());
            let is_match = filter.unwrap().evaluate(&[ColumnValues::new(array.clone())], 3);
            assert_eq!(is_match.unwrap().count_set_bits(), expected_count, "{array:?}, {ttl:?}");
        }
    }
}

#[test]
fn strings_with_one_hash_are_distinguished() {
    let strings = StringArray::from_iter_values((0..1 << 20).map(|number| number.to_string()));
    let batch = RecordBatch::try_from_iter([("text", Arc::new(strings) as ArrayRef)]).unwrap();
    let filter = Filter::parse("text = '77'", batch.schema_ref()).unwrap();
    let is_match = filter.evaluate(&[ColumnValues::new(batch.column(0).clone())], batch.num_rows());
    assert_eq!(Vec::from_iter(is_match.unwrap().set_indices()), [77]);
}
