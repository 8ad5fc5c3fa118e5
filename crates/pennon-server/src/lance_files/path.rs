//! What each key in a table's directory means.

use pennon_core::{
    FragmentId, NodeId, Result, TableId, Version, ensure, error, layout::FILE_NAME_PREFIX,
};
use pennon_lance::{parse_deletion_file_name, parse_manifest_name};

pub const VERSIONS_DIRECTORY: &str = "_versions/";
pub const REFS_DIRECTORY: &str = "_refs/";
pub const TAGS_DIRECTORY: &str = "_refs/tags/";
pub const TAG_SUFFIX: &str = ".json";
const STAGING_E_TAG_PREFIX: &str = "staged-on-";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ObjectPath<'a> {
    Manifest(Version),
    StagedManifest(Version),
    Tag(&'a str),
    /// Any other key in `_versions/` or `_refs/`, such as a detached version or a branch.
    Reserved,
    /// Uploads are discarded, since each manifest holds its transaction.
    Transaction,
    GeneratedDeletionFile(FragmentId, Version),
    /// The name of a data file that Pennon wrote.
    GeneratedDataFile(&'a str),
    /// A data, deletion or index file that a client may create.
    ClientFile,
    /// Any other object of a registered table.
    ReadOnlyFile,
}

impl<'a> ObjectPath<'a> {
    /// Refuses a key outside `location`.
    pub fn parse(table_id: TableId, location: &str, key: &'a str) -> Result<Self> {
        let path = strip_location(location, key)?;
        ensure!(
            path.split('/').all(|component| !matches!(component, "" | "." | ".."))
                && !path.contains(|character: char| character.is_control() || character == '\\'),
            PermissionDenied,
            "the key {key:?} is not a normalized path"
        );
        if let Some(name) = path.strip_prefix(VERSIONS_DIRECTORY) {
            return Ok(parse_version_name(name).unwrap_or(Self::Reserved));
        }
        if path.starts_with(REFS_DIRECTORY) {
            let tag =
                path.strip_prefix(TAGS_DIRECTORY).and_then(|name| name.strip_suffix(TAG_SUFFIX));
            return Ok(tag.map_or(Self::Reserved, Self::Tag));
        }
        Ok(match path.split_once('/') {
            Some(("data", name)) if name.starts_with(FILE_NAME_PREFIX) => {
                Self::GeneratedDataFile(name)
            }
            Some(("_deletions", name)) => match parse_deletion_file_name(table_id, name) {
                Some((fragment_id, version)) => Self::GeneratedDeletionFile(fragment_id, version),
                None => Self::ClientFile,
            },
            Some(("data" | "_indices", _)) => Self::ClientFile,
            Some(("_transactions", _)) => Self::Transaction,
            _ => Self::ReadOnlyFile,
        })
    }
}

pub fn strip_location<'a>(location: &str, key: &'a str) -> Result<&'a str> {
    key.strip_prefix(location).and_then(|path| path.strip_prefix('/')).ok_or_else(|| {
        error!(PermissionDenied, "{key:?} is outside the table's directory \"{location}/\"")
    })
}

/// A staged manifest is named as the final one, followed by a hyphen and a UUID.
fn parse_version_name(name: &str) -> Option<ObjectPath<'static>> {
    match name.split_once('-') {
        None => parse_manifest_name(name).map(ObjectPath::Manifest),
        Some((final_name, _)) => parse_manifest_name(final_name).map(ObjectPath::StagedManifest),
    }
}

/// A client passes this ETag to `version/create`, which may reach another node.
pub fn format_staging_e_tag(node_id: NodeId) -> String {
    format!("{STAGING_E_TAG_PREFIX}{node_id}")
}

pub fn parse_staging_node_id(e_tag: &str) -> Option<NodeId> {
    e_tag.trim_matches('"').strip_prefix(STAGING_E_TAG_PREFIX)?.parse().ok().map(NodeId)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_outside_the_location_are_refused() {
        for key in ["t", "t2/data/a", "t/../u/data/a", "t/data/../../u", "t//a", "t/", "t/a\\b"] {
            assert!(ObjectPath::parse(TableId(1), "t", key).is_err(), "{key}");
        }
    }

    #[test]
    fn only_client_files_are_classified_as_writable() {
        for (key, expected) in [
            ("t/_versions/18446744073709551614.manifest", ObjectPath::Manifest(Version(1))),
            ("t/_versions/7.manifest-a-b", ObjectPath::StagedManifest(Version(7))),
            ("t/_versions/d9223372036854775809.manifest", ObjectPath::Reserved),
            ("t/_refs/branches/a.json", ObjectPath::Reserved),
            ("t/_refs/tags/a.json", ObjectPath::Tag("a")),
            ("t/data/pennon-1.lance", ObjectPath::GeneratedDataFile("pennon-1.lance")),
            ("t/data/a.lance", ObjectPath::ClientFile),
            ("t/_deletions/1-2-3.arrow", ObjectPath::ClientFile),
            ("t/tree/branch/data/a.lance", ObjectPath::ReadOnlyFile),
        ] {
            assert_eq!(ObjectPath::parse(TableId(1), "t", key), Ok(expected));
        }
    }
}
