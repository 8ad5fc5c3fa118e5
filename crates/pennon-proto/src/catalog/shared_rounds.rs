//! One request for many callers. A cache node shares its read barriers this way, and the leader
//! its ReadIndex rounds.
//!
//! A caller only ever gets the result of a round that started after it joined, which is what makes
//! a shared barrier linearizable. Rounds overlap, and the first such round that succeeds releases
//! the caller, so one slow round delays nobody for longer than the interval.
//!
//! Several threads can run rounds, each on a [`RoundLane`]. The first to find a round due starts it
//! for the callers of all, so a caller with a lane on its own thread wakes no other.

use std::{
    collections::VecDeque,
    sync::atomic::{AtomicU32, AtomicU64, Ordering},
    time::{Duration, UNIX_EPOCH},
};

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use pennon_core::{Result, error};
use tokio::{
    sync::{Notify, oneshot},
    time::Instant,
};

/// On each lane. Unspaced rounds to a catalog in another zone overlap about six deep on average.
const MAX_CONCURRENT_ROUND_COUNT: usize = 32;

/// The signals of one call of [`SharedRounds::run_lane`].
#[derive(Default)]
pub struct RoundLane {
    has_waiters: Notify,
}

struct State<T> {
    /// In order, each with the number of the first round that may answer it.
    waiters: VecDeque<(u64, oneshot::Sender<Result<T>>)>,
    last_started_at: Instant,
}

pub struct SharedRounds<T> {
    /// `None` once [`Self::run`] has been dropped.
    state: Mutex<Option<State<T>>>,
    default_lane: RoundLane,
    min_interval_us: AtomicU32,
    round_count: AtomicU64,
    concurrent_caller_count: AtomicU32,
}

impl<T> Default for SharedRounds<T> {
    fn default() -> Self {
        let state = State { waiters: VecDeque::new(), last_started_at: Instant::now() };
        Self {
            state: Mutex::new(Some(state)),
            default_lane: RoundLane::default(),
            min_interval_us: AtomicU32::new(0),
            round_count: AtomicU64::new(0),
            concurrent_caller_count: AtomicU32::new(0),
        }
    }
}

impl<T: Clone> SharedRounds<T> {
    /// At most one round starts between two multiples of this interval in Unix time.
    /// The requests of several nodes then share one wake-up of the thread that answers them.
    pub fn set_min_interval_us(&self, min_interval_us: u32) {
        self.min_interval_us.store(min_interval_us, Ordering::Relaxed);
    }

    pub fn get_min_interval(&self) -> Duration {
        Duration::from_micros(self.min_interval_us.load(Ordering::Relaxed).into())
    }

    /// It grows before each round starts. While it has the value that a caller saw before it
    /// joined, that caller's round has not started, and others may share its result.
    pub fn get_round_count(&self) -> u64 {
        self.round_count.load(Ordering::SeqCst)
    }

    /// For a caller that joins on behalf of `caller_count` others.
    pub fn report_concurrent_callers(&self, caller_count: u32) {
        self.concurrent_caller_count.fetch_add(caller_count, Ordering::Relaxed);
    }

    /// How many callers have joined while another was waiting, since the last call.
    pub fn take_concurrent_caller_count(&self) -> u32 {
        self.concurrent_caller_count.swap(0, Ordering::Relaxed)
    }

    /// Joins at the call, not at the first poll. `lane` starts the round unless another is faster.
    /// Without one the default lane does, unless another lane already has a caller of the round.
    pub fn join_next_round(
        &self,
        lane: Option<&RoundLane>,
    ) -> impl Future<Output = Result<T>> + use<T> {
        let (sender, receiver) = oneshot::channel();
        let is_first = self.state.lock().as_mut().is_some_and(move |State { waiters, .. }| {
            let last_round_number = waiters.back().map(|(number, _)| *number);
            if last_round_number.is_some() {
                self.report_concurrent_callers(1);
            }
            let round_number = self.get_round_count();
            waiters.push_back((round_number, sender));
            last_round_number != Some(round_number)
        });
        if let Some(lane) = lane.or(is_first.then_some(&self.default_lane)) {
            lane.has_waiters.notify_one();
        }
        async {
            receiver
                .await
                .unwrap_or_else(|_| Err(error!(Unavailable, "the read barrier has stopped")))
        }
    }

