//! The hosts of one run, and the loop that advances them in turn.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use pennon_catalog::CatalogNode;
use pennon_core::Version;
use rand::random_range;

use crate::catalog_server::{HostOptions, ServerStatus, run_catalog_server};
use crate::environment::HostId;
use crate::environment::disk::Disk;
use crate::environment::network::{NETWORK, deliver_due_messages};
use crate::environment::process::Process;
use crate::environment::system::{advance_time, get_elapsed_ms, run_with_clock_offset};
use crate::history::{HISTORY, count_event};
use crate::settings::{PlantedBug, is_planted};
use crate::workload::run_cache_node;

pub const CACHE_IDS: [HostId; 3] = [101, 102, 103];
/// Runs the operator's commands and the final audit.
pub const OPERATOR_ID: HostId = 200;
const SAMPLE_INTERVAL_MS: u64 = 20;
const SETTLE_TIMEOUT_MS: u64 = 30_000;

#[derive(Default)]
pub struct Host {
    pub process: Option<Process>,
    pub clock_offset_ms: i64,
    pub disk: Disk,
    pub server: Arc<ServerStatus>,
    /// From the loss of durable data until the node is admitted again.
    pub is_damaged: bool,
    pub has_foreign_directory: bool,
    start_count: u64,
}

pub struct Cluster {
    pub hosts: BTreeMap<HostId, Host>,
    /// The catalog nodes in the operator's configuration.
    pub catalog_ids: Vec<HostId>,
    /// Each process runs this long before the next one does, and messages move only in between.
    step_ms: u64,
    snapshot_interval_bytes: u64,
}

impl Cluster {
    /// Starts no host.
    pub fn new(voter_count: u64) -> Self {
        NETWORK.lock().max_latency_ms = 2;
        Self {
            hosts: BTreeMap::new(),
            catalog_ids: (1..=voter_count).collect(),
            step_ms: random_range(2..=5),
            snapshot_interval_bytes: 8 << random_range(10..15),
        }
    }

    /// Each message then takes 1 ms, as between zones.
    pub fn with_fast_network(self) -> Self {
        NETWORK.lock().max_latency_ms = 0;
        Self { step_ms: 1, ..self }
    }

    /// Returns once every voter is admitted and commits are landing.
    pub fn start(mut self) -> Result<Self> {
        self.start_all_hosts();
        self.wait_for_admission()?;
        self.wait_for_commit()?;
        Ok(self)
    }

    pub fn get_host(&mut self, host_id: HostId) -> &mut Host {
        self.hosts.entry(host_id).or_default()
    }

    /// Does nothing if the host is running.
    pub fn start_host(&mut self, host_id: HostId) {
        let (peer_ids, snapshot_interval_bytes) =
            (self.catalog_ids.clone(), self.snapshot_interval_bytes);
        let host = self.get_host(host_id);
        if host.process.is_some() {
            return;
        }
        host.start_count += 1;
        host.process = Some(if CACHE_IDS.contains(&host_id) {
            Process::start(run_cache_node(host_id, peer_ids))
        } else {
            let mut disk_state = host.disk.0.lock();
            (disk_state.remaining_operation_count, disk_state.has_failed) = (None, false);
            disk_state.sync_lag_ms =
                if is_planted(PlantedBug::AcknowledgeBeforeFsync) { 50 } else { 0 };
            let (disk, is_restart) = (host.disk.clone(), host.start_count > 1);
            let options =
                HostOptions { host_id, peer_ids, disk, snapshot_interval_bytes, is_restart };
            Process::start(run_catalog_server(options, host.server.clone()))
        });
    }

    pub fn start_all_hosts(&mut self) {
        for host_id in self.catalog_ids.clone().into_iter().chain(CACHE_IDS) {
            self.start_host(host_id);
        }
    }

    /// SIGKILL: unsynced writes survive.
    pub fn kill_host(&mut self, host_id: HostId) {
        self.sample_replica(host_id);
        let listener = NETWORK.lock().listeners.remove(&host_id);
        drop(listener);
        let host = self.get_host(host_id);
        (host.process, host.server) = Default::default();
    }

    pub fn cut_power(&mut self, host_id: HostId) {
        self.kill_host(host_id);
        self.get_host(host_id).disk.lose_power();
    }

    pub fn set_paused(&mut self, host_id: HostId, is_paused: bool) {
        if let Some(process) = &mut self.get_host(host_id).process {
            process.is_paused = is_paused;
        }
    }

    /// Resumes a host whose monotonic clock has advanced by `elapsed_ms` during its pause.
    pub fn resume_host(&mut self, host_id: HostId, elapsed_ms: u64) {
        self.set_paused(host_id, false);
        let host = self.get_host(host_id);
        if let Some(process) = &host.process {
            run_with_clock_offset(host.clock_offset_ms, || {
                process.jump_monotonic_clock(elapsed_ms)
            });
        }
    }

    pub fn get_node(&self, host_id: HostId) -> Option<Arc<CatalogNode>> {
        self.hosts.get(&host_id)?.server.node.lock().clone()
    }

