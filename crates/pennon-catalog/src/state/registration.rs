//! Adding tables to the catalog.

use std::{collections::BTreeMap, sync::Arc};

use pennon_core::{
    Delta, Result, TableId, TableInfo, TableName, TableState, Version, ensure, error, layout,
    stored_format::FormatVersion,
};
use pennon_proto::catalog::{MetadataChange, Registration};

use super::{
    CatalogState, Pin, Retention, TableRecord,
    commands::{CommandContext, check_name, check_properties},
    initial_placement::build_initial_placement,
    stored_object::{StoredObject, iter_added_objects, list_objects},
    table::Export,
};

/// The start of the keys of the archive and of shared objects.
const RESERVED_KEY_PREFIX: &str = "_pennon";

impl CatalogState {
    pub(super) fn declare_table(
        &mut self,
        name: &TableName,
        retention_s: u64,
        properties: &BTreeMap<String, String>,
    ) -> Result<Arc<TableInfo>> {
        check_properties(properties)?;
        self.check_new_table_name(name)?;
        self.add_empty_table(name, retention_s, properties)
    }

    /// The caller has checked `name`.
    pub(super) fn add_empty_table(
        &mut self,
        name: &TableName,
        retention_s: u64,
        properties: &BTreeMap<String, String>,
    ) -> Result<Arc<TableInfo>> {
        let table_id = TableId(self.next_table_id);
        let location = layout::get_default_table_location(table_id);
        let info = self.build_table_info(name, location, retention_s, properties)?;
        let state = TableState::new_uncommitted(table_id);
        let table = TableRecord::new(state, Retention::new(retention_s, 0), self.floors.clock_ms);
        Ok(self.insert_table(info, table))
    }

    pub(super) fn register_table(
        &mut self,
        registration: &Registration,
        context: &CommandContext,
    ) -> Result<Arc<TableInfo>> {
        let Registration {
            name,
            location,
            tagged_states,
            oldest_state,
            deltas,
            tags,
            properties,
            ..
        } = registration;
        self.check_location(location)?;
        ensure!(oldest_state.version >= Version::FIRST, InvalidInput, "the table has no version");
        let (table_id, clock_ms) = (TableId(self.next_table_id), self.floors.clock_ms);
        // Later commits inherit a timestamp from the future, and would stay in memory until then.
        let max_timestamp_ms = match self.is_replaying_version_3() {
            true => u64::MAX,
            false => clock_ms.max(context.now_ms),
        };
        let import_state = |state: &TableState| {
            let timestamp_ms = state.timestamp_ms.min(max_timestamp_ms);
            TableState { table_id, timestamp_ms, ..state.clone() }
        };
        let state = import_state(oldest_state);
        let retention_s = context.default_retention_s;
        let mut table = TableRecord::new(state, Retention::new(retention_s, clock_ms), clock_ms);
        table.retention.manifest_time_ms = context.manifest_time_ms;
        let successors = tagged_states.iter().skip(1).chain([oldest_state]);
        for (state, successor) in tagged_states.iter().zip(successors) {
            ensure!(
                state.version < successor.version,
                InvalidInput,
                "the tagged versions are not ascending"
            );
            table.garbage.record_gap(state, successor);
            table.pins.insert(state.version, Pin::from_state(state).into());
            table.unarchived_excerpts.insert(state.version, import_state(state));
        }
        for delta in deltas {
            let timestamp_ms = delta.timestamp_ms.min(max_timestamp_ms);
            let result = table.apply_delta(
                Arc::new(Delta { table_id, timestamp_ms, ..delta.clone() }),
                self.is_replaying_version_1(),
            );
            result.map_err(|cause| error!(InvalidInput, "the history is inconsistent: {cause}"))?;
        }
        if !self.is_replaying_version_3() {
            table.retention.max_registered_name_ms = find_max_name_ms(registration);
            table.history.date_backfill(table.get_version(), 0);
        }
        if !self.is_replaying_version_1() {
            table.retention.fence_version = table.get_version();
        }
        if self.log_format_version >= FormatVersion::V3 {
            table.bucket_tags = tags.clone().into_iter().collect();
            table.has_registered_bucket_tags = true;
            table.registered_tags = tags.into();
        }
        table.export = Some(Export { version: table.get_version(), objects: Arc::default() });
        let mut info = self.build_table_info(name, location.clone(), retention_s, properties)?;
        info.adoption_incarnation = self.recovery.incarnation;
        info.may_repeat_versions = registration.was_read_only && self.recovery.incarnation > 0;
        // An older version that is not among `tagged_states` has lost its manifest or a file.
        let is_kept = |version: &Version| {
            self.is_replaying_version_3()
                || *version >= oldest_state.version
                || table.pins.contains_key(version)
        };
        info.tags = tags.clone().into_iter().filter(|(_, version)| is_kept(version)).collect();
        for version in table.iter_named_versions(&info).collect::<Vec<_>>() {
            let pin = match table.history.get_delta(version) {
                Some(delta) => Pin::from_delta(&delta),
                None if table.pins.contains_key(&version) => continue,
                None if version == oldest_state.version => Pin::from_state(oldest_state),
                None => {
                    return Err(error!(VersionNotFound, "a tag names missing version {version}"));
                }
            };
            table.pins.insert(version, pin.into());
        }
        self.check_new_table_name(name)?;
        self.name_history.record_registration(table_id, registration);
        Ok(self.insert_table(info, table))
    }

