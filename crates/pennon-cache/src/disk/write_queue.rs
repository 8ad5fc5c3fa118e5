//! Bounds the extents that wait for the writer.
//!
//! The writer takes them in order, so a kind of insert that has its own part of the queue gets that
//! share of the disk, however many inserts of other kinds wait.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::format::PAGE_BYTES;
use crate::Extent;

/// One permit for each page.
struct Lane {
    permits: Arc<Semaphore>,
    page_count: u32,
}

impl Lane {
    fn new(size_bytes: u64) -> Self {
        let page_count = (size_bytes.clamp(1 << 20, 128 << 20) / PAGE_BYTES as u64) as u32;
        Self { permits: Arc::new(Semaphore::new(page_count as usize)), page_count }
    }

    /// An extent that is larger than the lane takes all of it.
    fn count_permits(&self, extent: &Extent) -> u32 {
        let size_bytes = extent.get_data().len() + size_of_val(extent.get_offsets());
        (size_bytes.div_ceil(PAGE_BYTES) as u32).min(self.page_count)
    }
}

#[derive(Clone, Copy)]
pub(crate) enum WritePriority {
    Foreground,
    Background,
    /// A refill or a repair. No miss waits for room behind them.
    Copy,
}

pub(super) struct WriteQueue {
    /// For each [`WritePriority`], and last for inserts that cannot wait.
    lanes: [Lane; 4],
}

impl WriteQueue {
    pub fn new(memory_bytes: u64) -> Self {
        Self { lanes: [48, 96, 96, 96].map(|divisor| Lane::new(memory_bytes / divisor)) }
    }

    pub fn get_max_bytes(&self) -> usize {
        self.lanes.iter().map(|lane| lane.page_count as usize * PAGE_BYTES).sum()
    }

    /// Takes room from any lane that has some.
    pub fn try_reserve_write(&self, extent: &Extent) -> Option<OwnedSemaphorePermit> {
        self.lanes.iter().rev().find_map(|lane| {
            lane.permits.clone().try_acquire_many_owned(lane.count_permits(extent)).ok()
        })
    }

    pub async fn reserve_write(
        &self,
        extent: &Extent,
        priority: WritePriority,
    ) -> Option<OwnedSemaphorePermit> {
        let lane = &self.lanes[priority as usize];
        lane.permits.clone().acquire_many_owned(lane.count_permits(extent)).await.ok()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::{WritePriority::*, *};

    #[test]
    fn full_lane_delays_no_other_kind_of_insert() {
        let queue = WriteQueue::new(0);
        let extent = Extent::from_chunks(vec![0; 900_000].into(), 4096);
        let reserve_write = |priority| queue.reserve_write(&extent, priority).now_or_never();
        let _copy = reserve_write(WritePriority::Copy).unwrap();
        assert!(reserve_write(WritePriority::Copy).is_none());
        let background = reserve_write(Background).unwrap();
        assert!(reserve_write(Background).is_none());
        let _foreground = reserve_write(Foreground).unwrap();
        let _immediate = queue.try_reserve_write(&extent).unwrap();
        assert!(reserve_write(Foreground).is_none() && queue.try_reserve_write(&extent).is_none());
        drop(background);
        assert!(queue.try_reserve_write(&extent).is_some());
    }
}
