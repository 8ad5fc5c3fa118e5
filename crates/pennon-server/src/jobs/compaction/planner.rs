//! Chooses the fragments of a table to merge.

use std::{collections::BTreeMap, ops::Range};

use pennon_core::{DataFile, FileLocation, Fragment, FragmentState, TablePlacement, TableState};
use xxhash_rust::xxh3::xxh3_64;

use super::row_ranges::{MIN_CUT_ROW_COUNT, RangeClass, RowRanges};
use crate::tables::estimate_merge_work_bytes;

/// A merge that nothing forces makes its largest source at least this many times larger, so a row
/// is rewritten once for each such factor of growth. The size of a source includes its deleted rows.
/// Otherwise a few edits would let all fragments of a table fit an output at the same time.
const GROWTH_FACTOR: u64 = 12;
/// A merge that nothing forces waits for at least this many sources, to share its fixed cost, unless
/// the output reaches `MIN_OUTPUT_BYTES` or half of the limit on its rows.
pub const MIN_SOURCE_COUNT: usize = 32;
const MIN_OUTPUT_BYTES: u64 = 4 << 20;
pub const MAX_SOURCE_COUNT: usize = 4096;
pub const MAX_OUTPUT_ROW_COUNT: u64 = 1 << 20;
/// An output is cached beside its sources until they are dropped, so it is at most this share of
/// the node's cache, as a divisor. That is also the size of a shard.
const CACHE_DIVISOR: u64 = 32;
const MIN_OUTPUT_LIMIT_BYTES: u64 = 8 << 20;
/// The limit is this share of the table, within the range. A larger output costs another rewrite of its
/// rows, which pays only once the number of fragments makes manifests and the catalog large.
const TABLE_DIVISOR: u64 = 256;
const OUTPUT_LIMITS_BYTES: Range<u64> = 128 << 20..1 << 30;
/// A fragment below this size joins any merge: rewriting it costs less than keeping it.
const TINY_FRAGMENT_BYTES: u64 = 64 << 10;
/// A file leaves its shared object at an age in this range, so that the object can be deleted. The
/// age differs by table, or tables whose writes began together would all be compacted together.
const SHARED_FILE_AGES_MS: Range<f64> = 30_000.0..120_000.0;
/// A full cache has less room for such files, and one that it evicts costs a read of the store.
const FULL_CACHE_AGE_DIVISOR: u64 = 2;
/// The deleted share of a fragment that forces a rewrite, which then writes about half as many bytes
/// as it frees. The cache does not wait for it: it prunes the deleted rows. The share differs by
/// fragment, because uniform edits bring all fragments to any one share at the same time.
const MAX_DELETED_SHARES: Range<f64> = 0.6..0.7;
/// The same, in a table that has had no commit for `IDLE_TIME_MS`.
const MAX_IDLE_DELETED_SHARE: f64 = 0.1;
const IDLE_TIME_MS: u64 = 300_000;
/// A base merges with its overlays once they have this share of its rows. A lower share takes less
/// memory on every node, and rewrites more rows. It differs by fragment too.
const MAX_OVERLAY_SHARES: Range<f64> = 0.15..0.25;
/// An index of row addresses keeps its coverage of a fragment with this many live rows.
const MIN_ADDRESS_INDEXED_ROW_COUNT: u32 = 1024;
/// A manifest takes 4 bytes for each row whose id is out of order. Once a table has this many such
/// rows, their fragments are rewritten, which sorts them.
const MAX_UNSORTED_ROW_COUNT: u64 = 4 << 20;
/// The row id ranges at the start of a fragment that show whether it is sorted.
const SAMPLED_RANGE_COUNT: usize = 64;

/// Fragments to merge into one.
pub struct CompactionPlan {
    pub sources: Vec<FragmentState>,
    pub estimated_bytes: u64,
    /// Whether the sources have so many deleted, unsorted or scattered rows that they must be rewritten.
    pub reclaims_space: bool,
}

