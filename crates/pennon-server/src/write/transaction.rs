//! The outcome of a write under its transaction id.
//!
//! Every rejection goes through the catalog, which returns the earlier outcome of a repeated
//! transaction, or else records the rejection so that a delayed copy never lands. Any other failure
//! is reported as definite only if no request has left this node that could commit the write.
//!
//! The catalog refuses an id after `transaction_lifetime_s`, so a slow write has it renewed.
//!
//! A write stops, and so releases its keys and memory, once its id has expired or its caller has
//! left or lost its permission.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use pennon_catalog_client::CatalogClient;
use pennon_core::{
    CommitRequest, CommitResult, Error, ErrorKind, RequestDigest, Result, TableId, TransactionId,
    Version, ensure, error,
};

use super::{Caller, input::Input};
use crate::{runtime::catch_panic, tables::Table};

/// An id is renewed at this fraction of its lifetime, as a divisor. The rest covers an election.
const RENEWAL_AGE_DIVISOR: u64 = 3;
/// Most writes have finished before their first check.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A long attempt asks, once in this many checks, whether an earlier request has committed its id.
const CHECKS_PER_COMMIT_QUERY: u32 = 20;

/// What is known of a request so far. Its input completes it when the last rows arrive.
#[derive(Clone, Default)]
pub(super) struct SharedDigest(Arc<Mutex<RequestDigest>>);

impl SharedDigest {
    pub fn set_content(&self, content_hash: u64) {
        let mut digest = self.0.lock();
        *digest = digest.with_content(content_hash);
    }

    /// `row_hash` is from [`pennon_rows::hash_rows`].
    pub fn set_rows(&self, row_hash: u128) {
        let mut digest = self.0.lock();
        *digest = digest.with_content(row_hash as u64).with_nesting((row_hash >> 64) as u32);
    }
}

/// One node's attempt of a write.
pub struct Transaction {
    catalog: CatalogClient,
    id: TransactionId,
    /// The time of `id`, or of the arrival at this node if a wrong clock has made `id` newer.
    pub(super) started_at_ms: u64,
    /// The table's head on this node at the arrival, or when the node first opened it afterwards.
    arrival_version: OnceLock<Version>,
    digest: SharedDigest,
    may_have_landed: AtomicBool,
    caller: Caller,
    /// `None` for the creation of a table.
    table_id: Option<TableId>,
    renewed_at_ms: AtomicU64,
    has_started_attempt: AtomicBool,
    /// Whether the catalog has the commit, or has acknowledged it.
    is_submitted: Arc<AtomicBool>,
}

impl Transaction {
    pub fn new(
        catalog: &CatalogClient,
        id: TransactionId,
        caller: Caller,
        table_id: Option<TableId>,
    ) -> Self {
        Self {
            catalog: catalog.clone(),
            id,
            started_at_ms: id.get_timestamp_ms().min(catalog.get_time_ms()),
            arrival_version: OnceLock::new(),
            digest: SharedDigest::default(),
            may_have_landed: false.into(),
            caller,
            table_id,
            renewed_at_ms: id.get_timestamp_ms().into(),
            has_started_attempt: false.into(),
            is_submitted: Arc::default(),
        }
    }

    /// Only the first call has an effect.
    pub(super) fn record_arrival(&self, table: &Table) {
        self.arrival_version.get_or_init(|| table.get_version().max(Version::FIRST));
    }

    /// The version of the last backfill, if this node has applied it since the arrival.
    pub(super) fn find_later_backfill(&self, table: &Table) -> Option<Version> {
        let version = table.read_history(|history| history.get_last_backfill())?.version;
        (version > *self.arrival_version.get()?).then_some(version)
    }

    pub(super) fn get_caller(&self) -> &Caller {
        &self.caller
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
        Err(self.build_landed_error())
    }

    /// Fails if the id has expired, or has an outcome in the table, which [`Self::run`] then returns.
    /// A delayed attempt would otherwise upload rows that a purge has since erased.
    pub(super) async fn skip_decided_input(&self, input: &mut Input) -> Result<()> {
        let outcome = self.catalog.find_transaction(self.id).await?;
        let Some(outcome) = outcome.filter(|it| Some(it.table_id) == self.table_id) else {
            return self.renew_id_if_due().await;
        };
        self.may_have_landed.fetch_or(outcome.rejection_kind.is_none(), Relaxed);
        input.discard_segments().await?;
        Err(self.build_landed_error())
    }

    fn build_landed_error(&self) -> Error {
        error!(InvalidInput, "transaction id {} was already used", self.id)
    }

    /// Fails if the caller has left or lost its permission.
    pub(super) fn check_caller(&self) -> Result<()> {
        if self.caller.has_disconnected()
            || (self.caller.has_stopped_waiting() && !self.has_started_attempt.load(Relaxed))
        {
            metrics::counter!("pennon_cancelled_writes_total").increment(1);
            return Err(error!(
                Unavailable,
                "the caller of the write has cancelled it or disconnected"
            ));
        }
        self.caller.check_permission(&self.catalog, self.table_id)
    }

