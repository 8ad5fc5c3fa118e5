//! The indexer: it claims tables from their primaries, plans their index builds, and runs those in
//! pylance workers.
//!
//! It keeps no state, and no result depends on it: the primary checks and rebases each commit. A claim
//! that is not renewed expires, so an indexer may be killed at any time, and several may run.

mod plan;
mod worker;

use std::{collections::BTreeMap, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Result, anyhow};
use futures::{StreamExt, stream::FuturesUnordered};
use pennon_client::{Client, ErrorKind, NodeId};
use pennon_proto::indexing::{BUILD_EXPIRY_S, IndexBuild, IndexBuildId, IndexingRequest};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

pub use crate::worker::check_python;
use crate::{
    plan::{Step, plan_steps},
    worker::Worker,
};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The interval grows to this while no node has work.
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// After this long, a table's new rows are indexed beside its rebuild.
const MAX_BLOCKING_DURATION: Duration = Duration::from_secs(4);
const WORKER_IDLE_TIMEOUT: Duration = Duration::from_secs(60);
pub const DEFAULT_WORKER_COUNT: usize = 4;
pub const DEFAULT_BUILD_TIMEOUT_S: u64 = 86_400;

pub struct IndexerOptions {
    /// It needs write permission on the root namespace.
    pub api_key: String,
    pub ca_file: Option<PathBuf>,
    pub python: PathBuf,
    /// The most tables that are indexed at a time.
    pub worker_count: usize,
    pub build_timeout: Duration,
}

struct Indexer {
    client: Client,
    options: IndexerOptions,
}

/// Runs until it is dropped, or until the cluster refuses the API key.
pub async fn run_indexer(client: Client, options: IndexerOptions) -> Result<()> {
    let indexer = Arc::new(Indexer { client, options });
    let mut builds = JoinSet::<Option<Worker>>::new();
    let mut idle_workers = Vec::<(Worker, Instant)>::new();
    let (mut claimed_at, mut first_node_index) = (Instant::now(), 0);
    loop {
        idle_workers.retain(|(_, idle_since)| idle_since.elapsed() < WORKER_IDLE_TIMEOUT);
        let mut node_ids = indexer.client.list_healthy_nodes();
        node_ids.sort();
        let (mut has_claimed, node_count) = (false, node_ids.len());
        let mut remaining_ids =
            node_ids.into_iter().cycle().skip(first_node_index).take(node_count);
        // Each claim may need a worker, and a slow node must not delay the others.
        let mut claims = FuturesUnordered::new();
        loop {
            while builds.len() + claims.len() < indexer.options.worker_count
                && let Some(node_id) = remaining_ids.next()
            {
                first_node_index = (first_node_index + 1) % node_count;
                claims.push(indexer.claim_build(node_id));
            }
            let Some(claim) = claims.next().await else { break };
            if let Some((node_id, build)) = claim? {
                let worker = idle_workers.pop().map(|(worker, _)| worker);
                builds.spawn(indexer.clone().run_build(node_id, build, worker));
                (has_claimed, claimed_at) = (true, Instant::now());
            }
        }
        let is_active = claimed_at.elapsed() < WORKER_IDLE_TIMEOUT;
        let interval = match (has_claimed, is_active) {
            (true, _) => Duration::ZERO,
            (false, true) => POLL_INTERVAL,
            (false, false) => MAX_POLL_INTERVAL,
        };
        tokio::select! {
            biased;
            Some(worker) = builds.join_next() => {
                idle_workers.extend(worker?.map(|worker| (worker, Instant::now())));
            }
            () = sleep(interval) => {}
        }
    }
}

impl Indexer {
    async fn claim_build(&self, node_id: NodeId) -> Result<Option<(NodeId, IndexBuild)>> {
        match self.client.send_indexing_request::<Option<_>>(node_id, IndexingRequest::Claim).await
        {
            Ok(build) => Ok(build.map(|build| (node_id, build))),
            Err(error) if error.kind == ErrorKind::PermissionDenied => Err(error.into()),
            Err(error) => {
                tracing::debug!(%node_id, %error, "cannot claim an index build");
                Ok(None)
            }
        }
    }

    /// Returns the worker, if it can run another build.
    async fn run_build(
        self: Arc<Self>,
        node_id: NodeId,
        build: IndexBuild,
        worker: Option<Worker>,
    ) -> Option<Worker> {
        let (table, started_at) = (&build.table_name, Instant::now());
        let may_retrain = !build.has_parallel_rebuild;
        let steps: BTreeMap<_, _> =
            build.indexes.iter().map(|it| (&it.name, plan_steps(it, may_retrain))).collect();
        let has_rebuild = steps.values().flatten().any(Step::is_rebuild);
        let run = async {
            let mut worker = worker.map_or_else(|| Worker::start(&self.options), Ok)?;
            let errors = timeout(
                self.options.build_timeout,
                worker.run_build(&build, &steps, &self.options),
            )
            .await;
            Ok((errors.map_err(|_| anyhow!("the build exceeded build_timeout_s"))??, worker))
        };
        let result: Result<_> = tokio::select! {
            result = run => result,
            error = self.renew_build(node_id, build.id, has_rebuild) => {
                tracing::warn!(%table, %error, "an index build was abandoned");
                return None;
            }
        };
        let (errors, worker): (BTreeMap<_, _>, _) = match result {
            Ok((errors, worker)) => (errors, Some(worker)),
            Err(error) => (
                build.indexes.iter().map(|it| (it.name.clone(), format!("{error:#}"))).collect(),
                None,
            ),
        };
        for (index, error) in &errors {
            tracing::warn!(%table, index, error, "an index build failed");
        }
        tracing::debug!(%table, duration = ?started_at.elapsed(), "an index build ended");
        let request = IndexingRequest::Finish { id: build.id, errors };
        // Without this message, the claim expires.
        self.client.send_indexing_request::<()>(node_id, request).await.ok();
        worker
    }

    /// Returns only when the claim is lost.
    async fn renew_build(
        &self,
        node_id: NodeId,
        id: IndexBuildId,
        has_rebuild: bool,
    ) -> pennon_client::Error {
        let started_at = Instant::now();
        let mut renewed_at = started_at;
        loop {
            sleep(RENEWAL_INTERVAL).await;
            let is_expired = renewed_at.elapsed().as_secs() > 2 * BUILD_EXPIRY_S;
            let is_rebuild = has_rebuild && started_at.elapsed() >= MAX_BLOCKING_DURATION;
            let request = IndexingRequest::Renew { id, is_rebuild };
            match self.client.send_indexing_request(node_id, request).await {
                Ok(()) => renewed_at = Instant::now(),
                Err(error) if error.kind == ErrorKind::NotFound || is_expired => return error,
                Err(_) => {}
            }
        }
    }
}
