//! The manifests of an existing table to its history.

use std::sync::Arc;

use bytes::Bytes;
use lance_table::format::pb;
use pennon_core::{Delta, Operation, Result, TableState, TransactionId, Version, ensure};

use super::{
    TableSource,
    change::{check_distinct_files, compute_change},
    fragments::{FragmentTranslator, Trust},
    parse::ParsedManifest,
};
use crate::TableSchema;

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
}

impl HistoryTranslator {
    pub fn new(source: Arc<dyn TableSource>) -> Self {
        let state = TableState::new_uncommitted(source.get_table_id());
        Self { source, state, messages: Vec::new() }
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
        let parent = &self.state;
        let mut state = manifest.build_empty_state(parent)?;
        ensure!(state.version == version, InvalidInput, "the file holds version {}", state.version);
        state.transaction_id = build_registered_transaction_id(version);
        if state.definition.has_stable_row_ids != parent.definition.has_stable_row_ids {
            self.messages.clear();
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
        (self.state, self.messages) = (state, manifest.message.fragments);
        Ok(delta)
    }
}
