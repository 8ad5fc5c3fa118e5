//! Finds the nearest rows: lists candidates in rounds of partitions, and then reads the best of them
//! together with the uncovered rows. A read may take a round trip to another shard, so most searches make one.

use std::{ops::Range, sync::Arc};

use foldhash::HashSet;
use pennon_cache::Admission;
use pennon_core::{Fragment, Result, RowId, prefetch_bytes};
use pennon_search::{ERROR_MARGIN_FACTOR, Neighbor, Query, TopK, VectorColumn};

use super::{
    nearest_rows::NearestRows,
    pinned_table::{PinnedTable, get_row_id},
    plan::Plan,
    scan::{Candidate, Scanner},
    selection::Selection,
    uncovered_rows::{FragmentRows, UncoveredRows},
};
use crate::runtime::TrackedMemory;

/// With no `nprobes`, a search scans this many partitions, and doubles that number while the last ones
/// have held any of the nearest rows. See journal/search.md.
const FIRST_PROBE_COUNT: usize = 4;
const MAX_DEFAULT_PROBE_COUNT: usize = 256;
/// Those nearest rows are twice k, and at least this many.
const MIN_WATCHED_ROW_COUNT: usize = 30;
/// The first page of a round has this many candidates beyond the watched rows, since some are outdated.
const EXTRA_CANDIDATE_COUNT: usize = 16;
const PAGE_GROWTH_FACTOR: usize = 4;
const MAX_PAGE_SIZE: usize = 1 << 15;
/// The first batch has this many candidates beyond k.
const EXTRA_RANKED_COUNT: usize = 8;
/// Bounds the rows that are read if many have the k-th distance and no estimate has erred, as a multiple
/// of the first batch.
const MAX_RANKED_BATCH_COUNT: usize = 32;
/// More uncovered rows are read as a scan, which does not displace the working set of fetches.
const MAX_BATCHED_ROW_COUNT: u64 = 256;
const MAX_PREFETCHED_BYTES: usize = 4096;

/// A candidate whose row is live, selected, and in a fragment that its segment covers. Its offset in
/// the fragment follows, and the position of the first probe of its round.
type CurrentRow<'a> = (Candidate, &'a Arc<Fragment>, u32, usize);

/// Some partitions, whose entries are listed in pages, nearest first.
struct Round {
    probes: Range<usize>,
    page_size: usize,
    last_candidate: Option<Candidate>,
    /// Every entry up to this distance has been listed.
    listed_distance: f32,
}

struct Ranking<'a> {
    table: &'a PinnedTable,
    column: VectorColumn,
    query: &'a Query,
    selection: &'a Selection,
    plan: &'a Plan<'a>,
    scanner: Scanner<'a>,
    nearest_rows: &'a mut NearestRows,
    /// By their estimates.
    watched_rows: TopK<RowId>,
    has_new_watched_row: bool,
    /// By their distances, for estimates that are too coarse to compare rounds. An id is the position of
    /// the first probe of the row's round.
    watched_ranked_rows: TopK<usize>,
    /// The nearest candidate that was dropped unread. The rounds must list it again if the margin grows.
    first_dropped_candidate: Option<Candidate>,
    unread_candidates: Vec<CurrentRow<'a>>,
    unread_uncovered_rows: FragmentRows<'a>,
    /// A segment may have several entries of one row.
    ranked_candidates: HashSet<RowId>,
    memory: TrackedMemory,
    /// The ranked candidates that had an estimate and no clamped value, and their largest error.
    estimate_count: usize,
    max_estimate_error: f32,
}

