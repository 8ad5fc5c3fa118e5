//! Refills the gaps in this node's copies from the other replicas, while it has room.
//!
//! A copy gets gaps when a burst of memory use evicts it, and when only the other replica loads rows
//! from the store. A second copy may not be read until its primary fails, so no miss closes them.
//! The same sweep frees the extents of other nodes' shards, which a Lance client's upload leaves.

use std::{collections::BTreeMap, sync::atomic::Ordering, time::Duration};

use pennon_cache::Extent;
use pennon_core::{FragmentId, TableId};
use tokio::time::sleep;

use super::{
    Placer,
    copying::TableCopy,
    extents::{list_head_pages, remove_other_shards},
    list_placed_shards,
};

const SWEEP_INTERVAL: Duration = Duration::from_secs(5);
/// A sweep pauses for `PAUSE` after checking this many extents, which bounds it to about 1% of a core.
const STEP_EXTENT_COUNT: u64 = 2048;
const PAUSE: Duration = Duration::from_millis(100);

pub async fn run_repairs(placer: &Placer) {
    let mut next_fragment_ids = BTreeMap::new();
    loop {
        sleep(SWEEP_INTERVAL).await;
        next_fragment_ids = repair_tables(placer, &next_fragment_ids).await;
    }
}

/// Returns the next fragment id of each table with several shards. A fragment after those of the
/// previous sweep, `previous_ids`, may not have reached its nodes yet.
async fn repair_tables(
    placer: &Placer,
    previous_ids: &BTreeMap<TableId, FragmentId>,
) -> BTreeMap<TableId, FragmentId> {
    let (cluster, mut extent_count) = (&placer.cluster, 0);
    let mut next_fragment_ids = BTreeMap::new();
    // A sweep must keep no table open.
    let table_ids = Vec::from_iter(placer.tables.list_open_tables().iter().map(|it| it.get_id()));
    // The small tables have a sweep of their own.
    for table_id in table_ids.into_iter().filter(|id| !placer.tables.closed_tables.is_warm(*id)) {
        let placement = cluster.catalog.read_metadata(|it| it.placements.get(&table_id).cloned());
        let Some((table, placement)) = placer.tables.get_table(table_id).zip(placement) else {
            continue;
        };
        let shards = list_placed_shards(&placement, cluster.info.id);
        if shards.is_empty() {
            continue;
        }
        if placement.is_sharded() {
            next_fragment_ids.insert(table_id, table.get_head().next_fragment_id);
            let mut fragments = list_head_pages(&table);
            extent_count += fragments.iter().map(|it| u64::from(it.count_extents())).sum::<u64>();
            // The files of small commits stay for their merge.
            fragments.retain(|pages| {
                previous_ids.get(&table_id).is_some_and(|id| pages.fragment.id < *id)
                    && pages.count_extents() > 1
            });
            remove_other_shards(&placer.pages, &fragments, &placement, &shards);
        }
        if !table.is_warm.load(Ordering::Relaxed) || !placer.pages.has_repair_room() {
            continue;
        }
        let copy = TableCopy {
            placer,
            table: &table,
            placement: &placement,
            shards: &shards,
            is_warming: false,
            rank: 0,
        };
        // The next sweep repeats a copy that fails.
        copy.copy_missing_extents().await.ok();
        // An estimate: a fragment has one extent more than its size requires.
        extent_count += 1
            + table.cached_bytes.load(Ordering::Relaxed) / Extent::TARGET_BYTES as u64
            + table.read_history(|history| history.get_head().fragments.len() as u64);
        if extent_count >= STEP_EXTENT_COUNT {
            sleep(PAUSE * (extent_count / STEP_EXTENT_COUNT) as u32).await;
            extent_count = 0;
        }
    }
    next_fragment_ids
}
