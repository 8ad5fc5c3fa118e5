//! A table's directory as Lance clients see it: the meaning of each key, and the generated files.

mod deletion_search;
mod generated;
mod path;
mod virtual_files;

pub use generated::{
    GeneratedFiles, MAX_UNRESERVED_MANIFEST_BYTES, TagFile, find_tag_file, get_deletion_file,
    get_manifest, get_manifest_key,
};
pub use path::{
    ObjectPath, REFS_DIRECTORY, TAG_SUFFIX, TAGS_DIRECTORY, VERSIONS_DIRECTORY,
    format_staging_e_tag, parse_staging_node_id, strip_location,
};
pub use virtual_files::{ListingSnapshot, VIRTUAL_FILE_DIRECTORIES, VirtualFiles};
