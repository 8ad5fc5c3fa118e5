//! Lets a write on another node than its table's primary lock its keys on the primary.
//!
//! A large or streamed write is not forwarded, so its own locks exclude none of the primary's writes,
//! and one frequent writer could make it lose every attempt. Like every key lock, this one is not
//! needed for safety.

use std::{sync::Arc, time::Duration};

use foldhash::HashMap;
use futures::FutureExt;
use parking_lot::Mutex;
use pennon_core::{NodeId, Result, TableId, error};
use pennon_transport::encode_message;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::oneshot,
    time::{Instant, timeout},
};

use super::{
    Writer,
    commit::{KEY_WAIT_TIMEOUT, Write},
    key_lock_manager::{KeyAccess, KeyClaim, KeyHashes},
};
use crate::cluster::peers::method;

/// How long the lock of a node that has died or is paused delays other writes.
const CLAIM_LIFETIME: Duration = Duration::from_secs(4);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub(crate) enum ClaimRequest {
    Lock(TableId, KeyHashes),
    Renew,
    Release,
}

/// The locks that this node holds for other nodes, and their expiry, by claim id.
#[derive(Default)]
pub(super) struct RemoteClaims(Mutex<HashMap<u64, (KeyClaim, Instant)>>);

impl RemoteClaims {
    pub fn release_expired_claims(&self) {
        self.0.lock().retain(|_, (_, expires_at)| *expires_at > Instant::now());
    }
}

impl Writer {
    pub(crate) async fn serve_claim_request(
        &self,
        (claim_id, request): (u64, ClaimRequest),
    ) -> Result<()> {
        let claims = &self.remote_claims.0;
        match request {
            ClaimRequest::Lock(table_id, key_hashes) => {
                let mut claim = self.get_table_state(table_id).lock_manager.claim_keys(
                    claim_id,
                    None,
                    (key_hashes, KeyAccess::Exclusive),
                    None,
                );
                let lock = timeout(KEY_WAIT_TIMEOUT, claim.lock_keys(|| Result::Ok(()))).await;
                lock.map_err(|_| error!(Overloaded, "the keys were held for {KEY_WAIT_TIMEOUT:?}"))
                    .flatten()?;
                claims.lock().insert(claim_id, (claim, Instant::now() + CLAIM_LIFETIME));
            }
            ClaimRequest::Renew => {
                claims
                    .lock()
                    .entry(claim_id)
                    .and_modify(|it| it.1 = Instant::now() + CLAIM_LIFETIME);
            }
            ClaimRequest::Release => drop(claims.lock().remove(&claim_id)),
        }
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

    /// After a failed request the claim only expires sooner or later than it should.
    async fn hold_remote_claim(
        self: Arc<Self>,
        node_id: NodeId,
        claim_id: u64,
        mut release: oneshot::Receiver<()>,
    ) {
        while timeout(RENEWAL_INTERVAL, &mut release).await.is_err() {
            let _ = self.send_claim_request(node_id, claim_id, ClaimRequest::Renew).await;
        }
        let _ = self.send_claim_request(node_id, claim_id, ClaimRequest::Release).await;
    }
}

impl Write<'_> {
    /// Call it after a lost race. It locks the keys of `claim` on the table's primary too, for as
    /// long as the claim lasts. If the primary does not answer, the write continues without it.
    pub async fn lock_keys_on_primary(&self, claim: &mut KeyClaim) -> Result<()> {
        let (writer, table_id, claim_id) = (self.writer, self.options.table_id, rand::random());
        let primary = writer.cluster.find_primary(table_id);
        if primary == writer.cluster.info.id || claim.remote_guard.is_some() {
            return Ok(());
        }
        let request = ClaimRequest::Lock(table_id, claim.clone_key_hashes());
        let (guard, release) = oneshot::channel();
        claim.remote_guard = Some(guard);
        if writer.send_claim_request(primary, claim_id, request).boxed().await.is_ok() {
            writer
                .runtime
                .background
                .spawn(writer.clone().hold_remote_claim(primary, claim_id, release));
        }
        // Newer writes may have landed, and the caller may have left meanwhile.
        self.pass_read_barrier().await?;
        self.transaction.start_attempt()
    }
}
