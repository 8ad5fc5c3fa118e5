//! Fetched rows as an Arrow IPC stream, encoded as the client reads it.

use std::sync::Arc;

use arrow::{array::RecordBatch, error::ArrowError, ipc::writer::StreamWriter};
use axum::body::Body;
use bytes::Bytes;
use futures::stream;
use pennon_core::{Error, Result, Version, error};

use crate::runtime::{MemoryBudget, MemoryClass};

fn convert_error(cause: ArrowError) -> Error {
    error!(Internal, "cannot write an Arrow IPC stream: {cause}")
}

/// Returns the version that was read. The first batch is encoded at once, so that an error in the
/// schema gets a status. A later one breaks the connection.
pub(super) async fn encode_batches(
    mut batches: impl Iterator<Item = Result<(Version, RecordBatch)>> + Send + 'static,
    memory: Arc<MemoryBudget>,
) -> Result<(Version, Body)> {
    let (version, batch) =
        batches.next().ok_or_else(|| error!(Internal, "a fetch has no batch"))??;
    let mut writer = StreamWriter::try_new(Vec::new(), &batch.schema()).map_err(convert_error)?;
    writer.write(&batch).map_err(convert_error)?;
    let mut batches = batches.peekable();
    if batches.peek().is_none() {
        drop(batches);
        return Ok((version, finish_stream(writer, &memory).await?.into()));
    }
    let pieces = stream::try_unfold(Some((writer, batches, memory)), |state| async {
        let Some((mut writer, mut batches, memory)) = state else { return Ok::<_, Error>(None) };
        let Some(batch) = batches.next() else {
            drop(batches);
            return Ok(Some((finish_stream(writer, &memory).await?, None)));
        };
        let piece = Bytes::from(std::mem::take(writer.get_mut()));
        writer.write(&batch?.1).map_err(convert_error)?;
        Ok(Some((piece, Some((writer, batches, memory)))))
    });
    Ok((version, Body::from_stream(pieces)))
}

/// The fetch has released its memory by now, so the last piece needs its own.
async fn finish_stream(writer: StreamWriter<Vec<u8>>, memory: &Arc<MemoryBudget>) -> Result<Bytes> {
    let piece = writer.into_inner().map_err(convert_error)?;
    Ok(memory.reserve(MemoryClass::Reply, piece.capacity()).await?.attach(piece.into()))
}
