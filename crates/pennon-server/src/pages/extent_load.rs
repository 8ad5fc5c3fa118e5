//! Loads one extent of rows, once in the cluster and within the memory budget.
//!
//! A node first asks the replicas for a cached copy, which they answer without waiting. Otherwise
//! the primary of the extent's shard reads the store. It answers that request with a local load, which
//! waits for no load on another node and for no memory that a delegated load holds. So nodes that
//! disagree about the placement do not wait for each other. See journal/waits-between-nodes.md.
//!
//! A caller waits for a load's memory before the load is shared. A load that nobody waits for
//! therefore never starts, and a fetch never joins a load that is queued at a lower priority.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use pennon_cache::{Admission, Extent, LoadKind};
use pennon_core::{
    ErrorKind, Fragment, NodeId, Result, TableDefinition, TableId, TableState, ensure,
};
use pennon_lance::{FileSource, WHOLE_FILE_BYTES, read_fragment_prefix};
use pennon_rows::measure_rows;
use pennon_store::Priority;
use pennon_transport::{Body, encode_message};
use serde::{Deserialize, Serialize};

use super::{
    ExtentShards, FragmentPages, LoadOptions, PageStore, RowSource, Schemas,
    recorded_reads::RecordedReads,
    row_extent::{RowExtent, build_split_marker, estimate_row_bytes},
    small_fragment::SmallFragment,
};
use crate::{
    cluster::peers::{encode_extents, method},
    runtime::{MemoryClass, Reservation},
};

/// The state of the Lance reader.
const READER_BYTES: usize = 128 << 10;
/// The offsets and the row header of narrow rows can be larger than their values in the file.
const ROW_OVERHEAD_BYTES: usize = 64;
/// A smaller pool holds too few loads to give each a margin.
const MIN_PLENTIFUL_BYTES: usize = 256 << 20;

#[derive(Serialize, Deserialize)]
pub struct LoadRowExtentRequest {
    pub table_id: TableId,
    pub definition: TableDefinition,
    fragment: Arc<Fragment>,
    extent: RowExtent,
    is_demand: bool,
}

impl PageStore {
    /// Concurrent calls share one load. The result has no record if the extent is split.
    pub(crate) async fn load_row_extent(
        self: &Arc<Self>,
        source: &RowSource,
        pages: &FragmentPages,
        extent_index: u32,
        options: LoadOptions,
    ) -> Result<Extent> {
        self.load_extent(source, pages, RowExtent::from_index(pages, extent_index), options).await
    }

    pub(super) async fn load_extent(
        self: &Arc<Self>,
        source: &RowSource,
        pages: &FragmentPages,
        extent: RowExtent,
        options: LoadOptions,
    ) -> Result<Extent> {
        let load = self.prepare_load(source, pages, extent, options);
        if !self.is_primary(&load.replicas)
            && !self.cache.has_load(load.extent.get_key(), LoadKind::Local)
        {
            let memory = match load.is_permit_needed(LoadKind::Delegated) {
                true => Some(load.reserve_delegation().await?),
                false => None,
            };
            match load.share_load(LoadKind::Delegated, |load| load.delegate_load(memory)).await {
                Err(error) if error.kind.is_transient() => {}
                result => return result,
            }
        }
        load.load_locally().await
    }

    fn prepare_load(
        self: &Arc<Self>,
        source: &RowSource,
        pages: &FragmentPages,
        extent: RowExtent,
        options: LoadOptions,
    ) -> ExtentLoad {
        let extent_index = pages.layout.get_extent_index(extent.offsets.start);
        let replicas = self.list_extent_replicas(source.table_id, pages, extent_index);
        let first_row_id =
            pages.fragment.row_ids.get_row_id(pages.get_extent_offsets(extent_index).start);
        let is_second_copy = !self.is_primary(&replicas)
            && self.cluster.is_second_copy(source.table_id, first_row_id, self.cluster.info.id);
        let admission = match options.admission {
            admission @ (Admission::Scan | Admission::Bulk) => admission,
            _ if self.is_placed_elsewhere(source.table_id, pages, extent_index) => {
                Admission::Unplaced
            }
            _ if is_second_copy => Admission::SecondCopy,
            admission => admission,
        };
        let (page_store, source, pages) = (self.clone(), source.clone(), pages.clone());
        ExtentLoad { page_store, source, pages, extent, replicas, options, admission }
    }

