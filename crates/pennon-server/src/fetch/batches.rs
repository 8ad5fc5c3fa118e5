//! A fetch as a series of small batches, for a caller that decodes rows as its client reads them.

use std::{ops::Range, sync::Arc};

use arrow::{array::RecordBatch, datatypes::DataType};
use pennon_core::{Result, RowId, Version};
use pennon_proto::service::{FetchReplySplitter, FetchRequest};
use pennon_rows::RowCodec;

use super::{FetchOrigin, FetchedRows, Fetcher};

const MAX_BATCH_BYTES: usize = 256 << 10;
const MAX_BATCH_ROW_COUNT: usize = 1024;

impl Fetcher {
    /// As [`Self::fetch`], with no copy of the whole reply. There is at least one batch, and the
    /// reply's memory stays reserved until the iterator is dropped. `has_passed_barrier` tells that a read
    /// barrier has begun and passed since the request arrived.
    pub async fn fetch_batches(
        self: &Arc<Self>,
        request: FetchRequest,
        has_passed_barrier: bool,
    ) -> Result<impl Iterator<Item = Result<EncodedBatch>> + Send + use<>> {
        let request = FetchRequest { known_schema_hash: None, ..request };
        let body =
            self.trace_fetch(&request, FetchOrigin::Client, None, has_passed_barrier).await?;
        let replies = FetchReplySplitter::new(body, MAX_BATCH_BYTES, MAX_BATCH_ROW_COUNT)?;
        Ok(replies.flat_map(move |reply| {
            split_into_batches(
                reply.map(|reply| FetchedRows { reply, columns: request.columns.clone() }),
            )
        }))
    }
}

/// A null takes its type's whole width once it is decoded, so a small reply can be many batches.
fn split_into_batches(rows: Result<FetchedRows>) -> impl Iterator<Item = Result<EncodedBatch>> {
    let source = rows.and_then(|rows| Ok(Arc::new((rows.build_codec()?, rows))));
    let mut next_index = Some(0);
    std::iter::from_fn(move || {
        let first_index = next_index.take()?;
        Some(source.clone().map(|source| {
            let (codec, fetched) = &*source;
            let rows: Vec<_> =
                fetched.reply.iter_rows().flatten().skip(first_index).map(|row| row.1).collect();
            let (row_count, decoded_bytes) = codec.measure_leading_rows(&rows, MAX_BATCH_BYTES);
            let encoded_bytes: usize = rows[..row_count].iter().map(|row| row.len()).sum();
            let indexes = first_index..first_index + row_count;
            next_index = (row_count < rows.len()).then_some(indexes.end);
            EncodedBatch { padding_bytes: decoded_bytes - encoded_bytes, indexes, source }
        }))
    })
}

pub struct EncodedBatch {
    source: Arc<(RowCodec, FetchedRows)>,
    indexes: Range<usize>,
    /// What its nulls add to the reserved size of its rows once they are decoded.
    pub padding_bytes: usize,
}

impl EncodedBatch {
    pub fn get_version(&self) -> Version {
        self.source.1.get_version()
    }

    pub fn decode_rows(self) -> Result<RecordBatch> {
        Self::decode_together(&[self])
    }

    /// One batch, with one dictionary for each dictionary field. `batches` must not be empty.
    pub fn decode_together(batches: &[Self]) -> Result<RecordBatch> {
        FetchedRows::decode_batch(&batches[0].source.0, batches.iter().flat_map(Self::iter_rows))
    }

    pub fn has_dictionary(&self) -> bool {
        let fields = self.source.0.get_schema().flattened_fields();
        fields.iter().any(|field| matches!(field.data_type(), DataType::Dictionary(..)))
    }

    pub fn measure_encoded_bytes(&self) -> usize {
        self.iter_rows().map(|(_, row)| row.len()).sum()
    }

    fn iter_rows(&self) -> impl Iterator<Item = (RowId, &[u8])> {
        self.source.1.reply.iter_rows().flatten().take(self.indexes.end).skip(self.indexes.start)
    }
}
