//! Consecutive pages of one region that are encoded and written together, and the threads that do so.
//!
//! A batch owns its pages from their allocation until it has pointed the index at them, so batches
//! can finish in any order.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;

use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;

use super::Shared;
use super::device::PageBuffer;
use super::format::{Layout, PAGE_BYTES, encode_extent};
use super::index::Location;
use super::pacer::CHUNK_BYTES;
use crate::threads::ThreadSupervisor;
use crate::{Extent, ExtentKey};

/// The most pages of a batch with several extents.
pub(super) const BATCH_PAGE_COUNT: usize = 320;
/// A device needs several writes in flight to reach its rate.
const MAX_THREAD_COUNT: u64 = 10;
/// The cache has one thread, with its buffer, for this much of its memory.
const MEMORY_BYTES_PER_THREAD: u64 = 96 << 20;

/// One copy of an extent: queued, or at `first_page`.
pub(super) struct Source {
    pub key: ExtentKey,
    pub nonce: u64,
    pub first_page: Option<u64>,
    pub layout: Layout,
}

impl Source {
    /// Reads a stored copy, and returns whether it is intact. After a crash, a saved table may name pages
    /// that another extent has taken since.
    pub fn read_pages(&self, shared: &Shared, buffer: &mut [u8]) -> bool {
        let read = |page, chunk: &mut [u8]| shared.device.read_pages(page, chunk);
        let result = self.first_page.map(|page| shared.transfer_chunks(page, buffer, read));
        result.is_some_and(|it| it.inspect_err(|cause| shared.report_error("read", cause)).is_ok())
            && super::format::are_pages_intact(buffer, self.key, self.nonce, 0)
    }

    /// Removes the copy from the index, unless it has been replaced.
    pub fn drop_extent(&self, Shared { counters, index, .. }: &Shared) {
        let counter = match self.first_page {
            Some(_) => &counters.eviction_count,
            None => &counters.skipped_write_count,
        };
        counter.fetch_add(index.remove_copy(self.key, self.nonce, self.first_page).into(), Relaxed);
    }
}

pub(super) struct BatchExtent {
    pub source: Source,
    /// Its new pages.
    pub pages: Range<u64>,
    /// A queued extent, with its share of the write queue.
    pub queued: Option<(Arc<Extent>, OwnedSemaphorePermit)>,
}

/// The keys that a batch has stored, each with its first page.
type StoredKeys = Vec<(ExtentKey, u64)>;

#[derive(Default)]
pub(super) struct Batch {
    pub first_page: u64,
    pub page_count: usize,
    pub extents: Vec<BatchExtent>,
}

impl Batch {
    pub fn get_end_page(&self) -> u64 {
        self.first_page + self.page_count as u64
    }

    /// Writes the pages, and only then points the index at them.
    fn write_extents(self, shared: &Shared, buffer: &mut PageBuffer) -> StoredKeys {
        let mut large_buffer =
            (self.page_count > BATCH_PAGE_COUNT).then(|| PageBuffer::new(self.page_count));
        let buffer = &mut large_buffer.as_mut().unwrap_or(buffer)[..self.page_count * PAGE_BYTES];
        let fill_pages = |BatchExtent { source, pages, queued }: &BatchExtent| {
            let start = (pages.start - self.first_page) as usize * PAGE_BYTES;
            let buffer =
                &mut buffer[start..][..source.layout.get_page_count() as usize * PAGE_BYTES];
            if let Some((extent, _)) = queued {
                encode_extent(extent, source.key, source.nonce, buffer);
            }
            // Checksums do not depend on the position, so pages are copied as they are.
            let is_filled = source.first_page.is_none() || source.read_pages(shared, buffer);
            if !is_filled {
                // It may hold purged rows.
                buffer.fill(0);
            }
            is_filled
        };
        let are_filled: Vec<_> = self.extents.iter().map(fill_pages).collect();
        let write = |page, chunk: &mut [u8]| shared.write_pages(page, chunk);
        let is_written = shared.transfer_chunks(self.first_page, buffer, write).is_ok();
        let mut stored_keys = StoredKeys::new();
        for (BatchExtent { source, pages, .. }, is_filled) in
            self.extents.into_iter().zip(are_filled)
        {
            let (key, first_page, mut is_stored) = (source.key, pages.start, false);
            match is_written && is_filled {
                true => shared.index.update_entry(key, |mut entry| {
                    if let Some(entry) = entry.as_mut().filter(|it| it.nonce == source.nonce) {
                        entry.location = Location::Stored { first_page, layout: source.layout };
                        is_stored = true;
                    }
                    entry
                }),
                false => source.drop_extent(shared),
            }
            match is_stored {
                true => stored_keys.push((key, first_page)),
                false => shared.index.free_written_pages(pages),
            }
        }
        stored_keys
    }
}

