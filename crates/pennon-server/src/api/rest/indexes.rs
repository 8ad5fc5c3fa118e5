//! Creating, listing and dropping indexes.

use axum::{Json, extract::Path};
use pennon_core::{
    IndexRequest, IndexSummary, Permission, Result, TextIndexOptions, VectorIndexOptions, error,
};
use pennon_lance::namespace_models::*;
use serde::Deserialize;

use super::{
    call::{Call, parse_version, refuse_branch},
    error::{ApiResult, add_retry_hint},
    json::JsonCall,
    versions::read_table_state,
    write_target::find_landed_table,
};
use crate::{api::indexing::authorize_index_change, lance_commit::IndexChange};

#[derive(Deserialize)]
pub(super) struct IndexPath {
    index_name: String,
}

fn convert_count(name: &str, value: Option<i32>) -> Result<Option<u32>> {
    let count = value.map(u32::try_from).transpose();
    count.map_err(|_| error!(InvalidInput, "{name} must not be negative"))
}

async fn change_index(call: &Call, name: String, request: Option<IndexRequest>) -> Result<()> {
    let transaction_id = call.get_transaction_id()?;
    let info = call.resolve_table(Permission::Write).await;
    let landed_table = find_landed_table(call, call.parse_transaction_id()?, info.as_deref()).await;
    let table_id = match landed_table.map_err(|error| add_retry_hint(error, transaction_id))? {
        Some((table_id, ..)) => table_id,
        None => info?.id,
    };
    let change = IndexChange { table_id, name, request, transaction_id: Some(transaction_id) };
    let result = authorize_index_change(&call.services, &call.principal, change).await;
    result.map_err(|error| add_retry_hint(error, transaction_id))
}

pub(super) async fn create_index(
    JsonCall(call, request): JsonCall<CreateTableIndexRequest>,
) -> ApiResult<Json<CreateTableIndexResponse>> {
    refuse_branch(request.branch.as_deref())?;
    let vector_options = VectorIndexOptions {
        metric: request.distance_type,
        num_partitions: convert_count("num_partitions", request.num_partitions)?,
        target_partition_size: convert_count(
            "target_partition_size",
            request.target_partition_size,
        )?,
        num_sub_vectors: convert_count("num_sub_vectors", request.num_sub_vectors)?,
        num_bits: convert_count("num_bits", request.num_bits)?,
        sample_rate: convert_count("sample_rate", request.sample_rate)?,
        max_iters: convert_count("max_iterations", request.max_iterations)?,
        m: convert_count("m", request.m)?,
        ef_construction: convert_count("ef_construction", request.ef_construction)?,
    };
    let text_options = TextIndexOptions {
        with_position: request.with_position,
        base_tokenizer: request.base_tokenizer,
        language: request.language,
        max_token_length: convert_count("max_token_length", request.max_token_length)?,
        lower_case: request.lower_case,
        stem: request.stem,
        remove_stop_words: request.remove_stop_words,
        ascii_folding: request.ascii_folding,
    };
    let (column, index_type) = (request.column, request.index_type);
    let index =
        IndexRequest { is_rebuild: false, column, index_type, vector_options, text_options };
    let name = request.name.unwrap_or_else(|| index.format_default_name());
    change_index(&call, name, Some(index)).await?;
    Ok(Json(Default::default()))
}

pub(super) async fn drop_index(
    Path(IndexPath { index_name }): Path<IndexPath>,
    JsonCall(call, request): JsonCall<DropTableIndexRequest>,
) -> ApiResult<Json<DropTableIndexResponse>> {
    refuse_branch(request.branch.as_deref())?;
    change_index(&call, index_name, None).await?;
    Ok(Json(Default::default()))
}

async fn read_indexes(call: &Call, version: Option<i64>) -> Result<Vec<IndexSummary>> {
    let (_, state) = read_table_state(call, version.map(parse_version).transpose()?).await?;
    call.services.committer.list_indexes(&state).await
}

pub(super) async fn list_indexes(
    JsonCall(call, request): JsonCall<ListTableIndicesRequest>,
) -> ApiResult<Json<ListTableIndicesResponse>> {
    refuse_branch(request.branch.as_deref())?;
    let start_after = call.get_parameter::<String>("page_token")?.or(request.page_token);
    let page_size = call.get_page_size(request.limit)?;
    let mut summaries = read_indexes(&call, request.version).await?;
    summaries.retain(|index| Some(&index.name) > start_after.as_ref());
    let page_token = (summaries.len() > page_size).then(|| summaries[page_size - 1].name.clone());
    let convert_summary = |index: IndexSummary| IndexContent {
        index_uuid: index.segments.first().map(|it| it.uuid.clone()).unwrap_or_default(),
        status: if index.request.is_some() { "pending" } else { "done" }.into(),
        num_indexed_rows: Some(index.count_indexed_rows() as i64),
        num_unindexed_rows: Some(index.unindexed_row_count as i64),
        num_segments: Some(index.segments.len() as i32),
        index_name: index.name,
        columns: index.columns,
        index_type: Some(index.index_type),
        ..Default::default()
    };
    let indexes = summaries.into_iter().take(page_size).map(convert_summary).collect();
    Ok(Json(ListTableIndicesResponse { indexes, page_token, ..Default::default() }))
}

pub(super) async fn describe_index_stats(
    Path(IndexPath { index_name }): Path<IndexPath>,
    JsonCall(call, request): JsonCall<DescribeTableIndexStatsRequest>,
) -> ApiResult<Json<DescribeTableIndexStatsResponse>> {
    refuse_branch(request.branch.as_deref())?;
    let index =
        read_indexes(&call, request.version).await?.into_iter().find(|it| it.name == index_name);
    let index = index.ok_or_else(|| error!(NotFound, "index {index_name:?} does not exist"))?;
    Ok(Json(DescribeTableIndexStatsResponse {
        num_indexed_rows: Some(index.count_indexed_rows() as i64),
        num_unindexed_rows: Some(index.unindexed_row_count as i64),
        num_indices: Some(index.segments.len() as i32),
        index_type: Some(index.index_type),
        ..Default::default()
    }))
}
