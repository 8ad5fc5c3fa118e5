//! The session with the leader, and the task that keeps one open.
//!
//! A leader confirms its leadership with a quorum before it opens a session, so each session
//! starts from a state at least as new as everything that earlier sessions delivered.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use pennon_core::{CacheNodeInfo, Error, ErrorKind, Result, error};
use pennon_proto::catalog::{
    BarrierReply, ChangeSubscriptions, Clock, ClusterIdentity, FeedBatch, Heartbeat,
    HeartbeatReply, LoadReport, SessionId, SessionPosition, TimeEstimate, method,
};
use pennon_transport::{Connection, PendingReply, encode_message};
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, sleep, sleep_until, timeout, timeout_at},
};
use tokio_util::sync::CancellationToken;

use crate::{
    BarrierOutcome, ClusterVerifier, FeedLag,
    barrier::BarrierSender,
    discovery::{ChannelFactory, Discovery, Leader},
    lost_commits::find_lost_commit,
    replica::Replica,
    round_trips::RoundTrips,
};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(150);
/// While a heartbeat is this late, the client looks for a newer leader but keeps the session.
const SUSPICION_DELAY: Duration = Duration::from_millis(300);
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(5);
/// Several contacts fit the time for which a leader compares the voters before it hands over.
const VOTER_CONTACT_INTERVAL: Duration = Duration::from_millis(1500);
const OPEN_TIMEOUT: Duration = Duration::from_secs(2);
/// The pause after a failed attempt.
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(20);
/// The pause after a leader has failed verification.
const VERIFICATION_RETRY_DELAY: Duration = Duration::from_millis(250);
/// A request waits at least this long for a session, however long the outage has lasted.
const MIN_SESSION_WAIT: Duration = Duration::from_millis(200);

pub(crate) struct Session {
    pub id: SessionId,
    pub connection: Connection,
    pub leader_address: String,
    channel_factory: ChannelFactory,
    /// By the index of the lane.
    barrier_senders: Mutex<BTreeMap<usize, Arc<BarrierSender>>>,
    round_trips: Mutex<RoundTrips>,
    pub applied_event_count: watch::Sender<u64>,
    /// The subscription changes that have been queued.
    change_count: AtomicU64,
    /// The outcomes of those changes, in order. The connection bounds their number.
    change_replies: mpsc::UnboundedSender<Result<PendingReply>>,
    pub closed: CancellationToken,
    /// When the leader last answered a heartbeat.
    answered_at: Mutex<Instant>,
    /// From the last heartbeat reply.
    member_addresses: Mutex<Vec<String>>,
}

impl Session {
    /// The caller holds the lock of the subscriptions until [`Self::change_subscriptions`] returns.
    pub fn build_empty_change(&self) -> ChangeSubscriptions {
        ChangeSubscriptions {
            session_id: self.id,
            change_count: self.change_count.load(Ordering::Acquire),
            added_tables: Vec::new(),
            removed_tables: Vec::new(),
            renewed_tables: Vec::new(),
            last_commit: None,
        }
    }

    /// Queues the request before it returns. The feed carries the answer. Returns the request's
    /// `change_count`.
    pub fn change_subscriptions(&self, request: ChangeSubscriptions) -> u64 {
        let change_count = request.change_count;
        let reply = encode_message(&request)
            .and_then(|body| self.connection.send(method::CHANGE_SUBSCRIPTIONS, body));
        // A failure ends the session. If it has ended, the next session renews the subscriptions.
        let _ = self.change_replies.send(reply);
        self.change_count.store(change_count + 1, Ordering::Release);
        change_count
    }

    pub async fn send_barrier(self: Arc<Self>, lane_index: usize) -> Result<BarrierRound> {
        let (sent_at, applied_count) = (Instant::now(), *self.applied_event_count.borrow());
        let create_sender = || {
            let (connection, factory) = (self.connection.clone(), self.channel_factory.clone());
            Arc::new(BarrierSender::new(self.id, connection, &self.leader_address, factory))
        };
        let sender =
            self.barrier_senders.lock().entry(lane_index).or_insert_with(create_sender).clone();
        let round_trip = self.round_trips.lock().get_minimum();
        let BarrierReply { event_count, pending_table_ids: mut table_ids, min_interval_us, .. } =
            sender.send_barrier(applied_count, round_trip).await?;
        let is_eager = self.round_trips.lock().record_round(sent_at.elapsed());
        let is_lagging = *self.applied_event_count.borrow() < event_count;
        let outcome = is_lagging.then(|| {
            table_ids.iter_mut().for_each(|ids| ids.sort_unstable());
            Arc::new(FeedLag { session: self, event_count, table_ids, sent_at })
        });
        Ok(BarrierRound { outcome, leader_interval_us: min_interval_us, is_eager })
    }
}

