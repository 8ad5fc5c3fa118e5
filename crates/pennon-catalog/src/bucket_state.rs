//! What this node has verified of its bucket, and its lease on the bucket's ownership.
//!
//! A read of the owner marker that names this cluster grants a lease from the start of that read. A
//! change is acknowledged only under a lease, and a restore waits for longer than one after it has
//! replaced the marker. So no change waits for the store, and none is acknowledged after a restore.
//!
//! The lease is the cluster's, so a voter may borrow it. It says nothing of the borrower's store
//! settings: a voter writes to its bucket only once it has read the marker there itself.

use std::time::Duration;

use bytes::Bytes;
use pennon_core::{Error, Result, ensure, error};
use pennon_proto::catalog::{BucketFingerprint, Clock};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Notify, watch},
    time::{Instant, timeout},
};

/// How long a request waits for an expired lease to be renewed.
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(1);

/// A time on both clocks. The monotonic one stops in a suspended machine, and the other can jump.
#[derive(Clone, Copy)]
pub(crate) struct Timestamp {
    instant: Instant,
    unix_time_ms: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct LentLease {
    #[serde(with = "pennon_core::encoding::packed")]
    remainder: Duration,
    fingerprint: Option<BucketFingerprint>,
    /// Whether the lender knows that the log reaches the archive, which it may without a lease.
    #[serde(default)]
    pub is_log_verified: bool,
}

#[derive(Default)]
struct Status {
    identity: Option<Bytes>,
    /// Whether the other voters have read what this node wrote, which a copy of their bucket fails.
    is_shared: bool,
    /// The owner marker, once it has named this cluster.
    owner_marker: Option<Bytes>,
    /// What the last lender of a lease has verified.
    borrowed_fingerprint: Option<BucketFingerprint>,
    lease: Option<(Timestamp, Duration)>,
    /// Set once the marker no longer names this cluster.
    fence: Option<Error>,
}

pub(crate) struct BucketState {
    clock: Clock,
    status: watch::Sender<Status>,
    pub renewal_request: Notify,
}

impl BucketState {
    pub fn new(clock: Clock) -> Self {
        Self { clock, status: watch::Sender::default(), renewal_request: Notify::new() }
    }

    pub fn get_timestamp(&self) -> Timestamp {
        Timestamp { instant: Instant::now(), unix_time_ms: (self.clock)() }
    }

    pub fn set_identity(&self, identity: Bytes) {
        self.status.send_modify(|status| status.identity = Some(identity));
    }

    pub fn set_shared(&self) {
        self.status.send_modify(|status| status.is_shared = true);
    }

    pub fn is_shared(&self) -> bool {
        self.status.borrow().is_shared
    }

    pub async fn wait_until_shared(&self) -> Result<()> {
        let mut status = self.status.subscribe();
        let wait = timeout(RENEWAL_TIMEOUT, status.wait_for(|status| status.is_shared));
        wait.await.map(drop).map_err(|_| {
            error!(
                Unavailable,
                "the catalog leader has not confirmed that the other voters share its bucket"
            )
        })
    }

    /// `None` until this node has verified the bucket, and its owner if the cluster `has_tables`.
    pub fn get_own_fingerprint(&self, has_tables: bool) -> Option<BucketFingerprint> {
        let status = self.status.borrow();
        let owner_marker = if has_tables { Some(status.owner_marker.clone()?) } else { None };
        Some(BucketFingerprint { identity: status.identity.clone()?, owner_marker })
    }

    /// As [`Self::get_own_fingerprint`], or else that of another voter.
    pub fn get_fingerprint(&self, has_tables: bool) -> Option<BucketFingerprint> {
        self.get_own_fingerprint(has_tables)
            .or_else(|| self.status.borrow().borrowed_fingerprint.clone())
    }

    /// The reply to a voter that borrows the lease.
    pub fn lend_lease(&self, is_log_verified: bool) -> Result<LentLease> {
        self.check_not_fenced()?;
        Ok(LentLease {
            remainder: self.get_remaining_lease(),
            fingerprint: self.get_fingerprint(true),
            is_log_verified,
        })
    }

    /// `requested_at` precedes the request for `lease`, so it ends no later than its source.
    pub fn borrow_lease(&self, requested_at: Timestamp, lease: LentLease) {
        if lease.fingerprint.is_some() {
            self.status.send_modify(|status| status.borrowed_fingerprint = lease.fingerprint);
        }
        self.extend_lease(requested_at, lease.remainder);
    }

    pub fn set_owner_marker(&self, marker: Bytes) {
        self.status.send_modify(|status| status.owner_marker = Some(marker));
    }

    pub fn extend_lease(&self, start: Timestamp, duration: Duration) {
        self.status.send_modify(|status| {
            let lease = Some((start, duration));
            if self.compute_remainder(lease) > self.compute_remainder(status.lease) {
                status.lease = lease;
            }
        });
    }

    pub fn get_remaining_lease(&self) -> Duration {
        self.compute_remainder(self.status.borrow().lease)
    }

    pub fn set_fence(&self, cause: &Error) {
        self.status.send_modify(|status| status.fence = Some(error!(Unavailable, "{cause}")));
    }

    pub fn check_not_fenced(&self) -> Result<()> {
        self.status.borrow().fence.clone().map_or(Ok(()), Err)
    }

    /// Returns at once while the lease is valid, even if the cluster has just been fenced.
    pub async fn wait_for_lease(&self) -> Result<()> {
        if !self.get_remaining_lease().is_zero() {
            return Ok(());
        }
        self.renewal_request.notify_one();
        let mut status = self.status.subscribe();
        let renewal = status.wait_for(|status| !self.compute_remainder(status.lease).is_zero());
        Box::pin(timeout(RENEWAL_TIMEOUT, renewal)).await.map(drop).map_err(|_| {
            error!(
                Unavailable,
                "the catalog cannot reach the store to confirm that it owns the bucket"
            )
        })
    }

    /// As [`Self::wait_for_lease`], for a write to this node's bucket.
    pub async fn wait_for_write_access(&self) -> Result<()> {
        self.wait_until_shared().await?;
        self.wait_for_lease().await?;
        ensure!(
            self.status.borrow().owner_marker.is_some(),
            Unavailable,
            "the catalog leader has not read the owner marker in its own bucket"
        );
        Ok(())
    }

    fn compute_remainder(&self, lease: Option<(Timestamp, Duration)>) -> Duration {
        let Some((start, duration)) = lease else { return Duration::ZERO };
        let wall_time = Duration::from_millis((self.clock)().saturating_sub(start.unix_time_ms));
        duration.saturating_sub(start.instant.elapsed().max(wall_time))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn borrowed_lease_allows_no_write_to_an_unverified_bucket() {
        let bucket = BucketState::new(std::sync::Arc::new(|| 0));
        let lease = LentLease {
            remainder: Duration::from_secs(3600),
            fingerprint: None,
            is_log_verified: true,
        };
        bucket.borrow_lease(bucket.get_timestamp(), lease);
        bucket.set_shared();
        bucket.wait_for_lease().await.unwrap();
        bucket.wait_for_write_access().await.unwrap_err();
        bucket.set_owner_marker("marker".into());
        bucket.wait_for_write_access().await.unwrap();
    }
}
