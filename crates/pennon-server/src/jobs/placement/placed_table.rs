//! This node's role in the shards of one table.

use std::{collections::BTreeMap, sync::Arc};

use pennon_core::{RowId, TableId, TablePlacement};
use pennon_proto::catalog::CoveredPercent;

use super::{
    Placer, ShardIndexes,
    coverage::{FragmentWatermark, measure_gaps},
    extents::{iter_shard_extents, list_retained_pages, remap_shards, remove_other_shards},
};
use crate::pages::{FragmentPages, select_admission};

#[derive(Default)]
pub(super) struct PlacedTable {
    /// The map that the sets of shards are indexes of.
    pub placement: Arc<TablePlacement>,
    pub shards: ShardIndexes,
    pub warmed_shards: ShardIndexes,
    /// The covered percentage of each warmed or served shard that lacks rows.
    gaps: BTreeMap<u32, u8>,
    /// `warmed_shards` at the last measurement.
    measured_shards: ShardIndexes,
    watermark: Option<FragmentWatermark>,
    second_copy_shards: ShardIndexes,
    /// Those of `shards` for which the node is a replica, and not in `warming_nodes`.
    served_shards: ShardIndexes,
    /// Whether `second_copy_shards` has changed since the pages got their eviction class.
    has_stale_classes: bool,
    /// See [`super::warmer::WarmingEvent::NeedsStore`].
    pub needs_store: bool,
}

impl PlacedTable {
    /// Whether the table has one shard, which is warmed and does not move.
    pub fn is_whole_and_warm(&self) -> bool {
        !self.placement.is_sharded()
            && self.placement.warming_nodes.is_empty()
            && self.warmed_shards.contains(&0)
    }

    /// The share of the table's bytes that is in this node's shards, as the planner estimates it.
    /// Whatever has evicted pages of a second copy thus counts as the node's overhead.
    pub fn estimate_share(&self, placer: &Placer, table_id: TableId) -> f32 {
        let gaps = self.gaps.iter().filter(|gap| self.second_copy_shards.contains(gap.0));
        let missing_count: f32 = gaps.map(|gap| 1.0 - f32::from(*gap.1) / 100.0).sum();
        let covered_share = 1.0 - missing_count / self.shards.len().max(1) as f32;
        let table = self.placement.is_sharded().then(|| placer.tables.get_table(table_id));
        let Some(Some(table)) = table else { return covered_share };
        let (head, key_share) = (table.get_head(), table.get_page_ratios().get_key_share());
        let is_placed = |shard_index| self.shards.contains(&shard_index);
        covered_share * self.placement.estimate_share(&head, key_share, is_placed) as f32
    }

    pub fn has_gaps(&self) -> bool {
        !self.gaps.is_empty()
    }

    pub fn measure_coverage(&mut self, placer: &Placer, table_id: TableId) {
        let Some(table) = placer.tables.get_table(table_id) else { return };
        let shards = &self.warmed_shards | &self.served_shards;
        // A table that has just been subscribed may have an empty head.
        if self.measured_shards.is_empty() && !self.has_gaps() {
            self.watermark = None;
        }
        let watermark = self.watermark.get_or_insert_with(|| FragmentWatermark::new(&table));
        let end_id = watermark.advance_end_id(&table);
        self.gaps = measure_gaps(&placer.pages, &table, &self.placement, &shards, end_id);
        self.measured_shards.clone_from(&self.warmed_shards);
    }

    /// Each of the node's shards by its first row id, or none if all are complete.
    pub fn list_coverage(
        &mut self,
        placer: &Placer,
        table_id: TableId,
    ) -> Vec<(RowId, CoveredPercent)> {
        if self.measured_shards != self.warmed_shards {
            self.measure_coverage(placer, table_id);
        }
        if self.measured_shards == self.shards && !self.has_gaps() {
            return Vec::new();
        }
        let describe_shard = |shard_index: &u32| {
            let complete_percent = self.measured_shards.contains(shard_index).then_some(100);
            let percent = self.gaps.get(shard_index).copied().or(complete_percent);
            Some((self.placement.get_first_row_id(*shard_index)?, percent))
        };
        self.shards.iter().filter_map(describe_shard).collect()
    }

