//! How long a shard keeps its copies before the planner may exchange one for a better one.

use std::{collections::BTreeMap, time::Duration};

use pennon_core::{ClusterMetadata, RowId, TableId, TablePlacement};
use tokio::time::Instant;

use super::coverage::{CopyId, take_entries};

/// A copy stays this many times as long as it took to make.
const RESIDENCY_FACTOR: u32 = 10;
/// The copies that a new leader finds stay until its smoothed fetch rates are as good as its predecessor's.
const INHERITED_RESIDENCY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Residencies {
    /// The last table that existed at the leader's first step, and the time of that step.
    inheritance: Option<(Option<TableId>, Instant)>,
    /// When each new copy started warming.
    start_times: BTreeMap<CopyId, Instant>,
    end_times: BTreeMap<(TableId, RowId), Instant>,
}

impl Residencies {
    /// Call it at the start of a step.
    pub fn remove_expired(&mut self, metadata: &ClusterMetadata, now: Instant) {
        self.inheritance.get_or_insert((metadata.placements.get_max().map(|it| it.0), now));
        self.start_times.retain(|id, _| metadata.placements.contains_key(&id.0));
        self.end_times.retain(|_, end_time| now < *end_time);
    }

    pub fn is_inherited(&self, table_id: TableId, now: Instant) -> bool {
        self.inheritance.is_some_and(|(last_id, started_at)| {
            Some(table_id) <= last_id && now - started_at < INHERITED_RESIDENCY
        })
    }

    /// The first row ids of the shards that have a recent copy, ascending.
    pub fn list_recent_shards(&self, table_id: TableId) -> Vec<RowId> {
        let entries = self.end_times.range((table_id, RowId(0))..=(table_id, RowId(u64::MAX)));
        entries.map(|(key, _)| key.1).collect()
    }

    pub fn record_placement(
        &mut self,
        table_id: TableId,
        old_placement: &TablePlacement,
        placement: &TablePlacement,
        now: Instant,
    ) {
        for (id @ (_, first_row_id, node_id), started_at) in
            take_entries(&mut self.start_times, table_id)
        {
            let shard_index = placement.get_shard_index(first_row_id);
            if placement.get_replicas(shard_index).contains(&node_id) {
                let end_time = self.end_times.entry((table_id, first_row_id)).or_insert(now);
                *end_time = (now + RESIDENCY_FACTOR * (now - started_at)).max(*end_time);
            } else if placement.is_holder(shard_index, node_id) {
                self.start_times.insert(id, started_at);
            }
        }
        for &(shard_index, node_id) in &placement.warming_nodes {
            let first_row_id = placement.get_first_row_id(shard_index).unwrap_or_default();
            if !old_placement.is_holder(old_placement.find_source_shard(first_row_id), node_id) {
                self.start_times.insert((table_id, first_row_id, node_id), now);
            }
        }
    }
}
