//! The manifests of an existing table to its history.

use std::{collections::HashMap, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use lance_table::{feature_flags::FLAG_STABLE_ROW_IDS, format::pb};
use pennon_core::{
    Delta, Fragment, FragmentId, Operation, Result, TableState, TransactionId, Version, ensure,
};
use prost::Message;

use super::{
    TableSource,
    change::{check_distinct_files, compute_change, partition_stored_field_ids},
    file_fields::list_former_field_names,
    fragments::{FRAGMENT_CONCURRENCY, FragmentTranslator, Trust, find_message},
    parse::ParsedManifest,
};
use crate::{
    TableSchema,
    manifest::{build_writer_version, finish_manifest_file},
    reused_row_ids::{compute_row_id_end, record_reused_row_ids},
    stable_row_ids::{assign_row_ids, assign_row_versions},
};

/// The transaction id of a version that a table was registered with. No commit can have it, because
/// its timestamp is below the catalog's floor.
pub fn build_registered_transaction_id(version: Version) -> TransactionId {
    TransactionId::new(0, version.0.into())
}

/// A version in which an address names another row than in an earlier one. An overwrite by an old Lance
/// release starts the fragment ids again.
#[derive(Clone, Copy)]
pub struct RowIdReuse {
    pub version: Version,
    /// Exceeds the row ids of the earlier versions.
    pub end_row_id: u64,
}

/// Translates the manifests of a table in ascending order of version.
pub struct HistoryTranslator {
    source: Arc<dyn TableSource>,
    state: TableState,
    /// The fragments of the last manifest. An unchanged one is not read again.
    messages: Vec<pb::DataFragment>,
    /// Whether the head has no stable row ids, and whether it can get them.
    has_address_head: bool,
    assigns_row_ids: bool,
    /// The last fragment with each id. Empty if `known_reuse` is set.
    last_fragments: HashMap<FragmentId, Arc<Fragment>>,
    known_reuse: Option<RowIdReuse>,
    found_reuse: Option<RowIdReuse>,
}

impl HistoryTranslator {
    pub fn new(source: Arc<dyn TableSource>) -> Self {
        let state = TableState::new_uncommitted(source.get_table_id());
        Self {
            source,
            state,
            messages: Vec::new(),
            has_address_head: false,
            assigns_row_ids: false,
            last_fragments: HashMap::new(),
            known_reuse: None,
            found_reuse: None,
        }
    }

    /// If `head_file` lacks stable row ids and can get them, every version gets them, except those before
    /// `known_reuse`. Lance refuses to restore one without them in a table that has them.
    pub fn assign_row_ids_as_for(&mut self, head_file: &Bytes, known_reuse: Option<RowIdReuse>) {
        let Ok(mut head) = ParsedManifest::parse(head_file) else { return };
        self.has_address_head = head.message.reader_feature_flags & FLAG_STABLE_ROW_IDS == 0;
        self.assigns_row_ids = assign_row_ids(&mut head.message, &head.indices);
        self.known_reuse = known_reuse;
    }

    /// The last reuse so far, unless one was known. The history must then be translated again.
    pub fn get_found_reuse(&self) -> Option<RowIdReuse> {
        self.found_reuse
    }

    fn record_fragments(&mut self, delta: &Delta) {
        for fragment in delta.change.added_fragments.iter().map(|state| &state.fragment) {
            let shares_no_file = |last: Arc<Fragment>| {
                !last.files.iter().any(|old| fragment.files.iter().any(|new| new.id == old.id))
            };
            if self.last_fragments.insert(fragment.id, fragment.clone()).is_some_and(shares_no_file)
            {
                let end_row_id = compute_row_id_end(&self.state);
                self.found_reuse = Some(RowIdReuse { version: delta.version, end_row_id });
            }
        }
    }

    /// The state of the last manifest.
    pub fn get_state(&self) -> &TableState {
        &self.state
    }

    /// The fragments of the last manifest, with their row ids and row versions.
    pub fn get_fragment_messages(&self) -> &[pb::DataFragment] {
        &self.messages
    }

    /// Returns the delta from the last manifest. It applies only if `version` is the next one.
    pub async fn translate_next(
        &mut self,
        version: Version,
        manifest_file: &Bytes,
    ) -> Result<Delta> {
        let mut manifest = ParsedManifest::parse(manifest_file)?;
        if self.assigns_row_ids && self.known_reuse.is_none_or(|reuse| reuse.version <= version) {
            let end_row_id = self.known_reuse.map_or(0, |reuse| reuse.end_row_id);
            record_reused_row_ids(&mut manifest.message, end_row_id);
            if assign_row_ids(&mut manifest.message, &manifest.indices) {
                assign_row_versions(&mut manifest.message, &self.messages);
            }
        }
        let parent = &self.state;
        let mut state = manifest.build_empty_state(parent)?;
        ensure!(state.version == version, InvalidInput, "the file holds version {}", state.version);
        state.transaction_id = build_registered_transaction_id(version);
        if state.definition.has_stable_row_ids != parent.definition.has_stable_row_ids {
            // An equal message must not be taken for an equal fragment.
            self.messages.retain(|old| {
                find_message(&manifest.message.fragments, old.id)
                    .is_some_and(|new| new.row_id_sequence != old.row_id_sequence)
            });
        }
        let schema = TableSchema::new(&state.definition)?;
        let translator =
            FragmentTranslator::new(&state, &schema, self.source.clone(), Trust::Registered);
        state.fragments =
            translator.translate_all(parent, &self.messages, &manifest.message.fragments).await?;
        check_distinct_files(state.fragments.values())?;
        let mut former_names = list_former_field_names(&parent.definition, &state.definition)?;
        if !former_names.is_empty() && parent.definition.schema_hash != state.definition.schema_hash
        {
            // An overwrite, a rollback or a removed version may have given a field id to another column.
            let (kept_field_ids, _) = partition_stored_field_ids(parent, &state)?;
            former_names.retain(|(id, _)| kept_field_ids.contains(id));
        }
        Arc::make_mut(&mut state.definition).former_field_names = former_names;
        manifest.load_transaction_file(self.source.as_ref()).await?;
        let delta = Delta {
            change: compute_change(parent, &state),
            table_id: state.table_id,
            version,
            transaction_id: state.transaction_id,
            parent_transaction_id: parent.transaction_id,
            timestamp_ms: state.timestamp_ms,
            operation: Operation::Lance { transaction: manifest.transaction, is_row_level: false },
        };
        if self.has_address_head && self.known_reuse.is_none() {
            self.record_fragments(&delta);
        }
        (self.state, self.messages) = (state, manifest.message.fragments);
        Ok(delta)
    }
}

/// `manifest_file` with the row counts of its data files, for [`crate::OutdatedMetadata::RowCounts`].
pub async fn recount_rows(manifest_file: &Bytes, source: Arc<dyn TableSource>) -> Result<Bytes> {
    let mut manifest = ParsedManifest::parse(manifest_file)?;
    let state = manifest.build_empty_state(&TableState::new_uncommitted(source.get_table_id()))?;
    let schema = TableSchema::new(&state.definition)?;
    let translator = &FragmentTranslator::new(&state, &schema, source, Trust::Registered);
    let recount_fragment = |mut fragment: pb::DataFragment| async move {
        fragment.physical_rows = translator.count_rows(&fragment).await?;
        // Lance reads the deletion file for a count of 0.
        fragment.deletion_file.iter_mut().for_each(|file| file.num_deleted_rows = 0);
        Result::Ok(fragment)
    };
    let message = &mut manifest.message;
    let fragments = stream::iter(std::mem::take(&mut message.fragments)).map(recount_fragment);
    message.fragments = fragments.buffered(FRAGMENT_CONCURRENCY).try_collect().await?;
    message.fragments.retain(|fragment| fragment.physical_rows > 0);
    message.max_fragment_id = state.next_fragment_id.0.checked_sub(1);
    message.writer_version = Some(build_writer_version());
    let sections = manifest_file[..manifest.message_offset].to_vec();
    finish_manifest_file(sections, &[&message.encode_to_vec()])
}
