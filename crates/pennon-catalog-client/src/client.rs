//! The public handle: requests to the leader, retried across leaders.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering},
    },
    time::Duration,
};

use futures::future::select_ok;
use pennon_core::{
    ApiKeyHash, ClusterMetadata, CommitRequest, CommitResult, Delta, Error, ErrorKind,
    HistoryAssembler, KeyList, RequestDigest, Result, RowId, TableHistory, TableId, TableName,
    TableState, TransactionId, Version, ensure, error, stored_format::FormatVersion,
};
use pennon_proto::catalog::{
    BUCKET_TOKEN_TIMEOUT, BarrierSpacing, BoundedDelta, BucketTokenReply, CatalogStatus, Clock,
    Command, CommandOptions, CommandResult, CommitOperation, LandedCommit, LoadReport,
    MAX_ARCHIVE_WAIT, MIN_THROTTLED_COMMIT_BYTES, Query, QueryResult, RoundLane, SharedRounds,
    TableStatus, VersionInfo, VersionRange, build_system_clock, method, needs_admission,
};
use pennon_transport::{
    Body, Channel, Connector, Credential, TcpConnector, decode_message, encode_message,
    supervise_task,
};
use serde::{Serialize, de::DeserializeOwned};
use tokio::{
    sync::{Semaphore, SemaphorePermit, SetOnce, watch},
    time::{Instant, sleep, timeout, timeout_at},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    BarrierOutcome, CatalogClientConfig, FeedLag, FeedSink, commit_groups,
    discovery::Discovery,
    follower_reads::FollowerReader,
    replica::Replica,
    session::{BarrierRound, RETRY_DELAY, Session, SessionManager},
    timer::Timer,
    version_read_limit::VersionReadLimit,
};

const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Further requests wait here, where they cost a slow leader nothing and cannot take the
/// connection's capacity from heartbeats and polls of the feed.
const MAX_CONCURRENT_REQUEST_COUNT: usize = 1024;
/// An idle node passes this many read barriers in `max_metadata_age`.
const REFRESHES_PER_METADATA_AGE: u32 = 100;
const SUBSCRIPTION_LOCK_COUNT: usize = 1024;
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// For requests that copy a log or read or write the archive.
const SLOW_REQUEST_TIMEOUT: Duration = Duration::from_secs(600);
const DEFAULT_TRANSACTION_LIFETIME: Duration = Duration::from_secs(120);
/// The committed time, by which a command expires, is this much behind at most.
const DEADLINE_MARGIN: Duration = Duration::from_millis(50);
const QUERY_TIMEOUT: Duration = Duration::from_secs(30);

/// Sends a query and unwraps the result variant of the same name.
macro_rules! send_query {
    ($client:expr, $variant:ident $fields:tt) => {
        match $client.shared.call(method::QUERY, &Query::$variant $fields, QUERY_TIMEOUT).await {
            Ok(QueryResult::$variant(value)) => Ok(value),
            Ok(_) => Err(error!(Internal, "the catalog answered another query")),
            Err(error) => Err(convert_read_error(error)),
        }
    };
}

/// Cheap to clone. Its tasks stop when the last clone is dropped.
#[derive(Clone)]
pub struct CatalogClient {
    shared: Arc<Shared>,
    _tasks: Arc<[AbortOnDropHandle<()>; 3]>,
}

struct Shared {
    sessions: SessionManager,
    barrier_rounds: SharedRounds<BarrierOutcome>,
    barrier_spacing: parking_lot::Mutex<BarrierSpacing>,
    has_eager_barriers: AtomicBool,
    /// Includes the default lane, which has index 0.
    lane_count: AtomicUsize,
    request_permits: Semaphore,
    version_read_limit: VersionReadLimit,
    follower_reader: FollowerReader,
    /// By table id. One call at a time asks for a table's history.
    subscription_locks: Box<[tokio::sync::Mutex<()>]>,
    barrier_timeout: Duration,
    request_timeout: Duration,
    max_metadata_age: Duration,
    failure: SetOnce<Error>,
    started_at: Instant,
    /// Nanoseconds after `started_at`, plus 1. It is 0 until a barrier has passed.
    last_barrier_offset_ns: AtomicU64,
}

impl CatalogClient {
    /// Returns at once. The metadata is empty until the first read barrier has passed.
    pub fn start(config: CatalogClientConfig, sink: Arc<dyn FeedSink>) -> Result<Self> {
        let connector = Arc::new(TcpConnector::new(config.tls.as_ref())?);
        Self::start_with_timer(
            config,
            sink,
            connector,
            build_system_clock(),
            Timer::create_precise(),
        )
    }

    /// As [`Self::start`], on the given network and clock, and with the runtime's timers alone.
    /// `config.tls` is not used.
    pub fn start_with_environment(
        config: CatalogClientConfig,
        sink: Arc<dyn FeedSink>,
        connector: Arc<dyn Connector>,
        clock: Clock,
    ) -> Result<Self> {
        Self::start_with_timer(config, sink, connector, clock, Timer::Runtime)
    }

