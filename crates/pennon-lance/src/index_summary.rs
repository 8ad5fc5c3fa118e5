//! Describes a table's indexes, and records requests for them in its configuration.

use std::{collections::BTreeMap, sync::Arc};

use arrow::datatypes::DataType;
use lance_core::datatypes::{Field, Schema, parse_field_path};
use lance_table::format::{
    Manifest,
    pb::transaction::{CreateIndex, Operation, UpdateConfig},
    pb_actions::{UpdateMap, UpdateMapEntry},
};
use pennon_core::{
    FragmentId, Index, IndexRequest, IndexSummary, Intent, Result, SegmentSummary, TableDefinition,
    TableState, TransactionId, Version, ensure, error,
};
use roaring::RoaringBitmap;
use serde_json::json;

use crate::{
    definition::{decode_definition, extract_definition},
    error::Context,
    fence::build_unchanged_version,
    index::{build_index_message, decode_index_message},
    stale_entries::{has_unmasked_entries, needs_repair},
    translate::build_index_operation,
};

/// The name of the index follows. The value is an [`IndexRequest`] as JSON.
const REQUEST_KEY_PREFIX: &str = "pennon.index_request.";
/// The name of the index follows. The value is the request's `column` and its field id, as JSON.
const FIELD_KEY_PREFIX: &str = "pennon.index_field.";
const MAX_NAME_BYTES: usize = 255;
const MAX_INDEX_COUNT: usize = 64;

pub(crate) fn is_system_index(name: &str) -> bool {
    name.starts_with("__lance")
}

fn parse_request(json: &str) -> Option<IndexRequest> {
    serde_json::from_str::<IndexRequest>(json).ok()?.normalize().ok()
}

/// The current path of the field that `column` named when it was requested, unless that was dropped.
fn resolve_column(
    definition: &TableDefinition,
    schema: &Schema,
    column: &str,
    field_id: Option<i32>,
) -> Option<String> {
    let current_id = schema.field(column).map(|field| field.id);
    if current_id.is_some() && field_id.is_none_or(|id| Some(id) == current_id) {
        return Some(column.into());
    }
    // An overwrite gives the ids to other columns, and leaves no former names.
    let names = parse_field_path(column).ok()?;
    let has_had_name = |field: &Field, name: &String| {
        field.name == *name || definition.former_field_names.contains(&(field.id, name.clone()))
    };
    let is_match = |id: &i32| {
        schema.field_ancestry_by_id(*id).is_some_and(|fields| {
            fields.len() == names.len()
                && fields.iter().zip(&names).all(|(field, name)| has_had_name(field, name))
        })
    };
    let ids = schema.field_ids().into_iter().filter(|id| field_id.is_none_or(|it| it == *id));
    schema.field_path(ids.into_iter().find(is_match)?).ok()
}

/// A Lance client can write any configuration, so a request that is not valid is ignored. So is one
/// whose column has been dropped.
pub(crate) fn list_requests(
    definition: &TableDefinition,
) -> Result<BTreeMap<String, IndexRequest>> {
    let (config, schema) = (decode_definition(definition)?.config, decode_schema(definition)?);
    let resolve_request = |(key, value): (&String, &String)| {
        let name = key.strip_prefix(REQUEST_KEY_PREFIX).filter(|it| !is_system_index(it))?;
        let mut request = parse_request(value)?;
        if !request.is_rebuild {
            // Release 2dfe3a81 sets a request without this key, or leaves that of an earlier one.
            let field = config.get(&format!("{FIELD_KEY_PREFIX}{name}"));
            let field = field.and_then(|it| serde_json::from_str::<(String, i32)>(it).ok());
            let field_id = field.filter(|it| it.0 == request.column).map(|it| it.1);
            request.column = resolve_column(definition, &schema, &request.column, field_id)?;
        }
        Some((name.to_owned(), request))
    };
    Ok(config.iter().filter_map(resolve_request).collect())
}

/// Whether the table has an index, or may have a request for one. It decodes nothing.
pub fn may_have_indexes(state: &TableState) -> bool {
    !state.indices.is_empty() || may_have_requests(&state.definition)
}

pub(crate) fn may_have_requests(definition: &TableDefinition) -> bool {
    memchr::memmem::find(&definition.lance_manifest, REQUEST_KEY_PREFIX.as_bytes()).is_some()
}

