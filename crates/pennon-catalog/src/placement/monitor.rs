//! The leader's view of the cache nodes, from their heartbeats. It commits what the controller decides.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use pennon_core::{CacheNodeInfo, NodeId, Result, ensure, error};
use pennon_proto::catalog::{CacheNodeUsage, Heartbeat, LoadReport, NodeCoverage, Release};
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use super::controller::Controller;
use crate::{context::Context, leader_handle::LeaderHandle};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A longer gap between two checks means that the leader itself was stalled.
const MAX_CHECK_GAP: Duration = Duration::from_millis(400);
/// A process keeps its node id against another one until its connection closes, or until it has
/// been silent for this long.
const ID_RELEASE_DELAY: Duration = Duration::from_millis(1000);
/// The same if both advertise one address, which is usually a restart.
const RESTART_RELEASE_DELAY: Duration = Duration::from_millis(500);
/// A process that has stopped has fewer heartbeats than this in flight.
const LIVE_HEARTBEAT_COUNT: u64 = 3;
const JOIN_RETRY_DELAY: Duration = Duration::from_millis(20);
/// A join waits this long for the commit of its node's restart. It sends no heartbeat meanwhile.
const RESTART_COMMIT_TIMEOUT: Duration = Duration::from_millis(500);
const RESTART_POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Clone)]
pub(super) struct NodeReport {
    pub info: CacheNodeInfo,
    pub incarnation: u64,
    /// Not counting the join, which has no load report.
    pub heartbeat_count: u64,
    /// Lives as long as the connection on which the process joined, if that is known.
    connection: Option<Weak<()>>,
    pub received_at: Instant,
    pub load: Arc<LoadReport>,
    /// That of `load`.
    pub coverage: Option<Arc<NodeCoverage>>,
    release: Release,
}

#[derive(Default)]
pub(crate) struct NodeMonitor {
    pub(super) reports: Mutex<BTreeMap<NodeId, NodeReport>>,
    has_new_node: Notify,
}

impl NodeMonitor {
    /// Waits until the node id is free, and records `heartbeat`. Fails with `AlreadyExists` if the
    /// process that has the id goes on sending heartbeats.
    pub async fn register_node(&self, heartbeat: Heartbeat, connection: &Arc<()>) -> Result<()> {
        let node_id = heartbeat.node.id;
        let mut first_report = None;
        while self.record_heartbeat(heartbeat.clone()).is_err() {
            if let Some(holder) = self.reports.lock().get(&node_id) {
                let first_count = *first_report.get_or_insert(holder.heartbeat_count);
                let address = &holder.info.rpc_address;
                if holder.heartbeat_count >= first_count + LIVE_HEARTBEAT_COUNT {
                    tracing::warn!(%node_id, address, "refused a second cache node with this node_id");
                    return Err(error!(
                        AlreadyExists,
                        "another cache node with node_id {node_id} is running at {address}; give each node its own node_id"
                    ));
                }
            }
            sleep(JOIN_RETRY_DELAY).await;
        }
        if let Some(report) = self.reports.lock().get_mut(&node_id) {
            report.connection = Some(Arc::downgrade(connection));
        }
        Ok(())
    }

    /// Waits until the placement reflects the restart of `node_id` as `incarnation`, if it is one.
    /// Until then the node is listed as a warm replica of its shards, although its cache may be empty.
    pub async fn wait_for_restart_commit(context: &Context, node_id: NodeId, incarnation: u64) {
        let is_pending = || {
            let state = context.replica.state.lock();
            state.incarnations.get(&node_id).is_some_and(|known| *known != incarnation)
        };
        let deadline = Instant::now() + RESTART_COMMIT_TIMEOUT;
        while is_pending() && Instant::now() < deadline {
            sleep(RESTART_POLL_INTERVAL).await;
        }
    }

    /// Fails while another process has the node id.
    pub fn record_heartbeat(&self, heartbeat: Heartbeat) -> Result<()> {
        self.record_heartbeat_at(heartbeat, Instant::now())
    }

