//! One request for many callers. A cache node shares its read barriers this way, and the leader
//! its ReadIndex rounds.
//!
//! A caller only ever gets the result of a round that started after it joined, which is what makes
//! a shared barrier linearizable. Rounds overlap, so a caller does not wait for the previous one.
//!
//! Rounds are spaced only while callers are concurrent: a lone caller would gain nothing by waiting.

use std::{
    sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering},
    time::Duration,
};

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use pennon_core::{Result, error};
use tokio::{
    sync::{Notify, oneshot},
    time::Instant,
};

const MAX_CONCURRENT_ROUND_COUNT: usize = 8;

type Waiters<T> = Vec<oneshot::Sender<Result<T>>>;

pub struct SharedRounds<T> {
    /// `None` once [`Self::run`] has been dropped.
    waiters: Mutex<Option<Waiters<T>>>,
    has_waiters: Notify,
    min_interval_us: AtomicU32,
    round_count: AtomicU64,
    running_round_count: AtomicU32,
    /// Whether callers have been concurrent since the last round started.
    has_concurrent_callers: AtomicBool,
}

impl<T> Default for SharedRounds<T> {
    fn default() -> Self {
        Self {
            waiters: Mutex::new(Some(Vec::new())),
            has_waiters: Notify::new(),
            min_interval_us: AtomicU32::new(0),
            round_count: AtomicU64::new(0),
            running_round_count: AtomicU32::new(0),
            has_concurrent_callers: AtomicBool::new(false),
        }
    }
}

impl<T: Clone> SharedRounds<T> {
    /// Sets the least time between the starts of two rounds while callers are concurrent.
    pub fn set_min_interval_us(&self, min_interval_us: u32) {
        self.min_interval_us.store(min_interval_us, Ordering::Relaxed);
    }

    /// It grows before each round starts. While it has the value that a caller saw before it
    /// joined, that caller's round has not started, and others may share its result.
    pub fn get_round_count(&self) -> u64 {
        self.round_count.load(Ordering::SeqCst)
    }

    /// For a caller that joins on behalf of several.
    pub fn report_concurrent_callers(&self) {
        self.has_concurrent_callers.store(true, Ordering::Relaxed);
    }

    pub async fn join_next_round(&self) -> Result<T> {
        let (sender, receiver) = oneshot::channel();
        let waiter_count = self.waiters.lock().as_mut().map(move |waiters| {
            waiters.push(sender);
            waiters.len()
        });
        if waiter_count > Some(1) || self.running_round_count.load(Ordering::Relaxed) > 0 {
            self.report_concurrent_callers();
        }
        if waiter_count == Some(1) {
            self.has_waiters.notify_one();
        }
        receiver.await.unwrap_or_else(|_| Err(error!(Unavailable, "the read barrier has stopped")))
    }

    /// Runs rounds until it is dropped. Each round must have a timeout.
    pub async fn run<F: Future<Output = Result<T>>, S: Future<Output = ()>>(
        &self,
        start_round: impl Fn() -> F,
        sleep_until: impl Fn(Instant) -> S,
    ) {
        let (_closer, sleep_until) = (Closer(self), &sleep_until);
        let first_state = (Instant::now(), false);
        let groups = stream::unfold(first_state, |(earliest_start, was_concurrent)| async move {
            self.has_waiters.notified().await;
            if (was_concurrent || self.has_concurrent_callers.load(Ordering::Relaxed))
                && Instant::now() < earliest_start
            {
                sleep_until(earliest_start).await;
            }
            let is_concurrent = self.has_concurrent_callers.swap(false, Ordering::Relaxed);
            let waiters = {
                // Under the lock, so that no caller sees the new count and still joins this round.
                let mut waiters = self.waiters.lock();
                self.round_count.fetch_add(1, Ordering::SeqCst);
                std::mem::take(waiters.as_mut()?)
            };
            let interval =
                Duration::from_micros(self.min_interval_us.load(Ordering::Relaxed).into());
            Some((waiters, (Instant::now() + interval, is_concurrent)))
        });
        let run_round = |waiters: Waiters<T>| {
            self.running_round_count.fetch_add(1, Ordering::Relaxed);
            let round = start_round();
            async move {
                let result = round.await;
                self.running_round_count.fetch_sub(1, Ordering::Relaxed);
                for waiter in waiters {
                    // A waiter that was cancelled needs no result.
                    let _ = waiter.send(result.clone());
                }
            }
        };
        groups.for_each_concurrent(MAX_CONCURRENT_ROUND_COUNT, run_round).await;
    }
}

struct Closer<'a, T>(&'a SharedRounds<T>);

impl<T> Drop for Closer<'_, T> {
    fn drop(&mut self) {
        self.0.waiters.lock().take();
    }
}

#[cfg(test)]
mod tests {
    use futures::{future::join_all, poll};
    use tokio::sync::Semaphore;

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
        let mut early_callers = Box::pin(join_all((0..3).map(|_| rounds.join_next_round())));
        assert!(poll!(&mut early_callers).is_pending());
        assert!(poll!(&mut runner).is_pending());
        assert_eq!(round_count.load(Ordering::Relaxed), 1);

        completions.add_permits(1);
        let results = tokio::select! {
            results = async { tokio::join!(early_callers, rounds.join_next_round()) } => results,
            () = &mut runner => unreachable!(),
        };
        assert_eq!(results, (vec![Ok(0); 3], Ok(1)));

        drop(runner);
        assert!(rounds.join_next_round().await.is_err());
    }

    #[tokio::test]
    async fn rounds_are_spaced_only_while_callers_are_concurrent() {
        let (rounds, sleep_count) = (SharedRounds::<()>::default(), AtomicU32::new(0));
        rounds.set_min_interval_us(u32::MAX);
        let count_sleep = |_| async { _ = sleep_count.fetch_add(1, Ordering::Relaxed) };
        let callers = async {
            let mut sleep_counts = Vec::new();
            for caller_count in [1, 1, 2, 1, 1] {
                join_all((0..caller_count).map(|_| rounds.join_next_round())).await;
                sleep_counts.push(sleep_count.swap(0, Ordering::Relaxed));
            }
            sleep_counts
        };
        tokio::select! {
            sleep_counts = callers => assert_eq!(sleep_counts, [0, 0, 1, 1, 0]),
            () = rounds.run(|| async { Ok(()) }, count_sleep) => unreachable!(),
        }
    }
}
