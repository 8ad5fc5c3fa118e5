//! Node counts, budgets and worker counts that follow from a workload.

use pennon_store_sim::Behavior;

use crate::{
    deployment::LocalSettings,
    generator::Generator,
    workload::{Action, IntegerRange, Workload},
};

/// Leaves room for other files under a limit of 20,000 for each process.
const MAX_CONNECTIONS_PER_PROCESS: u64 = 16_000;
/// A worker's CPU time for a fetch, and for each byte of its answer.
const WORKER_FETCH_COST_S: f64 = 11e-6;
const WORKER_BYTE_COST_S: f64 = 0.25e-9;
/// The further cost of a fetch that shares no system call and no packet.
const WORKER_UNPIPELINED_COST_S: f64 = 12e-6;
/// The cost of each further request of a fetch from a table with several shards.
const WORKER_REQUEST_COST_S: f64 = 9e-6;
/// The service splits a table that takes this share of a node's cache.
const SHARDED_TABLE_NODE_SHARE: f64 = 0.5;
/// Low enough that queueing in a worker stays far below the limit on the start delay.
const WORKER_UTILIZATION: f64 = 0.5;
/// Applies once the workers would take a third of the cores. Fewer workers send larger batches.
const MAX_WORKER_UTILIZATION: f64 = 0.6;
/// Fetches that wait for a new leader are answered in one burst, during which the next ones must
/// still start on time.
const LEADER_FAULT_WORKER_UTILIZATION: f64 = 0.1;
/// The coordinator's CPU time for a commit, and for each byte of its rows.
const WRITER_COMMIT_COST_S: f64 = 90e-6;
const WRITER_BYTE_COST_S: f64 = 1e-9;
const WRITER_UTILIZATION: f64 = 0.55;
/// The share of the RAM budget that is reserved for each catalog node: a constant, and measured
/// amounts for each table and each retained commit. The run still checks the total budget.
const CATALOG_BASE_BYTES: f64 = 48e6;
const CATALOG_BYTES_PER_TABLE: f64 = 8000.0;
const CATALOG_BYTES_PER_COMMIT: f64 = 960.0;
const CATALOG_HISTORY_S: f64 = 150.0;
const EXECUTABLE_BYTES: f64 = 64e6;

fn get_peak_rate(workload: &Workload, rate: f64, action: Action) -> f64 {
    let events = workload.events.iter().filter(|event| event.action == action);
    rate * events.map(|event| event.value).fold(1.0, f64::max)
}

/// The most of `node_count` cache nodes that one event takes away.
fn count_lost_nodes(workload: &Workload, node_count: usize) -> usize {
    let count_nodes = |action: Action| match action {
        Action::KillCache | Action::DrainCache | Action::RestartNodes => 1,
        _ if action.is_zone_fault() && workload.cluster.zones > 1 => {
            node_count.div_ceil(workload.cluster.zones)
        }
        _ => 0,
    };
    workload.events.iter().map(|event| count_nodes(event.action)).max().unwrap_or(0)
}

pub fn count_servers(workload: &Workload) -> usize {
    let needed_count = workload.read.connections.div_ceil(MAX_CONNECTIONS_PER_PROCESS) as usize;
    let mut node_count = workload.cluster.zones.max(3);
    while node_count - count_lost_nodes(workload, node_count) < needed_count {
        node_count += 1;
    }
    node_count
}

/// `catalog_node_count` overrides that of the workload.
pub fn derive_local_settings(
    workload: &Workload,
    catalog_node_count: Option<usize>,
) -> LocalSettings {
    let catalog_node_count = catalog_node_count.or(workload.cluster.catalog_nodes).unwrap_or(3);
    let retained_commit_count = workload.write.rate * workload.get_end_s().min(CATALOG_HISTORY_S);
    let catalog_bytes = CATALOG_BASE_BYTES
        + CATALOG_BYTES_PER_TABLE * f64::from(workload.data.tables)
        + CATALOG_BYTES_PER_COMMIT * retained_commit_count;
    let reserved_bytes = (catalog_node_count as f64 * catalog_bytes + EXECUTABLE_BYTES) as u64;
    let (budget_bytes, store) = (workload.get_ram_budget_bytes(), &workload.store);
    LocalSettings {
        binary: None,
        catalog_node_count,
        cache_node_count: workload.cluster.cache_nodes.unwrap_or_else(|| count_servers(workload)),
        spare_cache_node_count: workload.count_added_cache_nodes(),
        zone_count: workload.cluster.zones,
        memory_bytes: budget_bytes - reserved_bytes.min(budget_bytes / 2),
        // The file system needs some blocks of its own.
        disk_bytes: workload.get_disk_budget_bytes() / 200 * 199,
        store_behavior: Behavior {
            latency_ms: store.latency_ms,
            rate_limit: store.rate_limit,
            error_rate: store.error_rate,
            ..Behavior::default()
        },
        has_proxies: workload.has_event(Action::IsolateLeader),
    }
}

