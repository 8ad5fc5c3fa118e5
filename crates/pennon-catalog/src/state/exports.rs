//! The objects that exports and deregistrations write into a table's directory.
//!
//! Lance reads a manifest as soon as it exists, so its writer has the catalog protect the manifest
//! and its objects first. They stay until a later version is recorded as exported, whatever becomes
//! of that writer and whatever another one records meanwhile.

use std::{collections::BTreeSet, sync::Arc};

use pennon_core::{LeaseId, Result, TableId, Version, ensure, error};
use pennon_proto::catalog::LeaseKind;

use super::{CatalogState, CommandContext, Deferral, StoredObject, TableRecord, table::Export};

impl CatalogState {
    pub(super) fn protect_exported_objects(
        &mut self,
        table_id: TableId,
        version: Version,
        object_keys: &[String],
        deregistration_lease_id: Option<LeaseId>,
        context: &CommandContext,
    ) -> Result<()> {
        let objects = self.parse_exported_objects(table_id, object_keys)?;
        if self.is_replaying_version_2() {
            return self.get_table_mut(table_id)?.replay_protection(version, &objects);
        }
        let table = self.get_table(table_id)?;
        match deregistration_lease_id {
            Some(lease_id) => table.check_deregistration_lease(lease_id)?,
            None => table.check_not_frozen()?,
        }
        table.check_export(version, &objects)?;
        self.add_pin(table_id, context)?;
        let protected_objects = &mut self.get_table_mut(table_id)?.protected_objects;
        let earlier_objects = protected_objects.remove(&version).unwrap_or_default();
        protected_objects.insert(version, merge_objects(&earlier_objects, &objects));
        Ok(())
    }

    pub(super) fn record_export(
        &mut self,
        table_id: TableId,
        version: Version,
        object_keys: &[String],
        context: &CommandContext,
    ) -> Result<()> {
        let table = self.get_table(table_id)?;
        let status = table.get_status();
        let (exported_version, archived_version) =
            (status.exported_version.unwrap_or_default(), status.archived_version);
        // Version 1 is a new table's fence. A restore omits a table that has no archived version.
        let max_version = archived_version.max(exported_version).max(Version::FIRST);
        ensure!(
            (exported_version..=max_version).contains(&version),
            InvalidInput,
            "version {version} is not between exported version {exported_version} and archived version {archived_version}"
        );
        let mut objects = Arc::from(self.parse_exported_objects(table_id, object_keys)?);
        if self.is_replaying_version_2() {
            table.check_version_2_export(version, &objects)?;
        } else {
            table.check_not_frozen()?;
            table.check_export(version, &objects)?;
            // The version has one manifest, which any of its writers may have written.
            let export = table.export.as_ref().filter(|export| export.version == version);
            let recorded_objects = export.map(|export| &export.objects);
            for other_objects in
                table.protected_objects.get(&version).iter().chain(&recorded_objects)
            {
                objects = merge_objects(&objects, other_objects);
            }
        }
        self.add_pin(table_id, context)?;
        let clock_ms = self.floors.clock_ms;
        let rechecks_copies = !self.is_replaying_version_3();
        let table = self.get_table_mut(table_id)?;
        if rechecks_copies {
            table.recheck_replaced_copies(version, &objects, clock_ms);
        }
        table.set_export(Export { version, objects }, clock_ms);
        Ok(())
    }

    /// The result is sorted.
    fn parse_exported_objects(
        &self,
        table_id: TableId,
        object_keys: &[String],
    ) -> Result<Vec<StoredObject>> {
        let prefix = format!("{}/", self.get_table_info(table_id)?.location);
        let parse_key = |key: &String| {
            let object = key.strip_prefix(&prefix).map(StoredObject::from_relative_key);
            object.ok_or_else(|| error!(InvalidInput, "key {key:?} is not under {prefix:?}"))
        };
        let mut objects = object_keys.iter().map(parse_key).collect::<Result<Vec<_>>>()?;
        objects.sort_unstable();
        Ok(objects)
    }
}

