//! One period of leadership: its tasks, and the requests that only a leader answers.

use std::{ops::ControlFlow, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{OptionFuture, join_all},
};
use pennon_core::{
    ApiKeyHash, CommitRequest, CommitResult, ErrorKind, Intent, LeaseId, NodeId, RequestDigest,
    Result, TableId, TableName, TransactionId, Version,
    encoding::{Item, scan_items},
    ensure, error,
    stored_format::FormatVersion,
};
use pennon_proto::catalog::{
    BarrierReply, BarrierRequest, BarrierSpacing, ChangeSubscriptions, Command, CommandOptions,
    CommandResult, CommitOperation, FeedEvent, Heartbeat, HeartbeatReply, LeaseKind,
    MIN_THROTTLED_COMMIT_BYTES, method, needs_admission,
};
use pennon_raft::Term;
use pennon_transport::{Body, decode_message, encode_message, run_detached};
use tokio::{
    task::JoinSet,
    time::{MissedTickBehavior, interval},
};

use crate::{
    archive_backlog::{ArchiveBacklog, CommitSize},
    archive_lead::CopiedDeclarations,
    archiver::archive_state,
    cleanup::{check_registration, record_registered_tags, run_cleanup},
    clock_sampling::sample_voter_clocks,
    command_order::CommandOrder,
    context::Context,
    feed::truncate_sent_histories,
    history_budget::truncate_histories,
    incarnation::{needs_recovery, record_earlier_archive},
    leader_handle::LeaderHandle,
    leader_transfer::transfer_leadership_if_needed,
    ownership::{claim_bucket, claim_bucket_for_metadata},
    placement::NodeMonitor,
    prepared_commit::PreparedCommit,
    queries::{TableView, answer_query, is_small_result},
    recovery::{
        lost_names::NameChangeRecorder,
        procedure::{recover_forced_log, restore_catalog},
    },
    renumbering::{renumber_if_due, run_renumbering},
    request_queue::MAX_ENTRY_INTERVAL,
    separator::commit_separator_if_due,
    sequencer::{Request, Sequencer},
    state::{COMMAND_SCOPE, CommandContext, Output, Record, needs_ownership_lease},
    threads::Threads,
    upgrade::{check_release, finalize_upgrade},
};

/// A larger commit or feed batch is not coded on the connection's task, which has other requests.
const MAX_INLINE_BYTES: usize = 1 << 20;
const MAX_INLINE_CHANGE_COUNT: usize = 1024;
/// More of a table's history may be truncated while a write is checked against the archive.
const MAX_ATTEMPT_COUNT: usize = 8;
/// How far a lease's start may be ahead of catalog time, which lags the wall clocks slightly.
const MAX_LEASE_LEAD_MS: u64 = 1000;

/// What the bucket must hold before a command is answered, because a recovery may lose its log entry.
enum BucketRecord {
    /// The earlier time to live would come back, and delete rows at once.
    Archive,
    /// Without an id, the command's result names the table.
    NameChange(Option<TableId>),
}

impl BucketRecord {
    fn from_command(command: &Command) -> Option<Self> {
        match command {
            Command::SetRowTtl { .. } => Some(Self::Archive),
            Command::RenameTable { table_id, .. } => Some(Self::NameChange(Some(*table_id))),
            Command::RegisterTable(_)
            | Command::UndropTable { .. }
            | Command::UndropTableById { .. } => Some(Self::NameChange(None)),
            _ => None,
        }
    }
}

pub(crate) struct Leader {
    pub context: Arc<Context>,
    pub term: Term,
    pub handle: Arc<LeaderHandle>,
    pub nodes: Arc<NodeMonitor>,
    archive_lock: tokio::sync::Mutex<()>,
    backlog: Arc<ArchiveBacklog>,
    barrier_spacing: parking_lot::Mutex<BarrierSpacing>,
    command_order: CommandOrder,
    name_changes: NameChangeRecorder,
    /// Lets concurrent declarations of the first tables share one claim of the bucket.
    first_claim: tokio::sync::OnceCell<()>,
    /// Set once the state is known not to be behind the archive.
    recovery: tokio::sync::SetOnce<()>,
}