/// Writes large batches on several threads while no fetch reads, and all others on the calling one.
pub(super) struct BatchWriter {
    shared: Arc<Shared>,
    supervisor: ThreadSupervisor,
    buffer: PageBuffer,
    max_thread_count: usize,
    /// The first large batch starts them.
    threads: Option<WriteThreads>,
    running_count: usize,
    stored_keys: StoredKeys,
}

struct WriteThreads {
    batches: mpsc::Sender<Batch>,
    results: mpsc::Receiver<StoredKeys>,
    handles: Vec<JoinHandle<()>>,
}

fn count_threads(memory_bytes: u64) -> usize {
    (memory_bytes / MEMORY_BYTES_PER_THREAD).min(MAX_THREAD_COUNT) as usize
}

/// The buffers of a [`BatchWriter`].
pub(super) fn compute_buffer_bytes(memory_bytes: u64) -> usize {
    (1 + count_threads(memory_bytes)) * BATCH_PAGE_COUNT * PAGE_BYTES
}

impl BatchWriter {
    pub fn new(shared: Arc<Shared>, supervisor: ThreadSupervisor, memory_bytes: u64) -> Self {
        Self {
            shared,
            supervisor,
            buffer: PageBuffer::new(BATCH_PAGE_COUNT),
            max_thread_count: count_threads(memory_bytes),
            threads: None,
            running_count: 0,
            stored_keys: StoredKeys::new(),
        }
    }

    pub fn start_batch(&mut self, batch: Batch) {
        let is_parallel = (CHUNK_BYTES / PAGE_BYTES / 2..=BATCH_PAGE_COUNT)
            .contains(&batch.page_count)
            && !self.shared.has_recent_read();
        if is_parallel && self.threads.is_none() {
            self.threads = Some(self.start_threads());
        }
        let thread_count = self.threads.as_ref().map_or(0, |threads| threads.handles.len());
        if is_parallel && thread_count > 0 {
            self.wait_for_batches(thread_count - 1);
            self.running_count += 1;
            // The threads outlast the sender, unless one has panicked and so stopped the cache.
            self.threads.iter().zip([batch]).for_each(|(it, batch)| drop(it.batches.send(batch)));
        } else if !batch.extents.is_empty() {
            self.stored_keys.extend(batch.write_extents(&self.shared, &mut self.buffer));
        }
    }

    /// Waits for all started batches, and returns what they have stored since the last call.
    pub fn finish_batches(&mut self) -> StoredKeys {
        self.wait_for_batches(0);
        std::mem::take(&mut self.stored_keys)
    }

    fn wait_for_batches(&mut self, max_running_count: usize) {
        while self.running_count > max_running_count {
            self.running_count -= 1;
            let results = self.threads.iter().flat_map(|threads| threads.results.recv());
            self.stored_keys.extend(results.flatten());
        }
    }

    fn start_threads(&self) -> WriteThreads {
        let ((batches, receiver), (sender, results)) = (mpsc::channel::<Batch>(), mpsc::channel());
        let receiver = Arc::new(Mutex::new(receiver));
        let start_thread = |_| {
            let (shared, receiver, sender) =
                (self.shared.clone(), receiver.clone(), sender.clone());
            let write_batches = move || {
                let mut buffer = PageBuffer::new(BATCH_PAGE_COUNT);
                let batches = std::iter::from_fn(|| receiver.lock().recv().ok());
                batches.for_each(|it| drop(sender.send(it.write_extents(&shared, &mut buffer))));
            };
            let result = self.supervisor.spawn_thread("cache-write", write_batches);
            result.inspect_err(|cause| tracing::error!(%cause, "cannot start cache-write")).ok()
        };
        let handles = (0..self.max_thread_count).map_while(start_thread).collect();
        WriteThreads { batches, results, handles }
    }
}

impl Drop for BatchWriter {
    /// No write may follow the release of the file's lock.
    fn drop(&mut self) {
        if let Some(WriteThreads { batches, handles, .. }) = self.threads.take() {
            drop(batches);
            handles.into_iter().for_each(|handle| drop(handle.join()));
        }
    }
}
