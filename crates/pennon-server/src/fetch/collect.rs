//! Collects located rows from both cache tiers, other shards and the store, into a reply.
//!
//! Only the requested columns count against the limit of a reply, wherever the rows come from. A
//! fetch that waits for a load holds none of the memory that hits need.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use pennon_cache::{Admission, Extent};
use pennon_core::{Result, Version, ensure};
use pennon_proto::service::{FetchRequest, set_miss_flag};
use pennon_transport::Body;

use super::{
    FetchOrigin, Fetcher, ReplySchemas,
    forward::{copy_own_rows, fetch_from_other_shards},
    limits::FetchPermit,
    reply::ProjectedRows,
};
use crate::{
    pages::{LoadOptions, LoadUnit, MissKind, RowBuffer, RowReference, measure_chunk},
    runtime::{InStage, MemoryClass, Stage},
    tables::{ReferencedRows, Table},
};

/// The misses of a fetch of this many rows are cached as a scan's.
pub const MIN_SCAN_ROW_COUNT: usize = 128;
/// A fetch waits for its missing extents before it reads any row, if the node has this much memory
/// for each row. The extents of a larger one might not all stay cached.
const BYTES_PER_AWAITED_ROW: u64 = 8 * Extent::TARGET_BYTES as u64;
/// A miss is refused while loads wait this long for memory. Otherwise all misses would time out.
const MAX_LOAD_QUEUEING_DELAY: Duration = Duration::from_millis(500);
/// With more waiting loads than a few scans have, the limit is divided among a fetch's missing rows,
/// up to this many. The store then serves the misses that need the fewest reads, and few time out.
const MAX_DELAY_DIVISOR: usize = 5;
const MIN_OVERLOAD_WAITER_COUNT: usize = 128;
const LOAD_REFUSAL: &str = "too many loads are waiting for the object store";
/// Cached rows up to this size are sent with no copy. The transport copies a reply of one frame if
/// the client does not read it, so that it does not keep the cache's memory from reuse.
const MAX_UNCOPIED_BYTES: usize = pennon_transport::FRAME_PAYLOAD_BYTES / 16 * 15;

impl Fetcher {
    pub(super) fn can_admit_loads(&self, missing_row_count: usize) -> bool {
        let memory = &self.runtime.memory;
        let divisor = match memory.count_waiters(MemoryClass::Load) {
            ..MIN_OVERLOAD_WAITER_COUNT => 1,
            _ => MAX_DELAY_DIVISOR.min(1 + missing_row_count) as u32,
        };
        memory.get_queueing_delay(MemoryClass::Load) <= MAX_LOAD_QUEUEING_DELAY / divisor
    }

    /// A few lookups or builds of key directories can fill the queue of loads, and refuse no other.
    pub(super) fn admit_key_miss(&self, permit: &FetchPermit, kind: MissKind) -> Result<()> {
        if kind == MissKind::KeyRun
            && !permit.is_admitted
            && self.runtime.memory.count_waiters(MemoryClass::Load) >= MIN_OVERLOAD_WAITER_COUNT
            && !self.can_admit_loads(1)
        {
            return Err(permit.refuse_miss(LOAD_REFUSAL));
        }
        permit.record_miss()
    }
}