impl Leader {
    /// Dropping the tasks ends the period. One finishes only if leadership is lost.
    pub fn start(context: Arc<Context>, term: Term) -> (Arc<Self>, JoinSet<()>) {
        let (sequencer, queue) = Sequencer::new();
        let (clock, state) = (&context.catalog_clock, context.replica.clone_state());
        *context.copied_declarations.lock() = CopiedDeclarations::new(&state);
        clock.observe_committed_time(state.floors.clock_ms);
        clock.start_leading(context.list_other_members().into_keys().collect(), &state.metadata);
        let mut tasks = JoinSet::new();
        tasks.spawn(sample_voter_clocks(context.clone()));
        tasks.spawn(transfer_leadership_if_needed(context.clone()));
        let backlog = Arc::<ArchiveBacklog>::default();
        let sequencer_task = queue.run(context.clone(), term, backlog.clone());
        let Threads { raft, sequencer: sequencer_thread, background, .. } = context.threads.clone();
        let run_sequencer = async {
            if let Err(error) = sequencer_task.await {
                tracing::info!(%error, "the sequencer has stopped");
            }
        };
        tasks.spawn_on(run_sequencer, &sequencer_thread);
        let handle = Arc::new(LeaderHandle::new(context.clone(), sequencer));
        let (nodes, archive_lock, command_order, first_claim) = Default::default();
        let recovery = tokio::sync::SetOnce::new_with((!needs_recovery(&context)).then_some(()));
        let leader = Arc::new(Self {
            context,
            term,
            handle,
            nodes,
            archive_lock,
            backlog,
            barrier_spacing: Default::default(),
            command_order,
            name_changes: Default::default(),
            first_claim,
            recovery,
        });
        tasks.spawn_on(leader.handle.clone().run_read_rounds(), &raft);
        // A change of placement during a recovery would raise the metadata version past lost changes.
        let (monitor, recovering_leader) =
            (leader.nodes.clone().run(leader.handle.clone()), leader.clone());
        tasks.spawn(async move { recovering_leader.recovery.wait().then(|()| monitor).await });
        for job in [
            run_renumbering(leader.handle.clone()).boxed(),
            run_cleanup(leader.handle.clone()).boxed(),
        ] {
            let leader = leader.clone();
            tasks.spawn_on(async move { leader.recovery.wait().then(|()| job).await }, &background);
        }
        tasks.spawn_on(leader.clone().run_archiver(), &background);
        (leader, tasks)
    }

    fn check_recovered(&self) -> Result<()> {
        ensure!(
            self.recovery.initialized(),
            Unavailable,
            "the catalog is comparing its log with the archive after a forced admission"
        );
        Ok(())
    }

