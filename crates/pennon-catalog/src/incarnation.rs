//! Whether a log may continue the bucket.
//!
//! Each recovery takes the next incarnation with a conditional PUT, and each archive object is stamped
//! with its writer's. A log entry reserves the object's id after the last entry that the object
//! holds. So a log has all of the archive if it has the newest object's incarnation and reservation.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use pennon_core::{ErrorKind, Result, error, layout::get_incarnation_key};
use pennon_proto::catalog::method;
use pennon_store::{Priority, Store};
use serde::{Deserialize, Serialize};

use crate::{
    archive::{Stamp, encode_block, find_newest_object_id, read_trailer},
    context::Context,
    leader_handle::LeaderHandle,
    state::{CatalogState, RecoveryStep},
};

/// Covers the reads of the owner marker, the listing and the trailer, with their retries.
const ARCHIVE_END_TIMEOUT: Duration = Duration::from_secs(5);

/// Whether a forced admission has taken effect since the last recovery.
pub(crate) fn needs_recovery(context: &Context) -> bool {
    context.raft.get_recovery_epoch() > context.replica.state.lock().recovery.epoch
}

/// Returns a number above `previous_number` that no other call on this bucket returns.
pub(crate) async fn take_incarnation(leader: &LeaderHandle, previous_number: u64) -> Result<u64> {
    let context = &leader.context;
    // The random number tells this call's PUT from that of a lost log of the same cluster.
    let claim = encode_block(
        context.replica.get_cluster_version(),
        &(context.get_cluster_id()?, rand::random::<u64>()),
    );
    let mut number = previous_number;
    loop {
        number += 1;
        leader.confirm_leadership().await?;
        let key = get_incarnation_key(number);
        match context.store.put_if_absent(&key, claim.clone(), Priority::Demand).await {
            Err(error) if error.kind == ErrorKind::AlreadyExists => {}
            result => return result.map(|()| number),
        }
    }
}

/// The newest archive object, where that is not the last one of the leader's state.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ArchiveEnd {
    object_id: u64,
    stamp: Option<Stamp>,
    /// Whether a restore of this cluster wrote the owner marker.
    is_takeover: bool,
}

/// `None` if the archive is empty, or ends with object `known_id`.
pub(crate) async fn read_archive_end(
    store: &Store,
    known_id: Option<u64>,
    is_takeover: bool,
) -> Result<Option<ArchiveEnd>> {
    let newest_id = find_newest_object_id(store, known_id.unwrap_or(0)..=u64::MAX).await?;
    let Some(object_id) = newest_id.filter(|_| newest_id != known_id) else { return Ok(None) };
    let stamp = match read_trailer(store, object_id).await {
        // A later release wrote it, so it is not damaged, and only its stamp is unknown.
        Err(error) if error.kind == ErrorKind::Unsupported && !error.is_from_store => None,
        result => result?.stamp,
    };
    Ok(Some(ArchiveEnd { object_id, stamp, is_takeover }))
}

/// The newest archive object, if this cluster wrote it and the log does not reach it. Only a leader
/// can tell. `is_takeover` is whether a restore of this cluster wrote the owner marker.
pub(crate) async fn find_missed_object_id(
    context: &Context,
    is_takeover: bool,
) -> Result<Option<u64>> {
    let known_id = context.replica.state.lock().archive.last_object_id;
    compare_log(context, read_archive_end(&context.store, known_id, is_takeover).await?).await
}

/// As [`find_missed_object_id`], after any voter has read `end`.
async fn compare_log(context: &Context, end: Option<ArchiveEnd>) -> Result<Option<u64>> {
    let Some(ArchiveEnd { object_id, stamp, is_takeover }) = end else { return Ok(None) };
    // The object may be that of a later leader.
    context.raft.read_index().await?;
    let (state, cluster_id) = (context.replica.clone_state(), context.get_cluster_id()?);
    Ok(is_object_missed(&state, cluster_id, is_takeover, object_id, stamp).then_some(object_id))
}

fn is_object_missed(
    state: &CatalogState,
    cluster_id: u64,
    is_takeover: bool,
    object_id: u64,
    stamp: Option<Stamp>,
) -> bool {
    let is_unreserved = object_id > state.archive.reserved_object_id;
    let Some(stamp) = stamp else {
        // A format before version 6, or after this build's. A fenced cluster writes its last object
        // after the takeover.
        let is_own = state.has_claimed_bucket() || !is_takeover;
        return is_own && is_unreserved && object_id > state.get_max_earlier_object_id();
    };
    stamp.cluster_id == cluster_id
        && (is_unreserved
            || stamp.incarnation > state.recovery.incarnation
            || !state.has_claimed_bucket())
}

