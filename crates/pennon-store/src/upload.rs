//! Multipart uploads: S3's operations, and a streaming writer over them.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path;
use object_store::{PutMode, PutPayload};
use pennon_core::{ErrorKind, Result, error};
use tokio_util::task::AbortOnDropHandle;

use crate::executor::{BodySize, Request};
use crate::store::parse_key;
use crate::{Priority, Store};

/// Grows by this much every 1,000 parts, so that S3's 10,000 parts hold 460 GB.
const PART_BYTES: usize = 8 << 20;
const MAX_PARTS_IN_FLIGHT: usize = 4;
/// Completion may copy the object. Its timeout is that of its parts, up to a body of this size.
const MAX_COMPLETION_BODY_BYTES: u64 = 120 << 20;

impl Store {
    /// Starts a streaming upload in bounded memory. A small object takes one PUT.
    pub fn start_upload(self: &Arc<Self>, key: &str, priority: Priority) -> Upload {
        Upload {
            store: self.clone(),
            key: key.into(),
            priority,
            upload_id: None,
            buffer: Vec::new(),
            buffered_bytes: 0,
            size_bytes: 0,
            parts_in_flight: VecDeque::new(),
            etags: Vec::new(),
        }
    }

    /// Creates an object that another writer may delete. A late PUT would create it again, whereas a
    /// multipart upload takes effect at most once, and never after [`Self::abort_uploads`].
    pub async fn create_object_once(
        self: &Arc<Self>,
        key: &str,
        data: Bytes,
        priority: Priority,
    ) -> Result<()> {
        let mut upload = self.start_upload(key, priority);
        upload.upload_id = Some(self.create_multipart(key, priority).await?);
        upload.write(data).await?;
        upload.finish().await.map(drop)
    }

    /// Aborts the unfinished multipart uploads of every client to keys under `prefix`.
    pub async fn abort_uploads(&self, prefix: &str, priority: Priority) -> Result<()> {
        for upload in self.list_multipart_uploads(prefix, priority).await? {
            self.abort_multipart(&upload.key, &upload.upload_id, priority).await?;
        }
        Ok(())
    }

    /// Returns the upload id.
    pub async fn create_multipart(&self, key: &str, priority: Priority) -> Result<String> {
        let send = |backend: Arc<dyn MultipartStore>, path: Path| async move {
            backend.create_multipart(&path).await
        };
        self.send_multipart_request(("CreateMultipartUpload", key), priority, 0, send).await
    }

    /// Returns the part's ETag. `part_index` starts at 0.
    pub async fn put_part(
        &self,
        key: &str,
        upload_id: &str,
        part_index: usize,
        data: impl Into<PutPayload>,
        priority: Priority,
    ) -> Result<String> {
        let payload: PutPayload = data.into();
        let send = |backend: Arc<dyn MultipartStore>, path: Path| {
            let (upload_id, payload) = (upload_id.to_owned(), payload.clone());
            async move { Ok(backend.put_part(&path, &upload_id, part_index, payload).await?.content_id) }
        };
        self.send_multipart_request(
            ("UploadPart", key),
            priority,
            payload.content_length() as u64,
            send,
        )
        .await
    }

    /// `etags` are those of parts 0, 1 and so on. Fails with `AlreadyExists` if `key` has an object.
    pub async fn complete_multipart(
        &self,
        key: &str,
        upload_id: &str,
        etags: Vec<String>,
        priority: Priority,
    ) -> Result<()> {
        let send = |backend: Arc<dyn MultipartStore>, path: Path| {
            let backend = self.conditional_backend.clone().unwrap_or(backend);
            let upload_id = upload_id.to_owned();
            let parts = etags.iter().map(|etag| PartId { content_id: etag.clone() }).collect();
            async move { backend.complete_multipart(&path, &upload_id, parts).await.map(drop) }
        };
        self.send_multipart_request(
            ("CompleteMultipartUpload", key),
            priority,
            MAX_COMPLETION_BODY_BYTES.min((etags.len() * PART_BYTES) as u64),
            send,
        )
        .await
    }