    fn start_with_timer(
        config: CatalogClientConfig,
        sink: Arc<dyn FeedSink>,
        connector: Arc<dyn Connector>,
        clock: Clock,
        timer: Timer,
    ) -> Result<Self> {
        ensure!(!config.addresses.is_empty(), InvalidInput, "no catalog address is configured");
        let id = config.node.as_ref().map(|node| node.id).unwrap_or_default();
        let credential = Credential::Node { id, cluster_secret: config.cluster_secret };
        let discovery = Discovery::new(&config.addresses, connector, credential);
        let shared = Arc::new(Shared {
            sessions: SessionManager::new(discovery, Replica::new(sink), clock, config.node),
            barrier_rounds: Default::default(),
            barrier_spacing: Default::default(),
            has_eager_barriers: AtomicBool::new(false),
            lane_count: AtomicUsize::new(1),
            request_permits: Semaphore::new(MAX_CONCURRENT_REQUEST_COUNT),
            version_read_limit: VersionReadLimit::new(),
            follower_reader: FollowerReader::new(),
            subscription_locks: (0..SUBSCRIPTION_LOCK_COUNT).map(|_| Default::default()).collect(),
            barrier_timeout: config.barrier_timeout,
            request_timeout: config.request_timeout,
            max_metadata_age: config.max_metadata_age,
            failure: SetOnce::new(),
            started_at: Instant::now(),
            last_barrier_offset_ns: AtomicU64::new(0),
        });
        let tasks = [
            shared.spawn_supervised("catalog_session", async |shared| {
                shared.sessions.run(config.verify_cluster).await
            }),
            shared.spawn_supervised("read_barriers", async move |shared| {
                let sleep_until = |deadline| timer.sleep_until(deadline);
                shared.barrier_rounds.run(|| shared.run_barrier_round(0), sleep_until).await;
                Ok(())
            }),
            shared.spawn_supervised("metadata_refresh", async |shared| {
                shared.refresh_metadata().await
            }),
        ];
        Ok(Self { shared, _tasks: Arc::new(tasks) })
    }

    /// Clones an `Arc`. On a hot path use [`Self::read_metadata`].
    pub fn get_metadata(&self) -> Arc<ClusterMetadata> {
        self.shared.sessions.replica.metadata.load_full()
    }

    /// Changes with each forced admission, after which a version number may mean another commit.
    pub fn get_recovery_epoch(&self) -> u64 {
        self.shared.sessions.recovery_epoch.load(std::sync::atomic::Ordering::Relaxed)
    }

    /// `None` between two sessions. The sink gets no change of an unsubscribed table from that time.
    pub fn get_session_id(&self) -> Option<pennon_proto::catalog::SessionId> {
        self.shared.sessions.get_session().map(|session| session.id)
    }

    /// Reads the metadata with no contended write.
    pub fn read_metadata<T>(&self, read: impl FnOnce(&ClusterMetadata) -> T) -> T {
        read(&self.shared.sessions.replica.metadata.load())
    }

    /// A message that `version` adds may be sent only once this is true. It lags the catalog by a
    /// heartbeat, and is false before the first one.
    pub fn has_cluster_version(&self, version: FormatVersion) -> bool {
        self.shared.sessions.cluster_version.load(Ordering::Relaxed) >= version as u8
    }

    /// The tables whose placement changed after `known_epoch`, up to at least the epoch of any
    /// metadata that was read before the call. `None` if they are no longer known.
    pub fn list_moved_tables(&self, known_epoch: u64) -> Option<Vec<TableId>> {
        self.shared.sessions.replica.placement_log.lock().list_changed_tables(known_epoch)
    }

    /// For tests of a client that reaches no catalog.
    #[doc(hidden)]
    pub fn replace_metadata(&self, metadata: ClusterMetadata) {
        self.shared.sessions.replica.publish_metadata(metadata);
    }

    pub fn watch_metadata(&self) -> watch::Receiver<Arc<ClusterMetadata>> {
        self.shared.sessions.replica.metadata_sender.subscribe()
    }

    /// Afterwards the sink and the metadata hold everything committed before the call.
    pub async fn pass_read_barrier(&self) -> Result<()> {
        self.shared.pass_read_barrier().await
    }

    /// As [`Self::pass_read_barrier`], but of the sink's tables it covers only `table_id`.
    pub async fn pass_table_barrier(&self, table_id: TableId) -> Result<()> {
        let outcome = self.shared.barrier_rounds.join_next_round(None).await?;
        self.wait_for_table(&outcome, table_id).await
    }

    /// Completes [`Self::pass_table_barrier`] for a caller of [`Self::get_barrier_rounds`].
    #[inline]
    pub async fn wait_for_table(&self, outcome: &BarrierOutcome, table_id: TableId) -> Result<()> {
        match outcome {
            Some(lag) if lag.concerns_table(table_id) => {
                Box::pin(self.shared.wait_for_feed(lag.clone())).await
            }
            _ => Ok(()),
        }
    }

