//! A catalog node: its Raft node, its applied state and its request handler.

use std::{sync::Arc, time::Duration};

use arc_swap::ArcSwapOption;
use bytes::Bytes;
use pennon_core::{Error, NodeId, Result, encoding::Packed, ensure, error};
use pennon_proto::catalog::{
    AppliedStateRequest, BucketTokenReply, CatalogMemberStatus, CatalogSettings, CatalogStatus,
    Clock, ClusterIdentity, Command, Heartbeat, LeaderProbe, LeaderReply, Release, method,
};
use pennon_raft::{
    Admission, FileSystem, MemberStatus, Network, RAFT_METHODS, RaftConfig, RaftNode,
};
use pennon_store::{Priority, Store};
use pennon_transport::{
    Body, Handler, RemoteIdentity, decode_message, encode_message, run_detached, supervise_task,
};
use tokio::{
    runtime::Handle,
    sync::{Notify, SetOnce},
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    archive::ArchiveReader,
    archived_conflicts::ArchivedConflicts,
    bucket_guard::guard_bucket,
    bucket_state::BucketState,
    clock::CatalogClock,
    config::CatalogConfig,
    contacts::Link,
    context::Context,
    incarnation::needs_recovery,
    leader::Leader,
    leader_transfer::find_successor_as_relay,
    machine::{Machine, Replica},
    ownership::read_own_archive_end,
    placement::NodeMonitor,
    queries::load_retained_state,
    state::MARK_LIFETIME_MS,
    threads::{RequestKinds, Threads},
    upgrade::{check_release, read_member_releases},
};

const HOUSEKEEPING_INTERVAL: Duration = Duration::from_millis(250);
const SHUTDOWN_ARCHIVE_TIMEOUT: Duration = Duration::from_secs(3);
const BACKLOG_METRICS_PERIOD: u32 = 8;
/// A leader's task may end this many housekeeping intervals before its period does. They are
/// counted, not timed, so that a pause of the process is not taken for a failure.
const MAX_PERIOD_OVERRUN_COUNT: u32 = 20;

/// Everything outside the process, so that a simulation can replace it.
pub struct Environment {
    pub clock: Clock,
    pub file_system: Arc<dyn FileSystem>,
    pub network: Arc<dyn Network>,
    pub store: Arc<Store>,
    /// Normally [`CatalogConfig::build_raft_config`].
    pub raft_config: RaftConfig,
    pub threads: Threads,
}

#[derive(Default)]
pub struct ConnectionState {
    /// Its drop shows that the connection has closed.
    lifetime: Arc<()>,
    request_kinds: RequestKinds,
    peer_id: Option<NodeId>,
}

/// What the node's tasks and its request handler share.
struct NodeState {
    context: Arc<Context>,
    leader: ArcSwapOption<Leader>,
    period_started: Notify,
    /// The reason why a task has ended.
    failure: SetOnce<Error>,
    /// Set once the node has caught up, and has erased what was purged while it was down.
    has_erased_log: SetOnce<()>,
}

impl NodeState {
    /// Stops the node when `task` ends, in whatever way.
    async fn supervise<T>(
        self: Arc<Self>,
        name: &'static str,
        task: impl Future<Output = Result<T>>,
    ) {
        let _ = self.failure.set(supervise_task(name, task).await);
        metrics::gauge!("pennon_ready").set(0);
    }

    async fn follow_leadership(self: Arc<Self>) -> Result<()> {
        let mut leadership = self.context.raft.watch_leadership();
        let mut last_term = None;
        while let Ok(term) = leadership
            .wait_for(|leadership| leadership.ready_term > last_term)
            .await
            .map(|leadership| leadership.ready_term)
        {
            last_term = term;
            let Some(term) = term else { continue };
            self.context.replica.state.lock().check_upgradable()?;
            tracing::info!(term = term.0, "started to lead");
            let (leader, mut tasks) = Leader::start(self.context.clone(), term);
            let _period = LeadershipPeriod::start(&self, leader);
            tokio::select! {
                biased;
                _ = leadership.wait_for(|leadership| leadership.ready_term != Some(term)) => {}
                failure = wait_for_task_failure(&mut tasks) => return Err(failure),
            }
            tracing::info!(term = term.0, "stopped leading");
        }
        Ok(())
    }

