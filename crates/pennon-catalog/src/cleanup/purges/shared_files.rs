//! Zeroing a table's files in the shared objects from before its purge: those that it has committed,
//! their second copies, and those of rejected writes.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use pennon_core::{ErrorKind, Result, SharedObjectId, error, layout};
use pennon_store::{FileOwner, ObjectInfo};

use super::{EPOCH_MARGIN_MS, Failures, PendingPurge, list_next_page};
use crate::{
    cleanup::{Cleaner, reachability::Candidates},
    state::StoredObject,
};

const READ_CONCURRENCY: usize = 256;
/// Each holds two copies of an object of up to 9 MiB.
const REWRITE_CONCURRENCY: usize = 16;

impl PendingPurge {
    fn may_own_files(&self, id: SharedObjectId) -> bool {
        (self.get_scan_start_ms()..self.state.upload_floor_ms).contains(&id.get_timestamp_ms())
    }

    /// For an object with no trailer. It cannot hold a file of a table that was added after it.
    fn may_own_unmarked_files(&self, id: SharedObjectId) -> bool {
        let is_restored = self.table.get_first_table_id() != self.info.id;
        is_restored || id.get_timestamp_ms() + EPOCH_MARGIN_MS >= self.table.added_at_ms
    }
}

impl Cleaner<'_> {
    pub(super) async fn erase_shared_files(&self, purges: &[&PendingPurge]) -> Result<Failures> {
        let (context, failures) = (&self.leader.context, Mutex::new(Failures::new()));
        let owned_since_ms = context.replica.state.lock().get_ownership_start_ms().unwrap_or(0);
        let (Some(start_ms), Some(end_ms)) = (
            purges.iter().map(|it| it.get_scan_start_ms()).min(),
            purges.iter().map(|it| it.state.upload_floor_ms).max(),
        ) else {
            return Ok(Failures::new());
        };
        let prefix = format!("{}/", layout::SHARED_OBJECT_PREFIX);
        let start_ms = start_ms.max(owned_since_ms.saturating_sub(EPOCH_MARGIN_MS));
        let mut cursor = layout::get_shared_object_key(SharedObjectId::new(start_ms, 0));
        loop {
            let page = list_next_page(self.leader, &prefix, &mut cursor).await?;
            let parse_id = |object: &ObjectInfo| object.key.strip_prefix(&prefix)?.parse().ok();
            let objects = page.iter().filter_map(|it| Some((SharedObjectId(parse_id(it)?), it)));
            let objects = Vec::from_iter(objects.take_while(|it| it.0.get_timestamp_ms() < end_ms));
            let is_last_page = page.last().is_none_or(|last| {
                parse_id(last).is_some_and(|id| SharedObjectId(id).get_timestamp_ms() >= end_ms)
            });
            let reads = Vec::from_iter(
                objects
                    .into_iter()
                    .map(|(id, object)| self.find_purged_owners(purges, id, object, &failures)),
            );
            let mut rewrites: Vec<_> =
                stream::iter(reads).buffer_unordered(READ_CONCURRENCY).try_collect().await?;
            rewrites.retain(|(_, owners)| !owners.is_empty());
            for purge in purges {
                self.check_unreferenced(purge, &rewrites).await?;
            }
            let rewrites = Vec::from_iter(rewrites.into_iter().map(|(id, owners)| async move {
                context.store.erase_shared_files(&layout::get_shared_object_key(id), &owners).await
            }));
            stream::iter(rewrites)
                .buffer_unordered(REWRITE_CONCURRENCY)
                .try_collect::<()>()
                .await?;
            if is_last_page {
                return Ok(failures.into_inner());
            }
        }
    }

    /// The owners whose files in `object` are to be erased.
    async fn find_purged_owners(
        &self,
        purges: &[&PendingPurge],
        id: SharedObjectId,
        object: &ObjectInfo,
        failures: &Mutex<Failures>,
    ) -> Result<(SharedObjectId, BTreeSet<FileOwner>)> {
        let purges = Vec::from_iter(purges.iter().filter(|it| it.may_own_files(id)));
        let owners = match self.leader.context.store.list_file_owners(object).await {
            Err(error) if error.kind == ErrorKind::Unsupported => {
                for purge in purges.iter().filter(|it| it.may_own_unmarked_files(id)) {
                    let error = error!(
                        Unsupported,
                        "an earlier release wrote {:?}, which may hold rows of the table and does not say where. Repeat the purge once cleanup has deleted it, after the retention of the tables that it holds",
                        object.key
                    );
                    failures.lock().insert(purge.info.id, error);
                }
                BTreeSet::new()
            }
            owners => owners?,
        };
        let purged_owners = purges.iter().map(|it| FileOwner::from_location(&it.info.location));
        Ok((id, purged_owners.filter(|owner| owners.contains(owner)).collect()))
    }

    /// The node that drove the purge has merged these files, and the upload floor keeps them out of later
    /// versions. This confirms it as cleanup does before a deletion.
    async fn check_unreferenced(
        &self,
        purge: &PendingPurge,
        rewrites: &[(SharedObjectId, BTreeSet<FileOwner>)],
    ) -> Result<()> {
        let owner = FileOwner::from_location(&purge.info.location);
        let ids = rewrites.iter().filter(|(_, owners)| owners.contains(&owner)).map(|it| it.0);
        let candidates = Mutex::new(Candidates::new(ids.map(StoredObject::Shared)));
        let object_count = candidates.lock().remaining.len();
        if object_count > 0 {
            let state = self.leader.context.replica.clone_state();
            let table = state.get_table(purge.info.id)?;
            self.keep_reachable_objects(&candidates, &state, table, None).await?;
        }
        match candidates.into_inner().remaining.len() == object_count {
            true => Ok(()),
            false => Err(error!(
                Internal,
                "a retained version of table {} has a purged file", purge.info.name
            )),
        }
    }
}
