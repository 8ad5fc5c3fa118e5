//! Parallel reads with `pread`, for maintenance and where io_uring is not allowed.
//!
//! The threads are its own. A busy one takes its next read without a wake-up, and a batch wakes
//! its caller once.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use parking_lot::{Condvar, Mutex};

use super::device::Device;
use super::format::PAGE_BYTES;
use super::reader::{Batch, BatchReply, PageRead};
use crate::threads::ThreadSupervisor;

/// A larger read is split, so that the reads behind it in the device wait for only a part.
const MAX_REQUEST_PAGE_COUNT: usize = 64;

/// Replies when its last read drops it.
struct PendingBatch {
    finished_reads: Mutex<Vec<(usize, PageRead)>>,
    reply: Option<BatchReply>,
}

impl Drop for PendingBatch {
    fn drop(&mut self) {
        let mut reads = std::mem::take(self.finished_reads.get_mut());
        reads.sort_unstable_by_key(|(position, _)| *position);
        if let Some(reply) = self.reply.take() {
            reply.send_reads(reads.into_iter().map(|(_, read)| read).collect());
        }
    }
}

#[derive(Default)]
struct State {
    reads: VecDeque<(Arc<PendingBatch>, usize, PageRead)>,
    is_closed: bool,
}

#[derive(Default)]
struct Queue {
    state: Mutex<State>,
    changed: Condvar,
}

pub(super) struct PreadPool {
    queue: Arc<Queue>,
    device: Arc<Device>,
    max_thread_count: usize,
    threads: ThreadSupervisor,
    /// The first batch starts the threads.
    thread_count: OnceLock<usize>,
}

impl PreadPool {
    pub fn new(device: Arc<Device>, max_thread_count: usize, threads: ThreadSupervisor) -> Self {
        let thread_count = OnceLock::new();
        Self { queue: Arc::default(), device, max_thread_count, threads, thread_count }
    }

    /// Drops the batch if no thread could be started.
    pub fn push_batch(&self, Batch { reads, reply }: Batch) {
        let thread_count = reads.len().min(*self.thread_count.get_or_init(|| self.start_threads()));
        if thread_count == 0 {
            return;
        }
        let batch = Arc::new(PendingBatch { finished_reads: Mutex::default(), reply: Some(reply) });
        let reads =
            reads.into_iter().enumerate().map(|(position, read)| (batch.clone(), position, read));
        self.queue.state.lock().reads.extend(reads);
        for _ in 0..thread_count {
            self.queue.changed.notify_one();
        }
    }

    /// Returns how many have started.
    fn start_threads(&self) -> usize {
        let start_thread = |_| {
            let (queue, device) = (self.queue.clone(), self.device.clone());
            let result =
                self.threads.spawn_thread("cache-pread", move || run_reads(&queue, &device));
            result.inspect_err(|cause| tracing::error!(%cause, "cannot start cache-pread")).ok()
        };
        (0..self.max_thread_count).map_while(start_thread).count()
    }
}

impl Drop for PreadPool {
    fn drop(&mut self) {
        self.queue.state.lock().is_closed = true;
        self.queue.changed.notify_all();
    }
}

/// Returns once the pool is dropped and its queue is empty.
fn run_reads(queue: &Queue, device: &Device) {
    loop {
        let mut state = queue.state.lock();
        queue.changed.wait_while(&mut state, |state| state.reads.is_empty() && !state.is_closed);
        let Some((batch, position, mut read)) = state.reads.pop_front() else { return };
        drop(state);
        let first_pages = (read.first_page..).step_by(MAX_REQUEST_PAGE_COUNT);
        read.is_complete = first_pages
            .zip(read.buffer.chunks_mut(MAX_REQUEST_PAGE_COUNT * PAGE_BYTES))
            .all(|(first_page, pages)| device.read_pages(first_page, pages).is_ok());
        batch.finished_reads.lock().push((position, read));
    }
}