impl TableRecord {
    /// The objects of the recorded export, and the protected ones.
    pub fn iter_exported_objects(&self) -> impl Iterator<Item = &StoredObject> {
        self.iter_export_lists().flatten()
    }

    pub(super) fn is_exported_object(&self, object: &StoredObject) -> bool {
        self.iter_export_lists().any(|objects| objects.binary_search(object).is_ok())
    }

    fn iter_export_lists(&self) -> impl Iterator<Item = &[StoredObject]> {
        let recorded_objects = self.export.iter().map(|export| &export.objects);
        recorded_objects.chain(self.protected_objects.values()).map(|objects| &objects[..])
    }

    /// A mark outlives an export, so this refuses every object that was deleted after its write.
    fn check_export(&self, version: Version, objects: &[StoredObject]) -> Result<()> {
        let exported_version = self.get_status().exported_version.unwrap_or_default();
        ensure!(version >= exported_version, Conflict, "version {exported_version} is exported");
        self.check_unmarked_since(objects, 0)
    }

    /// The export of `version` includes the manifests that a failed deregistration rewrote for older
    /// versions. The copies that those named before must not wait for the next export.
    fn recheck_replaced_copies(
        &mut self,
        version: Version,
        objects: &[StoredObject],
        clock_ms: u64,
    ) {
        let versions = objects.iter().filter_map(StoredObject::get_manifest_version);
        let versions = BTreeSet::from_iter(versions.filter(|other| *other < version));
        if versions.is_empty() {
            return;
        }
        for (object, deferral) in &self.garbage.deferred.clone() {
            if matches!(deferral, Deferral::Pin(version) if versions.contains(version)) {
                self.garbage.deferred.insert(object.clone(), Deferral::Horizon(clock_ms));
            }
        }
    }

    /// Moves the objects of earlier versions that `export` does not list to the garbage list.
    fn set_export(&mut self, export: Export, clock_ms: u64) {
        let (earlier_exports, later_exports) = self.protected_objects.split(&export.version);
        self.protected_objects = later_exports;
        let next_version = self.get_version().get_next();
        let previous_objects = self.export.iter().map(|previous| &previous.objects);
        for objects in previous_objects.chain(earlier_exports.values()) {
            let is_released =
                |object: &&StoredObject| export.objects.binary_search(object).is_err();
            for object in objects.iter().filter(is_released) {
                self.garbage.add_exported_object(object.clone(), next_version, clock_ms);
            }
        }
        self.export = Some(export);
    }

    /// Format versions 1 and 2 wrote deleted keys again, under a reader lease.
    fn check_version_2_export(&self, version: Version, objects: &[StoredObject]) -> Result<()> {
        let leases = self.leases.values().filter(|lease| lease.kind == LeaseKind::Reader(version));
        let started_at_ms = leases.map(|lease| lease.acquired_at_ms).min().unwrap_or(0);
        self.check_unmarked_since(objects, started_at_ms)
    }

    /// Format version 2 added the objects to the recorded export.
    fn replay_protection(&mut self, version: Version, objects: &[StoredObject]) -> Result<()> {
        self.check_version_2_export(version, objects)?;
        if let Some(export) = &mut self.export {
            export.objects = merge_objects(&export.objects, objects);
        }
        Ok(())
    }

    fn check_unmarked_since(&self, objects: &[StoredObject], time_ms: u64) -> Result<()> {
        let is_marked =
            |object: &&StoredObject| self.garbage.marks.is_marked_since(object, time_ms);
        let Some(object) = objects.iter().find(is_marked) else { return Ok(()) };
        Err(error!(Expired, "cleanup has deleted {}; try again later", object.get_key(".")))
    }
}

/// The sorted union.
fn merge_objects(left: &[StoredObject], right: &[StoredObject]) -> Arc<[StoredObject]> {
    let mut objects = [left, right].concat();
    objects.sort();
    objects.dedup();
    objects.into()
}