    pub fn get_barrier_rounds(&self) -> &SharedRounds<BarrierOutcome> {
        &self.shared.barrier_rounds
    }

    /// Runs a lane of the barrier's rounds on the current runtime, with its own connections, until
    /// that runtime stops.
    pub fn start_barrier_lane(&self) -> Arc<RoundLane> {
        let (lane, timer) = (Arc::new(RoundLane::default()), Timer::create_precise());
        let (task_lane, index) =
            (lane.clone(), self.shared.lane_count.fetch_add(1, Ordering::Relaxed));
        let task = self.shared.spawn_supervised("read_barriers", async move |shared| {
            let start_round = || shared.run_barrier_round(index);
            let sleep_until = |deadline| timer.sleep_until(deadline);
            shared.barrier_rounds.run_lane(&task_lane, start_round, sleep_until).await;
            Ok(())
        });
        task.detach();
        lane
    }

    /// Whether reads should wait as little as possible for barriers, at a cost in CPU time. They should
    /// if the catalog is a millisecond or more away, as between zones, and keeps up.
    #[inline]
    pub fn has_eager_barriers(&self) -> bool {
        self.shared.has_eager_barriers.load(Ordering::Relaxed)
    }

    /// When the newest barrier that has passed was sent.
    pub fn get_last_barrier_sent_at(&self) -> Option<Instant> {
        let offset_ns =
            self.shared.last_barrier_offset_ns.load(Ordering::Acquire).checked_sub(1)?;
        Some(self.shared.started_at + Duration::from_nanos(offset_ns))
    }

    /// Fails unless the metadata holds everything that was committed `max_metadata_age` ago.
    #[inline]
    pub fn check_metadata_age(&self) -> Result<()> {
        let max_age = self.shared.max_metadata_age;
        ensure!(
            self.get_last_barrier_sent_at().is_some_and(|sent_at| sent_at.elapsed() < max_age),
            Unavailable,
            "this node has not reached the catalog in the last {max_age:?}, so it cannot tell whether an API key is revoked"
        );
        Ok(())
    }

    /// Returns the error that stopped the client, such as a wrong bucket. The process must exit.
    pub async fn wait_for_failure(&self) -> Error {
        self.shared.failure.wait().await.clone()
    }

    /// Returns once the sink has the table, with everything committed before the first call.
    /// After a timeout the sink may still get it.
    pub async fn subscribe(&self, table_id: TableId) -> Result<()> {
        let replica = &self.shared.sessions.replica;
        // Thousands of fetches open a table at once after a restart, and its history can be large.
        let lock =
            self.shared.subscription_locks[table_id.0 as usize % SUBSCRIPTION_LOCK_COUNT].lock();
        let _guard = timeout(self.shared.barrier_timeout, lock).await.map_err(|_| {
            error!(Unavailable, "an earlier subscription to table {table_id} did not complete")
        })?;
        // A table that is dropped meanwhile fails the second query.
        for _ in 0..3 {
            if replica.is_installed(table_id) {
                return Ok(());
            }
            // The history does not travel in the feed, where it would delay read barriers.
            let Some(history) = self.read_recent_history(table_id).await? else { continue };
            match timeout(self.shared.barrier_timeout, replica.subscribe(history, || true)).await {
                Ok(Ok(())) => return Ok(()),
                Ok(Err(_)) => {}
                Err(_) => break,
            }
        }
        Err(error!(Unavailable, "the subscription to table {table_id} did not complete"))
    }

    /// Subscribes from a `history` that the node has kept since `recovery_epoch`, which saves the query
    /// of [`Self::subscribe`]. It may return without the table, as it does after a recovery.
    pub async fn resume_subscription(
        &self,
        history: TableHistory,
        recovery_epoch: u64,
    ) -> Result<()> {
        let Shared { sessions, barrier_timeout, .. } = &*self.shared;
        let table_id = history.get_head().table_id;
        let session = sessions.wait_for_session(*barrier_timeout).await?;
        // The search for lost commits runs between two sessions, and must find this history.
        let is_valid =
            || self.get_recovery_epoch() == recovery_epoch && !session.closed.is_cancelled();
        let installation = sessions.replica.subscribe(Box::new(history), is_valid);
        let result = timeout(*barrier_timeout, installation).await.map(drop);
        result.map_err(|_| {
            error!(Unavailable, "the subscription to table {table_id} did not complete")
        })
    }

    /// `None` if the transfer has ended early, as after a failover.
    async fn read_recent_history(&self, table_id: TableId) -> Result<Option<Box<TableHistory>>> {
        let (mut part, transfer_id) = send_query!(self, RecentHistory { table_id })?;
        let (mut assembler, mut index) = (HistoryAssembler::default(), 0);
        loop {
            if let Some(history) = assembler.add_part(part)? {
                return Ok(Some(history));
            }
            index += 1;
            part = match send_query!(self, HistoryPart { transfer_id, index }) {
                Err(error) if error.kind == ErrorKind::NotFound => return Ok(None),
                result => result?,
            };
        }
    }

