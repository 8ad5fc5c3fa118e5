//! A table that is larger than a node, compared with a model.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use arrow::{
    array::{ArrayRef, AsArray, BinaryArray, RecordBatch, UInt64Array},
    datatypes::UInt64Type,
};
use pennon_client::{CreateTableOptions, KeyList, RowSelector, Table, VersionSelector};
use pennon_core::{NodeId, RowId, TablePlacement, Version};
use pennon_dev::Role;

use crate::fixture::{Fixture, wait_until};

const ROW_COUNT: u64 = 28_000;
const VALUE_BYTES: usize = 4096;
const DISK_BYTES: u64 = 112 << 20;

/// For each key, its row id and the number of the write that set its value.
type Model = BTreeMap<u64, (RowId, u64)>;

/// The bytes do not compress.
fn build_value(key: u64, write_number: u64) -> Vec<u8> {
    let mut state = (key << 20 | write_number).wrapping_mul(0x9E37_79B9_7F4A_7C15) | 1;
    let generate_word = |_| {
        state ^= state << 13;
        state ^= state >> 7;
        state ^= state << 17;
        state.to_le_bytes()
    };
    (0..VALUE_BYTES / 8).flat_map(generate_word).collect()
}

fn build_rows(keys: &[u64], write_number: u64) -> RecordBatch {
    let values = keys.iter().map(|key| build_value(*key, write_number));
    let ids: ArrayRef = Arc::new(UInt64Array::from(keys.to_vec()));
    let values: ArrayRef = Arc::new(BinaryArray::from_iter_values(values));
    RecordBatch::try_from_iter([("id", ids), ("value", values)]).unwrap()
}

fn select_keys(keys: &[u64]) -> RowSelector {
    let mut list = KeyList::default();
    keys.iter().for_each(|key| list.push_integer(*key));
    RowSelector::Keys(list)
}

/// Distinct keys from all shards, some of them above those of the load.
fn scatter_keys(numbers: Range<u64>) -> Vec<u64> {
    numbers.map(|number| number * 7919 % (ROW_COUNT + 1001)).collect()
}

struct Scenario {
    fixture: Fixture,
    table: Table,
    model: Model,
    write_count: u64,
}

impl Scenario {
    /// Returns once every shard has a warm copy in each of two zones.
    async fn start() -> Self {
        let fixture = Fixture::start(|options| {
            (options.catalog_node_count, options.cache_node_count) = (1, 4);
            (options.memory_bytes, options.disk_bytes) = (192 << 20, DISK_BYTES);
            options.zone_count = 2;
            options.cache_overrides.set("metrics_token", "token").unwrap();
        })
        .await;
        let client = fixture.cluster.connect().await.unwrap();
        let options = CreateTableOptions { primary_key: Some("id".into()), retention_s: None };
        let schema = build_rows(&[], 0).schema();
        let table = client.create_table("large", &schema, &[], options).await.unwrap();
        let mut scenario = Self { fixture, table, model: Model::new(), write_count: 0 };
        for keys in Vec::from_iter(0..ROW_COUNT).chunks(1000) {
            scenario.upsert_rows(keys).await;
            if keys[0] == ROW_COUNT / 2 {
                scenario.wait_for_placement().await;
            }
        }
        scenario.wait_for_placement().await;
        scenario
    }

    async fn wait_for_placement(&self) -> TablePlacement {
        let get_placement = async || self.table.describe(None).await.unwrap().placement;
        let (cluster, nodes) = (&self.fixture.cluster, self.fixture.cluster.get_nodes());
        let node_ids = cluster.get_node_ids(Role::Cache);
        let get_zone = |id: NodeId| &nodes.iter().find(|node| node.id == id).unwrap().zone;
        wait_until("every node has shards, each warm in two zones", async || {
            let TablePlacement { shards, warming_nodes, .. } = get_placement().await;
            warming_nodes.is_empty()
                && shards.iter().all(|replicas| {
                    replicas.len() == 2 && get_zone(replicas[0]) != get_zone(replicas[1])
                })
                && node_ids.iter().all(|id| shards.iter().any(|replicas| replicas.contains(id)))
        })
        .await;
        get_placement().await
    }

    async fn upsert_rows(&mut self, keys: &[u64]) -> Version {
        self.write_count += 1;
        let rows = build_rows(keys, self.write_count);
        let commit = self.table.upsert(&rows.schema(), &[rows], None).await.unwrap();
        let entries = commit.row_ids.iter().map(|row_id| (row_id, self.write_count));
        self.model.extend(keys.iter().copied().zip(entries));
        commit.version
    }

    /// Compares a get of `keys`, and a take of their row ids, with `model`.
    async fn check_rows(&self, model: &Model, version: VersionSelector, keys: &[u64]) {
        let row_ids = keys.iter().map(|key| model.get(key).map_or(RowId(1 << 40), |row| row.0));
        let expected =
            keys.iter().filter_map(|key| Some((*key, build_value(*key, model.get(key)?.1))));
        let expected: Vec<_> = expected.collect();
        for rows in [select_keys(keys), RowSelector::RowIds(row_ids.collect())] {
            let batch =
                self.table.fetch(version, rows, None).await.unwrap().to_record_batch().unwrap();
            let keys = batch["id"].as_primitive::<UInt64Type>().values().iter().copied();
            let values = batch["value"].as_binary::<i32>().iter().flatten().map(<[u8]>::to_vec);
            assert!(keys.zip(values).eq(expected.iter().cloned()), "wrong rows at {version:?}");
        }
    }