    /// Frees the pages of the shards that have left, and changes the eviction class of those whose
    /// copy here has become, or has ceased to be, a second copy.
    pub async fn update_role(
        &mut self,
        placer: &Arc<Placer>,
        table_id: TableId,
        placement: &Arc<TablePlacement>,
        shards: ShardIndexes,
    ) {
        let (own_id, old_placement) =
            (placer.cluster.info.id, std::mem::replace(&mut self.placement, placement.clone()));
        if old_placement.split_row_ids != placement.split_row_ids {
            (self.gaps, self.measured_shards) = Default::default();
            for set in [
                &mut self.shards,
                &mut self.warmed_shards,
                &mut self.second_copy_shards,
                &mut self.served_shards,
            ] {
                *set = remap_shards(&old_placement, set, placement);
            }
        }
        let is_second_copy = |shard: &u32| placement.is_second_copy(*shard, own_id);
        let lost_shards = &self.shards - &shards;
        self.warmed_shards.retain(|shard| shards.contains(shard));
        let second_copy_shards = shards.iter().copied().filter(is_second_copy).collect();
        self.has_stale_classes |= second_copy_shards != self.second_copy_shards;
        // A replica that is to warm again has missed fills, or lost pages of a second copy to eviction.
        let is_warming = |shard: &u32| placement.warming_nodes.contains(&(*shard, own_id));
        let rewarmed_shards: ShardIndexes =
            self.served_shards.iter().copied().filter(is_warming).collect();
        self.served_shards = shards.iter().copied().filter(|shard| !is_warming(shard)).collect();
        (self.shards, self.second_copy_shards) = (shards, second_copy_shards);
        // A warming task inserts pages with the class that they had when its pass began.
        let is_classifying = self.has_stale_classes && self.warmed_shards == self.shards;
        self.warmed_shards.retain(|shard| !rewarmed_shards.contains(shard));
        self.measured_shards.retain(|shard| self.warmed_shards.contains(shard));
        self.gaps
            .retain(|shard, _| self.shards.contains(shard) && !rewarmed_shards.contains(shard));
        if lost_shards.is_empty() && !is_classifying {
            return;
        }
        let Some(table) = placer.tables.get_table(table_id) else { return };
        let fragments = list_retained_pages(&table).await;
        if is_classifying {
            for (_, shards) in iter_shard_extents(&fragments, placement, &self.shards) {
                let admission = select_admission(shards.is_second_copy(placement, own_id));
                placer.pages.cache.set_admission(shards.extent.get_key(), admission);
            }
            self.has_stale_classes = false;
        }
        if !lost_shards.is_empty() {
            remove_other_shards(&placer.pages, &fragments, placement, &self.shards);
            let (owned_placer, placement) = (placer.clone(), placement.clone());
            placer.runtime.background.spawn(async move {
                shrink_extents(&owned_placer, table_id, &fragments, &placement, &lost_shards).await
            });
        }
    }
}

/// Frees the rows of `lost_shards` in the extents that also have rows of this node's shards.
async fn shrink_extents(
    placer: &Placer,
    table_id: TableId,
    fragments: &[FragmentPages],
    placement: &TablePlacement,
    lost_shards: &ShardIndexes,
) {
    let extents: Vec<_> = iter_shard_extents(fragments, placement, lost_shards)
        .filter(|(pages, it)| it.has_several_shards() && !placer.pages.is_staged(pages))
        .map(|(pages, shards)| (pages, shards.extent))
        .collect();
    for (pages, extent) in extents {
        // A shard may have returned meanwhile.
        let Some(placement) = placer.cluster.find_shard_map(table_id) else { return };
        let shards = crate::pages::ExtentShards::new(&placement, &pages.fragment, extent);
        placer.pages.remove_foreign_rows(&placement, &shards).await;
    }
}
