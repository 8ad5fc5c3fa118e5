//! Who may use a namespace, a table or a catalog command, for every protocol.

use std::sync::Arc;

use pennon_core::{
    ApiKeyInfo, ClusterMetadata, ErrorKind, Permission, Result, TableId, TableInfo, TableName,
    TransactionId, ensure, error, stored_format::FormatVersion,
};
use pennon_proto::catalog::{Command, CommandOptions, CommandResult, LeaseKind};

use super::auth::{API_KEY_PREFIX, Principal};
use crate::cluster::{ClusterView, audit, build_not_found_error};

pub struct Authorizer {
    cluster: Arc<ClusterView>,
    /// The primary one first.
    root_api_keys: Vec<String>,
}

impl Authorizer {
    pub fn new(cluster: Arc<ClusterView>, root_api_keys: Vec<String>) -> Self {
        Self { cluster, root_api_keys }
    }

    pub async fn authenticate(&self, api_key: &str) -> Result<Principal> {
        ensure!(!api_key.is_empty(), Unauthenticated, "the request has no API key");
        let (catalog, principal) = (&self.cluster.catalog, self.create_principal(api_key));
        let check_key =
            || catalog.read_metadata(|metadata| principal.get_grant(metadata).map(drop));
        if check_key().is_err() && api_key.starts_with(API_KEY_PREFIX) {
            // Another node may have just created the key.
            catalog.pass_read_barrier().await?;
        }
        self.check_grant_age(&principal)?;
        check_key().map(|()| principal)
    }

    /// See [`Principal::new`].
    pub fn create_principal(&self, api_key: &str) -> Principal {
        Principal::new(api_key, &self.root_api_keys)
    }

    /// Every request passes this check, so a node that is cut off from the catalog stops honoring
    /// keys that may have been revoked. The root key is not in the catalog.
    #[inline]
    pub fn check_grant_age(&self, principal: &Principal) -> Result<()> {
        if principal.is_root() { Ok(()) } else { self.cluster.catalog.check_metadata_age() }
    }

    pub fn check_namespace(
        &self,
        principal: &Principal,
        namespace: &[String],
        permission: Permission,
    ) -> Result<()> {
        self.cluster
            .catalog
            .read_metadata(|metadata| principal.check_permission(metadata, namespace, permission))
    }

    /// Whether `principal` may write to some namespace.
    pub fn has_write_grant(&self, principal: &Principal) -> bool {
        self.cluster.catalog.read_metadata(|metadata| {
            principal.get_grant(metadata).is_ok_and(|grant| grant.permission >= Permission::Write)
        })
    }

    /// Reads the node's metadata with no barrier. The permission is checked first, so that the
    /// error does not tell whether the table exists.
    pub fn find_table(
        &self,
        principal: &Principal,
        name: &TableName,
        permission: Permission,
    ) -> Result<Arc<TableInfo>> {
        self.check_namespace(principal, &name.namespace, permission)?;
        self.cluster.find_table(name)
    }

    /// A refusal counts only after a read barrier, since the table may be new or renamed.
    pub async fn authorize_table(
        &self,
        principal: &Principal,
        table_id: TableId,
        permission: Permission,
    ) -> Result<Arc<TableInfo>> {
        let catalog = &self.cluster.catalog;
        let check = || {
            catalog.read_metadata(|metadata| {
                check_table(metadata, principal, table_id, permission).cloned()
            })
        };
        match check() {
            Err(_) => catalog.pass_read_barrier().await.and_then(|()| check()),
            info => info,
        }
    }

    /// Writes no shared memory. If it is false, [`Self::authorize_table`] decides.
    #[inline]
    pub fn is_table_readable(&self, principal: &Principal, table_id: TableId) -> bool {
        self.cluster.catalog.read_metadata(|metadata| {
            principal.get_grant(metadata).is_ok_and(|grant| grant.is_allowed(&[], Permission::Read))
                || check_table(metadata, principal, table_id, Permission::Read).is_ok()
        })
    }

    /// Call it after a read. The read barrier that brought its version may also have brought the
    /// revocation of the key, or the move of the table to another namespace.
    #[inline]
    pub fn confirm_read(&self, principal: &Principal, table_id: TableId) -> Result<()> {
        if principal.is_root() {
            return Ok(());
        }
        self.cluster.catalog.read_metadata(|metadata| {
            match check_table(metadata, principal, table_id, Permission::Read) {
                Err(error) if error.kind != ErrorKind::TableNotFound => Err(error),
                _ => Ok(()),
            }
        })
    }

