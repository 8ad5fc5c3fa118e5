//! Lets a write on another node than its table's primary lock its keys on the primary.
//!
//! A large or streamed write is not forwarded, so its own locks exclude none of the primary's writes,
//! and one frequent writer could make it lose every attempt. Like every key lock, this one is not
//! needed for safety.
//!
//! The write keeps its local lock while it waits. A cycle of such waits needs a node that waits for
//! another and also lets another wait. A node does the first only while it is not the primary in its
//! own metadata, and the second only while it is. See journal/waits-between-nodes.md.

use std::{
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use foldhash::HashMap;
use futures::{FutureExt, future::join};
use parking_lot::Mutex;
use pennon_core::{NodeId, Result, TableId, error};
use pennon_transport::encode_message;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{oneshot, watch},
    time::timeout,
};

use super::{
    Writer,
    commit::{KEY_WAIT_TIMEOUT, Write},
    key_lock_manager::{KeyAccess, KeyClaim, KeyHashes},
};
use crate::{
    cluster::peers::method,
    runtime::{InStage, Stage},
};

/// How long the lock of a silent node that the catalog still reaches delays other writes.
const CLAIM_LIFETIME: Duration = Duration::from_secs(4);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub(crate) enum ClaimRequest {
    Lock(TableId, KeyHashes),
    Renew,
    Release,
}

/// The claims that wait or are locked on this node for other nodes, by id. A value that is sent
/// renews the claim, and dropping the sender ends it.
#[derive(Default)]
pub(super) struct RemoteClaims(Mutex<HashMap<u64, watch::Sender<()>>>);

impl Writer {
    /// `node_id` has sent the request.
    pub(crate) async fn serve_claim_request(
        self: &Arc<Self>,
        node_id: NodeId,
        (claim_id, request): (u64, ClaimRequest),
    ) -> Result<()> {
        let claims = &self.remote_claims.0;
        match request {
            ClaimRequest::Lock(table_id, key_hashes) => {
                self.lock_keys_for_peer(node_id, claim_id, table_id, key_hashes).await?
            }
            ClaimRequest::Renew => {
                claims.lock().get(&claim_id).into_iter().for_each(|it| it.send_replace(()))
            }
            ClaimRequest::Release => drop(claims.lock().remove(&claim_id)),
        }
        Ok(())
    }

    async fn lock_keys_for_peer(
        self: &Arc<Self>,
        node_id: NodeId,
        claim_id: u64,
        table_id: TableId,
        key_hashes: KeyHashes,
    ) -> Result<()> {
        let (sender, mut renewals) = watch::channel(());
        self.remote_claims.0.lock().insert(claim_id, sender);
        let writer = scopeguard::guard(self.clone(), move |writer| {
            writer.remote_claims.0.lock().remove(&claim_id);
        });
        let (state, own_id) = (self.get_table_state(table_id), self.cluster.info.id);
        let mut claim =
            state.lock_manager.claim_keys(claim_id, None, (key_hashes, KeyAccess::Exclusive), None);
        tokio::select! {
            biased;
            () = self.cluster.wait_for_other_primary(table_id, own_id) => {
                Err(error!(Unavailable, "node {own_id} is not the primary of table {table_id}"))
            }
            error = self.cluster.peers.wait_until_unreachable(node_id) => Err(error),
            _ = renewals.wait_for(|()| false).map(drop) => {
                Err(error!(Unavailable, "node {node_id} has released the claim"))
            }
            lock = timeout(KEY_WAIT_TIMEOUT, claim.lock_keys(|| Ok(()))) => lock.unwrap_or_else(|_| {
                Err(error!(Overloaded, "the keys were held for {KEY_WAIT_TIMEOUT:?}"))
            }),
        }?;
        self.runtime.background.spawn(async move {
            let wait_for_expiry = async {
                while let Ok(Ok(())) = timeout(CLAIM_LIFETIME, renewals.changed()).await {}
            };
            tokio::select! {
                () = wait_for_expiry => {}
                _ = writer.cluster.peers.wait_until_unreachable(node_id) => {}
            }
            drop((claim, writer));
        });
        Ok(())
    }

    async fn send_claim_request(
        &self,
        node_id: NodeId,
        claim_id: u64,
        request: ClaimRequest,
    ) -> Result<()> {
        let call_timeout = if matches!(request, ClaimRequest::Lock(..)) {
            KEY_WAIT_TIMEOUT
        } else {
            RENEWAL_INTERVAL
        };
        let body = encode_message(&(claim_id, request))?;
        self.cluster.peers.call(node_id, method::CLAIM_KEYS, body, call_timeout).await.map(drop)
    }

    /// Sends `grant` whether `lock_request` has succeeded, and ends the claim on `release`. After a
    /// failed renewal or release, the claim only expires sooner or later than it should.
    async fn hold_remote_claim(
        self: Arc<Self>,
        node_id: NodeId,
        lock_request: ClaimRequest,
        grant: oneshot::Sender<bool>,
        mut release: oneshot::Receiver<()>,
    ) {
        let claim_id = rand::random();
        let send_request = |request| self.send_claim_request(node_id, claim_id, request);
        let mut lock = pin!(send_request(lock_request));
        tokio::select! {
            result = &mut lock => {
                let _ = grant.send(result.is_ok());
                while timeout(RENEWAL_INTERVAL, &mut release).await.is_err() {
                    let _ = send_request(ClaimRequest::Renew).await;
                }
            }
            // This release may overtake `lock_request`, so another follows the reply.
            _ = &mut release => drop(join(send_request(ClaimRequest::Release), lock).await),
        }
        let _ = send_request(ClaimRequest::Release).await;
    }
}

impl Write<'_> {
    /// Call it after a lost race. It locks the keys of `claim` on the table's primary too, for as
    /// long as the claim lasts. If the primary does not answer, or another node becomes the primary,
    /// the write continues without that lock.
    pub async fn lock_keys_on_primary(&self, claim: &mut KeyClaim) -> Result<()> {
        let (writer, table_id) = (self.writer, self.options.table_id);
        let primary = writer.cluster.find_primary(table_id);
        claim.remote_guard.take_if(|(node_id, _)| *node_id != primary);
        if primary == writer.cluster.info.id || claim.remote_guard.is_some() {
            return Ok(());
        }
        let request = ClaimRequest::Lock(table_id, claim.clone_key_hashes());
        let ((guard, release), (grant, is_granted)) = (oneshot::channel(), oneshot::channel());
        tokio::spawn(writer.clone().hold_remote_claim(primary, request, grant, release).boxed());
        let is_locked = tokio::select! {
            is_granted = is_granted.in_stage(Stage::Keys) => is_granted == Ok(true),
            () = writer.cluster.wait_for_other_primary(table_id, primary).boxed() => false,
        };
        claim.remote_guard = is_locked.then_some((primary, guard));
        self.lacks_primary_lock.store(!is_locked, Relaxed);
        // Newer writes may have landed, and the caller may have left meanwhile.
        self.pass_read_barrier().await?;
        self.transaction.start_attempt()
    }
}
