//! The marker of a directory that has lost durable records to corruption, or has been emptied.
//!
//! It is written before anything is discarded or copied, and removed once the node has caught up,
//! so that a partial log never looks like an intact disk.

use std::io;

use crate::FileSystem;

const MARKER_NAME: &str = "damaged";

/// Blocks.
pub fn mark_damaged(file_system: &dyn FileSystem) -> io::Result<()> {
    file_system.create_file(MARKER_NAME)?.sync_data()?;
    file_system.sync_directory()
}

/// Blocks.
pub fn is_marked_damaged(file_system: &dyn FileSystem) -> io::Result<bool> {
    Ok(file_system.list_files()?.iter().any(|name| name == MARKER_NAME))
}

/// Blocks.
pub fn clear_damage_marker(file_system: &dyn FileSystem) -> io::Result<()> {
    file_system.remove_file(MARKER_NAME)?;
    file_system.sync_directory()
}
