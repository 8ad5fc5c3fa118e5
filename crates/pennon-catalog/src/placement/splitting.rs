//! Chooses the ranges of row ids that are a table's shards. It moves no copy: the parts of a split
//! shard start on its nodes.

use pennon_core::{RowId, TablePlacement, TableState};

/// A fetch costs a request for each node that has one of its rows. So a table keeps one shard until
/// it takes this share of the smallest node.
const FIRST_SPLIT_CAPACITY_SHARE: f64 = 0.5;
/// Its shards then take about this share, and one of twice that size is split.
const SHARD_CAPACITY_SHARE: f64 = 1.0 / 32.0;
/// They are larger if the table would have more than half this many.
const MAX_SHARD_COUNT: usize = 1024;
/// A split for load leaves at least this share of the target size. A smaller shard is cheap to copy.
const MIN_SHARD_SHARE: f64 = 1.0 / 8.0;
const MIN_SHARD_BYTES: f64 = (1 << 20) as f64;

/// Where a table's bytes are in the space of row ids, which may be sparse.
#[derive(Clone, Debug, Default)]
pub(super) struct RowSamples {
    /// Ascending. Each stands for the same number of bytes.
    pub row_ids: Vec<RowId>,
    /// The id of the next appended row.
    pub next_row_id: RowId,
}

impl RowSamples {
    pub fn new(head: &TableState, placement: &TablePlacement) -> Self {
        let row_ids = placement.sample_row_ids(head);
        let next_row_id = match head.definition.has_stable_row_ids {
            true => head.next_row_id,
            false => u64::from(head.next_fragment_id.0) << 32,
        };
        Self { row_ids, next_row_id: RowId(next_row_id) }
    }
}

/// What the cluster allows one shard.
#[derive(Clone, Copy)]
pub(super) struct ShardLimits {
    /// Of the smallest node.
    pub capacity_bytes: f64,
    /// The mean fetches a second of a node.
    pub node_load: f64,
    /// The load at which a shard needs further copies.
    pub max_shard_load: f64,
    /// The bytes that the further copies of a hot table can take.
    pub spare_bytes: f64,
}

impl ShardLimits {
    /// Whether a table of one shard is too large for a node, or for the copies that its load needs.
    pub fn needs_first_split(&self, size_bytes: f64, load: f64) -> bool {
        let further_copy_count = (load / self.node_load).floor() - 1.0;
        size_bytes > (FIRST_SPLIT_CAPACITY_SHARE * self.capacity_bytes).max(MIN_SHARD_BYTES)
            || further_copy_count * size_bytes > self.spare_bytes
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct ShardRange {
    pub first_row_id: RowId,
    /// The shard of the current placement whose nodes this one starts on.
    pub source_index: u32,
    pub bytes: f64,
    /// Of the table's fetches.
    pub load_share: f64,
    /// Whether it is the empty range that the following appends fill.
    pub is_new_tail: bool,
}

pub(super) struct TableSplitter<'a> {
    pub placement: &'a TablePlacement,
    pub size_bytes: f64,
    pub load: f64,
    pub rows: &'a RowSamples,
    /// Row ids of recent fetches, each with the number of fetches that it stands for.
    pub fetch_samples: &'a [(RowId, f32)],
}

impl TableSplitter<'_> {
    /// The shards of the placement. With `limits`, they are split and joined to meet those.
    pub fn plan_ranges(&self, limits: Option<ShardLimits>) -> Vec<ShardRange> {
        let first_row_ids = [RowId(0)].into_iter().chain(self.placement.split_row_ids.clone());
        let build_range = |(source_index, first_row_id)| ShardRange {
            first_row_id,
            source_index,
            ..ShardRange::default()
        };
        let ranges = self.measure_ranges((0..).zip(first_row_ids).map(build_range).collect());
        let Some(limits) = limits.filter(|_| !self.rows.row_ids.is_empty()) else { return ranges };
        let target_bytes = (SHARD_CAPACITY_SHARE * limits.capacity_bytes)
            .max(2.0 * self.size_bytes / MAX_SHARD_COUNT as f64)
            .max(MIN_SHARD_BYTES);
        let ranges = self.join_ranges(ranges, target_bytes, limits.max_shard_load);
        self.measure_ranges(self.split_ranges(&ranges, target_bytes, limits.max_shard_load))
    }

