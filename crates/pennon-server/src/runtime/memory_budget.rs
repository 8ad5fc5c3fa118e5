//! The one owner of a node's memory.
//!
//! Everything that grows with a request or with the data is counted here before it is allocated,
//! and the page cache gets the remainder. A reservation is granted only once the cache has shrunk
//! by its size.
//!
//! Each class has a maximum, and the maxima add up to less than the budget. The holder of a
//! reservation may wait only for a later [`MemoryClass`]. Two large holders can still wait for each
//! other, until the timeout refuses one.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use pennon_cache::{Extent, PageCache};
use pennon_core::{Error, Result, ensure, error};
use pennon_store::Priority;
use scopeguard::ScopeGuard;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use super::wait_queue::{QueuePosition, WaitQueue};

/// The code, thread stacks, metadata and allocator state of an idle process.
const BASE_BYTES: u64 = 64 << 20;
/// The same under bulk writes, with their reservations and what the allocator keeps.
const BUSY_BASE_BYTES: u64 = 112 << 20;
/// A lower bound of the resident memory of an idle node.
const MIN_PROCESS_BYTES: u64 = 8 << 20;
/// The parsed footers and page tables of Lance files take at most this share, as a divisor.
const FILE_METADATA_DIVISOR: u64 = 64;
/// A reservation is small if it takes at most this share of its class's pool, as a divisor.
const SMALL_DIVISOR: usize = 4;
const MAX_SMALL_BYTES: usize = 16 << 20;
/// How long the budget counts as contended after a refusal.
const CONTENTION_DURATION: Duration = Duration::from_secs(1);
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(10);
/// The cache leaves this share of the budget free beyond what is reserved, as a divisor, so that
/// most reservations do not wait for it.
const HEADROOM_DIVISOR: u64 = 16;
const MAX_HEADROOM_BYTES: u64 = 128 << 20;
const SHRINK_POLL_INTERVAL: Duration = Duration::from_millis(1);
const REBALANCE_INTERVAL: Duration = Duration::from_millis(100);
/// The cache regains this share of the unused memory in each interval, as a divisor, so that it
/// does not grow into memory that a recurring burst needs.
const RELEASE_DIVISOR: u64 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemoryClass {
    /// A message of the binary transport that is being received or handled.
    Message,
    /// The body, decoded rows, keys and files of a write or an export.
    Request,
    /// The chunks and the output buffer of a compaction.
    Merge,
    /// File ranges that the gateway streams.
    Scan,
    /// Rows that a fetch holds while it waits for a load.
    Miss,
    /// Rows that are being collected or sent.
    Reply,
    /// An extent that another node is asked to load, or a key run that finds no `Load` memory.
    PeerLoad,
    /// A read from the store or from the cache of a peer, and its decoding.
    Load,
    /// The decoding of a file that is in memory.
    Decode,
}

/// A class has a pool for its small reservations, so that a bulk load does not delay them. Large
/// messages, requests and replies share one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum PoolId {
    Messages,
    Requests,
    Merges,
    Scans,
    Misses,
    Replies,
    PeerLoads,
    Loads,
    Decodes,
    Large,
    /// Memory that cannot be refused.
    Tracked,
}

/// The name of each pool in the metrics, and its maximum in shares of the usable memory. The
/// tracked memory has no maximum: what exceeds its shares is taken from [`PoolId::Large`].
const POOLS: [(&str, u64); 11] = [
    ("messages", 3),
    ("requests", 4),
    ("merges", 5),
    ("scans", 2),
    ("misses", 2),
    ("replies", 4),
    ("peer_loads", 2),
    ("loads", 5),
    ("decodes", 2),
    ("large", 28),
    ("tracked", 5),
];
/// The shares that no pool has are the cache's minimum.
const SHARE_COUNT: u64 = 64;

struct Pool {
    max_bytes: usize,
    used_bytes: AtomicUsize,
    /// The waiters with [`Priority::Demand`].
    queue: WaitQueue,
    /// The waiters with [`Priority::Prefetch`] and with [`Priority::Maintenance`], and their order.
    background_waiter_counts: [AtomicUsize; 2],
    background_queues: [tokio::sync::Mutex<()>; 2],
    /// Held by the one reservation that waits to grow. Two could wait for each other.
    growth_lock: tokio::sync::Mutex<()>,
    /// The same for the one waiter whose message is in this pool.
    message_holder_lock: tokio::sync::Mutex<()>,
    /// Wakes the first of each background queue.
    released: Notify,
    refused_at: Mutex<Option<Instant>>,
}

impl Pool {
    fn new(max_bytes: u64) -> Self {
        let (used_bytes, queue, growth_lock, released, refused_at) = Default::default();
        let (background_waiter_counts, background_queues) = Default::default();
        let max_bytes = max_bytes as usize;
        Self {
            max_bytes,
            used_bytes,
            queue,
            background_waiter_counts,
            background_queues,
            growth_lock,
            message_holder_lock: Default::default(),
            released,
            refused_at,
        }
    }

