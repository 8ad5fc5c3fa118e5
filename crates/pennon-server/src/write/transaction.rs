//! The outcome of a write under its transaction id.
//!
//! Every rejection goes through the catalog, which returns the earlier outcome of a repeated
//! transaction, or else records the rejection so that a delayed copy never lands. Any other failure
//! is reported as definite only if no request has left this node that could commit the write.
//!
//! The catalog refuses an id after `transaction_lifetime_s`, so a slow upload has it renewed.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use pennon_catalog_client::CatalogClient;
use pennon_core::{
    CommitResult, Error, ErrorKind, RequestDigest, Result, TableId, TransactionId, ensure, error,
};

use super::input::Input;
use crate::runtime::catch_panic;

/// An id is renewed at this fraction of its lifetime, as a divisor. The rest covers an election.
const RENEWAL_AGE_DIVISOR: u64 = 3;
const RENEWAL_RETRY_DELAY: Duration = Duration::from_millis(250);

/// What is known of a request so far. Its input completes it when the last rows arrive.
#[derive(Clone, Default)]
pub(super) struct SharedDigest(Arc<Mutex<RequestDigest>>);

impl SharedDigest {
    pub fn set_content(&self, content_hash: u64) {
        let mut digest = self.0.lock();
        *digest = digest.with_content(content_hash);
    }
}

/// One node's attempt of a write.
pub struct Transaction {
    catalog: CatalogClient,
    id: TransactionId,
    /// The time of `id`, or of the arrival at this node if a wrong clock has made `id` newer.
    pub(super) started_at_ms: u64,
    digest: SharedDigest,
    may_have_landed: AtomicBool,
}

impl Transaction {
    pub fn new(catalog: &CatalogClient, id: TransactionId) -> Self {
        let (digest, may_have_landed) = Default::default();
        let started_at_ms = id.get_timestamp_ms().min(catalog.get_time_ms());
        Self { catalog: catalog.clone(), id, started_at_ms, digest, may_have_landed }
    }

    pub fn get_id(&self) -> TransactionId {
        self.id
    }

    /// The catalog then refuses the write if its id was used for another operation.
    pub(crate) fn set_operation(&self, operation: &str) {
        *self.digest.0.lock() = RequestDigest::from_operation(operation);
    }

    /// The catalog then refuses the write if its id was used for other content.
    pub(crate) fn set_content(&self, content_hash: u64) {
        self.digest.set_content(content_hash);
    }

    pub(super) fn share_digest(&self) -> SharedDigest {
        self.digest.clone()
    }

    pub(crate) fn get_digest(&self) -> RequestDigest {
        *self.digest.0.lock()
    }

    /// Fails if `input` is still arriving and the id has already landed, after it has hashed the
    /// rest. [`Self::run`] then returns the first outcome, or refuses other rows. Without this, a
    /// repeat would be rejected by the effect of its first attempt before its content is known.
    pub(super) async fn skip_landed_input(&self, input: &mut Input) -> Result<()> {
        if input.get_only_segment().is_some() || self.catalog.find_commit(self.id).await?.is_none()
        {
            return Ok(());
        }
        self.may_have_landed.store(true, Relaxed);
        input.discard_segments().await?;
        Err(error!(InvalidInput, "transaction id {} was already used", self.id))
    }

    /// Makes a request that may commit the write.
    pub(crate) async fn submit<F: Future<Output = Result<CommitResult>>>(
        &self,
        send_request: impl FnOnce(TransactionId) -> F,
    ) -> Result<CommitResult> {
        let may_have_landed = self.may_have_landed.swap(true, Relaxed);
        let result = send_request(self.id).await;
        if result.as_ref().is_err_and(has_no_effect) {
            self.may_have_landed.store(may_have_landed, Relaxed);
        }
        result
    }

    /// Runs `write`, and returns what the client may be told about it.
    pub(crate) async fn run(
        &self,
        table_id: TableId,
        write: impl Future<Output = Result<CommitResult>>,
    ) -> Result<CommitResult> {
        let outcome = match catch_panic(write).await {
            Err(error) if !error.kind.is_transient() => self.reject(table_id, error).await,
            outcome => outcome,
        };
        outcome.map_err(|error| match has_no_effect(&error) && self.may_have_landed.load(Relaxed) {
            true => error!(
                OutcomeUnknown,
                "an earlier attempt may have committed, and the next failed: {error}"
            ),
            false => error,
        })
    }

    /// Runs `write`, and cancels it if `caller_left` finishes before any request that may commit it.
    pub(super) async fn run_for_caller(
        &self,
        caller_left: impl Future,
        mut write: impl Future<Output = Result<CommitResult>> + Unpin,
    ) -> Result<CommitResult> {
        tokio::select! {
            biased;
            _ = caller_left => {}
            result = &mut write => return result,
        }
        if self.may_have_landed.load(Relaxed) {
            return write.await;
        }
        metrics::counter!("pennon_cancelled_writes_total").increment(1);
        Err(error!(Unavailable, "the caller of the write has disconnected"))
    }

    /// Renews the id for as long as `work` runs.
    pub(super) async fn keep_alive<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        tokio::select! {
            biased;
            result = &mut work => result,
            // The commit then reports that the outcome is unknown.
            () = self.renew_until_expired() => work.await,
        }
    }

    async fn renew_until_expired(&self) {
        let get_time_ms = || self.catalog.get_time_ms();
        let mut renewed_at_ms = self.id.get_timestamp_ms();
        loop {
            let lifetime_ms = self.catalog.get_transaction_lifetime().as_millis() as u64;
            let due_ms = renewed_at_ms + lifetime_ms / RENEWAL_AGE_DIVISOR;
            tokio::time::sleep(Duration::from_millis(due_ms.saturating_sub(get_time_ms()))).await;
            let sent_at_ms = get_time_ms();
            match self.catalog.renew_transaction(self.id).await {
                Ok(()) => renewed_at_ms = sent_at_ms,
                Err(error) if error.kind.is_transient() => {
                    tokio::time::sleep(RENEWAL_RETRY_DELAY).await
                }
                Err(_) => return,
            }
        }
    }

    async fn reject(&self, table_id: TableId, error: Error) -> Result<CommitResult> {
        if error.kind == ErrorKind::Conflict {
            metrics::counter!("pennon_write_conflicts_total").increment(1);
        }
        let digest = self.get_digest();
        let result =
            self.catalog.reject_with_digest(self.id, table_id, digest, error.clone()).await?;
        // A request whose rows were not all read may carry other rows than the one that landed.
        ensure!(
            digest.has_content(),
            OutcomeUnknown,
            "transaction {} has landed as version {}, but this request failed before its rows could be compared: {error}",
            self.id,
            result.version
        );
        Ok(result)
    }
}

fn has_no_effect(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::Unavailable | ErrorKind::Overloaded)
}
