//! Sends one request until it gets a final answer: node selection, failover and hedging.
//!
//! Every request may be repeated. A read has no effect, and a write carries a transaction id under
//! which the catalog applies it at most once. So an attempt on a node that has stopped answering
//! is left running while another node is tried, and the first final answer counts.

use std::{
    cmp::Reverse,
    future::poll_fn,
    pin::{Pin, pin},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    task::Poll,
    time::Duration,
};

use bytes::Bytes;
use futures::FutureExt;
use pennon_core::{Error, ErrorKind, NodeId, Result, TransactionId, error};
use pennon_proto::{admin::INCOMPLETE_PURGE_TEXT, service::method};
use pennon_transport::{Health, decode_message, encode_message};
use serde::{Serialize, de::DeserializeOwned};
use smallvec::SmallVec;
use tokio::time::{Instant, Sleep, sleep_until, timeout_at};

use crate::{
    hedging::{HedgePolicy, LargeFetchHedging, RetryBudget},
    node::{Call, Node, Payload, Traffic},
    router::Router,
    write_window::WriteSlot,
};

/// How often a waiting request checks that its nodes still answer.
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A read first checks this many times at the interval of the hedge delay, which finds a stall.
const PROMPT_CHECK_COUNT: u32 = 5;
/// A ping is late after this share of the hedge delay, so that the next check has its result.
const PING_LATENCY_SHARE: f64 = 0.7;
/// A write takes an upload, so it waits longer than a read before the first check.
const MIN_WRITE_CHECK_DELAY: Duration = Duration::from_millis(250);
const MAX_WRITE_CHECK_DELAY: Duration = Duration::from_secs(2);
/// The delay as a multiple of the mean write latency. With a fixed delay, slow writes cause pings
/// and failovers that slow them further. See journal/scale.md.
const WRITE_CHECK_LATENCY_FACTOR: u64 = 3;
/// After this long a read also goes to another node, even if that node must read the store for it.
const UNCACHED_HEDGE_DELAY: Duration = Duration::from_millis(400);
const MAX_CONCURRENT_ATTEMPT_COUNT: usize = 3;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(250);

/// What a client has learned from the answers to its requests.
#[derive(Default)]
pub(crate) struct RetryState {
    /// Also covers session reads, which need no read barrier either.
    pub pinned_hedging: HedgePolicy,
    pub latest_hedging: HedgePolicy,
    pub large_hedging: LargeFetchHedging,
    /// For fetches that a node has refused with `Overloaded`.
    pub retry_budget: RetryBudget,
    /// Whether a node has refused a fetch with `Overloaded` since the last answer.
    is_overloaded: AtomicBool,
    mean_write_latency_us: AtomicU64,
}

impl RetryState {
    fn record_write(&self, latency: Duration) {
        let latency_us = latency.min(MAX_WRITE_CHECK_DELAY).as_micros() as u64;
        let mean_us = self.mean_write_latency_us.load(Relaxed);
        self.mean_write_latency_us.store((7 * mean_us + latency_us) / 8, Relaxed);
    }

    fn get_write_check_delay(&self) -> Duration {
        let delay_us = WRITE_CHECK_LATENCY_FACTOR * self.mean_write_latency_us.load(Relaxed);
        Duration::from_micros(delay_us).clamp(MIN_WRITE_CHECK_DELAY, MAX_WRITE_CHECK_DELAY)
    }
}

/// Which of the healthy replicas a read goes to.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReplicaChoice {
    /// As `LeastBusy`, except that a second copy on disk is spared.
    Default,
    LeastBusy,
    First,
    /// As `First`, also if that is slow or stalled: one node should order the writes of a table.
    Primary,
}

