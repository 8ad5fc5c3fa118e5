//! Keeps the bucket readable by plain Lance: each table's primary writes a real manifest for a
//! recent version, with standalone data and deletion files.
//!
//! After version 1, only archived versions are exported, so a table that is restored from the
//! archive is never behind the bucket.
//!
//! A lease pins the version while it is written, and the catalog afterwards. Every copy and deletion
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

use std::{sync::Arc, time::Duration};

use foldhash::HashMap;
use pennon_core::TableId;
use pennon_store::Store;
use tokio::time::sleep;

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

/// Runs until it is dropped.
pub async fn run(exporter: Arc<Exporter>) {
    let Some(request_interval) = Duration::from_secs(1).checked_div(exporter.requests_per_s) else {
        return std::future::pending().await;
    };
    let Exporter { cluster, runtime, tables, interval, .. } = &*exporter;
    let mut exports = HashMap::<TableId, (Schedule, ExportProgress)>::default();
    loop {
        sleep(PASS_INTERVAL).await;
        let is_primary = |table_id: TableId| {
            cluster.catalog.read_metadata(|metadata| {
                let placement = metadata.placements.get(&table_id);
                placement.is_some_and(|placement| placement.get_primary() == Some(cluster.info.id))
            })
        };
        exports.retain(|table_id, _| is_primary(*table_id));
        for table in tables.list_open_tables() {
            let (table_id, version) = (table.get_id(), table.get_version());
            if !is_primary(table_id) {
                continue;
            }
            let (schedule, progress) = exports
                .entry(table_id)
                .or_insert_with(|| (Schedule::new(version), Default::default()));
            if !schedule.is_due(version, *interval) {
                continue;
            }
            let export = export_archived_version(&exporter, table_id, progress);
            let result = runtime.failures.run_table_job("export", table_id, export).await;
            let request_count = std::mem::take(&mut progress.request_count).max(1);
            metrics::counter!("pennon_export_store_requests_total").increment(request_count as u64);
            metrics::counter!("pennon_failed_exports_total").increment(result.is_err().into());
            schedule.record_attempt(result.ok());
            sleep(request_interval.saturating_mul(request_count as u32)).await;
        }
        let forked_count = exports.values().filter(|(_, progress)| progress.is_forked).count();
        metrics::gauge!("pennon_forked_tables").set(forked_count as f64);
    }
}