    /// The checks of a registration that need nothing from the bucket.
    pub fn check_new_table(
        &self,
        name: &TableName,
        location: &str,
        properties: &BTreeMap<String, String>,
    ) -> Result<()> {
        self.check_location(location)?;
        check_properties(properties)?;
        self.check_new_table_name(name)
    }

    pub(super) fn check_new_table_name(&self, name: &TableName) -> Result<()> {
        check_name("table", &name.name)?;
        self.check_namespace_exists(&name.namespace)?;
        ensure!(
            !self.metadata.table_ids.contains_key(name),
            AlreadyExists,
            "table {name} already exists"
        );
        Ok(())
    }

    /// `table` must have been built with the next table id.
    pub(super) fn add_table(
        &mut self,
        info: TableInfo,
        table: TableRecord,
    ) -> Result<Arc<TableInfo>> {
        self.check_new_table_name(&info.name)?;
        Ok(self.insert_table(info, table))
    }

    fn insert_table(&mut self, info: TableInfo, table: TableRecord) -> Arc<TableInfo> {
        let id = TableId(self.next_table_id);
        self.next_table_id += 1;
        let info =
            Arc::new(TableInfo { id, is_created: table.get_version() >= Version::FIRST, ..info });
        self.activate_table(info.clone(), Arc::new(table));
        info
    }

    /// Makes a new or an undropped table visible.
    pub(super) fn activate_table(&mut self, info: Arc<TableInfo>, table: Arc<TableRecord>) {
        let id = info.id;
        self.tables.insert(id, table);
        self.locations.insert(&info.location, id);
        self.publish_name_epoch(id);
        self.change_metadata(MetadataChange::Table(id, Some(info)));
        let placement =
            Arc::new(build_initial_placement(id, &self.metadata, self.is_replaying_version_3()));
        self.change_metadata(MetadataChange::Placement(id, Some(placement)));
    }

    /// Cleanup deletes under a location, so no two tables may share any part of one.
    pub fn check_location(&self, location: &str) -> Result<()> {
        ensure!(
            location.split('/').all(|component| !matches!(component, "" | "." | ".."))
                && !location.starts_with(RESERVED_KEY_PREFIX)
                && location != layout::TABLE_PREFIX,
            InvalidInput,
            "{location:?} is not a valid table location"
        );
        ensure!(
            self.iter_overlapping_tables(location).next().is_none(),
            AlreadyExists,
            "location {location:?} overlaps that of another table, or of a dropped table that is kept for its retention and can be undropped"
        );
        Ok(())
    }

    fn build_table_info(
        &self,
        name: &TableName,
        location: String,
        retention_s: u64,
        properties: &BTreeMap<String, String>,
    ) -> Result<TableInfo> {
        check_properties(properties)?;
        Ok(TableInfo {
            id: TableId::default(),
            name: name.clone(),
            location,
            is_created: false,
            retention_s,
            is_compaction_paused: false,
            tags: Default::default(),
            properties: properties.into(),
            adoption_incarnation: 0,
            may_repeat_versions: false,
            row_ttl: None,
            purge: None,
            tracks_row_id_reuse: self.log_format_version >= FormatVersion::V6,
        })
    }
}

/// The highest timestamp in the name of a file that a cluster has written.
fn find_max_name_ms(
    Registration { tagged_states, oldest_state, deltas, .. }: &Registration,
) -> u64 {
    let objects = tagged_states.iter().chain([oldest_state]).flat_map(list_objects);
    let objects = objects.chain(deltas.iter().flat_map(|delta| iter_added_objects(&delta.change)));
    let get_name_ms = |object| match object {
        StoredObject::Standalone(id) => id.get_timestamp_ms(),
        _ => 0,
    };
    objects.map(get_name_ms).max().unwrap_or(0)
}
