//! Applying commands. Each checks everything before it changes anything.

use std::collections::BTreeMap;

use pennon_core::{
    ApiKeyHash, ApiKeyInfo, CacheNodeInfo, Error, LeaseId, NamespacePath, NodeId, Result, TableId,
    TableInfo, TableName, Version, ensure, error, get_api_key_hash_prefix, limits::MAX_NAME_BYTES,
};
use pennon_proto::catalog::{Command, CommandResult, Inheritance, LeaseKind, MetadataChange};
use serde::{Deserialize, Serialize};

use super::{CatalogState, Pin, table::Lease};

const MAX_NAMESPACE_DEPTH: usize = 16;
const MAX_PROPERTY_BYTES: usize = 16 << 10;
const MAX_TAG_COUNT: usize = 1000;
const MAX_LEASE_DURATION_S: u64 = 7 * 24 * 3600;

/// What the leader adds to a command from its configuration and from the archive.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CommandContext {
    pub default_retention_s: u64,
    /// When a lease starts, unless the committed clock is later. That clock lags after an election.
    pub now_ms: u64,
    /// Random, since knowing the id of a lease is what permits its renewal and release.
    pub lease_id: LeaseId,
    /// For a command that names a version: its pin and the committed time at which the version was
    /// retained, or why it was not.
    pub pin: Option<Result<(Pin, u64)>>,
    /// For a registration: the time of the table's newest manifest, by the store's clock.
    pub manifest_time_ms: u64,
    /// As in [`pennon_proto::catalog::CommandOptions`], like the next fields.
    pub api_key_hash: Option<ApiKeyHash>,
    pub deadline_ms: Option<u64>,
    pub named_table: Option<Box<(TableName, TableId)>>,
    #[serde(default)]
    pub inheritance: Option<Inheritance>,
    #[serde(default)]
    pub is_revocable: bool,
}

impl CommandContext {
    /// A failure is no outcome, so a repeat of the command may still land.
    pub(super) fn check_deadline(&self, clock_ms: u64) -> Result<()> {
        let delay_ms =
            self.deadline_ms.map_or(0, |deadline_ms| clock_ms.saturating_sub(deadline_ms));
        ensure!(delay_ms == 0, Unavailable, "the command arrived {delay_ms} ms after its deadline");
        Ok(())
    }
}

