//! What a transaction allows its manifest to change.

use std::collections::HashSet;

use lance_table::{
    format::{
        pb::{self, transaction::Operation},
        pb_actions::action::Action,
    },
    system_index::{frag_reuse::FRAG_REUSE_INDEX_NAME, mem_wal::MEM_WAL_INDEX_NAME},
};
use pennon_core::{
    Error, ErrorKind, FragmentId, FragmentState, Index, Intent, REUSED_ROW_ID_END_KEY, Result,
    TableState, Version, ensure, error,
};
use prost::Message;

use super::unseen_segments::IndexChange;
use super::{
    TableSource, file_fields::collect_field_ids, fragments::find_message,
    rewritten_fragments::find_changed_fragment,
};
use crate::{
    definition::decode_definition, error::Context, fragment::build_deletion_message,
    index::decode_index_message,
};

/// A delta holds the whole transaction, because Lance compares it to recognize its own commit.
const MAX_TRANSACTION_BYTES: usize = 100 << 20;

/// The version that a manifest is compared with.
#[derive(Clone, Copy, Default)]
pub(super) enum Base {
    #[default]
    Parent,
    Empty,
    Rollback(Version),
}

#[derive(Default)]
pub(super) struct Permissions {
    pub base: Base,
    pub read_version: Version,
    pub index_change: IndexChange,
    operation_name: &'static str,
    data_file_paths: HashSet<String>,
    deletion_file_ids: HashSet<u64>,
    removed_fragment_ids: HashSet<u64>,
    /// The fragments whose rows a Delete or an Update has read, and deletes or changes.
    edited_fragment_ids: Vec<u64>,
    /// The fragments that lose rows, with the data files that the writer read.
    read_fragments: Vec<pb::DataFragment>,
    /// The fragments that a Rewrite replaces, as the writer read them.
    rewritten_fragments: Vec<pb::DataFragment>,
    /// The new data files that are declared to change no value.
    repacked_paths: HashSet<String>,
    index_uuids: HashSet<Vec<u8>>,
    can_add_fragments: bool,
    /// Compaction reserves the ids of its fragments in an earlier version.
    can_use_reserved_fragment_ids: bool,
    /// Whether an existing fragment may lose files or columns.
    can_replace_columns: bool,
    can_change_schema: bool,
    can_change_config: bool,
    /// Whether an UpdateConfig names [`REUSED_ROW_ID_END_KEY`].
    pub sets_reused_row_id_end: bool,
}

impl Permissions {
    pub fn from_transaction(transaction: &[u8]) -> Result<Self> {
        ensure!(
            !transaction.is_empty(),
            Unsupported,
            "the manifest holds no transaction: the Lance client is too old, or its transaction file is missing. A transaction of over 20 MiB needs Lance 15"
        );
        ensure!(
            transaction.len() <= MAX_TRANSACTION_BYTES,
            LimitExceeded,
            "the transaction has {} bytes, and the limit is {MAX_TRANSACTION_BYTES}",
            transaction.len()
        );
        let transaction =
            pb::Transaction::decode(transaction).or_invalid("cannot decode the transaction")?;
        let operation = transaction.operation.ok_or_else(|| {
            error!(Unsupported, "the transaction's operation is unknown to this version of Pennon")
        })?;
        let mut permissions =
            Self { read_version: Version(transaction.read_version), ..Self::default() };
        permissions.operation_name = permissions.allow_operation(operation)?;
        Ok(permissions)
    }