    /// Runs the default lane. Once it is dropped, every caller fails.
    pub async fn run<F: Future<Output = Result<T>>, S: Future<Output = ()>>(
        &self,
        start_round: impl Fn() -> F,
        sleep_until: impl Fn(Instant) -> S,
    ) {
        let _closer = OnDrop(|| drop(self.state.lock().take()));
        self.run_lane(&self.default_lane, start_round, sleep_until).await;
    }

    /// Runs rounds until it is dropped. Each round must have a timeout.
    pub async fn run_lane<F: Future<Output = Result<T>>, S: Future<Output = ()>>(
        &self,
        lane: &RoundLane,
        start_round: impl Fn() -> F,
        sleep_until: impl Fn(Instant) -> S,
    ) {
        let _handover = OnDrop(|| self.hand_over_waiters());
        let round_numbers = stream::unfold((), |()| async {
            loop {
                // A caller that joins during this sleep need not wake the thread.
                if let Some(start_time) = self.compute_start_time() {
                    sleep_until(start_time).await;
                }
                lane.has_waiters.notified().await;
                let round_number = self.get_round_count();
                if let Some(start_time) = self.compute_start_time() {
                    sleep_until(start_time).await;
                }
                if self.claim_round(round_number)? {
                    return Some((round_number, ()));
                }
            }
        });
        let run_round = |round_number| {
            let round = start_round();
            async move { self.release_waiters(round_number, round.await) }
        };
        round_numbers.for_each_concurrent(MAX_CONCURRENT_ROUND_COUNT, run_round).await;
    }

    /// `None` if the next round may start now.
    fn compute_start_time(&self) -> Option<Instant> {
        let interval_us = u64::from(self.min_interval_us.load(Ordering::Relaxed));
        if interval_us == 0 {
            return None;
        }
        let last_started_at = self.state.lock().as_ref()?.last_started_at;
        let (now, unix_time) = (Instant::now(), UNIX_EPOCH.elapsed().unwrap_or_default());
        // The margin keeps a round that started just before a multiple from being repeated at it.
        let margin = Duration::from_micros(interval_us / 8);
        let earliest_time = unix_time.saturating_sub(now - last_started_at) + margin;
        let start_time_us = (earliest_time.as_micros() as u64).next_multiple_of(interval_us);
        Duration::from_micros(start_time_us).checked_sub(unix_time).map(|delay| now + delay)
    }

    /// Returns false if the round has started on another lane or has no caller.
    fn claim_round(&self, round_number: u64) -> Option<bool> {
        let mut guard = self.state.lock();
        let state = guard.as_mut()?;
        let is_due = self.get_round_count() == round_number
            && state.waiters.back().is_some_and(|(number, _)| *number == round_number);
        if is_due {
            // Under the lock, so that no caller sees the new count and still joins this round.
            self.round_count.store(round_number + 1, Ordering::SeqCst);
            state.last_started_at = Instant::now();
        }
        Some(is_due)
    }

    /// A failure reaches only the round's own callers.
    fn release_waiters(&self, round_number: u64, result: Result<T>) {
        let first_number = if result.is_ok() { 0 } else { round_number };
        let released_waiters = self.state.lock().as_mut().map(|State { waiters, .. }| {
            let count_below = |limit| waiters.partition_point(|(number, _)| *number < limit);
            let indexes = count_below(first_number)..count_below(round_number + 1);
            Vec::from_iter(waiters.drain(indexes))
        });
        for (_, sender) in released_waiters.into_iter().flatten() {
            // A waiter that was cancelled needs no result.
            let _ = sender.send(result.clone());
        }
    }

    /// Moves every waiter to the next round, since a lane has stopped and dropped its rounds.
    fn hand_over_waiters(&self) {
        if let Some(State { waiters, .. }) = &mut *self.state.lock() {
            waiters.iter_mut().for_each(|(number, _)| *number = self.get_round_count());
        }
        self.default_lane.has_waiters.notify_one();
    }
}

struct OnDrop<F: FnMut()>(F);

impl<F: FnMut()> Drop for OnDrop<F> {
    fn drop(&mut self) {
        self.0();
    }
}

