//! One segment of a vector index: its model, and its entries in blocks that are loaded on demand.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use arrow::{array::AsArray, datatypes::UInt8Type};
use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use pennon_cache::Admission;
use pennon_core::{
    DataFile, ErrorKind, FileId, FileLocation, Index, Result, TableId, TableState, ensure, error,
};
use pennon_lance::{FileSource, IvfFiles, IvfModel, list_index_files, list_vector_segments};
use pennon_search::{
    Centroids, ENGINE_ADVICE, EntryBlock, Metric, Quantizer, VectorColumn, Vectors,
    convert_to_floats,
};
use pennon_store::Priority;
use tokio::time::timeout;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use super::{
    SEARCH_TIMEOUT, Searcher,
    cache::{CacheKey, Cached, Item, SearchCache, SegmentId},
    pinned_table::{PinnedTable, RecentVersions},
};
use crate::pages::{LoadOptions, PageStore};

const BLOCK_BYTES: usize = 1 << 20;
const LOAD_CONCURRENCY: usize = 16;
/// A segment of up to this share of the search cache, as a divisor, is loaded whole at its first use.
const LOADED_SIZE_DIVISOR: usize = 2;
/// Sign codes gain little for shorter vectors, and for partitions with fewer entries on average.
const MIN_SIGN_CODE_DIMENSION: usize = 128;
const MIN_SIGN_CODE_PARTITION_SIZE: usize = 16;
/// The files' bytes yield to the loads of fetches, and leave the page cache first.
const LOAD_OPTIONS: LoadOptions =
    LoadOptions { priority: Priority::Prefetch, admission: Admission::Scan };

pub struct Segment {
    key: SegmentId,
    /// `None` if the segment has the legacy format, or a metric that a search does not have.
    pub metric: Option<Metric>,
    /// `None` for a type that a search cannot scan.
    pub partitions: Option<Partitions>,
    /// Whether its blocks have been loaded once, or are too many for that.
    pub is_loaded: AtomicBool,
}

pub struct Partitions {
    pub centroids: Cached<Centroids>,
    /// Equal for the segments that share their centroids.
    pub centroids_hash: u128,
    pub entry_ranges: Vec<Range<u32>>,
    entry_count: u32,
    pub block_entry_count: u32,
    pub quantizer: Option<Quantizer>,
    files: IvfFiles,
}

struct IndexFileSource {
    pages: Arc<PageStore>,
    table_id: TableId,
}

#[async_trait]
impl FileSource for IndexFileSource {
    fn get_table_id(&self) -> TableId {
        self.table_id
    }

    async fn read_range(&self, file: &DataFile, range: Range<u64>) -> Result<Bytes> {
        let key = file.get_identity().1.expect("an index file has a key");
        let file = self.pages.resolve_object(self.table_id, key, file.size_bytes);
        self.pages.read_stored_range(&file, range, LOAD_OPTIONS).await
    }
}

impl SegmentId {
    pub fn new(index: &Index) -> Self {
        Self { uuid: index.uuid, metadata_hash: xxh3_64(&index.lance_metadata) }
    }
}

impl Partitions {
    fn get_block_count(&self) -> u32 {
        self.entry_count.div_ceil(self.block_entry_count)
    }

    fn fits_cache(&self, cache: &SearchCache) -> bool {
        self.get_block_count() as usize * BLOCK_BYTES <= cache.capacity_bytes / LOADED_SIZE_DIVISOR
    }

    /// A block of a segment that exceeds the cache is scanned too seldom to repay its sign codes.
    fn needs_sign_codes(&self, cache: &SearchCache) -> bool {
        self.files.dimension >= MIN_SIGN_CODE_DIMENSION
            && self.entry_count as usize >= MIN_SIGN_CODE_PARTITION_SIZE * self.entry_ranges.len()
            && self.fits_cache(cache)
    }

    /// The partitions that have any of `entries`, each with the indexes of its entries among them.
    fn iter_partitions(&self, entries: Range<u32>) -> impl Iterator<Item = (u32, Range<usize>)> {
        (0..).zip(&self.entry_ranges).filter_map(move |(partition, range)| {
            let [start, end] = [range.start, range.end]
                .map(|entry| (entry.clamp(entries.start, entries.end) - entries.start) as usize);
            (start < end).then_some((partition, start..end))
        })
    }

