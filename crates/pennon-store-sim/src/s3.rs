//! The S3 operations.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use s3s::checksum::ChecksumHasher;
use s3s::dto::*;
use s3s::{S3, S3Error, S3Request, S3Response, S3Result, s3_error};

use crate::direct_writer::count_bytes;
use crate::members::{MemberRequest, Members, UploadEntry, encode_json};
use crate::objects::{
    self, CHUNK_BYTES, ListQuery, Listing, ObjectMetadata, Objects, sum_extent_bytes,
};
use crate::segments::Extent;
use crate::simulation::DeletionLimits;
use crate::{Behavior, StoreSimConfig};

/// A read of this size costs less than handing it to another thread.
const MAX_INLINE_READ_BYTES: u64 = 64 << 10;
/// So does a write of this size, which only fills the page cache.
const MAX_INLINE_WRITE_BYTES: u64 = 256 << 10;
/// With a lower simulated latency, a request has no time to wait for the disk.
const MIN_DIRECT_WRITE_LATENCY_MS: f64 = 20.0;
const MIN_PART_BYTES: u64 = 5 << 20;
const MAX_PART_NUMBER: i32 = 10_000;
const MAX_KEY_COUNT: usize = 1000;

struct MultipartUpload {
    key: String,
    started_at: SystemTime,
    parts: BTreeMap<i32, Part>,
    /// Whether it was created with CRC64NVME, the only checksum that the simulator verifies.
    has_checksums: bool,
    /// Whether the key's object was deleted meanwhile, which fails a conditional completion.
    has_conflict: bool,
}

struct Part {
    id: u64,
    extents: Vec<Arc<Extent>>,
    checksum: Option<String>,
}

/// Clones share the contents.
#[derive(Clone)]
pub(crate) struct Bucket {
    name: String,
    ignores_put_conditions: bool,
    objects: Arc<Objects>,
    pub members: Arc<Members>,
    /// By upload id, which becomes the id of the object. As on S3, they do not expire.
    uploads: Arc<Mutex<HashMap<u64, MultipartUpload>>>,
}

/// Lets `?` convert both kinds of error in a blocking task.
struct Failure(S3Error);

impl From<io::Error> for Failure {
    fn from(cause: io::Error) -> Self {
        tracing::error!(%cause, "the simulator's disk failed");
        Self(s3_error!(InternalError, "{cause}"))
    }
}

impl From<S3Error> for Failure {
    fn from(error: S3Error) -> Self {
        Self(error)
    }
}

impl Bucket {
    pub fn new(config: &StoreSimConfig, objects: Arc<Objects>) -> Self {
        Self {
            name: config.bucket.clone(),
            ignores_put_conditions: config.ignores_put_conditions,
            objects,
            members: Arc::new(Members::new(config)),
            uploads: Arc::default(),
        }
    }

    pub async fn answer_member(&self, request: MemberRequest) -> S3Result<s3s::Body> {
        match request {
            MemberRequest::ListObjects(query) => encode_json(&self.objects.list_objects(&query)),
            MemberRequest::ListUploads => encode_json(&self.list_own_uploads()),
            MemberRequest::DeleteObjects(keys) => {
                encode_json(&self.delete_own_objects(keys).await?)
            }
            MemberRequest::ReadObject(key) => {
                let object = self.objects.get_object(&key).ok_or_else(|| s3_error!(NoSuchKey))?;
                let size_bytes = object.metadata.size_bytes;
                self.run_blocking(move |_| Ok(stream_object(object, 0, size_bytes)?.into())).await
            }
        }
    }

    fn list_own_uploads(&self) -> Vec<UploadEntry> {
        let uploads = self.uploads.lock();
        uploads.iter().map(|(id, upload)| (upload.key.clone(), *id, upload.started_at)).collect()
    }

    async fn delete_own_objects(&self, keys: Vec<String>) -> S3Result {
        self.mark_upload_conflicts(&keys);
        self.run_blocking(move |objects| {
            Ok(keys.iter().try_for_each(|key| objects.delete_object(key))?)
        })
        .await
    }

    /// Precedes the deletion of `keys`.
    fn mark_upload_conflicts(&self, keys: &[String]) {
        for upload in self.uploads.lock().values_mut().filter(|it| keys.contains(&it.key)) {
            upload.has_conflict |= self.objects.get_metadata(&upload.key).is_some();
        }
    }