    /// Answers on the connection's task, except for requests that compute or wait for long.
    pub async fn handle_request(self: Arc<Self>, method: u8, body: Bytes) -> Result<Body> {
        self.check_recovered()?;
        let replica = &self.context.replica;
        match method {
            method::COMMIT if body.len() > MAX_INLINE_BYTES => {
                run_detached(async move {
                    let (size_bytes, transaction_id) = (body.len(), peek_transaction_id(&body));
                    let outcomes = self.clone().decide_large_commits(body);
                    self.throttle_commit(CommitSize::Large, size_bytes, transaction_id, outcomes)
                        .await
                })
                .await
            }
            method::COMMIT => {
                let operations: Vec<CommitOperation> = decode_message(&body)?;
                let is_throttled = operations.len() == 1 && body.len() > MIN_THROTTLED_COMMIT_BYTES;
                let operations = operations.into_iter().map(|operation| (operation, None));
                let outcomes = self.decide_commits(operations);
                if is_throttled {
                    return Box::pin(self.throttle_commit(
                        CommitSize::Medium,
                        body.len(),
                        peek_transaction_id(&body),
                        outcomes,
                    ))
                    .await;
                }
                let outcomes = outcomes.await;
                self.backlog.record_request(body.len(), None);
                outcomes
            }
            method::READ_BARRIER => {
                encode_message(&self.pass_read_barrier(decode_message(&body)?).await?)
            }
            method::POLL_FEED => {
                let batch = replica.feed.poll_events(decode_message(&body)?).await?;
                let is_large = |event: &FeedEvent| match event {
                    FeedEvent::Delta(delta) => delta.get_size_bytes() > MAX_INLINE_BYTES,
                    FeedEvent::MetadataChanges { changes, .. } => {
                        changes.len() > MAX_INLINE_CHANGE_COUNT
                    }
                    event => {
                        matches!(event, FeedEvent::InstallTable(..) | FeedEvent::Metadata { .. })
                    }
                };
                match batch.events.iter().any(is_large) {
                    true => {
                        self.context
                            .run_blocking(move || encode_message(&truncate_sent_histories(batch)))
                            .await?
                    }
                    false => encode_message(&batch),
                }
            }
            method::CHANGE_SUBSCRIPTIONS => {
                let (feed, request) =
                    (&replica.feed, decode_message::<ChangeSubscriptions>(&body)?);
                let outdated_ids =
                    feed.track_outdated_tables(&replica.state, &request.renewed_tables);
                encode_message(&feed.change_subscriptions(
                    &replica.state.lock(),
                    request,
                    &outdated_ids,
                )?)
            }
            method::HEARTBEAT => {
                let cluster_version = self.context.replica.get_cluster_version();
                if let Some(heartbeat) = decode_message::<Option<Heartbeat>>(&body)? {
                    check_release(&heartbeat.release, cluster_version)?;
                    let (node_id, wall_time_ms) = (heartbeat.node.id, heartbeat.timestamp_ms);
                    self.nodes.record_heartbeat(heartbeat)?;
                    self.context.catalog_clock.record_sample(node_id, wall_time_ms);
                }
                encode_message(&HeartbeatReply {
                    timestamp_ms: self.context.catalog_clock.get_shared_time_ms(),
                    member_addresses: self.context.list_member_addresses(),
                    transaction_lifetime_s: self.context.config.transaction_lifetime_s,
                    cluster_version: cluster_version as u8,
                })
            }
            method::OPEN_SESSION => {
                self.handle.confirm_leadership().await?;
                let (metadata_version, node_id) = decode_message(&body)?;
                let state = replica.state.lock();
                encode_message(&replica.feed.open_session(&state, metadata_version, node_id)?)
            }
            method::QUERY => {
                run_detached(async move {
                    self.handle.confirm_leadership().await?;
                    let result = answer_query(&self.context, decode_message(&body)?).await?;
                    if is_small_result(&result) {
                        return encode_message(&result);
                    }
                    // The history of a busy table has tens of thousands of deltas.
                    self.context.run_blocking(move || encode_message(&result)).await?
                })
                .await
            }
            method::EXECUTE => {
                run_detached(async move {
                    let (transaction_id, command, options) = decode_message(&body)?;
                    let lock = self.command_order.find_lock(&command);
                    let guard = OptionFuture::from(lock.map(|lock| lock.lock())).await;
                    let needs_lease = needs_ownership_lease(&command);
                    let bucket_record = BucketRecord::from_command(&command);
                    let execution = self.execute_with_options(transaction_id, command, options);
                    let result = match needs_lease {
                        true => self.context.run_under_lease(execution).await?,
                        false => execution.await?,
                    };
                    drop(guard);
                    if let Some(record) = bucket_record {
                        Box::pin(self.write_bucket_record(record, &result)).await?;
                    }
                    encode_message(&result)
                })
                .await
            }
            _ => Err(error!(Unsupported, "the catalog has no method {method}")),
        }
    }

    async fn write_bucket_record(
        &self,
        record: BucketRecord,
        result: &CommandResult,
    ) -> Result<()> {
        let table_id = match (record, result) {
            (BucketRecord::Archive, _) => return self.archive_change("time to live").await,
            (BucketRecord::NameChange(Some(table_id)), _) => table_id,
            (BucketRecord::NameChange(None), CommandResult::Table(info)) => info.id,
            (BucketRecord::NameChange(None), _) => return Ok(()),
        };
        self.name_changes.record_change(&self.handle, table_id).await;
        Ok(())
    }

    /// Follows a change of the metadata. Concurrent changes share an archive.
    async fn archive_change(&self, description: &str) -> Result<()> {
        let metadata_version = self.context.replica.state.lock().metadata_version;
        let _guard = self.archive_lock.lock().await;
        if self.context.replica.state.lock().archive.metadata_version >= metadata_version {
            return Ok(());
        }
        let result = self.write_archive_under_lock(true).await;
        result.map_err(|cause| error!(OutcomeUnknown, "the {description} is not archived: {cause}"))
    }

