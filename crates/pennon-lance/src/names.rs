//! The names of manifests and of generated deletion files.

use pennon_core::{FragmentId, TableId, Version};
use xxhash_rust::xxh3::xxh3_64;

/// "pennon" in ASCII: the `id` of every table's generated deletion files in the manifests that open
/// handles and registered directories may hold from an earlier release.
const LEGACY_DELETION_FILE_ID: u64 = 0x7065_6e6e_6f6e;

/// The `id` of the generated deletion files of a table. Lance picks its own ids at random, and caches
/// a file by its location and name, which a later table at that location must therefore not repeat.
pub(crate) fn compute_deletion_file_id(table_id: TableId) -> u64 {
    xxh3_64(&table_id.0.to_le_bytes())
}

pub(crate) fn is_generated_deletion_file_id(table_id: TableId, file_id: u64) -> bool {
    [compute_deletion_file_id(table_id), LEGACY_DELETION_FILE_ID].contains(&file_id)
}

/// The name of a manifest in `_versions/`, in Lance's V2 scheme, which sorts the newest first.
pub fn format_manifest_name(version: Version) -> String {
    format!("{:020}.manifest", u64::MAX - version.0)
}

/// Parses a name in Lance's V1 or V2 scheme. Staged and detached manifests give `None`.
pub fn parse_manifest_name(name: &str) -> Option<Version> {
    let digits = name.strip_suffix(".manifest")?;
    let number: u64 = digits.parse().ok().filter(|_| !digits.starts_with('+'))?;
    Some(Version(if digits.len() == 20 { u64::MAX - number } else { number }))
}

/// The name in `_deletions/` of the generated file of a fragment's [`pennon_core::Deletions`],
/// where `version` is their `version`.
pub fn format_deletion_file_name(
    table_id: TableId,
    fragment_id: FragmentId,
    version: Version,
) -> String {
    format!("{fragment_id}-{version}-{}.bin", compute_deletion_file_id(table_id))
}

/// The inverse of [`format_deletion_file_name`]. A Lance client's file gives `None`.
///
/// The version may have expired while later versions still name the file. The oldest retained
/// version then has the same deletions.
pub fn parse_deletion_file_name(table_id: TableId, name: &str) -> Option<(FragmentId, Version)> {
    let stem = name.strip_suffix(".bin")?;
    let mut numbers = stem.split('-');
    let fragment_id = FragmentId(numbers.next()?.parse().ok()?);
    let version = Version(numbers.next()?.parse().ok()?);
    let file_id = numbers.next()?.parse().ok()?;
    let is_canonical = format!("{fragment_id}-{version}-{file_id}") == stem;
    (is_canonical && is_generated_deletion_file_id(table_id, file_id))
        .then_some((fragment_id, version))
}
