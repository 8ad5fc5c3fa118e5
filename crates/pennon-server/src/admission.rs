//! Bounds the work in flight, so that overload is refused quickly and memory stays in its budget.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use pennon_core::{Error, ErrorKind, Result};
use tokio::sync::{Semaphore, SemaphorePermit};

/// The code, thread stacks, metadata and allocator state of the process.
const BASE_MEMORY_BYTES: u64 = 64 << 20;
/// The memory of a connection and its task.
const CONNECTION_BYTES: u64 = 4 << 10;
/// The share of the budget for buffers in flight, as a divisor, and its bounds.
const BUFFER_DIVISOR: u64 = 16;
const MIN_BUFFER_BYTES: u64 = 16 << 20;
const MAX_BUFFER_BYTES: u64 = 2 << 30;
/// What a row that waits for the disk or the store, and an extent being decoded, are assumed to take.
const WAITING_ROW_BYTES: u64 = 4 << 10;
const EXTENT_LOAD_BYTES: u64 = 2 << 20;
/// A load mostly waits for the store, and holds no buffer meanwhile.
const MIN_EXTENT_LOAD_COUNT: u64 = 64;

pub struct AdmissionControl {
    buffer_bytes: u64,
    waiting_rows: Semaphore,
    max_waiting_row_count: usize,
    /// One permit for each extent that is being read from the store and decoded.
    pub extent_loads: Semaphore,
    connection_count: Arc<AtomicU64>,
    refused_fetches: metrics::Counter,
}

/// Counts one connection while it lives.
pub struct ConnectionGuard(Arc<AtomicU64>);

impl Drop for ConnectionGuard {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl AdmissionControl {
    pub fn new(memory_bytes: u64) -> Self {
        let buffer_bytes =
            (memory_bytes / BUFFER_DIVISOR).clamp(MIN_BUFFER_BYTES, MAX_BUFFER_BYTES);
        let max_waiting_row_count = (buffer_bytes / WAITING_ROW_BYTES) as usize;
        Self {
            buffer_bytes,
            waiting_rows: Semaphore::new(max_waiting_row_count),
            max_waiting_row_count,
            extent_loads: Semaphore::new(
                (buffer_bytes / EXTENT_LOAD_BYTES).max(MIN_EXTENT_LOAD_COUNT) as usize,
            ),
            connection_count: Arc::default(),
            refused_fetches: metrics::counter!("pennon_refused_fetches_total"),
        }
    }

    /// Admits a fetch that cannot be answered from RAM.
    pub fn admit_waiting_fetch(&self, row_count: usize) -> Result<SemaphorePermit<'_>> {
        let permit_count = row_count.clamp(1, self.max_waiting_row_count / 2) as u32;
        let permit = self.waiting_rows.try_acquire_many(permit_count);
        permit.map_err(|_| self.refuse_fetch("too many fetches are waiting for data"))
    }

    pub fn refuse_fetch(&self, reason: &str) -> Error {
        self.refused_fetches.increment(1);
        Error::new(ErrorKind::Overloaded, reason)
    }

    pub fn track_connection(&self) -> ConnectionGuard {
        self.connection_count.fetch_add(1, Ordering::Relaxed);
        ConnectionGuard(self.connection_count.clone())
    }

    pub fn get_connection_count(&self) -> u64 {
        self.connection_count.load(Ordering::Relaxed)
    }

    /// An estimate of the memory of the idle process and its connections.
    pub fn get_base_bytes(&self) -> u64 {
        BASE_MEMORY_BYTES + self.get_connection_count() * CONNECTION_BYTES
    }

    /// The memory that is set aside for requests and loads in flight.
    pub fn get_buffer_bytes(&self) -> u64 {
        self.buffer_bytes
    }
}
