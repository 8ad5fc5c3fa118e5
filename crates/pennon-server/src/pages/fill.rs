//! Puts the pages of a new file into the caches before its commit, so that it causes no miss.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::{OptionFuture, join_all};
use pennon_cache::{Admission, Extent, ExtentKey};
use pennon_core::{
    DataFile, NodeId, Result, TableId, encoding::take_value, error, stored_format::FormatVersion,
};
use pennon_rows::EncodedRows;
use pennon_transport::encode_message;

use super::{FragmentPages, PageLayout, PageStore, StoredFile, row_extent::RowExtent};
use crate::cluster::peers::{decode_extents, encode_extents, method};

/// A replica that misses a fill copies the pages from a peer when it sees the commit.
const FILL_TIMEOUT: Duration = Duration::from_millis(500);
/// A small commit waits this long after its upload for a replica that has not stalled. The fill continues without it.
const MAX_COMMIT_DELAY: Duration = Duration::from_millis(100);
const MIN_BULK_BYTES: usize = 256 << 10;
const MAX_FILL_EXTENT_COUNT: usize = 4;

/// The row pages of a new fragment.
pub struct RowFill {
    table_id: TableId,
    extents: Vec<(ExtentKey, Extent)>,
    is_bulk: bool,
    /// Whether the extents are all of a file that this node commits.
    is_own_file: bool,
}

impl RowFill {
    /// `rows` are all rows of the fragment with `files`.
    pub fn new(table_id: TableId, layout_hash: u64, files: &[DataFile], rows: EncodedRows) -> Self {
        let row_count = rows.get_row_count() as u32;
        let layout = PageLayout::new(table_id, layout_hash, files, row_count);
        let get_record_offsets =
            |offsets: &Range<u32>| &rows.offsets[offsets.start as usize..=offsets.end as usize];
        let measure_bytes = |offsets: &Range<u32>| {
            (rows.offsets[offsets.end as usize] - rows.offsets[offsets.start as usize]) as usize
        };
        let list_parts = |extent_index| {
            let offsets = layout.get_extent_offsets(extent_index, row_count);
            RowExtent::new(layout.get_extent_key(extent_index), offsets).list_parts(&measure_bytes)
        };
        let build_extent = |part: RowExtent| {
            let record_offsets = get_record_offsets(&part.offsets).to_vec();
            (part.get_key(), Extent::new(rows.data.clone(), record_offsets))
        };
        let parts = (0..layout.count_extents(row_count)).flat_map(list_parts);
        let extents = parts.map(build_extent).collect();
        Self { table_id, extents, is_bulk: rows.data.len() >= MIN_BULK_BYTES, is_own_file: true }
    }

    pub(super) fn from_extent(table_id: TableId, key: ExtentKey, extent: Extent) -> Self {
        Self { table_id, extents: vec![(key, extent)], is_bulk: true, is_own_file: false }
    }
}

impl PageStore {
    /// Caches `fill` on the table's replicas, or on this node if it has none, while `upload` runs.
    /// It is best effort, and a paused replica delays it by at most `FILL_TIMEOUT`. This node stages
    /// its own file of a table with several shards: see [`Self::distribute_fragments`].
    pub async fn fill_row_pages<T>(
        self: &Arc<Self>,
        RowFill { table_id, extents, is_bulk, is_own_file }: RowFill,
        is_append: bool,
        upload: impl Future<Output = T>,
    ) -> T {
        let first_copy_admission = match (is_bulk, is_append) {
            (true, true) => Admission::Bulk,
            (true, false) => Admission::Normal,
            (false, _) => Admission::Unmerged,
        };
        if is_own_file && let Some((first_key, _)) = extents.first() {
            let is_sharded = self.cluster.find_shard_map(table_id).is_some();
            // The table may be split before the commit of a large file, which then is for other nodes.
            if is_sharded || is_bulk {
                self.staged_files.add_file(*first_key, first_copy_admission).await;
            }
            if is_sharded {
                return tokio::join!(upload, self.insert_extents(&extents, first_copy_admission)).0;
            }
        }
        let mut node_ids = self.cluster.list_replicas(table_id, None);
        if node_ids.is_empty() {
            node_ids.push(self.cluster.info.id);
        }
        // Otherwise a repair copies a failed fill from this node.
        let needs_retry = !node_ids.contains(&self.cluster.info.id);
        let destinations = node_ids.into_iter().map(|node_id| {
            let admission = match self.cluster.is_second_copy(table_id, None, node_id) {
                true => Admission::SecondCopy,
                false => first_copy_admission,
            };
            (node_id, admission)
        });
        if is_bulk {
            let fills = destinations.map(async |(node_id, admission)| {
                if !self.send_extents(node_id, &extents, admission).await && needs_retry {
                    self.retry_fill(node_id, &extents, admission).await;
                }
            });
            return tokio::join!(upload, join_all(fills)).0;
        }
        let (mut groups, mut local_fill) = (Vec::new(), None);
        for (node_id, admission) in destinations {
            if node_id == self.cluster.info.id {
                local_fill = Some(self.insert_extents(&extents, admission));
                continue;
            }
            let pages = self.clone();
            let send = move |extents: Vec<(_, Extent)>| async move {
                let sizes = extents.iter().map(|(_, extent)| extent.get_data().len());
                let _memory = pages.runtime.memory.track(sizes.sum());
                if !pages.send_message(node_id, &extents, admission).await && needs_retry {
                    pages.retry_fill(node_id, &extents, admission).await;
                }
            };
            groups.push((
                node_id,
                self.fill_groups.add_extents((node_id, admission), &extents, send),
            ));
        }
        let (output, _) = tokio::join!(upload, OptionFuture::from(local_fill));
        let fills = join_all(groups.iter().map(|(node_id, group)| async {
            tokio::select! {
                biased;
                () = group.wait_until_finished() => {}
                () = self.cluster.peers.wait_for_stall(*node_id) => {}
            }
        }));
        if tokio::time::timeout(MAX_COMMIT_DELAY, fills).await.is_err() {
            metrics::counter!("pennon_late_fills_total").increment(1);
        }
        output
    }

