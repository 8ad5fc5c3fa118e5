//! Bounds the reads of old versions that one node sends to the leader.

use tokio::sync::{Semaphore, SemaphorePermit};

/// The share of a node's requests that reads of old versions may take from commits.
const MAX_READ_COUNT: usize = 32;
/// The other reads of a table wait in its own queue, where they delay no other table's.
const MAX_TABLE_READ_COUNT: usize = 24;
const TABLE_QUEUE_COUNT: u64 = 256;

pub(crate) struct VersionReadLimit {
    node_permits: Semaphore,
    table_permits: Box<[Semaphore]>,
}

impl VersionReadLimit {
    pub fn new() -> Self {
        let table_permits = (0..TABLE_QUEUE_COUNT).map(|_| Semaphore::new(MAX_TABLE_READ_COUNT));
        Self {
            node_permits: Semaphore::new(MAX_READ_COUNT),
            table_permits: table_permits.collect(),
        }
    }

    /// `table_hash` is the table's id, or a hash of its key.
    pub async fn acquire_permits(&self, table_hash: u64) -> Option<[SemaphorePermit<'_>; 2]> {
        let table_permits = &self.table_permits[(table_hash % TABLE_QUEUE_COUNT) as usize];
        Some([table_permits.acquire().await.ok()?, self.node_permits.acquire().await.ok()?])
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn queued_reads_of_one_table_do_not_delay_those_of_another() {
        let limit = VersionReadLimit::new();
        let mut reads: Vec<_> = (0..1000).map(|_| Box::pin(limit.acquire_permits(7))).collect();
        let first_permits: Vec<_> =
            reads.iter_mut().filter_map(|read| read.now_or_never()).collect();
        let other_permits = (8..100).filter_map(|id| limit.acquire_permits(id).now_or_never());
        let other_permits: Vec<_> = other_permits.collect();
        assert_eq!((first_permits.len(), other_permits.len()), (24, 8));
    }
}
