//! Makes a busy single-threaded runtime poll its sockets at intervals instead of waiting for them.
//!
//! Waking a thread for each message costs the sender and the receiver more than a cache hit does.
//! See `journal/fetch-threads.md`.
//!
//! While the thread has an [`ExpectedResult`], it also makes *follow-up polls* in between, in which
//! it reads no new request. Requests then share their system calls, and finish while they are still
//! in the CPU's cache. See `journal/disk-reads.md`.

use std::{
    cell::Cell,
    sync::Arc,
    task::Waker,
    time::{Duration, Instant},
};

/// About the time of a batch of SSD reads, or of a round trip.
const FOLLOW_UP_DELAY: Duration = Duration::from_micros(300);

#[derive(Clone, Copy)]
struct Schedule {
    interval: Duration,
    next_poll_at: Instant,
    is_follow_up: bool,
}

impl Schedule {
    fn start_poll(self, now: Instant) -> Self {
        let next_poll_at = self.next_poll_at.max(now) + self.interval;
        Self { next_poll_at, is_follow_up: false, ..self }
    }
}

thread_local! {
    /// `None` while polling is off.
    static SCHEDULE: Cell<Option<Schedule>> = const { Cell::new(None) };
    /// Each [`ExpectedResult`] holds a clone.
    static RESULT_COUNTER: Arc<()> = Arc::default();
    /// Of the task that has left requests unread in a follow-up poll.
    static DEFERRED_WAKER: Cell<Option<Waker>> = const { Cell::new(None) };
}

/// Causes follow-up polls on the thread that created it, until any thread drops it.
pub struct ExpectedResult {
    _counter: Arc<()>,
}

pub fn expect_result() -> ExpectedResult {
    ExpectedResult { _counter: RESULT_COUNTER.with(Arc::clone) }
}

/// Applies to the calling thread. A zero `interval` turns polling off.
pub fn set_poll_interval(interval: Duration) {
    let create_schedule =
        || Schedule { interval, next_poll_at: Instant::now(), is_follow_up: false };
    let schedule = Schedule { interval, ..SCHEDULE.get().unwrap_or_else(create_schedule) };
    SCHEDULE.set((!interval.is_zero()).then_some(schedule));
}

/// `None` while the calling thread does not poll.
pub fn get_poll_interval() -> Option<Duration> {
    SCHEDULE.get().map(|schedule| schedule.interval)
}

/// Moves the next poll, so that the polls keep the phase of the thread's own periodic work.
pub fn schedule_next_poll(delay: Duration) {
    SCHEDULE.set(SCHEDULE.get().map(|it| Schedule { next_poll_at: Instant::now() + delay, ..it }));
}

/// Returns true if the caller must leave its requests unread. `waker` is then woken at the next poll.
pub(super) fn defer_requests(waker: &Waker) -> bool {
    let Some(schedule) = SCHEDULE.get().filter(|it| it.is_follow_up) else { return false };
    let now = Instant::now();
    if now >= schedule.next_poll_at {
        SCHEDULE.set(Some(schedule.start_poll(now)));
        return false;
    }
    DEFERRED_WAKER.set(Some(waker.clone()));
    true
}

/// The callback for [`tokio::runtime::Builder::on_thread_park`], which runs when no task is ready.
pub fn wait_for_next_poll() {
    if let Some(schedule) = SCHEDULE.get() {
        let now = Instant::now();
        let delay = schedule.next_poll_at.saturating_duration_since(now);
        if delay > FOLLOW_UP_DELAY && RESULT_COUNTER.with(Arc::strong_count) > 1 {
            std::thread::sleep(FOLLOW_UP_DELAY);
            SCHEDULE.set(Some(Schedule { is_follow_up: true, ..schedule }));
        } else {
            std::thread::sleep(delay);
            SCHEDULE.set(Some(schedule.start_poll(now)));
        }
    }
    DEFERRED_WAKER.take().into_iter().for_each(Waker::wake);
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
    use std::task::Wake;

    use super::*;

    struct WakeCounter(AtomicU32);

    impl Wake for WakeCounter {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Relaxed);
        }
    }

    #[test]
    fn follow_up_poll_defers_requests_until_the_next_poll_is_due() {
        let counter = Arc::new(WakeCounter(0.into()));
        let (waker, interval) = (Waker::from(counter.clone()), Duration::from_secs(3600));
        set_poll_interval(interval);
        wait_for_next_poll();
        assert!(!defer_requests(&waker));

        let _result = expect_result();
        for expected_wake_count in 0..2 {
            wait_for_next_poll();
            assert_eq!(counter.0.load(Relaxed), expected_wake_count);
            assert!(defer_requests(&waker));
        }
        schedule_next_poll(Duration::ZERO);
        assert!(!defer_requests(&waker) && !defer_requests(&waker));

        wait_for_next_poll();
        assert!(defer_requests(&waker));
        set_poll_interval(Duration::ZERO);
        wait_for_next_poll();
        assert_eq!((counter.0.load(Relaxed), defer_requests(&waker)), (3, false));
    }
}
