//! Several simulators that serve one bucket, for data that exceeds one machine's disk.
//!
//! A hash of each key selects its owner. Any member takes any request, and forwards one for another
//! member's key unchanged, with its signature. A request for many keys calls the other members.

use std::net::SocketAddr;
use std::time::SystemTime;

use futures::future::try_join_all;
use http::header::AUTHORIZATION;
use http::{HeaderName, HeaderValue, Uri};
use hyper_util::client::legacy::{Client, connect::HttpConnector};
use hyper_util::rt::TokioExecutor;
use s3s::{Body, HttpRequest, HttpResponse, S3Error, S3Result, s3_error};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::StoreSimConfig;
use crate::objects::ListQuery;

pub(crate) const MEMBER_PATH: &str = "/_control/member";
const FORWARDED_HEADER: HeaderName = HeaderName::from_static("x-pennon-forwarded");
/// Holds 1,000 keys of 1,024 bytes, with JSON's escapes.
const MAX_MESSAGE_BYTES: usize = 8 << 20;

/// It concerns only the receiver's keys, and has no simulated latency, limit or error.
#[derive(Serialize, Deserialize)]
pub(crate) enum MemberRequest {
    /// Answered with a `Listing`.
    ListObjects(ListQuery),
    /// Answered with a list of [`UploadEntry`].
    ListUploads,
    /// Answered with `()`.
    DeleteObjects(Vec<String>),
    /// Answered with the object's contents.
    ReadObject(String),
}

/// The key, id and start time of a multipart upload.
pub(crate) type UploadEntry = (String, u64, SystemTime);

pub(crate) struct Members {
    /// Sorted. It is empty for a single simulator.
    addresses: Vec<SocketAddr>,
    own_address: SocketAddr,
    secret_access_key: String,
    client: Client<HttpConnector, Body>,
}

impl Members {
    pub fn new(config: &StoreSimConfig) -> Self {
        let (mut addresses, mut connector) = (config.members.clone(), HttpConnector::new());
        addresses.sort();
        addresses.dedup();
        connector.set_nodelay(true);
        Self {
            addresses,
            own_address: config.address,
            secret_access_key: config.secret_access_key.clone(),
            client: Client::builder(TokioExecutor::new()).build(connector),
        }
    }

    /// `None` if this simulator owns `key`.
    pub fn find_other_owner(&self, key: &[u8]) -> Option<SocketAddr> {
        let index = xxhash_rust::xxh3::xxh3_64(key).checked_rem(self.addresses.len() as u64)?;
        Some(self.addresses[index as usize]).filter(|owner| *owner != self.own_address)
    }

    /// As [`Self::find_other_owner`], for the key of a request in the path style.
    pub fn find_request_owner(&self, uri: &Uri) -> Option<SocketAddr> {
        let (_bucket, key) = uri.path().strip_prefix('/')?.split_once('/')?;
        let key = std::borrow::Cow::from(percent_encoding::percent_decode_str(key));
        self.find_other_owner(&key).filter(|_| !key.is_empty())
    }

    pub async fn forward_request(
        &self,
        owner: SocketAddr,
        mut request: HttpRequest,
    ) -> S3Result<HttpResponse> {
        if request.headers_mut().insert(FORWARDED_HEADER, HeaderValue::from_static("1")).is_some() {
            return Err(s3_error!(InternalError, "the simulators have different `members`"));
        }
        let path = request.uri().path_and_query().map_or("/", |path| path.as_str());
        *request.uri_mut() =
            format!("http://{owner}{path}").parse().map_err(S3Error::internal_error)?;
        let response = self.client.request(request).await;
        let response =
            response.map_err(|cause| s3_error!(InternalError, "member {owner}: {cause}"))?;
        Ok(response.map(Body::from))
    }

    pub async fn call_member(&self, member: SocketAddr, message: &MemberRequest) -> S3Result<Body> {
        let request = http::Request::post(MEMBER_PATH)
            .header(AUTHORIZATION, format!("Bearer {}", self.secret_access_key))
            .body(encode_json(message)?);
        let response =
            self.forward_request(member, request.map_err(S3Error::internal_error)?).await?;
        match response.status() {
            http::StatusCode::OK => Ok(response.into_body()),
            http::StatusCode::NOT_FOUND => Err(s3_error!(NoSuchKey)),
            status => Err(s3_error!(InternalError, "member {member} answered {status}")),
        }
    }

    pub async fn call_other_members<T: DeserializeOwned>(
        &self,
        message: &MemberRequest,
    ) -> S3Result<Vec<T>> {
        let others = self.addresses.iter().filter(|address| **address != self.own_address);
        try_join_all(
            others.map(async |member| decode_json(self.call_member(*member, message).await?).await),
        )
        .await
    }
}

pub(crate) fn encode_json(message: &impl Serialize) -> S3Result<Body> {
    Ok(serde_json::to_vec(message).map_err(S3Error::internal_error)?.into())
}

pub(crate) async fn decode_json<T: DeserializeOwned>(mut body: Body) -> S3Result<T> {
    let bytes = body.store_all_limited(MAX_MESSAGE_BYTES).await;
    let bytes = bytes.map_err(|cause| s3_error!(InternalError, "{cause}"))?;
    serde_json::from_slice(&bytes).map_err(S3Error::internal_error)
}