    fn check_name(&self, bucket: &str) -> S3Result {
        (bucket == self.name)
            .then_some(())
            .ok_or_else(|| s3_error!(NoSuchBucket, "the only bucket is {}", self.name))
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&Objects) -> Result<T, Failure> + Send + 'static,
    ) -> S3Result<T> {
        let objects = self.objects.clone();
        let result = tokio::task::spawn_blocking(move || operation(&objects)).await;
        result.map_err(S3Error::internal_error)?.map_err(|failure| failure.0)
    }

    async fn run_operation<T: Send + 'static>(
        &self,
        is_inline: bool,
        operation: impl FnOnce(&Objects) -> Result<T, Failure> + Send + 'static,
    ) -> S3Result<T> {
        match is_inline {
            true => operation(&self.objects).map_err(|Failure(error)| error),
            false => self.run_blocking(operation).await,
        }
    }

    async fn receive_body(
        &self,
        body: Option<StreamingBlob>,
        behavior: Option<&Behavior>,
        checksum: Option<&String>,
    ) -> S3Result<Vec<Arc<Extent>>> {
        let crc64nvme = checksum.map(|_| Default::default());
        let mut hasher = ChecksumHasher { crc64nvme, ..Default::default() };
        let may_wait = behavior.is_some_and(|it| it.latency_ms[0] >= MIN_DIRECT_WRITE_LATENCY_MS);
        let mut body = stream::iter(body).flatten();
        let (mut extents, mut chunks, mut buffered_bytes) = (Vec::new(), Vec::new(), 0);
        while let Some(chunk) =
            body.try_next().await.map_err(|cause| s3_error!(IncompleteBody, "{cause}"))?
        {
            hasher.update(&chunk);
            buffered_bytes += chunk.len();
            chunks.push(chunk);
            if buffered_bytes >= CHUNK_BYTES {
                extents.push(self.write_extent(std::mem::take(&mut chunks), may_wait).await?);
                buffered_bytes = 0;
            }
        }
        if hasher.finalize().checksum_crc64nvme.as_ref() != checksum {
            return Err(s3_error!(BadDigest, "x-amz-checksum-crc64nvme does not match the body"));
        }
        if buffered_bytes > 0 {
            extents.push(self.write_extent(chunks, may_wait).await?);
        }
        Ok(extents)
    }

    async fn write_extent(&self, chunks: Vec<Bytes>, may_wait: bool) -> S3Result<Arc<Extent>> {
        if may_wait && let Some(result) = self.objects.direct_writer.try_write(&chunks).await {
            return result.map_err(|cause| Failure::from(cause).0);
        }
        let is_small = count_bytes(&chunks) <= MAX_INLINE_WRITE_BYTES;
        self.run_operation(is_small, move |objects| Ok(objects.write_buffered(&chunks)?)).await
    }

    /// Replacing an object frees its space, which can wait for the disk.
    async fn commit_object(
        &self,
        key: String,
        id: u64,
        extents: Vec<Arc<Extent>>,
        (if_match, if_none_match): (Option<ETagCondition>, Option<ETagCondition>),
    ) -> S3Result<ObjectMetadata> {
        let is_new = self.objects.get_metadata(&key).is_none();
        let check = move |current| check_write_conditions(current, &if_match, &if_none_match);
        self.run_operation(is_new, move |objects| objects.commit_object(&key, id, extents, check))
            .await
    }

    fn access_upload<T>(
        &self,
        key: &str,
        upload_id: &str,
        access: impl FnOnce(&mut MultipartUpload) -> T,
    ) -> S3Result<T> {
        let mut uploads = self.uploads.lock();
        let upload =
            uploads.get_mut(&parse_upload_id(upload_id)?).filter(|upload| upload.key == key);
        upload.map(access).ok_or_else(|| s3_error!(NoSuchUpload))
    }

    async fn remove_upload(&self, upload_id: u64) -> S3Result {
        let upload = self.uploads.lock().remove(&upload_id);
        self.run_blocking(move |_| Ok(upload.map(drop))).await.map(drop)
    }
}

#[async_trait::async_trait]
impl S3 for Bucket {
    async fn head_bucket(
        &self,
        request: S3Request<HeadBucketInput>,
    ) -> S3Result<S3Response<HeadBucketOutput>> {
        self.check_name(&request.input.bucket).map(|()| S3Response::new(Default::default()))
    }

    async fn create_bucket(
        &self,
        request: S3Request<CreateBucketInput>,
    ) -> S3Result<S3Response<CreateBucketOutput>> {
        self.check_name(&request.input.bucket).map(|()| S3Response::new(Default::default()))
    }

