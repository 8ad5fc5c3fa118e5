//! Appends, upserts, updates, deletes and the creation of tables.
//!
//! A write is encoded as Lance files and uploaded, and is committed only after the store has
//! confirmed them.

mod admission;
mod caller;
mod commit;
mod create;
mod edit_queue;
mod filtered_delete;
mod given_rows;
mod input;
mod insert;
mod inserted_rows;
mod invalid_rows;
mod key_lock_manager;
mod keys;
mod memory;
mod merge;
mod new_columns;
mod queued_edits;
mod remote_claims;
mod routing;
mod spooled_rows;
mod staging;
mod state;
mod store_outage;
mod stored_keys;
mod transaction;
mod waiting_messages;

use bytes::Bytes;
use pennon_core::{TableId, TransactionId, Version};
use pennon_proto::service::{RowSelector, WriteOperation, WriteRequest};

pub use self::{
    caller::Caller,
    create::{Overwrite, create_table, create_table_from_stream},
    new_columns::MAX_NEW_COLUMNS_BYTES,
    routing::{Destination, write_rows, write_stream},
    state::{CommitPause, Writer},
    transaction::Transaction,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteMode {
    Append,
    Upsert,
    Update,
    Increment,
}

/// A write that has no Arrow IPC stream of rows.
pub enum RowlessWrite {
    /// With the schema of its keys, unless they are in the table's type.
    Delete(RowSelector, Option<Bytes>),
    DeleteWhere(String),
    AddColumns(Bytes),
}

impl WriteMode {
    /// The mode and the Arrow IPC stream of `operation`, if it has rows.
    pub fn split_operation(operation: WriteOperation) -> Result<(Self, Bytes), RowlessWrite> {
        match operation {
            WriteOperation::Append(data) => Ok((Self::Append, data)),
            WriteOperation::Upsert(data) => Ok((Self::Upsert, data)),
            WriteOperation::Update(data) => Ok((Self::Update, data)),
            WriteOperation::Increment(data) => Ok((Self::Increment, data)),
            WriteOperation::Delete(rows) => Err(RowlessWrite::Delete(rows, None)),
            WriteOperation::DeleteWhere(condition) => Err(RowlessWrite::DeleteWhere(condition)),
            WriteOperation::AddColumns(schema) => Err(RowlessWrite::AddColumns(schema)),
            WriteOperation::DeleteTypedKeys { keys, key_schema } => {
                Err(RowlessWrite::Delete(RowSelector::Keys(keys), Some(key_schema)))
            }
        }
    }

    fn get_name(self) -> &'static str {
        match self {
            Self::Append => "append",
            Self::Upsert => "upsert",
            Self::Update => "update",
            Self::Increment => "increment",
        }
    }

    fn build_operation(self, data: Bytes) -> WriteOperation {
        match self {
            Self::Append => WriteOperation::Append(data),
            Self::Upsert => WriteOperation::Upsert(data),
            Self::Update => WriteOperation::Update(data),
            Self::Increment => WriteOperation::Increment(data),
        }
    }
}

/// The fields of a [`WriteRequest`] other than its transaction id and its operation.
#[derive(Clone, Copy, Debug)]
pub struct WriteOptions {
    pub table_id: TableId,
    pub writer_id: u64,
    pub base_version: Option<Version>,
}

impl WriteOptions {
    pub fn from_request(
        &WriteRequest { table_id, writer_id, base_version, .. }: &WriteRequest,
    ) -> Self {
        Self { table_id, writer_id, base_version }
    }

    pub fn build_request(
        self,
        transaction_id: TransactionId,
        operation: WriteOperation,
    ) -> WriteRequest {
        let Self { table_id, writer_id, base_version } = self;
        WriteRequest { table_id, transaction_id, writer_id, base_version, operation }
    }
}
