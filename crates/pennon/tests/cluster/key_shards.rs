//! A table of narrow rows whose keys are partitioned, compared with a model.

use std::{collections::BTreeMap, sync::Arc};

use arrow::{
    array::{ArrayRef, AsArray, RecordBatch, UInt64Array},
    datatypes::UInt64Type,
};
use pennon_client::{CreateTableOptions, KeyList, RowSelector, Table, VersionSelector};
use pennon_core::{ErrorKind, TablePlacement};
use pennon_dev::Role;

use crate::fixture::{Fixture, wait_until};

const ROW_COUNT: u64 = 2_000_000;
const COMMIT_ROW_COUNT: u64 = 100_000;

/// The value of each row that has changed since the load, or `None` if it is deleted.
type Changes = BTreeMap<u64, Option<u64>>;

/// The keys of consecutive numbers are scattered, so no directory is skipped for its bounds.
fn get_key(number: u64) -> u64 {
    number.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 1
}

fn build_rows(numbers: &[u64], offset: u64) -> RecordBatch {
    let keys = UInt64Array::from_iter_values(numbers.iter().copied().map(get_key));
    let values = UInt64Array::from_iter_values(numbers.iter().map(|number| number + offset));
    let columns: [(_, ArrayRef); 2] = [("id", Arc::new(keys)), ("value", Arc::new(values))];
    RecordBatch::try_from_iter(columns).unwrap()
}

fn select_keys(numbers: &[u64]) -> RowSelector {
    let mut keys = KeyList::default();
    numbers.iter().for_each(|number| keys.push_integer(get_key(*number)));
    RowSelector::Keys(keys)
}

/// Distinct numbers, about a hundredth of them above those of the load.
fn scatter_numbers(indexes: std::ops::Range<u64>) -> Vec<u64> {
    indexes.map(|index| index * 104_729 % (ROW_COUNT + 20_011)).collect()
}

async fn check_rows(table: &Table, changes: &Changes, version: VersionSelector, numbers: &[u64]) {
    let get_row = |number: &u64| {
        let loaded_value = (*number < ROW_COUNT).then_some(*number);
        Some((get_key(*number), changes.get(number).copied().unwrap_or(loaded_value)?))
    };
    for numbers in numbers.chunks(500) {
        let rows = table.fetch(version, select_keys(numbers), None).await.unwrap();
        let batch = rows.to_record_batch().unwrap();
        let [keys, values] = ["id", "value"]
            .map(|name| batch[name].as_primitive::<UInt64Type>().values().iter().copied());
        assert!(keys.zip(values).eq(numbers.iter().filter_map(get_row)), "rows at {version:?}");
    }
}

async fn wait_for_key_shards(fixture: &Fixture, table: &Table) -> TablePlacement {
    let get_placement = async || table.describe(None).await.unwrap().placement;
    let node_ids = fixture.cluster.get_node_ids(Role::Cache);
    wait_until("no node has all keys, and every shard has two warm copies", async || {
        let placement = get_placement().await;
        let slices = node_ids.iter().map(|id| placement.list_key_slices(*id).iter().count());
        placement.warming_nodes.is_empty()
            && placement.shards.iter().all(|replicas| replicas.len() == 2)
            && placement.has_key_shards()
            && slices.max() < Some(64)
    })
    .await;
    get_placement().await
}

#[tokio::test]
async fn partitioned_keys_are_found_through_writes_and_the_loss_of_nodes() {
    let fixture = Fixture::start(|options| {
        (options.catalog_node_count, options.cache_node_count) = (1, 4);
        (options.memory_bytes, options.disk_bytes) = (128 << 20, 96 << 20);
    })
    .await;
    let (cluster, schema) = (&fixture.cluster, build_rows(&[], 0).schema());
    let options = CreateTableOptions { primary_key: Some("id".into()), retention_s: None };
    let client = cluster.connect().await.unwrap();
    let table = client.create_table("narrow", &schema, &[], options).await.unwrap();
    for numbers in Vec::from_iter(0..ROW_COUNT).chunks(COMMIT_ROW_COUNT as usize) {
        table.append(&schema, &[build_rows(numbers, 0)]).await.unwrap();
        if numbers[0] == ROW_COUNT / 4 * 3 {
            wait_for_key_shards(&fixture, &table).await;
        }
    }
    let loaded_version = table.describe(None).await.unwrap().version;
    let (mut changes, latest) = (Changes::new(), VersionSelector::Latest);

    // The writer holds only some of the slices of these keys.
    for number in scatter_numbers(0..12).into_iter().filter(|number| *number < ROW_COUNT) {
        let result = table.append(&schema, &[build_rows(&[number], 1)]).await;
        assert_eq!(result.unwrap_err().kind, ErrorKind::DuplicateKey);
    }
    // Small commits that are merged, and bulk ones with a whole run and with sliced ones.
    let commits = (0..80).map(|index| 4 * index..4 * index + 4).chain([200..3000, 2000..12_000]);
    for (offset, numbers) in (1..).zip(commits.map(scatter_numbers)) {
        table.upsert(&schema, &[build_rows(&numbers, offset)], None).await.unwrap();
        changes.extend(numbers.iter().map(|number| (*number, Some(number + offset))));
        check_rows(&table, &changes, latest, &numbers).await;
    }
    let deleted_numbers = scatter_numbers(11_900..12_100);
    table.delete(select_keys(&deleted_numbers), None).await.unwrap();
    changes.extend(deleted_numbers.iter().map(|number| (*number, None)));
    let numbers = scatter_numbers(0..14_000);
    check_rows(&table, &changes, latest, &numbers).await;
    check_rows(&table, &Changes::new(), VersionSelector::Pinned(loaded_version), &numbers).await;

    let writer_id = wait_for_key_shards(&fixture, &table).await.get_primary().unwrap();
    cluster.kill_node(writer_id).await.unwrap();
    table.upsert(&schema, &[build_rows(&numbers[..100], 1000)], None).await.unwrap();
    changes.extend(numbers[..100].iter().map(|number| (*number, Some(number + 1000))));
    check_rows(&table, &changes, latest, &numbers).await;

    // Every node then builds its slices from the key column.
    let node_ids = cluster.get_node_ids(Role::Cache);
    for &node_id in &node_ids {
        if node_id != writer_id {
            cluster.kill_node(node_id).await.unwrap();
        }
        cluster.wipe_node(node_id).await.unwrap();
    }
    node_ids.iter().for_each(|node_id| cluster.start_node(*node_id).unwrap());
    cluster.wait_until_ready().await.unwrap();
    check_rows(&table, &changes, latest, &numbers).await;
    check_rows(&table, &Changes::new(), VersionSelector::Pinned(loaded_version), &numbers).await;
}
