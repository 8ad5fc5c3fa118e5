//! Writes the bodies of concurrent requests to the disk together, bypassing the page cache.
//!
//! In a virtual machine, the first write to a free page of memory can cost a fault on the host.
//! This writer reuses one buffer instead, as long as the disk keeps up.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::segments::{BLOCK_BYTES, Extent, Segments, Tail};

/// With more queued bytes, or an older write in progress, the disk is behind.
const MAX_QUEUED_BYTES: u64 = 4 << 20;
const MAX_BATCH_DURATION: Duration = Duration::from_millis(8);
/// A smaller body waits for `BATCH_DELAY`, so that others can join its write.
const MIN_BATCH_BYTES: u64 = 512 << 10;
const BATCH_DELAY: Duration = Duration::from_millis(1);

struct Request {
    chunks: Vec<Bytes>,
    size_bytes: u64,
    reply: oneshot::Sender<io::Result<Arc<Extent>>>,
}

#[derive(Default)]
struct Backlog {
    queued_bytes: u64,
    batch_started_at: Option<Instant>,
}

/// Dropping it waits for its thread.
pub(crate) struct DirectWriter {
    queue: Option<mpsc::Sender<Request>>,
    backlog: Arc<Mutex<Backlog>>,
    thread: Option<std::thread::JoinHandle<()>>,
}

impl DirectWriter {
    pub fn start(segments: Arc<Segments>) -> io::Result<Self> {
        let (queue, requests) = mpsc::channel::<Request>();
        let backlog = Arc::new(Mutex::new(Backlog::default()));
        let shared_backlog = backlog.clone();
        let write_batches = move || {
            let (mut tail, mut buffer) = (Tail::default(), Vec::new());
            while let Ok(first_request) = requests.recv() {
                if first_request.size_bytes < MIN_BATCH_BYTES {
                    std::thread::sleep(BATCH_DELAY);
                }
                let batch = {
                    let mut backlog = shared_backlog.lock();
                    *backlog = Backlog { queued_bytes: 0, batch_started_at: Some(Instant::now()) };
                    Vec::from_iter(std::iter::once(first_request).chain(requests.try_iter()))
                };
                let result = write_batch(&segments, &mut tail, &mut buffer, &batch);
                shared_backlog.lock().batch_started_at = None;
                for (index, request) in batch.into_iter().enumerate() {
                    let _ = request.reply.send(match &result {
                        Ok(extents) => Ok(extents[index].clone()),
                        Err(cause) => Err(io::Error::new(cause.kind(), cause.to_string())),
                    });
                }
            }
        };
        let thread =
            std::thread::Builder::new().name("direct-writer".into()).spawn(write_batches)?;
        Ok(Self { queue: Some(queue), backlog, thread: Some(thread) })
    }

    /// Returns `None`, and writes nothing, if the disk is behind.
    pub async fn try_write(&self, chunks: &[Bytes]) -> Option<io::Result<Arc<Extent>>> {
        let size_bytes = count_bytes(chunks);
        let (reply, receiver) = oneshot::channel();
        {
            let mut backlog = self.backlog.lock();
            if backlog.queued_bytes > MAX_QUEUED_BYTES
                || backlog.batch_started_at.is_some_and(|at| at.elapsed() > MAX_BATCH_DURATION)
            {
                return None;
            }
            backlog.queued_bytes += size_bytes;
            self.queue
                .as_ref()?
                .send(Request { chunks: chunks.to_vec(), size_bytes, reply })
                .ok()?;
        }
        receiver.await.ok()
    }
}

impl Drop for DirectWriter {
    fn drop(&mut self) {
        self.queue = None;
        let _ = self.thread.take().map(|thread| thread.join());
    }
}

pub(crate) fn count_bytes(chunks: &[Bytes]) -> u64 {
    chunks.iter().map(|chunk| chunk.len() as u64).sum()
}

fn write_batch(
    segments: &Segments,
    tail: &mut Tail,
    buffer: &mut Vec<u8>,
    batch: &[Request],
) -> io::Result<Vec<Arc<Extent>>> {
    let extents =
        segments.allocate_extents(tail, batch.iter().map(|request| request.size_bytes))?;
    let (start, end) =
        (extents[0].address.offset, extents[batch.len() - 1].address.get_aligned_end());
    let (size_bytes, block_bytes) = ((end - start) as usize, BLOCK_BYTES as usize);
    buffer.resize(buffer.len().max(size_bytes + block_bytes), 0);
    let padding_bytes = buffer.as_ptr().align_offset(block_bytes);
    let blocks = &mut buffer[padding_bytes..][..size_bytes];
    for (request, extent) in batch.iter().zip(&extents) {
        let mut offset = (extent.address.offset - start) as usize;
        for chunk in &request.chunks {
            blocks[offset..][..chunk.len()].copy_from_slice(chunk);
            offset += chunk.len();
        }
    }
    let segment = &extents[0].segment;
    // Some file systems have no direct I/O.
    let file = File::options().write(true).custom_flags(libc::O_DIRECT).open(&segment.path);
    file.as_ref().unwrap_or(&segment.file).write_all_at(blocks, start)?;
    Ok(extents)
}
