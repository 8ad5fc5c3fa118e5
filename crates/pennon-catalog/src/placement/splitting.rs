//! Chooses the ranges of row ids that are a table's shards. It moves no copy: the parts of a split
//! shard start on its nodes.

use pennon_core::{KeySlice, RowId, TablePlacement, TableState};

/// A fetch costs a request for each node that has one of its rows. So a table keeps one shard until
/// it takes this share of the median node.
const FIRST_SPLIT_CAPACITY_SHARE: f64 = 0.5;
/// Its shards then take about this share, and one of twice that size is split.
const SHARD_CAPACITY_SHARE: f64 = 1.0 / 32.0;
/// They are larger if the table would have more than half this many.
const MAX_SHARD_COUNT: usize = 1024;
/// A split for load leaves at least this share of the target size. A smaller shard is cheap to copy.
const MIN_SHARD_SHARE: f64 = 1.0 / 8.0;
const MIN_SHARD_BYTES: f64 = (1 << 20) as f64;
/// Keys are partitioned once they take two shards of this size or of the rows' size, whichever is less.
/// Their directories need RAM, and a lookup reads one for each 250 MB of keys that are not partitioned.
const MAX_KEY_SHARD_BYTES: f64 = (256 << 20) as f64;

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
        let mut row_ids = placement.sample_row_ids(head);
        // A Lance client may choose any row id.
        row_ids.retain(|row_id| *row_id < KeySlice::FIRST.get_row_id());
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
    /// Of the median node. One node's capacity dips with each burst of requests or merges.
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
    /// The share of `size_bytes` that is key pages.
    pub key_share: f64,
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
        let ranges = (0..).zip(first_row_ids).map(build_range);
        let ranges = ranges.take_while(|range| range.first_row_id < KeySlice::FIRST.get_row_id());
        let mut ranges = self.measure_ranges(ranges.collect());
        let mut max_key_shard_bytes = f64::INFINITY;
        if let Some(limits) = limits.filter(|_| !self.rows.row_ids.is_empty()) {
            let target_bytes = (SHARD_CAPACITY_SHARE * limits.capacity_bytes)
                .max(2.0 * self.size_bytes / MAX_SHARD_COUNT as f64)
                .max(MIN_SHARD_BYTES);
            let max_load = limits.max_shard_load;
            ranges = self.join_ranges(ranges, target_bytes, max_load);
            ranges = self.measure_ranges(self.split_ranges(&ranges, target_bytes, max_load));
            max_key_shard_bytes = 2.0 * target_bytes.min(MAX_KEY_SHARD_BYTES);
        }
        let key_ranges = self.plan_key_ranges(max_key_shard_bytes);
        if key_ranges.is_empty() {
            ranges[0].bytes += self.key_share * self.size_bytes;
        }
        ranges.extend(key_ranges);
        ranges
    }

    /// Equal ranges of slices, which are halved until each has at most `max_bytes`, and never joined.
    /// Empty if the keys stay with shard 0.
    fn plan_key_ranges(&self, max_bytes: f64) -> Vec<ShardRange> {
        let (placement, key_bytes) = (self.placement, self.key_share * self.size_bytes);
        let shard_indexes = 0..=placement.split_row_ids.len() as u32;
        let old_count = shard_indexes.filter(|index| placement.is_key_shard(*index)).count();
        let needed_count = ((key_bytes / max_bytes).ceil() as usize).clamp(1, KeySlice::COUNT);
        let shard_count = needed_count.max(old_count).next_power_of_two();
        if shard_count == 1 {
            return Vec::new();
        }
        let load_share = self.measure_key_load_share();
        let build_range = |slice: KeySlice| ShardRange {
            first_row_id: slice.get_row_id(),
            source_index: placement.get_key_shard_index(slice),
            bytes: key_bytes / shard_count as f64,
            load_share: load_share / shard_count as f64,
            is_new_tail: false,
        };
        KeySlice::iter_all().step_by(KeySlice::COUNT / shard_count).map(build_range).collect()
    }

    /// Whether a sampled fetch was a lookup in a key shard. Hashing spreads those evenly.
    fn is_key_sample(&self, row_id: RowId) -> bool {
        row_id == RowId(0) && self.placement.has_key_shards()
    }

    fn measure_key_load_share(&self) -> f64 {
        let samples = self.fetch_samples.iter();
        let total_count: f32 = samples.clone().map(|sample| sample.1).sum();
        let count: f32 = samples.filter(|it| self.is_key_sample(it.0)).map(|it| it.1).sum();
        f64::from(count / total_count.max(f32::MIN_POSITIVE))
    }

    fn measure_ranges(&self, mut ranges: Vec<ShardRange>) -> Vec<ShardRange> {
        let (mut fetch_counts, mut total_fetch_count) = (vec![0.0; ranges.len()], 0.0);
        for &(row_id, fetch_count) in self.fetch_samples {
            total_fetch_count += f64::from(fetch_count);
            if !self.is_key_sample(row_id) {
                let index = ranges.partition_point(|range| range.first_row_id <= row_id) - 1;
                fetch_counts[index] += f64::from(fetch_count);
            }
        }
        for (index, fetch_count) in fetch_counts.into_iter().enumerate() {
            let sample_count = self.get_samples(&ranges, index).len();
            let share = sample_count as f64 / self.rows.row_ids.len().max(1) as f64;
            ranges[index].bytes = share * (1.0 - self.key_share) * self.size_bytes;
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
            && self.rows.next_row_id < KeySlice::FIRST.get_row_id()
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