    /// The blocks that hold `entries`, each with the indexes of those entries in it.
    pub fn split_entries(
        &self,
        entries: Range<u32>,
    ) -> impl Iterator<Item = (u32, Range<usize>)> + use<> {
        let size = self.block_entry_count;
        let blocks = if entries.is_empty() {
            0..0
        } else {
            entries.start / size..entries.end.div_ceil(size)
        };
        blocks.map(move |block| {
            let first = block * size;
            (
                block,
                entries.start.saturating_sub(first) as usize
                    ..(entries.end - first).min(size) as usize,
            )
        })
    }
}

impl Segment {
    pub fn get_partitions(&self) -> &Partitions {
        self.partitions.as_ref().expect("a plan has only segments with partitions")
    }
}

impl PinnedTable {
    pub fn find_loaded_segment(&self, index: &Index) -> Option<Cached<Segment>> {
        let key = self.build_key(Item::Segment(SegmentId::new(index)));
        self.searcher.cache.get::<Segment>(key).filter(|it| it.is_loaded.load(Relaxed))
    }

    pub fn start_segment_load(self: &Arc<Self>, index: &Index, column: VectorColumn) {
        let key = self.build_key(Item::Segment(SegmentId::new(index)));
        self.searcher
            .start_background_load(key, || self.clone().load_segment(index.clone(), column));
    }

    async fn load_segment(self: Arc<Self>, index: Index, column: VectorColumn) -> Result<()> {
        let segment = self.open_segment(&index, column).await?;
        if let Some(partitions) = &segment.partitions
            && partitions.fits_cache(&self.searcher.cache)
        {
            let loads = stream::iter(0..partitions.get_block_count())
                .map(|block| self.load_segment_block(&segment, block));
            loads.buffer_unordered(LOAD_CONCURRENCY).map_ok(drop).try_collect::<()>().await?;
        }
        segment.is_loaded.store(true, Relaxed);
        Ok(())
    }

    /// Reads only the model.
    pub async fn open_segment(
        &self,
        index: &Index,
        column: VectorColumn,
    ) -> Result<Cached<Segment>> {
        let key = SegmentId::new(index);
        let read_segment = async {
            let mut segment =
                Segment { key, metric: None, partitions: None, is_loaded: false.into() };
            if let Some(files) =
                self.searcher.find_index_files(self.state.table_id, index, column).await?
            {
                let _permit = self.searcher.running_loads.acquire().await;
                let model = files.read_model().await;
                let model =
                    model.map_err(|error| error.add_context(format!("index {:?}", index.name)))?;
                segment.metric = model.metric.parse().ok();
                segment.partitions = self.convert_model(model, files).await?;
            }
            let size_bytes =
                segment.partitions.as_ref().map_or(0, |it| size_of_val(&it.entry_ranges[..]));
            Ok((segment, size_bytes))
        };
        self.searcher.cache.get_or_load(self.build_key(Item::Segment(key)), read_segment).await
    }

    async fn convert_model(&self, model: IvfModel, files: IvfFiles) -> Result<Option<Partitions>> {
        let Some(partitions) = model.partitions else { return Ok(None) };
        let (values, dimension) = (&partitions.centroids, files.dimension);
        let centroids_hash = xxh3_128_with_seed(&values.to_data().buffers()[0], dimension as u64);
        let build_centroids = async {
            let centroids = Centroids::new(convert_to_floats(values)?, dimension);
            let size_bytes = centroids.get_size_bytes();
            Ok((centroids, size_bytes))
        };
        let key = self.build_key(Item::Centroids(centroids_hash));
        let quantizer = partitions.quantizer_bounds.map(Quantizer::from_lance_bounds);
        let element_bytes = if quantizer.is_some() { size_of::<u8>() } else { size_of::<f32>() };
        Ok(Some(Partitions {
            centroids: self.searcher.cache.get_or_load(key, build_centroids).await?,
            centroids_hash,
            entry_ranges: partitions.entry_ranges,
            entry_count: partitions.entry_count,
            block_entry_count: BLOCK_BYTES
                .div_ceil(dimension * element_bytes + 2 * size_of::<u64>())
                as u32,
            quantizer,
            files,
        }))
    }

    fn build_block_key(&self, segment: &Segment, block: u32) -> CacheKey {
        self.build_key(Item::SegmentBlock(segment.key, block))
    }

    pub fn find_segment_block(&self, segment: &Segment, block: u32) -> Option<Cached<EntryBlock>> {
        self.searcher.cache.get(self.build_block_key(segment, block))
    }

