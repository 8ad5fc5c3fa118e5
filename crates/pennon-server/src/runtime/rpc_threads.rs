//! The threads that serve the connections of the binary transport.
//!
//! Each thread has its own event loop and its own connections, so a cache hit involves no other
//! thread. Fills, warming copies and loads for other nodes can block for long, so they have threads
//! of their own. See journal/fetch-threads.md.

use std::{
    cell::{Cell, RefCell},
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};

use pennon_catalog_client::{BarrierLane, CatalogClient};
use pennon_core::Result;
use pennon_transport::set_poll_interval;
use tokio::{runtime::Handle, sync::SetOnce};
use tokio_util::task::AbortOnDropHandle;

pub use super::shedding::is_thread_overloaded;
use super::{EventLoop, shedding::enable_shedding, thread_pool::ThreadPool};

/// A thread polls its sockets if it has at least this many connections and fetches a second. A few
/// connections may each wait for one reply before they send again, and polling would limit their
/// rate.
const MIN_POLLED_CONNECTION_COUNT: u64 = 256;
const MIN_POLLED_FETCHES_PER_S: f64 = 3000.0;

type BarrierResult = Arc<SetOnce<Result<()>>>;

thread_local! {
    static FETCHES_COUNTED_SINCE: Cell<Instant> = Cell::new(Instant::now());
    static FETCH_COUNT: Cell<u32> = const { Cell::new(0) };
    /// `None` on other threads. The only active RPC thread runs its barriers itself. Several share
    /// those of the catalog client's thread, so that none waits for another's pass.
    static BARRIER_LANE: Cell<Option<BarrierLane>> = const { Cell::new(None) };
    /// The barrier count that this thread last saw, and the result of the barrier after it.
    static NEXT_BARRIER: RefCell<Option<(u64, BarrierResult)>> = const { RefCell::new(None) };
}

pub struct RpcThreads {
    /// For clients, and for the fetches that other nodes forward.
    pub fetch_pool: ThreadPool,
    pub peer_pool: ThreadPool,
    _local_barriers: AbortOnDropHandle<()>,
}

impl RpcThreads {
    pub fn start(max_thread_count: usize, catalog: &CatalogClient) -> Result<Self> {
        let fetch_pool = ThreadPool::start("rpc", max_thread_count, || {
            enable_shedding();
            BARRIER_LANE.set(Some(BarrierLane::Shared));
        })?;
        let _local_barriers = {
            let _context = fetch_pool.select_runtime(0).map(Handle::enter);
            catalog.start_local_barriers()
        };
        let peer_pool = ThreadPool::start("peer", max_thread_count, || {})?;
        Ok(Self { fetch_pool, peer_pool, _local_barriers })
    }

    pub async fn follow_load(
        &self,
        poll_interval: Duration,
        get_connection_count: impl Fn() -> u64,
    ) -> Infallible {
        let adapt_threads = |threads: &[&EventLoop]| {
            let connection_count = get_connection_count() / threads.len() as u64;
            let lane = if threads.len() == 1 { BarrierLane::Local } else { BarrierLane::Shared };
            for thread in threads {
                thread.handle.spawn(async move {
                    adapt_polling(poll_interval, connection_count);
                    select_barrier_lane(lane);
                });
            }
        };
        tokio::select! {
            never = self.fetch_pool.follow_load(adapt_threads) => never,
            never = self.peer_pool.follow_load(|_| {}) => never,
        }
    }
}

/// Turns polling on while the calling RPC thread is busy.
fn adapt_polling(poll_interval: Duration, connection_count: u64) {
    let elapsed = FETCHES_COUNTED_SINCE.replace(Instant::now()).elapsed();
    let fetches_per_s = f64::from(FETCH_COUNT.take()) / elapsed.as_secs_f64();
    let is_busy = fetches_per_s >= MIN_POLLED_FETCHES_PER_S
        && connection_count >= MIN_POLLED_CONNECTION_COUNT;
    set_poll_interval(if is_busy { poll_interval } else { Duration::ZERO });
}

fn select_barrier_lane(lane: BarrierLane) {
    // The count of one lane says nothing about the rounds of the other.
    if BARRIER_LANE.replace(Some(lane)) != Some(lane) {
        NEXT_BARRIER.take();
    }
}

#[inline]
pub fn count_fetch() {
    FETCH_COUNT.set(FETCH_COUNT.get().wrapping_add(1));
}

/// As [`CatalogClient::pass_read_barrier`]. The requests of one RPC thread wait as one caller, so a
/// barrier costs one wake-up from another thread for each thread, and not for each request.
pub async fn pass_read_barrier(catalog: &CatalogClient) -> Result<()> {
    let Some(lane) = BARRIER_LANE.get() else { return catalog.pass_read_barrier().await };
    let rounds = catalog.get_barrier_rounds(lane);
    let barrier_count = rounds.get_round_count();
    let result = NEXT_BARRIER.with_borrow_mut(|next_barrier| {
        // A barrier that failed without starting has a result and leaves the count unchanged.
        next_barrier.take_if(|(count, result)| *count != barrier_count || result.initialized());
        // For the second request only: this slot, the joining task and the first hold references.
        if next_barrier.as_ref().is_some_and(|(_, result)| Arc::strong_count(result) == 3) {
            rounds.report_concurrent_callers();
        }
        let join_barrier = || {
            let (catalog, result) = (catalog.clone(), BarrierResult::default());
            let shared_result = result.clone();
            tokio::spawn(async move {
                shared_result.set(catalog.get_barrier_rounds(lane).join_next_round().await).ok()
            });
            (barrier_count, result)
        };
        next_barrier.get_or_insert_with(join_barrier).1.clone()
    });
    result.wait().await.clone()
}