/// `definition` with the request for index `name` set or removed, and the same change for a transaction.
pub(crate) fn set_request(
    definition: &TableDefinition,
    name: &str,
    request: Option<&IndexRequest>,
) -> Result<(Arc<TableDefinition>, Operation)> {
    let schema = decode_schema(definition)?;
    let field = request.and_then(|it| Some(json!([it.column, schema.field(&it.column)?.id])));
    let values = [(REQUEST_KEY_PREFIX, request.map(|it| json!(it))), (FIELD_KEY_PREFIX, field)];
    let update_entries = Vec::from(values.map(|(prefix, value)| UpdateMapEntry {
        key: format!("{prefix}{name}"),
        value: value.map(|value| value.to_string()),
    }));
    let mut manifest = decode_definition(definition)?;
    for UpdateMapEntry { key, value } in &update_entries {
        manifest.config.remove(key);
        manifest.config.extend(value.clone().map(|value| (key.clone(), value)));
    }
    let lance_manifest = extract_definition(&manifest)?.lance_manifest;
    let updates = UpdateMap { update_entries, replace: false };
    Ok((
        Arc::new(TableDefinition { lance_manifest, ..definition.clone() }),
        Operation::UpdateConfig(UpdateConfig {
            config_updates: Some(updates),
            ..Default::default()
        }),
    ))
}

fn decode_schema(definition: &TableDefinition) -> Result<Schema> {
    let manifest = Manifest::try_from(decode_definition(definition)?);
    Ok(manifest.or_internal("cannot parse the table's schema")?.schema)
}

pub(crate) fn count_live_rows(state: &TableState, fragment_ids: &RoaringBitmap) -> u64 {
    let fragments = fragment_ids.iter().filter_map(|id| state.fragments.get(&FragmentId(id)));
    fragments.map(|fragment| u64::from(fragment.get_live_row_count())).sum()
}

fn summarize_segment(state: &TableState, index: &Index) -> Result<SegmentSummary> {
    let message = build_index_message(state, index)?;
    let fragment_ids = index.fragment_ids.as_ref();
    Ok(SegmentSummary {
        uuid: index.uuid.to_string(),
        // Lance takes a segment that records no coverage to cover everything.
        live_row_count: fragment_ids
            .map_or_else(|| state.count_live_rows(), |ids| count_live_rows(state, ids)),
        dataset_version: Version(message.dataset_version),
        index_version: message.index_version.unwrap_or(0),
        field_ids: message.fields,
        covering_field_ids: message.covering_fields,
        fragment_ids: fragment_ids.into_iter().flatten().collect(),
        files: message.files.into_iter().map(|file| (file.path, file.size_bytes)).collect(),
        details: message.index_details.map(|details| (details.type_url, details.value)),
        has_unmasked_entries: has_unmasked_entries(index)?,
    })
}

fn format_index_type(segment: &SegmentSummary) -> String {
    let Some((type_url, _)) = &segment.details else { return "UNKNOWN".into() };
    let message_name = type_url.rsplit('.').next().unwrap_or_default().to_uppercase();
    match message_name.trim_end_matches("INDEXDETAILS") {
        "LABELLIST" => "LABEL_LIST".into(),
        name => name.into(),
    }
}

/// The indexes and the requested indexes of `state`, sorted by name.
pub fn summarize_indexes(state: &TableState) -> Result<Vec<IndexSummary>> {
    let (schema, row_count) = (decode_schema(&state.definition)?, state.count_live_rows());
    let mut summaries = BTreeMap::new();
    let create_summary = |name: &str, columns, index_type, request| IndexSummary {
        name: name.into(),
        columns,
        index_type,
        request,
        segments: Vec::new(),
        unindexed_row_count: row_count,
        failure_count: 0,
        error: None,
    };
    let (rebuilds, requests): (BTreeMap<_, _>, _) =
        list_requests(&state.definition)?.into_iter().partition(|it| it.1.is_rebuild);
    for (name, request) in requests {
        let (columns, index_type) = (vec![request.column.clone()], request.index_type.clone());
        summaries.insert(name.clone(), create_summary(&name, columns, index_type, Some(request)));
    }
    for index in state.indices.iter().filter(|index| !is_system_index(&index.name)) {
        let segment = summarize_segment(state, index)?;
        let summary = summaries.entry(index.name.clone()).or_insert_with(|| {
            let columns = segment.field_ids.iter().filter_map(|id| schema.field_path(*id).ok());
            create_summary(&index.name, columns.collect(), format_index_type(&segment), None)
        });
        if summary.request.is_none() {
            summary.unindexed_row_count =
                summary.unindexed_row_count.saturating_sub(segment.live_row_count);
        }
        summary.segments.push(segment);
    }
    for summary in summaries.values_mut().filter(|summary| summary.request.is_none()) {
        if rebuilds.contains_key(&summary.name) || needs_repair(state, &summary.name)? {
            let request = IndexRequest::new(summary.columns.concat(), &summary.index_type);
            summary.request = Some(IndexRequest { is_rebuild: true, ..request });
            summary.unindexed_row_count = row_count;
        }
    }
    Ok(summaries.into_values().collect())
}