impl CompactionPlan {
    pub fn estimate_work_bytes(&self) -> u64 {
        let row_count = self.sources.iter().map(|it| u64::from(it.get_live_row_count())).sum();
        estimate_merge_work_bytes(self.estimated_bytes, row_count)
    }

    fn from_candidates(candidates: &[Candidate]) -> Self {
        Self {
            sources: candidates.iter().map(|candidate| candidate.state.clone()).collect(),
            estimated_bytes: candidates.iter().map(|candidate| candidate.live_bytes).sum(),
            reclaims_space: candidates.iter().any(|candidate| candidate.is_sparse),
        }
    }
}

#[derive(Clone, Copy)]
pub struct PlanLimits {
    pub min_source_count: usize,
    pub max_source_count: usize,
    pub max_output_bytes: u64,
    pub max_row_count: u64,
}

struct Candidate<'a> {
    state: &'a FragmentState,
    size_bytes: u64,
    live_bytes: u64,
    is_shared: bool,
    is_sparse: bool,
    is_forced: bool,
}

impl Candidate<'_> {
    fn is_required(&self) -> bool {
        self.is_forced || self.is_shared || self.live_bytes < TINY_FRAGMENT_BYTES
    }
}

/// The candidates of one table, in groups that may merge, each in the order of merging.
#[derive(Default)]
pub struct Planner<'a> {
    groups: Vec<Vec<Candidate<'a>>>,
    /// Each has a base that is due, and then its overlays.
    range_merges: Vec<Vec<Candidate<'a>>>,
    table_bytes: u64,
}

impl Planner<'_> {
    pub fn compute_max_output_bytes(&self, cache_bytes: u64) -> u64 {
        let Range { start, end } = OUTPUT_LIMITS_BYTES;
        let limit_bytes = (self.table_bytes / TABLE_DIVISOR).clamp(start, end);
        (cache_bytes / CACHE_DIVISOR).clamp(MIN_OUTPUT_LIMIT_BYTES, limit_bytes)
    }

    /// The next merge. Later ones do not have its sources.
    pub fn take_plan(&mut self, limits: PlanLimits) -> Option<CompactionPlan> {
        let plan = self.groups.iter_mut().find_map(|group| take_group_plan(group, limits));
        plan.or_else(|| Some(plan_range_merge(&self.range_merges.pop()?, limits)))
    }

    pub fn retain_fragments(&mut self, is_retained: impl Fn(&FragmentState) -> bool) {
        self.groups
            .iter_mut()
            .for_each(|group| group.retain(|candidate| is_retained(candidate.state)));
        self.range_merges.retain(|group| group.iter().all(|it| is_retained(it.state)));
    }
}

/// The catalog time from which a table without further commits may have a merge to do.
pub fn find_next_merge_time_ms(table: &TableState) -> Option<u64> {
    let find_time_ms = |state: &FragmentState| {
        let (fragment, live_row_count) = (&state.fragment, f64::from(state.get_live_row_count()));
        let deleted_share = 1.0 - live_row_count / f64::from(fragment.physical_row_count.max(1));
        let mut files = fragment.files.iter();
        match files.find(|file| matches!(file.location, FileLocation::Shared { .. })) {
            Some(file) => Some(file.id.get_timestamp_ms() + SHARED_FILE_AGES_MS.end as u64),
            None => (deleted_share >= MAX_IDLE_DELETED_SHARE)
                .then_some(table.timestamp_ms + IDLE_TIME_MS),
        }
    };
    let time_ms = table.fragments.values().filter_map(find_time_ms).min();
    time_ms.filter(|_| table.definition.has_stable_row_ids)
}

