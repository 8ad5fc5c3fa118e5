//! The store's errors as kinds of [`pennon_core::Error`].

use std::fmt;

use object_store::RetryError;
use object_store::client::HttpError;
use pennon_core::ErrorKind;

use crate::credentials::MissingCredentials;

/// The codes with which S3 refuses what a caller chose: a range, or the parts of an upload.
const CALLER_ERROR_CODES: [&str; 4] =
    ["InvalidRange", "InvalidPart", "InvalidPartOrder", "EntityTooSmall"];
/// Any other 404 may come from a proxy that has no route to the store.
const NOT_FOUND_ERROR_CODES: [&str; 2] = ["NoSuchKey", "NoSuchUpload"];
/// The codes of a 400 after which the same request can succeed.
const TRANSIENT_ERROR_CODES: [&str; 5] = [
    "RequestTimeout",
    "ExpiredToken",
    "IncompleteBody",
    "BadDigest",
    "XAmzContentChecksumMismatch",
];

const MAX_ERROR_CODE_BYTES: usize = 64;
const MAX_MESSAGE_WORD_COUNT: usize = 64;
/// An access key id has 20 characters. Tokens and signatures have more.
const MAX_PLAIN_WORD_BYTES: usize = 19;
const MAX_NAME_BYTES: usize = 160;

/// The error reply to a request of [`crate::bucket_requests`].
#[derive(Debug)]
pub(crate) struct RefusedRequest {
    pub status: u16,
    pub body: String,
}

impl fmt::Display for RefusedRequest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "status {}", self.status)
    }
}

impl std::error::Error for RefusedRequest {}

fn iter_causes(
    error: &object_store::Error,
) -> impl Iterator<Item = &(dyn std::error::Error + 'static)> {
    std::iter::successors(Some(error as &dyn std::error::Error), |error| error.source())
}

/// The HTTP status and the body of the reply to a failed request, if it got one.
pub(crate) fn find_reply(error: &object_store::Error) -> Option<(u16, &str)> {
    iter_causes(error).find_map(|cause| match cause.downcast_ref::<RetryError>() {
        Some(error) => Some((error.status()?.as_u16(), error.body().unwrap_or_default())),
        None => cause.downcast_ref().map(|RefusedRequest { status, body }| (*status, &**body)),
    })
}

/// A bulk delete reports the throttling of single keys inside a reply of 200.
pub(crate) fn is_throttling(error: &object_store::Error) -> bool {
    match find_reply(error) {
        Some((status, _)) => matches!(status, 429 | 503),
        None => error.to_string().ends_with("(code: SlowDown)"),
    }
}

/// The message for clients and logs. From a reply it takes only the status, the error code, the
/// request id and the plain words of the message: a store or a credential provider may repeat the
/// credentials of a request, and a parser quotes its input.
pub(crate) fn describe_error(error: &object_store::Error) -> String {
    if let Some((status, body)) = find_reply(error) {
        let code = find_error_code(body, "<Code>", "</Code>");
        let mut description = format!("status {status}, {}", code.unwrap_or("no S3 error code"));
        if let Some(request_id) = find_error_code(body, "<RequestId>", "</RequestId>") {
            description += &format!(", request id {request_id}");
            if let Some(message) = find_enclosed_text(body, "<Message>", "</Message>") {
                description += &format!(": {}", redact_message(message));
            }
        }
        return description;
    }
    if let Some(cause) = iter_causes(error).find(|cause| cause.is::<MissingCredentials>()) {
        return cause.to_string();
    }
    if let Some(cause) = iter_causes(error).skip_while(|cause| !cause.is::<HttpError>()).last() {
        return format!("the HTTP request failed: {cause}");
    }
    match error {
        object_store::Error::NotFound { .. } => "the object does not exist".into(),
        object_store::Error::AlreadyExists { .. } => "the object already exists".into(),
        object_store::Error::Precondition { .. } => "the precondition failed".into(),
        // object_store has no public type for the failure of one key in a bulk delete.
        _ => find_error_code(&error.to_string(), "(code: ", ")")
            .unwrap_or("the reply is invalid, or the credentials cannot be loaded")
            .into(),
    }
}

/// Keeps short words, and the names of the resources and actions that a refusal gives.
fn redact_message(message: &str) -> String {
    let message = message.replace("&quot;", "");
    let words = message.split_ascii_whitespace().take(MAX_MESSAGE_WORD_COUNT).map(|word| {
        let is_name = ["arn:", "s3:", "kms:"].iter().any(|prefix| word.starts_with(prefix));
        let max_bytes = if is_name { MAX_NAME_BYTES } else { MAX_PLAIN_WORD_BYTES };
        let is_plain = word.bytes().all(|byte| byte.is_ascii_graphic() && byte != b'=');
        if is_plain && word.len() <= max_bytes { word } else { "<hidden>" }
    });
    Vec::from_iter(words).join(" ")
}

