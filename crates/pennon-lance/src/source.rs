//! Presents the files of one fragment to the Lance reader as an object store.

use std::{
    collections::HashMap,
    fmt,
    ops::Range,
    panic::AssertUnwindSafe,
    sync::{
        Arc, LazyLock, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::try_join_all, stream::BoxStream};
use lance_core::cache::LanceCache;
use lance_file::reader::{FileReader, FileReaderOptions};
use lance_io::{
    object_store::ObjectStore as LanceStore,
    scheduler::{ScanScheduler, SchedulerConfig},
    utils::CachedFileSize,
};
use lance_table::{
    format::{Fragment as LanceFragment, pb},
    io::commit::{ConditionalPutCommitHandler, ManifestLocation, ManifestNamingScheme},
};
use lance_table_runtime::{
    FileFragment, Table, TableSession, TableState as LanceTableState,
    branch_location::BranchLocation,
    refs::{BranchIdentifier, Refs},
};
use object_store::{
    CopyOptions, GetOptions, GetRange, GetResult, GetResultPayload, ListResult, MultipartUpload,
    ObjectMeta, ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, path::Path,
};
use parking_lot::Mutex;
use pennon_core::{DataFile, Error, ErrorKind, Result, TableId, error};
use url::Url;

use crate::{
    TableSchema, ValueLimit,
    error::Context,
    fragment::{REPLACED_FIELD_ID, build_file_message},
    metadata_cache::FragmentMetadata,
    partial_dictionaries::PartialDictionaries,
    stored_dictionary::StoredDictionary,
};

/// A block is the first read of a file's tail, and the largest gap that a merged read spans.
pub(crate) const MIN_BLOCK_BYTES: usize = 4 << 10;
pub(crate) const MAX_BLOCK_BYTES: usize = 64 << 10;
/// It holds a file's footer. With it, the requests contain no value of another row.
const EXACT_BLOCK_BYTES: usize = 64;
/// Lance merges the reads of different columns too. The block is smaller for a wide table, so that
/// one gap for each column adds up to at most this.
const MAX_TOTAL_GAP_BYTES: usize = 4 << 20;
/// A file of at most this size is read whole, in one round trip instead of up to four.
pub const WHOLE_FILE_BYTES: u64 = 4 << 20;
const SHARED_RANGE_BYTES: u64 = 32 << 10;
const READ_CONCURRENCY: usize = 64;

/// Stops Lance from splitting reads. It lists the parts of a range before any is checked against the
/// file's size, so an offset in a damaged file would exhaust the memory. Only the environment sets this.
///
/// # Safety
///
/// The process must have no other thread.
pub unsafe fn disable_read_splitting() {
    // SAFETY: no other thread reads the environment.
    unsafe { std::env::set_var("LANCE_MAX_IOP_SIZE", u64::MAX.to_string()) };
}

/// Reads the data files of one table.
#[async_trait]
pub trait FileSource: Send + Sync + 'static {
    /// File metadata is cached under this id and the file's.
    fn get_table_id(&self) -> TableId;

    /// See [`crate::LimitedSource`].
    fn get_value_limit(&self) -> Option<&ValueLimit> {
        None
    }

    /// Drops any bytes that the source keeps for the repeat of a read.
    fn release_buffers(&self) {}

    /// `range` is relative to the start of `file`, and within it.
    async fn read_range(&self, file: &DataFile, range: Range<u64>) -> Result<Bytes>;

    /// As [`Self::read_range`], for a range that the reads of hundreds of rows repeat exactly.
    async fn read_shared_range(&self, file: &DataFile, range: Range<u64>) -> Result<Bytes> {
        self.read_range(file, range).await
    }

    /// As [`Self::read_range`], for one of many ranges that the source must not keep together.
    async fn read_streamed_range(&self, file: &DataFile, range: Range<u64>) -> Result<Bytes> {
        self.read_range(file, range).await
    }
}

pub(crate) fn has_exceeded_capacity(source: &dyn FileSource) -> bool {
    source.get_value_limit().is_some_and(ValueLimit::has_exceeded_capacity)
}

