//! An io_uring that a task of a single-threaded runtime drives.
//!
//! The task runs after the others that are ready, so one system call submits all their reads, and
//! no other thread is woken. But a submission blocks while the kernel has no free request for the
//! device, so the ring of a runtime submits only while the node has few unfinished reads. It passes
//! the others to the ring of a read thread, which has no other work. See journal/disk-reads.md.
//!
//! Soundness: the ring owns each buffer from its submission until its completion.

use std::collections::{HashMap, VecDeque};
use std::future::poll_fn;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::task::Poll;

use io_uring::{EnterFlags, IoUring, opcode, squeue, types};
use tokio::io::{Interest, unix::AsyncFd};
use tokio::sync::mpsc::UnboundedReceiver;

use super::buffers::BufferPool;
use super::device::Device;
use super::format::PAGE_BYTES;
use super::reader::{Batch, Overflow};

/// The reads that all runtimes together, or one read thread, keep in the device. It saturates an SSD,
/// and Linux has at least as many requests for one.
pub(super) const MAX_DEVICE_READ_COUNT: usize = 64;
const RING_DEPTH: u32 = MAX_DEVICE_READ_COUNT as u32;
/// A read thread with a backlog waits for this many completions, which then share a submission.
const REFILL_READ_COUNT: u32 = RING_DEPTH / 4;

pub(super) struct Ring {
    ring: IoUring,
    /// An eventfd that the kernel signals on completions. Readiness is edge-triggered, so it is
    /// never read.
    completions: AsyncFd<OwnedFd>,
    device: Arc<Device>,
    /// `None` if the kernel refused to register the arena, as beyond `RLIMIT_MEMLOCK`.
    registered_buffers: Option<Arc<BufferPool>>,
    /// By batch id, each with the number of its reads that have not completed.
    batches: HashMap<u32, (Batch, usize), foldhash::fast::RandomState>,
    next_batch_id: u32,
    unsubmitted_reads: VecDeque<squeue::Entry>,
    in_flight_count: u32,
    /// `None` on a read thread.
    overflow: Option<Overflow>,
}

impl Ring {
    /// Only the calling thread may use the ring.
    pub fn new(
        device: Arc<Device>,
        buffers: &Arc<BufferPool>,
        overflow: Option<Overflow>,
    ) -> io::Result<Self> {
        // Deferred completions do not interrupt the thread. They need Linux 6.1.
        let mut builder = IoUring::builder();
        builder.setup_single_issuer().setup_defer_taskrun();
        let ring = builder.build(RING_DEPTH).or_else(|_| IoUring::new(RING_DEPTH))?;
        // SAFETY: the call takes no pointer.
        let eventfd = match unsafe { libc::eventfd(0, libc::EFD_CLOEXEC | libc::EFD_NONBLOCK) } {
            -1 => return Err(io::Error::last_os_error()),
            // SAFETY: the new descriptor has no other owner.
            descriptor => unsafe { OwnedFd::from_raw_fd(descriptor) },
        };
        ring.submitter().register_eventfd(eventfd.as_raw_fd())?;
        // SAFETY: `registered_buffers` keeps the arena allocated for as long as the ring exists.
        let registration =
            unsafe { ring.submitter().register_buffers(&[buffers.get_registered_range()]) };
        Ok(Self {
            ring,
            // SAFETY: an `OwnedFd` keeps one descriptor open until it is dropped.
            completions: unsafe { AsyncFd::register_with_interest(eventfd, Interest::READABLE) }?,
            device,
            registered_buffers: registration.is_ok().then(|| buffers.clone()),
            batches: HashMap::default(),
            next_batch_id: 0,
            unsubmitted_reads: VecDeque::new(),
            in_flight_count: 0,
            overflow,
        })
    }

    /// Returns `Ok` once `receiver` is closed and no read is in flight.
    pub async fn serve_batches(
        mut self,
        receiver: &mut UnboundedReceiver<Batch>,
    ) -> io::Result<()> {
        let mut is_closed = false;
        while !(is_closed && self.batches.is_empty()) {
            let first_batch = tokio::select! {
                biased;
                readiness = self.completions.readable() => {
                    readiness?.clear_ready();
                    move_to_end_of_run_queue().await;
                    None
                }
                batch = receiver.recv(), if !is_closed => {
                    is_closed = batch.is_none();
                    batch
                }
            };
            // Completed reads count as unfinished until they are collected.
            if self.in_flight_count > 0 && self.get_overflow().is_some() {
                self.submit_reads()?;
                self.complete_reads();
            }
            first_batch.into_iter().for_each(|batch| self.route_batch(batch));
            loop {
                while let Ok(batch) = receiver.try_recv() {
                    self.route_batch(batch);
                }
                if !self.has_work() {
                    break;
                }
                self.submit_reads()?;
                self.complete_reads();
            }
        }
        Ok(())
    }