    fn try_acquire(&self, size_bytes: usize, max_bytes: usize) -> bool {
        let add = |used: usize| Some(used + size_bytes).filter(|used| *used <= max_bytes);
        self.used_bytes.fetch_update(SeqCst, SeqCst, add).is_ok()
    }

    /// Acquires `size_bytes` once no higher priority waits and half of the pool would stay free. A
    /// larger reservation waits until the pool is empty.
    async fn acquire_in_background(&self, size_bytes: usize, priority: Priority) {
        let level = usize::from(priority == Priority::Maintenance);
        let try_acquire = || {
            self.queue.count_waiters() == 0
                && self.background_waiter_counts[..level]
                    .iter()
                    .all(|count| count.load(SeqCst) == 0)
                && self.try_acquire(size_bytes, size_bytes.max(self.max_bytes / 2))
        };
        let waiter_count = &self.background_waiter_counts[level];
        waiter_count.fetch_add(1, SeqCst);
        // A lower priority may have waited for this queue to empty.
        scopeguard::defer! {
            if waiter_count.fetch_sub(1, SeqCst) == 1 {
                self.wake_background_waiters();
            }
        }
        let _queue_guard = self.background_queues[level].lock().await;
        loop {
            let released = pin!(self.released.notified());
            if try_acquire() {
                return;
            }
            released.await;
        }
    }

    fn wake_background_waiters(&self) {
        if self.background_waiter_counts.iter().any(|count| count.load(SeqCst) > 0) {
            self.released.notify_waiters();
        }
    }
}

pub struct MemoryBudget {
    total_bytes: u64,
    cache: Arc<PageCache>,
    /// By [`PoolId`].
    pools: [Pool; POOLS.len()],
    /// The memory that the cache has been told to leave for the pools.
    allowance_bytes: Mutex<u64>,
    /// The part of the allowance that the cache is known to have freed.
    freed_bytes: AtomicU64,
    /// The loads that are counted in their pools, and wait for the cache to shrink.
    pending_load_bytes: AtomicU64,
    /// Resident memory that was measured, and that neither the cache nor the allowance explains.
    unaccounted_bytes: AtomicU64,
}

impl MemoryBudget {
    /// `cache` must have been opened with the same `total_bytes`.
    pub fn new(total_bytes: u64, cache: Arc<PageCache>) -> Arc<Self> {
        let share_bytes = total_bytes.saturating_sub(BASE_BYTES) / SHARE_COUNT;
        let pools = POOLS.map(|(_, share_count)| Pool::new(share_count * share_bytes));
        let (allowance_bytes, freed_bytes, pending_load_bytes, unaccounted_bytes) =
            Default::default();
        let budget = Self {
            total_bytes,
            cache,
            pools,
            allowance_bytes,
            freed_bytes,
            pending_load_bytes,
            unaccounted_bytes,
        };
        budget.rebalance(None);
        Arc::new(budget)
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.total_bytes
    }

    /// What the pools and the cache share.
    pub fn get_usable_bytes(&self) -> usize {
        self.total_bytes.saturating_sub(BASE_BYTES) as usize
    }

    /// The node certainly cannot hold a larger row.
    pub fn get_max_row_bytes(&self) -> usize {
        self.total_bytes.saturating_sub(MIN_PROCESS_BYTES) as usize
    }

    /// The size of which histories and resident keys take their shares, together under half. It is
    /// the budget, unless the base would leave too little of that.
    pub fn get_table_budget_bytes(&self) -> usize {
        self.total_bytes.min(2 * self.total_bytes.saturating_sub(BUSY_BASE_BYTES)) as usize
    }

    /// The size of the largest reservation of `class`, which is also the most that all hold.
    pub fn get_max_bytes(&self, class: MemoryClass) -> usize {
        self.get_pool(self.select_pool(class, usize::MAX)).max_bytes
    }

    /// The share of [`Self::get_max_bytes`] that is not reserved. It is 0 while anyone waits.
    pub fn get_free_share(&self, class: MemoryClass) -> f32 {
        let pool = self.get_pool(self.select_pool(class, usize::MAX));
        match pool.queue.count_waiters() {
            0 => 1.0 - pool.used_bytes.load(SeqCst) as f32 / pool.max_bytes as f32,
            _ => 0.0,
        }
    }

    /// The waiters with [`Priority::Demand`] for a large reservation of `class`.
    pub fn count_waiters(&self, class: MemoryClass) -> usize {
        self.get_pool(self.select_pool(class, usize::MAX)).queue.count_waiters()
    }

    /// How long a large reservation of `class` waits at present.
    pub fn get_queueing_delay(&self, class: MemoryClass) -> Duration {
        self.get_pool(self.select_pool(class, usize::MAX)).queue.get_delay()
    }

