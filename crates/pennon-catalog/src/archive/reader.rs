//! Reading any held version of a table, from memory where possible and else from the archive.
//! Retention is the caller's concern.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use pennon_core::{
    Delta, Error, ErrorKind, Result, TableHistory, TableId, TableState, Version, ensure, error,
};
use pennon_proto::catalog::VersionInfo;
use pennon_store::{Priority, Store};
use tokio::sync::SemaphorePermit;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    Checkpoint,
    decoded_cache::DecodedCache,
    format::{decode_block, format_object_key},
};
use crate::{
    state::{BlockAddress, Pin, Segment, Span, TableArchive, TableRecord},
    stored_value::StoredValue,
};

const CACHE_BYTES: u64 = 32 << 20;
/// Maintenance visits the tables in the order of their blocks, so one request serves many of them.
const CHUNK_BYTES: u64 = 128 << 10;
const CHUNK_LOCK_COUNT: usize = 64;
const MAX_CONCURRENT_READ_COUNT: usize = 64;
/// Of the large blocks that are being replayed, or decoded for a list of their versions.
const MAX_DECODING_BYTES: u64 = 64 << 20;
const MAX_SMALL_BLOCK_BYTES: u64 = 1 << 20;
const REPLAYED_SPAN_CACHE_BYTES: u64 = 64 << 20;
const TIMESTAMP_CACHE_BYTES: u64 = 4 << 20;
/// The memory of a replayed span, as a multiple of the size of its blocks.
const REPLAYED_SPAN_FACTOR: u64 = 6;

/// First in, first out.
#[derive(Default)]
struct BlockCache {
    blocks: BTreeMap<BlockAddress, Bytes>,
    insertion_order: VecDeque<BlockAddress>,
    size_bytes: u64,
}

impl BlockCache {
    fn insert_block(&mut self, address: BlockAddress, block: &[u8]) {
        if address.size_bytes > CACHE_BYTES / 2 || self.blocks.contains_key(&address) {
            return;
        }
        // A copy, as `block` may be a slice of a much larger receive buffer.
        self.blocks.insert(address, Bytes::copy_from_slice(block));
        self.insertion_order.push_back(address);
        self.size_bytes += address.size_bytes;
        while let Some(oldest) =
            self.insertion_order.pop_front_if(|_| self.size_bytes > CACHE_BYTES)
        {
            self.blocks.remove(&oldest);
            self.size_bytes -= oldest.size_bytes;
        }
    }
}

pub(crate) struct ArchiveReader {
    store: Arc<Store>,
    priority: Priority,
    cache: Mutex<BlockCache>,
    /// By table, checkpoint and last version. Clients read one version many times, or each in turn.
    replayed_spans: DecodedCache<(TableId, BlockAddress, Version), Arc<TableHistory>>,
    /// The commit times in a segment. Each check of a table's retention reads the same one.
    segment_timestamps: DecodedCache<BlockAddress, Arc<[u64]>>,
    /// Concurrent readers of a chunk share one request.
    chunk_locks: Vec<tokio::sync::Mutex<()>>,
    decoding_permits: tokio::sync::Semaphore,
    read_count: AtomicU64,
}

impl ArchiveReader {
    pub fn new(store: Arc<Store>, priority: Priority) -> Self {
        let chunk_locks = std::iter::repeat_with(Default::default).take(CHUNK_LOCK_COUNT).collect();
        Self {
            store,
            priority,
            chunk_locks,
            cache: Mutex::default(),
            replayed_spans: DecodedCache::new(REPLAYED_SPAN_CACHE_BYTES),
            segment_timestamps: DecodedCache::new(TIMESTAMP_CACHE_BYTES),
            decoding_permits: tokio::sync::Semaphore::new(MAX_DECODING_BYTES as usize),
            read_count: AtomicU64::default(),
        }
    }

