//! Zeroing a table's files in the shared objects from before its purge: those that it has committed,
//! their second copies, those of rejected writes, and those of the deleted tables that had its name.

use std::{collections::BTreeSet, ops::Range};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use pennon_core::{ErrorKind, Result, SharedObjectId, error, layout};
use pennon_store::{FileOwner, ObjectInfo};

use super::{EPOCH_MARGIN_MS, Failures, PendingPurge, iter_table_locations, list_next_page};
use crate::{
    cleanup::{Cleaner, reachability::Candidates},
    state::{CatalogState, StoredObject},
};

const REQUEST_CONCURRENCY: usize = 256;
/// Of the objects that are being rewritten. Each is in memory twice.
const MAX_REWRITE_BYTES: u64 = 128 << 20;

/// The owners whose files in an object are to be erased.
struct Rewrite {
    id: SharedObjectId,
    size_bytes: u64,
    owners: BTreeSet<FileOwner>,
}

/// Tells the files of the tables that the catalog has forgotten from all others.
#[derive(Default)]
struct KnownOwners {
    owners: BTreeSet<FileOwner>,
    /// The objects of this cluster to which no commit can add a reference. A table that is not among
    /// `owners` thus never needs their files.
    settled_times_ms: Range<u64>,
}

impl KnownOwners {
    fn from_state(state: &CatalogState) -> Self {
        let locations =
            iter_table_locations(state).map(|(_, location)| FileOwner::from_location(location));
        let start_ms = state.get_ownership_start_ms().unwrap_or(u64::MAX);
        Self {
            owners: locations.chain([FileOwner::default()]).collect(),
            settled_times_ms: start_ms..state.floors.shared_upload_ms,
        }
    }

    fn is_forgotten(&self, id: SharedObjectId, owner: &FileOwner) -> bool {
        self.settled_times_ms.contains(&id.get_timestamp_ms()) && !self.owners.contains(owner)
    }
}

impl PendingPurge {
    fn may_own_files(&self, id: SharedObjectId) -> bool {
        (self.get_scan_start_ms()..self.state.upload_floor_ms).contains(&id.get_timestamp_ms())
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
        let mut known_owners = KnownOwners::default();
        if purges.iter().any(|it| it.may_reuse_name) {
            let state = self.clone_complete_state(purges)?;
            known_owners = context.run_blocking(move || KnownOwners::from_state(&state)).await?;
        }
        let permits = &tokio::sync::Semaphore::new(MAX_REWRITE_BYTES as usize);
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
            let reads = Vec::from_iter(objects.into_iter().map(|(id, object)| {
                self.plan_rewrite(purges, &known_owners, id, object, &failures)
            }));
            let mut rewrites: Vec<_> =
                stream::iter(reads).buffer_unordered(REQUEST_CONCURRENCY).try_collect().await?;
            rewrites.retain(|it: &Rewrite| !it.owners.is_empty());
            for purge in purges {
                self.check_unreferenced(purge, &rewrites).await?;
            }
            let rewrites = Vec::from_iter(rewrites.into_iter().map(
                |Rewrite { id, size_bytes, owners }| async move {
                    let _permit =
                        permits.acquire_many(size_bytes.min(MAX_REWRITE_BYTES) as u32).await;
                    context
                        .store
                        .erase_shared_files(&layout::get_shared_object_key(id), &owners)
                        .await
                },
            ));
            stream::iter(rewrites)
                .buffer_unordered(REQUEST_CONCURRENCY)
                .try_collect::<()>()
                .await?;
            if is_last_page {
                return Ok(failures.into_inner());
            }
        }
    }

    async fn plan_rewrite(
        &self,
        purges: &[&PendingPurge],
        known_owners: &KnownOwners,
        id: SharedObjectId,
        object: &ObjectInfo,
        failures: &Mutex<Failures>,
    ) -> Result<Rewrite> {
        let purges = Vec::from_iter(purges.iter().filter(|it| it.may_own_files(id)));
        let mut owners = match self.leader.context.store.list_file_owners(object).await {
            Err(error) if error.kind == ErrorKind::Unsupported => {
                for purge in &purges {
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
        let purged_owners = BTreeSet::from_iter(
            purges.iter().map(|it| FileOwner::from_location(&it.info.location)),
        );
        let erases_forgotten = purges.iter().any(|it| it.may_reuse_name);
        owners.retain(|it| {
            purged_owners.contains(it) || erases_forgotten && known_owners.is_forgotten(id, it)
        });
        Ok(Rewrite { id, size_bytes: object.size_bytes, owners })
    }

    /// The node that drove the purge has merged these files, and the upload floor keeps them out of later
    /// versions. This confirms it as cleanup does before a deletion.
    async fn check_unreferenced(&self, purge: &PendingPurge, rewrites: &[Rewrite]) -> Result<()> {
        let owner = FileOwner::from_location(&purge.info.location);
        let ids = rewrites.iter().filter(|it| it.owners.contains(&owner)).map(|it| it.id);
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