pub(crate) struct Request<'a> {
    pub router: &'a Arc<Router>,
    pub traffic: Traffic,
    pub payload: Payload,
    /// The nodes that hold the data, the primary first. Empty if every node is as good.
    pub replicas: &'a [NodeId],
    pub replica_choice: ReplicaChoice,
    /// Selects among the other nodes. It is the table id, so that when a table's replicas are
    /// down, all clients make the same node load it.
    pub affinity: u64,
    pub timeout: Duration,
    /// `None` unless the request is a fetch.
    pub hedging: Option<&'a HedgePolicy>,
    /// Whether a read is cheap enough to repeat before its node counts as down.
    pub leaves_stalled_node: bool,
    /// The id of a write that a node should cancel when its attempt is dropped.
    pub transaction_id: Option<TransactionId>,
}

struct Attempt {
    call: Call,
    started_at: Instant,
    is_cached_hedge: bool,
}

#[derive(Default)]
struct Attempts {
    pending: SmallVec<[Attempt; 2]>,
    /// The nodes that have been tried since the last delay, pending ones included.
    tried_node_ids: SmallVec<[NodeId; 4]>,
    /// The nodes that have failed, other than by overload, since no further node was acceptable.
    /// A slow failure outlasts several resets of `tried_node_ids`.
    failed_node_ids: Vec<NodeId>,
    last_error: Option<Error>,
    is_outcome_unknown: bool,
    has_hedged: bool,
    /// The node whose refusal was last charged to the retry budget.
    refusing_node_id: Option<NodeId>,
}

impl<'a> Request<'a> {
    pub fn new_read(router: &'a Arc<Router>, method: u8, message: &impl Serialize) -> Result<Self> {
        let (body, timeout) = (encode_message(message)?.into_bytes(), router.options.read_timeout);
        let affinity = rand::random();
        Ok(Self {
            router,
            traffic: Traffic::Read,
            payload: Payload::Message { method, body },
            replicas: &[],
            replica_choice: ReplicaChoice::Default,
            affinity,
            timeout,
            hedging: None,
            leaves_stalled_node: router.options.hedges_fetches && method != method::PREFETCH,
            transaction_id: None,
        })
    }

    pub fn new_write(
        router: &'a Arc<Router>,
        method: u8,
        message: &impl Serialize,
    ) -> Result<Self> {
        let timeout = router.options.write_timeout;
        Ok(Self { traffic: Traffic::Write, timeout, ..Self::new_read(router, method, message)? })
    }

    pub async fn send_and_decode<T: DeserializeOwned>(self) -> Result<T> {
        let is_write = self.traffic == Traffic::Write;
        decode_message(&self.send().await?.0).map_err(|cause| match is_write {
            true => error!(OutcomeUnknown, "cannot decode the reply to the write: {cause}"),
            false => cause,
        })
    }

