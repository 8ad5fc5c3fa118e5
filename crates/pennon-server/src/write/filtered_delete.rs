//! Deletes the rows that match a filter.
//!
//! It is a delete of row ids whose base is the version at which they matched. So it never deletes a
//! row that a concurrent write has changed, and evaluates the filter again instead.

use std::sync::Arc;

use pennon_core::{CommitResult, Result, RowTtl, TableId, ensure, limits::MAX_COMMIT_KEY_COUNT};
use pennon_proto::service::RowSelector;

use super::{
    Caller, Transaction, WriteOptions, Writer,
    commit::{ESTIMATED_KEY_BYTES, Effect, Write, is_lost_race},
    keys::KeyListSize,
    memory::run_step,
};
use crate::search::{Condition, MatchingRows};

/// Which of the matching rows one commit deletes.
#[derive(Clone, Copy)]
pub enum DeleteScope {
    /// It commits also if none matches.
    AllRows,
    AtMost(usize),
}

impl Write<'_> {
    /// `None` if `scope` is limited and no row matches. Otherwise it also returns the number of rows.
    pub async fn delete_matching_rows(
        &self,
        condition: Condition,
        scope: DeleteScope,
    ) -> Result<Option<(CommitResult, usize)>> {
        self.pass_read_barrier().await?;
        let max_row_count = match scope {
            DeleteScope::AllRows => MAX_COMMIT_KEY_COUNT + 1,
            DeleteScope::AtMost(row_count) => row_count,
        };
        let (searcher, base_version) = (&self.writer.searcher, self.options.base_version);
        let (mut matches, mut claim, mut attempt_count) = (MatchingRows::new(condition), None, 0);
        let mut memory = self.writer.create_memory(0);
        loop {
            attempt_count += 1;
            let (version, mut row_ids) =
                matches.list_row_ids(searcher, &self.table, base_version, max_row_count).await?;
            let _row_id_memory = self.writer.runtime.memory.track(size_of_val(&row_ids[..]));
            let key_count = row_ids.len();
            ensure!(
                key_count <= MAX_COMMIT_KEY_COUNT,
                LimitExceeded,
                "over {MAX_COMMIT_KEY_COUNT} rows match, which is the limit of one commit; delete them with several narrower conditions"
            );
            if key_count == 0 && matches!(scope, DeleteScope::AtMost(_)) {
                return Ok(None);
            }
            row_ids.sort_unstable();
            let (rows, schemas) = (RowSelector::RowIds(row_ids), self.get_head_schemas()?);
            let key_size =
                KeyListSize { key_count, encoded_bytes: ESTIMATED_KEY_BYTES * key_count };
            // A claim keeps its memory, since the writes that wait for its keys may hold all the rest.
            if claim.is_none() {
                memory = self.writer.create_memory(key_size.estimate_commit_bytes(key_count));
            }
            let submission = loop {
                let mut intent = None;
                if claim.is_none() {
                    let lock =
                        run_step!(memory, self.lock_deleted_rows(&schemas, &rows, &mut memory));
                    let lock = lock?;
                    (claim, intent) = (Some(lock.0), lock.1);
                }
                let rows = (&rows, intent);
                let result = self
                    .submit_rows(&schemas, Effect::Delete, &[], rows, Some(version), &mut memory)
                    .await;
                if !memory.has_shortage() {
                    break result;
                }
                claim = None;
            };
            match submission {
                Err(error) if is_lost_race(&error) => {
                    if !self.may_retry(&error, None, attempt_count).await? {
                        claim.into_iter().for_each(|it| self.reserve_for_retry(it, &error, None));
                        return Err(error);
                    }
                }
                result => return result.map(|result| Some((result, key_count))),
            }
            // The first claim covers the first matches. A later one also covers rows that matched since.
            if attempt_count > 1 || claim.is_none() {
                drop(claim.take());
                let lock = run_step!(memory, self.lock_deleted_rows(&schemas, &rows, &mut memory));
                claim = Some(lock?.0);
            }
            if let Some(claim) = &mut claim {
                self.lock_keys_on_primary(claim).await?;
            }
        }
    }
}

impl Writer {
    /// Deletes up to `max_row_count` of the rows that have expired at `now_s`, for no client. Returns
    /// their number. It commits nothing if there are none, or once the table no longer has `ttl`.
    pub(crate) async fn delete_expired_rows(
        self: &Arc<Self>,
        table_id: TableId,
        now_s: u64,
        max_row_count: usize,
        ttl: &RowTtl,
    ) -> Result<usize> {
        let (catalog, caller) = (&self.cluster.catalog, Caller::default());
        let transaction =
            Transaction::new(catalog, catalog.new_transaction_id(), caller, Some(table_id));
        let options = WriteOptions { table_id, writer_id: rand::random(), base_version: None };
        let mut write = Write::start(self, &transaction, options).await?;
        write.row_ttl = Some(ttl);
        let condition = Condition::Expiry { ttl: ttl.clone(), now_s };
        let delete = write.delete_matching_rows(condition, DeleteScope::AtMost(max_row_count));
        Ok(transaction.supervise(delete).await?.map_or(0, |(_, row_count)| row_count))
    }
}