    async fn run_housekeeping(self: Arc<Self>) -> Result<()> {
        for round_number in (0..BACKLOG_METRICS_PERIOD).cycle() {
            self.context.replica.feed.close_idle_sessions();
            let clock_ms = self.context.replica.state.lock().floors.clock_ms;
            self.context.replica.history_transfers.remove_idle_transfers();
            self.context.catalog_clock.observe_committed_time(clock_ms);
            let has_caught_up = self.context.raft.is_ready();
            let end_index = self.context.replica.state.lock().erased_log_end_index;
            if self.context.raft.erase_log_before(end_index) && has_caught_up {
                let _ = self.has_erased_log.set(());
            }
            metrics::gauge!("pennon_ready").set(u8::from(self.is_ready()));
            metrics::gauge!("pennon_catalog_ownership_lease_seconds")
                .set(self.context.bucket.get_remaining_lease());
            metrics::gauge!("pennon_catalog_is_leader").set(u8::from(self.leader.load().is_some()));
            if round_number == 0 {
                let node = self.clone();
                // Only a shutdown cancels it.
                let _ = self.context.run_blocking(move || node.record_backlog_metrics()).await;
            }
            sleep(HOUSEKEEPING_INTERVAL).await;
        }
        Ok(())
    }

    /// Returns the argument of a request from [`Context::call_member`], if it is for this node.
    fn decode_member_request<T: serde::de::DeserializeOwned>(&self, body: &[u8]) -> Result<T> {
        let (cluster_id, node_id, argument): (_, NodeId, _) = decode_message(body)?;
        self.check_cluster_id(cluster_id)?;
        ensure!(node_id == self.context.config.node_id, Unavailable, "this is not node {node_id}");
        Ok(argument)
    }

    fn record_cache_node_contact(&self, is_cut_off_from_store: bool) {
        self.context.contact_log.record_contact(Link::AnyCacheNode);
        if !is_cut_off_from_store {
            self.context.contact_log.record_contact(Link::CacheNodes);
        }
    }

    async fn answer_leader_probe(&self, probe: LeaderProbe) -> LeaderReply {
        if !probe.has_lost_reply {
            self.record_cache_node_contact(probe.is_cut_off_from_store);
        }
        let get_term = || self.leader.load().as_ref().map(|leader| leader.term.0);
        let period_started = self.period_started.notified();
        if get_term() < probe.awaited_term {
            let _ = timeout(LeaderProbe::MAX_WAIT, period_started).await;
        }
        LeaderReply {
            leader_term: get_term(),
            cluster: self.describe_cluster(),
            member_addresses: self.context.list_member_addresses(),
        }
    }

    async fn read_applied_state(self: Arc<Self>, request: AppliedStateRequest) -> Result<Body> {
        let (context, epoch) = (&self.context, request.recovery_epoch);
        self.check_cluster_id(request.cluster_id)?;
        context.bucket.check_not_fenced()?;
        let check_epoch = || {
            let is_current = context.raft.get_recovery_epoch() == epoch && !needs_recovery(context);
            ensure!(is_current, Unavailable, "the node's state is not of recovery epoch {epoch}");
            Ok(())
        };
        ensure!(context.raft.is_admitted(), Unavailable, "the node has restarted");
        check_epoch()?;
        let state = load_retained_state(context, request.table_id, request.version).await?;
        check_epoch()?;
        metrics::counter!("pennon_catalog_follower_reads_total").increment(1);
        context.run_blocking(move || encode_message(&state)).await?
    }

    fn is_ready(&self) -> bool {
        let raft = &self.context.raft;
        let has_leader = raft.watch_leadership().borrow().leader.is_some();
        has_leader
            && raft.is_ready()
            && self.has_erased_log.initialized()
            && self.context.bucket.is_shared()
            && !needs_recovery(&self.context)
            && !self.failure.initialized()
            && self.describe_cluster().is_some()
            && self.context.bucket.get_own_fingerprint(self.context.has_claimed_bucket()).is_some()
    }

    /// A cluster with no table must not claim a bucket that no cache node has verified.
    fn describe_cluster(&self) -> Option<ClusterIdentity> {
        let bucket = &self.context.bucket;
        bucket.check_not_fenced().ok()?;
        let has_tables = self.context.has_claimed_bucket();
        let bucket = bucket.get_fingerprint(has_tables);
        let settings = CatalogSettings { deletion_mark_lifetime_s: MARK_LIFETIME_MS / 1000 };
        let cluster_id = self.context.get_cluster_id().ok()?;
        let recovery_epoch = self.context.raft.get_recovery_epoch();
        (has_tables || bucket.is_some()).then_some(ClusterIdentity {
            cluster_id,
            bucket,
            settings,
            recovery_epoch,
        })
    }

