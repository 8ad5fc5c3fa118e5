//! The digests that a client sends with a body: `Content-MD5`, checksums and the payload hash.

use axum::http::{HeaderMap, HeaderName, HeaderValue};
use base64::{Engine, prelude::BASE64_STANDARD};
use s3s::{
    S3Error, S3ErrorCode, S3Result,
    crypto::{Checksum, Crc32, Crc32c, Crc64Nvme, Md5, Sha1, Sha256},
    s3_error,
};

pub(super) const CHECKSUM_PREFIX: &str = "x-amz-checksum-";
/// Headers with that prefix that hold no checksum.
pub(super) const CHECKSUM_OPTIONS: [&str; 3] = ["algorithm", "mode", "type"];

/// The name and the value of each checksum header.
pub(super) fn iter_checksums(
    headers: &HeaderMap,
) -> impl Iterator<Item = (&HeaderName, &HeaderValue)> {
    headers.iter().filter_map(|(name, value)| {
        let algorithm = name.as_str().strip_prefix(CHECKSUM_PREFIX)?;
        (!CHECKSUM_OPTIONS.contains(&algorithm)).then_some((name, value))
    })
}

fn compare_digest<C: Checksum>(name: &str, expected: &[u8], body: &[u8]) -> S3Result<()> {
    let digest = C::checksum(body);
    let expected = BASE64_STANDARD.decode(expected).ok();
    match expected.filter(|expected| expected.len() == digest.as_ref().len()) {
        None => Err(s3_error!(InvalidDigest, "{name} is not a digest in base64")),
        Some(expected) if expected == digest.as_ref() => Ok(()),
        Some(_) => Err(s3_error!(BadDigest, "{name} does not match the body")),
    }
}

pub(super) fn verify_content_md5(headers: &HeaderMap, body: &[u8]) -> S3Result<()> {
    let mut values = headers.get_all("content-md5").into_iter();
    values.try_for_each(|value| compare_digest::<Md5>("Content-MD5", value.as_bytes(), body))
}

/// `headers` must include the trailers.
pub(super) fn verify_checksums(headers: &HeaderMap, body: &[u8]) -> S3Result<()> {
    for announced_name in headers.get_all("x-amz-trailer") {
        let name = String::from_utf8_lossy(announced_name.as_bytes());
        if !name.split(',').all(|name| headers.contains_key(name.trim())) {
            return Err(s3_error!(InvalidRequest, "the body lacks the announced trailer {name}"));
        }
    }
    iter_checksums(headers).try_for_each(|(name, expected)| {
        let compare = match &name.as_str()[CHECKSUM_PREFIX.len()..] {
            "crc32" => compare_digest::<Crc32>,
            "crc32c" => compare_digest::<Crc32c>,
            "crc64nvme" => compare_digest::<Crc64Nvme>,
            "sha1" => compare_digest::<Sha1>,
            "sha256" => compare_digest::<Sha256>,
            "md5" => compare_digest::<Md5>,
            _ => return Err(s3_error!(InvalidRequest, "the checksum {name} is not supported")),
        };
        compare(name.as_str(), expected.as_bytes(), body)
    })
}

/// The header holds either a hash or the name of a signing mode.
pub(super) fn verify_payload_hash(headers: &HeaderMap, body: &[u8]) -> S3Result<()> {
    match headers.get("x-amz-content-sha256").and_then(|value| hex::decode(value).ok()) {
        Some(expected) if expected != Sha256::checksum(body) => Err(build_payload_hash_error()),
        _ => Ok(()),
    }
}

pub(super) fn build_payload_hash_error() -> S3Error {
    let code = S3ErrorCode::Custom("XAmzContentSHA256Mismatch".into());
    let mut error = S3Error::with_message(code, "x-amz-content-sha256 does not match the body");
    error.set_status_code(axum::http::StatusCode::BAD_REQUEST);
    error
}

/// The ETag that S3 and MinIO give an unencrypted object of these parts.
pub(super) fn compute_multipart_e_tag(part_ids: &[String]) -> Option<String> {
    let mut hasher = Md5::new();
    for part_id in part_ids {
        let e_tag = pennon_store::parse_part_e_tag(part_id)?;
        hasher.update(&hex::decode(e_tag.trim_matches('"')).ok()?);
    }
    Some(format!("{}-{}", hex::encode(hasher.finalize()), part_ids.len()))
}