    /// Waits behind earlier callers. Fails with `LimitExceeded` above [`Self::get_max_bytes`], and
    /// with `Overloaded` after `RESERVATION_TIMEOUT`.
    pub async fn reserve(
        self: &Arc<Self>,
        class: MemoryClass,
        size_bytes: usize,
    ) -> Result<Reservation> {
        let mut reservation = self.create_empty_reservation(class);
        reservation.resize(size_bytes).await.map(|()| reservation)
    }

    /// Whether the transport holds a message of `message_bytes` in the pool of large writes.
    pub fn is_large_message(&self, message_bytes: usize) -> bool {
        self.select_pool(MemoryClass::Message, message_bytes) == PoolId::Large
    }

    /// As [`Self::reserve`], for a request of which the transport holds `message_bytes` until the
    /// reply. If both are large, the other waiters may need the message's memory. The caller then
    /// precedes them, and fails with `Overloaded` at once if another such caller is waiting.
    pub async fn reserve_with_message(
        self: &Arc<Self>,
        class: MemoryClass,
        size_bytes: usize,
        message_bytes: usize,
    ) -> Result<Reservation> {
        let pool_id = self.find_pool(class, size_bytes)?;
        if pool_id != PoolId::Large || !self.is_large_message(message_bytes) {
            return self.reserve(class, size_bytes).await;
        }
        if !self.try_acquire(pool_id, class, 0, size_bytes) {
            let refuse = || self.refuse_reservation(class, size_bytes);
            let _guard =
                self.get_pool(pool_id).message_holder_lock.try_lock().map_err(|_| refuse())?;
            let position = QueuePosition::MessageHolder;
            let acquire =
                self.acquire_in_order(pool_id, position, class, message_bytes, size_bytes);
            Box::pin(timeout(RESERVATION_TIMEOUT, acquire)).await.map_err(|_| refuse())?;
        }
        let reservation = Reservation { budget: self.clone(), class, pool_id, size_bytes };
        reservation.wait_until_freed().await.map(|()| reservation)
    }

    /// As [`Self::reserve`]. Priorities below `Demand` yield to it, and leave it half of the pool.
    pub async fn reserve_with_priority(
        self: &Arc<Self>,
        class: MemoryClass,
        size_bytes: usize,
        priority: Priority,
    ) -> Result<Reservation> {
        if priority == Priority::Demand {
            return self.reserve(class, size_bytes).await;
        }
        let pool_id = self.find_pool(class, size_bytes)?;
        let acquire = self.get_pool(pool_id).acquire_in_background(size_bytes, priority);
        (Box::pin(timeout(RESERVATION_TIMEOUT, acquire)).await)
            .map_err(|_| self.refuse_reservation(class, size_bytes))?;
        let reservation = Reservation { budget: self.clone(), class, pool_id, size_bytes };
        reservation.wait_until_freed().await.map(|()| reservation)
    }

    /// Fails with `Overloaded` instead of waiting, for other holders or for the cache to shrink.
    pub fn try_reserve(
        self: &Arc<Self>,
        class: MemoryClass,
        size_bytes: usize,
    ) -> Result<Reservation> {
        let mut reservation = self.create_empty_reservation(class);
        reservation.try_resize(size_bytes).map(|()| reservation)
    }

    /// A reservation of no bytes, for [`Reservation::resize`].
    pub fn create_empty_reservation(self: &Arc<Self>, class: MemoryClass) -> Reservation {
        let pool_id = self.select_pool(class, 0);
        Reservation { budget: self.clone(), class, pool_id, size_bytes: 0 }
    }

    /// Whether a reservation is waiting, or was just refused, in a pool that `class` uses. Slow
    /// clients then lose their memory.
    pub fn is_contended(&self, class: MemoryClass) -> bool {
        [0, usize::MAX].into_iter().any(|size_bytes| self.is_pool_contended(class, size_bytes))
    }

    /// As [`Self::is_contended`], for only the pool that holds a reservation of `size_bytes`.
    pub fn is_pool_contended(&self, class: MemoryClass, size_bytes: usize) -> bool {
        let pool = self.get_pool(self.select_pool(class, size_bytes));
        pool.queue.count_waiters() > 0
            || pool.refused_at.lock().is_some_and(|time| time.elapsed() < CONTENTION_DURATION)
    }

    /// Whether each pool that holds requests has no waiter and is at least one third free, which is
    /// more than the largest small reservation.
    pub fn has_request_headroom(&self) -> bool {
        [PoolId::Messages, PoolId::Requests, PoolId::Large].into_iter().all(|pool_id| {
            let pool = self.get_pool(pool_id);
            pool.used_bytes.load(SeqCst) <= pool.max_bytes / 3 * 2
                && pool.queue.count_waiters() == 0
        })
    }

    /// A budget over a cache with no disk tier.
    #[cfg(test)]
    pub async fn open_for_test(memory_bytes: u64) -> Arc<Self> {
        let config = pennon_cache::CacheConfig {
            memory_bytes,
            disk_bytes: 0,
            directory: Default::default(),
            use_io_uring: false,
        };
        Self::new(memory_bytes, PageCache::open(config).await.unwrap())
    }