    fn check_cluster_id(&self, cluster_id: u64) -> Result<()> {
        let is_member = cluster_id == self.context.get_cluster_id()?;
        ensure!(is_member, Unavailable, "the catalog node belongs to another cluster");
        Ok(())
    }

    async fn handle_leader_request(
        &self,
        connection: &Arc<()>,
        method: u8,
        body: Bytes,
    ) -> Result<Body> {
        let Context { config, bucket, raft, .. } = &*self.context;
        bucket.check_not_fenced()?;
        let leader = self.leader.load_full().ok_or_else(|| {
            error!(Unavailable, "catalog node {} is not the leader", config.node_id)
        })?;
        match method {
            method::JOIN_CLUSTER => {
                let (cluster_id, heartbeat): (u64, Option<Heartbeat>) = decode_message(&body)?;
                self.check_cluster_id(cluster_id)?;
                if let Some(heartbeat) = heartbeat {
                    check_release(&heartbeat.release, self.context.replica.get_cluster_version())?;
                    let (node_id, wall_time_ms) = (heartbeat.node.id, heartbeat.timestamp_ms);
                    ensure!(
                        raft.get_members().iter().all(|(member_id, _)| *member_id != node_id),
                        AlreadyExists,
                        "a catalog node has node_id {node_id}; give each node its own node_id"
                    );
                    let incarnation = heartbeat.incarnation;
                    Box::pin(leader.nodes.register_node(heartbeat, connection)).await?;
                    self.context.catalog_clock.record_sample(node_id, wall_time_ms);
                    NodeMonitor::wait_for_restart_commit(&self.context, node_id, incarnation).await;
                }
                Box::pin(self.context.catalog_clock.wait_for_confirmation()).await;
                encode_message(&self.context.catalog_clock.get_shared_time_ms())
            }
            method::COMMIT => {
                self.context.run_under_lease(leader.handle_request(method, body)).await
            }
            _ => leader.handle_request(method, body).await,
        }
    }

    fn record_backlog_metrics(&self) {
        let state = self.context.replica.clone_state();
        let backlog = state.get_backlog();
        let archived_at_ms = state.archive.clock_ms.max(state.created_at_ms);
        for (name, value) in [
            ("pennon_cluster_version", state.get_cluster_version() as u64),
            ("pennon_catalog_tables", backlog.table_count),
            ("pennon_catalog_fragments", backlog.fragment_count),
            ("pennon_catalog_recent_versions", backlog.recent_version_count),
            ("pennon_catalog_transactions", backlog.transaction_count),
            ("pennon_catalog_feed_sessions", self.context.replica.feed.count_sessions() as u64),
            ("pennon_archive_backlog_versions", backlog.unarchived_version_count),
            ("pennon_archive_lag_seconds", (state.floors.clock_ms - archived_at_ms) / 1000),
            ("pennon_cleanup_backlog_files", backlog.garbage_file_count),
            ("pennon_cleanup_backlog_tables", state.removed_tables.len() as u64),
        ] {
            metrics::gauge!(name).set(value as f64);
        }
    }

    async fn get_status(&self) -> CatalogStatus {
        let (status, mut releases) =
            tokio::join!(self.context.raft.get_status(), read_member_releases(&self.context));
        let convert_member = |member: MemberStatus| CatalogMemberStatus {
            id: member.node_id,
            address: member.address,
            is_voter: member.is_voter,
            is_reachable: member.admission.is_some(),
            is_admitted: member.admission == Some(Admission::Admitted),
            waiting_reason: match member.admission {
                Some(Admission::Waiting(reason)) => Some(reason),
                _ => None,
            },
            applied_index: member.applied_index,
            zone: member.zone,
            release: releases.remove(&member.node_id).flatten(),
        };
        // Raft names the last leader until another is elected.
        let is_leading = |node_id: &NodeId| match *node_id == self.context.config.node_id {
            true => self.leader.load().is_some(),
            false => {
                status.members.iter().any(|it| it.node_id == *node_id && it.admission.is_some())
            }
        };
        CatalogStatus {
            leader_id: status.leader.filter(is_leading),
            term: status.term,
            members: status.members.into_iter().map(convert_member).collect(),
            backlog: self.context.replica.clone_state().get_backlog(),
            cache_nodes: self
                .leader
                .load_full()
                .map(|leader| leader.nodes.list_usage(&self.context.replica.feed.list_lags()))
                .unwrap_or_default(),
            cluster_version: self.context.replica.get_cluster_version() as u8,
        }
    }
}

