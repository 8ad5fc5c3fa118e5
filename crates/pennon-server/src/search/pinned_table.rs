//! One version of a table, and the reads of its rows.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesOrdered};
use parking_lot::Mutex;
use pennon_cache::Admission;
use pennon_core::{Fragment, Result, RowId, TableState, Version, error};
use pennon_proto::service::{FetchReply, FetchRequest, RowSelector, VersionSelector};
use roaring::RoaringBitmap;

use super::{
    Searcher,
    cache::{CacheKey, Cached, Item},
    plan::LoadedIndex,
};
use crate::{
    fetch::FetchOrigin,
    pages::{RowReference, RowSource, measure_chunk},
    tables::Table,
};

const MAX_RECENT_STATE_COUNT: usize = 8;
/// The history has a checkpoint that is nearer than this, on average.
const MAX_APPLIED_DELTA_COUNT: u64 = 256;
/// An estimate of what the recent states do not share with the table's history.
const RECENT_VERSIONS_BYTES: usize = 16 << 10;
const REFERENCE_BATCH_SIZE: usize = 256;
/// Chunks of about 2 MiB.
const READ_CONCURRENCY: usize = 3;

/// What the next searches of a table are likely to need again.
#[derive(Default)]
pub struct RecentVersions {
    /// The table's history builds a state from a checkpoint, which takes longer than a search.
    states: Mutex<VecDeque<TableState>>,
    /// For each vector column.
    pub loaded_indexes: Mutex<Vec<Arc<LoadedIndex>>>,
}

impl RecentVersions {
    fn find_state(&self, table: &Table, version: Version) -> Option<TableState> {
        let states = self.states.lock();
        let is_near = |state: &&TableState| {
            version
                .0
                .checked_sub(state.version.0)
                .is_some_and(|count| count <= MAX_APPLIED_DELTA_COUNT)
        };
        let mut state = states.iter().filter(is_near).max_by_key(|state| state.version)?.clone();
        drop(states);
        while state.version < version {
            let delta =
                table.read_history(|history| history.get_delta(state.version.get_next()))?;
            state.apply_delta(&delta).ok()?;
        }
        Some(state)
    }

    fn add_state(&self, state: &TableState) {
        let mut states = self.states.lock();
        if states.iter().all(|other| other.version != state.version) {
            states.push_front(state.clone());
            states.truncate(MAX_RECENT_STATE_COUNT);
        }
    }
}

pub struct PinnedTable {
    pub searcher: Arc<Searcher>,
    /// It may have expired. The fetch that ends every search then fails.
    pub state: TableState,
    pub source: RowSource,
    pub recent_versions: Cached<RecentVersions>,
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
        let head = Some(table.get_head()).filter(|head| head.version == version);
        let state = match head.or_else(|| recent_versions.find_state(&table, version)) {
            Some(state) => state,
            None => searcher.tables.get_table_state(&table, version).await?,
        };
        recent_versions.add_state(&state);
        let source = table.get_row_source(&state.definition)?;
        Ok(Arc::new(Self { searcher, state, source, recent_versions }))
    }

    pub fn build_key(&self, item: Item) -> CacheKey {
        CacheKey { table_id: self.state.table_id, item }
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
            while reads.len() < READ_CONCURRENCY {
                pending.extend(references.by_ref().take(REFERENCE_BATCH_SIZE - pending.len()));
                if pending.is_empty() {
                    break;
                }
                let remainder = pending.split_off(measure_chunk(&pending).0);
                reads.push_back(
                    self.read_chunk(std::mem::replace(&mut pending, remainder), admission),
                );
            }
            let Some((chunk, rows)) = reads.next().await.transpose()? else { return Ok(()) };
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
            let reply = FetchReply::decode(Box::pin(fetch).await?.into_bytes())?;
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
}
