//! Zeroing a table's deltas and checkpoints in the archive objects from before its new archive. They
//! hold keys and predicates, and outlast their versions for as long as another table needs the object.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::RangeInclusive,
    sync::Arc,
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use pennon_core::{ErrorKind, Result, TableId, layout};
use pennon_store::Priority;
use tokio::sync::Semaphore;

use super::{PendingPurge, iter_table_locations, list_next_page};
use crate::{
    archive::{ARCHIVE_PREFIX, Trailer, format_object_key, parse_object_id, read_trailer},
    cleanup::Cleaner,
    leader_handle::LeaderHandle,
    state::{BlockAddress, CatalogState, Span},
};

/// One trailer in 64 lists every table.
const READ_CONCURRENCY: usize = 64;
/// The objects that are in memory at a time, unless one is larger.
const MAX_REWRITE_BYTES: u64 = 64 << 20;

/// Whose blocks the scanned objects hold. A restore, or a deregistration and a registration, gives a table
/// another id, and cleanup may have deleted every trailer that had the location of the earlier one.
#[derive(Default)]
struct BlockOwners {
    /// For each id of a purged or a forgotten table, the first object that it needs.
    end_object_ids: BTreeMap<TableId, u64>,
    /// The ids with no known location. Another table may need some of their blocks.
    unknown_ids: BTreeSet<TableId>,
}

impl Cleaner<'_> {
    pub(super) async fn erase_archive_blocks(&self, purges: &[&PendingPurge]) -> Result<()> {
        let BlockOwners { end_object_ids, unknown_ids } = &self.find_block_owners(purges).await?;
        let permits = &Semaphore::new(MAX_REWRITE_BYTES as usize);
        let erase_blocks = |object_id: u64, size_bytes: u64, blocks: BTreeSet<BlockAddress>| async move {
            if blocks.is_empty() {
                return Ok(());
            }
            let _permit = permits.acquire_many(size_bytes.min(MAX_REWRITE_BYTES) as u32).await;
            let erase = |object: Option<Bytes>| zero_blocks(&object?, &blocks);
            let store = &self.leader.context.store;
            store.update_object(&format_object_key(object_id), Priority::Maintenance, erase).await
        };
        let (unknown_blocks, object_sizes) =
            (Mutex::new(BTreeSet::new()), Mutex::new(BTreeMap::new()));
        let erase_owned_blocks = |object_id, size_bytes, trailer: Trailer| {
            let mut blocks = BTreeSet::new();
            for update in &trailer.tables {
                let new_blocks =
                    update.iter_history_blocks().filter(|it| it.object_id == object_id);
                if end_object_ids.get(&update.table_id).is_some_and(|end| object_id < *end) {
                    blocks.extend(new_blocks);
                } else if unknown_ids.contains(&update.table_id) {
                    unknown_blocks.lock().extend(new_blocks);
                    object_sizes.lock().insert(object_id, size_bytes);
                }
            }
            erase_blocks(object_id, size_bytes, blocks)
        };
        visit_trailers(self.leader, purges, erase_owned_blocks).await?;

        let mut unknown_blocks = unknown_blocks.into_inner();
        self.remove_needed_blocks(&self.clone_complete_state(purges)?, &mut unknown_blocks).await?;
        let rewrites = object_sizes.into_inner().into_iter().map(|(object_id, size_bytes)| {
            let blocks = unknown_blocks.range(get_address_range(object_id, object_id));
            erase_blocks(object_id, size_bytes, blocks.copied().collect())
        });
        stream::iter(Vec::from_iter(rewrites))
            .buffer_unordered(READ_CONCURRENCY)
            .try_collect()
            .await
    }

    async fn find_block_owners(&self, purges: &[&PendingPurge]) -> Result<BlockOwners> {
        let get_end_id = |purge: &PendingPurge| purge.table.archive.first_object_id;
        let end_object_ids = purges.iter().map(|it| (it.info.id, get_end_id(it))).collect();
        let mut owners = BlockOwners { end_object_ids, ..BlockOwners::default() };
        let purges = Vec::from_iter(purges.iter().copied().filter(|it| it.has_earlier_identity));
        if purges.is_empty() {
            return Ok(owners);
        }
        // It follows the scanned objects, so a table that it lacks is forgotten.
        let state = self.clone_complete_state(&purges)?;
        let mut end_ids_by_location = HashMap::<&str, Option<u64>>::from_iter(
            iter_table_locations(&state).map(|(_, location)| (location, None)),
        );
        end_ids_by_location
            .extend(purges.iter().map(|it| (&*it.info.location, Some(get_end_id(it)))));
        let find_end_id =
            |location: &str| end_ids_by_location.get(location).copied().unwrap_or(Some(u64::MAX));

        let mut end_ids = BTreeMap::new();
        for (table_id, location) in iter_table_locations(&state) {
            end_ids.insert(table_id, find_end_id(location));
        }
        let (end_ids, archived_ids) = (Mutex::new(end_ids), Mutex::new(BTreeSet::new()));
        let add_ids = |_, _, trailer: Trailer| {
            let live_infos = trailer.metadata.iter().flat_map(|it| it.0.tables.values());
            let infos = live_infos.chain(trailer.dropped_tables.iter().map(|it| &it.info));
            end_ids.lock().extend(infos.map(|info| (info.id, find_end_id(&info.location))));
            archived_ids.lock().extend(trailer.tables.iter().map(|update| update.table_id));
            std::future::ready(Ok(()))
        };
        visit_trailers(self.leader, &purges, add_ids).await?;
        let end_ids = end_ids.into_inner();
        for table_id in archived_ids.into_inner() {
            // The default location has a table's first id.
            let location = layout::get_default_table_location(table_id);
            match end_ids.get(&table_id).or(end_ids_by_location.get(&*location)) {
                Some(end_id) => owners.end_object_ids.extend(end_id.map(|it| (table_id, it))),
                None => drop(owners.unknown_ids.insert(table_id)),
            }
        }
        Ok(owners)
    }

    /// Removes those of `blocks` that the archive of any table refers to.
    async fn remove_needed_blocks(
        &self,
        state: &CatalogState,
        blocks: &mut BTreeSet<BlockAddress>,
    ) -> Result<()> {
        for table in state.iter_referencing_tables() {
            if blocks.is_empty() {
                break;
            }
            let mut spans = Vec::from_iter(table.archive.open_span.clone());
            for span in &table.archive.closed_spans {
                let range = get_address_range(span.first_object_id, span.address.object_id);
                if blocks.range(range).next().is_some() {
                    spans.push(self.reader.read_uncached_block::<Arc<Span>>(span.address).await?);
                }
            }
            for span in spans {
                blocks.remove(&span.checkpoint);
                span.segments.iter().for_each(|segment| _ = blocks.remove(&segment.address));
            }
            table.archive.excerpts.values().for_each(|address| _ = blocks.remove(address));
            tokio::task::consume_budget().await;
        }
        Ok(())
    }
}

