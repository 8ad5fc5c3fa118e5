//! The requests that wait for the sequencer, and when their log entry is due.
//!
//! An entry costs the voters about as much CPU time as a hundred commits do. So the next entry
//! waits for more requests, for as long as that adds little to the latency of those that it has.
//! The wait counts from the previous entry, so a lone writer never waits. See
//! journal/catalog-threads.md.

use std::{collections::VecDeque, time::Duration};

use parking_lot::Mutex;
use pennon_core::{Result, ensure, error};
use tokio::{
    sync::Notify,
    time::{Instant, timeout_at},
};

const MAX_QUEUED_REQUEST_COUNT: usize = 65_536;
const MAX_ENTRY_REQUEST_COUNT: usize = 1024;
/// An entry with this many requests waits for no more. At 4,000 commits a second that takes 8 ms.
const TARGET_ENTRY_REQUEST_COUNT: usize = 32;
/// Tokio rounds each wait up to its next millisecond.
pub(crate) const MAX_ENTRY_INTERVAL: Duration = Duration::from_millis(20);
/// The least interval after an entry, for each of its requests and in total.
const MIN_INTERVAL_PER_REQUEST: Duration = Duration::from_micros(1400);
const BUSY_ENTRY_INTERVAL: Duration = Duration::from_millis(2);
/// After an entry with this many requests that allow an interval, it applies to any request. One
/// delete among many uploads thus does not make an entry of its own.
const DOMINANT_REQUEST_COUNT: u32 = 16;

struct State<T> {
    /// Each with the interval that it allows.
    requests: VecDeque<(T, Duration)>,
    /// The time from the previous entry to the next. `None` while no request waits.
    interval: Option<Duration>,
    previous_entry_time: Instant,
    /// The lower limits of `interval` for a full entry and for any other.
    full_entry_interval: Duration,
    min_interval: Duration,
}

pub(crate) struct RequestQueue<T> {
    /// `None` once the queue is closed.
    state: Mutex<Option<State<T>>>,
    /// Other requests do not wake the sequencer's thread.
    has_shorter_interval: Notify,
}

impl<T> RequestQueue<T> {
    pub fn new() -> Self {
        let (requests, interval, full_entry_interval, min_interval) = Default::default();
        let previous_entry_time = Instant::now();
        let state =
            State { requests, interval, previous_entry_time, full_entry_interval, min_interval };
        Self { state: Mutex::new(Some(state)), has_shorter_interval: Notify::new() }
    }

    /// `allowed_interval` is how long after the previous entry that of `request` may be.
    pub fn push_request(&self, request: T, allowed_interval: Duration) -> Result<()> {
        let mut guard = self.state.lock();
        let state =
            guard.as_mut().ok_or_else(|| error!(Unavailable, "the node no longer leads"))?;
        ensure!(
            state.requests.len() < MAX_QUEUED_REQUEST_COUNT,
            Overloaded,
            "the leader has {MAX_QUEUED_REQUEST_COUNT} queued requests"
        );
        let allowed_interval = allowed_interval.min(MAX_ENTRY_INTERVAL);
        state.requests.push_back((request, allowed_interval));
        let interval = match state.requests.len() {
            ..TARGET_ENTRY_REQUEST_COUNT => allowed_interval.max(state.min_interval),
            _ => state.full_entry_interval,
        };
        if state.interval.is_none_or(|previous_interval| interval < previous_interval) {
            state.interval = Some(interval);
            drop(guard);
            self.has_shorter_interval.notify_one();
        }
        Ok(())
    }

    /// Returns the requests of the next entry once it is due. Without a request it is due after
    /// `idle_interval`. Cancelling it loses no request.
    pub async fn wait_for_requests(&self, idle_interval: Duration) -> Vec<T> {
        loop {
            let due_at = {
                let Some(state) = &mut *self.state.lock() else { return Vec::new() };
                let due_at = state.previous_entry_time + state.interval.unwrap_or(idle_interval);
                if Instant::now() >= due_at {
                    return state.take_requests();
                }
                due_at
            };
            let _ = timeout_at(due_at, self.has_shorter_interval.notified()).await;
        }
    }

    /// Drops the queued requests, and refuses later ones.
    pub fn close(&self) {
        let _state = self.state.lock().take();
    }
}

impl<T> State<T> {
    fn take_requests(&mut self) -> Vec<T> {
        let count = self.requests.len().min(MAX_ENTRY_REQUEST_COUNT);
        let (requests, intervals): (Vec<_>, Vec<_>) = self.requests.drain(..count).unzip();
        let shared_interval =
            intervals.iter().sum::<Duration>() / DOMINANT_REQUEST_COUNT.max(count as u32);
        self.previous_entry_time = Instant::now();
        self.full_entry_interval = BUSY_ENTRY_INTERVAL.min(MIN_INTERVAL_PER_REQUEST * count as u32);
        self.min_interval = shared_interval.max(self.full_entry_interval);
        self.interval = (!self.requests.is_empty()).then_some(Duration::ZERO);
        requests
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const IDLE_INTERVAL: Duration = Duration::from_millis(250);

    #[tokio::test(start_paused = true)]
    async fn entry_is_due_at_the_shortest_allowed_interval_or_once_it_is_full() {
        let queue = RequestQueue::new();
        for (allowed_intervals_ms, expected_count, expected_interval_ms) in [
            (vec![], 0, 250),
            (vec![1000], 1, 20),
            (vec![15, 7, 15], 3, 7),
            (vec![0], 1, 3),
            (vec![12; 16], 16, 12),
            (vec![0], 1, 12),
            (vec![15; 1030], 1024, 2),
            (vec![], 6, 0),
        ] {
            let started_at = Instant::now();
            for interval_ms in allowed_intervals_ms {
                queue.push_request((), Duration::from_millis(interval_ms)).unwrap();
            }
            let count = queue.wait_for_requests(IDLE_INTERVAL).await.len();
            let interval_ms = started_at.elapsed().as_millis();
            assert_eq!((count, interval_ms), (expected_count, expected_interval_ms));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn request_with_a_shorter_interval_ends_the_wait() {
        let (queue, started_at) = (RequestQueue::new(), Instant::now());
        queue.push_request(1, MAX_ENTRY_INTERVAL).unwrap();
        let push_later = async {
            tokio::time::sleep(Duration::from_millis(5)).await;
            queue.push_request(2, Duration::ZERO).unwrap();
        };
        assert_eq!(tokio::join!(queue.wait_for_requests(IDLE_INTERVAL), push_later).0, [1, 2]);
        assert_eq!(started_at.elapsed().as_millis(), 5);
        queue.close();
        assert!(queue.push_request(3, Duration::ZERO).is_err());
    }
}
