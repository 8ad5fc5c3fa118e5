//! Collects located rows from both cache tiers, other shards and the store, into a reply.
//!
//! Only the requested columns count against the limit of a reply, wherever the rows come from.

use bytes::Bytes;
use pennon_cache::Admission;
use pennon_core::{Result, RowId, Version, ensure};
use pennon_proto::service::{FetchRequest, set_miss_flag};
use pennon_transport::Body;

use super::{
    FetchOrigin, Fetcher, ReplySchemas, forward::fetch_from_other_shards, reply::ProjectedRows,
};
use crate::{
    pages::{LoadOptions, RowBuffer, RowReference, RowSource, measure_chunk},
    runtime::MemoryClass,
};

/// The misses of a fetch of this many rows are cached as a scan's.
const MIN_SCAN_ROW_COUNT: usize = 128;
/// Cached rows up to this size are sent with no copy. The transport copies a reply of one frame if
/// the client does not read it, so that it does not keep the cache's memory from reuse.
const MAX_UNCOPIED_BYTES: usize = pennon_transport::FRAME_PAYLOAD_BYTES / 16 * 15;

/// `references` has one entry for each `Some` of `row_ids`.
pub async fn collect_reply(
    fetcher: &Fetcher,
    request: &FetchRequest,
    origin: FetchOrigin,
    version: Version,
    source: &RowSource,
    row_ids: Vec<Option<RowId>>,
    references: &[RowReference],
) -> Result<Body> {
    let Fetcher { pages, runtime, limits, .. } = fetcher;
    if pages.cache.is_disk_overloaded() {
        return Err(limits.refuse_fetch("too many reads are waiting for the disk"));
    }
    let schemas =
        ReplySchemas::new(request, &source.schemas, source.schemas.definition.schema_hash);
    let projection = request.columns.as_ref().map(|columns| source.schemas.get_projection(columns));
    let mut buffer = RowBuffer::new(
        &runtime.memory,
        MemoryClass::Reply,
        references.len(),
        projection.transpose()?,
    );
    let (chunk_row_count, chunk_bytes) = measure_chunk(references);
    if chunk_row_count == references.len() {
        buffer.reserve_bytes(chunk_bytes).await?;
        let rows = pages.read_cached_rows(references, Admission::Normal).await;
        let size_bytes: Option<usize> = rows.iter().map(|row| row.as_ref().map(Bytes::len)).sum();
        if size_bytes.is_some_and(|size_bytes| size_bytes <= MAX_UNCOPIED_BYTES) {
            return fetcher.encode_reply(
                request,
                &schemas,
                version,
                row_ids.into_iter(),
                rows.into_iter(),
            );
        }
        buffer.store_rows(0, rows)?;
    } else {
        Box::pin(pages.copy_cached_rows(references, &mut buffer, Admission::Normal)).await?;
    }
    let is_miss = !buffer.list_missing_positions().is_empty();
    if is_miss {
        ensure!(origin != FetchOrigin::Hedge, Overloaded, "a hedged fetch does not load rows");
        metrics::counter!("pennon_fetch_misses_total").increment(1);
        if origin != FetchOrigin::Shard {
            let row_ids: Vec<_> = row_ids.iter().flatten().copied().collect();
            Box::pin(fetch_from_other_shards(fetcher, source, version, &row_ids, &mut buffer))
                .await?;
        }
        let options = if row_ids.len() >= MIN_SCAN_ROW_COUNT {
            LoadOptions::SCAN
        } else {
            LoadOptions::DEMAND
        };
        Box::pin(pages.load_missing_rows(source, references, &mut buffer, options)).await?;
    }
    let (rows, reservation) = buffer.finish();
    let rows = ProjectedRows(rows.into_iter());
    let mut body = fetcher.encode_reply(request, &schemas, version, row_ids.into_iter(), rows)?;
    let last_part = body.parts.pop().unwrap_or_default();
    body.parts.push(reservation.attach(last_part));
    set_miss_flag(&mut body, is_miss);
    Ok(body)
}
