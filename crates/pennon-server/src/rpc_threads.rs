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
use pennon_core::{Result, error};
use tokio::{
    runtime::{Builder, Handle},
    sync::SetOnce,
};
use tokio_util::sync::{CancellationToken, DropGuard};

/// A thread that has spent this long on one pass over its ready connections refuses the remaining
/// fetches of the pass. It bounds the time that a request waits in a socket.
const MAX_PASS_DURATION: Duration = Duration::from_millis(50);
const PROBE_INTERVAL: Duration = Duration::from_millis(2);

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
    /// The barrier count that this thread last saw, and the result of the barrier after it.
    static NEXT_BARRIER: RefCell<Option<(u64, BarrierResult)>> = const { RefCell::new(None) };
}

/// The threads stop when it is dropped.
pub struct RpcThreads {
    pub runtimes: Vec<Handle>,
    _stop_guard: DropGuard,
}

impl RpcThreads {
    pub fn start(thread_count: usize) -> Result<Self> {
        let stop = CancellationToken::new();
        let stop_guard = stop.clone().drop_guard();
        let start_thread = |_| {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let (handle, stop) = (runtime.handle().clone(), stop.clone());
            std::thread::Builder::new().name("rpc".into()).spawn(move || {
                PROBE.set(Some(Probe { queued_at: Instant::now(), has_run: true }));
                runtime.block_on(stop.cancelled());
            })?;
            Ok(handle)
        };
        let runtimes = (0..thread_count).map(start_thread).collect::<std::io::Result<_>>();
        let runtimes =
            runtimes.map_err(|cause| error!(Internal, "cannot start an RPC thread: {cause}"))?;
        Ok(Self { runtimes, _stop_guard: stop_guard })
    }
}

/// Whether the calling thread has more work than it can do, and should refuse a new fetch.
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
        let threads = RpcThreads::start(1).unwrap();
        let long_pass = async {
            while !is_thread_overloaded() {}
            tokio::spawn(async { is_thread_overloaded() }).await.unwrap()
        };
        let is_overloaded_in_next_pass = threads.runtimes[0].spawn(long_pass).await.unwrap();
        assert!(!is_overloaded_in_next_pass);
    }
}
