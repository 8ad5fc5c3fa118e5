//! Adds nullable columns. No file changes, and a row that lacks one reads as null.

use bytes::Bytes;
use pennon_core::{CommitRequest, CommitResult, ErrorKind, Result, ensure};
use pennon_lance::{build_new_columns_commit, check_null_encoding};
use pennon_rows::{IpcStreamDecoder, read_ipc_stream};

use super::{commit::Write, input::END_OF_STREAM, state::wait_for_feed};

pub const MAX_NEW_COLUMNS_BYTES: usize = 1 << 20;
/// While this node's commits are paused, only another node's can win.
const MAX_ATTEMPT_COUNT: usize = 32;

impl Write<'_> {
    /// `schema` is an Arrow IPC stream with no rows.
    pub async fn add_columns(&self, schema: Bytes) -> Result<CommitResult> {
        let schema_bytes = IpcStreamDecoder::measure_message(&schema)?;
        ensure!(
            schema.len() <= MAX_NEW_COLUMNS_BYTES
                && schema.len() <= schema_bytes + END_OF_STREAM.len(),
            InvalidInput,
            "the new columns must be a schema of at most {MAX_NEW_COLUMNS_BYTES} bytes, with no rows; set their values with an update"
        );
        ensure!(
            self.options.base_version.is_none(),
            InvalidInput,
            "add_columns takes no base version"
        );
        let (columns, _) = read_ipc_stream(schema)?;
        let (table_id, transaction_id) = (self.options.table_id, self.transaction.get_id());
        let build_request = async || {
            self.pass_read_barrier().await?;
            let intent =
                build_new_columns_commit(&self.table.get_head(), &columns, transaction_id)?;
            Result::Ok(CommitRequest { transaction_id, table_id, intent })
        };
        // Invalid columns must not pause the other writers.
        build_request().await?;
        Box::pin(check_null_encoding(&self.table.get_head().definition, &columns)).await?;
        let _pause = self.writer.pause_commits(table_id).await;
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            self.transaction.start_attempt()?;
            match self.transaction.submit(build_request().await?).await {
                Err(error)
                    if error.kind == ErrorKind::Conflict && attempt_count < MAX_ATTEMPT_COUNT => {}
                Err(error) => return Err(error),
                Ok(result) => {
                    wait_for_feed(&self.table, result.version).await;
                    return Ok(result);
                }
            }
        }
    }
}
