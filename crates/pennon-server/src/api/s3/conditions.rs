//! Conditional headers, and the other parameters that change what a request means. Each is
//! evaluated as S3 does, or refused.

use axum::http::{HeaderMap, HeaderName, HeaderValue, Uri, header::ETAG};
use s3s::{S3Result, s3_error};

use super::digests::{CHECKSUM_OPTIONS, CHECKSUM_PREFIX};

/// The prefix of the conditions on the source of a copy.
pub(super) const COPY_SOURCE_PREFIX: &str = "x-amz-copy-source-";
/// A header that starts with one of these is refused, unless its operation lists it.
const SIGNIFICANT_HEADER_PREFIXES: [&str; 8] = [
    "if-",
    "x-amz-if-",
    CHECKSUM_PREFIX,
    "x-amz-mp-object-size",
    "x-amz-object-lock-",
    "x-amz-server-side-encryption-customer-",
    "x-amz-write-offset-bytes",
    COPY_SOURCE_PREFIX,
];
const OPERATIONS: [&str; 12] = [
    "AbortMultipartUpload",
    "CompleteMultipartUpload",
    "CopyObject",
    "CreateMultipartUpload",
    "DeleteObject",
    "DeleteObjects",
    "GetObject",
    "HeadBucket",
    "HeadObject",
    "ListObjectsV2",
    "PutObject",
    "UploadPart",
];
const READ_CONDITIONS: [&str; 4] =
    ["if-match", "if-none-match", "if-modified-since", "if-unmodified-since"];

/// A presigned URL may have its digests in its query.
pub(super) fn add_query_digests(mut headers: HeaderMap, uri: &Uri) -> S3Result<HeaderMap> {
    for (name, value) in url::form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes()) {
        let Ok(name) = HeaderName::try_from(&*name) else { continue };
        if name == "content-md5" || name.as_str().starts_with(CHECKSUM_PREFIX) {
            let value = HeaderValue::try_from(&*value).ok();
            value
                .and_then(|value| headers.try_append(&name, value).ok())
                .ok_or_else(|| s3_error!(InvalidDigest, "{name} is not a digest in base64"))?;
        }
    }
    Ok(headers)
}

fn is_significant(name: &str) -> bool {
    SIGNIFICANT_HEADER_PREFIXES.iter().any(|prefix| name.starts_with(prefix))
}

pub(super) fn refuse_unsupported_parameters(
    operation: &str,
    headers: &HeaderMap,
    uri: &Uri,
) -> S3Result<()> {
    if !OPERATIONS.contains(&operation) {
        return Err(s3_error!(NotImplemented, "{operation} is not supported"));
    }
    let is_supported = |name: &str| match (operation, name) {
        _ if name
            .strip_prefix(CHECKSUM_PREFIX)
            .is_some_and(|option| CHECKSUM_OPTIONS.contains(&option)) =>
        {
            true
        }
        // Objects are never overwritten, apart from tags.
        ("PutObject" | "CopyObject" | "CompleteMultipartUpload", "if-none-match") => {
            headers[name] == "*"
        }
        ("PutObject" | "UploadPart" | "DeleteObjects", _) => name.starts_with(CHECKSUM_PREFIX),
        ("GetObject" | "HeadObject", _) => READ_CONDITIONS.contains(&name),
        ("CopyObject", _) => name
            .strip_prefix(COPY_SOURCE_PREFIX)
            .is_some_and(|name| READ_CONDITIONS.contains(&name)),
        _ => false,
    };
    for name in headers.keys().map(|name| name.as_str()) {
        if is_significant(name) && !is_supported(name) {
            return Err(s3_error!(
                InvalidRequest,
                "the header {name} is not supported on {operation}"
            ));
        }
    }
    for (name, _) in url::form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes()) {
        let header_name = name.to_ascii_lowercase();
        let is_evaluated = header_name.starts_with(CHECKSUM_PREFIX) && is_supported(&header_name);
        if (is_significant(&header_name) && !is_evaluated)
            || name == "versionId"
            || (name == "partNumber" && operation != "UploadPart")
        {
            return Err(s3_error!(
                InvalidRequest,
                "the parameter {name} is not supported on {operation}"
            ));
        }
    }
    Ok(())
}

/// Evaluates the conditions of a read, whose names start with `prefix`.
pub(super) fn check_read_conditions(
    headers: &HeaderMap,
    prefix: &str,
    e_tag: &str,
) -> S3Result<()> {
    let has_header = |name: &str| headers.contains_key(format!("{prefix}{name}"));
    // A condition on the ETag overrides the one on the date. Generated files have no date.
    for (date_name, e_tag_name) in
        [("if-unmodified-since", "if-match"), ("if-modified-since", "if-none-match")]
    {
        if has_header(date_name) && !has_header(e_tag_name) {
            return Err(s3_error!(
                InvalidRequest,
                "{prefix}{date_name} is not supported; use {prefix}{e_tag_name}"
            ));
        }
    }
    let lists_e_tag = |name: &str, allows_weak: bool| {
        let values = headers.get_all(format!("{prefix}{name}")).into_iter();
        let mut candidates = values.flat_map(|value| value.to_str().unwrap_or_default().split(','));
        candidates.any(|candidate| {
            let candidate = candidate.trim();
            let candidate =
                candidate.strip_prefix("W/").filter(|_| allows_weak).unwrap_or(candidate);
            candidate == "*" || candidate.trim_matches('"') == e_tag
        })
    };
    if has_header("if-match") && !lists_e_tag("if-match", false) {
        return Err(s3_error!(PreconditionFailed, "the ETag {e_tag:?} is not in {prefix}if-match"));
    }
    if !lists_e_tag("if-none-match", true) {
        return Ok(());
    }
    if prefix == COPY_SOURCE_PREFIX {
        return Err(s3_error!(
            PreconditionFailed,
            "the ETag {e_tag:?} is in {prefix}if-none-match"
        ));
    }
    let mut error = s3_error!(NotModified);
    error.set_headers(
        HeaderValue::try_from(format!("\"{e_tag}\""))
            .map(|value| (ETAG, value))
            .into_iter()
            .collect(),
    );
    Err(error)
}
