//! Stalled requests, replies of a proxy, and a panic in the dispatcher of shared uploads.

use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::time::Instant;

use super::*;

/// A store without retries whose endpoint answers every request with `reply`, or never.
async fn connect_to_mock(reply: Option<&'static str>) -> Store {
    let config = StoreConfig {
        endpoint: start_mock(reply).await,
        access_key_id: "key".into(),
        secret_access_key: "secret".into(),
        retry_timeout_ms: 0,
        ..Default::default()
    };
    Store::new(config).unwrap()
}

/// Returns the endpoint.
async fn start_mock(reply: Option<&'static str>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            tokio::spawn(async move {
                let (mut buffer, mut reply) = ([0; 4096], reply);
                while let Ok(1..) = stream.read(&mut buffer).await {
                    if let Some(reply) = reply.take() {
                        stream.write_all(reply.as_bytes()).await.unwrap();
                    }
                }
            });
        }
    });
    endpoint
}

/// Returns the error of each operation.
async fn send_small_requests(store: &Store) -> Vec<pennon_core::Error> {
    let results = [
        store.get_if_present("key", Demand).await.map(drop),
        store.get_range("key", 0..4, Demand).await.map(drop),
        store.head("key", Demand).await.map(drop),
        store.put_if_absent("key", "data".into(), Demand).await,
        store.list("", Demand).await.map(drop),
        store.delete_many(&["key".into()], Demand).await,
        store.abort_multipart("key", "upload", Demand).await,
        store.complete_multipart("key", "upload", vec!["etag".into()], Demand).await,
    ];
    results.into_iter().map(Result::unwrap_err).collect()
}

#[tokio::test]
async fn status_404_without_an_s3_error_code_is_an_outage() {
    for reply in [
        "HTTP/1.1 404 Not Found\r\nconnection: close\r\ncontent-length: 0\r\n\r\n",
        "HTTP/1.1 404 Not Found\r\nconnection: close\r\ncontent-length: 8\r\n\r\nno route",
    ] {
        for error in send_small_requests(&connect_to_mock(Some(reply)).await).await {
            assert_eq!(error.kind, ErrorKind::Unavailable, "{error}");
            assert!(error.message.contains("404"), "{error}");
        }
    }
}

#[tokio::test]
async fn head_finds_an_empty_object_and_no_missing_one() {
    let (_directory, _simulator, remote_store) = start_store(Behavior::IDEAL, 0).await;
    for store in [remote_store, Arc::new(Store::new_in_memory())] {
        assert_eq!(store.head("key", Demand).await.unwrap_err().kind, ErrorKind::NotFound);
        for data in ["", "1", "data"] {
            store.put("key", data.into(), Maintenance).await.unwrap();
            let listed_objects = store.list("", Demand).await.unwrap();
            let object = store.head("key", Demand).await.unwrap();
            assert_eq!(object.size_bytes, data.len() as u64);
            assert_eq!(object.modified_at_ms / 1000, listed_objects[0].modified_at_ms / 1000);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn unanswered_small_request_has_a_short_timeout() {
    let errors = send_small_requests(&connect_to_mock(None).await).await;
    let parse_timeout_s = |error: &pennon_core::Error| {
        let (_, timeout) = error.message.split_once("no answer within ").unwrap();
        timeout.trim_end_matches('s').parse::<f64>().unwrap() as u64
    };
    assert_eq!(Vec::from_iter(errors.iter().map(parse_timeout_s)), [5, 5, 5, 5, 6, 5, 5, 13]);
}

#[tokio::test(start_paused = true)]
async fn timeout_of_a_get_grows_with_the_size_in_its_reply() {
    let config =
        ThrottleConfig { wait_get_per_byte: Duration::from_nanos(900), ..Default::default() };
    let store = Store::from_object_store(Arc::new(ThrottledStore::new(InMemory::new(), config)));
    store.put("key", vec![0; 20_000_000].into(), Demand).await.unwrap();
    let started_at = Instant::now();
    assert_eq!(store.get("key", Maintenance).await.unwrap().len(), 20_000_000);
    assert_eq!((started_at.elapsed().as_secs(), store.get_statistics().read_count), (18, 1));
}

#[tokio::test]
async fn shared_uploads_continue_after_a_panic_of_the_dispatcher() {
    let (_directory, simulator, _) = start_store(Behavior::IDEAL, 0).await;
    let config = StoreConfig { cluster_shared_puts_per_s: 1.0, ..build_store_config(&simulator) };
    let uploader = SharedUploader::new(Arc::new(Store::new(config).unwrap()));
    // Once the tokens are spent, the time until the next one overflows an `Instant`.
    uploader.set_node_count(usize::MAX);
    let mut results = Vec::new();
    for _ in 0..5 {
        results.push(
            uploader.upload(Default::default(), "data".into()).await.map_err(|error| error.kind),
        );
    }
    assert_eq!(results.last(), Some(&Err(ErrorKind::Unavailable)));
    uploader.set_node_count(1);
    uploader.upload(Default::default(), "data".into()).await.unwrap();
}

#[tokio::test]
async fn ranged_get_follows_a_redirect() {
    let target = start_mock(Some(
        "HTTP/1.1 206 Partial Content\r\nContent-Range: bytes 0-3/4\r\nContent-Length: 4\r\n\r\ndata",
    ))
    .await;
    let redirect = format!(
        "HTTP/1.1 307 Temporary Redirect\r\nLocation: {target}/key\r\nContent-Length: 0\r\n\r\n"
    );
    let store = connect_to_mock(Some(redirect.leak())).await;
    assert_eq!(store.get_range("key", 0..4, Maintenance).await.unwrap(), "data");
}

#[tokio::test(start_paused = true)]
async fn missing_object_is_an_answer() {
    let config = ThrottleConfig { wait_get_per_call: Duration::from_secs(2), ..Default::default() };
    let store = Store::from_object_store(Arc::new(ThrottledStore::new(InMemory::new(), config)));
    assert_eq!(store.get("key", Maintenance).await.unwrap_err().kind, ErrorKind::NotFound);
    assert!(!store.is_unresponsive());
}
