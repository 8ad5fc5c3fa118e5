//! The manifests of Lance clients to deltas.
//!
//! A manifest is first translated to a whole [`TableState`], reusing the fragments that it shares
//! with its parent, and the delta is the difference of the two states. The translation therefore
//! does not depend on the operation. The transaction only limits what the difference may be.

mod built_segment;
mod change;
mod deletion_files;
mod file_fields;
mod files;
mod fragments;
mod history;
mod keys;
mod null_values;
mod parse;
mod permissions;
mod rebase;
mod reused_versions;
mod rewritten_fragments;
mod rollback_key;
mod unseen_segments;

use std::sync::Arc;

use async_trait::async_trait;
pub use built_segment::BuiltSegment;
use bytes::Bytes;
pub use change::{is_field_file_shared, list_columns};
pub(crate) use file_fields::collect_field_ids;
pub use files::find_new_file;
pub(crate) use fragments::find_message;
pub use history::{HistoryTranslator, RowIdReuse, build_registered_transaction_id, recount_rows};
pub use keys::check_unique_keys;
pub(crate) use parse::ParsedManifest;
use pennon_core::{
    DataFile, DeletedRow, FragmentId, Intent, KeyList, Result, TableState, Version, ensure, error,
    format_key, layout::FileNamer,
};
pub use permissions::{check_data_replacement, check_overwrite_read_version};
pub use rebase::{RowTransaction, translate_row_transaction};
pub use unseen_segments::{IndexCorrection, is_index_upkeep};
pub(crate) use unseen_segments::{build_index_operation, is_coverage_correction};

use self::{
    change::{
        check_distinct_files, check_row_ids, compute_change, is_backfill, list_deleted_rows,
        list_renamed_columns, list_replaced_columns,
    },
    file_fields::{check_file_fields, list_former_field_names},
    files::{check_index_files, check_registered_files},
    fragments::{FragmentTranslator, Trust},
    null_values::{check_null_values, check_tightened_columns},
    permissions::{Base, Permissions},
};
use crate::{
    FileSource, TableSchema,
    column_groups::keep_stored_fields,
    index::check_index_numbering,
    manifest::{
        DECODED_MANIFEST_FACTOR, build_state_message, estimate_translation_memory_bytes,
        needs_fragment_guard,
    },
    old_lance_indexes::{
        check_moved_coverage, check_old_rollback, check_old_writer, cover_unused_fragment_ids,
    },
    stable_row_ids::{assign_row_ids, keep_row_addresses},
    stale_entries::update_entry_states,
};

/// Reads the objects and versions of one table. Paths are relative to the table's location.
#[async_trait]
pub trait TableSource: FileSource {
    fn get_file_namer(&self) -> &FileNamer;
    async fn read_object(&self, path: &str) -> Result<Bytes>;
    /// The store must confirm that the object exists: a cache may hold one that cleanup has deleted.
    async fn get_object_size(&self, path: &str) -> Result<u64>;
    /// The state of a version that a commit rolls back to or has read. Its files must stay until the commit ends.
    async fn retain_table_state(&self, version: Version) -> Result<TableState>;
    /// The state of the last retained version from the registration, if it follows the registered `_version`.
    async fn find_registration_state(&self, _version: Version) -> Result<Option<TableState>> {
        Ok(None)
    }
    /// Called before an allocation that grows with the commit, and lasts as long as this source.
    async fn reserve_memory(&self, size_bytes: u64) -> Result<()>;
    /// Returns `size_bytes` of [`Self::reserve_memory`] early, after their allocation has been freed.
    async fn release_memory(&self, _size_bytes: u64) -> Result<()> {
        Ok(())
    }
    /// A read of keys fails if one of them certainly exceeds this.
    fn get_max_row_bytes(&self) -> usize {
        usize::MAX
    }
    /// The store's time of the last recovery whose lost versions the table's gaps may not show, or 0.
    async fn get_restore_time_ms(&self) -> Result<u64> {
        Ok(0)
    }
    /// Whether the object at `path`, or one below it if it ends with a slash, is older than that time.
    async fn precedes_restore(&self, _path: &str) -> Result<bool> {
        Ok(false)
    }
    /// [`pennon_core::TableInfo::may_repeat_versions`].
    fn may_repeat_versions(&self) -> bool {
        false
    }
    /// Whether a restore under format version 5 or older may have reused version numbers of the table.
    async fn has_restore_marker(&self) -> Result<bool> {
        Ok(false)
    }
}

