//! The names of manifests and of generated deletion files.

use pennon_core::{FragmentId, Version};

/// The `id` of every generated deletion file, "pennon" in ASCII. Lance picks its ids at random.
pub(crate) const GENERATED_DELETION_FILE_ID: u64 = 0x7065_6e6e_6f6e;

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
pub fn format_deletion_file_name(fragment_id: FragmentId, version: Version) -> String {
    format!("{fragment_id}-{version}-{GENERATED_DELETION_FILE_ID}.bin")
}

/// The inverse of [`format_deletion_file_name`]. A Lance client's file gives `None`.
///
/// The version may have expired while later versions still name the file. The oldest retained
/// version then has the same deletions.
pub fn parse_deletion_file_name(name: &str) -> Option<(FragmentId, Version)> {
    let mut numbers = name.split('-');
    let fragment_id = FragmentId(numbers.next()?.parse().ok()?);
    let version = Version(numbers.next()?.parse().ok()?);
    (format_deletion_file_name(fragment_id, version) == name).then_some((fragment_id, version))
}