fn find_enclosed_text<'a>(text: &'a str, prefix: &str, suffix: &str) -> Option<&'a str> {
    Some(text.split_once(prefix)?.1.split_once(suffix)?.0)
}

fn find_error_code<'a>(text: &'a str, prefix: &str, suffix: &str) -> Option<&'a str> {
    let code = find_enclosed_text(text, prefix, suffix)?;
    let is_code =
        code.len() <= MAX_ERROR_CODE_BYTES && code.bytes().all(|byte| byte.is_ascii_alphanumeric());
    is_code.then_some(code)
}

/// For the error of a ranged GET. S3 answers 416 for an empty object. Other stores answer 200, which
/// object_store turns into an error with no status.
pub(crate) fn may_be_empty_object(error: &object_store::Error) -> bool {
    !matches!(error, object_store::Error::NotFound { .. })
        && matches!(find_reply(error), None | Some((416, _)))
}

/// A refusal of the service's bucket, credentials or request is `Internal`: the service's own caller
/// cannot correct it.
pub(crate) fn classify_error(error: &object_store::Error) -> ErrorKind {
    use object_store::Error::*;
    let (status, body) = find_reply(error).unwrap_or_default();
    let has_code = |code: &str| body.contains(&format!("<Code>{code}</Code>"));
    match (error, status) {
        // A conditional PUT that raced with another write, and did nothing.
        (_, 409) => ErrorKind::Unavailable,
        _ if has_code("NoSuchBucket") => ErrorKind::Internal,
        // Also the 404 of a PUT with `If-Match`.
        (Precondition { .. }, _) => ErrorKind::AlreadyExists,
        (_, 404) if !NOT_FOUND_ERROR_CODES.into_iter().any(has_code) => ErrorKind::Unavailable,
        (NotFound { .. }, _) => ErrorKind::NotFound,
        (AlreadyExists { .. }, _) | (_, 412) => ErrorKind::AlreadyExists,
        (NotSupported { .. } | NotImplemented { .. }, _) | (_, 501) => ErrorKind::Unsupported,
        (_, 408 | 429) => ErrorKind::Unavailable,
        _ if TRANSIENT_ERROR_CODES.into_iter().any(has_code) => ErrorKind::Unavailable,
        _ if CALLER_ERROR_CODES.into_iter().any(has_code) => ErrorKind::InvalidInput,
        (PermissionDenied { .. } | Unauthenticated { .. }, _) | (_, 300..=499) => {
            ErrorKind::Internal
        }
        _ => ErrorKind::Unavailable,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn description_holds_no_text_of_a_reply_but_its_code() {
        let refuse = |body: &str| Box::new(RefusedRequest { status: 403, body: body.into() }) as _;
        for (source, expected) in [
            (refuse("<Code>AccessDenied</Code><Token-0>secret</Token-0>"), "403, AccessDenied"),
            (refuse("<html>authorization: secret</html>"), "403, no S3 error code"),
            (refuse("<Code>token=secret</Code>"), "403, no S3 error code"),
            ("invalid type: string \"secret\"".into(), "the reply is invalid"),
            ("failed for key a: secret (code: AccessDenied)".into(), "AccessDenied"),
        ] {
            let message = describe_error(&object_store::Error::Generic { store: "S3", source });
            assert!(message.contains(expected) && !message.contains("secret"), "{message}");
        }
    }

    #[test]
    fn description_has_the_request_id_and_the_message_without_tokens() {
        let body = "<Error><Code>AccessDenied</Code><Message>User: arn:aws:sts::123456789012:assumed-role/pennon \
            cannot kms:GenerateDataKey with IQoJb3JpZ2luX2VjEPr0123456789 token=short</Message><RequestId>4442587FB7D0A2F9</RequestId></Error>";
        let source = Box::new(RefusedRequest { status: 403, body: body.into() });
        assert_eq!(
            describe_error(&object_store::Error::Generic { store: "S3", source }),
            "status 403, AccessDenied, request id 4442587FB7D0A2F9: User: \
             arn:aws:sts::123456789012:assumed-role/pennon cannot kms:GenerateDataKey with <hidden> <hidden>"
        );
    }

    #[test]
    fn only_a_range_or_a_part_is_blamed_on_the_caller() {
        for (status, code, expected_kind) in [
            (400, "AuthorizationHeaderMalformed", ErrorKind::Internal),
            (301, "PermanentRedirect", ErrorKind::Internal),
            (404, "NoSuchBucket", ErrorKind::Internal),
            (400, "RequestTimeout", ErrorKind::Unavailable),
            (400, "EntityTooSmall", ErrorKind::InvalidInput),
            (416, "InvalidRange", ErrorKind::InvalidInput),
            (503, "SlowDown", ErrorKind::Unavailable),
        ] {
            let body = format!("<Error><Code>{code}</Code></Error>");
            let source = Box::new(RefusedRequest { status, body });
            let error = object_store::Error::Generic { store: "S3", source };
            assert_eq!(classify_error(&error), expected_kind, "{code}");
        }
    }
}