    /// The sink gets no call for the table after this returns. It waits for a call in progress, so
    /// do not call it from the sink or under a lock that the sink takes.
    pub fn unsubscribe(&self, table_id: TableId) {
        self.unsubscribe_if(table_id, || true);
    }

    /// As [`Self::unsubscribe`], if `detach_table` returns true. No call of the sink lies between the two.
    pub fn unsubscribe_if(&self, table_id: TableId, detach_table: impl FnOnce() -> bool) {
        self.shared.sessions.replica.unsubscribe_if(table_id, detach_table);
    }

    /// A rejection is not recorded: call [`Self::reject`] before a client sees it.
    pub async fn commit(&self, request: CommitRequest) -> Result<CommitResult> {
        self.commit_with_digest(request, RequestDigest::default(), None).await
    }

    /// As [`Self::commit`], for a transaction id that a client chose. It is refused if another
    /// request has used the id, or if the table does not have `table_name`.
    pub async fn commit_with_digest(
        &self,
        request: CommitRequest,
        digest: RequestDigest,
        table_name: Option<TableName>,
    ) -> Result<CommitResult> {
        self.commit_with_api_key(request, digest, table_name, None).await
    }

    /// As [`Self::commit_with_digest`]. It is refused if the key loses its permission while the
    /// commit waits in the leader.
    pub async fn commit_with_api_key(
        &self,
        request: CommitRequest,
        digest: RequestDigest,
        table_name: Option<TableName>,
        key_hash: Option<ApiKeyHash>,
    ) -> Result<CommitResult> {
        self.decide_one(CommitOperation::Commit(vec![request], digest, table_name, key_hash)).await
    }

    /// Commits to distinct tables. All land, or none does. `key_hash` is as in
    /// [`Self::commit_with_api_key`].
    pub async fn commit_atomically(
        &self,
        requests: Vec<CommitRequest>,
        key_hash: Option<ApiKeyHash>,
    ) -> Result<Vec<CommitResult>> {
        let operation = CommitOperation::Commit(requests, RequestDigest::default(), None, key_hash);
        self.shared.decide_operation(operation).await
    }

    /// Returns the earlier outcome of the transaction, or else records `error` as its outcome.
    pub async fn reject(
        &self,
        transaction_id: TransactionId,
        table_id: TableId,
        error: Error,
    ) -> Result<CommitResult> {
        self.reject_with_digest(transaction_id, table_id, RequestDigest::default(), error).await
    }

    /// As [`Self::reject`]. The earlier outcome is returned only to a request with its digest.
    pub async fn reject_with_digest(
        &self,
        transaction_id: TransactionId,
        table_id: TableId,
        digest: RequestDigest,
        error: Error,
    ) -> Result<CommitResult> {
        self.decide_one(CommitOperation::Reject { transaction_id, table_id, digest, error }).await
    }

    /// Keeps the id and its outcome for another transaction lifetime. Fails with `Expired` if the
    /// id is already too old.
    pub async fn renew_transaction(&self, transaction_id: TransactionId) -> Result<()> {
        self.shared.decide_operation(CommitOperation::Renew(transaction_id)).await.map(drop)
    }

    /// Precedes a request with an id of the client's own. It costs a commit only while catalog time
    /// is ahead of the wall clock.
    pub async fn admit_transaction(&self, transaction_id: TransactionId) -> Result<()> {
        let (wall_time_ms, lifetime) =
            ((self.shared.sessions.clock)(), self.get_transaction_lifetime());
        if !needs_admission(transaction_id, self.get_time_ms(), wall_time_ms, lifetime) {
            return Ok(());
        }
        self.shared.decide_operation(CommitOperation::Admit(transaction_id)).await.map(drop)
    }

    /// Linearizable. `None` if the transaction has not landed, or its outcome is forgotten.
    pub async fn find_commit(&self, transaction_id: TransactionId) -> Result<Option<LandedCommit>> {
        Ok(self
            .find_transaction(transaction_id)
            .await?
            .filter(|commit| commit.rejection_kind.is_none()))
    }

    /// As [`Self::find_commit`], and also finds a rejection.
    pub async fn find_transaction(
        &self,
        transaction_id: TransactionId,
    ) -> Result<Option<LandedCommit>> {
        send_query!(self, LandedCommit { transaction_id })
    }

    /// See [`Query::MayHaveLanded`].
    pub async fn may_have_landed(&self, transaction_id: TransactionId) -> Result<bool> {
        send_query!(self, MayHaveLanded { transaction_id })
    }

    /// See [`Query::RejectionKind`].
    pub async fn find_rejection_kind(
        &self,
        transaction_id: TransactionId,
    ) -> Result<Option<pennon_core::ErrorKind>> {
        send_query!(self, RejectionKind { transaction_id })
    }

    /// See [`Query::TransactionsAtKey`].
    pub async fn list_transactions_at_key(
        &self,
        key: String,
        version: Version,
    ) -> Result<Vec<TransactionId>> {
        let key_hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(&key);
        let _permit = self.shared.acquire_version_read_permit(key_hash).await?;
        send_query!(self, TransactionsAtKey { key, version })
    }

