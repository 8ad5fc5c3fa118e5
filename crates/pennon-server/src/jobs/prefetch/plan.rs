//! Resolves a query plan to files and ranges, loads them and reports the progress.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use pennon_cache::Admission;
use pennon_core::{
    DataFile, Fragment, Index, Result, TableId, TableInfo, TableState, ensure, error,
    layout::FileNamer, limits::MAX_FETCH_ROW_COUNT,
};
use pennon_lance::{FileSource, get_column_ranges, read_fragment};
use pennon_proto::service::{
    PrefetchFile, PrefetchPlan, PrefetchReport, PrefetchRequest, RowSelector, VersionSelector,
};
use pennon_store::Priority;
use tokio::{sync::watch, time::timeout};

use super::Prefetcher;
use crate::{
    pages::{FragmentPages, LoadOptions, RowSource, Schemas, StoredFile},
    runtime::MemoryClass,
    tables::Table,
};

const MAX_JOB_COUNT: usize = 64;
const MAX_WAIT: Duration = Duration::from_secs(60);
const LOAD_CONCURRENCY: usize = 32;
/// A pass can evict pages that were cached before it, or that are behind others with more hits.
const MAX_PASS_COUNT: usize = 3;

/// A file, the index of one of its extents, and the bytes of the plan in that extent.
type PlannedExtent = (StoredFile, u64, u64);
type FileRanges = (StoredFile, Vec<Range<u64>>);

pub struct Job {
    table_id: TableId,
    /// With its version set.
    plan: PrefetchPlan,
    progress: watch::Receiver<Result<PrefetchReport>>,
}

fn is_finished(progress: &Result<PrefetchReport>) -> bool {
    progress.as_ref().map_or(true, |report| report.is_complete)
}

impl Prefetcher {
    /// Starts loading the plan's pages, or joins a running job for the same plan, and reports once
    /// they are cached or after `wait_ms`. The report lists no file until the plan is resolved.
    pub async fn prefetch(self: &Arc<Self>, request: PrefetchRequest) -> Result<PrefetchReport> {
        let PrefetchRequest { table_id, mut plan, wait_ms } = request;
        let table = self.tables.open_table(table_id).await?;
        let selector = plan.version.map_or(VersionSelector::Latest, VersionSelector::Pinned);
        let version = self.tables.resolve_version(&table, selector).await?;
        plan.version = Some(version);
        plan.fragment_ids = plan.fragment_ids.map(|ids| Vec::from_iter(BTreeSet::from_iter(ids)));
        let state = self.tables.get_table_state(&table, version).await?;
        let planner = Planner::new(self.clone(), table, state, plan).await?;
        let job = self.start_job(planner)?;
        let mut progress = job.progress.clone();
        timeout(Duration::from_millis(wait_ms).min(MAX_WAIT), progress.wait_for(is_finished))
            .await
            .ok();
        let report = progress.borrow().clone();
        if is_finished(&report) {
            // A repeat then checks again that the pages are cached.
            self.jobs.lock().retain(|other| !Arc::ptr_eq(other, &job));
        }
        report
    }

    fn start_job(&self, planner: Planner) -> Result<Arc<Job>> {
        let (table_id, version) = (planner.state.table_id, planner.state.version);
        let mut jobs = self.jobs.lock();
        if let Some(job) =
            jobs.iter().find(|job| job.table_id == table_id && job.plan == planner.plan)
        {
            return Ok(job.clone());
        }
        if jobs.len() >= MAX_JOB_COUNT {
            let finished_index = jobs.iter().position(|job| is_finished(&job.progress.borrow()));
            jobs.remove(
                finished_index.ok_or_else(|| {
                    error!(Overloaded, "{MAX_JOB_COUNT} prefetch plans are running")
                })?,
            );
        }
        let (sender, progress) =
            watch::channel(Ok(PrefetchReport { version, ..Default::default() }));
        let job = Arc::new(Job { table_id, plan: planner.plan.clone(), progress });
        jobs.push_back(job.clone());
        self.runtime.background.spawn(async move {
            let catalog = planner.prefetcher.cluster.catalog.clone();
            let mut result = Arc::new(planner).run(&sender).await;
            if result.as_ref().is_err_and(|error| {
                error.is_from_store && error.kind == pennon_core::ErrorKind::NotFound
            }) {
                // The version may have expired, or been purged, during the loads.
                result = catalog.get_table_state(table_id, version).await.and(result);
            }
            sender.send_modify(|progress| match (result, progress) {
                (Ok(()), Ok(report)) => report.is_complete = true,
                (result, progress) => *progress = result.and(progress.clone()),
            });
        });
        Ok(job)
    }
}