    /// Whether every shard of an extent has replicas, and this node holds none of them.
    fn is_placed_elsewhere(
        &self,
        table_id: TableId,
        pages: &FragmentPages,
        extent_index: u32,
    ) -> bool {
        let placement =
            self.cluster.catalog.read_metadata(|it| it.placements.get(&table_id).cloned());
        placement.is_some_and(|placement| {
            let shards = ExtentShards::from_index(&placement, pages, extent_index);
            shards.runs.iter().all(|run| {
                !placement.get_replicas(run.0).is_empty()
                    && !placement.is_holder(run.0, self.cluster.info.id)
            })
        })
    }

    /// Answers [`method::LOAD_ROW_EXTENT`]. `schemas` are those of the request's definition.
    pub async fn serve_row_extent(
        self: &Arc<Self>,
        request: &LoadRowExtentRequest,
        schemas: Arc<Schemas>,
        head: TableState,
    ) -> Result<Body> {
        let LoadRowExtentRequest { table_id, fragment, extent, is_demand, .. } = request;
        let source = RowSource { table_id: *table_id, schemas };
        let pages = source.get_pages(fragment);
        let options = if *is_demand { LoadOptions::DEMAND } else { LoadOptions::PREFETCH };
        let load = self.prepare_load(&source, &pages, extent.clone(), options);
        let is_primary = load.replicas.first() == Some(&self.cluster.info.id);
        ensure!(is_primary, Unavailable, "this node is not the primary");
        // The peer then reads the store. It often asks because this node did not answer its fetch in time.
        let is_disk_needed =
            self.cache.contains(extent.get_key()) && self.cache.is_disk_overloaded();
        ensure!(!is_disk_needed, Overloaded, "too many reads are waiting for the disk");
        if *is_demand && !self.cache.contains(extent.get_key()) {
            self.select_load_unit(&source, head, 0, false);
        }
        let rows = self.read_for_peer(load.load_locally(), || true).await?;
        encode_extents(&[(extent.get_key(), rows)])
    }

    /// The reachable nodes that should hold an extent, this one included, the primary first. It is
    /// empty for an extent of several shards, which no node holds whole.
    pub(crate) fn list_extent_replicas(
        &self,
        table_id: TableId,
        pages: &FragmentPages,
        extent_index: u32,
    ) -> Vec<NodeId> {
        if let Some(placement) = self.cluster.find_shard_map(table_id)
            && ExtentShards::from_index(&placement, pages, extent_index).has_several_shards()
        {
            return Vec::new();
        }
        let first_row_id =
            pages.fragment.row_ids.get_row_id(pages.get_extent_offsets(extent_index).start);
        self.cluster.list_replicas(table_id, first_row_id)
    }

    /// Whether this node reads the store for an extent with `replicas`.
    pub(super) fn is_primary(&self, replicas: &[NodeId]) -> bool {
        replicas.first().is_none_or(|id| *id == self.cluster.info.id)
    }

    /// A load that is larger than its whole class runs alone.
    pub(super) async fn reserve_load(
        &self,
        class: MemoryClass,
        size_bytes: usize,
        priority: Priority,
    ) -> Result<Reservation> {
        let memory = &self.runtime.memory;
        memory
            .reserve_with_priority(class, size_bytes.min(memory.get_max_bytes(class)), priority)
            .await
    }
}

/// The memory with which a local load starts.
enum StorePermit {
    SmallFragment(Arc<SmallFragment>),
    /// For reading and decoding rows of up to `max_bytes`.
    Ranges {
        memory: Reservation,
        max_bytes: usize,
    },
}

#[derive(Clone)]
struct ExtentLoad {
    page_store: Arc<PageStore>,
    source: RowSource,
    pages: FragmentPages,
    extent: RowExtent,
    replicas: Vec<NodeId>,
    options: LoadOptions,
    /// That of `options`, unless this node holds a second copy or none.
    admission: Admission,
}

impl ExtentLoad {
    /// False if the call would join a load of `kind`, or find the extent cached.
    fn is_permit_needed(&self, kind: LoadKind) -> bool {
        let (cache, key) = (&self.page_store.cache, self.extent.get_key());
        !cache.has_load(key, kind) && !cache.contains(key)
    }

