//! Scans the nearest partitions of a plan's segments for candidates.

use std::ops::Range;

use futures::{StreamExt, stream::FuturesUnordered};
use pennon_core::{Result, RowId};
use pennon_search::{CandidateSink, EntryBlock, Neighbor, Probe, ProbeOrder, Query, TopK};

use super::{pinned_table::PinnedTable, plan::Plan};

const LOAD_CONCURRENCY: usize = 4;

/// Its distance is an estimate, or a lower bound.
pub type Candidate = Neighbor<Entry>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    pub row_id: RowId,
    /// In the plan.
    pub segment_position: u32,
    /// In the segment.
    pub index: u32,
    pub is_lower_bound: bool,
}

pub struct Scanner<'a> {
    table: &'a PinnedTable,
    plan: &'a Plan<'a>,
    /// One for each distinct set of centroids, with their hash.
    orders: Vec<(u128, ProbeOrder<'a>)>,
    /// A position in `orders` for each segment.
    order_positions: Vec<usize>,
    /// Whether the caller has asked for all partitions, and so for every entry's vector.
    is_exhaustive: bool,
}

/// Adds the entries of one block to the nearest candidates after `last_candidate`.
struct BlockSink<'a> {
    candidates: &'a mut TopK<Entry>,
    last_candidate: Option<Candidate>,
    block: &'a EntryBlock,
    segment_position: u32,
    first_index: u32,
}

impl CandidateSink for BlockSink<'_> {
    fn get_max_distance(&self) -> f32 {
        self.candidates.get_max_distance()
    }

    #[inline]
    fn add_entry(&mut self, index: usize, distance: f32, is_lower_bound: bool) {
        if distance <= self.get_max_distance() {
            let id = Entry {
                row_id: RowId(self.block.row_ids[index]),
                segment_position: self.segment_position,
                index: self.first_index + index as u32,
                is_lower_bound,
            };
            if self.last_candidate.is_none_or(|last| last < Neighbor { distance, id }) {
                self.candidates.insert(Neighbor { distance, id });
            }
        }
    }
}

impl<'a> Scanner<'a> {
    pub fn new(
        table: &'a PinnedTable,
        plan: &'a Plan<'a>,
        query: &'a Query,
        nprobes: Option<usize>,
    ) -> Self {
        let (mut orders, mut order_positions) = (Vec::<(u128, _)>::new(), Vec::new());
        let mut is_exhaustive = false;
        for model in plan.segments.iter().map(|segment| segment.get_partitions()) {
            let position = orders.iter().position(|(hash, _)| *hash == model.centroids_hash);
            order_positions.push(position.unwrap_or_else(|| {
                orders.push((model.centroids_hash, ProbeOrder::new(&model.centroids, query)));
                orders.len() - 1
            }));
            is_exhaustive |= nprobes >= Some(model.entry_ranges.len());
        }
        Self { table, plan, orders, order_positions, is_exhaustive }
    }

    /// Sorts the partitions up to `positions`, and returns whether any segment has one there.
    pub fn sort_probes(&mut self, positions: Range<usize>) -> bool {
        self.orders.iter_mut().for_each(|(_, order)| order.sort_probes(positions.end));
        self.orders.iter().any(|(_, order)| !order.get_probes(positions.clone()).is_empty())
    }

    /// Those of the plan's first segment.
    pub fn get_probes(&self, positions: Range<usize>) -> &[Probe] {
        self.orders[0].1.get_probes(positions)
    }

    /// Fills `candidates` with the entries after `last_candidate` of the partitions at `positions`.
    pub async fn scan_partitions(
        &self,
        positions: Range<usize>,
        mut candidates: TopK<Entry>,
        last_candidate: Option<Candidate>,
    ) -> Result<Vec<Candidate>> {
        let (mut entry_count, mut vector_count) = (0, 0);
        let get_order = |position: usize| &self.orders[self.order_positions[position]].1;
        let mut scan_block = |block: &EntryBlock, range: BlockRange| {
            let BlockRange { segment_position, probe, first_index, indexes } = range;
            let order = get_order(segment_position as usize);
            let candidates = &mut candidates;
            let mut sink =
                BlockSink { candidates, last_candidate, block, segment_position, first_index };
            entry_count += indexes.len() as u64;
            vector_count +=
                block.scan_entries(order, &probe, indexes, self.is_exhaustive, &mut sink) as u64;
        };
        let mut loads = FuturesUnordered::new();
        for (position, segment) in self.plan.segments.iter().enumerate() {
            let model = segment.get_partitions();
            for &probe in get_order(position).get_probes(positions.clone()) {
                let entries = model.entry_ranges[probe.partition as usize].clone();
                for (block_index, indexes) in model.split_entries(entries) {
                    let (segment_position, first_index) =
                        (position as u32, block_index * model.block_entry_count);
                    let range = BlockRange { segment_position, probe, first_index, indexes };
                    match self.table.find_segment_block(segment, block_index) {
                        Some(block) => scan_block(&block, range),
                        None => loads.push(Box::pin(async move {
                            let block = self.table.load_segment_block(segment, block_index).await;
                            block.map(|block| (block, range))
                        })),
                    }
                    if loads.len() == LOAD_CONCURRENCY
                        && let Some((block, range)) = loads.next().await.transpose()?
                    {
                        scan_block(&block, range);
                    }
                }
                if position == 0 {
                    tokio::task::coop::consume_budget().await;
                }
            }
        }
        while let Some((block, range)) = loads.next().await.transpose()? {
            scan_block(&block, range);
        }
        metrics::counter!("pennon_search_scanned_entries_total").increment(entry_count);
        metrics::counter!("pennon_search_scanned_vectors_total").increment(vector_count);
        Ok(candidates.into_sorted_neighbors())
    }

    /// Returns whether the quantizer has clamped `vector`, which is that of the row of `entry`. The
    /// entry's block remembers by how much.
    pub fn check_clamping(&self, entry: Entry, vector: &[f32]) -> bool {
        let segment = &self.plan.segments[entry.segment_position as usize];
        let model = segment.get_partitions();
        let Some((quantizer, metric)) = model.quantizer.zip(segment.metric) else { return false };
        let error = quantizer.measure_clamping_error(vector, metric);
        if entry.is_lower_bound
            && let Some(block) =
                self.table.find_segment_block(segment, entry.index / model.block_entry_count)
        {
            block.record_clamping_error((entry.index % model.block_entry_count) as usize, error);
        }
        error > 0.0
    }
}

/// The entries of one partition in one block.
struct BlockRange {
    segment_position: u32,
    probe: Probe,
    /// Of the block, in the segment.
    first_index: u32,
    indexes: Range<usize>,
}
