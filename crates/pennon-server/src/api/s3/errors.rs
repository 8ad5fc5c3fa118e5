//! Errors with the codes of S3.

use pennon_core::{Error, ErrorKind};
use s3s::{S3Error, S3ErrorCode};

/// For a request that names an object, which the store may lack.
pub(super) fn convert_read_error(error: Error) -> S3Error {
    if error.kind == ErrorKind::NotFound { convert_kind(error) } else { convert_error(error) }
}

/// For a request whose upload id and parts the store checks.
pub(super) fn convert_multipart_error(error: Error) -> S3Error {
    match error.kind {
        ErrorKind::NotFound => S3Error::new(S3ErrorCode::NoSuchUpload),
        ErrorKind::InvalidInput => convert_kind(error),
        ErrorKind::Conflict if error.is_from_store => {
            S3Error::with_message(S3ErrorCode::ConditionalRequestConflict, error.message)
        }
        _ => convert_error(error),
    }
}

pub(super) fn convert_error(error: Error) -> S3Error {
    convert_kind(error.attribute_to_service())
}

fn convert_kind(error: Error) -> S3Error {
    let code = match error.kind {
        ErrorKind::NotFound | ErrorKind::VersionNotFound | ErrorKind::TableNotFound => {
            S3ErrorCode::NoSuchKey
        }
        ErrorKind::AlreadyExists | ErrorKind::Conflict => S3ErrorCode::PreconditionFailed,
        ErrorKind::Unauthenticated => S3ErrorCode::InvalidAccessKeyId,
        ErrorKind::PermissionDenied => S3ErrorCode::AccessDenied,
        ErrorKind::LimitExceeded => S3ErrorCode::EntityTooLarge,
        ErrorKind::Overloaded => S3ErrorCode::SlowDown,
        ErrorKind::Unavailable | ErrorKind::OutcomeUnknown => S3ErrorCode::ServiceUnavailable,
        ErrorKind::Internal => {
            tracing::error!(%error, "a gateway request failed");
            S3ErrorCode::InternalError
        }
        // Clients retry every 5xx status, so an unsupported request is not `NotImplemented`.
        _ => S3ErrorCode::InvalidRequest,
    };
    S3Error::with_message(code, error.message)
}
