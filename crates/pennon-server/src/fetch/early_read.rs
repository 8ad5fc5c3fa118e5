//! Reads the rows of a `latest` fetch during its read barrier, so that the fetch waits for the disk
//! and for the catalog at once, and its reads share a submission with those of pinned fetches.
//!
//! The reply is sent only if its version is still the head after the barrier. It then equals the
//! reply of a fetch that reads afterwards, since the rows of a version never change.

use std::{pin::pin, sync::Arc, time::Duration};

use futures::future::maybe_done;
use pennon_core::{Result, Version};
use pennon_proto::service::{FetchRequest, VersionSelector};
use pennon_transport::{Body, expect_result};
use tokio::time::timeout;

use super::{FetchOrigin, Fetcher, InlineFetch};
use crate::{
    runtime::{InStage, MemoryClass, Reservation, Stage, rpc_threads},
    tables::Table,
};

/// A reply is dropped if its barrier takes this much longer. A failover would otherwise leave no
/// memory for the replies of pinned fetches.
const MAX_REPLY_WAIT: Duration = Duration::from_millis(10);

struct EarlyReply {
    table: Arc<Table>,
    /// The head before the lookup. A table's head only grows.
    version: Version,
    body: Body,
    _reservation: Reservation,
}

impl Fetcher {
    /// Passes the table's barrier. `None` if the rows must be read again.
    pub(super) async fn read_during_barrier(
        &self,
        request: &FetchRequest,
        origin: FetchOrigin,
    ) -> Result<Option<Body>> {
        let barrier = rpc_threads::pass_table_barrier(&self.cluster.catalog, request.table_id);
        let mut barrier = pin!(maybe_done(barrier));
        let expected_result = expect_result();
        // The first poll joins the next round.
        let _ = futures::poll!(barrier.as_mut());
        let mut reply = self.read_head_rows(request, origin).await;
        if timeout(MAX_REPLY_WAIT, barrier.as_mut()).in_stage(Stage::Barrier).await.is_err() {
            rpc_threads::suspend_early_reads();
            drop((reply.take(), expected_result));
            barrier.as_mut().in_stage(Stage::Barrier).await;
        }
        barrier.take_output().expect("the barrier has been awaited")?;
        let is_current = |reply: &EarlyReply| {
            let is_head = |table: &Arc<Table>| {
                Arc::ptr_eq(table, &reply.table)
                    && table.select_version(VersionSelector::Latest).ok() == Some(reply.version)
            };
            self.tables.read_table(request.table_id, is_head) == Some(true)
        };
        Ok(reply.filter(is_current).map(|reply| reply.body))
    }

    /// `None` unless the rows are in RAM or on the disk. An error is left to the second attempt.
    async fn read_head_rows(
        &self,
        request: &FetchRequest,
        origin: FetchOrigin,
    ) -> Option<EarlyReply> {
        let table = self.tables.read_table(request.table_id, Arc::clone)?;
        let version = table.get_version();
        let body = match self.try_fetch(request, origin, true) {
            InlineFetch::Done(body) => body.ok()?,
            InlineFetch::NeedsDisk(hit) => {
                self.answer_disk_hit(request, origin, hit).in_stage(Stage::Disk).await?.ok()?
            }
            InlineFetch::NeedsBarrier | InlineFetch::NeedsWait => return None,
        };
        let reservation = self.runtime.memory.try_reserve(MemoryClass::Reply, body.get_size());
        Some(EarlyReply { table, version, body, _reservation: reservation.ok()? })
    }
}