/// Plans merges among the fragments that are not `is_excluded`. The sources of a merge have the same
/// result of `get_group`.
pub fn create_planner<'a, G: Ord + Clone>(
    table: &'a TableState,
    ranges: &RowRanges,
    is_excluded: impl Fn(&FragmentState) -> bool,
    get_group: impl Fn(&Fragment) -> G,
    now_ms: u64,
    is_cache_full: bool,
) -> Planner<'a> {
    // Without stable row ids, a merge would change the ids that readers hold.
    if !table.definition.has_stable_row_ids {
        return Planner::default();
    }
    let is_idle = now_ms.saturating_sub(table.timestamp_ms) >= IDLE_TIME_MS;
    let shared_file_age_ms = select_by_hash(SHARED_FILE_AGES_MS, table.table_id.0) as u64
        / if is_cache_full { FULL_CACHE_AGE_DIVISOR } else { 1 };
    let unsorted_fragments = table.fragments.values().filter(|state| is_unsorted(state));
    let needs_sorting =
        unsorted_fragments.map(|it| u64::from(it.fragment.physical_row_count)).sum::<u64>()
            > MAX_UNSORTED_ROW_COUNT;
    // Fragments merge only with those that the same indexes of row ids cover.
    let mut groups: BTreeMap<_, Vec<Candidate>> = BTreeMap::new();
    for (id, state) in &table.fragments {
        let fragment = &state.fragment;
        if is_excluded(state) {
            continue;
        }
        let live_row_count = state.get_live_row_count();
        let live_share = f64::from(live_row_count) / f64::from(fragment.physical_row_count.max(1));
        let (address_indexes, row_id_indexes): (Vec<usize>, Vec<usize>) = (0..table.indices.len())
            .filter(|&index| {
                table.indices[index].fragment_ids.as_ref().is_some_and(|ids| ids.contains(id.0))
            })
            .partition(|&index| table.indices[index].stores_row_addresses);
        if !address_indexes.is_empty()
            && live_row_count >= MIN_ADDRESS_INDEXED_ROW_COUNT
            && live_share > 0.5
        {
            continue;
        }
        let shared_file =
            fragment.files.iter().find(|file| matches!(file.location, FileLocation::Shared { .. }));
        let is_overdue = shared_file.is_some_and(|file| {
            now_ms.saturating_sub(file.id.get_timestamp_ms()) >= shared_file_age_ms
        });
        let max_deleted_share = match is_idle {
            true => MAX_IDLE_DELETED_SHARE,
            false => select_by_hash(MAX_DELETED_SHARES, table.table_id.0 << 32 | u64::from(id.0)),
        };
        let size_bytes = fragment.get_size_bytes();
        let is_sparse = 1.0 - live_share >= max_deleted_share
            || needs_sorting && is_unsorted(state)
            || live_row_count >= MIN_CUT_ROW_COUNT && ranges.can_cut(fragment);
        let class = ranges.classify_fragment(fragment);
        groups.entry((class, (row_id_indexes, get_group(fragment)))).or_default().push(Candidate {
            state,
            size_bytes,
            live_bytes: (size_bytes as f64 * live_share) as u64,
            is_shared: shared_file.is_some(),
            is_sparse,
            is_forced: is_overdue || is_sparse,
        });
    }
    let range_merges = take_range_merges(&mut groups);
    for (&(class, _), candidates) in &mut groups {
        let can_cut =
            |it: &Candidate| class != RangeClass::Unordered && ranges.can_cut(&it.state.fragment);
        let cuttable_states = candidates.iter().filter(|it| can_cut(it)).map(|it| it.state);
        if ranges
            .is_cut_due(class, cuttable_states.map(|it| u64::from(it.get_live_row_count())).sum())
        {
            for candidate in candidates.iter_mut().filter(|it| can_cut(it)) {
                (candidate.is_forced, candidate.is_sparse) = (true, true);
            }
        }
        // Small commits merge in their order, so that consecutive row ids stay together.
        candidates.sort_by_key(|candidate| {
            let size_bytes = if candidate.is_shared { 0 } else { candidate.size_bytes };
            (!candidate.is_forced, !candidate.is_required(), size_bytes)
        });
    }
    let table_bytes = table.fragments.values().map(|it| it.fragment.get_size_bytes()).sum();
    Planner { groups: groups.into_values().collect(), range_merges, table_bytes }
}

