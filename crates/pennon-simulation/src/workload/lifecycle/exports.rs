//! Exports and deregistrations, as a cache node makes them. It may crash after any step.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use pennon_core::layout::format_standalone_file_name;
use pennon_core::{ErrorKind, FileId, FileLocation, LeaseId, Version};
use pennon_proto::catalog::{Command, LeaseKind};
use rand::{random_bool, random_range};

use super::Client;
use super::files::{ManifestKind, build_manifest, format_manifest_key};
use crate::checkers::reachability::ModelManifest;
use crate::environment::system::get_elapsed_ms;
use crate::history::count_event;

/// The share of the steps of an export or a deregistration after which its node crashes.
const CRASH_PROBABILITY: f64 = 0.1;
/// How long a freeze may outlast its lease, as the committed clock stops with the leader.
const THAW_TIMEOUT_MS: u64 = 60_000;

impl Client<'_> {
    /// Exports the head, with a copy of each file in a shared object. Returns whether it is exported.
    pub(super) async fn export_table(&mut self, table_index: usize) -> Result<bool> {
        let table = &self.model.tables[table_index];
        let version = table.get_head().version;
        if table.manifests.get(&version).is_some_and(|manifest| manifest.is_writable) {
            // The export of an empty version fences what a deregistration has left.
            self.commit_empty_version(table_index).await?;
        }
        let table = &self.model.tables[table_index];
        let (table_id, version) = (table.id, table.get_head().version);
        if table.exported_version == Some(version) {
            return Ok(true);
        }
        self.execute(Command::Archive).await?;
        let object_keys = match table.manifests.get(&version).map(|it| it.keys.clone()) {
            Some(keys) => keys,
            None if self.write_version(table_index, version, None).await? => Vec::new(),
            None => return Ok(false),
        };
        self.execute(Command::RecordExport { table_id, version, object_keys }).await?;
        self.model.tables[table_index].record_export(version);
        count_event("lifecycle.exports");
        Ok(true)
    }

    pub(super) async fn deregister_table(&mut self, table_index: usize) -> Result<()> {
        let table_id = self.model.tables[table_index].id;
        loop {
            let (kind, duration_s) = (LeaseKind::Deregistration, random_range(1..20));
            let freeze = Command::AcquireLease { table_id, kind, duration_s };
            let lease_id = match self.try_execute(freeze).await? {
                // The tags have changed since an interrupted attempt.
                Err(error) if error.kind == ErrorKind::Conflict => return Ok(()),
                result => result?.into_lease()?,
            };
            if self.try_deregistration(table_index, lease_id).await? {
                count_event("lifecycle.deregistered_tables");
                return Ok(());
            }
            count_event("lifecycle.interrupted_deregistrations");
            // A repeat need not wait for the lease.
            if random_bool(0.7) {
                return self.wait_for_thaw(table_index, duration_s).await;
            }
        }
    }

    async fn try_deregistration(&mut self, table_index: usize, lease_id: LeaseId) -> Result<bool> {
        self.execute(Command::Archive).await?;
        let table = &self.model.tables[table_index];
        let versions: BTreeSet<_> =
            table.tags.values().copied().chain([table.get_head().version]).collect();
        for &version in &versions {
            let key = format_manifest_key(&self.model.tables[table_index].location, version);
            if !self.model.foreign_keys.contains(&key)
                && !self.write_version(table_index, version, Some(lease_id)).await?
            {
                return Ok(false);
            }
        }
        let table = &self.model.tables[table_index];
        match self.try_execute(Command::DeregisterTable { table_id: table.id, lease_id }).await? {
            Ok(_) => {}
            Err(error) if error.kind == ErrorKind::Conflict => return Ok(false),
            Err(error) => bail!("the deregistration of table {} is refused: {error}", table.name),
        }
        let stored_keys = self.list_keys(&format!("{}/", table.location)).await;
        self.model.record_deregistration(table_index, &versions, stored_keys);
        Ok(true)
    }

    async fn wait_for_thaw(&self, table_index: usize, lease_duration_s: u64) -> Result<()> {
        let (catalog, table) = (&self.node.catalog, &self.model.tables[table_index]);
        let end_ms = get_elapsed_ms() + lease_duration_s * 1000 + THAW_TIMEOUT_MS;
        loop {
            self.decide_request(|_| catalog.pass_read_barrier()).await??;
            if !catalog.get_metadata().tables[&table.id].is_compaction_paused {
                return Ok(());
            }
            ensure!(get_elapsed_ms() < end_ms, "table {} stays frozen", table.name);
            self.wait_and_check(1000).await?;
        }
    }

    /// Writes the copies and the manifest of `version`. Returns false after a crash or a refusal.
    async fn write_version(
        &mut self,
        table_index: usize,
        version: Version,
        deregistration_lease_id: Option<LeaseId>,
    ) -> Result<bool> {
        let table = &self.model.tables[table_index];
        let (table_id, head_version) = (table.id, table.get_head().version);
        let fragments = table.versions[&version].state.fragments.values();
        let copy_names: Vec<_> = fragments
            .flat_map(|state| &state.fragment.files)
            .filter(|file| matches!(file.location, FileLocation::Shared { .. }))
            .map(|file| FileId::new(file.id.get_timestamp_ms(), rand::random()))
            .map(format_standalone_file_name)
            .collect();
        let mut keys: Vec<_> =
            copy_names.iter().map(|name| format!("{}/data/{name}", table.location)).collect();
        for key in &keys {
            self.put_object(key, "rows".into()).await;
        }
        if !self.survive_step().await? {
            return Ok(false);
        }

        let manifest_key = format_manifest_key(&table.location, version);
        keys.push(manifest_key.clone());
        let protect = Command::ProtectExportedObjects {
            table_id,
            version: head_version,
            object_keys: keys.clone(),
            deregistration_lease_id,
        };
        let is_writable = deregistration_lease_id.is_some();
        if let Err(error) = self.try_execute(protect).await? {
            // After a long pause the copies are orphans, or the freeze has ended.
            let is_valid = match error.kind {
                ErrorKind::Expired => !error.message.contains("_versions/"),
                kind => kind == ErrorKind::Conflict && is_writable,
            };
            ensure!(is_valid, "the objects of version {version} are refused: {error}");
            count_event("lifecycle.refused_exports");
            return Ok(false);
        }
        let protected_keys = &mut self.model.tables[table_index].protected_keys;
        protected_keys.entry(head_version).or_default().extend(keys.clone());
        if !self.survive_step().await? {
            return Ok(false);
        }

        let kind = if is_writable { ManifestKind::Deregistration } else { ManifestKind::Export };
        self.put_object(&manifest_key, build_manifest(kind, &copy_names)).await;
        self.model.tables[table_index]
            .manifests
            .insert(version, ModelManifest { keys, is_writable });
        self.survive_step().await
    }

    /// The node may pause, while cleanup runs. Returns false if it crashes.
    async fn survive_step(&self) -> Result<bool> {
        if random_bool(0.1) {
            self.wait_and_check(random_range(0..20_000)).await?;
        }
        Ok(!random_bool(CRASH_PROBABILITY))
    }
}