    /// See [`Query::SmallTableHeads`].
    pub async fn list_small_table_heads(
        &self,
        table_ids: Vec<TableId>,
    ) -> Result<Vec<TableHistory>> {
        let histories = send_query!(self, SmallTableHeads { table_ids })?;
        let mut last_commit = self.shared.sessions.replica.last_commit.lock();
        histories.iter().for_each(|history| last_commit.record_head(history.get_head()));
        Ok(histories)
    }

    /// See [`Query::ChangedTables`].
    pub async fn list_changed_tables(
        &self,
        node_id: pennon_core::NodeId,
        since_ms: u64,
    ) -> Result<Vec<TableId>> {
        send_query!(self, ChangedTables { node_id, since_ms })
    }

    /// Any retained version, from the archive if necessary.
    pub async fn get_table_state(&self, table_id: TableId, version: Version) -> Result<TableState> {
        let _permit = self.shared.acquire_version_read_permit(table_id.0).await?;
        send_query!(self, TableState { table_id, version })
    }

    /// Runs beside a request to the leader. It returns only while the leader is late, with a
    /// committed version that may have expired.
    pub async fn wait_for_follower_state(&self, table_id: TableId, version: Version) -> TableState {
        let Shared { follower_reader, sessions, .. } = &*self.shared;
        follower_reader.wait_for_state(self, sessions, table_id, version).await
    }

    /// A committed `version` as the base of a write. Fails with `Expired` if it is neither retained
    /// nor in the conflict window.
    pub async fn get_base_state(&self, table_id: TableId, version: Version) -> Result<TableState> {
        send_query!(self, BaseState { table_id, version })
    }

    /// The oldest version of a registered table has no delta, which is reported as `NotFound`.
    pub async fn get_delta(&self, table_id: TableId, version: Version) -> Result<Arc<Delta>> {
        self.get_bounded_delta(table_id, version, usize::MAX).await?.into_delta()
    }

    /// As [`Self::get_delta`], but returns only the size of a delta that exceeds `max_bytes`.
    pub async fn get_bounded_delta(
        &self,
        table_id: TableId,
        version: Version,
        max_bytes: usize,
    ) -> Result<BoundedDelta> {
        let _permit = self.shared.acquire_version_read_permit(table_id.0).await?;
        send_query!(self, Delta { table_id, version, max_bytes })
    }

    /// See [`Query::DeletedRowCount`].
    pub async fn count_deleted_rows(&self, table_id: TableId, version: Version) -> Result<usize> {
        let _permit = self.shared.acquire_version_read_permit(table_id.0).await?;
        send_query!(self, DeletedRowCount { table_id, version })
    }

    /// See [`Query::UnusedLocations`].
    pub async fn list_unused_locations(&self) -> Result<Vec<String>> {
        send_query!(self, UnusedLocations {})
    }

    /// As [`pennon_core::TableHistory::check_conflicts`], on the catalog's whole conflict window.
    pub async fn check_conflicts(
        &self,
        table_id: TableId,
        base_version: Version,
        keys: &KeyList,
        row_ids: &[RowId],
    ) -> Result<()> {
        send_query!(
            self,
            Conflicts { table_id, base_version, keys: keys.clone(), row_ids: row_ids.to_vec() }
        )
    }

    /// As [`pennon_core::TableHistory::check_backfills`], with the dates that only the catalog has.
    pub async fn check_backfills(&self, table_id: TableId, sent_at_ms: u64) -> Result<()> {
        send_query!(self, Backfills { table_id, sent_at_ms })
    }

    /// Includes tagged, leased and exported versions.
    pub async fn list_versions(
        &self,
        table_id: TableId,
        range: VersionRange,
    ) -> Result<Vec<VersionInfo>> {
        send_query!(self, Versions { table_id, range })
    }

    pub async fn get_table_status(&self, table_id: TableId) -> Result<TableStatus> {
        send_query!(self, TableStatus { table_id })
    }

    /// Fails if the catalog would now refuse to start a purge of the table.
    pub async fn check_purge(&self, table_id: TableId) -> Result<()> {
        send_query!(self, PurgeCheck { table_id })
    }

    pub async fn get_purge_progress(
        &self,
        table_id: TableId,
    ) -> Result<pennon_proto::catalog::PurgeProgress> {
        send_query!(self, PurgeProgress { table_id })
    }

    /// As [`Self::execute`], for the lease of a background job, which a purge may end.
    pub async fn acquire_revocable_lease(&self, command: Command) -> Result<CommandResult> {
        let options = CommandOptions { is_revocable: true, ..Default::default() };
        self.execute_with_options(self.new_transaction_id(), command, options).await
    }

    /// Fails if the catalog would now refuse to register such a table.
    pub async fn check_registration(
        &self,
        name: TableName,
        location: String,
        properties: BTreeMap<String, String>,
    ) -> Result<()> {
        send_query!(self, RegistrationCheck { name, location, properties })
    }

