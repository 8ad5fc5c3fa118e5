//! Ranks shards by the fetches a second that each of their bytes gets on other nodes. Warming the
//! highest first takes the most load off those nodes in the least time.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use foldhash::HashMap;
use futures::future::join_all;
use pennon_core::{NodeId, RowId, TableId, TablePlacement};
use pennon_proto::catalog::LoadReport;
use pennon_transport::decode_message;
use tokio::sync::Mutex;

use crate::cluster::{ClusterView, peers::method};

/// Without a peer's report, its tables are warmed last.
const LOAD_REPORT_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_AGE: Duration = Duration::from_secs(5);
/// Subscribing to a table and building its indexes cost as much as copying this many bytes.
const TABLE_OVERHEAD_BYTES: f32 = 1e6;

#[derive(Default)]
struct TableHeat {
    fetches_per_byte: f32,
    /// Ascending.
    fetch_samples: Vec<RowId>,
}

/// It has only the tables that are being fetched.
pub struct Heat(HashMap<TableId, TableHeat>);

impl Heat {
    fn new(reports: impl Iterator<Item = LoadReport>) -> Self {
        let mut tables = HashMap::<_, TableHeat>::default();
        for report in reports {
            for table in report.tables.iter().filter(|table| table.fetches_per_s > 0.0) {
                tables.entry(table.table_id).or_default().fetches_per_byte +=
                    table.fetches_per_s / (table.cached_bytes as f32 + TABLE_OVERHEAD_BYTES);
            }
            for (table_id, row_ids) in report.fetch_samples {
                tables.entry(table_id).or_default().fetch_samples.extend(row_ids);
            }
        }
        tables.values_mut().for_each(|table| table.fetch_samples.sort_unstable());
        Self(tables)
    }

    /// A hotter shard has a higher rank.
    pub fn rank_shard(&self, table_id: TableId, placement: &TablePlacement, index: u32) -> u32 {
        let Some(TableHeat { fetches_per_byte, fetch_samples }) = self.0.get(&table_id) else {
            return 0;
        };
        let count_earlier_samples = |index| match placement.get_first_row_id(index) {
            Some(first_row_id) => fetch_samples.partition_point(|row_id| *row_id < first_row_id),
            None => fetch_samples.len(),
        };
        let sample_count = count_earlier_samples(index + 1) - count_earlier_samples(index);
        let mean_count = fetch_samples.len() as f32 / (1 + placement.split_row_ids.len()) as f32;
        // Positive floats are ordered as their bits.
        (fetches_per_byte * (sample_count + 1) as f32 / (mean_count + 1.0)).to_bits()
    }
}

/// The last measurement.
#[derive(Default)]
pub struct HeatCache(Mutex<Option<(Instant, Arc<Heat>)>>);

impl HeatCache {
    pub async fn get_heat(&self, cluster: &ClusterView) -> Arc<Heat> {
        let mut cached = self.0.lock().await;
        if let Some((_, heat)) = cached.as_ref().filter(|it| it.0.elapsed() < MAX_AGE) {
            return heat.clone();
        }
        let fetch_report = async |node_id| {
            let method = method::GET_LOAD_REPORT;
            let call = cluster.peers.call(node_id, method, Bytes::new(), LOAD_REPORT_TIMEOUT);
            decode_message::<LoadReport>(&call.await?)
        };
        let is_peer = |id: &NodeId| *id != cluster.info.id && cluster.is_reachable(*id);
        let metadata = cluster.catalog.get_metadata();
        let peer_ids = metadata.cache_nodes.keys().copied().filter(is_peer);
        let reports = join_all(peer_ids.map(fetch_report)).await;
        let heat = Arc::new(Heat::new(reports.into_iter().flatten()));
        cached.insert((Instant::now(), heat)).1.clone()
    }
}

#[cfg(test)]
mod tests {
    use pennon_proto::catalog::TableLoad;

    use super::*;

    #[test]
    fn shards_are_ranked_by_their_fetches_for_each_byte() {
        let build_load = |id, cached_bytes| TableLoad {
            page_ratios: Default::default(),
            table_id: TableId(id),
            fetches_per_s: 100.0,
            cached_bytes,
            placed_share: 1.0,
        };
        let heat = Heat::new(std::iter::once(LoadReport {
            tables: vec![build_load(1, 1 << 30), build_load(2, 1 << 30), build_load(3, 1 << 20)],
            fetch_samples: vec![(TableId(1), [15, 3, 10, 19, 12].map(RowId).into())],
            ..LoadReport::default()
        }));
        let whole = TablePlacement::default();
        let split = TablePlacement { split_row_ids: vec![RowId(10), RowId(20)], ..whole.clone() };
        let coldest_first = [
            (4, &whole, 0),
            (1, &split, 2),
            (1, &split, 0),
            (2, &whole, 0),
            (1, &split, 1),
            (3, &whole, 0),
        ];
        let ranks = coldest_first.map(|(id, map, index)| heat.rank_shard(TableId(id), map, index));
        assert!(ranks.is_sorted_by(|left, right| left < right), "{ranks:?}");
    }
}
