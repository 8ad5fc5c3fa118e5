//! The threads that serve the connections of the binary transport.
//!
//! Each thread has its own event loop and its own connections, so a cache hit involves no other
//! thread. Fills, warming copies and loads for other nodes can block for long, so they have threads
//! of their own. See journal/fetch-threads.md.

use std::{
    cell::{Cell, OnceCell, RefCell},
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};

use pennon_catalog_client::{BarrierOutcome, CatalogClient};
use pennon_core::{Result, TableId};
use pennon_proto::catalog::RoundLane;
use pennon_transport::{
    Executor, ExpectedResult, expect_result, get_poll_interval, set_poll_interval,
};
use tokio::sync::SetOnce;

pub use super::shedding::is_thread_overloaded;
use super::{
    EventLoop, background::yield_to_fetches, shedding::enable_shedding, thread_pool::ThreadPool,
};

/// A thread polls its sockets if it has at least this many connections and fetches a second. A few
/// connections may each wait for one reply before they send again, and polling would limit their
/// rate.
const MIN_POLLED_CONNECTION_COUNT: u64 = 256;
const MIN_POLLED_FETCHES_PER_S: f64 = 3000.0;

/// A thread is *disk-bound* if at least this share of its fetches read the disk.
const MIN_DISK_HIT_SHARE: f64 = 0.25;
/// A disk-bound thread that polls *batches* its reads: its interval is the time in which the node
/// receives this many fetches, up to `MAX_BATCH_INTERVAL_FACTOR` times the configured one. Larger
/// batches overflow the device's queue. See journal/disk-reads.md.
const DISK_BATCH_FETCH_COUNT: f64 = 6.0;
/// A shorter interval saves less than the follow-up polls cost.
const MIN_BATCH_INTERVAL_FACTOR: f64 = 1.5;
const MAX_BATCH_INTERVAL_FACTOR: u32 = 3;
/// A fetch that starts with a key lookup waits for two polls, so a thread with more does not batch.
const MAX_KEY_LOOKUP_SHARE: f64 = 0.01;

/// An RPC thread starts a round itself if the catalog client's thread is this late with it.
const MAX_ROUND_DELAY: Duration = Duration::from_millis(1);

/// A polling thread's reads count this many times towards the spacing of barriers. It sees a round's
/// result only at its next poll, so frequent rounds would save it little time.
const POLLED_READ_WEIGHT: u32 = 4;

type BarrierResult = Arc<SetOnce<Result<BarrierOutcome>>>;

/// The round that a thread's requests wait for, until it starts.
struct NextBarrier {
    /// The rounds that had started when the thread joined it.
    round_count: u64,
    /// `None` if the thread's own lane starts it.
    late_at: Option<Instant>,
    result: BarrierResult,
}

thread_local! {
    static FETCHES_COUNTED_SINCE: Cell<Instant> = Cell::new(Instant::now());
    static FETCH_COUNT: Cell<u32> = const { Cell::new(0) };
    static DISK_HIT_COUNT: Cell<u32> = const { Cell::new(0) };
    static KEY_LOOKUP_COUNT: Cell<u32> = const { Cell::new(0) };
    static IS_BATCHING: Cell<bool> = const { Cell::new(false) };
    static READS_EARLY: Cell<bool> = const { Cell::new(false) };
    /// The requests that have shared `NEXT_BARRIER` since this thread last joined a round.
    static SHARING_REQUEST_COUNT: Cell<u32> = const { Cell::new(0) };
    static IS_RPC_THREAD: Cell<bool> = const { Cell::new(false) };
    /// The only active RPC thread sends its barriers itself. Several leave that to the catalog
    /// client's thread, which sees the replies at once and not after a pass.
    static IS_ONLY_THREAD: Cell<bool> = const { Cell::new(true) };
    /// Starts with the first barrier that the thread sends.
    static BARRIER_LANE: OnceCell<Arc<RoundLane>> = const { OnceCell::new() };
    static NEXT_BARRIER: RefCell<Option<NextBarrier>> = const { RefCell::new(None) };
}

pub struct RpcThreads {
    /// For clients, and for the fetches that other nodes forward.
    pub fetch_pool: ThreadPool,
    /// For the connections of clients whose replies are large. They yield the CPU to the others.
    pub bulk_pool: ThreadPool,
    pub peer_pool: ThreadPool,
}

impl RpcThreads {
    pub fn start(max_thread_count: usize) -> Result<Self> {
        let fetch_pool = ThreadPool::start("rpc", max_thread_count, || {
            enable_shedding();
            IS_RPC_THREAD.set(true);
        })?;
        let peer_pool = ThreadPool::start("peer", max_thread_count, || {})?;
        let bulk_pool = ThreadPool::start("bulk", max_thread_count, || {
            enable_shedding();
            yield_to_fetches();
        })?;
        Ok(Self { fetch_pool, bulk_pool, peer_pool })
    }

    pub async fn follow_load(
        &self,
        poll_interval: Duration,
        get_connection_count: impl Fn() -> u64,
    ) -> Infallible {
        let adapt_threads = |threads: &[&EventLoop]| {
            let thread_count = threads.len();
            let connection_count = get_connection_count() / thread_count as u64;
            for thread in threads {
                thread.handle.spawn(async move {
                    let elapsed = FETCHES_COUNTED_SINCE.replace(Instant::now()).elapsed();
                    adapt_polling(poll_interval, thread_count, connection_count, elapsed);
                    IS_ONLY_THREAD.set(thread_count == 1);
                    super::shedding::set_thread_count(thread_count);
                });
            }
        };
        tokio::select! {
            never = self.fetch_pool.follow_load(adapt_threads) => never,
            never = self.bulk_pool.follow_load(|_| {}) => never,
            never = self.peer_pool.follow_load(|_| {}) => never,
        }
    }
}

