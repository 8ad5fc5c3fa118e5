//! A name has a table throughout an overwrite, so a request that gives only the name must not get
//! `TableNotFound`. A read is repeated (`Call::read_table`). A write has consumed its body and its
//! transaction id, so it gets the retryable `Conflict`.

use std::sync::{Arc, OnceLock};

use axum::{
    extract::Request,
    middleware::Next,
    response::{IntoResponse, Response},
};
use pennon_core::{Conflict, Error, ErrorKind, TableId, TableName, Version};

use super::error::ApiError;
use crate::{api::Services, cluster::ClusterView};

/// The name by which an authorized request found its table, if it gave no table id.
#[derive(Clone, Default)]
pub(super) struct ResolvedName(Arc<OnceLock<(Arc<ClusterView>, TableName, TableId)>>);

impl ResolvedName {
    pub fn record_name(&self, services: &Services, name: &TableName, table_id: TableId) {
        self.0.get_or_init(|| (services.cluster.clone(), name.clone(), table_id));
    }
}

pub(super) async fn report_replaced_table(mut request: Request, next: Next) -> Response {
    let resolved_name = ResolvedName::default();
    request.extensions_mut().insert(resolved_name.clone());
    let response = next.run(request).await;
    let is_not_found = response.extensions().get() == Some(&ErrorKind::TableNotFound);
    let Some((cluster, name, table_id)) = resolved_name.0.get().filter(|_| is_not_found) else {
        return response;
    };
    let error = match cluster.resolve_table(name).await {
        // The same id means that the table was dropped and undropped.
        Ok(info) if info.is_created && info.id != *table_id => {
            let conflict = Conflict { winning_version: Version::FIRST, key: None, row_id: None };
            let message = format!("table {name} was replaced during the request");
            Error::from_conflict(conflict, message)
        }
        Err(error) if error.kind.is_transient() => error,
        _ => return response,
    };
    ApiError::from(error).into_response()
}