impl CatalogState {
    pub(super) fn apply_command(
        &mut self,
        command: &Command,
        context: &CommandContext,
    ) -> Result<CommandResult> {
        let clock_ms = self.floors.clock_ms;
        // The command may have waited since the cache node checked its key.
        ensure!(
            !self.is_key_revoked(context.api_key_hash),
            Unauthenticated,
            "the API key was revoked during the request"
        );
        if let Some((name, table_id)) = context.named_table.as_deref() {
            self.check_name_owner(name, Some(*table_id))?;
        }
        match command {
            Command::CreateNamespace { path, properties } => {
                self.create_namespace(path, properties)?
            }
            Command::DropNamespace { path } => {
                self.drop_namespace(path)?;
                if !self.is_replaying_version_1() {
                    self.revoke_orphaned_api_keys();
                }
            }
            Command::ReplaceNamespace { path, properties } => {
                check_properties(properties)?;
                if self.metadata.has_namespace(path) {
                    self.apply_command(&Command::DropNamespace { path: path.clone() }, context)?;
                }
                self.create_namespace(path, properties)?;
            }
            Command::StageTable { name, retention_s, is_overwrite, expected_table_id } => {
                self.check_name_owner(name, *expected_table_id)?;
                return self
                    .stage_table(name, *retention_s, context.default_retention_s, *is_overwrite)
                    .map(CommandResult::Table);
            }
            Command::PublishTable { table_id, is_overwrite, expected_table_id } => {
                return self
                    .publish_table(*table_id, *is_overwrite, *expected_table_id, context)
                    .map(CommandResult::Table);
            }
            Command::DeclareTable { name, retention_s, properties } => {
                let duration_s = retention_s.unwrap_or(context.default_retention_s);
                let info = self.declare_table(name, duration_s, properties)?;
                if retention_s.is_some() {
                    self.record_chosen_retention(info.id)?;
                }
                return Ok(CommandResult::Table(info));
            }
            Command::RegisterTable(registration) => {
                return self.register_table(registration, context).map(CommandResult::Table);
            }
            Command::DropTable { table_id } => {
                let info = self.get_table_info(*table_id)?.clone();
                self.remove_table(*table_id, true)?;
                if !self.is_replaying_version_3() {
                    return Ok(CommandResult::Table(info));
                }
            }
            Command::UndropTable { name, is_cluster_admin } => {
                return self.undrop_table(name, None, *is_cluster_admin).map(CommandResult::Table);
            }
            &Command::UndropTableById { ref name, table_id, is_cluster_admin } => {
                let info = self.undrop_table(name, Some(table_id), is_cluster_admin)?;
                return Ok(CommandResult::Table(info));
            }
            Command::DeregisterTable { table_id, lease_id } => {
                self.deregister_table(*table_id, *lease_id)?
            }
            Command::RenameTable { table_id, new_name } => {
                let table = self.get_table(*table_id)?;
                if !self.is_replaying_version_3() {
                    table.check_not_frozen()?;
                }
                self.check_new_table_name(new_name)?;
                self.update_table_info(*table_id, |info| info.name = new_name.clone());
                if self.get_cluster_version() >= pennon_core::stored_format::FormatVersion::V7 {
                    // An earlier table may have had the new name.
                    self.reset_purge_scan(*table_id);
                }
            }
            Command::CreateTag { table_id, tag, version } => {
                check_name("tag", tag)?;
                let tags = &self.get_table_info(*table_id)?.tags;
                ensure!(!tags.contains_key(tag), AlreadyExists, "tag {tag:?} already exists");
                ensure!(
                    tags.len() < MAX_TAG_COUNT,
                    LimitExceeded,
                    "the table has {MAX_TAG_COUNT} tags"
                );
                self.set_tag(*table_id, tag, *version, context)?;
            }
            Command::UpdateTag { table_id, tag, version } => {
                self.check_tag_exists(*table_id, tag)?;
                self.set_tag(*table_id, tag, *version, context)?;
            }
            Command::DeleteTag { table_id, tag } => {
                self.check_tag_exists(*table_id, tag)?;
                self.prepare_tag_change(*table_id)?;
                self.update_table_info(*table_id, |info| info.tags = info.tags.without(tag));
            }
            Command::SetRetention { table_id, retention_s } => {
                self.get_table_mut(*table_id)?.retention.set_duration(*retention_s, clock_ms);
                let info = TableInfo::clone(self.get_table_info(*table_id)?);
                // The archive must learn that the user has set it, even to the same value.
                if info.retention_s != *retention_s || !self.is_replaying_version_1() {
                    let info = TableInfo { retention_s: *retention_s, ..info };
                    self.change_metadata(MetadataChange::Table(*table_id, Some(info.into())));
                }
            }
            Command::SetRowTtl { table_id, ttl } => {
                self.get_table(*table_id)?;
                self.update_table_info(*table_id, |info| info.row_ttl = ttl.clone().map(Box::new));
            }
            &Command::StartPurge { table_id, start_version, upload_floor_ms } => {
                self.start_purge(table_id, start_version, upload_floor_ms)?
            }
            &Command::CommitPurge { table_id, checked_version, first_version, upload_floor_ms } => {
                self.commit_purge(table_id, checked_version, first_version, upload_floor_ms)?
            }
            Command::AcquireLease { table_id, kind, duration_s } => {
                return self
                    .acquire_lease(*table_id, *kind, *duration_s, context)
                    .map(CommandResult::Lease);
            }
            Command::RenewLease { table_id, lease_id, duration_s } => {
                self.check_lease_permission(*table_id, *lease_id, context.api_key_hash)?;
                let expires_at_ms = self.compute_expiry_ms(*duration_s, context)?;
                let lease = self.get_table_mut(*table_id)?.leases.get_mut(lease_id);
                let lease = lease.ok_or_else(|| build_lease_not_found(*lease_id))?;
                lease.expires_at_ms = expires_at_ms;
            }
            Command::ReleaseLease { table_id, lease_id } => {
                self.check_lease_permission(*table_id, *lease_id, context.api_key_hash)?;
                let table = self.get_table_mut(*table_id)?;
                table.leases.remove(lease_id).ok_or_else(|| build_lease_not_found(*lease_id))?;
                table.free_empty_maps();
                let is_paused = table.has_compaction_lease();
                self.update_table_info(*table_id, |info| info.is_compaction_paused = is_paused);
            }
            Command::RecordExport { table_id, version, object_keys } => {
                self.record_export(*table_id, *version, object_keys, context)?;
            }
            &Command::ProtectExportedObjects {
                table_id,
                version,
                ref object_keys,
                deregistration_lease_id: lease_id,
            } => {
                self.protect_exported_objects(table_id, version, object_keys, lease_id, context)?;
            }
            Command::CreateApiKey { hash, info } => {
                if !self.is_replaying_version_1() {
                    self.check_namespace_exists(&info.grant.namespace)?;
                }
                self.create_api_key(hash, info)?;
            }
            Command::RevokeApiKey { name } => {
                let hash = self.find_api_key(name);
                let hash =
                    hash.ok_or_else(|| error!(NotFound, "API key {name:?} does not exist"))?;
                self.change_metadata(MetadataChange::ApiKey(hash, None));
            }
            &Command::SetDraining { node_id, is_draining } => {
                let info = CacheNodeInfo { is_draining, ..self.get_cache_node(node_id)?.clone() };
                self.change_metadata(MetadataChange::CacheNode(node_id, Some(info)));
            }
            &Command::RemoveCacheNode { node_id } => {
                self.get_cache_node(node_id)?;
                self.incarnations.remove(&node_id);
                self.change_metadata(MetadataChange::CacheNode(node_id, None));
                self.change_metadata(MetadataChange::Reachability { node_id, is_reachable: true });
            }
            // Only its outcome is recorded. Raft changes the members.
            Command::RemoveVoter { .. }
                if self.get_cluster_version() >= pennon_core::stored_format::FormatVersion::V7 => {}
            Command::AddVoter { .. }
            | Command::RemoveVoter { .. }
            | Command::Archive
            | Command::FinalizeUpgrade
            | Command::Restore => {
                return Err(error!(Internal, "the leader runs this command outside the log"));
            }
        }
        Ok(CommandResult::Done)
    }

