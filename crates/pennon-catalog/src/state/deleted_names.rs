//! The names of clients' files that cleanup has deleted. No commit may reuse a recorded one.
//!
//! Every cache identifies a client's file by its table, its name and a [`NameEpoch`], and no deletion
//! invalidates them. The gateway overwrites no object, so only cleanup can make a name available
//! again. A name stays recorded in the epoch of its deletion and the next, so the file of a later
//! commit shares no cache key with the deleted one. A Lance session caches by the path alone, so a
//! fingerprint of the name is kept for much longer.

use std::{cell::LazyCell, collections::BTreeSet, sync::Arc};

use imbl::OrdSet;
use pennon_core::{
    Change, Delta, FileLocation, FragmentState, NameEpoch, Operation, Result, TableId, TableState,
    ensure, layout::get_file_name_epoch, stored_format::FormatVersion,
};
use pennon_proto::catalog::MetadataChange;
use prost::Message;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    CatalogState, StoredObject, list_objects, name_fingerprints::NameFingerprints,
    stored_object::iter_added_objects,
};

/// For each table. From this count on, a new name must contain a UUID.
const MAX_NAME_COUNT: usize = 65_536;
/// The names in Lance's random form that a table remembers at least, and half of the most. Every
/// commit of a Lance client adds one, so they cannot all be kept.
const RANDOM_NAME_COUNT: usize = 16_384;

/// The hashes of the paths. A collision only refuses an unused name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DeletedNames {
    chosen_names: OrdSet<u64>,
    /// The current and the previous generation. They also take chosen names with a UUID that do not fit.
    random_names: [OrdSet<u64>; 2],
    epoch: Option<NameEpoch>,
    /// The generations before `random_names`.
    #[serde(default)]
    earlier_names: NameFingerprints,
}

impl DeletedNames {
    /// `version` is the format of the log entry. An earlier format recorded fewer names, and its log
    /// may hold a commit that reuses one of the others.
    pub(super) fn record_deletion(
        &mut self,
        table_id: TableId,
        object: &StoredObject,
        version: FormatVersion,
    ) {
        let Some((path, is_chosen)) = classify_path(object) else { return };
        let hash = xxh3_64(path.as_bytes());
        if is_chosen && !self.is_full() {
            if version >= FormatVersion::V3 {
                self.chosen_names.insert(hash);
            }
        } else if !is_chosen && version >= FormatVersion::V4
            || version >= FormatVersion::V5 && contains_uuid(path)
        {
            if self.random_names[0].len() == RANDOM_NAME_COUNT {
                self.random_names.swap(0, 1);
                let hashes = std::mem::take(&mut self.random_names[0]);
                if version >= FormatVersion::V6 {
                    self.earlier_names.push_generation(hashes);
                }
                if version >= FormatVersion::V5 {
                    self.advance_epoch(table_id);
                }
            }
            self.random_names[0].insert(hash);
        }
    }

    fn advance_epoch(&mut self, table_id: TableId) {
        let number =
            NameEpoch::compute_next_number(table_id, self.epoch.unwrap_or_default().number);
        self.epoch = Some(NameEpoch { number, applies_to_indexes: self.is_full() });
    }

    pub(super) fn check_added_names(&self, head: &TableState, change: &Change) -> Result<()> {
        let head_objects = LazyCell::new(|| list_objects(head).collect::<BTreeSet<_>>());
        for object in iter_added_objects(change) {
            let Some((path, is_chosen)) = classify_path(&object) else { continue };
            let hash = xxh3_64(path.as_bytes());
            let mut recent_names = self.random_names.iter().chain([&self.chosen_names]);
            ensure!(
                !recent_names.any(|names| names.contains(&hash))
                    // A false match must not block every change of a fragment in the table.
                    && (!self.earlier_names.contains_hash(hash) || head_objects.contains(&object)),
                Expired,
                "cleanup has deleted {path}, and a table cannot reuse a file name; write the file under a new name"
            );
            ensure!(
                !is_chosen
                    || !self.is_full()
                    || contains_uuid(path)
                    || head_objects.contains(&object),
                LimitExceeded,
                "cannot verify that the name {path} is unused: cleanup has deleted {MAX_NAME_COUNT} client-named files of the table; let Lance name the file, or include a random UUID in the name"
            );
        }
        Ok(())
    }

