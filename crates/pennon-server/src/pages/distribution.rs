//! Brings the rows of a commit to the nodes of their shards.
//!
//! Only the commit gives rows their ids. So the node that writes a file of a table with several
//! shards stages its pages in its own cache, and sends each node its rows when it sees the commit.
//! A fetch that is faster reads them from that node.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant},
};

use foldhash::HashMap;
use futures::{StreamExt, future::join_all, stream};
use parking_lot::Mutex;
use pennon_cache::{Admission, Extent, ExtentKey};
use pennon_core::{NodeId, TableId, TablePlacement};
use tokio::sync::watch;

use super::{ExtentShards, FragmentPages, PageStore, RowExtent};

/// A file that has no commit by then was probably rejected.
const MAX_STAGED_DURATION: Duration = Duration::from_secs(600);
const EXTENT_CONCURRENCY: usize = 4;
/// The rows of a large commit are sent again if a node did not confirm them, or their shards moved.
const MAX_ATTEMPT_COUNT: usize = 4;
/// A large file is not staged while more commits than this are being sent, for up to `MAX_STAGING_DELAY`.
/// A bulk load would otherwise fill this node with the rows of others.
const MAX_BULK_DISTRIBUTION_COUNT: usize = 2;
const MAX_STAGING_DELAY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct StagedFiles {
    /// The key of the first extent of each staged file, with the class of its pages.
    files: Mutex<HashMap<ExtentKey, (Admission, Instant)>>,
    bulk_distribution_count: watch::Sender<usize>,
}

impl StagedFiles {
    pub async fn add_file(&self, first_key: ExtentKey, admission: Admission) {
        if admission != Admission::Unmerged {
            let mut counts = self.bulk_distribution_count.subscribe();
            let has_room = counts.wait_for(|count| *count <= MAX_BULK_DISTRIBUTION_COUNT);
            // After a timeout, the rows may be evicted before they are sent.
            tokio::time::timeout(MAX_STAGING_DELAY, has_room).await.ok();
        }
        let mut files = self.files.lock();
        if files.len() == files.capacity() {
            files.retain(|_, (_, staged_at)| staged_at.elapsed() < MAX_STAGED_DURATION);
        }
        files.insert(first_key, (admission, Instant::now()));
    }

    fn find_admission(&self, pages: &FragmentPages) -> Option<Admission> {
        self.files.lock().get(&pages.layout.get_extent_key(0)).map(|file| file.0)
    }
}

impl PageStore {
    /// Whether this node has rows of the fragment that the nodes of their shards may lack.
    pub fn is_staged(&self, pages: &FragmentPages) -> bool {
        self.staged_files.find_admission(pages).is_some()
    }

    /// Call it with the `fragments` of a commit to a table of one shard, whose replicas have their rows.
    pub fn forget_staged_files(&self, fragments: impl Iterator<Item = FragmentPages>) {
        let mut files = self.staged_files.files.lock();
        if !files.is_empty() {
            for pages in fragments {
                files.remove(&pages.layout.get_extent_key(0));
            }
        }
    }

    /// Starts to send the rows of those of a commit's `fragments` that this node has staged.
    pub fn distribute_fragments(
        self: &Arc<Self>,
        table_id: TableId,
        fragments: impl Iterator<Item = FragmentPages>,
    ) {
        let find_admission = |pages| Some((self.staged_files.find_admission(&pages)?, pages));
        let fragments: Vec<_> = fragments.filter_map(find_admission).collect();
        let (handle, bulk_count) = match fragments[..] {
            [] => return,
            // The background threads may wait for a core for longer than the next fetch takes.
            [(Admission::Unmerged, _)] => (&self.workers, 0),
            _ => (self.runtime.background.get_handle(), 1),
        };
        self.staged_files.bulk_distribution_count.send_modify(|count| *count += bulk_count);
        let page_store = scopeguard::guard(self.clone(), move |it| {
            it.staged_files.bulk_distribution_count.send_modify(|count| *count -= bulk_count);
        });
        handle.spawn(async move {
            for (admission, pages) in fragments {
                let distribute = |extent_index| {
                    let extent = RowExtent::from_index(&pages, extent_index);
                    page_store.distribute_extent(table_id, &pages, extent, admission)
                };
                let extent_indexes = stream::iter(0..pages.count_extents());
                extent_indexes.for_each_concurrent(EXTENT_CONCURRENCY, distribute).await;
                page_store.staged_files.files.lock().remove(&pages.layout.get_extent_key(0));
            }
        });
    }

    /// A small commit stays whole on this node, which merges it. A larger one frees the rows that
    /// have reached all their nodes.
    async fn distribute_extent(
        &self,
        table_id: TableId,
        pages: &FragmentPages,
        extent: RowExtent,
        admission: Admission,
    ) {
        let mut extents = vec![extent];
        while let Some(extent) = extents.pop() {
            let key = extent.get_key();
            let Some(rows) = self.cache.get_extent(key).await else { continue };
            if rows.get_record_count() == 0 {
                extents.extend(extent.iter_parts());
            }
            let _memory = self.runtime.memory.track(3 * rows.get_data().len());
            if let Some((placement, shards)) =
                self.send_to_holders(table_id, pages, extent, rows, admission).await
            {
                self.remove_foreign_rows(&placement, &shards).await;
                if shards.is_second_copy(&placement, self.cluster.info.id) {
                    self.cache.set_admission(key, Admission::SecondCopy);
                }
            }
        }
    }

    /// Returns the current map if all its nodes have their `rows` of a large commit. A node that starts
    /// to warm a shard meanwhile may find no copy of them, and its source then leaves.
    async fn send_to_holders(
        &self,
        table_id: TableId,
        pages: &FragmentPages,
        extent: RowExtent,
        rows: Extent,
        admission: Admission,
    ) -> Option<(Arc<TablePlacement>, ExtentShards)> {
        // The offsets that each node has confirmed.
        let mut sent_offsets = BTreeMap::new();
        for attempt_count in 0..=MAX_ATTEMPT_COUNT {
            let placement = self.cluster.find_shard_map(table_id)?;
            let shards = ExtentShards::new(&placement, &pages.fragment, extent.clone());
            let holders =
                shards.list_shards().into_iter().flat_map(|it| placement.iter_holders(it));
            let mut node_ids: BTreeSet<_> = holders.collect();
            let list_offsets =
                |id: NodeId| Vec::from_iter(shards.iter_offsets(|it| placement.is_holder(it, id)));
            node_ids.retain(|&id| {
                id != self.cluster.info.id
                    && self.cluster.is_reachable(id)
                    && sent_offsets.get(&id).is_none_or(|offsets| *offsets != list_offsets(id))
            });
            if node_ids.is_empty() {
                return (admission != Admission::Unmerged).then_some((placement, shards));
            } else if attempt_count == MAX_ATTEMPT_COUNT {
                break;
            }
            let send = async |node_id: NodeId| {
                let rows = shards.select_records(&rows, |it| placement.is_holder(it, node_id));
                let is_second_copy = shards.is_second_copy(&placement, node_id);
                let admission = if is_second_copy { Admission::SecondCopy } else { admission };
                let extents = [(shards.extent.get_key(), rows)];
                self.send_message(node_id, &extents, admission).await.then_some(node_id)
            };
            let confirmed_ids = join_all(node_ids.into_iter().map(send)).await;
            if admission == Admission::Unmerged {
                break;
            }
            sent_offsets
                .extend(confirmed_ids.into_iter().flatten().map(|id| (id, list_offsets(id))));
        }
        None
    }
}
