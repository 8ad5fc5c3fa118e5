//! Reads of the latest and of pinned versions.

use std::collections::BTreeMap;
use std::sync::Arc;

use pennon_core::{Result, TableId, Version, ensure};
use rand::random_range;

use super::CacheNode;
use crate::history::{HISTORY, Read, Snapshot, get_timestamp};

async fn read_latest(node: &CacheNode, table_id: TableId) -> Result<Snapshot> {
    let start = get_timestamp();
    let state = async {
        node.catalog.pass_table_barrier(table_id).await?;
        let table_ids: Vec<_> = node.catalog.get_metadata().tables.keys().copied().collect();
        let (span, is_listed) = (node.end_span(start), table_ids.contains(&table_id));
        HISTORY.lock().listings.push((span, table_ids));
        ensure!(is_listed, TableNotFound, "table {table_id} is not listed");
        Ok(node.open_table(table_id).await?.get_head().clone())
    };
    let result = state.await.map(|state| HISTORY.lock().read_snapshot(&state));
    let span = node.end_span(start);
    HISTORY.lock().reads.push(Read {
        span,
        table_id,
        pinned_version: None,
        result: result.clone(),
    });
    result
}

/// Asks the catalog, which answers from its recent deltas or from the archive.
pub async fn read_version(node: &CacheNode, table_id: TableId, version: Version) {
    let start = get_timestamp();
    let state = node.catalog.get_table_state(table_id, version).await;
    let (result, span) = (state.map(|it| HISTORY.lock().read_snapshot(&it)), node.end_span(start));
    HISTORY.lock().reads.push(Read { span, table_id, pinned_version: Some(version), result });
}

/// A version up to a few retention periods old.
pub async fn choose_version(node: &CacheNode) -> Option<(TableId, Version)> {
    let table_id = node.choose_table()?.id;
    let head_version = node.open_table(table_id).await.ok()?.get_head().version;
    let version = head_version.0.saturating_sub(random_range(0..100) >> random_range(0..4));
    (head_version >= Version::FIRST).then_some((table_id, Version(version.max(1))))
}

pub async fn read_latest_version(node: Arc<CacheNode>) -> Option<()> {
    read_latest(&node, node.choose_table()?.id).await.ok().map(drop)
}

pub async fn read_old_version(node: Arc<CacheNode>) -> Option<()> {
    let (table_id, version) = choose_version(&node).await?;
    read_version(&node, table_id, version).await;
    Some(())
}

pub async fn read_all_tables(node: &CacheNode) -> Result<()> {
    node.catalog.pass_read_barrier().await?;
    let mut snapshots = BTreeMap::new();
    for &table_id in node.catalog.get_metadata().tables.keys() {
        HISTORY.lock().tables.entry(table_id).or_default();
        snapshots.insert(table_id, read_latest(node, table_id).await?);
    }
    HISTORY.lock().final_snapshots = Some(snapshots);
    Ok(())
}