pub async fn collect_reply(
    fetcher: &Fetcher,
    table: &Table,
    request: &FetchRequest,
    origin: FetchOrigin,
    version: Version,
    ReferencedRows { source, row_ids, references }: ReferencedRows,
    permit: &FetchPermit<'_>,
) -> Result<Body> {
    let Fetcher { cluster, pages, runtime, .. } = fetcher;
    let schemas =
        ReplySchemas::new(request, &source.schemas, source.schemas.definition.schema_hash);
    let projection = request.columns.as_ref().map(|columns| source.schemas.get_projection(columns));
    let projection = projection.transpose()?;
    let is_scan = row_ids.len() >= MIN_SCAN_ROW_COUNT;
    let check_origin = || {
        ensure!(origin != FetchOrigin::Hedge, Overloaded, "a hedged fetch does not load rows");
        Ok(())
    };
    let shard_map = cluster.find_shard_map(source.table_id);
    let is_admitted = AtomicBool::new(false);
    let admit_miss = |missing_row_count: usize| {
        let unit = pages.select_load_unit(&source, table.get_head(), missing_row_count, is_scan);
        if is_admitted.swap(true, Relaxed) {
            return Ok(unit);
        }
        metrics::counter!("pennon_fetch_misses_total").increment(1);
        table.miss_count.fetch_add(1, Relaxed);
        if !permit.is_admitted && !fetcher.can_admit_loads(missing_row_count) {
            return Err(permit.refuse_miss(LOAD_REFUSAL));
        }
        permit.record_miss().map(|()| unit)
    };
    if !is_scan
        && references.len() as u64 * BYTES_PER_AWAITED_ROW <= runtime.memory.get_total_bytes()
    {
        let missing_rows = pages.list_missing_rows(&references);
        // The rows of other shards are not cached here.
        let is_local = |row: &&RowReference| {
            let row_id = row.fragment.row_ids.get_row_id(row.offset);
            let replicas = cluster.list_replicas(source.table_id, row_id);
            (replicas.is_empty() || replicas.contains(&cluster.info.id))
                && !shard_map.as_ref().is_some_and(|it| pages.needs_row_copy(it, &source, row))
        };
        if !missing_rows.is_empty() && missing_rows.iter().all(is_local) {
            let unit = check_origin().and_then(|()| admit_miss(missing_rows.len()))?;
            let (pages, source) = (pages.clone(), source.clone());
            let rows = missing_rows.into_iter().cloned().collect();
            // The copies into the cache must not delay the hits of this thread.
            let is_trial = unit == LoadUnit::SmallTableRows;
            let options = if is_trial { LoadOptions::TRIAL } else { LoadOptions::DEMAND };
            let load = async move { pages.cache_rows(&source, rows, options, unit).await };
            match unit {
                LoadUnit::RowOrExtent | LoadUnit::SmallTableRows => {
                    runtime
                        .load_threads
                        .run_until_dropped(Box::pin(load))
                        .in_stage(Stage::Store)
                        .await?
                }
                LoadUnit::Extent => {
                    runtime
                        .background
                        .run_until_dropped(Box::pin(load))
                        .in_stage(Stage::Store)
                        .await?
                }
            }
        }
    }

    let mut buffer = RowBuffer::new(&runtime.memory, references.len(), projection);
    buffer.start_loads();
    let (chunk_row_count, chunk_bytes) = measure_chunk(&references);
    if chunk_row_count == references.len() {
        buffer.reserve_bytes(chunk_bytes).in_stage(Stage::Queue).await?;
        let rows =
            pages.read_cached_rows(&references, Admission::Normal).in_stage(Stage::Disk).await;
        let size_bytes: Option<usize> = rows.iter().map(|row| row.as_ref().map(Bytes::len)).sum();
        if size_bytes.is_some_and(|size_bytes| size_bytes <= MAX_UNCOPIED_BYTES) {
            let (row_ids, rows) = (row_ids.into_iter(), rows.into_iter());
            let mut body = fetcher.encode_reply(request, &schemas, version, row_ids, rows)?;
            set_miss_flag(&mut body, permit.is_miss());
            return Ok(body);
        }
        buffer.store_rows(0, rows)?;
    } else {
        Box::pin(pages.copy_cached_rows(&references, &mut buffer, Admission::Normal))
            .in_stage(Stage::Disk)
            .await?;
    }
    // A slow reply of another shard takes the permit of a miss without being one.
    let mut is_miss = permit.is_miss();
    let options = if is_scan { LoadOptions::SCAN } else { LoadOptions::DEMAND };
    // It repeats at most once.
    loop {
        if !buffer.list_missing_positions().is_empty() && origin != FetchOrigin::Shard {
            // A hedge has the rows of one node's shards, whose second copies are on several nodes.
            if shard_map.is_none() {
                check_origin()?;
            }
            let row_ids: Vec<_> = row_ids.iter().flatten().copied().collect();
            is_miss |= Box::pin(fetch_from_other_shards(
                fetcher,
                &source,
                version,
                &row_ids,
                &mut buffer,
                permit,
                origin,
            ))
            .await?;
        }
        if let Some(placement) = &shard_map {
            let copy = copy_own_rows(fetcher, placement, &source, &references, &mut buffer, permit);
            Box::pin(copy).await?;
        }
        if let missing_row_count @ 1.. = buffer.list_missing_positions().len() {
            check_origin()?;
            let unit = admit_miss(missing_row_count)?;
            is_miss = true;
            buffer.change_class(MemoryClass::Miss);
            Box::pin(pages.load_missing_rows(&source, &references, &mut buffer, options, unit))
                .in_stage(Stage::Store)
                .await?;
        }
        // The disk's buffers and the copies of a chunk.
        if Box::pin(buffer.finish_loads(2 * chunk_bytes)).await? {
            break;
        }
        Box::pin(pages.copy_cached_rows(&references, &mut buffer, options.admission)).await?;
    }
    let (rows, reservation) = buffer.finish();
    let rows = ProjectedRows(rows.into_iter());
    let mut body = fetcher.encode_reply(request, &schemas, version, row_ids.into_iter(), rows)?;
    let last_part = body.parts.pop().unwrap_or_default();
    body.parts.push(reservation.attach(last_part));
    set_miss_flag(&mut body, is_miss);
    Ok(body)
}