    /// Caches one extent on this node. `records` has one row for each of its offsets.
    pub async fn insert_row_extent(
        &self,
        pages: &FragmentPages,
        extent_index: u32,
        records: Vec<Bytes>,
        admission: Admission,
    ) {
        let extent = RowExtent::from_index(pages, extent_index);
        let get_records = |offsets: &Range<u32>| {
            &records[(offsets.start - extent.offsets.start) as usize..][..offsets.len()]
        };
        let measure_bytes =
            |offsets: &Range<u32>| get_records(offsets).iter().map(Bytes::len).sum();
        let copy_part =
            |part: RowExtent| (part.get_key(), Extent::from_records(get_records(&part.offsets)));
        let parts: Vec<_> = extent.list_parts(&measure_bytes).into_iter().map(copy_part).collect();
        // The records may keep segments of the cache from the reuse that an insert waits for.
        drop(records);
        for (key, rows) in parts {
            self.cache.insert_with_backpressure(key, rows, admission).await;
        }
    }

    /// Caches an object that the store has confirmed. It is best effort.
    pub async fn fill_object(&self, table_id: TableId, key: &str, data: Bytes) {
        self.record_object_size(table_id, key, data.len() as u64);
        self.fill_stored_file(
            &self.resolve_object(table_id, key, data.len() as u64),
            data,
            Admission::Normal,
        )
        .await;
    }

    /// Caches the contents of a file on the owners of its extents. It is best effort.
    pub async fn fill_stored_file(&self, file: &StoredFile, data: Bytes, admission: Admission) {
        let admission = match self.cluster.catalog.has_cluster_version(FormatVersion::V7) {
            true => file.select_admission(admission),
            false => admission,
        };
        let mut extents_by_owner = BTreeMap::<NodeId, Vec<_>>::new();
        for (key, extent) in file.build_extents(&data) {
            extents_by_owner.entry(self.find_extent_owner(key)).or_default().push((key, extent));
        }
        let send = |(owner, extents): (_, Vec<_>)| async move {
            self.send_extents(owner, &extents, admission).await
        };
        join_all(extents_by_owner.into_iter().map(send)).await;
    }

    /// Answers [`method::INSERT_EXTENTS`].
    pub(crate) async fn serve_fill(&self, body: Bytes) -> Result<()> {
        let (admission, extents) = take_value(&body)
            .map_err(|cause| error!(InvalidInput, "malformed admission of a fill: {cause}"))?;
        self.insert_extents(&decode_extents(body.slice_ref(extents))?, admission).await;
        Ok(())
    }

    async fn insert_extents(&self, extents: &[(ExtentKey, Extent)], admission: Admission) {
        for (key, extent) in extents.iter().cloned() {
            self.cache.insert_with_priority(key, extent, admission).await;
        }
    }

    /// Returns whether the node has confirmed all `extents`.
    pub(super) async fn send_extents(
        &self,
        node_id: NodeId,
        extents: &[(ExtentKey, Extent)],
        admission: Admission,
    ) -> bool {
        if node_id == self.cluster.info.id {
            self.insert_extents(extents, admission).await;
            return true;
        }
        for chunk in extents.chunks(MAX_FILL_EXTENT_COUNT) {
            if !self.send_message(node_id, chunk, admission).await {
                return false;
            }
        }
        true
    }

    /// Returns whether the peer has answered.
    pub(super) async fn send_message(
        &self,
        node_id: NodeId,
        extents: &[(ExtentKey, Extent)],
        admission: Admission,
    ) -> bool {
        let send = async {
            let mut body = encode_message(&admission)?;
            body.parts.extend(encode_extents(extents)?.parts);
            self.cluster.peers.call(node_id, method::INSERT_EXTENTS, body, FILL_TIMEOUT).await
        };
        let Err(error) = send.await else { return true };
        metrics::counter!("pennon_failed_fills_total").increment(1);
        tracing::debug!(%node_id, %error, "cannot fill a replica");
        false
    }
}