struct Planner {
    prefetcher: Arc<Prefetcher>,
    table: Arc<Table>,
    info: Arc<TableInfo>,
    state: TableState,
    schemas: Arc<Schemas>,
    plan: PrefetchPlan,
    namer: FileNamer,
    /// The ranges found so far, by the file's path in the gateway.
    files: Mutex<BTreeMap<String, FileRanges>>,
}

impl Planner {
    /// Checks the names in the plan.
    async fn new(
        prefetcher: Arc<Prefetcher>,
        table: Arc<Table>,
        state: TableState,
        plan: PrefetchPlan,
    ) -> Result<Self> {
        let (schemas, version) = (table.get_schema(&state.definition)?, state.version);
        if let Some(columns) = &plan.columns {
            schemas.codec.project(columns)?;
        }
        for id in plan.fragment_ids.iter().flatten() {
            ensure!(
                state.fragments.contains_key(id),
                NotFound,
                "version {version} has no fragment {id}"
            );
        }
        if let Some(name) = &plan.index {
            let exists = state.indices.iter().any(|index| index.name == *name);
            ensure!(exists, NotFound, "version {version} has no index {name:?}");
        }
        let row_count = plan.row_ids.as_ref().map_or(0, Vec::len);
        ensure!(
            row_count <= MAX_FETCH_ROW_COUNT,
            LimitExceeded,
            "a plan with {row_count} row ids exceeds the limit of {MAX_FETCH_ROW_COUNT}"
        );
        let info = prefetcher.cluster.get_table_info(state.table_id).await?;
        let namer = prefetcher.cluster.create_file_namer(info.id);
        Ok(Self { prefetcher, table, info, state, schemas, plan, namer, files: Mutex::default() })
    }

    async fn run(self: Arc<Self>, progress: &watch::Sender<Result<PrefetchReport>>) -> Result<()> {
        let whole_fragments = self.resolve_ranges().await?;
        let mut report = PrefetchReport { version: self.state.version, ..Default::default() };
        let mut extents = Vec::new();
        let mut files = std::mem::take(&mut *self.files.lock());
        files.values_mut().for_each(|(_, ranges)| *ranges = merge_ranges(std::mem::take(ranges)));
        report.total_bytes = (files.values().flat_map(|(_, ranges)| ranges))
            .fold(0, |total_bytes, range| total_bytes.saturating_add(range.end - range.start));
        let statistics = self.prefetcher.pages.cache.get_statistics();
        let capacity_bytes = statistics.memory_capacity_bytes.max(statistics.disk_capacity_bytes);
        ensure!(
            report.total_bytes <= capacity_bytes,
            LimitExceeded,
            "the plan reads {} bytes, and this node caches {capacity_bytes}; name fewer columns or fragments",
            report.total_bytes
        );
        for (path, (file, ranges)) in files {
            let extent_indexes: BTreeSet<_> =
                ranges.iter().flat_map(StoredFile::get_extent_indexes).collect();
            for extent_index in extent_indexes {
                let extent_range = file.get_extent_range(extent_index);
                let overlaps = ranges.iter().map(|range| {
                    range
                        .end
                        .min(extent_range.end)
                        .saturating_sub(range.start.max(extent_range.start))
                });
                extents.push((file.clone(), extent_index, overlaps.sum::<u64>()));
            }
            report.files.push(PrefetchFile {
                path,
                ranges: ranges.iter().map(|range| (range.start, range.end)).collect(),
            });
        }
        // Row pages are a second copy, which must not evict the first.
        let needs_row_pages =
            self.plan.columns.is_none() && 2 * report.total_bytes <= capacity_bytes;
        progress.send_modify(|progress| *progress = Ok(report));
        for _ in 0..MAX_PASS_COUNT {
            self.load_extents(&extents, progress).await?;
        }
        if needs_row_pages {
            let row_ids: Vec<_> =
                whole_fragments.iter().flat_map(|fragment| self.sample_row_ids(fragment)).collect();
            for chunk in row_ids.chunks(LOAD_CONCURRENCY) {
                self.warm_row_pages(chunk.to_vec()).await?;
            }
            self.load_extents(&extents, progress).await?;
        }
        self.list_missing_extents(&extents, progress);
        Ok(())
    }

