//! `pennon bench run`: the coordinator of one run. It starts the cluster and the workers, runs the
//! writers, applies the events and audits the result.

mod audit;
mod commit_runtime;
mod coordinator;
mod events;
mod ledger;
mod planned_work;
mod reused_tables;
mod sizing;
mod workers;
mod writers;

use std::{net::SocketAddr, num::NonZeroUsize, path::PathBuf, sync::Arc};

use anyhow::{Result, ensure};

use crate::{
    deployment::{ClusterArguments, Deployment, LocalDeployment},
    generator::Generator,
    peers::{PeerKind, PeerResources, PeerServers},
    protocol::ReadOptions,
    report::Report,
    service::{Credentials, Endpoint},
    workload::{Action, Columns, Workload, WorkloadSource},
};

/// What all subcommands that run a workload accept.
#[derive(Clone, Debug, clap::Args)]
pub struct WorkloadArguments {
    /// A workload in the format of workloads/README.md
    pub file: PathBuf,
    /// Overrides a key of the workload, as in read.rate=5000 or 'event=[]'
    #[arg(long = "set", value_name = "KEY=VALUE")]
    pub assignments: Vec<String>,
    /// Writes the report as JSON
    #[arg(long, value_name = "OUT")]
    pub json: Option<PathBuf>,
    /// Checks the workload and the flags, and starts nothing
    #[arg(long)]
    pub dry_run: bool,
    /// Worker processes that send the fetches [default: derived from the rate]
    #[arg(long, value_name = "COUNT")]
    pub workers: Option<usize>,
    /// Reader clients in all workers, each with its own routing map and connections [default: one
    /// for each worker]
    #[arg(long, value_name = "COUNT", conflicts_with = "peer")]
    pub clients: Option<NonZeroUsize>,
    /// Keeps one commit in flight for each writer, ignoring write.rate's arrival times
    #[arg(long)]
    pub closed_loop_writers: bool,
    #[command(flatten)]
    pub read_options: ReadOptions,
    /// Measures another server in Pennon's place. Requires write.rate=0
    #[arg(long, conflicts_with = "url")]
    pub peer: Option<PeerKind>,
    #[command(flatten)]
    pub cluster: ClusterArguments,
    #[command(flatten)]
    pub remote: RemoteArguments,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Running cluster")]
#[command(group(clap::ArgGroup::new("servers").args(["url", "peer_address"])))]
pub struct RemoteArguments {
    /// URLs of cache nodes. Store and node events must then be injected from outside
    #[arg(long, value_delimiter = ',')]
    pub url: Vec<String>,
    /// Addresses of running, empty servers of --peer. Their CPU time and memory are not measured
    #[arg(long, value_delimiter = ',', value_name = "ADDRESS", requires = "peer")]
    pub peer_address: Vec<SocketAddr>,
    #[command(flatten)]
    pub credentials: Credentials,
    /// The metrics URL of each catalog and cache node, for their CPU time and memory. Its token
    /// is read from PENNON_METRICS_TOKEN
    #[arg(long, value_delimiter = ',', requires = "url")]
    pub metrics_url: Vec<String>,
    /// Records the loaded tables in this file. If it exists, undoes the last run's commits on those
    /// tables instead of loading new ones
    #[arg(long, value_name = "FILE", requires = "url", conflicts_with_all = ["take", "closed_loop_writers"])]
    pub reuse_tables: Option<PathBuf>,
    /// Waits here for --workers processes of `bench worker`, instead of starting them
    #[arg(long, value_name = "ADDRESS", requires_all = ["servers", "workers"])]
    pub listen: Option<SocketAddr>,
}

impl WorkloadArguments {
    /// The same arguments with further overrides of the workload.
    pub fn add_assignments(&self, assignments: impl IntoIterator<Item = String>) -> Self {
        let mut arguments = self.clone();
        arguments.assignments.extend(assignments);
        arguments
    }

    pub fn read_source(&self) -> Result<WorkloadSource> {
        WorkloadSource::read_file(&self.file, &self.assignments)
    }

    /// The count of `--cache-nodes` or of the workload, or else the least that suffices for each of `peers`.
    pub fn count_servers(
        &self,
        workload: &Workload,
        peers: impl IntoIterator<Item = PeerKind>,
    ) -> usize {
        let counts = peers.into_iter().map(|kind| kind.count_servers_for_rate(workload.read.rate));
        self.cluster
            .cache_nodes
            .or(workload.cluster.cache_nodes)
            .unwrap_or(counts.fold(sizing::count_servers(workload), usize::max))
            .max(1)
    }

    pub fn check_workload(&self) -> Result<()> {
        self.check_mode(&self.read_source()?.parse_workload()?)
    }

    fn check_mode(&self, workload: &Workload) -> Result<()> {
        ensure!(self.workers != Some(0), "--workers must be at least 1");
        let has_writes = workload.write.rate > 0.0 || self.closed_loop_writers;
        ensure!(!(self.read_options.take && has_writes), "--take requires --set write.rate=0");
        if let Some(kind) = self.peer {
            ensure!(
                !kind.uses_disk() || workload.get_disk_budget_bytes() > 0,
                "the peer {kind:?} requires a cache.disk_ratio above 0"
            );
            ensure!(!has_writes, "--peer requires --set write.rate=0");
            let has_all_columns =
                workload.read.columns.iter_entries().all(|columns| columns == Columns::All);
            ensure!(has_all_columns, "--peer requires --set read.columns=all");
            let has_faults = workload.events.iter().any(|event| event.action.acts_on_nodes());
            ensure!(!has_faults, "--peer requires --set 'event=[]'");
        }
        Ok(())
    }

    async fn start_deployment(&self, workload: &Workload) -> Result<Deployment> {
        if let Some(kind) = self.peer {
            if !self.remote.peer_address.is_empty() {
                return Ok(Deployment::RemotePeer {
                    kind,
                    addresses: self.remote.peer_address.clone(),
                });
            }
            let server_count = self.count_servers(workload, [kind]);
            let resources = PeerResources {
                ram_bytes: workload.get_ram_budget_bytes() / server_count as u64,
                disk_bytes: workload.get_disk_budget_bytes() / server_count as u64,
            };
            let servers = PeerServers::start(kind, server_count, &resources, &self.cluster);
            return Ok(Deployment::Peer(servers.await?));
        }
        let RemoteArguments { url, credentials, metrics_url, .. } = self.remote.clone();
        if url.is_empty() {
            let settings = sizing::derive_local_settings(workload, self.cluster.catalog_nodes);
            return Ok(Deployment::Local(Box::new(
                LocalDeployment::start(&self.cluster, settings).await?,
            )));
        }
        for event in &workload.events {
            if event.action.acts_on_nodes()
                || matches!(event.action, Action::StoreLatency | Action::StoreErrors)
            {
                eprintln!("not applied to a running cluster, inject it from outside: {event:?}");
            }
        }
        Ok(Deployment::Remote {
            endpoint: Endpoint { urls: url, credentials },
            metrics_urls: metrics_url,
        })
    }

    /// Runs all phases on a new deployment.
    pub async fn run_workload(&self) -> Result<Report> {
        let source = self.read_source()?;
        let generator = Arc::new(Generator::new(source.parse_workload()?));
        self.check_mode(&generator.workload)?;
        let deployment = Arc::new(self.start_deployment(&generator.workload).await?);
        let result = coordinator::coordinate_run(self, source, generator, &deployment).await;
        match deployment.get_local() {
            Some(local) => result.map_err(|error| local.explain_error(error)),
            None => result,
        }
    }
}