    /// The number of store requests since the last call.
    pub fn take_read_count(&self) -> u64 {
        self.read_count.swap(0, Ordering::Relaxed)
    }

    /// Reads a block past the cache.
    pub async fn read_uncached_block<T: StoredValue>(&self, address: BlockAddress) -> Result<T> {
        decode_history_block(&self.fetch_block(address).await?)
    }

    pub async fn load_checkpoint(
        &self,
        table: &TableRecord,
        version: Version,
    ) -> Result<Checkpoint> {
        let state = table
            .history
            .get_state(version)
            .or_else(|| table.unarchived_excerpts.get(&version).cloned());
        let delta = table.history.get_delta(version);
        let is_unarchived =
            (table.archive.open_span.as_ref()).is_none_or(|span| span.get_last_version() < version);
        if let Some(state) = state.filter(|_| delta.is_some() || is_unarchived) {
            return Ok(Checkpoint { state, delta });
        }
        let mut checkpoint = match table.archive.excerpts.get(&version) {
            Some(address) => self.read_block(*address).await?,
            None => {
                let span = self.load_span(&table.archive, version).await?;
                let (mut checkpoint, deltas): (Checkpoint, _) = futures::try_join!(
                    self.read_block(span.checkpoint),
                    self.read_deltas(table, &span, span.first_version.get_next()..=version)
                )?;
                checkpoint.state.table_id = table.history.get_head().table_id;
                for delta in deltas {
                    checkpoint.state.apply_delta(&delta)?;
                    checkpoint.delta = Some(delta);
                }
                checkpoint
            }
        };
        // A restored table has another id than its blocks.
        checkpoint.state.table_id = table.history.get_head().table_id;
        if let Some(delta) = &mut checkpoint.delta {
            Arc::make_mut(delta).table_id = checkpoint.state.table_id;
        }
        Ok(checkpoint)
    }

    pub async fn load_state(&self, table: &TableRecord, version: Version) -> Result<TableState> {
        match table.history.get_state(version) {
            Some(state) => Ok(state),
            None => Ok(self.load_checkpoint(table, version).await?.state),
        }
    }

    /// A history that holds `version`, and its delta unless it is the first version of that history.
    pub async fn load_history(
        &self,
        table: &TableRecord,
        version: Version,
    ) -> Result<Arc<TableHistory>> {
        if version >= table.history.get_oldest_version() {
            return Ok(Arc::new(table.history.clone()));
        }
        if table.unarchived_excerpts.contains_key(&version)
            || table.archive.excerpts.contains_key(&version)
        {
            return Ok(Arc::new(TableHistory::new(self.load_state(table, version).await?)));
        }
        let span = self.load_span(&table.archive, version).await?;
        let (table_id, last_version) = (table.history.get_head().table_id, span.get_last_version());
        let replay_span = async {
            let addresses = span.segments.iter().map(|it| it.address).chain([span.checkpoint]);
            let size_bytes: u64 = addresses.map(|address| address.size_bytes).sum();
            let _permit = self.acquire_decoding_permit(size_bytes).await;
            let (checkpoint, deltas): (Checkpoint, _) = futures::try_join!(
                self.read_block(span.checkpoint),
                self.read_deltas(table, &span, span.first_version.get_next()..=last_version)
            )?;
            let mut history = TableHistory::new(TableState { table_id, ..checkpoint.state });
            for delta in deltas {
                history.apply_delta(delta)?;
                tokio::task::consume_budget().await;
            }
            Ok((Arc::new(history), REPLAYED_SPAN_FACTOR * size_bytes))
        };
        self.replayed_spans
            .get_or_load((table_id, span.checkpoint, last_version), replay_span)
            .await
    }

