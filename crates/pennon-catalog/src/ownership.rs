//! The marker that names the one cluster that may add tables to a bucket and delete from it.
//!
//! Cleanup takes every object that its own catalog does not reference for an orphan, so two clusters
//! would delete each other's. A cluster claims the bucket before its first table or archive object,
//! and confirms the claim before it deletes. Only a restore replaces the claim of another cluster.

use std::time::Duration;

use bytes::Bytes;
use pennon_core::{ErrorKind, Result, ensure};
use pennon_store::{OWNER_KEY, Priority};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::{
    archive::{decode_untagged_block, encode_untagged_block, format_object_key},
    config::{DEFAULT_OWNERSHIP_LEASE_MS, MEMBER_REQUEST_TIMEOUT},
    contacts::Link,
    context::Context,
    incarnation::{ArchiveEnd, read_archive_end, verify_log},
    leader_handle::LeaderHandle,
    state::{CatalogState, RecoveryStep},
};

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Marker {
    cluster_id: u64,
    /// The owner's longest lease.
    lease_ms: u64,
    /// The longest lease of an earlier owner that may not have expired. 0 unless a restore wrote it.
    previous_lease_ms: u64,
}

impl Marker {
    /// In the first format version, so that a running cluster of any release sees its replacement.
    fn encode(self) -> Bytes {
        encode_untagged_block(&self)
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        // The first release stored only the id.
        let convert_id = |cluster_id| Self {
            cluster_id,
            lease_ms: DEFAULT_OWNERSHIP_LEASE_MS,
            previous_lease_ms: 0,
        };
        decode_untagged_block(bytes).or_else(|_| decode_untagged_block(bytes).map(convert_id))
    }

