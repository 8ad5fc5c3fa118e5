//! The names that a command creates.

use pennon_core::{
    Result, ensure,
    names::{check_new_location, check_new_name, check_new_tag},
};
use pennon_transport::encode_message;

use super::{Command, CommandOptions};

/// Every voter logs a refused command, and keeps the error that quotes it.
const MAX_COMMAND_BYTES: usize = 128 << 10;

impl Command {
    /// The limit is above that of any valid names and properties.
    pub fn check_size(&self, options: &CommandOptions) -> Result<()> {
        let size_bytes = match self {
            Self::RegisterTable(it) => encode_message(&(&it.name, &it.location, &it.properties)),
            Self::RecordExport { .. } | Self::ProtectExportedObjects { .. } => return Ok(()),
            _ => encode_message(&(self, options)),
        }?
        .get_size();
        ensure!(
            size_bytes <= MAX_COMMAND_BYTES,
            LimitExceeded,
            "the names and properties of the request have {size_bytes} bytes, over the limit of {MAX_COMMAND_BYTES}"
        );
        Ok(())
    }

    /// The leader calls this before it logs the command.
    pub fn check_new_names(&self) -> Result<()> {
        match self {
            Self::CreateNamespace { path, .. } | Self::ReplaceNamespace { path, .. } => {
                path.last().map_or(Ok(()), |name| check_new_name("namespace", name))
            }
            Self::DeclareTable { name, .. }
            | Self::StageTable { name, .. }
            | Self::RenameTable { new_name: name, .. } => check_new_name("table", &name.name),
            Self::RegisterTable(registration) => check_new_name("table", &registration.name.name)
                .and(check_new_location(&registration.location)),
            Self::CreateTag { tag, .. } => check_new_tag(tag),
            _ => Ok(()),
        }
    }
}