    /// Also reports the size of the others as cached.
    fn list_missing_extents(
        &self,
        extents: &[PlannedExtent],
        progress: &watch::Sender<Result<PrefetchReport>>,
    ) -> Vec<PlannedExtent> {
        let cache = &self.prefetcher.pages.cache;
        let is_missing =
            |(file, index, _): &&PlannedExtent| !cache.contains(file.get_extent_key(*index));
        let missing_extents: Vec<_> = extents.iter().filter(is_missing).cloned().collect();
        let missing_bytes: u64 = missing_extents.iter().map(|extent| extent.2).sum();
        progress.send_modify(|progress| {
            progress.iter_mut().for_each(|it| it.cached_bytes = it.total_bytes - missing_bytes)
        });
        missing_extents
    }

    async fn load_extents(
        &self,
        extents: &[PlannedExtent],
        progress: &watch::Sender<Result<PrefetchReport>>,
    ) -> Result<()> {
        // In probation, a plan of over a tenth of a full cache would evict its own pages.
        let options = LoadOptions { admission: Admission::Protected, ..LoadOptions::PREFETCH };
        let load_extent = async |(file, extent_index, size_bytes): PlannedExtent| {
            self.prefetcher.pages.load_byte_extent(&file, extent_index, options).await?;
            progress.send_modify(|progress| {
                progress.iter_mut().for_each(|report| report.cached_bytes += size_bytes)
            });
            Ok(())
        };
        let missing_extents = stream::iter(self.list_missing_extents(extents, progress));
        missing_extents.map(Ok).try_for_each_concurrent(LOAD_CONCURRENCY, load_extent).await
    }

    /// One live row of each extent of the fragment's row pages.
    fn sample_row_ids(&self, fragment: &Arc<Fragment>) -> Vec<pennon_core::RowId> {
        let source = RowSource { table_id: self.state.table_id, schemas: self.schemas.clone() };
        let state = &self.state.fragments[&fragment.id];
        let sample_group = |pages: FragmentPages| {
            (0..pages.count_extents()).filter_map(move |extent_index| {
                let mut offsets = pages.get_extent_offsets(extent_index);
                fragment.row_ids.get_row_id(offsets.find(|&offset| !state.is_deleted(offset))?)
            })
        };
        source.iter_pages(fragment).flat_map(sample_group).collect()
    }

    /// Returns the fragments of which the plan reads every row.
    async fn resolve_ranges(self: &Arc<Self>) -> Result<Vec<Arc<Fragment>>> {
        let Self { prefetcher, plan, state, .. } = &**self;
        let has_row_filter = plan.fragment_ids.is_some() || plan.row_ids.is_some();
        for index in state.indices.iter() {
            if plan.index.as_ref().map_or(!has_row_filter, |name| *name == index.name) {
                for file in list_index_files(prefetcher, &self.info, index).await? {
                    self.add_range(file.key.clone(), 0..file.size_bytes, file);
                }
            }
        }
        // Each read is a whole fragment, or one row of it.
        let mut reads: Vec<(Arc<Fragment>, Option<u32>)> = Vec::new();
        if let Some(fragment_ids) = &plan.fragment_ids {
            reads
                .extend(fragment_ids.iter().map(|id| (state.fragments[id].fragment.clone(), None)));
        } else if !has_row_filter && (plan.index.is_none() || plan.columns.is_some()) {
            reads.extend(state.fragments.values().map(|state| (state.fragment.clone(), None)));
        }
        let whole_fragments = reads.iter().map(|read| read.0.clone()).collect();
        if let Some(row_ids) = &plan.row_ids {
            for fragment_state in state.fragments.values() {
                let offsets = row_ids
                    .iter()
                    .filter_map(|&row_id| fragment_state.fragment.row_ids.find_offset(row_id));
                let live_offsets = offsets.filter(|&offset| !fragment_state.is_deleted(offset));
                reads.extend(
                    live_offsets.map(|offset| (fragment_state.fragment.clone(), Some(offset))),
                );
            }
            self.warm_row_pages(row_ids.clone()).await?;
        }
        let resolve_read = async |(fragment, offset): (Arc<Fragment>, Option<u32>)| {
            let (schema, columns) = (&self.schemas.lance, plan.columns.as_deref());
            if let Some(offset) = offset {
                let read =
                    |files| read_fragment(schema, &fragment, offset..offset + 1, columns, files);
                // Its reads of byte pages wait for `Load` memory.
                let pool @ (class, _) = (MemoryClass::Scan, Priority::Demand);
                let mut memory = prefetcher.runtime.memory.create_empty_reservation(class);
                return prefetcher
                    .pages
                    .read_within_memory(self.clone(), &mut memory, pool, read)
                    .await
                    .map(drop);
            }
            for (file_index, range) in
                get_column_ranges(schema, &fragment, columns, self.clone()).await?
            {
                self.add_data_range(&fragment.files[file_index], range);
            }
            Ok(())
        };
        stream::iter(reads).map(Ok).try_for_each_concurrent(LOAD_CONCURRENCY, resolve_read).await?;
        Ok(whole_fragments)
    }

