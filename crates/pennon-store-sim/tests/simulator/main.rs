mod behavior;
mod conformance;

use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::{ClientOptions, RetryConfig};
use pennon_store_sim::{Behavior, StoreSim, StoreSimConfig};
use tempfile::TempDir;

/// A client that does not retry. It reuses no connection, as MinIO closes one after a refused PUT.
fn build_client(config: &StoreSimConfig) -> AmazonS3 {
    AmazonS3Builder::new()
        .with_endpoint(format!("http://{}", config.address))
        .with_client_options(
            ClientOptions::new().with_allow_http(true).with_pool_max_idle_per_host(0),
        )
        .with_region("us-east-1")
        .with_bucket_name(&config.bucket)
        .with_access_key_id(&config.access_key_id)
        .with_secret_access_key(&config.secret_access_key)
        .with_retry(RetryConfig { max_retries: 0, ..Default::default() })
        .build()
        .unwrap()
}

async fn start_simulator() -> (TempDir, StoreSim, AmazonS3) {
    let directory = tempfile::tempdir().unwrap();
    let simulator = StoreSim::start_for_test(directory.path(), Behavior::IDEAL).await.unwrap();
    let client = build_client(simulator.get_config());
    (directory, simulator, client)
}