    async fn head_object(
        &self,
        request: S3Request<HeadObjectInput>,
    ) -> S3Result<S3Response<HeadObjectOutput>> {
        let input = request.input;
        self.check_name(&input.bucket)?;
        let metadata = self.objects.get_metadata(&input.key).ok_or_else(|| s3_error!(NoSuchKey))?;
        check_read_conditions(metadata, &input.if_match, &input.if_none_match)?;
        Ok(S3Response::new(HeadObjectOutput {
            content_length: Some(metadata.size_bytes as i64),
            e_tag: Some(format_etag(metadata.id)),
            last_modified: Some(get_timestamp(metadata)),
            ..Default::default()
        }))
    }

    async fn get_object(
        &self,
        request: S3Request<GetObjectInput>,
    ) -> S3Result<S3Response<GetObjectOutput>> {
        let GetObjectInput { bucket, key, range, if_match, if_none_match, .. } = request.input;
        self.check_name(&bucket)?;
        let object = self.objects.get_object(&key).ok_or_else(|| s3_error!(NoSuchKey))?;
        let (metadata, size_bytes) = (object.metadata, object.metadata.size_bytes);
        check_read_conditions(metadata, &if_match, &if_none_match)?;
        let checked_range = range.map(|range| range.check(size_bytes)).transpose()?;
        let std::ops::Range { start, end } = checked_range.unwrap_or(0..size_bytes);
        let is_small = end - start <= MAX_INLINE_READ_BYTES;
        let body = self.run_operation(is_small, move |_| Ok(stream_object(object, start, end)?));
        Ok(S3Response::new(GetObjectOutput {
            body: Some(body.await?),
            content_length: Some((end - start) as i64),
            content_range: range
                .map(|_| format!("bytes {start}-{}/{size_bytes}", end.saturating_sub(1))),
            e_tag: Some(format_etag(metadata.id)),
            last_modified: Some(get_timestamp(metadata)),
            ..Default::default()
        }))
    }

    async fn put_object(
        &self,
        request: S3Request<PutObjectInput>,
    ) -> S3Result<S3Response<PutObjectOutput>> {
        let PutObjectInput {
            bucket, key, body, if_match, if_none_match, checksum_crc64nvme, ..
        } = request.input;
        self.check_name(&bucket)?;
        let conditions =
            if self.ignores_put_conditions { (None, None) } else { (if_match, if_none_match) };
        let extents =
            self.receive_body(body, request.extensions.get(), checksum_crc64nvme.as_ref()).await?;
        let metadata = self.commit_object(key, self.objects.allocate_id(), extents, conditions);
        let e_tag = Some(format_etag(metadata.await?.id));
        Ok(S3Response::new(PutObjectOutput { e_tag, ..Default::default() }))
    }

    async fn copy_object(
        &self,
        request: S3Request<CopyObjectInput>,
    ) -> S3Result<S3Response<CopyObjectOutput>> {
        let CopyObjectInput { bucket, key, copy_source, .. } = request.input;
        let CopySource::Bucket { bucket: source_bucket, key: source_key, .. } = copy_source else {
            return Err(s3_error!(NotImplemented, "the copy source must be a bucket and a key"));
        };
        self.check_name(&bucket).and(self.check_name(&source_bucket))?;
        let extents = if let Some(owner) = self.members.find_other_owner(source_key.as_bytes()) {
            let message = MemberRequest::ReadObject(source_key.into());
            self.receive_body(
                Some(self.members.call_member(owner, &message).await?.into()),
                None,
                None,
            )
            .await?
        } else {
            self.objects
                .get_object(&source_key)
                .ok_or_else(|| s3_error!(NoSuchKey))?
                .extents
                .clone()
        };
        let id = self.objects.allocate_id();
        let metadata = self.commit_object(key, id, extents, (None, None)).await?;
        let result = CopyObjectResult {
            e_tag: Some(format_etag(metadata.id)),
            last_modified: Some(get_timestamp(metadata)),
            ..Default::default()
        };
        Ok(S3Response::new(CopyObjectOutput {
            copy_object_result: Some(result),
            ..Default::default()
        }))
    }

