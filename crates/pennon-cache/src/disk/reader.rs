//! Chooses what performs a batch of reads of the cache file.
//!
//! | Caller | Reads |
//! |---|---|
//! | Maintenance | A few at a time, with `pread` |
//! | A single-threaded runtime | A ring of its own thread |
//! | Any other runtime | A ring of one shared thread |
//! | Any, without io_uring | `pread` on many threads |

use std::collections::HashMap;
use std::sync::Arc;
use std::thread::ThreadId;

use parking_lot::RwLock;
use tokio::runtime::{Builder, Handle, RuntimeFlavor};
use tokio::sync::{mpsc, oneshot};

use super::buffers::{BufferPool, ReadBuffer};
use super::device::Device;
use super::pread::PreadPool;
use super::ring::Ring;
use crate::CacheConfig;
use crate::threads::ThreadSupervisor;

const FALLBACK_THREAD_COUNT: usize = 32;
/// Bounds the reads of maintenance that can be ahead of a fetch's in the device.
const BACKGROUND_THREAD_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReadPriority {
    /// A request waits for the read, and it counts as a hit.
    Demand,
    Background,
}

pub(super) struct PageRead {
    pub first_page: u64,
    pub buffer: ReadBuffer,
    pub is_complete: bool,
}

/// At least one read.
pub(super) struct Batch {
    pub reads: Vec<PageRead>,
    pub reply: oneshot::Sender<Vec<PageRead>>,
}

/// Callers bound the reads that they queue.
type BatchSender = mpsc::UnboundedSender<Batch>;

pub(super) struct Reader {
    pub buffers: Arc<BufferPool>,
    device: Arc<Device>,
    use_io_uring: bool,
    /// Each is started by its first read. `None` is the shared thread's.
    rings: RwLock<HashMap<Option<ThreadId>, BatchSender, foldhash::fast::RandomState>>,
    fallback_pool: Arc<PreadPool>,
    background_pool: PreadPool,
    threads: ThreadSupervisor,
}

impl Reader {
    pub fn new(device: Arc<Device>, config: &CacheConfig, threads: ThreadSupervisor) -> Self {
        let create_pool = |count| PreadPool::new(device.clone(), count, threads.clone());
        Self {
            buffers: BufferPool::new(config.memory_bytes),
            use_io_uring: config.use_io_uring,
            rings: RwLock::default(),
            fallback_pool: Arc::new(create_pool(FALLBACK_THREAD_COUNT)),
            background_pool: create_pool(BACKGROUND_THREAD_COUNT),
            device,
            threads,
        }
    }

    /// `reads` must not be empty. They arrive in order, unless a ring stops while it has them.
    pub fn start_reads(
        &self,
        reads: Vec<PageRead>,
        priority: ReadPriority,
    ) -> oneshot::Receiver<Vec<PageRead>> {
        let (reply, receiver) = oneshot::channel();
        let batch = Batch { reads, reply };
        match priority {
            ReadPriority::Background => self.background_pool.push_batch(batch),
            ReadPriority::Demand if self.use_io_uring => self.send_to_ring(batch),
            ReadPriority::Demand => self.fallback_pool.push_batch(batch),
        }
        receiver
    }

    fn send_to_ring(&self, batch: Batch) {
        let has_own_ring = Handle::try_current()
            .is_ok_and(|runtime| runtime.runtime_flavor() == RuntimeFlavor::CurrentThread);
        let thread_id = has_own_ring.then(|| std::thread::current().id());
        let result = match self.rings.read().get(&thread_id) {
            Some(sender) => sender.send(batch).map_err(|error| error.0),
            None => Err(batch),
        };
        let Err(batch) = result else { return };
        let mut rings = self.rings.write();
        rings.retain(|_, sender| !sender.is_closed());
        let sender = rings.entry(thread_id).or_insert_with(|| self.start_ring(has_own_ring));
        if let Err(error) = sender.send(batch) {
            self.fallback_pool.push_batch(error.0);
        }
    }

    /// The ring stops when the sender is dropped.
    fn start_ring(&self, is_on_current_runtime: bool) -> BatchSender {
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let (device, buffers) = (self.device.clone(), self.buffers.clone());
        let fallback_pool = self.fallback_pool.clone();
        let serve_batches = async move {
            let result = async { Ring::new(device, &buffers)?.serve_batches(&mut receiver).await };
            if let Err(cause) = result.await {
                tracing::info!(%cause, "io_uring is not available: using pread");
            }
            while let Some(batch) = receiver.recv().await {
                fallback_pool.push_batch(batch);
            }
        };
        if is_on_current_runtime {
            tokio::spawn(serve_batches);
            return sender;
        }
        let run_runtime = move || match Builder::new_current_thread().enable_io().build() {
            Ok(runtime) => runtime.block_on(serve_batches),
            Err(cause) => tracing::error!(%cause, "cannot start the runtime of cache-read"),
        };
        if let Err(cause) = self.threads.spawn_thread("cache-read", run_runtime) {
            tracing::error!(%cause, "cannot start the thread cache-read");
        }
        sender
    }
}
