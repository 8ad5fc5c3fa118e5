//! Catalog time, which dates commits and expires transaction ids, leases and versions.
//!
//! It never goes back, so one wrong clock must not move it ahead, and it must not stop, or commits
//! would be backdated. Every voter advances it from the committed time with its monotonic clock. The
//! leader also steps it forward to any time that a quorum of wall clocks has reached, which recovers
//! the length of an outage. See `journal/bugs/catalog-time-follows-one-clock.md`.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use parking_lot::{Mutex, MutexGuard};
use pennon_core::{ClusterMetadata, NodeId, Result};
use pennon_proto::catalog::{Clock, method};
use tokio::time::{Instant, sleep};

use crate::context::Context;

/// The clock is read several times a second. A longer interval is a pause of the process or a jump
/// of a local clock, and only other nodes can tell which.
const MAX_STEP_MS: i64 = 1000;
/// If the steps of the two local clocks differ by more, one has jumped, and the other may have too.
const MAX_STEP_DIFFERENCE_MS: u64 = 50;
/// How much less than the monotonic clock the wall clock may advance in one step, by rounding.
const ROUNDING_MS: i64 = 2;
/// Also the longest wait for the first sample of a node.
const SAMPLE_LIFETIME_MS: i64 = 1500;
/// Commits wait for pending samples only if those may move the time by more than this.
const MAX_UNCONFIRMED_LAG_MS: i64 = 500;
/// A host with a voter and a cache node gives two samples of one clock.
const MIN_QUORUM_SAMPLE_COUNT: usize = 3;
const VOTER_SAMPLE_INTERVAL: Duration = Duration::from_millis(150);
const CONFIRMATION_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) struct CatalogClock {
    wall_clock: Clock,
    started_at: Instant,
    state: Mutex<ClockState>,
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
    /// Set while the node leads.
    electorate: Option<Electorate>,
    /// The wall clocks of other nodes.
    samples: BTreeMap<NodeId, Sample>,
}

struct Electorate {
    other_voter_ids: Vec<NodeId>,
    has_cache_nodes: bool,
}

impl Electorate {
    fn new(other_voter_ids: Vec<NodeId>, metadata: &ClusterMetadata) -> Self {
        Self { other_voter_ids, has_cache_nodes: !metadata.cache_nodes.is_empty() }
    }
}

