//! The leader's sequencer: decides requests in arrival order, many to a log entry.
//!
//! A commit is checked against the applied state and the commits in flight. No answer leaves before
//! its batch's entry has committed, even if the request added no record, so a rejection follows its
//! winner. An acknowledgement is always the output of the state machine.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesOrdered};
use pennon_core::{
    ApiKeyHash, CommitRequest, RequestDigest, Result, TableId, TableName, Version, error,
    stored_format::FormatVersion,
};
use pennon_proto::catalog::Command;
use pennon_raft::{Proposal, Term};
use tokio::{sync::oneshot, time::Instant};

use crate::{
    archive_backlog::ArchiveBacklog,
    archive_lead::ArchiveLead,
    context::Context,
    machine::{EntryEncoder, ProposedEntry},
    prepared_commit::PreparedCommit,
    request_queue::RequestQueue,
    speculation::Speculation,
    state::{CatalogState, CommitLookup, Output, Record, Tick},
};

/// Requests that arrive while this many entries are in flight share the next entry and its fsync.
const MAX_IN_FLIGHT_ENTRY_COUNT: usize = 4;
/// An entry takes no further record beyond this size.
const TARGET_ENTRY_BYTES: usize = 1 << 20;
/// Frequent ticks keep each one short, as it expires what arrived in one interval.
const BUSY_TICK_INTERVAL: Duration = Duration::from_millis(8);
const IDLE_TICK_INTERVAL: Duration = Duration::from_millis(250);
/// Ticks visit each table once in this period.
const TABLE_VISIT_PERIOD: Duration = Duration::from_secs(2);
/// The further visits in that period, which shorten it for a small catalog.
const EXTRA_TABLE_VISIT_COUNT: usize = 120;

pub(crate) enum Request {
    Commit(
        Arc<Vec<CommitRequest>>,
        RequestDigest,
        Option<TableName>,
        Option<ApiKeyHash>,
        Option<PreparedCommit>,
    ),
    Record(Record),
    /// Logs an entry of this build's format version.
    FinalizeUpgrade,
}

type Reply = oneshot::Sender<Result<Output>>;

pub(crate) struct Sequencer(Arc<RequestQueue<(Request, Reply)>>);

/// Dropping it fails the queued requests and all later ones.
pub(crate) struct SequencerTask(Arc<RequestQueue<(Request, Reply)>>);

impl Drop for SequencerTask {
    fn drop(&mut self) {
        self.0.close();
    }
}

impl Sequencer {
    pub fn new() -> (Self, SequencerTask) {
        let queue = Arc::new(RequestQueue::new());
        (Self(queue.clone()), SequencerTask(queue))
    }

    /// The request's entry may follow the previous one by `max_interval`.
    pub async fn submit_request(&self, request: Request, max_interval: Duration) -> Result<Output> {
        let (reply, receiver) = oneshot::channel();
        self.0.push_request((request, reply), max_interval)?;
        receiver.await.unwrap_or_else(|_| Err(error!(OutcomeUnknown, "the node no longer leads")))
    }

    pub async fn submit_record(&self, record: Record) -> Result<Output> {
        self.submit_request(Request::Record(record), Duration::ZERO).await
    }
}

/// The requests of one log entry.
#[derive(Default)]
struct Batch {
    /// For each record: who waits for it, and the tables of its deltas.
    records: Vec<(Option<Reply>, Vec<TableId>)>,
    /// The requests that added no record.
    decided_replies: Vec<(Reply, Result<Output>)>,
    backfills: Vec<(TableId, Version)>,
    _entry: Option<Arc<ProposedEntry>>,
}

struct Pipeline {
    context: Arc<Context>,
    term: Term,
    backlog: Arc<ArchiveBacklog>,
    speculation: Speculation,
    /// That of the entries from now on.
    cluster_version: FormatVersion,
    encoder: EntryEncoder,
    open_batch: Batch,
    proposals: FuturesOrdered<Proposal<Vec<Result<Output>>>>,
    /// One for each proposal.
    proposed_batches: VecDeque<Batch>,
    /// Set from the failure of a delta, such as on a table that was dropped meanwhile, until no
    /// entry is in flight. What was resolved against that delta is void.
    is_speculation_void: bool,
    /// Commits are checked against the applied names and API keys, so none is decided behind a rename
    /// or a revocation.
    has_access_change_in_flight: bool,
    ticked_at: Option<Instant>,
}