/// The files of one fragment, for the duration of one read.
pub(crate) struct FragmentStore {
    source: Arc<dyn FileSource>,
    files: Vec<DataFile>,
    /// The contents of each file, if they have been read whole.
    contents: Vec<Option<Bytes>>,
    /// `None` if every file has been read whole, which leaves nothing for a cache to save.
    metadata: Option<Arc<FragmentMetadata>>,
    /// Lance flattens errors to text, so the first one of `source` is kept here.
    source_error: OnceLock<Error>,
    /// The requests that exceeded the limit of `source`, by file index and range. Lance repeats a failed
    /// request three times, which must not count its bytes again.
    stopped_requests: Mutex<HashMap<(usize, Range<u64>), Error>>,
    pub max_block_bytes: usize,
    /// The rows that Lance decodes at a time. With 0, the limit of `source` does not apply.
    pub batch_row_count: usize,
    /// The bytes that the read is expected to request.
    pub expected_bytes: usize,
    stored_bytes: AtomicUsize,
    decompressed_bytes: AtomicUsize,
    dictionary_bytes: AtomicUsize,
    /// For each file, the buffers of values that Lance compressed with zstd. Only an exact read sets it.
    pub zstd_buffers: Arc<OnceLock<Vec<Vec<Range<u64>>>>>,
    /// For each file, the dictionaries that count against the limit of `source`.
    pub dictionaries: Arc<OnceLock<Vec<Vec<StoredDictionary>>>>,
    partial_dictionaries: Option<Arc<PartialDictionaries>>,
    /// For each file, the buffers that are read in shared ranges.
    pub shared_buffers: Arc<OnceLock<Vec<Vec<Range<u64>>>>>,
}

impl FragmentStore {
    pub fn new(files: &[DataFile], source: Arc<dyn FileSource>) -> Self {
        let contents = vec![None; files.len()];
        let metadata = Some(Arc::new(FragmentMetadata::open(source.get_table_id(), files)));
        let (files, (source_error, shared_buffers)) = (files.to_vec(), Default::default());
        Self {
            source,
            files,
            contents,
            metadata,
            source_error,
            stopped_requests: Mutex::default(),
            max_block_bytes: MAX_BLOCK_BYTES,
            batch_row_count: 0,
            expected_bytes: 0,
            stored_bytes: 0.into(),
            decompressed_bytes: 0.into(),
            dictionary_bytes: 0.into(),
            zstd_buffers: Arc::default(),
            dictionaries: Arc::default(),
            partial_dictionaries: None,
            shared_buffers,
        }
    }

    /// Reads the files that are small enough, concurrently.
    pub async fn load_small_files(mut self) -> Result<Self> {
        let reads = self.files.iter().map(|file| async {
            match file.size_bytes {
                1..=WHOLE_FILE_BYTES => {
                    self.source.read_range(file, 0..file.size_bytes).await.map(Some)
                }
                _ => Ok(None),
            }
        });
        self.contents = try_join_all(reads).await?;
        if self.contents.iter().all(Option::is_some) {
            self.metadata = None;
        }
        Ok(self)
    }

    /// Serves the ranges of `dictionaries`. Returns the cache of this read alone, in which the caller
    /// must replace the metadata of the files.
    pub fn relocate_dictionaries(
        &mut self,
        dictionaries: Arc<PartialDictionaries>,
    ) -> Arc<FragmentMetadata> {
        // Lance reads a file of up to one block whole, and would serve all ranges from that.
        (self.partial_dictionaries, self.max_block_bytes) = (Some(dictionaries), MIN_BLOCK_BYTES);
        self.metadata.insert(Arc::default()).clone()
    }

    /// The first file, if it has been read whole.
    pub fn get_first_contents(&self) -> Option<&Bytes> {
        self.contents.first()?.as_ref()
    }

    /// Runs `operation` on a Lance fragment with these files, `row_count` rows and no deletions.
    pub async fn run_operation<T, F: Future<Output = lance_core::Result<T>>>(
        self,
        schema: &TableSchema,
        row_count: u32,
        operation: impl FnOnce(FileFragment) -> F,
    ) -> Result<T> {
        let files = self.files.iter().map(|file| {
            build_file_message(file, format_path(file))
                .map(|file| hide_dropped_columns(file, schema))
        });
        let fragment = LanceFragment::try_from(pb::DataFragment {
            files: files.collect::<Result<_>>()?,
            physical_rows: row_count.into(),
            ..Default::default()
        })
        .or_invalid("the fragment is not valid")?;
        let store = Arc::new(self);
        let fragment = FileFragment::new(build_table(schema, store.clone()), fragment);
        store.report_outcome("cannot read a data file", operation(fragment)).await
    }

