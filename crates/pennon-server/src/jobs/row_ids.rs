//! Gives stable row ids to a table that did not get them at its creation or registration, once it has
//! enough fragments to compact: one of an earlier release or an old Lance client, or with a deferred remap.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use pennon_core::{Result, TransactionId};
use pennon_lance::build_row_id_commit;

use crate::{
    cluster::ClusterView,
    lance_commit::LanceCommitter,
    runtime::NodeRuntime,
    tables::{Table, TableRegistry},
};

const JOB_NAME: &str = "row ids";
const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// A table with fewer is not worth a version that its writers do not expect.
const MIN_FRAGMENT_COUNT: usize = 32;
const CONCURRENCY: usize = 8;

pub struct RowIdAssigner {
    pub cluster: Arc<ClusterView>,
    pub runtime: Arc<NodeRuntime>,
    pub tables: Arc<TableRegistry>,
    pub committer: Arc<LanceCommitter>,
}

impl RowIdAssigner {
    /// Runs until it is dropped.
    pub async fn run(self: Arc<Self>) {
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            let mut tables = self.tables.list_open_tables();
            tables.retain(|table| self.is_due(table));
            let assigner = &self;
            let run_job = |table: Arc<Table>| async move {
                let job = assign_row_ids(&assigner.cluster, &assigner.committer, &table);
                let _ =
                    assigner.runtime.failures.run_table_job(JOB_NAME, table.get_id(), job).await;
            };
            stream::iter(tables).for_each_concurrent(CONCURRENCY, run_job).await;
        }
    }

    fn is_due(&self, table: &Table) -> bool {
        let table_id = table.get_id();
        !table.get_head_definition().has_stable_row_ids
            && table.get_head().fragments.len() >= MIN_FRAGMENT_COUNT
            && self.cluster.find_primary(table_id) == self.cluster.info.id
            && self.cluster.catalog.read_metadata(|metadata| {
                metadata.tables.get(&table_id).is_some_and(|info| !info.is_compaction_paused)
            })
    }
}

/// Does nothing if the table has them, or must not get them.
pub async fn assign_row_ids(
    cluster: &ClusterView,
    committer: &LanceCommitter,
    table: &Table,
) -> Result<()> {
    let is_tracked = cluster.catalog.read_metadata(|metadata| {
        metadata.tables.get(&table.get_id()).map(|info| info.tracks_row_id_reuse)
    });
    let Some(tracks_row_id_reuse) = is_tracked else { return Ok(()) };
    let build_intent = |transaction_id| {
        build_row_id_commit(&table.get_head(), tracks_row_id_reuse, transaction_id)
    };
    // The commit pauses the table's writers, which a table that keeps its addresses must not notice.
    if build_intent(TransactionId::default())?.is_some() {
        committer.commit_on_head(table, build_intent).await?;
    }
    Ok(())
}
