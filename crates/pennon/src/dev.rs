//! `pennon dev`: a local cluster that runs until it is signalled.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use pennon_dev::{ClusterOptions, ConfigOverrides, LocalCluster};

use crate::{
    admin::Target,
    indexer::{WorkerArguments, run_indexer},
    signals::watch_shutdown_signals,
};

const REAP_INTERVAL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct DevArguments {
    /// Holds each node's data, configuration and log; a second run on it has the same data
    #[arg(long)]
    data_dir: PathBuf,
    /// A JSON file with the URL, the API key and the nodes, written once the cluster serves
    #[arg(long)]
    ready_file: Option<PathBuf>,
    #[arg(long, default_value_t = 3)]
    catalog_nodes: usize,
    #[arg(long, default_value_t = 3)]
    cache_nodes: usize,
    /// Assigns the nodes of each role to this many zones in turn
    #[arg(long, default_value_t = 1)]
    zones: usize,
    /// The memory budget of each cache node
    #[arg(long, default_value = "1GiB")]
    memory_bytes: ByteSize,
    /// The size of each cache node's disk tier; 0 turns it off
    #[arg(long, default_value = "0")]
    disk_bytes: ByteSize,
    /// Uses TLS, with a self-signed certificate that the ready file names as ca_file
    #[arg(long)]
    tls: bool,
    /// Sets a key of each catalog node's configuration, as in default_retention_s=120
    #[arg(long, value_name = "KEY=VALUE")]
    catalog_set: Vec<String>,
    /// Sets a key of each cache node's configuration, as in worker_threads=2
    #[arg(long, value_name = "KEY=VALUE")]
    cache_set: Vec<String>,
    /// Sets a key of the store simulator's configuration, as in behavior.latency_ms=[0,0]
    #[arg(long, value_name = "KEY=VALUE")]
    store_set: Vec<String>,
    /// Starts no indexer
    #[arg(long)]
    no_indexer: bool,
    #[command(flatten)]
    indexer: WorkerArguments,
}

/// A value that is not valid TOML is a string. The error omits `text`, which may hold a secret.
fn apply_override(overrides: &mut ConfigOverrides, text: &str) -> Result<()> {
    let (key, value) = text.split_once('=').context("expected KEY=VALUE after a --*-set flag")?;
    overrides.set(key, value.parse::<toml::Value>().unwrap_or_else(|_| value.into()))
}

pub async fn run_cluster(arguments: DevArguments) -> Result<()> {
    let shutdown = watch_shutdown_signals()?;
    let Some(cluster) =
        shutdown.run_until_cancelled(LocalCluster::start(build_options(&arguments)?)).await
    else {
        return Ok(());
    };
    let cluster = cluster?;
    let ready = cluster.build_ready_file();
    print_diagnostic!(
        "The cluster is serving. Logs are in {}. Ctrl-C stops it.",
        arguments.data_dir.display()
    );
    println!("export PENNON_URL={} PENNON_API_KEY={}", cluster.get_urls().join(","), ready.api_key);
    if let Some(ca_file) = &ready.ca_file {
        println!("export PENNON_CA_FILE={ca_file:?}");
    }
    let (url, api_key) = (cluster.get_urls(), Some(ready.api_key));
    let target = Target { url, api_key, ca_file: ready.ca_file, json: false };
    let indexer = tokio::spawn(async move {
        if !arguments.no_indexer
            && let Err(error) = run_indexer(&target, &arguments.indexer).await
        {
            print_diagnostic!("No indexer runs, so indexes are not kept current: {error:#}");
        }
    });
    while shutdown.run_until_cancelled(tokio::time::sleep(REAP_INTERVAL)).await.is_some() {
        for (node, status) in cluster.reap_exited_nodes()? {
            print_diagnostic!(
                "Node {} exited ({status}). To restart it, run: {}",
                node.id,
                node.command.join(" ")
            );
        }
    }
    indexer.abort();
    cluster.stop().await
}

fn build_options(arguments: &DevArguments) -> Result<ClusterOptions> {
    let mut options = ClusterOptions {
        catalog_node_count: arguments.catalog_nodes,
        cache_node_count: arguments.cache_nodes,
        zone_count: arguments.zones,
        memory_bytes: arguments.memory_bytes.as_u64(),
        disk_bytes: arguments.disk_bytes.as_u64(),
        uses_tls: arguments.tls,
        ready_file: arguments.ready_file.clone(),
        ..ClusterOptions::new(&arguments.data_dir)?
    };
    for (overrides, settings) in [
        (&mut options.catalog_overrides, &arguments.catalog_set),
        (&mut options.cache_overrides, &arguments.cache_set),
        (&mut options.store_overrides, &arguments.store_set),
    ] {
        settings.iter().try_for_each(|text| apply_override(overrides, text))?;
    }
    Ok(options)
}