    async fn check_all_rows(&self) {
        for keys in scatter_keys(0..ROW_COUNT + 1001).chunks(100) {
            self.check_rows(&self.model, VersionSelector::Latest, keys).await;
        }
    }

    /// One value for each cache node.
    async fn read_metric(&self, name: &str) -> Vec<f64> {
        let (mut values, client) = (Vec::new(), reqwest::Client::new());
        for node in self.fixture.cluster.get_nodes().iter().filter(|it| it.role == Role::Cache) {
            let request = client.get(format!("http://{}/metrics", node.metrics_address));
            let text = request.bearer_auth("token").send().await.unwrap().text().await.unwrap();
            let value = text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok());
            values.push(value.unwrap_or(0.0));
        }
        values
    }

    async fn assert_no_row_was_loaded(&self) {
        for name in ["pennon_row_extent_store_loads_total", "pennon_row_store_loads_total"] {
            assert_eq!(self.read_metric(name).await, [0.0; 4], "{name}");
        }
    }
}

#[tokio::test]
async fn table_larger_than_a_node_is_read_from_the_caches_through_upserts_and_a_lost_node() {
    let mut scenario = Scenario::start().await;
    let (old_version, old_model) =
        (scenario.upsert_rows(&[5, ROW_COUNT - 5]).await, scenario.model.clone());
    // Small commits that are merged, and one of several extents.
    for numbers in (0..100).map(|index| 4 * index..4 * index + 4).chain(std::iter::once(400..1400))
    {
        let keys = scatter_keys(numbers);
        scenario.upsert_rows(&keys).await;
        scenario.check_rows(&scenario.model, VersionSelector::Latest, &keys).await;
    }
    let deleted_keys = scatter_keys(395..405);
    scenario.table.delete(select_keys(&deleted_keys), None).await.unwrap();
    scenario.model.retain(|key, _| !deleted_keys.contains(key));
    let count_merges = async || scenario.read_metric("pennon_compactions_total").await;
    wait_until("a merge", async || count_merges().await.iter().sum::<f64>() > 0.0).await;
    let old_keys = scatter_keys(0..100);
    scenario.check_rows(&old_model, VersionSelector::Pinned(old_version), &old_keys).await;
    scenario.check_all_rows().await;
    scenario.assert_no_row_was_loaded().await;

    // The primary of shard 0 has the keys and takes the writes.
    let (cluster, placement) = (&scenario.fixture.cluster, scenario.wait_for_placement().await);
    let node_id = placement.get_primary().unwrap();
    cluster.kill_node(node_id).await.unwrap();
    scenario.check_rows(&scenario.model, VersionSelector::Latest, &old_keys).await;
    cluster.wipe_node(node_id).await.unwrap();
    cluster.start_node(node_id).unwrap();
    cluster.wait_until_ready().await.unwrap();
    scenario.wait_for_placement().await;
    // The refilled copies are now the only ones of the shards that this node has too.
    let other_id = placement.get_replicas(0)[1];
    cluster.kill_node(other_id).await.unwrap();
    scenario.check_all_rows().await;
    cluster.start_node(other_id).unwrap();
    cluster.wait_until_ready().await.unwrap();
    scenario.assert_no_row_was_loaded().await;
}

#[tokio::test]
async fn merge_of_scattered_rows_writes_a_file_for_each_shard_and_reads_no_store() {
    let mut scenario = Scenario::start().await;
    // The rows of the four shards before the tail, in an order that spreads each commit over them.
    let split_row_ids = scenario.wait_for_placement().await.split_row_ids;
    let [first_key, end_key] = [6, 2].map(|count| split_row_ids[split_row_ids.len() - count].0);
    let keys =
        (0..end_key - first_key).map(|index| first_key + index * 7919 % (end_key - first_key));
    let keys: Vec<_> = keys.collect();
    let version = scenario.table.describe(None).await.unwrap().version;
    let old_model = scenario.model.clone();
    for keys in keys.chunks(70) {
        scenario.upsert_rows(keys).await;
    }
    let count_cuts = async || scenario.read_metric("pennon_cut_compactions_total").await;
    wait_until("a merge is cut", async || count_cuts().await.iter().sum::<f64>() > 0.0).await;
    scenario.check_all_rows().await;
    scenario.assert_no_row_was_loaded().await;
    assert_eq!(scenario.read_metric("pennon_compaction_store_reads_total").await, [0.0; 4]);
    scenario.check_rows(&old_model, VersionSelector::Pinned(version), &keys[..100]).await;
    // The keys now name rows in several new fragments.
    scenario.upsert_rows(&keys[..100]).await;
    scenario.check_rows(&scenario.model, VersionSelector::Latest, &keys[..200]).await;
}

#[tokio::test]
async fn rows_of_all_shards_are_read_again_after_every_cache_is_lost() {
    let mut scenario = Scenario::start().await;
    scenario.upsert_rows(&scatter_keys(0..1000)).await;
    let cluster = &scenario.fixture.cluster;
    let node_ids = cluster.get_node_ids(Role::Cache);
    for &node_id in &node_ids {
        cluster.kill_node(node_id).await.unwrap();
        cluster.wipe_node(node_id).await.unwrap();
    }
    node_ids.iter().for_each(|node_id| cluster.start_node(*node_id).unwrap());
    cluster.wait_until_ready().await.unwrap();
    scenario.check_all_rows().await;
}
