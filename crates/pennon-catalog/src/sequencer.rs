//! The leader's sequencer: decides requests in arrival order, many to a log entry.
//!
//! It applies each record to a speculative copy of the state, so a commit is checked against those
//! in flight. No answer leaves before its batch's entry has committed, even if the request added
//! no record: a rejection therefore follows its winner, and a repeat its original.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, stream::FuturesOrdered};
use pennon_core::{CommitRequest, Result, error};
use pennon_raft::Term;
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, sleep_until},
};

use crate::{
    clock::LeaderClock,
    machine::EntryEncoder,
    node::Context,
    state::{CatalogState, Output, Record, Resolution, Tick},
};

const MAX_QUEUED_REQUEST_COUNT: usize = 65_536;
/// Requests that arrive while this many entries are in flight share the next entry and its fsync.
const MAX_IN_FLIGHT_ENTRY_COUNT: usize = 2;
const MAX_ENTRY_REQUEST_COUNT: usize = 1024;
/// An entry takes no further record beyond this size.
const TARGET_ENTRY_BYTES: usize = 1 << 20;
/// Frequent ticks keep each one short, as it expires what arrived in one interval.
const BUSY_TICK_INTERVAL: Duration = Duration::from_millis(25);
const IDLE_TICK_INTERVAL: Duration = Duration::from_millis(250);
/// Ticks visit each table once in this period.
const TABLE_VISIT_PERIOD: Duration = Duration::from_secs(2);
/// The speculative state shares less and less memory with the applied one. It is replaced by a
/// clone of that after this long.
const RESYNCHRONIZATION_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) enum Request {
    Commit(Vec<CommitRequest>),
    Record(Record),
}

type Reply = oneshot::Sender<Result<Output>>;

pub(crate) struct Sequencer(mpsc::Sender<(Request, Reply)>);

pub(crate) struct RequestQueue(mpsc::Receiver<(Request, Reply)>);

impl Sequencer {
    pub fn new() -> (Self, RequestQueue) {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_REQUEST_COUNT);
        (Self(sender), RequestQueue(receiver))
    }

    pub async fn submit_request(&self, request: Request) -> Result<Output> {
        let (reply, receiver) = oneshot::channel();
        self.0.try_send((request, reply)).map_err(|cause| match cause {
            mpsc::error::TrySendError::Full(_) => {
                error!(Overloaded, "the leader has {MAX_QUEUED_REQUEST_COUNT} queued requests")
            }
            mpsc::error::TrySendError::Closed(_) => error!(Unavailable, "the node no longer leads"),
        })?;
        receiver.await.unwrap_or_else(|_| Err(error!(OutcomeUnknown, "the node no longer leads")))
    }

    pub async fn submit_record(&self, record: Record) -> Result<Output> {
        self.submit_request(Request::Record(record)).await
    }
}

/// The requests of one log entry.
struct Batch {
    encoder: EntryEncoder,
    /// One for each record.
    replies: Vec<Option<Reply>>,
    /// The requests that added no record.
    decided_replies: Vec<(Reply, Result<Output>)>,
}

impl Batch {
    fn new() -> Self {
        Self { encoder: EntryEncoder::new(), replies: Vec::new(), decided_replies: Vec::new() }
    }

    fn add_record(&mut self, state: &mut CatalogState, record: &Record, reply: Option<Reply>) {
        match (state.apply_record(record), record, reply) {
            (Err(error), Record::Commit(_), Some(reply)) => {
                self.decided_replies.push((reply, Err(error)))
            }
            (_, _, reply) => {
                self.encoder.push_record(record);
                self.replies.push(reply);
            }
        }
    }

    fn add_request(
        &mut self,
        state: &mut CatalogState,
        (request, reply): (Request, Reply),
        now_ms: u64,
    ) {
        let record = match request {
            Request::Record(record) => record,
            Request::Commit(requests) => match state.resolve_commits(&requests, now_ms) {
                Ok(Resolution::Deltas(deltas)) => Record::Commit(deltas),
                Ok(Resolution::Repeat(results)) => {
                    return self.decided_replies.push((reply, Ok(Output::Commits(results))));
                }
                Err(error) => return self.decided_replies.push((reply, Err(error))),
            },
        };
        self.add_record(state, &record, Some(reply));
    }

