//! Brings the rows of a commit to the nodes of their shards.
//!
//! Only the commit gives rows their ids. So the node that writes a file of a table with several
//! shards stages its pages in its own cache, and sends each node its rows when it sees the commit.
//! A fetch that is faster copies them from that node.

use std::{
    collections::BTreeSet,
    sync::Arc,
    time::{Duration, Instant},
};

use foldhash::HashMap;
use futures::{StreamExt, future::join_all, stream};
use parking_lot::Mutex;
use pennon_cache::{Admission, ExtentKey};
use pennon_core::{NodeId, TablePlacement};

use super::{ExtentShards, FragmentPages, PageStore, RowExtent};

/// A file that has no commit by then was probably rejected.
const MAX_STAGED_DURATION: Duration = Duration::from_secs(600);
const EXTENT_CONCURRENCY: usize = 4;

/// The key of the first extent of each staged file, with the class of its pages.
#[derive(Default)]
pub(super) struct StagedFiles(Mutex<HashMap<ExtentKey, (Admission, Instant)>>);

impl StagedFiles {
    pub fn add_file(&self, first_key: ExtentKey, admission: Admission) {
        let mut files = self.0.lock();
        if files.len() == files.capacity() {
            files.retain(|_, (_, staged_at)| staged_at.elapsed() < MAX_STAGED_DURATION);
        }
        files.insert(first_key, (admission, Instant::now()));
    }

    fn find_admission(&self, pages: &FragmentPages) -> Option<Admission> {
        self.0.lock().get(&pages.layout.get_extent_key(0)).map(|file| file.0)
    }
}

impl PageStore {
    /// Whether this node has rows of the fragment that the nodes of their shards may lack.
    pub fn is_staged(&self, pages: &FragmentPages) -> bool {
        self.staged_files.find_admission(pages).is_some()
    }

    /// Starts to send the rows of those of a commit's `fragments` that this node has staged.
    pub fn distribute_fragments(
        self: &Arc<Self>,
        placement: Arc<TablePlacement>,
        fragments: impl Iterator<Item = FragmentPages>,
    ) {
        let find_admission = |pages| Some((self.staged_files.find_admission(&pages)?, pages));
        let fragments: Vec<_> = fragments.filter_map(find_admission).collect();
        let handle = match fragments[..] {
            [] => return,
            // The background threads may wait for a core for longer than the next fetch takes.
            [(Admission::Unmerged, _)] => &self.workers,
            _ => self.runtime.background.get_handle(),
        };
        let page_store = self.clone();
        handle.spawn(async move {
            for (admission, pages) in fragments {
                let distribute = |extent_index| {
                    let extent = RowExtent::from_index(&pages, extent_index);
                    page_store.distribute_extent(&placement, &pages, extent, admission)
                };
                let extent_indexes = stream::iter(0..pages.count_extents());
                extent_indexes.for_each_concurrent(EXTENT_CONCURRENCY, distribute).await;
                page_store.staged_files.0.lock().remove(&pages.layout.get_extent_key(0));
            }
        });
    }

    /// A small commit stays whole on this node, which merges it. A larger one frees the rows that
    /// have reached all their nodes.
    async fn distribute_extent(
        &self,
        placement: &TablePlacement,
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
            let shards = ExtentShards::new(placement, &pages.fragment, extent);
            let holders =
                shards.list_shards().into_iter().flat_map(|it| placement.iter_holders(it));
            let mut node_ids: BTreeSet<_> = holders.collect();
            node_ids.retain(|id| *id != self.cluster.info.id && self.cluster.is_reachable(*id));
            let send = async |node_id: NodeId| {
                let rows = shards.select_records(&rows, |it| placement.is_holder(it, node_id));
                let is_second_copy = shards.is_second_copy(placement, node_id);
                let admission = if is_second_copy { Admission::SecondCopy } else { admission };
                self.send_message(node_id, &[(key, rows)], admission).await
            };
            let is_sent = join_all(node_ids.into_iter().map(send)).await.into_iter().all(|it| it);
            drop(rows);
            if is_sent && admission != Admission::Unmerged {
                self.remove_foreign_rows(placement, &shards).await;
                if shards.is_second_copy(placement, self.cluster.info.id) {
                    self.cache.set_admission(key, Admission::SecondCopy);
                }
            }
        }
    }
}
