//! The S3 listings and the conditional DELETE, as signed requests of this crate.
//!
//! object_store has no conditional DELETE and no listing of multipart uploads. Its listing of objects
//! drops the last slash of a key, and fails as a whole on a key that it cannot parse.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use chrono::{DateTime, Utc};
use http::header::{DATE, IF_MATCH};
use http::{HeaderValue, Method, Response};
use object_store::aws::{AwsAuthorizer, AwsCredentialProvider};
use object_store::client::{
    HttpClient, HttpConnector, HttpRequest, HttpRequestBody, ReqwestConnector,
};
use object_store::path::Path;
use object_store::signer::{SignedUrlOptions, Signer};
use pennon_core::{Result, error};
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::error::RefusedRequest;
use crate::{MultipartUploadInfo, ObjectInfo, StoreConfig};

/// How long the store accepts the signature of a conditional DELETE. Below `LATE_WRITE_LIFETIME`.
const DELETE_SIGNATURE_LIFETIME_S: i64 = 20;

type Cause = Box<dyn std::error::Error + Send + Sync>;

/// The entries of one reply, and the query parameters that continue after them.
pub(crate) struct Page<T> {
    pub entries: Vec<T>,
    pub continuation: Option<Query>,
}

impl<T> Page<T> {
    fn from_token(entries: impl Iterator<Item = T>, continuation_token: Option<String>) -> Self {
        let token = continuation_token.filter(|token| !token.is_empty());
        let continuation = token.map(|token| vec![("continuation-token", token)]);
        Self { entries: entries.collect(), continuation }
    }
}