/// Returns the number of probes.
pub async fn rank_rows(
    table: &Arc<PinnedTable>,
    column: VectorColumn,
    query: &Query,
    selection: &Selection,
    plan: &Plan<'_>,
    nprobes: Option<usize>,
    nearest_rows: &mut NearestRows,
) -> Result<usize> {
    let mut uncovered = UncoveredRows::new(table, column, query.get_metric(), selection, plan)?;
    let watched_count = MIN_WATCHED_ROW_COUNT.max(2 * nearest_rows.k);
    let page_size =
        (watched_count + EXTRA_CANDIDATE_COUNT) as f64 * selection.get_inverse_selectivity();
    let page_size = MAX_PAGE_SIZE.min(page_size as usize);
    let mut ranking = Ranking {
        table,
        column,
        query,
        selection,
        plan,
        scanner: Scanner::new(table, plan, query, nprobes),
        nearest_rows,
        watched_rows: TopK::new(watched_count),
        has_new_watched_row: false,
        watched_ranked_rows: TopK::new(watched_count),
        first_dropped_candidate: None,
        unread_candidates: Vec::new(),
        unread_uncovered_rows: std::mem::take(&mut uncovered.unassigned_rows),
        ranked_candidates: HashSet::default(),
        memory: table.searcher.runtime.memory.track(0),
        estimate_count: 0,
        max_estimate_error: 0.0,
    };
    let max_probe_count = nprobes.unwrap_or(MAX_DEFAULT_PROBE_COUNT);
    let (mut probes, mut rounds) = (0..nprobes.unwrap_or(FIRST_PROBE_COUNT), Vec::new());
    while ranking.scanner.sort_probes(probes.clone()) {
        let mut round = Round {
            probes: probes.clone(),
            page_size,
            last_candidate: None,
            listed_distance: f32::NEG_INFINITY,
        };
        ranking.has_new_watched_row = probes.start == 0;
        while round.listed_distance < ranking.watched_rows.get_max_distance().next_down() {
            ranking.list_page(&mut round, ranking.watched_rows.get_max_distance()).await?;
        }
        rounds.push(round);
        let rows =
            uncovered.list_assigned_rows(selection, ranking.scanner.get_probes(probes.clone()));
        ranking.unread_uncovered_rows.extend(rows);
        let is_last_round = probes.end >= max_probe_count;
        if !ranking.has_new_watched_row || is_last_round {
            ranking.rank_rounds(&mut rounds).await?;
            if !ranking.nearest_rows.is_full() {
                ranking.nearest_rows.settle_found_rows();
            } else if is_last_round || !ranking.watched_ranked_rows.contains_id(&probes.start) {
                return Ok(probes.end);
            }
        }
        probes = probes.end..probes.end.saturating_mul(2);
    }
    ranking.rank_rounds(&mut rounds).await?;
    Ok(probes.end)
}

impl<'a> Ranking<'a> {
    /// Adds the current rows of the next page of `round`, up to `max_distance`, to the unread ones.
    async fn list_page(&mut self, round: &mut Round, max_distance: f32) -> Result<()> {
        if self.unread_candidates.len() >= MAX_PAGE_SIZE {
            self.rank_unread_rows().await?;
        }
        let page = TopK::new(round.page_size).limit_distance(max_distance);
        let page =
            self.scanner.scan_partitions(round.probes.clone(), page, round.last_candidate).await?;
        round.listed_distance =
            page.get(round.page_size - 1).map_or(max_distance, |last| last.distance.next_down());
        round.page_size = MAX_PAGE_SIZE.min(round.page_size * PAGE_GROWTH_FACTOR);
        let Some(&last_candidate) = page.last() else { return Ok(()) };
        round.last_candidate = Some(last_candidate);
        let row_ids = page.iter().map(|candidate| candidate.id.row_id).collect();
        for (&candidate, row) in page.iter().zip(self.table.locate_rows(row_ids).await?) {
            let Neighbor { distance, id: entry } = candidate;
            if let Some((fragment, offset)) = row
                && self.plan.is_covered_by(fragment.id, entry.segment_position as usize)
                && self.selection.contains_row(fragment.id, offset)
            {
                self.unread_candidates.push((candidate, fragment, offset, round.probes.start));
                if !entry.is_lower_bound && distance < self.watched_rows.get_max_distance() {
                    self.watched_rows.insert(Neighbor { distance, id: entry.row_id });
                    self.has_new_watched_row = true;
                }
            }
        }
        self.memory.set_size_bytes(
            self.ranked_candidates.capacity() * size_of::<RowId>()
                + self.unread_candidates.capacity() * size_of::<CurrentRow>(),
        );
        Ok(())
    }

    /// Afterwards no unread row of `rounds` is likely to be among the nearest k.
    async fn rank_rounds(&mut self, rounds: &mut [Round]) -> Result<()> {
        loop {
            self.rank_unread_rows().await?;
            let (max_estimate, mut is_complete) = (self.get_max_estimate(), true);
            if let Some(dropped) =
                self.first_dropped_candidate.take_if(|it| it.distance <= max_estimate)
            {
                let distance = dropped.distance.next_down();
                for round in rounds.iter_mut() {
                    round.last_candidate =
                        round.last_candidate.min(Some(Neighbor { distance, ..dropped }));
                    round.listed_distance = round.listed_distance.min(distance);
                }
            }
            for round in rounds.iter_mut().filter(|round| round.listed_distance < max_estimate) {
                self.list_page(round, max_estimate).await?;
                is_complete = false;
            }
            if is_complete {
                return Ok(());
            }
        }
    }

