//! Asks other nodes for rows that are not placed on this one.

use std::{collections::BTreeMap, pin::pin, sync::OnceLock, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use pennon_core::{ErrorKind, NodeId, Result, RowId, TablePlacement, Version};
use pennon_proto::service::{FetchReply, FetchRequest, RowSelector, VersionSelector};
use pennon_store::Priority;
use pennon_transport::encode_message;

use super::{
    FetchOrigin, Fetcher, collect::MIN_SCAN_ROW_COUNT, limits::FetchPermit,
    waiting::MAX_FORWARDED_HIT_DURATION,
};
use crate::{
    cluster::peers::method,
    pages::{RowBuffer, RowReference, RowSource, measure_chunk},
    runtime::{InStage, MemoryClass, Stage},
};

/// After this, the node answers by itself.
const FORWARD_TIMEOUT: Duration = Duration::from_secs(1);
/// Other shards send whole rows, so these bound the memory of their replies.
const MAX_SHARD_ROW_COUNT: usize = 128;
const SHARD_CONCURRENCY: usize = 8;

/// The answer of the first other node in `replicas` that gives one. `None` means that this node must
/// load the rows.
///
/// Loading costs an overloaded replica more than the fetch that it refused, and evicts this node's
/// own rows. So the refusal is the answer, unless the client's fetch `is_scan` and evicts nothing.
pub async fn forward_fetch(
    fetcher: &Fetcher,
    replicas: &[NodeId],
    method: u8,
    request: &FetchRequest,
    is_scan: bool,
) -> Option<Result<Bytes>> {
    let (peers, refusal) = (&fetcher.cluster.peers, &OnceLock::new());
    let forward = |node_id| async move {
        metrics::counter!("pennon_forwarded_fetches_total").increment(1);
        match peers.call(node_id, method, encode_message(request).ok()?, FORWARD_TIMEOUT).await {
            Err(error) if error.kind == ErrorKind::Overloaded && !is_scan => {
                refusal.get_or_init(|| error);
                None
            }
            Err(error) if error.kind.is_transient() => None,
            result => Some(result),
        }
    };
    peers
        .call_any(replicas, forward)
        .in_stage(Stage::Peer)
        .await
        .or_else(|| refusal.get().cloned().map(Err))
}

/// Stores the missing rows of shards that this node does not hold, without caching them. `row_ids`
/// has one id for each position of `buffer`. Returns whether another shard had a miss.
pub async fn fetch_from_other_shards(
    fetcher: &Fetcher,
    source: &RowSource,
    version: Version,
    row_ids: &[RowId],
    buffer: &mut RowBuffer,
    permit: &FetchPermit<'_>,
    origin: FetchOrigin,
) -> Result<bool> {
    let is_scan = row_ids.len() >= MIN_SCAN_ROW_COUNT;
    let mut positions_by_replicas = BTreeMap::<Vec<NodeId>, Vec<usize>>::new();
    for position in buffer.list_missing_positions() {
        let mut replicas = fetcher.cluster.list_replicas(source.table_id, Some(row_ids[position]));
        if !replicas.contains(&fetcher.cluster.info.id) {
            // The primary is the node that is slow.
            if origin == FetchOrigin::Hedge && replicas.len() > 1 {
                replicas.swap(0, 1);
            }
            positions_by_replicas.entry(replicas).or_default().push(position);
        }
    }
    let mut fetches = Vec::new();
    for (replicas, positions) in &positions_by_replicas {
        for positions in positions.chunks(MAX_SHARD_ROW_COUNT) {
            fetches.push(async move {
                let request = FetchRequest {
                    table_id: source.table_id,
                    version: VersionSelector::Pinned(version),
                    rows: RowSelector::RowIds(
                        positions.iter().map(|&position| row_ids[position]).collect(),
                    ),
                    columns: None,
                    known_schema_hash: Some(source.schemas.definition.schema_hash),
                };
                let reply =
                    forward_fetch(fetcher, replicas, method::FETCH_FROM_SHARD, &request, is_scan)
                        .await;
                Some((positions, reply?.and_then(FetchReply::decode)))
            });
        }
    }
    let mut replies = stream::iter(fetches).buffer_unordered(SHARD_CONCURRENCY);
    let mut is_miss = false;
    let mut hit_timeout = pin!(tokio::time::sleep(MAX_FORWARDED_HIT_DURATION).fuse());
    loop {
        let reply = tokio::select! {
            biased;
            reply = replies.next() => reply,
            () = &mut hit_timeout => {
                permit.record_miss()?;
                buffer.change_class(MemoryClass::Miss);
                continue;
            }
        };
        let Some(reply) = reply else { return Ok(is_miss) };
        let (positions, reply) = match reply {
            Some((positions, Ok(reply))) => (positions, reply),
            Some((_, Err(error))) if error.kind == ErrorKind::Overloaded => return Err(error),
            _ => continue,
        };
        is_miss |= reply.is_miss;
        for (&position, row) in positions.iter().zip(reply.iter_rows()) {
            row.map_or(Ok(()), |(_, row)| buffer.store_row(position, row))?;
        }
    }
}

/// Stores the missing rows of this node's shards that a load would not find on a peer.
pub async fn copy_own_rows(
    fetcher: &Fetcher,
    placement: &TablePlacement,
    source: &RowSource,
    references: &[RowReference],
    buffer: &mut RowBuffer,
    permit: &FetchPermit<'_>,
) -> Result<()> {
    let (pages, mut positions) = (&fetcher.pages, buffer.list_missing_positions());
    positions.retain(|&position| pages.needs_row_copy(placement, source, &references[position]));
    if positions.is_empty() {
        return Ok(());
    }
    let rows: Vec<_> = positions.iter().map(|&position| references[position].clone()).collect();
    metrics::counter!("pennon_shard_row_copies_total").increment(rows.len() as u64);
    let (chunk_row_count, _) = measure_chunk(&rows);
    for (rows, positions) in rows.chunks(chunk_row_count).zip(positions.chunks(chunk_row_count)) {
        let mut read = pin!(async {
            let mut values = vec![None; rows.len()];
            let read = pages.read_rows_from_peers(placement, rows, &mut values, Priority::Demand);
            read.in_stage(Stage::Peer).await;
            values
        });
        let values = match tokio::time::timeout(MAX_FORWARDED_HIT_DURATION, &mut read).await {
            Ok(values) => values,
            Err(_) => {
                permit.record_miss()?;
                buffer.change_class(MemoryClass::Miss);
                buffer.wait_for_load(read).await
            }
        };
        for (&position, value) in positions.iter().zip(values) {
            value.map_or(Ok(()), |row| buffer.store_row(position, &row))?;
        }
    }
    Ok(())
}
