//! What a staged table lacks of the table that it is about to replace, which may have changed during
//! the upload. The leader checks it before it logs `PublishTable`, so that logs replay unchanged.

use pennon_core::{RequestDigest, Result, TableDefinition, TransactionId, ensure};
use pennon_proto::catalog::Command;
use prost::Message;

use super::{COMMAND_SCOPE, CatalogState, outcomes::OutcomeKey};

/// The part of Lance's `Manifest` message that names the fields.
#[derive(Message)]
struct ManifestFields {
    #[prost(message, repeated, tag = "1")]
    fields: Vec<FieldName>,
}

#[derive(Message)]
struct FieldName {
    #[prost(string, tag = "2")]
    name: String,
    /// -1 for a top-level column.
    #[prost(int32, tag = "4")]
    parent_id: i32,
}

fn has_column(definition: &TableDefinition, name: &str) -> bool {
    ManifestFields::decode(&*definition.lance_manifest)
        .is_ok_and(|it| it.fields.iter().any(|field| field.parent_id == -1 && field.name == name))
}

impl CatalogState {
    /// For a `PublishTable` under `publishing_id`, returns the `SetRetention` that must precede it.
    /// Fails if the staged table lacks a primary key that it must inherit: its rows were not checked.
    pub fn check_inheritance(
        &self,
        publishing_id: TransactionId,
        command: &Command,
    ) -> Result<Option<Command>> {
        let &Command::PublishTable { table_id, is_overwrite, expected_table_id } = command else {
            return Ok(None);
        };
        // A command that will fail, or is a repeat, gets its result from the state machine.
        let Ok(staged_info) = self.get_table_info(table_id) else { return Ok(None) };
        let Some(name) = staged_info.name.parse_staged_name() else { return Ok(None) };
        let replaced_info = self
            .check_name_owner(&name, expected_table_id)
            .and_then(|()| self.find_replaced_table(&name, is_overwrite));
        let Ok(Some(replaced_info)) = replaced_info else { return Ok(None) };

        let definition = &self.get_table(table_id)?.history.get_head().definition;
        let replaced_definition = &self.get_table(replaced_info.id)?.history.get_head().definition;
        if let (None, Some(key)) = (&definition.primary_key, &replaced_definition.primary_key) {
            ensure!(
                !has_column(definition, key),
                Conflict,
                "table {name} got the primary key {key:?} during the overwrite; retry with a new transaction id"
            );
        }
        if replaced_info.retention_s <= staged_info.retention_s {
            return Ok(None);
        }
        // Only the digest of `StageTable` tells whether the request had a `retention_s`.
        // `get_publishing_id` is its own inverse.
        let transaction_id = publishing_id.get_publishing_id().get_staging_id();
        // `is_overwrite` depends on the API key of the attempt that staged the table.
        let is_inherited = [true, false].into_iter().any(|is_overwrite| {
            let name = name.clone();
            let command =
                Command::StageTable { name, retention_s: None, is_overwrite, expected_table_id };
            let key = OutcomeKey { transaction_id, table_id: COMMAND_SCOPE };
            let outcome = self.find_outcome(key, RequestDigest::from_request(&command), |_| false);
            matches!(outcome, Ok(Some(_)))
        });
        let command = Command::SetRetention { table_id, retention_s: replaced_info.retention_s };
        Ok(is_inherited.then_some(command))
    }
}
