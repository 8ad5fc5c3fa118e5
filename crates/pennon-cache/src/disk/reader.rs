//! Parallel reads of the cache file: io_uring on one thread, or else `pread` on several.
//!
//! Soundness: the ring's thread owns each buffer from its submission until its completion.

use std::collections::{HashMap, VecDeque};
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, FromRawFd};
use std::sync::{Arc, OnceLock};

use io_uring::{IoUring, opcode, squeue, types};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::device::{Device, PageBuffer};
use super::format::PAGE_BYTES;
use super::pread::PreadPool;
use crate::threads::ThreadSupervisor;

const RING_DEPTH: u32 = 128;
const WAKE_UP_TOKEN: u64 = u64::MAX;

pub(super) struct PageRead {
    pub first_page: u64,
    pub buffer: PageBuffer,
    pub is_complete: bool,
}

struct Batch {
    reads: Vec<PageRead>,
    pending_count: usize,
    reply: oneshot::Sender<Vec<PageRead>>,
}

pub(super) struct RingQueue {
    /// `None` once the reader is dropped or the ring has failed.
    batches: Mutex<Option<Vec<Batch>>>,
    /// An eventfd that wakes the ring's thread.
    wake_up: File,
}

pub(super) struct Reader {
    device: Arc<Device>,
    ring_queue: Option<Arc<RingQueue>>,
    /// Started by the first read that the ring cannot take.
    threads: ThreadSupervisor,
    pread_pool: OnceLock<Option<PreadPool>>,
}

impl Reader {
    pub fn new(device: Arc<Device>, use_io_uring: bool, threads: ThreadSupervisor) -> Self {
        let ring_queue = use_io_uring.then(|| start_ring(&device, &threads)).and_then(|result| {
            result
                .inspect_err(
                    |cause| tracing::info!(%cause, "io_uring is not available: using pread"),
                )
                .ok()
        });
        Self { device, ring_queue, pread_pool: OnceLock::new(), threads }
    }

    /// Returns the reads in order, or none if the ring fails while it has them.
    pub async fn read_pages(&self, reads: Vec<PageRead>) -> Vec<PageRead> {
        let reads = match &self.ring_queue {
            Some(queue) if !reads.is_empty() => match queue.push_batch(reads) {
                Ok(reply) => return reply.await.unwrap_or_default(),
                Err(reads) => reads,
            },
            _ => reads,
        };
        let start_pool = || {
            PreadPool::start(&self.device, &self.threads).inspect_err(|cause| tracing::error!(%cause, "cannot start the threads that read the cache file")).ok()
        };
        let Some(pool) = self.pread_pool.get_or_init(start_pool) else { return Vec::new() };
        pool.push_batch(reads).await.unwrap_or_default()
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        if let Some(queue) = &self.ring_queue {
            queue.batches.lock().take();
            queue.wake_thread();
        }
    }
}

impl RingQueue {
    fn push_batch(
        &self,
        reads: Vec<PageRead>,
    ) -> Result<oneshot::Receiver<Vec<PageRead>>, Vec<PageRead>> {
        let (reply, receiver) = oneshot::channel();
        let is_first = match &mut *self.batches.lock() {
            Some(batches) => {
                batches.push(Batch { pending_count: reads.len(), reads, reply });
                batches.len() == 1
            }
            None => return Err(reads),
        };
        if is_first {
            self.wake_thread();
        }
        Ok(receiver)
    }

    fn wake_thread(&self) {
        // An eventfd refuses a write only when its counter is full, and is then readable anyway.
        let _ = (&self.wake_up).write(&1u64.to_ne_bytes());
    }
}

