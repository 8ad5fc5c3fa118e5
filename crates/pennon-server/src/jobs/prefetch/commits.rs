//! Keeps a replica warm through the commits of its tables.

use std::sync::{Arc, atomic::Ordering};

use futures::{StreamExt, stream};
use pennon_cache::Admission;
use pennon_core::{Delta, Operation};
use pennon_store::Priority;

use crate::{
    cluster::ClusterView,
    pages::{ExtentShards, FragmentPages, LoadOptions, PageStore, RowSource},
    tables::Table,
};

const LOAD_CONCURRENCY: usize = 16;

/// Loads the row pages of a commit that no fill has brought to this replica: from the nodes that
/// were filled, or else from the store for a Lance client's commit to a table that is fetched.
/// The rows of a native commit to a table with several shards are sent by the node that wrote them.
pub fn warm_commit(
    cluster: &Arc<ClusterView>,
    page_store: &Arc<PageStore>,
    table: &Arc<Table>,
    delta: &Arc<Delta>,
) {
    let is_native = match delta.operation {
        Operation::Create | Operation::Append | Operation::Upsert => true,
        Operation::Lance { .. } => false,
        _ => return,
    };
    let is_fetched = table.fetch_count.load(Ordering::Relaxed) > 0;
    let shard_map = cluster.find_shard_map(table.get_id());
    if !is_native && !is_fetched && shard_map.is_none() {
        return;
    }
    let definition = table.get_head_definition().clone();
    let Ok(source) = table.get_row_source(&definition) else { return };
    if is_native {
        let fragments = delta.change.added_fragments.iter();
        let fragments = fragments.map(|state| source.get_pages(&state.fragment));
        if shard_map.is_some() {
            return page_store.distribute_fragments(table.get_id(), fragments);
        }
        page_store.forget_staged_files(fragments);
    }
    let is_missing = |(_, pages): &(RowSource, FragmentPages)| {
        pages.iter_extent_keys().any(|key| !page_store.cache.contains(key))
    };
    let missing_fragments: Vec<_> = (delta.change.added_fragments.iter())
        .flat_map(|state| source.list_groups(&state.fragment))
        .filter(is_missing)
        .collect();
    if missing_fragments.is_empty() {
        return;
    }
    let (cluster, owned_page_store, table) = (cluster.clone(), page_store.clone(), table.clone());
    page_store.spawn_prefetch(async move {
        let (page_store, table_id) = (&owned_page_store, table.get_id());
        for (source, pages) in missing_fragments {
            let warm_extent = async |extent_index| {
                let key = pages.layout.get_extent_key(extent_index);
                if let Some(placement) = &shard_map
                    && let shards = ExtentShards::from_index(placement, &pages, extent_index)
                    && shards.has_several_shards()
                {
                    page_store.copy_shard_rows(placement, &pages, &shards).await.ok();
                    return;
                }
                let mut holders = page_store.list_extent_replicas(table_id, &pages, extent_index);
                if !holders.contains(&cluster.info.id) || page_store.cache.contains(key) {
                    return;
                }
                holders.extend(
                    cluster
                        .list_replicas(table_id, None)
                        .first()
                        .filter(|id| !holders.contains(id)),
                );
                if let Some(extent) = cluster.peers.find_extent(&holders, key).await {
                    page_store.cache.insert_with_backpressure(key, extent, Admission::Normal).await;
                } else if !is_native && is_fetched {
                    let options =
                        LoadOptions { priority: Priority::Prefetch, admission: Admission::Scan };
                    page_store.load_row_extent(&source, &pages, extent_index, options).await.ok();
                }
            };
            stream::iter(0..pages.count_extents())
                .for_each_concurrent(LOAD_CONCURRENCY, warm_extent)
                .await;
        }
        Ok(())
    });
}
