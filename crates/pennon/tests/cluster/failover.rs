//! A client keeps writing and reading, with no error, while nodes fail or restart.

use std::cell::Cell;

use futures::future::join_all;
use pennon_client::{KeyList, RowSelector, Table, VersionSelector, fetch_cluster_status};
use pennon_dev::Role;

use crate::fixture::{Fixture, build_row, wait_until};

#[derive(Default)]
struct Traffic {
    last_key: Cell<u64>,
    commit_count: Cell<u64>,
    is_stopped: Cell<bool>,
}

impl Traffic {
    /// Runs four writers beside `faults`, and checks that each commit landed exactly once.
    async fn run(&self, table: &Table, faults: impl Future<Output = ()>) {
        let faults = async {
            self.wait_for_commits().await;
            faults.await;
            self.is_stopped.set(true);
        };
        tokio::join!(join_all((0..4).map(|_| self.write_and_read(table))), faults);
        assert_eq!(table.describe(None).await.unwrap().row_count, self.commit_count.get() + 1);
    }

    async fn write_and_read(&self, table: &Table) {
        while !self.is_stopped.get() {
            self.last_key.update(|key| key + 1);
            let key = self.last_key.get();
            let row = build_row(key);
            let commit = table.append(&row.schema(), &[row]).await.unwrap();
            for version in [VersionSelector::Pinned(commit.version), VersionSelector::Latest] {
                assert_row_exists(table, version, key).await;
            }
            self.commit_count.update(|count| count + 1);
        }
    }

    async fn wait_for_commits(&self) {
        let target_count = self.commit_count.get() + 20;
        wait_until("more commits land", async || self.commit_count.get() >= target_count).await;
    }
}

async fn assert_row_exists(table: &Table, version: VersionSelector, key: u64) {
    let mut keys = KeyList::default();
    keys.push_integer(key);
    let rows = table.fetch(version, RowSelector::Keys(keys), None).await.unwrap();
    assert_eq!(rows.to_record_batch().unwrap().columns(), build_row(key).columns());
}

#[tokio::test]
async fn rolling_restart_over_tls_fails_no_request() {
    let fixture =
        Fixture::start(|options| (options.uses_tls, options.disk_bytes) = (true, 256 << 20)).await;
    let (cluster, table, traffic) =
        (&fixture.cluster, fixture.create_table("memories").await, Traffic::default());
    let restart_nodes = async {
        for node_id in
            [Role::Catalog, Role::Cache].into_iter().flat_map(|role| cluster.get_node_ids(role))
        {
            cluster.stop_node(node_id).await.unwrap();
            traffic.wait_for_commits().await;
            cluster.start_node(node_id).unwrap();
            cluster.wait_until_ready().await.unwrap();
            traffic.wait_for_commits().await;
        }
    };
    traffic.run(&table, restart_nodes).await;
}

#[tokio::test]
async fn paused_or_killed_primary_fails_no_request() {
    let fixture = Fixture::start(|_| {}).await;
    let (cluster, table, traffic) =
        (&fixture.cluster, fixture.create_table("memories").await, Traffic::default());
    let find_primary =
        async || table.describe(None).await.unwrap().placement.get_primary().unwrap();
    let disturb_primary = async {
        let node_id = find_primary().await;
        cluster.pause_node(node_id).unwrap();
        traffic.wait_for_commits().await;
        cluster.resume_node(node_id).unwrap();
        cluster.wait_until_ready().await.unwrap();

        let node_id = find_primary().await;
        cluster.kill_node(node_id).await.unwrap();
        traffic.wait_for_commits().await;
        cluster.wipe_node(node_id).await.unwrap();
        cluster.start_node(node_id).unwrap();
        cluster.wait_until_ready().await.unwrap();
        traffic.wait_for_commits().await;
    };
    traffic.run(&table, disturb_primary).await;
}

#[tokio::test]
async fn client_and_commits_survive_the_death_of_every_process() {
    let fixture = Fixture::start(|_| {}).await;
    let (table, traffic) = (fixture.create_table("memories").await, Traffic::default());
    traffic.run(&table, async {}).await;
    let _fixture = fixture.restart(|_| {}).await;
    for key in 0..=traffic.last_key.get() {
        assert_row_exists(&table, VersionSelector::Latest, key).await;
    }
}

#[tokio::test]
async fn node_that_drains_when_it_stops_takes_tables_again_when_it_starts() {
    let fixture =
        Fixture::start(|options| options.cache_overrides.set("drain_timeout_s", 5).unwrap()).await;
    let cluster = &fixture.cluster;
    fixture.create_table("memories").await;
    let (node_id, other_url) = (cluster.get_node_ids(Role::Cache)[0], &cluster.get_urls()[1]);
    let is_draining = async || {
        let status =
            fetch_cluster_status(&[other_url], &cluster.build_client_options()).await.unwrap();
        status.cache_nodes.iter().any(|node| node.id == node_id && node.is_draining)
    };
    cluster.stop_node(node_id).await.unwrap();
    wait_until("the node is draining", &is_draining).await;
    cluster.start_node(node_id).unwrap();
    wait_until("the node is no longer draining", async || !is_draining().await).await;
}