/// A commit that is valid, provided that it passes [`Self::check_existing_rows`].
pub struct TranslatedCommit {
    pub intent: Intent,
    /// The keys to look up in the table before the commit.
    pub new_keys: KeyList,
    /// The versions after it must all be retained: Lance 14 finds no conflict with an expired one.
    pub dependency_version: Option<Version>,
    /// The version that it rolls back to.
    pub rollback_version: Option<Version>,
    /// Whether its new files may derive from the rows of the version that it read.
    pub is_edit: bool,
    /// Whether the client's manifest lacks the primary key, the row ids or the opt-out from them of
    /// the committed one, which it can load.
    pub needs_reload: bool,
    /// If set, the caller must commit it instead of `intent`, and report that the version exists.
    pub index_correction: Option<IndexCorrection>,
    /// The rows that may have one of `new_keys`.
    released_rows: ReleasedRows,
}

enum ReleasedRows {
    /// The rows that are not live in `state`, and those of the fragments whose keys were read.
    AbsentFrom { state: TableState, read_fragment_ids: Vec<FragmentId> },
    /// Sorted by row id.
    Listed(Vec<DeletedRow>),
}

impl TranslatedCommit {
    /// `existing_rows` holds the live row, if any, that has each of `keys` before the commit. The
    /// caller checks all `new_keys`, in any number of calls.
    pub fn check_existing_rows(
        &self,
        keys: &KeyList,
        existing_rows: &[Option<DeletedRow>],
    ) -> Result<()> {
        let is_released = |row: &DeletedRow| match &self.released_rows {
            ReleasedRows::Listed(rows) => {
                rows.binary_search_by_key(&row.row_id, |row| row.row_id).is_ok()
            }
            ReleasedRows::AbsentFrom { state, read_fragment_ids } => {
                let fragment = state.fragments.get(&row.address.fragment_id);
                fragment.is_none_or(|fragment| fragment.is_deleted(row.address.offset))
                    || read_fragment_ids.binary_search(&row.address.fragment_id).is_ok()
            }
        };
        let mut rows = keys.iter().zip(existing_rows);
        match rows.find(|(_, row)| row.is_some_and(|row| !is_released(&row))) {
            Some((key, _)) => {
                Err(error!(DuplicateKey, "a row with primary key {} exists", format_key(key)))
            }
            None => Ok(()),
        }
    }
}