fn start_ring(device: &Arc<Device>, threads: &ThreadSupervisor) -> io::Result<Arc<RingQueue>> {
    // SAFETY: the call takes no pointer, and a descriptor that it returns has no other owner.
    let wake_up = match unsafe { libc::eventfd(0, libc::EFD_CLOEXEC | libc::EFD_NONBLOCK) } {
        -1 => return Err(io::Error::last_os_error()),
        // SAFETY: as above.
        descriptor => unsafe { File::from_raw_fd(descriptor) },
    };
    let queue = Arc::new(RingQueue { batches: Mutex::new(Some(Vec::new())), wake_up });
    let (thread_queue, device) = (queue.clone(), device.clone());
    let (started, start_result) = std::sync::mpsc::channel();
    threads.spawn_thread("cache-read", move || {
        // Deferred completions need Linux 6.1, and a ring that one thread creates and uses.
        let deferring_ring =
            IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(2 * RING_DEPTH);
        let ring = match deferring_ring.or_else(|_| IoUring::new(2 * RING_DEPTH)) {
            Ok(ring) => ring,
            Err(cause) => return drop(started.send(Err(cause))),
        };
        let _ = started.send(Ok(()));
        let mut batches = HashMap::default();
        if let Err(cause) = run_ring(ring, &device, &thread_queue, &mut batches) {
            tracing::error!(%cause, "io_uring failed: using pread");
            // The kernel may still write to these buffers.
            batches.into_values().for_each(|batch| std::mem::forget(batch.reads));
            thread_queue.batches.lock().take();
        }
    })?;
    start_result.recv().map_err(io::Error::other)?.map(|()| queue)
}

/// Returns `Ok` once the queue is closed and no read is in flight.
fn run_ring(
    mut ring: IoUring,
    device: &Device,
    queue: &RingQueue,
    batches: &mut HashMap<u32, Batch, foldhash::fast::RandomState>,
) -> io::Result<()> {
    let mut unsubmitted_reads = VecDeque::<squeue::Entry>::new();
    let (mut next_batch_id, mut in_flight_count) = (0u32, 0);
    let (mut is_woken, mut is_closed) = (true, false);
    loop {
        if std::mem::take(&mut is_woken) {
            let _ = (&queue.wake_up).read(&mut [0; 8]);
            let new_batches = queue.batches.lock().as_mut().map(std::mem::take);
            is_closed = new_batches.is_none();
            for mut batch in new_batches.into_iter().flatten() {
                next_batch_id = next_batch_id.wrapping_add(1);
                unsubmitted_reads.extend((0..).zip(&mut batch.reads).map(|(index, read)| {
                    opcode::Read::new(
                        types::Fd(device.file.as_raw_fd()),
                        read.buffer.as_mut_ptr(),
                        read.buffer.len() as u32,
                    )
                    .offset(read.first_page * PAGE_BYTES as u64)
                    .build()
                    .user_data(u64::from(next_batch_id) << 32 | index)
                }));
                batches.insert(next_batch_id, batch);
            }
            if !is_closed {
                let poll =
                    opcode::PollAdd::new(types::Fd(queue.wake_up.as_raw_fd()), libc::POLLIN as u32);
                // SAFETY: a poll refers to no memory.
                unsafe { ring.submission().push(&poll.build().user_data(WAKE_UP_TOKEN)) }
                    .map_err(io::Error::other)?;
            }
        }
        if is_closed && batches.is_empty() {
            return Ok(());
        }
        while in_flight_count < RING_DEPTH
            && let Some(read) = unsubmitted_reads.pop_front()
        {
            // SAFETY: the buffer is on the heap, and stays in `batches` until all its batch's
            // reads have completed.
            unsafe { ring.submission().push(&read) }.map_err(io::Error::other)?;
            in_flight_count += 1;
        }
        match ring.submit_and_wait(1) {
            Err(cause)
                if !matches!(
                    cause.raw_os_error(),
                    Some(libc::EINTR | libc::EAGAIN | libc::EBUSY)
                ) =>
            {
                return Err(cause);
            }
            _ => {}
        }
        for completion in ring.completion() {
            if completion.user_data() == WAKE_UP_TOKEN {
                is_woken = true;
                continue;
            }
            in_flight_count -= 1;
            let (batch_id, index) =
                ((completion.user_data() >> 32) as u32, completion.user_data() as u32);
            let Some(batch) = batches.get_mut(&batch_id) else { continue };
            let read = &mut batch.reads[index as usize];
            read.is_complete = usize::try_from(completion.result()) == Ok(read.buffer.len());
            batch.pending_count -= 1;
            if batch.pending_count == 0
                && let Some(batch) = batches.remove(&batch_id)
            {
                let _ = batch.reply.send(batch.reads);
            }
        }
    }
}
