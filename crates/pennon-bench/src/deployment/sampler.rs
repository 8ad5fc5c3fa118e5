//! Samples the servers' CPU time, memory, disk, store traffic and backlogs once a second.

use std::{collections::BTreeMap, path::PathBuf, sync::Arc, time::Duration};

use anyhow::Result;
use futures::future::{OptionFuture, join_all};
use parking_lot::Mutex;
use pennon_client::Client;
use pennon_core::NodeId;
use pennon_dev::Role;
use pennon_proto::catalog::Backlog;
use pennon_store_sim::Counters;
use serde::Serialize;
use tokio::time::{MissedTickBehavior, timeout};

use super::{
    Deployment,
    process_usage::{
        DirectoryUsage, MachineTimes, measure_directory, read_cpu_s, read_machine_times,
        read_resident_memory,
    },
    threads::{ThreadMeter, ThreadTimes},
};
use crate::clock::get_monotonic_s;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// Walking the data directories costs time in proportion to their size.
const DIRECTORY_INTERVAL: Duration = Duration::from_secs(3);
const QUERY_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeRole {
    Cache,
    Catalog,
    /// The simulator, which is not part of the service.
    Store,
    /// Known only by its metrics URL.
    Remote,
}

#[derive(Clone, Copy, Debug)]
pub struct NodeSample {
    pub role: NodeRole,
    /// Since the first sample, over all of the node's restarts.
    pub cpu_s: f64,
    /// With the page cache that holds the node's files, and without its executable.
    pub ram_bytes: u64,
    pub disk_bytes: u64,
}

#[derive(Clone, Debug, Default)]
pub struct Sample {
    pub monotonic_s: f64,
    pub nodes: BTreeMap<String, NodeSample>,
    /// The resident part of the executable, which the nodes share.
    pub shared_ram_bytes: u64,
    /// Of the coordinator's machine.
    pub machine: MachineTimes,
    /// Of the local servers and the coordinator, by class.
    pub threads: BTreeMap<String, ThreadTimes>,
    pub store: Option<Counters>,
    pub backlog: Option<Backlog>,
    pub leader: Option<(NodeId, u64)>,
}

impl Sample {
    fn iter_service_nodes(&self) -> impl Iterator<Item = &NodeSample> {
        self.nodes.values().filter(|node| node.role != NodeRole::Store)
    }

    pub fn sum_service_cpu_s(&self) -> f64 {
        self.iter_service_nodes().map(|node| node.cpu_s).sum()
    }

    pub fn sum_ram_bytes(&self) -> u64 {
        self.shared_ram_bytes + self.iter_service_nodes().map(|node| node.ram_bytes).sum::<u64>()
    }

    pub fn sum_disk_bytes(&self, role: NodeRole) -> u64 {
        self.nodes.values().filter(|node| node.role == role).map(|node| node.disk_bytes).sum()
    }
}

/// A counter that restarts from 0 with its process.
#[derive(Default)]
struct CpuCounter {
    pid: u32,
    last_value_s: f64,
    total_s: f64,
}

pub struct Sampler {
    deployment: Arc<Deployment>,
    client: Option<Client>,
    http_client: reqwest::Client,
    cpu_counters: Mutex<BTreeMap<String, CpuCounter>>,
    thread_meter: Mutex<ThreadMeter>,
    directory_usages: Mutex<BTreeMap<String, DirectoryUsage>>,
    pub samples: Mutex<Vec<Sample>>,
}

struct Process {
    label: String,
    role: NodeRole,
    pid: u32,
    data_dir: Option<PathBuf>,
}

pub(super) fn build_http_client() -> Result<reqwest::Client> {
    Ok(reqwest::Client::builder().no_proxy().tls_certs_only([]).timeout(QUERY_TIMEOUT).build()?)
}

pub(super) async fn download_text(client: &reqwest::Client, url: &str) -> reqwest::Result<String> {
    let mut request = client.get(url);
    if let Ok(token) = std::env::var("PENNON_METRICS_TOKEN") {
        request = request.bearer_auth(token);
    }
    request.send().await?.error_for_status()?.text().await
}

impl Sampler {
    pub fn new(deployment: Arc<Deployment>, client: Option<Client>) -> Result<Self> {
        Ok(Self {
            deployment,
            client,
            http_client: build_http_client()?,
            cpu_counters: Mutex::default(),
            thread_meter: Mutex::default(),
            directory_usages: Mutex::default(),
            samples: Mutex::default(),
        })
    }

    /// Runs until it is dropped.
    pub async fn record_samples(self: Arc<Self>) {
        let sample_counters = async {
            let mut timer = tokio::time::interval(SAMPLE_INTERVAL);
            timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
            loop {
                timer.tick().await;
                let sample = self.take_sample().await;
                self.samples.lock().push(sample);
            }
        };
        let sample_directories = async {
            loop {
                for Process { label, data_dir, .. } in self.list_processes() {
                    let Some(data_dir) = data_dir else { continue };
                    let usage =
                        tokio::task::spawn_blocking(move || measure_directory(&data_dir)).await;
                    self.directory_usages.lock().insert(label, usage.unwrap_or_default());
                }
                tokio::time::sleep(DIRECTORY_INTERVAL).await;
            }
        };
        tokio::join!(sample_counters, sample_directories);
    }

