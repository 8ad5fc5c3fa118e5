//! Catalog time, which dates commits and expires transaction ids, leases and versions.
//!
//! Every voter estimates it from the committed time with its monotonic clock. The leader's estimate
//! dates commits, and must not stop, or they would be backdated. Ticks, by which everything expires,
//! carry only a confirmed time: one that a majority of the estimates has reached, or a quorum of wall
//! clocks, which recovers the length of an outage. So one wrong clock expires nothing. See
//! `journal/bugs/catalog-time-follows-one-clock.md`.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::{Mutex, MutexGuard};
use pennon_core::{ClusterMetadata, NodeId, Result};
use pennon_proto::catalog::Clock;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::config::MEMBER_REQUEST_TIMEOUT;

/// The clock is read several times a second. A longer interval is a pause of the process or a jump
/// of a local clock, and only other nodes can tell which.
const MAX_STEP_MS: i64 = 1000;
/// If the steps of the two local clocks differ by more, one has jumped, and the other may have too.
const MAX_STEP_DIFFERENCE_MS: u64 = 50;
/// The leader reads its clock at least this often, so a shorter step is no sign of a monotonic jump.
const MAX_READ_INTERVAL_MS: i64 = 300;
/// How far the leader's estimate may be ahead of the clocks of a majority of the voters.
const MAX_LEADER_GAIN_MS: i64 = 50;
/// How far a follower's estimate may be ahead of the time in a request, which has been in transit.
const MAX_FOLLOWER_GAIN_MS: i64 = MEMBER_REQUEST_TIMEOUT.as_millis() as i64;
/// How much less than the monotonic clock the wall clock may advance in one step, by rounding.
const ROUNDING_MS: i64 = 2;
/// Also the longest wait for the first sample of a node.
const SAMPLE_LIFETIME_MS: i64 = 1500;
/// Commits wait for pending samples only if those may move the time by more than this.
const MAX_UNCONFIRMED_LAG_MS: i64 = 500;
/// A host with a voter and a cache node gives two samples of one clock.
const MIN_QUORUM_SAMPLE_COUNT: usize = 3;
const CONFIRMATION_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The first polls are 1 ms apart, because the sessions of a new leader wait for its first sample.
const SHORT_POLL_COUNT: i64 = 8;

pub(crate) struct CatalogClock {
    wall_clock: Clock,
    started_at: Instant,
    state: Mutex<ClockState>,
}

/// A follower's reply to `READ_CLOCKS`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ClockReading {
    wall_time_ms: u64,
    /// Of catalog time. `None` until the voter has seen a committed time.
    estimate_ms: Option<i64>,
}

/// An offset is a time minus `elapsed_ms`, so that of a correct clock is constant.
#[derive(Default)]
struct ClockState {
    monotonic_ms: i64,
    wall_ms: i64,
    /// The time that has certainly passed since the start.
    elapsed_ms: i64,
    /// That of catalog time. `None` until a time is committed or confirmed.
    offset_ms: Option<i64>,
    /// The highest result of `get_time_ms`, at which the time stays after `offset_ms` was lowered.
    issued_time_ms: i64,
    confirmed_time_ms: Option<i64>,
    committed_time_ms: i64,
    /// The highest offset that a majority of the voters may have, as last sampled in this term.
    max_shared_offset_ms: Option<i64>,
    /// Set while the node leads.
    electorate: Option<Electorate>,
    /// The wall clocks of other nodes.
    samples: BTreeMap<NodeId, Sample>,
}

pub(crate) struct Electorate {
    other_voter_ids: Vec<NodeId>,
    has_cache_nodes: bool,
}

impl Electorate {
    pub fn new(other_voter_ids: Vec<NodeId>, metadata: &ClusterMetadata) -> Self {
        Self { other_voter_ids, has_cache_nodes: !metadata.cache_nodes.is_empty() }
    }
}

#[derive(Clone, Copy, Default)]
struct Sample {
    /// That of the node's wall clock.
    offset_ms: Option<i64>,
    /// As read. To extrapolate them would add the jumps of the local clock.
    wall_time_ms: Option<i64>,
    estimate_ms: Option<i64>,
    /// Neither clock of the voter has a higher offset, however late its reply was.
    max_offset_ms: Option<i64>,
    expires_at_elapsed_ms: i64,
    /// How many further samples the node must send before one is known to be current.
    pending_count: u8,
}

