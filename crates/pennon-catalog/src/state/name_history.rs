//! Which tables have a name that has meant another table.
//!
//! Versions and row ids start again in each table, so a write that gives them with only a name may
//! have read another table. Clients keep row ids for any length of time, so no entry expires. Where
//! the history is incomplete, a name counts as reused. See `journal/table-identity.md`.

use imbl::OrdMap;
use pennon_core::{
    TableId, TableInfo, TableName, TransactionId, VERSION_STEP, Version,
    stored_format::FormatVersion,
};
use pennon_proto::catalog::{MetadataChange, Registration};
use serde::{Deserialize, Serialize};

use super::{
    CatalogState, RestoreStatus,
    former_heads::{FormerHeads, UNKNOWN_VERSION},
};

pub(super) const MAX_NAME_COUNT: usize = 100_000;

/// The names that a table with a version has left.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct NameHistory {
    /// By the hash of the name: the table that had it, or `None` if several did.
    former_tables: OrdMap<u64, Option<TableId>>,
    has_overflowed: bool,
    former_heads: FormerHeads,
    /// The metadata version that precedes the last change of `former_heads`.
    heads_changed_after_version: u64,
    /// The new id of each table of the running restore, by its old one.
    pub imported_table_ids: OrdMap<TableId, TableId>,
}

impl NameHistory {
    fn record_former_name(&mut self, name: &TableName, table_id: TableId) {
        if self.has_overflowed {
            return;
        }
        let former_table = self.former_tables.entry(hash_name(name)).or_insert(Some(table_id));
        former_table.take_if(|former_id| *former_id != table_id);
        if self.former_tables.len() > MAX_NAME_COUNT {
            self.mark_incomplete();
        }
    }

    pub(super) fn record_registration(&mut self, table_id: TableId, registration: &Registration) {
        let name_hash = hash_name(&registration.name);
        self.former_heads.record_registration(name_hash, table_id, registration);
    }

    pub(super) fn mark_incomplete(&mut self) {
        (self.former_tables, self.has_overflowed) = (OrdMap::new(), true);
    }

    fn is_name_reused(&self, name: &TableName, table_id: TableId) -> bool {
        self.has_overflowed
            || self.former_tables.get(&hash_name(name)).is_some_and(|id| *id != Some(table_id))
    }
}

/// The hash is stored, so it must not change between releases.
pub(super) fn hash_name(name: &TableName) -> u64 {
    xxhash_rust::xxh3::xxh3_64(name.to_string().as_bytes())
}

impl CatalogState {
    /// Precedes each change of a table's info to `new_info`.
    pub(super) fn track_table_name(&mut self, table_id: TableId, new_info: Option<&TableInfo>) {
        let old_info = self.metadata.tables.get(&table_id);
        let new_name = new_info.map(|info| &info.name);
        if old_info.map(|info| &info.name) == new_name {
            return;
        }
        self.name_history.heads_changed_after_version = self.metadata_version;
        if let Some(info) = old_info.filter(|info| info.is_created && !info.name.is_staged()) {
            self.name_history.record_former_name(&info.name, table_id);
            let removed_table = self.removed_tables.get(&table_id).map(|removed| &removed.table);
            let table = self.tables.get(&table_id).or(removed_table);
            if let Some(table) = table.filter(|_| !self.is_replaying_version_3()) {
                let (name_hash, head) = (hash_name(&info.name), table.history.get_head());
                self.name_history.former_heads.record_head(name_hash, &info.location, head);
            }
        }
        self.update_former_head(table_id, new_name);
        self.update_name_reuse(table_id, new_name);
    }

    fn update_former_head(&mut self, table_id: TableId, name: Option<&TableName>) {
        let former_heads = &self.name_history.former_heads;
        let version =
            name.and_then(|name| match former_heads.is_complete || self.is_replaying_version_5() {
                true => former_heads.find_head(hash_name(name), table_id),
                false => Some(UNKNOWN_VERSION),
            });
        if version != self.metadata.former_head_versions.get(&table_id).copied() {
            self.change_metadata(MetadataChange::FormerHead(table_id, version));
        }
    }

