//! Parallel reads with `pread`, where io_uring is not allowed.
//!
//! The threads are its own. A busy one takes its next read without a wake-up, and a batch wakes
//! its caller once.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

use super::device::Device;
use super::reader::PageRead;
use crate::threads::ThreadSupervisor;

const THREAD_COUNT: usize = 32;

/// Replies when its last read drops it.
struct Batch {
    finished_reads: Mutex<Vec<(usize, PageRead)>>,
    reply: Option<oneshot::Sender<Vec<PageRead>>>,
}

impl Drop for Batch {
    fn drop(&mut self) {
        let mut reads = std::mem::take(self.finished_reads.get_mut());
        reads.sort_unstable_by_key(|(position, _)| *position);
        self.reply
            .take()
            .map(|reply| reply.send(reads.into_iter().map(|(_, read)| read).collect()));
    }
}

#[derive(Default)]
struct State {
    reads: VecDeque<(Arc<Batch>, usize, PageRead)>,
    is_closed: bool,
}

#[derive(Default)]
struct Queue {
    state: Mutex<State>,
    changed: Condvar,
}

pub(super) struct PreadPool(Arc<Queue>);

impl PreadPool {
    pub fn start(device: &Arc<Device>, threads: &ThreadSupervisor) -> std::io::Result<Self> {
        let pool = Self(Arc::default());
        for _ in 0..THREAD_COUNT {
            let (queue, device) = (pool.0.clone(), device.clone());
            threads.spawn_thread("cache-pread", move || run_reads(&queue, &device))?;
        }
        Ok(pool)
    }

    pub fn push_batch(&self, reads: Vec<PageRead>) -> oneshot::Receiver<Vec<PageRead>> {
        let (reply, receiver) = oneshot::channel();
        let batch = Arc::new(Batch { finished_reads: Mutex::default(), reply: Some(reply) });
        let thread_count = reads.len().min(THREAD_COUNT);
        let reads =
            reads.into_iter().enumerate().map(|(position, read)| (batch.clone(), position, read));
        self.0.state.lock().reads.extend(reads);
        for _ in 0..thread_count {
            self.0.changed.notify_one();
        }
        receiver
    }
}

impl Drop for PreadPool {
    fn drop(&mut self) {
        self.0.state.lock().is_closed = true;
        self.0.changed.notify_all();
    }
}

/// Returns once the pool is dropped and its queue is empty.
fn run_reads(queue: &Queue, device: &Device) {
    loop {
        let mut state = queue.state.lock();
        queue.changed.wait_while(&mut state, |state| state.reads.is_empty() && !state.is_closed);
        let Some((batch, position, mut read)) = state.reads.pop_front() else { return };
        drop(state);
        read.is_complete = device.read_pages(read.first_page, &mut read.buffer).is_ok();
        batch.finished_reads.lock().push((position, read));
    }
}