/// Translates and checks the manifest file that a Lance client built on `parent`.
/// `keeps_own_manifest` holds if no reply can make the client load the committed one.
pub async fn translate_manifest(
    parent: &TableState,
    manifest_file: Bytes,
    keeps_own_manifest: bool,
    source: Arc<dyn TableSource>,
) -> Result<TranslatedCommit> {
    source
        .reserve_memory(estimate_translation_memory_bytes(parent, manifest_file.len()) as u64)
        .await?;
    let mut manifest = ParsedManifest::parse(&manifest_file)?;
    let (version, expected_version) = (manifest.message.version, parent.version.get_next());
    ensure!(
        version == expected_version.0,
        InvalidInput,
        "the manifest is of version {version}, but is committed as version {expected_version}"
    );
    // `UncheckedEdit` reads only an inline transaction.
    if manifest.transaction.is_empty() && manifest.is_writer_gap_aware() {
        manifest.load_transaction_file(source.as_ref()).await?;
        source
            .reserve_memory((DECODED_MANIFEST_FACTOR * manifest.transaction.len()) as u64)
            .await?;
    }
    let permissions = Permissions::from_transaction(&manifest.transaction)?;
    let mut base = match permissions.base {
        Base::Parent => parent.clone(),
        Base::Empty => TableState::new_uncommitted(parent.table_id),
        Base::Rollback(version) => source.retain_table_state(version).await?,
    };
    let is_rollback = matches!(permissions.base, Base::Rollback(_));
    let restores_registered_version =
        is_rollback && base.transaction_id == build_registered_transaction_id(base.version);
    let mut needs_reload = match permissions.base {
        Base::Empty => manifest.keep_primary_key(parent, false)? && manifest.can_writer_reload(),
        _ if restores_registered_version
            && rollback_key::declare_inherited_key(parent, &mut base, source.as_ref()).await? =>
        {
            // A rollback keeps the `writer_version` of its target. Lance 14 and later set this field.
            manifest.keep_primary_key(&base, true)?
                && manifest.message.transaction_section.is_some()
        }
        _ => manifest.keep_primary_key(&base, true).map(|_| false)?,
    };
    // A writer that keeps its own manifest would build its next commit on one without these changes.
    if !keeps_own_manifest && manifest.can_writer_reload() {
        if manifest.can_writer_index_stable_row_ids() {
            needs_reload |= parent.version < Version::FIRST
                && assign_row_ids(&mut manifest.message, &manifest.indices);
        } else if matches!(permissions.base, Base::Empty) {
            needs_reload |= keep_row_addresses(&mut manifest.message);
        }
    }
    let is_overwrite = matches!(permissions.base, Base::Empty);
    // Lance 10 and older also cache row ids by the fragment id alone.
    ensure!(
        !(is_overwrite
            && parent.definition.has_stable_row_ids
            && parent.next_fragment_id.0 > 0
            && manifest.message.fragments.iter().any(|fragment| fragment.id == 0)),
        Unsupported,
        "the overwrite starts the fragment ids again, as Lance 10 and older do, and their open sessions would then return the row ids of the replaced rows. It has not landed. Use a later Lance, or drop the table first"
    );
    if !permissions.sets_reused_row_id_end {
        manifest.keep_reused_row_ids(parent, is_overwrite);
    }
    let base_messages = build_state_message(&base, source.get_file_namer())?.fragments;
    let mut state = manifest.build_empty_state(parent)?;
    // A parent without fragments has no guard, and Lance does not decode the manifest that it commits.
    ensure!(
        !(manifest.is_writer_stopped_by_guard()
            && needs_fragment_guard(&TableState {
                definition: state.definition.clone(),
                ..parent.clone()
            })),
        Unsupported,
        "the table may have reused fragment ids, so a commit needs Lance 13 or later"
    );
    permissions.check_definition(&base, &state)?;
    permissions.check_fragment_messages(&base_messages, &manifest.message.fragments)?;
    permissions.check_rewritten_fragments(&base, &base_messages, source.as_ref()).await?;
    let schema = TableSchema::new(&state.definition)?;
    pennon_rows::check_null_row_size(schema.get_arrow_schema())?;
    let translator = FragmentTranslator::new(&state, &schema, source.clone(), Trust::Untrusted);
    (state.fragments, ()) = futures::try_join!(
        translator.translate_all(&base, &base_messages, &manifest.message.fragments),
        check_index_files(&base, &state, source.as_ref()),
    )?;
    permissions.check_state(&base, &state, parent.next_fragment_id)?;
    permissions.check_read_versions(parent, &state)?;
    check_distinct_files(state.fragments.values())?;
    keep_stored_fields(&base, &mut state)?;
    update_entry_states(&base, &mut state)?;
    Arc::make_mut(&mut state.definition).former_field_names =
        list_former_field_names(&base.definition, &state.definition)?;
    if matches!(permissions.base, Base::Parent) {
        let fragments = state.fragments.values();
        let new_fragments =
            fragments.filter(|it| !base.fragments.contains_key(&it.fragment.id)).collect();
        check_file_fields(&state.definition, new_fragments, source.as_ref()).await?;
    }
    let mut new_files = Vec::new();
    for (id, new) in &state.fragments {
        let old_files = base.fragments.get(id).map_or(&[][..], |old| &old.fragment.files);
        let is_new = |file: &&DataFile| {
            old_files.iter().all(|old| old.get_identity() != file.get_identity())
        };
        new_files.extend(new.fragment.files.iter().filter(is_new).map(|file| (new, file)));
    }
    check_null_values(&state, &schema, new_files, &source).await?;
    if matches!(permissions.base, Base::Parent) {
        check_tightened_columns(&base, &state, &schema, &source).await?;
        Box::pin(reused_versions::check_new_segments(&base, &state, source.as_ref())).await?;
    }
    if let Some(id) = permissions.find_repacked_fragment(&manifest.message.fragments) {
        reused_versions::check_repacked_fragment(&base, id, source.as_ref()).await?;
    }

    let mut change = compute_change(parent, &state);
    change.is_backfill = is_backfill(parent, &state)?;
    change.replaced_column_names = list_replaced_columns(parent, &state, is_overwrite)?;
    if !is_overwrite {
        change.renamed_columns = list_renamed_columns(parent, &state, is_rollback)?;
    }
    change.staged_manifest_bytes = manifest_file.len() as u32;
    if is_rollback {
        change.reverts_renumbering = parent.is_renumbered_after(base.version);
    } else {
        check_index_numbering(parent, &state.indices)?;
    }
    if state.definition.has_stable_row_ids && !is_rollback {
        check_row_ids(parent, &state, &change)?;
    }
    let mut deleted_rows = match permissions.base {
        Base::Parent => list_deleted_rows(parent, &state, &change),
        _ => None,
    };
    // Every other version was checked when it was committed.
    if restores_registered_version {
        let check = async {
            check_registered_files(parent, &state, source.as_ref()).await?;
            check_unique_keys(&state, source.clone()).await
        };
        let name_version = || format!("cannot restore version {}", base.version);
        check.await.map_err(|cause| cause.add_context(name_version()))?;
    }
    let mut written = keys::WrittenKeys::default();
    if !is_rollback {
        let is_row_level = deleted_rows.is_some();
        written = keys::read_written_keys(&base, &state, &schema, &source, is_row_level).await?;
    }
    if let Some(rows) = &deleted_rows {
        source
            .reserve_memory((rows.len() + written.keys.len()) as u64 * keys::LISTED_ROW_BYTES)
            .await?;
        let new_fragments = written.fragment_ids.iter().map(|id| &state.fragments[id]);
        let row_ids = new_fragments.flat_map(|new| new.iter_live_rows()).map(|row| row.1).collect();
        match keys::list_changed_keys(parent, rows, &written.keys, row_ids, &schema, &source)
            .await?
        {
            Some(keys) => change.written_keys = pennon_core::WrittenKeys::new(&keys),
            None => deleted_rows = None,
        }
    }
    let is_row_level = deleted_rows.is_some();
    if let Some(rows) = deleted_rows {
        change.deleted_rows = rows;
        change.removed_fragment_ids.clear();
    }
    let keeps_other_rows = written.fragment_ids.len() < state.fragments.len();
    let dependency_version =
        permissions.find_dependency_version(&base, &state, manifest.is_writer_gap_aware())?;
    let seen_indices = (permissions.index_change)
        .remove_unseen_segments(permissions.read_version, &state, source.as_ref())
        .await?;
    let index_correction = seen_indices.map(IndexCorrection::SeenSegments).or_else(|| {
        let coverage = permissions.is_edit().then(|| cover_unused_fragment_ids(parent, &state))?;
        coverage.map(|(indices, next_id)| IndexCorrection::Coverage(indices, next_id))
    });
    if let Some(writer_version) = manifest.find_lance_major_version() {
        check_old_writer(parent, &state, writer_version)?;
        if permissions.is_edit() {
            check_moved_coverage(parent, &state, writer_version)?;
        }
    }
    // A rollback keeps the `writer_version` of its target, but only Lance 13 and older set this field.
    if matches!(permissions.base, Base::Rollback(_))
        && manifest.message.transaction_section_deprecated.is_some()
    {
        check_old_rollback(&state)?;
    }
    let (parent_version, transaction) = (parent.version, manifest.transaction);
    Ok(TranslatedCommit {
        intent: Intent::Lance { parent_version, change, transaction, is_row_level },
        dependency_version,
        rollback_version: is_rollback.then_some(base.version),
        is_edit: permissions.is_edit(),
        needs_reload,
        index_correction,
        new_keys: if keeps_other_rows { written.keys } else { KeyList::default() },
        released_rows: ReleasedRows::AbsentFrom { state, read_fragment_ids: written.fragment_ids },
    })
}
