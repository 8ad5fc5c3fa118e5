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
    segment::{Partitions, SegmentBlock},
    selection::Selection,
    uncovered_rows::{FragmentRows, UncoveredRows},
};
use crate::pages::RowReference;

/// With no `nprobes`, a search scans this many partitions, and doubles that number while the last ones
/// have held any of the nearest rows. See journal/search.md.
const FIRST_PROBE_COUNT: usize = 4;
const MAX_DEFAULT_PROBE_COUNT: usize = 64;
/// Those nearest rows are twice k, and at least this many.
const MIN_WATCHED_ROW_COUNT: usize = 20;
const CANDIDATE_GROWTH_FACTOR: usize = 4;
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
    /// By their estimates, or by their distances if no segment covers them.
    watched_rows: TopK<RowId>,
    has_new_watched_row: bool,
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
    let mut ranking = Ranking {
        table,
        column,
        query,
        selection,
        plan,
        k,
        nearest_rows: TopK::new(k),
        watched_rows: TopK::new(MIN_WATCHED_ROW_COUNT.max(2 * k)),
        has_new_watched_row: false,
        ranked_candidates: HashSet::default(),
        max_estimate_error: 0.0,
    };
    ranking.rank_fragment_rows(std::mem::take(&mut uncovered.unassigned_rows)).await?;
    let max_probe_count = nprobes.unwrap_or(MAX_DEFAULT_PROBE_COUNT);
    let (mut probes, mut order) = (0..nprobes.unwrap_or(FIRST_PROBE_COUNT), ProbeOrder::new(plan));
    loop {
        // Each extension scans all centroids, and each listed partition costs an exact distance.
        let listed_count = match nprobes {
            None if probes.end <= 2 * FIRST_PROBE_COUNT => 2 * FIRST_PROBE_COUNT,
            _ => probes.end.max(max_probe_count),
        };
        order.extend_lists(query, listed_count);
        let partitions = order.list_partitions(probes.clone());
        if partitions.iter().all(|list| list.is_empty()) {
            break;
        }
        ranking.has_new_watched_row = probes.start == 0;
        ranking.rank_partitions(&partitions).await?;
        ranking.rank_fragment_rows(uncovered.list_assigned_rows(selection, partitions[0])).await?;
        let may_improve = ranking.has_new_watched_row && probes.end < max_probe_count;
        if ranking.nearest_rows.is_full() && !may_improve {
            break;
        }
        probes = probes.end..probes.end.saturating_mul(2);
    }
    Ok(ranking.nearest_rows.into_sorted_neighbors())
}

/// The nearest partitions of each segment of a plan.
struct ProbeOrder<'a> {
    /// Each distinct set of centroids, with its partitions.
    lists: Vec<(&'a Partitions, Vec<u32>)>,
    /// A position in `lists` for each segment.
    list_positions: Vec<usize>,
}

impl<'a> ProbeOrder<'a> {
    fn new(plan: &'a Plan<'_>) -> Self {
        let mut lists = Vec::<(&Partitions, _)>::new();
        let find_list = |model: &'a Partitions| {
            let position = lists.iter().position(|it| it.0.centroids_hash == model.centroids_hash);
            position.unwrap_or_else(|| {
                lists.push((model, Vec::new()));
                lists.len() - 1
            })
        };
        let list_positions =
            plan.segments.iter().map(|it| it.get_partitions()).map(find_list).collect();
        Self { lists, list_positions }
    }

    /// A longer list may order partitions differently, so those that are listed keep their positions.
    fn extend_lists(&mut self, query: &Query, count: usize) {
        for (model, list) in &mut self.lists {
            if list.len() < count.min(model.entry_ranges.len()) {
                let listed: HashSet<_> = list.iter().copied().collect();
                let nearest = model.centroids.find_nearest_partitions(query, count);
                list.extend(nearest.into_iter().filter(|partition| !listed.contains(partition)));
            }
        }
    }

    /// For each segment, the partitions at the positions `probes`.
    fn list_partitions(&self, probes: Range<usize>) -> Vec<&[u32]> {
        let slice_list = |position: &usize| {
            let list = &self.lists[*position].1;
            &list[probes.start.min(list.len())..probes.end.min(list.len())]
        };
        self.list_positions.iter().map(slice_list).collect()
    }
}

impl<'a> Ranking<'a> {
    fn watch_row(&mut self, row: Neighbor<RowId>) {
        if row.distance < self.watched_rows.get_max_distance() {
            self.watched_rows.insert(row);
            self.has_new_watched_row = true;
        }
    }

    async fn rank_partitions(&mut self, partitions: &[&[u32]]) -> Result<()> {
        let batch_size = self.k + EXTRA_RANKED_COUNT;
        let candidate_count =
            (2 * self.k + EXTRA_CANDIDATE_COUNT) as f64 * self.selection.get_inverse_selectivity();
        let (mut candidate_count, mut last_candidate) =
            ((candidate_count as usize).min(MAX_CANDIDATE_COUNT), None);
        loop {
            let candidates =
                self.scan_partitions(partitions, candidate_count, last_candidate).await?;
            let current_rows = self.locate_current_rows(&candidates);
            for (Neighbor { distance, id }, ..) in &current_rows {
                self.watch_row(Neighbor { distance: *distance, id: id.0 });
            }
            let mut current_rows = current_rows.into_iter().peekable();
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
            candidate_count = MAX_CANDIDATE_COUNT.min(candidate_count * CANDIDATE_GROWTH_FACTOR);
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
        partitions: &[&[u32]],
        count: usize,
        last_candidate: Option<Candidate>,
    ) -> Result<Vec<Candidate>> {
        let max_distance = self.get_max_estimate().max(self.watched_rows.get_max_distance());
        let (mut candidates, mut entry_count) = (TopK::new(count).limit_distance(max_distance), 0);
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
            for &partition in *partitions {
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
        if candidates.is_empty() {
            return Vec::new();
        }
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
                } else if distance < self.watched_rows.get_max_distance() {
                    self.watch_row(Neighbor { distance, id: get_row_id(reference) });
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