    /// Counts memory that cannot be refused: indexes, histories and connections.
    pub fn track(self: &Arc<Self>, size_bytes: usize) -> TrackedMemory {
        let mut memory = TrackedMemory { budget: self.clone(), size_bytes: 0 };
        memory.set_size_bytes(size_bytes);
        memory
    }

    /// Counts the data of `extent` until its last slice is dropped, as when it waits for the disk.
    pub fn track_extent(self: &Arc<Self>, extent: Extent) -> Extent {
        let (data, offsets) = (extent.get_data().clone(), extent.get_offsets());
        let memory = self.track(data.len() + size_of_val(offsets));
        Extent::new(Bytes::from_owner(CountedBytes(data, memory)), offsets.to_vec())
    }

    /// Returns unused memory to the cache. If `is_only_node_in_process`, it also compares the
    /// resident set size with the accounts, and takes any excess from the cache.
    pub async fn run(self: Arc<Self>, is_only_node_in_process: bool) {
        pennon_lance::set_metadata_cache_capacity(self.total_bytes / FILE_METADATA_DIVISOR);
        let mut file_metadata = self.track(0);
        loop {
            file_metadata.set_size_bytes(pennon_lance::get_metadata_cache_bytes() as usize);
            self.rebalance(read_resident_bytes().filter(|_| is_only_node_in_process));
            for ((name, _), pool) in POOLS.into_iter().zip(&self.pools) {
                metrics::gauge!("pennon_memory_reserved_bytes", "pool" => name)
                    .set(pool.used_bytes.load(SeqCst) as f64);
            }
            metrics::gauge!("pennon_memory_unaccounted_bytes")
                .set(self.unaccounted_bytes.load(SeqCst) as f64);
            sleep(REBALANCE_INTERVAL).await;
        }
    }

    fn rebalance(&self, resident_bytes: Option<u64>) {
        let mut allowance_bytes = self.allowance_bytes.lock();
        let decay = |peak: u64, current: u64| current.max(peak - peak / RELEASE_DIVISOR);
        let used_bytes = self.count_used_bytes();
        *allowance_bytes = decay(*allowance_bytes, used_bytes + self.get_headroom_bytes());
        if let Some(resident_bytes) = resident_bytes {
            let accounted_bytes = self.cache.get_statistics().memory_used_bytes
                + BASE_BYTES
                + (*allowance_bytes - self.get_headroom_bytes());
            let excess_bytes = resident_bytes.saturating_sub(accounted_bytes);
            let peak_bytes = self.unaccounted_bytes.load(SeqCst);
            self.unaccounted_bytes.store(decay(peak_bytes, excess_bytes), SeqCst);
        }
        self.freed_bytes.fetch_min(*allowance_bytes, SeqCst);
        self.shrink_cache(*allowance_bytes);
    }

    /// Returns whether the cache has freed all memory that is reserved, but that of pending loads.
    fn raise_allowance(&self) -> bool {
        let used_bytes = self.count_used_bytes();
        self.raise_allowance_to(used_bytes.saturating_sub(self.pending_load_bytes.load(SeqCst)))
    }

    /// Returns whether the cache has freed `used_bytes`.
    fn raise_allowance_to(&self, used_bytes: u64) -> bool {
        if used_bytes <= self.freed_bytes.load(SeqCst) {
            return true;
        }
        let mut allowance_bytes = self.allowance_bytes.lock();
        if used_bytes > *allowance_bytes {
            *allowance_bytes = used_bytes + self.get_headroom_bytes();
        }
        self.shrink_cache(*allowance_bytes)
    }

    /// The caller holds the lock of the allowance. Returns whether the cache fits already.
    fn shrink_cache(&self, allowance_bytes: u64) -> bool {
        let unaccounted_bytes = self.unaccounted_bytes.load(SeqCst);
        self.cache.set_reserved_bytes(BASE_BYTES + allowance_bytes + unaccounted_bytes);
        let is_freed = self.cache.is_within_memory_limit();
        if is_freed {
            self.freed_bytes.store(allowance_bytes, SeqCst);
        }
        is_freed
    }

    fn count_used_bytes(&self) -> u64 {
        self.pools.iter().map(|pool| pool.used_bytes.load(SeqCst) as u64).sum()
    }

    fn get_headroom_bytes(&self) -> u64 {
        (self.total_bytes / HEADROOM_DIVISOR).min(MAX_HEADROOM_BYTES)
    }

    fn get_pool(&self, pool_id: PoolId) -> &Pool {
        &self.pools[pool_id as usize]
    }

