//! Reads ranges of store objects through the cache.
//!
//! Each extent has one owner among the cache nodes, chosen by rendezvous hashing, and only the
//! owner reads it from the store. An object is immutable only while its table is in the catalog: a
//! deregistered directory can be rebuilt under the same names. So every key includes the table id.
//! A client can also reuse the name of a deleted file, so it includes a [`pennon_core::NameEpoch`].

use std::{ops::Range, sync::Arc};

use bytes::{Buf, Bytes};
use futures::{StreamExt, TryStreamExt, stream};
use pennon_cache::{Admission, Extent, ExtentKey, LoadKind};
use pennon_core::{
    DataFile, Error, ErrorKind, FileLocation, NodeId, Result, TableId, TableInfo, ensure, error,
    layout::{get_file_name_epoch, get_object_key},
};
use pennon_index::compute_extent_key;
use pennon_store::{ObjectInfo, Priority, may_be_erased};
use pennon_transport::{Body, decode_message, encode_message};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{LoadOptions, PageStore};
use crate::{
    cluster::peers::{encode_extents, method},
    runtime::{MemoryClass, Reservation},
};

/// The unit of store reads.
pub const BYTE_EXTENT_BYTES: u64 = Extent::TARGET_BYTES as u64;
/// The unit of disk reads.
const PAGE_BYTES: u64 = 16 << 10;
const READ_CONCURRENCY: usize = 16;

/// A whole store object, or a file inside a shared one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredFile {
    pub table_id: TableId,
    pub key: String,
    pub offset: u64,
    pub size_bytes: u64,
    name_epoch: u64,
}

impl StoredFile {
    pub fn for_data_file(table: &TableInfo, file: &DataFile) -> Self {
        let (key, offset) = get_object_key(&table.location, file);
        Self {
            table_id: table.id,
            key,
            offset,
            size_bytes: file.size_bytes,
            name_epoch: get_file_name_epoch(file),
        }
    }

    /// The key of an extent of `kind` that holds exactly `range` of the file.
    pub(super) fn get_range_key(&self, range: &Range<u64>, kind: &str) -> ExtentKey {
        compute_extent_key(self.table_id, &(kind, self, range))
    }

    pub(crate) fn get_extent_range(&self, extent_index: u64) -> Range<u64> {
        let start = extent_index * BYTE_EXTENT_BYTES;
        start..self.size_bytes.min(start + BYTE_EXTENT_BYTES)
    }

    pub(crate) fn get_extent_key(&self, extent_index: u64) -> ExtentKey {
        self.get_range_key(&self.get_extent_range(extent_index), "byte extent")
    }

    pub(crate) fn get_extent_indexes(range: &Range<u64>) -> Range<u64> {
        range.start / BYTE_EXTENT_BYTES..range.end.div_ceil(BYTE_EXTENT_BYTES)
    }

    fn is_index(&self) -> bool {
        self.key.contains("/_indices/")
    }

    /// The class of the byte pages that a read or a write with `admission` caches. No placement
    /// asks for them, so they outrank second copies only while they are read.
    pub(super) fn select_admission(&self, admission: Admission) -> Admission {
        match admission {
            Admission::Normal if self.is_index() => Admission::Active,
            Admission::Normal => Admission::Optional,
            admission => admission,
        }
    }

    /// Splits the file's contents into its extents.
    pub(super) fn build_extents(&self, data: &Bytes) -> impl Iterator<Item = (ExtentKey, Extent)> {
        Self::get_extent_indexes(&(0..self.size_bytes)).map(|extent_index| {
            let range = self.get_extent_range(extent_index);
            let data = data.slice(range.start as usize..range.end as usize);
            (self.get_extent_key(extent_index), Extent::from_chunks(data, PAGE_BYTES as usize))
        })
    }
}

impl LoadOptions {
    /// For a read of `range` of a file.
    pub fn for_range(range: &Range<u64>, priority: Priority) -> Self {
        let is_scan = priority == Priority::Maintenance
            || range.end.saturating_sub(range.start) >= BYTE_EXTENT_BYTES;
        Self { priority, admission: if is_scan { Admission::Scan } else { Admission::Normal } }
    }
}