    /// Call it once the write precedes or conflicts with every newer write of its rows. The attempt
    /// then outlasts its caller's timeout, or else work that takes longer could never land.
    pub(crate) fn start_attempt(&self) -> Result<()> {
        self.has_started_attempt.store(false, Relaxed);
        self.check_caller().map(|()| self.has_started_attempt.store(true, Relaxed))
    }

    /// For a write that waits for older ones after all. Its caller's timeout then stops it.
    pub(super) fn suspend_attempt(&self) {
        self.has_started_attempt.store(false, Relaxed);
    }

    /// Sends the commit to the catalog, which ends the attempt.
    pub(super) async fn submit(&self, request: CommitRequest) -> Result<CommitResult> {
        self.submit_with(request, std::convert::identity).await
    }

    /// As [`Self::submit`]. `run_commit` decides when and where the request to the catalog runs.
    pub(super) async fn submit_with<F: Future<Output = Result<CommitResult>>>(
        &self,
        request: CommitRequest,
        run_commit: impl FnOnce(BoxFuture<'static, Result<CommitResult>>) -> F,
    ) -> Result<CommitResult> {
        self.caller.refresh_grants(&self.catalog).await?;
        self.check_caller()?;
        let table_name = self.caller.get_table_name().cloned();
        let (digest, key_hash) = (self.get_digest(), self.caller.get_key_hash());
        let (catalog, is_submitted) = (self.catalog.clone(), Arc::downgrade(&self.is_submitted));
        // The write can be stopped until `run_commit` starts this, which it may do on another task.
        let commit = async move {
            (is_submitted.upgrade())
                .ok_or_else(|| error!(Unavailable, "the write has stopped before its submission"))?
                .store(true, Relaxed);
            catalog.commit_with_api_key(request, digest, table_name, key_hash).await
        };
        let result = self.track_request(run_commit(Box::pin(commit))).await;
        self.is_submitted.store(result.is_ok(), Relaxed);
        result
    }

    /// Makes a request that may commit the write.
    pub(super) async fn track_request(
        &self,
        request: impl Future<Output = Result<CommitResult>>,
    ) -> Result<CommitResult> {
        let may_have_landed = self.may_have_landed.swap(true, Relaxed);
        let result = request.await;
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
            Err(error) if !error.kind.is_transient() => {
                self.reject(table_id, error.attribute_to_service()).await
            }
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

    /// Runs `work`, renews the id meanwhile, and stops the work if the write must not continue.
    pub(crate) async fn supervise<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        self.supervise_with_check(std::pin::pin!(work), || Ok(())).await
    }

    /// As [`Self::supervise`]. An error of `check` also stops a write that has not been submitted.
    pub(super) async fn supervise_with_check<T>(
        &self,
        mut work: impl Future<Output = Result<T>> + Unpin,
        check: impl Fn() -> Result<()>,
    ) -> Result<T> {
        let wait_for_failure = async {
            let mut check_count = 0;
            loop {
                tokio::time::sleep(CHECK_INTERVAL).await;
                check_count += 1;
                if !self.is_submitted.load(Relaxed) {
                    self.check_caller()?;
                    check()?;
                    if check_count % CHECKS_PER_COMMIT_QUERY == 0 {
                        Box::pin(self.check_not_landed()).await?;
                    }
                }
                Box::pin(self.renew_id_if_due()).await?;
            }
        };
        tokio::select! {
            biased;
            result = &mut work => result,
            failure = wait_for_failure => failure,
        }
    }

    /// After a failure, [`Self::run`] returns the first outcome.
    async fn check_not_landed(&self) -> Result<()> {
        if self.has_started_attempt.load(Relaxed)
            && let Ok(Some(_)) = self.catalog.find_commit(self.id).await
        {
            self.may_have_landed.store(true, Relaxed);
            return Err(self.build_landed_error());
        }
        Ok(())
    }

    async fn renew_id_if_due(&self) -> Result<()> {
        let now_ms = self.catalog.get_time_ms();
        let lifetime_ms = self.catalog.get_transaction_lifetime().as_millis() as u64;
        if now_ms < self.renewed_at_ms.load(Relaxed) + lifetime_ms / RENEWAL_AGE_DIVISOR {
            return Ok(());
        }
        if self.table_id.is_none() {
            // A step whose id has expired reports that itself.
            let step_ids = [self.id.get_staging_id(), self.id.get_publishing_id()];
            join_all(step_ids.map(|id| self.catalog.renew_transaction(id))).await;
        }
        match self.catalog.renew_transaction(self.id).await {
            Ok(()) => self.renewed_at_ms.store(now_ms, Relaxed),
            // It may have committed before the catalog forgot it.
            Err(error) if error.kind == ErrorKind::Expired => {
                return Err(Error::from_forgotten_transaction(self.id));
            }
            // The next check repeats the renewal.
            Err(_) => {}
        }
        Ok(())
    }

    async fn reject(&self, table_id: TableId, error: Error) -> Result<CommitResult> {
        let error = crate::cluster::confirm_drop(&self.catalog, table_id, error).await;
        if error.kind.is_transient() {
            return Err(error);
        }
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
