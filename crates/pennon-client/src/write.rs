//! Writes of rows. A write of a [`Snapshot`] has the snapshot's version as its base version.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

use arrow::{array::RecordBatch, datatypes::Schema};
use bytes::Bytes;
use pennon_core::{
    CommitResult, Error, ErrorKind, Result, RowTtl, TransactionId, Version, ensure, error,
};
use pennon_proto::admin::{AdminRequest, PurgeReport};
use pennon_proto::catalog::Command;
use pennon_proto::service::{
    CommitTransactionRequest, RowSelector, UploadTarget, WriteOperation, WriteRequest, method,
};
use pennon_rows::write_ipc_stream;

use crate::{
    EncodedRows, Snapshot, Table, encode_rows,
    encoding::Spool,
    request::{Request, qualify_retry_error},
    run_computation,
    upload::get_operation_rows,
};

fn hash_parameters(parameters: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(parameters)
}

impl Table {
    /// A column that the rows omit is null. Fails with `DuplicateKey` if one of the keys is live.
    pub async fn append(&self, schema: &Schema, batches: &[RecordBatch]) -> Result<CommitResult> {
        self.write(None, None, WriteOperation::Append(encode_rows(schema, batches).await?)).await
    }

    /// A column that the rows omit keeps its stored value, and is null in a new row. With a
    /// `base_version`, fails with `Conflict` if a later commit wrote one of the keys.
    pub async fn upsert(
        &self,
        schema: &Schema,
        batches: &[RecordBatch],
        base_version: Option<Version>,
    ) -> Result<CommitResult> {
        let operation = WriteOperation::Upsert(encode_rows(schema, batches).await?);
        self.write(None, base_version, operation).await
    }

    /// As [`Self::upsert`], but skips the rows whose keys are absent. The result has the row ids
    /// of the others.
    pub async fn update(
        &self,
        schema: &Schema,
        batches: &[RecordBatch],
        base_version: Option<Version>,
    ) -> Result<CommitResult> {
        let operation = WriteOperation::Update(encode_rows(schema, batches).await?);
        self.write(None, base_version, operation).await
    }

    /// As [`Self::update`], but adds each number to the stored one, which counts as 0 if it is null.
    pub async fn increment(
        &self,
        schema: &Schema,
        batches: &[RecordBatch],
    ) -> Result<CommitResult> {
        self.write(None, None, WriteOperation::Increment(encode_rows(schema, batches).await?)).await
    }

    /// With a `base_version`, fails with `Conflict` if a later commit wrote one of the rows.
    pub async fn delete(
        &self,
        rows: RowSelector,
        base_version: Option<Version>,
    ) -> Result<CommitResult> {
        self.write(None, base_version, WriteOperation::Delete(rows)).await
    }

    /// Deletes the rows that match the SQL `condition`, in one version. With a `base_version`, it
    /// deletes those that matched then, and fails with `Conflict` if a later commit wrote one.
    pub async fn delete_where(
        &self,
        condition: impl Into<String>,
        base_version: Option<Version>,
    ) -> Result<CommitResult> {
        self.write(None, base_version, WriteOperation::DeleteWhere(condition.into())).await
    }

    /// Has each row deleted [`RowTtl::ttl_s`] after the time in its column. `None` ends that.
    pub async fn set_ttl(&self, ttl: Option<RowTtl>) -> Result<()> {
        self.client.execute(Command::SetRowTtl { table_id: self.get_id(), ttl }).await.map(drop)
    }

    /// Returns once the rows that were deleted or overwritten before the call are gone from the store and
    /// from every node. It gives up all earlier versions, and needs the admin permission. It fails with
    /// `Unavailable` if a node is unreachable.
    ///
    /// It may take long, and has no timeout of its own. After an error or a cancellation, call it again.
    pub async fn purge(&self) -> Result<PurgeReport> {
        let message = AdminRequest::Purge { table_id: self.get_id(), purge_id: rand::random() };
        loop {
            let request = Request::new_write(&self.client.router, method::ADMINISTER, &message)?;
            if let Some(report) = self.send_to_first_shard::<Option<PurgeReport>>(request).await? {
                self.record_version(report.first_retained_version);
                return Ok(report);
            }
        }
    }

    /// Adds nullable columns, whose values are null. Other writers need not know them.
    pub async fn add_columns(&self, columns: &Schema) -> Result<CommitResult> {
        self.write(None, None, WriteOperation::AddColumns(write_ipc_stream(columns, &[])?)).await
    }

    /// Commits at most once. After `OutcomeUnknown`, call it again with the same arguments.
    ///
    /// Another call or client may have sent `transaction_id`, so an error that does not exclude its
    /// commit, such as `Unavailable`, becomes `OutcomeUnknown`. With `None`, the call creates an id.
    pub async fn write(
        &self,
        transaction_id: impl Into<Option<TransactionId>>,
        base_version: Option<Version>,
        operation: WriteOperation,
    ) -> Result<CommitResult> {
        self.write_operation(transaction_id.into(), base_version, operation, Spool::default()).await
    }

    /// As [`Self::write`]. `build_operation` is a variant such as [`WriteOperation::Append`].
    pub async fn write_encoded_rows(
        &self,
        transaction_id: impl Into<Option<TransactionId>>,
        base_version: Option<Version>,
        build_operation: fn(Bytes) -> WriteOperation,
        rows: EncodedRows,
    ) -> Result<CommitResult> {
        let operation = build_operation(rows.suffix);
        self.write_operation(transaction_id.into(), base_version, operation, rows.prefix).await
    }