    /// Raft changes the members outside the catalog's records. One record before that change marks
    /// the id as started, and one after it holds the outcome for every repeat.
    async fn remove_voter(
        &self,
        transaction_id: TransactionId,
        node_id: NodeId,
        options: CommandOptions,
    ) -> Result<CommandResult> {
        self.check_transaction_time(transaction_id)?;
        let (raft, command) = (&self.context.raft, Command::RemoveVoter { node_id });
        let has_outcome = |id| self.context.replica.state.lock().has_outcome(id);
        let (outcome_id, mut refusal) = (transaction_id.get_publishing_id(), None);
        if !has_outcome(outcome_id) {
            let is_removable = raft.get_members().iter().any(|(id, _)| *id == node_id)
                || has_outcome(transaction_id);
            if is_removable {
                self.log_command(transaction_id, command.clone(), options).await?;
            }
            refusal = match raft.remove_voter(node_id).await {
                Err(error) if error.kind.is_transient() => return Err(error),
                Err(error) if error.kind == ErrorKind::NotFound && is_removable => None,
                result => result.err(),
            };
        }
        let options = CommandOptions { refusal, ..CommandOptions::default() };
        self.log_command(outcome_id, command, options).await.map_err(|error| {
            let kind =
                if error.kind.is_transient() { ErrorKind::OutcomeUnknown } else { error.kind };
            pennon_core::Error { kind, ..error }
        })
    }

    pub async fn log_command(
        &self,
        transaction_id: TransactionId,
        command: Command,
        options: CommandOptions,
    ) -> Result<CommandResult> {
        let mut digest = RequestDigest::from_request(&command);
        if let Some(alias) = options.alias {
            digest = digest.with_alias(alias);
        }
        if let Some(error) = options.refusal {
            let record = Record::Reject { transaction_id, table_id: COMMAND_SCOPE, digest, error };
            return self.submit_command_record(transaction_id, record).await;
        }
        let context = self.build_command_context(&command, &options).await?;
        // These give a client a new table id without a commit.
        if matches!(command, Command::RegisterTable(_) | Command::DeclareTable { .. }) {
            self.context.replica.state.lock().check_restore_archived()?;
        }
        let record =
            Record::Command { transaction_id, digest, command: Box::new(command), context };
        self.submit_command_record(transaction_id, record).await
    }

    async fn submit_command_record(
        &self,
        transaction_id: TransactionId,
        record: Record,
    ) -> Result<CommandResult> {
        match self.handle.sequencer.submit_record(record).await? {
            Output::Command(result) => Ok(result),
            _ => Err(error!(InvalidInput, "transaction {transaction_id} is not a command")),
        }
    }

    async fn build_command_context(
        &self,
        command: &Command,
        options: &CommandOptions,
    ) -> Result<CommandContext> {
        let pinned_version = match *command {
            Command::CreateTag { table_id, version, .. }
            | Command::UpdateTag { table_id, version, .. }
            | Command::ProtectExportedObjects { table_id, version, .. }
            | Command::RecordExport { table_id, version, .. }
            | Command::AcquireLease { table_id, kind: LeaseKind::Reader(version), .. } => {
                Some((table_id, version))
            }
            _ => None,
        };
        self.context.catalog_clock.wait_for_confirmation().await;
        let time_ms = self.context.get_catalog_time_ms();
        let now_ms = (self.context.clock)().clamp(time_ms, time_ms + MAX_LEASE_LEAD_MS);
        let mut context = CommandContext {
            now_ms,
            default_retention_s: self.context.config.default_retention_s,
            // A JSON number holds 53 bits.
            lease_id: LeaseId(rand::random_range(1..1 << 53)),
            pin: None,
            manifest_time_ms: 0,
            api_key_hash: options.api_key_hash,
            deadline_ms: options.deadline_ms,
            inheritance: options.inheritance,
            is_revocable: options.is_revocable,
            named_table: options.named_table.clone().map(Box::new),
        };
        if let Command::RegisterTable(registration) = &command {
            context.manifest_time_ms = check_registration(&self.context, registration).await?;
        }
        if let Some((table_id, version)) = pinned_version {
            let prepare_pin = async {
                let view = TableView::new(&self.context, table_id)?;
                match command {
                    Command::ProtectExportedObjects { .. } => {
                        view.prepare_export_pin(version).await
                    }
                    _ => view.prepare_pin(version).await,
                }
            };
            // A final error goes through the log, where a repeat finds its first outcome instead.
            context.pin = match prepare_pin.await {
                Err(error) if error.kind.is_transient() => return Err(error),
                result => Some(result),
            };
        }
        Ok(context)
    }

