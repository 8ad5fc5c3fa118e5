//! The primary's side of turns: one writer at a time for each table, in arrival order.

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
pub(super) struct TurnRequest {
    pub table_id: TableId,
    pub turn_id: u64,
    /// A retry goes before first attempts, because the client's retry timeout is running.
    pub is_retry: bool,
    pub wait_timeout: Duration,
    /// The turn ends after this long even if nobody releases it.
    pub max_duration: Duration,
}

#[derive(Default)]
struct TableQueue {
    /// Admits one first attempt at a time to the queue of `turn`.
    first_attempts: sync::Mutex<()>,
    turn: Arc<sync::Mutex<()>>,
}

#[derive(Default)]
pub(super) struct TurnQueues {
    queues: Mutex<HashMap<TableId, Weak<TableQueue>>>,
    /// Dropping a sender ends its turn.
    active_turns: Arc<Mutex<HashMap<u64, oneshot::Sender<()>>>>,
}

impl TurnQueues {
    /// Waits for the turn, then for `pause_commits`, whose guard is held until the turn ends.
    pub async fn acquire_turn<Guard: Send + 'static>(
        &self,
        request: TurnRequest,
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
            let _admission = match request.is_retry {
                true => None,
                false => Some(queue.first_attempts.lock().await),
            };
            (queue.turn.clone().lock_owned().await, pause_commits.await)
        };
        let (turn_guard, pause_guard) = timeout(request.wait_timeout, acquire_guards)
            .await
            .map_err(|_| error!(Overloaded, "no turn on table {table_id} became free in time"))?;
        let (sender, released) = oneshot::channel();
        let active_turns = self.active_turns.clone();
        active_turns.lock().insert(request.turn_id, sender);
        tokio::spawn(async move {
            let _ = timeout(request.max_duration, released).await;
            active_turns.lock().remove(&request.turn_id);
            // Paused commits resume before the next turn can pause them again.
            drop((pause_guard, turn_guard, queue));
        });
        Ok(())
    }

    pub fn release_turn(&self, turn_id: u64) {
        self.active_turns.lock().remove(&turn_id);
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

    fn build_request(turn_id: u64, is_retry: bool, max_duration_ms: u64) -> TurnRequest {
        TurnRequest {
            table_id: TableId(1),
            turn_id,
            is_retry,
            wait_timeout: Duration::from_secs(600),
            max_duration: Duration::from_millis(max_duration_ms),
        }
    }

    #[tokio::test]
    async fn turns_follow_arrival_order_with_retries_first() {
        let queues = &TurnQueues::default();
        let mut waiters: FuturesUnordered<_> = (0..5)
            .map(|turn_id| async move {
                let request = build_request(turn_id, turn_id == 4, 600_000);
                queues.acquire_turn(request, ready(())).await.unwrap();
                turn_id
            })
            .collect();
        let mut order = vec![waiters.next().await.unwrap()];
        assert!(futures::poll!(waiters.next()).is_pending());
        while order.len() < 5 {
            queues.release_turn(order[order.len() - 1]);
            order.push(waiters.next().await.unwrap());
        }
        assert_eq!(order, [0, 1, 4, 2, 3]);
    }

    #[tokio::test]
    async fn unreleased_turn_ends_and_drops_its_pause_guard() {
        let (queues, pause_guard) = (TurnQueues::default(), Arc::new(()));
        queues.acquire_turn(build_request(0, false, 10), ready(pause_guard.clone())).await.unwrap();
        queues.acquire_turn(build_request(1, false, 10), ready(())).await.unwrap();
        assert_eq!(Arc::strong_count(&pause_guard), 1);
    }
}