    /// The deltas of a prefix of `versions`: those in memory, or those of one span.
    pub async fn load_deltas(
        &self,
        table: &TableRecord,
        versions: RangeInclusive<Version>,
    ) -> Result<Vec<Arc<Delta>>> {
        if table.history.get_delta(*versions.start()).is_none() {
            return self.load_archived_deltas(table, versions).await;
        }
        let deltas = table.history.iter_deltas_after(Version(versions.start().0 - 1));
        Ok(deltas.take_while(|delta| versions.contains(&delta.version)).collect())
    }

    /// The segment that holds the delta of `version`. Its deltas keep their archived table id.
    pub async fn find_segment(
        &self,
        archive: &TableArchive,
        version: Version,
    ) -> Result<Option<BlockAddress>> {
        match self.load_span(archive, version).await {
            Ok(span) if span.first_version < version => {
                let index = span.segments.partition_point(|it| it.last_version < version);
                Ok(Some(span.segments[index].address))
            }
            Err(error) if error.kind != ErrorKind::VersionNotFound => Err(error),
            _ => Ok(None),
        }
    }

    /// `None` for the oldest version of a registered table.
    pub async fn load_delta(
        &self,
        table: &TableRecord,
        version: Version,
    ) -> Result<Option<Arc<Delta>>> {
        if let Some(delta) = self.load_history(table, version).await?.get_delta(version) {
            return Ok(Some(delta));
        }
        if let Some(delta) = self.load_archived_deltas(table, version..=version).await?.pop() {
            return Ok(Some(delta));
        }
        Ok(self.load_checkpoint(table, version).await?.delta)
    }

    pub async fn load_pin(&self, table: &TableRecord, version: Version) -> Result<Pin> {
        if let Some(pin) = table.find_known_pin(version) {
            return Ok(pin);
        }
        Ok(match self.load_delta(table, version).await? {
            Some(delta) => Pin::from_delta(&delta),
            None => Pin::from_state(&self.load_checkpoint(table, version).await?.state),
        })
    }

    /// `versions` must have no gap.
    pub async fn load_version_infos(
        &self,
        table: &TableRecord,
        versions: RangeInclusive<Version>,
    ) -> Result<Vec<VersionInfo>> {
        let (mut next_version, last_version) = versions.into_inner();
        let mut infos = Vec::new();
        while next_version <= last_version {
            if table.history.get_timestamp_ms(next_version).is_none() {
                let versions = next_version..=last_version.min(table.history.get_oldest_version());
                let archived_infos = self.load_archived_infos(&table.archive, versions).await?;
                if let Some(last_info) = archived_infos.last() {
                    next_version = last_info.version.get_next();
                    infos.extend(archived_infos);
                    continue;
                }
            }
            infos.push(self.load_pin(table, next_version).await?.info);
            next_version = next_version.get_next();
        }
        Ok(infos)
    }

    /// The prefix of `versions` that segments hold, in two rounds of concurrent requests.
    async fn load_archived_infos(
        &self,
        archive: &TableArchive,
        versions: RangeInclusive<Version>,
    ) -> Result<Vec<VersionInfo>> {
        let (start, end) = versions.clone().into_inner();
        let closed_spans = archive
            .closed_spans
            .iter()
            .filter(|span| span.last_version >= start && span.first_version < end);
        let first_version = (closed_spans.clone().next().map(|span| span.first_version))
            .or(archive.open_span.as_ref().map(|span| span.first_version));
        if first_version.is_none_or(|version| version >= start) {
            return Ok(Vec::new());
        }
        let reads = closed_spans.map(|span| self.read_block::<Arc<Span>>(span.address)).collect();
        let spans = run_reads(reads).await?;
        let open_span = archive.open_span.as_ref().filter(|span| span.first_version < end);
        let segments =
            spans.iter().chain(open_span).flat_map(|span| iter_segments(span, &versions));
        let reads = segments.map(|segment| self.read_infos(segment)).collect();
        let infos = run_reads(reads).await?.into_iter().flatten();
        Ok(infos.filter(|info| versions.contains(&info.version)).collect())
    }

