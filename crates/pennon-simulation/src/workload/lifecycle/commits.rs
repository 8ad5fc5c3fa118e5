//! Native commits, Lance commits, restores and late commits. No file is checked against the store,
//! so the catalog alone must refuse one that it has deleted.

use super::ChooseItem;
use anyhow::{Result, bail};
use bytes::Bytes;
use pennon_core::layout::get_object_key;
use pennon_core::{
    CommitRequest, DataFile, DeletedRow, ErrorKind, FileLocation, Intent, NewFragment, RowAddress,
    SharedObjectId, TableState, WriteIntent,
};
use pennon_proto::catalog::build_system_clock;
use rand::{random_bool, random_range};

use super::Client;
use super::files::{
    ROW_COUNT, add_fragment, build_change, build_external_file, build_file, restore_contents,
};
use crate::checkers::reachability::{has_undecodable_file, list_deletions};
use crate::environment::system::get_elapsed_ms;
use crate::history::count_event;

pub struct Upload {
    table_index: usize,
    file: DataFile,
}

fn build_native_location() -> FileLocation {
    let object_id = SharedObjectId::new(build_system_clock()(), rand::random());
    if random_bool(0.6) {
        FileLocation::Shared { object_id, offset: 0 }
    } else {
        FileLocation::Standalone
    }
}

fn build_write(head: &TableState, write: WriteIntent) -> Intent {
    Intent::Write(WriteIntent {
        base_version: head.version,
        resolved_version: head.version,
        ..write
    })
}

fn build_append(head: &TableState, file: DataFile) -> Intent {
    let fragments = vec![NewFragment { files: vec![file], row_count: ROW_COUNT }];
    build_write(head, WriteIntent { fragments, ..WriteIntent::default() })
}

fn build_lance_intent(head: &TableState, child: &TableState) -> Intent {
    let change = build_change(head, child);
    Intent::Lance {
        parent_version: head.version,
        change,
        transaction: Bytes::new(),
        is_row_level: false,
    }
}

impl Client<'_> {
    /// Returns whether the commit has landed. The one valid refusal is `Expired`.
    pub(super) async fn commit_intent(
        &mut self,
        table_index: usize,
        intent: Intent,
    ) -> Result<bool> {
        let (catalog, table_id) = (&self.node.catalog, self.model.tables[table_index].id);
        let sent_at_ms = get_elapsed_ms();
        let commit = |transaction_id| {
            catalog.commit(CommitRequest { transaction_id, table_id, intent: intent.clone() })
        };
        let version = match self.decide_request(commit).await? {
            Ok(result) => result.version,
            Err(error) if error.kind == ErrorKind::Expired => return Ok(false),
            Err(error) => bail!("a commit to table {table_id} is refused: {error}"),
        };
        let state = self.decide_request(|_| catalog.get_table_state(table_id, version)).await??;
        let keys = self.model.list_keys(&self.model.tables[table_index].location, &state);
        tracing::info!(%table_id, %version, ?keys, "committed");
        let table = &mut self.model.tables[table_index];
        let parent = table.versions.values().next_back().map(|parent| &parent.state);
        table.assigned_numbers.record_commit(parent, &state)?;
        table.add_version(state, sent_at_ms);
        Ok(true)
    }

    /// The commits may share an object.
    pub(super) async fn append_rows(&mut self, table_indexes: &[usize]) -> Result<()> {
        let location = build_native_location();
        for _ in 0..random_range(1..=3) {
            let table_index = table_indexes[random_range(0..table_indexes.len())];
            let (table, file) = (&self.model.tables[table_index], build_file(location.clone()));
            self.upload_file(&table.location, &file).await;
            if !self.commit_intent(table_index, build_append(table.get_head(), file)).await? {
                break;
            }
            count_event("lifecycle.appends");
        }
        Ok(())
    }

    /// Deletes the rows of some fragments.
    pub(super) async fn delete_rows(&mut self, table_index: usize) -> Result<()> {
        let head = self.model.tables[table_index].get_head();
        let fragments = head.fragments.iter().filter(|_| random_bool(0.7));
        let rows = fragments.flat_map(|(&fragment_id, state)| {
            state.iter_live_rows().map(move |(offset, row_id)| DeletedRow {
                row_id,
                address: RowAddress { fragment_id, offset },
            })
        });
        let intent = build_write(
            head,
            WriteIntent { deleted_rows: rows.collect(), ..WriteIntent::default() },
        );
        self.commit_intent(table_index, intent).await.map(drop)
    }

    pub(super) async fn commit_lance_change(&mut self, table_index: usize) -> Result<()> {
        let table = &self.model.tables[table_index];
        let (location, head) = (table.location.clone(), table.get_head().clone());
        let child = self.write_lance_change(&location, &head).await;
        self.commit_intent(table_index, build_lance_intent(&head, &child)).await.map(drop)
    }

    pub(super) async fn commit_empty_version(&mut self, table_index: usize) -> Result<()> {
        let head = self.model.tables[table_index].get_head();
        self.commit_intent(table_index, build_lance_intent(head, head)).await.map(drop)
    }

    /// The version may have expired long ago.
    pub(super) async fn restore_version(&mut self, table_index: usize) -> Result<()> {
        let table = &self.model.tables[table_index];
        let versions =
            table.versions.keys().rev().take(random_range(1..20)).chain(table.tags.values());
        let version = *versions.choose_item().expect("a table has a version");
        let child = restore_contents(table.get_head(), &table.versions[&version].state);
        if self.has_forgotten_deletion(&self.model.list_keys(&table.location, &child)) {
            return Ok(());
        }
        if self.commit_intent(table_index, build_lance_intent(table.get_head(), &child)).await? {
            count_event("lifecycle.restored_versions");
        } else if self.model.tables[table_index].is_readable(version, get_elapsed_ms())
            && !has_undecodable_file(&child)
        {
            bail!("the restore of readable version {version} is refused");
        } else {
            count_event("lifecycle.refused_restores");
        }
        Ok(())
    }

    pub(super) async fn upload_without_commit(&mut self, table_index: usize) -> Result<()> {
        let file = if random_bool(0.6) {
            build_external_file()
        } else {
            build_file(build_native_location())
        };
        self.upload_file(&self.model.tables[table_index].location, &file).await;
        self.uploads.push(Upload { table_index, file });
        Ok(())
    }

    pub(super) async fn commit_upload(&mut self) -> Result<()> {
        let Some(index) = (0..self.uploads.len()).choose_item() else { return Ok(()) };
        let Upload { table_index, file } = self.uploads.swap_remove(index);
        let table = &self.model.tables[table_index];
        if table.dropped_at_ms.is_some()
            || self.has_forgotten_deletion(&[get_object_key(&table.location, &file).0])
        {
            return Ok(());
        }
        let intent = if random_bool(0.5) {
            build_append(table.get_head(), file)
        } else {
            let mut child = table.get_head().clone();
            add_fragment(&mut child, file);
            build_lance_intent(table.get_head(), &child)
        };
        let has_landed = self.commit_intent(table_index, intent).await?;
        count_event(if has_landed {
            "lifecycle.late_commits"
        } else {
            "lifecycle.refused_late_commits"
        });
        Ok(())
    }

    /// An earlier cluster's marks are lost. A cache node's check of the store refuses such a commit.
    fn has_forgotten_deletion(&self, keys: &[String]) -> bool {
        let deletions = list_deletions();
        keys.iter().any(|key| {
            deletions.get(key).is_some_and(|time_ms| *time_ms <= self.model.restored_at_ms)
        })
    }
}