/// The addresses in the objects from `first_id` to `last_id`.
fn get_address_range(first_id: u64, last_id: u64) -> RangeInclusive<BlockAddress> {
    BlockAddress { object_id: first_id, offset: 0, size_bytes: 0 }..=BlockAddress {
        object_id: last_id,
        offset: u64::MAX,
        size_bytes: 0,
    }
}

/// Calls `visit` with the id, the size and the trailer of each object that may have a block of `purges`.
async fn visit_trailers<F: Future<Output = Result<()>>>(
    leader: &LeaderHandle,
    purges: &[&PendingPurge],
    visit: impl Fn(u64, u64, Trailer) -> F,
) -> Result<()> {
    let owned_since_ms = leader.context.replica.state.lock().get_ownership_start_ms().unwrap_or(0);
    // An object id is at least the time of its reservation.
    let get_start_id = |purge: &&PendingPurge| purge.get_scan_start_ms().max(owned_since_ms);
    let Some(start_id) = purges.iter().map(get_start_id).min() else { return Ok(()) };
    let end_id = purges.iter().map(|it| it.table.archive.first_object_id).max().unwrap_or(0);
    let (mut cursor, visit) = (format_object_key(start_id.saturating_sub(1)), &visit);
    while parse_object_id(&cursor) < Some(end_id) {
        let page = list_next_page(leader, ARCHIVE_PREFIX, &mut cursor).await?;
        if page.is_empty() {
            break;
        }
        let objects =
            page.into_iter().filter_map(|it| Some((parse_object_id(&it.key)?, it.size_bytes)));
        let visits = objects.filter(|it| it.0 < end_id).map(|(object_id, size_bytes)| async move {
            match read_trailer(&leader.context.store, object_id).await {
                Err(error) if error.kind == ErrorKind::NotFound => Ok(()),
                trailer => visit(object_id, size_bytes, trailer?).await,
            }
        });
        stream::iter(Vec::from_iter(visits))
            .buffer_unordered(READ_CONCURRENCY)
            .try_collect::<()>()
            .await?;
    }
    Ok(())
}

/// `None` if they are zero already.
fn zero_blocks(object: &[u8], blocks: &BTreeSet<BlockAddress>) -> Option<Bytes> {
    let mut contents = object.to_vec();
    for BlockAddress { offset, size_bytes, .. } in blocks {
        contents.get_mut(*offset as usize..(offset + size_bytes) as usize)?.fill(0);
    }
    (contents != object).then(|| contents.into())
}
