//! Bounds a client's writes in flight to one node, once that node has refused one as overloaded.
//!
//! Without it, each refused write repeats by itself, so the node's work of refusing grows with the
//! backlog. With it, the backlog waits in the client, in order. See `journal/client-retries.md`.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

const DECREASE_FACTOR: f64 = 0.7;
/// One long upload does not block every other write.
const MIN_LIMIT: f64 = 2.0;
/// The least growth of the limit for each answer, so that a large window reopens in seconds.
const MIN_INCREASE: f64 = 0.125;
/// How long after a conflict a new write may be its retry. A node keeps the loser's position as long.
const CONFLICT_RETRY_TIMEOUT: Duration = Duration::from_millis(100);
/// Such writes may exceed the limit by this factor.
const CONFLICT_RETRY_FACTOR: f64 = 2.0;

pub(crate) struct WriteWindow {
    state: Mutex<WindowState>,
    /// Tokio's mutex is fair. Its holder is the first waiting write.
    queue: tokio::sync::Mutex<()>,
    slot_released: Notify,
}

struct WindowState {
    limit: f64,
    in_flight_count: usize,
    /// The writes that were in flight together lower the limit only once.
    decrease_count: u64,
    last_conflict_at: Option<Instant>,
}

pub(crate) struct WriteSlot<'a> {
    window: &'a WriteWindow,
    decrease_count: u64,
}

impl Default for WriteWindow {
    fn default() -> Self {
        let state = WindowState {
            limit: f64::INFINITY,
            in_flight_count: 0,
            decrease_count: 0,
            last_conflict_at: None,
        };
        Self { state: state.into(), queue: Default::default(), slot_released: Notify::new() }
    }
}

impl WriteWindow {
    pub async fn acquire_slot(&self) -> WriteSlot<'_> {
        let _queue_guard = self.queue.lock().await;
        loop {
            if let Some(slot) = self.try_acquire_slot(1.0) {
                return slot;
            }
            self.slot_released.notified().await;
        }
    }

    /// A slot ahead of the queue, if the write may be the retry of a conflict. After a wait in the
    /// queue its base version would be stale again, and it would lose until the backlog is gone.
    pub fn try_acquire_retry_slot(&self) -> Option<WriteSlot<'_>> {
        let last_conflict_at = self.state.lock().last_conflict_at?;
        let may_be_retry = last_conflict_at.elapsed() < CONFLICT_RETRY_TIMEOUT;
        may_be_retry.then(|| self.try_acquire_slot(CONFLICT_RETRY_FACTOR))?
    }

    fn try_acquire_slot(&self, limit_factor: f64) -> Option<WriteSlot<'_>> {
        let mut state = self.state.lock();
        (state.in_flight_count as f64 + 1.0 <= limit_factor * state.limit).then(|| {
            state.in_flight_count += 1;
            WriteSlot { window: self, decrease_count: state.decrease_count }
        })
    }
}

impl WriteSlot<'_> {
    pub fn record_answer(&self) {
        let limit = &mut self.window.state.lock().limit;
        *limit += limit.recip().max(MIN_INCREASE);
    }

    pub fn record_conflict(&self) {
        self.window.state.lock().last_conflict_at = Some(Instant::now());
    }

    pub fn record_overload(&self) {
        let mut state = self.window.state.lock();
        if state.decrease_count == self.decrease_count {
            state.decrease_count += 1;
            let used_limit = state.limit.min(state.in_flight_count as f64);
            state.limit = (used_limit * DECREASE_FACTOR).max(MIN_LIMIT);
        }
    }
}

impl Drop for WriteSlot<'_> {
    fn drop(&mut self) {
        self.window.state.lock().in_flight_count -= 1;
        self.window.slot_released.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn acquire_slots(window: &WriteWindow, max_count: usize) -> Vec<WriteSlot<'_>> {
        (0..max_count).map_while(|_| window.acquire_slot().now_or_never()).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_write_soon_after_a_conflict_passes_a_full_window() {
        let window = WriteWindow::default();
        acquire_slots(&window, 1)[0].record_overload();
        let slots = acquire_slots(&window, 1000);
        assert!(window.try_acquire_retry_slot().is_none());
        slots[0].record_conflict();
        let retry_slots = Vec::from_iter(std::iter::from_fn(|| window.try_acquire_retry_slot()));
        assert_eq!(retry_slots.len(), slots.len());
        drop(retry_slots);
        tokio::time::advance(CONFLICT_RETRY_TIMEOUT).await;
        assert!(window.try_acquire_retry_slot().is_none());
    }

    #[test]
    fn window_shrinks_once_for_concurrent_refusals_and_reopens_with_answers() {
        let window = WriteWindow::default();
        acquire_slots(&window, 1000).iter().for_each(WriteSlot::record_overload);
        let slots = acquire_slots(&window, 1000);
        assert_eq!(slots.len(), 700);
        slots.into_iter().for_each(|slot| slot.record_answer());
        assert_eq!(acquire_slots(&window, 1000).len(), 787);
    }
}
