use std::{sync::Arc, time::Duration};

use arrow::array::{ArrayRef, RecordBatch, StringArray, UInt64Array};
use pennon_client::{CreateTableOptions, Table};
use pennon_dev::{ClusterOptions, LocalCluster};
use tempfile::TempDir;
use tokio::sync::{Semaphore, SemaphorePermit};

pub const BINARY: &str = env!("CARGO_BIN_EXE_pennon");

/// Each cluster has seven processes, so only a few run at once.
static CLUSTER_PERMITS: Semaphore = Semaphore::const_new(3);

pub struct Fixture {
    pub cluster: LocalCluster,
    pub options: ClusterOptions,
    _directory: TempDir,
    _permit: SemaphorePermit<'static>,
}

impl Fixture {
    pub async fn start(configure: impl FnOnce(&mut ClusterOptions)) -> Self {
        let permit = CLUSTER_PERMITS.acquire().await.unwrap();
        let directory = tempfile::tempdir().unwrap();
        let mut options = ClusterOptions {
            binary: BINARY.into(),
            ..ClusterOptions::new(directory.path()).unwrap()
        };
        options.store_overrides.set("behavior.latency_ms", [2, 5]).unwrap();
        options.cache_overrides.set("worker_threads", 2).unwrap();
        configure(&mut options);
        let cluster = LocalCluster::start(options.clone()).await.unwrap();
        Self { cluster, options, _directory: directory, _permit: permit }
    }

    /// Kills every process, calls `while_stopped`, and starts the cluster again.
    pub async fn restart(self, while_stopped: impl FnOnce(&ClusterOptions)) -> Self {
        drop(self.cluster);
        while_stopped(&self.options);
        Self { cluster: LocalCluster::start(self.options.clone()).await.unwrap(), ..self }
    }

    /// The table holds the row with key 0.
    pub async fn create_table(&self, name: &str) -> Table {
        let (client, row) = (self.cluster.connect().await.unwrap(), build_row(0));
        let options = CreateTableOptions { primary_key: Some("id".into()), retention_s: None };
        client.create_table(name, &row.schema(), &[row], options).await.unwrap()
    }
}

pub fn build_row(key: u64) -> RecordBatch {
    let ids: ArrayRef = Arc::new(UInt64Array::from(vec![key]));
    RecordBatch::try_from_iter([
        ("id", ids),
        ("text", Arc::new(StringArray::from(vec![format!("row {key}")]))),
    ])
    .unwrap()
}

pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let result = tokio::time::timeout(Duration::from_secs(120), wait).await;
    result.unwrap_or_else(|_| panic!("timed out waiting until {description}"));
}
