//! Three voters with many tables of one small fragment each.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use pennon_catalog::CatalogConfig;
use pennon_catalog_client::CatalogClient;
use pennon_core::NodeId;
use pennon_proto::catalog::Command;
use tokio::time::{Instant, sleep};

use crate::{
    commits::{FIRST_CACHE_NODE_ID, create_table},
    voters::{Voters, connect_client},
};

const VOTER_IDS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const CREATE_CONCURRENCY: usize = 512;
/// Short, so that the outcomes of the creates expire before the measurements.
const TRANSACTION_LIFETIME: Duration = Duration::from_secs(20);
const KILL_DELAY: Duration = Duration::from_millis(20);
/// Two archive intervals.
const IDLE_DURATION: Duration = Duration::from_secs(20);

#[derive(clap::Args, Clone, Copy)]
pub struct Options {
    #[arg(long, default_value_t = 1_000_000)]
    table_count: usize,
    /// Each follows the metadata, and is given tables.
    #[arg(long, default_value_t = 2)]
    cache_node_count: u64,
}

fn format_values(read_value: impl Fn(NodeId) -> Result<f64>) -> Result<String> {
    let values = VOTER_IDS.map(|id| Ok(format!("{:.3}", read_value(id)?)));
    Ok(values.into_iter().collect::<Result<Vec<_>>>()?.join(", "))
}

pub async fn run(Options { table_count, cache_node_count }: Options) -> Result<()> {
    let transaction_lifetime_s = TRANSACTION_LIFETIME.as_secs();
    let config = CatalogConfig { transaction_lifetime_s, ..CatalogConfig::default() };
    let mut voters = Voters::start(VOTER_IDS.len() as u64, 4, config).await?;
    let node_ids = (FIRST_CACHE_NODE_ID..).take(cache_node_count as usize).map(NodeId);
    let connections = node_ids.map(|id| connect_client(voters.get_client_config(), Some(id)));
    let clients = try_join_all(connections).await?;
    let client = clients.first().context("cache_node_count is 0")?;

    let started_at = Instant::now();
    let creates = stream::iter(0..table_count).map(|index| create_table(client, index, 1));
    creates.buffer_unordered(CREATE_CONCURRENCY).try_for_each(async |_| Ok(())).await?;
    let creates_per_s = table_count as f64 / started_at.elapsed().as_secs_f64();
    println!("{table_count} tables at {creates_per_s:.0} creates/s");
    client.execute(Command::Archive).await?;
    sleep(TRANSACTION_LIFETIME + Duration::from_secs(5)).await;

    let cpu_seconds = VOTER_IDS.map(|id| voters.read_cpu_seconds(id));
    let cpu_seconds = cpu_seconds.into_iter().collect::<Result<Vec<_>>>()?;
    sleep(IDLE_DURATION).await;
    let leader_id = client.get_status().await?.leader_id.context("there is no leader")?;
    let read_cores = |id: NodeId| {
        let used_s = voters.read_cpu_seconds(id)? - cpu_seconds[id.0 as usize - 1];
        Ok(used_s / IDLE_DURATION.as_secs_f64())
    };
    println!("idle cores, with voter {leader_id} leading: {}", format_values(read_cores)?);
    println!("peak memory in GB: {}", format_values(|id| voters.read_peak_memory_gb(id))?);
    println!("log and snapshot in GB: {}", format_values(|id| voters.measure_disk_gb(id))?);

    voters.kill_voter(leader_id)?;
    // A barrier that starts at once could still be answered.
    sleep(KILL_DELAY).await;
    let (barrier_s, create_s) = measure_recovery(client, table_count).await?;
    let [barrier_s, create_s] = [barrier_s, create_s].map(|it| it + KILL_DELAY.as_secs_f64());
    println!("failover: a barrier after {barrier_s:.2} s, a create after {create_s:.2} s");
    voters.restart().await?;
    let (barrier_s, _) = measure_recovery(client, table_count + 1).await?;
    let memory = format_values(|id| voters.read_peak_memory_gb(id))?;
    println!("restart of all voters: a barrier after {barrier_s:.1} s, with {memory} GB");
    Ok(())
}

/// The seconds until a read barrier has passed, and until table `index` is created after it.
async fn measure_recovery(client: &CatalogClient, index: usize) -> Result<(f64, f64)> {
    let started_at = Instant::now();
    client.pass_read_barrier().await?;
    let barrier_s = started_at.elapsed().as_secs_f64();
    create_table(client, index, 1).await?;
    Ok((barrier_s, started_at.elapsed().as_secs_f64()))
}
