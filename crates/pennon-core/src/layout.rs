//! Store keys, and the names that generated manifests give to data files.

use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_128;

use crate::{
    DataFile, FileId, FileLocation, Result, SharedObjectId, TableId, TableInfo, ensure, error,
};

/// The key prefix of the tables that are created through Pennon.
pub const TABLE_PREFIX: &str = "tables";
/// The key prefix of shared objects.
pub const SHARED_OBJECT_PREFIX: &str = "_pennon/shared";
/// A restore of the catalog that reused version numbers wrote this object. No current one does.
pub const RESTORE_MARKER_KEY: &str = "_pennon/last-restore";
/// The start of the name of every data file that Pennon writes.
pub const FILE_NAME_PREFIX: &str = "pennon-";
const FILE_NAME_SUFFIX: &str = ".lance";
/// The writer feature flag of an exported manifest. Lance does not know it, and so refuses to commit.
pub const EXPORTED_MANIFEST_FLAG: u64 = 1 << 62;
/// The library that the manifests of Pennon name as their writer.
pub const WRITER_LIBRARY: &str = "pennon";

pub fn get_default_table_location(table_id: TableId) -> String {
    format!("{TABLE_PREFIX}/{table_id}.lance")
}

/// The id whose default location is `key` or contains it.
pub fn parse_default_table_id(key: &str) -> Option<TableId> {
    let directory = key.strip_prefix(TABLE_PREFIX)?.strip_prefix('/')?.split('/').next()?;
    let digits = directory.strip_suffix(".lance")?;
    digits.parse().ok().map(TableId).filter(|id| id.to_string() == digits)
}

/// If so, the table was neither registered nor restored, and no other history has used its location.
pub fn has_default_location(info: &TableInfo) -> bool {
    info.location == get_default_table_location(info.id)
}

/// The object that the recovery with this incarnation `number` writes before it imports a table.
pub fn get_incarnation_key(number: u64) -> String {
    format!("_pennon/incarnations/{number:020}")
}

/// The keys of shared objects sort by upload epoch.
pub fn get_shared_object_key(object_id: SharedObjectId) -> String {
    format!("{SHARED_OBJECT_PREFIX}/{}", object_id.0.simple())
}

/// The name of a [`FileLocation::Standalone`] file in its table's `data` directory.
pub fn format_standalone_file_name(file_id: FileId) -> String {
    format!("{FILE_NAME_PREFIX}{}{FILE_NAME_SUFFIX}", file_id.0.simple())
}

pub fn get_standalone_object_key(table_location: &str, file_id: FileId) -> String {
    format!("{table_location}/data/{}", format_standalone_file_name(file_id))
}

/// The key of the object that holds `file`, and the file's offset in it.
pub fn get_object_key(table_location: &str, file: &DataFile) -> (String, u64) {
    match &file.location {
        FileLocation::Standalone => (get_standalone_object_key(table_location, file.id), 0),
        FileLocation::Shared { object_id, offset } => (get_shared_object_key(*object_id), *offset),
        FileLocation::External { path } => (format!("{table_location}/data/{path}"), 0),
    }
}

fn compute_external_file_id(path: &str, name_epoch: u64) -> FileId {
    FileId(Uuid::from_u128(xxh3_128(path.as_bytes()).wrapping_add(name_epoch.into())))
}

/// The number of the [`crate::NameEpoch`] in which an external `file` was committed, and otherwise 0.
pub fn get_file_name_epoch(file: &DataFile) -> u64 {
    let FileLocation::External { path } = &file.location else { return 0 };
    file.id.0.as_u128().wrapping_sub(compute_external_file_id(path, 0).0.as_u128()) as u64
}

/// Converts the data files of one table to and from their names in manifests.
///
/// The name of a file in a shared object holds its range, so the gateway needs no lookup. The
/// object also holds other tables' files, so the name ends in a MAC that binds it to the table.
#[derive(Clone)]
pub struct FileNamer {
    mac_key: [u8; 32],
    name_epoch: u64,
}

