//! The checks that this node's bucket and settings fit the cluster that it joins.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, TryFutureExt};
use pennon_catalog_client::{CatalogClient, ClusterVerifier};
use pennon_core::{Error, Result, ensure, error};
use pennon_proto::catalog::{BucketFingerprint, CatalogSettings, ClusterIdentity};
use pennon_store::{IDENTITY_KEY, OWNER_KEY, Priority, Store};
use tokio::{runtime::Handle, sync::SetOnce, time::timeout};

/// If the store takes no write for this long, the node joins and serves only reads until it does.
const WRITE_CHECK_TIMEOUT: Duration = Duration::from_secs(5);

/// Checks that the voters read what this node writes, which a copy of their bucket fails.
pub struct BucketGuard {
    store: Arc<Store>,
    /// Set once the bucket has the marker of this cluster. Nothing is written to another bucket.
    cluster_id: SetOnce<u64>,
    first_check: SetOnce<()>,
}

impl BucketGuard {
    pub fn new(store: Arc<Store>) -> Arc<Self> {
        Arc::new(Self { store, cluster_id: SetOnce::new(), first_check: SetOnce::new() })
    }

    /// Returns the reason why the node must stop. The voters may have restarted with other settings
    /// after each session.
    pub async fn guard_bucket(&self, catalog: &CatalogClient) -> Error {
        let cluster_id = *self.cluster_id.wait().await;
        loop {
            let find_token = |token| catalog.find_bucket_token(cluster_id, token);
            let check =
                self.store.verify_shared_bucket(find_token).map_ok(|()| self.first_check.set(()));
            if let Err(error) = tokio::try_join!(check, catalog.wait_for_session_end().map(Ok)) {
                return error;
            }
        }
    }
}

/// `max_file_check_age` is the longest time from this node's check of a file to a commit or an
/// export that names it.
///
/// The checks run on the caller's runtime, so that the catalog's thread drives no store connection.
pub fn build_cluster_verifier(
    max_file_check_age: Duration,
    guard: Arc<BucketGuard>,
) -> ClusterVerifier {
    let runtime = Handle::current();
    Arc::new(move |ClusterIdentity { cluster_id, bucket, settings, .. }| {
        let (settings_check, guard) = (check_settings(max_file_check_age, settings), guard.clone());
        let task = runtime.spawn(async move {
            settings_check?;
            let unverified = || error!(Unavailable, "the catalog leader has not reached the store");
            verify_bucket(&guard.store, bucket.ok_or_else(unverified)?).await?;
            let _ = guard.cluster_id.set(cluster_id);
            let _ = timeout(WRITE_CHECK_TIMEOUT, guard.first_check.wait()).await;
            Ok(())
        });
        task.map(|result| result.map_err(|cause| error!(Unavailable, "{cause}"))?).boxed()
    })
}

fn check_settings(max_file_check_age: Duration, catalog: CatalogSettings) -> Result<()> {
    let mark_lifetime = Duration::from_secs(catalog.deletion_mark_lifetime_s);
    ensure!(
        max_file_check_age < mark_lifetime,
        Unsupported,
        "this node trusts its check of a file for {max_file_check_age:?}, but the catalog remembers a deletion for only {mark_lifetime:?}; run the same release on all nodes"
    );
    Ok(())
}

async fn verify_bucket(store: &Store, expected: BucketFingerprint) -> Result<()> {
    // The marker holds the cluster's random id, so it identifies the bucket by itself.
    let (key, expected_contents) = match &expected.owner_marker {
        Some(marker) => (OWNER_KEY, marker),
        None => (IDENTITY_KEY, &expected.identity),
    };
    let contents = store.get_if_present(key, Priority::Demand).await?;
    ensure!(
        contents.as_ref() == Some(expected_contents),
        InvalidInput,
        "{} is not the bucket of the catalog leader: {key} {}. Give all nodes the same bucket",
        store.describe_bucket(),
        if contents.is_some() { "differs" } else { "is missing" }
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn catalog_must_remember_a_deletion_for_longer_than_a_file_check_is_trusted() {
        let store = Arc::new(Store::new_in_memory());
        let identity = store.get_or_create_identity().await.unwrap();
        let guard = BucketGuard::new(store);
        guard.first_check.set(()).unwrap();
        let verify = build_cluster_verifier(Duration::from_secs(900), guard);
        let build_cluster = |deletion_mark_lifetime_s| ClusterIdentity {
            cluster_id: 1,
            recovery_epoch: 0,
            bucket: Some(BucketFingerprint { identity: identity.clone(), owner_marker: None }),
            settings: CatalogSettings { deletion_mark_lifetime_s },
        };
        verify(build_cluster(901)).await.unwrap();
        let error = verify(build_cluster(900)).await.unwrap_err();
        assert!(error.message.contains("remembers a deletion"), "{error}");
    }
}