    /// Loads the rows where a take finds them, which may be another node.
    async fn warm_row_pages(&self, row_ids: Vec<pennon_core::RowId>) -> Result<()> {
        let request = pennon_proto::service::FetchRequest {
            table_id: self.table.get_id(),
            version: VersionSelector::Pinned(self.state.version),
            rows: RowSelector::RowIds(row_ids),
            columns: Some(Vec::new()),
            known_schema_hash: None,
        };
        self.prefetcher.fetcher.fetch(&request).await.map(drop)
    }

    fn add_range(&self, path: String, range: Range<u64>, file: StoredFile) {
        self.files.lock().entry(path).or_insert((file, Vec::new())).1.push(range);
    }

    fn add_data_range(&self, file: &DataFile, range: Range<u64>) {
        let location = &self.info.location;
        let path = format!("{location}/data/{}", self.namer.format_file_name(file));
        let stored_file = self.prefetcher.pages.resolve_gateway_file(&self.info, file);
        if stored_file.key == path {
            self.prefetcher.pages.record_object_size(self.info.id, &path, file.size_bytes);
        }
        self.add_range(path, range, stored_file);
    }
}

/// The Lance reader tells the planner which ranges it needs by reading them.
#[async_trait]
impl FileSource for Planner {
    fn get_table_id(&self) -> TableId {
        self.info.id
    }

    async fn read_range(&self, file: &DataFile, range: Range<u64>) -> Result<Bytes> {
        self.add_data_range(file, range.clone());
        self.prefetcher.pages.read_file(&self.info, file, range, Priority::Prefetch).await
    }
}

pub async fn list_index_files(
    prefetcher: &Prefetcher,
    table: &TableInfo,
    index: &Index,
) -> Result<Vec<StoredFile>> {
    let recorded_files = pennon_lance::list_index_files(index)?.into_iter();
    let mut files: Vec<_> = recorded_files
        .map(|(path, size_bytes)| {
            prefetcher.pages.resolve_object(
                table.id,
                &format!("{}/{path}", table.location),
                size_bytes,
            )
        })
        .collect();
    if files.is_empty() {
        let prefix = format!("{}/_indices/{}/", table.location, index.uuid);
        let objects = prefetcher.store.list(&prefix, Priority::Prefetch).await?;
        files.extend(objects.iter().map(|object| {
            prefetcher.pages.resolve_object(table.id, &object.key, object.size_bytes)
        }));
    }
    files
        .iter()
        .for_each(|file| prefetcher.pages.record_object_size(table.id, &file.key, file.size_bytes));
    Ok(files)
}

/// Sorts `ranges` and joins those that overlap or touch.
fn merge_ranges(mut ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
    ranges.retain(|range| !range.is_empty());
    ranges.sort_by_key(|range| range.start);
    ranges.dedup_by(|next, merged| {
        let is_adjacent = next.start <= merged.end;
        if is_adjacent {
            merged.end = merged.end.max(next.end);
        }
        is_adjacent
    });
    ranges
}
