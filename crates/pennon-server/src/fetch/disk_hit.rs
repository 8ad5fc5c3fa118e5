//! Answers a fetch whose rows are all in RAM or on the disk, on the thread that received it.

use pennon_cache::DiskRead;
use pennon_core::{Result, Version};
use pennon_index::LocatedRows;
use pennon_proto::service::FetchRequest;
use pennon_transport::Body;

use super::{FetchOrigin, Fetcher, RecordAddresses, ReplySchemas, early_read::EarlyRead};
use crate::{
    pages::RowAssemblies,
    runtime::{MemoryClass, rpc_threads},
};

/// Such a reply fits in one frame, whose memory the transport accounts for.
pub const MAX_UNRESERVED_REPLY_BYTES: usize = pennon_transport::FRAME_PAYLOAD_BYTES / 16 * 15;
/// Bounds the reads that one fetch queues ahead of those of others, and the time of their checksums.
pub const MAX_DISK_HIT_BYTES: usize = 2 << 20;

/// Located rows. It needs no lock on the table, because pages are immutable.
pub struct DiskHit {
    pub version: Version,
    pub schemas: ReplySchemas,
    pub located_rows: LocatedRows,
    pub addresses: RecordAddresses,
    pub assemblies: RowAssemblies,
    pub disk_read: DiskRead,
}

impl Fetcher {
    /// The node that asks a shard has admitted the fetch and has done most of its reads, which a
    /// refusal would waste. The limits on waiting rows and on replies still bound such requests.
    pub(super) fn check_disk_load(&self, origin: FetchOrigin) -> Result<()> {
        if origin != FetchOrigin::Shard && self.pages.cache.is_disk_overloaded() {
            return Err(self.limits.refuse_fetch("too many reads are waiting for the disk"));
        }
        Ok(())
    }

    /// `None` if the fetch must wait for memory, or if a row is damaged or has been evicted.
    pub(super) async fn answer_disk_hit(
        &self,
        request: &FetchRequest,
        origin: FetchOrigin,
        mut hit: Box<DiskHit>,
        early_read: Option<Box<EarlyRead>>,
    ) -> Option<Result<Body>> {
        let cache = &self.pages.cache;
        if let Some(early_read) = early_read {
            hit.disk_read.reuse_reads(early_read.disk_read);
        } else if let Err(error) = self.check_disk_load(origin) {
            return Some(Err(error));
        }
        rpc_threads::count_disk_hit();
        let _expected_result = rpc_threads::expect_disk_reads();
        let size_bytes = hit.disk_read.get_size_bytes();
        let mut reservation =
            self.runtime.memory.try_reserve(MemoryClass::Reply, size_bytes).ok()?;
        let encode_reply = |rows: &[&[u8]]| {
            let row_ids = hit.located_rows.iter().map(|row| row.map(|row| row.0));
            // An empty record stands for a row that was pruned from its extent.
            (rows.iter().all(|row| !row.is_empty())).then(|| {
                hit.assemblies.with_rows(rows, |rows| {
                    self.encode_reply(request, &hit.schemas, hit.version, row_ids, rows.iter())
                })
            })
        };
        let mut reply =
            cache.read_located_records(&hit.addresses, hit.disk_read, encode_reply).await??;
        if let Ok(body) = &mut reply
            && body.get_size() > MAX_UNRESERVED_REPLY_BYTES
        {
            reservation.shrink_to(body.get_size());
            let last_part = body.parts.pop().unwrap_or_default();
            body.parts.push(reservation.attach(last_part));
        }
        Some(reply)
    }
}
