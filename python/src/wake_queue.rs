//! Wakes the threads whose calls have finished, one at a time.
//!
//! pyarrow releases the GIL twice while it builds a table, and each release wakes a thread that waits
//! for the GIL, mostly in vain. So a thread sleeps until the one before it has built its result. The
//! calls that start while threads are queued are sent together when none is left.

use std::{collections::VecDeque, thread::Thread, time::Duration};

use futures::future::BoxFuture;
use tokio::{sync::oneshot, time::sleep};

use crate::{
    call::Outcome,
    executor::Executor,
    lock::{Mutex, MutexGuard},
};

/// If no turn ends for this long, as when another thread keeps the GIL, all queued threads are woken.
const STALL_TIMEOUT: Duration = Duration::from_millis(1);

pub struct Waiter {
    pub thread: Thread,
    pub sender: oneshot::Sender<(Outcome, Option<Turn>)>,
}

impl Waiter {
    fn wake_thread(self, outcome: Outcome, turn: Option<Turn>) {
        // If a signal has interrupted the call, this ends the turn.
        let _ = self.sender.send((outcome, turn));
        self.thread.unpark();
    }
}

#[derive(Default)]
struct QueueState {
    waiters: VecDeque<(Waiter, Outcome)>,
    /// Empty unless there are `waiters`.
    unsent_calls: Vec<BoxFuture<'static, ()>>,
    has_turn: bool,
    ended_turn_count: u64,
    has_stall_timer: bool,
}

#[derive(Default)]
pub struct WakeQueue(Mutex<QueueState>);

/// Dropping it wakes the next thread.
pub struct Turn(&'static Executor);

impl Drop for Turn {
    fn drop(&mut self) {
        let executor = self.0;
        let mut state = executor.wake_queue.0.lock();
        let next_waiter = state.waiters.pop_front();
        state.has_turn = next_waiter.is_some();
        state.ended_turn_count += 1;
        executor.send_deferred_calls(state);
        if let Some((waiter, outcome)) = next_waiter {
            waiter.wake_thread(outcome, Some(Self(executor)));
        }
    }
}

impl Executor {
    pub fn spawn_in_batch(&self, call: BoxFuture<'static, ()>) {
        let mut state = self.wake_queue.0.lock();
        state.unsent_calls.push(call);
        self.send_deferred_calls(state);
    }

    fn send_deferred_calls(&self, mut state: MutexGuard<'_, QueueState>) {
        if state.waiters.is_empty() {
            let calls = std::mem::take(&mut state.unsent_calls);
            drop(state);
            calls.into_iter().for_each(|call| drop(self.runtime.spawn(call)));
        }
    }

    pub fn queue_waiter(&'static self, waiter: Waiter, outcome: Outcome) {
        let mut state = self.wake_queue.0.lock();
        if !std::mem::replace(&mut state.has_turn, true) {
            drop(state);
            return waiter.wake_thread(outcome, Some(Turn(self)));
        }
        state.waiters.push_back((waiter, outcome));
        if !std::mem::replace(&mut state.has_stall_timer, true) {
            let (turn_count, background_call) = (state.ended_turn_count, self.require_driver());
            drop(state);
            self.runtime.spawn(async move {
                self.wake_stalled_waiters(turn_count).await;
                drop(background_call);
            });
        }
    }

    async fn wake_stalled_waiters(&self, mut turn_count: u64) {
        let waiters = loop {
            sleep(STALL_TIMEOUT).await;
            let mut state = self.wake_queue.0.lock();
            let is_stalled =
                std::mem::replace(&mut turn_count, state.ended_turn_count) == turn_count;
            if is_stalled || state.waiters.is_empty() {
                state.has_stall_timer = false;
                let waiters = std::mem::take(&mut state.waiters);
                self.send_deferred_calls(state);
                break waiters;
            }
        };
        waiters.into_iter().for_each(|(waiter, outcome)| waiter.wake_thread(outcome, None));
    }
}
