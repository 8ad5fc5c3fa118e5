//! Request bodies, each within the memory budget and verified before it is used.

use std::sync::Arc;

use axum::{
    body::{Body, HttpBody},
    extract::Request,
    http::HeaderMap,
};
use futures::{StreamExt, TryStreamExt, stream};
use http_body_util::Limited;
use parking_lot::Mutex;
use s3s::{S3Error, S3ErrorCode, S3Result, TrailingHeaders, dto, s3_error};

use super::{
    conditions::add_query_digests,
    digests::{
        build_payload_hash_error, iter_checksums, verify_checksums, verify_content_md5,
        verify_payload_hash,
    },
    errors::convert_error,
    write::MAX_UPLOAD_BYTES,
};
use crate::{
    api::{
        Services,
        body::{BufferedBody, read_body, read_reserved_body},
    },
    runtime::MemoryClass,
};

/// Enough for 10,000 parts, or for 1,000 keys to delete.
pub(super) const MAX_XML_BYTES: usize = 4 << 20;
/// The text of an XML body and its parsed form, as a multiple of the text.
const XML_EXPANSION_FACTOR: usize = 16;
/// Allows a signature for each 3 KiB. S3 requires chunks of at least 8 KiB.
const CHUNK_FRAMING_DIVISOR: usize = 32;
const MAX_TRAILER_BYTES: usize = 16 << 10;
/// A larger body is verified on a background thread.
const MAX_INLINE_DIGEST_BYTES: usize = 256 << 10;

/// The body of a PUT or of a part. Adds its trailers to `headers`.
pub(super) async fn read_upload(
    services: &Services,
    headers: &mut HeaderMap,
    trailers: Option<TrailingHeaders>,
    body: Option<dto::StreamingBlob>,
    content_length: Option<i64>,
) -> S3Result<BufferedBody> {
    let mut decoding_error = None;
    let chunks = stream::iter(body)
        .flatten()
        .inspect_err(|cause| decoding_error = convert_decoding_error(&cause.to_string()));
    let declared_bytes = content_length.map(|length| length as u64);
    // The decoder of an aws-chunked body buffers a whole chunk before it yields any of it.
    let buffered_bytes =
        declared_bytes.filter(|size| trailers.is_some() && *size <= MAX_UPLOAD_BYTES as u64);
    let memory = &services.runtime.memory;
    let reservation =
        memory.reserve(MemoryClass::Request, buffered_bytes.unwrap_or(0) as usize).await;
    let reservation = reservation.map_err(convert_error)?;
    let body =
        read_reserved_body(memory, reservation, chunks, declared_bytes, MAX_UPLOAD_BYTES).await;
    let body = body.map_err(|error| decoding_error.unwrap_or_else(|| convert_error(error)))?;
    if let Some(size_bytes) = declared_bytes.filter(|size| *size != body.bytes.len() as u64) {
        return Err(s3_error!(
            IncompleteBody,
            "the body does not have the declared {size_bytes} bytes"
        ));
    }
    let trailers = trailers.and_then(|trailers| trailers.take()).unwrap_or_default();
    for (name, value) in &trailers {
        headers.append(name, value.clone());
    }

    let (headers, data) = (headers.clone(), body.bytes.clone());
    let has_digest =
        headers.contains_key("content-md5") || iter_checksums(&headers).next().is_some();
    let verify = move || {
        // s3s verifies the payload hash only under a version 4 signature in the headers.
        if headers.get("authorization").is_none_or(|value| !value.as_bytes().starts_with(b"AWS4")) {
            verify_payload_hash(&headers, &data)?;
        }
        verify_content_md5(&headers, &data).and_then(|()| verify_checksums(&headers, &data))
    };
    if has_digest && body.bytes.len() > MAX_INLINE_DIGEST_BYTES {
        services
            .runtime
            .background
            .run(async move { Ok(verify()) })
            .await
            .map_err(convert_error)??;
    } else {
        verify()?;
    }
    Ok(body)
}

/// Keeps the chunks of an aws-chunked body within its declared size and their framing.
pub(super) fn limit_chunked_body(request: Request) -> Request {
    let decoded_length = request.headers().get("x-amz-decoded-content-length");
    match decoded_length.map(|value| value.to_str().ok()?.parse::<u32>().ok()) {
        None => request,
        Some(size_bytes) => {
            let size_bytes = size_bytes.unwrap_or(0) as usize;
            let max_bytes = size_bytes + size_bytes / CHUNK_FRAMING_DIVISOR + MAX_TRAILER_BYTES;
            request.map(|body| Body::new(Limited::new(body, max_bytes)))
        }
    }
}