    fn measure_ranges(&self, mut ranges: Vec<ShardRange>) -> Vec<ShardRange> {
        let mut fetch_counts = vec![0.0; ranges.len()];
        for (row_id, fetch_count) in self.fetch_samples {
            let index = ranges.partition_point(|range| range.first_row_id <= *row_id) - 1;
            fetch_counts[index] += f64::from(*fetch_count);
        }
        let total_fetch_count: f64 = fetch_counts.iter().sum();
        for (index, fetch_count) in fetch_counts.into_iter().enumerate() {
            let sample_count = self.get_samples(&ranges, index).len();
            let share = sample_count as f64 / self.rows.row_ids.len().max(1) as f64;
            ranges[index].bytes = share * self.size_bytes;
            ranges[index].load_share =
                if total_fetch_count > 0.0 { fetch_count / total_fetch_count } else { share };
        }
        ranges
    }

    fn get_samples(&self, ranges: &[ShardRange], index: usize) -> &[RowId] {
        let row_ids = &self.rows.row_ids;
        let find_start =
            |range: &ShardRange| row_ids.partition_point(|id| *id < range.first_row_id);
        &row_ids
            [find_start(&ranges[index])..ranges.get(index + 1).map_or(row_ids.len(), find_start)]
    }

    /// Joins a shard to the one before it if that needs no copy: it is empty, or both are small and
    /// on the same nodes. The last shard stays.
    fn join_ranges(
        &self,
        ranges: Vec<ShardRange>,
        target_bytes: f64,
        max_load: f64,
    ) -> Vec<ShardRange> {
        let list_nodes = |range: &ShardRange| {
            let mut node_ids = self.placement.get_replicas(range.source_index).to_vec();
            node_ids.sort_unstable();
            let holder_count = self.placement.iter_holders(range.source_index).count();
            (holder_count == node_ids.len()).then_some(node_ids)
        };
        let (last_index, mut joined_ranges) = (ranges.len() - 1, Vec::<ShardRange>::new());
        for (index, range) in ranges.into_iter().enumerate() {
            let can_join = |previous: &&mut ShardRange| {
                let is_cold = (previous.load_share + range.load_share) * self.load < max_load / 2.0;
                let has_same_nodes =
                    || list_nodes(&range).is_some_and(|ids| Some(ids) == list_nodes(previous));
                let is_small = previous.bytes + range.bytes < target_bytes;
                index < last_index
                    && is_cold
                    && (range.bytes == 0.0 || is_small && has_same_nodes())
            };
            match joined_ranges.last_mut().filter(can_join) {
                Some(previous) => {
                    previous.bytes += range.bytes;
                    previous.load_share += range.load_share;
                }
                None => joined_ranges.push(range),
            }
        }
        joined_ranges
    }

    /// Splits large and hot shards into parts of equal bytes, and closes a last shard that is full.
    fn split_ranges(
        &self,
        ranges: &[ShardRange],
        target_bytes: f64,
        max_load: f64,
    ) -> Vec<ShardRange> {
        let min_bytes = (MIN_SHARD_SHARE * target_bytes).max(MIN_SHARD_BYTES);
        let mut parts = Vec::new();
        for (index, range) in ranges.iter().enumerate() {
            let spare_count = MAX_SHARD_COUNT.saturating_sub(parts.len() + ranges.len() - index);
            // The last quarter of the limit is for growth.
            let is_hot = range.load_share * self.load > max_load
                && range.bytes >= 2.0 * min_bytes
                && spare_count > MAX_SHARD_COUNT / 4;
            let part_count = match range.bytes / target_bytes {
                ratio @ 2.0.. => (ratio as usize).min(1 + spare_count),
                _ => 1 + usize::from(is_hot),
            };
            let samples = self.get_samples(ranges, index);
            parts.push(*range);
            parts.extend((1..part_count).map(|part_index| ShardRange {
                first_row_id: samples[part_index * samples.len() / part_count],
                ..*range
            }));
        }
        let tail = ranges[ranges.len() - 1];
        if tail.bytes >= target_bytes
            && parts.len() < MAX_SHARD_COUNT
            && self.rows.row_ids.last() < Some(&self.rows.next_row_id)
        {
            parts.push(ShardRange {
                first_row_id: self.rows.next_row_id,
                is_new_tail: true,
                ..tail
            });
        }
        // A row that is often replaced, or larger than a shard, has many samples.
        parts.dedup_by_key(|range| range.first_row_id);
        parts
    }
}
