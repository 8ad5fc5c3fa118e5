//! The life cycle of one history check: load, the caller's faults, the audit and the report.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use anyhow::{Context, Result, ensure};
use clap::builder::ArgPredicate;
use futures::future::try_join_all;
use parking_lot::Mutex;
use pennon_client::{Client, CreateTableOptions};
use pennon_core::{NodeId, Version};
use pennon_dev::Role;
use pennon_proto::service::VersionSelector;
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use super::{
    SIGNAL_DELAY_S,
    direct::DirectClient,
    faults::{Fault, FaultKind},
    record::{Purpose, TableRecord, Write},
    report::HistoryReport,
    rows::{SCHEMA, build_batch},
    sessions::{EDITED_KEY_COUNT, Sessions, TableState},
};
use crate::{
    clock::{RunClock, get_monotonic_s, sleep_for},
    deployment::LocalDeployment,
    generator::KEY_COLUMN,
    service::{
        Endpoint, create_table_name_prefix, list_versions_after, retry_transient, wait_for_voters,
    },
    workload::Operation,
};

/// Of a request through the client library, and of one sent to a chosen node.
const CLIENT_TIMEOUT_S: f64 = 5.0;
const DIRECT_TIMEOUT_S: f64 = 2.0;
const SETUP_TIMEOUT_S: f64 = 90.0;
const COMMIT_WAIT_TIMEOUT_S: f64 = 120.0;
/// Tables alternate between these, so that the busiest table has the short one.
const RETENTIONS_S: [u64; 2] = [3, 86_400];
const FAULT_WRITE_COUNT: u64 = 12;
const AUDIT_FETCH_KEY_COUNT: usize = 1024;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct LoadOptions {
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u32).range(1..))]
    pub tables: u32,
    /// Clients that each keep one commit in flight
    #[arg(long, default_value_t = 48)]
    pub writers: u32,
    /// Clients that each send about 100 reads a second
    #[arg(long, default_value_t = 24)]
    pub readers: u32,
    /// The catalog's transaction_lifetime_s, for which a write is retried. Cleanup deletes files
    /// after twice this time. A local cluster gets this setting
    #[arg(long, default_value_t = 20, default_value_if("url", ArgPredicate::IsPresent, "120"))]
    pub transaction_lifetime_s: u32,
}

/// Clients that run and record from [`Self::start`] until [`Self::finish`].
pub struct HistoryRun {
    sessions: Arc<Sessions>,
    faults: Mutex<Vec<Fault>>,
}

impl HistoryRun {
    pub async fn start(endpoint: &Endpoint, options: LoadOptions) -> Result<Self> {
        let clock = RunClock { origin_s: get_monotonic_s() };
        let (setup_client, client) = (
            &endpoint.connect_client(1, SETUP_TIMEOUT_S).await?,
            endpoint.connect_client(1, CLIENT_TIMEOUT_S).await?,
        );
        let prefix = create_table_name_prefix("history");
        let tables = (0..options.tables as usize).map(|index| {
            let record = TableRecord {
                name: format!("{prefix}{index}"),
                retention_s: RETENTIONS_S[index % 2],
                ..TableRecord::default()
            };
            create_table(setup_client, &client, record, clock)
        });
        let sessions = Arc::new(Sessions {
            tables: try_join_all(tables).await?,
            direct: DirectClient::connect(
                &endpoint.urls,
                &endpoint.build_options(1, DIRECT_TIMEOUT_S)?,
            )
            .await?,
            client,
            clock,
            transaction_lifetime_s: options.transaction_lifetime_s.into(),
            stop: CancellationToken::new(),
            tasks: TaskTracker::new(),
            next_value: AtomicU64::new(1),
            acknowledged_count: AtomicU64::new(0),
            transient_counts: Mutex::default(),
        });
        for index in 0..options.writers {
            // The writers that only use the client library show when commits resume.
            sessions.tasks.spawn(sessions.clone().run_writer(index % 2 == 0));
        }
        for _ in 0..options.readers {
            sessions.tasks.spawn(sessions.clone().run_reader());
        }
        for index in 0..sessions.tables.len() {
            sessions.tasks.spawn(sessions.clone().run_version_observer(index));
            sessions.tasks.spawn(sessions.clone().run_version_holder(index));
        }
        Ok(Self { sessions, faults: Mutex::default() })
    }

    pub fn get_client(&self) -> &Client {
        &self.sessions.client
    }

    pub fn get_direct_client(&self) -> &DirectClient {
        &self.sessions.direct
    }

    /// Seconds since the start.
    pub fn get_time_s(&self) -> f64 {
        self.sessions.clock.get_time_s()
    }

    /// Waits until `count` more acknowledgements have arrived.
    pub async fn wait_for_commits(&self, count: u64) -> Result<()> {
        let get_count = || self.sessions.acknowledged_count.load(Relaxed);
        let (target_count, deadline_s) =
            (get_count() + count, self.get_time_s() + COMMIT_WAIT_TIMEOUT_S);
        while get_count() < target_count {
            ensure!(
                self.get_time_s() < deadline_s,
                "{count} commits took over {COMMIT_WAIT_TIMEOUT_S} s"
            );
            sleep_for(0.01).await;
        }
        Ok(())
    }

