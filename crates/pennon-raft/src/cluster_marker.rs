//! A second record of the cluster id, in the name of an empty file.
//!
//! A snapshot does not name its cluster. Without the marker, a directory that has lost the start of
//! its log would take the id of whichever cluster it joins, and could lead it with a foreign state.

use std::io;

use crate::{
    FileSystem,
    file_system::{format_file_name, list_numbered_files},
};

const PREFIX: &str = "cluster-";

/// Precedes the first snapshot, and follows the sync of `cluster_id` in the log. Blocks.
pub fn write_cluster_marker(file_system: &dyn FileSystem, cluster_id: u64) -> io::Result<()> {
    if read_cluster_marker(file_system)? == Some(cluster_id) {
        return Ok(());
    }
    for earlier_id in list_numbered_files(file_system, PREFIX)? {
        file_system.remove_file(&format_file_name(PREFIX, earlier_id))?;
    }
    file_system.create_file(&format_file_name(PREFIX, cluster_id))?.sync_data()?;
    file_system.sync_directory()
}

/// Blocks.
pub fn read_cluster_marker(file_system: &dyn FileSystem) -> io::Result<Option<u64>> {
    Ok(list_numbered_files(file_system, PREFIX)?.pop())
}
