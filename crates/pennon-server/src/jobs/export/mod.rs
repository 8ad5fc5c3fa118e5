//! Keeps the bucket readable by plain Lance: each table's primary writes a real manifest for a
//! recent version, with standalone data and deletion files.
//!
//! After version 1, only archived versions are exported, so a table that is restored from the
//! archive is never behind the bucket.
//!
//! A lease pins the version while its files are copied, and the catalog afterwards. Every copy and deletion
//! file gets a new random name, so no delayed deletion can remove it. The catalog protects these
//! objects before the manifest that names them is written. If two nodes export one version, the
//! first manifest stays.
//!
//! The newest manifest of a directory is a fence (`pennon_core::manifest_fence`), so a writer that
//! goes straight to the bucket is refused. A version that gets past it is reported as a fork, and
//! the table's export stops so as not to hide it.

mod deregistration;
mod directory;
mod guards;
mod schedule;
mod table_export;
mod tags;
#[cfg(test)]
mod tests;
mod writer;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use pennon_core::{TableId, Version};
use pennon_store::Store;
use tokio::time::{Instant, sleep};

pub use self::{
    deregistration::deregister_table,
    directory::Directory,
    table_export::{LEASE_DURATION_S, fence_declared_table, fence_new_table},
};
use self::{
    schedule::Schedule,
    table_export::{ExportProgress, export_archived_version},
};
use crate::{cluster::ClusterView, runtime::NodeRuntime, tables::TableRegistry};

const PASS_INTERVAL: Duration = Duration::from_secs(1);
/// A small table that is opened this long after its last commit waits for the sweep.
const RECENT_COMMIT_AGE_MS: u64 = 60_000;
/// The sweep looks at no more tables in one pass.
const MAX_SWEPT_TABLE_COUNT: usize = 1024;

pub struct Exporter {
    pub cluster: Arc<ClusterView>,
    pub runtime: Arc<NodeRuntime>,
    pub store: Arc<Store>,
    pub tables: Arc<TableRegistry>,
    /// How often a table that takes commits without a pause is exported.
    pub interval: Duration,
    /// The mean rate of store requests.
    pub requests_per_s: u32,
}

/// Exports the newest archived version, whether or not that is due. Returns the exported version.
pub async fn export_table_now(
    exporter: &Exporter,
    table_id: TableId,
) -> pennon_core::Result<Version> {
    export_archived_version(exporter, table_id, &mut ExportProgress::default()).await
}

/// Runs until it is dropped.
pub async fn run(exporter: Arc<Exporter>) {
    let Some(request_interval) = Duration::from_secs(1).checked_div(exporter.requests_per_s) else {
        return std::future::pending().await;
    };
    let Exporter { cluster, runtime, tables, interval, .. } = &*exporter;
    let is_responsible = |table_id: TableId| {
        cluster.catalog.read_metadata(|metadata| {
            let placement = metadata.placements.get(&table_id);
            placement.is_some_and(|placement| cluster.runs_jobs_of(placement.get_replicas(0)))
        })
    };
    let (mut exports, mut sweep_cursor) = (BTreeMap::new(), TableId::default());
    let export_table = async |table_id, (schedule, progress): &mut (Schedule, ExportProgress)| {
        let export = export_archived_version(&exporter, table_id, progress);
        let result = runtime.failures.run_table_job("export", table_id, export).await;
        let request_count = std::mem::take(&mut progress.request_count).max(1);
        metrics::counter!("pennon_export_store_requests_total").increment(request_count as u64);
        metrics::counter!("pennon_failed_exports_total").increment(result.is_err().into());
        schedule.record_attempt(result.ok());
        sleep(request_interval.saturating_mul(request_count as u32)).await;
    };
    loop {
        sleep(PASS_INTERVAL).await;
        schedule_open_tables(&exporter, &mut exports, is_responsible);
        let (mut table_ids, mut scanned_at) = (Vec::new(), Instant::now());
        exports.retain(|&table_id, (schedule, progress)| {
            if schedule.is_due(*interval) {
                table_ids.push(table_id);
            }
            (tables.read_table(table_id, |_| ()).is_some()
                || !schedule.is_exported()
                || progress.is_forked)
                && is_responsible(table_id)
        });
        for table_id in table_ids {
            // A pass over a backlog is long, and the tables that close meanwhile must not be missed.
            if scanned_at.elapsed() >= PASS_INTERVAL {
                schedule_open_tables(&exporter, &mut exports, is_responsible);
                scanned_at = Instant::now();
            }
            if let Some(export) = exports.get_mut(&table_id).filter(|_| is_responsible(table_id)) {
                export_table(table_id, export).await;
            }
        }
        // One small table for each pass. Its commit may have preceded the start of this process.
        let (metadata, start_id) =
            (cluster.catalog.get_metadata(), std::mem::take(&mut sweep_cursor));
        let swept_ids = metadata.placements.range(start_id..).map(|(table_id, _)| *table_id);
        let mut swept_id = None;
        for table_id in swept_ids.take(MAX_SWEPT_TABLE_COUNT) {
            sweep_cursor = TableId(table_id.0 + 1);
            if tables.closed_tables.is_warm(table_id)
                && !exports.contains_key(&table_id)
                && is_responsible(table_id)
            {
                swept_id = Some(table_id);
                break;
            }
        }
        drop(metadata);
        if let Some(table_id) = swept_id {
            let export =
                exports.entry(table_id).or_insert((Schedule::new(Version(0)), Default::default()));
            export_table(table_id, export).await;
        }
        let forked_count = exports.values().filter(|(_, progress)| progress.is_forked).count();
        metrics::gauge!("pennon_forked_tables").set(forked_count as f64);
    }
}

/// A schedule outlasts the closing of its table until the export.
fn schedule_open_tables(
    Exporter { cluster, tables, .. }: &Exporter,
    exports: &mut BTreeMap<TableId, (Schedule, ExportProgress)>,
    is_responsible: impl Fn(TableId) -> bool,
) {
    let min_commit_time_ms = cluster.catalog.get_time_ms().saturating_sub(RECENT_COMMIT_AGE_MS);
    for table in tables.list_open_tables() {
        let (table_id, version) = (table.get_id(), table.get_version());
        if let Some((schedule, _)) = exports.get_mut(&table_id) {
            schedule.observe_version(version);
        } else if (table.read_history(|it| it.get_head().timestamp_ms) >= min_commit_time_ms
            || !tables.closed_tables.is_warm(table_id))
            && is_responsible(table_id)
        {
            exports.insert(table_id, (Schedule::new(version), ExportProgress::default()));
        }
    }
}
