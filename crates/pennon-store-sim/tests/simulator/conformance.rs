//! One suite, run against the simulator and against MinIO.

use std::io::ErrorKind;
use std::process::Stdio;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::multipart::MultipartStore;
use object_store::path::Path;
use object_store::{Error, GetOptions, GetRange, ObjectStore, ObjectStoreExt, PutMode};
use pennon_store::Priority::Demand;
use pennon_store::{Store, StoreConfig};
use pennon_store_sim::{Behavior, StoreSim, StoreSimConfig};

use crate::{build_client, start_simulator};

#[tokio::test(flavor = "multi_thread")]
async fn simulator_conforms() {
    let (_directory, simulator, _) = start_simulator().await;
    run_suite(simulator.get_config()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn three_simulators_conform_as_one_bucket_and_refuse_other_members() {
    let directory = tempfile::tempdir().unwrap();
    let listeners = [(); 3].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let members = listeners.map(|listener| listener.local_addr().unwrap());
    let configs = members.map(|address| StoreSimConfig {
        address,
        members: members.into(),
        data_dir: directory.path().join(address.port().to_string()),
        secret_access_key: "conformance-secret".into(),
        behavior: Behavior::IDEAL,
        ..Default::default()
    });
    let simulators = try_join_all(configs.clone().map(StoreSim::start)).await.unwrap();
    run_suite(&configs[0]).await;
    let clients = configs.each_ref().map(build_client);
    clients[0].put(&"copy/0".into(), "contents".into()).await.unwrap();
    for index in 1..60 {
        let [source, target] = [index - 1, index].map(|index| Path::from(format!("copy/{index}")));
        clients[index % 3].copy(&source, &target).await.unwrap();
        let error = clients[index % 3].copy(&"absent".into(), &target).await.unwrap_err();
        assert!(matches!(error, Error::NotFound { .. }), "{error}");
    }
    assert_eq!(clients[1].get(&"copy/59".into()).await.unwrap().bytes().await.unwrap(), "contents");
    assert!(simulators.iter().all(|simulator| simulator.get_counters().object_count > 0));

    join_all(simulators.into_iter().map(StoreSim::stop)).await;
    let config = StoreSimConfig { members: members[..2].into(), ..configs[0].clone() };
    assert!(StoreSim::start(config).await.is_err_and(|it| it.message.contains("other members")));
}

/// Runs the binary that `PENNON_TEST_MINIO` names, else `minio` on `PATH` if there is one.
#[tokio::test(flavor = "multi_thread")]
async fn minio_conforms() {
    let directory = tempfile::tempdir().unwrap();
    let config = StoreSimConfig {
        address: std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap(),
        secret_access_key: "conformance-secret".into(),
        ..Default::default()
    };
    std::fs::create_dir_all(directory.path().join("data").join(&config.bucket)).unwrap();
    let named_binary = std::env::var_os("PENNON_TEST_MINIO");
    let spawned = tokio::process::Command::new(named_binary.as_deref().unwrap_or("minio".as_ref()))
        .args([
            "server",
            "--quiet",
            "--address",
            &config.address.to_string(),
            "--certs-dir",
            "certs",
            "data",
        ])
        .current_dir(directory.path())
        .envs([
            ("MINIO_ROOT_USER", &config.access_key_id),
            ("MINIO_ROOT_PASSWORD", &config.secret_access_key),
        ])
        .envs([("MINIO_BROWSER", "off"), ("MINIO_UPDATE", "off"), ("MINIO_CALLHOME_ENABLE", "off")])
        .stdout(Stdio::null())
        .kill_on_drop(true)
        .spawn();
    let mut minio = match spawned {
        Err(cause) if cause.kind() == ErrorKind::NotFound && named_binary.is_none() => {
            return eprintln!("skipped: minio is not on PATH and PENNON_TEST_MINIO is not set");
        }
        result => result.unwrap(),
    };
    let client = build_client(&config);
    let wait_until_ready = async {
        while client.list_with_delimiter(None).await.is_err() {
            assert!(minio.try_wait().unwrap().is_none(), "minio exited");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait_until_ready).await.unwrap();
    run_suite(&config).await;
    minio.kill().await.unwrap();
}

async fn run_suite(config: &StoreSimConfig) {
    let client = build_client(config);
    check_objects(&client).await;
    check_ranges(&client).await;
    check_conditions(&client).await;
    check_conditional_put_is_atomic(&client).await;
    check_listing_and_bulk_delete(&client).await;
    check_multipart(&client).await;
    check_refusals(config).await;
    check_listings_of_the_store_client(config).await;
}

fn generate_bytes(length: usize) -> Bytes {
    (0..length).map(|index| (index % 251) as u8).collect()
}

async fn read_object(client: &AmazonS3, path: &Path) -> Bytes {
    client.get(path).await.unwrap().bytes().await.unwrap()
}

async fn check_objects(client: &AmazonS3) {
    for (key, length) in
        [("objects/empty", 0), ("objects/a b+c&d=%é<x>", 10), ("objects/large", 3_500_000)]
    {
        let (path, copy_path, data) =
            (Path::parse(key).unwrap(), Path::from("objects/copy"), generate_bytes(length));
        client.put(&path, "overwritten".into()).await.unwrap();
        let etag = client.put(&path, data.clone().into()).await.unwrap().e_tag;
        assert_eq!(read_object(client, &path).await, data);
        let metadata = client.head(&path).await.unwrap();
        assert_eq!((metadata.size, metadata.e_tag), (length as u64, etag));
        let listing = client.list_with_delimiter(Some(&"objects".into())).await.unwrap();
        assert!(listing.objects.iter().any(|object| object.location == path));
        client.copy(&path, &copy_path).await.unwrap();
        for _ in 0..2 {
            client.delete(&path).await.unwrap();
        }
        assert_eq!(read_object(client, &copy_path).await, data);
        assert!(matches!(client.get(&path).await, Err(Error::NotFound { .. })));
        assert!(matches!(client.head(&path).await, Err(Error::NotFound { .. })));
    }
}

async fn check_ranges(client: &AmazonS3) {
    let (path, data) = (Path::from("ranges"), generate_bytes(3_000_000));
    client.put(&path, data.clone().into()).await.unwrap();
    let read_range =
        async |range| client.get_opts(&path, GetOptions::new().with_range(Some(range))).await;
    for (range, expected) in [
        (GetRange::Bounded(5..6), 5..6),
        (GetRange::Bounded(7..2_500_000), 7..2_500_000),
        (GetRange::Bounded(2_999_990..4_000_000), 2_999_990..3_000_000),
        (GetRange::Offset(2_999_000), 2_999_000..3_000_000),
        (GetRange::Suffix(16), 2_999_984..3_000_000),
        (GetRange::Suffix(4_000_000), 0..3_000_000),
    ] {
        assert_eq!(read_range(range).await.unwrap().bytes().await.unwrap(), data.slice(expected));
    }
    assert!(read_range(GetRange::Offset(3_000_000)).await.unwrap_err().to_string().contains("416"));
}

async fn check_conditions(client: &AmazonS3) {
    let path = Path::from("conditions");
    let put = async |data: &'static str, mode: PutMode| {
        client.put_opts(&path, data.into(), mode.into()).await
    };
    let first = put("1", PutMode::Create).await.unwrap();
    assert!(matches!(put("2", PutMode::Create).await, Err(Error::AlreadyExists { .. })));
    let second = put("3", PutMode::Update(first.clone().into())).await.unwrap();
    assert!(matches!(
        put("4", PutMode::Update(first.clone().into())).await,
        Err(Error::Precondition { .. })
    ));
    assert_eq!(read_object(client, &path).await, "3");
    let stale_read = client.get_opts(&path, GetOptions::new().with_if_match(first.e_tag)).await;
    assert!(matches!(stale_read, Err(Error::Precondition { .. })));
    let repeated_read =
        client.get_opts(&path, GetOptions::new().with_if_none_match(second.e_tag)).await;
    assert!(matches!(repeated_read, Err(Error::NotModified { .. })));
}

async fn check_conditional_put_is_atomic(client: &AmazonS3) {
    for round in 0..10 {
        let path = Path::from(format!("race/{round}"));
        let puts = (0..16).map(|writer| {
            client.put_opts(&path, vec![writer; 50_000].into(), PutMode::Create.into())
        });
        let winners: Vec<u8> = (0..)
            .zip(join_all(puts).await)
            .filter_map(|(writer, result)| result.ok().map(|_| writer))
            .collect();
        assert_eq!(winners.len(), 1);
        assert_eq!(read_object(client, &path).await, vec![winners[0]; 50_000]);
    }
}

async fn check_listing_and_bulk_delete(client: &AmazonS3) {
    let keys = ["list/a", "list/b/1", "list/b/2", "list/b0", "list/c/d/1", "list/e", "listing"];
    for key in keys {
        client.put(&key.into(), key.into()).await.unwrap();
    }
    let list_pages = async |prefix: &str, mut options: PaginatedListOptions| {
        let mut names = Vec::new();
        loop {
            let page = client.list_paginated(Some(prefix), options.clone()).await.unwrap();
            assert!(
                page.result
                    .objects
                    .iter()
                    .all(|object| object.size == object.location.as_ref().len() as u64)
            );
            assert!(
                page.result.objects.len() + page.result.common_prefixes.len()
                    <= options.max_keys.unwrap_or(1000)
            );
            names.extend(page.result.objects.iter().map(|object| object.location.to_string()));
            names.extend(page.result.common_prefixes.iter().map(|prefix| format!("{prefix}/")));
            options.page_token = page.page_token;
            if options.page_token.is_none() {
                return names;
            }
        }
    };
    assert_eq!(
        list_pages("list", PaginatedListOptions { max_keys: Some(2), ..Default::default() }).await,
        keys
    );
    let after_key = PaginatedListOptions { offset: Some("list/b/1".into()), ..Default::default() };
    assert_eq!(list_pages("list/", after_key).await, keys[2..6]);
    let by_directory = PaginatedListOptions {
        max_keys: Some(1),
        delimiter: Some("/".into()),
        ..Default::default()
    };
    assert_eq!(
        list_pages("list/", by_directory).await,
        ["list/a", "list/b/", "list/b0", "list/c/", "list/e"]
    );

    let paths =
        stream::iter(keys).take(6).chain(stream::iter(["list/absent"])).map(|key| Ok(key.into()));
    assert_eq!(client.delete_stream(paths.boxed()).try_collect::<Vec<_>>().await.unwrap().len(), 7);
    assert_eq!(list_pages("list", Default::default()).await, ["listing"]);
}

async fn check_multipart(client: &AmazonS3) {
    let (path, data, part_bytes) = (Path::from("multipart"), generate_bytes(6 << 20), 5 << 20);
    let upload_id = client.create_multipart(&path).await.unwrap();
    let put_part = async |index, data: Bytes| {
        client.put_part(&path, &upload_id, index, data.into()).await.unwrap()
    };
    let last_part = put_part(1, data.slice(part_bytes..)).await;
    let short_part = put_part(0, data.slice(..10)).await;
    let result = client
        .complete_multipart(&path, &upload_id, vec![short_part.clone(), last_part.clone()])
        .await;
    assert!(result.unwrap_err().to_string().contains("EntityTooSmall"));
    let first_part = put_part(0, data.slice(..part_bytes)).await;
    let result =
        client.complete_multipart(&path, &upload_id, vec![short_part, last_part.clone()]).await;
    assert!(result.unwrap_err().to_string().contains("InvalidPart"));
    assert!(matches!(client.head(&path).await, Err(Error::NotFound { .. })));
    client.complete_multipart(&path, &upload_id, vec![first_part, last_part]).await.unwrap();
    assert_eq!(read_object(client, &path).await, data);

    let aborted_id = client.create_multipart(&path).await.unwrap();
    let part = client.put_part(&path, &aborted_id, 0, "aborted".into()).await.unwrap();
    client.abort_multipart(&path, &aborted_id).await.unwrap();
    assert!(client.complete_multipart(&path, &aborted_id, vec![part]).await.is_err());
    assert_eq!(read_object(client, &path).await, data);
}

async fn check_refusals(config: &StoreSimConfig) {
    let path = Path::from("refused");
    let wrong_secret =
        build_client(&StoreSimConfig { secret_access_key: "wrong".into(), ..config.clone() });
    assert!(matches!(
        wrong_secret.put(&path, "x".into()).await,
        Err(Error::PermissionDenied { .. })
    ));
    let wrong_bucket = build_client(&StoreSimConfig { bucket: "other".into(), ..config.clone() });
    assert!(
        wrong_bucket.put(&path, "x".into()).await.unwrap_err().to_string().contains("NoSuchBucket")
    );
    let unsigned =
        reqwest::Client::new().put(format!("http://{}/{}/{path}", config.address, config.bucket));
    assert_eq!(unsigned.body("x").send().await.unwrap().status(), 403);
    assert!(matches!(build_client(config).head(&path).await, Err(Error::NotFound { .. })));
}

/// `Store` signs and parses these requests itself.
async fn check_listings_of_the_store_client(config: &StoreSimConfig) {
    let store = Store::new(StoreConfig {
        endpoint: format!("http://{}", config.address),
        access_key_id: config.access_key_id.clone(),
        secret_access_key: config.secret_access_key.clone(),
        ..Default::default()
    })
    .unwrap();
    let keys = ["a+b c/ x", "a+b c/%41&<=", "a+b c/é+ "].map(String::from);
    for key in &keys {
        store.put(key, Bytes::new(), Demand).await.unwrap();
    }
    let objects = store.list_page("a+b c/", Some(&keys[0]), Demand).await.unwrap();
    assert_eq!(objects.iter().map(|object| &object.key).collect::<Vec<_>>(), [&keys[1], &keys[2]]);

    let key = "a+b c/upload é";
    let upload_id = store.create_multipart(key, Demand).await.unwrap();
    store.create_multipart("other", Demand).await.unwrap();
    let uploads = store.list_multipart_uploads("a+b c/", Demand).await.unwrap();
    assert_eq!(uploads.iter().map(|upload| &upload.key).collect::<Vec<_>>(), [key]);
    assert!(uploads[0].started_at_ms.abs_diff(objects[0].modified_at_ms) < 600_000);
    store.abort_multipart(key, &uploads[0].upload_id, Demand).await.unwrap();
    assert_eq!(store.list_multipart_uploads("a+b c/", Demand).await.unwrap(), []);
    assert!(store.put_part(key, &upload_id, 0, "data", Demand).await.is_err());

    // The parts have checksums. The repeat finds the object, and recognizes its contents.
    let (store, data) = (std::sync::Arc::new(store), Bytes::from(vec![7; 9 << 20]));
    for _ in 0..2 {
        store.create_object_once(key, data.clone(), Demand).await.unwrap();
    }
    assert!(store.get(key, Demand).await.unwrap() == data);
}
