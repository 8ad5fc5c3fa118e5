//! Projects rows into a fetch reply.

use std::sync::Arc;

use bytes::Bytes;
use pennon_core::{Result, RowId, Version, ensure, limits::MAX_FETCH_REPLY_BYTES, prefetch_bytes};
use pennon_proto::service::{FetchHeader, FetchReplyEncoder, FetchRequest};
use pennon_rows::Projection;
use pennon_transport::Body;

use super::Fetcher;
use crate::pages::Schemas;

/// The copy of each part of this size follows the prefetch of the next.
const COPY_STEP_BYTES: usize = 8 << 10;

/// The rows of a reply, each whole.
pub trait ReplyRows {
    /// A bound on the bytes that [`Self::push_row`] copies, apart from small parts.
    fn count_copied_bytes(&self) -> usize {
        0
    }

    /// Adds the next row.
    fn push_row(
        &mut self,
        encoder: &mut FetchReplyEncoder,
        row_id: RowId,
        projection: Option<&Projection>,
    ) -> Result<()>;
}

/// Rows in the cache's memory are copied. Prefetching the next row meanwhile makes the copy and the
/// send together cheaper than a send from cold memory: see journal/fetch-hit-path.md.
impl ReplyRows for std::slice::Iter<'_, &[u8]> {
    #[inline]
    fn count_copied_bytes(&self) -> usize {
        self.clone().map(|row| row.len()).sum()
    }

    #[inline]
    fn push_row(
        &mut self,
        encoder: &mut FetchReplyEncoder,
        row_id: RowId,
        projection: Option<&Projection>,
    ) -> Result<()> {
        let row = *self.next().expect("each present row id has a row");
        let Some(projection) = projection else {
            let next_row = self.as_slice().first().copied().unwrap_or_default();
            let later_parts = row.chunks(COPY_STEP_BYTES).skip(1);
            let mut next_parts = later_parts.chain(next_row.chunks(COPY_STEP_BYTES));
            let prefetch_next_part = |_: &_| prefetch_bytes(next_parts.next().unwrap_or_default());
            encoder.copy_row_parts(row_id, row.chunks(COPY_STEP_BYTES).inspect(prefetch_next_part));
            return Ok(());
        };
        encoder.copy_row_parts(
            row_id,
            projection.find_ranges(row)?.into_iter().map(|range| &row[range]),
        );
        Ok(())
    }
}

impl ReplyRows for std::vec::IntoIter<Option<Bytes>> {
    fn push_row(
        &mut self,
        encoder: &mut FetchReplyEncoder,
        row_id: RowId,
        projection: Option<&Projection>,
    ) -> Result<()> {
        let row = self.next().flatten().expect("each present row id has a row");
        match projection {
            None => encoder.push_row(row_id, row),
            Some(projection) => {
                let ranges = projection.find_ranges(&row)?;
                encoder.push_row_parts(row_id, ranges.into_iter().map(|range| row.slice(range)));
            }
        }
        Ok(())
    }
}

/// Rows that have only the requested columns already.
pub struct ProjectedRows(pub std::vec::IntoIter<Bytes>);

impl ReplyRows for ProjectedRows {
    fn push_row(
        &mut self,
        encoder: &mut FetchReplyEncoder,
        row_id: RowId,
        _: Option<&Projection>,
    ) -> Result<()> {
        encoder.push_row(row_id, self.0.next().expect("each present row id has a row"));
        Ok(())
    }
}

/// For a reply that has only row ids.
pub struct OmittedRows;

impl ReplyRows for OmittedRows {
    fn push_row(
        &mut self,
        encoder: &mut FetchReplyEncoder,
        row_id: RowId,
        _: Option<&Projection>,
    ) -> Result<()> {
        encoder.copy_row_parts(row_id, []);
        Ok(())
    }
}

pub struct ReplySchemas {
    hash: u64,
    /// `None` unless the request has a projection or lacks the schema, so that most fetches write
    /// no shared reference count.
    schemas: Option<Arc<Schemas>>,
}

impl ReplySchemas {
    #[inline]
    pub fn new(request: &FetchRequest, schemas: &Arc<Schemas>, hash: u64) -> Self {
        let is_needed = request.columns.is_some() || request.known_schema_hash != Some(hash);
        Self { hash, schemas: is_needed.then(|| schemas.clone()) }
    }
}

impl Fetcher {
    /// `rows` has one row for each `Some` of `row_ids`.
    #[inline]
    pub(super) fn encode_reply(
        &self,
        request: &FetchRequest,
        ReplySchemas { hash, schemas }: &ReplySchemas,
        version: Version,
        row_ids: impl ExactSizeIterator<Item = Option<RowId>>,
        mut rows: impl ReplyRows,
    ) -> Result<Body> {
        let header = FetchHeader {
            version,
            schema_hash: *hash,
            schema: (schemas.as_ref().filter(|_| request.known_schema_hash != Some(*hash)))
                .map(|schemas| schemas.ipc.clone()),
            placement_epoch: self
                .cluster
                .catalog
                .read_metadata(|metadata| metadata.placement_epoch),
        };
        let encode = |projection: Option<&Projection>| {
            let mut encoder = FetchReplyEncoder::new(&header, row_ids.len());
            encoder.reserve_copied_bytes(rows.count_copied_bytes());
            for row_id in row_ids {
                match row_id {
                    Some(row_id) => rows.push_row(&mut encoder, row_id, projection)?,
                    None => encoder.push_absent(),
                }
            }
            Ok(encoder.finish())
        };
        let body = match request.columns.as_ref().zip(schemas.as_ref()) {
            None => encode(None),
            Some((columns, schemas)) => {
                schemas.with_projection(columns, |projection| encode(Some(projection)))
            }
        }?;
        ensure!(
            body.get_size() <= MAX_FETCH_REPLY_BYTES,
            LimitExceeded,
            "a reply of {} bytes exceeds the limit of {MAX_FETCH_REPLY_BYTES}",
            body.get_size()
        );
        Ok(body)
    }
}
