//! The selected rows that no index segment covers. The node assigns them to the index's partitions
//! in the background, so that a search reads only those of the partitions that it scans.

use std::sync::Arc;

use pennon_cache::Admission;
use pennon_core::{Fragment, FragmentState, Result, ensure};
use pennon_search::{ENGINE_ADVICE, Metric, Probe, ProbeOrder, Query, VectorColumn};
use roaring::RoaringBitmap;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::{
    cache::{CacheKey, Cached, Item},
    fragment_blocks::{BlockValue, FragmentBlock},
    pinned_table::PinnedTable,
    plan::Plan,
    segment::Segment,
    selection::Selection,
};

/// The vectors that one search compares without an index.
const MAX_UNINDEXED_BYTES: u64 = 2 << 30;
/// The partition of a row that has no distance.
const NO_PARTITION: u32 = u32::MAX;

/// The partition of each row of a block.
type Assignments = Cached<BlockValue<Vec<u32>>>;
pub type FragmentRows<'a> = Vec<(&'a Arc<Fragment>, RoaringBitmap)>;

pub struct UncoveredRows<'a> {
    pub unassigned_rows: FragmentRows<'a>,
    /// Each with the first offset of its block. The partitions are those of the plan's first segment.
    assigned_blocks: Vec<(&'a FragmentState, u32, Assignments)>,
}

impl<'a> UncoveredRows<'a> {
    pub fn new(
        table: &Arc<PinnedTable>,
        column: VectorColumn,
        metric: Metric,
        selection: &Selection,
        plan: &Plan<'a>,
    ) -> Result<Self> {
        let mut rows = Self { unassigned_rows: Vec::new(), assigned_blocks: Vec::new() };
        let model = plan.segments.first().map(|segment| {
            let seed = (column.index as u64) << 8 | metric as u64;
            (
                segment,
                xxh3_128_with_seed(&segment.get_partitions().centroids_hash.to_le_bytes(), seed),
            )
        });
        for state in &plan.uncovered_fragments {
            let Some((segment, model_hash)) = model else {
                rows.unassigned_rows.push((&state.fragment, selection.list_offsets(state)));
                continue;
            };
            let mut unassigned_offsets = RoaringBitmap::new();
            for block in table.iter_blocks(state) {
                let key = table.build_key(Item::Assignments(block.id, model_hash));
                if let Some(assignments) = table.find_block_value(state, key) {
                    rows.assigned_blocks.push((state, block.offsets.start, assignments));
                    continue;
                }
                unassigned_offsets.insert_range(block.offsets.clone());
                let assign = || {
                    assign_rows(
                        table.clone(),
                        (*state).clone(),
                        block,
                        key,
                        column,
                        metric,
                        segment.clone(),
                    )
                };
                table.searcher.start_background_load(key, assign);
            }
            if !unassigned_offsets.is_empty() {
                rows.unassigned_rows
                    .push((&state.fragment, unassigned_offsets & selection.list_offsets(state)));
            }
        }
        let row_count: u64 = rows.unassigned_rows.iter().map(|(_, offsets)| offsets.len()).sum();
        ensure!(
            row_count * column.get_vector_bytes() as u64 <= MAX_UNINDEXED_BYTES,
            LimitExceeded,
            "the search would compare {row_count} rows that no IVF_FLAT or IVF_SQ index with metric {metric} covers, which exceeds {MAX_UNINDEXED_BYTES} bytes of vectors; wait for such an index from create_index, or {ENGINE_ADVICE}"
        );
        Ok(rows)
    }

    /// The assigned rows in the partitions of `probes` that are live and selected.
    pub fn list_assigned_rows(&self, selection: &Selection, probes: &[Probe]) -> FragmentRows<'a> {
        let partitions = probes.iter().map(|probe| probe.partition as usize);
        let mut is_probed = vec![false; partitions.clone().max().map_or(0, |it| it + 1)];
        partitions.for_each(|partition| is_probed[partition] = true);
        let mut rows = FragmentRows::new();
        for (state, first_offset, assignments) in &self.assigned_blocks {
            let mut offsets = RoaringBitmap::new();
            for (offset, partition) in (*first_offset..).zip(&assignments.value) {
                if is_probed.get(*partition as usize) == Some(&true)
                    && !state.is_deleted(offset)
                    && selection.contains_row(state.fragment.id, offset)
                {
                    offsets.insert(offset);
                }
            }
            rows.extend((!offsets.is_empty()).then_some((&state.fragment, offsets)));
        }
        rows
    }
}

async fn assign_rows(
    table: Arc<PinnedTable>,
    state: FragmentState,
    block: FragmentBlock,
    key: CacheKey,
    column: VectorColumn,
    metric: Metric,
    segment: Cached<Segment>,
) -> Result<()> {
    let (table, state, block, centroids) =
        (&*table, &state, &block, &*segment.get_partitions().centroids);
    let compute_assignments = |live_offsets| async move {
        let _permit = table.searcher.running_loads.acquire().await;
        let mut partitions = vec![NO_PARTITION; block.offsets.len()];
        let references = Box::new(table.iter_references(&state.fragment, live_offsets));
        let read = table.read_rows(references, Admission::Scan, |references, rows| {
            for (reference, row) in references.iter().zip(rows) {
                let Some(bytes) = table.source.schemas.codec.get_column(row, column.index) else {
                    continue;
                };
                let mut vector = Vec::new();
                column.decode_vector(bytes, &mut vector);
                if let Ok(query) = Query::new(vector, metric) {
                    let mut order = ProbeOrder::new(centroids, &query);
                    order.sort_probes(1);
                    let partition = order.get_probes(0..1)[0].partition;
                    partitions[(reference.offset - block.offsets.start) as usize] = partition;
                }
            }
            Ok(())
        });
        read.await?;
        let size_bytes = size_of_val(&partitions[..]);
        Ok((partitions, size_bytes))
    };
    table.load_block_value(state, block, key, compute_assignments).await.map(drop)
}