    /// Runs `operation` on a reader of the first file, whose own schema applies.
    pub async fn run_file_operation<T>(
        self,
        operation: impl AsyncFnOnce(FileReader) -> lance_core::Result<T>,
    ) -> Result<T> {
        let (path, size_bytes) =
            (Path::from(format_path(&self.files[0])), self.files[0].size_bytes);
        let store = Arc::new(Self { metadata: None, ..self });
        let lance_store = build_lance_store(store.clone(), MAX_BLOCK_BYTES);
        let scheduler =
            ScanScheduler::new(lance_store.clone(), SchedulerConfig::max_bandwidth(&lance_store));
        let run_operation = async {
            let file = scheduler.open_file(&path, &CachedFileSize::new(size_bytes)).await?;
            let options = build_reader_options();
            operation(FileReader::try_open(file, None, Arc::default(), &NO_CACHE, options).await?)
                .await
        };
        store.report_outcome("cannot read a Lance file", run_operation).await
    }

    async fn report_outcome<T>(
        &self,
        action: &str,
        operation: impl Future<Output = lance_core::Result<T>>,
    ) -> Result<T> {
        // The files of a Lance client are untrusted, and the decoders assert.
        let result = AssertUnwindSafe(operation).catch_unwind().await;
        match (result, self.source_error.get()) {
            (Ok(Ok(value)), _) => Ok(value),
            (_, Some(source_error)) => Err(source_error.clone()),
            (Ok(result), None) => result.or_internal(action),
            (Err(_), None) => Err(error!(Internal, "{action}: it is corrupt")),
        }
    }

    async fn read_source_range(&self, file_index: usize, range: Range<u64>) -> Result<Bytes> {
        let file = &self.files[file_index];
        let buffers = self.shared_buffers.get().into_iter().flat_map(|files| &files[file_index]);
        let contains_range =
            |buffer: &&Range<u64>| buffer.start <= range.start && range.end <= buffer.end;
        let Some(buffer) = { buffers }.find(contains_range) else {
            return self.source.read_range(file, range).await;
        };
        let first_start = range.start - (range.start - buffer.start) % SHARED_RANGE_BYTES;
        let reads = (first_start..range.end).step_by(SHARED_RANGE_BYTES as usize).map(|start| {
            self.source.read_shared_range(file, start..buffer.end.min(start + SHARED_RANGE_BYTES))
        });
        let parts = try_join_all(reads).await?;
        let mut data = Bytes::from(parts.concat());
        data.truncate((range.end - first_start) as usize);
        Ok(data.split_off(data.len().min((range.start - first_start) as usize)))
    }

    async fn read_range(&self, file_index: usize, range: Range<u64>) -> Result<Bytes> {
        let key = (file_index, range.clone());
        if let Some(error) = self.stopped_requests.lock().get(&key) {
            return Err(error.clone());
        }
        self.read_within_limit(file_index, range).await.inspect_err(|error| {
            if error.kind == ErrorKind::LimitExceeded {
                self.stopped_requests.lock().insert(key, error.clone());
            }
        })
    }