    pub(super) fn check_namespace_exists(&self, path: &[String]) -> Result<()> {
        ensure!(
            self.metadata.has_namespace(path),
            NamespaceNotFound,
            "namespace {} does not exist",
            path.join(TableName::DELIMITER)
        );
        Ok(())
    }

    fn create_namespace(
        &mut self,
        path: &NamespacePath,
        properties: &BTreeMap<String, String>,
    ) -> Result<()> {
        let (name, parent) = path
            .split_last()
            .ok_or_else(|| error!(AlreadyExists, "the root namespace already exists"))?;
        check_name("namespace", name)?;
        check_properties(properties)?;
        ensure!(
            path.len() <= MAX_NAMESPACE_DEPTH,
            LimitExceeded,
            "a namespace has at most {MAX_NAMESPACE_DEPTH} components"
        );
        self.check_namespace_exists(parent)?;
        let is_new = !self.metadata.namespaces.contains_key(path);
        ensure!(
            is_new,
            AlreadyExists,
            "namespace {} already exists",
            path.join(TableName::DELIMITER)
        );
        self.change_metadata(MetadataChange::Namespace(path.clone(), Some(properties.into())));
        Ok(())
    }

    fn drop_namespace(&mut self, path: &NamespacePath) -> Result<()> {
        ensure!(!path.is_empty(), InvalidInput, "the root namespace cannot be dropped");
        self.check_namespace_exists(path)?;
        let next_namespace = self.metadata.namespaces.range(path.clone()..).nth(1);
        let first_name = TableName { namespace: path.clone(), name: String::new() };
        let table_ids = self.metadata.table_ids.clone();
        let tables = || {
            table_ids.range(first_name.clone()..).take_while(|(name, _)| name.namespace == *path)
        };
        ensure!(
            next_namespace.is_none_or(|(other, _)| !other.starts_with(path))
                && tables().all(|(name, _)| name.is_staged()),
            NamespaceNotEmpty,
            "namespace {} holds tables or namespaces",
            path.join(TableName::DELIMITER)
        );
        tables().try_for_each(|(_, table_id)| self.remove_table(*table_id, true))?;
        self.record_dropped_namespace(path);
        self.change_metadata(MetadataChange::Namespace(path.clone(), None));
        Ok(())
    }

    pub(super) fn add_pin(&mut self, table_id: TableId, context: &CommandContext) -> Result<()> {
        let (pin, retained_at_ms) =
            context.pin.clone().ok_or_else(|| error!(Internal, "the command has no pin"))??;
        // Cleanup lags by more than the transaction floor does, so it has not reached the version.
        ensure!(
            retained_at_ms >= self.floors.transaction_ms,
            Expired,
            "the retention of version {} was checked before the transaction floor",
            pin.info.version
        );
        let (table, version) = (self.get_table_mut(table_id)?, pin.info.version);
        ensure!(
            version >= table.retention.first_version || table.pins.contains_key(&version),
            VersionNotFound,
            "a purge has given up version {version}"
        );
        table.pins.insert(version, pin.into());
        Ok(())
    }

    fn check_tag_exists(&self, table_id: TableId, tag: &str) -> Result<()> {
        let exists = self.get_table_info(table_id)?.tags.contains_key(tag);
        ensure!(exists, NotFound, "tag {tag:?} does not exist");
        Ok(())
    }

