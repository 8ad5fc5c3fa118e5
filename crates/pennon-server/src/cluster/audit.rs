//! Logs each administrative change with the API key that asked for it.
//!
//! The node that received the request logs it, so a repeat of a transaction id is logged again.

use pennon_core::{ApiKeyHash, ClusterMetadata, Result, TableId, TableName};
use pennon_proto::catalog::Command;

const MAX_SUBJECT_LENGTH: usize = 512;

/// `metadata` precedes the change, so it still names a dropped table and a revoked key.
/// `key_hash` is `None` for the root key.
pub(crate) fn log_change<T>(
    metadata: &ClusterMetadata,
    key_hash: Option<ApiKeyHash>,
    action: &'static str,
    subject: &str,
    result: &Result<T>,
) {
    let key_info = key_hash.map(|hash| metadata.api_keys.get(&hash));
    // No key has a name with a delimiter.
    let api_key = key_info.map_or("$root", |info| info.map_or("$revoked", |info| &info.name));
    let outcome = result.as_ref().map_or_else(|error| format!("{:?}", error.kind), |_| "ok".into());
    tracing::info!(target: "pennon::audit", action, subject, api_key, outcome, "administrative change");
}

/// The action and its subject. `None` for the leases of readers and the commands of nodes.
pub(crate) fn describe_command(
    metadata: &ClusterMetadata,
    command: &Command,
) -> Option<(&'static str, String)> {
    let name_table = |table_id: &TableId| match metadata.tables.get(table_id) {
        Some(info) => info.name.to_string(),
        None => format!("table {table_id}"),
    };
    let name_namespace = |path: &[String]| path.join(TableName::DELIMITER);
    Some(match command {
        Command::CreateNamespace { path, .. } => ("create_namespace", name_namespace(path)),
        Command::ReplaceNamespace { path, .. } => ("replace_namespace", name_namespace(path)),
        Command::DropNamespace { path } => ("drop_namespace", name_namespace(path)),
        Command::DeclareTable { name, .. } => ("declare_table", name.to_string()),
        Command::DropTable { table_id } => ("drop_table", name_table(table_id)),
        Command::UndropTable { name, .. } | Command::UndropTableById { name, .. } => {
            ("undrop_table", name.to_string())
        }
        Command::RenameTable { table_id, new_name } => {
            ("rename_table", format!("{} to {new_name}", name_table(table_id)))
        }
        Command::SetRetention { table_id, retention_s } => {
            ("set_retention", format!("{} to {retention_s} s", name_table(table_id)))
        }
        Command::SetRowTtl { table_id, ttl } => {
            ("set_row_ttl", format!("{} to {ttl:?}", name_table(table_id)))
        }
        Command::CreateTag { table_id, tag, version }
        | Command::UpdateTag { table_id, tag, version } => {
            ("set_tag", format!("{tag} of {} to version {version}", name_table(table_id)))
        }
        Command::DeleteTag { table_id, tag } => {
            ("delete_tag", format!("{tag} of {}", name_table(table_id)))
        }
        Command::CreateApiKey { info, .. } => {
            let (name, namespace) = (&info.name, name_namespace(&info.grant.namespace));
            ("create_api_key", format!("{name} with {:?} on /{namespace}", info.grant.permission))
        }
        Command::RevokeApiKey { name } => ("revoke_api_key", name.clone()),
        Command::SetDraining { node_id, is_draining } => {
            (if *is_draining { "drain_node" } else { "undrain_node" }, format!("node {node_id}"))
        }
        Command::RemoveCacheNode { node_id } => ("remove_cache_node", format!("node {node_id}")),
        Command::AddVoter { node_id, address } => {
            ("add_voter", format!("node {node_id} at {address}"))
        }
        Command::RemoveVoter { node_id } => ("remove_voter", format!("node {node_id}")),
        Command::Restore => ("restore_catalog", "the cluster".into()),
        Command::FinalizeUpgrade => ("finalize_upgrade", "the cluster".into()),
        Command::AcquireLease { .. }
        | Command::RenewLease { .. }
        | Command::ReleaseLease { .. }
        | Command::Archive
        | Command::RegisterTable(_)
        | Command::DeregisterTable { .. }
        | Command::StageTable { .. }
        | Command::PublishTable { .. }
        | Command::StartPurge { .. }
        | Command::CommitPurge { .. }
        | Command::ProtectExportedObjects { .. }
        | Command::RecordExport { .. } => return None,
        // Reached by the commands that have no description above.
        #[allow(unreachable_patterns)]
        _ => ("run_command", format!("{command:?}").chars().take(MAX_SUBJECT_LENGTH).collect()),
    })
}