    fn list_processes(&self) -> Vec<Process> {
        match &*self.deployment {
            Deployment::Local(local) => {
                Vec::from_iter(local.cluster.get_nodes().into_iter().map(|node| {
                    let role = match node.role {
                        Role::Cache => NodeRole::Cache,
                        Role::Catalog => NodeRole::Catalog,
                        Role::StoreSim => NodeRole::Store,
                    };
                    let label = format!("{}-{}", node.role.get_subcommand(), node.id);
                    Process {
                        label,
                        role,
                        pid: node.pid,
                        data_dir: (role != NodeRole::Store).then_some(node.data_dir),
                    }
                }))
            }
            Deployment::Peer(servers) => Vec::from_iter(servers.iter_processes().enumerate().map(
                |(index, (pid, data_dir))| Process {
                    label: format!("server-{index}"),
                    role: NodeRole::Cache,
                    pid,
                    data_dir: Some(data_dir.to_owned()),
                },
            )),
            Deployment::Remote { .. } | Deployment::RemotePeer { .. } => Vec::new(),
        }
    }

    /// `value_s` is `None` if the process does not run or does not answer.
    fn accumulate_cpu_s(&self, label: &str, pid: u32, value_s: Option<f64>) -> f64 {
        let mut counters = self.cpu_counters.lock();
        let counter = counters.entry(label.to_owned()).or_default();
        if let Some(value_s) = value_s {
            // Concurrent samples can arrive out of order, but not by half of the counter.
            if counter.pid != pid || value_s < counter.last_value_s / 2.0 {
                (counter.pid, counter.last_value_s) = (pid, 0.0);
            }
            counter.total_s += value_s - std::mem::replace(&mut counter.last_value_s, value_s);
        }
        counter.total_s
    }

    /// Call it also just before killing a node, so that none of its CPU time is lost.
    pub fn sample_processes(&self) -> Sample {
        let processes = self.list_processes();
        let roles = processes
            .iter()
            .map(|process| (process.label.split('-').next().unwrap_or_default(), process.pid));
        let roles = roles.chain([("coordinator", std::process::id())]);
        let mut sample = Sample {
            monotonic_s: get_monotonic_s(),
            machine: read_machine_times().unwrap_or_default(),
            threads: self.thread_meter.lock().update_totals(roles),
            ..Sample::default()
        };
        for Process { label, role, pid, .. } in processes {
            let memory = read_resident_memory(pid);
            let directory = self.directory_usages.lock().get(&label).copied().unwrap_or_default();
            sample.shared_ram_bytes = sample.shared_ram_bytes.max(memory.file_bytes);
            let node = NodeSample {
                role,
                cpu_s: self.accumulate_cpu_s(&label, pid, read_cpu_s(pid)),
                ram_bytes: memory.private_bytes + directory.page_cache_bytes,
                disk_bytes: directory.disk_bytes,
            };
            sample.nodes.insert(label, node);
        }
        sample
    }

    async fn sample_remote_node(&self, url: &str) -> (String, NodeSample) {
        let text = download_text(&self.http_client, url).await.unwrap_or_default();
        let get_metric = |name: &str| {
            text.lines()
                .find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse::<f64>().ok())
        };
        let node = NodeSample {
            role: NodeRole::Remote,
            cpu_s: self.accumulate_cpu_s(url, 0, get_metric("process_cpu_seconds_total")),
            ram_bytes: get_metric("process_resident_memory_bytes").unwrap_or(0.0) as u64,
            disk_bytes: 0,
        };
        (url.to_owned(), node)
    }

    pub async fn take_sample(&self) -> Sample {
        let mut sample = self.sample_processes();
        let metrics_urls = match &*self.deployment {
            Deployment::Remote { metrics_urls, .. } => metrics_urls.as_slice(),
            _ => &[],
        };
        let (counters, status, remote_nodes) = tokio::join!(
            OptionFuture::from(self.deployment.get_local().map(|local| local.store.get_counters())),
            OptionFuture::from(
                self.client
                    .as_ref()
                    .map(|client| timeout(QUERY_TIMEOUT, client.get_catalog_status()))
            ),
            join_all(metrics_urls.iter().map(|url| self.sample_remote_node(url))),
        );
        sample.nodes.extend(remote_nodes);
        sample.store = counters.and_then(Result::ok);
        if let Some(Ok(Ok(status))) = status {
            sample.backlog = Some(status.backlog);
            sample.leader = status.leader_id.map(|leader_id| (leader_id, status.term));
        }
        sample
    }
}
