//! One version of a table, and the reads of its rows.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use foldhash::HashMap;
use futures::{FutureExt, StreamExt, TryFutureExt, stream::FuturesOrdered};
use parking_lot::Mutex;
use pennon_cache::Admission;
use pennon_core::{
    Error, ErrorKind, Fragment, FragmentState, Result, RowId, TableHistory, TableState, Version,
    error,
};
use pennon_index::{FRAGMENT_BYTES, locate_snapshot_row_ids};
use pennon_proto::service::{FetchReply, FetchRequest, RowSelector, VersionSelector};
use pennon_search::VectorColumn;
use pennon_store::Priority;
use roaring::RoaringBitmap;

use super::{
    Searcher,
    cache::{CacheKey, Cached, Item},
};
use crate::{
    fetch::FetchOrigin,
    pages::{LoadOptions, LoadUnit, RowBuffer, RowReference, RowSource, measure_chunk},
    tables::Table,
};

const MAX_RECENT_STATE_COUNT: usize = 8;
/// The history has a checkpoint that is nearer than this, on average.
const MAX_APPLIED_DELTA_COUNT: u64 = 256;
/// An estimate of what the recent states do not share with the table's history.
const RECENT_VERSIONS_BYTES: usize = 16 << 10;
const REFERENCE_BATCH_SIZE: usize = 256;
/// Chunks of about 2 MiB. All but the first need a permit of a load.
const READ_CONCURRENCY: usize = 8;

/// What the next searches of a table are likely to need again.
#[derive(Default)]
pub struct RecentVersions {
    /// The table's history builds a state from a checkpoint, which takes longer than a search.
    states: Mutex<VecDeque<TableState>>,
    /// For each vector column, the last version at which all of its segments were loaded.
    loaded_states: Mutex<HashMap<VectorColumn, TableState>>,
}

impl RecentVersions {
    pub fn find_loaded_state(&self, column: VectorColumn) -> Option<TableState> {
        self.loaded_states.lock().get(&column).cloned()
    }

    /// The columns that have been searched with an index.
    pub fn list_indexed_columns(&self) -> Vec<VectorColumn> {
        self.loaded_states.lock().keys().copied().collect()
    }

    pub fn record_loaded_state(&self, column: VectorColumn, state: &TableState) {
        let mut states = self.loaded_states.lock();
        if states.get(&column).is_none_or(|known| known.version < state.version) {
            states.insert(column, state.clone());
        }
    }

    /// `None` if `history` does not have `version`.
    fn build_state(&self, history: &TableHistory, version: Version) -> Option<TableState> {
        let first_version = Version(version.0.saturating_sub(MAX_APPLIED_DELTA_COUNT));
        let near_versions = history.get_oldest_version().max(first_version)..=version;
        let base = (self.states.lock().iter())
            .filter(|state| near_versions.contains(&state.version))
            .max_by_key(|state| state.version)
            .cloned();
        let state = match base {
            Some(state) if state.version == version => return Some(state),
            Some(mut state) if version < history.get_head().version => {
                while state.version < version {
                    state.apply_delta(&*history.get_delta(state.version.get_next())?).ok()?;
                }
                state
            }
            _ => history.get_state(version)?,
        };
        let mut states = self.states.lock();
        states.push_front(state.clone());
        states.truncate(MAX_RECENT_STATE_COUNT);
        Some(state)
    }
}

fn estimate_fragment_bytes(state: &FragmentState) -> usize {
    let deleted_bytes = state.deletions.as_ref().map_or(0, |it| it.offsets.serialized_size());
    FRAGMENT_BYTES + deleted_bytes + size_of::<u64>() * state.fragment.row_ids.iter_ranges().len()
}

pub struct PinnedTable {
    pub searcher: Arc<Searcher>,
    table: Arc<Table>,
    /// It may have expired. The fetch that ends every search then fails.
    pub state: TableState,
    pub source: RowSource,
    pub recent_versions: Cached<RecentVersions>,
    /// Whether `state` is the base of a write, which stays usable after its version has expired.
    is_write_base: bool,
}

pub fn get_row_id(row: &RowReference) -> RowId {
    row.fragment.row_ids.get_row_id(row.offset).expect("the offset is that of a row")
}

