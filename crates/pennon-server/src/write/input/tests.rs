use std::{convert::Infallible, pin::pin};

use arrow::{
    array::{ArrayRef, DictionaryArray, Int32Array, RecordBatch, StringArray},
    compute::{cast, concat},
    datatypes::DataType,
    ipc::{
        CompressionType,
        writer::{DictionaryHandling, IpcWriteOptions, StreamWriter},
    },
};
use pennon_core::ErrorKind;
use pennon_rows::write_ipc_stream;

use super::*;
use crate::{
    runtime::{MemoryBudget, MemoryClass},
    write::memory::WorkingMemory,
};

const LIMITS: SegmentLimits = SegmentLimits { target_bytes: 100_000, max_bytes: 1 << 20 };

async fn open_directory(max_bytes: u64) -> (Arc<MemoryBudget>, Arc<SpoolDirectory>) {
    let budget = MemoryBudget::open_for_test(128 << 20).await;
    (budget.clone(), SpoolDirectory::new(std::env::temp_dir(), max_bytes, budget, Arc::default()))
}

fn build_batch(values: ArrayRef) -> RecordBatch {
    RecordBatch::try_from_iter([("value", values)]).unwrap()
}

fn build_text_batch(row_count: usize) -> RecordBatch {
    build_batch(Arc::new(StringArray::from(vec!["x".repeat(1000); row_count])))
}

fn encode_batches(batches: &[RecordBatch], options: IpcWriteOptions) -> Bytes {
    let schema = batches[0].schema();
    let mut writer = StreamWriter::try_new_with_options(Vec::new(), &schema, options).unwrap();
    batches.iter().for_each(|batch| writer.write(batch).unwrap());
    writer.into_inner().unwrap().into()
}

fn split_into_chunks(
    data: Bytes,
    chunk_bytes: usize,
) -> impl Stream<Item = Result<Bytes, Infallible>> + use<> {
    let chunks = data.chunks(chunk_bytes).map(|chunk| Ok(data.slice_ref(chunk)));
    stream::iter(chunks.collect::<Vec<_>>())
}

async fn receive_input(data: Bytes, directory: &Arc<SpoolDirectory>) -> Result<Input> {
    let mut input = Input::from_stream(split_into_chunks(data, 4093), directory, LIMITS).await?;
    input.receive_all_segments().await.map(|()| input)
}

async fn read_batches(segment: &Segment, budget: &Arc<MemoryBudget>) -> Result<Vec<RecordBatch>> {
    let (mut memory, mut batches) = (WorkingMemory::new(budget, 0), Vec::new());
    let mut reader = RowReader::open(segment, &mut memory).await?;
    let schema = build_text_batch(0).schema();
    while let Some(rows) = reader.peek_rows(&schema, 1 << 20, 700, &mut memory)? {
        reader.skip_rows(rows.num_rows());
        batches.push(rows);
    }
    Ok(batches)
}

fn concatenate_texts(batches: &[RecordBatch]) -> ArrayRef {
    let texts: Vec<_> =
        batches.iter().map(|it| cast(it.column(0), &DataType::Utf8).unwrap()).collect();
    concat(&texts.iter().map(AsRef::as_ref).collect::<Vec<_>>()).unwrap()
}

#[tokio::test]
async fn each_segment_decodes_alone_with_replaced_or_extended_dictionaries() {
    let (budget, directory) = open_directory(u64::MAX).await;
    let build_dictionary_batch = |value_count: i32| {
        let values = (0..value_count).map(|index| format!("{index:0100}"));
        let values = Arc::new(StringArray::from_iter_values(values));
        let keys = Int32Array::from_iter_values((0..9000).map(|index| index % value_count));
        build_batch(Arc::new(DictionaryArray::new(keys, values)))
    };
    let batches = [10, 10, 10, 10, 900, 900, 901, 901, 5, 5, 5].map(build_dictionary_batch);
    for handling in [DictionaryHandling::Resend, DictionaryHandling::Delta] {
        let options = IpcWriteOptions::default().with_dictionary_handling(handling);
        let input = receive_input(encode_batches(&batches, options), &directory).await.unwrap();
        assert!(input.get_segments().len() >= 5);
        assert_eq!(input.decode_schema().unwrap(), batches[0].schema());
        let mut decoded_batches = Vec::new();
        for segment in input.get_segments() {
            decoded_batches.extend(read_batches(segment, &budget).await.unwrap());
        }
        assert!(concatenate_texts(&decoded_batches) == concatenate_texts(&batches));
    }
}

#[tokio::test]
async fn malformed_or_oversized_stream_is_refused() {
    let (_, directory) = open_directory(1 << 20).await;
    let encode = |batches: &[_]| write_ipc_stream(&build_text_batch(0).schema(), batches).unwrap();
    let data = encode(&[build_text_batch(50)]);
    for (data, expected_kind, expected_text) in [
        (Bytes::new(), ErrorKind::InvalidInput, "no schema"),
        (data.slice(..data.len() / 2), ErrorKind::InvalidInput, "inside a message"),
        (data.repeat(2).into(), ErrorKind::InvalidInput, "after its end"),
        (encode(&[build_text_batch(2000)]), ErrorKind::LimitExceeded, "smaller record batches"),
        (encode(&vec![build_text_batch(50); 30]), ErrorKind::LimitExceeded, "upload_spool_bytes"),
    ] {
        let error = receive_input(data, &directory).await.err().unwrap();
        assert!(error.kind == expected_kind && error.message.contains(expected_text), "{error}");
    }
    // The failures have returned their disk space.
    receive_input(encode(&[build_text_batch(400)]), &directory).await.unwrap();
}

#[tokio::test]
async fn stalled_client_holds_no_reservation_and_times_out() {
    let (budget, directory) = open_directory(u64::MAX).await;
    let data = encode_batches(&[build_text_batch(900)], IpcWriteOptions::default());
    let (stall_sender, stall_receiver) = tokio::sync::oneshot::channel();
    let stall = async {
        stall_sender.send(()).unwrap();
        std::future::pending().await
    };
    let chunks = split_into_chunks(data.slice(..800_000), 100_000).chain(stream::once(stall));
    let mut input = Input::from_stream(chunks, &directory, LIMITS).await.unwrap();
    let mut receive = pin!(input.receive_segment());
    assert!(tokio::select! { _ = &mut receive => false, _ = stall_receiver => true });

    let max_bytes = budget.get_max_bytes(MemoryClass::Request);
    drop(budget.try_reserve(MemoryClass::Request, max_bytes).unwrap());
    tokio::time::pause();
    assert_eq!(receive.await.unwrap_err().kind, ErrorKind::Unavailable);
}

#[tokio::test]
async fn compressed_rows_count_by_their_decoded_size_one_batch_at_a_time() {
    let (budget, _) = open_directory(0).await;
    let row_count = budget.get_max_bytes(MemoryClass::Request) / 1000;
    let options = IpcWriteOptions::default().try_with_compression(Some(CompressionType::ZSTD));
    let encode = |batches: &[_]| {
        Segment::Buffered(encode_batches(batches, options.as_ref().unwrap().clone()), None)
    };

    let error = read_batches(&encode(&[build_text_batch(row_count)]), &budget).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::LimitExceeded);
    let batches = vec![build_text_batch(row_count / 4); 8];
    let decoded_batches = read_batches(&encode(&batches), &budget).await.unwrap();
    assert!(concatenate_texts(&decoded_batches) == concatenate_texts(&batches));
}
