//! Reads the disk for a `latest` fetch during its read barrier, so that the fetch waits for the disk
//! and for the catalog at once, and its reads share a submission with those of pinned fetches.
//!
//! This only predicts the reads. After the barrier the fetch selects its version and locates its rows
//! as any other does, and reuses a read only for the same records, which are immutable.

use std::{pin::pin, sync::Arc, time::Duration};

use futures::future::maybe_done;
use pennon_cache::{DiskRead, RecordLookup};
use pennon_core::Result;
use pennon_proto::service::FetchRequest;
use tokio::time::timeout;

use super::{Fetcher, MAX_DISK_HIT_BYTES, RecordAddresses};
use crate::{
    runtime::{InStage, MemoryClass, Reservation, Stage, rpc_threads},
    tables::{Table, locate_rows},
};

/// The buffers are released if the barrier takes this much longer. A failover would otherwise leave
/// no memory for pinned fetches.
const MAX_BARRIER_WAIT: Duration = Duration::from_millis(10);

pub(super) struct EarlyRead {
    pub disk_read: DiskRead,
    _reservation: Reservation,
}

impl Fetcher {
    /// Awaits `barrier`, which is the table's. `None` if nothing was read.
    pub(super) async fn read_during_barrier(
        &self,
        request: &FetchRequest,
        barrier: impl Future<Output = Result<()>>,
    ) -> Result<Option<Box<EarlyRead>>> {
        let mut barrier = pin!(maybe_done(barrier));
        // The first poll joins the next round.
        let _ = futures::poll!(barrier.as_mut());
        let mut early_read = self.read_head_rows(request).in_stage(Stage::Disk).await;
        if early_read.is_some()
            && timeout(MAX_BARRIER_WAIT, barrier.as_mut()).in_stage(Stage::Barrier).await.is_err()
        {
            rpc_threads::suspend_early_reads();
            early_read = None;
        }
        barrier.as_mut().in_stage(Stage::Barrier).await;
        barrier.take_output().expect("the barrier has been awaited").map(|()| early_read)
    }

    async fn read_head_rows(&self, request: &FetchRequest) -> Option<Box<EarlyRead>> {
        let cache = &self.pages.cache;
        if cache.is_disk_overloaded() {
            return None;
        }
        let list_addresses = |table: &Arc<Table>| list_head_addresses(table, request);
        let addresses =
            self.tables.read_fetched_table(request.table_id, true, list_addresses)??;
        let RecordLookup::OnDisk(disk_read) = cache.locate_records(&addresses, |_| ()) else {
            return None;
        };
        let size_bytes = Some(disk_read.get_size_bytes()).filter(|it| *it <= MAX_DISK_HIT_BYTES)?;
        let _reservation = self.runtime.memory.try_reserve(MemoryClass::Reply, size_bytes).ok()?;
        let mut early_read = Box::new(EarlyRead { disk_read, _reservation });
        let _expected_result = rpc_threads::expect_disk_reads();
        cache.read_ahead(&mut early_read.disk_read).await;
        Some(early_read)
    }
}

/// It leaves out the rows that are assembled from several records.
fn list_head_addresses(table: &Table, request: &FetchRequest) -> Option<RecordAddresses> {
    let version = table.select_version(request.version).ok()?;
    let shared_index = table.head_index.load();
    let index = shared_index.as_ref()?.try_read()?;
    let (located_rows, locator) =
        (locate_rows(&index, &request.rows, version).ok()?, index.get_locator());
    let locations = located_rows.iter().flatten().map(|(_, location)| *location);
    let locations = locations.filter(|location| !locator.is_assembled(*location));
    Some(locations.map(|location| locator.get_record_address(location)).collect())
}