impl PinnedTable {
    pub async fn open(
        searcher: Arc<Searcher>,
        table: Arc<Table>,
        version: Version,
    ) -> Result<Arc<Self>> {
        let key = CacheKey { table_id: table.get_id(), item: Item::RecentVersions };
        let create_versions = async { Ok((RecentVersions::default(), RECENT_VERSIONS_BYTES)) };
        let recent_versions = searcher.cache.get_or_load(key, create_versions).await?;
        let history = table.get_history();
        let state = match recent_versions.build_state(&history, version) {
            Some(state) => state,
            None => {
                let load_state = async {
                    let state = searcher.tables.get_table_state(&table, version).await?;
                    let size_bytes = state.fragments.values().map(estimate_fragment_bytes).sum();
                    Ok((state, size_bytes))
                };
                let key = CacheKey { item: Item::OldState(version), ..key };
                TableState::clone(&*searcher.cache.get_or_load(key, load_state).await?)
            }
        };
        Self::from_state(searcher, table, state, recent_versions)
    }

    pub fn from_state(
        searcher: Arc<Searcher>,
        table: Arc<Table>,
        state: TableState,
        recent_versions: Cached<RecentVersions>,
    ) -> Result<Arc<Self>> {
        let source = table.get_row_source(&state.definition)?;
        Ok(Arc::new(Self { searcher, table, state, source, recent_versions, is_write_base: false }))
    }

    /// The same table at `state`, which a write has read.
    pub fn open_base_state(&self, state: TableState) -> Result<Self> {
        Ok(Self {
            searcher: self.searcher.clone(),
            table: self.table.clone(),
            source: self.table.get_row_source(&state.definition)?,
            state,
            recent_versions: self.recent_versions.clone(),
            is_write_base: true,
        })
    }

    /// The error for a search that has missed an index file. The version may have expired, or a segment
    /// of an expired version may have stood in.
    pub async fn explain_missing_file(&self, error: Error) -> Error {
        let TableState { table_id, version, .. } = self.state;
        if let Err(error) = self.searcher.cluster.catalog.get_table_state(table_id, version).await {
            return error;
        }
        let loaded_states = std::mem::take(&mut *self.recent_versions.loaded_states.lock());
        let kind =
            if loaded_states.is_empty() { ErrorKind::Internal } else { ErrorKind::Unavailable };
        Error::new(kind, format!("cannot read an index of version {version}: {error}"))
    }

    pub fn build_key(&self, item: Item) -> CacheKey {
        CacheKey { table_id: self.state.table_id, item }
    }

    /// The fragment and the offset of each of `row_ids` that is live.
    ///
    /// The table's row index finds a row at once, but may name the fragment that a compaction has moved
    /// it from or to. Only those rows are looked for in every fragment.
    pub async fn locate_rows(
        &self,
        row_ids: Vec<RowId>,
    ) -> Result<Vec<Option<(&Arc<Fragment>, u32)>>> {
        let (tables, selector) = (&self.searcher.tables, RowSelector::RowIds(row_ids));
        let indexed_rows =
            tables.reference_rows(&self.table, &selector, self.state.version).await?;
        let mut rows = vec![None; indexed_rows.row_ids.len()];
        let (mut moved_positions, mut moved_row_ids) = (Vec::new(), Vec::new());
        let live_rows =
            indexed_rows.row_ids.iter().enumerate().filter_map(|(at, id)| Some((at, (*id)?)));
        for ((position, row_id), &RowReference { ref fragment, offset, .. }) in
            live_rows.zip(&indexed_rows.references)
        {
            let has_row = |state: &&FragmentState| {
                state.fragment.row_ids.get_row_id(offset) == Some(row_id)
                    && !state.is_deleted(offset)
            };
            match self.state.fragments.get(&fragment.id).filter(has_row) {
                Some(state) => rows[position] = Some((&state.fragment, offset)),
                None => {
                    moved_positions.push(position);
                    moved_row_ids.push(row_id);
                }
            }
        }
        if !moved_row_ids.is_empty() {
            let moved_rows = locate_snapshot_row_ids(&self.state, &moved_row_ids);
            for (position, row) in moved_positions.into_iter().zip(moved_rows) {
                rows[position] = row.map(|(_, address)| address);
            }
        }
        Ok(rows)
    }

