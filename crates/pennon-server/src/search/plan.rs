//! Decides which index segment stands for each fragment of the pinned version.
//!
//! A segment has the current vector of a live row only if it covers the row's fragment: an upsert
//! keeps the row id, and moves the row to a new fragment. Coverage of an unchanged fragment stays true
//! in other versions that revive none of its rows. So while the node loads a new segment, the segments
//! that it replaces stand in for it, and no search waits for the store.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Arc,
};

use pennon_core::{FragmentId, FragmentState, Index, Result, TableState, ensure};
use pennon_lance::{VectorSegment, list_requested_metrics, list_vector_segments};
use pennon_search::{Metric, VectorColumn};

use super::{
    cache::Cached,
    pinned_table::PinnedTable,
    segment::{Segment, build_unknown_metric_error},
};

/// A search waits for a segment instead of reading more bytes of its rows' vectors than this.
const MAX_SUBSTITUTED_BYTES: u64 = 32 << 20;

pub struct Plan<'a> {
    /// Each has partitions, and the metric of the search.
    pub segments: Vec<Cached<Segment>>,
    /// For each segment, the fragments that it stands for, sorted.
    covered_fragment_ids: Vec<Vec<FragmentId>>,
    pub uncovered_fragments: Vec<&'a FragmentState>,
}

fn covers_fragment(index: &Index, state: &FragmentState) -> bool {
    index.fragment_ids.as_ref().is_some_and(|ids| ids.contains(state.fragment.id.0))
}

/// A segment of `previous` may lack its deleted rows, which are live in an older version or after a rollback.
fn keeps_deletions(previous: &FragmentState, state: &FragmentState) -> bool {
    previous.deletions.as_ref().is_none_or(|previous| {
        state.deletions.as_ref().is_some_and(|it| previous.offsets.is_subset(&it.offsets))
    })
}

/// That of the column's indexes. A requested index counts in place of the one that it will replace.
pub async fn find_default_metric(
    table: &PinnedTable,
    column: VectorColumn,
    segments: &[VectorSegment<'_>],
) -> Result<Metric> {
    let column_name = table.source.schemas.codec.get_schema().field(column.index).name();
    let mut requests = list_requested_metrics(&table.state, column_name, column.dimension)?;
    // A build may fail for good, so an additional index counts only once it is built.
    requests.retain(|(name, _)| {
        segments.is_empty() || segments.iter().any(|segment| segment.index.name == *name)
    });
    let mut metrics = BTreeMap::<&str, Metric>::new();
    for (index_name, metric_name) in &requests {
        metrics.insert(index_name, metric_name.parse()?);
    }
    for VectorSegment { index, metric, .. } in segments {
        if let Entry::Vacant(entry) = metrics.entry(&index.name) {
            entry.insert(match metric {
                Some(name) => name.parse()?,
                None => (table.open_segment(index, column).await?.metric)
                    .ok_or_else(|| build_unknown_metric_error(index))?,
            });
        }
    }
    let metric = metrics.values().next().copied().unwrap_or_default();
    ensure!(
        metrics.values().all(|other| *other == metric),
        InvalidInput,
        "the indexes of column {column_name:?} have different metrics, {metrics:?}; set metric"
    );
    Ok(metric)
}

impl<'a> Plan<'a> {
    pub fn new_exact(state: &'a TableState) -> Self {
        let uncovered_fragments = state.fragments.values().collect();
        Self { segments: Vec::new(), covered_fragment_ids: Vec::new(), uncovered_fragments }
    }

    pub async fn new(
        table: &'a Arc<PinnedTable>,
        column: VectorColumn,
        metric: Metric,
        segments: &[VectorSegment<'_>],
    ) -> Result<Self> {
        let mut plan = Self::new_exact(&table.state);
        let mut loading = Vec::new();
        let may_be_usable = |segment: &&VectorSegment| {
            segment.may_be_scannable && segment.metric.is_none_or(|name| name.parse() == Ok(metric))
        };
        for VectorSegment { index, .. } in segments.iter().filter(may_be_usable) {
            match table.find_loaded_segment(index) {
                Some(segment) => {
                    plan.add_segment(&segment, metric, |it| covers_fragment(index, it))
                }
                None => {
                    table.start_segment_load(index, column);
                    loading.push(*index);
                }
            }
        }
        if loading.is_empty() {
            if !plan.segments.is_empty() {
                table.recent_versions.record_loaded_state(column, &table.state);
            }
            return Ok(plan);
        }
        if let Some(previous) = table.recent_versions.find_loaded_state(column)
            && previous.definition.schema_hash == table.state.definition.schema_hash
        {
            let is_unchanged = |state: &FragmentState| {
                previous
                    .fragments
                    .get(&state.fragment.id)
                    .is_some_and(|it| it.fragment == state.fragment && keeps_deletions(it, state))
            };
            let segments =
                list_vector_segments(&previous, &table.source.schemas.lance, column.index)?;
            for VectorSegment { index, .. } in segments.iter().filter(may_be_usable) {
                if let Some(segment) = table.find_loaded_segment(index) {
                    plan.add_segment(&segment, metric, |it| {
                        covers_fragment(index, it) && is_unchanged(it)
                    });
                }
            }
        }
        let substituted_fragments = (plan.uncovered_fragments.iter())
            .filter(|state| loading.iter().any(|index| covers_fragment(index, state)));
        let row_count: u64 =
            substituted_fragments.map(|state| u64::from(state.get_live_row_count())).sum();
        if row_count * column.get_vector_bytes() as u64 > MAX_SUBSTITUTED_BYTES {
            for index in loading {
                let segment = table.open_segment(index, column).await?;
                plan.add_segment(&segment, metric, |state| covers_fragment(index, state));
            }
        }
        Ok(plan)
    }

    pub fn is_covered_by(&self, fragment_id: FragmentId, segment_position: usize) -> bool {
        self.covered_fragment_ids[segment_position].binary_search(&fragment_id).is_ok()
    }

    fn add_segment(
        &mut self,
        segment: &Cached<Segment>,
        metric: Metric,
        is_covered: impl Fn(&FragmentState) -> bool,
    ) {
        if segment.metric != Some(metric) || segment.partitions.is_none() {
            return;
        }
        let covered_fragments = self.uncovered_fragments.extract_if(.., |state| is_covered(state));
        let mut fragment_ids = Vec::from_iter(covered_fragments.map(|state| state.fragment.id));
        match self.segments.iter().position(|other| std::ptr::eq(&**other, &**segment)) {
            Some(position) => {
                self.covered_fragment_ids[position].append(&mut fragment_ids);
                self.covered_fragment_ids[position].sort_unstable();
            }
            None if fragment_ids.is_empty() => {}
            None => {
                self.segments.push(segment.clone());
                self.covered_fragment_ids.push(fragment_ids);
            }
        }
    }
}
