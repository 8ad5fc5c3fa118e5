//! Makes a busy single-threaded runtime poll its sockets at intervals instead of waiting for them.
//!
//! Waking a thread for each message costs the sender and the receiver more than a cache hit does.
//! See `journal/fetch-threads.md`.

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

thread_local! {
    /// The interval and the time of the next poll. `None` while polling is off.
    static SCHEDULE: Cell<Option<(Duration, Instant)>> = const { Cell::new(None) };
}

/// Applies to the calling thread. A zero `interval` turns polling off.
pub fn set_poll_interval(interval: Duration) {
    let next_poll_at = SCHEDULE.get().map_or_else(Instant::now, |(_, next_poll_at)| next_poll_at);
    SCHEDULE.set((!interval.is_zero()).then_some((interval, next_poll_at)));
}

/// `None` while the calling thread does not poll.
pub fn get_poll_interval() -> Option<Duration> {
    SCHEDULE.get().map(|(interval, _)| interval)
}

/// Moves the next poll, so that the polls keep the phase of the thread's own periodic work.
pub fn schedule_next_poll(delay: Duration) {
    SCHEDULE.set(SCHEDULE.get().map(|(interval, _)| (interval, Instant::now() + delay)));
}

/// The callback for [`tokio::runtime::Builder::on_thread_park`], which runs when no task is ready.
pub fn wait_for_next_poll() {
    if let Some((interval, next_poll_at)) = SCHEDULE.get() {
        let now = Instant::now();
        std::thread::sleep(next_poll_at.saturating_duration_since(now));
        SCHEDULE.set(Some((interval, next_poll_at.max(now) + interval)));
    }
}
