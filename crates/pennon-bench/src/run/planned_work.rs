//! The events that an operator would start. Each fails the run if it takes too long.

use std::time::Duration;

use anyhow::Result;
use pennon_core::NodeId;
use pennon_dev::Role;
use pennon_proto::catalog::Command;
use tokio::time::timeout;

use super::events::EventDriver;
use crate::{clock::sleep_for, service::retry_transient, workload::Event};

const ADDITION_TIMEOUT_S: f64 = 25.0;
/// Holds several of the workers' reports of their fetch counts.
const SHARE_WINDOW_S: f64 = 2.0;
const DRAIN_TIMEOUT: Duration = Duration::from_secs(30);
const DRAIN_POLL_INTERVAL_S: f64 = 0.5;

impl EventDriver<'_> {
    pub(super) async fn add_cache_nodes(&self, node_count: usize) -> Result<()> {
        let (cluster, deadline_s) =
            (&self.local.cluster, self.clock.get_time_s() + ADDITION_TIMEOUT_S);
        let mut idle_ids: Vec<NodeId> =
            (0..node_count).map(|_| cluster.add_cache_node()).collect::<Result<_>>()?;
        // The last window ends at the deadline.
        let window_count = (ADDITION_TIMEOUT_S / SHARE_WINDOW_S).ceil() as u32;
        for remaining_count in (0..window_count).rev() {
            if idle_ids.is_empty() || self.traffic_end.is_cancelled() {
                break;
            }
            let old_counts = self.fetch_counts.lock().clone();
            self.clock.sleep_until(deadline_s - f64::from(remaining_count) * SHARE_WINDOW_S).await;
            let (counts, node_ids) = (self.fetch_counts.lock(), cluster.get_node_ids(Role::Cache));
            let count_fetches =
                |id: &NodeId| counts.get(id).unwrap_or(&0) - old_counts.get(id).unwrap_or(&0);
            let total_count: u64 = node_ids.iter().map(count_fetches).sum();
            idle_ids
                .retain(|id| 2 * node_ids.len() as u64 * count_fetches(id) < total_count.max(1));
        }
        let describe_failure = |node_id: &NodeId| {
            format!(
                "added node {node_id} did not serve half a mean share within {ADDITION_TIMEOUT_S} s"
            )
        };
        self.failures.lock().extend(idle_ids.iter().map(describe_failure));
        Ok(())
    }

    pub(super) async fn drain_cache_node(&self, node_id: NodeId) -> Result<()> {
        let drain = async {
            let client = self.local.cluster.connect().await?;
            let command = Command::SetDraining { node_id, is_draining: true };
            retry_transient(|| client.execute(command.clone())).await?;
            while retry_transient(|| client.count_tables_on_node(node_id)).await? > 0 {
                sleep_for(DRAIN_POLL_INTERVAL_S).await;
            }
            anyhow::Ok(())
        };
        let Ok(result) = timeout(DRAIN_TIMEOUT, drain).await else {
            self.failures
                .lock()
                .push(format!("the drain of node {node_id} took over {DRAIN_TIMEOUT:?}"));
            return Ok(());
        };
        result?;
        self.sampler.sample_processes();
        self.local.cluster.retire_node(node_id).await
    }

    /// It finishes also after its limit, so that the audit finds every node running.
    pub(super) async fn restart_nodes(&self, event: &Event) -> Result<()> {
        let (cluster, start_s) = (&self.local.cluster, self.clock.get_time_s());
        for node in cluster.get_members() {
            if node.role != Role::StoreSim && !self.killed_node_ids.lock().contains(&node.id) {
                self.sampler.sample_processes();
                cluster.stop_node(node.id).await?;
                cluster.start_node(node.id)?;
                self.local.wait_until_node_is_ready(&node).await?;
            }
        }
        let elapsed_s = self.clock.get_time_s() - start_s;
        let limit_s = event.duration_s.unwrap_or(self.workload.duration_s - event.at_s);
        if elapsed_s > limit_s {
            self.failures
                .lock()
                .push(format!("the restarts took {elapsed_s:.1} s (limit {limit_s})"));
        }
        Ok(())
    }
}
