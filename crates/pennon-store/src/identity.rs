//! The object that tells one bucket from another, and the probe of conditional PUT.
//!
//! Endpoints differ between nodes and names repeat between stores, so neither identifies a bucket. A
//! copy of a bucket has the same objects, so a node also writes a token that another must read.

use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use object_store::PutMode;
use pennon_core::{Error, ErrorKind, Result, ensure, error};

use crate::{ObjectInfo, Priority, Store};

/// Random bytes that never change.
pub const IDENTITY_KEY: &str = "_pennon/identity";
/// Names the cluster that has tables in the bucket.
pub const OWNER_KEY: &str = "_pennon/owner";
const TOKEN_PREFIX: &str = "_pennon/tokens/";
const MIN_RETRY_DELAY: Duration = Duration::from_millis(25);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(400);

fn format_token_key(token: u128) -> String {
    format!("{TOKEN_PREFIX}{token:032x}")
}

fn is_transient(error: &Error) -> bool {
    error.kind.is_transient()
}

/// A store that serves reads may refuse writes for a time, as for an exhausted quota.
fn is_transient_or_refusal(error: &Error) -> bool {
    is_transient(error) || error.is_from_store && error.kind == ErrorKind::Internal
}

async fn retry_errors<T, F: Future<Output = Result<T>>>(
    is_retryable: fn(&Error) -> bool,
    attempt: impl Fn() -> F,
) -> Result<T> {
    let mut delay = MIN_RETRY_DELAY;
    loop {
        match attempt().await {
            Err(error) if is_retryable(&error) => {
                if delay == MAX_RETRY_DELAY {
                    tracing::warn!(%error, "waiting for the store, or for a voter to confirm the bucket");
                }
            }
            result => return result,
        }
        tokio::time::sleep(delay).await;
        delay = MAX_RETRY_DELAY.min(delay * 2);
    }
}

impl Store {
    /// As [`Self::get_or_create_identity`], and waits out an outage.
    pub async fn wait_for_identity(&self) -> Result<Bytes> {
        retry_errors(is_transient, || self.get_or_create_identity()).await
    }

    /// Refuses every write until [`Self::verify_shared_bucket`] has passed.
    pub fn suspend_writes(&self) {
        self.writes.is_suspended.store(true, Ordering::Relaxed);
    }

    /// Fails unless the store has conditional PUT and listings, and `find_token` finds a new token in the bucket
    /// of the other nodes. It waits out transient errors of both, and refused writes.
    pub async fn verify_shared_bucket<F: Future<Output = Result<bool>>>(
        &self,
        find_token: impl Fn(u128) -> F,
    ) -> Result<()> {
        let token = rand::random();
        let key = format_token_key(token);
        let probe =
            || async { self.probe_conditional_put(self.get_or_create_identity().await?).await };
        let write_token = || self.put_if_absent(&key, Bytes::from_static(b"\n"), Priority::Demand);
        futures::try_join!(
            retry_errors(is_transient_or_refusal, probe),
            retry_errors(is_transient_or_refusal, write_token)
        )?;
        let probe_listing = || retry_errors(is_transient, || self.probe_listing(&key));
        let (is_shared, _) = futures::try_join!(
            retry_errors(is_transient, || find_token(token)),
            self.listing_probe.get_or_try_init(probe_listing)
        )?;
        self.writes.is_suspended.fetch_and(!is_shared, Ordering::Relaxed);
        if let Err(error) = self.delete_many(&[key], Priority::Demand).await {
            tracing::warn!(%error, "cannot delete the bucket token");
        }
        ensure!(
            is_shared,
            InvalidInput,
            "{} is not the bucket of the catalog nodes: they cannot read an object that this node has written, so it is another bucket or a copy. Give all nodes the same bucket",
            self.describe_bucket()
        );
        Ok(())
    }

    /// With a key prefix in `bucket` or `endpoint`, every request works but a listing, which a restore needs.
    async fn probe_listing(&self, key: &str) -> Result<()> {
        let check_objects = |objects: Vec<ObjectInfo>| {
            ensure!(objects.iter().any(|it| it.key == key), InvalidInput, "a listing lacks {key}");
            Ok(())
        };
        self.list(key, Priority::Demand).await.and_then(check_objects).map_err(|cause| {
            cause.add_context(format!(
                "cannot list {}; store.bucket must be only the name of the bucket, and store.endpoint must not include it. A directory goes into store.key_prefix",
                self.describe_bucket()
            ))
        })
    }

    pub async fn has_bucket_token(&self, token: u128) -> Result<bool> {
        Ok(self.get_if_present(&format_token_key(token), Priority::Demand).await?.is_some())
    }

    /// `None` if the object does not exist.
    pub async fn get_if_present(&self, key: &str, priority: Priority) -> Result<Option<Bytes>> {
        match self.get(key, priority).await {
            Err(error) if error.kind == ErrorKind::NotFound => Ok(None),
            result => result.map(Some),
        }
    }

    /// Gives the bucket an identity if it has none.
    pub async fn get_or_create_identity(&self) -> Result<Bytes> {
        if let Some(identity) = self.get_if_present(IDENTITY_KEY, Priority::Demand).await? {
            return Ok(identity);
        }
        let identity = Bytes::from(format!("{:032x}\n", rand::random::<u128>()));
        match self.put_if_absent(IDENTITY_KEY, identity.clone(), Priority::Demand).await {
            Err(error) if error.kind == ErrorKind::AlreadyExists => {
                self.get(IDENTITY_KEY, Priority::Demand).await
            }
            result => result.map(|()| identity),
        }
    }

    /// Fails unless the store refuses to create an object that exists. The probe repeats the PUT of
    /// the bucket's `identity`, so a store that ignores the condition loses nothing.
    pub async fn probe_conditional_put(&self, identity: Bytes) -> Result<()> {
        let put = self.put_payload(
            IDENTITY_KEY,
            identity.into(),
            PutMode::Create,
            Priority::Demand,
            None,
        );
        match put.await {
            Err(error) if error.kind == ErrorKind::AlreadyExists => Ok(()),
            Err(error) => Err(error),
            Ok(()) => Err(error!(
                Unsupported,
                "{} ignores If-None-Match on a PUT, so it cannot keep committed files from being overwritten; use a store with conditional PUT",
                self.describe_bucket()
            )),
        }
    }

    /// For messages.
    pub fn describe_bucket(&self) -> String {
        format!("store.bucket {:?} at {}", self.config.bucket, self.config.endpoint)
    }
}

/// Whether a write of `key` is part of [`Store::verify_shared_bucket`].
pub(crate) fn is_verification_key(key: &str) -> bool {
    key == IDENTITY_KEY || key.starts_with(TOKEN_PREFIX)
}
