//! Collects located rows from both cache tiers, other shards and the store, into a reply.
//!
//! Only the requested columns count against the limit of a reply, wherever the rows come from. A
//! fetch that waits for a load holds none of the memory that hits need.

use bytes::Bytes;
use pennon_cache::{Admission, Extent};
use pennon_core::{Result, Version, ensure};
use pennon_proto::service::{FetchRequest, set_miss_flag};
use pennon_transport::Body;

use super::{
    FetchOrigin, Fetcher, ReplySchemas, forward::fetch_from_other_shards, limits::FetchPermit,
    reply::ProjectedRows,
};
use crate::{
    pages::{LoadOptions, RowBuffer, measure_chunk},
    runtime::MemoryClass,
    tables::{ReferencedRows, Table},
};

/// The misses of a fetch of this many rows are cached as a scan's.
const MIN_SCAN_ROW_COUNT: usize = 128;
/// A fetch drops its rows while it waits, and then reads the cache again, if the node has this much
/// memory for each. The extents of a larger one might not all stay cached.
const BYTES_PER_REPEATED_ROW: u64 = 8 * Extent::TARGET_BYTES as u64;
/// Cached rows up to this size are sent with no copy. The transport copies a reply of one frame if
/// the client does not read it, so that it does not keep the cache's memory from reuse.
const MAX_UNCOPIED_BYTES: usize = pennon_transport::FRAME_PAYLOAD_BYTES / 16 * 15;

pub async fn collect_reply(
    fetcher: &Fetcher,
    table: &Table,
    request: &FetchRequest,
    origin: FetchOrigin,
    version: Version,
    ReferencedRows { source, row_ids, references }: ReferencedRows,
    permit: &FetchPermit<'_>,
) -> Result<Body> {
    let Fetcher { pages, runtime, .. } = fetcher;
    let schemas =
        ReplySchemas::new(request, &source.schemas, source.schemas.definition.schema_hash);
    let projection = request.columns.as_ref().map(|columns| source.schemas.get_projection(columns));
    let projection = projection.transpose()?;
    let (chunk_row_count, chunk_bytes) = measure_chunk(&references);
    let is_scan = row_ids.len() >= MIN_SCAN_ROW_COUNT;
    let mut may_repeat = !is_scan
        && references.len() as u64 * BYTES_PER_REPEATED_ROW <= runtime.memory.get_total_bytes();
    let mut has_shard_miss = false;
    let buffer = loop {
        let mut buffer = RowBuffer::new(&runtime.memory, references.len(), projection.clone());
        if chunk_row_count == references.len() {
            buffer.reserve_bytes(chunk_bytes).await?;
            let rows = pages.read_cached_rows(&references, Admission::Normal).await;
            let size_bytes: Option<usize> =
                rows.iter().map(|row| row.as_ref().map(Bytes::len)).sum();
            if size_bytes.is_some_and(|size_bytes| size_bytes <= MAX_UNCOPIED_BYTES) {
                let (row_ids, rows) = (row_ids.into_iter(), rows.into_iter());
                let mut body = fetcher.encode_reply(request, &schemas, version, row_ids, rows)?;
                set_miss_flag(&mut body, permit.is_miss());
                return Ok(body);
            }
            buffer.store_rows(0, rows)?;
        } else {
            Box::pin(pages.copy_cached_rows(&references, &mut buffer, Admission::Normal)).await?;
        }
        let missing_count = buffer.list_missing_positions().len();
        ensure!(
            missing_count == 0 || origin != FetchOrigin::Hedge,
            Overloaded,
            "a hedged fetch does not load rows"
        );
        if missing_count > 0 && origin != FetchOrigin::Shard {
            let row_ids: Vec<_> = row_ids.iter().flatten().copied().collect();
            has_shard_miss |=
                Box::pin(fetch_from_other_shards(fetcher, &source, version, &row_ids, &mut buffer))
                    .await?;
        }
        let missing_positions = buffer.list_missing_positions();
        if missing_positions.is_empty() {
            break buffer;
        }
        metrics::counter!("pennon_fetch_misses_total").increment((!permit.is_miss()).into());
        permit.record_miss()?;
        if !is_scan {
            pages.warm_small_table(&source, table.get_head());
        }
        // Rows from other shards are not cached here.
        if std::mem::take(&mut may_repeat) && missing_positions.len() == missing_count {
            drop(buffer);
            Box::pin(pages.load_extents(&source, &references)).await?;
            continue;
        }
        buffer.change_class(MemoryClass::Miss);
        let options = if is_scan { LoadOptions::SCAN } else { LoadOptions::DEMAND };
        Box::pin(pages.load_missing_rows(&source, &references, &mut buffer, options)).await?;
        break buffer;
    };
    let (rows, reservation) = buffer.finish();
    let rows = ProjectedRows(rows.into_iter());
    let mut body = fetcher.encode_reply(request, &schemas, version, row_ids.into_iter(), rows)?;
    let last_part = body.parts.pop().unwrap_or_default();
    body.parts.push(reservation.attach(last_part));
    set_miss_flag(&mut body, has_shard_miss || permit.is_miss());
    Ok(body)
}
