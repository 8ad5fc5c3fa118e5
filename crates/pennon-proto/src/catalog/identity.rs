//! What a cache node verifies before it follows a leader.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterIdentity {
    /// Random, from the creation of the cluster.
    pub cluster_id: u64,
    /// `None` until the leader has reached the store.
    pub bucket: Option<BucketFingerprint>,
    pub settings: CatalogSettings,
    /// Grows with each forced admission. The leader may lack commits of lower epochs.
    pub recovery_epoch: u64,
}

/// The contents of two objects, as the leader has read them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketFingerprint {
    pub identity: Bytes,
    /// `None` until the cluster has a table. It tells a bucket from a copy that was restored.
    pub owner_marker: Option<Bytes>,
}

/// The leader's settings on which those of a cache node depend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogSettings {
    /// How long the catalog refuses a commit that names an object which cleanup has deleted.
    pub deletion_mark_lifetime_s: u64,
}

/// Whether a voter has found another node's token in its own bucket.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BucketTokenReply {
    pub is_present: bool,
    /// Whether the voter's own bucket has passed this check.
    pub is_verified: bool,
}

/// Allows for a slow read of the store.
pub const BUCKET_TOKEN_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(6);
