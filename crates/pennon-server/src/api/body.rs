//! Request bodies, read under one memory budget and a timeout.

use std::{fmt::Display, pin::pin, sync::Arc};

use bytes::Bytes;
use futures::{Stream, StreamExt};
use pennon_core::{Result, ensure, error};
use tokio::time::{Instant, timeout};

use super::transfer::{CHECK_INTERVAL, TransferProgress};
use crate::runtime::{MemoryBudget, MemoryClass, Reservation};

/// A body up to this size counts as a buffer of its connection, and waits for no memory.
const MAX_UNRESERVED_BYTES: usize = 16 << 10;

/// Holds its memory until it is dropped.
pub struct BufferedBody {
    pub bytes: Bytes,
    pub reservation: Reservation,
}

impl BufferedBody {
    /// `size_bytes` covers the body and what is parsed from it.
    pub async fn reserve_parsed_bytes(&mut self, size_bytes: usize) -> Result<()> {
        if size_bytes > 2 * MAX_UNRESERVED_BYTES {
            self.reservation.resize(size_bytes).await?;
        }
        Ok(())
    }
}

/// Reserves `declared_bytes` at once, so that partly received bodies cannot wait for each other.
pub async fn read_body<E: Display>(
    memory: &Arc<MemoryBudget>,
    chunks: impl Stream<Item = Result<Bytes, E>>,
    declared_bytes: Option<u64>,
    max_bytes: usize,
) -> Result<BufferedBody> {
    let reservation = memory.create_empty_reservation(MemoryClass::Request);
    read_reserved_body(memory, reservation, chunks, declared_bytes, max_bytes).await
}

/// As [`read_body`], starting with `reservation`.
pub async fn read_reserved_body<E: Display>(
    memory: &MemoryBudget,
    mut reservation: Reservation,
    chunks: impl Stream<Item = Result<Bytes, E>>,
    declared_bytes: Option<u64>,
    max_bytes: usize,
) -> Result<BufferedBody> {
    let check_size = |size_bytes: u64| {
        ensure!(
            size_bytes <= max_bytes as u64,
            LimitExceeded,
            "a body of {size_bytes} bytes or more exceeds the limit of {max_bytes} bytes"
        );
        Ok(size_bytes as usize)
    };
    let declared_bytes = declared_bytes.map(check_size).transpose()?;
    let mut buffer = Vec::with_capacity(reservation.get_size_bytes());
    let mut progress = TransferProgress::default();
    let mut chunks = pin!(chunks);
    loop {
        let started_at = Instant::now();
        let next_chunk = timeout(CHECK_INTERVAL, chunks.next()).await;
        progress.record_wait(started_at.elapsed());
        match next_chunk {
            Ok(None) => return Ok(BufferedBody { bytes: buffer.into(), reservation }),
            Ok(Some(chunk)) => {
                let chunk = chunk.map_err(|cause| {
                    error!(Unavailable, "cannot read the request body: {cause}")
                })?;
                let size_bytes = check_size((buffer.len() + chunk.len()) as u64)?;
                if size_bytes > MAX_UNRESERVED_BYTES.max(reservation.get_size_bytes()) {
                    let expected_bytes = declared_bytes.unwrap_or(max_bytes.min(4 * size_bytes));
                    reservation.resize(expected_bytes.max(size_bytes)).await?;
                    buffer.reserve_exact(reservation.get_size_bytes() - buffer.len());
                }
                buffer.extend_from_slice(&chunk);
                progress.record_bytes(chunk.len());
            }
            Err(_) => {}
        }
        progress.check_progress(
            reservation.get_size_bytes() > 0
                && memory.is_pool_contended(MemoryClass::Request, reservation.get_size_bytes()),
        )?;
    }
}