    fn update_all_former_heads(&mut self) {
        for (name, table_id) in &self.metadata.table_ids.clone() {
            self.update_former_head(*table_id, Some(name));
        }
    }

    /// The former heads for the next archive object, unless a restore finds them in an earlier one.
    pub fn find_unarchived_former_heads(&self, has_directory: bool) -> Option<FormerHeads> {
        let history = &self.name_history;
        let is_changed = history.heads_changed_after_version >= self.archive.metadata_version;
        (has_directory || is_changed).then(|| history.former_heads.clone())
    }

    /// Precedes the first table of a restore.
    pub(super) fn import_former_heads(&mut self, former_heads: FormerHeads) {
        self.name_history.former_heads = former_heads;
        self.name_history.heads_changed_after_version = self.metadata_version;
    }

    /// For a forced admission that may have lost every table, and so imports none.
    pub(super) fn record_lost_heads(&mut self) {
        let mut former_heads = self.name_history.former_heads.clone();
        let step_count = self.recovery.incarnation.max(1);
        former_heads.record_lost_head(Version(step_count * VERSION_STEP));
        self.import_former_heads(former_heads);
    }

    /// Follows the last table of a restore, which is the same table under its new id.
    pub(super) fn finish_name_import(&mut self) {
        let history = &mut self.name_history;
        history.former_heads.replace_table_ids(&std::mem::take(&mut history.imported_table_ids));
        self.update_all_former_heads();
    }

    /// The upgrade to format 6. A catalog that began before format 5, or was restored from one that
    /// may have, can lack any trace of a reuse.
    pub(super) fn distrust_earlier_names(&mut self) {
        // Only the upgrade to format 5 has forgotten the ids from time 0 on.
        let is_complete = !self.expired_ids.may_contain(TransactionId::new(0, 0))
            && matches!(self.restore_status, RestoreStatus::NotStarted);
        let mut former_heads = FormerHeads::default();
        if is_complete {
            former_heads = self.name_history.former_heads.clone();
            former_heads.is_complete = true;
        } else {
            self.name_history.mark_incomplete();
        }
        self.import_former_heads(former_heads);
        self.update_all_former_heads();
        self.update_all_name_reuse();
    }

    /// Format 3 recorded which tables left a name. The head of one that is still held bounds the
    /// versions that it had then.
    pub(super) fn migrate_former_heads(&mut self) {
        let mut former_heads = FormerHeads::default();
        let dropped_infos = self.iter_dropped_tables().map(|(dropped, _)| &dropped.info);
        let dropped_names = dropped_infos.map(|info| (hash_name(&info.name), Some(info.id)));
        for (name_hash, table_id) in dropped_names.chain(self.name_history.former_tables.clone()) {
            let table = table_id.and_then(|id| match self.removed_tables.get(&id) {
                Some(removed) => Some((&removed.location, &removed.table)),
                None => Some((&self.metadata.tables.get(&id)?.location, self.tables.get(&id)?)),
            });
            match table {
                Some((location, table)) => {
                    former_heads.record_head(name_hash, location, table.history.get_head())
                }
                None => former_heads.record_unknown_head(name_hash),
            }
        }
        self.name_history.imported_table_ids.clear();
        self.import_former_heads(former_heads);
        self.update_all_former_heads();
    }

    /// Of their former names, earlier format versions kept only those of the dropped tables.
    pub(super) fn migrate_name_history(&mut self) {
        let dropped_infos: Vec<_> =
            self.iter_dropped_tables().map(|(dropped, _)| dropped.info.clone()).collect();
        for info in dropped_infos {
            self.name_history.record_former_name(&info.name, info.id);
        }
        self.update_all_name_reuse();
    }

