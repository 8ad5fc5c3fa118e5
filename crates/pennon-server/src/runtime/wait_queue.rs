//! The reservations that wait for one pool of the memory budget, in the order of their arrival.
//!
//! Whoever releases memory grants it to all the waiters that it suffices for. If each waiter woke
//! the next, a queue would advance by one for each poll of their threads, however empty its pool.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicUsize, Ordering::SeqCst},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{sync::oneshot, time::Instant};

use super::MemoryClass;

/// That of the one reservation that waits to grow. It goes first, and blocks no other.
const GROWTH_SEQUENCE_NUMBER: u64 = 0;
/// That of the one waiter whose message is in the pool. It goes next, and blocks the later ones.
const MESSAGE_HOLDER_SEQUENCE_NUMBER: u64 = 1;

/// The rate of grants is a moving average over about this much time in which the queue had waiters.
const RATE_WINDOW: Duration = Duration::from_millis(500);
/// The rate is unknown with less of that time, or once there has been no grant for `MAX_RATE_AGE`.
const MIN_RATE_WINDOW: Duration = Duration::from_millis(100);
const MAX_RATE_AGE: Duration = Duration::from_secs(2);

/// At most one waiter may have each position other than `Last`.
#[derive(Clone, Copy)]
pub(super) enum QueuePosition {
    Growth,
    MessageHolder,
    Last,
}

struct Waiter {
    class: MemoryClass,
    /// What the reservation or its message already holds in this pool.
    held_bytes: usize,
    size_bytes: usize,
    queued_at: Instant,
    /// Dropping it wakes the waiter.
    _grant: oneshot::Sender<()>,
}

#[derive(Default)]
struct State {
    waiters: BTreeMap<u64, Waiter>,
    last_sequence_number: u64,
    /// The sum of the waiters' sizes.
    waiting_bytes: usize,
    grant_rate: Option<GrantRate>,
}

/// Two sums that decay together.
#[derive(Clone, Copy)]
struct GrantRate {
    granted_bytes: f64,
    busy_duration: Duration,
    granted_at: Instant,
}

impl State {
    fn take_waiter(&mut self, sequence_number: u64) -> Option<Waiter> {
        let waiter = self.waiters.remove(&sequence_number)?;
        self.waiting_bytes -= waiter.size_bytes;
        Some(waiter)
    }

    fn get_grant_rate(&self, now: Instant) -> Option<GrantRate> {
        self.grant_rate.filter(|rate| now - rate.granted_at < MAX_RATE_AGE)
    }

    fn record_grant(&mut self, &Waiter { size_bytes, queued_at, .. }: &Waiter, now: Instant) {
        let first_rate =
            GrantRate { granted_bytes: 0.0, busy_duration: Duration::ZERO, granted_at: queued_at };
        let rate = self.get_grant_rate(now).unwrap_or(first_rate);
        let busy_duration = now - rate.granted_at.max(queued_at);
        let decay = (-busy_duration.div_duration_f64(RATE_WINDOW)).exp();
        self.grant_rate = Some(GrantRate {
            granted_bytes: decay * rate.granted_bytes + size_bytes as f64,
            busy_duration: rate.busy_duration.mul_f64(decay) + busy_duration.min(RATE_WINDOW),
            granted_at: now,
        });
    }
}

#[derive(Default)]
pub(super) struct WaitQueue {
    state: Mutex<State>,
    waiter_count: AtomicUsize,
}

impl WaitQueue {
    pub fn count_waiters(&self) -> usize {
        self.waiter_count.load(SeqCst)
    }

    /// How long the first waiter has waited, or how long a new one would, if that is longer. The first
    /// alone shows an overload only after all that arrived meanwhile has been admitted.
    pub fn get_delay(&self) -> Duration {
        let (state, now) = (self.state.lock(), Instant::now());
        let Some(first_waiter) = state.waiters.values().next() else { return Duration::ZERO };
        let rate = state.get_grant_rate(now).filter(|rate| rate.busy_duration >= MIN_RATE_WINDOW);
        let expected_delay = rate.map_or(Duration::ZERO, |rate| {
            rate.busy_duration.mul_f64(state.waiting_bytes as f64 / rate.granted_bytes.max(1.0))
        });
        expected_delay.max(now - first_waiter.queued_at)
    }

    /// Returns the waiter's sequence number, and a channel that closes once it has its memory.
    /// Call [`Self::grant_waiters`] afterwards.
    pub fn add_waiter(
        &self,
        position: QueuePosition,
        class: MemoryClass,
        held_bytes: usize,
        size_bytes: usize,
    ) -> (u64, oneshot::Receiver<()>) {
        let (mut state, (_grant, granted)) = (self.state.lock(), oneshot::channel());
        state.last_sequence_number += 1;
        let number = match position {
            QueuePosition::Growth => GROWTH_SEQUENCE_NUMBER,
            QueuePosition::MessageHolder => MESSAGE_HOLDER_SEQUENCE_NUMBER,
            QueuePosition::Last => MESSAGE_HOLDER_SEQUENCE_NUMBER + state.last_sequence_number,
        };
        let waiter = Waiter { class, held_bytes, size_bytes, queued_at: Instant::now(), _grant };
        state.waiters.insert(number, waiter);
        state.waiting_bytes += size_bytes;
        self.waiter_count.store(state.waiters.len(), SeqCst);
        (number, granted)
    }

    /// Returns false if the waiter has been granted its memory.
    pub fn remove_waiter(&self, sequence_number: u64) -> bool {
        let mut state = self.state.lock();
        let is_removed = state.take_waiter(sequence_number).is_some();
        self.waiter_count.store(state.waiters.len(), SeqCst);
        is_removed
    }

    /// Wakes the waiters, up to the first for which `try_acquire` fails.
    pub fn grant_waiters(&self, try_acquire: impl Fn(MemoryClass, usize, usize) -> bool) {
        if self.count_waiters() == 0 {
            return;
        }
        let (mut state, mut min_number) = (self.state.lock(), GROWTH_SEQUENCE_NUMBER);
        let mut granted_waiters = Vec::new();
        while let Some((&number, waiter)) = state.waiters.range(min_number..).next() {
            if try_acquire(waiter.class, waiter.held_bytes, waiter.size_bytes) {
                granted_waiters.extend(state.take_waiter(number));
            } else if number != GROWTH_SEQUENCE_NUMBER {
                break;
            }
            min_number = number + 1;
        }
        granted_waiters.iter().for_each(|waiter| state.record_grant(waiter, Instant::now()));
        self.waiter_count.store(state.waiters.len(), SeqCst);
        // A wake-up can be a system call.
        drop(state);
        drop(granted_waiters);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn delay_counts_new_waiters_at_the_recent_rate_of_grants() {
        let queue = WaitQueue::default();
        let add_waiters = |count| {
            (0..count).for_each(|_| {
                drop(queue.add_waiter(QueuePosition::Last, MemoryClass::Load, 0, 1000))
            });
        };
        add_waiters(50);
        assert_eq!(queue.get_delay(), Duration::ZERO);
        for _ in 0..50 {
            advance(Duration::from_millis(10)).await;
            let is_free = Cell::new(true);
            queue.grant_waiters(|_, _, _| is_free.take());
        }
        add_waiters(100);
        assert!((990..=1010).contains(&queue.get_delay().as_millis()));
        advance(MAX_RATE_AGE).await;
        assert_eq!(queue.get_delay(), MAX_RATE_AGE);
    }
}
