//! Refills the gaps in this node's copies from the other replicas, while it has room.
//!
//! A copy gets gaps when a burst of memory use evicts it, and when only the other replica loads rows
//! from the store. A second copy may not be read until its primary fails, so no miss closes them.

use std::{sync::atomic::Ordering, time::Duration};

use pennon_cache::Extent;
use tokio::{sync::Semaphore, time::sleep};

use super::{Placer, copying::TableCopy, list_placed_tables};

const SWEEP_INTERVAL: Duration = Duration::from_secs(5);
/// A sweep pauses for `PAUSE` after checking this many extents, which bounds it to about 1% of a core.
const STEP_EXTENT_COUNT: u64 = 2048;
const PAUSE: Duration = Duration::from_millis(100);
/// A repair must evict nothing.
const MAX_UTILIZATION: f64 = 0.97;

pub async fn run_repairs(placer: &Placer, permits: &Semaphore) {
    loop {
        sleep(SWEEP_INTERVAL).await;
        repair_tables(placer, permits).await;
    }
}

async fn repair_tables(placer: &Placer, permits: &Semaphore) {
    let (cluster, mut extent_count) = (&placer.cluster, 0);
    for (table_id, shards) in list_placed_tables(&cluster.catalog.get_metadata(), cluster.info.id) {
        let Some(table) = placer.tables.get_table(table_id) else { continue };
        if !table.is_warm.load(Ordering::Relaxed) || !placer.has_room(MAX_UTILIZATION) {
            continue;
        }
        let copy = TableCopy {
            placer,
            table: &table,
            shards: &shards,
            includes_old_versions: false,
            max_utilization: MAX_UTILIZATION,
        };
        // The next sweep repeats a copy that fails.
        copy.copy_missing_extents(permits).await.ok();
        // An estimate: a fragment has one extent more than its size requires.
        extent_count += 1
            + table.cached_bytes.load(Ordering::Relaxed) / Extent::TARGET_BYTES as u64
            + table.read_history(|history| history.get_head().fragments.len() as u64);
        if extent_count >= STEP_EXTENT_COUNT {
            sleep(PAUSE * (extent_count / STEP_EXTENT_COUNT) as u32).await;
            extent_count = 0;
        }
    }
}
