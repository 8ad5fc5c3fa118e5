//! A name has a table throughout an overwrite, so a request that gives only the name must not get
//! `TableNotFound`. A read is repeated (`Call::read_table`). A write has consumed its body and its
//! transaction id, so it gets the retryable `Conflict`.

use std::sync::{Arc, OnceLock};

use axum::{
    extract::Request,
    middleware::Next,
    response::{IntoResponse, Response},
};
use pennon_core::{
    Conflict, Error, ErrorKind, RequestDigest, TableId, TableName, TransactionId, Version, error,
};
use pennon_proto::catalog::UNRESOLVED_TABLE_ID;

use super::{call::Call, error::ApiError};
use crate::cluster::ClusterView;

/// The name by which an authorized request looked for its table, if it gave no table id.
#[derive(Clone, Default)]
pub(super) struct ResolvedName(Arc<OnceLock<NameLookup>>);

struct NameLookup {
    cluster: Arc<ClusterView>,
    name: TableName,
    table_id: Option<TableId>,
    /// The table on which an earlier attempt got its outcome. It overrides `table_id`.
    first_table_id: OnceLock<TableId>,
    /// The client's.
    transaction_id: Option<TransactionId>,
}

impl ResolvedName {
    pub fn record_name(&self, call: &Call, name: &TableName, table_id: Option<TableId>) {
        self.0.get_or_init(|| NameLookup {
            cluster: call.services.cluster.clone(),
            name: name.clone(),
            table_id,
            first_table_id: OnceLock::new(),
            transaction_id: call.parse_transaction_id().ok().flatten(),
        });
    }

    pub fn record_first_table(&self, table_id: TableId) {
        if let Some(lookup) = self.0.get() {
            lookup.first_table_id.get_or_init(|| table_id);
        }
    }
}

impl NameLookup {
    /// The error for a request that has failed with `TableNotFound`. A repeat gets the first one.
    async fn select_error(&self) -> Error {
        let name = &self.name;
        let mut error = error!(TableNotFound, "table {name} does not exist");
        if let Some(table_id) = self.first_table_id.get().copied().or(self.table_id) {
            match self.cluster.resolve_table(name).await {
                // The same id means that the table was dropped and undropped.
                Ok(info) if info.is_created && info.id != table_id => {
                    let conflict =
                        Conflict { winning_version: Version::FIRST, key: None, row_id: None };
                    let message = format!("table {name} was replaced during the request");
                    error = Error::from_conflict(conflict, message);
                }
                Err(cause) if cause.kind.is_transient() => return cause,
                _ => {}
            }
        }
        let Some(transaction_id) = self.transaction_id else { return error };
        let (id, digest) = (transaction_id.get_reporting_id(), RequestDigest::from_request(name));
        let catalog = &self.cluster.catalog;
        let outcome = catalog.reject_with_digest(id, UNRESOLVED_TABLE_ID, digest, error.clone());
        outcome.await.err().unwrap_or(error)
    }
}

pub(super) async fn report_replaced_table(mut request: Request, next: Next) -> Response {
    let resolved_name = ResolvedName::default();
    request.extensions_mut().insert(resolved_name.clone());
    let response = next.run(request).await;
    let is_not_found =
        matches!(response.extensions().get(), Some(Error { kind: ErrorKind::TableNotFound, .. }));
    let Some(lookup) = resolved_name.0.get().filter(|_| is_not_found) else { return response };
    match lookup.select_error().await {
        error if error.kind.is_retryable() => ApiError::from(error).into_response(),
        _ => response,
    }
}
