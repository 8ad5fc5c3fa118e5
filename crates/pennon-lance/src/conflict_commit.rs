//! The edits of Lance 14 and older, which ignore an expired version after the one that they read,
//! and the conflict commit: an empty commit that makes Lance redo such an edit.

use bytes::Bytes;
use lance_table::format::pb::{
    self,
    transaction::{self, Operation},
};
use pennon_core::{
    FragmentId, Intent, Result, TableState, TransactionId, Version, layout::FileNamer,
};
use prost::Message;

use crate::{
    error::Context,
    fence::build_unchanged_version,
    manifest::build_state_message,
    translate::{ParsedManifest, find_message},
};

/// What a conflict commit conflicts with. The edit that it stops conflicts with the same transactions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConflictScope {
    /// Every update or delete of the fragment with this id.
    Fragment(u64),
    /// Every `merge_insert` on a primary key.
    InsertedKeys,
}

/// An Update or a Delete whose writer has not checked that it saw every version after the one that
/// it read. Lance overwrites the `read_version` of both.
pub struct UncheckedEdit {
    updated_fragments: Vec<pb::DataFragment>,
    removed_fragment_ids: Vec<u64>,
    pub conflict_scope: ConflictScope,
}

impl UncheckedEdit {
    /// Returns `None` for any other commit, and for an edit that depends on no fragment and no key.
    pub fn parse(manifest_file: &Bytes) -> Result<Option<Self>> {
        let manifest = ParsedManifest::parse(manifest_file)?;
        if manifest.is_writer_gap_aware() {
            return Ok(None);
        }
        let transaction = pb::Transaction::decode(manifest.transaction)
            .or_invalid("cannot decode the transaction")?;
        let (updated_fragments, removed_fragment_ids, has_keys) = match transaction.operation {
            Some(Operation::Delete(it)) => (it.updated_fragments, it.deleted_fragment_ids, false),
            Some(Operation::Update(it)) => {
                (it.updated_fragments, it.removed_fragment_ids, it.inserted_rows.is_some())
            }
            _ => return Ok(None),
        };
        let updated_ids = updated_fragments.iter().map(|fragment| fragment.id);
        let fragment_id = updated_ids.chain(removed_fragment_ids.iter().copied()).min();
        let scope = fragment_id
            .map(ConflictScope::Fragment)
            .or(has_keys.then_some(ConflictScope::InsertedKeys));
        Ok(scope.map(|conflict_scope| Self {
            updated_fragments,
            removed_fragment_ids,
            conflict_scope,
        }))
    }

    /// A version with which the edit is consistent, if its new deletion files show one.
    ///
    /// Such a file names the version that was read, unless Lance has merged it with a later one of its
    /// fragment. It then names the version of that merge, which compared the rows but not the columns.
    pub fn find_read_version(
        &self,
        parent: &TableState,
        namer: &FileNamer,
    ) -> Result<Option<Version>> {
        let parent = build_state_message(parent, namer)?;
        let mut read_version = parent.version;
        let mut has_unmerged_file = false;
        let mut only_deletes_rows = self.removed_fragment_ids.is_empty();
        for new in &self.updated_fragments {
            let Some(old) = find_message(&parent.fragments, new.id) else { return Ok(None) };
            let new_file = new.deletion_file.as_ref();
            let Some(file) = new_file.filter(|_| new.deletion_file != old.deletion_file) else {
                only_deletes_rows = false;
                continue;
            };
            read_version = read_version.min(file.read_version);
            has_unmerged_file |= old.deletion_file.is_none();
            only_deletes_rows &= iter_columns(old).eq(iter_columns(new));
        }
        let is_known =
            has_unmerged_file || (only_deletes_rows && !self.updated_fragments.is_empty());
        Ok(is_known.then_some(Version(read_version)))
    }
}

fn iter_columns(fragment: &pb::DataFragment) -> impl Iterator<Item = (&String, &Vec<i32>)> {
    fragment.files.iter().map(|file| (&file.path, &file.fields))
}

/// A commit on `parent` that changes nothing, and that Lance finds in conflict with `scope`.
pub fn build_conflict_commit(
    parent: &TableState,
    scope: ConflictScope,
    transaction_id: TransactionId,
) -> Intent {
    let operation = match scope {
        // Lance finds no conflict with a Delete of a fragment that is gone.
        ConflictScope::Fragment(id) if !parent.fragments.contains_key(&FragmentId(id as u32)) => {
            let old_fragments = vec![pb::DataFragment { id, ..Default::default() }];
            let group = transaction::rewrite::RewriteGroup { old_fragments, ..Default::default() };
            Operation::Rewrite(transaction::Rewrite { groups: vec![group], ..Default::default() })
        }
        ConflictScope::Fragment(id) => {
            // Lance rebases an edit over a Delete that leaves the files of the fragment as they were.
            let files = vec![pb::DataFile { path: "barrier".into(), ..Default::default() }];
            let updated_fragments = vec![pb::DataFragment { id, files, ..Default::default() }];
            Operation::Delete(transaction::Delete { updated_fragments, ..Default::default() })
        }
        ConflictScope::InsertedKeys => Operation::Append(Default::default()),
    };
    build_unchanged_version(parent, transaction_id, operation)
}
