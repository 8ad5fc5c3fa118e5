//! Building a purged table's indexes again. A merge of segments would keep their model, whose centroids
//! and codebooks derive from the deleted vectors.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use pennon_core::{IndexRequest, IndexSummary, Result, Version, ensure, error};
use pennon_lance::{build_rebuild_withdrawal_commit, summarize_indexes};
use tokio::time::{Instant, sleep};

use super::{
    Purger,
    nodes::{POLL_INTERVAL, retry_step},
};
use crate::{
    lance_commit::{IndexChange, change_index},
    tables::Table,
};

/// An indexer asks each node for work several times a second, unless all its workers are busy.
const INDEXER_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_INDEXER_SILENCE: Duration = Duration::from_secs(600);
const MAX_FAILURE_COUNT: u32 = 3;

impl Purger {
    /// Fails before anything is rewritten if the table has an index that nothing would build.
    pub(super) async fn check_indexer(&self, table: &Table) -> Result<()> {
        let indexes = summarize_indexes(&table.get_head())?;
        let Some(index) = indexes.iter().find(|it| !it.segments.is_empty()) else { return Ok(()) };
        let deadline = Instant::now() + INDEXER_TIMEOUT;
        while !self.committer.index_queue.has_indexer(INDEXER_TIMEOUT) {
            ensure!(
                Instant::now() < deadline,
                InvalidInput,
                "index {:?} must be built again, and no indexer is free: run `pennon indexer`, or drop the index",
                index.name
            );
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Returns a version whose indexes were all built from `start_version` or a later one.
    pub(super) async fn rebuild_indexes(
        &self,
        table: &Arc<Table>,
        start_version: Version,
    ) -> Result<Version> {
        let (queue, mut requested_names) = (&self.committer.index_queue, BTreeSet::new());
        loop {
            let head = self.read_head(table).await?;
            let mut is_finished = true;
            for index in queue.list_indexes(&head)?.iter().filter(|it| !it.segments.is_empty()) {
                let is_first_visit = requested_names.insert(index.name.clone());
                if index.request.is_some() {
                    if let Err(error) = self.check_progress(table, index).await {
                        self.withdraw_failing_rebuild(table, index).await?;
                        return Err(error);
                    }
                } else if is_first_visit
                    || index.segments.iter().any(|it| it.dataset_version < start_version)
                {
                    let request = IndexRequest {
                        is_rebuild: true,
                        ..IndexRequest::new(index.columns.concat(), &index.index_type)
                    };
                    let change = IndexChange {
                        table_id: table.get_id(),
                        name: index.name.clone(),
                        request: Some(request),
                        transaction_id: Some(self.cluster.catalog.new_transaction_id()),
                    };
                    retry_step(|| change_index(&self.committer, change.clone())).await?;
                } else {
                    continue;
                }
                is_finished = false;
            }
            if is_finished {
                return Ok(head.version);
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// An index gets no new rows while it has a request.
    async fn withdraw_failing_rebuild(&self, table: &Table, index: &IndexSummary) -> Result<()> {
        if index.failure_count < MAX_FAILURE_COUNT {
            return Ok(());
        }
        let build_intent = |id| build_rebuild_withdrawal_commit(&table.get_head(), id, &index.name);
        retry_step(|| self.committer.commit_on_head(table, build_intent)).await.map(drop)
    }

    async fn check_progress(&self, table: &Table, index: &IndexSummary) -> Result<()> {
        if let Some(cause) =
            index.error.as_ref().filter(|_| index.failure_count >= MAX_FAILURE_COUNT)
        {
            return Err(error!(
                InvalidInput,
                "index {:?} cannot be built again; drop it, and repeat the purge: {cause}",
                index.name
            ));
        }
        ensure!(
            self.committer.index_queue.has_indexer(MAX_INDEXER_SILENCE),
            InvalidInput,
            "no indexer has built index {:?} again within {MAX_INDEXER_SILENCE:?}",
            index.name
        );
        // A lease suspends the indexer.
        retry_step(|| self.cluster.catalog.check_purge(table.get_id())).await
    }
}
