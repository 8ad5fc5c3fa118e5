//! Erasing from the store what a committed purge has given up.
//!
//! Every step only removes what no retained version can name, so it is safe to repeat, also beside a
//! deposed leader. The pending purges share one scan of the shared objects and of the archive.

mod archive_blocks;
mod shared_files;
mod table_directory;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use pennon_core::{Error, PurgeState, Result, TableId, TableInfo, ensure, error};
use pennon_store::{ObjectInfo, Priority};

use self::table_directory::build_unknown_file_error;
use super::Cleaner;
use crate::{
    leader_handle::LeaderHandle,
    ownership::claim_bucket,
    state::{CatalogState, Record, TableRecord},
};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_DELAY: Duration = Duration::from_secs(2);
/// Each request to the store has its own retries.
const MAX_ATTEMPT_COUNT: usize = 4;
/// A node's estimate of catalog time lags by far less.
const EPOCH_MARGIN_MS: u64 = 60_000;

struct PendingPurge {
    state: PurgeState,
    info: Arc<TableInfo>,
    table: Arc<TableRecord>,
    /// See [`CatalogState::has_earlier_identity`].
    has_earlier_identity: bool,
    /// Nothing records the location of a deleted table, so the purge then erases the files of all of them.
    may_reuse_name: bool,
    scanned_until_ms: u64,
}

impl PendingPurge {
    /// No shared object or archive object from before this time holds anything to erase.
    fn get_scan_start_ms(&self) -> u64 {
        let added_at_ms = if self.has_earlier_identity { 0 } else { self.table.added_at_ms };
        added_at_ms.saturating_sub(EPOCH_MARGIN_MS).max(self.scanned_until_ms)
    }
}

/// The purges that have failed for a reason of their own.
type Failures = BTreeMap<TableId, Error>;

impl Cleaner<'_> {
    /// Runs until it is dropped.
    pub(super) async fn run_purges(&self) {
        let mut attempt_counts = BTreeMap::<TableId, usize>::new();
        loop {
            tokio::time::sleep(if attempt_counts.is_empty() { POLL_INTERVAL } else { RETRY_DELAY })
                .await;
            let Some(state) = self.find_state_with_purges() else { continue };
            let (purges, mut failures) = list_ready_purges(&state);
            let finished_ids =
                Vec::from_iter(failures.keys().copied().chain(purges.iter().map(|it| it.info.id)));
            let pending_purges = state.pending_purges.clone();
            drop(state);
            let result = self.erase_purged_data(&purges, &mut failures).await;
            for table_id in finished_ids {
                let error = failures.remove(&table_id).or_else(|| result.clone().err());
                let attempt_count = attempt_counts.remove(&table_id).unwrap_or(0) + 1;
                if let Some(error) = &error {
                    super::report_failure("purge a table", Err(error.clone()));
                    if error.kind.is_transient() && attempt_count < MAX_ATTEMPT_COUNT {
                        attempt_counts.insert(table_id, attempt_count);
                        continue;
                    }
                }
                let record = Record::FinishPurge(table_id, pending_purges[&table_id], error);
                let result = self.leader.sequencer.submit_record(record).await;
                super::report_failure("finish a purge", result.map(drop));
            }
        }
    }

    fn find_state_with_purges(&self) -> Option<CatalogState> {
        let state = self.leader.context.replica.state.lock();
        (!state.pending_purges.is_empty()).then(|| state.clone())
    }

    /// A state that lacks only the tables that have been forgotten. After a forced admission it may lack
    /// any, until each has got its new id.
    fn clone_complete_state(&self, purges: &[&PendingPurge]) -> Result<CatalogState> {
        let state = self.leader.context.replica.clone_state();
        ensure!(
            purges.iter().all(|it| state.tables.contains_key(&it.info.id)),
            Unavailable,
            "a table was removed during its purge"
        );
        state.check_not_restoring().map(|()| state)
    }

    async fn erase_purged_data(
        &self,
        purges: &[PendingPurge],
        failures: &mut Failures,
    ) -> Result<()> {
        if purges.is_empty() {
            return Ok(());
        }
        claim_bucket(self.leader).await?;
        self.erase_staged_tables().await?;
        let mut checked_purges = Vec::new();
        for purge in purges {
            match self.erase_directory(purge).await {
                Ok(unknown_key) => {
                    checked_purges.push(purge);
                    failures.extend(
                        unknown_key.map(|key| (purge.info.id, build_unknown_file_error(&key))),
                    );
                }
                Err(error) => drop(failures.insert(purge.info.id, error)),
            }
        }
        let (shared_failures, ()) = tokio::try_join!(
            self.erase_shared_files(&checked_purges),
            self.erase_archive_blocks(&checked_purges),
        )?;
        failures.extend(shared_failures);
        Ok(())
    }
}

/// A purge waits for the archive that no longer names the versions that it gave up.
fn list_ready_purges(state: &CatalogState) -> (Vec<PendingPurge>, Failures) {
    let (mut purges, mut failures) = (Vec::new(), Failures::new());
    for (&table_id, &purge) in &state.pending_purges {
        match state.tables.get(&table_id).zip(state.metadata.tables.get(&table_id)) {
            Some((table, _)) if table.needs_new_archive() => {}
            Some((table, info)) => purges.push(PendingPurge {
                state: purge,
                info: info.clone(),
                table: table.clone(),
                has_earlier_identity: state.has_earlier_identity(info),
                may_reuse_name: state.may_reuse_name(table_id),
                scanned_until_ms: state.get_purge_scan_ms(info),
            }),
            None => drop(failures.insert(
                table_id,
                error!(TableNotFound, "table {table_id} was removed during its purge"),
            )),
        }
    }
    (purges, failures)
}

/// The id and the location of each table that may still need its files.
fn iter_table_locations(state: &CatalogState) -> impl Iterator<Item = (TableId, &str)> {
    let live_tables = state.metadata.tables.iter().map(|(id, info)| (*id, &*info.location));
    live_tables.chain(state.removed_tables.iter().map(|(id, removed)| (*id, &*removed.location)))
}

/// The next page of a listing, which is empty at its end.
async fn list_next_page(
    leader: &LeaderHandle,
    prefix: &str,
    cursor: &mut String,
) -> Result<Vec<ObjectInfo>> {
    // A restore may have taken the bucket over during a long scan.
    leader.context.bucket.check_not_fenced()?;
    leader.context.bucket.wait_for_write_access().await?;
    let page = leader.context.store.list_page(prefix, Some(cursor), Priority::Maintenance).await?;
    page.last().inspect(|object| cursor.clone_from(&object.key));
    Ok(page)
}