    /// Formats 1 and 2 recorded no renames, so any name may have been used under them.
    /// `previous_version` is the format of the log before version 4.
    pub(super) fn distrust_unrecorded_names(&mut self, previous_version: FormatVersion) {
        let has_version_1_table = self.tables.values().any(|it| it.max_shared_lag_ms.is_none());
        if has_version_1_table || previous_version < FormatVersion::V3 && self.has_claimed_bucket()
        {
            self.name_history.mark_incomplete();
            self.update_all_name_reuse();
        }
    }

    /// As [`Self::distrust_unrecorded_names`], for the pinned reads of the names that are taken later.
    /// Format 3 also lost its former names in a restore, and at their limit.
    pub(super) fn distrust_unrecorded_heads(&mut self) {
        let is_restored = !matches!(self.restore_status, RestoreStatus::NotStarted);
        if !is_restored && !self.name_history.has_overflowed {
            return;
        }
        let mut former_heads = self.name_history.former_heads.clone();
        let dropped_infos = self.iter_dropped_tables().map(|(dropped, _)| &dropped.info);
        former_heads
            .mark_incomplete(self.metadata.tables.values().chain(dropped_infos).map(AsRef::as_ref));
        self.import_former_heads(former_heads);
    }

    fn update_all_name_reuse(&mut self) {
        for (name, table_id) in &self.metadata.table_ids.clone() {
            self.update_name_reuse(*table_id, Some(name));
        }
    }