fn check_column(schema: &Schema, request: &IndexRequest) -> Result<()> {
    use DataType::*;
    let IndexRequest { column, index_type, .. } = request;
    let field = schema.field(column);
    let data_type = field
        .ok_or_else(|| error!(ColumnNotFound, "the table has no column {column:?}"))?
        .data_type();
    let item_type = match &data_type {
        List(item) | LargeList(item) => Some(item.data_type()),
        _ => None,
    };
    let value_type = item_type.unwrap_or(&data_type);
    let is_supported = match index_type.as_str() {
        "INVERTED" => value_type.is_string() || data_type == LargeBinary,
        "NGRAM" => data_type.is_string(),
        "LABEL_LIST" => item_type.is_some(),
        _ if request.is_vector_index() => matches!(
            value_type,
            FixedSizeList(item, _) if item.data_type().is_floating() || *item.data_type() == UInt8
        ),
        _ => !data_type.is_nested(),
    };
    ensure!(
        is_supported,
        InvalidInput,
        "index_type {index_type} does not support column {column:?} of type {data_type}"
    );
    Ok(())
}

/// A commit on `parent` that records `request`, or `None` if it is recorded already.
pub fn build_index_request_commit(
    parent: &TableState,
    transaction_id: TransactionId,
    name: &str,
    request: IndexRequest,
) -> Result<Option<Intent>> {
    let request = request.normalize()?;
    ensure!(
        (1..=MAX_NAME_BYTES).contains(&name.len()) && !is_system_index(name),
        InvalidInput,
        "the name of an index must have 1 to {MAX_NAME_BYTES} bytes, and not start with __lance"
    );
    let schema = decode_schema(&parent.definition)?;
    if !request.is_rebuild {
        check_column(&schema, &request)?;
    }
    let summaries = summarize_indexes(parent)?;
    match summaries.iter().find(|summary| summary.name == name) {
        Some(summary) if summary.request.as_ref() == Some(&request) => return Ok(None),
        // A rebuild must neither replace a user's request nor bring back a dropped index.
        Some(summary) if request.is_rebuild && summary.request.is_some() => return Ok(None),
        None if request.is_rebuild => return Ok(None),
        Some(_) if request.is_rebuild => {}
        Some(summary) => {
            let field_id = schema.field(&request.column).map(|field| field.id);
            ensure!(
                summary.segments.iter().all(|it| it.field_ids.first().copied() == field_id),
                AlreadyExists,
                "index {name:?} exists on another column"
            );
        }
        None => ensure!(
            summaries.len() < MAX_INDEX_COUNT,
            LimitExceeded,
            "the table has {MAX_INDEX_COUNT} indexes"
        ),
    }
    let (definition, operation) = set_request(&parent.definition, name, Some(&request))?;
    Ok(Some(build_index_commit(parent, transaction_id, operation, Some(definition), None)))
}

/// A commit on `parent` that removes the request to rebuild index `name`, if there is one.
pub fn build_rebuild_withdrawal_commit(
    parent: &TableState,
    transaction_id: TransactionId,
    name: &str,
) -> Result<Option<Intent>> {
    if list_requests(&parent.definition)?.get(name).is_none_or(|request| !request.is_rebuild) {
        return Ok(None);
    }
    let (definition, operation) = set_request(&parent.definition, name, None)?;
    Ok(Some(build_index_commit(parent, transaction_id, operation, Some(definition), None)))
}