    fn select_pool(&self, class: MemoryClass, size_bytes: usize) -> PoolId {
        let pool_id = match class {
            MemoryClass::Message => PoolId::Messages,
            MemoryClass::Request => PoolId::Requests,
            MemoryClass::Miss => PoolId::Misses,
            MemoryClass::Reply => PoolId::Replies,
            MemoryClass::Merge => return PoolId::Merges,
            MemoryClass::Scan => return PoolId::Scans,
            MemoryClass::PeerLoad => return PoolId::PeerLoads,
            MemoryClass::Load => return PoolId::Loads,
            MemoryClass::Decode => return PoolId::Decodes,
        };
        let max_small_bytes = MAX_SMALL_BYTES.min(self.get_pool(pool_id).max_bytes / SMALL_DIVISOR);
        if size_bytes <= max_small_bytes { pool_id } else { PoolId::Large }
    }

    /// Acquires `size_bytes` for a reservation that already has `held_bytes` of the pool.
    fn try_acquire(
        &self,
        pool_id: PoolId,
        class: MemoryClass,
        held_bytes: usize,
        size_bytes: usize,
    ) -> bool {
        let pool = self.get_pool(pool_id);
        if pool_id != PoolId::Large {
            return pool.try_acquire(size_bytes, pool.max_bytes);
        }
        let tracked = self.get_pool(PoolId::Tracked);
        let excess_bytes = tracked.used_bytes.load(SeqCst).saturating_sub(tracked.max_bytes);
        let mut max_bytes = pool.max_bytes;
        // Tracked memory may stay for ever, so one write that needs most of the remainder borrows
        // what the small pools do not use. Otherwise it could never run.
        if class == MemoryClass::Request
            && held_bytes + size_bytes > max_bytes.saturating_sub(excess_bytes) / 2
            && pool.used_bytes.load(SeqCst) < held_bytes + max_bytes / SMALL_DIVISOR
        {
            let small_pools = self.pools[..PoolId::Large as usize].iter();
            max_bytes +=
                small_pools.map(|it| it.max_bytes - it.used_bytes.load(SeqCst)).sum::<usize>();
        }
        pool.try_acquire(size_bytes, max_bytes.saturating_sub(excess_bytes))
    }

    /// Acquires `size_bytes` in the order of the pool's queue. A cancelled call holds nothing.
    async fn acquire_in_order(
        &self,
        pool_id: PoolId,
        position: QueuePosition,
        class: MemoryClass,
        held_bytes: usize,
        size_bytes: usize,
    ) {
        let queue = &self.get_pool(pool_id).queue;
        let (sequence_number, granted) = queue.add_waiter(position, class, held_bytes, size_bytes);
        let cancellation_guard = scopeguard::guard((), |()| {
            let is_granted = !queue.remove_waiter(sequence_number);
            self.release_bytes(pool_id, if is_granted { size_bytes } else { 0 });
        });
        // Memory may have been released before the waiter was added.
        self.release_bytes(pool_id, 0);
        granted.await.ok();
        ScopeGuard::into_inner(cancellation_guard);
    }

    fn release_bytes(&self, pool_id: PoolId, size_bytes: usize) {
        let pool = self.get_pool(pool_id);
        pool.used_bytes.fetch_sub(size_bytes, SeqCst);
        pool.queue.grant_waiters(|class, held_bytes, size_bytes| {
            self.try_acquire(pool_id, class, held_bytes, size_bytes)
        });
        pool.wake_background_waiters();
    }

    fn refuse_reservation(&self, class: MemoryClass, size_bytes: usize) -> Error {
        *self.get_pool(self.select_pool(class, size_bytes)).refused_at.lock() =
            Some(Instant::now());
        metrics::counter!("pennon_refused_reservations_total").increment(1);
        error!(Overloaded, "the node has no {class:?} memory free for {size_bytes} bytes")
    }

    fn find_pool(&self, class: MemoryClass, size_bytes: usize) -> Result<PoolId> {
        let max_bytes = self.get_max_bytes(class);
        ensure!(
            size_bytes <= max_bytes,
            LimitExceeded,
            "the operation needs {size_bytes} bytes of {class:?} memory, and a node with memory_bytes {} has {max_bytes}; split it into smaller ones",
            self.total_bytes
        );
        Ok(self.select_pool(class, size_bytes))
    }
}

/// Holds its bytes until it is dropped.
#[must_use]
pub struct Reservation {
    budget: Arc<MemoryBudget>,
    class: MemoryClass,
    pool_id: PoolId,
    size_bytes: usize,
}

impl Reservation {
    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn get_class(&self) -> MemoryClass {
        self.class
    }

