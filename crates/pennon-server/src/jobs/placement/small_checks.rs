//! Finds and copies the missing pages of a batch of small tables, without opening them.

use std::collections::{BTreeMap, BTreeSet};

use pennon_cache::ExtentKey;
use pennon_core::{ClusterMetadata, NodeId, Result, TableHistory, TableId, TableState, Version};

use super::{Placer, coverage::compute_percent};
use crate::{
    jobs::compaction::find_next_merge_time_ms,
    pages::{CopyOptions, ExtentCopy, MIN_CACHED_RUN_ROW_COUNT, RowSource, select_admission},
};

/// What a node keeps of a small table.
pub(super) struct SmallTable {
    pub version: Version,
    /// The row pages and key runs of `version`, sorted.
    pub extent_keys: Box<[ExtentKey]>,
    /// The size of the files whose pages are cached.
    pub cached_bytes: u32,
    pub covered_percent: u8,
    pub is_second_copy: bool,
    /// The catalog time at which this node must open the table, or `u64::MAX`.
    pub opening_time_ms: u64,
}

impl SmallTable {
    /// `source` is `None` if Pennon cannot serve rows of the table's schema.
    pub fn new(
        placer: &Placer,
        metadata: &ClusterMetadata,
        head: &TableState,
        source: Option<&RowSource>,
    ) -> Self {
        let (placement, own_id) = (metadata.placements.get(&head.table_id), placer.cluster.info.id);
        let is_primary = placement.is_some_and(|it| it.get_primary() == Some(own_id));
        let extents = source.map_or(Vec::new(), |source| list_extents(source, head));
        let cached_extents = extents.iter().filter(|it| placer.pages.cache.contains(it.0));
        let cached_bytes: u64 = cached_extents.map(|it| it.1).sum();
        let mut extent_keys = Box::from_iter(extents.iter().map(|extent| extent.0));
        extent_keys.sort_unstable();
        let merge_time_ms = is_primary.then(|| find_next_merge_time_ms(head)).flatten();
        Self {
            version: head.version,
            extent_keys,
            cached_bytes: cached_bytes.try_into().unwrap_or(u32::MAX),
            covered_percent: compute_percent(cached_bytes, extents.iter().map(|it| it.1).sum()),
            is_second_copy: placement.is_some_and(|it| it.is_second_copy(0, own_id)),
            opening_time_ms: merge_time_ms.unwrap_or(u64::MAX),
        }
    }
}

/// Each with its share of the size of the table's files.
fn list_extents(source: &RowSource, head: &TableState) -> Vec<(ExtentKey, u64)> {
    let mut extents = Vec::new();
    for fragment in head.fragments.values().map(|state| &state.fragment) {
        for pages in source.iter_pages(fragment) {
            let size_bytes =
                pages.fragment.get_size_bytes() / u64::from(pages.count_extents().max(1));
            extents.extend(pages.iter_extent_keys().map(|key| (key, size_bytes)));
        }
        if fragment.physical_row_count >= MIN_CACHED_RUN_ROW_COUNT {
            extents.extend(source.list_key_runs(fragment).iter().map(|run| (run.extent_key, 0)));
        }
    }
    extents
}

pub(super) struct CheckedTable {
    pub table_id: TableId,
    pub table: SmallTable,
    /// False if a replica that may have a missing page did not answer.
    pub is_complete: bool,
    pub head: TableHistory,
    /// `head` was read in this epoch or later.
    pub recovery_epoch: u64,
}

/// Returns those of `table_ids` that are small. `cold_ids` get their pages even in a full cache.
pub(super) async fn check_tables(
    placer: &Placer,
    table_ids: &[TableId],
    cold_ids: &BTreeSet<TableId>,
) -> Result<Vec<CheckedTable>> {
    let (cluster, cache) = (&placer.cluster, &placer.pages.cache);
    let recovery_epoch = cluster.catalog.get_recovery_epoch();
    let histories = cluster.catalog.list_small_table_heads(table_ids.to_vec()).await?;
    let heads = Vec::from_iter(histories.iter().map(|history| history.get_head().clone()));
    let (metadata, has_room) = (cluster.catalog.get_metadata(), placer.pages.has_repair_room());
    let mut missing_extents = BTreeMap::<(bool, NodeId), Vec<(TableId, ExtentCopy)>>::new();
    let sources = placer.tables.create_row_sources(&heads);
    for (head, source) in heads.iter().zip(&sources) {
        let table_id = head.table_id;
        let (Some(source), Some(placement)) = (source, metadata.placements.get(&table_id)) else {
            continue;
        };
        let admission = select_admission(placement.is_second_copy(0, cluster.info.id));
        let is_warming =
            cold_ids.contains(&table_id) || placement.warming_nodes.contains(&(0, cluster.info.id));
        let peer_ids = (placement.get_replicas(0).iter())
            .filter(|id| **id != cluster.info.id && !metadata.unreachable_nodes.contains(*id));
        for (key, estimated_bytes) in list_extents(source, head) {
            if !cache.contains(key) && (has_room || is_warming) {
                for node_id in peer_ids.clone() {
                    let extent = (table_id, ExtentCopy { key, estimated_bytes, admission });
                    missing_extents.entry((!is_warming, *node_id)).or_default().push(extent);
                }
            }
        }
    }
    let mut incomplete_ids = BTreeSet::new();
    for ((is_repair, node_id), extents) in missing_extents {
        let extents = extents.into_iter().filter(|(_, extent)| !cache.contains(extent.key));
        let (table_ids, extents): (Vec<_>, Vec<_>) = extents.unzip();
        let options = CopyOptions { is_repair, ..CopyOptions::default() };
        if placer.pages.copy_extents(node_id, &extents, options).await.is_err() {
            incomplete_ids.extend(table_ids);
        }
    }
    let tables = histories.into_iter().zip(&sources).map(|(head, source)| CheckedTable {
        table_id: head.get_head().table_id,
        table: SmallTable::new(placer, &metadata, head.get_head(), source.as_ref()),
        is_complete: !incomplete_ids.contains(&head.get_head().table_id),
        head,
        recovery_epoch,
    });
    // An extent without records has been split, and only the warming of an open table finds its parts.
    let is_split = |key: &ExtentKey| cache.get_record_count(*key) == Some(0);
    Ok(tables.filter(|it| !it.table.extent_keys.iter().any(is_split)).collect())
}