pub(crate) struct BarrierRound {
    pub outcome: BarrierOutcome,
    /// The least interval between barriers that the leader asks for.
    pub leader_interval_us: u32,
    /// Applies to the next barriers.
    pub is_eager: bool,
}

#[derive(Clone)]
enum SessionState {
    Open(Arc<Session>),
    Closed { since: Instant, cause: Error },
}

pub(crate) struct SessionManager {
    pub discovery: Discovery,
    pub replica: Replica,
    pub clock: Clock,
    pub catalog_time: Arc<TimeEstimate>,
    /// The catalog time in the last heartbeat's reply. 0 until the first.
    pub reported_time_ms: AtomicU64,
    pub load_report: Mutex<Option<Arc<LoadReport>>>,
    /// `None` until the first heartbeat.
    pub transaction_lifetime_s: Mutex<Option<u64>>,
    /// That of the leader against which the replica was last checked for lost commits.
    pub recovery_epoch: AtomicU64,
    /// 0 until the first heartbeat.
    pub cluster_version: std::sync::atomic::AtomicU8,
    node: Option<CacheNodeInfo>,
    incarnation: u64,
    state: watch::Sender<SessionState>,
}

impl SessionManager {
    pub fn new(
        discovery: Discovery,
        replica: Replica,
        clock: Clock,
        node: Option<CacheNodeInfo>,
    ) -> Self {
        let cause = error!(Unavailable, "no catalog leader has been found yet");
        let state = watch::Sender::new(SessionState::Closed { since: Instant::now(), cause });
        let (load_report, incarnation) = (Mutex::default(), rand::random());
        let transaction_lifetime_s = Mutex::default();
        Self {
            discovery,
            replica,
            catalog_time: Arc::new(TimeEstimate::new(clock.clone())),
            clock,
            load_report,
            transaction_lifetime_s,
            reported_time_ms: AtomicU64::default(),
            recovery_epoch: AtomicU64::default(),
            cluster_version: 0.into(),
            node,
            incarnation,
            state,
        }
    }

    pub fn get_session(&self) -> Option<Arc<Session>> {
        match &*self.state.borrow() {
            SessionState::Open(session) => Some(session.clone()),
            SessionState::Closed { .. } => None,
        }
    }

    /// For how long a heartbeat has been later than `SUSPICION_DELAY`, with or without a session.
    pub fn measure_outage(&self) -> Option<Duration> {
        let answered_at = match &*self.state.borrow() {
            SessionState::Open(session) => *session.answered_at.lock(),
            SessionState::Closed { since, .. } => *since,
        };
        answered_at.elapsed().checked_sub(HEARTBEAT_INTERVAL + SUSPICION_DELAY)
    }

    /// Rides out an outage of up to `max_outage`, and fails promptly during a longer one.
    pub async fn wait_for_session(&self, max_outage: Duration) -> Result<Arc<Session>> {
        let mut receiver = self.state.subscribe();
        let earliest_deadline = Instant::now() + MIN_SESSION_WAIT;
        loop {
            let state = receiver.borrow_and_update().clone();
            match state {
                SessionState::Open(session) => return Ok(session),
                SessionState::Closed { since, cause } => {
                    let deadline = earliest_deadline.max(since + max_outage);
                    if timeout_at(deadline, receiver.changed()).await.is_err() {
                        return Err(error!(Unavailable, "the catalog is unavailable: {cause}"));
                    }
                }
            }
        }
    }