impl ClockState {
    fn advance_to(&mut self, monotonic_ms: i64, wall_ms: i64) {
        let (step_ms, wall_step_ms) = (monotonic_ms - self.monotonic_ms, wall_ms - self.wall_ms);
        (self.monotonic_ms, self.wall_ms) = (monotonic_ms, wall_ms);
        if step_ms <= MAX_STEP_MS && step_ms.abs_diff(wall_step_ms) <= MAX_STEP_DIFFERENCE_MS {
            self.elapsed_ms += step_ms.min(wall_step_ms.max(0) + ROUNDING_MS);
        } else if step_ms <= MAX_READ_INTERVAL_MS
            && self.electorate.as_ref().is_some_and(|it| !it.other_voter_ids.is_empty())
        {
            // A wall clock that keeps stepping must not stop the time. The voters outvote a jump.
            self.elapsed_ms += step_ms;
        }
        if wall_step_ms > MAX_STEP_MS {
            // The first sample after a pause may have been sent before it.
            self.expect_samples(self.samples.keys().copied().collect(), 2);
            self.step_to_quorum();
        }
    }

    fn expect_samples(&mut self, node_ids: Vec<NodeId>, pending_count: u8) {
        let expires_at_elapsed_ms = self.elapsed_ms + SAMPLE_LIFETIME_MS;
        let sample = Sample { expires_at_elapsed_ms, pending_count, ..Sample::default() };
        self.samples = node_ids.into_iter().map(|node_id| (node_id, sample)).collect();
    }

    fn get_wall_offset_ms(&self) -> Option<i64> {
        Some(self.wall_ms - self.elapsed_ms)
    }

    /// The highest offset that a majority of the voters has reached, and also a majority of all
    /// sampled nodes, of which at least `MIN_QUORUM_SAMPLE_COUNT` if there are as many.
    fn find_quorum_offset_ms(&self, get_offset_ms: impl Fn(&Sample) -> Option<i64>) -> Option<i64> {
        let has_cache_nodes = self.electorate.as_ref()?.has_cache_nodes;
        if has_cache_nodes && self.samples.is_empty() {
            return None;
        }
        let own_offset_ms = self.get_wall_offset_ms();
        let mut offsets_ms: Vec<_> =
            self.samples.values().map(&get_offset_ms).chain([own_offset_ms]).collect();
        offsets_ms.sort_unstable_by(|left, right| right.cmp(left));
        let min_count = if has_cache_nodes { MIN_QUORUM_SAMPLE_COUNT } else { 1 };
        let index = (offsets_ms.len() / 2).max(min_count.min(offsets_ms.len()) - 1);
        offsets_ms[index].min(self.find_majority_value(own_offset_ms, get_offset_ms))
    }

    fn get_estimate_ms(&self) -> Option<i64> {
        Some(self.elapsed_ms + self.offset_ms?)
    }

    /// The highest value that a majority of the voters has reached. `None` is the lowest.
    fn find_majority_value(
        &self,
        own_value: Option<i64>,
        get_value: impl Fn(&Sample) -> Option<i64>,
    ) -> Option<i64> {
        let voter_ids = self.electorate.as_ref()?.other_voter_ids.iter();
        let values = voter_ids.map(|node_id| get_value(self.samples.get(node_id)?));
        let mut values: Vec<_> = values.chain([own_value]).collect();
        values.sort_unstable_by(|left, right| right.cmp(left));
        values[values.len() / 2]
    }

    fn step_to_quorum(&mut self) {
        let elapsed_ms = self.elapsed_ms;
        self.samples.retain(|_, sample| sample.expires_at_elapsed_ms > elapsed_ms);
        let wall_time_ms = self.find_quorum_offset_ms(|it| Some(it.wall_time_ms? - elapsed_ms));
        let estimate_ms = self.find_majority_value(self.get_estimate_ms(), |it| it.estimate_ms);
        self.confirmed_time_ms =
            self.confirmed_time_ms.max(estimate_ms).max(wall_time_ms.map(|it| it + elapsed_ms));
        self.offset_ms = (self.offset_ms)
            .max(self.find_quorum_offset_ms(|sample| sample.offset_ms))
            .max(self.confirmed_time_ms.map(|time_ms| time_ms - elapsed_ms));
    }