    fn get_longest_lease_ms(self) -> u64 {
        self.lease_ms.max(self.previous_lease_ms)
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Owner {
    None,
    Other,
    /// This cluster, which found the bucket without an owner.
    Claim,
    /// This cluster, by a restore.
    Takeover,
}

impl Owner {
    pub fn is_own(self) -> bool {
        matches!(self, Self::Claim | Self::Takeover)
    }

    /// Whether a restore owns the bucket, and `state` has none of its imports.
    pub fn has_pending_restore(self, state: &CatalogState) -> bool {
        let is_started = self == Self::Takeover || state.check_not_restoring().is_err();
        is_started && !state.has_claimed_bucket() && state.list_restored_tables().is_none()
    }
}

/// Renews an owner's lease.
pub(crate) async fn read_owner(context: &Context) -> Result<Owner> {
    let cluster_id = context.get_cluster_id()?;
    Ok(match read_marker(context).await? {
        None => Owner::None,
        Some(marker) if marker.cluster_id != cluster_id => Owner::Other,
        Some(marker) if marker.previous_lease_ms > 0 => Owner::Takeover,
        Some(_) => Owner::Claim,
    })
}

/// For a leader that does not reach the store. It fails unless this node's bucket is the cluster's.
pub(crate) async fn read_own_archive_end(
    context: &Context,
    known_id: Option<u64>,
) -> Result<Option<ArchiveEnd>> {
    let owner = read_owner(context).await?;
    ensure!(owner.is_own(), Unavailable, "{OWNER_KEY} does not name this cluster");
    read_archive_end(&context.store, known_id, owner == Owner::Takeover).await
}

async fn read_marker(context: &Context) -> Result<Option<Marker>> {
    let started_at = context.bucket.get_timestamp();
    let Some(bytes) = context.store.get_if_present(OWNER_KEY, Priority::Demand).await? else {
        return Ok(None);
    };
    let marker = Marker::decode(&bytes)?;
    if marker.cluster_id == context.get_cluster_id()? {
        let mut leadership = context.raft.watch_leadership();
        if matches!(context.raft.get_voters()[..], [(id, _)] if id == context.config.node_id) {
            let wait = leadership.wait_for(|leadership| leadership.ready_term.is_some());
            let is_applied = timeout(MEMBER_REQUEST_TIMEOUT, wait).await.is_ok_and(|it| it.is_ok());
            ensure!(is_applied, Unavailable, "the voter has not applied its log yet");
        }
        if leadership.borrow().ready_term.is_some() {
            verify_log(context, marker.previous_lease_ms > 0).await?;
        }
        context.bucket.set_owner_marker(bytes);
        context.contact_log.record_contact(Link::Store);
        // Only the archive shows that every disk was rolled back. So no voter has a lease until a
        // leader has compared the log with it. The others learn that when they borrow one.
        if context.log_check.initialized() {
            let lease_ms = marker.lease_ms.min(context.config.ownership_lease_ms);
            context.bucket.extend_lease(started_at, Duration::from_millis(lease_ms));
        }
    }
    Ok(Some(marker))
}

/// For a bucket with no marker: whether only the marker is missing from this cluster's bucket.
pub(crate) async fn has_own_archive(context: &Context) -> Result<bool> {
    let Some(object_id) = context.replica.state.lock().archive.last_object_id else {
        return Ok(false);
    };
    match context.store.head(&format_object_key(object_id), Priority::Demand).await {
        Err(error) if error.kind == ErrorKind::NotFound => Ok(false),
        result => result.map(|_| true),
    }
}

/// Fails if another cluster owns the bucket, or if this cluster's tables are in another bucket.
pub(crate) async fn claim_bucket(leader: &LeaderHandle) -> Result<()> {
    let context = &leader.context;
    context.bucket.wait_until_shared().await?;
    let has_tables = context.has_claimed_bucket();
    let mut owner = read_owner(context).await?;
    if owner == Owner::None {
        ensure!(
            !has_tables || has_own_archive(context).await?,
            Unavailable,
            "{} does not hold this cluster's tables",
            context.store.describe_bucket()
        );
        if !has_tables {
            // A cluster that starts without the bucket's tables has no archive to reach.
            let _ = context.log_check.set(());
        }
        let marker = prepare_marker(leader, 0).await?.encode();
        match context.store.put_if_absent(OWNER_KEY, marker, Priority::Demand).await {
            Err(error) if error.kind != ErrorKind::AlreadyExists => return Err(error),
            _ => owner = read_owner(context).await?,
        }
    }
    ensure!(
        !owner.is_own() || !owner.has_pending_restore(&context.replica.clone_state()),
        Unavailable,
        "the catalog is being restored; if `pennon restore` was interrupted, repeat it"
    );
    ensure!(
        owner.is_own(),
        InvalidInput,
        "the bucket belongs to another cluster, which {OWNER_KEY} names. Use another bucket. If that cluster is lost, run `pennon restore`, or delete {OWNER_KEY} to start without its tables"
    );
    Ok(())
}

/// Lets a cluster with no table archive its namespaces and API keys. Its archive would hide that of
/// an earlier cluster, so it does not do that unless the archive `is_requested`.
pub(crate) async fn claim_bucket_for_metadata(
    leader: &LeaderHandle,
    is_requested: bool,
) -> Result<()> {
    let state = leader.context.replica.clone_state();
    let has_metadata = !state.metadata.namespaces.is_empty() || !state.metadata.api_keys.is_empty();
    if has_metadata
        && !state.has_claimed_bucket()
        && (is_requested || state.recovery.earlier_object_id == Some(0))
    {
        state.check_not_restoring()?;
        claim_bucket(leader).await?;
        leader.submit_recovery_step(RecoveryStep::RecordClaim).await?;
    }
    Ok(())
}

/// Returns once no earlier owner can acknowledge a commit or write to the archive.
pub(crate) async fn take_over_bucket(leader: &LeaderHandle) -> Result<()> {
    let context = &leader.context;
    let marker = match read_marker(context).await? {
        Some(marker) if marker.cluster_id == context.get_cluster_id()? => marker,
        previous => {
            // The owner of a marker that has just been deleted may still hold a lease.
            let previous_lease_ms =
                previous.map_or(context.config.ownership_lease_ms, Marker::get_longest_lease_ms);
            let marker = prepare_marker(leader, previous_lease_ms).await?;
            context.store.put(OWNER_KEY, marker.encode(), Priority::Demand).await?;
            marker
        }
    };
    // The margin covers the drift between clocks, and a PUT that is in flight.
    sleep(Duration::from_millis(marker.previous_lease_ms).mul_f64(1.25)).await;
    let is_owner = read_owner(context).await?.is_own();
    ensure!(is_owner, InvalidInput, "another cluster is being restored from this bucket");
    Ok(())
}

/// Confirms the leadership, as before every write to the store.
async fn prepare_marker(leader: &LeaderHandle, previous_lease_ms: u64) -> Result<Marker> {
    leader.confirm_leadership().await?;
    let context = &leader.context;
    let (cluster_id, lease_ms) = (context.get_cluster_id()?, context.config.ownership_lease_ms);
    Ok(Marker { cluster_id, lease_ms, previous_lease_ms })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn marker_of_the_first_release_has_the_default_lease() {
        let marker = Marker::decode(&encode_untagged_block(&u64::MAX)).unwrap();
        assert_eq!((marker.cluster_id, marker.lease_ms), (u64::MAX, DEFAULT_OWNERSHIP_LEASE_MS));
    }
}
