//! Zeroing a table's deltas and checkpoints in the archive objects from before its new archive. They
//! hold keys and predicates, and outlast their versions for as long as another table needs the object.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use pennon_core::{ErrorKind, Result, TableId, layout};
use pennon_store::Priority;

use super::{PendingPurge, list_next_page};
use crate::{
    archive::{ARCHIVE_PREFIX, Trailer, format_object_key, parse_object_id, read_trailer},
    leader_handle::LeaderHandle,
    state::BlockAddress,
};

/// One trailer in 64 lists every table.
const READ_CONCURRENCY: usize = 64;
/// The objects that are in memory at a time, unless one is larger.
const MAX_REWRITE_BYTES: u64 = 64 << 20;

pub(super) async fn erase_archive_blocks(
    leader: &LeaderHandle,
    purges: &[&PendingPurge],
) -> Result<()> {
    let end_object_ids = &find_end_object_ids(leader, purges).await?;
    let permits = &tokio::sync::Semaphore::new(MAX_REWRITE_BYTES as usize);
    let erase_blocks = |object_id: u64, size_bytes: u64, trailer: Trailer| async move {
        let updates = trailer.tables.into_iter();
        let updates = updates
            .filter(|it| end_object_ids.get(&it.table_id).is_some_and(|end| object_id < *end));
        let blocks = updates.flat_map(|it| Vec::from_iter(it.iter_history_blocks()));
        let blocks = BTreeSet::from_iter(blocks.filter(|it| it.object_id == object_id));
        if blocks.is_empty() {
            return Ok(());
        }
        let _permit = permits.acquire_many(size_bytes.min(MAX_REWRITE_BYTES) as u32).await;
        let (key, erase) =
            (format_object_key(object_id), |object: Option<Bytes>| zero_blocks(&object?, &blocks));
        leader.context.store.update_object(&key, Priority::Maintenance, erase).await
    };
    visit_trailers(leader, purges, erase_blocks).await
}

/// For each id under which a table was archived, the first object that it needs. A restore gives the
/// table another id.
async fn find_end_object_ids(
    leader: &LeaderHandle,
    purges: &[&PendingPurge],
) -> Result<BTreeMap<TableId, u64>> {
    let mut end_object_ids = BTreeMap::new();
    for PendingPurge { info, table, .. } in purges {
        for table_id in [info.id, table.get_first_table_id()] {
            end_object_ids.insert(table_id, table.archive.first_object_id);
        }
    }
    let moved_purges =
        Vec::from_iter(purges.iter().copied().filter(|it| !layout::has_default_location(&it.info)));
    let (moved_purges, end_object_ids) = (&moved_purges, parking_lot::Mutex::new(end_object_ids));
    let add_ids = |_, _, trailer: Trailer| {
        let live_infos = trailer.metadata.iter().flat_map(|it| it.0.tables.values());
        for info in live_infos.chain(trailer.dropped_tables.iter().map(|it| &it.info)) {
            if let Some(purge) = moved_purges.iter().find(|it| it.info.location == info.location) {
                end_object_ids.lock().insert(info.id, purge.table.archive.first_object_id);
            }
        }
        std::future::ready(Ok(()))
    };
    visit_trailers(leader, moved_purges, add_ids).await?;
    Ok(end_object_ids.into_inner())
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
