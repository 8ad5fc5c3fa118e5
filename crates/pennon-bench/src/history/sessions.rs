//! The state that the history check's clients share, its readers, and its holders of versions.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use pennon_client::{Client, Table};
use pennon_core::{Error, NodeId, RowId, Version};
use pennon_proto::{
    catalog::{Command, LeaseKind, VersionRange},
    service::{RowSelector, VersionSelector},
};
use rand::{random_bool, random_range};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use super::{
    direct::DirectClient,
    record::{Purpose, Read, Row, TableRecord},
    rows::parse_row,
};
use crate::{
    clock::{RunClock, sleep_for},
    service::select_keys,
};

/// Keys below the first count are contended. Those below the second are edited now and then, and
/// half of them exist at the start. Appends of new keys count up from there.
const HOT_KEY_COUNT: u64 = 24;
pub const EDITED_KEY_COUNT: u64 = 2048;
const LEASE_DURATION_S: u64 = 60;
/// Reads stop this long before a lease ends. It covers their timeout and the nodes' clock skew.
const LEASE_MARGIN_S: f64 = 10.0;
/// Each listing repeats this many versions, to find a version that has changed.
const RELISTED_VERSION_COUNT: u64 = 200;

pub struct TableState {
    pub handle: Table,
    pub record: Mutex<TableRecord>,
    pub next_key: AtomicU64,
    /// The highest version in any answer.
    pub seen_version: AtomicU64,
    /// The versions that a tag retains to the end of the run.
    pub tagged_versions: Mutex<Vec<Version>>,
}

impl TableState {
    pub fn choose_keys(&self, max_count: usize) -> Vec<u64> {
        let limits =
            [HOT_KEY_COUNT, EDITED_KEY_COUNT, EDITED_KEY_COUNT, self.next_key.load(Relaxed)];
        let choose_key = |_| random_range(0..limits[random_range(0..limits.len())]);
        let mut keys: Vec<u64> = (0..random_range(1..=max_count)).map(choose_key).collect();
        keys.sort_unstable();
        keys.dedup();
        keys
    }

    /// A version that was seen, up to `max_age` versions before the newest.
    pub fn choose_version(&self, max_age: u64) -> Version {
        Version(self.seen_version.load(Relaxed).saturating_sub(random_range(0..=max_age)).max(1))
    }
}

pub struct Sessions {
    pub client: Client,
    pub direct: DirectClient,
    pub tables: Vec<TableState>,
    pub clock: RunClock,
    pub transaction_lifetime_s: f64,
    pub stop: CancellationToken,
    pub tasks: TaskTracker,
    pub next_value: AtomicU64,
    pub acknowledged_count: AtomicU64,
    /// Errors after which a request may be repeated, by kind.
    pub transient_counts: Mutex<BTreeMap<String, u64>>,
}

impl Sessions {
    /// The first table gets about half of the requests.
    pub fn choose_table_index(&self) -> usize {
        if random_bool(0.4) { 0 } else { random_range(0..self.tables.len()) }
    }

    /// `None` leaves the choice to the client library.
    pub fn choose_route(&self) -> Option<NodeId> {
        random_bool(0.5).then(|| self.direct.choose_node())
    }

    pub fn count_transient_error(&self, error: &Error) {
        *self.transient_counts.lock().entry(format!("{:?}", error.kind)).or_default() += 1;
    }

    /// Returns false if the run has stopped.
    pub async fn pause_for(&self, duration_s: f64) -> bool {
        self.stop.run_until_cancelled(sleep_for(duration_s)).await.is_some()
    }

    pub async fn run_reader(self: Arc<Self>) {
        // The rows of the last answer for each table, to take them by row id.
        let mut last_rows: Vec<Vec<Row>> = vec![Vec::new(); self.tables.len()];
        while self.pause_for(random_range(0.0..0.02)).await {
            let table_index = self.choose_table_index();
            let table = &self.tables[table_index];
            let selector = match random_range(0..100) {
                0..45 => VersionSelector::Latest,
                45..55 => VersionSelector::Session { min_version: table.choose_version(0) },
                55..85 => VersionSelector::Pinned(table.choose_version(20)),
                85..97 => VersionSelector::Pinned(table.choose_version(2000)),
                _ => {
                    VersionSelector::Pinned(table.choose_version(table.seen_version.load(Relaxed)))
                }
            };
            let (keys, row_ids) = match &last_rows[table_index] {
                rows if !rows.is_empty() && random_bool(0.3) => {
                    let (keys, row_ids) = rows.iter().map(|row| (row.key, row.row_id)).unzip();
                    (keys, Some(row_ids))
                }
                _ => (table.choose_keys(12), None),
            };
            if let Ok(rows) = self
                .read_rows(table, Purpose::Traffic, selector, keys, row_ids, self.choose_route())
                .await
            {
                last_rows[table_index] = rows;
            }
        }
    }