/// Removes each base that is due from `groups`, with its overlays. The most overdue one is the last.
fn take_range_merges<'a, G: Ord + Clone>(
    groups: &mut BTreeMap<(RangeClass, G), Vec<Candidate<'a>>>,
) -> Vec<Vec<Candidate<'a>>> {
    let (base_groups, mut merges) =
        (Vec::from_iter(groups.extract_if(.., |key, _| key.0 == RangeClass::Base)), Vec::new());
    for ((_, group), bases) in base_groups {
        for base in bases {
            let Fragment { id, physical_row_count, .. } = *base.state.fragment;
            let key = (RangeClass::Overlay(id), group.clone());
            let overlays = groups.get(&key).into_iter().flatten();
            let row_count: f64 = overlays.map(|it| f64::from(it.state.get_live_row_count())).sum();
            let share = row_count / f64::from(physical_row_count);
            let is_due = base.is_forced || share >= select_by_hash(MAX_OVERLAY_SHARES, id.0.into());
            match is_due.then(|| groups.remove(&key)).flatten() {
                Some(overlays) => {
                    merges.push((share, [base].into_iter().chain(overlays).collect()))
                }
                None => groups.entry((RangeClass::Base, group.clone())).or_default().push(base),
            }
        }
    }
    merges.sort_by(|left, right| left.0.total_cmp(&right.0));
    merges.into_iter().map(|merge| merge.1).collect()
}

/// The output has about the size of the base, unless the ranges of several bases overlap.
fn plan_range_merge(candidates: &[Candidate], limits: PlanLimits) -> CompactionPlan {
    let base_row_count = candidates[0].state.fragment.physical_row_count;
    let (max_row_count, mut row_count) = (MAX_OUTPUT_ROW_COUNT.max(base_row_count.into()), 0);
    let fitting_candidates = candidates.iter().take(limits.max_source_count).take_while(|it| {
        row_count += u64::from(it.state.get_live_row_count());
        row_count <= max_row_count
    });
    let plan = CompactionPlan::from_candidates(&candidates[..fitting_candidates.count().max(2)]);
    CompactionPlan { reclaims_space: true, ..plan }
}

/// The shard whose primary merges `fragment`, with others of that shard alone. `None` for the
/// fragments of small commits and those of several shards, which the table's primary merges.
pub fn find_merging_shard(placement: &TablePlacement, fragment: &Fragment) -> Option<u32> {
    let is_shared = |file: &DataFile| matches!(file.location, FileLocation::Shared { .. });
    (placement.is_sharded() && !fragment.files.iter().any(is_shared))
        .then(|| placement.find_only_shard(&fragment.row_ids))?
}

fn is_unsorted(FragmentState { fragment, .. }: &FragmentState) -> bool {
    let ranges = fragment.row_ids.iter_ranges();
    ranges.len() > SAMPLED_RANGE_COUNT.max(fragment.physical_row_count as usize / 4)
        && !ranges.take(SAMPLED_RANGE_COUNT).is_sorted_by_key(|range| range.start)
}

fn select_by_hash(range: Range<f64>, id: u64) -> f64 {
    let share = xxh3_64(&id.to_le_bytes()) as f64 / u64::MAX as f64;
    range.start + share * (range.end - range.start)
}

