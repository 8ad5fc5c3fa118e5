//! Deletes the expired rows of the tables that have a time to live, and whose primary this node is.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use imbl::ordmap::DiffItem;
use pennon_core::{ClusterMetadata, Result, RowTtl, TableId};
use pennon_proto::service::VersionSelector;
use pennon_search::Filter;
use pennon_transport::read_unix_time_ms;
use tokio::time::{Instant, interval};

use crate::{cluster::ClusterView, runtime::NodeRuntime, tables::TableRegistry, write::Writer};

const JOB_NAME: &str = "row expiry";
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A table is checked this many times in its time to live, within the next two limits.
const CHECKS_PER_TTL: u32 = 20;
const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(60);
/// A table that nobody uses is opened after this many of those intervals.
const CLOSED_TABLE_INTERVAL_COUNT: u32 = 20;
/// The interval is at least this many times the duration of the last check, which reads every row.
const IDLE_TIME_FACTOR: u32 = 10;
const MAX_RUNNING_COUNT: usize = 4;
/// A larger commit would delay the table's other writes.
const MAX_COMMIT_ROW_COUNT: usize = 50_000;

pub struct RowExpiry {
    pub cluster: Arc<ClusterView>,
    pub runtime: Arc<NodeRuntime>,
    pub tables: Arc<TableRegistry>,
    pub writer: Arc<Writer>,
}

/// The tables with a time to live. It follows the metadata in time proportional to its changes.
#[derive(Default)]
struct Schedule {
    metadata: Arc<ClusterMetadata>,
    queue: BTreeSet<(Instant, TableId)>,
    /// Of the tables in `queue`: their time there, and the intervals since their last check.
    entries: BTreeMap<TableId, (Instant, u32)>,
}

impl Schedule {
    fn follow_metadata(&mut self, metadata: Arc<ClusterMetadata>) {
        let old_metadata = std::mem::replace(&mut self.metadata, metadata.clone());
        for change in old_metadata.tables.diff(&metadata.tables) {
            let info = match change {
                DiffItem::Add(_, info) => info,
                DiffItem::Update { old, new } if old.1.row_ttl != new.1.row_ttl => new.1,
                _ => continue,
            };
            if info.row_ttl.is_some() {
                self.add_table(info.id, Duration::ZERO, CLOSED_TABLE_INTERVAL_COUNT);
            }
        }
    }

    /// A table that is scheduled already keeps the earlier of the two times.
    fn add_table(&mut self, table_id: TableId, delay: Duration, skipped_count: u32) {
        let entry = (Instant::now() + delay, skipped_count);
        if let Some(&(due_at, _)) = self.entries.get(&table_id) {
            if due_at < entry.0 {
                return;
            }
            self.queue.remove(&(due_at, table_id));
        }
        self.queue.insert((entry.0, table_id));
        self.entries.insert(table_id, entry);
    }

    /// It forgets the tables that no longer have a time to live.
    fn pop_due_table(&mut self) -> Option<(TableId, RowTtl, u32)> {
        loop {
            let &(_, table_id) = self.queue.first().filter(|it| it.0 <= Instant::now())?;
            self.queue.pop_first();
            let (_, skipped_count) = self.entries.remove(&table_id)?;
            if let Some(ttl) = find_ttl(&self.metadata, table_id) {
                return Some((table_id, ttl.clone(), skipped_count));
            }
        }
    }
}

fn find_ttl(metadata: &ClusterMetadata, table_id: TableId) -> Option<&RowTtl> {
    metadata.tables.get(&table_id)?.row_ttl.as_deref()
}

impl RowExpiry {
    /// Runs until it is dropped.
    pub async fn run(self: Arc<Self>) {
        let (mut schedule, mut checks) = (Schedule::default(), FuturesUnordered::new());
        let mut poll_timer = interval(POLL_INTERVAL);
        loop {
            tokio::select! {
                _ = poll_timer.tick() => schedule.follow_metadata(self.cluster.catalog.get_metadata()),
                Some((table_id, delay)) = checks.next() => schedule.add_table(table_id, delay, 0),
            }
            while checks.len() < MAX_RUNNING_COUNT
                && let Some((table_id, ttl, skipped_count)) = schedule.pop_due_table()
            {
                let delay = (Duration::from_secs(ttl.ttl_s) / CHECKS_PER_TTL)
                    .clamp(MIN_CHECK_INTERVAL, MAX_CHECK_INTERVAL);
                let is_due = self.cluster.find_primary(table_id) == self.cluster.info.id
                    && (skipped_count >= CLOSED_TABLE_INTERVAL_COUNT
                        || self.tables.get_table(table_id).is_some());
                match is_due {
                    true => checks.push(self.check_table(table_id, ttl, delay)),
                    false => schedule.add_table(table_id, delay, skipped_count.saturating_add(1)),
                }
            }
        }
    }

    /// Returns the time until the table's next check.
    async fn check_table(
        &self,
        table_id: TableId,
        ttl: RowTtl,
        delay: Duration,
    ) -> (TableId, Duration) {
        let (started_at, job) = (Instant::now(), self.delete_expired_rows(table_id, ttl));
        match self.runtime.failures.run_table_job(JOB_NAME, table_id, job).await {
            Ok(MAX_COMMIT_ROW_COUNT) => (table_id, started_at.elapsed()),
            _ => (table_id, delay.max(IDLE_TIME_FACTOR * started_at.elapsed())),
        }
    }

    async fn delete_expired_rows(&self, table_id: TableId, ttl: RowTtl) -> Result<usize> {
        let catalog = &self.cluster.catalog;
        // One clock that is ahead deletes no row early.
        let now_s = catalog.get_reported_time_ms().min(read_unix_time_ms()) / 1000;
        let delete = self.writer.delete_expired_rows(table_id, now_s, MAX_COMMIT_ROW_COUNT, &ttl);
        let row_count = match Box::pin(delete).await {
            Err(_) if find_ttl(&catalog.get_metadata(), table_id) != Some(&ttl) => 0,
            result => result?,
        };
        metrics::counter!("pennon_expired_rows_total").increment(row_count as u64);
        Ok(row_count)
    }
}

/// Fails unless the latest schema of the table has a column for `ttl`.
pub async fn check_ttl(tables: &Arc<TableRegistry>, table_id: TableId, ttl: &RowTtl) -> Result<()> {
    let table = tables.open_table(table_id).await?;
    tables.resolve_version(&table, VersionSelector::Latest).await?;
    let schemas = table.get_schema(&table.get_head_definition())?;
    Filter::select_expired_rows(ttl, 0, schemas.codec.get_schema()).map(drop)
}