    pub fn is_admitted(&self, host_id: HostId) -> bool {
        self.get_node(host_id).is_some_and(|node| node.is_admitted())
    }

    /// The node with the newest period of leadership, and that period.
    pub fn find_leader(&self) -> Option<(HostId, u64)> {
        let get_period =
            |&id: &HostId| Some((id, self.get_node(id)?.get_leadership().ready_term?.0));
        self.hosts.keys().filter_map(get_period).max_by_key(|(_, term)| *term)
    }

    /// The leader, then the other voters in a random order.
    pub fn list_voters_from_leader(&self) -> Result<Vec<HostId>> {
        let (leader_id, _) = self.find_leader().context("liveness: no node leads")?;
        let mut voter_ids = self.catalog_ids.clone();
        voter_ids.sort_by_cached_key(|&id| (id != leader_id, rand::random::<u32>()));
        Ok(voter_ids)
    }

    pub fn run_for(&mut self, duration_ms: u64) -> Result<()> {
        let end_ms = get_elapsed_ms() + duration_ms;
        self.wait_until("the time has passed", u64::MAX, |_| get_elapsed_ms() >= end_ms)
    }

    pub fn wait_until(
        &mut self,
        description: &str,
        timeout_ms: u64,
        mut is_done: impl FnMut(&Self) -> bool,
    ) -> Result<()> {
        let start_ms = get_elapsed_ms();
        while !is_done(self) {
            let waited_ms = get_elapsed_ms() - start_ms;
            ensure!(
                waited_ms < timeout_ms,
                "liveness: {waited_ms} ms after {start_ms} ms, not yet: {description}"
            );
            self.step()?;
        }
        Ok(())
    }

    pub fn wait_for_admission(&mut self) -> Result<()> {
        self.wait_until("all voters are admitted", SETTLE_TIMEOUT_MS, |cluster| {
            cluster.catalog_ids.iter().all(|&host_id| cluster.is_admitted(host_id))
        })
    }

    /// Waits for the acknowledgement of a commit that is sent after this call.
    pub fn wait_for_commit(&mut self) -> Result<()> {
        let start_ms = get_elapsed_ms();
        self.wait_until("a commit is acknowledged", SETTLE_TIMEOUT_MS, |_| {
            let history = HISTORY.lock();
            let recent = history.outcomes.iter().rev().take(8);
            recent.into_iter().any(|it| it.result.is_ok() && it.span.start.time_ms > start_ms)
        })
    }

    /// Runs `task` on the operator's host, in place of any earlier task.
    pub fn start_operator_task(
        &mut self,
        task: impl Future<Output = ()> + Send + 'static,
    ) -> Arc<ServerStatus> {
        let status = Arc::new(ServerStatus::default());
        let task_status = status.clone();
        self.get_host(OPERATOR_ID).process = Some(Process::start(async move {
            task.await;
            *task_status.exit_status.lock() = Some(Ok(()));
        }));
        status
    }

    fn step(&mut self) -> Result<()> {
        deliver_due_messages();
        let is_sample_due = get_elapsed_ms() % SAMPLE_INTERVAL_MS < self.step_ms;
        for host_id in Vec::from_iter(self.hosts.keys().copied()) {
            let is_admitted = self.is_admitted(host_id);
            let (step_ms, host) = (self.step_ms, self.get_host(host_id));
            let Some(process) = &host.process else { continue };
            ensure!(
                !(is_admitted && host.has_foreign_directory),
                "durability: voter {host_id} was admitted on a foreign directory"
            );
            host.is_damaged &= !is_admitted;
            let span = tracing::error_span!("host", id = host_id, ms = get_elapsed_ms());
            span.in_scope(|| run_with_clock_offset(host.clock_offset_ms, || process.step(step_ms)));
            let exit_status = host.server.exit_status.lock().clone();
            if let Some(exit_status) = exit_status {
                let has_disk_failed = host.disk.0.lock().has_failed;
                if !has_disk_failed {
                    exit_status.with_context(|| format!("crash: host {host_id} stopped"))?;
                }
                count_event(if has_disk_failed {
                    "exits_after_disk_errors"
                } else {
                    "graceful_exits"
                });
                self.kill_host(host_id);
            } else if is_sample_due {
                self.sample_replica(host_id);
            }
        }
        advance_time(self.step_ms);
        Ok(())
    }

    /// Records the deltas that a replica has applied, back to one that is already recorded.
    fn sample_replica(&self, host_id: HostId) {
        let Some(node) = self.get_node(host_id) else { return };
        let tables = &mut HISTORY.lock().tables;
        for history in node.list_table_histories() {
            let head = history.get_head();
            let applied_deltas = &mut tables.entry(head.table_id).or_default().applied_deltas;
            for delta in (1..=head.version.0).rev().map_while(|it| history.get_delta(Version(it))) {
                let known_deltas = applied_deltas.entry(delta.version).or_default();
                if known_deltas.iter().any(|known| known.transaction_id == delta.transaction_id) {
                    break;
                }
                known_deltas.push(delta.clone());
            }
        }
    }
}