/// The store's errors name its URL and keys, which are not for clients.
fn redact_store_error(cause: Error) -> Error {
    if cause.kind == ErrorKind::NotFound {
        return Error { message: "the file does not exist in the object store".into(), ..cause };
    }
    tracing::warn!(%cause, "cannot read from the store");
    let message = "the object store did not answer a read; the node's log has the cause".into();
    Error { message, ..cause }
}

fn encode_object_size(size_bytes: u64) -> Extent {
    Extent::from_records(&[size_bytes.to_le_bytes()])
}

#[derive(Serialize, Deserialize)]
struct LoadByteExtentRequest {
    file: StoredFile,
    extent_index: u64,
    is_demand: bool,
    is_scan: bool,
}

impl PageStore {
    fn get_name_epoch(&self, table_id: TableId, key: &str) -> u64 {
        self.cluster.catalog.read_metadata(|metadata| metadata.get_object_name_epoch(table_id, key))
    }

    /// The object that has the name `key` now.
    pub fn resolve_object(&self, table_id: TableId, key: &str, size_bytes: u64) -> StoredFile {
        let name_epoch = self.get_name_epoch(table_id, key);
        StoredFile { table_id, key: key.to_owned(), offset: 0, size_bytes, name_epoch }
    }

    /// `file` as the gateway reads it, which knows only its name.
    pub fn resolve_gateway_file(&self, table: &TableInfo, file: &DataFile) -> StoredFile {
        let stored_file = StoredFile::for_data_file(table, file);
        match file.location {
            FileLocation::External { .. } => {
                self.resolve_object(table.id, &stored_file.key, file.size_bytes)
            }
            _ => stored_file,
        }
    }

    fn get_object_size_key(&self, table_id: TableId, key: &str) -> ExtentKey {
        compute_extent_key(
            table_id,
            &("object size", table_id, key, self.get_name_epoch(table_id, key)),
        )
    }

    /// The size of an immutable object. Concurrent calls share one request to the store.
    pub async fn get_object_size(self: &Arc<Self>, table_id: TableId, key: &str) -> Result<u64> {
        let read_size = || {
            let (pages, key) = (self.clone(), key.to_owned());
            async move { Ok(encode_object_size(pages.read_object_info(&key).await?.size_bytes)) }
        };
        let size_key = self.get_object_size_key(table_id, key);
        let extent = self.cache.get_or_load_recent(size_key, Admission::Active, read_size).await?;
        Ok(extent.get_data().as_ref().get_u64_le())
    }

    /// The metadata of an object that exists now, from the store.
    pub async fn read_object_info(&self, key: &str) -> Result<ObjectInfo> {
        self.store.head(key, Priority::Demand).await.map_err(redact_store_error)
    }

    /// The first page of the store's listing of `prefix`.
    pub async fn list_first_objects(&self, prefix: &str) -> Result<Vec<ObjectInfo>> {
        self.store.list_page(prefix, None, Priority::Demand).await.map_err(redact_store_error)
    }

    /// Reads the first `size_bytes` of an object that can be replaced.
    pub async fn read_uncached_object(&self, key: &str, size_bytes: u64) -> Result<Bytes> {
        self.store.get_range(key, 0..size_bytes, Priority::Demand).await.map_err(redact_store_error)
    }

    /// Saves [`Self::get_object_size`] its request.
    pub fn record_object_size(&self, table_id: TableId, key: &str, size_bytes: u64) {
        let size_key = self.get_object_size_key(table_id, key);
        if !self.cache.contains(size_key) {
            self.cache.insert(size_key, encode_object_size(size_bytes), Admission::Active);
        }
    }

    /// Reads `range`, which is relative to the start of `file`, into one buffer.
    pub async fn read_file(
        self: &Arc<Self>,
        table: &TableInfo,
        file: &DataFile,
        range: Range<u64>,
        priority: Priority,
    ) -> Result<Bytes> {
        self.read_stored_file(&StoredFile::for_data_file(table, file), range, priority).await
    }

    pub async fn read_stored_file(
        self: &Arc<Self>,
        file: &StoredFile,
        range: Range<u64>,
        priority: Priority,
    ) -> Result<Bytes> {
        let options = LoadOptions::for_range(&range, priority);
        self.read_stored_range(file, range, options).await
    }

