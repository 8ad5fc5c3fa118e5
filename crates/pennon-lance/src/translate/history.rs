//! The manifests of an existing table to its history.

use std::{collections::HashMap, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use lance_table::format::pb;
use pennon_core::{
    Delta, Fragment, FragmentId, Operation, Result, TableState, TransactionId, Version, ensure,
};
use prost::Message;

use super::{
    TableSource,
    change::{check_distinct_files, compute_change},
    fragments::{FRAGMENT_CONCURRENCY, FragmentTranslator, Trust, find_message},
    parse::ParsedManifest,
};
use crate::{
    TableSchema,
    manifest::{build_writer_version, finish_manifest_file},
    stable_row_ids::assign_row_ids,
};

/// The transaction id of a version that a table was registered with. No commit can have it, because
/// its timestamp is below the catalog's floor.
pub fn build_registered_transaction_id(version: Version) -> TransactionId {
    TransactionId::new(0, version.0.into())
}

/// Translates the manifests of a table in ascending order of version.
pub struct HistoryTranslator {
    source: Arc<dyn TableSource>,
    state: TableState,
    /// The fragments of the last manifest. An unchanged one is not read again.
    messages: Vec<pb::DataFragment>,
    /// This version and the later ones get stable row ids.
    first_stable_version: Option<Version>,
    /// The last fragment with each id, in the versions that have got stable row ids.
    last_fragments: HashMap<FragmentId, Arc<Fragment>>,
    last_reuse_version: Option<Version>,
}

impl HistoryTranslator {
    pub fn new(source: Arc<dyn TableSource>) -> Self {
        let state = TableState::new_uncommitted(source.get_table_id());
        Self {
            source,
            state,
            messages: Vec::new(),
            first_stable_version: None,
            last_fragments: HashMap::new(),
            last_reuse_version: None,
        }
    }

    /// If `head_file` lacks stable row ids and can get them, every version from `first_version` on
    /// gets them. Lance refuses to roll back to one without them in a table that has them.
    pub fn assign_row_ids_as_for(&mut self, head_file: &Bytes, first_version: Version) {
        self.first_stable_version = ParsedManifest::parse(head_file)
            .is_ok_and(|mut head| assign_row_ids(&mut head.message, &head.indices))
            .then_some(first_version);
    }

    /// The last version that may have got the stable row ids of an earlier one for other rows. An
    /// overwrite by an old Lance release starts the fragment ids again.
    pub fn get_last_reuse_version(&self) -> Option<Version> {
        self.last_reuse_version
    }

    fn record_fragments(&mut self, delta: &Delta) {
        for fragment in delta.change.added_fragments.iter().map(|state| &state.fragment) {
            let shares_no_file = |last: Arc<Fragment>| {
                !last.files.iter().any(|old| fragment.files.iter().any(|new| new.id == old.id))
            };
            if self.last_fragments.insert(fragment.id, fragment.clone()).is_some_and(shares_no_file)
            {
                self.last_reuse_version = Some(delta.version);
            }
        }
    }

    /// The state of the last manifest.
    pub fn get_state(&self) -> &TableState {
        &self.state
    }

    /// Returns the delta from the last manifest. It applies only if `version` is the next one.
    pub async fn translate_next(
        &mut self,
        version: Version,
        manifest_file: &Bytes,
    ) -> Result<Delta> {
        let mut manifest = ParsedManifest::parse(manifest_file)?;
        let assigns_row_ids = self.first_stable_version.is_some_and(|first| first <= version)
            && assign_row_ids(&mut manifest.message, &manifest.indices);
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
        if assigns_row_ids {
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
