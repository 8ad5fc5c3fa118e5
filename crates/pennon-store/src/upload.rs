//! Multipart uploads: S3's operations, and a streaming writer over them.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path;
use object_store::{PutMode, PutPayload};
use pennon_core::{Error, ErrorKind, Result, error};
use serde::Deserialize;
use tokio_util::task::AbortOnDropHandle;
use xxhash_rust::xxh3::Xxh3;

use crate::error::find_reply;
use crate::executor::{BodySize, Request};
use crate::store::parse_key;
use crate::{Priority, Store};

/// Grows by this much every 1,000 parts, so that S3's 10,000 parts hold 460 GB.
const PART_BYTES: usize = 8 << 20;
const MAX_PARTS_IN_FLIGHT: usize = 4;
/// Completion may copy the object. Its timeout is that of its parts, up to a body of this size.
const MAX_COMPLETION_BODY_BYTES: u64 = 120 << 20;
const MAX_CREATION_ATTEMPT_COUNT: usize = 3;

/// The ETag in the result of [`Store::put_part`], which object_store encodes as XML with the checksum.
pub fn parse_part_e_tag(part_id: &str) -> Option<String> {
    #[derive(Deserialize)]
    struct PartMetadata {
        e_tag: String,
    }
    quick_xml::de::from_str::<PartMetadata>(part_id).ok().map(|part| part.e_tag)
}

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
            part_ids: Vec::new(),
            hasher: Box::default(),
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
        for _ in 0..MAX_CREATION_ATTEMPT_COUNT {
            let mut upload = self.start_upload(key, priority);
            upload.upload_id = Some(self.create_multipart(key, priority).await?);
            upload.write(data.clone()).await?;
            match upload.store_object().await {
                Err(error) if error.kind == ErrorKind::Conflict => {}
                result => return result,
            }
        }
        Err(error!(Conflict, "another writer keeps changing {key:?} in the object store"))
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

    /// Returns the part's id, which holds its ETag and checksum. `part_index` starts at 0.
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

    /// `part_ids` are those of parts 0, 1 and so on. Fails with `AlreadyExists` if `key` has an object,
    /// and with `Conflict` if a concurrent change of `key` has voided the upload, which must start again.
    pub async fn complete_multipart(
        &self,
        key: &str,
        upload_id: &str,
        part_ids: Vec<String>,
        priority: Priority,
    ) -> Result<()> {
        let send = |backend: Arc<dyn MultipartStore>, path: Path| {
            let backend = self.conditional_backend.clone().unwrap_or(backend);
            let upload_id = upload_id.to_owned();
            let parts = part_ids.iter().map(|id| PartId { content_id: id.clone() }).collect();
            async move {
                match backend.complete_multipart(&path, &upload_id, parts).await {
                    // As an error, a 409 would be retried.
                    Err(error) if matches!(find_reply(&error), Some((409, _))) => Ok(false),
                    result => result.map(|_| true),
                }
            }
        };
        let description = ("CompleteMultipartUpload", key);
        let body_bytes = MAX_COMPLETION_BODY_BYTES.min((part_ids.len() * PART_BYTES) as u64);
        if self.send_multipart_request(description, priority, body_bytes, send).await? {
            return Ok(());
        }
        let error =
            error!(Conflict, "a concurrent change of {key:?} has voided its multipart upload");
        Err(Error { is_from_store: true, ..error })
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
    part_ids: Vec<String>,
    /// Of all written bytes.
    hasher: Box<Xxh3>,
}

impl Upload {
    /// Waits while too many parts are in flight.
    pub async fn write(&mut self, mut data: Bytes) -> Result<()> {
        self.size_bytes += data.len() as u64;
        self.hasher.update(&data);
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

    /// Returns the size of the object, once the store has confirmed it. After `Unavailable`, the
    /// caller must start another upload: this one has not kept its parts.
    pub async fn finish(mut self) -> Result<u64> {
        match self.store_object().await {
            Err(error) if error.kind == ErrorKind::Conflict => {
                Err(Error { kind: ErrorKind::Unavailable, ..error })
            }
            result => result.map(|()| self.size_bytes),
        }
    }

    async fn store_object(&mut self) -> Result<()> {
        let Some(upload_id) = self.upload_id.clone() else {
            let (payload, mode) = (self.take_buffer(), PutMode::Overwrite);
            return self.store.put_payload(&self.key, payload, mode, self.priority, None).await;
        };
        self.start_part().await?;
        self.wait_for_parts(0).await?;
        let part_ids = std::mem::take(&mut self.part_ids);
        match self.store.complete_multipart(&self.key, &upload_id, part_ids, self.priority).await {
            Ok(()) => self.upload_id = None,
            // Some stores refuse the repeat of a completion that failed but took effect. The upload
            // is still aborted, since the equal object may be another's.
            Err(error)
                if matches!(error.kind, ErrorKind::NotFound | ErrorKind::AlreadyExists)
                    && self.has_equal_object().await? => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Reads the object, because an ETag is no digest of the contents under every encryption.
    async fn has_equal_object(&self) -> Result<bool> {
        match self.store.head(&self.key, self.priority).await {
            Ok(object) if object.size_bytes == self.size_bytes => {}
            Err(error) if error.kind != ErrorKind::NotFound => return Err(error),
            _ => return Ok(false),
        }
        let mut hasher = Box::<Xxh3>::default();
        for start in (0..self.size_bytes).step_by(PART_BYTES) {
            let range = start..self.size_bytes.min(start + PART_BYTES as u64);
            hasher.update(&self.store.get_range(&self.key, range, self.priority).await?);
        }
        Ok(hasher.digest128() == self.hasher.digest128())
    }

    fn get_part_count(&self) -> usize {
        self.part_ids.len() + self.parts_in_flight.len()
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
            self.part_ids.push(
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