impl Pipeline {
    fn has_room(&self) -> bool {
        self.proposals.len() < MAX_IN_FLIGHT_ENTRY_COUNT
            && !self.is_speculation_void
            && !self.has_access_change_in_flight
    }

    fn decide_requests(&mut self, requests: Vec<(Request, Reply)>) {
        // The lock is held for lookups only, so that applying and resolving run in parallel.
        let state = self.context.replica.state.lock();
        let (mut records, mut commits) = (Vec::new(), Vec::new());
        let mut finalization_replies = Vec::new();
        for (request, reply) in requests {
            match request {
                Request::FinalizeUpgrade => finalization_replies.push((reply, Ok(Output::Done))),
                Request::Record(record) => records.push((record, reply)),
                Request::Commit(requests, digest, table_name, key_hash, prepared) => {
                    let lookup = state.look_up_commit(
                        &requests,
                        digest,
                        table_name.as_ref(),
                        key_hash.as_ref(),
                    );
                    commits.push((lookup, requests, digest, prepared, reply));
                }
            }
        }
        let floors = state.floors;
        let now_ms = self.context.get_catalog_time_ms().max(floors.clock_ms);
        let tick = self.build_tick(&state);
        drop(state);

        if let Some(tick) = tick {
            self.ticked_at = Some(Instant::now());
            self.add_record(&Record::Tick(tick), None, None);
        }
        for (lookup, requests, digest, prepared, reply) in commits {
            let output = match lookup {
                Ok(CommitLookup::Tables(tables)) => {
                    let prepared_delta = prepared.as_ref().map(|prepared| &prepared.delta);
                    match self.speculation.resolve_commits(
                        &requests,
                        &tables,
                        prepared_delta,
                        &floors,
                        &ArchiveLead {
                            backlog: &self.backlog,
                            copied_declarations: &self.context.copied_declarations,
                        },
                        now_ms,
                    ) {
                        Ok(deltas) => {
                            let prepared = prepared
                                .filter(|prepared| Arc::ptr_eq(&prepared.delta, &deltas[0]));
                            let encoded_record = prepared.map(|prepared| prepared.encoded_record);
                            self.add_record(
                                &Record::Commit(deltas, digest),
                                encoded_record,
                                Some(reply),
                            );
                            continue;
                        }
                        Err(error) => Err(error),
                    }
                }
                Ok(CommitLookup::Repeat(results)) => Ok(Output::Commits(results)),
                Err(error) => Err(error),
            };
            self.open_batch.decided_replies.push((reply, output));
        }
        // After the commits, so that a rejection or a drop in the same batch fails no delta.
        for (record, reply) in records {
            self.has_access_change_in_flight |= matches!(&record, Record::Command { command, .. } if matches!(**command, Command::RenameTable { .. } | Command::RevokeApiKey { .. }));
            self.add_record(&record, None, Some(reply));
        }
        self.propose_open_batch();
        if !finalization_replies.is_empty() {
            self.cluster_version = FormatVersion::CURRENT;
            self.encoder = EntryEncoder::new(self.cluster_version);
            self.open_batch.decided_replies = finalization_replies;
            self.propose_open_batch();
            // Later requests are resolved against the migrated state.
            self.is_speculation_void = true;
        }
    }

    fn build_tick(&self, state: &CatalogState) -> Option<Tick> {
        let tick_age =
            self.ticked_at.map_or(IDLE_TICK_INTERVAL, |at| at.elapsed().min(IDLE_TICK_INTERVAL));
        let table_share = tick_age.div_duration_f64(TABLE_VISIT_PERIOD);
        (tick_age >= BUSY_TICK_INTERVAL).then(|| Tick {
            now_ms: self.context.catalog_clock.get_confirmed_time_ms().max(state.floors.clock_ms),
            transaction_lifetime_ms: self.context.config.transaction_lifetime_s * 1000,
            orphan_age_ms: self.context.config.orphan_age_s * 1000,
            table_count: ((state.tables.len() + EXTRA_TABLE_VISIT_COUNT) as f64 * table_share)
                .ceil() as usize,
        })
    }

    fn add_record(
        &mut self,
        record: &Record,
        encoded_record: Option<Vec<u8>>,
        reply: Option<Reply>,
    ) {
        if self.encoder.get_size() >= TARGET_ENTRY_BYTES {
            self.propose_open_batch();
        }
        match encoded_record {
            Some(encoded_record) => self.encoder.push_encoded_record(&encoded_record),
            None => self.encoder.push_record(record),
        }
        let deltas = if let Record::Commit(deltas, _) = record { &deltas[..] } else { &[] };
        let backfills = deltas.iter().filter(|delta| delta.change.is_backfill);
        self.open_batch.backfills.extend(backfills.map(|delta| (delta.table_id, delta.version)));
        self.open_batch.records.push((reply, deltas.iter().map(|delta| delta.table_id).collect()));
    }

