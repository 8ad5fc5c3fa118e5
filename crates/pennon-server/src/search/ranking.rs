//! Finds the nearest rows: scans partitions for candidates, drops those that are outdated or not
//! selected, and computes the distances of the best from their rows.

use std::{ops::Range, sync::Arc};

use foldhash::HashSet;
use futures::{StreamExt, stream::FuturesUnordered};
use pennon_cache::Admission;
use pennon_core::{Fragment, Result, RowId};
use pennon_index::locate_snapshot_row_ids;
use pennon_search::{Neighbor, Query, TopK, VectorColumn};

use super::{
    pinned_table::{PinnedTable, get_row_id},
    plan::Plan,
    segment::SegmentBlock,
    selection::Selection,
    uncovered_rows::{FragmentRows, UncoveredRows},
};
use crate::pages::RowReference;

/// As in Lance.
const DEFAULT_PROBE_COUNT: usize = 20;
/// A filter multiplies the default by its inverse selectivity, up to this. A search that lacks rows
/// multiplies its probes or its candidates by this, too.
const GROWTH_FACTOR: usize = 4;
/// The first scan keeps this many candidates beyond twice k, since some are outdated.
const EXTRA_CANDIDATE_COUNT: usize = 32;
const MAX_CANDIDATE_COUNT: usize = 1 << 15;
const EXTRA_RANKED_COUNT: usize = 6;
/// A candidate is ranked unless its estimate exceeds the k-th distance by this multiple of the largest
/// error that an estimate has had so far.
const ERROR_MARGIN_FACTOR: f32 = 1.5;
/// Bounds the rows that are read if many are equally near, as a multiple of the first batch.
const MAX_RANKED_BATCH_COUNT: usize = 32;
const LOAD_CONCURRENCY: usize = 4;

/// A row id, and the position in the plan of the segment that has proposed it.
type Candidate = Neighbor<(RowId, usize)>;

struct Ranking<'a> {
    table: &'a PinnedTable,
    column: VectorColumn,
    query: &'a Query,
    selection: &'a Selection,
    plan: &'a Plan<'a>,
    k: usize,
    nearest_rows: TopK<RowId>,
    /// A segment may have several entries of one row.
    ranked_candidates: HashSet<RowId>,
    max_estimate_error: f32,
}

pub async fn rank_rows(
    table: &Arc<PinnedTable>,
    column: VectorColumn,
    query: &Query,
    selection: &Selection,
    plan: &Plan<'_>,
    k: usize,
    nprobes: Option<usize>,
) -> Result<Vec<Neighbor<RowId>>> {
    let plan_name = if plan.segments.is_empty() { "exact" } else { "index" };
    metrics::counter!("pennon_searches_total", "plan" => plan_name).increment(1);
    let mut uncovered = UncoveredRows::new(table, column, query.get_metric(), selection, plan)?;
    let (nearest_rows, ranked_candidates) = (TopK::new(k), HashSet::default());
    let mut ranking = Ranking {
        table,
        column,
        query,
        selection,
        plan,
        k,
        nearest_rows,
        ranked_candidates,
        max_estimate_error: 0.0,
    };
    ranking.rank_fragment_rows(std::mem::take(&mut uncovered.unassigned_rows)).await?;
    let filter_factor = selection.get_inverse_selectivity().min(GROWTH_FACTOR as f64);
    let mut probes = 0..nprobes.unwrap_or((DEFAULT_PROBE_COUNT as f64 * filter_factor) as usize);
    loop {
        let partitions = ranking.list_partitions(probes.clone());
        if partitions.iter().all(Vec::is_empty) {
            break;
        }
        ranking.rank_partitions(&partitions).await?;
        ranking
            .rank_fragment_rows(uncovered.list_assigned_rows(table, selection, &partitions[0]))
            .await?;
        if ranking.nearest_rows.is_full() {
            break;
        }
        probes = probes.end..probes.end.saturating_mul(GROWTH_FACTOR);
    }
    Ok(ranking.nearest_rows.into_sorted_neighbors())
}

impl<'a> Ranking<'a> {
    /// For each segment, the partitions at the positions `probes` in the order of their distances.
    fn list_partitions(&self, probes: Range<usize>) -> Vec<Vec<u32>> {
        let (segments, mut lists) = (&self.plan.segments, Vec::<Vec<u32>>::new());
        for partitions in segments.iter().map(|segment| segment.get_partitions()) {
            let same_model = (segments.iter().zip(&lists)).find(|(other, _)| {
                other.get_partitions().centroids_hash == partitions.centroids_hash
            });
            lists.push(match same_model {
                Some((_, list)) => list.clone(),
                None => {
                    let mut list =
                        partitions.centroids.find_nearest_partitions(self.query, probes.end);
                    list.split_off(probes.start.min(list.len()))
                }
            });
        }
        lists
    }