    /// Lowers the estimate if a majority of the voters is behind it. A silent voter may be ahead.
    fn discard_gain(&mut self) {
        let negated_own_ms = self.offset_ms.map(|offset_ms| -offset_ms);
        let negated_ms = self.find_majority_value(negated_own_ms, |it| Some(-it.max_offset_ms?));
        if let Some(negated_ms) = negated_ms {
            self.offset_ms = self.offset_ms.min(Some(MAX_LEADER_GAIN_MS - negated_ms));
        }
    }

    fn insert_sample(&mut self, node_id: NodeId, reading: ClockReading) -> &mut Sample {
        let wall_time_ms = reading.wall_time_ms as i64;
        let sample = self.samples.entry(node_id).or_default();
        *sample = Sample {
            offset_ms: Some(wall_time_ms - self.elapsed_ms),
            wall_time_ms: Some(wall_time_ms),
            estimate_ms: reading.estimate_ms,
            max_offset_ms: None,
            expires_at_elapsed_ms: self.elapsed_ms + SAMPLE_LIFETIME_MS,
            pending_count: sample.pending_count.saturating_sub(1),
        };
        sample
    }

    fn is_ready_for_commits(&mut self, is_timed_out: bool) -> bool {
        self.is_confirmed() || is_timed_out && self.offset_ms.is_some()
    }

    /// False while the pending samples can still move the time far.
    fn is_confirmed(&mut self) -> bool {
        let is_near = |state: &Self, offset_ms: Option<i64>| {
            state.offset_ms.is_some_and(|own_ms| offset_ms <= Some(own_ms + MAX_UNCONFIRMED_LAG_MS))
        };
        let has_pending_samples = self.samples.values().any(|sample| sample.pending_count > 0);
        let is_current = !has_pending_samples && is_near(self, self.get_wall_offset_ms());
        // A node that no longer leads commits nothing.
        if is_current || self.electorate.is_none() {
            return true;
        }
        self.step_to_quorum();
        let voter_ids = self.electorate.iter().flat_map(|electorate| &electorate.other_voter_ids);
        let mut voter_samples = voter_ids.filter_map(|id| self.samples.get(id)).peekable();
        // The local wall clock may be the one that is behind.
        let lacks_second_clock =
            voter_samples.peek().is_some() && voter_samples.all(|sample| sample.pending_count > 0);
        let offsets_ms = self.samples.values().map(|sample| sample.offset_ms);
        let max_offset_ms = offsets_ms.fold(self.get_wall_offset_ms(), Option::max);
        let assume_agreement = |sample: &Sample| match sample.pending_count {
            0 => sample.offset_ms,
            _ => max_offset_ms,
        };
        !lacks_second_clock && is_near(self, self.find_quorum_offset_ms(assume_agreement))
    }
}

impl CatalogClock {
    pub fn new(wall_clock: Clock) -> Self {
        let state = Mutex::new(ClockState { wall_ms: wall_clock() as i64, ..Default::default() });
        Self { wall_clock, started_at: Instant::now(), state }
    }

