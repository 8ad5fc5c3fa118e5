//! An adaptive limit on the requests in flight, with priorities.
//!
//! The limit falls multiplicatively when the store throttles, at most once a round trip, and grows
//! additively with each success. Nodes that share a store thus converge without coordination.
//!
//! A store also throttles for reasons other than this node's load, as S3 does while it repartitions.
//! So an isolated answer only scales the limit, which doubles each round trip once throttling has ended.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pennon_core::{Result, ensure, error};
use tokio::sync::oneshot;
use tokio::time::Instant;

/// The order in which waiting requests are sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// A commit or a fetch waits for the request.
    Demand,
    Prefetch,
    Maintenance,
}

/// A request of each priority starts only while less than this share of the limit is in flight,
/// which leaves room for the priorities before it.
const LIMIT_SHARES: [f64; 3] = [1.0, 0.75, 0.5];
/// Each priority may always have this share of the limit in flight, and one request. Merges that
/// misses starved would leave more fragments, and so cause more misses.
const RESERVED_SHARE: f64 = 1.0 / 16.0;
const DECREASE_FACTOR: f64 = 0.7;
/// Throttling counts as ended this long after the last decrease.
const THROTTLING_TIMEOUT: Duration = Duration::from_secs(5);
const UNRESPONSIVE_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_WAITING_COUNT: usize = 65_536;

struct State {
    limit: f64,
    /// Counts decreases. A request that started before the last one causes no further one.
    epoch: u64,
    /// The time of the last decrease, until throttling has ended.
    decreased_at: Option<Instant>,
    /// The start of the first request after the store's last answer.
    unanswered_since: Option<Instant>,
    /// Whether a request has failed since the store's last answer.
    has_failure: bool,
    in_flight_counts: [usize; 3],
    queues: [VecDeque<oneshot::Sender<Permit>>; 3],
}

impl State {
    fn get_in_flight_count(&self) -> f64 {
        self.in_flight_counts.iter().sum::<usize>() as f64
    }

    fn has_room(&self, level: usize) -> bool {
        (self.in_flight_counts[level] as f64) < self.limit * RESERVED_SHARE
            || self.get_in_flight_count() < self.limit * LIMIT_SHARES[level]
    }
}

pub(crate) struct Limiter {
    max_limit: f64,
    limit_gauge: metrics::Gauge,
    state: Mutex<State>,
}

/// The right to have one request in flight.
pub(crate) struct Permit {
    /// `None` once the permit is released.
    limiter: Option<Arc<Limiter>>,
    level: usize,
    epoch: u64,
}

impl Limiter {
    pub fn new(max_limit: usize, limit_gauge: metrics::Gauge) -> Arc<Self> {
        let max_limit = max_limit as f64;
        limit_gauge.set(max_limit);
        let state = State {
            limit: max_limit,
            epoch: 0,
            decreased_at: None,
            unanswered_since: None,
            has_failure: false,
            in_flight_counts: [0; 3],
            queues: Default::default(),
        };
        Arc::new(Self { max_limit, limit_gauge, state: Mutex::new(state) })
    }

    pub async fn acquire_permit(self: &Arc<Self>, priority: Priority) -> Result<Permit> {
        let level = priority as usize;
        let (sender, receiver) = oneshot::channel();
        {
            let mut state = self.state.lock();
            if state.queues[level].is_empty() && state.has_room(level) {
                return Ok(self.issue_permit(&mut state, level));
            }
            ensure!(
                state.queues[level].len() < MAX_WAITING_COUNT,
                Overloaded,
                "{MAX_WAITING_COUNT} requests are waiting for the object store"
            );
            state.queues[level].push_back(sender);
        }
        receiver.await.map_err(|_| error!(Internal, "the store limiter dropped a waiting request"))
    }

    /// A permit for an optional request, if the limit is at most half used and nothing waits.
    pub fn try_acquire_spare_permit(self: &Arc<Self>) -> Option<Permit> {
        let mut state = self.state.lock();
        let is_idle = state.queues.iter().all(VecDeque::is_empty)
            && state.get_in_flight_count() < state.limit / 2.0;
        is_idle.then(|| self.issue_permit(&mut state, Priority::Demand as usize))
    }

    pub fn is_store_unresponsive(&self) -> bool {
        self.get_unanswered_duration() > UNRESPONSIVE_TIMEOUT
    }

    pub fn get_unanswered_duration(&self) -> Duration {
        self.state.lock().unanswered_since.map_or(Duration::ZERO, |time| time.elapsed())
    }

    fn issue_permit(self: &Arc<Self>, state: &mut State, level: usize) -> Permit {
        state.unanswered_since.get_or_insert_with(Instant::now);
        state.in_flight_counts[level] += 1;
        Permit { limiter: Some(self.clone()), level, epoch: state.epoch }
    }
}

impl Permit {
    /// Releases the permit of a request that got no usable answer. A drop alone is a cancellation.
    pub fn report_failure(self) {
        self.limiter.iter().for_each(|limiter| limiter.state.lock().has_failure = true);
    }

    /// Releases the permit of a request whose throttling another limiter has taken into account.
    pub fn report_prefix_throttling(self) {
        if let Some(limiter) = &self.limiter {
            let mut state = limiter.state.lock();
            (state.unanswered_since, state.has_failure) = (None, false);
        }
    }