    /// Returns only if this node must not be in the cluster.
    pub async fn run(&self, verify_cluster: Option<ClusterVerifier>) -> Result<Infallible> {
        // A deposed leader may still claim its term, so the search prefers the newest term seen.
        let mut min_term = 0;
        let mut verified_cluster = None;
        loop {
            let leader = match self.discovery.find_leader(min_term).await {
                Ok(leader) => leader,
                Err(cause) => {
                    // A forced admission can lose the entries that started the newest terms.
                    min_term = 0;
                    self.close_session(cause);
                    continue;
                }
            };
            min_term = leader.term;
            if let Some(verify_cluster) = &verify_cluster
                && !is_verified(&leader.cluster, verified_cluster.as_ref())
            {
                if let Err(cause) = verify_cluster(leader.cluster.clone()).await {
                    if !cause.kind.is_transient() && verified_cluster.is_none() {
                        return Err(cause);
                    }
                    tracing::warn!(%cause, "cannot follow the catalog leader");
                    self.close_session(cause);
                    sleep(VERIFICATION_RETRY_DELAY).await;
                    continue;
                }
                verified_cluster = Some(leader.cluster.clone());
            }
            self.discovery.cluster_id.get_or_init(|| leader.cluster.cluster_id);
            let recovery_epoch = leader.cluster.recovery_epoch;
            if recovery_epoch != self.recovery_epoch.load(Ordering::Relaxed) {
                self.replica.forget_metadata_version();
                *self.replica.last_commit.lock() = Default::default();
                match find_lost_commit(&self.replica, &leader.channel).await {
                    Ok(None) => self.recovery_epoch.store(recovery_epoch, Ordering::Relaxed),
                    Ok(Some(cause)) => return Err(cause),
                    Err(cause) => {
                        self.close_session(cause);
                        sleep(VERIFICATION_RETRY_DELAY).await;
                        continue;
                    }
                }
            }
            let retry_at = Instant::now() + RETRY_DELAY;
            let Err(cause) = self.run_session(&leader).await;
            // The cluster has another node with this id, has finalized an upgrade past this release,
            // or has lost a commit that this node has seen.
            if matches!(
                cause.kind,
                ErrorKind::AlreadyExists | ErrorKind::Unsupported | ErrorKind::Conflict
            ) {
                return Err(cause);
            }
            self.close_session(cause);
            if Instant::now() < retry_at {
                sleep_until(retry_at).await;
            }
        }
    }

    /// The outage counts from the leader's last heartbeat reply, so that requests which have waited
    /// for a silent leader do not wait again.
    pub fn close_session(&self, cause: Error) {
        self.state.send_modify(|state| {
            let since = match state {
                SessionState::Open(session) => {
                    tracing::info!(%cause, "closed the session with the catalog leader");
                    session.closed.cancel();
                    *session.answered_at.lock()
                }
                SessionState::Closed { since, .. } => *since,
            };
            *state = SessionState::Closed { since, cause };
        });
    }

    fn build_heartbeat(&self, report: Option<&LoadReport>) -> Option<Heartbeat> {
        self.node.clone().map(|node| Heartbeat {
            node,
            incarnation: self.incarnation,
            timestamp_ms: (self.clock)(),
            report: report.cloned(),
            release: pennon_proto::catalog::Release::get_current(),
        })
    }

    async fn run_session(&self, leader: &Leader) -> Result<Infallible> {
        let (channel, term) = (&leader.channel, leader.term);
        // Only the leader's own refusal may stop the node, not that of another program at its address.
        let connection =
            channel.get_connection().await.map_err(|cause| error!(Unavailable, "{cause}"))?;
        let join_request = (leader.cluster.cluster_id, self.build_heartbeat(None));
        let session_request =
            (self.replica.get_metadata_version(), self.node.as_ref().map(|node| node.id));
        let sent_at = Instant::now();
        let open = futures::future::try_join(
            connection.call_message(method::JOIN_CLUSTER, &join_request),
            connection.call_message(method::OPEN_SESSION, &session_request),
        );
        let (time_ms, id) = self.wait_unless_deposed(open, &connection, term, OPEN_TIMEOUT).await?;
        self.catalog_time.record_reply(sent_at, time_ms);
        let (barrier_senders, applied_event_count, change_count, closed) = Default::default();
        let (change_replies, mut reply_receiver) = mpsc::unbounded_channel();
        let session = Arc::new(Session {
            id,
            leader_address: channel.get_address().to_owned(),
            channel_factory: self.discovery.channel_factory.clone(),
            barrier_senders,
            round_trips: Mutex::default(),
            connection,
            applied_event_count,
            change_count,
            change_replies,
            closed,
            answered_at: Mutex::new(Instant::now()),
            member_addresses: Mutex::default(),
        });
        self.replica.attach_session(&session);
        // Without the renewal, barriers would pass while the installed tables get no deltas.
        let renewal = confirm_next_change(&mut reply_receiver);
        self.wait_unless_deposed(renewal, &session.connection, term, HEARTBEAT_TIMEOUT).await?;
        let confirm_changes = async {
            loop {
                confirm_next_change(&mut reply_receiver).await?;
            }
        };
        self.state.send_replace(SessionState::Open(session.clone()));
        tracing::debug!(address = channel.get_address(), term, "opened a catalog session");
        tokio::select! {
            biased;
            result = self.send_heartbeats(&session, term) => result,
            result = self.follow_feed(&session) => result,
            result = confirm_changes => result,
            never = self.contact_followers(&session) => match never {},
        }
    }