    /// `run_load` is dropped before any wait if the call joins a load. The cache drops its future,
    /// unstarted, if it finds the extent on its disk.
    async fn share_load<F: Future<Output = Result<Extent>> + Send + 'static>(
        &self,
        kind: LoadKind,
        run_load: impl FnOnce(Self) -> F,
    ) -> Result<Extent> {
        let start_load = || {
            let (runtime, load) = (self.page_store.runtime.clone(), run_load(self.clone()));
            async move { runtime.background.run(load).await }
        };
        let (cache, key) = (&self.page_store.cache, self.extent.get_key());
        cache.get_or_load_with_kind(key, kind, self.admission, start_load).await
    }

    /// For the extent that the primary sends. No local load waits for this class of memory.
    async fn reserve_delegation(&self) -> Result<Reservation> {
        let (size_bytes, priority) = (self.estimate_file_bytes(), self.options.priority);
        self.page_store.reserve_load(MemoryClass::PeerLoad, size_bytes, priority).await
    }

    async fn delegate_load(self, memory: Option<Reservation>) -> Result<Extent> {
        let Self { page_store, extent, replicas, .. } = &self;
        let peers = &page_store.cluster.peers;
        let _memory = match memory {
            Some(memory) => memory,
            None => self.reserve_delegation().await?,
        };
        let rows = match peers.find_extent(replicas, extent.get_key()).await {
            Some(rows) => rows,
            None => {
                let request = encode_message(&self.build_request())?;
                peers.delegate_load(replicas[0], method::LOAD_ROW_EXTENT, request).await?
            }
        };
        // After a failure, the local load counts the miss.
        metrics::counter!("pennon_row_extent_misses_total").increment(1);
        // The extent outlives the reservation.
        Ok(page_store.runtime.memory.track_extent(rows))
    }

    async fn load_locally(&self) -> Result<Extent> {
        let permit = match self.is_permit_needed(LoadKind::Local) {
            true => Some(self.acquire_store_permit().await?),
            false => None,
        };
        self.share_load(LoadKind::Local, |load| load.run(permit)).await
    }

    async fn acquire_store_permit(&self) -> Result<StorePermit> {
        let Self { page_store, source, pages, options, .. } = self;
        if pages.fragment.get_size_bytes() <= WHOLE_FILE_BYTES {
            let fragment = page_store.open_small_fragment(source.table_id, pages, options.priority);
            return fragment.await.map(StorePermit::SmallFragment);
        }
        // Rows that decode to more are read twice, so leave a margin while memory is plentiful.
        let is_plentiful = page_store.runtime.memory.get_free_share(MemoryClass::Load) > 0.5
            && page_store.runtime.memory.get_max_bytes(MemoryClass::Load) > MIN_PLENTIFUL_BYTES;
        let max_bytes = self.estimate_decoded_bytes(if is_plentiful { 4.0 } else { 1.25 });
        let memory = self.reserve_decoding(MemoryClass::Load, max_bytes, options.priority).await?;
        Ok(StorePermit::Ranges { memory, max_bytes })
    }

    async fn run(self, permit: Option<StorePermit>) -> Result<Extent> {
        let Self { page_store, source, pages, extent, replicas, options, .. } = &self;
        metrics::counter!("pennon_row_extent_misses_total").increment(1);
        let permit = match permit {
            Some(permit) => permit,
            None => self.acquire_store_permit().await?,
        };
        if let Some(rows) = page_store.cluster.peers.find_extent(replicas, extent.get_key()).await {
            // The extent outlives the permit.
            return Ok(page_store.runtime.memory.track_extent(rows));
        }
        metrics::counter!("pennon_row_extent_store_loads_total").increment(1);
        match permit {
            StorePermit::SmallFragment(fragment) => {
                fragment.read_files(page_store, &pages.fragment, options.priority).await?;
                let max_bytes = self.estimate_decoded_bytes(1.25);
                let memory =
                    self.reserve_decoding(MemoryClass::Decode, max_bytes, Priority::Demand).await?;
                self.start_other_extents(&fragment);
                self.decode_rows(Some(fragment), memory, max_bytes).await
            }
            StorePermit::Ranges { memory, max_bytes } => {
                if options.priority == Priority::Demand && options.admission == Admission::Normal {
                    let extent_index = pages.layout.get_extent_index(extent.offsets.start);
                    page_store.warm_neighbours(source, pages, extent_index);
                }
                self.decode_rows(None, memory, max_bytes).await
            }
        }
    }

    /// Caches the rest of a fragment whose files are in memory.
    fn start_other_extents(&self, fragment: &Arc<SmallFragment>) {
        if fragment.has_started_extents.swap(true, Relaxed) {
            return;
        }
        let own_index = self.pages.layout.get_extent_index(self.extent.offsets.start);
        let indexes = self.page_store.list_uncached_extents(&self.source, &self.pages);
        for index in indexes.filter(|index| *index != own_index) {
            let extent = RowExtent::from_index(&self.pages, index);
            let load =
                self.page_store.prepare_load(&self.source, &self.pages, extent, self.options);
            // A joined load may wait for the memory of the files, so the permit must not outlast the join.
            let permit = Some(StorePermit::SmallFragment(fragment.clone()));
            self.page_store.runtime.background.spawn(async move {
                load.share_load(LoadKind::Local, |load| load.run(permit)).await.ok();
            });
        }
    }

    /// Reads from `fragment`, or else from the store. `memory` is for rows of up to `max_bytes`.
    async fn decode_rows(
        &self,
        fragment: Option<Arc<SmallFragment>>,
        mut memory: Reservation,
        mut max_bytes: usize,
    ) -> Result<Extent> {
        let Self { page_store, source, pages, extent, options, .. } = self;
        let (class, priority, files) = match fragment {
            Some(fragment) => {
                (MemoryClass::Decode, Priority::Demand, fragment as Arc<dyn FileSource>)
            }
            None => {
                let files = page_store.open_store_reader(source.table_id, false, options.priority);
                (MemoryClass::Load, options.priority, RecordedReads::new(files.await?) as _)
            }
        };
        let (schema, row_count) = (&source.schemas.lance, extent.offsets.len());
        loop {
            let read = |files: Arc<dyn FileSource>| {
                if let Some(limit) = files.get_value_limit().filter(|_| row_count > 1) {
                    limit.allow_split();
                }
                let offsets = extent.offsets.clone();
                read_fragment_prefix(schema, &pages.fragment, offsets, None, max_bytes, files)
            };
            let batch =
                page_store.read_within_memory(files.clone(), &mut memory, (class, priority), read);
            let batch = match batch.await {
                // A row that exceeds the node must leave the others readable.
                Err(error) if error.kind == ErrorKind::LimitExceeded && row_count > 1 => {
                    return Ok(build_split_marker());
                }
                batch => batch?,
            };
            if batch.num_rows() == row_count {
                let rows = source.schemas.codec.encode_batch(&batch)?;
                memory.shrink_to(rows.data.len());
                return Ok(Extent::new(memory.attach(rows.data), rows.offsets));
            }
            let estimated_bytes =
                measure_rows(&batch, batch.schema_ref()) * row_count / batch.num_rows();
            if max_bytes == extent.get_max_bytes() || estimated_bytes > extent.get_max_bytes() {
                return Ok(build_split_marker());
            }
            let _recorded_memory = page_store.runtime.memory.track(self.estimate_file_bytes());
            drop((batch, memory));
            max_bytes = extent.get_max_bytes();
            memory = self.reserve_decoding(class, max_bytes, priority).await?;
        }
    }

    /// Each step of the decoding copies the rows.
    async fn reserve_decoding(
        &self,
        class: MemoryClass,
        max_bytes: usize,
        priority: Priority,
    ) -> Result<Reservation> {
        self.page_store.reserve_load(class, READER_BYTES + 2 * max_bytes, priority).await
    }

    fn estimate_file_bytes(&self) -> usize {
        self.extent.offsets.len() * estimate_row_bytes(&self.pages.fragment)
    }

    /// Most rows decode to about their size in the file.
    fn estimate_decoded_bytes(&self, factor: f64) -> usize {
        let value_bytes = (self.estimate_file_bytes() as f64 * factor) as usize;
        (value_bytes + ROW_OVERHEAD_BYTES * self.extent.offsets.len())
            .min(self.extent.get_max_bytes())
    }

    fn build_request(&self) -> LoadRowExtentRequest {
        LoadRowExtentRequest {
            table_id: self.source.table_id,
            definition: self.source.schemas.definition.clone(),
            fragment: self.pages.fragment.clone(),
            extent: self.extent.clone(),
            is_demand: self.options.priority == Priority::Demand,
        }
    }
}