/// The sequencer ends just before its period. A task that ends otherwise would leave the node
/// leading with no sequencer, archive or cleanup.
async fn wait_for_task_failure(tasks: &mut JoinSet<()>) -> Error {
    if let Some(Err(cause)) = tasks.join_next().await
        && cause.is_panic()
    {
        return error!(Internal, "a task of the leader failed: {cause}");
    }
    tasks.abort_all();
    for _ in 0..MAX_PERIOD_OVERRUN_COUNT {
        sleep(HOUSEKEEPING_INTERVAL).await;
    }
    error!(Internal, "a task of the leader has returned while the node leads")
}

/// Publishes the leader to the request handler until it is dropped.
struct LeadershipPeriod<'a>(&'a NodeState);

impl<'a> LeadershipPeriod<'a> {
    fn start(node: &'a NodeState, leader: Arc<Leader>) -> Self {
        node.leader.store(Some(leader));
        node.period_started.notify_waiters();
        Self(node)
    }
}

impl Drop for LeadershipPeriod<'_> {
    fn drop(&mut self) {
        self.0.leader.store(None);
        self.0.context.catalog_clock.stop_leading();
        self.0.context.replica.feed.close_sessions();
    }
}

/// It binds no socket: pass it to `pennon_transport::serve` or `serve_connection`.
pub struct CatalogNode {
    pub(crate) context: Arc<Context>,
    state: Arc<NodeState>,
    _tasks: JoinSet<()>,
}

impl CatalogNode {
    /// Reads the disk, and returns without waiting for a peer.
    pub async fn start(config: CatalogConfig, environment: Environment) -> Result<Arc<Self>> {
        config.validate()?;
        let Environment { clock, file_system, network, store, raft_config, threads } = environment;
        let replica = Arc::new(Replica::default());
        let start_raft = RaftNode::start(
            raft_config,
            Machine(replica.clone()),
            threads.applier.clone(),
            file_system.clone(),
            network.clone(),
        );
        let raft = AbortOnDropHandle::new(threads.raft.spawn(start_raft)).await;
        let raft = raft.map_err(|cause| error!(Internal, "cannot start Raft: {cause}"))??;
        let archive = Arc::new(ArchiveReader::new(store.clone(), Priority::Demand));
        let archived_conflicts =
            ArchivedConflicts::new(replica.clone(), archive.clone(), file_system.clone());
        let context = Arc::new(Context {
            config,
            bucket: BucketState::new(clock.clone()),
            catalog_clock: CatalogClock::new(clock.clone()),
            clock,
            network: network.clone(),
            file_system,
            store,
            archive,
            replica,
            raft,
            threads,
            archived_conflicts,
            copied_declarations: Default::default(),
            contact_log: Default::default(),
            relay_plan: Default::default(),
            log_check: Default::default(),
        });
        let (leader, period_started, failure, has_erased_log) = Default::default();
        let state = Arc::new(NodeState {
            context: context.clone(),
            leader,
            period_started,
            failure,
            has_erased_log,
        });
        let node = state.clone();
        let bucket_guard =
            async move { guard_bucket(&node.context, &*network, || node.leader.load_full()).await };
        let mut tasks = JoinSet::new();
        tasks.spawn(state.clone().supervise("leadership", state.clone().follow_leadership()));
        tasks.spawn(state.clone().supervise("housekeeping", state.clone().run_housekeeping()));
        tasks.spawn(state.clone().supervise("bucket_guard", bucket_guard));
        Ok(Arc::new(Self { context, state, _tasks: tasks }))
    }

    pub async fn get_status(&self) -> CatalogStatus {
        self.state.get_status().await
    }

    /// Returns the error that stopped the node, such as a failed fsync. The process must exit.
    pub async fn wait_for_failure(&self) -> Error {
        tokio::select! {
            biased;
            error = self.context.raft.wait_for_failure() => error,
            error = self.state.failure.wait() => error.clone(),
        }
    }

    /// A voter's connection may be on Raft's thread, which must drive no store request.
    async fn read_store<T: Send + 'static>(
        &self,
        read: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let task = AbortOnDropHandle::new(self.context.threads.background.spawn(read));
        task.await.map_err(|cause| error!(Unavailable, "{cause}"))?
    }

    /// Transfers leadership if this node leads, then stops. Keep serving until it returns.
    pub async fn shutdown(&self) {
        // With every commit archived, a sole voter's next start detects any loss on its disk.
        if self.context.raft.get_voters().len() == 1
            && self.context.has_claimed_bucket()
            && let Some(leader) = self.state.leader.load_full()
        {
            let archive =
                leader.execute_command(self.context.new_transaction_id(), Command::Archive);
            if !timeout(SHUTDOWN_ARCHIVE_TIMEOUT, archive).await.is_ok_and(|it| it.is_ok()) {
                tracing::warn!("stopping without archiving the last commits");
            }
        }
        self.context.raft.shutdown().await;
    }
}