    /// Reads the uncovered rows, and the candidates in their order while they may be among the nearest k.
    /// The others stay unread, since a later row can widen the margin.
    async fn rank_unread_rows(&mut self) -> Result<()> {
        let mut uncovered_rows = std::mem::take(&mut self.unread_uncovered_rows);
        if uncovered_rows.iter().map(|(_, offsets)| offsets.len()).sum::<u64>()
            > MAX_BATCHED_ROW_COUNT
        {
            self.rank_batch(&[], std::mem::take(&mut uncovered_rows), Admission::Scan).await?;
        }
        self.unread_candidates.sort_unstable_by_key(|row| row.0);
        let mut batch_size = self.nearest_rows.k + EXTRA_RANKED_COUNT;
        loop {
            let max_estimate = self.get_max_estimate();
            let row_count =
                self.unread_candidates.partition_point(|row| row.0.distance <= max_estimate);
            if row_count == 0 && uncovered_rows.is_empty() {
                break;
            }
            let batch = self.unread_candidates.drain(..row_count.min(batch_size));
            let batch =
                Vec::from_iter(batch.filter(|row| self.ranked_candidates.insert(row.0.id.row_id)));
            self.rank_batch(&batch, std::mem::take(&mut uncovered_rows), Admission::Normal).await?;
            batch_size *= 2;
        }
        let dropped = self.unread_candidates.get(MAX_PAGE_SIZE / 2).map(|row| row.0);
        self.first_dropped_candidate =
            self.first_dropped_candidate.into_iter().chain(dropped).min();
        self.unread_candidates.truncate(MAX_PAGE_SIZE / 2);
        Ok(())
    }

    /// A candidate at a greater distance is not ranked.
    fn get_max_estimate(&self) -> f32 {
        let kth_distance = self.nearest_rows.get_max_distance();
        let margin = ERROR_MARGIN_FACTOR * self.max_estimate_error;
        match self.estimate_count / (self.nearest_rows.k + EXTRA_RANKED_COUNT) {
            0 => f32::MAX,
            MAX_RANKED_BATCH_COUNT.. if margin == 0.0 => kth_distance.next_down(),
            _ => (kth_distance + margin).min(f32::MAX),
        }
    }

    async fn rank_batch(
        &mut self,
        candidates: &[CurrentRow<'a>],
        uncovered_rows: FragmentRows<'a>,
        admission: Admission,
    ) -> Result<()> {
        let (table, mut vector, mut row_count) = (self.table, Vec::new(), 0);
        let references = Vec::from_iter(candidates.iter().flat_map(|(_, fragment, offset, _)| {
            table.source.reference_rows(fragment, [*offset].into_iter())
        }));
        let uncovered_rows = uncovered_rows.into_iter();
        let references = references.into_iter().chain(
            uncovered_rows.flat_map(|(fragment, offsets)| table.iter_references(fragment, offsets)),
        );
        let codec = &table.source.schemas.codec;
        let read = table.read_rows(Box::new(references), admission, |references, rows| {
            for (position, (reference, row)) in references.iter().zip(rows).enumerate() {
                rows.get(position + 1)
                    .inspect(|row| prefetch_bytes(&row[..row.len().min(MAX_PREFETCHED_BYTES)]));
                let candidate = candidates.get(row_count + position);
                let Some(bytes) = codec.get_column(row, self.column.index) else { continue };
                self.column.decode_vector(bytes, &mut vector);
                let distance = self.query.compute_distance(&vector);
                if let Some((candidate, ..)) = candidate
                    && !self.scanner.check_clamping(candidate.id, &vector)
                    && !candidate.id.is_lower_bound
                {
                    self.estimate_count += 1;
                    self.max_estimate_error =
                        self.max_estimate_error.max((candidate.distance - distance).abs());
                }
                if let Some(&(.., id)) = candidate {
                    self.watched_ranked_rows.insert(Neighbor { distance, id });
                }
                if distance <= self.nearest_rows.get_max_distance() {
                    self.nearest_rows
                        .insert(Neighbor { distance, id: get_row_id(reference) }, row)?;
                }
            }
            row_count += rows.len();
            Ok(())
        });
        read.await?;
        metrics::counter!("pennon_search_compared_rows_total").increment(row_count as u64);
        Ok(())
    }
}