    fn is_full(&self) -> bool {
        self.encoder.get_size() >= TARGET_ENTRY_BYTES
            || self.replies.len() + self.decided_replies.len() >= MAX_ENTRY_REQUEST_COUNT
    }

    /// Proposes at once. The future answers the requests when the entry has been applied.
    fn propose(self, context: &Context, term: Term) -> impl Future<Output = Result<()>> + use<> {
        let Self { encoder, replies, decided_replies } = self;
        metrics::counter!("pennon_catalog_entries_total").increment(1);
        metrics::counter!("pennon_catalog_records_total").increment(replies.len() as u64);
        context.raft.propose(term, encoder.finish()).map(|outputs| {
            let logged_replies = replies.into_iter().zip(outputs?);
            let logged_replies =
                logged_replies.filter_map(|(reply, output)| Some((reply?, output)));
            for (reply, output) in logged_replies.chain(decided_replies) {
                // A requester that has gone repeats its request.
                let _ = reply.send(output);
            }
            Ok(())
        })
    }
}

impl RequestQueue {
    /// Returns the error of the first proposal that fails, after which the speculation is void.
    pub async fn run(
        mut self,
        context: Arc<Context>,
        clock: Arc<LeaderClock>,
        term: Term,
    ) -> Result<()> {
        let mut state = context.replica.clone_state();
        clock.wait_for_confirmation(&state).await;
        let mut in_flight = FuturesOrdered::new();
        let (mut ticked_at, mut synchronized_at) = (None::<Instant>, Instant::now());
        loop {
            if synchronized_at.elapsed() >= RESYNCHRONIZATION_INTERVAL && in_flight.is_empty() {
                let stale_state = std::mem::replace(&mut state, context.replica.clone_state());
                drop(context.file_system.run_blocking(Box::new(move || drop(stale_state))));
                synchronized_at = Instant::now();
            }
            let has_room = in_flight.len() < MAX_IN_FLIGHT_ENTRY_COUNT
                && synchronized_at.elapsed() < RESYNCHRONIZATION_INTERVAL
                || in_flight.is_empty();
            let idle_deadline = ticked_at.map_or_else(Instant::now, |at| at + IDLE_TICK_INTERVAL);
            let mut next_request = tokio::select! {
                biased;
                Some(result) = in_flight.next() => {
                    let () = result?;
                    continue;
                }
                request = self.0.recv(), if has_room => Some(request.ok_or_else(|| error!(Unavailable, "the node has stopped"))?),
                () = sleep_until(idle_deadline), if has_room => None,
            };

            let mut batch = Batch::new();
            let tick_age = ticked_at.map_or(TABLE_VISIT_PERIOD, |at| at.elapsed());
            if tick_age >= BUSY_TICK_INTERVAL {
                let table_share =
                    tick_age.min(IDLE_TICK_INTERVAL).div_duration_f64(TABLE_VISIT_PERIOD);
                let tick = Tick {
                    now_ms: clock.get_confirmed_time_ms(&state),
                    transaction_lifetime_ms: context.config.transaction_lifetime_s * 1000,
                    orphan_age_ms: context.config.orphan_age_s * 1000,
                    table_count: (state.tables.len() as f64 * table_share) as usize + 16,
                };
                batch.add_record(&mut state, &Record::Tick(tick), None);
                ticked_at = Some(Instant::now());
            }
            let now_ms = clock.get_commit_time_ms(&state);
            while let Some(request) = next_request {
                batch.add_request(&mut state, request, now_ms);
                next_request = if batch.is_full() { None } else { self.0.try_recv().ok() };
            }
            state.take_events();
            in_flight.push_back(batch.propose(&context, term));
        }
    }
}