    /// Returns the operation's name.
    fn allow_operation(&mut self, operation: Operation) -> Result<&'static str> {
        let refuse = |name| Err(error!(Unsupported, "the Lance operation {name} is not supported"));
        Ok(match operation {
            Operation::Append(append) => {
                self.allow_new_fragments(append.fragments);
                "Append"
            }
            Operation::Delete(delete) => {
                delete.updated_fragments.iter().for_each(|fragment| self.allow_deletions(fragment));
                self.allow_edits(&delete.updated_fragments, &delete.deleted_fragment_ids);
                self.read_fragments = delete.updated_fragments;
                "Delete"
            }
            Operation::Update(update) => {
                self.allow_new_fragments(update.new_fragments);
                self.allow_edits(&update.updated_fragments, &update.removed_fragment_ids);
                // An update of columns may replace every file of a fragment.
                if update.fields_modified.is_empty() {
                    let fragments = update.updated_fragments.iter();
                    self.read_fragments
                        .extend(fragments.filter(|it| it.deletion_file.is_some()).cloned());
                }
                self.allow_new_fragments(update.updated_fragments);
                self.can_replace_columns = true;
                "Update"
            }
            Operation::Overwrite(overwrite) => {
                self.allow_new_fragments(overwrite.fragments);
                self.base = Base::Empty;
                // Older clients start the ids at 0 again.
                self.can_use_reserved_fragment_ids = true;
                (self.can_change_schema, self.can_change_config) = (true, true);
                "Overwrite"
            }
            Operation::Rewrite(rewrite) => {
                let groups = rewrite
                    .groups
                    .into_iter()
                    .map(|group| (group.old_fragments, group.new_fragments));
                for (old_fragments, new_fragments) in
                    groups.chain([(rewrite.old_fragments, rewrite.new_fragments)])
                {
                    self.removed_fragment_ids
                        .extend(old_fragments.iter().map(|fragment| fragment.id));
                    self.rewritten_fragments.extend(old_fragments);
                    self.allow_new_fragments(new_fragments);
                }
                self.allow_indices(rewrite.rewritten_indices.into_iter().map(|index| index.new_id));
                self.can_use_reserved_fragment_ids = true;
                "Rewrite"
            }
            Operation::CreateIndex(create) => {
                for index in create.new_indices.iter().chain(&create.removed_indices) {
                    self.index_change.record_segment(&index.name, &index.uuid);
                }
                self.index_change.is_alone = true;
                self.allow_indices(create.new_indices.into_iter().map(|index| index.uuid));
                "CreateIndex"
            }
            Operation::Merge(merge) => {
                self.allow_new_fragments(merge.fragments);
                (self.can_replace_columns, self.can_change_schema) = (true, true);
                "Merge"
            }
            Operation::Project(_) => {
                (self.can_replace_columns, self.can_change_schema) = (true, true);
                "Project"
            }
            Operation::DataReplacement(replacement) => {
                let files = replacement.replacements.into_iter().flat_map(|group| group.new_file);
                files.for_each(|file| {
                    self.allow_data_file(file, replacement.data_change == Some(false))
                });
                self.can_replace_columns = true;
                "DataReplacement"
            }
            Operation::UpdateConfig(update) => {
                let entries = update.config_updates.into_iter().flat_map(|it| it.update_entries);
                self.sets_reused_row_id_end =
                    entries.map(|entry| entry.key).any(|key| key == REUSED_ROW_ID_END_KEY);
                (self.can_change_schema, self.can_change_config) = (true, true);
                "UpdateConfig"
            }
            Operation::Restore(restore) => {
                self.base = Base::Rollback(Version(restore.version));
                "Restore"
            }
            Operation::ReserveFragments(_) => "ReserveFragments",
            Operation::CompositeOperation(composite) => {
                let mut actions = composite.steps.into_iter().flat_map(|step| step.actions);
                actions.try_for_each(|action| self.allow_action(action.action))?;
                "CompositeOperation"
            }
            Operation::Clone(_) => return refuse("Clone"),
            Operation::UpdateBases(_) => return refuse("UpdateBases"),
            Operation::DataOverlay(_) => return refuse("DataOverlay"),
            Operation::UpdateMemWalState(_) => return refuse("UpdateMemWalState"),
        })
    }

    fn allow_action(&mut self, action: Option<Action>) -> Result<()> {
        use lance_table::format::pb_actions::r#ref::Kind::Committed;
        match action {
            Some(Action::AddFragment(_)) => {
                (self.can_add_fragments, self.can_use_reserved_fragment_ids) = (true, true);
            }
            Some(Action::AddDataFile(add)) => {
                add.file.into_iter().for_each(|file| self.allow_data_file(file, add.data_unchanged))
            }
            Some(Action::SetDeletionFile(set)) => {
                self.deletion_file_ids.extend(set.deletion_file.map(|file| file.id))
            }
            Some(Action::RemoveFragment(remove)) => {
                if let Some(Committed(id)) = remove.fragment.and_then(|fragment| fragment.kind) {
                    self.removed_fragment_ids.insert(id);
                }
            }
            Some(Action::TombstoneFieldData(_)) => self.can_replace_columns = true,
            Some(Action::AddField(_) | Action::AlterField(_) | Action::DropField(_)) => {
                (self.can_replace_columns, self.can_change_schema) = (true, true);
            }
            Some(Action::ConfigUpdate(_)) => {
                (self.can_change_schema, self.can_change_config) = (true, true)
            }
            Some(Action::AddIndexSegment(add)) => {
                self.index_change.record_segment(&add.name, &add.uuid);
                self.allow_indices([add.uuid])
            }
            Some(Action::RemoveIndexSegment(remove)) => {
                self.index_change.record_segment(&remove.name, &remove.uuid)
            }
            Some(Action::ResetTable(_)) => self.base = Base::Empty,
            Some(
                Action::AddBase(_) | Action::AddOverlays(_) | Action::UpdateCompactedSsTables(_),
            )
            | None => {
                return Err(error!(Unsupported, "an action of the transaction is not supported"));
            }
            Some(_) => {}
        }
        Ok(())
    }

    fn allow_data_file(&mut self, file: pb::DataFile, is_data_unchanged: bool) {
        if is_data_unchanged {
            self.repacked_paths.insert(file.path.clone());
        }
        self.data_file_paths.insert(file.path);
    }

    fn allow_edits(&mut self, updated_fragments: &[pb::DataFragment], removed_ids: &[u64]) {
        self.removed_fragment_ids.extend(removed_ids);
        self.edited_fragment_ids.extend(removed_ids);
        self.edited_fragment_ids.extend(updated_fragments.iter().map(|fragment| fragment.id));
    }

    fn allow_new_fragments(&mut self, fragments: Vec<pb::DataFragment>) {
        self.can_add_fragments = true;
        for fragment in fragments {
            self.allow_deletions(&fragment);
            self.data_file_paths.extend(fragment.files.into_iter().map(|file| file.path));
        }
    }

    fn allow_deletions(&mut self, fragment: &pb::DataFragment) {
        let Some(file) = &fragment.deletion_file else { return };
        self.deletion_file_ids.insert(file.id);
        // Lance drops a fragment whose deletion file holds all its rows.
        if file.num_deleted_rows == fragment.physical_rows {
            self.removed_fragment_ids.insert(fragment.id);
        }
    }

    fn allow_indices(&mut self, uuids: impl IntoIterator<Item = Option<pb::Uuid>>) {
        self.index_uuids.extend(uuids.into_iter().flatten().map(|uuid| uuid.uuid));
    }

    fn require(&self, is_allowed: bool, describe_change: impl FnOnce() -> String) -> Result<()> {
        ensure!(
            is_allowed,
            InvalidInput,
            "the manifest {}, which its {} transaction does not allow",
            describe_change(),
            self.operation_name
        );
        Ok(())
    }

    /// Lance finds such a conflict by itself, unless the other commit was omitted from its listing or
    /// has expired. It would repeat the same transaction after a lost race, so this is no `Conflict`.
    fn build_conflict_error(&self, fragment_id: u64) -> Error {
        error!(
            InvalidInput,
            "the {} conflicts with a later write to fragment {fragment_id}, and has not landed; repeat it on the latest version",
            self.operation_name
        )
    }

    /// The first of `messages` with a repacked file.
    pub fn find_repacked_fragment(&self, messages: &[pb::DataFragment]) -> Option<FragmentId> {
        let is_repacked = |file: &pb::DataFile| self.repacked_paths.contains(&file.path);
        let message = messages.iter().find(|message| message.files.iter().any(is_repacked));
        message.map(|message| FragmentId(message.id as u32))
    }

    pub fn is_edit(&self) -> bool {
        matches!(self.base, Base::Parent) && self.operation_name != "Append"
    }

    /// A version after which the client must have seen every commit, unless none can harm this one.
    pub fn find_dependency_version(
        &self,
        base: &TableState,
        state: &TableState,
        is_writer_gap_aware: bool,
    ) -> Result<Option<Version>> {
        match self.operation_name {
            "Append" | "Overwrite" | "Restore" | "ReserveFragments" => Ok(None),
            // It names fields by id, and an overwrite assigns the ids again.
            "UpdateConfig" if base.definition.schema_hash == state.definition.schema_hash => {
                Ok(None)
            }
            "CreateIndex" if is_writer_gap_aware => Ok(None),
            // See `UncheckedEdit`. `check_state` checks the deletion files of a Delete.
            "Delete" => Ok(None),
            "Update" => self.find_update_read_version(base, state),
            _ => Ok(Some(self.read_version)),
        }
    }

    /// Lance overwrites the `read_version` of an Update, but not that of its deletion files. One that
    /// lacks a column of the rows that it replaces may have read any version.
    fn find_update_read_version(
        &self,
        base: &TableState,
        state: &TableState,
    ) -> Result<Option<Version>> {
        let edited_ids = || self.edited_fragment_ids.iter().map(|id| FragmentId(*id as u32));
        let has_lost_rows = |old: &&FragmentState| {
            let new = state.fragments.get(&old.fragment.id);
            new.is_none_or(|new| new.get_live_row_count() < old.get_live_row_count())
        };
        let old_fragments = edited_ids().filter_map(|id| base.fragments.get(&id));
        let old_field_ids = collect_field_ids(old_fragments.filter(has_lost_rows))?;
        let new_fragments = state.fragments.range(base.next_fragment_id..);
        let new_field_ids = collect_field_ids(new_fragments.map(|(_, new)| new))?;
        let fields = decode_definition(&state.definition)?.fields;
        let parent_ids: HashSet<_> = fields.iter().map(|field| field.parent_id).collect();
        let mut leaf_ids =
            fields.iter().map(|field| &field.id).filter(|id| !parent_ids.contains(id));
        if !new_field_ids.is_empty()
            && leaf_ids.any(|id| old_field_ids.contains(id) && !new_field_ids.contains(id))
        {
            return Ok(Some(Version(0)));
        }
        let deletions = edited_ids().filter_map(|id| state.fragments.get(&id)?.deletions.as_ref());
        let files = (deletions.filter(|deletions| deletions.version == state.version))
            .map(|deletions| build_deletion_message(state.table_id, deletions))
            .collect::<Result<Vec<_>>>()?;
        Ok(files.iter().map(|file| Version(file.read_version)).min())
    }

    /// Checks the schema, the configuration and the indexes.
    pub fn check_definition(&self, base: &TableState, state: &TableState) -> Result<()> {
        let (old, new) = (&base.definition, &state.definition);
        let is_new_table = base.version < Version::FIRST;
        self.require(self.can_change_schema || old.schema_hash == new.schema_hash, || {
            "changes the schema".into()
        })?;
        self.require(is_new_table || old.has_stable_row_ids == new.has_stable_row_ids, || {
            "turns stable row ids on or off".into()
        })?;
        let (mut old, mut new) = (decode_definition(old)?, decode_definition(new)?);
        // A restore gets the value of its parent.
        if matches!(self.base, Base::Rollback(_)) {
            old.config.remove(REUSED_ROW_ID_END_KEY);
            new.config.remove(REUSED_ROW_ID_END_KEY);
        }
        let is_config_kept = old.config == new.config && old.table_metadata == new.table_metadata;
        self.require(self.can_change_config || is_config_kept, || {
            "changes the configuration".into()
        })?;
        for index in state.indices.iter() {
            ensure!(
                index.name != MEM_WAL_INDEX_NAME,
                Unsupported,
                "Lance's MemWAL is not supported"
            );
            // A Rewrite message does not hold the fragment reuse index that it adds.
            let is_allowed = index.name == FRAG_REUSE_INDEX_NAME
                || self.index_uuids.contains(index.uuid.as_bytes().as_slice())
                || base.indices.iter().any(|old| old.uuid == index.uuid);
            self.require(is_allowed, || format!("adds index {:?}", index.name))?;
            let is_in_schema = |id: &i32| new.fields.iter().any(|field| field.id == *id);
            ensure!(
                base.indices.iter().any(|old| old.uuid == index.uuid)
                    || decode_index_message(index)?.fields.iter().all(is_in_schema),
                InvalidInput,
                "a column of index {:?} has been dropped or cast; build it on the latest version",
                index.name
            );
        }
        Ok(())
    }

    /// Checks the names of data files, before any file is read. Both lists are sorted by id.
    pub fn check_fragment_messages(
        &self,
        base_messages: &[pb::DataFragment],
        messages: &[pb::DataFragment],
    ) -> Result<()> {
        let is_removed = |id: &&u64| find_message(base_messages, **id).is_none();
        if let Some(id) = self.edited_fragment_ids.iter().find(is_removed) {
            return Err(self.build_conflict_error(*id));
        }
        // The writer has read a version that a restore of the catalog lost, or another table.
        let has_other_files = |read: &&pb::DataFragment| {
            find_message(base_messages, read.id).is_some_and(|base| {
                let is_read =
                    |file: &pb::DataFile| read.files.iter().any(|it| it.path == file.path);
                !(base.files.is_empty() || read.files.is_empty() || base.files.iter().any(is_read))
            })
        };
        if let Some(fragment) = self.read_fragments.iter().find(has_other_files) {
            return Err(self.build_conflict_error(fragment.id));
        }
        for message in messages {
            let base_message = find_message(base_messages, message.id);
            // Nothing would confirm its row count.
            self.require(base_message.is_some() || !message.files.is_empty(), || {
                format!("adds fragment {} with no data file", message.id)
            })?;
            let base_files = base_message.map_or(&[][..], |message| &message.files);
            for pb::DataFile { path, .. } in &message.files {
                let is_kept = base_files.iter().any(|file| &file.path == path);
                self.require(is_kept || self.data_file_paths.contains(path), || {
                    format!("adds data file {path:?} to fragment {}", message.id)
                })?;
            }
        }
        Ok(())
    }

    pub async fn check_rewritten_fragments(
        &self,
        base: &TableState,
        base_messages: &[pb::DataFragment],
        source: &dyn TableSource,
    ) -> Result<()> {
        let changed_id =
            find_changed_fragment(base, base_messages, &self.rewritten_fragments, source).await?;
        changed_id.map_or(Ok(()), |id| Err(self.build_conflict_error(id)))
    }

    /// Refuses a commit that derives from a version which a recovery has lost. Lance may have replaced
    /// the transaction's read version, but not that of a deletion file or an index segment.
    pub fn check_read_versions(&self, parent: &TableState, state: &TableState) -> Result<()> {
        if parent.version_gaps.is_empty() || !self.is_edit() {
            return Ok(());
        }
        let mut versions = vec![self.read_version.0];
        let deletions = state.fragments.values().filter_map(|it| it.deletions.as_ref());
        for deletions in deletions.filter(|deletions| deletions.version == state.version) {
            versions.push(build_deletion_message(state.table_id, deletions)?.read_version);
        }
        let is_new = |index: &&Index| parent.indices.iter().all(|old| old.uuid != index.uuid);
        for index in state.indices.iter().filter(is_new) {
            versions.push(decode_index_message(index)?.dataset_version);
        }
        let result = versions.into_iter().try_for_each(|it| parent.check_not_lost(Version(it)));
        result.map_err(|cause| Error::new(ErrorKind::InvalidInput, cause.message))
    }

    pub fn check_state(
        &self,
        base: &TableState,
        state: &TableState,
        first_unused_id: FragmentId,
    ) -> Result<()> {
        for id in base.fragments.keys().filter(|id| !state.fragments.contains_key(*id)) {
            self.require(self.removed_fragment_ids.contains(&id.0.into()), || {
                format!("removes fragment {id}")
            })?;
        }
        for (id, new) in &state.fragments {
            let Some(old) = base.fragments.get(id) else {
                self.require(self.can_add_fragments, || format!("adds fragment {id}"))?;
                self.require(*id >= first_unused_id || self.can_use_reserved_fragment_ids, || {
                    format!("reuses the fragment id {id}")
                })?;
                continue;
            };
            if old.fragment != new.fragment {
                self.require(old.fragment.row_ids == new.fragment.row_ids, || {
                    format!("changes the rows of fragment {id}")
                })?;
                let keeps_files =
                    old.fragment.files.iter().all(|file| new.fragment.files.contains(file));
                self.require(keeps_files || self.can_replace_columns, || {
                    format!("removes or changes a data file of fragment {id}")
                })?;
            }
            let (old_count, new_count) = (old.get_live_row_count(), new.get_live_row_count());
            if old.deletions != new.deletions {
                let file = new.deletions.as_deref();
                let file = file.map(|it| build_deletion_message(state.table_id, it)).transpose()?;
                if let Some((old, file)) = old.deletions.as_ref().zip(file.as_ref())
                    && (1..old.version.0).contains(&file.read_version)
                    && file.id != build_deletion_message(state.table_id, old)?.id
                {
                    return Err(self.build_conflict_error(id.0.into()));
                }
                let keeps_deletions = old.deletions.as_ref().is_none_or(|old| {
                    new.deletions.as_ref().is_some_and(|new| old.offsets.is_subset(&new.offsets))
                });
                self.require(keeps_deletions, || format!("undeletes a row of fragment {id}"))?;
                let is_named = file.is_some_and(|file| self.deletion_file_ids.contains(&file.id));
                self.require(old_count == new_count || is_named, || {
                    format!("deletes rows of fragment {id}")
                })?;
            }
        }
        Ok(())
    }
}