    async fn contact_followers(&self, session: &Session) -> Infallible {
        loop {
            sleep(VOTER_CONTACT_INTERVAL).await;
            let mut addresses = session.member_addresses.lock().clone();
            addresses.retain(|address| *address != session.leader_address);
            self.discovery.contact_voters(&addresses).await;
        }
    }

    async fn follow_feed(&self, session: &Session) -> Result<Infallible> {
        let mut position = SessionPosition { session_id: session.id, event_count: 0 };
        loop {
            let batch: FeedBatch =
                session.connection.call_message(method::POLL_FEED, &position).await?;
            position.event_count += batch.events.len() as u64;
            batch.events.into_iter().try_for_each(|event| self.replica.apply_event(event))?;
            session.applied_event_count.send_replace(position.event_count);
        }
    }

    async fn send_heartbeats(&self, session: &Session, term: u64) -> Result<Infallible> {
        let mut sent_report: Option<Arc<LoadReport>> = None;
        loop {
            let report = self.load_report.lock().clone();
            let is_new = report.as_ref().map(Arc::as_ptr) != sent_report.as_ref().map(Arc::as_ptr);
            let heartbeat = self.build_heartbeat(report.as_deref().filter(|_| is_new));
            sent_report = report;
            let sent_at = Instant::now();
            let call = session.connection.call_message(method::HEARTBEAT, &heartbeat);
            let HeartbeatReply {
                timestamp_ms,
                member_addresses,
                transaction_lifetime_s,
                cluster_version,
            } = self
                .wait_unless_deposed(call, &session.connection, term, HEARTBEAT_TIMEOUT)
                .await?;
            *session.answered_at.lock() = Instant::now();
            self.catalog_time.record_reply(sent_at, timestamp_ms);
            self.reported_time_ms.store(timestamp_ms, Ordering::Relaxed);
            *self.transaction_lifetime_s.lock() = Some(transaction_lifetime_s);
            self.cluster_version.store(cluster_version, Ordering::Relaxed);
            self.discovery.add_addresses(&member_addresses);
            *session.member_addresses.lock() = member_addresses;
            sleep(HEARTBEAT_INTERVAL).await;
        }
    }

    /// Waits for a call to the leader of `term`. A slow leader keeps its session, and a paused or
    /// isolated one loses it as soon as another node leads.
    async fn wait_unless_deposed<T>(
        &self,
        call: impl Future<Output = Result<T>>,
        connection: &Connection,
        term: u64,
        call_timeout: Duration,
    ) -> Result<T> {
        let find_successor = async {
            sleep(SUSPICION_DELAY).await;
            while self.discovery.find_leader(term + 1).await.is_err() {}
        };
        let cause = tokio::select! {
            biased;
            result = timeout(call_timeout, call) => match result {
                Ok(result) => return result,
                Err(_) => error!(Unavailable, "the leader did not answer within {call_timeout:?}"),
            },
            () = find_successor => error!(Unavailable, "the leader of term {term} was deposed"),
        };
        connection.close();
        Err(cause)
    }
}

async fn confirm_next_change(
    replies: &mut mpsc::UnboundedReceiver<Result<PendingReply>>,
) -> Result<()> {
    let reply = replies.recv().await.ok_or_else(|| error!(Unavailable, "the session has ended"))?;
    reply?.await.map(drop)
}

/// A failover to a leader with the same bucket and settings needs no request to the store. One that
/// has not reached the store writes nothing to it until it has found the cluster's marker there.
fn is_verified(cluster: &ClusterIdentity, verified_cluster: Option<&ClusterIdentity>) -> bool {
    verified_cluster.is_some_and(|verified| {
        let [identity, verified_identity] =
            [cluster, verified].map(|it| it.bucket.as_ref().map(|bucket| &bucket.identity));
        cluster.settings == verified.settings
            && (identity.is_none() || identity == verified_identity)
    })
}