    /// As [`Self::read_stored_file`], for a part of a read with `options`.
    pub async fn read_stored_range(
        self: &Arc<Self>,
        file: &StoredFile,
        range: Range<u64>,
        options: LoadOptions,
    ) -> Result<Bytes> {
        ensure!(
            range.start <= range.end && range.end <= file.size_bytes,
            InvalidInput,
            "the range {range:?} is not within the {} bytes of the file",
            file.size_bytes
        );
        let mut data = Vec::with_capacity((range.end - range.start) as usize);
        let mut reads = stream::iter(StoredFile::get_extent_indexes(&range))
            .map(|extent_index| self.read_extent_part(file, extent_index, &range, options))
            .buffered(READ_CONCURRENCY);
        while let Some(parts) = reads.try_next().await? {
            parts.iter().for_each(|part| data.extend_from_slice(part));
        }
        Ok(data.into())
    }

    /// Whether this node holds all of `range`.
    pub(super) fn has_byte_pages(&self, file: &StoredFile, range: &Range<u64>) -> bool {
        StoredFile::get_extent_indexes(range)
            .all(|index| self.cache.contains(file.get_extent_key(index)))
    }

    pub fn count_cached_bytes(&self, file: &StoredFile) -> u64 {
        let indexes = StoredFile::get_extent_indexes(&(0..file.size_bytes));
        let cached_indexes =
            indexes.filter(|index| self.cache.contains(file.get_extent_key(*index)));
        cached_indexes.map(|index| file.get_extent_range(index)).map(|it| it.end - it.start).sum()
    }

    /// The bytes of `range` that lie in one extent.
    async fn read_extent_part(
        self: &Arc<Self>,
        file: &StoredFile,
        extent_index: u64,
        range: &Range<u64>,
        options: LoadOptions,
    ) -> Result<Vec<Bytes>> {
        let (key, extent_range) =
            (file.get_extent_key(extent_index), file.get_extent_range(extent_index));
        let start = range.start.max(extent_range.start) - extent_range.start;
        let end = range.end.min(extent_range.end) - extent_range.start;
        // A scan also makes small reads, of footers and narrow columns, whose extents its large reads
        // would promote if they counted as hits. The large reads of an index do count.
        if options.admission == Admission::Scan && !file.is_index() {
            if let Some(extent) = self.cache.get_extent(key).await {
                return Ok(vec![extent.get_data().slice(start as usize..end as usize)]);
            }
        } else if end - start < BYTE_EXTENT_BYTES / 4 {
            let page_indexes = start / PAGE_BYTES..end.div_ceil(PAGE_BYTES);
            let addresses: Vec<_> = page_indexes.clone().map(|index| (key, index as u32)).collect();
            let trim_page = |(page, index): (Option<Bytes>, u64)| {
                let page_start = index * PAGE_BYTES;
                let page_end = (end - page_start).min(PAGE_BYTES);
                Some(page?.slice(start.saturating_sub(page_start) as usize..page_end as usize))
            };
            let pages = self.cache.read_records(&addresses).await;
            if let Some(parts) = pages.into_iter().zip(page_indexes).map(trim_page).collect() {
                return Ok(parts);
            }
        }
        let part_range = start as usize..end as usize;
        if self.cache.contains(key) {
            let extent = self.load_byte_extent(file, extent_index, options).await?;
            return Ok(vec![extent.get_data().slice(part_range)]);
        }
        // A loaded extent holds the memory of its load. A task copies the part at once, because the
        // caller may first wait for an earlier extent that needs this memory, or may not poll at all.
        let (page_store, file) = (self.clone(), file.clone());
        let copy = tokio::spawn(async move {
            let extent = page_store.load_byte_extent(&file, extent_index, options).await?;
            Ok(vec![Bytes::copy_from_slice(&extent.get_data()[part_range])])
        });
        copy.await
            .map_err(|cause| error!(Unavailable, "the read of an extent has ended: {cause}"))?
    }