    /// `None` while this ring may submit new reads.
    fn get_overflow(&self) -> Option<&Overflow> {
        (self.overflow.as_ref())
            .filter(|it| it.unfinished_count.load(Relaxed) > MAX_DEVICE_READ_COUNT)
    }

    fn route_batch(&mut self, batch: Batch) {
        let result = match self.get_overflow() {
            Some(overflow) => overflow.sender.send(batch).map_err(|error| error.0),
            None => Err(batch),
        };
        result.unwrap_or_else(|batch| self.add_batch(batch));
    }

    fn must_refill(&self) -> bool {
        self.overflow.is_none() && !self.unsubmitted_reads.is_empty()
    }

    fn add_batch(&mut self, mut batch: Batch) {
        self.next_batch_id = self.next_batch_id.wrapping_add(1);
        let file = types::Fd(self.device.file.as_raw_fd());
        for (index, read) in (0..).zip(&mut batch.reads) {
            let (address, size_bytes) = (read.buffer.as_mut_ptr(), read.buffer.len() as u32);
            let offset = read.first_page * PAGE_BYTES as u64;
            let entry = match &self.registered_buffers {
                Some(buffers) if buffers.is_in_registered_range(&read.buffer) => {
                    opcode::ReadFixed::new(file, address, size_bytes, 0).offset(offset).build()
                }
                _ => opcode::Read::new(file, address, size_bytes).offset(offset).build(),
            };
            self.unsubmitted_reads
                .push_back(entry.user_data(u64::from(self.next_batch_id) << 32 | index));
        }
        let read_count = batch.reads.len();
        self.batches.insert(self.next_batch_id, (batch, read_count));
    }

    /// Also runs deferred completions, though not always all.
    fn submit_reads(&mut self) -> io::Result<()> {
        let mut queue = self.ring.submission();
        while self.in_flight_count < RING_DEPTH
            && let Some(read) = self.unsubmitted_reads.pop_front()
        {
            // SAFETY: the buffer stays in `batches` until all its batch's reads have completed.
            unsafe { queue.push(&read) }.map_err(io::Error::other)?;
            self.in_flight_count += 1;
        }
        let read_count = queue.len() as u32;
        drop(queue);
        let wait_count = if self.must_refill() { REFILL_READ_COUNT } else { 0 };
        let (submitter, flags) = (self.ring.submitter(), EnterFlags::GETEVENTS.bits());
        // SAFETY: the call takes no argument pointer.
        let result =
            unsafe { submitter.enter::<libc::sigset_t>(read_count, wait_count, flags, None) };
        let is_transient = |cause: &io::Error| {
            matches!(cause.raw_os_error(), Some(libc::EINTR | libc::EAGAIN | libc::EBUSY))
        };
        match result {
            Err(cause) if !is_transient(&cause) => Err(cause),
            _ => Ok(()),
        }
    }

    fn has_work(&mut self) -> bool {
        self.must_refill()
            || (self.in_flight_count < RING_DEPTH && !self.unsubmitted_reads.is_empty())
            || !self.ring.submission().is_empty()
            || (self.in_flight_count > 0 && self.has_completions())
    }

    /// The eventfd is signalled only when the list of deferred completions stops being empty, so
    /// that list must be empty before the task waits. The kernel's `taskrun` flag does not tell.
    fn has_completions(&self) -> bool {
        let mut request =
            libc::pollfd { fd: self.ring.as_raw_fd(), events: libc::POLLIN, revents: 0 };
        // SAFETY: the pointer is to one valid `pollfd`.
        unsafe { libc::poll(&mut request, 1, 0) != 0 }
    }

    fn complete_reads(&mut self) {
        for completion in self.ring.completion() {
            self.in_flight_count -= 1;
            let (batch_id, index) =
                ((completion.user_data() >> 32) as u32, completion.user_data() as u32);
            let Some((batch, pending_count)) = self.batches.get_mut(&batch_id) else { continue };
            let read = &mut batch.reads[index as usize];
            read.is_complete = usize::try_from(completion.result()) == Ok(read.buffer.len());
            *pending_count -= 1;
            if *pending_count == 0
                && let Some((batch, _)) = self.batches.remove(&batch_id)
            {
                batch.reply.send_reads(batch.reads);
            }
        }
    }
}

impl Drop for Ring {
    /// Reads remain if the ring has failed or its runtime has stopped. The kernel may still write
    /// to their buffers.
    fn drop(&mut self) {
        self.batches.drain().for_each(|(_, (batch, _))| std::mem::forget(batch.reads));
    }
}

/// Unlike `tokio::task::yield_now`, this does not make the runtime poll its sockets.
async fn move_to_end_of_run_queue() {
    let mut has_yielded = false;
    poll_fn(|context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}
