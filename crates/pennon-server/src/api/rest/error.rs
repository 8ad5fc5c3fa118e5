//! Errors as JSON, with the codes of the Lance Namespace specification.

use axum::{
    Extension, Json,
    http::StatusCode,
    response::{IntoResponse, Response},
};
use pennon_core::{Error, ErrorKind, TransactionId, error};
use pennon_lance::NamespaceErrorCode as Code;
use serde_json::json;

pub(super) type ApiResult<T> = Result<T, ApiError>;

pub(super) struct ApiError {
    error: Error,
    status: StatusCode,
    code: Code,
}

impl ApiError {
    /// The specification has a code for each kind of object that exists or is missing.
    pub fn from_tag_error(error: Error) -> Self {
        match error.kind {
            ErrorKind::NotFound => Self { code: Code::TableTagNotFound, ..error.into() },
            ErrorKind::AlreadyExists => Self { code: Code::TableTagAlreadyExists, ..error.into() },
            _ => error.into(),
        }
    }

    pub fn from_namespace_error(error: Error) -> Self {
        match error.kind {
            ErrorKind::AlreadyExists => Self { code: Code::NamespaceAlreadyExists, ..error.into() },
            _ => error.into(),
        }
    }
}

/// The client may not know the id, because the node chooses one by default.
pub(super) fn add_retry_hint(error: Error, transaction_id: TransactionId) -> Error {
    match error.kind {
        ErrorKind::OutcomeUnknown => {
            error!(
                OutcomeUnknown,
                "{error}; repeat the request with transaction_id={transaction_id}"
            )
        }
        _ => error,
    }
}

impl From<Error> for ApiError {
    fn from(error: Error) -> Self {
        let error = error.attribute_to_service();
        let (status, code) = match error.kind {
            ErrorKind::InvalidInput => (StatusCode::BAD_REQUEST, Code::InvalidInput),
            ErrorKind::LimitExceeded => (StatusCode::PAYLOAD_TOO_LARGE, Code::InvalidInput),
            ErrorKind::NamespaceNotFound => (StatusCode::NOT_FOUND, Code::NamespaceNotFound),
            ErrorKind::TableNotFound => (StatusCode::NOT_FOUND, Code::TableNotFound),
            ErrorKind::ColumnNotFound => (StatusCode::NOT_FOUND, Code::TableColumnNotFound),
            ErrorKind::VersionNotFound => (StatusCode::NOT_FOUND, Code::TableVersionNotFound),
            ErrorKind::NotFound => (StatusCode::NOT_FOUND, Code::InvalidInput),
            ErrorKind::AlreadyExists => (StatusCode::CONFLICT, Code::TableAlreadyExists),
            ErrorKind::NamespaceNotEmpty => (StatusCode::CONFLICT, Code::NamespaceNotEmpty),
            ErrorKind::DuplicateKey => (StatusCode::CONFLICT, Code::InvalidInput),
            ErrorKind::Conflict | ErrorKind::Expired => {
                (StatusCode::CONFLICT, Code::ConcurrentModification)
            }
            ErrorKind::Unavailable => (StatusCode::SERVICE_UNAVAILABLE, Code::ServiceUnavailable),
            ErrorKind::Overloaded => (StatusCode::TOO_MANY_REQUESTS, Code::Throttling),
            // Not 503, which clients and proxies take to mean that nothing happened.
            ErrorKind::OutcomeUnknown => (StatusCode::GATEWAY_TIMEOUT, Code::Internal),
            ErrorKind::Unauthenticated => (StatusCode::UNAUTHORIZED, Code::Unauthenticated),
            ErrorKind::PermissionDenied => (StatusCode::FORBIDDEN, Code::PermissionDenied),
            ErrorKind::Unsupported => (StatusCode::NOT_ACCEPTABLE, Code::Unsupported),
            ErrorKind::Internal => (StatusCode::INTERNAL_SERVER_ERROR, Code::Internal),
        };
        Self { error, status, code }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let Error { kind, message, conflict, .. } = self.error.clone();
        if kind == ErrorKind::Internal {
            tracing::error!(error = message, "a REST request failed");
        }
        metrics::counter!("pennon_rest_errors_total", "kind" => format!("{kind:?}")).increment(1);
        // Lance clients read the message from `error`.
        let mut body = json!({
            "code": self.code as u32,
            "kind": kind,
            "message": message,
            "error": message,
            "retryable": kind.is_retryable(),
        });
        if let Some(conflict) = conflict {
            body["conflict"] = json!(conflict);
            // A row address exceeds 53 bits from fragment 2^21 on, which most restores reach.
            if let Some(row_id) = conflict.row_id {
                body["conflict"]["row_id_string"] = json!(row_id.to_string());
            }
        }
        (self.status, Extension(self.error), Json(body)).into_response()
    }
}