    /// Returns the reply and the node that sent it.
    pub async fn send(self) -> Result<(Bytes, NodeId)> {
        let mut started_at = Instant::now();
        let mut deadline = started_at + self.timeout;
        let mut attempts = Attempts::default();
        let mut retry_delay = MIN_RETRY_DELAY;
        let mut first_node = self.select_node(&[]);
        let window_node = first_node.as_ref().filter(|_| self.traffic == Traffic::Write).cloned();
        let mut write_slot = None;
        if let Some(node) = &window_node {
            write_slot = Some(match node.write_window.try_acquire_retry_slot() {
                Some(slot) => slot,
                None => self.wait_for_write_slot(node, &mut attempts, deadline).await?,
            });
            // The node may have failed during the wait.
            (started_at, first_node) = (Instant::now(), self.select_node(&[]));
        }
        self.start_attempt(&mut attempts, first_node, false);
        let mut timer = pin!(sleep_until(deadline.min(started_at + self.get_first_check_delay())));
        loop {
            let Some((attempt, reply)) = attempts.wait_for_reply(timer.as_mut()).await else {
                if let Payload::Upload(upload) = &self.payload {
                    deadline = deadline.max(upload.get_progress_time() + self.timeout);
                }
                // A write keeps its slot during the retry delay, which paces the retries. It then
                // queues again, so that a write that is always refused does not block the others.
                if let Some(node) = window_node.as_ref().filter(|_| attempts.pending.is_empty()) {
                    drop(write_slot.take());
                    write_slot =
                        Some(self.wait_for_write_slot(node, &mut attempts, deadline).await?);
                }
                let now = Instant::now();
                if now >= deadline {
                    return Err(self.build_timeout_error(&attempts));
                }
                self.check_attempts(&mut attempts, now - started_at);
                timer.as_mut().reset(deadline.min(now + self.get_check_interval(&attempts)));
                continue;
            };
            match (&write_slot, &reply) {
                (Some(slot), Ok(_)) => slot.record_answer(),
                (Some(slot), Err(error)) if error.kind == ErrorKind::Overloaded => {
                    slot.record_overload();
                }
                (Some(slot), Err(error)) if error.kind == ErrorKind::Conflict => {
                    slot.record_conflict();
                }
                _ => {}
            }
            if let Err(error) = &reply {
                tracing::debug!(table_id = self.affinity, node_id = %attempt.call.node.id, %error, "an attempt failed");
            }
            let error = match reply {
                Ok(reply) => {
                    self.record_answer(&attempt);
                    // Another node had spare capacity, so retries last for as long as one is overloaded.
                    if attempts.refusing_node_id.is_some_and(|id| id != attempt.call.node.id) {
                        self.router.retry_state.retry_budget.refund_attempt();
                    }
                    return Ok((reply, attempt.call.node.id));
                }
                // The pending attempt decides. An older node does not even know the method.
                Err(_) if attempt.is_cached_hedge => {
                    attempts.tried_node_ids.retain(|node_id| *node_id != attempt.call.node.id);
                    continue;
                }
                Err(error) if error.kind.is_transient() => error,
                Err(error) => {
                    // A rejected write concerns only its table, which records it.
                    if !self.has_method(method::WRITE) {
                        self.router.require_linearizable_reads();
                    }
                    return Err(match self.may_have_landed(&attempts) {
                        true => qualify_retry_error(error),
                        false => error,
                    });
                }
            };
            if error.kind != ErrorKind::Overloaded {
                attempts.failed_node_ids.push(attempt.call.node.id);
            }
            if !self.handle_transient_error(&mut attempts, attempt.call.node.id, error)? {
                let delay = retry_delay.mul_f64(rand::random_range(0.5..1.5));
                timer.as_mut().reset(deadline.min(Instant::now() + delay));
                retry_delay = MAX_RETRY_DELAY.min(retry_delay * 2);
            }
        }
    }