#[derive(Clone, Copy)]
struct Sample {
    offset_ms: Option<i64>,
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
        }
        if wall_step_ms > MAX_STEP_MS {
            // The first sample after a pause may have been sent before it.
            self.expect_samples(self.samples.keys().copied().collect(), 2);
            self.step_to_quorum();
        }
    }

    fn expect_samples(&mut self, node_ids: Vec<NodeId>, pending_count: u8) {
        let expires_at_elapsed_ms = self.elapsed_ms + SAMPLE_LIFETIME_MS;
        let sample = Sample { offset_ms: None, expires_at_elapsed_ms, pending_count };
        self.samples = node_ids.into_iter().map(|node_id| (node_id, sample)).collect();
    }

    fn get_wall_offset_ms(&self) -> Option<i64> {
        Some(self.wall_ms - self.elapsed_ms)
    }

    /// The highest offset that a majority of the voters has reached, and also a majority of all
    /// sampled nodes, of which at least `MIN_QUORUM_SAMPLE_COUNT` if there are as many.
    fn find_quorum_offset_ms(&self, get_offset_ms: impl Fn(&Sample) -> Option<i64>) -> Option<i64> {
        let Electorate { other_voter_ids, has_cache_nodes } = self.electorate.as_ref()?;
        let select_offset_ms = |mut offsets_ms: Vec<Option<i64>>, min_count: usize| {
            offsets_ms.push(self.get_wall_offset_ms());
            offsets_ms.sort_unstable_by(|left, right| right.cmp(left));
            offsets_ms[(offsets_ms.len() / 2).max(min_count.min(offsets_ms.len()) - 1)]
        };
        if *has_cache_nodes && self.samples.is_empty() {
            return None;
        }
        let voter_samples = other_voter_ids.iter().map(|node_id| self.samples.get(node_id));
        let voter_offsets_ms = voter_samples.map(|sample| get_offset_ms(sample?)).collect();
        let all_offsets_ms = self.samples.values().map(&get_offset_ms).collect();
        let min_count = if *has_cache_nodes { MIN_QUORUM_SAMPLE_COUNT } else { 1 };
        select_offset_ms(voter_offsets_ms, 1).min(select_offset_ms(all_offsets_ms, min_count))
    }

    fn step_to_quorum(&mut self) {
        self.samples.retain(|_, sample| sample.expires_at_elapsed_ms > self.elapsed_ms);
        self.offset_ms = self.offset_ms.max(self.find_quorum_offset_ms(|sample| sample.offset_ms));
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
        let state = self.lock_state();
        state.offset_ms.map_or(state.wall_ms, |offset_ms| state.elapsed_ms + offset_ms) as u64
    }

    /// Every voter calls it several times in `MAX_STEP_MS`.
    pub fn observe_committed_time(&self, committed_time_ms: u64) {
        let mut state = self.lock_state();
        if committed_time_ms > 0 {
            state.offset_ms =
                state.offset_ms.max(Some(committed_time_ms as i64 - state.elapsed_ms));
        }
    }

    /// `wall_time_ms` is a reading of the wall clock of another voter or of a cache node.
    pub fn record_sample(&self, node_id: NodeId, wall_time_ms: u64) {
        let mut state = self.lock_state();
        let pending_count = state.samples.get(&node_id).map_or(0, |sample| sample.pending_count);
        let sample = Sample {
            offset_ms: Some(wall_time_ms as i64 - state.elapsed_ms),
            expires_at_elapsed_ms: state.elapsed_ms + SAMPLE_LIFETIME_MS,
            pending_count: pending_count.saturating_sub(1),
        };
        state.samples.insert(node_id, sample);
        state.step_to_quorum();
    }

    /// The cache nodes that were reachable count against a step until they report or time out.
    pub fn start_leading(&self, other_voter_ids: Vec<NodeId>, metadata: &ClusterMetadata) {
        let cache_node_ids = metadata.cache_nodes.keys();
        let cache_node_ids = cache_node_ids.filter(|id| !metadata.unreachable_nodes.contains(*id));
        let node_ids = cache_node_ids.chain(&other_voter_ids).copied().collect();
        let mut state = self.lock_state();
        state.expect_samples(node_ids, 1);
        state.electorate = Some(Electorate::new(other_voter_ids, metadata));
    }

    pub fn stop_leading(&self) {
        self.lock_state().electorate = None;
    }

    fn update_electorate(&self, electorate: Electorate) {
        let mut state = self.lock_state();
        state.electorate = state.electorate.take().and(Some(electorate));
        state.step_to_quorum();
    }

    /// After an outage, waits up to `SAMPLE_LIFETIME_MS` for other clocks to confirm its length. A
    /// commit with an earlier time would shorten the retention of the version that it replaces.
    pub async fn wait_for_confirmation(&self) {
        while !self.lock_state().is_confirmed() {
            sleep(CONFIRMATION_POLL_INTERVAL).await;
        }
    }
}

/// The leader's task that reads the wall clocks of the other voters.
pub(crate) async fn sample_voter_clocks(context: Arc<Context>) {
    let sample_clock = async |(node_id, address): (NodeId, String)| -> Result<()> {
        let wall_time_ms = context.read_member_value(node_id, &address, method::GET_WALL_TIME);
        context.catalog_clock.record_sample(node_id, wall_time_ms.await?);
        Ok(())
    };
    loop {
        let members = context.list_other_members();
        let member_ids = members.keys().copied().collect();
        let electorate = Electorate::new(member_ids, &context.replica.state.lock().metadata);
        context.catalog_clock.update_electorate(electorate);
        join_all(members.into_iter().map(sample_clock)).await;
        sleep(VOTER_SAMPLE_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests;
