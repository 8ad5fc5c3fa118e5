//! The Namespace API's `QueryTable`, for vector searches.

use std::sync::Arc;

use arrow::{error::ArrowError, ipc::writer::FileWriter};
use axum::{
    http::header::CONTENT_TYPE,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use pennon_core::{Result, TableInfo, Version, ensure, error};
use pennon_lance::namespace_models::{QueryTableRequestColumns, QueryTableRequestVector};
use pennon_proto::{
    search::{SearchQuery, SearchRequest},
    service::{RowSelector, VersionSelector},
};
use pennon_rows::{DISTANCE_COLUMN, append_distances};
use pennon_search::ENGINE_ADVICE;
use serde::Deserialize;

use super::{call::refuse_branch, error::ApiResult, json::JsonCall, parameters::TABLE_ID_HEADER};
use crate::{
    fetch::{EncodedBatch, Fetcher},
    runtime::{MemoryBudget, MemoryClass},
    search::SearchHits,
};

const ROW_ID_COLUMN: &str = "_rowid";
/// A batch is held as arrays and as a message, and the file's buffer doubles.
const BATCH_COPY_COUNT: usize = 2;

/// The specification has an object where LanceDB's `db://` client sends a list.
#[derive(Deserialize)]
#[serde(untagged)]
enum ListOrObject<Element, Object> {
    List(Vec<Element>),
    Object(Object),
}

#[derive(Deserialize)]
pub(super) struct QueryRequest {
    vector: Option<ListOrObject<f32, QueryTableRequestVector>>,
    k: u64,
    offset: Option<u32>,
    vector_column: Option<String>,
    columns: Option<ListOrObject<String, QueryTableRequestColumns>>,
    filter: Option<String>,
    prefilter: Option<bool>,
    distance_type: Option<String>,
    nprobes: Option<u32>,
    minimum_nprobes: Option<u32>,
    bypass_vector_index: Option<bool>,
    with_row_id: Option<bool>,
    version: Option<Version>,
    branch: Option<String>,
    lower_bound: Option<f32>,
    upper_bound: Option<f32>,
    full_text_query: Option<serde_json::Value>,
    // These allow a less exact answer than a search gives.
    #[serde(rename = "maximum_nprobes")]
    _maximum_nprobes: Option<u32>,
    #[serde(rename = "refine_factor")]
    _refine_factor: Option<u32>,
    #[serde(rename = "ef")]
    _ef: Option<u32>,
    #[serde(rename = "fast_search")]
    _fast_search: Option<bool>,
}

impl QueryRequest {
    /// Also returns whether the reply has `_rowid`.
    fn build_query(&self) -> Result<(SearchQuery, bool)> {
        refuse_branch(self.branch.as_deref())?;
        let vector = match &self.vector {
            Some(ListOrObject::List(vector)) => Some(vector),
            Some(ListOrObject::Object(it)) => {
                it.single_vector.as_ref().filter(|_| it.multi_vector.is_none())
            }
            None => None,
        };
        let (mut columns, has_aliases) = match &self.columns {
            Some(ListOrObject::List(names)) => (Some(names.clone()), false),
            Some(ListOrObject::Object(it)) => {
                (it.column_names.clone(), it.column_aliases.is_some() || it.column_names.is_none())
            }
            None => (None, false),
        };
        for (is_requested, feature) in [
            (self.full_text_query.is_some(), "full_text_query"),
            (vector.is_none_or(Vec::is_empty), "a query with no vector or with several"),
            (self.lower_bound.or(self.upper_bound).is_some(), "a bound on the distance"),
            (has_aliases, "an alias or an expression in columns"),
            (self.filter.is_some() && self.prefilter == Some(false), "a filter after the top k"),
        ] {
            ensure!(!is_requested, Unsupported, "{feature} is not supported; {ENGINE_ADVICE}");
        }
        let has_row_ids = self.with_row_id == Some(true)
            || columns.iter().flatten().any(|it| it == ROW_ID_COLUMN);
        columns
            .iter_mut()
            .for_each(|names| names.retain(|it| it != ROW_ID_COLUMN && it != DISTANCE_COLUMN));
        let query = SearchQuery {
            vector: vector.cloned().unwrap_or_default(),
            k: u32::try_from(self.k).unwrap_or(u32::MAX).saturating_add(self.offset.unwrap_or(0)),
            column: self.vector_column.clone(),
            columns,
            filter: self.filter.clone(),
            metric: self.distance_type.clone(),
            nprobes: self.minimum_nprobes.or(self.nprobes),
            is_exact: self.bypass_vector_index == Some(true),
        };
        Ok((query, has_row_ids))
    }
}

pub(super) async fn query_table(
    JsonCall(call, request): JsonCall<QueryRequest>,
) -> ApiResult<Response> {
    let (call, request, (query, has_row_ids)) = (&call, &request, &request.build_query()?);
    let search_table = |info: Arc<TableInfo>| async move {
        call.check_pinned_version(&info, request.version)?;
        let version = request.version.map_or(VersionSelector::Latest, VersionSelector::Pinned);
        let search = SearchRequest {
            table_id: info.id,
            version,
            query: query.clone(),
            known_schema_hash: None,
            offset: request.offset.unwrap_or(0),
        };
        let memory = call.services.runtime.memory.clone();
        let (offset, has_row_ids) = (search.offset as usize, *has_row_ids);
        let encode = move |fetcher, hits| encode_hits(fetcher, memory, hits, offset, has_row_ids);
        let (version, file) = call.services.searcher.run_search(search, encode).await?;
        call.services.authorizer.confirm_read(&call.principal, info.id)?;
        let headers = [
            (CONTENT_TYPE.as_str(), "application/vnd.apache.arrow.file".to_owned()),
            ("x-pennon-version", version.to_string()),
            (TABLE_ID_HEADER, info.id.to_string()),
        ];
        Ok((headers, file).into_response())
    };
    Ok(call.read_table_version(request.version, search_table).await?)
}

/// The version, and the hits from `offset` on as an Arrow IPC file.
async fn encode_hits(
    fetcher: Arc<Fetcher>,
    memory: Arc<MemoryBudget>,
    SearchHits { mut fetch, distances, .. }: SearchHits,
    offset: usize,
    has_row_ids: bool,
) -> Result<(Version, Bytes)> {
    let convert_error =
        |cause: ArrowError| error!(Internal, "cannot write an Arrow IPC file: {cause}");
    let offset = offset.min(distances.len());
    if let RowSelector::RowIds(row_ids) = &mut fetch.rows {
        row_ids.drain(..offset);
    }
    let (mut distances, mut output) = (&distances[offset..], None);
    let mut reservation = memory.create_empty_reservation(MemoryClass::Reply);
    let mut batches = fetcher.fetch_batches(fetch, false).await?;
    while let Some(batch) = batches.next().transpose()? {
        // An IPC file cannot replace a dictionary, so such a reply is one batch.
        let joined_count = if batch.has_dictionary() { usize::MAX } else { 0 };
        let parts = std::iter::once(Ok(batch)).chain(batches.by_ref().take(joined_count));
        let parts: Vec<_> = parts.collect::<Result<_>>()?;
        let added_bytes = parts.iter().map(|part| part.padding_bytes).sum::<usize>()
            + parts[1..].iter().map(EncodedBatch::measure_encoded_bytes).sum::<usize>();
        // The fetch holds memory of this class, so a wait could block the other holders.
        reservation.try_resize(reservation.get_size_bytes() + BATCH_COPY_COUNT * added_bytes)?;
        let (version, mut rows) = (parts[0].get_version(), EncodedBatch::decode_together(&parts)?);
        let batch_distances = distances.split_off(..rows.num_rows()).unwrap_or_default();
        if !has_row_ids {
            rows.remove_column(rows.num_columns() - 1);
        }
        let rows = append_distances(rows, batch_distances)?;
        let (_, writer) = match &mut output {
            Some(output) => output,
            None => output.insert((
                version,
                FileWriter::try_new(Vec::new(), rows.schema_ref()).map_err(convert_error)?,
            )),
        };
        writer.write(&rows).map_err(convert_error)?;
        reservation.try_resize(writer.get_ref().capacity())?;
    }
    let (version, writer) = output.ok_or_else(|| error!(Internal, "a fetch has no batch"))?;
    Ok((version, reservation.attach(writer.into_inner().map_err(convert_error)?.into())))
}
