//! Query parameters and headers. One that a route would ignore is refused, since a write with a
//! misspelt `base_version` would otherwise land unconditionally.

use axum::http::{HeaderMap, request::Parts};
use pennon_core::{Result, ensure, error};

/// Lance clients add it to every route.
const DELIMITER: &str = "delimiter";
/// The only parameter that may repeat.
const MERGE_COLUMN: &str = "on";
/// Every route of a table takes it in the query, in a JSON body or as [`TABLE_ID_HEADER`].
pub(super) const TABLE_ID: &str = "table_id";
/// In a request, it is for Lance clients, which can add headers but no query parameters.
pub(super) const TABLE_ID_HEADER: &str = "x-pennon-table-id";
/// With it, `describe` gives the table's commit lock to the storage options that it issues.
pub(super) const COMMIT_LOCK_HEADER: &str = "x-pennon-commit-lock";

/// An extension of the requests to the routes under `/v1/table/{id}`.
#[derive(Clone)]
pub(super) struct TableRoute;

/// The query parameters of a route, as an extension of its requests. By default it has none.
#[derive(Clone, Default)]
pub(super) struct KnownParameters(pub std::sync::Arc<[&'static str]>);

pub(super) fn parse_parameters(parts: &Parts) -> Result<Vec<(String, String)>> {
    check_headers(&parts.headers)?;
    let KnownParameters(known_names) = parts.extensions.get().cloned().unwrap_or_default();
    let mut parameters: Vec<(String, String)> = Vec::new();
    let query = parts.uri.query().unwrap_or_default();
    for (name, value) in url::form_urlencoded::parse(query.as_bytes()).into_owned() {
        ensure!(
            [DELIMITER, TABLE_ID].contains(&name.as_str()) || known_names.contains(&name.as_str()),
            InvalidInput,
            "this route has no query parameter {name:?}; it has {known_names:?}"
        );
        ensure!(
            name == MERGE_COLUMN || parameters.iter().all(|(other_name, _)| *other_name != name),
            InvalidInput,
            "the query parameter {name:?} is given twice"
        );
        parameters.push((name, value));
    }
    Ok(parameters)
}

/// Proxies add headers of their own, so only those that look like a parameter are refused.
fn check_headers(headers: &HeaderMap) -> Result<()> {
    let is_parameter = |name: &&str| {
        (name.starts_with("x-pennon") && ![TABLE_ID_HEADER, COMMIT_LOCK_HEADER].contains(name))
            || name.replace('_', "-").ends_with("base-version")
            || ["if-match", "if-unmodified-since"].contains(name)
    };
    match headers.keys().map(|name| name.as_str()).find(is_parameter) {
        Some(name) => Err(error!(
            InvalidInput,
            "the header {name:?} is not supported; parameters such as base_version belong in the query"
        )),
        None => Ok(()),
    }
}
