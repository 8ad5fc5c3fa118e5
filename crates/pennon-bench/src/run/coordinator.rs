//! The phases of one run, in order.

use std::{collections::BTreeSet, num::NonZeroUsize, sync::Arc, time::Duration};

use anyhow::{Result, bail, ensure};
use parking_lot::Mutex;
use pennon_client::{Client, Table, fetch_cluster_status};
use pennon_core::Version;
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use super::{
    WorkloadArguments,
    audit::{Auditor, read_head_versions},
    commit_runtime::CommitRuntime,
    events::EventDriver,
    ledger::Ledger,
    reused_tables::TableRecord,
    sizing,
    workers::{Broadcaster, Workers},
    writers::Writers,
};
use crate::{
    clock::{RunClock, get_monotonic_s},
    deployment::{Deployment, Sample, Sampler, get_core_count, read_own_cpu_s},
    generator::Generator,
    protocol::{LoadedTable, Target, ToCoordinator, ToWorker, WorkerSetup},
    report::{Measurements, Report, Topology},
    service::{create_table_name_prefix, retry_transient, wait_for_voters},
    statistics::FetchStatistics,
    workload::WorkloadSource,
};

/// How often acknowledgements are sent to the workers, and the watermark if there are none.
/// The interval grows with the number of workers, within the 10 ms that the workload format allows.
const BROADCAST_INTERVAL_PER_WORKER: Duration = Duration::from_micros(125);
const MIN_BROADCAST_INTERVAL: Duration = Duration::from_millis(2);
const MAX_BROADCAST_INTERVAL: Duration = Duration::from_millis(8);
const IDLE_BROADCAST_INTERVAL_S: f64 = 0.02;
/// The time for the start message to reach every worker.
const START_DELAY_S: f64 = 0.05;
const CONTROL_TIMEOUT_S: f64 = 10.0;

struct Coordinator<'a> {
    arguments: &'a WorkloadArguments,
    generator: Arc<Generator>,
    deployment: &'a Deployment,
    /// `None` for a peer.
    client: Option<Client>,
    sampler: Arc<Sampler>,
    workers: Workers,
    measurements: Measurements,
    commit_runtime: CommitRuntime,
}

pub async fn coordinate_run(
    arguments: &WorkloadArguments,
    source: WorkloadSource,
    generator: Arc<Generator>,
    deployment: &Arc<Deployment>,
) -> Result<Report> {
    let client = match deployment.get_endpoint() {
        Some(endpoint) => Some(endpoint.connect_client(1, CONTROL_TIMEOUT_S).await?),
        None => None,
    };
    let (topology, zones) = read_topology(arguments, &generator, deployment).await?;
    let sampler = Arc::new(Sampler::new(deployment.clone(), client.clone())?);
    let sampling = AbortOnDropHandle::new(tokio::spawn(sampler.clone().record_samples()));
    let credentials =
        deployment.get_endpoint().map_or(&arguments.remote.credentials, |it| &it.credentials);
    let (workload, is_closed_loop) = (&generator.workload, arguments.closed_loop_writers);
    // With remote workers the machine is the coordinator's own, and a commit costs it more.
    let thread_count = match arguments.remote.listen {
        Some(_) => get_core_count().div_ceil(2),
        None => sizing::count_writer_threads(workload, is_closed_loop, get_core_count()),
    };
    let commit_runtime = CommitRuntime::start(thread_count)?;
    let workers = Workers::start(topology.worker_count, arguments.remote.listen, credentials);
    let workers = commit_runtime.run_in_context(workers).await?;
    let measurements = Measurements { topology, ..Measurements::default() };
    let mut coordinator = Coordinator {
        arguments,
        generator,
        deployment,
        client,
        sampler,
        workers,
        measurements,
        commit_runtime,
    };
    let result = async {
        let tables = coordinator.load_tables(source, zones).await?;
        coordinator.run_traffic(&tables).await
    };
    let result = result.await;
    // The task shares the deployment, which must be dropped when this run ends.
    sampling.abort();
    sampling.await.ok();
    result?;
    let name = arguments.file.file_stem().unwrap_or_default().to_string_lossy().into_owned();
    Ok(Report::new(
        name,
        arguments.read_options,
        &coordinator.generator.workload,
        coordinator.measurements,
    ))
}

