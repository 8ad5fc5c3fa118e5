//! The operations on a bucket.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use object_store::memory::InMemory;
use object_store::multipart::MultipartStore;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    GetOptions, HeaderMap, HeaderValue, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode,
    PutPayload,
};
use pennon_core::layout::SHARED_OBJECT_PREFIX;
use pennon_core::{ErrorKind, Result, RunningTasks, ensure, error};

use crate::bucket_requests::BucketClient;
use crate::error::may_be_empty_object;
use crate::executor::{BodySize, Executor, Request};
use crate::late_writes::LateWrites;
use crate::prefix_limits::RequestPermit;
use crate::{Priority, StoreConfig};

/// The most keys that S3 lists or deletes in one request.
pub(crate) const MAX_KEY_COUNT: usize = 1000;
const MAX_SMALL_READ_BYTES: u64 = 64 << 10;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ObjectInfo {
    pub key: String,
    pub size_bytes: u64,
    /// Unix time.
    pub modified_at_ms: u64,
}

impl From<ObjectMeta> for ObjectInfo {
    fn from(metadata: ObjectMeta) -> Self {
        let modified_at_ms = metadata.last_modified.timestamp_millis().max(0) as u64;
        Self { key: metadata.location.into(), size_bytes: metadata.size, modified_at_ms }
    }
}

/// Requests sent, retries and hedges included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoreStatistics {
    pub read_count: u64,
    pub write_count: u64,
}

/// An object that the store itself reports as missing is `NotFound`. An outage is `Unavailable`,
/// after which a write may have taken effect. Every error of a request has
/// [`pennon_core::Error::is_from_store`] set.
pub struct Store {
    pub(crate) config: StoreConfig,
    pub(crate) backend: Arc<dyn ObjectStore>,
    /// Has its own connections, so that the thread of the shared uploads drives them all.
    pub(crate) shared_upload_backend: Arc<dyn ObjectStore>,
    /// Has its own connections, so that no other request waits for a thread that maintenance uses.
    maintenance_backend: Arc<dyn ObjectStore>,
    /// Has its own connections, so that the threads that load single rows, and poll at intervals,
    /// do not receive large replies for other threads.
    small_read_backend: Arc<dyn ObjectStore>,
    pub(crate) multipart_backend: Option<Arc<dyn MultipartStore>>,
    /// Sends `If-None-Match: *` with every request: object_store has no conditional completion.
    pub(crate) conditional_backend: Option<Arc<dyn MultipartStore>>,
    pub(crate) bucket_client: Option<Arc<BucketClient>>,
    pub(crate) reads: Arc<Executor>,
    pub(crate) writes: Arc<Executor>,
    pub(crate) late_writes: Arc<LateWrites>,
    /// The unconditional PUTs, which only a purge waits for: each key is written with one content.
    pub(crate) late_overwrites: Arc<LateWrites>,
    pub(crate) put_attempts: RunningTasks<()>,
    /// Set once a listing has worked, so that a later refusal is not taken for a wrong setting.
    pub(crate) listing_probe: tokio::sync::OnceCell<()>,
}

impl Store {
    pub fn new(config: StoreConfig) -> Result<Self> {
        let credentials = config.build_credentials()?;
        let build_backend = |default_headers| {
            let client = config.build_client(&credentials, default_headers)?;
            Result::Ok(Arc::new(PrefixStore::new(client, config.parse_key_prefix()?)))
        };
        let client = build_backend(HeaderMap::new())?;
        let mut condition = HeaderMap::new();
        condition.insert("if-none-match", HeaderValue::from_static("*"));
        Ok(Self {
            conditional_backend: Some(build_backend(condition)?),
            shared_upload_backend: build_backend(HeaderMap::new())?,
            maintenance_backend: build_backend(HeaderMap::new())?,
            small_read_backend: build_backend(HeaderMap::new())?,
            multipart_backend: Some(client.clone()),
            bucket_client: Some(BucketClient::new(&config, credentials.clone(), client.clone())?),
            ..Self::from_backend(client, config)
        })
    }

