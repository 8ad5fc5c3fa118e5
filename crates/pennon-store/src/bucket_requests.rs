//! The S3 listings and the conditional DELETE, as signed requests of this crate.
//!
//! object_store has no conditional DELETE and no listing of multipart uploads. Its listing of objects
//! drops the last slash of a key, and fails as a whole on a key that it cannot parse.

use std::sync::Arc;

use chrono::{DateTime, Utc};
use http::header::IF_MATCH;
use object_store::aws::{AmazonS3, AwsAuthorizer, AwsCredentialProvider};
use object_store::client::{
    HttpClient, HttpConnector, HttpRequest, HttpRequestBody, ReqwestConnector,
};
use pennon_core::{Result, error};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::error::RefusedRequest;
use crate::{MultipartUploadInfo, ObjectInfo, StoreConfig};

/// The characters that S3's signature encodes in a path.
const ENCODED_KEY_CHARACTERS: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'.').remove(b'_').remove(b'~');

type Cause = Box<dyn std::error::Error + Send + Sync>;

/// The entries of one reply, and the query parameters that continue after them.
pub(crate) struct Page<T> {
    pub entries: Vec<T>,
    pub continuation: Option<Query>,
}

pub(crate) type Query = Vec<(&'static str, String)>;

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ObjectListing {
    #[serde(default)]
    contents: Vec<ListedObject>,
    encoding_type: Option<String>,
    next_continuation_token: Option<String>,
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
    bucket_url: String,
    region: String,
}

impl BucketClient {
    pub fn new(config: &StoreConfig, object_client: &AmazonS3) -> Result<Arc<Self>> {
        let client = ReqwestConnector::default()
            .connect(&config.build_client_options())
            .map_err(|cause| error!(InvalidInput, "invalid store configuration: {cause}"))?;
        Ok(Arc::new(Self {
            client,
            credentials: object_client.credentials().clone(),
            bucket_url: format!("{}/{}", config.endpoint.trim_end_matches('/'), config.bucket),
            region: config.region.clone(),
        }))
    }

    pub async fn list_objects(&self, query: Query) -> object_store::Result<Page<ObjectInfo>> {
        let ObjectListing { contents, encoding_type, next_continuation_token } =
            self.request_listing("list-type=2", query).await?;
        let describe_object = |object: ListedObject| ObjectInfo {
            key: decode_key(object.key, &encoding_type),
            size_bytes: object.size,
            modified_at_ms: object.last_modified.timestamp_millis().max(0) as u64,
        };
        let token = next_continuation_token.filter(|token| !token.is_empty());
        Ok(Page {
            entries: contents.into_iter().map(describe_object).collect(),
            continuation: token.map(|token| vec![("continuation-token", token)]),
        })
    }

    pub async fn list_uploads(
        &self,
        query: Query,
    ) -> object_store::Result<Page<MultipartUploadInfo>> {
        let listing: UploadListing = self.request_listing("uploads=", query).await?;
        let describe_upload = |upload: ListedUpload| MultipartUploadInfo {
            key: decode_key(upload.key, &listing.encoding_type),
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

    async fn request_listing<T: DeserializeOwned>(
        &self,
        operation: &str,
        query: Query,
    ) -> object_store::Result<T> {
        // XML cannot hold every character of a key.
        let mut url = format!("{}?{operation}&encoding-type=url", self.bucket_url);
        for (name, value) in query {
            url += &format!("&{name}={}", utf8_percent_encode(&value, NON_ALPHANUMERIC));
        }
        let body = self.send_request(http::Request::get(url)).await?;
        // Every field of a listing is optional, so another document would be an empty one.
        if !body.contains("<ListBucketResult") && !body.contains("<ListMultipartUploadsResult") {
            return Err(wrap_cause("the reply is not an S3 listing".into()));
        }
        quick_xml::de::from_str(&body).map_err(|cause| wrap_cause(cause.into()))
    }

    pub async fn delete_object(&self, key: &str, e_tag: &str) -> object_store::Result<()> {
        let url =
            format!("{}/{}", self.bucket_url, utf8_percent_encode(key, ENCODED_KEY_CHARACTERS));
        let builder = http::Request::delete(url);
        self.send_request(builder.header(IF_MATCH, e_tag)).await.map(drop)
    }

    /// Returns the body of a successful reply.
    async fn send_request(&self, builder: http::request::Builder) -> object_store::Result<String> {
        let credential = self.credentials.get_credential().await?;
        let send = async {
            let mut request: HttpRequest = builder.body(HttpRequestBody::empty())?;
            AwsAuthorizer::new(&credential, "s3", &self.region)
                .try_authorize(&mut request, None)?;
            let response = self.client.execute(request).await?;
            let status = response.status();
            let body = String::from_utf8_lossy(&response.into_body().bytes().await?).into_owned();
            if !status.is_success() {
                return Err(RefusedRequest { status: status.as_u16(), body }.into());
            }
            Ok(body)
        };
        send.await.map_err(wrap_cause)
    }
}

fn wrap_cause(source: Cause) -> object_store::Error {
    object_store::Error::Generic { store: "S3", source }
}

/// A store that ignores `encoding-type` does not repeat it in its reply.
fn decode_key(key: String, encoding_type: &Option<String>) -> String {
    match encoding_type.as_deref() {
        Some("url") => percent_decode_str(&key.replace('+', " ")).decode_utf8_lossy().into_owned(),
        _ => key,
    }
}