/// `None` if the connection failed. s3s does not export the types of these errors.
fn convert_decoding_error(message: &str) -> Option<S3Error> {
    if message.contains("Sha256Mismatch") {
        return Some(build_payload_hash_error());
    }
    let is_decoding_error = message.contains("length limit exceeded")
        || (message.contains("StreamError") && !message.contains("Underlying"));
    is_decoding_error
        .then(|| S3Error::with_message(S3ErrorCode::InvalidRequest, message.to_owned()))
}

/// Why an XML body was refused, or else its memory.
pub(super) type XmlOutcome = Arc<Mutex<Option<S3Result<BufferedBody>>>>;

/// s3s reads the body of a POST after it has checked the signature, with no timeout and no digest,
/// and reports any failure as internal. This makes that read go through [`read_body`].
pub(super) fn guard_xml_body(services: Arc<Services>, request: Request) -> (Request, XmlOutcome) {
    let (parts, body) = request.into_parts();
    let headers = add_query_digests(parts.headers.clone(), &parts.uri);
    let read_xml = async move {
        let headers = headers?;
        // s3s reads a form before it checks the signature.
        if headers
            .get("content-type")
            .is_some_and(|value| value.as_bytes().to_ascii_lowercase().starts_with(b"multipart/"))
        {
            return Err(s3_error!(AccessDenied, "form uploads are not supported"));
        }
        let (memory, declared_bytes) = (&services.runtime.memory, body.size_hint().exact());
        let body = read_body(memory, body.into_data_stream(), declared_bytes, MAX_XML_BYTES).await;
        let mut body = body.map_err(convert_error)?;
        body.reserve_parsed_bytes(XML_EXPANSION_FACTOR * body.bytes.len())
            .await
            .map_err(convert_error)?;
        verify_payload_hash(&headers, &body.bytes)?;
        verify_content_md5(&headers, &body.bytes)?;
        verify_checksums(&headers, &body.bytes).map(|()| body)
    };
    let outcome = XmlOutcome::default();
    let shared_outcome = outcome.clone();
    let body = Body::from_stream(stream::once(read_xml).map(move |result| {
        let data = result.as_ref().map(|body| body.bytes.clone()).map_err(ToString::to_string);
        *shared_outcome.lock() = Some(result);
        data
    }));
    (Request::from_parts(parts, body), outcome)
}

/// The store's id of a part, whatever its quoting, and the part's checksums. They pass through the
/// client, so that any node can complete the upload.
pub(super) fn format_part_e_tag(part_id: &str, headers: &HeaderMap) -> String {
    let checksums = iter_checksums(headers).map(|(_, value)| value.as_bytes());
    let fields: Vec<_> =
        [part_id.as_bytes()].into_iter().chain(checksums).map(hex::encode).collect();
    fields.join("-")
}

/// The store's id of each part.
pub(super) fn parse_completed_parts(parts: Vec<dto::CompletedPart>) -> S3Result<Vec<String>> {
    if parts.is_empty() {
        return Err(s3_error!(InvalidRequest, "the completion must list at least one part"));
    }
    let parse_part = |(number, part): (i32, dto::CompletedPart)| {
        if part.part_number != Some(number) {
            return Err(s3_error!(InvalidPartOrder, "parts must be numbered from 1 without gaps"));
        }
        let mut fields = part.e_tag.iter().flat_map(|e_tag| e_tag.value().split('-'));
        let part_id =
            fields.next().and_then(|field| String::from_utf8(hex::decode(field).ok()?).ok());
        let checksums = [
            &part.checksum_crc32,
            &part.checksum_crc32c,
            &part.checksum_crc64nvme,
            &part.checksum_sha1,
            &part.checksum_sha256,
        ];
        let was_verified =
            |checksum: &String| fields.clone().any(|field| field == hex::encode(checksum));
        part_id.filter(|_| checksums.into_iter().flatten().all(was_verified)).ok_or_else(|| {
            s3_error!(
                InvalidPart,
                "the ETag or a checksum of part {number} is not that of its upload"
            )
        })
    };
    (1..).zip(parts).map(parse_part).collect()
}
