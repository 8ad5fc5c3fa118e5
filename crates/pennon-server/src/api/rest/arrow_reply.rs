//! Fetched rows as an Arrow IPC stream, encoded as the client reads it.

use std::{iter::Peekable, sync::Arc};

use arrow::{error::ArrowError, ipc::writer::StreamWriter};
use axum::body::Body;
use bytes::Bytes;
use futures::{StreamExt, stream};
use pennon_core::{Error, Result, Version, error};

use crate::{
    fetch::EncodedBatch,
    runtime::{MemoryBudget, MemoryClass},
};

/// A batch with less padding than this is counted with its connection.
const MIN_RESERVED_PADDING_BYTES: usize = 512 << 10;
/// A batch is held as arrays, as a message, and in the writer's buffer.
const BATCH_COPY_COUNT: usize = 3;

fn convert_error(cause: ArrowError) -> Error {
    error!(Internal, "cannot write an Arrow IPC stream: {cause}")
}

/// Returns the version that was read. The first batch is encoded at once, so that an error in the
/// schema gets a status. A later one breaks the connection.
pub(super) async fn encode_batches(
    batches: impl Iterator<Item = Result<EncodedBatch>> + Send + 'static,
    memory: Arc<MemoryBudget>,
) -> Result<(Version, Body)> {
    let encoder = PieceEncoder { batches: batches.peekable(), writer: None, memory };
    let (version, first_piece, encoder) = encoder.encode_piece().await?;
    if encoder.is_none() {
        return Ok((version, first_piece.into()));
    }
    let pieces = stream::try_unfold(encoder, |encoder| async {
        let Some(encoder) = encoder else { return Ok::<_, Error>(None) };
        encoder.encode_piece().await.map(|(_, piece, encoder)| Some((piece, encoder)))
    });
    Ok((version, Body::from_stream(stream::iter([Ok(first_piece)]).chain(pieces))))
}

struct PieceEncoder<I: Iterator> {
    batches: Peekable<I>,
    writer: Option<StreamWriter<Vec<u8>>>,
    memory: Arc<MemoryBudget>,
}

impl<I: Iterator<Item = Result<EncodedBatch>>> PieceEncoder<I> {
    /// Encodes one batch, and returns the encoder unless that was the last.
    async fn encode_piece(self) -> Result<(Version, Bytes, Option<Self>)> {
        let Self { mut batches, writer, memory } = self;
        let batch = batches.next().ok_or_else(|| error!(Internal, "a fetch has no batch"))??;
        let mut reservation = memory.create_empty_reservation(MemoryClass::Reply);
        if batch.padding_bytes >= MIN_RESERVED_PADDING_BYTES {
            let size_bytes = BATCH_COPY_COUNT.saturating_mul(batch.padding_bytes);
            reservation.resize(size_bytes.min(memory.get_max_bytes(MemoryClass::Reply))).await?;
        }
        let (version, batch) = (batch.get_version(), batch.decode_rows()?);
        let writer = writer.map_or_else(|| StreamWriter::try_new(Vec::new(), &batch.schema()), Ok);
        let mut writer = writer.map_err(convert_error)?;
        writer.write(&batch).map_err(convert_error)?;
        drop(batch);
        if batches.peek().is_some() {
            let piece = std::mem::take(writer.get_mut());
            reservation.shrink_to(piece.capacity());
            let encoder = Self { batches, writer: Some(writer), memory };
            return Ok((version, reservation.attach(piece.into()), Some(encoder)));
        }
        // This releases the memory of the fetch, so the last piece needs its own.
        drop(batches);
        let piece = writer.into_inner().map_err(convert_error)?;
        if reservation.get_size_bytes() == 0 {
            reservation.resize(piece.capacity()).await?;
        }
        reservation.shrink_to(piece.capacity());
        Ok((version, reservation.attach(piece.into()), None))
    }
}
