//! A local cluster under the history check's load.

use std::{sync::LazyLock, time::Duration};

use anyhow::{Context, Result, ensure};
use pennon_bench::history::{
    ClusterArguments, DirectClient, HistoryReport, HistoryRun, LoadOptions, LocalDeployment,
    SCHEMA, build_batch, encode_batch, parse_row, retry_transient, select_keys, start_cluster,
    wait_for_voters,
};
use pennon_client::{Client, CreateTableOptions, Table};
use pennon_core::{CommitResult, NodeId, Version};
use pennon_dev::Role;
use pennon_proto::service::{VersionSelector, WriteOperation, WriteRequest};
use tokio::sync::{Semaphore, SemaphorePermit};

pub const BINARY: &str = env!("CARGO_BIN_EXE_pennon");
/// Enough commits to span several of each writer.
pub const COMMIT_COUNT: u64 = 100;
/// Several election timeouts, in which a wrong election would happen.
pub const ELECTION_WINDOW: Duration = Duration::from_secs(4);
const DIRECT_TIMEOUT_S: f64 = 120.0;

/// A cluster has seven processes, so a small machine runs one test at a time.
pub async fn reserve_cores() -> SemaphorePermit<'static> {
    static CLUSTERS: LazyLock<Semaphore> = LazyLock::new(|| {
        Semaphore::new(
            std::thread::available_parallelism().map_or(1, |count| count.get().div_ceil(4)),
        )
    });
    CLUSTERS.acquire().await.expect("the semaphore is never closed")
}

pub struct Scenario {
    pub run: HistoryRun,
    pub client: Client,
    /// Its timeout is so long that an error is the node's own refusal.
    pub direct: DirectClient,
    pub cache_ids: Vec<NodeId>,
    pub local: LocalDeployment,
    _permit: SemaphorePermit<'static>,
}

impl Scenario {
    pub async fn start() -> Result<Self> {
        Self::start_with_transaction_lifetime(120).await
    }

    pub async fn start_with_transaction_lifetime(transaction_lifetime_s: u32) -> Result<Self> {
        let permit = reserve_cores().await;
        let local = start_cluster(
            &ClusterArguments::default(),
            transaction_lifetime_s,
            Some(BINARY.into()),
        )
        .await?;
        // Two tables can get the same two cache nodes, which leaves the third with no files.
        let run = HistoryRun::start(
            &local.endpoint,
            LoadOptions { tables: 3, writers: 18, readers: 4, transaction_lifetime_s },
        )
        .await?;
        run.wait_for_commits(COMMIT_COUNT).await?;
        let options = local.endpoint.build_options(1, DIRECT_TIMEOUT_S)?;
        Ok(Self {
            run,
            client: local.cluster.connect().await?,
            direct: DirectClient::connect(&local.endpoint.urls, &options).await?,
            cache_ids: local.cluster.get_node_ids(Role::Cache),
            local,
            _permit: permit,
        })
    }

    /// The leader and the two followers, once all are readmitted.
    pub async fn find_voters(&self) -> Result<[NodeId; 3]> {
        let leader_id = wait_for_voters(&self.client).await?.leader_id;
        let mut node_ids = self.local.cluster.get_node_ids(Role::Catalog);
        node_ids.sort_by_key(|node_id| Some(*node_id) != leader_id);
        node_ids.try_into().ok().context("expected 3 catalog nodes")
    }

    /// A table outside the load, in which key 0 has `value`.
    pub async fn create_table(&self, name: &str, value: u64) -> Result<Table> {
        let options = CreateTableOptions { primary_key: Some("id".into()), retention_s: None };
        Ok(self.client.create_table(name, &SCHEMA, &[build_batch(&[0], value)], options).await?)
    }

    pub fn build_upsert(
        &self,
        table: &Table,
        key: u64,
        value: u64,
        base_version: Option<Version>,
    ) -> WriteRequest {
        WriteRequest {
            table_id: table.get_id(),
            transaction_id: self.client.create_transaction_id(),
            writer_id: value,
            base_version,
            operation: WriteOperation::Upsert(encode_batch(build_batch(&[key], value))),
        }
    }

    /// The final answer of one node.
    pub async fn write_through(
        &self,
        node_id: NodeId,
        request: &WriteRequest,
    ) -> pennon_core::Result<CommitResult> {
        retry_transient(|| self.direct.write_rows(node_id, request)).await
    }

    /// One attempt to read the value of `key` through one node.
    pub async fn read_value(
        &self,
        node_id: NodeId,
        table: &Table,
        version: VersionSelector,
        key: u64,
    ) -> pennon_core::Result<Option<u64>> {
        let reply =
            self.direct.fetch_rows(node_id, table.get_id(), version, select_keys(&[key])).await?;
        Ok(reply.iter_rows().flatten().next().map(|row| parse_row(row).value))
    }

    pub async fn assert_latest_value(
        &self,
        table: &Table,
        key: u64,
        expected_value: Option<u64>,
    ) -> Result<()> {
        for &node_id in &self.cache_ids {
            let value =
                retry_transient(|| self.read_value(node_id, table, VersionSelector::Latest, key))
                    .await?;
            assert_eq!(value, expected_value, "key {key} on node {node_id}");
        }
        Ok(())
    }

    /// Requires that commits continue, and that the whole history keeps every promise.
    pub async fn finish(&self) -> Result<HistoryReport> {
        let progress = self.run.wait_for_commits(COMMIT_COUNT).await;
        let report = self.run.finish(Some(&self.local)).await;
        ensure!(report.passed, "{report}");
        progress.map(|()| report)
    }
}
