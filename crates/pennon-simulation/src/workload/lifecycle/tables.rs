//! Adding, pinning, dropping and undropping tables.

use std::collections::BTreeMap;

use super::ChooseItem;
use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use pennon_core::{
    Delta, ErrorKind, Intent, Operation, TableId, TableName, TableState, TransactionId, Version,
    WriteIntent,
};
use pennon_proto::catalog::{Command, LeaseKind, Registration, build_system_clock};
use rand::{random_bool, random_range};

use super::files::{
    ManifestKind, build_change, build_definition, build_manifest, format_manifest_key,
    restore_contents,
};
use super::{Client, RETENTIONS_S};
use crate::checkers::reachability::{ModelManifest, ModelTable, UNDECODABLE_PREFIX};
use crate::environment::system::get_elapsed_ms;
use crate::history::count_event;
use crate::settings::RETENTION_S;

/// The committed clock may lag by this much, so a shorter remainder of a retention promises nothing.
const CLOCK_MARGIN_MS: u64 = 1000;

fn choose_retention_s() -> u64 {
    RETENTIONS_S[random_range(0..RETENTIONS_S.len())]
}

fn build_delta(parent: &TableState, child: &TableState) -> Delta {
    let timestamp_ms = build_system_clock()();
    Delta {
        table_id: parent.table_id,
        version: parent.version.get_next(),
        transaction_id: TransactionId::new(timestamp_ms, rand::random()),
        parent_transaction_id: parent.transaction_id,
        timestamp_ms,
        operation: Operation::Lance { transaction: Bytes::new(), is_row_level: false },
        change: build_change(parent, child),
    }
}

