//! Creating a table in one step. It is filled under a name that no client sees, and then takes its
//! name. A failure before that changes no name, and the staged table expires with its uploads.

use std::sync::Arc;

use pennon_core::{Result, TableId, TableInfo, TableName, ensure, error};

use super::{CatalogState, commands::check_name};

impl CatalogState {
    pub(super) fn stage_table(
        &mut self,
        name: &TableName,
        retention_s: Option<u64>,
        mut default_retention_s: u64,
        is_overwrite: bool,
    ) -> Result<Arc<TableInfo>> {
        check_name("table", &name.name)?;
        self.check_namespace_exists(&name.namespace)?;
        let declared_info = self.find_replaced_table(name, is_overwrite)?;
        if let Some(info) = declared_info.filter(|_| !self.is_replaying_version_3()) {
            // An overwrite must not shorten the retention that was chosen for the name.
            default_retention_s = default_retention_s.max(info.retention_s);
        }
        let chosen_retention_s = declared_info
            .filter(|info| !self.tables[&info.id].retention.follows_default(&[]))
            .map(|info| info.retention_s);
        let chosen_retention_s = retention_s.or(chosen_retention_s);
        let declared_info = declared_info.filter(|info| !info.is_created);
        let retention_s = retention_s.or(declared_info.map(|info| info.retention_s));
        let properties = declared_info.iter().flat_map(|info| info.properties.clone()).collect();
        let staged_name = name.build_staged_name(TableId(self.next_table_id));
        let retention_s = retention_s.unwrap_or(default_retention_s);
        let info = self.add_empty_table(&staged_name, retention_s, &properties)?;
        if chosen_retention_s == Some(retention_s) {
            self.record_chosen_retention(info.id)?;
        }
        Ok(info)
    }

    pub(super) fn publish_table(
        &mut self,
        table_id: TableId,
        is_overwrite: bool,
        expected_table_id: Option<TableId>,
    ) -> Result<Arc<TableInfo>> {
        let info = self.get_table_info(table_id)?;
        if let Some(name) = info.name.parse_staged_name() {
            ensure!(info.is_created, InvalidInput, "table {table_id} has no version");
            self.check_name_owner(&name, expected_table_id)?;
            if let Some(replaced_info) = self.find_replaced_table(&name, is_overwrite)? {
                self.remove_table(replaced_info.id, true)?;
            }
            self.update_table_info(table_id, |info| info.name = name);
        }
        self.get_table_info(table_id).cloned()
    }

    /// Drops the table if it is staged and older than the upload floor. Returns whether it did.
    pub(super) fn expire_staged_table(&mut self, table_id: TableId) -> bool {
        self.get_table_info(table_id).is_ok_and(|info| info.name.is_staged())
            && self.tables[&table_id].added_at_ms < self.floors.upload_ms
            && self.remove_table(table_id, true).is_ok()
    }

    pub(super) fn check_name_owner(
        &self,
        name: &TableName,
        expected_table_id: Option<TableId>,
    ) -> Result<()> {
        let Some(table_id) = expected_table_id else { return Ok(()) };
        ensure!(
            self.metadata.table_ids.get(name) == Some(&table_id),
            TableNotFound,
            "the table with id {table_id} does not have the name {name}"
        );
        Ok(())
    }

    /// The table that has `name`. Fails if it has a version and must not be overwritten.
    pub(super) fn find_replaced_table(
        &self,
        name: &TableName,
        is_overwrite: bool,
    ) -> Result<Option<&Arc<TableInfo>>> {
        match self.metadata.table_ids.get(name).and_then(|id| self.metadata.tables.get(id)) {
            Some(info) if info.is_created && !is_overwrite => {
                Err(error!(AlreadyExists, "table {name} already exists"))
            }
            info => Ok(info),
        }
    }
}
