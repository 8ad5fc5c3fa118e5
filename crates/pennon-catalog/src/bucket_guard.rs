//! The task of every voter that verifies its bucket and renews its ownership lease.

use std::{convert::Infallible, future::pending, sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use pennon_core::{Error, Result, encoding::Packed, ensure, error};
use pennon_proto::catalog::{BUCKET_TOKEN_TIMEOUT, BucketTokenReply, Command, method};
use pennon_raft::Network;
use pennon_store::OWNER_KEY;
use pennon_transport::{decode_message, encode_message};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::{
    bucket_state::LentLease,
    context::Context,
    incarnation::verify_log_through_voters,
    leader::Leader,
    ownership::{Owner, claim_bucket, has_own_archive, read_owner},
};

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long a verified voter has to contradict a majority that has just restarted.
const MINORITY_REPLY_TIMEOUT: Duration = Duration::from_millis(500);
const RENEWALS_PER_LEASE: u32 = 4;

/// Returns the reason why this node must stop. `get_leader` is set while the node leads.
pub(crate) async fn guard_bucket(
    context: &Context,
    network: &dyn Network,
    get_leader: impl Fn() -> Option<Arc<Leader>>,
) -> Result<Infallible> {
    let verify_and_renew = async {
        context.bucket.set_identity(context.store.wait_for_identity().await?);
        tokio::select! {
            biased;
            cause = renew_leases(context, &get_leader) => Ok(cause),
            Err(cause) = verify_shared_bucket(context, network) => Err(cause),
        }
    };
    let cause = tokio::select! {
        biased;
        cause = verify_and_renew => cause?,
        never = borrow_leases(context, network) => match never {},
        cause = verify_log_without_store(context, &get_leader) => cause,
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
        // This node may become the leader at any time. An archive with no change writes nothing.
        loop {
            if let Some(leader) = get_leader()
                && let Err(error) =
                    leader.execute_command(context.new_transaction_id(), Command::Archive).await
            {
                tracing::warn!(%error, "cannot archive the last commits");
            }
            sleep(RETRY_DELAY).await;
        }
    };
    let remaining_lease = context.bucket.get_remaining_lease();
    if !remaining_lease.is_zero() {
        let _ = timeout(remaining_lease, archive_last_commits).await;
    }
    Err(cause)
}

/// Waits out an outage of the store or of the peers, during which the node votes but is not ready.
async fn verify_shared_bucket(context: &Context, network: &dyn Network) -> Result<()> {
    context
        .store
        .verify_shared_bucket(|token| find_token_on_voters(context, network, token))
        .await?;
    context.bucket.set_shared();
    Ok(())
}

/// One voter that has passed this check decides it. Without one, a majority must find the token.
async fn find_token_on_voters(
    context: &Context,
    network: &dyn Network,
    token: u128,
) -> Result<bool> {
    let request = encode_message(&(context.get_cluster_id()?, Packed(token)))?.into_bytes();
    let (node_id, members) = (context.config.node_id, context.raft.get_voters());
    let ask_voter = |address| {
        let request = &request;
        async move {
            loop {
                let call = network.call(
                    address,
                    method::FIND_BUCKET_TOKEN,
                    request.clone(),
                    BUCKET_TOKEN_TIMEOUT,
                );
                match call.await.and_then(|reply| decode_message::<BucketTokenReply>(&reply)) {
                    Ok(reply) => return reply,
                    Err(_) => sleep(RETRY_DELAY).await,
                }
            }
        }
    };
    let mut replies = FuturesUnordered::new();
    for (_, address) in members.iter().filter(|(id, _)| *id != node_id) {
        replies.push(ask_voter(address.as_str()));
    }
    let mut sharing_count = members.len() - replies.len();
    let mut deadline = Instant::now() + BUCKET_TOKEN_TIMEOUT;
    while let Ok(Some(reply)) = timeout_at(deadline, replies.next()).await {
        if reply.is_verified {
            return Ok(reply.is_present);
        }
        sharing_count += usize::from(reply.is_present);
        if sharing_count > members.len() / 2 {
            deadline = deadline.min(Instant::now() + MINORITY_REPLY_TIMEOUT);
        }
    }
    ensure!(
        sharing_count > members.len() / 2,
        Unavailable,
        "only {sharing_count} voters have found the token"
    );
    Ok(true)
}

/// Returns once the cluster is known not to own the bucket, or the node has fenced itself.
async fn renew_leases(context: &Context, get_leader: impl Fn() -> Option<Arc<Leader>>) -> Error {
    let (max_delay, mut unclaimed_read_at) = (get_renewal_interval(context), Instant::now());
    loop {
        if let Err(cause) = context.bucket.check_not_fenced() {
            return cause;
        }
        let mut delay = RETRY_DELAY.min(max_delay);
        // The claim precedes the first table, so a read that starts after it finds the marker.
        if context.has_claimed_bucket() {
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
        } else if unclaimed_read_at.elapsed() >= max_delay
            && get_leader().is_none()
            && context.raft.get_voters().len() > 1
        {
            // A follower that is cut off from the leader may lack the claim, and yet be the only
            // voter that can renew the lease. Without the claim, no other result is a fault.
            let _ = timeout(max_delay, read_owner(context)).await;
            unclaimed_read_at = Instant::now();
        }
        let _ = timeout(delay, context.bucket.renewal_request.notified()).await;
    }
}

async fn find_foreign_bucket(
    context: &Context,
    leader: Option<Arc<Leader>>,
) -> Result<Option<Error>> {
    let bucket = context.store.describe_bucket();
    Ok(match read_owner(context).await? {
        Owner::Claim | Owner::Takeover => None,
        Owner::Other => Some(error!(
            InvalidInput,
            "{OWNER_KEY} in {bucket} names another cluster: either `pennon restore` has replaced this one, or the store settings or data_dir are wrong"
        )),
        Owner::None if has_own_archive(context).await? => {
            if let Some(leader) = leader {
                claim_bucket(&leader.handle).await?;
            }
            None
        }
        Owner::None => Some(error!(
            InvalidInput,
            "{bucket} has no {OWNER_KEY} and does not hold this cluster's tables; check the store settings and data_dir"
        )),
    })
}

/// Takes over the leases of other voters, so that a leader which alone cannot reach the store stops
/// no commit, even if it has not reached the store since its start. A voter also learns here that
/// the log reaches the archive, after which its own reads of the marker grant leases.
async fn borrow_leases(context: &Context, network: &dyn Network) -> Infallible {
    let interval = get_renewal_interval(context);
    let borrow_lease = async |address: String| -> Result<()> {
        let started_at = context.bucket.get_timestamp();
        let request = encode_message(&context.get_cluster_id()?)?.into_bytes();
        let reply = network.call(&address, method::GET_OWNERSHIP_LEASE, request, interval / 2);
        let lease: LentLease = decode_message(&reply.await?)?;
        if lease.is_log_verified && context.log_check.set(()).is_ok() {
            context.bucket.renewal_request.notify_one();
        }
        context.bucket.borrow_lease(started_at, lease);
        Ok(())
    };
    let mut borrowed_at = Instant::now();
    loop {
        sleep(RETRY_DELAY.min(interval / 2)).await;
        let remaining_lease = context.bucket.get_remaining_lease();
        if remaining_lease.is_zero() && context.has_claimed_bucket()
            || remaining_lease < interval * 2 && borrowed_at.elapsed() >= interval / 2
        {
            join_all(context.list_member_addresses().into_iter().map(borrow_lease)).await;
            borrowed_at = Instant::now();
        }
    }
}

/// No voter has a lease until a leader has compared the log with the archive. Returns only if that
/// fences the node.
async fn verify_log_without_store(
    context: &Context,
    get_leader: impl Fn() -> Option<Arc<Leader>>,
) -> Error {
    while !context.log_check.initialized() {
        sleep(RETRY_DELAY).await;
        if get_leader().is_some()
            && context.has_claimed_bucket()
            && context.bucket.get_own_fingerprint(true).is_none()
            && verify_log_through_voters(context).await.is_err()
            && let Err(cause) = context.bucket.check_not_fenced()
        {
            return cause;
        }
    }
    pending().await
}

fn get_renewal_interval(context: &Context) -> Duration {
    Duration::from_millis(context.config.ownership_lease_ms) / RENEWALS_PER_LEASE
}
