//! Definitions and data files.

use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use arrow::{
    array::{ArrayRef, AsArray, RecordBatch, StringArray, UInt32Array},
    compute::take_record_batch,
    datatypes::{DataType, Field, Schema},
};
use bytes::Bytes;
use lance_table::format::pb;
use pennon_core::{DataFile, ErrorKind, TableId, error};
use pennon_lance::*;
use proptest::prelude::*;
use prost::Message;
use tokio::sync::Barrier;

use crate::{
    arbitrary::generate_batch,
    fixture::{MemoryFile, build_rows, write_fragment},
};

fn build_schema(schema: &Schema) -> TableSchema {
    TableSchema::new(&build_definition(schema, None).unwrap()).unwrap()
}

fn build_schema_with_format(schema: &Schema, version: &str) -> TableSchema {
    let mut definition = build_definition(schema, None).unwrap();
    let format =
        pb::manifest::DataStorageFormat { file_format: "lance".into(), version: version.into() };
    let patch = pb::Manifest { data_format: Some(format), ..Default::default() }.encode_to_vec();
    definition.lance_manifest = [&definition.lance_manifest[..], &patch].concat().into();
    TableSchema::new(&definition).unwrap()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn file_returns_the_rows_that_were_written(
        batch in generate_batch(),
        format_version in prop::sample::select(vec!["2.0", "2.1", "2.2", "2.2"]),
    ) {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async {
            let schema = build_schema_with_format(&batch.schema(), format_version);
            // A registered table may have an older format, which must refuse what it cannot store.
            let is_older_format = format_version != "2.2";
            let batch = match schema.conform_batch(&batch) {
                Err(_) if is_older_format => return,
                batch => batch.unwrap(),
            };
            if is_older_format && encode_file(&schema, std::slice::from_ref(&batch)).await.is_err() {
                return;
            }
            let (fragment, source) = write_fragment(&schema, &batch).await;
            let offsets = fragment.physical_row_count / 3..fragment.physical_row_count;
            let last_offset = fragment.physical_row_count - 1;
            let last_row = take_fragment_rows(&schema, &fragment, &[last_offset], None, source.clone()).await;
            assert_eq!(last_row.unwrap(), batch.slice(last_offset as usize, 1));
            let row = read_fragment_row(&schema, &fragment, offsets.start, source.clone()).await;
            assert_eq!(row.unwrap(), batch.slice(offsets.start as usize, 1));
            let all_rows = read_fragment(&schema, &fragment, 0..offsets.end, None, source.clone()).await;
            assert_eq!(all_rows.unwrap(), batch);
            let expected = batch.slice(offsets.start as usize, offsets.len());
            assert_eq!(read_fragment(&schema, &fragment, offsets, None, source).await.unwrap(), expected);
        });
    }
}

#[tokio::test]
async fn small_file_takes_one_read() {
    let rows = build_rows(0..40);
    let schema = build_schema(&rows.schema());
    let (fragment, source) = write_fragment(&schema, &rows).await;
    assert_eq!(read_fragment(&schema, &fragment, 0..40, None, source.clone()).await.unwrap(), rows);
    assert_eq!(source.read_count.load(Ordering::Relaxed), 1);
}

/// Answers no read until as many are in flight as the barrier counts.
struct BarrierFile(Arc<MemoryFile>, Barrier);

#[async_trait::async_trait]
impl FileSource for BarrierFile {
    fn get_table_id(&self) -> TableId {
        self.0.get_table_id()
    }

    async fn read_range(&self, file: &DataFile, range: Range<u64>) -> pennon_core::Result<Bytes> {
        self.1.wait().await;
        self.0.read_range(file, range).await
    }
}

#[tokio::test]
async fn columns_are_read_concurrently_once_the_metadata_is_cached() {
    let rows = build_rows(0..2000);
    let schema = build_schema(&rows.schema());
    let (fragment, source) = write_fragment(&schema, &rows).await;
    read_fragment(&schema, &fragment, 0..10, None, source.clone()).await.unwrap();
    let source = Arc::new(BarrierFile(source, Barrier::new(rows.num_columns())));
    let read = read_fragment(&schema, &fragment, 1000..1200, None, source);
    let batch = tokio::time::timeout(Duration::from_secs(60), read)
        .await
        .expect("the reads are sequential");
    assert_eq!(batch.unwrap(), rows.slice(1000, 200));
}

