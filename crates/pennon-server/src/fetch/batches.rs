//! A fetch as a series of small batches, for a caller that decodes rows as its client reads them.

use std::sync::Arc;

use arrow::array::RecordBatch;
use pennon_core::{Result, Version};
use pennon_proto::service::{FetchReplySplitter, FetchRequest};

use super::{FetchOrigin, FetchedRows, Fetcher};

const MAX_BATCH_BYTES: usize = 256 << 10;
const MAX_BATCH_ROW_COUNT: usize = 1024;

impl Fetcher {
    /// As [`Self::fetch`], with no copy of the whole reply. There is at least one batch, and the
    /// reply's memory stays reserved until the iterator is dropped.
    pub async fn fetch_batches(
        self: &Arc<Self>,
        request: FetchRequest,
    ) -> Result<impl Iterator<Item = Result<(Version, RecordBatch)>> + Send + use<>> {
        let request = FetchRequest { known_schema_hash: None, ..request };
        let body = self.answer_fetch(&request, FetchOrigin::Client, None).await?;
        let replies = FetchReplySplitter::new(body, MAX_BATCH_BYTES, MAX_BATCH_ROW_COUNT)?;
        Ok(replies.flat_map(move |reply| {
            decode_batches(
                reply.map(|reply| FetchedRows { reply, columns: request.columns.clone() }),
            )
        }))
    }
}

/// A null takes its type's whole width once it is decoded, so a small reply can be many batches.
fn decode_batches(
    rows: Result<FetchedRows>,
) -> impl Iterator<Item = Result<(Version, RecordBatch)>> {
    let mut next_index = Some(0);
    std::iter::from_fn(move || {
        let first_index = next_index.take()?;
        Some(rows.as_ref().map_err(Clone::clone).and_then(|rows| {
            let batch = rows.decode_batch(first_index, MAX_BATCH_BYTES)?;
            let row_count = rows.reply.iter_rows().flatten().count();
            next_index = Some(first_index + batch.num_rows()).filter(|&index| index < row_count);
            Ok((rows.get_version(), batch))
        }))
    })
}