    /// The versions whose manifest a node may be writing, and that no recorded export follows.
    pub async fn list_unfinished_exports(&self, table_id: TableId) -> Result<Vec<Version>> {
        send_query!(self, UnfinishedExports { table_id })
    }

    /// The path, under the table's location, of a tag or a branch that bypassed the catalog.
    pub async fn find_foreign_ref(&self, table_id: TableId) -> Result<Option<String>> {
        send_query!(self, ForeignRef { table_id })
    }

    /// The table and the name of each index that a renumbering has dropped.
    pub async fn list_dropped_indices(&self) -> Result<Vec<(TableId, String)>> {
        send_query!(self, DroppedIndices {})
    }

    /// How long the leader accepts a transaction id.
    pub fn get_transaction_lifetime(&self) -> Duration {
        let lifetime_s = *self.shared.sessions.transaction_lifetime_s.lock();
        lifetime_s.map_or(DEFAULT_TRANSACTION_LIFETIME, Duration::from_secs)
    }

    /// Catalog time, less a network delay. It goes on while the catalog is unreachable.
    pub fn get_time_ms(&self) -> u64 {
        self.shared.sessions.catalog_time.get_time_ms()
    }

    /// A time that the catalog has reached, or 0 before the first heartbeat. Unlike
    /// [`Self::get_time_ms`], no jump of this node's clocks advances it.
    pub fn get_reported_time_ms(&self) -> u64 {
        self.shared.sessions.reported_time_ms.load(Ordering::Relaxed)
    }

    /// [`Self::get_time_ms`] as a value that keeps no task of the client running.
    pub fn build_clock(&self) -> Clock {
        let catalog_time = self.shared.sessions.catalog_time.clone();
        Arc::new(move || catalog_time.get_time_ms())
    }

    pub fn new_transaction_id(&self) -> TransactionId {
        TransactionId::new(self.get_time_ms(), rand::random()).mark_as_issued()
    }

    /// Afterwards the metadata holds the command's effect.
    pub async fn execute(&self, command: Command) -> Result<CommandResult> {
        self.execute_once(self.new_transaction_id(), command).await
    }

    /// As [`Self::execute`]. A repeat of `transaction_id` returns the first outcome.
    pub async fn execute_once(
        &self,
        transaction_id: TransactionId,
        command: Command,
    ) -> Result<CommandResult> {
        self.execute_with_options(transaction_id, command, CommandOptions::default()).await
    }

    /// As [`Self::execute_once`]. Whatever it returns, the command takes effect before that or
    /// never, so a copy that the network has delayed cannot undo a later command of the caller.
    pub async fn execute_with_options(
        &self,
        transaction_id: TransactionId,
        command: Command,
        options: CommandOptions,
    ) -> Result<CommandResult> {
        command.check_size(&options)?;
        let call_timeout = match command {
            Command::AddVoter { .. } | Command::Archive | Command::Restore => SLOW_REQUEST_TIMEOUT,
            _ => self.shared.request_timeout,
        };
        let has_deadline = call_timeout == self.shared.request_timeout
            && !matches!(command, Command::RegisterTable(_));
        let deadline = Instant::now() + call_timeout;
        // Catalog time may step forward between two attempts.
        let encode_request = || {
            let remaining = deadline.saturating_duration_since(Instant::now());
            let deadline_ms =
                has_deadline.then(|| self.get_time_ms() + remaining.as_millis() as u64);
            encode_message(&(
                transaction_id,
                &command,
                CommandOptions { deadline_ms, ..options.clone() },
            ))
        };
        let result =
            self.shared.call_with_encoder(method::EXECUTE, encode_request, call_timeout).await;
        if has_deadline && result.as_ref().is_err_and(|it| it.kind == ErrorKind::OutcomeUnknown) {
            tokio::time::sleep_until(deadline + DEADLINE_MARGIN).await;
        }
        let result = result?;
        let barrier_result = self.pass_read_barrier().await;
        barrier_result.map_err(|cause| error!(OutcomeUnknown, "{cause}"))?;
        Ok(result)
    }

    /// Sets the report of the next heartbeat. Call it about once a second, and after warming.
    pub fn report_load(&self, report: LoadReport) {
        let SessionManager { discovery, load_report, .. } = &self.shared.sessions;
        discovery.is_cut_off_from_store.store(report.is_cut_off_from_store, Ordering::Relaxed);
        *load_report.lock() = Some(Arc::new(report));
    }

    /// The argument of the last [`Self::report_load`].
    pub fn get_load_report(&self) -> Arc<LoadReport> {
        self.shared.sessions.load_report.lock().clone().unwrap_or_default()
    }

    /// The leader's view, or that of any node if there is no leader.
    pub async fn get_status(&self) -> Result<CatalogStatus> {
        if let Some(session) = self.shared.sessions.get_session() {
            let call = session.connection.call_message(method::GET_STATUS, &());
            if let Ok(Ok(status)) = timeout(STATUS_TIMEOUT, call).await {
                return Ok(status);
            }
        }
        let get_node_status = |channel: Channel| {
            Box::pin(
                async move { channel.call_message(method::GET_STATUS, &(), STATUS_TIMEOUT).await },
            )
        };
        let channels = self.shared.sessions.discovery.list_channels();
        let calls: Vec<_> = channels.into_iter().map(get_node_status).collect();
        select_ok(calls).await.map(|(status, _)| status).map_err(convert_read_error)
    }