impl Handler for CatalogNode {
    type ConnectionState = ConnectionState;

    async fn authenticate(&self, peer: RemoteIdentity) -> Result<ConnectionState> {
        match peer {
            RemoteIdentity::Node(node_id) => {
                Ok(ConnectionState { peer_id: Some(node_id), ..Default::default() })
            }
            RemoteIdentity::ApiKey(_) => {
                Err(error!(Unauthenticated, "a catalog node accepts only the cluster secret"))
            }
        }
    }

    fn select_runtime<'a>(
        &'a self,
        _: u32,
        connection: Option<&'a ConnectionState>,
    ) -> Option<&'a Handle> {
        connection?.request_kinds.select_thread(&self.context.threads)
    }

    async fn handle(&self, connection: &ConnectionState, method: u8, body: Bytes) -> Result<Body> {
        connection.request_kinds.record_request(method);
        let context = &self.context;
        if matches!(method, method::HEARTBEAT | method::POLL_FEED) {
            let leader = self.state.leader.load();
            let sender = leader.as_ref().zip(connection.peer_id);
            self.state.record_cache_node_contact(
                sender.is_some_and(|(leader, node_id)| leader.nodes.is_cut_off_from_store(node_id)),
            );
        }
        match method {
            _ if RAFT_METHODS.contains(&method) => {
                Box::pin(context.raft.handle_request(method, body)).await.map(Body::from)
            }
            method::FIND_LEADER => {
                let reply = self.state.answer_leader_probe(decode_message(&body)?);
                encode_message(&Box::pin(reply).await)
            }
            method::GET_OWNERSHIP_LEASE => {
                self.state.check_cluster_id(decode_message(&body)?)?;
                encode_message(&context.bucket.lend_lease(context.log_check.initialized())?)
            }
            method::READ_CLOCKS => {
                let leader_estimate_ms = self.state.decode_member_request(&body)?;
                encode_message(&context.catalog_clock.read_clocks(leader_estimate_ms))
            }
            method::GET_APPLIED_STATE => {
                run_detached(self.state.clone().read_applied_state(decode_message(&body)?)).await
            }
            method::GET_CONTACTS => {
                self.state.decode_member_request::<()>(&body)?;
                encode_message(&context.contact_log.get_contacts())
            }
            method::CHECK_RELAY => {
                let link = self.state.decode_member_request(&body)?;
                encode_message(&Box::pin(find_successor_as_relay(context, link)).await)
            }
            method::PREPARE_RELAY => {
                context.relay_plan.set_successor(self.state.decode_member_request(&body)?);
                encode_message(&())
            }
            method::FIND_BUCKET_TOKEN => {
                let (cluster_id, Packed(token)) = decode_message(&body)?;
                self.state.check_cluster_id(cluster_id)?;
                let store = context.store.clone();
                let read = async move { store.has_bucket_token(token).await };
                let is_present = self.read_store(read).await?;
                encode_message(&BucketTokenReply {
                    is_present,
                    is_verified: context.bucket.is_shared(),
                })
            }
            method::READ_ARCHIVE_END => {
                let (known_id, context) =
                    (self.state.decode_member_request(&body)?, context.clone());
                let read = async move { read_own_archive_end(&context, known_id).await };
                encode_message(&self.read_store(read).await?)
            }
            method::CHECK_LOG_ERASURE => encode_message(
                &context.raft.erase_log_before(self.state.decode_member_request(&body)?),
            ),
            method::GET_RELEASE => {
                self.state.decode_member_request::<()>(&body)?;
                encode_message(&Release::get_current())
            }
            method::GET_STATUS => encode_message(&Box::pin(self.state.get_status()).await),
            method::FORCE_ADMISSION | method::FORCE_TRUSTED_ADMISSION => {
                context.raft.force_admission(method == method::FORCE_TRUSTED_ADMISSION)?;
                encode_message(&())
            }
            _ => self.state.handle_leader_request(&connection.lifetime, method, body).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn leader_task_that_returns_or_panics_is_a_failure() {
        let mut tasks = JoinSet::from_iter([async {}]);
        tasks.spawn(std::future::pending());
        assert!(wait_for_task_failure(&mut tasks).await.message.contains("has returned"));
        let mut tasks = JoinSet::from_iter([async { panic!("the cause") }]);
        assert!(wait_for_task_failure(&mut tasks).await.message.contains("the cause"));
    }
}
