//! The permission that each catalog command needs, for the REST API and the binary transport.

use pennon_core::{ApiKeyInfo, ClusterMetadata, Permission, Result, TableId, TransactionId, error};
use pennon_proto::catalog::{Command, CommandResult, LeaseKind};

use super::Principal;
use crate::Node;

/// Runs `command` for a client. A repeat of `transaction_id` returns the first result.
pub async fn execute_command(
    node: &Node,
    principal: &Principal,
    transaction_id: TransactionId,
    command: Command,
) -> Result<CommandResult> {
    node.catalog.pass_read_barrier().await?;
    node.catalog.read_metadata(|metadata| authorize_command(metadata, principal, &command))?;
    node.catalog.execute_once(transaction_id, command).await
}

/// The keys that `principal` may revoke.
pub async fn list_api_keys(node: &Node, principal: &Principal) -> Result<Vec<ApiKeyInfo>> {
    node.catalog.pass_read_barrier().await?;
    node.catalog.read_metadata(|metadata| {
        let grant = principal.get_grant(metadata)?;
        principal.check_permission(metadata, &grant.namespace, Permission::Admin)?;
        let is_visible = |info: &&ApiKeyInfo| info.grant.namespace.starts_with(&grant.namespace);
        let mut keys: Vec<_> = metadata.api_keys.values().filter(is_visible).cloned().collect();
        keys.sort_by(|left, right| left.name.cmp(&right.name));
        Ok(keys)
    })
}

fn authorize_command(
    metadata: &ClusterMetadata,
    principal: &Principal,
    command: &Command,
) -> Result<()> {
    use Permission::{Admin, Read, Write};
    let check_namespace = |namespace: &[String], permission| {
        principal.check_permission(metadata, namespace, permission)
    };
    let check_table = |table_id: &TableId, permission| match metadata.tables.get(table_id) {
        Some(info) => check_namespace(&info.name.namespace, permission),
        // The root key may repeat a drop. For any other key, the table's namespace is unknown.
        None => check_namespace(&[], Admin)
            .map_err(|_| error!(TableNotFound, "table {table_id} does not exist")),
    };
    match command {
        Command::CreateNamespace { path, .. } | Command::DropNamespace { path } => {
            check_namespace(path, Admin)
        }
        Command::DeclareTable { name, .. } => check_namespace(&name.namespace, Write),
        Command::DropTable { table_id } | Command::SetRetention { table_id, .. } => {
            check_table(table_id, Admin)
        }
        Command::RenameTable { table_id, new_name } => {
            check_table(table_id, Admin).and(check_namespace(&new_name.namespace, Admin))
        }
        Command::CreateTag { table_id, .. }
        | Command::UpdateTag { table_id, .. }
        | Command::DeleteTag { table_id, .. }
        | Command::AcquireLease { table_id, kind: LeaseKind::Compaction, .. } => {
            check_table(table_id, Write)
        }
        // Only the holder of a lease knows its random id.
        Command::AcquireLease { table_id, kind: LeaseKind::Reader(_), .. }
        | Command::RenewLease { table_id, .. }
        | Command::ReleaseLease { table_id, .. } => check_table(table_id, Read),
        Command::CreateApiKey { info, .. } => check_namespace(&info.grant.namespace, Admin),
        Command::RevokeApiKey { name } => {
            let info = metadata.api_keys.values().find(|info| info.name == *name);
            check_namespace(info.map_or(&[], |info| &info.grant.namespace), Admin).map_err(|_| {
                error!(PermissionDenied, "the API key administers no key named {name:?}")
            })
        }
        Command::RegisterTable(_)
        | Command::DeregisterTable { .. }
        | Command::RecordExport { .. } => {
            Err(error!(PermissionDenied, "only a cache node may send this command"))
        }
        // Every other command concerns the whole cluster.
        _ => check_namespace(&[], Admin),
    }
}