    /// Adapts the limit to the store's answer, and releases the permit.
    pub fn report_answer(self, is_throttled: bool) {
        let Some(limiter) = &self.limiter else { return };
        let mut state = limiter.state.lock();
        (state.unanswered_since, state.has_failure) = (None, false);
        state.decreased_at.take_if(|time| time.elapsed() >= THROTTLING_TIMEOUT);
        if !is_throttled {
            let increase = if state.decreased_at.is_some() { 1.0 / state.limit } else { 1.0 };
            state.limit = (state.limit + increase).min(limiter.max_limit);
        } else if self.epoch == state.epoch {
            if state.decreased_at.replace(Instant::now()).is_some() {
                state.limit = state.limit.min(state.get_in_flight_count());
            }
            state.limit = (state.limit * DECREASE_FACTOR).max(1.0);
            state.epoch += 1;
        }
        limiter.limit_gauge.set(state.limit);
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let Some(limiter) = self.limiter.take() else { return };
        let mut state = limiter.state.lock();
        state.in_flight_counts[self.level] -= 1;
        for level in 0..LIMIT_SHARES.len() {
            while state.has_room(level)
                && let Some(waiter) = state.queues[level].pop_front()
            {
                if let Err(mut permit) = waiter.send(limiter.issue_permit(&mut state, level)) {
                    // The waiter was cancelled. Dropping a live permit would lock the state again.
                    permit.limiter = None;
                    state.in_flight_counts[level] -= 1;
                }
            }
        }
        if !state.has_failure && state.in_flight_counts == [0; 3] {
            // Every request since the last answer was cancelled before it was overdue.
            state.unanswered_since.take_if(|time| time.elapsed() <= UNRESPONSIVE_TIMEOUT);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn acquire_available_permits(limiter: &Arc<Limiter>, priority: Priority) -> Vec<Permit> {
        std::iter::from_fn(|| limiter.acquire_permit(priority).now_or_never()?.ok()).collect()
    }

    #[test]
    fn lower_priorities_leave_room_for_demand() {
        let limiter = Limiter::new(8, metrics::Gauge::noop());
        let permits = [Priority::Maintenance, Priority::Prefetch, Priority::Demand]
            .map(|priority| acquire_available_permits(&limiter, priority));
        assert_eq!(permits.each_ref().map(Vec::len), [4, 2, 2]);
    }

    #[test]
    fn released_permit_goes_to_demand_before_an_earlier_prefetch() {
        let limiter = Limiter::new(4, metrics::Gauge::noop());
        let mut permits = acquire_available_permits(&limiter, Priority::Prefetch);
        permits.extend(acquire_available_permits(&limiter, Priority::Demand));
        let mut prefetch = limiter.acquire_permit(Priority::Prefetch).boxed();
        let mut demand = limiter.acquire_permit(Priority::Demand).boxed();
        assert!((&mut prefetch).now_or_never().is_none() && (&mut demand).now_or_never().is_none());
        permits.remove(0);
        let demand_permit = demand.now_or_never();
        assert!(demand_permit.is_some() && prefetch.now_or_never().is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_failed_or_overdue_request_makes_the_store_unresponsive() {
        for (has_failed, duration_s, expected) in
            [(false, 0, false), (true, 0, true), (false, 2, true)]
        {
            let limiter = Limiter::new(4, metrics::Gauge::noop());
            let permit = limiter.acquire_permit(Priority::Demand).await.unwrap();
            tokio::time::sleep(Duration::from_secs(duration_s)).await;
            if has_failed {
                permit.report_failure()
            } else {
                drop(permit)
            }
            tokio::time::sleep(2 * UNRESPONSIVE_TIMEOUT).await;
            assert_eq!(limiter.is_store_unresponsive(), expected);
        }
    }

    #[test]
    fn maintenance_is_not_starved_by_demand() {
        for (limit, expected_count) in [(4, 1), (512, 32)] {
            let limiter = Limiter::new(limit, metrics::Gauge::noop());
            let _demand_permits = acquire_available_permits(&limiter, Priority::Demand);
            assert_eq!(
                acquire_available_permits(&limiter, Priority::Maintenance).len(),
                expected_count
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn limit_of_a_quiet_node_survives_one_throttle_and_recovers_from_many() {
        let limiter = Limiter::new(512, metrics::Gauge::noop());
        let send_requests = async |request_count, is_throttled| {
            for _ in 0..request_count {
                limiter.acquire_permit(Priority::Demand).await.unwrap().report_answer(is_throttled);
            }
            acquire_available_permits(&limiter, Priority::Demand).len()
        };
        assert_eq!(send_requests(1, true).await, 359);
        assert_eq!(send_requests(3, true).await, 1);
        tokio::time::sleep(Duration::from_secs(5)).await;
        assert_eq!(send_requests(512, false).await, 512);
    }

    #[test]
    fn limit_falls_once_for_a_throttled_round_and_recovers() {
        let limiter = Limiter::new(100, metrics::Gauge::noop());
        let run_round = |is_throttled| {
            let permits = acquire_available_permits(&limiter, Priority::Demand);
            let permit_count = permits.len();
            permits.into_iter().for_each(|permit| permit.report_answer(is_throttled));
            permit_count
        };
        assert_eq!([run_round(true), run_round(true), run_round(false)], [100, 70, 49]);
        assert_eq!((0..60).map(|_| run_round(false)).max(), Some(100));
    }
}
