//! Bounds a client's writes in flight to one node, once that node has refused one as overloaded.
//!
//! Without it, each refused write repeats by itself, so the node's work of refusing grows with the
//! backlog. With it, the backlog waits in the client, in order. See `journal/client-retries.md`.

use parking_lot::Mutex;
use tokio::sync::Notify;

const DECREASE_FACTOR: f64 = 0.7;
/// One long upload does not block every other write.
const MIN_LIMIT: f64 = 2.0;
/// The least growth of the limit for each answer, so that a large window reopens in seconds.
const MIN_INCREASE: f64 = 0.125;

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
}

pub(crate) struct WriteSlot<'a> {
    window: &'a WriteWindow,
    decrease_count: u64,
}

impl Default for WriteWindow {
    fn default() -> Self {
        let state = WindowState { limit: f64::INFINITY, in_flight_count: 0, decrease_count: 0 };
        Self { state: state.into(), queue: Default::default(), slot_released: Notify::new() }
    }
}

impl WriteWindow {
    pub async fn acquire_slot(&self) -> WriteSlot<'_> {
        let _queue_guard = self.queue.lock().await;
        loop {
            if let Some(slot) = self.try_acquire_slot() {
                return slot;
            }
            self.slot_released.notified().await;
        }
    }

    fn try_acquire_slot(&self) -> Option<WriteSlot<'_>> {
        let mut state = self.state.lock();
        (state.in_flight_count as f64 + 1.0 <= state.limit).then(|| {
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
