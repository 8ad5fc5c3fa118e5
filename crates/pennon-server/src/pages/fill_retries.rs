//! Repeats the failed fills of a node that is no replica of their table.
//!
//! If every replica refuses a fill, no repair has a source. So the writer keeps the pages in its
//! cache, where they take no memory of requests, and sends them again.

use std::{sync::Arc, time::Duration};

use pennon_cache::{Admission, Extent, ExtentKey};
use pennon_core::NodeId;
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};

use super::PageStore;

/// The extents of further fills are not sent again.
const MAX_PENDING_EXTENT_COUNT: usize = 1 << 16;
/// The extents in flight, to all nodes.
const MAX_SEND_COUNT: usize = 4;
const RETRY_DELAY: Duration = Duration::from_millis(500);
const RETRY_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct FillRetries {
    pending_permits: Arc<Semaphore>,
    send_permits: Semaphore,
}

impl Default for FillRetries {
    fn default() -> Self {
        Self {
            pending_permits: Arc::new(Semaphore::new(MAX_PENDING_EXTENT_COUNT)),
            send_permits: Semaphore::new(MAX_SEND_COUNT),
        }
    }
}

impl PageStore {
    /// Returns once this node has cached `extents`. A background task sends them to `node_id`.
    pub(super) async fn retry_fill(
        self: &Arc<Self>,
        node_id: NodeId,
        extents: &[(ExtentKey, Extent)],
        admission: Admission,
    ) {
        let permits = self.fill_retries.pending_permits.clone();
        let Ok(permit) = permits.try_acquire_many_owned(extents.len() as u32) else { return };
        for (key, extent) in extents.iter().filter(|it| !self.cache.contains(it.0)) {
            self.cache.insert_with_priority(*key, extent.clone(), Admission::Unplaced).await;
        }
        let (page_store, keys) = (self.clone(), Vec::from_iter(extents.iter().map(|it| it.0)));
        let send_extents = async move {
            let _permit = permit;
            for key in keys {
                while !page_store.resend_extent(node_id, key, admission).await {
                    sleep(RETRY_DELAY).await;
                }
            }
        };
        self.runtime.background.spawn(async move {
            sleep(RETRY_DELAY).await;
            timeout(RETRY_TIMEOUT, send_extents).await.ok();
        });
    }

    /// Returns false if the attempt must be repeated.
    async fn resend_extent(&self, node_id: NodeId, key: ExtentKey, admission: Admission) -> bool {
        // A node that is down must not hold the permits.
        if !(self.cluster.is_reachable(node_id) && self.cluster.peers.is_responsive(node_id)) {
            return false;
        }
        let _permit = self.fill_retries.send_permits.acquire().await;
        // An eviction or a purge may have removed it.
        let Some(extent) = self.cache.get_extent(key).await else { return true };
        let _memory = self.runtime.memory.track(extent.get_data().len());
        self.send_message(node_id, &[(key, extent)], admission).await
    }
}