fn take_group_plan(
    candidates: &mut Vec<Candidate>,
    PlanLimits { min_source_count, max_source_count, max_output_bytes, max_row_count }: PlanLimits,
) -> Option<CompactionPlan> {
    // The longest prefix that fits the output and is worth writing.
    let mut best_prefix = None;
    let (mut total_bytes, mut total_row_count) = (0, 0);
    for (index, candidate) in candidates.iter().enumerate().take(max_source_count) {
        total_bytes += candidate.live_bytes;
        total_row_count += u64::from(candidate.state.get_live_row_count());
        if index > 0 && (total_bytes > max_output_bytes || total_row_count > max_row_count) {
            break;
        }
        let is_due = candidates[0].is_forced
            || index + 1 >= min_source_count.min(max_source_count)
            || total_bytes >= MIN_OUTPUT_BYTES
            || total_row_count >= max_row_count / 2;
        if is_due
            && (candidate.is_required() || candidate.size_bytes * GROWTH_FACTOR <= total_bytes)
        {
            best_prefix = Some(index + 1);
        }
    }
    Some(CompactionPlan::from_candidates(candidates.drain(..best_prefix?).as_slice()))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use bytes::Bytes;
    use pennon_core::*;

    use super::*;

    const ROW_BYTES: u64 = 4300;
    const MAX_SHARED_FILE_AGE_MS: u64 = SHARED_FILE_AGES_MS.end as u64;

    fn create_table() -> TableState {
        let mut table = TableState::new_uncommitted(TableId(1));
        Arc::make_mut(&mut table.definition).has_stable_row_ids = true;
        table
    }

    fn add_fragment(table: &mut TableState, row_count: u32, is_shared: bool, now_ms: u64) {
        let id = table.next_fragment_id;
        table.next_fragment_id.0 += 1;
        let location = match is_shared {
            true => FileLocation::Shared { object_id: SharedObjectId::default(), offset: 0 },
            false => FileLocation::Standalone,
        };
        let size_bytes = u64::from(row_count) * ROW_BYTES;
        let file = DataFile {
            id: FileId::new(now_ms, 0),
            location,
            size_bytes,
            lance_metadata: Bytes::new(),
        };
        let fragment = Arc::new(Fragment {
            id,
            physical_row_count: row_count,
            files: vec![file],
            row_ids: RowIdSequence::default(),
            lineage: Lineage::default(),
            lance_metadata: Bytes::new(),
        });
        table.fragments.insert(id, FragmentState { fragment, deletions: None });
    }

    fn delete_rows(table: &mut TableState, fragment_id: u32, row_count: u32) {
        let offsets = (0..row_count).collect();
        let deletions = Deletions { offsets, version: Version(1), lance_metadata: Bytes::new() };
        table.fragments[&FragmentId(fragment_id)].deletions = Some(Arc::new(deletions));
    }

    fn plan_source_ids(table: &TableState, now_ms: u64) -> Vec<u32> {
        let limits = PlanLimits {
            min_source_count: MIN_SOURCE_COUNT,
            max_source_count: MAX_SOURCE_COUNT,
            max_output_bytes: 128 << 20,
            max_row_count: MAX_OUTPUT_ROW_COUNT,
        };
        let plan = create_planner(table, &RowRanges::new(table), |_| false, |_| (), now_ms, false)
            .take_plan(limits);
        plan.iter().flat_map(|plan| &plan.sources).map(|state| state.fragment.id.0).collect()
    }

    #[test]
    fn unsorted_fragments_are_rewritten_once_they_have_too_many_rows() {
        let (mut table, row_count) = (create_table(), MAX_UNSORTED_ROW_COUNT / 2);
        for (id, expected_ids) in [(0, vec![]), (1, vec![]), (2, vec![0])] {
            add_fragment(&mut table, row_count as u32, false, 0);
            let fragment = Arc::make_mut(&mut table.fragments[&FragmentId(id)].fragment);
            (0..row_count).rev().for_each(|row_id| fragment.row_ids.push(RowId(row_id)));
            assert_eq!(plan_source_ids(&table, 0), expected_ids);
        }
    }

    fn add_index(table: &mut TableState, fragment_ids: &[u32], stores_row_addresses: bool) {
        Arc::make_mut(&mut table.indices).push(Index {
            uuid: uuid::Uuid::nil(),
            name: "index".into(),
            fragment_ids: Some(fragment_ids.iter().copied().collect()),
            stores_row_addresses,
            lance_metadata: Bytes::new(),
        });
    }

    #[test]
    fn small_commits_leave_few_fragments_at_bounded_write_amplification() {
        let mut table = create_table();
        let (commit_count, mut rewritten_row_count) = (20_000, 0);
        for now_ms in 0..commit_count {
            add_fragment(&mut table, 4, true, now_ms);
            let source_ids = plan_source_ids(&table, now_ms);
            if !source_ids.is_empty() {
                let sources = source_ids.iter().map(|&id| table.fragments.remove(&FragmentId(id)));
                let row_count: u32 = sources.map(|state| state.unwrap().get_live_row_count()).sum();
                add_fragment(&mut table, row_count, false, now_ms);
                rewritten_row_count += u64::from(row_count);
            }
            assert!(table.fragments.len() < 64);
        }
        assert!(rewritten_row_count < 4 * commit_count * 4, "{rewritten_row_count}");
    }

    #[test]
    fn only_a_large_table_on_large_nodes_merges_fragments_of_tens_of_megabytes() {
        for (fragment_count, cache_gib, expected_count) in
            [(100, 1024, 0), (5000, 8, 0), (5000, 1024, 15)]
        {
            let mut table = create_table();
            (0..fragment_count).for_each(|_| add_fragment(&mut table, 16_384, false, 0));
            let mut planner =
                create_planner(&table, &RowRanges::new(&table), |_| false, |_| (), 0, false);
            let plan = planner.take_plan(PlanLimits {
                min_source_count: MIN_SOURCE_COUNT,
                max_source_count: MAX_SOURCE_COUNT,
                max_output_bytes: planner.compute_max_output_bytes(cache_gib << 30),
                max_row_count: MAX_OUTPUT_ROW_COUNT,
            });
            assert_eq!(plan.map_or(0, |plan| plan.sources.len()), expected_count);
        }
    }

    #[test]
    fn idle_table_releases_its_shared_files_and_deleted_rows() {
        let mut table = create_table();
        add_fragment(&mut table, 1000, false, 0);
        add_fragment(&mut table, 1, true, 0);
        delete_rows(&mut table, 0, 200);
        assert_eq!(plan_source_ids(&table, 0), [0; 0]);
        assert_eq!(plan_source_ids(&table, MAX_SHARED_FILE_AGE_MS), [1]);
        assert_eq!(plan_source_ids(&table, IDLE_TIME_MS), [1, 0]);
    }

    #[test]
    fn uniform_edits_do_not_make_all_fragments_due_at_once() {
        let mut table = create_table();
        (0..100).for_each(|_| add_fragment(&mut table, 4000, false, 0));
        let mut count_due_fragments = |deleted_percent: u32| {
            (0..100).for_each(|id| delete_rows(&mut table, id, 40 * deleted_percent));
            let limits = PlanLimits {
                min_source_count: 32,
                max_source_count: MAX_SOURCE_COUNT,
                max_output_bytes: 128 << 20,
                max_row_count: MAX_OUTPUT_ROW_COUNT,
            };
            let mut planner =
                create_planner(&table, &RowRanges::new(&table), |_| false, |_| (), 0, false);
            std::iter::from_fn(|| planner.take_plan(limits)).flat_map(|plan| plan.sources).count()
        };
        assert_eq!([0, 10, 50, 71].map(&mut count_due_fragments), [0, 0, 0, 100]);
        assert!((30..70).contains(&count_due_fragments(65)));
    }

    #[test]
    fn merge_respects_index_coverage() {
        let mut table = create_table();
        for row_count in [1, 2, 3, 2000] {
            add_fragment(&mut table, row_count, true, 0);
        }
        add_index(&mut table, &[0], false);
        add_index(&mut table, &[1, 3], true);
        assert_eq!(plan_source_ids(&table, MAX_SHARED_FILE_AGE_MS), [1, 2]);
    }
}
