//! The rows that match a filter, for a delete. The table may be of any size, and change meanwhile.
//!
//! The filter is evaluated on a few fragments at a time. A fragment's result holds for every version
//! that has the same fragment, so only the last step depends on the version of the answer.

use std::{sync::Arc, time::Duration};

use foldhash::HashMap;
use pennon_core::{FragmentId, FragmentState, Result, RowId, RowTtl, TableState, Version};
use pennon_proto::service::VersionSelector;
use pennon_search::Filter;
use roaring::RoaringBitmap;
use tokio::time::{Instant, sleep};

use super::{Searcher, pinned_table::PinnedTable, selection::Selection};
use crate::tables::Table;

/// One step takes the thread of a search, and must end within a search's timeout.
const TARGET_STEP_BYTES: u64 = 256 << 20;
/// A row takes the time of this many bytes, however well it is compressed.
const MIN_ROW_BYTES: u64 = 128;
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// A step that is refused or times out is repeated for this long. It keeps the blocks that it has read.
const RETRY_TIMEOUT: Duration = Duration::from_secs(120);

/// It is bound to the schema of each version at which it is evaluated.
pub enum Condition {
    Sql(String),
    Expiry { ttl: RowTtl, now_s: u64 },
}

pub struct MatchingRows {
    condition: Arc<Condition>,
    schema_hash: u64,
    /// The matching offsets of the rows that were live in each evaluated state.
    fragments: HashMap<FragmentId, (FragmentState, RoaringBitmap)>,
}

impl MatchingRows {
    pub fn new(condition: Condition) -> Self {
        Self { condition: condition.into(), schema_hash: 0, fragments: HashMap::default() }
    }

    /// Up to `max_row_count` of the rows that match at the returned version, in no order. That is
    /// `pinned_version`, or else a version that the node's head has had during the call.
    pub async fn list_row_ids(
        &mut self,
        searcher: &Arc<Searcher>,
        table: &Arc<Table>,
        pinned_version: Option<Version>,
        max_row_count: usize,
    ) -> Result<(Version, Vec<RowId>)> {
        loop {
            let version = pinned_version.unwrap_or_else(|| table.get_version());
            let state = searcher.tables.get_base_state(table, version).await?;
            self.forget_changed_fragments(&state);
            let (step, is_complete) = self.plan_step(&state);
            for (fragment, offsets) in self.evaluate_step(searcher, table, &state, step).await? {
                self.fragments.insert(fragment.fragment.id, (fragment, offsets));
            }
            let match_count: u64 = self.fragments.values().map(|it| it.1.len()).sum();
            if is_complete || match_count >= max_row_count as u64 {
                let row_ids = self.fragments.values().flat_map(|(state, offsets)| {
                    offsets.iter().filter_map(|offset| state.fragment.row_ids.get_row_id(offset))
                });
                return Ok((version, row_ids.take(max_row_count).collect()));
            }
        }
    }

    /// The next fragments to evaluate, and whether they are the last.
    fn plan_step(&self, state: &TableState) -> (Vec<FragmentState>, bool) {
        let (mut step, mut size_bytes) = (Vec::new(), 0);
        let mut pending = (state.fragments.values())
            .filter(|it| !self.fragments.contains_key(&it.fragment.id))
            .peekable();
        while let Some(fragment) = pending.next_if(|_| size_bytes < TARGET_STEP_BYTES) {
            let min_bytes = MIN_ROW_BYTES * u64::from(fragment.fragment.physical_row_count);
            size_bytes += fragment.fragment.get_size_bytes().max(min_bytes);
            step.push(fragment.clone());
        }
        (step, pending.peek().is_none())
    }

    /// Afterwards each result is that of `state`.
    fn forget_changed_fragments(&mut self, state: &TableState) {
        let schema_hash = state.definition.schema_hash;
        let has_same_schema = std::mem::replace(&mut self.schema_hash, schema_hash) == schema_hash;
        self.fragments.retain(|id, (old, offsets)| {
            let Some(new) = state.fragments.get(id) else { return false };
            let deleted_offsets = new.deletions.as_ref().map(|deletions| &deletions.offsets);
            deleted_offsets.inspect(|deleted_offsets| *offsets -= *deleted_offsets);
            // A rollback brings deleted rows back.
            let keeps_deletions = (old.deletions.as_ref())
                .is_none_or(|old| deleted_offsets.is_some_and(|new| old.offsets.is_subset(new)));
            let is_valid = has_same_schema && keeps_deletions && old.fragment == new.fragment;
            *old = new.clone();
            is_valid
        });
    }

    /// It also checks the condition if `step` is empty.
    async fn evaluate_step(
        &self,
        searcher: &Arc<Searcher>,
        table: &Table,
        state: &TableState,
        step: Vec<FragmentState>,
    ) -> Result<Vec<(FragmentState, RoaringBitmap)>> {
        let deadline = Instant::now() + RETRY_TIMEOUT;
        loop {
            let version = VersionSelector::Pinned(table.get_version());
            let fragments = step.iter().map(|it| (it.fragment.id, it.clone())).collect();
            let step_state = TableState { fragments, ..state.clone() };
            let (condition, step) = (self.condition.clone(), step.clone());
            let evaluate = |table: Arc<PinnedTable>| async move {
                let table = table.open_base_state(step_state)?;
                let schema = table.source.schemas.codec.get_schema();
                let filter = match &*condition {
                    Condition::Sql(text) => Filter::parse(text, schema)?,
                    Condition::Expiry { ttl, now_s } => {
                        Filter::select_expired_rows(ttl, *now_s, schema)?
                    }
                };
                let selection = Selection::new(&table, Some(&filter)).await?;
                let add_offsets =
                    |state: &FragmentState| (state.clone(), selection.list_offsets(state));
                Ok(step.iter().map(add_offsets).collect())
            };
            match searcher.run_on_table(state.table_id, version, evaluate).await {
                Err(error) if error.kind.is_transient() && Instant::now() < deadline => {
                    sleep(RETRY_DELAY).await
                }
                result => return result,
            }
        }
    }
}