    async fn read_within_limit(&self, file_index: usize, range: Range<u64>) -> Result<Bytes> {
        let file = &self.files[file_index];
        let limit = self.source.get_value_limit().filter(|_| self.batch_row_count > 0);
        let dictionaries = self.dictionaries.get().into_iter().flat_map(|it| &it[file_index]);
        let dictionaries: Vec<_> =
            dictionaries.filter(|it| range.contains(&it.range.start)).collect();
        let check_dictionary = |size_bytes: usize| {
            let (total_bytes, is_whole) =
                (&self.dictionary_bytes, self.partial_dictionaries.is_none());
            limit.map_or(Ok(()), |limit| limit.check_dictionary(size_bytes, total_bytes, is_whole))
        };
        let mut other_bytes = range.end - range.start;
        for dictionary in &dictionaries {
            let size_bytes = dictionary.range.end.min(range.end) - dictionary.range.start;
            // A large dictionary that cannot be streamed has its decoded length checked first.
            let stored_bytes = dictionary.get_stored_bytes() as usize;
            if let Some(limit) = limit.filter(|it| it.exceeds_capacity(stored_bytes))
                && dictionary.get_offset_bytes().is_none()
            {
                limit.check_lower_bound(stored_bytes.max(dictionary.get_unpacked_bytes()))?;
                let start = dictionary.range.start;
                let prefix_range = start..start + size_bytes.min(size_of::<u64>() as u64);
                let prefix = self.source.read_range(file, prefix_range).await?;
                limit.check_lower_bound(dictionary.parse_decompressed_bytes(&prefix))?;
            }
            check_dictionary(size_bytes as usize)?;
            other_bytes = other_bytes.saturating_sub(size_bytes);
        }
        let bytes = match &self.contents[file_index] {
            Some(contents) if contents.len() as u64 >= range.end => {
                contents.slice(range.start as usize..range.end as usize)
            }
            _ => {
                if let Some(limit) = limit {
                    limit.check_request(
                        other_bytes as usize,
                        self.expected_bytes,
                        &self.stored_bytes,
                    )?;
                }
                let result = self.read_source_range(file_index, range.clone()).await;
                if result.is_err() && limit.is_some() {
                    // The sum must stay a lower bound when Lance repeats the request.
                    self.stored_bytes.fetch_sub(other_bytes as usize, Relaxed);
                }
                result?
            }
        };
        pennon_core::ensure!(
            bytes.len() as u64 == range.end - range.start,
            Internal,
            "data file {} is shorter than its recorded size of {} bytes",
            file.id,
            file.size_bytes
        );
        for dictionary in dictionaries {
            let data = &bytes[(dictionary.range.start - range.start) as usize..];
            check_dictionary(dictionary.parse_decompressed_bytes(data))?;
        }
        if let Some(limit) = limit {
            let mut buffers = self.zstd_buffers.get().into_iter().flat_map(|it| &it[file_index]);
            let is_value_buffer = buffers.any(|it| it.start <= range.start && range.end <= it.end);
            limit.check_values(
                &bytes,
                is_value_buffer,
                self.batch_row_count,
                &self.decompressed_bytes,
            )?;
        }
        Ok(self
            .metadata
            .as_ref()
            .map_or_else(|| bytes.clone(), |metadata| metadata.track_buffer(&bytes)))
    }
}

/// A fragment keeps a file for its spilled lineage after all of the file's columns have been dropped
/// or replaced. Lance refuses such a file unless those columns are marked as replaced.
fn hide_dropped_columns(mut file: pb::DataFile, schema: &TableSchema) -> pb::DataFile {
    if file.fields.iter().any(|&id| id < REPLACED_FIELD_ID)
        && !file.fields.iter().any(|&id| schema.manifest.schema.field_by_id(id).is_some())
    {
        file.fields.iter_mut().for_each(|id| *id = REPLACED_FIELD_ID.min(*id));
    }
    file
}

/// The name of a file in Lance's metadata cache.
fn format_path(file: &DataFile) -> String {
    format!("{}-{}", file.id, file.size_bytes)
}

static NO_CACHE: LazyLock<LanceCache> = LazyLock::new(LanceCache::no_cache);

fn build_lance_store(store: Arc<FragmentStore>, block_bytes: usize) -> Arc<LanceStore> {
    static STORE_URL: LazyLock<Url> =
        LazyLock::new(|| Url::parse("memory:///").expect("the URL is valid"));
    // The source retries by itself.
    let retry_count = 0;
    Arc::new(LanceStore::new(
        store,
        STORE_URL.clone(),
        Some(block_bytes),
        None,
        false,
        true,
        READ_CONCURRENCY,
        retry_count,
        None,
    ))
}

/// See [`disable_read_splitting`].
fn build_reader_options() -> FileReaderOptions {
    FileReaderOptions { read_chunk_size: u64::MAX, ..Default::default() }
}