    async fn wait_for_write_slot<'n>(
        &self,
        node: &'n Node,
        attempts: &mut Attempts,
        deadline: Instant,
    ) -> Result<WriteSlot<'n>> {
        let slot = Box::pin(timeout_at(deadline, node.write_window.acquire_slot())).await;
        slot.map_err(|_| self.build_timeout_error(attempts))
    }

    fn record_answer(&self, attempt: &Attempt) {
        let (state, latency) = (&self.router.retry_state, attempt.started_at.elapsed());
        if let Some(hedging) = self.hedging {
            attempt.call.node.fetch_count.fetch_add(1, Relaxed);
            hedging.record_answer(latency, attempt.is_cached_hedge);
            state.retry_budget.record_answer();
            if state.is_overloaded.load(Relaxed) {
                state.is_overloaded.store(false, Relaxed);
            }
        } else if self.has_method(method::WRITE) {
            state.record_write(latency);
        }
    }

    /// A read that is no fetch may wait for the catalog too.
    fn get_base_delay(&self) -> Duration {
        self.hedging.unwrap_or(&self.router.retry_state.latest_hedging).get_base_delay()
    }

    fn get_max_ping_latency(&self) -> Duration {
        self.get_base_delay().mul_f64(PING_LATENCY_SHARE)
    }

    fn get_first_check_delay(&self) -> Duration {
        match self.traffic {
            Traffic::Write => self.router.retry_state.get_write_check_delay(),
            Traffic::Read if self.leaves_stalled_node => self.get_base_delay(),
            Traffic::Read => HEALTH_CHECK_INTERVAL,
        }
    }

    fn get_check_interval(&self, attempts: &Attempts) -> Duration {
        let first_delay = self.get_first_check_delay();
        let is_recent = |it: &Attempt| it.started_at.elapsed() < PROMPT_CHECK_COUNT * first_delay;
        match self.traffic {
            Traffic::Write => first_delay / 2,
            Traffic::Read if attempts.pending.iter().any(is_recent) => first_delay,
            Traffic::Read => HEALTH_CHECK_INTERVAL,
        }
    }

    /// Whether the request no longer expects an answer from `node`, if `next_node` can replace it.
    fn is_replaceable(&self, node: &Node, next_node: &Node) -> bool {
        match (node.get_health(), self.traffic) {
            (Health::Down, _) => true,
            // Each writer finds a silent primary by itself, so the second check must do.
            (Health::Stalled, Traffic::Write) => {
                node.monitor.measure_silence() >= self.get_first_check_delay().mul_f64(0.4)
            }
            (Health::Stalled, Traffic::Read) => {
                self.leaves_stalled_node
                    && !self.router.retry_state.is_overloaded.load(Relaxed)
                    && self.is_healthy_replica(next_node)
                    && next_node.get_health() < Health::Stalled
            }
            // A node that is cut off from the catalog would hold the write for its `barrier_timeout`.
            (Health::Responsive | Health::Slow, Traffic::Write) => node.is_isolated(
                next_node,
                self.get_first_check_delay(),
                self.get_max_ping_latency(),
            ),
            (Health::Responsive | Health::Slow, Traffic::Read) => false,
        }
    }

    fn has_method(&self, expected_method: u8) -> bool {
        matches!(self.payload, Payload::Message { method, .. } if method == expected_method)
    }

    fn get_enabled_hedging(&self) -> Option<&HedgePolicy> {
        self.hedging.filter(|_| self.router.options.hedges_fetches)
    }

    fn is_healthy_replica(&self, node: &Node) -> bool {
        node.is_healthy() && (self.replicas.is_empty() || self.replicas.contains(&node.id))
    }

    /// Prefers a healthy replica, then any healthy node, then any node.
    fn select_node(&self, excluded_ids: &[NodeId]) -> Option<Arc<Node>> {
        let nodes = self.router.nodes.load();
        let is_eligible = |node: &&Arc<Node>| !excluded_ids.contains(&node.id);
        let choice = match self.traffic {
            Traffic::Write => ReplicaChoice::Primary,
            Traffic::Read => self.replica_choice,
        };
        let replica = self.router.select_replica(&nodes, self.replicas, choice, excluded_ids);
        let get_rank = |node: &&Arc<Node>| {
            let hash =
                xxhash_rust::xxh3::xxh3_64_with_seed(&node.id.0.to_le_bytes(), self.affinity);
            // Clients differ on which nodes are slow, and should agree on the node that loads a table.
            let min_health =
                if self.replicas.is_empty() { Health::Responsive } else { Health::Slow };
            (Reverse(node.get_health().max(min_health)), self.replicas.contains(&node.id), hash)
        };
        replica.or_else(|| nodes.values().filter(is_eligible).max_by_key(get_rank)).cloned()
    }

    /// The node of a further attempt. It prefers a replica outside the zones of the pending attempts.
    fn select_next_node(&self, attempts: &Attempts) -> Option<Arc<Node>> {
        let node = self.select_node(&attempts.tried_node_ids)?;
        let is_in_tried_zone = |node: &Node| {
            node.zone.is_some() && attempts.pending.iter().any(|it| it.call.node.zone == node.zone)
        };
        if !is_in_tried_zone(&node) {
            return Some(node);
        }
        let nodes = self.router.nodes.load();
        let excluded_ids = nodes.values().filter(|it| is_in_tried_zone(it)).map(|it| it.id);
        let other_node = self.select_node(&Vec::from_iter(excluded_ids)).filter(|other_node| {
            other_node.get_health() <= node.get_health()
                && self.is_healthy_replica(other_node) == self.is_healthy_replica(&node)
        });
        other_node.or(Some(node))
    }

    fn start_attempt(
        &self,
        attempts: &mut Attempts,
        node: Option<Arc<Node>>,
        is_cached_hedge: bool,
    ) -> bool {
        let Some(node) = node else { return false };
        let mut payload = self.payload.clone();
        if is_cached_hedge && let Payload::Message { method, .. } = &mut payload {
            attempts.has_hedged = true;
            if *method == method::FETCH {
                *method = method::FETCH_CACHED;
            }
        }
        attempts.tried_node_ids.push(node.id);
        let (started_at, call) =
            (Instant::now(), node.call(self.traffic, payload, self.transaction_id));
        attempts.pending.push(Attempt { call, started_at, is_cached_hedge });
        true
    }

    /// Runs when the timer expires. Starts another attempt unless a pending one is likely to do.
    fn check_attempts(&self, attempts: &mut Attempts, elapsed: Duration) {
        attempts.tried_node_ids =
            attempts.pending.iter().map(|attempt| attempt.call.node.id).collect();
        let max_ping_latency = self.get_max_ping_latency();
        attempts.pending.iter().for_each(|attempt| attempt.call.start_probe(max_ping_latency));
        let Some(node) = self.select_next_node(attempts) else { return };
        let has_room = attempts.pending.len() < MAX_CONCURRENT_ATTEMPT_COUNT;
        let is_failover =
            attempts.pending.iter().all(|it| self.is_replaceable(&it.call.node, &node));
        if attempts.pending.iter().all(|attempt| !attempt.call.node.is_healthy()) {
            self.router.start_refresh();
        }
        let may_load = elapsed >= UNCACHED_HEDGE_DELAY;
        let is_hedge = || {
            if self.traffic == Traffic::Write || !self.is_healthy_replica(&node) {
                false
            } else if self.hedging.is_some() {
                (may_load || !attempts.has_hedged)
                    && node.get_health() < Health::Stalled
                    && self.get_enabled_hedging().is_some_and(|it| it.try_start_hedge(elapsed))
            } else {
                may_load && !self.has_method(method::PREFETCH)
            }
        };
        if is_failover && !has_room && node.is_healthy() {
            attempts.pending.remove(0);
            attempts.is_outcome_unknown = true;
        } else if !has_room || !(is_failover || is_hedge()) {
            return;
        }
        // No budget limits a failover. A stalled node may still do the work, so it displaces a retry.
        if is_failover && attempts.pending.iter().any(|attempt| attempt.call.node.is_healthy()) {
            self.router.retry_state.retry_budget.try_spend_attempt();
        }
        tracing::debug!(table_id = self.affinity, node_id = %node.id, ?elapsed, is_failover, "a further attempt");
        self.start_attempt(attempts, Some(node), !is_failover && !may_load);
    }

    /// Returns false if no attempt is pending afterwards, so that the next must follow a delay.
    fn handle_transient_error(
        &self,
        attempts: &mut Attempts,
        node_id: NodeId,
        error: Error,
    ) -> Result<bool> {
        let is_overloaded = error.kind == ErrorKind::Overloaded;
        attempts.is_outcome_unknown |= error.kind == ErrorKind::OutcomeUnknown;
        // A hedge that may not load rows cannot replace the attempt that failed.
        if let Some(index) = attempts.pending.iter().position(|attempt| attempt.is_cached_hedge) {
            let hedge = attempts.pending.remove(index);
            attempts.tried_node_ids.retain(|node_id| *node_id != hedge.call.node.id);
        }
        let error = attempts.last_error.insert(error);
        if !is_overloaded {
            self.router.start_refresh();
        }
        let is_fetch = self.has_method(method::FETCH) || self.has_method(method::RESOLVE_KEYS);
        if is_overloaded && is_fetch {
            self.router.retry_state.is_overloaded.store(true, Relaxed);
        }
        if attempts.pending.iter().any(|attempt| attempt.call.node.is_healthy()) {
            return Ok(true);
        }
        if error.is_transaction_forgotten() || error.message.starts_with(INCOMPLETE_PURGE_TEXT) {
            return Err(error.clone());
        }
        if is_overloaded && is_fetch && !error.is_from_restart() {
            if !self.router.retry_state.retry_budget.try_spend_attempt() {
                return Err(error.clone());
            }
            attempts.refusing_node_id = Some(node_id);
        }
        // Load is not shed to a node that would first have to load the table.
        let is_acceptable = |node: &Arc<Node>| {
            if is_overloaded {
                is_fetch && self.is_healthy_replica(node)
            } else {
                node.is_healthy()
            }
        };
        let excluded_ids = [&attempts.tried_node_ids[..], &attempts.failed_node_ids].concat();
        let node = self.select_node(&excluded_ids).filter(is_acceptable);
        if node.is_none() {
            attempts.failed_node_ids.clear();
        }
        Ok(self.start_attempt(attempts, node, false))
    }

    fn may_have_landed(&self, attempts: &Attempts) -> bool {
        self.traffic == Traffic::Write
            && (attempts.is_outcome_unknown || !attempts.pending.is_empty())
    }

    fn build_timeout_error(&self, attempts: &Attempts) -> Error {
        let kind = if self.may_have_landed(attempts) {
            ErrorKind::OutcomeUnknown
        } else {
            ErrorKind::Unavailable
        };
        let cause =
            attempts.last_error.as_ref().map(|error| format!("; the last error was: {error}"));
        Error::new(
            kind,
            format!("no answer within {:?}{}", self.timeout, cause.unwrap_or_default()),
        )
    }
}

