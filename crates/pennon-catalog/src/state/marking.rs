//! Applying the results of cleanup's checks, and refusing what names a marked object.

use std::{collections::BTreeSet, sync::Arc};

use pennon_core::{
    Delta, Operation, Result, TableHistory, TableId, Version, ensure, stored_format::FormatVersion,
};
use serde::{Deserialize, Serialize};

use super::{
    CatalogState, Deferral, StoredObject, TableRecord, Verdict, has_unknown_deletion_file,
    stored_object::iter_added_objects,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TableVerdicts {
    pub table_id: TableId,
    /// The head at the time of the check.
    pub checked_version: Version,
    pub verdicts: Vec<(StoredObject, Verdict)>,
    /// The garbage entries before this index have been checked.
    pub end_index: u64,
}

impl CatalogState {
    /// A tag or a lease since the check names a version that the check has covered, or a later one.
    pub(super) fn mark_objects(&mut self, record: &TableVerdicts) -> Result<()> {
        let retry = Verdict::Deferred(Deferral::Horizon(self.floors.clock_ms));
        let checks_unknown_files = self.log_format_version >= FormatVersion::V3;
        let table = self.get_table_mut(record.table_id)?;
        table.check_not_frozen()?;
        let keeps_deletion_files = checks_unknown_files
            && record.verdicts.iter().any(|(object, _)| object.is_deletion_file())
            && may_add_unknown_deletion_file(&table.history, record.checked_version);
        for (object, verdict) in &record.verdicts {
            let is_named_again = table.is_exported_object(object)
                || table.garbage.added_versions.get(object) > Some(&record.checked_version);
            let verdict = match *verdict {
                _ if is_named_again => Verdict::Referenced,
                Verdict::Unreachable if keeps_deletion_files && object.is_deletion_file() => retry,
                verdict => verdict,
            };
            table.garbage.apply_verdict(object, verdict);
        }
        table.garbage.remove_entries_before(record.end_index);
        Ok(())
    }

    /// Skips the objects that a Lance commit has added again, which it may have done since the check.
    pub(super) fn mark_shared_objects(&mut self, objects: &[StoredObject]) {
        let mut objects: BTreeSet<_> = objects.iter().collect();
        for table in self.iter_referencing_tables() {
            // Shared objects sort first.
            for object in table
                .garbage
                .added_versions
                .keys()
                .take_while(|object| object.get_shared_id().is_some())
            {
                objects.remove(object);
            }
        }
        self.shared_object_marks.pending.extend(objects.into_iter().cloned());
    }

    /// The objects of one table are consecutive. A shared object has no table.
    pub(super) fn confirm_deletions(&mut self, objects: &[(Option<TableId>, StoredObject)]) {
        let clock_ms = self.floors.clock_ms;
        let version = self.log_format_version;
        for group in objects.chunk_by(|left, right| left.0 == right.0) {
            let marks = match group[0].0 {
                None => &mut self.shared_object_marks,
                Some(table_id) => match self.get_table_mut(table_id) {
                    Ok(table) => {
                        for (_, object) in group {
                            table.garbage.deleted_names.record_deletion(table_id, object, version);
                        }
                        &mut table.garbage.marks
                    }
                    Err(_) => continue,
                },
            };
            marks.confirm_deletions(
                group.iter().map(|(_, object)| object.clone()).collect::<Arc<_>>(),
                clock_ms,
            );
            if let Some(table_id) = group[0].0 {
                self.publish_name_epoch(table_id);
            }
        }
    }

    /// Refuses a commit that names an object that cleanup has deleted or may delete.
    pub(super) fn check_deletion_marks(&self, table: &TableRecord, delta: &Delta) -> Result<()> {
        let change = &delta.change;
        table.garbage.deleted_names.check_added_names(table.history.get_head(), change)?;
        table.garbage.deleted_names.check_added_epochs(table.history.get_head(), delta)?;
        ensure!(
            !(change.added_fragments.iter().any(has_unknown_deletion_file)
                && table.garbage.marks.has_deletion_file()),
            Expired,
            "the name of a deletion file of the commit cannot be decoded, so it may be one that cleanup has deleted"
        );
        let is_lance_commit = matches!(delta.operation, Operation::Lance { .. });
        for object in iter_added_objects(change) {
            let is_marked = match object {
                // The upload floor refuses it in a native commit.
                StoredObject::Shared(_) => {
                    is_lance_commit && self.shared_object_marks.is_marked_since(&object, 0)
                }
                _ => table.garbage.marks.is_marked_since(&object, 0),
            };
            ensure!(
                !is_marked,
                Expired,
                "cleanup has deleted {}: it belongs to an expired version, or was not committed within orphan_age_s",
                object.get_key(".")
            );
        }
        Ok(())
    }
}

/// Whether a commit after `version` may have added a deletion file whose name cannot be decoded. It
/// can be any deletion file of the table.
fn may_add_unknown_deletion_file(history: &TableHistory, version: Version) -> bool {
    let adds_unknown_file =
        |delta: Arc<Delta>| delta.change.added_fragments.iter().any(has_unknown_deletion_file);
    version < history.get_oldest_version()
        || history.iter_deltas_after(version).any(adds_unknown_file)
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use pennon_core::{
        Change, DataFile, Deletions, ErrorKind, FileId, FileLocation, Fragment, FragmentId,
        FragmentState, SharedObjectId, TableName, TransactionId, layout::FileNamer,
    };

    use super::*;
    use crate::state::{Record, Retention, Tick};

    const DAY_MS: u64 = 24 * 3_600_000;

    fn set_clock(state: &mut CatalogState, now_ms: u64) {
        let tick =
            Tick { now_ms, transaction_lifetime_ms: 1000, orphan_age_ms: 1000, table_count: 1 };
        state.apply_record(&Record::Tick(tick)).unwrap();
    }

    fn create_state() -> (CatalogState, TableId) {
        let mut state = CatalogState::default();
        state.start_entry(FormatVersion::V2);
        set_clock(&mut state, DAY_MS);
        let name = TableName::parse_identifier("t", TableName::DELIMITER);
        let table_id = state.declare_table(&name, 0, &[].into()).unwrap().id;
        (state, table_id)
    }

    fn commit_file(
        state: &mut CatalogState,
        table_id: TableId,
        location: FileLocation,
    ) -> Result<()> {
        commit_fragment(state, table_id, (FileId::default(), location), None, &[])
    }

    fn commit_fragment(
        state: &mut CatalogState,
        table_id: TableId,
        (id, location): (FileId, FileLocation),
        deletions: Option<Arc<Deletions>>,
        transaction: &'static [u8],
    ) -> Result<()> {
        let head = state.tables[&table_id].history.get_head();
        let file = DataFile { id, location, size_bytes: 1, lance_metadata: Bytes::new() };
        let (row_ids, lineage, lance_metadata) = Default::default();
        let fragment = Fragment {
            id: FragmentId(0),
            physical_row_count: 2,
            files: vec![file],
            row_ids,
            lineage,
            lance_metadata,
        };
        let added_fragments = vec![FragmentState { fragment: fragment.into(), deletions }];
        let delta = Delta {
            table_id,
            version: head.version.get_next(),
            transaction_id: TransactionId::new(state.floors.clock_ms, rand::random()),
            parent_transaction_id: head.transaction_id,
            timestamp_ms: state.floors.clock_ms,
            operation: Operation::Lance { transaction: transaction.into(), is_row_level: false },
            change: Change { added_fragments, ..Change::default() },
        };
        state.apply_commit(&[delta.into()], Default::default()).map(drop)
    }

    fn list_files() -> [(FileLocation, StoredObject); 2] {
        let object_id = SharedObjectId::new(1, 1);
        [
            (
                FileLocation::External { path: "a.lance".into() },
                StoredObject::from_relative_key("data/a.lance"),
            ),
            (FileLocation::Shared { object_id, offset: 0 }, StoredObject::Shared(object_id)),
        ]
    }

    /// Applies the result of a check at version 0.
    fn mark_object(state: &mut CatalogState, table_id: TableId, object: &StoredObject) {
        let verdicts = vec![(object.clone(), Verdict::Unreachable)];
        let record = match object {
            StoredObject::Shared(_) => Record::MarkSharedObjects(vec![object.clone()]),
            _ => Record::MarkObjects(TableVerdicts {
                table_id,
                checked_version: Version(0),
                verdicts,
                end_index: 0,
            }),
        };
        state.apply_record(&record).unwrap();
    }

    #[test]
    fn unknown_deletion_file_of_a_commit_since_the_check_keeps_deletion_files() {
        for (message, is_marked) in [(&[][..], true), (&[0x0f], false)] {
            let (mut state, table_id) = create_state();
            state.start_entry(FormatVersion::V3);
            let lance_metadata = Bytes::copy_from_slice(message);
            let deletions = Deletions { offsets: [0].into(), version: Version(1), lance_metadata };
            let [(location, _), _] = list_files();
            let file = (FileId::default(), location);
            commit_fragment(&mut state, table_id, file, Some(deletions.into()), &[]).unwrap();
            let object = StoredObject::from_relative_key("_deletions/0-0-0.arrow");
            mark_object(&mut state, table_id, &object);
            assert_eq!(
                state.tables[&table_id].garbage.marks.is_marked_since(&object, 0),
                is_marked
            );
        }
    }

    #[test]
    fn object_that_a_commit_names_after_the_check_is_not_marked() {
        for (location, object) in list_files() {
            let (mut state, table_id) = create_state();
            commit_file(&mut state, table_id, location).unwrap();
            mark_object(&mut state, table_id, &object);
            assert!(state.tables[&table_id].garbage.marks.pending.is_empty());
            assert!(state.shared_object_marks.pending.is_empty());
        }
    }

    #[test]
    fn mark_refuses_commits_until_long_after_the_confirmed_deletion() {
        for (location, object) in list_files() {
            let (mut state, table_id) = create_state();
            mark_object(&mut state, table_id, &object);
            set_clock(&mut state, 9 * DAY_MS);
            let error = commit_file(&mut state, table_id, location.clone()).unwrap_err();
            assert_eq!(error.kind, ErrorKind::Expired);

            let owner_id = object.get_shared_id().is_none().then_some(table_id);
            state.confirm_deletions(&[(owner_id, object)]);
            set_clock(&mut state, 9 * DAY_MS + 15 * 60_000);
            assert!(commit_file(&mut state, table_id, location.clone()).is_err());
            set_clock(&mut state, 10 * DAY_MS);
            commit_file(&mut state, table_id, location).unwrap();
        }
    }

    fn delete_data_files(state: &mut CatalogState, table_id: TableId, names: &[String]) {
        let build_object = |name| StoredObject::from_relative_key(&format!("data/{name}"));
        let objects: Vec<_> =
            names.iter().map(|name| (Some(table_id), build_object(name))).collect();
        state.start_entry(FormatVersion::CURRENT);
        state.confirm_deletions(&objects);
        for _ in 0..8 {
            set_clock(state, state.floors.clock_ms + DAY_MS);
        }
        assert!(!state.tables[&table_id].garbage.marks.has_expired_marks(&state.floors));
    }

    /// As a node that knows the current epoch.
    fn translate_name(
        state: &CatalogState,
        table_id: TableId,
        name: &str,
    ) -> (FileId, FileLocation) {
        let epoch = state.metadata.name_epochs.get(&table_id).map_or(0, |epoch| epoch.number);
        let namer = FileNamer::new("", table_id).with_name_epoch(epoch);
        let (id, location, _) = namer.parse_file_name(name).unwrap();
        (id, location)
    }

    fn commit_name(state: &mut CatalogState, table_id: TableId, name: &str) -> Result<()> {
        commit_fragment(state, table_id, translate_name(state, table_id, name), None, &[])
    }

    #[test]
    fn new_file_is_refused_two_epochs_after_its_translation() {
        /// A Lance transaction that rolls back to version 1.
        const ROLLBACK: &[u8] = &[0xd2, 0x06, 0x02, 0x08, 0x01];
        let (mut state, table_id) = create_state();
        let files = ["a.lance", "b.lance"].map(|name| translate_name(&state, table_id, name));
        let commit = |state: &mut CatalogState, index: usize, transaction| {
            commit_fragment(state, table_id, files[index].clone(), None, transaction)
        };
        let names: Vec<_> = (0..32_769).map(|index| format!("{index:050x}.lance")).collect();
        delete_data_files(&mut state, table_id, &names[1..]);
        commit(&mut state, 0, &[]).expect("the epoch has advanced once");

        delete_data_files(&mut state, table_id, &names[..1]);

        commit(&mut state, 0, &[]).expect("the head has the file");
        assert_eq!(commit(&mut state, 1, &[]).unwrap_err().kind, ErrorKind::Expired);
        commit(&mut state, 1, ROLLBACK).expect("a rolled-back file keeps its id");
    }

    #[test]
    fn deleted_name_is_refused_after_its_mark_expires() {
        let (mut state, table_id) = create_state();
        delete_data_files(&mut state, table_id, &["part-0.lance".into()]);
        let error = commit_name(&mut state, table_id, "part-0.lance").unwrap_err();
        assert!(error.message.contains("cannot reuse a file name"), "{error}");
        commit_name(&mut state, table_id, "part-1.lance").unwrap();
    }

    #[test]
    fn names_in_the_form_of_lance_are_refused_and_limit_no_new_name() {
        let (mut state, table_id) = create_state();
        let names: Vec<_> = (0..70_001).map(|index| format!("{index:050x}.lance")).collect();
        delete_data_files(&mut state, table_id, &names[..70_000]);
        for name in [&names[0], &names[70_000 - 16_384], &names[69_999]] {
            let error = commit_name(&mut state, table_id, name).unwrap_err();
            assert!(error.message.contains("cannot reuse a file name"), "{error}");
        }
        commit_name(&mut state, table_id, &names[70_000]).unwrap();
    }

    #[test]
    fn each_generation_of_names_is_cached_under_another_epoch() {
        let (mut state, table_id) = create_state();
        let get_epochs = |state: &CatalogState| {
            let location = &state.metadata.tables[&table_id].location;
            ["data/a.lance", "_deletions/0-1-2.bin", "_indices/a/b", "data/pennon-a.lance"].map(
                |path| {
                    state.metadata.get_object_name_epoch(table_id, &format!("{location}/{path}"))
                },
            )
        };
        let names: Vec<_> = (0..32_769).map(|index| format!("{index:050x}.lance")).collect();
        delete_data_files(&mut state, table_id, &names[..16_384]);
        assert_eq!(get_epochs(&state), [0; 4]);
        delete_data_files(&mut state, table_id, &names[16_384..]);
        let number = state.metadata.name_epochs[&table_id].number;
        assert_ne!(number, 0);
        assert_eq!(get_epochs(&state), [number, number, 0, 0]);

        // The chosen names beyond their limit, which include those of indexes, are forgotten too.
        let names: Vec<_> = (0..82_000).map(|index| format!("{index:032x}.lance")).collect();
        delete_data_files(&mut state, table_id, &names);
        assert!(commit_name(&mut state, table_id, &names[81_999]).is_err());
        assert_eq!(get_epochs(&state), [number + 1, number + 1, number + 1, 0]);
    }

    #[test]
    fn new_name_needs_a_uuid_once_the_deleted_names_exceed_their_limit() {
        let (mut state, table_id) = create_state();
        let names: Vec<_> = (0..70_000).map(|index| format!("part-{index}.lance")).collect();
        delete_data_files(&mut state, table_id, &names);
        let error = commit_name(&mut state, table_id, "part-69999.lance").unwrap_err();
        assert_eq!(error.kind, ErrorKind::LimitExceeded);
        let name = "part-0-0e1c5a52-6a51-4c0b-9d6e-1f6f4f1b2a3c.lance";
        commit_name(&mut state, table_id, name).unwrap();
    }

    #[test]
    fn table_that_version_1_registered_keeps_its_earlier_files() {
        // A trailer with no tables and empty metadata, and one table's id and retention: the duration,
        // the least horizon, the time of the last change and of the registration.
        let bytes = [&[0; 7][..], &[1], &[0; 8], &[1, 7], &[9, 0, 0, 100]].concat();
        let trailer: crate::archive::Trailer =
            crate::stored_value::decode_stored_value(FormatVersion::V1, &bytes).unwrap();
        let mut retention: Retention = trailer.metadata.unwrap().1[&TableId(7)];
        assert!(retention.protects_registered_files());
        assert!(retention.precedes_registration(100) && !retention.precedes_registration(101));
        retention.set_duration(9, 200);
        assert!(!retention.protects_registered_files());
    }
}
