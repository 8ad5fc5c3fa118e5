//! Deleting the archive objects that hold nothing that a table or a restore needs.

use std::collections::BTreeMap;

use pennon_core::Result;

use super::{
    Cleaner,
    deletion::{delete_keys, list_keys},
};
use crate::archive::{ARCHIVE_PREFIX, parse_object_id};

/// The archive is listed in one of this many rounds.
const ARCHIVE_SWEEP_ROUND_COUNT: u64 = 8;

impl Cleaner<'_> {
    /// Deletes those that are older than the last directory and hold no block of any table.
    pub(super) async fn sweep_archive(&mut self) -> Result<()> {
        let state = self.leader.context.replica.clone_state();
        self.round_count += 1;
        let Some(owned_since_ms) = state.get_ownership_start_ms() else { return Ok(()) };
        // Forgetting a deregistered table frees its blocks, and writes no archive object.
        let sweep_key = (state.archive.last_object_id, state.removed_tables.len());
        if !self.round_count.is_multiple_of(ARCHIVE_SWEEP_ROUND_COUNT)
            || sweep_key == self.archive_sweep_key
        {
            return Ok(());
        }
        let keys = list_keys(self.leader, ARCHIVE_PREFIX).await?;
        let mut candidates: BTreeMap<u64, String> = keys
            .into_iter()
            .filter_map(|key| Some((parse_object_id(&key)?, key)))
            .filter(|(id, _)| (owned_since_ms..state.archive.directory_object_id).contains(id))
            .collect();
        for table in state.iter_referencing_tables() {
            let batch_ids = table.garbage.batches.iter().map(|batch| batch.address.object_id);
            for (first_id, last_id) in
                table.archive.iter_object_ranges().chain(batch_ids.map(|id| (id, id)))
            {
                candidates.extract_if(first_id..=last_id, |_, _| true).for_each(drop);
            }
        }
        delete_keys(self.leader, &candidates.into_values().collect::<Vec<_>>()).await?;
        self.archive_sweep_key = sweep_key;
        Ok(())
    }
}