/// Converts the error of a write whose earlier attempt may have committed. A node can fail for these
/// causes before it looks up the transaction id, and its error then says nothing about that attempt.
pub(crate) fn qualify_retry_error(error: Error) -> Error {
    use ErrorKind::*;
    match error.kind {
        Unauthenticated | PermissionDenied | NamespaceNotFound | TableNotFound | LimitExceeded
        | Unsupported | Internal | Unavailable | Overloaded => error!(
            OutcomeUnknown,
            "an earlier attempt may have committed, and the retry failed: {error}"
        ),
        _ => error,
    }
}

impl Attempts {
    /// Returns `None` if the timer expires first.
    async fn wait_for_reply(
        &mut self,
        mut timer: Pin<&mut Sleep>,
    ) -> Option<(Attempt, Result<Bytes>)> {
        poll_fn(|context| {
            for (index, attempt) in self.pending.iter_mut().enumerate() {
                if let Poll::Ready(reply) = attempt.call.poll_unpin(context) {
                    return Poll::Ready(Some((self.pending.remove(index), reply)));
                }
            }
            timer.poll_unpin(context).map(|()| None)
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn write_check_delay_follows_write_latency_within_bounds() {
        let state = RetryState::default();
        let get_delay_after_writes = |latency_ms| {
            (0..100).for_each(|_| state.record_write(Duration::from_millis(latency_ms)));
            state.get_write_check_delay()
        };
        assert!((595..=600).contains(&get_delay_after_writes(200).as_millis()));
        assert_eq!(get_delay_after_writes(10_000), MAX_WRITE_CHECK_DELAY);
        assert_eq!(get_delay_after_writes(65), MIN_WRITE_CHECK_DELAY);
    }
}