    /// An empty reservation waits behind earlier callers. One that holds memory goes first, and
    /// fails at once if another such reservation is waiting.
    pub async fn resize(&mut self, size_bytes: usize) -> Result<()> {
        if size_bytes <= self.size_bytes {
            self.shrink_to(size_bytes);
            return Ok(());
        }
        let (budget, class) = (self.budget.clone(), self.class);
        let refuse = || budget.refuse_reservation(class, size_bytes);
        let (pool_id, held_bytes) = self.find_pool(size_bytes)?;
        if !self.try_acquire(pool_id, held_bytes, size_bytes) {
            let (pool, is_growth) = (budget.get_pool(pool_id), held_bytes > 0);
            let growth_guard = is_growth.then(|| pool.growth_lock.try_lock());
            let _growth_guard = growth_guard.transpose().map_err(|_| refuse())?;
            let position = if is_growth { QueuePosition::Growth } else { QueuePosition::Last };
            let acquire = budget.acquire_in_order(
                pool_id,
                position,
                class,
                held_bytes,
                size_bytes - held_bytes,
            );
            Box::pin(timeout(RESERVATION_TIMEOUT, acquire)).await.map_err(|_| refuse())?;
        }
        self.finish_growth(pool_id, held_bytes, size_bytes);
        self.wait_until_freed().await
    }

    /// Returns once the cache has shrunk by all that is reserved. A load leaves half of the headroom
    /// free, so that hits and commits do not wait for the cache on its account.
    async fn wait_until_freed(&self) -> Result<()> {
        let budget = &self.budget;
        let refuse = || budget.refuse_reservation(self.class, self.size_bytes);
        let is_load =
            matches!(self.class, MemoryClass::PeerLoad | MemoryClass::Load | MemoryClass::Decode);
        let is_freed = || match is_load {
            true => budget
                .raise_allowance_to(budget.count_used_bytes() + budget.get_headroom_bytes() / 2),
            false => budget.raise_allowance(),
        };
        if !is_freed() {
            let pending_bytes = if is_load { self.size_bytes as u64 } else { 0 };
            budget.pending_load_bytes.fetch_add(pending_bytes, SeqCst);
            scopeguard::defer! { budget.pending_load_bytes.fetch_sub(pending_bytes, SeqCst); }
            let wait_until_freed = async {
                while !is_freed() {
                    sleep(SHRINK_POLL_INTERVAL).await;
                }
            };
            Box::pin(timeout(RESERVATION_TIMEOUT, wait_until_freed)).await.map_err(|_| refuse())?;
        }
        Ok(())
    }

    /// Fails with `Overloaded` instead of waiting, for other holders or for the cache to shrink.
    pub fn try_resize(&mut self, size_bytes: usize) -> Result<()> {
        if size_bytes <= self.size_bytes {
            self.shrink_to(size_bytes);
            return Ok(());
        }
        let (pool_id, held_bytes) = self.find_pool(size_bytes)?;
        if !self.try_acquire(pool_id, held_bytes, size_bytes) {
            return Err(self.budget.refuse_reservation(self.class, size_bytes));
        }
        self.finish_growth(pool_id, held_bytes, size_bytes);
        self.budget.raise_allowance();
        Ok(())
    }

    /// The pool for the larger `size_bytes`, and the bytes that the reservation holds in it.
    fn find_pool(&self, size_bytes: usize) -> Result<(PoolId, usize)> {
        let pool_id = self.budget.find_pool(self.class, size_bytes)?;
        let is_held =
            pool_id == self.pool_id || self.pool_id == PoolId::Large && self.size_bytes > 0;
        Ok(if is_held { (self.pool_id, self.size_bytes) } else { (pool_id, 0) })
    }

    fn try_acquire(&self, pool_id: PoolId, held_bytes: usize, size_bytes: usize) -> bool {
        (held_bytes > 0 || self.budget.get_pool(pool_id).queue.count_waiters() == 0)
            && self.budget.try_acquire(pool_id, self.class, held_bytes, size_bytes - held_bytes)
    }

    /// Releases the bytes in the previous pool, if the reservation has moved.
    fn finish_growth(&mut self, pool_id: PoolId, held_bytes: usize, size_bytes: usize) {
        self.shrink_to(held_bytes);
        (self.pool_id, self.size_bytes) = (pool_id, size_bytes);
    }

    /// Moves the reservation to `class`. If that has no room, it returns false and holds no bytes.
    pub fn try_change_class(&mut self, class: MemoryClass) -> bool {
        let size_bytes = self.size_bytes;
        *self = self.budget.create_empty_reservation(class);
        self.try_resize(size_bytes).is_ok()
    }

    /// Whether it is in the pool that large hits, misses and writes share.
    pub fn is_large(&self) -> bool {
        self.pool_id == PoolId::Large && self.size_bytes > 0
    }

    /// As [`MemoryBudget::is_pool_contended`].
    pub fn is_contended(&self) -> bool {
        self.budget.is_pool_contended(self.class, self.size_bytes)
    }

    /// Does nothing if the reservation is already smaller.
    pub fn shrink_to(&mut self, size_bytes: usize) {
        if size_bytes < self.size_bytes {
            self.budget.release_bytes(self.pool_id, self.size_bytes - size_bytes);
            self.size_bytes = size_bytes;
        }
    }

    /// Holds the reservation until the last slice of the result is dropped.
    pub fn attach(self, data: Bytes) -> Bytes {
        Bytes::from_owner(CountedBytes(data, self))
    }
}