    fn update_name_reuse(&mut self, table_id: TableId, name: Option<&TableName>) {
        // The archive lacks the last tables, versions and row ids of the earlier cluster.
        let is_restored = !matches!(self.restore_status, RestoreStatus::NotStarted);
        let is_reused = name
            .is_some_and(|name| is_restored || self.name_history.is_name_reused(name, table_id));
        if is_reused != self.metadata.tables_with_reused_name.contains(&table_id) {
            self.change_metadata(MetadataChange::NameReuse { table_id, is_reused });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use pennon_core::{TableHistory, TableState};

    use super::*;

    fn parse_name(identifier: &str) -> TableName {
        TableName::parse_identifier(identifier, TableName::DELIMITER)
    }

    fn create_table(state: &mut CatalogState, identifier: &str) -> Arc<TableInfo> {
        let info = state.declare_table(&parse_name(identifier), 60, &[].into()).unwrap();
        state.update_table_info(info.id, |info| info.is_created = true);
        info
    }

    fn is_unambiguous(state: &CatalogState, info: &TableInfo) -> bool {
        state.metadata.is_name_unambiguous(&info.name, info.id)
    }

    #[test]
    fn every_new_name_counts_as_reused_after_an_overflow() {
        let mut state = CatalogState::default();
        state.start_entry(FormatVersion::V3);
        for index in 0..MAX_NAME_COUNT {
            state
                .name_history
                .record_former_name(&parse_name(&index.to_string()), TableId::default());
        }
        let (kept, dropped) =
            (create_table(&mut state, "kept"), create_table(&mut state, "dropped"));

        state.remove_table(dropped.id, true).unwrap();

        assert!(state.name_history.former_tables.is_empty());
        assert!(is_unambiguous(&state, &kept));
        for identifier in ["0", "dropped", "new"] {
            let info = create_table(&mut state, identifier);
            assert!(!is_unambiguous(&state, &info));
            state.remove_table(info.id, true).unwrap();
        }
        assert!(state.name_history.former_tables.is_empty());
        assert!(state.metadata.tables_with_reused_name.is_empty());
    }

    #[test]
    fn name_counts_as_reused_if_its_history_precedes_format_version_3() {
        for (version, expected) in [(FormatVersion::V2, false), (FormatVersion::V3, true)] {
            let mut state = CatalogState::default();
            state.start_entry(version);
            state.next_table_id = state.get_first_table_id();
            let info = create_table(&mut state, "t");

            state.start_entry(FormatVersion::V4);

            assert_eq!(is_unambiguous(&state, &info), expected);
        }
    }

    fn get_former_head(state: &CatalogState, info: &TableInfo) -> Option<u64> {
        state.metadata.former_head_versions.get(&info.id).map(|version| version.0)
    }

    #[test]
    fn upgrade_bounds_the_versions_of_each_name_that_format_version_3_shows_as_reused() {
        let mut state = CatalogState::default();
        state.start_entry(FormatVersion::V3);
        state.next_table_id = state.get_first_table_id();
        for identifier in ["dropped", "deleted", "dropped_twice", "dropped_twice"] {
            let table_id = create_table(&mut state, identifier).id;
            let head = TableState { version: Version(7), ..TableState::new_uncommitted(table_id) };
            state.get_table_mut(table_id).unwrap().history = TableHistory::new(head);
            state.remove_table(table_id, true).unwrap();
            if identifier == "deleted" {
                state.removed_tables.remove(&table_id);
            }
        }
        let infos =
            ["new", "dropped", "deleted", "dropped_twice"].map(|it| create_table(&mut state, it));

        state.start_entry(FormatVersion::V4);

        let expected = [None, Some(7), Some(u64::MAX), Some(u64::MAX)];
        assert_eq!(infos.map(|info| get_former_head(&state, &info)), expected);
    }

    #[test]
    fn name_that_is_taken_after_format_version_2_has_no_bound() {
        for (version, bound) in [(FormatVersion::V2, Some(u64::MAX)), (FormatVersion::V3, None)] {
            let mut state = CatalogState::default();
            state.start_entry(version);
            state.next_table_id = state.get_first_table_id();
            let [kept, renamed] = ["kept", "renamed"].map(|it| create_table(&mut state, it));

            state.start_entry(FormatVersion::V5);
            let new = create_table(&mut state, "new");
            for (info, name) in [(&renamed, "other"), (&kept, "temporary"), (&kept, "kept")] {
                state.update_table_info(info.id, |info| info.name = parse_name(name));
            }

            let bounds = [kept, renamed, new].map(|info| get_former_head(&state, &info));
            assert_eq!(bounds, [None, bound, bound]);
        }
    }

    #[test]
    fn upgrade_trusts_names_only_if_the_catalog_began_in_format_version_5() {
        for (version, is_trusted) in [(FormatVersion::V3, false), (FormatVersion::V5, true)] {
            let mut state = CatalogState::default();
            state.start_entry(version);
            state.floors.transaction_ms = 1000;
            let old = create_table(&mut state, "old");
            state.start_entry(FormatVersion::V5);

            state.start_entry(FormatVersion::V6);

            for info in [old, create_table(&mut state, "new")] {
                assert_eq!(is_unambiguous(&state, &info), is_trusted);
                assert_eq!(get_former_head(&state, &info), (!is_trusted).then_some(u64::MAX));
            }
        }
    }

    #[test]
    fn evicted_name_keeps_a_bound() {
        let mut former_heads = FormerHeads::default();
        let head = TableState { version: Version(7), ..TableState::new_uncommitted(TableId(1)) };
        let mut name_hashes = 0..=MAX_NAME_COUNT as u64;
        name_hashes.clone().for_each(|hash| former_heads.record_head(hash, "", &head));

        assert!(
            name_hashes.all(|hash| former_heads.find_head(hash, TableId(2)) == Some(head.version))
        );
    }

    #[test]
    fn migration_takes_the_names_of_dropped_tables() {
        let mut state = CatalogState::default();
        state.start_entry(FormatVersion::V2);
        for identifier in ["recreated", "free"] {
            let table_id = create_table(&mut state, identifier).id;
            state.remove_table(table_id, true).unwrap();
        }
        let (recreated, other) =
            (create_table(&mut state, "recreated"), create_table(&mut state, "other"));
        // A voter whose snapshot is from here must reach the same state.
        assert!(state.name_history.former_tables.is_empty());

        state.start_entry(FormatVersion::V3);

        let free = create_table(&mut state, "free");
        let results = [recreated, free, other].map(|info| is_unambiguous(&state, &info));
        assert_eq!(results, [false, false, true]);
    }
}