#[cfg(test)]
mod tests {
    use std::{future::pending, pin::pin, task::Poll};

    use futures::{future::join_all, poll};
    use tokio::{sync::Semaphore, time::sleep_until};

    use super::*;

    #[tokio::test]
    async fn caller_never_shares_a_round_that_started_before_it() {
        let rounds = SharedRounds::<u32>::default();
        let (round_count, completions) = (AtomicU32::new(0), Semaphore::new(0));
        let mut runner =
            Box::pin(rounds.run(
                || {
                    let round_number = round_count.fetch_add(1, Ordering::Relaxed);
                    let completion = completions.acquire();
                    async move {
                        completion.await.map(|_| round_number).map_err(|_| error!(Internal, ""))
                    }
                },
                tokio::time::sleep_until,
            ));
        let mut early_callers = Box::pin(join_all((0..3).map(|_| rounds.join_next_round(None))));
        assert!(poll!(&mut early_callers).is_pending());
        assert!(poll!(&mut runner).is_pending());
        assert_eq!(round_count.load(Ordering::Relaxed), 1);

        completions.add_permits(1);
        let results = tokio::select! {
            results = async { tokio::join!(early_callers, rounds.join_next_round(None)) } => results,
            () = &mut runner => unreachable!(),
        };
        assert_eq!(results, (vec![Ok(0); 3], Ok(1)));

        drop(runner);
        assert!(rounds.join_next_round(None).await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn rounds_wait_only_for_the_interval_and_count_concurrent_callers() {
        let rounds = SharedRounds::<()>::default();
        let callers = async {
            for (interval_us, caller_count) in [(0, 1), (0, 3), (0, 1), (u32::MAX, 1)] {
                rounds.set_min_interval_us(interval_us);
                let joined_at = Instant::now();
                join_all((0..caller_count).map(|_| rounds.join_next_round(None))).await;
                assert_eq!(joined_at.elapsed().is_zero(), interval_us == 0);
                assert_eq!(rounds.take_concurrent_caller_count(), caller_count - 1);
            }
        };
        tokio::select! {
            () = callers => {}
            () = rounds.run(|| async { Ok(()) }, sleep_until) => unreachable!(),
        }
    }

    #[tokio::test]
    async fn later_round_releases_the_callers_of_a_stalled_lane_only_if_it_succeeds() {
        let (rounds, lane) = (SharedRounds::<u32>::default(), RoundLane::default());
        let results = Mutex::new(vec![Ok(7), Err(error!(Unavailable, "no quorum"))]);
        let mut stalled_runner = pin!(rounds.run_lane(&lane, pending, sleep_until));
        let mut runner = pin!(rounds.run(|| async { results.lock().pop().unwrap() }, sleep_until));
        let mut early_caller = pin!(rounds.join_next_round(Some(&lane)));
        assert!(poll!(&mut early_caller).is_pending());
        assert!(poll!(&mut stalled_runner).is_pending());

        for expected in [Poll::Pending, Poll::Ready(Ok(7))] {
            let mut caller = pin!(rounds.join_next_round(None));
            assert!(poll!(&mut caller).is_pending());
            assert!(poll!(&mut runner).is_pending());
            assert!(poll!(&mut caller).is_ready());
            assert_eq!(poll!(&mut early_caller), expected);
        }
    }

    #[tokio::test]
    async fn default_lane_serves_the_callers_of_a_lane_that_stops() {
        let (rounds, lane) = (SharedRounds::<u32>::default(), RoundLane::default());
        let mut stopped_runner = Box::pin(rounds.run_lane(&lane, pending, sleep_until));
        let mut runner = pin!(rounds.run(|| async { Ok(7) }, sleep_until));
        let mut caller = pin!(rounds.join_next_round(Some(&lane)));
        assert!(poll!(&mut caller).is_pending());
        assert!(poll!(&mut stopped_runner).is_pending());
        assert!(poll!(&mut runner).is_pending());
        assert!(poll!(&mut caller).is_pending());

        drop(stopped_runner);
        assert!(poll!(&mut runner).is_pending());
        assert_eq!(poll!(&mut caller), Poll::Ready(Ok(7)));
    }
}
