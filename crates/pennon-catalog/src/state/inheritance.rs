//! What a new table inherits from the table that it replaces. That table may change during the
//! upload, so the publication derives it again.

use std::collections::BTreeMap;

use pennon_core::{Result, TableDefinition, TableId, TableInfo, TableName, ensure};
use prost::Message;

use super::CatalogState;

pub(super) struct TableSettings {
    pub retention_s: u64,
    /// If false, the retention follows the cluster's default.
    pub is_retention_chosen: bool,
    pub properties: BTreeMap<String, String>,
}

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
    /// `retention_s` is that of the request.
    pub(super) fn derive_settings(
        &self,
        replaced_info: Option<&TableInfo>,
        retention_s: Option<u64>,
        mut default_retention_s: u64,
    ) -> TableSettings {
        if let Some(info) = replaced_info.filter(|_| !self.is_replaying_version_3()) {
            // An overwrite must not shorten the retention that was chosen for the name.
            default_retention_s = default_retention_s.max(info.retention_s);
        }
        let chosen_retention_s = replaced_info
            .filter(|info| !self.tables[&info.id].retention.follows_default(&[]))
            .map(|info| info.retention_s);
        let chosen_retention_s = retention_s.or(chosen_retention_s);
        let declared_info = replaced_info.filter(|info| !info.is_created);
        let retention_s = retention_s.or(declared_info.map(|info| info.retention_s));
        let retention_s = retention_s.unwrap_or(default_retention_s);
        TableSettings {
            retention_s,
            is_retention_chosen: chosen_retention_s == Some(retention_s),
            properties: declared_info.iter().flat_map(|info| info.properties.clone()).collect(),
        }
    }

    /// Fails unless the staged table has the key that it would inherit now. Its rows were checked
    /// for no other.
    pub(super) fn check_inherited_key(
        &self,
        name: &TableName,
        staged_id: TableId,
        replaced_id: Option<TableId>,
    ) -> Result<()> {
        let get_definition = |id| &self.tables[&id].history.get_head().definition;
        let definition = get_definition(staged_id);
        let key = replaced_id.and_then(|id| get_definition(id).primary_key.as_ref());
        ensure!(
            definition.primary_key.as_ref() == key.filter(|key| has_column(definition, key)),
            Conflict,
            "the primary key of table {name} changed during the overwrite; retry with a new transaction id"
        );
        Ok(())
    }
}