    /// Logs that the applied `backfills` are visible by now. Later requests wait for that entry,
    /// because a backfill without a date conflicts with every write that omits columns.
    fn date_backfills(&mut self, backfills: Vec<(TableId, Version)>) {
        if backfills.is_empty() {
            return;
        }
        let visible_at_ms = self.context.get_catalog_time_ms();
        self.add_record(&Record::DateBackfills { backfills, visible_at_ms }, None, None);
        self.propose_open_batch();
        self.is_speculation_void = true;
    }

    fn propose_open_batch(&mut self) {
        metrics::counter!("pennon_catalog_entries_total").increment(1);
        metrics::counter!("pennon_catalog_records_total")
            .increment(self.open_batch.records.len() as u64);
        let entry =
            std::mem::replace(&mut self.encoder, EntryEncoder::new(self.cluster_version)).finish();
        self.open_batch._entry = self.context.replica.start_decoding(&entry);
        self.proposals.push_back(self.context.raft.propose(self.term, entry));
        self.proposed_batches.push_back(std::mem::take(&mut self.open_batch));
    }

    /// Answers the requests of the oldest entry. A requester that has gone repeats its request.
    fn answer_batch(&mut self, outputs: Vec<Result<Output>>) {
        let Batch { records, decided_replies, backfills, .. } =
            self.proposed_batches.pop_front().unwrap_or_default();
        for ((reply, table_ids), output) in records.into_iter().zip(outputs) {
            self.is_speculation_void |= output.is_err() && !table_ids.is_empty();
            table_ids.into_iter().for_each(|table_id| self.speculation.remove_delta(table_id));
            if let Some(reply) = reply {
                let _ = reply.send(output);
            }
        }
        for (reply, mut output) in decided_replies {
            if self.is_speculation_void
                && output.as_ref().is_err_and(|error| !error.kind.is_transient())
            {
                output = Err(error!(Unavailable, "a commit in flight has failed"));
            }
            let _ = reply.send(output);
        }
        self.is_speculation_void &= !self.proposals.is_empty();
        self.has_access_change_in_flight &= !self.proposals.is_empty();
        self.date_backfills(backfills);
    }
}

impl SequencerTask {
    /// Returns the error of the first proposal that fails, which ends the term.
    pub async fn run(
        self,
        context: Arc<Context>,
        term: Term,
        backlog: Arc<ArchiveBacklog>,
    ) -> Result<()> {
        let clock = &context.catalog_clock;
        clock.wait_for_confirmation().await;
        let is_new_cluster = context.replica.state.lock().created_at_ms == 0;
        let cluster_version = if is_new_cluster {
            FormatVersion::CURRENT
        } else {
            context.replica.get_cluster_version()
        };
        let mut pipeline = Pipeline {
            context: context.clone(),
            term,
            backlog,
            speculation: Speculation::default(),
            cluster_version,
            encoder: EntryEncoder::new(cluster_version),
            open_batch: Batch::default(),
            proposals: FuturesOrdered::new(),
            proposed_batches: VecDeque::new(),
            is_speculation_void: false,
            has_access_change_in_flight: false,
            ticked_at: None,
        };
        // Applying it visits every table.
        let retention_s = context.config.default_retention_s;
        if context.replica.state.lock().default_retention_s != Some(retention_s) {
            pipeline.add_record(&Record::SetDefaultRetention(retention_s), None, None);
        }
        // Requests are resolved against the applied clock, so the first tick must be applied first.
        pipeline.decide_requests(Vec::new());
        pipeline.is_speculation_void = true;
        pipeline.date_backfills(context.replica.clone_state().list_undated_backfills());
        loop {
            let has_room = pipeline.has_room();
            tokio::select! {
                biased;
                Some(outputs) = pipeline.proposals.next() => {
                    // Backfills are dated now.
                    if pipeline.proposed_batches.front().is_some_and(|it| !it.backfills.is_empty()) {
                        clock.wait_for_confirmation().await;
                    }
                    pipeline.answer_batch(outputs?);
                }
                requests = self.0.wait_for_requests(IDLE_TICK_INTERVAL), if has_room => {
                    clock.wait_for_confirmation().await;
                    pipeline.decide_requests(requests);
                }
            }
        }
    }
}
