//! Writes of rows. A write of a [`Snapshot`] has the snapshot's version as its base version.

use arrow::{array::RecordBatch, datatypes::Schema};
use pennon_core::{CommitResult, Error, ErrorKind, Result, TransactionId, Version, error};
use pennon_proto::service::{RowSelector, UploadTarget, WriteOperation, WriteRequest};

use crate::{
    Snapshot, Table, encode_rows,
    request::{Request, qualify_retry_error},
};

const MAX_UNRESOLVED_TRANSACTION_COUNT: usize = 65_536;

impl Table {
    /// A column that the rows omit is null. Fails with `DuplicateKey` if one of the keys is live.
    pub async fn append(&self, schema: &Schema, batches: &[RecordBatch]) -> Result<CommitResult> {
        self.write_once(None, WriteOperation::Append(encode_rows(schema, batches).await?)).await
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
        self.write_once(base_version, operation).await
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
        self.write_once(base_version, operation).await
    }

    /// With a `base_version`, fails with `Conflict` if a later commit wrote one of the rows.
    pub async fn delete(
        &self,
        rows: RowSelector,
        base_version: Option<Version>,
    ) -> Result<CommitResult> {
        self.write_once(base_version, WriteOperation::Delete(rows)).await
    }

    async fn write_once(
        &self,
        base_version: Option<Version>,
        operation: WriteOperation,
    ) -> Result<CommitResult> {
        self.write(self.client.start_transaction().await, base_version, operation).await
    }

    /// Commits at most once. After `OutcomeUnknown`, call it again with the same arguments.
    pub async fn write(
        &self,
        transaction_id: TransactionId,
        base_version: Option<Version>,
        operation: WriteOperation,
    ) -> Result<CommitResult> {
        let (table_id, writer_id) = (self.get_id(), self.client.writer_id);
        let message = WriteRequest { table_id, transaction_id, writer_id, base_version, operation };
        let request = Request::new_row_write(&self.client.router, UploadTarget::Write(message))?;
        self.client.router.refresh_if_old();
        let result = self.send_to_first_shard::<CommitResult>(request).await;
        result
            .inspect(|commit| self.record_version(commit.version))
            .map_err(|error| self.record_write_error(error, transaction_id))
    }

    /// Returns the error to report for a write that was sent as `transaction_id`, by any route.
    /// It is a definite failure only if no call can have committed.
    pub fn record_write_error(&self, mut error: Error, transaction_id: TransactionId) -> Error {
        if let Some(conflict) = &error.conflict {
            self.record_version(conflict.winning_version);
        }
        let mut unresolved_ids = self.client.router.unresolved_transaction_ids.lock();
        if unresolved_ids.contains(&transaction_id) {
            error = qualify_retry_error(error);
        }
        if error.kind != ErrorKind::OutcomeUnknown {
            return error;
        }
        unresolved_ids.insert(transaction_id);
        while unresolved_ids.len() > MAX_UNRESOLVED_TRANSACTION_COUNT {
            unresolved_ids.pop_first();
        }
        error!(OutcomeUnknown, "{error}; repeat the call with transaction_id=\"{transaction_id}\"")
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