    /// A node gives a new data file the epoch that it knows at the translation of the commit. Two epochs
    /// later, a deleted file of that name and epoch may be forgotten, and would have the same id.
    pub(super) fn check_added_epochs(&self, head: &TableState, delta: &Delta) -> Result<()> {
        let Some(NameEpoch { number, .. }) = self.epoch else { return Ok(()) };
        let is_first_epoch = number == NameEpoch::compute_next_number(head.table_id, 0);
        let valid_numbers = [number, if is_first_epoch { 0 } else { number - 1 }];
        let has_stale_file = |FragmentState { fragment, .. }: &FragmentState| {
            let head_files = head.fragments.get(&fragment.id).map(|it| &it.fragment.files[..]);
            fragment.files.iter().any(|file| {
                matches!(file.location, FileLocation::External { .. })
                    && !valid_numbers.contains(&get_file_name_epoch(file))
                    && head_files.unwrap_or_default().iter().all(|it| it.id != file.id)
            })
        };
        ensure!(
            !delta.change.added_fragments.iter().any(has_stale_file)
                || adds_committed_files(&delta.operation),
            Expired,
            "cleanup has deleted over {RANDOM_NAME_COUNT} files of the table during the commit, so its file names cannot be verified as unused; repeat the commit"
        );
        Ok(())
    }

    fn is_full(&self) -> bool {
        self.chosen_names.len() >= MAX_NAME_COUNT
    }
}

impl CatalogState {
    /// Copies the epoch of a table to the metadata, or removes it there if the table is not live.
    pub(super) fn publish_name_epoch(&mut self, table_id: TableId) {
        let epoch = self.tables.get(&table_id).and_then(|table| table.garbage.deleted_names.epoch);
        if epoch.as_ref() != self.metadata.name_epochs.get(&table_id) {
            self.change_metadata(MetadataChange::NameEpoch(table_id, epoch));
        }
    }

    /// Format version 4 forgot names without an epoch.
    pub(super) fn migrate_name_epochs(&mut self) {
        let removed_ids = self.removed_tables.keys();
        for table_id in self.tables.keys().chain(removed_ids).copied().collect::<Vec<_>>() {
            let table = match self.tables.get_mut(&table_id) {
                Some(table) => table,
                None => &mut self.removed_tables[&table_id].table,
            };
            let names = &table.garbage.deleted_names;
            if names.is_full() || !names.random_names[1].is_empty() {
                Arc::make_mut(table).garbage.deleted_names.advance_epoch(table_id);
                self.publish_name_epoch(table_id);
            }
        }
    }
}

/// The field of Lance's `Transaction` message that marks a restore.
#[derive(Message)]
struct LanceTransaction {
    #[prost(message, optional, tag = "106")]
    restore: Option<()>,
}

/// Whether the added files are those of an earlier version, and keep their ids.
fn adds_committed_files(operation: &Operation) -> bool {
    match operation {
        Operation::Lance { transaction, .. } => {
            LanceTransaction::decode(&transaction[..]).is_ok_and(|it| it.restore.is_some())
        }
        operation => matches!(operation, Operation::Renumbering(_)),
    }
}

/// The path of a data file, deletion file or index, and whether it differs from the form of Lance's
/// random names. Lance lets its caller choose the UUID of an index.
fn classify_path(object: &StoredObject) -> Option<(&str, bool)> {
    let StoredObject::Path(path) = object else { return None };
    let (directory, name) = path.split_once('/')?;
    let stem = name.rsplit_once('.').map_or(name, |(stem, _)| stem);
    let is_chosen = match directory {
        // Lance writes 24 binary and 26 hexadecimal digits.
        "data" => {
            let is_digit =
                |(index, digit): (usize, char)| digit.is_digit(if index < 24 { 2 } else { 16 });
            stem.len() != 50 || !stem.char_indices().all(is_digit)
        }
        // Lance ends the name with a random `u64`.
        "_deletions" => stem.rsplit('-').next()?.parse::<u32>().is_ok(),
        "_indices" => true,
        _ => return None,
    };
    Some((path, is_chosen))
}

/// With or without hyphens.
fn contains_uuid(path: &str) -> bool {
    let digits = path.replace('-', "");
    digits.split(|character: char| !character.is_ascii_hexdigit()).any(|run| run.len() >= 32)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_with_a_new_id_repeats_no_epoch() {
        let mut numbers = BTreeSet::from([0]);
        for table_id in [1, 2].map(TableId) {
            let mut names = DeletedNames::default();
            for _ in 0..3 {
                names.advance_epoch(table_id);
                assert!(numbers.insert(names.epoch.unwrap().number));
            }
        }
    }

    #[test]
    fn only_names_that_a_client_can_choose_are_recorded() {
        for (path, expected_count) in [
            ("data/part-0.lance", 1),
            ("data/day=1/part-0.lance", 1),
            ("_deletions/3-7-1.arrow", 1),
            ("_indices/0e1c5a52-6a51-4c0b-9d6e-1f6f4f1b2a3c/index.idx", 1),
            ("data/0110100101101001011010019f3c4b7a8d2e4f60a1b2c3d4e5.lance", 0),
            ("_deletions/3-7-9182736455463728190.bin", 0),
            ("_versions/7.manifest", 0),
        ] {
            let mut names = DeletedNames::default();
            names.record_deletion(
                TableId(1),
                &StoredObject::from_relative_key(path),
                FormatVersion::CURRENT,
            );
            assert_eq!(names.chosen_names.len(), expected_count, "{path}");
        }
    }
}