    fn set_tag(
        &mut self,
        table_id: TableId,
        tag: &str,
        version: Version,
        context: &CommandContext,
    ) -> Result<()> {
        self.prepare_tag_change(table_id)?;
        self.add_pin(table_id, context)?;
        self.update_table_info(table_id, |info| {
            info.tags = info.tags.update(tag.to_owned(), version)
        });
        Ok(())
    }

    fn compute_expiry_ms(&self, duration_s: u64, context: &CommandContext) -> Result<u64> {
        ensure!(
            (1..=MAX_LEASE_DURATION_S).contains(&duration_s),
            InvalidInput,
            "duration_s is {duration_s}, outside the range from 1 to {MAX_LEASE_DURATION_S}"
        );
        Ok(self.floors.clock_ms.max(context.now_ms) + duration_s * 1000)
    }

    fn acquire_lease(
        &mut self,
        table_id: TableId,
        kind: LeaseKind,
        duration_s: u64,
        context: &CommandContext,
    ) -> Result<LeaseId> {
        let expires_at_ms = self.compute_expiry_ms(duration_s, context)?;
        self.admit_lease(table_id, kind, context.api_key_hash)?;
        match kind {
            LeaseKind::Reader(_) => self.add_pin(table_id, context)?,
            LeaseKind::Compaction => {
                self.update_table_info(table_id, |info| info.is_compaction_paused = true)
            }
            LeaseKind::Deregistration => self.prepare_freeze(table_id)?,
        }
        let lease_id = context.lease_id;
        let acquired_at_ms = if self.is_replaying_version_1() { 0 } else { self.floors.clock_ms };
        self.get_table_mut(table_id)?.leases.insert(
            lease_id,
            Lease {
                kind,
                expires_at_ms,
                acquired_at_ms,
                api_key_hash: context.api_key_hash,
                is_revocable: context.is_revocable,
            },
        );
        Ok(lease_id)
    }

    fn create_api_key(&mut self, hash: &ApiKeyHash, info: &ApiKeyInfo) -> Result<()> {
        check_name("API key", &info.name)?;
        let is_new =
            self.find_api_key(&info.name).is_none() && !self.metadata.api_keys.contains_key(hash);
        ensure!(is_new, AlreadyExists, "API key {:?} already exists", info.name);
        ensure!(
            self.is_replaying_version_3()
                || self.metadata.find_api_key_hash(&get_api_key_hash_prefix(hash)).is_none(),
            InvalidInput,
            "the hash of API key {:?} starts as that of another key does; generate a random key",
            info.name
        );
        self.change_metadata(MetadataChange::ApiKey(*hash, Some(info.clone())));
        Ok(())
    }

    /// Revokes the keys whose namespace does not exist. They would work in a new one of its name.
    pub(super) fn revoke_orphaned_api_keys(&mut self) {
        for (hash, info) in &self.metadata.api_keys.clone() {
            if !self.metadata.has_namespace(&info.grant.namespace) {
                self.change_metadata(MetadataChange::ApiKey(*hash, None));
            }
        }
    }

    pub(super) fn find_api_key(&self, name: &str) -> Option<ApiKeyHash> {
        self.metadata.api_keys.iter().find(|(_, info)| info.name == name).map(|(hash, _)| *hash)
    }

    fn get_cache_node(&self, node_id: NodeId) -> Result<&CacheNodeInfo> {
        let info = self.metadata.cache_nodes.get(&node_id);
        info.ok_or_else(|| error!(NotFound, "cache node {node_id} does not exist"))
    }
}

pub(super) fn check_name(kind: &str, name: &str) -> Result<()> {
    ensure!(
        name.len() <= MAX_NAME_BYTES,
        LimitExceeded,
        "the {kind} name has {} bytes, over the limit of {MAX_NAME_BYTES}",
        name.len()
    );
    ensure!(
        !name.is_empty()
            && !name.contains(TableName::DELIMITER)
            && !name.contains(char::is_control),
        InvalidInput,
        "the {kind} name {name:?} is empty, or contains {:?} or a control character",
        TableName::DELIMITER
    );
    Ok(())
}

pub(super) fn check_properties(properties: &BTreeMap<String, String>) -> Result<()> {
    let size_bytes: usize = properties.iter().map(|(key, value)| key.len() + value.len()).sum();
    ensure!(
        size_bytes <= MAX_PROPERTY_BYTES,
        LimitExceeded,
        "the properties have {size_bytes} bytes, over the limit of {MAX_PROPERTY_BYTES}"
    );
    Ok(())
}

fn build_lease_not_found(lease_id: LeaseId) -> Error {
    error!(NotFound, "lease {lease_id} does not exist or has expired")
}
