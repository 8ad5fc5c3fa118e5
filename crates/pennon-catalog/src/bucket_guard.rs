//! The task of every voter that verifies its bucket and renews its ownership lease.

use std::{convert::Infallible, sync::Arc, time::Duration};

use futures::future::join_all;
use pennon_core::{Error, Result, error};
use pennon_proto::catalog::{Command, method};
use pennon_raft::Network;
use pennon_store::OWNER_KEY;
use pennon_transport::{decode_message, encode_message};
use tokio::time::{sleep, timeout};

use crate::{
    context::Context,
    leader::Leader,
    ownership::{claim_bucket, has_own_archive, read_ownership},
};

const RETRY_DELAY: Duration = Duration::from_millis(100);
const RENEWALS_PER_LEASE: u32 = 4;

/// Returns the reason why this node must stop. `get_leader` is set while the node leads.
pub(crate) async fn guard_bucket(
    context: &Context,
    network: &dyn Network,
    get_leader: impl Fn() -> Option<Arc<Leader>>,
) -> Result<Infallible> {
    let verify_and_renew = async {
        verify_store(context).await?;
        Result::Ok(renew_leases(context, &get_leader).await)
    };
    let cause = tokio::select! {
        biased;
        cause = verify_and_renew => cause?,
        never = borrow_leases(context, network) => match never {},
    };
    context.bucket.set_fence(&cause);
    // The restore that has replaced the marker waits for this lease, and then reads the archive. A
    // follower stays for that long because the leader needs a quorum.
    let message = cause.to_string();
    let archive_last_commits = async {
        tracing::error!(
            cause = message,
            "refusing requests, and stopping when the ownership lease ends"
        );
        while let Some(leader) = get_leader()
            && let Err(error) =
                leader.execute_command(context.new_transaction_id(), Command::Archive).await
        {
            tracing::warn!(%error, "cannot archive the last commits");
            sleep(RETRY_DELAY).await;
        }
        std::future::pending::<()>().await
    };
    let remaining_lease = context.bucket.get_remaining_lease();
    if !remaining_lease.is_zero() {
        let _ = timeout(remaining_lease, archive_last_commits).await;
    }
    Err(cause)
}

/// Waits out an outage of the store, during which the node votes but is not ready.
async fn verify_store(context: &Context) -> Result<()> {
    let verify = async || -> Result<_> {
        let identity = context.store.get_or_create_identity().await?;
        context.store.probe_conditional_put(identity.clone()).await.map(|()| identity)
    };
    loop {
        match verify().await {
            Err(error) if error.kind.is_transient() => {
                tracing::warn!(%error, "waiting for the store");
                sleep(RETRY_DELAY).await;
            }
            result => return result.map(|identity| context.bucket.set_identity(identity)),
        }
    }
}

/// Returns once the cluster is known not to own the bucket.
async fn renew_leases(context: &Context, get_leader: impl Fn() -> Option<Arc<Leader>>) -> Error {
    let max_delay = get_renewal_interval(context);
    loop {
        let mut delay = RETRY_DELAY.min(max_delay);
        // The claim precedes the first table, so a read that starts after it finds the marker.
        if context.has_added_table() {
            match find_foreign_bucket(context, get_leader()).await {
                Ok(Some(cause)) => return cause,
                Ok(None) => {
                    delay = delay.max(context.bucket.get_remaining_lease() / RENEWALS_PER_LEASE);
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot renew the ownership lease");
                    sleep(max_delay / RENEWALS_PER_LEASE).await;
                }
            }
        }
        let _ = timeout(delay, context.bucket.renewal_request.notified()).await;
    }
}

async fn find_foreign_bucket(
    context: &Context,
    leader: Option<Arc<Leader>>,
) -> Result<Option<Error>> {
    let bucket = context.store.describe_bucket();
    Ok(match read_ownership(context).await? {
        Some(true) => None,
        Some(false) => Some(error!(
            InvalidInput,
            "{OWNER_KEY} in {bucket} names another cluster: either `pennon restore` has replaced this one, or the store settings or data_dir are wrong"
        )),
        None if has_own_archive(context).await? => {
            if let Some(leader) = leader {
                claim_bucket(&leader.handle).await?;
            }
            None
        }
        None => Some(error!(
            InvalidInput,
            "{bucket} has no {OWNER_KEY} and does not hold this cluster's tables; check the store settings and data_dir"
        )),
    })
}

/// Takes over the leases of other voters, so that a leader which alone cannot reach the store stops
/// no commit, even if it has not reached the store since its start.
async fn borrow_leases(context: &Context, network: &dyn Network) -> Infallible {
    let interval = get_renewal_interval(context);
    let borrow_lease = async |address: String| -> Result<()> {
        let started_at = context.bucket.get_timestamp();
        let request = encode_message(&context.get_cluster_id()?)?.into_bytes();
        let reply = network.call(&address, method::GET_OWNERSHIP_LEASE, request, interval / 2);
        context.bucket.borrow_lease(started_at, decode_message(&reply.await?)?);
        Ok(())
    };
    loop {
        sleep(interval / 2).await;
        if context.has_added_table() && context.bucket.get_remaining_lease() < interval * 2 {
            join_all(context.list_member_addresses().into_iter().map(borrow_lease)).await;
        }
    }
}

fn get_renewal_interval(context: &Context) -> Duration {
    Duration::from_millis(context.config.ownership_lease_ms) / RENEWALS_PER_LEASE
}
