//! Sends the rows of a large write in chunks, which the node encodes and uploads as they arrive.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::try_join;
use parking_lot::Mutex;
use pennon_core::{ErrorKind, Result};
use pennon_proto::service::{RowSelector, UploadRequest, UploadTarget, WriteOperation, method};
use pennon_transport::{Connection, encode_message};
use tokio::time::Instant;

use crate::{
    EncodedRows, client::generate_id, encoding::Spool, node::Payload, request::Request,
    router::Router, run_computation,
};

/// More rows than this are sent in chunks, whose replies show the progress on a slow link.
const MAX_SINGLE_REQUEST_BYTES: usize = 2 << 20;
/// The smallest node counts this as a small message, which does not compete with the write itself.
pub(crate) const CHUNK_BYTES: usize = 1000 << 10;
const CHUNK_RETRY_DELAY: Duration = Duration::from_millis(50);
/// The node may process a whole upload after its last chunk. That time, at this rate, is added to
/// the write timeout.
const MIN_PROCESSING_BYTES_PER_S: u64 = 10 << 20;
/// Progress restarts the write timeout until the rows have been sent this many times.
const MAX_TRANSFER_COUNT: usize = 4;

pub(crate) struct Upload {
    target: UploadTarget,
    rows: EncodedRows,
    progress: Mutex<UploadProgress>,
}

/// The progress of all attempts.
struct UploadProgress {
    sent_bytes: usize,
    progressed_at: Instant,
}

/// The Arrow IPC stream of `operation`, or else the length of its other argument.
pub(crate) fn get_operation_rows(operation: &mut WriteOperation) -> Result<&mut Bytes, usize> {
    match operation {
        WriteOperation::Append(rows)
        | WriteOperation::Upsert(rows)
        | WriteOperation::Update(rows)
        | WriteOperation::Increment(rows) => Ok(rows),
        WriteOperation::DeleteWhere(condition) => Err(condition.len()),
        WriteOperation::AddColumns(schema) => Err(schema.len()),
        WriteOperation::Delete(RowSelector::RowIds(row_ids)) => Err(row_ids.len()),
        WriteOperation::Delete(RowSelector::Keys(keys))
        | WriteOperation::DeleteTypedKeys { keys, .. } => Err(keys.len()),
    }
}

impl<'a> Request<'a> {
    /// One request, or an upload if there are many rows. `prefix` precedes the rows of `target`.
    pub fn new_row_write(
        router: &'a Arc<Router>,
        mut target: UploadTarget,
        prefix: Spool,
    ) -> Result<Self> {
        let transaction_id = Some(target.get_transaction_id());
        let suffix = match &mut target {
            UploadTarget::CreateTable(request) => Some(&mut request.data),
            UploadTarget::Write(request) => get_operation_rows(&mut request.operation).ok(),
        };
        let suffix = suffix.filter(|it| prefix.size_bytes + it.len() > MAX_SINGLE_REQUEST_BYTES);
        let request = match (suffix.map(std::mem::take), target) {
            (None, UploadTarget::Write(request)) => {
                Self::new_write(router, method::WRITE, &request)?
            }
            (None, UploadTarget::CreateTable(request)) => {
                Self::new_write(router, method::CREATE_TABLE, &request)?
            }
            (Some(suffix), target) => {
                let rows = EncodedRows { prefix, suffix };
                let progress =
                    Mutex::new(UploadProgress { sent_bytes: 0, progressed_at: Instant::now() });
                let request = Self::new_write(router, method::START_UPLOAD, &())?;
                let timeout = request.timeout
                    + Duration::from_secs(
                        rows.get_size_bytes() as u64 / MIN_PROCESSING_BYTES_PER_S,
                    );
                Self {
                    payload: Payload::Upload(Arc::new(Upload { target, rows, progress })),
                    timeout,
                    ..request
                }
            }
        };
        Ok(Self { transaction_id, ..request })
    }
}

impl Upload {
    pub fn get_progress_time(&self) -> Instant {
        self.progress.lock().progressed_at
    }

    fn record_chunk(&self, size_bytes: usize) {
        let mut progress = self.progress.lock();
        progress.sent_bytes += size_bytes;
        if progress.sent_bytes <= MAX_TRANSFER_COUNT * self.rows.get_size_bytes() {
            progress.progressed_at = Instant::now();
        }
    }

    /// Makes one attempt, and returns the reply to the write.
    pub async fn send(&self, connection: &Connection) -> Result<Bytes> {
        let upload_id: u64 = generate_id();
        let target = self.target.clone();
        let size_bytes = self.rows.get_size_bytes();
        let request = UploadRequest { upload_id, size_bytes: size_bytes as u64, target };
        let mut reply = connection.send(method::START_UPLOAD, encode_message(&request)?)?;
        for start in (0..size_bytes).step_by(CHUNK_BYTES) {
            let end = size_bytes.min(start + CHUNK_BYTES);
            let (rows, position) = (self.rows.clone(), (upload_id, end as u64));
            let chunk =
                run_computation(rows.prefix.size_bytes, move || rows.read_range(start..end));
            let wait = async {
                match connection.call_message(method::WAIT_FOR_UPLOAD, &position).await {
                    // A node that has every chunk may commit, so only its reply is the outcome.
                    Err(_) if end == size_bytes => Ok(()),
                    result => result,
                }
            };
            let transfer = try_join(send_chunk(connection, upload_id, chunk.await?), wait);
            tokio::select! {
                biased;
                // The node answers early if it refuses the write, or has already committed it.
                reply = &mut reply => return reply,
                result = transfer => match result {
                    Err(error) if error.kind == ErrorKind::NotFound => break,
                    result => result.map(|((), ())| self.record_chunk(end - start))?,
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
