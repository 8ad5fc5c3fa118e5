//! The errors of a request that may repeat an earlier one, which may have landed.

use std::sync::Arc;

use axum::{
    extract::State,
    http::{HeaderMap, Uri},
    response::{IntoResponse, Response},
};
use pennon_core::{Error, ErrorKind, TransactionId, error};
use serde::Deserialize;

use super::{
    IDEMPOTENCY,
    call::{Call, get_api_key},
    error::ApiError,
};
use crate::api::{Services, auth::Principal, repeats::confirm_refusal};

fn build_unknown_outcome_error(Error { kind, message, .. }: &Error) -> Error {
    error!(
        OutcomeUnknown,
        "this attempt failed with {kind:?}: {message}; an earlier one may have committed, so repeat the request unchanged once that cause is gone"
    )
}

/// Applies [`qualify_repeat_response`] to a request with a `transaction_id` in its query.
pub(super) async fn qualify_possible_repeat(
    State(services): State<Arc<Services>>,
    uri: Uri,
    headers: HeaderMap,
    response: Response,
) -> Response {
    let mut parameters = url::form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes());
    let parameter = parameters.find(|(name, _)| IDEMPOTENCY.contains(&&**name));
    let id = parameter.and_then(|(_, value)| value.parse::<uuid::Uuid>().ok());
    // No attempt with another version of UUID can land.
    let Some(id) = id.filter(|id| id.get_version_num() == 7) else { return response };
    let principal = services.authorizer.create_principal(get_api_key(&headers));
    qualify_repeat_response(&services, &principal, TransactionId(id), response).await
}

/// Replaces an error that is not known to be the outcome of the client's `id`.
pub(super) async fn qualify_repeat_response(
    services: &Services,
    principal: &Principal,
    id: TransactionId,
    response: Response,
) -> Response {
    let Some(error) = response.extensions().get::<Error>().cloned() else { return response };
    let catalog = &services.cluster.catalog;
    let is_definite = match error.kind {
        // An earlier request may still be running on another node.
        ErrorKind::Unavailable | ErrorKind::Overloaded => false,
        ErrorKind::Internal => {
            let outcome = Box::pin(catalog.find_transaction(id)).await;
            matches!(outcome, Ok(Some(outcome)) if outcome.rejection_kind.is_some())
        }
        // An earlier request may have had another API key, or a node with more memory.
        ErrorKind::PermissionDenied | ErrorKind::LimitExceeded => {
            Box::pin(confirm_refusal(services, principal, id, &error)).await
        }
        _ => true,
    };
    if is_definite {
        response
    } else {
        ApiError::from(build_unknown_outcome_error(&error)).into_response()
    }
}

/// For a possible repeat whose id is not known: it is in an unread body, or derives from the key of a
/// staged manifest.
pub(super) async fn qualify_unidentified_response(response: Response) -> Response {
    use ErrorKind::{Internal, Overloaded, Unavailable};
    match response.extensions().get::<Error>() {
        Some(error) if matches!(error.kind, Unavailable | Overloaded | Internal) => {
            ApiError::from(build_unknown_outcome_error(error)).into_response()
        }
        _ => response,
    }
}

/// Returns `error` only if [`confirm_refusal`] confirms it.
pub(super) async fn qualify_refusal(call: &Call, id: TransactionId, error: Error) -> Error {
    match Box::pin(confirm_refusal(&call.services, &call.principal, id, &error)).await {
        true => error,
        false => build_unknown_outcome_error(&error),
    }
}

/// For a JSON `body` that this node cannot parse, although one with more memory may have. It may hold
/// a `transaction_id`.
pub(super) async fn qualify_body_error(call: &Call, body: &[u8], error: Error) -> Error {
    #[derive(Deserialize)]
    struct IdentifiedBody {
        transaction_id: Option<TransactionId>,
    }
    match serde_json::from_slice(body) {
        Ok(IdentifiedBody { transaction_id: Some(id) }) => qualify_refusal(call, id, error).await,
        _ => error,
    }
}
