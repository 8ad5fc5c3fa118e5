//! The events that act on a local cluster. The generator and the workers apply the others.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use parking_lot::Mutex;
use pennon_core::NodeId;
use pennon_dev::Role;
use tokio_util::sync::CancellationToken;

use super::workers::FetchCounts;
use crate::{
    clock::RunClock,
    deployment::{LocalDeployment, Sampler},
    workload::{Action, Event, Workload},
};

const SLOW_PERIOD_S: f64 = 0.1;

pub struct EventDriver<'a> {
    pub workload: &'a Workload,
    pub local: &'a LocalDeployment,
    pub sampler: &'a Sampler,
    pub fetch_counts: FetchCounts,
    pub clock: RunClock,
    /// Cancelled when every request has finished, which undoes the events that are still active.
    pub traffic_end: CancellationToken,
    /// The nodes that an event keeps down.
    pub killed_node_ids: Mutex<BTreeSet<NodeId>>,
    /// The planned work that has missed its limit.
    pub failures: Mutex<Vec<String>>,
}

impl EventDriver<'_> {
    pub async fn run_events(&self) -> Result<()> {
        let events =
            self.workload.events.iter().filter(|event| event.at_s < self.workload.duration_s);
        let runs = events.map(|event| async move {
            self.clock.sleep_until(self.workload.get_event_interval(event).start).await;
            self.run_event(event).await.with_context(|| format!("cannot apply {event:?}"))
        });
        try_join_all(runs).await.map(drop)
    }

    pub fn find_busiest_cache_node(&self) -> NodeId {
        let counts = self.fetch_counts.lock();
        let node_ids = self.local.cluster.get_node_ids(Role::Cache).into_iter();
        node_ids.max_by_key(|node_id| counts.get(node_id)).expect("a cluster has a cache node")
    }

    async fn wait_for_end(&self, event: &Event) {
        let end_s = self.workload.get_event_interval(event).end;
        if end_s.is_finite() {
            self.traffic_end.run_until_cancelled(self.clock.sleep_until(end_s)).await;
        } else {
            self.traffic_end.cancelled().await;
        }
    }

    async fn run_event(&self, event: &Event) -> Result<()> {
        let (local, cluster, store) = (self.local, &self.local.cluster, &self.workload.store);
        match event.action {
            Action::ReadRate | Action::WriteRate | Action::Scan | Action::ShiftTables => {}
            Action::StoreLatency => {
                let latency_ms = store.latency_ms.map(|latency_ms| latency_ms * event.value);
                local.update_store_behavior(|behavior| behavior.latency_ms = latency_ms).await?;
                self.wait_for_end(event).await;
                if !self.has_successor(event) {
                    local
                        .update_store_behavior(|behavior| behavior.latency_ms = store.latency_ms)
                        .await?;
                }
            }
            Action::StoreErrors => {
                local.update_store_behavior(|behavior| behavior.error_rate = event.value).await?;
                self.wait_for_end(event).await;
                if !self.has_successor(event) {
                    local
                        .update_store_behavior(|behavior| behavior.error_rate = store.error_rate)
                        .await?;
                }
            }
            Action::KillCache => {
                self.kill_nodes(event, vec![self.find_busiest_cache_node()], true).await?
            }
            // A restart empties every tier, also those that an administrative call could miss.
            Action::WipeCache => {
                let mut node_ids = cluster.get_node_ids(Role::Cache);
                node_ids.retain(|node_id| !self.killed_node_ids.lock().contains(node_id));
                self.sampler.sample_processes();
                try_join_all(node_ids.iter().map(|&node_id| local.destroy_node(node_id))).await?;
                node_ids.into_iter().try_for_each(|node_id| cluster.start_node(node_id))?;
            }
            Action::KillLeader => {
                self.kill_nodes(event, vec![cluster.find_leader().await?], false).await?
            }
            Action::KillZone => {
                self.kill_nodes(event, self.list_leader_zone().await?, event.value == 1.0).await?
            }
            Action::PauseLeader => {
                self.pause_nodes(event, vec![cluster.find_leader().await?]).await?
            }
            Action::PauseZone => self.pause_nodes(event, self.list_leader_zone().await?).await?,
            Action::SlowLeader => self.slow_node(event, cluster.find_leader().await?).await?,
            Action::SlowCache => self.slow_node(event, self.find_busiest_cache_node()).await?,
            Action::AddCache => self.add_cache_nodes(event.value as usize).await?,
            Action::DrainCache => self.drain_cache_node(self.find_busiest_cache_node()).await?,
            Action::RestartNodes => self.restart_nodes(event).await?,
            Action::IsolateLeader => {
                local.set_partition(BTreeSet::from([cluster.find_leader().await?]));
                self.wait_for_end(event).await;
                local.set_partition(BTreeSet::new());
            }
        }
        Ok(())
    }

    /// The catalog and cache nodes in the zone of the leader.
    async fn list_leader_zone(&self) -> Result<Vec<NodeId>> {
        Ok(self.local.cluster.list_zone_nodes(self.local.cluster.find_leader().await?))
    }

    /// Keeps the nodes down until the event's end. Voters always keep their disks.
    async fn kill_nodes(
        &self,
        event: &Event,
        mut node_ids: Vec<NodeId>,
        wipes_caches: bool,
    ) -> Result<()> {
        let cluster = &self.local.cluster;
        // Another event restarts a node that it has killed.
        node_ids.retain(|node_id| self.killed_node_ids.lock().insert(*node_id));
        self.sampler.sample_processes();
        try_join_all(node_ids.iter().map(|&node_id| cluster.kill_node(node_id))).await?;
        let mut wiped_ids = cluster.get_node_ids(Role::Cache);
        wiped_ids.retain(|node_id| wipes_caches && node_ids.contains(node_id));
        try_join_all(wiped_ids.into_iter().map(|node_id| cluster.wipe_node(node_id))).await?;
        self.wait_for_end(event).await;
        self.killed_node_ids.lock().retain(|node_id| !node_ids.contains(node_id));
        node_ids.into_iter().try_for_each(|node_id| cluster.start_node(node_id))
    }

    async fn pause_nodes(&self, event: &Event, node_ids: Vec<NodeId>) -> Result<()> {
        node_ids.iter().try_for_each(|&node_id| self.local.cluster.pause_node(node_id))?;
        self.wait_for_end(event).await;
        node_ids.iter().try_for_each(|&node_id| self.local.cluster.resume_node(node_id))
    }

    /// Stops the node for the event's `value` in ms of each period.
    async fn slow_node(&self, event: &Event, node_id: NodeId) -> Result<()> {
        let (cluster, mut start_s) = (&self.local.cluster, self.clock.get_time_s());
        let alternate = async {
            loop {
                cluster.pause_node(node_id)?;
                self.clock.sleep_until(start_s + event.value / 1e3).await;
                cluster.resume_node(node_id)?;
                start_s += SLOW_PERIOD_S;
                self.clock.sleep_until(start_s).await;
            }
        };
        tokio::select! {
            result = alternate => result,
            () = self.wait_for_end(event) => cluster.resume_node(node_id),
        }
    }

    /// Whether another event with the same action has started, whose setting must stay.
    fn has_successor(&self, event: &Event) -> bool {
        let end_s = self.workload.get_event_interval(event).end;
        end_s < self.workload.get_end_s()
            && self.workload.find_active_event(event.action, end_s).is_some()
    }
}
