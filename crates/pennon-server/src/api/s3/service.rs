//! The S3 protocol: converts requests, responses and errors for the other gateway modules.

use std::{
    ops::Range,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use async_trait::async_trait;
use axum::{
    extract::Request,
    http::{HeaderMap, Method},
    response::{IntoResponse, Response},
};
use futures::TryStreamExt;
use http_body_util::StreamBody;
use hyper::body::Frame;
use pennon_core::{Result, ensure, error};
use pennon_store::Priority;
use s3s::{
    Body, S3, S3Request, S3Response, S3Result,
    access::{S3Access, S3AccessContext},
    auth::{S3Auth, SecretKey},
    config::{S3Config, StaticConfigProvider},
    dto::{self, ETag},
    service::{S3Service, S3ServiceBuilder},
};

use super::{
    caller::{Caller, identify_caller},
    conditions::{
        COPY_SOURCE_PREFIX, add_query_digests, check_read_conditions, refuse_unsupported_parameters,
    },
    digests::iter_checksums,
    download::start_download,
    errors::{convert_error, convert_multipart_error, convert_read_error},
    list::{Cursor, MAX_PAGE_KEY_COUNT, list_objects},
    read::Object,
    upload::{
        MAX_XML_BYTES, format_part_e_tag, guard_xml_body, limit_chunked_body,
        parse_completed_parts, read_upload,
    },
    write::{self, MAX_UPLOAD_BYTES},
};
use crate::{api::Services, lance_files::ObjectPath, runtime::MemoryClass};

#[derive(Clone)]
struct Gateway {
    services: Arc<Services>,
}

#[derive(Clone)]
pub struct GatewayService {
    services: Arc<Services>,
    protocol: S3Service,
}

impl GatewayService {
    pub fn new(services: Arc<Services>) -> Self {
        let mut config = S3Config::default();
        config.xml_max_body_size = MAX_XML_BYTES;
        let gateway = Gateway { services: services.clone() };
        let mut builder = S3ServiceBuilder::new(gateway.clone());
        builder.set_config(Arc::new(StaticConfigProvider::new(Arc::new(config))));
        builder.set_auth(gateway.clone());
        builder.set_access(gateway);
        Self { services, protocol: builder.build() }
    }

    pub async fn answer_request(&self, request: Request) -> Result<Response> {
        let (request, xml_outcome) = match *request.method() {
            Method::POST => guard_xml_body(self.services.clone(), request),
            _ => (limit_chunked_body(request), Default::default()),
        };
        let response = self.protocol.call(request.map(Body::http_body_unsync)).await;
        let xml_error = xml_outcome.lock().take_if(|result| result.is_err()).and_then(Result::err);
        match xml_error {
            Some(error) => error.to_http_response().map_err(|cause| format!("{cause:?}")),
            None => response.map_err(|cause| format!("{cause:?}")),
        }
        .map(IntoResponse::into_response)
        .map_err(|cause| error!(Internal, "the gateway failed: {cause}"))
    }
}

async fn respond<T>(output: impl Future<Output = Result<T>>) -> S3Result<S3Response<T>> {
    output.await.map(S3Response::new).map_err(convert_error)
}

fn convert_timestamp(unix_time_ms: u64) -> Option<dto::Timestamp> {
    Some((UNIX_EPOCH + Duration::from_millis(unix_time_ms)).into())
}

#[async_trait]
impl S3Auth for Gateway {
    async fn get_secret_key(&self, access_key_id: &str) -> S3Result<SecretKey> {
        let (credentials, principal) =
            identify_caller(&self.services, access_key_id).await.map_err(convert_error)?;
        Ok(credentials.find_secret_key(access_key_id, &principal, &self.services.config).into())
    }
}

#[async_trait]
impl S3Access for Gateway {
    /// Runs after the signature check and before the body is read.
    async fn check(&self, context: &mut S3AccessContext<'_>) -> S3Result<()> {
        let credentials = context
            .credentials()
            .ok_or_else(|| convert_error(error!(PermissionDenied, "the request is not signed")))?;
        let bucket = context.s3_path().get_bucket_name().unwrap_or_default();
        let user_agent = context.headers().get("user-agent").and_then(|it| it.to_str().ok());
        let caller = Caller::open(&self.services, &credentials.access_key, bucket, user_agent)
            .await
            .map_err(convert_error)?;
        refuse_unsupported_parameters(context.s3_op().name(), context.headers(), context.uri())?;
        metrics::counter!("pennon_gateway_requests_total", "operation" => context.s3_op().name().to_owned()).increment(1);
        context.extensions_mut().insert(Arc::new(caller));
        Ok(())
    }
}

fn take_caller<T>(request: &mut S3Request<T>) -> Arc<Caller> {
    request.extensions.remove().expect("the access check must add a caller")
}

fn split_request<T>(mut request: S3Request<T>) -> (Arc<Caller>, T) {
    (take_caller(&mut request), request.input)
}

/// The object of a GET or HEAD whose conditions hold, the bytes to send, and their `Content-Range`.
async fn open_range(
    caller: &Caller,
    key: &str,
    range: Option<dto::Range>,
    headers: &HeaderMap,
) -> S3Result<(Object, Range<u64>, Option<String>)> {
    let object = Object::open(caller, key).await.map_err(convert_read_error)?;
    check_read_conditions(headers, "", &object.e_tag)?;
    let size_bytes = object.size_bytes;
    let Some(range) = range else { return Ok((object, 0..size_bytes, None)) };
    let range = range.check(size_bytes)?;
    let content_range =
        format!("bytes {}-{}/{size_bytes}", range.start, range.end.saturating_sub(1));
    Ok((object, range, Some(content_range)))
}

/// As S3 does, the response repeats the checksums that were verified.
fn respond_with_checksums<T>(output: T, request_headers: &HeaderMap) -> S3Response<T> {
    let checksums =
        iter_checksums(request_headers).map(|(name, value)| (name.clone(), value.clone()));
    S3Response::with_headers(output, checksums.collect())
}

#[async_trait]
impl S3 for Gateway {
    /// The access check has compared the bucket's name.
    async fn head_bucket(
        &self,
        _: S3Request<dto::HeadBucketInput>,
    ) -> S3Result<S3Response<dto::HeadBucketOutput>> {
        Ok(S3Response::new(Default::default()))
    }

    async fn head_object(
        &self,
        mut request: S3Request<dto::HeadObjectInput>,
    ) -> S3Result<S3Response<dto::HeadObjectOutput>> {
        let (caller, S3Request { input, headers, .. }) = (take_caller(&mut request), request);
        let (object, range, content_range) =
            open_range(&caller, &input.key, input.range, &headers).await?;
        // A client sends HEAD for the manifest that it opens.
        if let (Some(handle), Ok(ObjectPath::Manifest(version))) =
            (&caller.handle, caller.parse_path(&input.key))
        {
            handle.set_known_version(version);
        }
        Ok(S3Response::new(dto::HeadObjectOutput {
            content_length: Some((range.end - range.start) as i64),
            content_range,
            e_tag: Some(ETag::Strong(object.e_tag)),
            last_modified: convert_timestamp(0),
            ..Default::default()
        }))
    }

    async fn get_object(
        &self,
        mut request: S3Request<dto::GetObjectInput>,
    ) -> S3Result<S3Response<dto::GetObjectOutput>> {
        let (caller, S3Request { input, headers, .. }) = (take_caller(&mut request), request);
        let (object, range, content_range) =
            open_range(&caller, &input.key, input.range, &headers).await?;
        if let Some(handle) = &caller.handle {
            if write::find_data_path(&caller, &input.key).is_some() {
                handle.record_data_read();
            } else if let Ok(ObjectPath::Manifest(version)) = caller.parse_path(&input.key) {
                handle.record_manifest_read(version);
            }
        }
        let (e_tag, size_bytes) = (object.e_tag.clone(), range.end - range.start);
        let pieces = start_download(object, range, &self.services.runtime.memory)
            .await
            .map_err(convert_read_error)?;
        Ok(S3Response::new(dto::GetObjectOutput {
            body: Some(Body::http_body_unsync(StreamBody::new(pieces.map_ok(Frame::data))).into()),
            content_length: Some(size_bytes as i64),
            content_range,
            e_tag: Some(ETag::Strong(e_tag)),
            last_modified: convert_timestamp(0),
            ..Default::default()
        }))
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<dto::ListObjectsV2Input>,
    ) -> S3Result<S3Response<dto::ListObjectsV2Output>> {
        let (caller, input) = split_request(request);
        let prefix = input.prefix.as_deref().unwrap_or_default();
        let cursor = match &input.continuation_token {
            Some(token) => Cursor::parse_token(token).map_err(convert_error)?,
            None => Cursor { start_after: input.start_after.clone(), ..Cursor::default() },
        };
        let max_key_count = input
            .max_keys
            .map_or(MAX_PAGE_KEY_COUNT, |count| count.max(0) as usize)
            .min(MAX_PAGE_KEY_COUNT);
        let listing =
            list_objects(&caller, prefix, cursor, input.delimiter.as_deref(), max_key_count)
                .await
                .map_err(convert_error)?;
        let key_count = Some((listing.objects.len() + listing.common_prefixes.len()) as i32);
        let objects = listing.objects.into_iter().map(|object| dto::Object {
            e_tag: Some(ETag::Strong(object.compute_e_tag(&caller))),
            key: Some(object.key),
            last_modified: convert_timestamp(object.modified_at_ms),
            size: Some(object.size_bytes as i64),
            ..Default::default()
        });
        let common_prefixes = listing
            .common_prefixes
            .into_iter()
            .map(|prefix| dto::CommonPrefix { prefix: Some(prefix) });
        Ok(S3Response::new(dto::ListObjectsV2Output {
            name: Some(input.bucket),
            prefix: input.prefix,
            delimiter: input.delimiter,
            key_count,
            contents: Some(objects.collect()),
            common_prefixes: Some(common_prefixes.collect()),
            is_truncated: Some(listing.continuation_key.is_some()),
            next_continuation_token: listing.continuation_key.map(|key| {
                let (snapshot, truncated_listing) = (listing.snapshot, listing.truncated_listing);
                let gapless_listing = listing.gapless_listing;
                Cursor { start_after: Some(key), snapshot, truncated_listing, gapless_listing }
                    .format_token()
            }),
            ..Default::default()
        }))
    }

    async fn put_object(
        &self,
        mut request: S3Request<dto::PutObjectInput>,
    ) -> S3Result<S3Response<dto::PutObjectOutput>> {
        let caller = take_caller(&mut request);
        let S3Request { input, headers, uri, trailing_headers, .. } = request;
        let mut headers = add_query_digests(headers, &uri)?;
        caller.get_writer().map_err(convert_error)?;
        let body = read_upload(
            &self.services,
            &mut headers,
            trailing_headers,
            input.body,
            input.content_length,
        )
        .await?;
        let e_tag = write::put_object(
            &caller,
            &input.key,
            body.bytes.clone(),
            input.if_none_match.is_some(),
        );
        let e_tag = Some(ETag::Strong(e_tag.await.map_err(convert_error)?));
        Ok(respond_with_checksums(dto::PutObjectOutput { e_tag, ..Default::default() }, &headers))
    }

    async fn copy_object(
        &self,
        mut request: S3Request<dto::CopyObjectInput>,
    ) -> S3Result<S3Response<dto::CopyObjectOutput>> {
        let (caller, S3Request { input, headers, .. }) = (take_caller(&mut request), request);
        caller.get_writer().map_err(convert_error)?;
        let source = match &input.copy_source {
            dto::CopySource::Bucket { version_id: Some(_), .. } => {
                Err(error!(Unsupported, "the versionId of a copy source is not supported"))
            }
            dto::CopySource::Bucket { bucket, key, .. } if **bucket == input.bucket => {
                Object::open(&caller, key).await
            }
            _ => Err(error!(PermissionDenied, "the copy source is in another bucket")),
        };
        let source = source.map_err(convert_read_error)?;
        check_read_conditions(&headers, COPY_SOURCE_PREFIX, &source.e_tag)?;
        respond(async {
            let size_bytes = source.size_bytes;
            ensure!(
                size_bytes <= MAX_UPLOAD_BYTES as u64,
                LimitExceeded,
                "a copy of {size_bytes} bytes exceeds the limit of {MAX_UPLOAD_BYTES} bytes"
            );
            let _reservation = self
                .services
                .runtime
                .memory
                .reserve(MemoryClass::Request, size_bytes as usize)
                .await?;
            let data = source.read_range(0..size_bytes).await?;
            let e_tag =
                write::put_object(&caller, &input.key, data, headers.contains_key("if-none-match"))
                    .await?;
            let copy_object_result = Some(dto::CopyObjectResult {
                e_tag: Some(ETag::Strong(e_tag)),
                ..Default::default()
            });
            Ok(dto::CopyObjectOutput { copy_object_result, ..Default::default() })
        })
        .await
    }

    async fn create_multipart_upload(
        &self,
        request: S3Request<dto::CreateMultipartUploadInput>,
    ) -> S3Result<S3Response<dto::CreateMultipartUploadOutput>> {
        let (caller, dto::CreateMultipartUploadInput { bucket, key, .. }) = split_request(request);
        respond(async {
            let upload_id = Some(write::create_upload(&caller, &key).await?);
            Ok(dto::CreateMultipartUploadOutput {
                bucket: Some(bucket),
                key: Some(key),
                upload_id,
                ..Default::default()
            })
        })
        .await
    }

    async fn upload_part(
        &self,
        mut request: S3Request<dto::UploadPartInput>,
    ) -> S3Result<S3Response<dto::UploadPartOutput>> {
        let caller = take_caller(&mut request);
        let S3Request { input, headers, uri, trailing_headers, .. } = request;
        let mut headers = add_query_digests(headers, &uri)?;
        let dto::UploadPartInput { key, upload_id, part_number, body, content_length, .. } = input;
        write::check_multipart_key(&caller, &key).map_err(convert_error)?;
        if !(1..=10_000).contains(&part_number) {
            return Err(s3s::s3_error!(
                InvalidArgument,
                "part number {part_number} is not in 1 to 10,000"
            ));
        }
        let body =
            read_upload(&self.services, &mut headers, trailing_headers, body, content_length)
                .await?;
        let (index, data) = (part_number as usize - 1, body.bytes.clone());
        let part_id = write::put_part(&caller, &key, &upload_id, index, data).await;
        let e_tag = Some(ETag::Strong(format_part_e_tag(
            &part_id.map_err(convert_multipart_error)?,
            &headers,
        )));
        Ok(respond_with_checksums(dto::UploadPartOutput { e_tag, ..Default::default() }, &headers))
    }

    async fn complete_multipart_upload(
        &self,
        request: S3Request<dto::CompleteMultipartUploadInput>,
    ) -> S3Result<S3Response<dto::CompleteMultipartUploadOutput>> {
        let (caller, input) = split_request(request);
        let parts = input.multipart_upload.and_then(|upload| upload.parts).unwrap_or_default();
        let part_ids = parse_completed_parts(parts)?;
        let e_tag = write::complete_upload(&caller, &input.key, &input.upload_id, part_ids).await;
        let e_tag = Some(ETag::Strong(e_tag.map_err(convert_multipart_error)?));
        Ok(S3Response::new(dto::CompleteMultipartUploadOutput { e_tag, ..Default::default() }))
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<dto::AbortMultipartUploadInput>,
    ) -> S3Result<S3Response<dto::AbortMultipartUploadOutput>> {
        let (caller, input) = split_request(request);
        respond(async {
            write::check_multipart_key(&caller, &input.key)?;
            self.services
                .store
                .abort_multipart(&input.key, &input.upload_id, Priority::Demand)
                .await?;
            Ok(Default::default())
        })
        .await
    }

    async fn delete_object(
        &self,
        request: S3Request<dto::DeleteObjectInput>,
    ) -> S3Result<S3Response<dto::DeleteObjectOutput>> {
        let (caller, input) = split_request(request);
        respond(async {
            write::delete_object(&caller, &input.key).await.map(|()| Default::default())
        })
        .await
    }

    async fn delete_objects(
        &self,
        request: S3Request<dto::DeleteObjectsInput>,
    ) -> S3Result<S3Response<dto::DeleteObjectsOutput>> {
        let (caller, input) = split_request(request);
        let keys = input.delete.objects.iter().map(|object| object.key.as_str());
        write::check_bulk_delete(&caller, keys).map_err(convert_error)?;
        let (mut deleted, mut errors) = (Vec::new(), Vec::new());
        for object in input.delete.objects {
            let key = object.key;
            let result =
                match (object.e_tag, object.last_modified_time, object.size, object.version_id) {
                    (None, None, None, None) => write::delete_object(&caller, &key).await,
                    _ => Err(error!(
                        Unsupported,
                        "a condition or a version id on a delete is not supported"
                    )),
                };
            match result.map_err(convert_error) {
                Ok(()) => deleted.push(dto::DeletedObject { key: Some(key), ..Default::default() }),
                Err(error) => errors.push(dto::Error {
                    key: Some(key),
                    code: Some(error.code().as_str().into()),
                    message: error.message().map(Into::into),
                    version_id: None,
                }),
            }
        }
        Ok(S3Response::new(dto::DeleteObjectsOutput {
            deleted: Some(deleted),
            errors: Some(errors),
            ..Default::default()
        }))
    }
}
