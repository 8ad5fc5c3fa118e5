//! Ends a cold merge whose reads the store does not answer, once another table waits for its memory.

use std::{pin::pin, sync::Arc, time::Duration};

use parking_lot::Mutex;
use pennon_core::{Result, TableId, ensure};
use tokio::time::{sleep, timeout};

const MIN_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_TIMEOUT: Duration = Duration::from_secs(128);
const CHECK_INTERVAL: Duration = Duration::from_millis(200);

/// The first tables in the queue of cold merges. One of two is not the table that asks.
pub type WaitingTables = Arc<Mutex<[Option<TableId>; 2]>>;

/// How long one round of a table's reads may delay other tables. It doubles whenever it expires, so
/// that a merge whose reads are only slow finishes in the end.
#[derive(Clone)]
pub struct StallTimeout(Arc<Mutex<Duration>>);

impl Default for StallTimeout {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(MIN_TIMEOUT)))
    }
}

pub struct StallPolicy {
    pub table_id: TableId,
    pub timeout: StallTimeout,
    pub waiting_tables: WaitingTables,
}

tokio::task_local! {
    static POLICY: StallPolicy;
}

impl StallPolicy {
    /// Applies the policy to each [`run_reads`] of `merge`.
    pub async fn run_merge<T>(self, merge: impl Future<Output = Result<T>>) -> Result<T> {
        let StallTimeout(stall_timeout) = self.timeout.clone();
        POLICY.scope(self, merge).await.inspect(|_| {
            let mut stall_timeout = stall_timeout.lock();
            *stall_timeout = MIN_TIMEOUT.max(*stall_timeout * 7 / 8);
        })
    }

    fn check_waiting_tables(&self) -> Result<()> {
        let waiting_ids = *self.waiting_tables.lock();
        let is_delaying = waiting_ids.into_iter().flatten().any(|id| id != self.table_id);
        let mut stall_timeout = self.timeout.0.lock();
        let expired_timeout = *stall_timeout;
        if is_delaying {
            *stall_timeout = MAX_TIMEOUT.min(2 * expired_timeout);
        }
        ensure!(
            !is_delaying,
            Unavailable,
            "the reads of a merge took over {expired_timeout:?} while another table's merge waited"
        );
        Ok(())
    }
}

/// Runs one round of a merge's reads from the store.
pub async fn run_reads<T>(reads: impl Future<Output = Result<T>>) -> Result<T> {
    let Ok(stall_timeout) = POLICY.try_with(|policy| *policy.timeout.0.lock()) else {
        return reads.await;
    };
    let mut reads = pin!(reads);
    if let Ok(result) = timeout(stall_timeout, &mut reads).await {
        return result;
    }
    loop {
        POLICY.with(StallPolicy::check_waiting_tables)?;
        tokio::select! {
            result = &mut reads => return result,
            () = sleep(CHECK_INTERVAL) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn slow_reads_yield_only_to_another_table_and_only_until_the_timeout_covers_them() {
        let timeout = StallTimeout::default();
        let merge_table = async |waiting_ids| {
            let waiting_tables = Arc::new(Mutex::new(waiting_ids));
            let policy =
                StallPolicy { table_id: TableId(1), timeout: timeout.clone(), waiting_tables };
            policy.run_merge(run_reads(sleep(Duration::from_secs(7)).map(Ok))).await.is_ok()
        };
        assert!(merge_table([Some(TableId(1)), None]).await);
        for is_finished in [false, false, true] {
            assert_eq!(merge_table([1, 2].map(|id| Some(TableId(id)))).await, is_finished);
        }
    }
}