/// A commit on `parent` that removes one request whose column, or whose index to rebuild, has been dropped.
/// A later column or index of that name would otherwise inherit it.
pub fn build_obsolete_request_commit(
    parent: &TableState,
    transaction_id: TransactionId,
) -> Result<Option<Intent>> {
    if !may_have_requests(&parent.definition) {
        return Ok(None);
    }
    let (config, summaries) =
        (decode_definition(&parent.definition)?.config, summarize_indexes(parent)?);
    // A later release may have written a request that this one cannot read.
    let is_obsolete = |(key, value): &(&String, &String)| {
        key.strip_prefix(REQUEST_KEY_PREFIX).is_some_and(|name| {
            parse_request(value).is_some()
                && !summaries.iter().any(|it| it.name == name && it.request.is_some())
        })
    };
    let Some((key, _)) = config.iter().find(is_obsolete) else { return Ok(None) };
    let (definition, operation) =
        set_request(&parent.definition, &key[REQUEST_KEY_PREFIX.len()..], None)?;
    Ok(Some(build_index_commit(parent, transaction_id, operation, Some(definition), None)))
}

/// A commit on `parent` that requests a rebuild of each index that the renumbering after `old_state`
/// has dropped. Each gets one of its segments back, which has its options and covers no fragment.
pub fn build_index_restoration_commit(
    old_state: &TableState,
    parent: &TableState,
    transaction_id: TransactionId,
) -> Result<Option<Intent>> {
    let (mut definition, mut indices) = (parent.definition.clone(), Vec::clone(&parent.indices));
    let (schema, requests) = (decode_schema(&definition)?, list_requests(&definition)?);
    let old_schema = decode_schema(&old_state.definition)?;
    let is_kept = |id: &i32| {
        let old_path = old_schema.field_path(*id).unwrap_or_default();
        resolve_column(&parent.definition, &schema, &old_path, Some(*id)).is_some()
    };
    for name in &parent.numbering.dropped_index_names {
        let Some(old) = old_state.indices.iter().rfind(|old| old.name == *name) else { continue };
        if decode_index_message(old)?.fields.iter().all(is_kept)
            && requests.get(name).is_none_or(|request| request.is_rebuild)
        {
            indices.push(Index { fragment_ids: Some(RoaringBitmap::new()), ..old.clone() });
            let request = IndexRequest { is_rebuild: true, ..Default::default() };
            (definition, _) = set_request(&definition, name, Some(&request))?;
        }
    }
    if indices.len() == parent.indices.len() {
        return Ok(None);
    }
    let operation = build_index_operation(parent, &indices)?;
    Ok(Some(build_index_commit(parent, transaction_id, operation, Some(definition), Some(indices))))
}

/// A commit on `parent` that removes the segments of index `name` and the request for it.
pub fn build_index_drop_commit(
    parent: &TableState,
    transaction_id: TransactionId,
    name: &str,
) -> Result<Intent> {
    let (removed, kept): (Vec<_>, Vec<_>) =
        parent.indices.iter().cloned().partition(|it| it.name == name && !is_system_index(name));
    let is_requested = list_requests(&parent.definition)?.contains_key(name);
    ensure!(is_requested || !removed.is_empty(), NotFound, "index {name:?} does not exist");
    let (definition, mut operation) = set_request(&parent.definition, name, None)?;
    if !removed.is_empty() {
        let removed_indices = removed.iter().map(decode_index_message).collect::<Result<_>>()?;
        operation = Operation::CreateIndex(CreateIndex { removed_indices, ..Default::default() });
    }
    let definition = is_requested.then_some(definition);
    Ok(build_index_commit(parent, transaction_id, operation, definition, Some(kept)))
}

pub(crate) fn build_index_commit(
    parent: &TableState,
    transaction_id: TransactionId,
    operation: Operation,
    definition: Option<Arc<TableDefinition>>,
    indices: Option<Vec<Index>>,
) -> Intent {
    let mut intent = build_unchanged_version(parent, transaction_id, operation);
    if let Intent::Lance { change, .. } = &mut intent {
        (change.definition, change.indices) = (definition, indices.map(Arc::new));
    }
    intent
}