    pub(super) fn record_heartbeat_at(
        &self,
        heartbeat: Heartbeat,
        received_at: Instant,
    ) -> Result<()> {
        let Heartbeat { node: info, incarnation, report, release, .. } = heartbeat;
        let coverage =
            report.as_ref().map(|it| Some(Arc::new(it.coverage.as_ref()?.build_index())));
        let mut reports = self.reports.lock();
        if let Some(holder) = reports.get(&info.id).filter(|it| it.incarnation != incarnation) {
            let is_restart = holder.info.rpc_address == info.rpc_address;
            let delay = if is_restart { RESTART_RELEASE_DELAY } else { ID_RELEASE_DELAY };
            let is_closed = holder.connection.as_ref().is_some_and(|it| it.strong_count() == 0);
            ensure!(
                is_closed || received_at - holder.received_at >= delay,
                Unavailable,
                "another process has node_id {}",
                info.id
            );
        }
        let previous = reports.get(&info.id).filter(|previous| previous.incarnation == incarnation);
        if previous.is_none() {
            self.has_new_node.notify_one();
        }
        let load =
            report.map(Arc::new).or_else(|| Some(previous?.load.clone())).unwrap_or_default();
        let heartbeat_count = previous.map_or(0, |previous| previous.heartbeat_count + 1);
        let connection = previous.and_then(|previous| previous.connection.clone());
        let coverage = coverage.unwrap_or_else(|| previous?.coverage.clone());
        reports.insert(
            info.id,
            NodeReport {
                info,
                incarnation,
                heartbeat_count,
                connection,
                received_at,
                load,
                coverage,
                release,
            },
        );
        Ok(())
    }

    pub fn is_cut_off_from_store(&self, node_id: NodeId) -> bool {
        self.reports.lock().get(&node_id).is_some_and(|it| it.load.is_cut_off_from_store)
    }

    /// `None` unless a heartbeat of the node has arrived after `start`.
    pub fn find_release(&self, node_id: NodeId, start: Instant) -> Option<Release> {
        self.reports
            .lock()
            .get(&node_id)
            .filter(|it| it.received_at > start)
            .map(|it| it.release.clone())
    }

    pub fn list_usage(&self, lags: &BTreeMap<NodeId, u64>) -> Vec<CacheNodeUsage> {
        let build_usage = |report: &NodeReport| CacheNodeUsage {
            release: report.release.clone(),
            lag_event_count: lags.get(&report.info.id).copied(),
            id: report.info.id,
            coverage: report.load.coverage.clone(),
            capacity_bytes: report.load.capacity_bytes,
            cached_bytes: report.load.unlisted_bytes
                + report.load.tables.iter().map(|table| table.cached_bytes).sum::<u64>(),
            fetches_per_s: report.load.tables.iter().map(|table| table.fetches_per_s).sum::<f32>()
                as u64,
        };
        let reports = self.reports.lock().clone();
        reports.values().map(build_usage).collect()
    }

    pub async fn run(self: Arc<Self>, leader: Arc<LeaderHandle>) {
        let config = &leader.context.config;
        let mut controller = Controller::new(self.clone(), config, Instant::now());
        loop {
            let slept_at = Instant::now();
            // A timeout is the usual case.
            let _ = timeout(CHECK_INTERVAL, self.has_new_node.notified()).await;
            if slept_at.elapsed() > MAX_CHECK_GAP {
                controller.listening_since = Instant::now();
            }
            let context = leader.context.clone();
            let step = leader.context.run_blocking(move || {
                let (replica, now) = (&context.replica, Instant::now());
                let is_node_current = |node_id| replica.feed.is_node_current(node_id);
                (controller.build_record(&replica.clone_state(), is_node_current, now), controller)
            });
            let record;
            (record, controller) = match step.await {
                Ok(result) => result,
                Err(error) => panic!("cannot plan the placement: {error}"),
            };
            if let Some(record) = record
                && let Err(error) = leader.sequencer.submit_record(record).await
            {
                tracing::debug!(%error, "cannot commit a placement change");
            }
        }
    }
}