/// Data, and what counts it in the budget.
struct CountedBytes<T>(Bytes, T);

impl<T> AsRef<[u8]> for CountedBytes<T> {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

/// Counts its bytes until it is dropped.
#[must_use]
pub struct TrackedMemory {
    budget: Arc<MemoryBudget>,
    size_bytes: usize,
}

impl TrackedMemory {
    pub fn set_size_bytes(&mut self, size_bytes: usize) {
        let Pool { used_bytes, max_bytes, .. } = self.budget.get_pool(PoolId::Tracked);
        let previous_bytes = used_bytes.fetch_add(size_bytes.wrapping_sub(self.size_bytes), SeqCst);
        if size_bytes > std::mem::replace(&mut self.size_bytes, size_bytes) {
            self.budget.raise_allowance();
        } else if previous_bytes > *max_bytes {
            // Its waiters may have been blocked by the excess.
            self.budget.release_bytes(PoolId::Large, 0);
        }
    }
}

impl Drop for TrackedMemory {
    fn drop(&mut self) {
        self.set_size_bytes(0);
    }
}

/// The resident set size of the process, on Linux.
pub fn read_resident_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let size = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.strip_suffix("kB"))?;
    Some(size.trim().parse::<u64>().ok()? << 10)
}

#[cfg(test)]
mod tests {
    use futures::poll;
    use pennon_cache::{Admission, ExtentKey};
    use pennon_core::ErrorKind;

    use super::{MemoryClass::*, *};

    const TOTAL_BYTES: u64 = 192 << 20;

    #[tokio::test]
    async fn full_cache_shrinks_before_every_class_is_granted_its_maximum() {
        let budget = MemoryBudget::open_for_test(TOTAL_BYTES).await;
        let extent = Extent::from_chunks(vec![1; 256 << 10].into(), 4096);
        (0..1024)
            .for_each(|key| budget.cache.insert(ExtentKey(key), extent.clone(), Admission::Normal));
        let get_cache_bytes = || budget.cache.get_statistics().memory_used_bytes;
        assert!(get_cache_bytes() > TOTAL_BYTES / 2);
        let mut reservations = Vec::new();
        for class in [Request, Scan, Load] {
            reservations.push(budget.reserve(class, budget.get_max_bytes(class)).await.unwrap());
            assert!(BASE_BYTES + budget.count_used_bytes() + get_cache_bytes() <= TOTAL_BYTES);
        }
    }

    #[tokio::test]
    async fn release_of_excess_tracked_memory_wakes_a_large_waiter() {
        let budget = MemoryBudget::open_for_test(TOTAL_BYTES).await;
        let (tracked, class) = (budget.track(TOTAL_BYTES as usize / 2), MemoryClass::Reply);
        let mut waiter = pin!(budget.reserve(class, budget.get_max_bytes(class)));
        assert!(poll!(&mut waiter).is_pending());
        drop(tracked);
        drop(waiter.await.unwrap());
    }

    #[tokio::test]
    async fn large_waiters_are_served_in_order_and_delay_no_small_request() {
        let budget = MemoryBudget::open_for_test(TOTAL_BYTES).await;
        let max_bytes = budget.get_max_bytes(Request);
        let mut holder = budget.reserve(Request, max_bytes / 2).await.unwrap();
        let mut first = pin!(budget.reserve(Request, max_bytes));
        let mut second = pin!(budget.reserve(Request, max_bytes / 4));
        assert!(poll!(&mut first).is_pending() && poll!(&mut second).is_pending());
        assert!(budget.is_contended(Request) && !budget.is_contended(Load));
        drop(budget.try_reserve(Request, 1 << 10).unwrap());
        holder.try_resize(max_bytes).unwrap();
        drop(holder);
        assert!(poll!(&mut second).is_pending());
        drop(first.await.unwrap());
        drop(second.await.unwrap());
        assert_eq!(budget.count_used_bytes(), 0);
    }

    #[tokio::test]
    async fn released_memory_goes_to_all_waiters_without_their_help() {
        let budget = MemoryBudget::open_for_test(TOTAL_BYTES).await;
        let holder = budget.reserve(Load, budget.get_max_bytes(Load)).await.unwrap();
        let mut waiters: Vec<_> = (0..100).map(|_| Box::pin(budget.reserve(Load, 1000))).collect();
        for waiter in &mut waiters {
            assert!(poll!(waiter).is_pending());
        }
        drop(holder);
        assert_eq!((budget.count_waiters(Load), budget.count_used_bytes()), (0, 100_000));
        let last_reservation = waiters.pop().unwrap().await.unwrap();
        // These are cancelled after their grant.
        drop(waiters);
        assert_eq!(budget.count_used_bytes(), last_reservation.get_size_bytes() as u64);
    }

