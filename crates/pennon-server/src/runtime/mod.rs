//! A node's threads and memory, and the supervision of its tasks.

mod background;
mod event_loop;
mod failures;
mod growing_reservation;
mod memory_budget;
mod polled_threads;
mod request_trace;
pub(crate) mod rpc_threads;
mod shedding;
mod thread_pool;
mod transport_memory;
mod wait_queue;

use std::sync::Arc;

use pennon_cache::PageCache;
use pennon_core::Result;

pub(crate) use self::event_loop::EventLoop;
pub use self::{
    background::{BackgroundRuntime, LowPriorityThreads, set_low_priority},
    failures::{FailureLog, catch_panic},
    growing_reservation::GrowingReservation,
    memory_budget::{MemoryBudget, MemoryClass, Reservation, TrackedMemory, read_resident_bytes},
    polled_threads::PolledThreads,
    request_trace::{InStage, RequestKind, RequestTrace, Stage},
    shedding::get_pass_delays,
    transport_memory::TransportMemory,
};

/// The allocator keeps about 0.5 MB for each thread, which a smaller node cannot take from its cache.
const MIN_MEMORY_BYTES_FOR_ALL_CORES: u64 = 256 << 20;
const MAX_SMALL_NODE_CORE_COUNT: usize = 4;

/// The cores for which a process with a budget of `memory_bytes` starts threads.
pub fn count_usable_cores(memory_bytes: u64) -> usize {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    match memory_bytes {
        MIN_MEMORY_BYTES_FOR_ALL_CORES.. => core_count,
        _ => core_count.min(MAX_SMALL_NODE_CORE_COUNT),
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum UploadingTask {
    Write,
    /// A merge or an export.
    Job,
}

pub type UploadingTaskGuard = pennon_core::TaskGuard<(pennon_core::TableId, UploadingTask)>;

pub struct NodeRuntime {
    /// Run work here if it computes for more than about 100 µs at a time.
    pub background: BackgroundRuntime,
    /// For the loads of single rows, each of which is a dozen short tasks.
    pub load_threads: PolledThreads,
    pub memory: Arc<MemoryBudget>,
    pub failures: Arc<FailureLog>,
    /// What may upload a copy of a table's rows. A purge waits for it.
    pub uploading_tasks: pennon_core::RunningTasks<(pennon_core::TableId, UploadingTask)>,
}

impl NodeRuntime {
    pub fn start(memory_bytes: u64, cache: Arc<PageCache>) -> Result<Arc<Self>> {
        let core_count = count_usable_cores(memory_bytes);
        Ok(Arc::new(Self {
            background: BackgroundRuntime::start(core_count)?,
            load_threads: PolledThreads::start("load", core_count, background::yield_to_fetches)?,
            memory: MemoryBudget::new(memory_bytes, cache),
            failures: Arc::default(),
            uploading_tasks: Default::default(),
        }))
    }
}