    /// For tests. It has no multipart operations, and an [`crate::Upload`] buffers its object.
    pub fn from_object_store(backend: Arc<dyn ObjectStore>) -> Self {
        Self::from_backend(backend, StoreConfig::default())
    }

    /// For tests.
    pub fn new_in_memory() -> Self {
        let backend = Arc::new(InMemory::new());
        Self { multipart_backend: Some(backend.clone()), ..Self::from_object_store(backend) }
    }

    fn from_backend(backend: Arc<dyn ObjectStore>, config: StoreConfig) -> Self {
        let (reads, writes) = (Executor::new(&config, "read"), Executor::new(&config, "write"));
        Self {
            config,
            listing_probe: Default::default(),
            shared_upload_backend: backend.clone(),
            maintenance_backend: backend.clone(),
            small_read_backend: backend.clone(),
            backend,
            multipart_backend: None,
            conditional_backend: None,
            bucket_client: None,
            reads,
            writes,
            late_writes: Arc::default(),
            late_overwrites: Arc::default(),
            put_attempts: RunningTasks::default(),
        }
    }

    pub async fn get(&self, key: &str, priority: Priority) -> Result<Bytes> {
        self.get_versioned_object(key, priority).await.map(|(contents, _)| contents)
    }

    /// The result is shorter than `range` if the object ends inside it.
    pub async fn get_range(
        &self,
        key: &str,
        range: Range<u64>,
        priority: Priority,
    ) -> Result<Bytes> {
        self.get_range_with_e_tag(key, range, priority).await.map(|(data, _)| data)
    }

    pub(crate) async fn get_range_with_e_tag(
        &self,
        key: &str,
        range: Range<u64>,
        priority: Priority,
    ) -> Result<(Bytes, Option<String>)> {
        if range.is_empty() {
            return Ok((Bytes::new(), None));
        }
        let Range { start, end } = range;
        self.read_object(key, priority, BodySize::new(end - start), |backend, path| async move {
            let mut reply =
                backend.get_opts(&path, GetOptions::new().with_range(Some(start..end))).await?;
            let e_tag = reply.meta.e_tag.take();
            Ok((reply.bytes().await?, e_tag))
        })
        .await
    }

    pub async fn head(&self, key: &str, priority: Priority) -> Result<ObjectInfo> {
        self.read_metadata(key, priority).await.map(Into::into)
    }

    pub async fn read_e_tag(&self, key: &str, priority: Priority) -> Result<Option<String>> {
        self.read_metadata(key, priority).await.map(|object| object.e_tag)
    }

    /// Sends a GET of the first byte: the 404 of a HEAD has no body, so it cannot be told from that
    /// of a proxy.
    async fn read_metadata(&self, key: &str, priority: Priority) -> Result<ObjectMeta> {
        self.read_object(key, priority, BodySize::default(), |backend, path| async move {
            match backend.get_opts(&path, GetOptions::new().with_range(Some(0..1))).await {
                Ok(reply) => {
                    let object = reply.meta.clone();
                    // Reading the body keeps the connection usable.
                    reply.bytes().await.map(|_| object)
                }
                Err(error) if may_be_empty_object(&error) => backend.head(&path).await,
                Err(error) => Err(error),
            }
        })
        .await
    }

    /// A delayed attempt may land later, so write each key with one content only.
    pub async fn put(&self, key: &str, data: Bytes, priority: Priority) -> Result<()> {
        self.put_payload(key, data.into(), PutMode::Overwrite, priority, None).await
    }

    /// Fails with `AlreadyExists` if the object exists with other contents.
    pub async fn put_if_absent(&self, key: &str, data: Bytes, priority: Priority) -> Result<()> {
        self.put_conditionally(key, data, PutMode::Create, priority).await
    }

