//! Exclusive use of one of several connections.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

/// Lends each index below a count to one holder at a time, least recently used first.
pub struct IndexPool {
    /// One permit for each idle index.
    permits: Semaphore,
    idle_indexes: Mutex<VecDeque<usize>>,
}

pub struct IndexGuard {
    pub index: usize,
    pool: Arc<IndexPool>,
}

impl IndexPool {
    pub fn new(count: usize) -> Arc<Self> {
        let idle_indexes = Mutex::new((0..count).collect());
        Arc::new(Self { permits: Semaphore::new(count), idle_indexes })
    }

    pub async fn acquire_index(self: &Arc<Self>) -> IndexGuard {
        self.lend_index(self.permits.acquire().await.expect("the semaphore is never closed"))
    }

    pub fn try_acquire_index(self: &Arc<Self>) -> Option<IndexGuard> {
        self.permits.try_acquire().ok().map(|permit| self.lend_index(permit))
    }

    fn lend_index(self: &Arc<Self>, permit: SemaphorePermit) -> IndexGuard {
        permit.forget();
        let index = self.idle_indexes.lock().pop_front().expect("each permit has an idle index");
        IndexGuard { index, pool: self.clone() }
    }
}

impl Drop for IndexGuard {
    fn drop(&mut self) {
        self.pool.idle_indexes.lock().push_back(self.index);
        self.pool.permits.add_permits(1);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn index_has_one_holder_at_a_time() {
        let pool = IndexPool::new(2);
        let (first, second) = (pool.acquire_index().await, pool.acquire_index().await);
        assert_eq!((first.index, second.index), (0, 1));
        assert!(pool.acquire_index().now_or_never().is_none());
        drop(second);
        assert_eq!(pool.acquire_index().await.index, 1);
    }
}