    pub async fn execute_command(
        &self,
        transaction_id: TransactionId,
        command: Command,
    ) -> Result<CommandResult> {
        self.execute_with_options(transaction_id, command, CommandOptions::default()).await
    }

    async fn execute_with_options(
        &self,
        transaction_id: TransactionId,
        command: Command,
        options: CommandOptions,
    ) -> Result<CommandResult> {
        if options.refusal.is_some() {
            self.check_transaction_time(transaction_id)?;
            return self.log_command(transaction_id, command, options).await;
        }
        match command {
            Command::AddVoter { node_id, address } => {
                ensure!(
                    !self.context.replica.state.lock().metadata.cache_nodes.contains_key(&node_id),
                    AlreadyExists,
                    "a cache node has node_id {node_id}; give each node its own node_id"
                );
                self.context.raft.add_voter(node_id, address).await?
            }
            Command::RemoveVoter { node_id }
                if self.context.replica.get_cluster_version() >= FormatVersion::V7 =>
            {
                return Box::pin(self.remove_voter(transaction_id, node_id, options)).await;
            }
            Command::RemoveVoter { node_id } => self.context.raft.remove_voter(node_id).await?,
            Command::FinalizeUpgrade => finalize_upgrade(&self.handle, &self.nodes).await?,
            Command::Archive => {
                self.handle.confirm_leadership().await?;
                self.write_archive(true).await?;
            }
            Command::Restore => {
                let _guard = self.archive_lock.lock().await;
                return restore_catalog(&self.handle).await.map(CommandResult::Restored);
            }
            command => {
                command.check_new_names()?;
                self.check_transaction_time(transaction_id)?;
                if matches!(
                    command,
                    Command::DeclareTable { .. }
                        | Command::StageTable { .. }
                        | Command::RegisterTable(_)
                ) && !self.context.has_claimed_bucket()
                {
                    self.first_claim.get_or_try_init(|| claim_bucket(&self.handle)).await?;
                }
                if let Command::AcquireLease { table_id, kind: LeaseKind::Deregistration, .. } =
                    command
                {
                    Box::pin(record_registered_tags(&self.handle, table_id)).await?;
                }
                let is_deregistration = matches!(command, Command::DeregisterTable { .. });
                let result = self.log_command(transaction_id, command, options).await?;
                if is_deregistration {
                    // A restore must not take the table back from its new owner.
                    self.archive_change("deregistration").await?;
                }
                if let CommandResult::Table(info) = &result {
                    renumber_if_due(&self.handle, info.id).await;
                }
                return Ok(result);
            }
        }
        Ok(CommandResult::Done)
    }

    /// A repeat adds nothing to the backlog, so it does not wait for the archive.
    async fn throttle_commit(
        &self,
        size: CommitSize,
        size_bytes: usize,
        transaction_id: Option<TransactionId>,
        decide: impl Future<Output = Result<Body>>,
    ) -> Result<Body> {
        let is_repeat =
            || transaction_id.is_some_and(|id| self.context.replica.state.lock().has_outcome(id));
        if !is_repeat() {
            let permit = self.backlog.admit_request(size, size_bytes).await;
            // An earlier request may have been decided during the wait.
            if !is_repeat() {
                let (permit, outcomes) = (permit?, decide.await);
                self.backlog.record_request(size_bytes, Some(permit));
                return outcomes;
            }
        }
        let _permit = self.backlog.admit_repeat(size_bytes).await?;
        decide.await
    }

    async fn decide_large_commits(self: Arc<Self>, body: Bytes) -> Result<Body> {
        self.context.catalog_clock.wait_for_confirmation().await;
        let leader = self.clone();
        let prepare = move || {
            let operations: Vec<CommitOperation> = decode_message(&body)?;
            let prepare_commit = |operation| {
                let state = leader.context.replica.clone_state();
                let now_ms = leader.context.get_catalog_time_ms();
                let prepared = PreparedCommit::prepare(&operation, state, now_ms);
                (operation, prepared)
            };
            Result::Ok(Vec::from_iter(operations.into_iter().map(prepare_commit)))
        };
        self.decide_commits(self.context.run_blocking(prepare).await??.into_iter()).await
    }

