//! The threads that serve the connections of the binary transport.
//!
//! Each thread has its own event loop and its own connections, so a cache hit involves no other
//! thread. See journal/fetch-threads.md.

use std::{
    cell::{Cell, RefCell},
    sync::Arc,
    time::{Duration, Instant},
};

use pennon_catalog_client::CatalogClient;
use pennon_core::Result;
use pennon_transport::set_poll_interval;
use tokio::sync::SetOnce;

use super::EventLoop;

/// A thread that has spent this long on one pass over its ready connections refuses the remaining
/// fetches of the pass. It bounds the time that a request waits in a socket.
const MAX_PASS_DURATION: Duration = Duration::from_millis(50);
const PROBE_INTERVAL: Duration = Duration::from_millis(2);

/// A thread polls its sockets if it has at least this many connections and fetches a second. A few
/// connections may each wait for one reply before they send again, and polling would limit their
/// rate.
const MIN_POLLED_CONNECTION_COUNT: u64 = 256;
const MIN_POLLED_FETCHES_PER_S: f64 = 3000.0;
const RATE_INTERVAL: Duration = Duration::from_millis(100);

/// A probe is a task at the end of the thread's run queue. Its age is the duration of the pass.
#[derive(Clone, Copy)]
struct Probe {
    queued_at: Instant,
    has_run: bool,
}

type BarrierResult = Arc<SetOnce<Result<()>>>;

thread_local! {
    /// `None` on other threads.
    static PROBE: Cell<Option<Probe>> = const { Cell::new(None) };
    static FETCH_COUNT: Cell<u32> = const { Cell::new(0) };
    /// The barrier count that this thread last saw, and the result of the barrier after it.
    static NEXT_BARRIER: RefCell<Option<(u64, BarrierResult)>> = const { RefCell::new(None) };
}

pub fn start_rpc_thread() -> Result<EventLoop> {
    EventLoop::start("rpc", || PROBE.set(Some(Probe { queued_at: Instant::now(), has_run: true })))
}

/// Turns polling on while the calling RPC thread is busy.
pub async fn adapt_polling(poll_interval: Duration, get_connection_count: impl Fn() -> u64) {
    loop {
        tokio::time::sleep(RATE_INTERVAL).await;
        let fetches_per_s = f64::from(FETCH_COUNT.take()) / RATE_INTERVAL.as_secs_f64();
        let is_busy = fetches_per_s >= MIN_POLLED_FETCHES_PER_S
            && get_connection_count() >= MIN_POLLED_CONNECTION_COUNT;
        set_poll_interval(if is_busy { poll_interval } else { Duration::ZERO });
    }
}

#[inline]
pub fn count_fetch() {
    FETCH_COUNT.set(FETCH_COUNT.get().wrapping_add(1));
}

/// Whether the calling thread has more work than it can do, and should refuse a fetch.
#[inline]
pub fn is_thread_overloaded() -> bool {
    let Some(probe) = PROBE.get() else { return false };
    let now = Instant::now();
    if !probe.has_run {
        return now - probe.queued_at > MAX_PASS_DURATION;
    }
    if now - probe.queued_at > PROBE_INTERVAL {
        PROBE.set(Some(Probe { queued_at: now, has_run: false }));
        tokio::spawn(async move { PROBE.set(Some(Probe { queued_at: now, has_run: true })) });
    }
    false
}

/// As [`CatalogClient::pass_read_barrier`]. The requests of one RPC thread wait as one caller, so a
/// barrier costs one wake-up from another thread for each thread, and not for each request.
pub async fn pass_read_barrier(catalog: &CatalogClient) -> Result<()> {
    if PROBE.get().is_none() {
        return catalog.pass_read_barrier().await;
    }
    let barrier_count = catalog.get_barrier_count();
    let result = NEXT_BARRIER.with_borrow_mut(|next_barrier| {
        // A barrier that failed without starting has a result and leaves the count unchanged.
        next_barrier.take_if(|(count, result)| *count != barrier_count || result.initialized());
        // For the second request only: this slot, the joining task and the first hold references.
        if next_barrier.as_ref().is_some_and(|(_, result)| Arc::strong_count(result) == 3) {
            catalog.report_concurrent_readers();
        }
        let join_barrier = || {
            let (catalog, result) = (catalog.clone(), BarrierResult::default());
            let shared_result = result.clone();
            tokio::spawn(async move { shared_result.set(catalog.pass_read_barrier().await).ok() });
            (barrier_count, result)
        };
        next_barrier.get_or_insert_with(join_barrier).1.clone()
    });
    result.wait().await.clone()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn thread_is_overloaded_until_its_pass_ends() {
        let thread = start_rpc_thread().unwrap();
        let long_pass = async {
            while !is_thread_overloaded() {}
            tokio::spawn(async { is_thread_overloaded() }).await.unwrap()
        };
        let is_overloaded_in_next_pass = thread.handle.spawn(long_pass).await.unwrap();
        assert!(!is_overloaded_in_next_pass);
    }
}