fn build_table(schema: &TableSchema, store: Arc<FragmentStore>) -> Arc<Table> {
    let uri = store.source.get_table_id().to_string();
    let metadata_cache = match &store.metadata {
        Some(metadata) => LanceCache::with_backend(metadata.clone()),
        None => NO_CACHE.clone(),
    };
    let session =
        Arc::new(TableSession::with_caches(NO_CACHE.clone(), metadata_cache, Arc::default()));
    let column_count = schema.manifest.schema.fields_pre_order().count();
    let block_bytes = match has_exceeded_capacity(&*store.source) {
        true => EXACT_BLOCK_BYTES,
        false => (MAX_TOTAL_GAP_BYTES / column_count.max(1))
            .clamp(MIN_BLOCK_BYTES, store.max_block_bytes),
    };
    let store = build_lance_store(store, block_bytes);
    let commit_handler = Arc::new(ConditionalPutCommitHandler);
    let branch = BranchLocation { path: Path::default(), uri: uri.clone(), branch: None };
    let refs = Refs::new(store.clone(), commit_handler.clone(), branch);
    let manifest_location = ManifestLocation {
        version: schema.manifest.version,
        path: Path::default(),
        size: None,
        naming_scheme: ManifestNamingScheme::V2,
        e_tag: None,
        identity: None,
        last_modified: None,
    };
    let metadata_cache = Arc::new(session.metadata_cache().for_dataset(&uri));
    let state = LanceTableState::new(
        store,
        Path::default(),
        uri,
        &schema.manifest,
        manifest_location,
        session,
        metadata_cache,
        commit_handler,
        Arc::new(BranchIdentifier::main()),
        Some(build_reader_options()),
        None,
        None,
    );
    Arc::new(Table::from_parts(state, schema.manifest.clone(), refs))
}

impl fmt::Debug for FragmentStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl fmt::Display for FragmentStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "a fragment of table {}", self.source.get_table_id())
    }
}

/// Lance does not retry this kind of error.
fn build_store_error(cause: impl fmt::Display) -> object_store::Error {
    object_store::Error::NotSupported { source: cause.to_string().into() }
}

fn refuse_operation<T>() -> object_store::Result<T> {
    Err(build_store_error("a fragment's files can only be read"))
}

#[async_trait]
impl ObjectStore for FragmentStore {
    async fn get_opts(&self, path: &Path, options: GetOptions) -> object_store::Result<GetResult> {
        let file_index =
            self.files.iter().position(|file| path.filename() == Some(&format_path(file)));
        let file_index = file_index.ok_or_else(|| build_store_error(format!("no file {path}")))?;
        let size = self.files[file_index].size_bytes;
        let block = match (&self.partial_dictionaries, &options.range) {
            (Some(dictionaries), Some(GetRange::Bounded(range))) => {
                if let Some(limit) = self.source.get_value_limit()
                    && range.start >= size
                    && let Err(error) = limit.check_lower_bound((range.end - range.start) as usize)
                {
                    return Err(build_store_error(
                        self.source_error.get_or_init(|| error).to_string(),
                    ));
                }
                dictionaries.get_block(range)
            }
            _ => None,
        };
        let range = match options.range {
            Some(GetRange::Bounded(range)) if block.is_some() => range,
            _ if options.head => 0..0,
            // A store would shorten it, and Lance then allocates the size that it asked for.
            Some(GetRange::Bounded(range)) if range.end > size => {
                return Err(build_store_error(format!(
                    "{range:?} is outside the file of {size} bytes"
                )));
            }
            Some(range) => range.as_range(size).map_err(build_store_error)?,
            None => 0..size,
        };
        let bytes = match block {
            Some(block) => block,
            None if range.is_empty() => Bytes::new(),
            None => self
                .read_range(file_index, range.clone())
                .await
                .map_err(|error| build_store_error(self.source_error.get_or_init(|| error)))?,
        };
        let (last_modified, e_tag, version) = Default::default();
        Ok(GetResult {
            payload: GetResultPayload::Stream(futures::stream::iter([Ok(bytes)]).boxed()),
            meta: ObjectMeta { location: path.clone(), last_modified, size, e_tag, version },
            range,
            attributes: Default::default(),
            extensions: Default::default(),
        })
    }

    async fn put_opts(
        &self,
        _: &Path,
        _: PutPayload,
        _: PutOptions,
    ) -> object_store::Result<PutResult> {
        refuse_operation()
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> object_store::Result<Box<dyn MultipartUpload>> {
        refuse_operation()
    }

    fn delete_stream(
        &self,
        _: BoxStream<'static, object_store::Result<Path>>,
    ) -> BoxStream<'static, object_store::Result<Path>> {
        futures::stream::iter([refuse_operation()]).boxed()
    }

    fn list(&self, _: Option<&Path>) -> BoxStream<'static, object_store::Result<ObjectMeta>> {
        futures::stream::iter([refuse_operation()]).boxed()
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> object_store::Result<ListResult> {
        refuse_operation()
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> object_store::Result<()> {
        refuse_operation()
    }
}
