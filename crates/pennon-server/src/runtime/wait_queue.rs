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

    /// How long the first waiter has waited.
    pub fn get_delay(&self) -> Duration {
        let state = self.state.lock();
        state.waiters.values().next().map_or(Duration::ZERO, |waiter| waiter.queued_at.elapsed())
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
        self.waiter_count.store(state.waiters.len(), SeqCst);
        (number, granted)
    }

    /// Returns false if the waiter has been granted its memory.
    pub fn remove_waiter(&self, sequence_number: u64) -> bool {
        let mut state = self.state.lock();
        let is_removed = state.waiters.remove(&sequence_number).is_some();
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
                granted_waiters.extend(state.waiters.remove(&number));
            } else if number != GROWTH_SEQUENCE_NUMBER {
                break;
            }
            min_number = number + 1;
        }
        self.waiter_count.store(state.waiters.len(), SeqCst);
        // A wake-up can be a system call.
        drop(state);
        drop(granted_waiters);
    }
}
