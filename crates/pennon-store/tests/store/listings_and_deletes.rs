//! Listings beside other programs' objects, deletes that fail in part, and refusals.

use futures::future::try_join_all;
use object_store::aws::{AwsAuthorizer, AwsCredential};
use object_store::client::{HttpConnector, HttpRequest, HttpRequestBody, ReqwestConnector};

use super::*;

/// Writes a key that `Store` refuses. `encoded_key` is percent-encoded.
async fn put_foreign_object(simulator: &StoreSim, encoded_key: &str) {
    let config = simulator.get_config();
    let (key_id, secret_key) = (config.access_key_id.clone(), config.secret_access_key.clone());
    let mut request = HttpRequest::new(HttpRequestBody::from(Bytes::from("foreign")));
    *request.method_mut() = "PUT".parse().unwrap();
    *request.uri_mut() =
        format!("{}/{}/{encoded_key}", simulator.get_endpoint(), config.bucket).parse().unwrap();
    let credential = AwsCredential { key_id, secret_key, token: None };
    AwsAuthorizer::new(&credential, "s3", "us-east-1").try_authorize(&mut request, None).unwrap();
    let options = object_store::ClientOptions::new().with_allow_http(true);
    let response = ReqwestConnector::default().connect(&options).unwrap().execute(request).await;
    assert_eq!(response.unwrap().status(), 200, "{encoded_key}");
}

async fn put_objects(store: &Store, count: usize) -> Vec<String> {
    let keys: Vec<_> = (0..count).map(|index| format!("t/z{index:04}")).collect();
    for keys in keys.chunks(100) {
        try_join_all(keys.iter().map(|key| store.put(key, Bytes::new(), Demand))).await.unwrap();
    }
    keys
}

async fn list_keys(store: &Store) -> Vec<String> {
    store.list("t/", Demand).await.unwrap().into_iter().map(|object| object.key).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn listing_omits_the_keys_that_the_client_cannot_address() {
    let (_directory, simulator, store) = start_store(Behavior::IDEAL, 60_000).await;
    let markers: Vec<_> = (0..1001).map(|index| format!("t/m{index}/")).collect();
    let odd_keys = ["t/", "t//a", "t/a%01", "t/z0000/"].map(String::from);
    for encoded_key in odd_keys.iter().chain(&markers) {
        put_foreign_object(&simulator, encoded_key).await;
    }
    let keys = put_objects(&store, 2).await;
    assert_eq!(list_keys(&store).await, keys);
    // The store's first page holds no other key.
    assert_eq!(store.list_page("t/", None, Demand).await.unwrap().len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn directories_are_listed_across_pages() {
    let (_directory, simulator, store) = start_store(Behavior::IDEAL, 60_000).await;
    let directories: Vec<_> = (0..1001).map(|index| format!("t/d{index:04}")).collect();
    let keys = directories.iter().map(|directory| format!("{directory}/a/b"));
    for key in keys.chain(["t/d0000/c", "t/file", "u/d/a"].map(String::from)) {
        put_foreign_object(&simulator, &key).await;
    }
    assert_eq!(store.list_directories("t/", Demand).await.unwrap(), directories);
}

#[tokio::test(flavor = "multi_thread")]
async fn bulk_delete_reports_exactly_the_keys_that_failed() {
    let behavior = Behavior { delete_error_rate: 0.5, ..Behavior::IDEAL };
    let (_directory, _simulator, store) = start_store(behavior, 0).await;
    let keys = put_objects(&store, 1100).await;
    let failures = store.try_delete_many(&keys, Maintenance).await;
    let failed_keys: Vec<_> = failures.into_iter().map(|failure| failure.key).collect();
    assert!((1..keys.len()).contains(&failed_keys.len()));
    assert_eq!(list_keys(&store).await, failed_keys);
    assert!(store.delete_many(&failed_keys, Maintenance).await.unwrap_err().kind.is_transient());
}

#[tokio::test(flavor = "multi_thread")]
async fn bulk_delete_retries_only_the_keys_that_failed() {
    let behavior = Behavior { delete_error_rate: 0.1, ..Behavior::IDEAL };
    let (_directory, _simulator, store) = start_store(behavior, 60_000).await;
    store.delete_many(&put_objects(&store, 500).await, Maintenance).await.unwrap();
    assert!(list_keys(&store).await.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn abandoned_uploads_are_listed_across_pages_and_aborted() {
    let (_directory, _simulator, store) = start_store(Behavior::IDEAL, 60_000).await;
    try_join_all((0..1001).map(|_| store.create_multipart("t/a", Demand))).await.unwrap();
    let uploads = store.list_multipart_uploads("t/", Maintenance).await.unwrap();
    assert_eq!(uploads.len(), 1001);
    for upload in uploads {
        store.abort_multipart(&upload.key, &upload.upload_id, Maintenance).await.unwrap();
    }
    assert_eq!(store.list_multipart_uploads("", Maintenance).await.unwrap(), []);
}

#[tokio::test]
async fn missing_bucket_is_neither_a_missing_object_nor_the_callers_mistake() {
    let (_directory, simulator, store) = start_store(Behavior::IDEAL, 60_000).await;
    let error = store.get("absent", Demand).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::NotFound);
    assert_eq!(error.add_context("fetch").attribute_to_service().kind, ErrorKind::Internal);
    let config = StoreConfig { bucket: "other".into(), ..build_store_config(&simulator) };
    let store = Store::new(config).unwrap();
    for result in [
        store.get("key", Demand).await.map(drop),
        store.put("key", Bytes::new(), Demand).await,
        store.list("", Demand).await.map(drop),
    ] {
        assert_eq!(result.unwrap_err().kind, ErrorKind::Internal);
    }
}