pub(crate) type Query = Vec<(&'static str, String)>;

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ObjectListing {
    #[serde(default)]
    contents: Vec<ListedObject>,
    #[serde(default)]
    common_prefixes: Vec<ListedPrefix>,
    encoding_type: Option<String>,
    next_continuation_token: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ListedPrefix {
    prefix: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ListedObject {
    key: String,
    size: u64,
    last_modified: DateTime<Utc>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct UploadListing {
    #[serde(default)]
    upload: Vec<ListedUpload>,
    encoding_type: Option<String>,
    #[serde(default)]
    is_truncated: bool,
    #[serde(default)]
    next_key_marker: String,
    #[serde(default)]
    next_upload_id_marker: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ListedUpload {
    key: String,
    upload_id: String,
    initiated: DateTime<Utc>,
}

pub(crate) struct BucketClient {
    client: HttpClient,
    credentials: AwsCredentialProvider,
    /// It adds `key_prefix` itself.
    signer: Arc<dyn Signer>,
    bucket_url: String,
    key_prefix: String,
    region: String,
    /// Set once the store has listed the multipart uploads under a prefix that is no whole key.
    pub has_upload_prefixes: AtomicBool,
}

impl BucketClient {
    pub fn new(
        config: &StoreConfig,
        credentials: AwsCredentialProvider,
        signer: Arc<dyn Signer>,
    ) -> Result<Arc<Self>> {
        let client = ReqwestConnector::default()
            .connect(&config.build_client_options())
            .map_err(|cause| error!(InvalidInput, "invalid store configuration: {cause}"))?;
        Ok(Arc::new(Self {
            client,
            credentials,
            signer,
            bucket_url: config.format_bucket_url(),
            key_prefix: config.format_key_prefix(),
            has_upload_prefixes: false.into(),
            region: config.region.clone(),
        }))
    }

    pub async fn list_objects(&self, query: Query) -> object_store::Result<Page<ObjectInfo>> {
        let ObjectListing { contents, encoding_type, next_continuation_token, .. } =
            self.request_listing("list-type=2", query).await?;
        let describe_object = |object: ListedObject| ObjectInfo {
            key: self.remove_key_prefix(decode_key(object.key, &encoding_type)),
            size_bytes: object.size,
            modified_at_ms: object.last_modified.timestamp_millis().max(0) as u64,
        };
        Ok(Page::from_token(contents.into_iter().map(describe_object), next_continuation_token))
    }

    /// Each prefix ends with a slash.
    pub async fn list_common_prefixes(
        &self,
        mut query: Query,
    ) -> object_store::Result<Page<String>> {
        query.push(("delimiter", "/".to_owned()));
        let ObjectListing { common_prefixes, encoding_type, next_continuation_token, .. } =
            self.request_listing("list-type=2", query).await?;
        let prefixes = common_prefixes
            .into_iter()
            .map(|it| self.remove_key_prefix(decode_key(it.prefix, &encoding_type)));
        Ok(Page::from_token(prefixes, next_continuation_token))
    }

    pub async fn list_uploads(
        &self,
        query: Query,
    ) -> object_store::Result<Page<MultipartUploadInfo>> {
        let listing: UploadListing = self.request_listing("uploads=", query).await?;
        let describe_upload = |upload: ListedUpload| MultipartUploadInfo {
            key: self.remove_key_prefix(decode_key(upload.key, &listing.encoding_type)),
            upload_id: upload.upload_id,
            started_at_ms: upload.initiated.timestamp_millis().max(0) as u64,
        };
        let markers = vec![
            ("key-marker", decode_key(listing.next_key_marker, &listing.encoding_type)),
            ("upload-id-marker", listing.next_upload_id_marker),
        ];
        Ok(Page {
            entries: listing.upload.into_iter().map(describe_upload).collect(),
            continuation: listing.is_truncated.then_some(markers),
        })
    }

    /// A key outside the prefix becomes empty, which every listing omits.
    fn remove_key_prefix(&self, key: String) -> String {
        key.strip_prefix(&self.key_prefix).unwrap_or_default().to_owned()
    }

    async fn request_listing<T: DeserializeOwned>(
        &self,
        operation: &str,
        query: Query,
    ) -> object_store::Result<T> {
        // XML cannot hold every character of a key.
        let mut url = format!("{}?{operation}&encoding-type=url", self.bucket_url);
        for (name, mut value) in query {
            if matches!(name, "prefix" | "start-after") {
                value.insert_str(0, &self.key_prefix);
            }
            url += &format!("&{name}={}", utf8_percent_encode(&value, NON_ALPHANUMERIC));
        }
        let body = self.send_get(url).await?.into_body();
        // Every field of a listing is optional, so another document would be an empty one.
        if !body.contains("<ListBucketResult") && !body.contains("<ListMultipartUploadsResult") {
            return Err(wrap_cause("the reply is not an S3 listing"));
        }
        quick_xml::de::from_str(&body).map_err(wrap_cause)
    }

    /// The request is presigned with an expiry, so a store that ignores `If-Match` refuses a late one.
    /// A signature has the local time, so on a node whose clock is ahead it outlasts
    /// `DELETE_SIGNATURE_LIFETIME_S` by `excess_lifetime`.
    pub async fn delete_object(
        &self,
        key: &str,
        e_tag: &str,
        excess_lifetime: &mut Duration,
    ) -> object_store::Result<()> {
        let clock_offset = self.read_store_time().await? - Utc::now();
        let expected_lifetime_s = DELETE_SIGNATURE_LIFETIME_S + clock_offset.num_seconds();
        let lifetime_s = expected_lifetime_s.max(1);
        *excess_lifetime = Duration::from_secs(lifetime_s.abs_diff(expected_lifetime_s));
        let (path, lifetime) = (Path::parse(key)?, Duration::from_secs(lifetime_s as u64));
        let e_tag = HeaderValue::from_str(e_tag).map_err(wrap_cause)?;
        let options = SignedUrlOptions::new().with_signed_header(IF_MATCH, e_tag.clone());
        let url = self.signer.signed_url_opts(Method::DELETE, &path, lifetime, &options);
        let builder = http::Request::delete(url.await?.as_str()).header(IF_MATCH, e_tag);
        let request = builder.body(HttpRequestBody::empty()).map_err(wrap_cause)?;
        self.send_request(request).await.map(drop)
    }

    async fn read_store_time(&self) -> object_store::Result<DateTime<Utc>> {
        // A policy may allow listings only under the cluster's prefix.
        let prefix = utf8_percent_encode(&self.key_prefix, NON_ALPHANUMERIC);
        let url = format!("{}?list-type=2&max-keys=1&prefix={prefix}", self.bucket_url);
        let response = self.send_get(url).await?;
        let date = response.headers().get(DATE).and_then(|date| date.to_str().ok());
        Ok(DateTime::parse_from_rfc2822(date.unwrap_or_default()).map_err(wrap_cause)?.to_utc())
    }

    async fn send_get(&self, url: String) -> object_store::Result<Response<String>> {
        let credential = self.credentials.get_credential().await?;
        let mut request =
            http::Request::get(url).body(HttpRequestBody::empty()).map_err(wrap_cause)?;
        AwsAuthorizer::new(&credential, "s3", &self.region)
            .try_authorize(&mut request, None)
            .map_err(wrap_cause)?;
        self.send_request(request).await
    }

    /// Fails unless the reply has a successful status.
    async fn send_request(&self, request: HttpRequest) -> object_store::Result<Response<String>> {
        let (head, body) = self.client.execute(request).await.map_err(wrap_cause)?.into_parts();
        let body = String::from_utf8_lossy(&body.bytes().await.map_err(wrap_cause)?).into_owned();
        if !head.status.is_success() {
            return Err(wrap_cause(RefusedRequest { status: head.status.as_u16(), body }));
        }
        Ok(Response::from_parts(head, body))
    }
}

fn wrap_cause(cause: impl Into<Cause>) -> object_store::Error {
    object_store::Error::Generic { store: "S3", source: cause.into() }
}

/// A store that ignores `encoding-type` does not repeat it in its reply.
fn decode_key(key: String, encoding_type: &Option<String>) -> String {
    match encoding_type.as_deref() {
        Some("url") => percent_decode_str(&key.replace('+', " ")).decode_utf8_lossy().into_owned(),
        _ => key,
    }
}