    async fn rank_partitions(&mut self, partitions: &[Vec<u32>]) -> Result<()> {
        let batch_size = self.k + EXTRA_RANKED_COUNT;
        let candidate_count =
            (2 * self.k + EXTRA_CANDIDATE_COUNT) as f64 * self.selection.get_inverse_selectivity();
        let (mut candidate_count, mut last_candidate) =
            ((candidate_count as usize).min(MAX_CANDIDATE_COUNT), None);
        loop {
            let candidates =
                self.scan_partitions(partitions, candidate_count, last_candidate).await?;
            let mut current_rows = self.locate_current_rows(&candidates).into_iter().peekable();
            while current_rows.peek().is_some() {
                let max_estimate = self.get_max_estimate();
                let batch = current_rows
                    .by_ref()
                    .take(batch_size)
                    .take_while(|row| row.0.distance <= max_estimate);
                let (estimates, references): (Vec<_>, Vec<_>) = batch
                    .filter(|(candidate, ..)| self.ranked_candidates.insert(candidate.id.0))
                    .map(|(candidate, fragment, offset)| {
                        (
                            candidate.distance,
                            self.table.source.reference_rows(fragment, [offset].into_iter()),
                        )
                    })
                    .unzip();
                self.rank_rows(Box::new(references.into_iter().flatten()), &estimates).await?;
                let is_within_limit = !self.nearest_rows.is_full()
                    || self.ranked_candidates.len() < MAX_RANKED_BATCH_COUNT * batch_size;
                if !is_within_limit {
                    return Ok(());
                }
                if current_rows.peek().is_some_and(|row| row.0.distance > self.get_max_estimate()) {
                    return Ok(());
                }
            }
            last_candidate = candidates.get(candidate_count - 1).copied();
            if last_candidate.is_none_or(|last| last.distance > self.get_max_estimate()) {
                return Ok(());
            }
            candidate_count = MAX_CANDIDATE_COUNT.min(candidate_count * GROWTH_FACTOR);
        }
    }

    fn get_max_estimate(&self) -> f32 {
        match self.ranked_candidates.is_empty() {
            true => f32::MAX,
            false => {
                self.nearest_rows.get_max_distance() + ERROR_MARGIN_FACTOR * self.max_estimate_error
            }
        }
    }

    /// The `count` nearest entries after `last_candidate`, nearest first.
    async fn scan_partitions(
        &self,
        partitions: &[Vec<u32>],
        count: usize,
        last_candidate: Option<Candidate>,
    ) -> Result<Vec<Candidate>> {
        let (mut candidates, mut entry_count) = (TopK::new(count), 0);
        let mut scan_block = |position: usize, block: &SegmentBlock, entries: Range<usize>| {
            entry_count += entries.len() as u64;
            block.vectors.estimate_distances(self.query, entries, |index, distance| {
                if distance <= candidates.get_max_distance() {
                    let candidate =
                        Neighbor { distance, id: (RowId(block.row_ids[index]), position) };
                    if last_candidate.is_none_or(|last| candidate > last) {
                        candidates.insert(candidate);
                    }
                }
            });
        };
        let mut loads = FuturesUnordered::new();
        for (position, (segment, partitions)) in
            self.plan.segments.iter().zip(partitions).enumerate()
        {
            let model = segment.get_partitions();
            for &partition in partitions {
                for (block_index, entries) in
                    model.split_entries(model.entry_ranges[partition as usize].clone())
                {
                    match self.table.find_segment_block(segment, block_index) {
                        Some(block) => scan_block(position, &block, entries),
                        None => loads.push(Box::pin(async move {
                            let block = self.table.load_segment_block(segment, block_index).await;
                            block.map(|block| (position, block, entries))
                        })),
                    }
                    if loads.len() == LOAD_CONCURRENCY
                        && let Some((position, block, entries)) = loads.next().await.transpose()?
                    {
                        scan_block(position, &block, entries);
                    }
                }
                if position == 0 {
                    tokio::task::coop::consume_budget().await;
                }
            }
        }
        while let Some((position, block, entries)) = loads.next().await.transpose()? {
            scan_block(position, &block, entries);
        }
        metrics::counter!("pennon_search_scanned_entries_total").increment(entry_count);
        Ok(candidates.into_sorted_neighbors())
    }

    /// The candidates whose rows are live, selected, and in a fragment that their segment covers.
    fn locate_current_rows(
        &self,
        candidates: &[Candidate],
    ) -> Vec<(Candidate, &'a Arc<Fragment>, u32)> {
        let row_ids: Vec<_> = candidates.iter().map(|candidate| candidate.id.0).collect();
        let rows = locate_snapshot_row_ids(&self.table.state, &row_ids);
        let mut current_rows = Vec::new();
        for (candidate, row) in candidates.iter().zip(rows) {
            if let Some((_, (fragment, offset))) = row
                && self.plan.covering_segments.get(&fragment.id) == Some(&candidate.id.1)
                && self.selection.contains_row(fragment.id, offset)
            {
                current_rows.push((*candidate, fragment, offset));
            }
        }
        current_rows
    }

    async fn rank_fragment_rows(&mut self, rows: FragmentRows<'_>) -> Result<()> {
        let table = self.table;
        let references = rows
            .into_iter()
            .flat_map(|(fragment, offsets)| table.iter_references(fragment, offsets));
        self.rank_rows(Box::new(references), &[]).await
    }

    /// `estimates` is empty, or has one for each of `references`.
    async fn rank_rows(
        &mut self,
        references: Box<dyn Iterator<Item = RowReference> + Send + '_>,
        estimates: &[f32],
    ) -> Result<()> {
        let admission = if estimates.is_empty() { Admission::Scan } else { Admission::Normal };
        let (table, mut estimates, mut vector, mut row_count) =
            (self.table, estimates.iter(), Vec::new(), 0);
        let codec = &table.source.schemas.codec;
        let read = table.read_rows(references, admission, |references, rows| {
            row_count += rows.len() as u64;
            for (reference, row) in references.iter().zip(rows) {
                let estimate = estimates.next();
                let Some(bytes) = codec.get_column(row, self.column.index) else { continue };
                self.column.decode_vector(bytes, &mut vector);
                let distance = self.query.compute_distance(&vector);
                if let Some(estimate) = estimate {
                    self.max_estimate_error =
                        self.max_estimate_error.max((estimate - distance).abs());
                }
                if distance <= self.nearest_rows.get_max_distance() {
                    self.nearest_rows.insert(Neighbor { distance, id: get_row_id(reference) });
                }
            }
            Ok(())
        });
        read.await?;
        metrics::counter!("pennon_search_compared_rows_total").increment(row_count);
        Ok(())
    }
}
