//! Whether the commits that a recovery loses have given a name to a table.
//!
//! A reader may then hold a version number of a table that the recovered catalog does not know under
//! that name. A creation leaves its directory in the bucket. A rename, an undrop and a registration
//! leave nothing there, so the leader records the last of them before it answers.

use std::{collections::BTreeSet, time::Duration};

use pennon_core::{
    Result, TableId, VERSION_STEP, Version,
    layout::{TABLE_PREFIX, parse_default_table_id},
};
use pennon_store::{Priority, Store};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{
    archive::{ArchivedCatalog, decode_untagged_block, encode_untagged_block},
    leader_handle::LeaderHandle,
    state::FormerHeads,
};

const NAME_CHANGE_KEY: &str = "_pennon/last-name-change";
/// Below the request timeout of a cache node. The change has landed, and a store outage must not fail it.
const RECORD_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct NameChange {
    /// An archive object with this metadata version holds the change.
    metadata_version: u64,
    /// The highest head of a table at its change of name, over the changes that may not be archived.
    max_version: Version,
}

impl NameChange {
    /// Adds `earlier`, unless the archive at `archived_version` holds it.
    fn merge_earlier(self, earlier: Self, archived_version: u64) -> Self {
        if earlier.metadata_version <= archived_version {
            return self;
        }
        Self {
            metadata_version: self.metadata_version.max(earlier.metadata_version),
            max_version: self.max_version.max(earlier.max_version),
        }
    }
}

/// The changes of one leader. Concurrent ones share a write of the bucket.
#[derive(Default)]
pub(crate) struct NameChangeRecorder {
    /// The number of changes so far, and their summary.
    changes: parking_lot::Mutex<(u64, NameChange)>,
    stored_count: tokio::sync::Mutex<u64>,
}

impl NameChangeRecorder {
    /// Follows the log entry that has given `table_id` its name.
    pub async fn record_change(&self, leader: &LeaderHandle, table_id: TableId) {
        let context = &leader.context;
        let (change, archived_version) = {
            let state = context.replica.state.lock();
            let max_version = state.get_table(table_id).map(|table| table.get_version());
            let change = NameChange {
                metadata_version: state.metadata_version,
                max_version: max_version.unwrap_or_default(),
            };
            (change, state.archive.metadata_version)
        };
        let change_count = {
            let mut changes = self.changes.lock();
            *changes = (changes.0 + 1, change.merge_earlier(changes.1, archived_version));
            changes.0
        };
        let store_change = async {
            let mut stored_count = self.stored_count.lock().await;
            if *stored_count < change_count {
                let (last_count, change) = *self.changes.lock();
                let update = |file: Option<bytes::Bytes>| {
                    let earlier = file.and_then(|file| decode_untagged_block(&file).ok());
                    let change =
                        change.merge_earlier(earlier.unwrap_or_default(), archived_version);
                    Some(encode_untagged_block(&change))
                };
                context.bucket.wait_for_write_access().await?;
                context.store.update_object(NAME_CHANGE_KEY, Priority::Demand, update).await?;
                *stored_count = last_count;
            }
            Ok::<_, pennon_core::Error>(())
        };
        if !matches!(timeout(RECORD_TIMEOUT, store_change).await, Ok(Ok(()))) {
            tracing::warn!(%table_id, "cannot record a change of name in the bucket");
        }
    }
}

/// Bounds the versions that names may have had after `catalog` was archived, if it lacks a table or a
/// change of name. `step_count` is the number of recoveries since.
pub(super) async fn record_lost_names(
    store: &Store,
    catalog: &ArchivedCatalog,
    step_count: u64,
    former_heads: &mut FormerHeads,
) -> Result<()> {
    let lost_version_count = step_count.max(1) * VERSION_STEP;
    // A declared table has a directory with or without a lost version, and its name is known.
    let infos = catalog.metadata.tables.values();
    for info in infos.filter(|info| !info.is_created && !info.name.is_staged()) {
        former_heads.record_lost_name(&info.name, Version(lost_version_count));
    }
    let file = store.get_if_present(NAME_CHANGE_KEY, Priority::Demand).await?;
    let change = file.map(|file| decode_untagged_block::<NameChange>(&file)).transpose()?;
    let max_version = match change.filter(|it| it.metadata_version > catalog.metadata_version) {
        Some(change) => change.max_version,
        None if has_lost_creation(store, catalog).await? => Version(0),
        None => return Ok(()),
    };
    former_heads.record_lost_head(Version(max_version.0.saturating_add(lost_version_count)));
    Ok(())
}

/// Whether the bucket has the directory of a table that is newer than all of `catalog`, or that is
/// only staged there.
async fn has_lost_creation(store: &Store, catalog: &ArchivedCatalog) -> Result<bool> {
    let dropped_infos = catalog.dropped_tables.iter().map(|dropped| &dropped.info);
    let infos = Vec::from_iter(catalog.metadata.tables.values().chain(dropped_infos));
    let pending_infos = infos.iter().filter(|info| info.name.is_staged());
    let pending_ids =
        BTreeSet::from_iter(pending_infos.filter_map(|it| parse_default_table_id(&it.location)));
    let deregistered_ids = catalog.deregistered_tables.iter().map(|table| table.table_id);
    let max_id = infos.iter().map(|info| info.id).chain(deregistered_ids).max();
    let locations = store.list_directories(&format!("{TABLE_PREFIX}/"), Priority::Demand).await?;
    let mut ids = locations.iter().filter_map(|location| parse_default_table_id(location));
    Ok(ids.any(|id| Some(id) > max_id || pending_ids.contains(&id)))
}