    fn lock_state(&self) -> MutexGuard<'_, ClockState> {
        let mut state = self.state.lock();
        state.advance_to(self.started_at.elapsed().as_millis() as i64, (self.wall_clock)() as i64);
        state
    }

    /// The wall time until the cluster has a time.
    pub fn get_time_ms(&self) -> u64 {
        let mut state = self.lock_state();
        let Some(estimate_ms) = state.get_estimate_ms() else { return state.wall_ms as u64 };
        state.issued_time_ms = state.issued_time_ms.max(estimate_ms);
        state.issued_time_ms as u64
    }

    /// The time for cache nodes, which date writes with it. It omits a gain that no majority of the
    /// voters shares, because the next leader would date a later backfill before such a write.
    pub fn get_shared_time_ms(&self) -> u64 {
        let time_ms = self.get_time_ms() as i64;
        let mut state = self.lock_state();
        let max_offset_ms = state.find_majority_value(state.offset_ms, |it| it.max_offset_ms);
        // A step of the wall clock discards the samples, and must not lift the limit.
        state.max_shared_offset_ms = max_offset_ms.or(state.max_shared_offset_ms);
        let max_time_ms =
            state.max_shared_offset_ms.map(|it| state.elapsed_ms + it + MAX_LEADER_GAIN_MS);
        // Until a majority has sent estimates in this term, any part of the local one may be a gain.
        let max_time_ms = max_time_ms.or(state.confirmed_time_ms);
        let max_time_ms = max_time_ms.max(Some(state.committed_time_ms).filter(|it| *it > 0));
        max_time_ms.map_or(time_ms, |max_time_ms| time_ms.min(max_time_ms)) as u64
    }

    /// The time for a tick. It lags `get_time_ms` by the age of the samples.
    pub fn get_confirmed_time_ms(&self) -> u64 {
        let mut state = self.lock_state();
        state.step_to_quorum();
        state.confirmed_time_ms.unwrap_or_default() as u64
    }

    /// Answers the leader, and then discards a gain, to which a later one of another voter would
    /// otherwise give a majority.
    pub fn read_clocks(&self, leader_estimate_ms: Option<i64>) -> ClockReading {
        let mut state = self.lock_state();
        let estimate_ms = state.get_estimate_ms();
        if let Some(leader_ms) = leader_estimate_ms
            && state.electorate.is_none()
            && estimate_ms > Some(leader_ms + MAX_FOLLOWER_GAIN_MS)
        {
            state.offset_ms = Some(leader_ms - state.elapsed_ms);
        }
        ClockReading { wall_time_ms: state.wall_ms as u64, estimate_ms }
    }

    /// Every voter calls it several times in `MAX_STEP_MS`.
    pub fn observe_committed_time(&self, committed_time_ms: u64) {
        let mut state = self.lock_state();
        if committed_time_ms > 0 {
            state.committed_time_ms = committed_time_ms as i64;
            state.offset_ms =
                state.offset_ms.max(Some(committed_time_ms as i64 - state.elapsed_ms));
        }
    }

    /// `wall_time_ms` is a reading of the wall clock of a cache node.
    pub fn record_sample(&self, node_id: NodeId, wall_time_ms: u64) {
        let mut state = self.lock_state();
        state.insert_sample(node_id, ClockReading { wall_time_ms, estimate_ms: None });
        state.step_to_quorum();
    }

    /// `request` calls `read_clocks` on the voter.
    pub async fn sample_voter<F: Future<Output = Result<ClockReading>>>(
        &self,
        node_id: NodeId,
        request: impl FnOnce(Option<i64>) -> F,
    ) -> Result<()> {
        let (sent_at_elapsed_ms, estimate_ms) = {
            let mut state = self.lock_state();
            let is_confirmed = state.is_confirmed();
            (state.elapsed_ms, state.get_estimate_ms().filter(|_| is_confirmed))
        };
        let reading = request(estimate_ms).await?;
        let max_time_ms = reading.estimate_ms.map(|it| it.max(reading.wall_time_ms as i64));
        let mut state = self.lock_state();
        state.insert_sample(node_id, reading).max_offset_ms =
            max_time_ms.map(|time_ms| time_ms - sent_at_elapsed_ms);
        state.discard_gain();
        state.step_to_quorum();
        Ok(())
    }

    /// The cache nodes that were reachable count against a step until they report or time out.
    pub fn start_leading(&self, other_voter_ids: Vec<NodeId>, metadata: &ClusterMetadata) {
        let cache_node_ids = metadata.cache_nodes.keys();
        let cache_node_ids = cache_node_ids.filter(|id| !metadata.unreachable_nodes.contains(*id));
        let node_ids = cache_node_ids.chain(&other_voter_ids).copied().collect();
        let mut state = self.lock_state();
        state.expect_samples(node_ids, 1);
        state.max_shared_offset_ms = None;
        state.electorate = Some(Electorate::new(other_voter_ids, metadata));
    }

    pub fn stop_leading(&self) {
        self.lock_state().electorate = None;
    }

    pub fn update_electorate(&self, electorate: Electorate) {
        let mut state = self.lock_state();
        state.electorate = state.electorate.take().and(Some(electorate));
        state.step_to_quorum();
    }

    /// After an outage, waits up to `SAMPLE_LIFETIME_MS` for other clocks to confirm its length. A
    /// commit with an earlier time would shorten the retention of the version that it replaces.
    pub async fn wait_for_confirmation(&self) {
        // A wall clock that keeps stepping forward renews the pending samples. Polls are counted
        // because a pause of the process must not end the wait.
        let max_poll_count = SAMPLE_LIFETIME_MS / CONFIRMATION_POLL_INTERVAL.as_millis() as i64;
        for poll_count in -SHORT_POLL_COUNT.. {
            if (self.lock_state()).is_ready_for_commits(poll_count > max_poll_count) {
                return;
            }
            let is_short = poll_count < 0;
            sleep(if is_short { Duration::from_millis(1) } else { CONFIRMATION_POLL_INTERVAL })
                .await;
        }
    }
}

#[cfg(test)]
mod tests;
