//! Projects rows into a fetch reply.

use bytes::Bytes;
use pennon_core::{Result, RowId, Version, ensure, limits::MAX_FETCH_REPLY_BYTES};
use pennon_proto::{
    service::{FetchHeader, FetchReplyEncoder, FetchRequest},
    transport::Body,
};
use pennon_rows::Projection;

use crate::{Node, Schemas};

impl Node {
    /// `rows` has one whole row for each `Some` of `row_ids`.
    #[inline]
    pub(super) fn encode_reply(
        &self,
        request: &FetchRequest,
        schemas: &Schemas,
        version: Version,
        row_ids: impl ExactSizeIterator<Item = Option<RowId>>,
        rows: impl IntoIterator<Item = Bytes>,
    ) -> Result<Body> {
        let schema_hash = schemas.definition.schema_hash;
        let header = FetchHeader {
            version,
            schema_hash,
            schema: (request.known_schema_hash != Some(schema_hash)).then(|| schemas.ipc.clone()),
            placement_epoch: self.catalog.read_metadata(|metadata| metadata.placement_epoch),
        };
        let encode = |projection: Option<&Projection>| {
            let mut encoder = FetchReplyEncoder::new(&header, row_ids.len());
            let mut rows = rows.into_iter();
            for row_id in row_ids {
                match (row_id.and_then(|row_id| Some((row_id, rows.next()?))), projection) {
                    (None, _) => encoder.push_absent(),
                    (Some((row_id, row)), None) => encoder.push_row(row_id, row),
                    (Some((row_id, row)), Some(projection)) => {
                        let ranges = projection.find_ranges(&row)?;
                        encoder.push_row_parts(
                            row_id,
                            ranges.into_iter().map(|range| row.slice(range)),
                        );
                    }
                }
            }
            Ok(encoder.finish())
        };
        let body = match &request.columns {
            None => encode(None),
            Some(columns) => {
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