impl Client<'_> {
    pub(super) async fn add_table(&mut self) -> Result<()> {
        let name =
            TableName { namespace: Vec::new(), name: format!("t{}", self.model.tables.len()) };
        if random_bool(0.5) {
            return self.register_table(name).await;
        }
        let retention_s = choose_retention_s();
        let command = Command::DeclareTable {
            name: name.clone(),
            retention_s: Some(retention_s),
            properties: [].into(),
        };
        let info = self.execute(command).await?.into_table()?;
        self.model.tables.push(ModelTable::new(info.id, name, info.location.clone(), retention_s));
        let intent =
            Intent::Create { definition: build_definition(), write: WriteIntent::default() };
        ensure!(
            self.commit_intent(self.model.tables.len() - 1, intent).await?,
            "the first commit is refused"
        );
        Ok(())
    }

    /// Writes a plain Lance table among other objects, and registers some of its versions.
    async fn register_table(&mut self, name: TableName) -> Result<()> {
        let location = format!("imports/{name}");
        for path in [
            "NOTES.txt",
            "data/unused.lance",
            "_indices/unused/index.idx",
            "nested.lance/data/rows.lance",
        ] {
            self.put_foreign_key(format!("{location}/{path}"), "foreign".into()).await;
        }
        let mut head = TableState {
            definition: build_definition(),
            ..TableState::new_uncommitted(TableId(0))
        };
        let (mut states, mut deltas) = (Vec::<TableState>::new(), Vec::new());
        let version_count = random_range(2..9);
        for index in 1..=version_count {
            let is_fence = index == version_count;
            let child = match states.iter().choose_item().filter(|_| random_bool(0.3)) {
                _ if is_fence => head.clone(),
                Some(source) => restore_contents(&head, source),
                None => self.write_lance_change(&location, &head).await,
            };
            deltas.push(build_delta(&head, &child));
            head.apply_delta(&deltas[index - 1])?;
            states.push(head.clone());
            let key = format_manifest_key(&location, head.version);
            match is_fence {
                true => self.put_object(&key, build_manifest(ManifestKind::Export, &[])).await,
                false => {
                    self.put_foreign_key(key, build_manifest(ManifestKind::Foreign, &[])).await
                }
            }
        }
        let tagged_versions = states.iter().map(|state| state.version).filter(|_| random_bool(0.4));
        let tags: BTreeMap<_, _> =
            tagged_versions.map(|version| (format!("v{version}"), version)).collect();
        let all_keys: Vec<_> =
            states.iter().flat_map(|state| self.model.list_keys(&location, state)).collect();
        let oldest_index = random_range(0..version_count);
        let retained_states = states.split_off(oldest_index);
        states.retain(|state| tags.values().any(|version| *version == state.version));
        let registration = Registration {
            name: name.clone(),
            location: location.clone(),
            tagged_states: states.clone(),
            oldest_state: retained_states[0].clone(),
            deltas: deltas.split_off(oldest_index + 1),
            tags: tags.clone(),
            properties: [].into(),
            was_read_only: false,
        };
        let sent_at_ms = get_elapsed_ms();
        let info =
            self.execute(Command::RegisterTable(Box::new(registration))).await?.into_table()?;
        let object_keys = vec![format_manifest_key(&location, head.version)];
        self.execute(Command::RecordExport {
            table_id: info.id,
            version: head.version,
            object_keys: object_keys.clone(),
        })
        .await?;

        let mut table = ModelTable::new(info.id, name, location, RETENTION_S);
        (table.tags, table.exported_version) = (tags, Some(head.version));
        table
            .manifests
            .insert(head.version, ModelManifest { keys: object_keys, is_writable: false });
        for state in states.iter().chain(&retained_states) {
            table.registered_keys.extend(self.model.list_keys(&table.location, state));
            table.add_version(state.clone(), sent_at_ms);
        }
        for version in table.versions.values_mut().take(states.len()) {
            (version.replaced_at_ms, version.expires_at_ms) = (0, 0);
        }
        // The catalog cannot know that a manifest names these.
        self.model
            .foreign_keys
            .extend(all_keys.into_iter().filter(|key| !table.registered_keys.contains(key)));
        let names = self
            .model
            .deletion_file_names
            .iter()
            .filter(|(message, _)| message[0] == UNDECODABLE_PREFIX);
        let undecodable_keys =
            names.map(|(_, name)| format!("{}/_deletions/{name}", table.location));
        self.model
            .foreign_keys
            .extend(undecodable_keys.filter(|key| table.registered_keys.contains(key)));
        self.model.tables.push(table);
        count_event("lifecycle.registered_tables");
        Ok(())
    }

    async fn put_foreign_key(&mut self, key: String, contents: Bytes) {
        self.put_object(&key, contents).await;
        self.model.foreign_keys.insert(key);
    }

    pub(super) async fn put_foreign_object(&mut self, table_index: usize) -> Result<()> {
        let path =
            ["report.csv", "data/notes.txt", "copy.lance/data/rows.lance"][random_range(0..3)];
        self.put_foreign_key(
            format!("{}/{path}", self.model.tables[table_index].location),
            "foreign".into(),
        )
        .await;
        Ok(())
    }

    /// Sends a command that pins a recent version, and returns the version if it is pinned.
    async fn pin_version(
        &self,
        table_index: usize,
        build_command: impl Fn(TableId, Version) -> Command,
    ) -> Result<Option<Version>> {
        let table = &self.model.tables[table_index];
        let versions = table.versions.keys().rev().take(6).chain(table.tags.values());
        let version = *versions.choose_item().expect("a table has a version");
        match self.try_execute(build_command(table.id, version)).await? {
            Ok(_) => Ok(Some(version)),
            Err(error) if error.kind == ErrorKind::Expired => Ok(None),
            Err(error)
                if error.kind == ErrorKind::VersionNotFound
                    && !table.is_readable(version, get_elapsed_ms() + CLOCK_MARGIN_MS) =>
            {
                Ok(None)
            }
            Err(error) => bail!(
                "readable version {version} of table {} cannot be pinned: {error}",
                table.name
            ),
        }
    }

    pub(super) async fn change_tag(&mut self, table_index: usize) -> Result<()> {
        let table = &self.model.tables[table_index];
        if let Some(tag) = table.tags.keys().choose_item().filter(|_| random_bool(0.5)).cloned() {
            self.execute(Command::DeleteTag { table_id: table.id, tag: tag.clone() }).await?;
            self.model.tables[table_index].tags.remove(&tag);
            return Ok(());
        }
        let tag = format!("tag{}", rand::random::<u32>());
        let create_tag =
            |table_id, version| Command::CreateTag { table_id, tag: tag.clone(), version };
        if let Some(version) = self.pin_version(table_index, create_tag).await? {
            self.model.tables[table_index].tags.insert(tag, version);
            count_event("lifecycle.tags");
        }
        Ok(())
    }

    pub(super) async fn acquire_lease(&mut self, table_index: usize) -> Result<()> {
        let duration_s = random_range(1..30);
        let expires_at_ms = get_elapsed_ms() + duration_s * 1000;
        let acquire = |table_id, version| Command::AcquireLease {
            table_id,
            kind: LeaseKind::Reader(version),
            duration_s,
        };
        if let Some(version) = self.pin_version(table_index, acquire).await? {
            self.model.tables[table_index].leases.push((version, expires_at_ms));
            count_event("lifecycle.leases");
        }
        Ok(())
    }

    pub(super) async fn set_retention(&mut self, table_index: usize) -> Result<()> {
        let (table_id, retention_s) = (self.model.tables[table_index].id, choose_retention_s());
        self.execute(Command::SetRetention { table_id, retention_s }).await?;
        self.model.tables[table_index].set_retention(retention_s);
        Ok(())
    }

    pub(super) async fn drop_table(&mut self, table_index: usize) -> Result<()> {
        let sent_at_ms = get_elapsed_ms();
        self.execute(Command::DropTable { table_id: self.model.tables[table_index].id }).await?;
        self.model.tables[table_index].dropped_at_ms = Some(sent_at_ms);
        Ok(())
    }

    pub(super) async fn undrop_table(&mut self) -> Result<()> {
        let tables = self.model.tables.iter().enumerate();
        let Some((table_index, table)) = tables
            .max_by_key(|(_, table)| table.dropped_at_ms)
            .filter(|(_, table)| table.dropped_at_ms.is_some())
        else {
            return Ok(());
        };
        match self
            .try_execute(Command::UndropTable { name: table.name.clone(), is_cluster_admin: false })
            .await?
        {
            Ok(result) => {
                let table = &mut self.model.tables[table_index];
                (table.id, table.dropped_at_ms) = (result.into_table()?.id, None);
                self.update_head(table_index).await?;
                count_event("lifecycle.undropped_tables");
            }
            Err(error) => ensure!(
                error.kind == ErrorKind::TableNotFound
                    && !table.is_kept(get_elapsed_ms() + CLOCK_MARGIN_MS),
                "table {} cannot be undropped within its retention: {error}",
                table.name
            ),
        }
        Ok(())
    }
}