    async fn write_operation(
        &self,
        transaction_id: Option<TransactionId>,
        base_version: Option<Version>,
        mut operation: WriteOperation,
        prefix: Spool,
    ) -> Result<CommitResult> {
        let (transaction_id, may_be_repeat) = self.select_transaction_id(transaction_id).await;
        let writer = self.entry.writer_ids.start_write(self.client.writer_id);
        let (table_id, writer_id) = (self.get_id(), writer.writer_id);
        let parameters = (table_id, base_version, std::mem::discriminant(&operation));
        let rows = get_operation_rows(&mut operation)
            .map(|suffix| EncodedRows { prefix: prefix.clone(), suffix: suffix.clone() });
        let hash_request = move || match rows {
            Ok(rows) => rows.compute_hash(hash_parameters(parameters)),
            Err(deleted_count) => Ok(hash_parameters((parameters, deleted_count))),
        };
        let message = WriteRequest { table_id, transaction_id, writer_id, base_version, operation };
        let request =
            Request::new_row_write(&self.client.router, UploadTarget::Write(message), prefix)?;
        self.send_write(transaction_id, may_be_repeat, request, hash_request)
            .await
            .inspect(|_| writer.record_commit())
    }

    /// As [`Self::write`], for an append, delete or update whose files a Lance client has written.
    /// `transaction_json` is the `transaction` of the REST route `commit_transaction`.
    pub async fn commit_transaction(
        &self,
        transaction_id: impl Into<Option<TransactionId>>,
        transaction_json: Bytes,
    ) -> Result<CommitResult> {
        let (transaction_id, may_be_repeat) =
            self.select_transaction_id(transaction_id.into()).await;
        let message =
            CommitTransactionRequest { table_id: self.get_id(), transaction_id, transaction_json };
        let request =
            Request::new_write(&self.client.router, method::COMMIT_TRANSACTION, &message)?;
        let request = Request { transaction_id: Some(transaction_id), ..request };
        let hash_request =
            move || Ok(hash_parameters((message.table_id, message.transaction_json)));
        self.send_write(transaction_id, may_be_repeat, request, hash_request).await
    }

    /// Also returns whether another call may have sent the id.
    async fn select_transaction_id(&self, id: Option<TransactionId>) -> (TransactionId, bool) {
        match id {
            Some(id) => (id, true),
            None => (self.client.start_transaction().await, false),
        }
    }

    /// An `error` that can precede the lookup of `id` stays definite if it is the recorded outcome.
    /// So does a refusal of the key or the size, unless `id` has landed or this client may commit it.
    async fn qualify_repeat_error(&self, id: TransactionId, error: Error) -> Error {
        if matches!(error.kind, ErrorKind::PermissionDenied | ErrorKind::LimitExceeded)
            && !self.client.router.sent_writes.lock().may_commit(id)
        {
            return match self.confirm_refusal(id).await {
                true => error,
                false => qualify_retry_error(error),
            };
        }
        let qualified_error = qualify_retry_error(error.clone());
        let may_be_outcome = qualified_error.kind != error.kind && !error.kind.is_transient();
        match may_be_outcome && self.check_rejection(id, error.kind).await == Ok(true) {
            true => error,
            false => qualified_error,
        }
    }

    /// An error is a definite failure only if no call with `transaction_id` can have committed.
    async fn send_write(
        &self,
        transaction_id: TransactionId,
        may_be_repeat: bool,
        request: Request<'_>,
        hash_request: impl FnOnce() -> Result<u64> + Clone + Send + 'static,
    ) -> Result<CommitResult> {
        let sent_writes = &self.client.router.sent_writes;
        let expected_hash = sent_writes.lock().get_request_hash(transaction_id);
        if let Some(expected_hash) = expected_hash {
            ensure!(
                run_computation(usize::MAX, hash_request.clone()).await? == expected_hash,
                InvalidInput,
                "transaction id {transaction_id} was already used for another operation, target or set of rows, and that write may have committed; repeat it with its original arguments"
            );
        }
        let is_repeat = sent_writes.lock().record_call(transaction_id);
        self.client.router.refresh_if_old();
        let error = match self.send_to_first_shard::<CommitResult>(request).await {
            Ok(commit) => {
                self.record_version(commit.version);
                return Ok(commit);
            }
            Err(error) => error,
        };
        if error.kind != ErrorKind::OutcomeUnknown {
            sent_writes.lock().record_failure(transaction_id);
        }
        let error = match may_be_repeat {
            true => Box::pin(self.qualify_repeat_error(transaction_id, error)).await,
            false => error,
        };
        match &error.conflict {
            Some(conflict) => self.record_version(conflict.winning_version),
            // A rejection such as `DuplicateKey` shows a version without naming it.
            None if !error.kind.is_transient() => self.require_linearizable_read(),
            None => {}
        }
        if error.kind != ErrorKind::OutcomeUnknown {
            return Err(error);
        }
        if !is_repeat && let Ok(hash) = run_computation(usize::MAX, hash_request).await {
            sent_writes.lock().set_request_hash(transaction_id, hash);
        }
        Err(error!(
            OutcomeUnknown,
            "{error}; repeat the call with transaction_id=\"{transaction_id}\""
        ))
    }
}

/// Each write fails with `Conflict` if a commit after the snapshot wrote one of its rows or keys.
/// The snapshot itself does not change.
impl Snapshot {
    /// See [`Table::upsert`].
    pub async fn upsert(&self, schema: &Schema, batches: &[RecordBatch]) -> Result<CommitResult> {
        self.table.upsert(schema, batches, Some(self.version)).await
    }

    /// See [`Table::update`].
    pub async fn update(&self, schema: &Schema, batches: &[RecordBatch]) -> Result<CommitResult> {
        self.table.update(schema, batches, Some(self.version)).await
    }

    pub async fn delete(&self, rows: RowSelector) -> Result<CommitResult> {
        self.table.delete(rows, Some(self.version)).await
    }
}
