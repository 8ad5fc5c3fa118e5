//! Recovering the catalog after a loss, and checking what each table has kept and lost.

use anyhow::{Context, Result, ensure};
use pennon_core::{ErrorKind, Intent, TableState, Version, WriteIntent};
use pennon_proto::catalog::{Command, VersionRange};
use rand::random_bool;

use super::Client;
use crate::checkers::reachability::ModelVersion;
use crate::environment::system::get_elapsed_ms;
use crate::environment::{HostId, sleep_ms};
use crate::history::count_event;
use crate::workload::CacheNode;

/// How a cluster gets the tables of the one before it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Recovery {
    Restore,
    /// The scenario has forced it at this time.
    ForcedAdmission {
        started_at_ms: u64,
    },
}

/// Overrides the restart rule on every voter.
pub async fn force_admission(host_id: HostId, catalog_ids: Vec<HostId>) {
    let node = CacheNode::start(host_id, &catalog_ids, false);
    for address in catalog_ids.iter().map(HostId::to_string) {
        while node.catalog.force_admission(&address, false).await.is_err() {
            sleep_ms(100).await;
        }
    }
}

impl Client<'_> {
    /// Archives the catalog. The commits after that may be lost with the cluster.
    pub(super) async fn prepare_for_loss(&mut self) -> Result<()> {
        self.execute(Command::Archive).await?;
        for table in &mut self.model.tables {
            table.archived_version = table.get_head().version;
        }
        for table_index in self.list_live_tables() {
            if random_bool(0.5) {
                self.append_rows(&[table_index]).await?;
            }
        }
        Ok(())
    }

    pub(super) async fn recover_catalog(&mut self, recovery: Recovery) -> Result<()> {
        if let Recovery::ForcedAdmission { started_at_ms } = recovery {
            self.model.restored_at_ms = started_at_ms;
            count_event("lifecycle.forced_admissions");
        } else {
            self.model.restored_at_ms = get_elapsed_ms();
            self.execute(Command::Restore).await?;
            count_event("lifecycle.restored_catalogs");
        }
        self.decide_request(|_| self.node.catalog.pass_read_barrier()).await??;
        let metadata = self.node.catalog.get_metadata();
        for table_index in 0..self.model.tables.len() {
            let table = &mut self.model.tables[table_index];
            table.pending_recovery_at_ms.get_or_insert(self.model.restored_at_ms);
            // The archive holds no leases, exports or garbage lists.
            (table.leases, table.exported_version, table.protected_keys) = Default::default();
            if table.dropped_at_ms.is_none() {
                let table_id = metadata.table_ids.get(&table.name);
                table.id = *table_id.with_context(|| format!("table {} is lost", table.name))?;
                self.update_head(table_index).await?;
            }
            let table = &self.model.tables[table_index];
            let head_keys = self.model.list_keys(&table.location, table.get_head());
            let replaced_keys = table
                .registered_keys
                .iter()
                .filter(|key| table.dropped_at_ms.is_some() || !head_keys.contains(key));
            self.model.disowned_keys.extend(replaced_keys.cloned());
        }
        Ok(())
    }

    /// Gives the model the version that a recovery has added. A dropped table shows it at its undrop.
    pub(super) async fn update_head(&mut self, table_index: usize) -> Result<()> {
        let (catalog, table_id) = (&self.node.catalog, self.model.tables[table_index].id);
        let version = self.decide_request(|_| catalog.get_table_status(table_id)).await??.version;
        let head = self.decide_request(|_| catalog.get_table_state(table_id, version)).await??;
        let table = &mut self.model.tables[table_index];
        let old_version = table.get_head().version;
        let Some(recovered_at_ms) = table.pending_recovery_at_ms.take() else {
            ensure!(version == old_version, "an undrop gave version {version}, not {old_version}");
            return Ok(());
        };
        ensure!(version > old_version, "reuse: version {version} follows version {old_version}");
        table.assigned_numbers.record_version(&head)?;

        let mut previous_versions = head.version_gaps.iter().map(|gap| gap.previous_version);
        let surviving_version = previous_versions
            .find(|version| *version >= table.archived_version)
            .context("durability: an archived version is lost")?;
        let lost_versions = table.versions.split_off(&surviving_version.get_next());
        let survivor = table.versions.remove(&surviving_version);
        let survivor = survivor.context("the surviving version is unknown")?.state;
        let get_contents = |state: &TableState| (state.fragments.clone(), state.indices.clone());
        ensure!(get_contents(&head) == get_contents(&survivor), "the recovery has changed rows");
        table.versions.insert(surviving_version, ModelVersion::new_head(survivor));
        table.add_version(head, recovered_at_ms);
        for version in lost_versions.into_keys() {
            self.check_lost_version(table_index, version).await?;
        }
        Ok(())
    }

    async fn check_lost_version(&mut self, table_index: usize, version: Version) -> Result<()> {
        let (catalog, table) = (&self.node.catalog, &self.model.tables[table_index]);
        let (table_id, resolved_version) = (table.id, table.get_head().version);
        let state = self.decide_request(|_| catalog.get_table_state(table_id, version)).await?;
        let error_kind = state.err().map(|error| error.kind);
        ensure!(error_kind == Some(ErrorKind::VersionNotFound), "lost version {version} is read");
        let range =
            VersionRange { after: Some(Version(version.0 - 1)), limit: 2, is_descending: false };
        let infos = self.decide_request(|_| catalog.list_versions(table_id, range)).await??;
        let versions = Vec::from_iter(infos.iter().map(|info| info.version));
        ensure!(
            versions == [resolved_version],
            "{versions:?} are listed from lost version {version}"
        );
        let write = WriteIntent { base_version: version, resolved_version, ..Default::default() };
        let has_landed = self.commit_intent(table_index, Intent::Write(write)).await?;
        ensure!(!has_landed, "a write on lost version {version} has landed");
        count_event("lifecycle.lost_versions");
        Ok(())
    }
}