    pub(crate) async fn put_conditionally(
        &self,
        key: &str,
        data: Bytes,
        mode: PutMode,
        priority: Priority,
    ) -> Result<()> {
        match self.put_payload(key, data.clone().into(), mode, priority, None).await {
            // The object may be that of an attempt, of this call or an earlier one, that failed
            // but took effect.
            Err(error) if error.kind == ErrorKind::AlreadyExists => {
                match self.get(key, priority).await {
                    Ok(existing) if existing == data => Ok(()),
                    Err(read_error) if read_error.kind != ErrorKind::NotFound => Err(read_error),
                    _ => Err(error),
                }
            }
            result => result,
        }
    }

    pub(crate) async fn put_payload(
        &self,
        key: &str,
        payload: PutPayload,
        mode: PutMode,
        priority: Priority,
        permit: Option<RequestPermit>,
    ) -> Result<()> {
        let is_shared = key.starts_with(SHARED_OBJECT_PREFIX);
        let backend =
            if is_shared { &self.shared_upload_backend } else { self.get_backend(priority) };
        let path = parse_key(key)?;
        let (body_size, is_hedgeable) =
            (BodySize::new(payload.content_length() as u64), mode == PutMode::Overwrite);
        let send = || {
            let (backend, path, payload, mode) =
                (backend.clone(), path.clone(), payload.clone(), mode.clone());
            let late_writes = match mode {
                PutMode::Overwrite => self.late_overwrites.clone(),
                _ => self.late_writes.clone(),
            };
            let attempt_guard = self.put_attempts.start_task(());
            async move {
                // It is dropped after an unanswered attempt has been recorded.
                let _attempt_guard = attempt_guard;
                let put = backend.put_opts(&path, payload, mode.into());
                late_writes.track_attempt(&path, put).await.map(drop)
            }
        };
        let request = Request { description: ("PUT", key), priority, body_size, is_hedgeable };
        self.writes.execute_request(request, permit, send).await
    }

    /// Whether the store has neither served nor throttled a read for a second after one was sent.
    pub fn is_unresponsive(&self) -> bool {
        self.reads.limits.node_limiter.is_store_unresponsive()
    }

    /// The time since the first read after the store's last answer was sent, or else zero.
    pub fn get_unanswered_duration(&self) -> std::time::Duration {
        self.reads.limits.node_limiter.get_unanswered_duration()
    }

    /// The key prefixes whose reads or writes have a concurrency limit of their own.
    pub fn list_throttled_prefixes(&self) -> std::collections::BTreeSet<String> {
        [&self.reads, &self.writes]
            .iter()
            .flat_map(|it| it.limits.list_throttled_prefixes())
            .collect()
    }

    pub fn get_statistics(&self) -> StoreStatistics {
        StoreStatistics {
            read_count: self.reads.get_request_count(),
            write_count: self.writes.get_request_count(),
        }
    }

    pub(crate) async fn read_object<T, F>(
        &self,
        key: &str,
        priority: Priority,
        body_size: BodySize,
        send: impl Fn(Arc<dyn ObjectStore>, Path) -> F,
    ) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = object_store::Result<T>> + Send + 'static,
    {
        let path = parse_key(key)?;
        let backend = match (priority, body_size.get_bytes()) {
            (Priority::Demand, 1..=MAX_SMALL_READ_BYTES) => &self.small_read_backend,
            _ => self.get_backend(priority),
        };
        let request =
            Request { description: ("GET", key), priority, body_size, is_hedgeable: true };
        self.reads.execute_request(request, None, || send(backend.clone(), path.clone())).await
    }

    fn get_backend(&self, priority: Priority) -> &Arc<dyn ObjectStore> {
        if priority == Priority::Maintenance { &self.maintenance_backend } else { &self.backend }
    }
}

/// Refuses a key that object_store would normalize to another.
pub(crate) fn parse_key(key: &str) -> Result<Path> {
    let path =
        Path::parse(key).map_err(|cause| error!(InvalidInput, "invalid object key: {cause}"))?;
    ensure!(
        !key.is_empty() && path.as_ref() == key,
        InvalidInput,
        "object key {key:?} is empty, or starts or ends with a slash"
    );
    Ok(path)
}