    /// Each operation has its own outcome.
    async fn decide_commits(
        &self,
        operations: impl Iterator<Item = (CommitOperation, Option<PreparedCommit>)>,
    ) -> Result<Body> {
        let mut table_ids = Vec::new();
        let decide_commit = |(operation, prepared)| {
            if let CommitOperation::Commit(requests, ..) = &operation {
                table_ids.extend(requests.iter().map(|request| request.table_id));
            }
            self.decide_commit(operation, prepared)
        };
        let outcomes = join_all(operations.map(decide_commit)).await;
        self.context.replica.wait_for_delivery(&table_ids).await;
        encode_message(&outcomes)
    }

    async fn decide_commit(
        &self,
        operation: CommitOperation,
        prepared: Option<PreparedCommit>,
    ) -> Result<Vec<CommitResult>> {
        let output = match operation {
            CommitOperation::Commit(requests, digest, table_name, key_hash) => {
                self.submit_commits(requests, digest, table_name, key_hash, prepared).await?
            }
            CommitOperation::Reject { transaction_id, table_id, digest, error } => {
                self.check_transaction_time(transaction_id)?;
                ensure!(
                    !error.kind.is_transient(),
                    InvalidInput,
                    "{:?} is not a rejection",
                    error.kind
                );
                let record = Record::Reject { transaction_id, table_id, digest, error };
                self.handle.sequencer.submit_record(record).await?
            }
            CommitOperation::Admit(id) => {
                let Context { config, clock, .. } = &*self.context;
                let lifetime = Duration::from_secs(config.transaction_lifetime_s);
                if !needs_admission(id, self.context.get_catalog_time_ms(), clock(), lifetime) {
                    return Ok(Vec::new());
                }
                self.handle.sequencer.submit_record(Record::AdmitTransaction(id)).await?
            }
            CommitOperation::Renew(transaction_id) => {
                self.check_transaction_time(transaction_id)?;
                self.handle
                    .sequencer
                    .submit_record(Record::RenewTransaction(transaction_id))
                    .await?
            }
        };
        match output {
            Output::Commits(results) => Ok(results),
            _ => Err(error!(InvalidInput, "the transaction id belongs to a command")),
        }
    }

    async fn submit_commits(
        &self,
        requests: Vec<CommitRequest>,
        digest: RequestDigest,
        table_name: Option<TableName>,
        key_hash: Option<ApiKeyHash>,
        mut prepared: Option<PreparedCommit>,
    ) -> Result<Output> {
        requests.iter().try_for_each(|it| self.check_transaction_time(it.transaction_id))?;
        let intervals = requests.iter().map(|request| self.compute_max_interval(request));
        let max_interval = intervals.min().unwrap_or_default();
        let (mut requests, mut attempt_count) = (Arc::new(requests), 0);
        let output = loop {
            let request = Request::Commit(
                requests.clone(),
                digest,
                table_name.clone(),
                key_hash,
                prepared.take(),
            );
            attempt_count += 1;
            match self.handle.sequencer.submit_request(request, max_interval).await {
                Err(error)
                    if error.kind == ErrorKind::Expired && attempt_count < MAX_ATTEMPT_COUNT =>
                {
                    let mut is_advanced = false;
                    for request in Arc::make_mut(&mut requests) {
                        let conflicts = &self.context.archived_conflicts;
                        is_advanced |= Box::pin(conflicts.advance_write(request)).await?;
                    }
                    if !is_advanced {
                        return Err(error);
                    }
                }
                output => break output,
            }
        };
        let may_need_separator = match &output {
            Ok(Output::Commits(results)) => results.iter().any(|it| it.version == Version::FIRST),
            output => output.as_ref().is_err_and(|error| error.kind == ErrorKind::Overloaded),
        };
        for request in requests.iter().filter(|_| may_need_separator) {
            Box::pin(commit_separator_if_due(&self.handle, request.table_id)).await;
        }
        let output = output?;
        if let Some(request) = requests.iter().find(|it| matches!(it.intent, Intent::Lance { .. }))
        {
            renumber_if_due(&self.handle, request.table_id).await;
        }
        Ok(output)
    }

