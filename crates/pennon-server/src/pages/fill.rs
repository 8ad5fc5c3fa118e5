//! Puts the pages of a new file into the caches before its commit, so that it causes no miss.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use pennon_cache::{Admission, Extent, ExtentKey};
use pennon_core::{DataFile, NodeId, TableId};
use pennon_rows::EncodedRows;

use super::{FragmentPages, PageLayout, PageStore, StoredFile, row_extent::RowExtent};
use crate::cluster::peers::{encode_extents, method};

/// A replica that misses a fill copies the pages from a peer when it sees the commit.
const FILL_TIMEOUT: Duration = Duration::from_millis(500);
const MIN_BULK_BYTES: usize = 256 << 10;
const MAX_FILL_EXTENT_COUNT: usize = 4;

impl PageStore {
    /// Caches `rows`, which start at `first_offset` of a new fragment with `files` and `row_count`
    /// rows, on the table's replicas, or on this node if it has none. Only whole extents are cached, so
    /// split a fragment at multiples of [`super::get_rows_per_extent`]. It is best effort, and a
    /// paused replica delays it by `FILL_TIMEOUT`.
    pub async fn fill_row_pages(
        self: &Arc<Self>,
        table_id: TableId,
        schema_hash: u64,
        files: &[DataFile],
        row_count: u32,
        first_offset: u32,
        rows: EncodedRows,
    ) {
        let layout = PageLayout::new(table_id, schema_hash, files, row_count);
        let get_record_offsets = |offsets: &Range<u32>| {
            let start = offsets.start.checked_sub(first_offset)? as usize;
            rows.offsets.get(start..=start + offsets.len())
        };
        let measure_bytes = |offsets: &Range<u32>| {
            get_record_offsets(offsets)
                .map_or(0, |bounds| (bounds[offsets.len()] - bounds[0]) as usize)
        };
        let list_parts = |extent_index| {
            let offsets = layout.get_extent_offsets(extent_index, row_count);
            RowExtent::new(layout.get_extent_key(extent_index), offsets).list_parts(&measure_bytes)
        };
        let build_extent = |part: RowExtent| {
            let record_offsets = get_record_offsets(&part.offsets)?.to_vec();
            Some((part.get_key(), Extent::new(rows.data.clone(), record_offsets)))
        };
        let end_offset = row_count.min(first_offset + rows.get_row_count() as u32);
        let extent_indexes =
            layout.get_extent_index(first_offset)..layout.count_extents(end_offset);
        let extents: Vec<_> =
            extent_indexes.flat_map(list_parts).filter_map(build_extent).collect();
        let mut node_ids = self.cluster.list_replicas(table_id, None);
        if node_ids.is_empty() {
            node_ids.push(self.cluster.info.id);
        }
        // A bulk load fills the caches faster than placement drops second copies. Those must be
        // evicted before any primary's copy.
        let (is_bulk, extents) = (rows.data.len() >= MIN_BULK_BYTES, &extents);
        let send_extents = |(position, node_id)| {
            let admission =
                if is_bulk && position > 0 { Admission::Scan } else { Admission::Normal };
            self.send_extents(node_id, extents, admission)
        };
        join_all(node_ids.into_iter().enumerate().map(send_extents)).await;
    }

    /// Caches one extent on this node. `records` has one row for each of its offsets.
    pub async fn insert_row_extent(
        &self,
        pages: &FragmentPages,
        extent_index: u32,
        records: &[Bytes],
    ) {
        let extent = RowExtent::from_index(pages, extent_index);
        let get_records = |offsets: &Range<u32>| {
            &records[(offsets.start - extent.offsets.start) as usize..][..offsets.len()]
        };
        let measure_bytes =
            |offsets: &Range<u32>| get_records(offsets).iter().map(Bytes::len).sum();
        for part in extent.list_parts(&measure_bytes) {
            let rows = Extent::from_records(get_records(&part.offsets));
            self.cache.insert_with_backpressure(part.get_key(), rows, Admission::Normal).await;
        }
    }

    /// Caches an object that the store has confirmed. It is best effort.
    pub async fn fill_object(&self, table_id: TableId, key: &str, data: Bytes) {
        self.record_object_size(table_id, key, data.len() as u64);
        self.fill_stored_file(&StoredFile::for_object(table_id, key, data.len() as u64), data)
            .await;
    }

    /// Caches the contents of a file on the owners of its extents. It is best effort.
    pub async fn fill_stored_file(&self, file: &StoredFile, data: Bytes) {
        let mut extents_by_owner = BTreeMap::<NodeId, Vec<_>>::new();
        for (key, extent) in file.build_extents(&data) {
            extents_by_owner.entry(self.find_extent_owner(key)).or_default().push((key, extent));
        }
        join_all(
            extents_by_owner
                .iter()
                .map(|(owner, extents)| self.send_extents(*owner, extents, Admission::Normal)),
        )
        .await;
    }

    /// Answers [`method::INSERT_EXTENTS`].
    pub(crate) async fn insert_extents(
        &self,
        extents: &[(ExtentKey, Extent)],
        admission: Admission,
    ) {
        for (key, extent) in extents {
            match extent.get_data().len() {
                ..MIN_BULK_BYTES if extents.len() == 1 => {
                    self.cache.insert(*key, extent.clone(), admission)
                }
                _ => self.cache.insert_with_backpressure(*key, extent.clone(), admission).await,
            }
        }
    }

    async fn send_extents(
        &self,
        node_id: NodeId,
        extents: &[(ExtentKey, Extent)],
        admission: Admission,
    ) {
        if node_id == self.cluster.info.id {
            return self.insert_extents(extents, admission).await;
        }
        let method = match admission {
            Admission::Normal | Admission::Bulk => method::INSERT_EXTENTS,
            Admission::Scan | Admission::SecondCopy => method::INSERT_SPARE_EXTENTS,
        };
        for chunk in extents.chunks(MAX_FILL_EXTENT_COUNT) {
            let send = async {
                self.cluster.peers.call(node_id, method, encode_extents(chunk)?, FILL_TIMEOUT).await
            };
            if let Err(error) = send.await {
                metrics::counter!("pennon_failed_fills_total").increment(1);
                return tracing::debug!(%node_id, %error, "cannot fill a replica");
            }
        }
    }
}