/// Counts no read of a shared range, as if each were cached.
struct SharingFile(Arc<MemoryFile>);

#[async_trait::async_trait]
impl FileSource for SharingFile {
    fn get_table_id(&self) -> TableId {
        self.0.get_table_id()
    }

    async fn read_range(&self, file: &DataFile, range: Range<u64>) -> pennon_core::Result<Bytes> {
        assert!(range.end - range.start < 16 << 10, "{range:?}");
        self.0.read_range(file, range).await
    }

    async fn read_shared_range(
        &self,
        _: &DataFile,
        range: Range<u64>,
    ) -> pennon_core::Result<Bytes> {
        Ok(self.0.contents.clone()?.slice(range.start as usize..range.end as usize))
    }
}

#[tokio::test]
async fn single_row_takes_one_small_read_for_each_wide_column() {
    let rows = build_rows(0..2000);
    let schema = build_schema(&rows.schema());
    let (fragment, file) = write_fragment(&schema, &rows).await;
    // The first pass also reads the metadata of each page.
    for _ in 0..2 {
        file.read_count.store(0, Ordering::Relaxed);
        for offset in (0..2000).step_by(10) {
            let source = Arc::new(SharingFile(file.clone()));
            let row = read_fragment_row(&schema, &fragment, offset, source).await;
            assert_eq!(row.unwrap(), rows.slice(offset as usize, 1));
        }
    }
    assert_eq!(file.read_count.load(Ordering::Relaxed), 2 * 200);
}

#[tokio::test]
async fn streamed_file_supports_projected_reads_and_takes() {
    let rows = build_rows(0..6000);
    let schema = build_schema(&rows.schema());
    let mut encoder = FileEncoder::new(&schema).unwrap();
    let mut chunks = Vec::new();
    for offset in (0..6000).step_by(500) {
        chunks.extend(encoder.write_batch(&rows.slice(offset, 500)).await.unwrap());
    }
    assert!(!chunks.is_empty(), "the encoder buffered the whole file");
    chunks.extend(encoder.finish().await.unwrap().0);
    let (mut fragment, _) = write_fragment(&schema, &rows).await;
    let contents = chunks.concat();
    fragment.files[0].size_bytes = contents.len() as u64;
    let source = Arc::new(MemoryFile { contents: Ok(contents.into()), read_count: 0.into() });

    let batch = read_fragment(&schema, &fragment, 2500..3500, None, source.clone()).await;
    assert_eq!(batch.unwrap(), rows.slice(2500, 1000));
    let (columns, offsets) = (["text".to_owned(), "id".to_owned()], vec![5999, 3, 3, 700]);
    let batch = take_fragment_rows(&schema, &fragment, &offsets, Some(&columns), source).await;
    let expected = take_record_batch(&rows.project(&[2, 0]).unwrap(), &UInt32Array::from(offsets));
    assert_eq!(batch.unwrap(), expected.unwrap());
}

#[tokio::test]
async fn column_ranges_hold_all_that_a_scan_needs() {
    let rows = build_rows(0..1000);
    let schema = build_schema(&rows.schema());
    let (mut fragment, source) = write_fragment(&schema, &rows).await;
    let columns = ["text".to_owned()];
    let ranges =
        get_column_ranges(&schema, &fragment, Some(&columns), source.clone()).await.unwrap();
    let range_bytes: u64 = ranges.iter().map(|(_, range)| range.end - range.start).sum();
    assert!(range_bytes < fragment.get_size_bytes() / 3, "{ranges:?}");

    let original = source.contents.clone().unwrap();
    let mut contents = vec![0xff; original.len()];
    for (_, range) in ranges {
        let range = range.start as usize..range.end as usize;
        contents[range.clone()].copy_from_slice(&original[range]);
    }
    fragment.files[0].id = pennon_core::FileId(uuid::Uuid::new_v4());
    let source = Arc::new(MemoryFile { contents: Ok(contents.into()), read_count: 0.into() });
    let batch = read_fragment(&schema, &fragment, 0..1000, Some(&columns), source).await;
    assert_eq!(batch.unwrap(), rows.project(&[2]).unwrap());
}

