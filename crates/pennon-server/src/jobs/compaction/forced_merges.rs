//! Merges until the head has none of a set of files, whatever the planner would do.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream};
use pennon_core::{FileId, FragmentId, FragmentState, Result, TableState, ensure, error};

use super::{
    Compactor,
    planner::{CompactionPlan, find_merging_shard},
    rewrite::merge_fragments,
};
use crate::{runtime::UploadingTask, tables::Table};

/// Fragments share an output up to these limits. A larger one is rewritten alone.
const MAX_SOURCE_COUNT: usize = 128;
const MAX_SOURCE_BYTES: u64 = 8 << 20;
const MAX_SOURCE_ROW_COUNT: u64 = 1 << 20;
const MERGE_CONCURRENCY: usize = 2;
/// The passes in a row that may rewrite nothing, as they do when other merges win.
const MAX_FAILED_PASS_COUNT: u32 = 8;
const RETRY_DELAY: Duration = Duration::from_millis(200);

pub async fn rewrite_files(
    compactor: &Arc<Compactor>,
    table: &Arc<Table>,
    file_ids: &BTreeSet<FileId>,
) -> Result<()> {
    let has_file =
        |it: &&FragmentState| it.fragment.files.iter().any(|it| file_ids.contains(&it.id));
    let (mut max_source_count, mut failed_pass_count) = (MAX_SOURCE_COUNT, 0);
    let (mut previous_count, mut last_error) = (usize::MAX, None);
    loop {
        compactor.cluster.catalog.pass_read_barrier().await?;
        table.check_open()?;
        let state = table.get_head();
        let sources = Vec::from_iter(state.fragments.values().filter(has_file));
        let Some(first_source) = sources.first() else { return Ok(()) };
        ensure!(
            state.definition.has_stable_row_ids
                && !table.get_schema(&state.definition)?.summary.has_legacy_format,
            Unsupported,
            "only a table with stable row ids and Lance's file format 2.0 or later can be rewritten; copy its live rows into a new table"
        );
        if std::mem::replace(&mut previous_count, sources.len()) > sources.len() {
            failed_pass_count = 0;
        } else if failed_pass_count < MAX_FAILED_PASS_COUNT {
            tokio::time::sleep(RETRY_DELAY * (1 << failed_pass_count.min(4))).await;
            failed_pass_count += 1;
        } else {
            let id = first_source.fragment.id;
            return Err(last_error.unwrap_or_else(|| {
                error!(
                    LimitExceeded,
                    "fragment {id} cannot be rewritten as one file; `pennon status` may show why"
                )
            }));
        }
        let groups = group_sources(compactor, table, &state, sources, max_source_count)?;
        let merges =
            groups.into_iter().map(|ids| merge_sources(compactor.clone(), table.clone(), ids));
        let mut results = stream::iter(Vec::from_iter(merges)).buffer_unordered(MERGE_CONCURRENCY);
        while let Some(result) = results.next().await {
            match result {
                Ok(true) => {}
                Ok(false) => max_source_count = 1,
                Err(error) => last_error = Some(error),
            }
        }
    }
}

/// The sources of a merge have the same indexes of row ids, shard and omitted fields.
fn group_sources(
    compactor: &Compactor,
    table: &Table,
    state: &TableState,
    sources: Vec<&FragmentState>,
    max_source_count: usize,
) -> Result<Vec<Vec<FragmentId>>> {
    let schemas = table.get_schema(&state.definition)?;
    let placement = compactor.cluster.find_shard_map(state.table_id).unwrap_or_default();
    let (mut groups, mut open_groups) = (Vec::new(), BTreeMap::<_, (Vec<_>, u64, u64)>::new());
    for FragmentState { fragment, .. } in sources {
        let indexes = state.indices.iter().filter(|index| {
            !index.stores_row_addresses
                && index.fragment_ids.as_ref().is_some_and(|ids| ids.contains(fragment.id.0))
        });
        let key = (
            Vec::from_iter(indexes.map(|index| index.uuid)),
            find_merging_shard(&placement, fragment),
            schemas.lance.list_omitted_field_ids(fragment),
        );
        let (size_bytes, row_count) =
            (fragment.get_size_bytes(), u64::from(fragment.physical_row_count));
        let group = open_groups.entry(key).or_default();
        let is_full = group.0.len() >= max_source_count
            || group.1 + size_bytes > MAX_SOURCE_BYTES
            || group.2 + row_count > MAX_SOURCE_ROW_COUNT;
        if is_full && !group.0.is_empty() {
            groups.push(std::mem::take(group).0);
        }
        group.0.push(fragment.id);
        (group.1, group.2) = (group.1 + size_bytes, group.2 + row_count);
    }
    // The small ones come first, since continuous compaction is about to take them.
    Ok(open_groups.into_values().map(|group| group.0).chain(groups).collect())
}

/// Merges those of the fragments that the head still has. Returns false if some could not be merged.
async fn merge_sources(
    compactor: Arc<Compactor>,
    table: Arc<Table>,
    ids: Vec<FragmentId>,
) -> Result<bool> {
    let runtime = compactor.runtime.clone();
    let merge = async move {
        let _guard =
            compactor.runtime.uploading_tasks.start_task((table.get_id(), UploadingTask::Job));
        let state = table.get_head();
        let sources = Vec::from_iter(ids.iter().filter_map(|id| state.fragments.get(id).cloned()));
        if sources.is_empty() {
            return Ok(true);
        }
        let estimated_bytes = sources.iter().map(|it| it.fragment.get_size_bytes()).sum();
        let plan = CompactionPlan { sources, estimated_bytes, reclaims_space: true };
        Ok(merge_fragments(&compactor, &table, &state, plan).await?.is_empty())
    };
    runtime.background.run_until_dropped(merge).await
}
