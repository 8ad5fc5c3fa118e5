//! Keeps the commands that overwrite one value in the order of their arrival.
//!
//! A command may wait for the ownership lease or the archive before it is logged. Its sender may give
//! up meanwhile and send a newer value, which the older command must not replace.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use pennon_proto::catalog::Command;
use tokio::sync::Mutex;

const LOCK_COUNT: usize = 1024;

/// Tokio's mutex is fair.
pub(crate) struct CommandOrder(Box<[Mutex<()>]>);

impl Default for CommandOrder {
    fn default() -> Self {
        Self((0..LOCK_COUNT).map(|_| Mutex::default()).collect())
    }
}

impl CommandOrder {
    /// The lock to hold while `command` runs.
    pub fn find_lock(&self, command: &Command) -> Option<&Mutex<()>> {
        let target = match command {
            Command::CreateTag { table_id, tag, .. }
            | Command::UpdateTag { table_id, tag, .. }
            | Command::DeleteTag { table_id, tag } => (Some(table_id), Some(tag)),
            Command::SetRetention { table_id, .. }
            | Command::SetRowTtl { table_id, .. }
            | Command::RenameTable { table_id, .. } => (Some(table_id), None),
            Command::CreateNamespace { path, .. }
            | Command::ReplaceNamespace { path, .. }
            | Command::DropNamespace { path } => (None, path.last()),
            _ => return None,
        };
        Some(&self.0[FixedState::default().hash_one(target) as usize % LOCK_COUNT])
    }
}
