//! Makes a busy worker poll its sockets at intervals instead of waiting for them.
//!
//! On loopback, a server that answers a sleeping client pays for waking it, and the client for the
//! context switch. A client on another machine would cost the server neither. The interval only
//! adds to the measured latency. See `journal/load-generator.md`.

use std::{cell::Cell, time::Duration};

use crate::clock::get_monotonic_s;

const POLL_INTERVAL_S: f64 = 250e-6;
/// Below this rate, most intervals would find nothing.
const MIN_FETCHES_PER_S: f64 = 4000.0;

thread_local! {
    /// `None` while polling is off.
    static NEXT_POLL_S: Cell<Option<f64>> = const { Cell::new(None) };
}

pub fn configure_polling(fetches_per_s: f64) {
    NEXT_POLL_S.set((fetches_per_s >= MIN_FETCHES_PER_S).then_some(0.0));
}

/// The runtime calls it when no task is ready, before it waits for I/O.
pub fn wait_for_next_poll() {
    if let Some(next_poll_s) = NEXT_POLL_S.get() {
        let now_s = get_monotonic_s();
        if now_s < next_poll_s {
            std::thread::sleep(Duration::from_secs_f64(next_poll_s - now_s));
        }
        NEXT_POLL_S.set(Some(next_poll_s.max(now_s) + POLL_INTERVAL_S));
    }
}
