//! What the page cache holds for tables: row pages for fetches, and byte pages for the gateway.
//! It takes fragments and files, and knows no versions.

mod assembled_loads;
mod assembly;
mod byte_pages;
mod copy_pacer;
mod distribution;
mod extent_copies;
mod extent_load;
mod fill;
mod fill_groups;
mod fill_retries;
mod key_pages;
mod key_slices;
mod large_values;
mod link_probe;
mod miss_signal;
mod partial_extents;
mod peer_reads;
mod read_ahead;
mod recorded_reads;
mod row_buffer;
mod row_extent;
mod row_load;
mod row_pages;
mod schemas;
mod small_fragment;
mod store_reader;
#[cfg(test)]
mod tests;
mod upload_fill;

use std::{sync::Arc, time::Instant};

use parking_lot::Mutex;
use pennon_cache::PageCache;
pub use pennon_index::{FragmentPages, PageLayout, RecordAddress};
use pennon_store::Store;
use tokio::sync::Semaphore;

pub use self::{
    assembly::RowAssemblies,
    byte_pages::{BYTE_EXTENT_BYTES, StoredFile},
    extent_copies::{CopyOptions, ExtentCopy},
    extent_load::LoadRowExtentRequest,
    fill::RowFill,
    key_pages::{KeyEntries, MIN_CACHED_RUN_ROW_COUNT, MIN_COLUMN_READ_BYTES, convert_to_extent},
    key_slices::MIN_SLICED_ROW_COUNT,
    miss_signal::{MissKind, is_fetch, signal_miss, watch_for_miss},
    partial_extents::{ExtentShards, select_admission},
    row_buffer::RowBuffer,
    row_extent::{RowExtent, UNCOMMITTED_ROW, estimate_row_bytes},
    row_load::LoadUnit,
    row_pages::{LoadOptions, RowReference, RowSource, measure_chunk},
    schemas::{NamedProjection, SchemaCache, SchemaSlot, Schemas},
    upload_fill::{UploadContents, UploadPart},
};
use crate::{cluster::ClusterView, runtime::NodeRuntime};

pub struct PageStore {
    cluster: Arc<ClusterView>,
    runtime: Arc<NodeRuntime>,
    pub(crate) store: Arc<Store>,
    pub cache: Arc<PageCache>,
    pub copy_pacer: copy_pacer::CopyPacer,
    extent_copies: extent_copies::ExtentCopies,
    fill_groups: fill_groups::FillGroups,
    fill_retries: fill_retries::FillRetries,
    staged_files: distribution::StagedFiles,
    incomplete_extents: partial_extents::IncompleteExtents,
    slicing_locks: key_slices::SlicingLocks,
    /// The node's worker threads.
    workers: tokio::runtime::Handle,

    prefetch_tasks: Arc<Semaphore>,
    /// The small tables that are being loaded whole.
    loading_table_ids: Mutex<foldhash::HashSet<pennon_core::TableId>>,
    small_fragments: small_fragment::SmallFragments,
    extent_credit: Mutex<row_load::ExtentCredit>,
    /// For small tables, which would otherwise leave no credit for the extents of a large one.
    table_credit: Mutex<row_load::ExtentCredit>,
    paid_load_limit: row_load::PaidLoadLimit,
    /// When a miss last found the cache full.
    cache_full_at: Mutex<Option<Instant>>,
}

impl PageStore {
    pub fn new(
        cluster: Arc<ClusterView>,
        runtime: Arc<NodeRuntime>,
        store: Arc<Store>,
        cache: Arc<PageCache>,
    ) -> Arc<Self> {
        let prefetch_tasks = Arc::new(Semaphore::new(read_ahead::MAX_TASK_COUNT));
        let (fill_groups, loading_table_ids, small_fragments) = Default::default();
        Arc::new(Self {
            paid_load_limit: row_load::PaidLoadLimit::new(&runtime.memory),
            copy_pacer: copy_pacer::CopyPacer::new(
                cache.clone(),
                cluster.clone(),
                tokio::runtime::Handle::current(),
            ),
            extent_copies: extent_copies::ExtentCopies::new(runtime.memory.get_total_bytes()),
            cache_full_at: Mutex::default(),
            cluster,
            runtime,
            store,
            cache,
            fill_groups,
            fill_retries: Default::default(),
            staged_files: Default::default(),
            incomplete_extents: Default::default(),
            slicing_locks: Default::default(),
            workers: tokio::runtime::Handle::current(),
            prefetch_tasks,
            loading_table_ids,
            small_fragments,
            extent_credit: Mutex::new(row_load::ExtentCredit::new(Instant::now())),
            table_credit: Mutex::new(row_load::ExtentCredit::new(Instant::now())),
        })
    }
}