/// Turns polling on while the calling RPC thread is busy.
fn adapt_polling(
    poll_interval: Duration,
    thread_count: usize,
    connection_count: u64,
    elapsed: Duration,
) {
    let [fetches_per_s, disk_hits_per_s, key_lookups_per_s] =
        [&FETCH_COUNT, &DISK_HIT_COUNT, &KEY_LOOKUP_COUNT]
            .map(|count| f64::from(count.take()) / elapsed.as_secs_f64());
    // A disk hit wakes the thread a second time.
    let is_busy = fetches_per_s + disk_hits_per_s >= MIN_POLLED_FETCHES_PER_S
        && connection_count >= MIN_POLLED_CONNECTION_COUNT;
    let is_disk_bound =
        fetches_per_s > 0.0 && disk_hits_per_s >= MIN_DISK_HIT_SHARE * fetches_per_s;
    READS_EARLY.set(is_disk_bound);
    let batch_s = DISK_BATCH_FETCH_COUNT / (fetches_per_s * thread_count as f64);
    let is_batching = is_disk_bound
        && key_lookups_per_s <= MAX_KEY_LOOKUP_SHARE * fetches_per_s
        && batch_s >= MIN_BATCH_INTERVAL_FACTOR * poll_interval.as_secs_f64();
    IS_BATCHING.set(is_batching);
    set_poll_interval(match (is_busy, is_batching) {
        (false, _) => Duration::ZERO,
        (true, false) => poll_interval,
        (true, true) => {
            Duration::from_secs_f64(batch_s).min(MAX_BATCH_INTERVAL_FACTOR * poll_interval)
        }
    });
}

/// Hold the result until the reads have completed.
pub fn expect_disk_reads() -> Option<ExpectedResult> {
    IS_BATCHING.get().then(expect_result)
}

pub fn count_disk_hit() {
    DISK_HIT_COUNT.set(DISK_HIT_COUNT.get().wrapping_add(1));
}

pub fn count_key_lookup() {
    KEY_LOOKUP_COUNT.set(KEY_LOOKUP_COUNT.get().wrapping_add(1));
}

/// Whether a `latest` fetch on the calling thread should read its rows during its barrier.
#[inline]
pub fn should_read_early() -> bool {
    READS_EARLY.get()
}

/// Lasts until the next sample of the thread's load.
pub fn suspend_early_reads() {
    READS_EARLY.set(false);
}

#[inline]
pub fn count_fetch() {
    FETCH_COUNT.set(FETCH_COUNT.get().wrapping_add(1));
}

/// As [`CatalogClient::pass_table_barrier`]. The requests of one RPC thread wait as one caller, so a
/// barrier costs one wake-up from another thread for each thread, and not for each request.
pub async fn pass_table_barrier(catalog: &CatalogClient, table_id: TableId) -> Result<()> {
    if !IS_RPC_THREAD.get() {
        return Box::pin(catalog.pass_table_barrier(table_id)).await;
    }
    // Follow-up polls cost 3 to 4 µs a fetch, and save half a poll interval.
    let _expected_result = (IS_BATCHING.get() || catalog.has_eager_barriers()).then(expect_result);
    let result = share_next_round(catalog);
    catalog.wait_for_table(result.wait().await.as_ref().map_err(Clone::clone)?, table_id).await
}

fn share_next_round(catalog: &CatalogClient) -> BarrierResult {
    let rounds = catalog.get_barrier_rounds();
    let round_count = rounds.get_round_count();
    NEXT_BARRIER.with_borrow_mut(|next_barrier| {
        // A barrier that failed without starting has a result and leaves the count unchanged.
        next_barrier.take_if(|next| next.round_count != round_count || next.result.initialized());
        let is_late = |next: &mut NextBarrier| next.late_at.is_some_and(|at| at < Instant::now());
        let uses_own_lane = next_barrier.take_if(is_late).is_some() || IS_ONLY_THREAD.get();
        if next_barrier.is_some() {
            SHARING_REQUEST_COUNT.set(SHARING_REQUEST_COUNT.get().wrapping_add(1));
        }
        let join_round = || {
            let weight = match get_poll_interval() {
                None => 1,
                // Its round then starts at the end of each pass.
                Some(_) if IS_ONLY_THREAD.get() && catalog.has_eager_barriers() => 0,
                Some(_) => POLLED_READ_WEIGHT,
            };
            rounds.report_concurrent_callers(SHARING_REQUEST_COUNT.take().saturating_mul(weight));
            let round = BARRIER_LANE.with(|lane| {
                let get_lane = || &**lane.get_or_init(|| catalog.start_barrier_lane());
                rounds.join_next_round(uses_own_lane.then(get_lane))
            });
            let result = BarrierResult::default();
            let shared_result = result.clone();
            let executor = Executor::get_current().expect("an RPC thread runs an executor");
            executor.spawn(async move { drop(shared_result.set(round.await)) });
            let late_at = (!uses_own_lane)
                .then(|| Instant::now() + rounds.get_min_interval() + MAX_ROUND_DELAY);
            NextBarrier { round_count, late_at, result }
        };
        next_barrier.get_or_insert_with(join_round).result.clone()
    })
}