    /// Whether a voter of `cluster_id` that has verified its own bucket finds `token` there.
    pub async fn find_bucket_token(&self, cluster_id: u64, token: u128) -> Result<bool> {
        let ask_voter = |channel: Channel| {
            Box::pin(async move {
                let request = (cluster_id, pennon_core::encoding::Packed(token));
                let reply: BucketTokenReply = channel
                    .call_message(method::FIND_BUCKET_TOKEN, &request, BUCKET_TOKEN_TIMEOUT)
                    .await?;
                let is_present = reply.is_verified.then_some(reply.is_present);
                is_present
                    .ok_or_else(|| error!(Unavailable, "the voter has not verified its bucket"))
            })
        };
        let channels = self.shared.sessions.discovery.list_channels();
        let result = select_ok(Vec::from_iter(channels.into_iter().map(ask_voter))).await;
        result.map(|(is_present, _)| is_present).map_err(|cause| error!(Unavailable, "{cause}"))
    }

    /// Returns once the current session with a leader, or else the next one, has closed.
    pub async fn wait_for_session_end(&self) {
        loop {
            if let Ok(session) = self.shared.sessions.wait_for_session(Duration::ZERO).await {
                return session.closed.cancelled().await;
            }
        }
    }

    /// For how long this client has been looking for a leader, because none answers its heartbeats.
    pub fn measure_outage(&self) -> Option<Duration> {
        self.shared.sessions.measure_outage()
    }

    /// Overrides the restart rule on the catalog node at `address`. `trusts_disks` asserts that no
    /// voter's disk was rolled back.
    pub async fn force_admission(&self, address: &str, trusts_disks: bool) -> Result<()> {
        let channel = self.shared.sessions.discovery.get_channel(address);
        let method =
            if trusts_disks { method::FORCE_TRUSTED_ADMISSION } else { method::FORCE_ADMISSION };
        channel.call_message(method, &(), self.shared.request_timeout).await
    }

    async fn decide_one(&self, operation: CommitOperation) -> Result<CommitResult> {
        let mut results = self.shared.decide_operation(operation).await?;
        results.pop().ok_or_else(|| error!(Internal, "the catalog returned no commit result"))
    }
}

impl Shared {
    /// Ends the session and reports a failure when `task` ends, in whatever way.
    fn spawn_supervised<T, F: Future<Output = Result<T>> + Send>(
        self: &Arc<Self>,
        name: &'static str,
        task: impl FnOnce(Arc<Self>) -> F + Send + 'static,
    ) -> AbortOnDropHandle<()> {
        let shared = self.clone();
        AbortOnDropHandle::new(tokio::spawn(async move {
            let failure = supervise_task(name, task(shared.clone())).await;
            shared.sessions.close_session(failure.clone());
            let _ = shared.failure.set(failure);
        }))
    }

    async fn acquire_version_read_permit(
        &self,
        table_hash: u64,
    ) -> Result<[SemaphorePermit<'_>; 2]> {
        let permit =
            timeout(QUERY_TIMEOUT, self.version_read_limit.acquire_permits(table_hash)).await;
        permit.ok().flatten().ok_or_else(|| {
            error!(
                Overloaded,
                "a read of an old version has waited {QUERY_TIMEOUT:?} behind others"
            )
        })
    }

    async fn refresh_metadata(&self) -> Result<Infallible> {
        let interval = (self.max_metadata_age / REFRESHES_PER_METADATA_AGE).max(RETRY_DELAY);
        loop {
            let has_passed = self.pass_read_barrier().await.is_ok();
            sleep(if has_passed { interval } else { RETRY_DELAY }).await;
        }
    }

    async fn pass_read_barrier(&self) -> Result<()> {
        match self.barrier_rounds.join_next_round(None).await? {
            Some(lag) => self.wait_for_feed(lag).await,
            None => Ok(()),
        }
    }

    /// If the session ends first, a barrier of the next one takes the place of `lag`.
    async fn wait_for_feed(&self, mut lag: Arc<FeedLag>) -> Result<()> {
        let wait = async {
            while !lag.wait_until_applied().await {
                match self.barrier_rounds.join_next_round(None).await? {
                    Some(next_lag) => lag = next_lag,
                    None => return Ok(()),
                }
            }
            self.record_passed_barrier(lag.sent_at);
            Ok(())
        };
        let max_wait = self.barrier_timeout;
        timeout(max_wait, wait).await.unwrap_or_else(|_| {
            Err(error!(Unavailable, "the change feed did not catch up within {max_wait:?}"))
        })
    }

    fn record_passed_barrier(&self, sent_at: Instant) {
        let offset_ns = (sent_at - self.started_at).as_nanos() as u64;
        self.last_barrier_offset_ns.fetch_max(offset_ns + 1, Ordering::Release);
    }