/// Also returns the zones of the agents, which are those of the cache nodes.
async fn read_topology(
    arguments: &WorkloadArguments,
    generator: &Generator,
    deployment: &Deployment,
) -> Result<(Topology, Vec<String>)> {
    let mut zones = BTreeSet::new();
    let (catalog_node_count, cache_node_count) =
        match (deployment.get_target(), deployment.get_endpoint()) {
            (Target::Peer { addresses, .. }, _) => (0, addresses.len()),
            (_, Some(endpoint)) => {
                let options = endpoint.build_options(1, CONTROL_TIMEOUT_S)?;
                let status =
                    retry_transient(|| fetch_cluster_status(&endpoint.urls, &options)).await?;
                zones.extend(status.cache_nodes.iter().filter_map(|node| node.zone.clone()));
                (
                    status.catalog_nodes.len(),
                    status.cache_nodes.iter().filter(|node| node.is_reachable).count(),
                )
            }
            (_, None) => bail!("the deployment has no servers"),
        };
    ensure!(cache_node_count > 0, "the cluster has no reachable cache node");
    let derived_count =
        sizing::count_workers(&generator.workload, cache_node_count, get_core_count());
    let worker_count = arguments.workers.unwrap_or(derived_count);
    let topology =
        Topology { catalog_node_count, cache_node_count, worker_count, writer_client_count: 0 };
    Ok((topology, zones.into_iter().filter(|_| generator.workload.cluster.zones > 1).collect()))
}