    pub(crate) async fn load_byte_extent(
        self: &Arc<Self>,
        file: &StoredFile,
        extent_index: u64,
        options: LoadOptions,
    ) -> Result<Extent> {
        let key = file.get_extent_key(extent_index);
        let owner = self.find_extent_owner(key);
        if owner != self.cluster.info.id && !self.cache.has_load(key, LoadKind::Local) {
            let start_load = || {
                let page_store = self.clone();
                let request = LoadByteExtentRequest {
                    file: file.clone(),
                    extent_index,
                    is_demand: options.priority == Priority::Demand,
                    is_scan: options.admission == Admission::Scan,
                };
                async move {
                    let range = request.file.get_extent_range(extent_index);
                    let _memory =
                        page_store.reserve_byte_extent(MemoryClass::PeerLoad, &range).await?;
                    let (peers, body) = (&page_store.cluster.peers, encode_message(&request)?);
                    let extent = peers.delegate_load(owner, method::LOAD_BYTE_EXTENT, body).await?;
                    // A peer of an earlier release does not check for the zeros of a purge.
                    let is_intact = !may_be_erased(&request.file.key, extent.get_data());
                    ensure!(is_intact, Unavailable, "node {owner} may have sent erased bytes");
                    metrics::counter!("pennon_byte_extent_misses_total").increment(1);
                    Ok(extent)
                }
            };
            let (kind, admission) = (LoadKind::Delegated, file.select_admission(options.admission));
            match self.cache.get_or_load_with_kind(key, kind, admission, start_load).await {
                Err(error) if error.kind.is_transient() => {}
                result => return result,
            }
        }
        self.load_byte_extent_locally(file, extent_index, options).await
    }

    /// It waits for no other node.
    async fn load_byte_extent_locally(
        self: &Arc<Self>,
        file: &StoredFile,
        extent_index: u64,
        options: LoadOptions,
    ) -> Result<Extent> {
        let start_load = || {
            let (page_store, file) = (self.clone(), file.clone());
            async move {
                metrics::counter!("pennon_byte_extent_misses_total").increment(1);
                let range = file.get_extent_range(extent_index);
                let reservation = page_store.reserve_byte_extent(MemoryClass::Load, &range).await?;
                let data = page_store.read_store_range(&file, range, options.priority).await?;
                Ok(Extent::from_chunks(reservation.attach(data), PAGE_BYTES as usize))
            }
        };
        self.cache
            .get_or_load(
                file.get_extent_key(extent_index),
                file.select_admission(options.admission),
                start_load,
            )
            .await
    }

    async fn reserve_byte_extent(
        &self,
        class: MemoryClass,
        range: &Range<u64>,
    ) -> Result<Reservation> {
        self.reserve_load(class, (range.end - range.start) as usize, Priority::Demand).await
    }

    /// Reads exactly `range` of `file` with no cache.
    pub(super) async fn read_store_range(
        &self,
        file: &StoredFile,
        range: Range<u64>,
        priority: Priority,
    ) -> Result<Bytes> {
        let file_range = file.offset..file.offset + file.size_bytes;
        let data = self.store.get_file_range(&file.key, file_range, range, priority).await;
        data.map_err(redact_store_error)
    }

    pub(super) fn find_extent_owner(&self, key: ExtentKey) -> NodeId {
        self.cluster.catalog.read_metadata(|metadata| {
            let node_ids =
                metadata.cache_nodes.keys().filter(|id| !metadata.unreachable_nodes.contains(*id));
            let get_weight = |id: &&NodeId| xxh3_64_with_seed(&key.0.to_le_bytes(), id.0);
            *node_ids.max_by_key(get_weight).unwrap_or(&self.cluster.info.id)
        })
    }

    /// Answers [`method::LOAD_BYTE_EXTENT`].
    pub async fn serve_byte_extent(self: &Arc<Self>, body: &[u8]) -> Result<Body> {
        let LoadByteExtentRequest { file, extent_index, is_demand, is_scan } =
            decode_message(body)?;
        let key = file.get_extent_key(extent_index);
        ensure!(
            self.find_extent_owner(key) == self.cluster.info.id,
            Unavailable,
            "this node is not the owner"
        );
        let options = LoadOptions {
            priority: if is_demand { Priority::Demand } else { Priority::Prefetch },
            admission: if is_scan { Admission::Scan } else { Admission::Normal },
        };
        let load = self.load_byte_extent_locally(&file, extent_index, options);
        encode_extents(&[(key, self.read_for_peer(load, || true).await?)])
    }
}