    #[tokio::test]
    async fn background_loads_leave_half_of_the_pool_and_wait_in_priority_order() {
        let budget = MemoryBudget::open_for_test(TOTAL_BYTES).await;
        let half_bytes = budget.get_max_bytes(Load) / 2;
        let reserve = |priority| Box::pin(budget.reserve_with_priority(Load, half_bytes, priority));
        let first_prefetch = reserve(Priority::Prefetch).await.unwrap();
        let (mut maintenance, mut prefetch) =
            (reserve(Priority::Maintenance), reserve(Priority::Prefetch));
        assert!(poll!(&mut maintenance).is_pending() && poll!(&mut prefetch).is_pending());
        let first_demand = budget.try_reserve(Load, half_bytes).unwrap();
        let mut demand = reserve(Priority::Demand);
        assert!(poll!(&mut demand).is_pending());
        drop((first_prefetch, first_demand));
        assert!(poll!(&mut maintenance).is_pending() && poll!(&mut prefetch).is_pending());
        drop(demand.await.unwrap());
        assert!(poll!(&mut maintenance).is_pending());
        drop(prefetch.await.unwrap());
        drop(maintenance.await.unwrap());
    }

    #[tokio::test(start_paused = true)]
    async fn queueing_delay_is_that_of_the_first_waiter() {
        let budget = MemoryBudget::open_for_test(TOTAL_BYTES).await;
        let _holder = budget.try_reserve(Load, budget.get_max_bytes(Load)).unwrap();
        let (mut first, mut second) =
            (Box::pin(budget.reserve(Load, 1)), Box::pin(budget.reserve(Load, 1)));
        for waiter in [&mut first, &mut second] {
            assert!(poll!(waiter).is_pending());
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        assert_eq!(budget.get_queueing_delay(Load), Duration::from_secs(2));
        drop(first);
        assert!(poll!(&mut second).is_pending());
        assert_eq!(budget.get_queueing_delay(Load), Duration::from_secs(1));
        drop(second);
        assert_eq!(budget.get_queueing_delay(Load), Duration::ZERO);
    }

    #[tokio::test]
    async fn second_holder_that_must_wait_to_grow_is_refused() {
        let budget = MemoryBudget::open_for_test(TOTAL_BYTES).await;
        let max_bytes = budget.get_max_bytes(Request);
        let mut first = budget.reserve(Request, max_bytes / 2).await.unwrap();
        let mut second = budget.reserve(Request, max_bytes / 2).await.unwrap();
        let mut growth = pin!(first.resize(max_bytes));
        assert!(poll!(&mut growth).is_pending());
        assert_eq!(second.resize(max_bytes).await.unwrap_err().kind, ErrorKind::Overloaded);
        drop(second);
        growth.await.unwrap();
    }

    #[tokio::test]
    async fn one_large_write_runs_although_tracked_memory_takes_part_of_its_pool() {
        let budget = MemoryBudget::open_for_test(TOTAL_BYTES).await;
        let max_bytes = budget.get_max_bytes(Request);
        let _index_memory = budget.track(TOTAL_BYTES as usize / 4);
        let _write_memory = budget.try_reserve(Request, max_bytes).unwrap();
        assert!(BASE_BYTES + budget.count_used_bytes() <= TOTAL_BYTES);
        assert!(budget.try_reserve(Request, max_bytes / 4).is_err());
    }

    #[tokio::test]
    async fn one_large_write_grows_although_tracked_memory_takes_part_of_its_pool() {
        let budget = MemoryBudget::open_for_test(TOTAL_BYTES).await;
        let max_bytes = budget.get_max_bytes(Request);
        let mut write_memory = budget.try_reserve(Request, max_bytes / 2).unwrap();
        let other_memory = budget.try_reserve(Request, max_bytes / 3).unwrap();
        let _index_memory = budget.track(TOTAL_BYTES as usize / 4);
        let mut growth = pin!(write_memory.resize(max_bytes));
        assert!(futures::poll!(&mut growth).is_pending());
        drop(other_memory);
        growth.await.unwrap();
        assert!(BASE_BYTES + budget.count_used_bytes() <= TOTAL_BYTES);
    }

    #[tokio::test]
    async fn oversized_reservation_is_refused_and_tracked_memory_limits_large_ones() {
        let budget = MemoryBudget::open_for_test(TOTAL_BYTES).await;
        let max_bytes = budget.get_max_bytes(Reply);
        let get_error_kind =
            |size_bytes| budget.try_reserve(Reply, size_bytes).err().map(|error| error.kind);
        assert_eq!(get_error_kind(max_bytes + 1), Some(ErrorKind::LimitExceeded));
        let index_memory = budget.track(TOTAL_BYTES as usize / 4);
        assert_eq!(get_error_kind(max_bytes), Some(ErrorKind::Overloaded));
        drop(index_memory);
        let data =
            budget.try_reserve(Reply, max_bytes).unwrap().attach(Bytes::from("rows")).slice(1..);
        assert_eq!(get_error_kind(max_bytes), Some(ErrorKind::Overloaded));
        drop(data);
        assert_eq!(get_error_kind(max_bytes), None);
    }
}