    /// How long after the previous log entry that of `request` may be. A write that has spent long
    /// on its upload hardly notices the wait. Lance commits to one table cannot overlap.
    fn compute_max_interval(&self, request: &CommitRequest) -> Duration {
        match request.intent {
            Intent::Write(_) => {
                let started_at_ms = request.transaction_id.get_timestamp_ms();
                let age_ms = self.context.get_catalog_time_ms().saturating_sub(started_at_ms);
                Duration::from_millis(age_ms / 2)
            }
            Intent::Compaction(_) => MAX_ENTRY_INTERVAL,
            _ => Duration::ZERO,
        }
    }

    /// An id from the future would be remembered for too long. It becomes valid later, so the
    /// refusal is not a rejection.
    fn check_transaction_time(&self, transaction_id: TransactionId) -> Result<()> {
        let lead_ms =
            transaction_id.get_timestamp_ms().saturating_sub(self.context.get_catalog_time_ms());
        ensure!(
            lead_ms <= self.context.config.transaction_lifetime_s * 1000,
            Unavailable,
            "the timestamp of transaction {transaction_id} is {lead_ms} ms ahead of the leader's clock"
        );
        Ok(())
    }

    async fn pass_read_barrier(&self, request: BarrierRequest) -> Result<BarrierReply> {
        let Context { raft, replica, threads, .. } = &*self.context;
        let has_current_quorum = request.quorum_id == Some(raft.get_read_quorum_id()?);
        let is_confirmed = !(has_current_quorum && request.asks_voters);
        if is_confirmed {
            self.handle.confirm_leadership().await?;
        }
        let new_quorum = (!has_current_quorum).then(|| raft.describe_read_quorum().map(Box::new));
        let min_interval_us = self
            .barrier_spacing
            .lock()
            .record_request(threads.count_barrier_threads(), || replica.feed.count_sessions());
        let (event_count, pending_table_ids) =
            replica.feed.count_events(request.session_id, request.applied_event_count)?;
        Ok(BarrierReply {
            event_count,
            is_confirmed,
            new_quorum: new_quorum.transpose()?,
            min_interval_us,
            pending_table_ids,
        })
    }

    async fn write_archive(&self, is_requested: bool) -> Result<()> {
        let _guard = self.archive_lock.lock().await;
        self.write_archive_under_lock(is_requested).await
    }

    async fn write_archive_under_lock(&self, is_requested: bool) -> Result<()> {
        self.check_recovered()?;
        claim_bucket_for_metadata(&self.handle, is_requested).await?;
        let archive = async {
            archive_state(&self.handle).await?;
            truncate_histories(&self.handle).await
        };
        self.backlog.run_archive(archive).await
    }

    async fn run_archiver(self: Arc<Self>) {
        let guard = self.archive_lock.lock().await;
        if !self.recovery.initialized() {
            recover_forced_log(&self.handle).await;
            let _ = self.recovery.set(());
        }
        if !self.context.has_claimed_bucket() {
            // Each archive repeats it after a failure.
            let _ = record_earlier_archive(&self.handle).await;
        }
        drop(guard);
        let mut ticks = interval(Duration::from_millis(self.context.config.archive_interval_ms));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        ticks.reset();
        loop {
            tokio::select! {
                biased;
                _ = ticks.tick() => {}
                () = self.backlog.wait_for_demand() => {}
            }
            if let Err(error) = self.write_archive(false).await {
                tracing::warn!(%error, "cannot archive");
            }
        }
    }
}

/// The first transaction id of an encoded list that holds one [`CommitOperation::Commit`]. It does not
/// decode the keys, which may take hundreds of megabytes.
fn peek_transaction_id(encoded_operations: &[u8]) -> Option<TransactionId> {
    let mut variant_index = None;
    let id_bytes = scan_items(encoded_operations, |item| {
        match item {
            Item::Bytes(bytes) => return ControlFlow::Break(bytes),
            Item::Unsigned(value) => variant_index = variant_index.or(Some(value)),
            Item::Other => {}
        }
        ControlFlow::Continue(())
    });
    let id_bytes = id_bytes.filter(|_| variant_index == Some(0))?;
    id_bytes.try_into().ok().map(|bytes| TransactionId(uuid::Uuid::from_bytes(bytes)))
}