    /// An unknown upload is not an error.
    pub async fn abort_multipart(
        &self,
        key: &str,
        upload_id: &str,
        priority: Priority,
    ) -> Result<()> {
        let send = |backend: Arc<dyn MultipartStore>, path: Path| {
            let upload_id = upload_id.to_owned();
            async move { backend.abort_multipart(&path, &upload_id).await }
        };
        match self.send_multipart_request(("AbortMultipartUpload", key), priority, 0, send).await {
            Err(error) if error.kind == ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    async fn send_multipart_request<T, F>(
        &self,
        description: (&'static str, &str),
        priority: Priority,
        body_bytes: u64,
        send: impl Fn(Arc<dyn MultipartStore>, Path) -> F,
    ) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = object_store::Result<T>> + Send + 'static,
    {
        let path = parse_key(description.1)?;
        let backend = self
            .multipart_backend
            .as_ref()
            .ok_or_else(|| error!(Unsupported, "this store has no multipart uploads"))?;
        let request = Request {
            description,
            priority,
            body_size: BodySize::new(body_bytes),
            is_hedgeable: false,
        };
        self.writes.execute_request(request, None, || send(backend.clone(), path.clone())).await
    }
}

/// A streaming upload to a key that has no object yet. Dropping it before `finish` aborts it, and
/// so must a caller whose `write` failed or was cancelled.
pub struct Upload {
    store: Arc<Store>,
    key: String,
    priority: Priority,
    /// Set from the first part until the completion.
    upload_id: Option<String>,
    buffer: Vec<Bytes>,
    buffered_bytes: usize,
    size_bytes: u64,
    parts_in_flight: VecDeque<AbortOnDropHandle<Result<String>>>,
    etags: Vec<String>,
}

impl Upload {
    /// Waits while too many parts are in flight.
    pub async fn write(&mut self, mut data: Bytes) -> Result<()> {
        self.size_bytes += data.len() as u64;
        while !data.is_empty() {
            let part_bytes = match self.store.multipart_backend {
                Some(_) => PART_BYTES * (1 + self.get_part_count() / 1000),
                None => usize::MAX,
            };
            if self.buffered_bytes == part_bytes {
                self.start_part().await?;
                continue;
            }
            let chunk = data.split_to(data.len().min(part_bytes - self.buffered_bytes));
            self.buffered_bytes += chunk.len();
            self.buffer.push(chunk);
        }
        Ok(())
    }

    /// Returns the size of the object, once the store has confirmed it.
    pub async fn finish(mut self) -> Result<u64> {
        let Some(upload_id) = self.upload_id.clone() else {
            let payload = self.take_buffer();
            self.store
                .put_payload(&self.key, payload, PutMode::Overwrite, self.priority, None)
                .await?;
            return Ok(self.size_bytes);
        };
        self.start_part().await?;
        self.wait_for_parts(0).await?;
        let etags = std::mem::take(&mut self.etags);
        if let Err(error) =
            self.store.complete_multipart(&self.key, &upload_id, etags, self.priority).await
        {
            // Some stores refuse the repeat of a completion that failed but took effect.
            let is_complete = matches!(error.kind, ErrorKind::NotFound | ErrorKind::AlreadyExists)
                && self
                    .store
                    .head(&self.key, self.priority)
                    .await
                    .is_ok_and(|object| object.size_bytes == self.size_bytes);
            if !is_complete {
                return Err(error);
            }
        }
        self.upload_id = None;
        Ok(self.size_bytes)
    }

    fn get_part_count(&self) -> usize {
        self.etags.len() + self.parts_in_flight.len()
    }

    fn take_buffer(&mut self) -> PutPayload {
        self.buffered_bytes = 0;
        self.buffer.drain(..).collect()
    }

    async fn start_part(&mut self) -> Result<()> {
        let upload_id = match &self.upload_id {
            Some(upload_id) => upload_id.clone(),
            None => self
                .upload_id
                .insert(self.store.create_multipart(&self.key, self.priority).await?)
                .clone(),
        };
        self.wait_for_parts(MAX_PARTS_IN_FLIGHT - 1).await?;
        let (store, key, priority) = (self.store.clone(), self.key.clone(), self.priority);
        let (part_index, payload) = (self.get_part_count(), self.take_buffer());
        let task = tokio::spawn(async move {
            store.put_part(&key, &upload_id, part_index, payload, priority).await
        });
        self.parts_in_flight.push_back(AbortOnDropHandle::new(task));
        Ok(())
    }

    async fn wait_for_parts(&mut self, max_in_flight_count: usize) -> Result<()> {
        while self.parts_in_flight.len() > max_in_flight_count
            && let Some(task) = self.parts_in_flight.pop_front()
        {
            self.etags.push(
                task.await
                    .map_err(|cause| error!(Internal, "the upload of a part failed: {cause}"))??,
            );
        }
        Ok(())
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        if let (Some(upload_id), Ok(runtime)) =
            (self.upload_id.take(), tokio::runtime::Handle::try_current())
        {
            let (store, key) = (self.store.clone(), std::mem::take(&mut self.key));
            runtime.spawn(async move {
                if let Err(error) =
                    store.abort_multipart(&key, &upload_id, Priority::Maintenance).await
                {
                    tracing::warn!(%error, "cannot abort a multipart upload");
                }
            });
        }
    }
}
