//! Sends the rows of a large write in chunks, which the node encodes and uploads as they arrive.

use std::{sync::Arc, time::Duration};

use arrow::{
    array::{Array, RecordBatch},
    datatypes::{DataType, Schema},
};
use bytes::Bytes;
use futures::future::try_join;
use parking_lot::Mutex;
use pennon_core::{ErrorKind, Result};
use pennon_proto::service::{UploadRequest, UploadTarget, WriteOperation, method};
use pennon_rows::write_ipc_stream;
use pennon_transport::{Connection, encode_message};
use tokio::time::Instant;

use crate::{
    client::generate_id, node::Payload, request::Request, router::Router, run_computation,
};

/// More rows than this are sent in chunks, whose replies show the progress on a slow link.
const MAX_SINGLE_REQUEST_BYTES: usize = 2 << 20;
/// The smallest node counts this as a small message, which does not compete with the write itself.
const CHUNK_BYTES: usize = 1000 << 10;
const CHUNK_RETRY_DELAY: Duration = Duration::from_millis(50);
/// The node makes its files of whole record batches.
const TARGET_BATCH_BYTES: usize = 4 << 20;
/// The node may process a whole upload after its last chunk. That time, at this rate, is added to
/// the write timeout.
const MIN_PROCESSING_BYTES_PER_S: u64 = 10 << 20;
/// Progress restarts the write timeout until the rows have been sent this many times.
const MAX_TRANSFER_COUNT: usize = 4;

pub(crate) struct Upload {
    target: UploadTarget,
    rows: Bytes,
    progress: Mutex<UploadProgress>,
}

/// The progress of all attempts.
struct UploadProgress {
    sent_bytes: usize,
    progressed_at: Instant,
}

/// An Arrow IPC stream for [`WriteOperation`], with large batches split.
pub async fn encode_rows(schema: &Schema, batches: &[RecordBatch]) -> Result<Bytes> {
    // Each slice of a view array would carry all of the array's buffers.
    let has_views = schema
        .flattened_fields()
        .iter()
        .any(|field| matches!(field.data_type(), DataType::Utf8View | DataType::BinaryView));
    let (mut slices, mut total_size) = (Vec::new(), 0);
    for batch in batches {
        let get_size =
            |column: &Arc<dyn Array>| column.to_data().get_slice_memory_size().unwrap_or(0);
        let size: usize = batch.columns().iter().map(get_size).sum();
        total_size += size;
        let slice_count = if has_views { 1 } else { size / TARGET_BATCH_BYTES + 1 };
        let row_count = batch.num_rows();
        let slice_row_count = row_count.div_ceil(slice_count).max(1);
        let slice = |offset| batch.slice(offset, slice_row_count.min(row_count - offset));
        slices.extend((0..row_count).step_by(slice_row_count).map(slice));
    }
    let schema = schema.clone();
    run_computation(total_size, move || write_ipc_stream(&schema, &slices)).await
}

impl<'a> Request<'a> {
    /// One request, or an upload if `target` has many rows.
    pub fn new_row_write(router: &'a Arc<Router>, mut target: UploadTarget) -> Result<Self> {
        let rows = match &mut target {
            UploadTarget::CreateTable(request) => Some(&mut request.data),
            UploadTarget::Write(request) => match &mut request.operation {
                WriteOperation::Append(rows)
                | WriteOperation::Upsert(rows)
                | WriteOperation::Update(rows) => Some(rows),
                WriteOperation::Delete(_) | WriteOperation::DeleteTypedKeys { .. } => None,
            },
        };
        match (
            rows.filter(|rows| rows.len() > MAX_SINGLE_REQUEST_BYTES).map(std::mem::take),
            target,
        ) {
            (None, UploadTarget::Write(request)) => {
                Self::new_write(router, method::WRITE, &request)
            }
            (None, UploadTarget::CreateTable(request)) => {
                Self::new_write(router, method::CREATE_TABLE, &request)
            }
            (Some(rows), target) => {
                let progress =
                    Mutex::new(UploadProgress { sent_bytes: 0, progressed_at: Instant::now() });
                let request = Self::new_write(router, method::START_UPLOAD, &())?;
                let timeout = request.timeout
                    + Duration::from_secs(rows.len() as u64 / MIN_PROCESSING_BYTES_PER_S);
                Ok(Self {
                    payload: Payload::Upload(Arc::new(Upload { target, rows, progress })),
                    timeout,
                    ..request
                })
            }
        }
    }
}

impl Upload {
    pub fn get_progress_time(&self) -> Instant {
        self.progress.lock().progressed_at
    }

    fn record_chunk(&self, size_bytes: usize) {
        let mut progress = self.progress.lock();
        progress.sent_bytes += size_bytes;
        if progress.sent_bytes <= MAX_TRANSFER_COUNT * self.rows.len() {
            progress.progressed_at = Instant::now();
        }
    }

    /// Makes one attempt, and returns the reply to the write.
    pub async fn send(&self, connection: &Connection) -> Result<Bytes> {
        let upload_id: u64 = generate_id();
        let target = self.target.clone();
        let request = UploadRequest { upload_id, size_bytes: self.rows.len() as u64, target };
        let mut reply = connection.send(method::START_UPLOAD, encode_message(&request)?)?;
        let mut sent_bytes = 0;
        for chunk in self.rows.chunks(CHUNK_BYTES) {
            sent_bytes += chunk.len() as u64;
            let (send, position) = (
                send_chunk(connection, upload_id, self.rows.slice_ref(chunk)),
                (upload_id, sent_bytes),
            );
            let transfer =
                try_join(send, connection.call_message(method::WAIT_FOR_UPLOAD, &position));
            tokio::select! {
                biased;
                // The node answers early if it refuses the write, or has already committed it.
                reply = &mut reply => return reply,
                result = transfer => match result {
                    Err(error) if error.kind == ErrorKind::NotFound => break,
                    result => result.map(|((), ())| self.record_chunk(chunk.len()))?,
                },
            }
        }
        reply.await
    }
}

/// The node has not read a chunk that it refuses for lack of memory, so the upload can continue.
async fn send_chunk(connection: &Connection, upload_id: u64, chunk: Bytes) -> Result<()> {
    let body = vec![Bytes::copy_from_slice(&upload_id.to_le_bytes()), chunk];
    loop {
        match connection.call(method::UPLOAD_CHUNK, body.clone()).await {
            Err(error) if error.kind == ErrorKind::Overloaded => {
                tokio::time::sleep(CHUNK_RETRY_DELAY.mul_f64(rand::random_range(0.5..1.5))).await;
            }
            result => return result.map(drop),
        }
    }
}