    async fn delete_object(
        &self,
        request: S3Request<DeleteObjectInput>,
    ) -> S3Result<S3Response<DeleteObjectOutput>> {
        let error_rate = request.extensions.get().map_or(0.0, |it: &Behavior| it.delete_error_rate);
        let DeleteObjectInput { bucket, key, if_match, .. } = request.input;
        self.check_name(&bucket)?;
        if rand::random_bool(error_rate) {
            return Err(s3_error!(InternalError, "injected by the simulator"));
        }
        let check = move |current| check_write_conditions(current, &if_match, &None);
        if check(self.objects.get_metadata(&key)).is_ok() {
            self.mark_upload_conflicts(std::slice::from_ref(&key));
        }
        self.run_blocking(move |objects| objects.delete_checked_object(&key, check)).await?;
        Ok(S3Response::new(Default::default()))
    }

    async fn delete_objects(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> S3Result<S3Response<DeleteObjectsOutput>> {
        let error_rate = request.extensions.get().map_or(0.0, |it: &Behavior| it.delete_error_rate);
        let DeleteObjectsInput { bucket, delete, .. } = request.input;
        self.check_name(&bucket)?;
        if delete.objects.len() > MAX_KEY_COUNT {
            return Err(s3_error!(
                MalformedXML,
                "one request deletes at most {MAX_KEY_COUNT} objects"
            ));
        }
        let limits = request.extensions.get::<DeletionLimits>();
        let (mut keys, mut errors) = (Vec::new(), Vec::new());
        for ObjectIdentifier { key, .. } in delete.objects {
            let code = if limits.is_some_and(|limits| !limits.admit_deletion(&key)) {
                "SlowDown"
            } else if rand::random_bool(error_rate) {
                "InternalError"
            } else {
                keys.push(key);
                continue;
            };
            let (code, message) = (Some(code.into()), Some("injected by the simulator".into()));
            errors.push(Error { key: Some(key), code, message, ..Default::default() });
        }
        let errors = Some(errors);
        self.members.call_other_members::<()>(&MemberRequest::DeleteObjects(keys.clone())).await?;
        self.delete_own_objects(keys.clone()).await?;
        let describe_deletion = |key| DeletedObject { key: Some(key), ..Default::default() };
        let deleted = Some(keys.into_iter().map(describe_deletion).collect());
        let deleted = deleted.filter(|_| delete.quiet != Some(true));
        Ok(S3Response::new(DeleteObjectsOutput { deleted, errors, ..Default::default() }))
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> S3Result<S3Response<ListObjectsV2Output>> {
        let input = request.input;
        self.check_name(&input.bucket)?;
        let max_count = limit_page_size(input.max_keys);
        let query = ListQuery {
            prefix: input.prefix.clone().unwrap_or_default(),
            delimiter: input.delimiter.clone().unwrap_or_default(),
            start_after: input.continuation_token.or(input.start_after).unwrap_or_default(),
            max_count,
        };
        let (mut listing, mut position) =
            (self.objects.list_objects(&query), query.start_after.clone());
        let message = MemberRequest::ListObjects(query);
        listing.extend(
            self.members.call_other_members::<Listing>(&message).await?.into_iter().flatten(),
        );
        let is_truncated = listing.len() > max_count;
        let (mut contents, mut common_prefixes) = (Vec::new(), Vec::new());
        for (key, (metadata, next_position)) in listing.into_iter().take(max_count) {
            position = next_position;
            match metadata {
                None => common_prefixes.push(CommonPrefix { prefix: Some(key) }),
                Some(metadata) => contents.push(Object {
                    key: Some(key),
                    size: Some(metadata.size_bytes as i64),
                    e_tag: Some(format_etag(metadata.id)),
                    last_modified: Some(get_timestamp(metadata)),
                    ..Default::default()
                }),
            }
        }
        Ok(S3Response::new(ListObjectsV2Output {
            name: Some(input.bucket),
            prefix: input.prefix,
            delimiter: input.delimiter,
            max_keys: Some(max_count as i32),
            key_count: Some((contents.len() + common_prefixes.len()) as i32),
            is_truncated: Some(is_truncated),
            next_continuation_token: is_truncated.then_some(position),
            contents: Some(contents),
            common_prefixes: Some(common_prefixes),
            ..Default::default()
        }))
    }

    async fn create_multipart_upload(
        &self,
        request: S3Request<CreateMultipartUploadInput>,
    ) -> S3Result<S3Response<CreateMultipartUploadOutput>> {
        let CreateMultipartUploadInput { bucket, key, checksum_algorithm, .. } = request.input;
        self.check_name(&bucket)?;
        let upload_id = self.objects.allocate_id();
        self.uploads.lock().insert(
            upload_id,
            MultipartUpload {
                key: key.clone(),
                started_at: SystemTime::now(),
                parts: BTreeMap::new(),
                has_checksums: checksum_algorithm
                    .is_some_and(|it| it.as_str() == ChecksumAlgorithm::CRC64NVME),
                has_conflict: false,
            },
        );
        Ok(S3Response::new(CreateMultipartUploadOutput {
            bucket: Some(bucket),
            key: Some(key),
            upload_id: Some(upload_id.to_string()),
            ..Default::default()
        }))
    }

    async fn list_multipart_uploads(
        &self,
        request: S3Request<ListMultipartUploadsInput>,
    ) -> S3Result<S3Response<ListMultipartUploadsOutput>> {
        let input = request.input;
        self.check_name(&input.bucket)?;
        let id_marker = input.upload_id_marker.and_then(|id| id.parse().ok()).unwrap_or(u64::MAX);
        let (prefix, key_marker) = (input.prefix.unwrap_or_default(), input.key_marker);
        let other_entries: Vec<Vec<_>> =
            self.members.call_other_members(&MemberRequest::ListUploads).await?;
        let mut entries: Vec<_> = (self.list_own_uploads().into_iter())
            .chain(other_entries.into_iter().flatten())
            .filter(|(key, id, _)| {
                key.starts_with(&prefix) && (Some(key), *id) > (key_marker.as_ref(), id_marker)
            })
            .collect();
        entries.sort();
        let max_count = limit_page_size(input.max_uploads);
        let is_truncated = Some(entries.len() > max_count);
        let describe_upload = |(key, id, started_at): UploadEntry| s3s::dto::MultipartUpload {
            key: Some(key),
            upload_id: Some(id.to_string()),
            initiated: Some(started_at.into()),
            ..Default::default()
        };
        let uploads: Vec<_> = entries.into_iter().take(max_count).map(describe_upload).collect();
        Ok(S3Response::new(ListMultipartUploadsOutput {
            bucket: Some(input.bucket),
            is_truncated,
            next_key_marker: uploads.last().and_then(|upload| upload.key.clone()),
            next_upload_id_marker: uploads.last().and_then(|upload| upload.upload_id.clone()),
            uploads: Some(uploads),
            ..Default::default()
        }))
    }

    async fn upload_part(
        &self,
        request: S3Request<UploadPartInput>,
    ) -> S3Result<S3Response<UploadPartOutput>> {
        let UploadPartInput {
            bucket, key, body, upload_id, part_number, checksum_crc64nvme, ..
        } = request.input;
        self.check_name(&bucket)?;
        if !(1..=MAX_PART_NUMBER).contains(&part_number) {
            return Err(s3_error!(
                InvalidArgument,
                "part number {part_number} is not from 1 to {MAX_PART_NUMBER}"
            ));
        }
        let extents =
            self.receive_body(body, request.extensions.get(), checksum_crc64nvme.as_ref()).await?;
        let part =
            Part { id: self.objects.allocate_id(), extents, checksum: checksum_crc64nvme.clone() };
        let e_tag = Some(format_etag(part.id));
        self.access_upload(&key, &upload_id, |upload| upload.parts.insert(part_number, part))?;
        Ok(S3Response::new(UploadPartOutput { e_tag, checksum_crc64nvme, ..Default::default() }))
    }

    async fn complete_multipart_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> S3Result<S3Response<CompleteMultipartUploadOutput>> {
        let CompleteMultipartUploadInput {
            bucket,
            key,
            upload_id,
            multipart_upload,
            if_match,
            if_none_match,
            ..
        } = request.input;
        self.check_name(&bucket)?;
        let object_id = parse_upload_id(&upload_id)?;
        // As on S3, repeating a completion that took effect succeeds.
        if self.objects.get_metadata(&key).is_none_or(|metadata| metadata.id != object_id) {
            let has_conflict =
                self.access_upload(&key, &upload_id, |upload| upload.has_conflict)?;
            if has_conflict && if_none_match.is_some() {
                return Err(s3_error!(ConditionalRequestConflict, "start the upload again"));
            }
            let listed_parts = multipart_upload.and_then(|upload| upload.parts).unwrap_or_default();
            let extents = self
                .access_upload(&key, &upload_id, |upload| select_parts(upload, &listed_parts))??;
            self.commit_object(key.clone(), object_id, extents, (if_match, if_none_match)).await?;
        }
        self.remove_upload(object_id).await?;
        Ok(S3Response::new(CompleteMultipartUploadOutput {
            bucket: Some(bucket),
            key: Some(key),
            e_tag: Some(format_etag(object_id)),
            ..Default::default()
        }))
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<AbortMultipartUploadInput>,
    ) -> S3Result<S3Response<AbortMultipartUploadOutput>> {
        let AbortMultipartUploadInput { bucket, key, upload_id, .. } = request.input;
        self.check_name(&bucket)?;
        self.access_upload(&key, &upload_id, |_| ())?;
        self.remove_upload(parse_upload_id(&upload_id)?).await?;
        Ok(S3Response::new(Default::default()))
    }
}

fn limit_page_size(requested_count: Option<i32>) -> usize {
    requested_count.map_or(MAX_KEY_COUNT, |count| (count.max(0) as usize).min(MAX_KEY_COUNT))
}

fn select_parts(
    upload: &MultipartUpload,
    listed_parts: &[CompletedPart],
) -> S3Result<Vec<Arc<Extent>>> {
    if !listed_parts.is_sorted_by(|left, right| left.part_number < right.part_number) {
        return Err(s3_error!(InvalidPartOrder));
    }
    let find_part = |listed: &CompletedPart| {
        let part = upload.parts.get(&listed.part_number?)?;
        let has_checksum = !upload.has_checksums || listed.checksum_crc64nvme == part.checksum;
        (has_checksum && listed.e_tag.as_ref()?.value() == format_etag(part.id).value())
            .then_some(part)
    };
    let parts: Vec<_> = listed_parts
        .iter()
        .map(find_part)
        .collect::<Option<_>>()
        .ok_or_else(|| s3_error!(InvalidPart))?;
    let (_, leading_parts) =
        parts.split_last().ok_or_else(|| s3_error!(MalformedXML, "no part is listed"))?;
    if leading_parts.iter().any(|part| sum_extent_bytes(&part.extents) < MIN_PART_BYTES) {
        return Err(s3_error!(
            EntityTooSmall,
            "each part but the last needs {MIN_PART_BYTES} bytes"
        ));
    }
    Ok(parts.iter().flat_map(|part| &part.extents).cloned().collect())
}

/// Reads the first chunk at once, so that a small response takes one blocking task.
fn stream_object(object: Arc<objects::Object>, start: u64, end: u64) -> io::Result<StreamingBlob> {
    let get_range = move |start: u64| start..end.min(start + CHUNK_BYTES as u64);
    let first_chunk = object.read_range(get_range(start))?;
    if get_range(start).end == end {
        return Ok(s3s::Body::from(first_chunk).into());
    }
    let read_chunk = move |start| {
        let object = object.clone();
        async move { tokio::task::spawn_blocking(move || object.read_range(get_range(start))).await? }
    };
    let other_chunks = stream::iter((start..end).step_by(CHUNK_BYTES).skip(1)).then(read_chunk);
    Ok(StreamingBlob::wrap(stream::iter([Ok(first_chunk)]).chain(other_chunks)))
}

fn is_match(condition: &ETagCondition, metadata: ObjectMetadata) -> bool {
    condition.as_etag().is_none_or(|etag| etag.weak_cmp(&format_etag(metadata.id)))
}

fn check_read_conditions(
    metadata: ObjectMetadata,
    if_match: &Option<ETagCondition>,
    if_none_match: &Option<ETagCondition>,
) -> S3Result {
    match (if_match, if_none_match) {
        (Some(condition), _) if !is_match(condition, metadata) => {
            Err(s3_error!(PreconditionFailed))
        }
        (_, Some(condition)) if is_match(condition, metadata) => Err(s3_error!(NotModified)),
        _ => Ok(()),
    }
}

fn check_write_conditions(
    current: Option<ObjectMetadata>,
    if_match: &Option<ETagCondition>,
    if_none_match: &Option<ETagCondition>,
) -> Result<(), Failure> {
    match current {
        Some(metadata) => check_read_conditions(metadata, if_match, if_none_match)
            .map_err(|_| s3_error!(PreconditionFailed).into()),
        None if if_match.is_some() => Err(s3_error!(NoSuchKey).into()),
        None => Ok(()),
    }
}

fn parse_upload_id(upload_id: &str) -> S3Result<u64> {
    upload_id.parse().map_err(|_| s3_error!(NoSuchUpload))
}

/// The suffix tells clients that the ETag is not an MD5 digest.
fn format_etag(object_id: u64) -> ETag {
    ETag::Strong(format!("{object_id:032x}-1"))
}

fn get_timestamp(metadata: ObjectMetadata) -> Timestamp {
    (UNIX_EPOCH + Duration::from_nanos(metadata.modified_at_ns)).into()
}