    /// Records that a fault is in force while `action` runs.
    pub async fn hold_fault<T>(
        &self,
        kind: FaultKind,
        node_ids: &[NodeId],
        action: impl Future<Output = T>,
    ) -> T {
        sleep_for(SIGNAL_DELAY_S).await;
        let start_s = self.get_time_s();
        // The writers may all be waiting for commits that started before the fault.
        for writer_id in 0..FAULT_WRITE_COUNT {
            self.sessions.tasks.spawn(self.sessions.clone().execute_write(writer_id, true));
        }
        let output = action.await;
        let fault =
            Fault { kind, node_ids: node_ids.to_vec(), interval_s: start_s..self.get_time_s() };
        eprintln!("{:.2?} s: {kind:?} {node_ids:?}", fault.interval_s);
        self.faults.lock().push(fault);
        output
    }

    /// Every fault must be undone. On a local cluster, the audit first destroys the leader and
    /// every cache node's memory and disk, so that it reads the store.
    pub async fn finish(&self, local: Option<&LocalDeployment>) -> HistoryReport {
        let sessions = &self.sessions;
        sessions.stop.cancel();
        sessions.tasks.close();
        sessions.tasks.wait().await;
        let mut errors = Vec::from_iter(
            self.audit_tables(local)
                .await
                .err()
                .map(|error| format!("the audit did not finish: {error:#}")),
        );
        errors.extend(local.and_then(|local| local.list_crashes().ok()).unwrap_or_default());
        let records: Vec<_> =
            sessions.tables.iter().map(|table| std::mem::take(&mut *table.record.lock())).collect();
        let mut report = HistoryReport::new(&records, self.faults.lock().clone(), errors);
        report.transient_error_counts = sessions.transient_counts.lock().clone();
        if let Some(local) = local {
            report.deleted_object_count =
                local.store.get_counters().await.ok().map(|counters| counters.deleted_object_count);
        }
        report
    }

    async fn audit_tables(&self, local: Option<&LocalDeployment>) -> Result<()> {
        let leader_id = wait_for_voters(self.get_client()).await?.leader_id.context("no leader")?;
        if let Some(local) = local {
            local.save_metrics().await?;
            local.destroy_node(leader_id).await?;
            for node_id in local.cluster.get_node_ids(Role::Cache) {
                local.destroy_node(node_id).await?;
                local.cluster.start_node(node_id)?;
            }
        }
        try_join_all(self.sessions.tables.iter().map(|table| self.audit_table(table)))
            .await
            .map(drop)
    }

    async fn audit_table(&self, table: &TableState) -> Result<()> {
        let description = retry_transient(|| table.handle.describe(None)).await?;
        let versions = list_versions_after(&table.handle, Version(0)).await?;
        {
            let mut record = table.record.lock();
            record.record_version_list(&versions);
            record.final_state = Some((description.version, description.row_count));
        }
        let keys = Vec::from_iter(0..table.next_key.load(Relaxed));
        let tagged_versions = table.tagged_versions.lock().clone();
        let tagged_reads = tagged_versions
            .into_iter()
            .map(|version| (Purpose::Retained, VersionSelector::Pinned(version)));
        for (purpose, selector) in
            std::iter::once((Purpose::Audit, VersionSelector::Latest)).chain(tagged_reads)
        {
            for keys in keys.chunks(AUDIT_FETCH_KEY_COUNT) {
                // An error that is not transient is in the record, as a violation.
                match retry_transient(|| {
                    self.sessions.read_rows(table, purpose, selector, keys.to_vec(), None, None)
                })
                .await
                {
                    Err(error) if error.kind.is_transient() => {
                        return Err(error).with_context(|| {
                            format!("cannot read {} at {selector:?}", description.info.name)
                        });
                    }
                    _ => {}
                }
            }
        }
        Ok(())
    }
}

impl Drop for HistoryRun {
    fn drop(&mut self) {
        self.sessions.stop.cancel();
    }
}

/// Creates an empty table, and appends every second edited key as the first recorded write.
async fn create_table(
    setup_client: &Client,
    client: &Client,
    mut record: TableRecord,
    clock: RunClock,
) -> Result<TableState> {
    let options = CreateTableOptions {
        primary_key: Some(KEY_COLUMN.into()),
        retention_s: Some(record.retention_s),
    };
    let table = setup_client.create_table(&record.name, &SCHEMA, &[], options).await?;
    let keys = Vec::from_iter((0..EDITED_KEY_COUNT).step_by(2));
    let (transaction_id, started_s) = (setup_client.create_transaction_id(), clock.get_time_s());
    let rows = pennon_proto::service::WriteOperation::Append(crate::service::encode_batch(
        build_batch(&keys, 0),
    ));
    let result = table.write(transaction_id, None, rows).await?;
    let seen_version = AtomicU64::new(result.version.0);
    let replies = vec![(clock.get_time_s(), Ok(result))];
    record.writes.push(Write {
        value: 0,
        transaction_id,
        operation: Operation::Append,
        keys,
        base_version: None,
        started_s,
        replies,
    });
    Ok(TableState {
        handle: client.get_table(table.get_id()),
        record: Mutex::new(record),
        next_key: AtomicU64::new(EDITED_KEY_COUNT),
        seen_version,
        tagged_versions: Mutex::default(),
    })
}