    /// Records the answer unless it is a transient error. Returns the rows that exist.
    pub async fn read_rows(
        &self,
        table: &TableState,
        purpose: Purpose,
        selector: VersionSelector,
        keys: Vec<u64>,
        row_ids: Option<Vec<RowId>>,
        node_id: Option<NodeId>,
    ) -> pennon_core::Result<Vec<Row>> {
        let rows = row_ids.clone().map_or_else(|| select_keys(&keys), RowSelector::RowIds);
        let started_s = self.clock.get_time_s();
        let reply = match node_id {
            Some(node_id) => {
                self.direct.fetch_rows(node_id, table.handle.get_id(), selector, rows).await
            }
            None => table.handle.fetch(selector, rows, None).await.map(|rows| rows.reply),
        };
        let finished_s = self.clock.get_time_s();
        let answer = reply.map(|reply| {
            table.seen_version.fetch_max(reply.header.version.0, Relaxed);
            (reply.header.version, Vec::from_iter(reply.iter_rows().map(|row| row.map(parse_row))))
        });
        match &answer {
            Err(error) if error.kind.is_transient() => self.count_transient_error(error),
            _ => {
                let read = Read {
                    purpose,
                    selector,
                    keys,
                    row_ids,
                    node_id,
                    started_s,
                    finished_s,
                    answer: answer.clone(),
                };
                table.record.lock().reads.push(read);
            }
        }
        Ok(answer?.1.into_iter().flatten().collect())
    }

    /// Lists new versions often enough to see most of them before a short retention ends.
    pub async fn run_version_observer(self: Arc<Self>, table_index: usize) {
        let table = &self.tables[table_index];
        while self.pause_for(0.5).await {
            let last_version = table
                .record
                .lock()
                .listed_versions
                .last_key_value()
                .map_or(0, |(version, _)| version.0);
            let after = Some(Version(last_version.saturating_sub(RELISTED_VERSION_COUNT)));
            let range =
                VersionRange { after, limit: VersionRange::MAX_LIMIT, is_descending: false };
            if let Ok(versions) = table.handle.list_versions(range).await {
                table.record.lock().record_version_list(&versions);
            }
        }
    }

    /// Retains a version with a tag or a reader lease, and reads it for longer than the short
    /// retention. A command that fails, for any reason, promises nothing.
    pub async fn run_version_holder(self: Arc<Self>, table_index: usize) {
        let table = &self.tables[table_index];
        let table_id = table.handle.get_id();
        while self.pause_for(0.2).await {
            let (version, started_s) = (table.choose_version(5), self.clock.get_time_s());
            let tag = format!("tag-{}", self.next_value.fetch_add(1, Relaxed));
            let command = if random_bool(0.5) {
                Command::CreateTag { table_id, tag: tag.clone(), version }
            } else {
                Command::AcquireLease {
                    table_id,
                    kind: LeaseKind::Reader(version),
                    duration_s: LEASE_DURATION_S,
                }
            };
            let Ok(result) = self.client.execute(command).await else { continue };
            let end_s = started_s + random_range(5.0..LEASE_DURATION_S as f64 - LEASE_MARGIN_S);
            while self.pause_for(0.1).await && self.clock.get_time_s() < end_s {
                let (selector, keys) = (VersionSelector::Pinned(version), table.choose_keys(32));
                self.read_rows(table, Purpose::Retained, selector, keys, None, self.choose_route())
                    .await
                    .ok();
            }
            let release = match result.into_lease() {
                Ok(lease_id) => Command::ReleaseLease { table_id, lease_id },
                Err(_) if self.stop.is_cancelled() || random_bool(0.5) => {
                    table.tagged_versions.lock().push(version);
                    continue;
                }
                Err(_) => Command::DeleteTag { table_id, tag },
            };
            self.client.execute(release).await.ok();
        }
    }
}