/// `read.connections` stay open also while a node is lost.
fn count_connections_per_node(workload: &Workload, node_count: usize) -> u64 {
    workload
        .read
        .connections
        .div_ceil(node_count.saturating_sub(count_lost_nodes(workload, node_count)).max(1) as u64)
}

pub fn count_client_connections_per_node(
    workload: &Workload,
    node_count: usize,
    client_count: usize,
) -> usize {
    (count_connections_per_node(workload, node_count) as usize).div_ceil(client_count)
}

/// The mean requests of a fetch after its first. One of a split table resolves its keys, and then asks
/// each node that has one of its rows.
fn estimate_further_request_count(workload: &Workload, node_count: usize) -> f64 {
    let cache_bytes = workload.get_disk_budget_bytes().max(workload.get_ram_budget_bytes());
    let node_count = node_count as f64;
    let min_row_count =
        SHARDED_TABLE_NODE_SHARE * cache_bytes as f64 / node_count / workload.get_mean_row_bytes();
    let row_count = workload.read.k.compute_mean(IntegerRange::get_mean);
    Generator::new(workload.clone()).estimate_fetch_share(min_row_count as u64)
        * node_count
        * (1.0 - (1.0 - 1.0 / node_count).powf(row_count))
}

pub fn count_workers(workload: &Workload, node_count: usize, core_count: usize) -> usize {
    let answer_bytes =
        workload.read.k.compute_mean(IntegerRange::get_mean) * workload.get_mean_row_bytes();
    let fetch_cost_s = WORKER_FETCH_COST_S
        + WORKER_BYTE_COST_S * answer_bytes
        + WORKER_REQUEST_COST_S * estimate_further_request_count(workload, node_count)
        + if workload.read.pipelining { 0.0 } else { WORKER_UNPIPELINED_COST_S };
    let busy_core_count =
        get_peak_rate(workload, workload.read.rate, Action::ReadRate) * fetch_cost_s;
    let has_leader_fault = workload.events.iter().any(|event| event.action.is_leader_fault());
    let utilization =
        if has_leader_fault { LEADER_FAULT_WORKER_UTILIZATION } else { WORKER_UTILIZATION };
    // Loading is limited by the workers too.
    let loading_count = (workload.get_data_bytes() / 4e9).ceil().min(workload.data.tables.into());
    let ideal_count = (busy_core_count / utilization).ceil().max(loading_count) as usize;
    let min_count = (busy_core_count / MAX_WORKER_UTILIZATION).ceil() as usize;
    let count = ideal_count.min(core_count / 3).max(min_count).min(core_count / 2);
    let connection_count = count_connections_per_node(workload, node_count) * node_count as u64;
    count.max(connection_count.div_ceil(MAX_CONNECTIONS_PER_PROCESS) as usize)
}

pub fn count_writer_threads(workload: &Workload, is_closed_loop: bool, core_count: usize) -> usize {
    let row_count = workload.write.rows_per_commit.compute_mean(IntegerRange::get_mean);
    let commit_cost_s =
        WRITER_COMMIT_COST_S + WRITER_BYTE_COST_S * row_count * workload.get_mean_row_bytes();
    let rate = get_peak_rate(workload, workload.write.rate, Action::WriteRate);
    // The commits of a burst must all start within a small share of their latency.
    let is_bursty = is_closed_loop || workload.write.burst_ms > 0.0;
    let min_count = if is_bursty { (core_count / 8).max(2) } else { 1 };
    ((rate * commit_cost_s / WRITER_UTILIZATION).ceil() as usize).min(core_count / 2).max(min_count)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::WorkloadSource;

    #[test]
    fn table_larger_than_a_node_needs_more_workers_for_its_fan_out() {
        let count_for_tables = |table_count: u32| {
            let text = format!("[data]\ntables = {table_count}\n[read]\nrate = 60000");
            count_workers(&WorkloadSource(text).parse_workload().unwrap(), 6, 32)
        };
        assert_eq!([2400, 1].map(count_for_tables), [3, 9]);
    }

    #[test]
    fn connections_fit_the_nodes_that_remain_after_a_loss() {
        let text = "[read]\nconnections = 40000\n[[event]]\nat_s = 1\naction = \"kill_cache\"";
        let workload = WorkloadSource(text.into()).parse_workload().unwrap();
        let node_count = count_servers(&workload);
        let worker_count = count_workers(&workload, node_count, 2);
        let per_node = count_client_connections_per_node(&workload, node_count, worker_count);
        assert!(per_node * worker_count * (node_count - 1) >= 40_000);
        assert!(per_node * worker_count.max(node_count) <= MAX_CONNECTIONS_PER_PROCESS as usize);
    }
}