    async fn read_infos(&self, segment: &Segment) -> Result<Vec<VersionInfo>> {
        if let Some(address) = segment.find_info_address() {
            return self.read_block(address).await;
        }
        let _permit = self.acquire_decoding_permit(segment.address.size_bytes).await;
        let deltas: Vec<Delta> = self.read_block(segment.address).await?;
        Ok(deltas.iter().map(VersionInfo::from).collect())
    }

    /// Small blocks need none, so that they do not wait behind another table's bulk load.
    async fn acquire_decoding_permit(&self, size_bytes: u64) -> Option<SemaphorePermit<'_>> {
        if size_bytes <= MAX_SMALL_BLOCK_BYTES {
            return None;
        }
        self.decoding_permits.acquire_many(size_bytes.min(MAX_DECODING_BYTES) as u32).await.ok()
    }

    /// The oldest version that is the head or was replaced at or after `horizon_ms`.
    pub async fn find_oldest_retained_version(
        &self,
        table: &TableRecord,
        horizon_ms: u64,
    ) -> Result<Version> {
        let find_in_memory = || table.history.find_version_before(horizon_ms);
        let archive = &table.archive;
        let version = match &archive.open_span {
            Some(open_span) if table.history.get_oldest_state().timestamp_ms >= horizon_ms => {
                let closed_span =
                    archive.closed_spans.iter().find(|span| span.last_timestamp_ms >= horizon_ms);
                let span = match closed_span {
                    Some(closed_span) => self.read_block(closed_span.address).await?,
                    None => open_span.clone(),
                };
                // Before a gap, the next span's checkpoint replaces the last version.
                let version = self.find_in_span(&span, horizon_ms).await?;
                version.unwrap_or_else(|| span.get_last_version().min(find_in_memory()))
            }
            _ => find_in_memory(),
        };
        Ok(version.max(Version::FIRST).max(table.retention.first_version))
    }

    async fn find_in_span(&self, span: &Span, horizon_ms: u64) -> Result<Option<Version>> {
        let Some(segment) =
            span.segments.iter().find(|segment| segment.last_timestamp_ms >= horizon_ms)
        else {
            return Ok(None);
        };
        let read_timestamps = async {
            let infos = self.read_infos(segment).await?;
            let timestamps: Arc<[u64]> = infos.iter().map(|info| info.timestamp_ms).collect();
            Ok((timestamps.clone(), size_of_val(&*timestamps) as u64))
        };
        let timestamps =
            self.segment_timestamps.get_or_load(segment.address, read_timestamps).await?;
        let later_count = timestamps.len() - timestamps.partition_point(|time| *time < horizon_ms);
        Ok(Some(Version(segment.last_version.0 - later_count as u64)))
    }

    /// The deltas of `versions` that one span holds. It is empty if the first is in no segment.
    async fn load_archived_deltas(
        &self,
        table: &TableRecord,
        versions: RangeInclusive<Version>,
    ) -> Result<Vec<Arc<Delta>>> {
        match self.load_span(&table.archive, *versions.start()).await {
            Ok(span) if span.first_version < *versions.start() => {
                self.read_deltas(table, &span, versions).await
            }
            Err(error) if error.kind != ErrorKind::VersionNotFound => Err(error),
            _ => Ok(Vec::new()),
        }
    }

    /// The oldest span that holds `version`.
    async fn load_span(&self, archive: &TableArchive, version: Version) -> Result<Arc<Span>> {
        let closed_span = archive.closed_spans.iter().find(|span| span.last_version >= version);
        let span = match closed_span.filter(|span| span.first_version <= version) {
            Some(closed_span) => Some(self.read_block(closed_span.address).await?),
            None => archive.open_span.clone(),
        };
        span.filter(|span| (span.first_version..=span.get_last_version()).contains(&version))
            .ok_or_else(|| error!(VersionNotFound, "version {version} is not in the archive"))
    }

    async fn read_deltas(
        &self,
        table: &TableRecord,
        span: &Span,
        versions: RangeInclusive<Version>,
    ) -> Result<Vec<Arc<Delta>>> {
        let segments = iter_segments(span, &versions);
        let reads =
            segments.map(|segment| self.read_block::<Vec<Delta>>(segment.address)).collect();
        let segments = run_reads(reads).await?;
        let table_id = table.history.get_head().table_id;
        let deltas =
            segments.into_iter().flatten().filter(|delta| versions.contains(&delta.version));
        Ok(deltas.map(|delta| Arc::new(Delta { table_id, ..delta })).collect())
    }

    async fn read_block<T: StoredValue>(&self, address: BlockAddress) -> Result<T> {
        if self.priority == Priority::Maintenance && address.size_bytes <= CHUNK_BYTES {
            return decode_history_block(&self.read_through_chunks(address).await?);
        }
        let cached_block = self.cache.lock().blocks.get(&address).cloned();
        if let Some(block) = cached_block {
            return decode_block(&block);
        }
        let block = self.fetch_block(address).await?;
        let value = decode_history_block(&block)?;
        self.cache.lock().insert_block(address, &block);
        Ok(value)
    }

    /// The last chunk of an object is short. A truncated block fails its checksum.
    async fn read_through_chunks(&self, address: BlockAddress) -> Result<Vec<u8>> {
        let BlockAddress { object_id, offset, size_bytes } = address;
        let mut block = Vec::new();
        for index in offset / CHUNK_BYTES..(offset + size_bytes).div_ceil(CHUNK_BYTES) {
            let address =
                BlockAddress { object_id, offset: index * CHUNK_BYTES, size_bytes: CHUNK_BYTES };
            let lock_index =
                xxh3_64_with_seed(&index.to_le_bytes(), object_id) as usize % CHUNK_LOCK_COUNT;
            let _guard = self.chunk_locks[lock_index].lock().await;
            let cached_chunk = self.cache.lock().blocks.get(&address).cloned();
            let chunk = match cached_chunk {
                Some(chunk) => chunk,
                None => self.fetch_block(address).await?,
            };
            self.cache.lock().insert_block(address, &chunk);
            let clamp =
                |position: u64| (position.saturating_sub(address.offset) as usize).min(chunk.len());
            block.extend_from_slice(&chunk[clamp(offset)..clamp(offset + size_bytes)]);
        }
        Ok(block)
    }

    async fn fetch_block(&self, address: BlockAddress) -> Result<Bytes> {
        self.read_count.fetch_add(1, Ordering::Relaxed);
        let key = format_object_key(address.object_id);
        let range = address.offset..address.offset.saturating_add(address.size_bytes);
        // An object is missing if the caller's state is older than the last cleanup.
        let result = self.store.get_range(&key, range, self.priority).await;
        result.map_err(|cause| {
            Error::new(ErrorKind::Unavailable, format!("cannot read {key}: {cause}"))
        })
    }
}

/// A block has zeros if the caller's state is older than a purge, whose new archive has what is retained.
fn decode_history_block<T: StoredValue>(block: &[u8]) -> Result<T> {
    ensure!(block.first() != Some(&0), Unavailable, "a purge has erased the archive block");
    decode_block(block)
}

/// The segments of `span` that may hold one of `versions`.
fn iter_segments<'a>(
    span: &'a Span,
    versions: &RangeInclusive<Version>,
) -> impl Iterator<Item = &'a Segment> + use<'a> {
    let [start, end] = [versions.start(), versions.end()]
        .map(|version| span.segments.partition_point(|segment| segment.last_version < *version));
    span.segments.iter().take(if versions.is_empty() { 0 } else { end + 1 }).skip(start)
}

async fn run_reads<T>(reads: Vec<impl Future<Output = Result<T>>>) -> Result<Vec<T>> {
    stream::iter(reads).buffered(MAX_CONCURRENT_READ_COUNT).try_collect().await
}
