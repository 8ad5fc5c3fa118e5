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

pub struct EventDriver<'a> {
    pub workload: &'a Workload,
    pub local: &'a LocalDeployment,
    pub sampler: &'a Sampler,
    pub fetch_counts: FetchCounts,
    pub clock: RunClock,
    /// Cancelled when every request has finished, which undoes the events that are still active.
    pub traffic_end: CancellationToken,
    /// The cache node that `kill_cache` keeps down.
    pub killed_cache_node: Mutex<Option<NodeId>>,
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
                let node_id = self.find_busiest_cache_node();
                *self.killed_cache_node.lock() = Some(node_id);
                self.sampler.sample_processes();
                local.destroy_node(node_id).await?;
                self.wait_for_end(event).await;
                self.killed_cache_node.lock().take_if(|killed_id| *killed_id == node_id);
                cluster.start_node(node_id)?;
            }
            // A restart empties every tier, also those that an administrative call could miss.
            Action::WipeCache => {
                let mut node_ids = cluster.get_node_ids(Role::Cache);
                node_ids.retain(|node_id| Some(*node_id) != *self.killed_cache_node.lock());
                self.sampler.sample_processes();
                try_join_all(node_ids.iter().map(|&node_id| local.destroy_node(node_id))).await?;
                node_ids.into_iter().try_for_each(|node_id| cluster.start_node(node_id))?;
            }
            Action::KillLeader => {
                let leader_id = cluster.find_leader().await?;
                self.sampler.sample_processes();
                cluster.kill_node(leader_id).await?;
                self.wait_for_end(event).await;
                cluster.start_node(leader_id)?;
            }
            Action::PauseLeader => {
                let leader_id = cluster.find_leader().await?;
                cluster.pause_node(leader_id)?;
                self.wait_for_end(event).await;
                cluster.resume_node(leader_id)?;
            }
            Action::IsolateLeader => {
                local.set_partition(BTreeSet::from([cluster.find_leader().await?]));
                self.wait_for_end(event).await;
                local.set_partition(BTreeSet::new());
            }
        }
        Ok(())
    }

    /// Whether another event with the same action has started, whose setting must stay.
    fn has_successor(&self, event: &Event) -> bool {
        let end_s = self.workload.get_event_interval(event).end;
        end_s < self.workload.get_end_s()
            && self.workload.find_active_event(event.action, end_s).is_some()
    }
}
