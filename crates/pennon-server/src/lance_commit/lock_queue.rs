//! The primary's side of commit locks: one writer at a time for each table, in arrival order.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use pennon_core::{Result, TableId, ensure, error};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{self, oneshot},
    time::timeout,
};

const MAX_WAITER_COUNT: usize = 10_000;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct LockRequest {
    pub table_id: TableId,
    pub lock_id: u64,
    /// A retry goes before first attempts, because the client's retry timeout is running.
    pub is_retry: bool,
    #[serde(with = "pennon_core::encoding::packed")]
    pub wait_timeout: Duration,
    /// The commit lock ends after this long even if nobody releases it.
    #[serde(with = "pennon_core::encoding::packed")]
    pub max_duration: Duration,
}

#[derive(Default)]
struct TableQueue {
    /// Admits one first attempt at a time to the queue of `lock`.
    first_attempts: sync::Mutex<()>,
    lock: Arc<sync::Mutex<()>>,
}

#[derive(Default)]
pub(super) struct LockQueues {
    queues: Mutex<HashMap<TableId, Weak<TableQueue>>>,
    /// Dropping a sender ends its commit lock.
    active_locks: Arc<Mutex<HashMap<u64, oneshot::Sender<()>>>>,
}

impl LockQueues {
    /// Waits for the commit lock, then for `pause_commits`, whose guard is held until the commit lock ends.
    pub async fn acquire_lock<Guard: Send + 'static>(
        &self,
        request: LockRequest,
        pause_commits: impl Future<Output = Guard>,
    ) -> Result<()> {
        let table_id = request.table_id;
        let queue = self.get_queue(table_id);
        ensure!(
            Arc::strong_count(&queue) <= MAX_WAITER_COUNT,
            Overloaded,
            "{MAX_WAITER_COUNT} writers are already waiting for table {table_id}"
        );
        let acquire_guards = async {
            let _first_attempt_guard = match request.is_retry {
                true => None,
                false => Some(queue.first_attempts.lock().await),
            };
            (queue.lock.clone().lock_owned().await, pause_commits.await)
        };
        let (lock_guard, pause_guard) =
            timeout(request.wait_timeout, acquire_guards).await.map_err(|_| {
                error!(Overloaded, "no commit lock on table {table_id} became free in time")
            })?;
        let (sender, released) = oneshot::channel();
        let active_locks = self.active_locks.clone();
        active_locks.lock().insert(request.lock_id, sender);
        tokio::spawn(async move {
            let _ = timeout(request.max_duration, released).await;
            active_locks.lock().remove(&request.lock_id);
            // Paused commits resume before the next commit lock can pause them again.
            drop((pause_guard, lock_guard, queue));
        });
        Ok(())
    }

    pub fn release_lock(&self, lock_id: u64) {
        self.active_locks.lock().remove(&lock_id);
    }

    fn get_queue(&self, table_id: TableId) -> Arc<TableQueue> {
        let mut queues = self.queues.lock();
        queues.get(&table_id).and_then(Weak::upgrade).unwrap_or_else(|| {
            queues.retain(|_, queue| queue.strong_count() > 0);
            let queue = Arc::default();
            queues.insert(table_id, Arc::downgrade(&queue));
            queue
        })
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use futures::{StreamExt, stream::FuturesUnordered};

    use super::*;

    fn build_request(lock_id: u64, is_retry: bool, max_duration_ms: u64) -> LockRequest {
        LockRequest {
            table_id: TableId(1),
            lock_id,
            is_retry,
            wait_timeout: Duration::from_secs(600),
            max_duration: Duration::from_millis(max_duration_ms),
        }
    }

    #[tokio::test]
    async fn locks_follow_arrival_order_with_retries_first() {
        let queues = &LockQueues::default();
        let mut waiters: FuturesUnordered<_> = (0..5)
            .map(|lock_id| async move {
                let request = build_request(lock_id, lock_id == 4, 600_000);
                queues.acquire_lock(request, ready(())).await.unwrap();
                lock_id
            })
            .collect();
        let mut order = vec![waiters.next().await.unwrap()];
        assert!(futures::poll!(waiters.next()).is_pending());
        while order.len() < 5 {
            queues.release_lock(order[order.len() - 1]);
            order.push(waiters.next().await.unwrap());
        }
        assert_eq!(order, [0, 1, 4, 2, 3]);
    }

    #[tokio::test]
    async fn unreleased_lock_ends_and_drops_its_pause_guard() {
        let (queues, pause_guard) = (LockQueues::default(), Arc::new(()));
        queues.acquire_lock(build_request(0, false, 10), ready(pause_guard.clone())).await.unwrap();
        queues.acquire_lock(build_request(1, false, 10), ready(())).await.unwrap();
        assert_eq!(Arc::strong_count(&pause_guard), 1);
    }
}