    pub fn iter_references<'a>(
        &'a self,
        fragment: &'a Arc<Fragment>,
        offsets: RoaringBitmap,
    ) -> impl Iterator<Item = RowReference> + Send + 'a {
        let mut offsets = offsets.into_iter().peekable();
        let reference_batch = move || {
            offsets.peek()?;
            Some(self.source.reference_rows(fragment, offsets.by_ref().take(REFERENCE_BATCH_SIZE)))
        };
        std::iter::from_fn(reference_batch).flatten()
    }

    /// Calls `visit` with consecutive chunks of `references`, which must be live, and their whole rows.
    pub async fn read_rows(
        &self,
        references: Box<dyn Iterator<Item = RowReference> + Send + '_>,
        admission: Admission,
        mut visit: impl FnMut(&[RowReference], &[Bytes]) -> Result<()> + Send,
    ) -> Result<()> {
        let (mut references, mut pending) = (references.fuse(), Vec::new());
        let mut reads = FuturesOrdered::new();
        loop {
            let mut next_read = None;
            while reads.len() < READ_CONCURRENCY {
                pending.extend(references.by_ref().take(REFERENCE_BATCH_SIZE - pending.len()));
                if pending.is_empty() {
                    break;
                }
                let Ok(permit) =
                    self.searcher.running_loads.try_acquire_many((!reads.is_empty()).into())
                else {
                    break;
                };
                let remainder = pending.split_off(measure_chunk(&pending).0);
                let read = self.read_chunk(std::mem::replace(&mut pending, remainder), admission);
                reads.push_back(read.map_ok(|rows| (rows, permit)));
                // Only rows that are not in RAM are read ahead.
                if let Some(read) = reads.next().now_or_never() {
                    next_read = read;
                    break;
                }
            }
            let read = if next_read.is_some() { next_read } else { reads.next().await };
            let Some(((chunk, rows), _permit)) = read.transpose()? else { return Ok(()) };
            let _memory = self.searcher.runtime.memory.track(rows.iter().map(Bytes::len).sum());
            visit(&chunk, &rows)?;
            tokio::task::coop::consume_budget().await;
        }
    }

    /// The rows that this node has not cached are fetched as a client's would be, from other shards or
    /// from the store.
    async fn read_chunk(
        &self,
        references: Vec<RowReference>,
        admission: Admission,
    ) -> Result<(Vec<RowReference>, Vec<Bytes>)> {
        let mut rows = self.searcher.pages.read_cached_rows(&references, admission).await;
        let missing_rows = references.iter().zip(&rows).filter(|(_, row)| row.is_none());
        let row_ids: Vec<_> = missing_rows.map(|(reference, _)| get_row_id(reference)).collect();
        if !row_ids.is_empty() {
            // They may refer to the cache's memory, which must not wait for a load.
            rows.iter_mut().flatten().for_each(|row| *row = Bytes::copy_from_slice(row));
            let request = FetchRequest {
                table_id: self.state.table_id,
                version: VersionSelector::Pinned(self.state.version),
                rows: RowSelector::RowIds(row_ids),
                columns: None,
                known_schema_hash: Some(self.state.definition.schema_hash),
            };
            let fetch = self.searcher.fetcher.answer_fetch(&request, FetchOrigin::Client, None);
            let reply = match fetch.boxed().await {
                Err(error) if error.kind == ErrorKind::VersionNotFound && self.is_write_base => {
                    let rows = self.load_expired_rows(&references, rows).boxed().await?;
                    return Ok((references, rows));
                }
                reply => FetchReply::decode(reply?.into_bytes())?,
            };
            for (row, fetched) in rows.iter_mut().filter(|row| row.is_none()).zip(reply.iter_rows())
            {
                *row = fetched.map(|(_, row)| reply.share_row(row));
            }
        }
        let rows = rows.into_iter().collect::<Option<_>>().ok_or_else(|| {
            error!(Internal, "a fetch lacks a row that is live at version {}", self.state.version)
        })?;
        Ok((references, rows))
    }

    /// No node answers a fetch of an expired version, so this loads what `cached_rows` lacks from the files.
    async fn load_expired_rows(
        &self,
        references: &[RowReference],
        cached_rows: Vec<Option<Bytes>>,
    ) -> Result<Vec<Bytes>> {
        let mut buffer = RowBuffer::new(&self.searcher.runtime.memory, references.len(), None);
        buffer.store_rows(0, cached_rows)?;
        let options = LoadOptions { priority: Priority::Prefetch, admission: Admission::Scan };
        let pages = &self.searcher.pages;
        let load = pages.load_missing_rows(
            &self.source,
            references,
            &mut buffer,
            options,
            LoadUnit::Extent,
        );
        match load.await.and_then(|()| self.table.check_not_purged(self.state.version)) {
            Err(cause)
                if matches!(cause.kind, ErrorKind::NotFound | ErrorKind::VersionNotFound) =>
            {
                Err(error!(Expired, "base version {} has expired: {cause}", self.state.version))
            }
            result => result.map(|()| buffer.finish().0),
        }
    }
}