#[tokio::test]
async fn source_error_keeps_its_kind_and_corrupt_file_is_an_error() {
    let rows = build_rows(0..1000);
    let schema = build_schema(&rows.schema());
    let (fragment, _) = write_fragment(&schema, &rows).await;
    let zeros = vec![0; fragment.get_size_bytes() as usize];
    for (contents, expected_kind) in [
        (Err(error!(Overloaded, "the store is throttled")), ErrorKind::Overloaded),
        (Ok(zeros.into()), ErrorKind::Internal),
    ] {
        let source = Arc::new(MemoryFile { contents, read_count: 0.into() });
        let error = read_fragment(&schema, &fragment, 0..10, None, source).await.unwrap_err();
        assert_eq!(error.kind, expected_kind, "{error}");
    }
}

#[tokio::test]
async fn json_column_is_text_before_and_after_a_file() {
    let metadata = [("ARROW:extension:name".to_owned(), "arrow.json".to_owned())];
    let field = Field::new("document", DataType::Utf8, true).with_metadata(metadata.into());
    let schema = build_schema(&Schema::new(vec![field]));
    let build_batch = |text| {
        let column = Arc::new(StringArray::from(vec![Some(text), None])) as ArrayRef;
        schema.conform_batch(&RecordBatch::try_from_iter([("document", column)]).unwrap())
    };
    let batch = build_batch(r#"{ "b": 1, "a": [2] }"#).unwrap();
    assert_eq!(batch.column(0).as_string::<i32>().value(0), r#"{"a":[2],"b":1}"#);
    let (fragment, source) = write_fragment(&schema, &batch).await;
    assert_eq!(read_fragment(&schema, &fragment, 0..2, None, source).await.unwrap(), batch);
    assert_eq!(build_batch("{").unwrap_err().kind, ErrorKind::InvalidInput);
}

#[test]
fn definition_declares_the_key_and_does_not_depend_on_map_order() {
    let build = || {
        let metadata = || (0..20).map(|index| (format!("key{index}"), index.to_string())).collect();
        let field = Field::new("id", DataType::Utf8, true).with_metadata(metadata());
        build_definition(&Schema::new_with_metadata(vec![field], metadata()), Some("id")).unwrap()
    };
    assert_eq!(build(), build());
    let schema = TableSchema::new(&build()).unwrap();
    assert_eq!(schema.get_primary_key_index(), Some(0));
    assert!(!schema.get_arrow_schema().field(0).is_nullable());
    assert_eq!(build_definition(schema.get_arrow_schema(), None).unwrap(), build());
}

#[test]
fn definition_refuses_what_pennon_cannot_store() {
    let build_field = |name, data_type| Field::new(name, data_type, true);
    let blob_metadata = [("lance-encoding:blob".to_owned(), "true".to_owned())];
    let interval = DataType::Interval(arrow::datatypes::IntervalUnit::DayTime);
    for (fields, primary_key, cause) in [
        (vec![], None, "at least one column"),
        (vec![build_field("a", DataType::Int8)], Some("b"), "\"b\" is not in the schema"),
        (vec![build_field("a", DataType::Float32)], Some("a"), "has type Float32"),
        (vec![build_field("_rowid", DataType::UInt64)], None, "reserved"),
        (vec![build_field("a", DataType::Int8); 2], None, "cannot store the schema"),
        (vec![build_field("a", interval)], None, "which Lance cannot store"),
        (
            vec![build_field("a", DataType::LargeBinary).with_metadata(blob_metadata.into())],
            None,
            "blob",
        ),
    ] {
        let error = build_definition(&Schema::new(fields), primary_key).unwrap_err();
        assert!(error.message.contains(cause), "{error}");
    }
}