impl Coordinator<'_> {
    async fn load_tables(
        &mut self,
        source: WorkloadSource,
        zones: Vec<String>,
    ) -> Result<Vec<LoadedTable>> {
        let (workload, topology) = (&self.generator.workload, self.measurements.topology);
        let data_gb = workload.data.rows as f64 * workload.get_mean_row_bytes() / 1e9;
        eprintln!("loading {data_gb:.2} GB in {} tables: {topology}", workload.data.tables);
        let started_s = get_monotonic_s();
        let client_count = self.arguments.clients.map_or(topology.worker_count, NonZeroUsize::get);
        let client_count =
            client_count.div_ceil(topology.worker_count).next_multiple_of(zones.len().max(1));
        let record_path = self.arguments.remote.reuse_tables.as_deref();
        let record = record_path.map(TableRecord::read_file).transpose()?.flatten();
        let mut setup = WorkerSetup {
            source,
            reuses_tables: record.is_some(),
            target: self.deployment.get_target(),
            options: self.arguments.read_options,
            worker_index: 0,
            worker_count: topology.worker_count as u64,
            client_count,
            zones,
            connections_per_node: sizing::count_client_connections_per_node(
                workload,
                topology.cache_node_count,
                client_count * topology.worker_count,
            ),
            table_name_prefix: create_table_name_prefix("bench"),
            is_same_machine: self.arguments.remote.listen.is_none(),
        };
        for index in 0..topology.worker_count {
            setup.worker_index = index as u64;
            self.workers.send_setup(setup.clone()).await?;
        }
        let mut tables = vec![LoadedTable::default(); workload.data.tables as usize];
        for reply in self.workers.collect_replies().await? {
            let ToCoordinator::Loaded(loaded_tables) = reply else { bail!("expected Loaded") };
            loaded_tables.into_iter().for_each(|(index, table)| tables[index as usize] = table);
        }
        if let (Some(record), Some(endpoint)) = (record, self.deployment.get_endpoint()) {
            tables = record.undo_commits(endpoint, workload).await?;
        }
        if let Some(path) = record_path {
            TableRecord::new(setup.source, &tables).write_file(path)?;
        }
        self.measurements.load_s = get_monotonic_s() - started_s;
        Ok(tables)
    }

    async fn connect_writers(&mut self, tables: &[LoadedTable]) -> Result<Option<Arc<Writers>>> {
        let has_writes =
            self.generator.workload.write.rate > 0.0 || self.arguments.closed_loop_writers;
        let Some(endpoint) = self.deployment.get_endpoint().filter(|_| has_writes) else {
            return Ok(None);
        };
        let (table_ids, topology) =
            (tables.iter().map(|table| table.id).collect(), &mut self.measurements.topology);
        let writers = Writers::connect(
            self.generator.clone(),
            endpoint,
            table_ids,
            topology.cache_node_count,
        );
        let writers = self.commit_runtime.run_in_context(writers).await?;
        topology.writer_client_count = writers.get_client_count();
        Ok(Some(Arc::new(writers)))
    }

    async fn preload_tables(&mut self) -> Result<()> {
        eprintln!("loaded in {:.1} s; preloading", self.measurements.load_s);
        let started_s = get_monotonic_s();
        self.workers.broadcaster.broadcast_message(&ToWorker::Preload);
        self.workers.collect_replies().await?;
        self.measurements.preload_s = get_monotonic_s() - started_s;
        Ok(())
    }

    fn start_clock(&self) -> RunClock {
        let origin_s = get_monotonic_s() + START_DELAY_S;
        self.workers.broadcaster.broadcast_message(&ToWorker::Start { origin_s });
        let workload = &self.generator.workload;
        let unix_time_s = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
        eprintln!(
            "preloaded in {:.1} s; the measured period starts in {} s, at Unix time {:.3}, and lasts {} s",
            self.measurements.preload_s,
            workload.warmup_s,
            unix_time_s + START_DELAY_S + workload.warmup_s,
            workload.duration_s
        );
        RunClock { origin_s }
    }

    async fn run_traffic(&mut self, tables: &[LoadedTable]) -> Result<()> {
        self.workers.broadcaster.broadcast_message(&ToWorker::Connect(tables.to_vec()));
        self.workers.collect_replies().await?;
        let writers = self.connect_writers(tables).await?;
        let handles: Vec<Table> = self
            .client
            .iter()
            .flat_map(|client| tables.iter().map(|table| client.get_table(table.id)))
            .collect();
        let head_versions: Vec<Version> = read_head_versions(&handles).await?;
        let generator = &self.generator.clone();
        let ledger =
            Ledger::new(generator.clone(), RunClock { origin_s: 0.0 }, tables, &head_versions);
        let ledger = Arc::new(Mutex::new(ledger));
        self.preload_tables().await?;

        let clock = self.start_clock();
        ledger.lock().clock = clock;
        let broadcaster = self.workers.broadcaster.clone();
        let _broadcasting =
            self.commit_runtime.spawn_task(broadcast_outcomes(ledger.clone(), broadcaster));
        let is_closed_loop = self.arguments.closed_loop_writers;
        let commits = writers.map(|writers| {
            self.commit_runtime.spawn_task(writers.run_commits(
                ledger.clone(),
                clock,
                is_closed_loop,
            ))
        });
        let (sampler, traffic_end) = (&self.sampler.clone(), CancellationToken::new());
        let event_driver = self.deployment.get_local().map(|local| EventDriver {
            workload: &generator.workload,
            local,
            sampler,
            fetch_counts: self.workers.fetch_counts.clone(),
            clock,
            traffic_end: traffic_end.clone(),
            killed_node_ids: Mutex::default(),
            failures: Mutex::default(),
        });
        let auditor = Auditor { generator, tables: &handles, ledger: &ledger, clock };
        let finish_traffic = async {
            let replies = self.workers.collect_replies().await?;
            futures::future::OptionFuture::from(commits).await.transpose()?;
            traffic_end.cancel();
            Ok(replies)
        };
        let run_events = async {
            futures::future::OptionFuture::from(event_driver.as_ref().map(EventDriver::run_events))
                .await
                .transpose()
        };
        let prepare_audit = async {
            let (replies, period, _) = tokio::try_join!(
                finish_traffic,
                async { Ok(sample_period(sampler, generator, clock).await) },
                run_events,
            )?;
            let samples = sampler.samples.lock().clone();
            let client = self.client.as_ref();
            anyhow::Ok((
                replies,
                period,
                samples,
                destroy_audited_nodes(client, event_driver.as_ref()).await,
            ))
        };
        // The listings continue until the audit, since open requests can delay it past the
        // retention. See `journal/version-check.md`.
        let (replies, period, samples, destruction) = tokio::select! {
            result = prepare_audit => result?,
            Err(error) = auditor.check_versions_periodically() => return Err(error),
        };
        let measurements = &mut self.measurements;
        (measurements.period_samples, measurements.coordinator_cpu_s) = period;
        measurements.fetches = merge_statistics(replies)?;
        measurements.samples = samples;
        measurements.event_failures =
            event_driver.map(|it| it.failures.into_inner()).unwrap_or_default();
        if self.client.is_some() {
            match async {
                destruction?;
                auditor.audit_tables().await
            }
            .await
            {
                Ok(row_count) => measurements.audited_row_count = row_count,
                Err(error) => {
                    measurements.service_errors.push(format!("the audit did not finish: {error:#}"))
                }
            }
        }
        if let Some(local) = self.deployment.get_local() {
            self.measurements.service_errors.extend(local.list_crashes()?);
        }
        let mut ledger = ledger.lock();
        ledger.take_outcomes();
        ledger.statistics.maintenance_version_count =
            ledger.version_checkers.iter().map(|checker| checker.maintenance_version_count).sum();
        let expired_count: u64 =
            ledger.version_checkers.iter().map(|checker| checker.expired_version_count).sum();
        if expired_count > 0 {
            self.measurements.service_errors.push(format!(
                "{expired_count} versions are not checked: their retention ended before the service answered a listing"
            ));
        }
        self.measurements.commits = std::mem::take(&mut ledger.statistics);
        Ok(())
    }
}

