//! A node's threads and memory, and the supervision of its tasks.

mod background;
mod event_loop;
mod failures;
mod growing_reservation;
mod memory_budget;
mod polled_threads;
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
    background::BackgroundRuntime,
    failures::{FailureLog, catch_panic},
    growing_reservation::GrowingReservation,
    memory_budget::{MemoryBudget, MemoryClass, Reservation, TrackedMemory, read_resident_bytes},
    polled_threads::PolledThreads,
    transport_memory::TransportMemory,
};

pub struct NodeRuntime {
    /// Run work here if it computes for more than about 100 µs at a time.
    pub background: BackgroundRuntime,
    /// For the loads of single rows, each of which is a dozen short tasks.
    pub load_threads: PolledThreads,
    pub memory: Arc<MemoryBudget>,
    pub failures: Arc<FailureLog>,
}

impl NodeRuntime {
    pub fn start(memory_bytes: u64, cache: Arc<PageCache>) -> Result<Arc<Self>> {
        Ok(Arc::new(Self {
            background: BackgroundRuntime::start()?,
            load_threads: PolledThreads::start("load", background::yield_to_fetches)?,
            memory: MemoryBudget::new(memory_bytes, cache),
            failures: Arc::default(),
        }))
    }
}
