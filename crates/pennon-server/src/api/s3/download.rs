//! The body of a GET. Its read-ahead is dropped while the client does not read, so a stalled client
//! holds only the piece that is being sent.

use std::{
    ops::Range,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use pennon_core::{Result, error};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep},
};

use super::read::Object;
use crate::{
    lance_files::MAX_UNRESERVED_MANIFEST_BYTES,
    pages::BYTE_EXTENT_BYTES,
    runtime::{MemoryBudget, MemoryClass, Reservation},
};

const PIECE_BYTES: usize = 256 << 10;
const CHUNK_COUNT_IN_FLIGHT: usize = 8;
const CONTENDED_CHUNK_COUNT_IN_FLIGHT: usize = 2;
/// A read-ahead ends after this many times its size, so that waiting downloads get its memory.
const READ_AHEAD_REUSE_COUNT: usize = 8;
const READ_AHEAD_TIMEOUT: Duration = Duration::from_millis(200);

struct Download {
    object: Object,
    memory: Arc<MemoryBudget>,
    /// What remains to be sent.
    range: Range<u64>,
    read_ahead: Option<ReadAhead>,
    polled_at: Instant,
}

struct ReadAhead {
    /// The unsent end of the last chunk.
    unsent_bytes: Bytes,
    /// The offset in the object at which `chunks` ends.
    end: u64,
    chunks: BoxStream<'static, Result<Bytes>>,
    _reservation: Reservation,
}

/// `range` must be within the object. A failure to read the first piece is returned at once.
pub(super) async fn start_download(
    object: Object,
    range: Range<u64>,
    memory: &Arc<MemoryBudget>,
) -> Result<BoxStream<'static, Result<Bytes>>> {
    let object = object.with_requested_range(&range);
    let size_bytes = (range.end - range.start) as usize;
    if size_bytes <= PIECE_BYTES || object.is_in_memory() {
        let reserved_bytes = size_bytes.min(memory.get_max_bytes(MemoryClass::Reply));
        // A large manifest may hold the memory that its reply would wait for. It is then sent in pieces.
        let can_wait =
            size_bytes <= PIECE_BYTES || object.size_bytes <= MAX_UNRESERVED_MANIFEST_BYTES as u64;
        let reservation = match can_wait {
            true => Some(memory.reserve(MemoryClass::Reply, reserved_bytes).await?),
            false => memory.try_reserve(MemoryClass::Reply, reserved_bytes).ok(),
        };
        if let Some(reservation) = reservation {
            return Ok(
                stream::iter([Ok(reservation.attach(object.read_range(range).await?))]).boxed()
            );
        }
    }
    let mut download = Download {
        object,
        memory: memory.clone(),
        range,
        read_ahead: None,
        polled_at: Instant::now(),
    };
    let first_piece = download.read_piece().await?;
    let download = Arc::new(Mutex::new(download));
    tokio::spawn(drop_unused_read_ahead(Arc::downgrade(&download)));
    let pieces = stream::try_unfold(download, |download| async move {
        let piece = download.lock().await.read_piece().await?;
        Ok(piece.map(|piece| (piece, download)))
    });
    Ok(stream::iter(first_piece).map(Ok).chain(pieces).boxed())
}

async fn drop_unused_read_ahead(download: Weak<Mutex<Download>>) {
    loop {
        sleep(READ_AHEAD_TIMEOUT / 2).await;
        let Some(download) = download.upgrade() else { return };
        // While it is locked, the node is reading and the client waits.
        if let Ok(mut download) = download.try_lock()
            && download.polled_at.elapsed() >= READ_AHEAD_TIMEOUT
            && download.read_ahead.take().is_some()
        {
            metrics::counter!("pennon_gateway_paused_reads_total").increment(1);
        }
    }
}

impl Download {
    /// A piece that is in RAM needs no read-ahead, and is copied once instead of twice. On a miss,
    /// the cache continues the load, and the read-ahead joins it.
    async fn read_cached_piece(&mut self) -> Result<Option<Bytes>> {
        let Range { start, end } = self.range;
        let end = end.min((start + 1).next_multiple_of(PIECE_BYTES as u64));
        let reservation = self.memory.reserve(MemoryClass::Reply, (end - start) as usize).await?;
        let Some(piece) = self.object.clone().read_range(start..end).now_or_never() else {
            return Ok(None);
        };
        self.range.start = end;
        Ok(Some(reservation.attach(piece?)))
    }

    async fn read_piece(&mut self) -> Result<Option<Bytes>> {
        if self.range.is_empty() {
            return Ok(None);
        }
        if self.read_ahead.is_none()
            && let Some(piece) = self.read_cached_piece().await?
        {
            return Ok(Some(piece));
        }
        let mut read_ahead = match self.read_ahead.take() {
            Some(read_ahead) => read_ahead,
            None => start_read_ahead(self.object.clone(), self.range.clone(), &self.memory).await?,
        };
        if read_ahead.unsent_bytes.is_empty() {
            let chunk = read_ahead.chunks.try_next().await?;
            read_ahead.unsent_bytes =
                chunk.ok_or_else(|| error!(Internal, "a read ended before its range"))?;
        }
        let piece =
            read_ahead.unsent_bytes.split_to(PIECE_BYTES.min(read_ahead.unsent_bytes.len()));
        let reservation = self.memory.reserve(MemoryClass::Reply, piece.len()).await?;
        self.range.start += piece.len() as u64;
        self.read_ahead = Some(read_ahead).filter(|read_ahead| self.range.start < read_ahead.end);
        self.polled_at = Instant::now();
        // A slice would keep the whole chunk allocated.
        Ok(Some(reservation.attach(Bytes::copy_from_slice(&piece))))
    }
}

async fn start_read_ahead(
    object: Object,
    range: Range<u64>,
    memory: &Arc<MemoryBudget>,
) -> Result<ReadAhead> {
    let chunk_bytes = BYTE_EXTENT_BYTES as usize;
    let max_chunk_count = memory.get_max_bytes(MemoryClass::Scan) / chunk_bytes;
    let chunk_count = match memory.is_contended(MemoryClass::Scan) {
        true => CONTENDED_CHUNK_COUNT_IN_FLIGHT,
        false => CHUNK_COUNT_IN_FLIGHT,
    };
    let chunk_count = chunk_count.min(max_chunk_count).max(1);
    let size_bytes = (chunk_count * chunk_bytes).min((range.end - range.start) as usize);
    let _reservation = memory.reserve(MemoryClass::Scan, size_bytes).await?;
    let first_start = range.start / BYTE_EXTENT_BYTES * BYTE_EXTENT_BYTES;
    let end =
        range.end.min(first_start + (READ_AHEAD_REUSE_COUNT * chunk_count * chunk_bytes) as u64);
    let chunk_starts = (first_start..end).step_by(chunk_bytes);
    let read_chunk = move |start: u64| {
        object.clone().read_range(start.max(range.start)..range.end.min(start + BYTE_EXTENT_BYTES))
    };
    let chunks = stream::iter(chunk_starts).map(read_chunk).buffered(chunk_count).boxed();
    Ok(ReadAhead { unsent_bytes: Bytes::new(), end, chunks, _reservation })
}
