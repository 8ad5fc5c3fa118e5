//! The file that stops Lance's cleanup in a directory that has a manifest without the fence.
//!
//! The cleanup of Lance 13 and older checks no flag of the manifests that it reads. It first reads
//! every branch file, and fails on one that is malformed. The name of a guard holds its table's id,
//! so a late DELETE cannot remove that of the directory's next table.
//!
//! The backup of a tag file that a deregistration deletes is named after the guard, and is deleted with it.

use xxhash_rust::xxh3::xxh3_128;

use crate::TableId;

const PATH_PREFIX: &str = "_refs/branches/pennon-guard-";
const PATH_SUFFIX: &str = ".json";
/// A JSON string, which Lance quotes in its error.
pub const GUARD_CONTENTS: &str = r#""Pennon manages this table, and deletes its files. Deregister it to clean it up with Lance.""#;
/// The random field of a tag file that a deregistration is about to replace or delete.
pub const TAG_MARK_FIELD: &str = "pennonChange";

pub fn format_guard_prefix(location: &str) -> String {
    format!("{location}/{PATH_PREFIX}")
}

pub fn format_guard_key(location: &str, table_id: TableId) -> String {
    format!("{}{table_id}{PATH_SUFFIX}", format_guard_prefix(location))
}

/// It holds a hash of `tag`, because MinIO limits a path segment to 255 bytes.
pub fn format_tag_backup_key(location: &str, table_id: TableId, tag: &str) -> String {
    format!("{}{table_id}.{:032x}.tag", format_guard_prefix(location), xxh3_128(tag.as_bytes()))
}

/// The table that wrote `key`, if that is a guard or a tag backup of `location`.
pub fn parse_guard_key(location: &str, key: &str) -> Option<TableId> {
    let (digits, _) = key.strip_prefix(&format_guard_prefix(location))?.split_once('.')?;
    digits.parse().ok().map(TableId)
}