/// Refuses an Overwrite that has read no version, which is how Lance commits a create.
pub fn check_overwrite_read_version(intent: &Intent) -> Result<()> {
    let Intent::Lance { transaction, .. } = intent else { return Ok(()) };
    let pb::Transaction { read_version, operation, .. } =
        pb::Transaction::decode(transaction.clone()).or_invalid("cannot decode the transaction")?;
    ensure!(
        read_version > 0 || !matches!(operation, Some(Operation::Overwrite(_))),
        InvalidInput,
        "the table has a version, so an Overwrite with read_version 0 is refused, and has not landed. Lance sends one for a create or an append that found no version: repeat that write. To overwrite the table, use mode=\"overwrite\", or pass read_version=dataset.version to LanceDataset.commit"
    );
    Ok(())
}

/// Refuses a DataReplacement whose client may not have seen a version below `end_version`. It conflicts
/// with every upsert of its fragments, of which a truncated listing shows at most the newest.
pub async fn check_data_replacement(
    intent: &Intent,
    end_version: Version,
    parent: impl Future<Output = Result<TableState>>,
) -> Result<()> {
    let (Intent::Lance { transaction, .. }, Version(1..)) = (intent, end_version) else {
        return Ok(());
    };
    let pb::Transaction { read_version, operation, .. } =
        pb::Transaction::decode(transaction.clone()).or_invalid("cannot decode the transaction")?;
    let Some(Operation::DataReplacement(operation)) =
        operation.filter(|_| read_version < end_version.0)
    else {
        return Ok(());
    };
    let parent = parent.await?;
    let has_kept_rows = |id: u64| {
        let fragment = parent.fragments.get(&FragmentId(id as u32));
        fragment
            .is_some_and(|it| it.deletions.as_ref().is_none_or(|it| it.version.0 <= read_version))
    };
    ensure!(
        operation.replacements.iter().all(|group| has_kept_rows(group.fragment_id)),
        InvalidInput,
        "the DataReplacement may conflict with a write after version {read_version}, and has not landed; repeat it on the latest version"
    );
    Ok(())
}
