//! Creating a table in one step. It is filled under a name that no client sees, and then takes its
//! name. A failure before that changes no name, and the staged table expires with its uploads.

use std::sync::Arc;

use pennon_core::{Result, TableId, TableInfo, TableName, ensure, error};

use super::{CatalogState, CommandContext, Retention, TableOrigin, commands::check_name};

impl CatalogState {
    pub(super) fn stage_table(
        &mut self,
        name: &TableName,
        retention_s: Option<u64>,
        default_retention_s: u64,
        is_overwrite: bool,
    ) -> Result<Arc<TableInfo>> {
        check_name("table", &name.name)?;
        self.check_namespace_exists(&name.namespace)?;
        let replaced_info = self.find_replaced_table(name, is_overwrite)?;
        let settings = self.derive_settings(replaced_info, retention_s, default_retention_s);
        let staged_name = name.build_staged_name(TableId(self.next_table_id));
        let info =
            self.add_empty_table(&staged_name, settings.retention_s, &settings.properties)?;
        self.get_table_mut(info.id)?.origin = TableOrigin::Staging;
        if settings.is_retention_chosen {
            self.record_chosen_retention(info.id)?;
        }
        Ok(info)
    }

    pub(super) fn publish_table(
        &mut self,
        table_id: TableId,
        is_overwrite: bool,
        expected_table_id: Option<TableId>,
        context: &CommandContext,
    ) -> Result<Arc<TableInfo>> {
        let info = self.get_table_info(table_id)?;
        if let Some(name) = info.name.parse_staged_name() {
            ensure!(info.is_created, InvalidInput, "table {table_id} has no version");
            self.check_name_owner(&name, expected_table_id)?;
            let replaced_info = self.find_replaced_table(&name, is_overwrite)?;
            let replaced_id = replaced_info.map(|info| info.id);
            if context.inheritance.is_some_and(|it| it.inherits_key) {
                self.check_inherited_key(&name, table_id, replaced_id)?;
            }
            let settings = context.inheritance.map(|it| {
                self.derive_settings(replaced_info, it.retention_s, context.default_retention_s)
            });
            replaced_id.map_or(Ok(()), |id| self.remove_table(id, true))?;
            if let Some(settings) = &settings {
                let retention = &mut self.get_table_mut(table_id)?.retention;
                *retention = Retention::new(settings.retention_s, 0);
                retention.is_inherited = Some(!settings.is_retention_chosen);
            }
            self.update_table_info(table_id, |info| {
                info.name = name;
                if let Some(settings) = settings {
                    info.retention_s = settings.retention_s;
                    info.properties = settings.properties.into();
                }
            });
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
    fn find_replaced_table(
        &self,
        name: &TableName,
        is_overwrite: bool,
    ) -> Result<Option<&TableInfo>> {
        match self.metadata.table_ids.get(name).and_then(|id| self.metadata.tables.get(id)) {
            Some(info) if info.is_created && !is_overwrite => {
                Err(error!(AlreadyExists, "table {name} already exists"))
            }
            info => Ok(info.map(AsRef::as_ref)),
        }
    }
}