    pub async fn load_segment_block(
        &self,
        segment: &Segment,
        block: u32,
    ) -> Result<Cached<EntryBlock>> {
        let model = segment.get_partitions();
        let Partitions { entry_count, block_entry_count, quantizer, files, .. } = model;
        let read_block = async {
            let _permit = self.searcher.running_loads.acquire().await;
            // The bytes of the file, Lance's arrays and the block.
            let _memory = self.searcher.runtime.memory.track(3 * BLOCK_BYTES);
            metrics::counter!("pennon_search_block_loads_total").increment(1);
            let first = block * block_entry_count;
            let entries = first..first.saturating_add(*block_entry_count).min(*entry_count);
            let (row_ids, values) = files.read_entries(entries.clone()).await?;
            let vectors = match quantizer {
                Some(quantizer) => {
                    let codes = values.as_primitive::<UInt8Type>().values().to_vec();
                    Vectors::from_codes(*quantizer, codes, files.dimension)
                }
                None => Vectors::Floats(convert_to_floats(&values)?),
            };
            let mut block = EntryBlock::new(row_ids, vectors, files.dimension);
            if let Some(metric) = segment.metric
                && model.needs_sign_codes(&self.searcher.cache)
            {
                block.add_sign_codes(&model.centroids, metric, model.iter_partitions(entries));
            }
            let size_bytes = block.get_size_bytes();
            Ok((block, size_bytes))
        };
        self.searcher.cache.get_or_load(self.build_block_key(segment, block), read_block).await
    }
}

impl Searcher {
    /// Loads a segment that is about to be committed, if this node searches its column with an index.
    pub async fn preload_segment(self: &Arc<Self>, table_id: TableId, index: Index) -> Result<()> {
        let versions =
            self.cache.peek::<RecentVersions>(CacheKey { table_id, item: Item::RecentVersions });
        let Some((versions, table)) = versions.zip(self.tables.get_table(table_id)) else {
            return Ok(());
        };
        let (searcher, head) = (self.clone(), table.get_head());
        let load = async move {
            let table = PinnedTable::from_state(searcher, table, head, versions)?;
            let state = TableState { indices: vec![index].into(), ..table.state.clone() };
            let schema = table.source.schemas.codec.get_schema();
            for column in table.recent_versions.list_indexed_columns() {
                if VectorColumn::describe_field(schema, column.index) == Some(column)
                    && let [segment] = &list_vector_segments(
                        &state,
                        &table.source.schemas.lance,
                        column.index,
                    )?[..]
                    && segment.may_be_scannable
                {
                    table.clone().load_segment(segment.index.clone(), column).await?;
                }
            }
            Ok(())
        };
        self.get_threads()?
            .loads
            .run_until_dropped(timeout(SEARCH_TIMEOUT, load).map(|it| it.unwrap_or(Ok(()))).boxed())
            .await
    }

    /// `None` for the legacy format, which has one file.
    async fn find_index_files(
        &self,
        table_id: TableId,
        index: &Index,
        column: VectorColumn,
    ) -> Result<Option<IvfFiles>> {
        let (info, listed_files) =
            (self.cluster.get_table_info(table_id).await?, list_index_files(index)?);
        let find_file = async |name: &str| {
            let path = format!("_indices/{}/{name}", index.uuid);
            let key = format!("{}/{path}", info.location);
            let size_bytes = match listed_files.iter().find(|file| file.0 == path) {
                Some((_, size_bytes)) => *size_bytes,
                None => self.pages.get_object_size(table_id, &key).await?,
            };
            let location = FileLocation::External { path: key };
            Ok::<_, pennon_core::Error>(DataFile {
                id: FileId(index.uuid),
                location,
                size_bytes,
                lance_metadata: Bytes::new(),
            })
        };
        let entry_file = match find_file(IvfFiles::ENTRY_FILE_NAME).await {
            Err(error) if error.kind == ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        let model_file = find_file(IvfFiles::MODEL_FILE_NAME).await?;
        // The centroids are held as floats and as codes.
        ensure!(
            model_file.size_bytes <= self.cache.max_entry_bytes as u64 / 2,
            LimitExceeded,
            "the model of index {:?} has {} bytes, too many for the node's search memory; {ENGINE_ADVICE}",
            index.name,
            model_file.size_bytes
        );
        let source = Arc::new(IndexFileSource { pages: self.pages.clone(), table_id });
        Ok(Some(IvfFiles { model_file, entry_file, dimension: column.dimension, source }))
    }
}

pub fn build_unknown_metric_error(index: &Index) -> pennon_core::Error {
    error!(
        Unsupported,
        "a search cannot use the metric of index {:?}; set metric, or {ENGINE_ADVICE}", index.name
    )
}
