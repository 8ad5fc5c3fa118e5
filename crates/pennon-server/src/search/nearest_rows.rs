//! The nearest rows that a search has read, with their requested columns, which spare it a fetch.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use pennon_core::{Result, RowId};
use pennon_proto::service::{FetchReply, FetchReplyEncoder, FetchRequest, RowSelector};
use pennon_search::{Neighbor, TopK};
use pennon_transport::Body;

use super::SearchHits;
use crate::{
    fetch::{FetchOrigin, Fetcher},
    pages::NamedProjection,
};

/// A search that would keep more fetches its hits instead.
const MAX_KEPT_BYTES: usize = 256 << 10;
const KEPT_ROW_OVERHEAD_BYTES: usize = 64;

pub struct NearestRows {
    /// The capacity of `neighbors`.
    pub k: usize,
    /// The rows that earlier pages of the query have returned.
    offset: usize,
    /// They precede `neighbors`, whatever their distances.
    settled_neighbors: Vec<Neighbor<RowId>>,
    neighbors: TopK<RowId>,
    projection: Option<NamedProjection>,
    /// Also those that nearer rows have displaced. They are copies, which keep no memory of the page cache.
    kept_rows: HashMap<RowId, Bytes>,
    inserted_bytes: usize,
}

impl NearestRows {
    /// With no `projection`, all columns are requested.
    pub fn new(k: usize, offset: usize, projection: Option<NamedProjection>) -> Self {
        let (settled_neighbors, kept_rows, inserted_bytes) = Default::default();
        let neighbors = TopK::new(k);
        Self { k, offset, settled_neighbors, neighbors, projection, kept_rows, inserted_bytes }
    }

    /// Precedes more probes for the missing rows. An earlier page that these probes have filled has not
    /// seen those rows, so they must not displace the ones found so far.
    pub fn settle_found_rows(&mut self) {
        if self.offset > 0 {
            self.k -= self.neighbors.get_count();
            let found = std::mem::replace(&mut self.neighbors, TopK::new(self.k));
            self.settled_neighbors.extend(found.into_sorted_neighbors());
        }
    }

    pub fn is_full(&self) -> bool {
        self.neighbors.is_full()
    }

    /// A row at a greater distance is not among the nearest.
    pub fn get_max_distance(&self) -> f32 {
        self.neighbors.get_max_distance()
    }

    /// `row` has all columns.
    pub fn insert(&mut self, neighbor: Neighbor<RowId>, row: &Bytes) -> Result<()> {
        self.neighbors.insert(neighbor);
        if self.inserted_bytes <= MAX_KEPT_BYTES {
            let projected = self.projection.as_ref().map(|it| it.1.project_row(row)).transpose()?;
            let row = projected.as_ref().unwrap_or(row);
            self.inserted_bytes += row.len() + KEPT_ROW_OVERHEAD_BYTES;
            if self.inserted_bytes <= MAX_KEPT_BYTES {
                self.kept_rows.insert(neighbor.id, Bytes::copy_from_slice(row));
            }
        }
        Ok(())
    }

    /// `build_fetch` gets the row ids, nearest first from the offset on.
    pub fn into_hits(
        mut self,
        build_fetch: impl FnOnce(RowSelector) -> FetchRequest,
    ) -> SearchHits {
        let mut neighbors = self.settled_neighbors;
        neighbors.extend(self.neighbors.into_sorted_neighbors());
        neighbors.get_mut(self.offset..).unwrap_or_default().sort_unstable();
        let (row_ids, distances): (Vec<_>, _) =
            neighbors.iter().map(|it| (it.id, it.distance)).unzip();
        let rows = row_ids.iter().map(|id| self.kept_rows.remove_entry(id)).collect();
        SearchHits { fetch: build_fetch(RowSelector::RowIds(row_ids)), distances, rows }
    }
}

/// The reply to the fetch of `hits`.
pub async fn encode_hit_rows(fetcher: &Arc<Fetcher>, hits: &SearchHits) -> Result<Body> {
    let Some(rows) = &hits.rows else {
        return fetcher.answer_fetch(&hits.fetch, FetchOrigin::Client, None).await;
    };
    // A fetch of no rows checks that the version is retained, and has the reply's header.
    let fetch = FetchRequest { rows: RowSelector::RowIds(Vec::new()), ..hits.fetch.clone() };
    let reply = fetcher.answer_fetch(&fetch, FetchOrigin::Client, None).await?;
    let mut encoder =
        FetchReplyEncoder::new(&FetchReply::decode(reply.into_bytes())?.header, rows.len());
    for (row_id, row) in rows {
        encoder.copy_row_parts(*row_id, [&row[..]]);
    }
    Ok(encoder.finish())
}
