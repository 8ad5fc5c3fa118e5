//! Cleanup: the only code that deletes the objects of tables.
//!
//! A file is deleted in four steps. A garbage list or a listing proposes it. A check that reads the
//! table's versions confirms that nothing needs it, and that Pennon owns it. A committed record
//! marks it, unless a commit or an export has named it since the check; from then on both refuse it.
//! Only then is it deleted, so a deletion is safe whenever it arrives, even from a deposed leader.
//! All times derive from the archive's clock, so cleanup is never ahead of the archive.

mod archive_objects;
mod deletion;
mod directory;
mod fences;
mod foreign_refs;
mod manifests;
mod orphans;
mod purges;
mod reachability;
mod registered_tags;
mod removed_tables;
mod replaced_files;
mod shared_objects;
mod uploads;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use pennon_core::{Result, SharedObjectId, TableId, TableState};
use pennon_store::Priority;
use tokio::time::Instant;

use self::deletion::{delete_marked_objects, has_room_for_marks};
pub(crate) use self::{
    fences::check_registration, foreign_refs::find_foreign_ref_of_table,
    registered_tags::record_registered_tags,
};
use crate::{archive::ArchiveReader, leader_handle::LeaderHandle};

/// A check reads the archive, so checks are spaced by this share of the retention.
const PASSES_PER_RETENTION: u64 = 200;
/// The pause after a round grows with its archive reads, to keep their mean rate below 200 a second.
const PAUSE_PER_READ_MS: u64 = 5;

/// The progress that one period of leadership remembers. None of it is needed for safety.
struct Cleaner<'a> {
    leader: &'a LeaderHandle,
    /// Its cache and priority are not those of queries.
    reader: ArchiveReader,
    /// The oldest retained version of each table, at its last check.
    oldest_states: Mutex<BTreeMap<TableId, TableState>>,
    round_count: u64,
    /// The newest archive object and the number of removed tables at the last sweep of the archive.
    archive_sweep_key: (Option<u64>, usize),
    /// The last shared object of an unfinished pass.
    shared_object_cursor: Option<SharedObjectId>,
    /// The cleanup time of the last pass over the shared objects.
    shared_pass_finished_at_ms: u64,
    uploads_listed_at_ms: u64,
    /// The deregistered tables whose head is known to have no fence.
    unfenced_table_ids: Mutex<BTreeSet<TableId>>,
    /// The dropped tables that are known to have a cleanup guard, or to need none.
    guarded_table_ids: Mutex<BTreeSet<TableId>>,
    /// The tables for which an earlier leader may have deletions in flight.
    inherited_deletions: BTreeSet<TableId>,
    started_at: Instant,
}

/// Runs until it is dropped. The search for orphans can take long, so it has its own rounds.
pub(crate) async fn run_cleanup(leader: Arc<LeaderHandle>) {
    let delete_objects = async {
        let mut cleaner = Cleaner::new(&leader);
        loop {
            cleaner.wait_for_round().await;
            if cleaner.has_room_for_marks() {
                report_failure("check replaced files", cleaner.mark_replaced_files().await);
            }
            report_failure("remove fences", cleaner.unfence_deregistered_tables().await);
            report_failure("guard dropped tables", cleaner.guard_dropped_tables().await);
            report_failure("delete removed tables", cleaner.delete_removed_tables().await);
            if cleaner.has_room_for_marks() {
                report_failure("check shared objects", cleaner.mark_shared_objects().await);
            }
            report_failure("delete marked objects", delete_marked_objects(&leader).await);
            report_failure("sweep the archive", cleaner.sweep_archive().await);
        }
    };
    let find_orphans = async {
        let mut cleaner = Cleaner::new(&leader);
        loop {
            cleaner.wait_for_round().await;
            if cleaner.has_room_for_marks() {
                report_failure("check orphans", cleaner.mark_orphans().await);
            }
            report_failure("abort uploads", cleaner.abort_abandoned_uploads().await);
        }
    };
    let purger = Cleaner::new(&leader);
    tokio::join!(delete_objects, find_orphans, Box::pin(purger.run_purges()));
}

impl<'a> Cleaner<'a> {
    fn new(leader: &'a LeaderHandle) -> Self {
        let state = leader.context.replica.clone_state();
        Self {
            leader,
            reader: ArchiveReader::new(leader.context.store.clone(), Priority::Maintenance),
            oldest_states: Mutex::default(),
            round_count: 0,
            archive_sweep_key: (None, 0),
            shared_object_cursor: None,
            shared_pass_finished_at_ms: 0,
            uploads_listed_at_ms: 0,
            unfenced_table_ids: Mutex::default(),
            guarded_table_ids: Mutex::default(),
            inherited_deletions: state.iter_deletable_tables().map(|(id, _)| *id).collect(),
            started_at: Instant::now(),
        }
    }

    async fn wait_for_round(&self) {
        let context = &self.leader.context;
        loop {
            let pause_ms = self.reader.take_read_count() * PAUSE_PER_READ_MS;
            tokio::time::sleep(Duration::from_millis(
                pause_ms.max(context.config.cleanup_interval_ms),
            ))
            .await;
            let state = context.replica.clone_state();
            self.oldest_states.lock().retain(|table_id, _| state.tables.contains_key(table_id));
            // A cluster that never had a table has no object, and must not claim the bucket.
            if state.has_claimed_bucket() && !state.is_replaying_version_1() {
                return;
            }
        }
    }

    fn has_room_for_marks(&self) -> bool {
        has_room_for_marks(&self.leader.context.replica.clone_state())
    }
}

/// The next round repeats a step that has failed.
fn report_failure(step: &'static str, result: Result<()>) {
    if let Err(error) = result {
        metrics::counter!("pennon_cleanup_failures_total", "step" => step).increment(1);
        tracing::warn!(%error, "cannot {step}");
    }
}
