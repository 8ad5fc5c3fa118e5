//! The part of the conflict window that [`crate::history_budget`] has left only in the archive.

use std::{sync::Arc, time::Duration};

use pennon_core::{
    CommitRequest, Delta, ErrorKind, Intent, KeyList, Result, RowId, TableId, Version,
    check_deltas, ensure, error,
};
use tokio::{sync::Semaphore, time::timeout};

use crate::{context::Context, state::MAX_LARGE_DELTA_BYTES};

/// A check holds one segment of the archive in memory.
const MAX_CONCURRENT_CHECK_COUNT: usize = 2;
const QUEUE_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct ArchivedConflicts(Semaphore);

impl Default for ArchivedConflicts {
    fn default() -> Self {
        Self(Semaphore::new(MAX_CONCURRENT_CHECK_COUNT))
    }
}

/// The commits after a base version that do not conflict with its write.
struct CheckedRange {
    last_version: Version,
    relocations: Vec<Arc<Delta>>,
}

impl ArchivedConflicts {
    /// As [`pennon_core::TableHistory::check_conflicts`], on the whole conflict window.
    pub async fn check_conflicts(
        &self,
        context: &Context,
        table_id: TableId,
        base_version: Version,
        write_set: (KeyList, Vec<RowId>),
    ) -> Result<()> {
        let history = context.replica.state.lock().get_table(table_id)?.history.clone();
        let write_set = Arc::new(write_set);
        let held_set = write_set.clone();
        let check = move || history.check_conflicts(base_version, &held_set.0, &held_set.1);
        match context.run_blocking(check).await? {
            Err(error) if error.kind == ErrorKind::Expired => {
                let range = self.check_archive(context, table_id, base_version, write_set).await?;
                range.map(drop).ok_or(error)
            }
            result => result,
        }
    }

    /// Call it after `request` has failed with `Expired`. Fails if an archived commit conflicts with
    /// it. Returns whether it now depends on no such commit, and is worth another attempt.
    pub async fn advance_write(
        &self,
        context: &Context,
        request: &mut CommitRequest,
    ) -> Result<bool> {
        let Intent::Write(write) = &mut request.intent else { return Ok(false) };
        let base_version = write.base_version.min(write.resolved_version);
        let write_set = Arc::new((write.written_keys.clone(), write.list_row_ids()));
        let range = self.check_archive(context, request.table_id, base_version, write_set).await?;
        Ok(range
            .inspect(|range| write.advance_to(range.last_version, &range.relocations))
            .is_some())
    }

    /// Checks the truncated commits after `base_version`. `None` if there are none, or if they are not
    /// all in the conflict window.
    async fn check_archive(
        &self,
        context: &Context,
        table_id: TableId,
        base_version: Version,
        write_set: Arc<(KeyList, Vec<RowId>)>,
    ) -> Result<Option<CheckedRange>> {
        let read_table = || {
            let state = context.replica.state.lock();
            let table = state.get_table(table_id)?;
            let (oldest, floor_ms) =
                (table.history.get_oldest_state(), state.floors.transaction_ms);
            let is_in_window = base_version < oldest.version && oldest.timestamp_ms >= floor_ms;
            Result::Ok(is_in_window.then(|| (table.archive.clone(), oldest.version, floor_ms)))
        };
        let Some((archive, last_version, floor_ms)) = read_table()? else { return Ok(None) };
        let _permit = timeout(QUEUE_TIMEOUT, self.0.acquire()).await.map_err(|_| {
            error!(Overloaded, "other writes are checking their base versions against the archive")
        })?;
        let (mut version, mut size_bytes) = (base_version, 0);
        let (mut relocations, mut conflict) = (Vec::new(), None);
        while version < last_version {
            let mut deltas = context.archive.load_segment(&archive, version.get_next()).await?;
            deltas.retain(|delta| delta.version > version && delta.version <= last_version);
            let Some(last_delta) = deltas.last() else { return Ok(None) };
            version = last_delta.version;
            if deltas.iter().any(|delta| delta.timestamp_ms < floor_ms && !delta.is_relocation()) {
                return Ok(None);
            }
            size_bytes += deltas.iter().map(|delta| delta.get_write_set_bytes()).sum::<usize>();
            ensure!(
                size_bytes <= MAX_LARGE_DELTA_BYTES,
                Expired,
                "over {MAX_LARGE_DELTA_BYTES} bytes of keys and row ids follow base version {base_version}"
            );
            relocations.extend(deltas.iter().filter(|delta| delta.is_relocation()).cloned());
            let write_set = write_set.clone();
            let check = move || {
                let (keys, row_ids) = &*write_set;
                let has_rows = !keys.is_empty() || !row_ids.is_empty();
                let iter_deltas = || deltas.iter().rev().filter(|_| has_rows).cloned();
                check_deltas(base_version, keys, row_ids, iter_deltas)
            };
            conflict = context.run_blocking(check).await?.err().or(conflict);
        }
        conflict.map_or(Ok(Some(CheckedRange { last_version, relocations })), Err)
    }
}