    /// The id under which the catalog records a command of `principal`. A key that may only read has
    /// ids of its own, so that its leases decide the outcome of no other key's request.
    pub fn scope_transaction_id(&self, principal: &Principal, id: TransactionId) -> TransactionId {
        let is_scoped = !self.has_write_grant(principal)
            && self.cluster.catalog.has_cluster_version(FormatVersion::V7);
        let Some(key_hash) = principal.get_catalog_key_hash().filter(|_| is_scoped) else {
            return id;
        };
        let hash = blake3::keyed_hash(&key_hash, id.0.as_bytes());
        let bits = u128::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]));
        let own_id = TransactionId::new(id.get_timestamp_ms(), bits);
        if id.is_issued() { own_id.mark_as_issued() } else { own_id }
    }

    /// Runs `command` for a client. A repeat of `transaction_id` returns the first result.
    pub async fn execute_command(
        &self,
        principal: &Principal,
        transaction_id: TransactionId,
        command: Command,
        mut options: CommandOptions,
    ) -> Result<CommandResult> {
        let catalog = &self.cluster.catalog;
        catalog.pass_read_barrier().await?;
        let metadata = catalog.get_metadata();
        let mut is_table_denied = false;
        if let Err(error) = authorize_command(&metadata, principal, &command) {
            // The table or the key may have left since an earlier attempt, or may come back.
            let is_admin = principal.get_grant(&metadata)?.permission == Permission::Admin;
            let is_revocation = is_admin && matches!(command, Command::RevokeApiKey { .. });
            if !is_table_command(&command) && !is_revocation {
                return Err(error);
            }
            is_table_denied = !is_revocation && error.kind == ErrorKind::PermissionDenied;
            options.refusal.get_or_insert(error);
        }
        // A key that may only read must not decide the outcome of an id.
        if let Some(error) = options.refusal.take_if(|_| !self.has_write_grant(principal)) {
            return Err(error);
        }
        let own_id = self.scope_transaction_id(principal, transaction_id);
        if own_id != transaction_id {
            catalog.admit_transaction(own_id).await?;
        }
        options.api_key_hash = principal.get_catalog_key_hash();
        let (key_hash, change) =
            (options.api_key_hash, audit::describe_command(&metadata, &command));
        let result = catalog.execute_with_options(own_id, command, options).await;
        if let Some((action, subject)) = change {
            audit::log_change(&metadata, key_hash, action, &subject, &result);
        }
        let result = result?;
        if let CommandResult::Table(info) = &result {
            let namespace = &info.name.namespace;
            is_table_denied |=
                principal.check_permission(&metadata, namespace, Permission::Read).is_err();
        }
        // The outcome may be that of another key's request.
        ensure!(
            !is_table_denied,
            OutcomeUnknown,
            "a request with this transaction id has landed on a table that the API key may not use"
        );
        Ok(result)
    }

    /// The keys that `principal` may revoke.
    pub async fn list_api_keys(&self, principal: &Principal) -> Result<Vec<ApiKeyInfo>> {
        self.cluster.catalog.pass_read_barrier().await?;
        self.cluster.catalog.read_metadata(|metadata| {
            let grant = principal.get_grant(metadata)?;
            principal.check_permission(metadata, &grant.namespace, Permission::Admin)?;
            let is_visible =
                |info: &&ApiKeyInfo| info.grant.namespace.starts_with(&grant.namespace);
            let mut keys: Vec<_> = metadata.api_keys.values().filter(is_visible).cloned().collect();
            keys.sort_by(|left, right| left.name.cmp(&right.name));
            Ok(keys)
        })
    }
}

/// The one check of a table by id. The error does not name the table's namespace, which the caller
/// may not know.
fn check_table<'a>(
    metadata: &'a ClusterMetadata,
    principal: &Principal,
    table_id: TableId,
    permission: Permission,
) -> Result<&'a Arc<TableInfo>> {
    let grant = principal.get_grant(metadata)?;
    let info = metadata.tables.get(&table_id).ok_or_else(|| build_not_found_error(table_id))?;
    ensure!(
        grant.is_allowed(&info.name.namespace, permission),
        PermissionDenied,
        "the API key lacks the {permission:?} permission on table {table_id}"
    );
    Ok(info)
}

/// Whether the permission for `command` depends on where a table is at the time.
fn is_table_command(command: &Command) -> bool {
    matches!(
        command,
        Command::DropTable { .. }
            | Command::RenameTable { .. }
            | Command::SetRetention { .. }
            | Command::SetRowTtl { .. }
            | Command::CreateTag { .. }
            | Command::UpdateTag { .. }
            | Command::DeleteTag { .. }
            | Command::AcquireLease { .. }
            | Command::RenewLease { .. }
            | Command::ReleaseLease { .. }
    )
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
    let check_table = |table_id: &TableId, permission| {
        // The root key may repeat a drop. For any other key, the table's namespace is unknown.
        check_namespace(&[], Admin)
            .or_else(|_| check_table(metadata, principal, *table_id, permission).map(drop))
    };
    match command {
        Command::CreateNamespace { path, .. }
        | Command::ReplaceNamespace { path, .. }
        | Command::DropNamespace { path } => check_namespace(path, Admin),
        Command::DeclareTable { name, .. } => check_namespace(&name.namespace, Write),
        Command::DropTable { table_id } | Command::SetRetention { table_id, .. } => {
            check_table(table_id, Admin)
        }
        Command::UndropTable { name, is_cluster_admin: false }
        | Command::UndropTableById { name, is_cluster_admin: false, .. } => {
            check_namespace(&name.namespace, Admin)
        }
        Command::RenameTable { table_id, new_name } => {
            check_table(table_id, Admin).and(check_namespace(&new_name.namespace, Admin))
        }
        Command::SetRowTtl { table_id, .. }
        | Command::CreateTag { table_id, .. }
        | Command::UpdateTag { table_id, .. }
        | Command::DeleteTag { table_id, .. }
        | Command::AcquireLease { table_id, kind: LeaseKind::Compaction, .. } => {
            check_table(table_id, Write)
        }
        // The catalog knows the kind of a lease, and checks the permission for it.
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
        | Command::AcquireLease { kind: LeaseKind::Deregistration, .. }
        | Command::DeregisterTable { .. }
        | Command::StageTable { .. }
        | Command::PublishTable { .. }
        | Command::StartPurge { .. }
        | Command::CommitPurge { .. }
        | Command::ProtectExportedObjects { .. }
        | Command::RecordExport { .. } => {
            Err(error!(PermissionDenied, "only a cache node may send this command"))
        }
        // Every other command concerns the whole cluster.
        _ => check_namespace(&[], Admin),
    }
}
