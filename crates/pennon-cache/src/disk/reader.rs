//! Chooses what performs a batch of reads of the cache file.
//!
//! | Caller | Reads |
//! |---|---|
//! | Maintenance | A few at a time, with `pread` |
//! | A single-threaded runtime | A ring of its own thread, or of a read thread if the device is busy |
//! | Any other runtime | The ring of the first read thread |
//! | Any, without io_uring | `pread` on many threads |

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::ThreadId;

use parking_lot::RwLock;
use tokio::runtime::{Builder, Handle, RuntimeFlavor};
use tokio::sync::{mpsc, oneshot};

use super::buffers::{BufferPool, ReadBuffer};
use super::device::Device;
use super::pread::PreadPool;
use super::ring::{MAX_DEVICE_READ_COUNT, Ring};
use crate::CacheConfig;
use crate::threads::ThreadSupervisor;

const FALLBACK_THREAD_COUNT: usize = 32;
/// Bounds the reads of maintenance that can be ahead of a fetch's in the device.
const BACKGROUND_THREAD_COUNT: usize = 4;
/// This many runtimes share a read thread. A submission costs about a tenth of the rest of a fetch.
const RUNTIMES_PER_READ_THREAD: usize = 6;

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
    pub reply: BatchReply,
}

pub(super) struct BatchReply {
    sender: oneshot::Sender<Vec<PageRead>>,
    unfinished_reads: Option<UnfinishedReads>,
}

impl BatchReply {
    pub fn send_reads(self, reads: Vec<PageRead>) {
        drop(self.unfinished_reads);
        let _ = self.sender.send(reads);
    }
}

/// Is part of `total_count` until it is dropped.
struct UnfinishedReads {
    total_count: Arc<AtomicUsize>,
    read_count: usize,
}

impl Drop for UnfinishedReads {
    fn drop(&mut self) {
        self.total_count.fetch_sub(self.read_count, Relaxed);
    }
}

/// Callers bound the reads that they queue.
pub(super) type BatchSender = mpsc::UnboundedSender<Batch>;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum RingId {
    Runtime(ThreadId),
    ReadThread(usize),
}

type Rings = HashMap<RingId, BatchSender, foldhash::fast::RandomState>;

/// Where the ring of a runtime sends the batches whose submission could block its thread.
pub(super) struct Overflow {
    pub unfinished_count: Arc<AtomicUsize>,
    pub sender: BatchSender,
}

pub(super) struct Reader {
    pub buffers: Arc<BufferPool>,
    device: Arc<Device>,
    use_io_uring: bool,
    /// Each is started by its first read.
    rings: RwLock<Rings>,
    /// The demand reads that are in the device or wait for it.
    unfinished_count: Arc<AtomicUsize>,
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
            unfinished_count: Arc::default(),
            fallback_pool: Arc::new(create_pool(FALLBACK_THREAD_COUNT)),
            background_pool: create_pool(BACKGROUND_THREAD_COUNT),
            device,
            threads,
        }
    }

    /// Whether the unfinished reads keep the device busy.
    pub fn is_device_full(&self) -> bool {
        self.unfinished_count.load(Relaxed) >= MAX_DEVICE_READ_COUNT / 2
    }

    /// `reads` must not be empty. They arrive in order, unless a ring stops while it has them.
    pub fn start_reads(
        &self,
        reads: Vec<PageRead>,
        priority: ReadPriority,
    ) -> oneshot::Receiver<Vec<PageRead>> {
        let (sender, receiver) = oneshot::channel();
        let unfinished_reads = (priority == ReadPriority::Demand).then(|| {
            self.unfinished_count.fetch_add(reads.len(), Relaxed);
            UnfinishedReads { total_count: self.unfinished_count.clone(), read_count: reads.len() }
        });
        let batch = Batch { reads, reply: BatchReply { sender, unfinished_reads } };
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
        let ring_id = match has_own_ring {
            true => RingId::Runtime(std::thread::current().id()),
            false => RingId::ReadThread(0),
        };
        let result = match self.rings.read().get(&ring_id) {
            Some(sender) => sender.send(batch).map_err(|error| error.0),
            None => Err(batch),
        };
        let Err(batch) = result else { return };
        let mut rings = self.rings.write();
        rings.retain(|_, sender| !sender.is_closed());
        if let Err(error) = self.get_or_start_ring(&mut rings, ring_id).send(batch) {
            self.fallback_pool.push_batch(error.0);
        }
    }

    fn get_or_start_ring(&self, rings: &mut Rings, ring_id: RingId) -> BatchSender {
        if let Some(sender) = rings.get(&ring_id) {
            return sender.clone();
        }
        let overflow = matches!(ring_id, RingId::Runtime(_)).then(|| {
            let runtime_count = rings.keys().filter(|id| matches!(id, RingId::Runtime(_))).count();
            let read_thread = RingId::ReadThread(runtime_count / RUNTIMES_PER_READ_THREAD);
            let sender = self.get_or_start_ring(rings, read_thread);
            Overflow { unfinished_count: self.unfinished_count.clone(), sender }
        });
        rings.entry(ring_id).or_insert(self.start_ring(overflow)).clone()
    }

    /// A ring with `overflow` runs on the current runtime. It stops when its senders are dropped.
    fn start_ring(&self, overflow: Option<Overflow>) -> BatchSender {
        let is_on_current_runtime = overflow.is_some();
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let (device, buffers) = (self.device.clone(), self.buffers.clone());
        let fallback_pool = self.fallback_pool.clone();
        let serve_batches = async move {
            let result =
                async { Ring::new(device, &buffers, overflow)?.serve_batches(&mut receiver).await };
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn runtime_submits_few_reads_itself_and_passes_a_backlog_to_the_read_thread() {
        let directory = tempfile::tempdir().unwrap();
        let device = Arc::new(Device::open(&directory.path().join("pages"), 1 << 20).unwrap());
        let reader = Reader::new(device, &CacheConfig::default(), ThreadSupervisor::default());
        let (sender, mut read_thread_batches) = mpsc::unbounded_channel();
        reader.rings.write().insert(RingId::ReadThread(0), sender);
        let start_reads = |read_count: usize| {
            let create_read = |first_page| PageRead {
                first_page,
                buffer: reader.buffers.take_buffer(1),
                is_complete: false,
            };
            let reads = (0..read_count as u64).map(create_read).collect();
            reader.start_reads(reads, ReadPriority::Demand)
        };
        let reads = start_reads(MAX_DEVICE_READ_COUNT).await.unwrap();
        assert!(reads.iter().all(|read| read.is_complete) && read_thread_batches.is_empty());

        // The second batch is small, and the first is still unfinished.
        let mut backlog = Vec::new();
        for read_count in [MAX_DEVICE_READ_COUNT + 1, 1] {
            tokio::select! {
                batch = read_thread_batches.recv() => backlog.push(batch.unwrap()),
                _ = start_reads(read_count) => {
                    return assert!(io_uring::IoUring::new(1).is_err(), "the runtime submitted it");
                }
            }
        }
        assert!(reader.is_device_full());
        drop(backlog);
        assert!(start_reads(1).await.unwrap()[0].is_complete && !reader.is_device_full());
    }
}
