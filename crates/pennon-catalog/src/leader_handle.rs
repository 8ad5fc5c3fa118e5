//! What the leader's background jobs may do: read the context, log records and confirm leadership.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use pennon_core::Result;
use pennon_proto::catalog::SharedRounds;
use tokio::time::Instant;

use crate::{
    archive::MetadataHashes,
    context::Context,
    sequencer::Sequencer,
    state::{Record, RecoveryStep},
};

const MAX_CONCURRENT_TASK_COUNT: usize = 32;

pub(crate) struct LeaderHandle {
    pub context: Arc<Context>,
    pub sequencer: Sequencer,
    read_rounds: SharedRounds<u64>,
    /// When cleanup may send its next delete request.
    pub next_deletion_at: tokio::sync::Mutex<Instant>,
    /// Of the last archive object that this leader has built.
    pub metadata_hashes: parking_lot::Mutex<Option<MetadataHashes>>,
}

impl LeaderHandle {
    pub fn new(context: Arc<Context>, sequencer: Sequencer) -> Self {
        let next_deletion_at = Instant::now().into();
        let (read_rounds, metadata_hashes) = Default::default();
        Self { context, sequencer, next_deletion_at, read_rounds, metadata_hashes }
    }

    /// Confirms with a quorum that this node leads, and returns an applied index that covers
    /// everything committed before the call.
    pub async fn confirm_leadership(&self) -> Result<u64> {
        self.read_rounds.join_next_round(None).await
    }

    pub async fn submit_recovery_step(&self, step: RecoveryStep) -> Result<()> {
        self.sequencer.submit_record(Record::Recovery(step)).await.map(drop)
    }

    /// Serves [`Self::confirm_leadership`].
    pub async fn run_read_rounds(self: Arc<Self>) {
        let round_counter = metrics::counter!("pennon_catalog_read_index_rounds_total");
        let start_round = || {
            round_counter.increment(1);
            self.context.raft.read_index()
        };
        self.read_rounds.run(start_round, tokio::time::sleep_until).await;
    }
}

/// Runs a bounded number of `tasks` at a time, and returns their results in order.
pub(crate) async fn run_concurrently<T>(
    tasks: Vec<impl Future<Output = Result<T>>>,
) -> Result<Vec<T>> {
    stream::iter(tasks).buffered(MAX_CONCURRENT_TASK_COUNT).try_collect().await
}

/// As [`run_concurrently`], but a failure stops no other task. Returns the first error.
pub(crate) async fn run_all(tasks: Vec<impl Future<Output = Result<()>>>) -> Result<()> {
    let results = stream::iter(tasks).buffer_unordered(MAX_CONCURRENT_TASK_COUNT);
    results.fold(Ok(()), |outcome, result| std::future::ready(outcome.and(result))).await
}
