//! The messages of a vector search.

use bytes::{Buf, Bytes};
use pennon_core::{Result, TableId, ensure, error};
use pennon_transport::Body;
use serde::{Deserialize, Serialize};

use crate::service::{FetchReply, VersionSelector};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SearchQuery {
    #[serde(with = "packed_floats")]
    pub vector: Vec<f32>,
    /// The most rows to return.
    pub k: u32,
    /// `None` selects the only vector column with the dimension of `vector`.
    pub column: Option<String>,
    /// The top-level columns to return. `None` selects all.
    pub columns: Option<Vec<String>>,
    /// A SQL condition, which is applied before the top k.
    pub filter: Option<String>,
    /// `l2`, `cosine` or `dot`. `None` selects that of the column's index, or else `l2`.
    pub metric: Option<String>,
    /// The partitions of an index to scan, unless they have fewer than k matching rows.
    pub nprobes: Option<u32>,
    /// Whether to ignore the indexes, and compare all rows.
    pub is_exact: bool,
}

/// One string of little-endian floats. As a sequence, a vector would take an RPC thread longer to decode
/// than a fetch takes to answer.
mod packed_floats {
    use bytes::Bytes;
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(values: &[f32], serializer: S) -> Result<S::Ok, S::Error> {
        let elements = Vec::from_iter(values.iter().map(|value| value.to_le_bytes()));
        serializer.serialize_bytes(elements.as_flattened())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<f32>, D::Error> {
        let bytes = Bytes::deserialize(deserializer)?;
        match bytes.as_chunks() {
            (elements, []) => Ok(elements.iter().map(|it| f32::from_le_bytes(*it)).collect()),
            _ => Err(D::Error::invalid_length(bytes.len(), &"a multiple of 4 bytes")),
        }
    }
}

impl SearchQuery {
    pub fn new(vector: Vec<f32>, k: u32) -> Self {
        let (column, columns, filter, metric, nprobes, is_exact) = Default::default();
        Self { vector, k, column, columns, filter, metric, nprobes, is_exact }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SearchRequest {
    pub table_id: TableId,
    pub version: VersionSelector,
    pub query: SearchQuery,
    /// The reply includes the table's schema unless it has this hash.
    pub known_schema_hash: Option<u64>,
    /// The first rows of the query's `k` that earlier pages have returned. The reply has them too. The
    /// probes follow those of the first page, so that the pages do not overlap.
    #[serde(default)]
    pub offset: u32,
}

/// Its layout is the number of rows and their distances, little-endian, and then a fetch reply.
pub struct SearchReply {
    pub distances: Vec<f32>,
    /// Nearest first. None is absent.
    pub rows: FetchReply,
}

impl SearchReply {
    /// `rows` is an encoded [`FetchReply`].
    pub fn encode(distances: &[f32], mut rows: Body) -> Body {
        let mut prefix = (distances.len() as u32).to_le_bytes().to_vec();
        prefix.extend(distances.iter().flat_map(|distance| distance.to_le_bytes()));
        rows.parts.insert(0, prefix.into());
        rows
    }

    pub fn decode(mut bytes: Bytes) -> Result<Self> {
        let refuse = |cause| error!(Internal, "a search reply is truncated: {cause}");
        let row_count = bytes.try_get_u32_le().map_err(refuse)? as usize;
        let distances = (0..row_count).map(|_| bytes.try_get_f32_le().map_err(refuse));
        let distances = distances.collect::<Result<_>>()?;
        let rows = FetchReply::decode(bytes)?;
        let present_count = rows.iter_rows().flatten().count();
        ensure!(
            present_count == row_count,
            Internal,
            "a search reply has {row_count} distances for {present_count} rows"
        );
        Ok(Self { distances, rows })
    }
}