/// Waits until the cluster has recovered, and destroys the leader and one cache node of a local one.
async fn destroy_audited_nodes(
    client: Option<&Client>,
    event_driver: Option<&EventDriver<'_>>,
) -> Result<()> {
    let Some(client) = client else { return Ok(()) };
    eprintln!("auditing");
    wait_for_voters(client).await?;
    if let Some(driver) = event_driver {
        let (local, cluster) = (driver.local, &driver.local.cluster);
        cluster.wait_until_ready().await?;
        local.save_metrics().await?;
        let leader_id = cluster.find_leader().await?;
        tokio::try_join!(
            local.destroy_node(leader_id),
            local.destroy_node(driver.find_busiest_cache_node())
        )?;
    }
    Ok(())
}

async fn broadcast_outcomes(ledger: Arc<Mutex<Ledger>>, broadcaster: Broadcaster) {
    let interval = BROADCAST_INTERVAL_PER_WORKER * broadcaster.count_workers() as u32;
    let mut timer =
        tokio::time::interval(interval.clamp(MIN_BROADCAST_INTERVAL, MAX_BROADCAST_INTERVAL));
    timer.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    let mut sent_watermark_s = f64::NEG_INFINITY;
    loop {
        timer.tick().await;
        let (outcomes, watermark_s) = ledger.lock().take_outcomes();
        if !outcomes.is_empty() || watermark_s > sent_watermark_s + IDLE_BROADCAST_INTERVAL_S {
            sent_watermark_s = watermark_s;
            broadcaster.broadcast_message(&ToWorker::Outcomes { outcomes, watermark_s });
        }
    }
}

/// The samples at both ends of the measured period, and this process's CPU time between them.
async fn sample_period(
    sampler: &Sampler,
    generator: &Generator,
    clock: RunClock,
) -> ([Sample; 2], f64) {
    let take_sample_at = |time_s| async move {
        clock.sleep_until(time_s).await;
        (read_own_cpu_s(), sampler.take_sample().await)
    };
    let (start_cpu_s, start_sample) = take_sample_at(generator.workload.warmup_s).await;
    let (end_cpu_s, end_sample) = take_sample_at(generator.workload.get_end_s()).await;
    ([start_sample, end_sample], end_cpu_s - start_cpu_s)
}

fn merge_statistics(replies: Vec<ToCoordinator>) -> Result<FetchStatistics> {
    let mut total = FetchStatistics::default();
    for reply in replies {
        let ToCoordinator::Finished(statistics) = reply else { bail!("expected Finished") };
        total.merge_from(*statistics);
    }
    Ok(total)
}