impl FileNamer {
    pub fn new(cluster_secret: &str, table_id: TableId) -> Self {
        let key_material = [&table_id.0.to_le_bytes(), cluster_secret.as_bytes()].concat();
        Self {
            mac_key: blake3::derive_key("pennon shared file name 1", &key_material),
            name_epoch: 0,
        }
    }

    /// Sets the number of the [`crate::NameEpoch`] that the ids of parsed external files include.
    #[must_use]
    pub fn with_name_epoch(self, name_epoch: u64) -> Self {
        Self { name_epoch, ..self }
    }

    pub fn format_file_name(&self, file: &DataFile) -> String {
        match &file.location {
            FileLocation::Standalone => format_standalone_file_name(file.id),
            FileLocation::External { path } => path.clone(),
            FileLocation::Shared { object_id, offset } => {
                let (file_id, object_id) = (file.id.0.simple(), object_id.0.simple());
                let fields = format!("{file_id}-{object_id}-{offset}-{}", file.size_bytes);
                format!(
                    "{FILE_NAME_PREFIX}{fields}-{:032x}{FILE_NAME_SUFFIX}",
                    self.compute_mac(&fields)
                )
            }
        }
    }

    /// The id and location of a file and, if it is in a shared object, its size. A name that does
    /// not start with [`FILE_NAME_PREFIX`] is external.
    pub fn parse_file_name(&self, name: &str) -> Result<(FileId, FileLocation, Option<u64>)> {
        if name.starts_with(FILE_NAME_PREFIX) {
            return self
                .parse_generated_name(name)
                .ok_or_else(|| error!(NotFound, "{name:?} is not a data file of this table"));
        }
        self.parse_external_name(name)
    }

    /// As [`Self::parse_file_name`], but another table's name for a shared file is external too. A copy
    /// of that table has an object of this name in its own directory.
    pub fn parse_stored_file_name(
        &self,
        name: &str,
    ) -> Result<(FileId, FileLocation, Option<u64>)> {
        self.parse_generated_name(name).map_or_else(|| self.parse_external_name(name), Ok)
    }

    fn parse_external_name(&self, name: &str) -> Result<(FileId, FileLocation, Option<u64>)> {
        ensure!(
            name.split('/').all(|component| !matches!(component, "" | "." | "..")),
            InvalidInput,
            "the data file path {name:?} is not a relative path inside the table"
        );
        let id = compute_external_file_id(name, self.name_epoch);
        Ok((id, FileLocation::External { path: name.to_owned() }, None))
    }

    fn parse_generated_name(&self, name: &str) -> Option<(FileId, FileLocation, Option<u64>)> {
        let stem = name.strip_prefix(FILE_NAME_PREFIX)?.strip_suffix(FILE_NAME_SUFFIX)?;
        let Some((fields, mac)) = stem.rsplit_once('-') else {
            let id = FileId(stem.parse().ok()?);
            let is_canonical = format_standalone_file_name(id) == name;
            return is_canonical.then_some((id, FileLocation::Standalone, None));
        };
        // Integers compare in constant time.
        if u128::from_str_radix(mac, 16).ok()? ^ self.compute_mac(fields) != 0 {
            return None;
        }
        let mut fields = fields.split('-');
        let id = FileId(fields.next()?.parse().ok()?);
        let object_id = SharedObjectId(fields.next()?.parse().ok()?);
        let location = FileLocation::Shared { object_id, offset: fields.next()?.parse().ok()? };
        Some((id, location, Some(fields.next()?.parse().ok()?)))
    }

    /// Changes with the secret that signs the names, and reveals nothing of it.
    pub fn compute_fingerprint(&self) -> u64 {
        self.compute_mac("fingerprint") as u64
    }

    fn compute_mac(&self, fields: &str) -> u128 {
        let hash = blake3::keyed_hash(&self.mac_key, fields.as_bytes());
        u128::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
    }
}