    async fn run_barrier_round(&self, lane_index: usize) -> Result<BarrierOutcome> {
        let started_at = Instant::now();
        let send_barrier = |session: Arc<Session>| session.send_barrier(lane_index);
        let result = self.retry_on_leader(self.barrier_timeout, Duration::ZERO, send_barrier).await;
        let BarrierRound { outcome, leader_interval_us, is_eager } =
            result.map_err(convert_read_error)?;
        self.has_eager_barriers.store(is_eager, Ordering::Relaxed);
        let read_count = self.barrier_rounds.take_concurrent_caller_count();
        let node_interval_us =
            self.barrier_spacing.lock().record_concurrent_reads(read_count, is_eager);
        self.barrier_rounds.set_min_interval_us(leader_interval_us.max(node_interval_us));
        if outcome.is_none() {
            self.record_passed_barrier(started_at);
        }
        Ok(outcome)
    }

    async fn decide_operation(&self, operation: CommitOperation) -> Result<Vec<CommitResult>> {
        let body = encode_message(&operation)?.into_bytes();
        // A commit of millions of rows is twice as large as its encoding.
        drop(operation);
        let send_operation = |session| async {
            let _permit = self.request_permits.acquire().await;
            commit_groups::send_operation(session, body.clone()).await
        };
        let is_throttled = body.len() >= MIN_THROTTLED_COMMIT_BYTES;
        let max_wait = if is_throttled { MAX_ARCHIVE_WAIT } else { Duration::ZERO };
        self.retry_on_leader(self.request_timeout, max_wait, send_operation).await
    }

    async fn call<T: DeserializeOwned>(
        &self,
        method: u8,
        request: impl Serialize,
        call_timeout: Duration,
    ) -> Result<T> {
        let body = encode_message(&request)?;
        drop(request);
        self.call_with_encoder(method, || Ok(body.clone()), call_timeout).await
    }

    /// `encode_request` is called for each attempt, once there is a session.
    async fn call_with_encoder<T: DeserializeOwned>(
        &self,
        method: u8,
        encode_request: impl Fn() -> Result<Body>,
        call_timeout: Duration,
    ) -> Result<T> {
        let send_request = |session: Arc<Session>| {
            let body = encode_request();
            async move {
                let _permit = self.request_permits.acquire().await;
                session.connection.call(method, body?).await
            }
        };
        decode_message(&self.retry_on_leader(call_timeout, Duration::ZERO, send_request).await?)
    }

    /// Repeats an idempotent request after transient errors. It fails with `OutcomeUnknown` if any
    /// attempt may have taken effect. The last one may outlast `call_timeout` by `max_wait`.
    async fn retry_on_leader<T, F: Future<Output = Result<T>>>(
        &self,
        call_timeout: Duration,
        max_wait: Duration,
        start_attempt: impl Fn(Arc<Session>) -> F,
    ) -> Result<T> {
        let deadline = Instant::now() + call_timeout;
        let mut is_outcome_unknown = false;
        let mut retry_delay = RETRY_DELAY;
        let mut error = loop {
            let session = match self.sessions.wait_for_session(self.barrier_timeout).await {
                Ok(session) => session,
                Err(error) => break error,
            };
            let started_at = Instant::now();
            let attempt = session.closed.run_until_cancelled(start_attempt(session.clone()));
            let error = match timeout_at(deadline + max_wait, attempt).await {
                Ok(Some(Err(error))) if error.is_transaction_forgotten() => return Err(error),
                Ok(Some(Err(error))) if error.kind.is_transient() => error,
                Ok(Some(result)) => return result,
                Ok(None) => error!(OutcomeUnknown, "the catalog leader changed"),
                Err(_) => {
                    error!(
                        OutcomeUnknown,
                        "the catalog did not answer within {:?}",
                        call_timeout + max_wait
                    )
                }
            };
            is_outcome_unknown |= error.kind == ErrorKind::OutcomeUnknown;
            // Retries at a fixed rate would take an overloaded leader's remaining capacity.
            retry_delay = if error.kind == ErrorKind::Overloaded {
                (retry_delay * 2).min(MAX_RETRY_DELAY)
            } else {
                RETRY_DELAY
            };
            // An attempt that the deadline interrupts would turn a slow refusal into an unknown outcome.
            let attempt_duration =
                if is_outcome_unknown { Duration::ZERO } else { started_at.elapsed() * 2 };
            if Instant::now() + retry_delay + attempt_duration >= deadline {
                break error;
            }
            // The next leader is asked as soon as it has a session.
            session.closed.run_until_cancelled(sleep(retry_delay)).await;
        };
        if is_outcome_unknown {
            error.kind = ErrorKind::OutcomeUnknown;
        }
        Err(error)
    }
}

/// A read has no effect, so it has no unknown outcome.
fn convert_read_error(mut error: Error) -> Error {
    if error.kind == ErrorKind::OutcomeUnknown {
        error.kind = ErrorKind::Unavailable;
    }
    error
}
