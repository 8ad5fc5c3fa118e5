//! Writes whose rows arrive in chunks on the binary transport, so that they take bounded memory.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use parking_lot::Mutex;
use pennon_core::{Error, Result, ensure, error};
use pennon_proto::service::UploadTarget;
use pennon_transport::{Body, encode_message};
use tokio::sync::{mpsc, watch};

use super::Services;
use crate::write::{self, Caller, Destination, Transaction, WriteMode, WriteOptions};

const MAX_UPLOAD_COUNT: usize = 64;

/// The uploads in progress on one connection.
#[derive(Default)]
pub struct Uploads(Mutex<BTreeMap<u64, Upload>>);

#[derive(Clone)]
struct Upload {
    chunks: mpsc::Sender<Bytes>,
    /// Set whenever the write asks for more.
    consumed_bytes: watch::Receiver<u64>,
}

type Chunks = BoxStream<'static, Result<Bytes, &'static str>>;

/// Dropping it interrupts the upload.
pub struct Registration<'a> {
    uploads: &'a Uploads,
    upload_id: u64,
}

impl Uploads {
    /// Returns the chunks as a stream, which fails if it is interrupted before `size_bytes`.
    pub fn register(&self, upload_id: u64, size_bytes: u64) -> Result<(Registration<'_>, Chunks)> {
        let mut senders = self.0.lock();
        ensure!(
            senders.len() < MAX_UPLOAD_COUNT,
            Overloaded,
            "the connection has {MAX_UPLOAD_COUNT} uploads"
        );
        ensure!(
            !senders.contains_key(&upload_id),
            InvalidInput,
            "upload {upload_id} has already started"
        );
        let (sender, receiver) = mpsc::channel::<Bytes>(1);
        let (progress, consumed_bytes) = watch::channel(0);
        senders.insert(upload_id, Upload { chunks: sender, consumed_bytes });
        let chunks = stream::try_unfold(
            (receiver, progress, size_bytes),
            move |(mut receiver, progress, missing_bytes)| async move {
                progress.send_replace(size_bytes - missing_bytes);
                if missing_bytes == 0 {
                    return Ok::<_, &str>(None);
                }
                let chunk = receiver.recv().await.ok_or("the upload was interrupted")?;
                let missing_bytes = missing_bytes
                    .checked_sub(chunk.len() as u64)
                    .ok_or("the upload exceeds its declared size")?;
                Ok(Some((chunk, (receiver, progress, missing_bytes))))
            },
        );
        Ok((Registration { uploads: self, upload_id }, chunks.boxed()))
    }

    /// Returns once the upload has room for the chunk.
    pub async fn receive_chunk(&self, request: Bytes) -> Result<Body> {
        let upload_id = request
            .first_chunk()
            .ok_or_else(|| error!(InvalidInput, "the chunk names no upload"))?;
        let chunks = self.find_upload(u64::from_le_bytes(*upload_id))?.chunks;
        chunks.send(request.slice(size_of::<u64>()..)).await.map_err(|_| build_ended_error())?;
        Ok(Body::default())
    }

    pub async fn wait_until_consumed(&self, (upload_id, size_bytes): (u64, u64)) -> Result<Body> {
        let mut consumed_bytes = self.find_upload(upload_id)?.consumed_bytes;
        let wait = consumed_bytes.wait_for(|consumed_bytes| *consumed_bytes >= size_bytes);
        wait.await.map(drop).map_err(|_| build_ended_error())?;
        encode_message(&())
    }

    fn find_upload(&self, upload_id: u64) -> Result<Upload> {
        self.0.lock().get(&upload_id).cloned().ok_or_else(build_ended_error)
    }
}

fn build_ended_error() -> Error {
    error!(NotFound, "the upload has ended")
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.uploads.0.lock().remove(&self.upload_id);
    }
}

pub async fn write_upload(
    services: Arc<Services>,
    target: UploadTarget,
    chunks: Chunks,
    caller: Caller,
) -> Result<Body> {
    let writer = &services.writer;
    let table_id =
        if let UploadTarget::Write(request) = &target { Some(request.table_id) } else { None };
    let transaction =
        Transaction::new(&services.cluster.catalog, target.get_transaction_id(), caller, table_id);
    match target {
        UploadTarget::Write(request) => {
            let options = WriteOptions::from_request(&request);
            let (mode, _) = WriteMode::split_operation(request.operation)
                .map_err(|_| error!(InvalidInput, "the operation has no rows to upload"))?;
            let write = write::write_stream(
                writer,
                &transaction,
                options,
                mode,
                chunks,
                Destination::ThisNode,
            );
            encode_message(&write.await?)
        }
        UploadTarget::CreateTable(request) => {
            let create =
                write::create_table_from_stream(writer, &transaction, request, None, None, chunks);
            encode_message(&create.await?)
        }
    }
}
