//! What an upload accepts as its own object, and what the store verifies.

use pennon_core::ErrorKind;
use pennon_store::Priority::Demand;
use pennon_store::{Store, StoreConfig};
use pennon_store_sim::Behavior;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::{build_store_config, generate_bytes, start_store};

#[tokio::test(flavor = "multi_thread")]
async fn upload_accepts_an_existing_object_only_with_its_own_bytes() {
    let (_directory, _simulator, store) = start_store(Behavior::IDEAL, 60_000).await;
    let data = generate_bytes(1, 9 << 20);
    store.put("key", data.clone(), Demand).await.unwrap();
    let mut other_data = data.to_vec();
    *other_data.last_mut().unwrap() ^= 1;
    for (data, expected) in [(other_data.into(), Err(ErrorKind::AlreadyExists)), (data, Ok(()))] {
        let result = store.create_object_once("key", data, Demand).await;
        assert_eq!(result.map_err(|error| error.kind), expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn conflicting_completion_is_not_repeated() {
    let (_directory, _simulator, store) = start_store(Behavior::IDEAL, 60_000).await;
    let upload_id = store.create_multipart("key", Demand).await.unwrap();
    let part_id = store.put_part("key", &upload_id, 0, "data", Demand).await.unwrap();
    assert!(pennon_store::parse_part_e_tag(&part_id).unwrap().ends_with("-1\""), "{part_id}");
    store.put("key", "other".into(), Demand).await.unwrap();
    store.delete_many(&["key".into()], Demand).await.unwrap();
    let write_count = store.get_statistics().write_count;

    let result = store.complete_multipart("key", &upload_id, vec![part_id], Demand).await;

    assert_eq!(result.unwrap_err().kind, ErrorKind::Conflict);
    assert_eq!(store.get_statistics().write_count, write_count + 1);
}

/// Forwards connections to `address`, and turns each `%` of a request into `#`.
async fn start_corrupting_proxy(address: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let (mut requests, mut reply_sink) = client.into_split();
            let (mut replies, mut sink) = TcpStream::connect(&address).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut replies, &mut reply_sink).await });
            tokio::spawn(async move {
                while let Ok(byte) = requests.read_u8().await {
                    sink.write_u8(if byte == b'%' { b'#' } else { byte }).await.unwrap();
                }
            });
        }
    });
    endpoint
}

#[tokio::test(flavor = "multi_thread")]
async fn body_that_is_corrupted_in_transit_is_not_stored() {
    let (_directory, simulator, _) = start_store(Behavior::IDEAL, 60_000).await;
    let endpoint = start_corrupting_proxy(simulator.get_endpoint().replace("http://", "")).await;
    let config = StoreConfig { endpoint, retry_timeout_ms: 200, ..build_store_config(&simulator) };
    let store = std::sync::Arc::new(Store::new(config).unwrap());
    for result in [
        store.put("key", "100%".into(), Demand).await,
        store.create_object_once("key", "100%".into(), Demand).await,
    ] {
        let error = result.unwrap_err();
        assert!(error.kind.is_transient() && error.message.contains("BadDigest"), "{error}");
    }
    assert_eq!(store.get_if_present("key", Demand).await.unwrap(), None);
}