/// Fences the node if its log is behind the archive, as after a rollback of every disk. It passes
/// once for all running voters, because the restart rule keeps the log complete from then on.
pub(crate) async fn verify_log(context: &Context, is_takeover: bool) -> Result<()> {
    verify_log_with(context, find_missed_object_id(context, is_takeover)).await
}

/// As [`verify_log`], for a leader that does not reach the store. Another voter reads the archive.
pub(crate) async fn verify_log_through_voters(context: &Context) -> Result<()> {
    let known_id = context.replica.state.lock().archive.last_object_id;
    let ask_voter = async |(node_id, address): (_, String)| {
        let method = method::READ_ARCHIVE_END;
        context.call_member(node_id, &address, method, known_id, ARCHIVE_END_TIMEOUT).await
    };
    let mut replies =
        FuturesUnordered::from_iter(context.list_other_members().into_iter().map(ask_voter));
    while let Some(reply) = replies.next().await {
        if let Ok(end) = reply {
            return verify_log_with(context, compare_log(context, end)).await;
        }
    }
    Err(error!(Unavailable, "no other voter has read the archive"))
}

async fn verify_log_with(
    context: &Context,
    missed_object_id: impl Future<Output = Result<Option<u64>>>,
) -> Result<()> {
    let verify = async {
        // The recovery makes the same comparison, and has the operator's consent to a loss.
        if needs_recovery(context) {
            return Ok(());
        }
        match missed_object_id.await {
            Ok(None) => {}
            Ok(Some(object_id)) => {
                let cause = error!(
                    Unavailable,
                    "the log in data_dir lacks changes that archive object {object_id} holds. Create the cluster again with an empty data_dir, and run `pennon restore`"
                );
                context.bucket.set_fence(&cause);
                return Err(cause);
            }
            Err(error) if error.is_from_store || error.kind.is_transient() => return Err(error),
            // A damaged archive must not stop a voter whose log may be the only intact copy.
            Err(error) => tracing::warn!(%error, "cannot compare the log with the archive"),
        }
        Ok(())
    };
    context.log_check.get_or_try_init(|| Box::pin(verify)).await.copied()
}

/// Raises the next archive object's id above all that the bucket has: at the cluster's creation,
/// and before its first object. The caller holds the leader's archive lock.
pub(crate) async fn record_earlier_archive(leader: &LeaderHandle) -> Result<()> {
    let state = leader.context.replica.clone_state();
    let is_recorded = state.recovery.earlier_object_id.is_some() && !state.has_claimed_bucket();
    if is_recorded || state.archive.last_object_id.is_some() {
        return Ok(());
    }
    leader.context.bucket.wait_until_shared().await?;
    let object_ids = state.archive.reserved_object_id..=u64::MAX;
    let object_id = find_newest_object_id(&leader.context.store, object_ids).await?.unwrap_or(0);
    leader.submit_recovery_step(RecoveryStep::RecordEarlierArchive { object_id }).await
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::{Record, Tick};

    #[test]
    fn log_must_have_the_incarnation_and_the_reservation_of_its_own_newest_object() {
        let mut state = CatalogState::default();
        (state.archive.reserved_object_id, state.recovery.incarnation) = (10, 2);
        let is_missed = |state: &CatalogState, cluster_id, incarnation, object_id| {
            is_object_missed(state, 1, false, object_id, Some(Stamp { cluster_id, incarnation }))
        };
        let tick = Tick { now_ms: 1, transaction_lifetime_ms: 0, orphan_age_ms: 0, table_count: 0 };
        state.apply_record(&Record::Tick(tick)).unwrap();
        assert!(is_missed(&state, 1, 2, 10), "the log lacks its claim of the bucket");
        state.apply_record(&Record::Recovery(RecoveryStep::RecordClaim)).unwrap();
        assert!(!is_missed(&state, 1, 2, 10));
        assert!(is_missed(&state, 1, 2, 11), "the log lacks the reservation");
        assert!(is_missed(&state, 1, 3, 9), "the log lacks a recovery");
        assert!(!is_missed(&state, 7, 3, 11), "the object is another cluster's");
    }
}
