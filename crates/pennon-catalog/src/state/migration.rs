//! The migration of the state from earlier format versions.
//!
//! Voters take snapshots at different log indexes, so a migration at the time of decoding would
//! give them different states. It runs at the first log entry of a new version instead. Until then
//! every field that the new version added keeps its default or is reset here, and records apply
//! under the rules that they were logged with.

use std::sync::Arc;

use pennon_core::stored_format::FormatVersion;

use super::{CatalogState, expired_ids::ExpiredIds};

impl CatalogState {
    /// Precedes the records of each log entry.
    pub fn start_entry(&mut self, version: FormatVersion) {
        let previous_version = self.log_format_version;
        self.log_format_version = previous_version.max(version);
        if previous_version < FormatVersion::V2 && version >= FormatVersion::V2 {
            self.revoke_orphaned_api_keys();
            let clock_ms = self.floors.clock_ms;
            for table_id in self.tables.keys().copied().collect::<Vec<_>>() {
                let table = self.get_table_mut(table_id).expect("it was just listed");
                table.garbage.migrate_from_version_1(clock_ms);
                table.max_shared_lag_ms = None;
            }
            for table_id in self.removed_tables.keys().copied().collect::<Vec<_>>() {
                Arc::make_mut(&mut self.removed_tables[&table_id].table).max_shared_lag_ms = None;
            }
        }
        if previous_version < FormatVersion::V3 && version >= FormatVersion::V3 {
            self.migrate_name_history();
        }
        if previous_version < FormatVersion::V4 && !self.is_replaying_version_3() {
            self.migrate_former_heads();
            self.distrust_unrecorded_names(previous_version);
            self.reset_retention_origins();
            self.migrate_from_version_3();
        }
        if previous_version < FormatVersion::V5 && !self.is_replaying_version_4() {
            self.migrate_registered_tags(previous_version);
            self.expired_ids = ExpiredIds::from_floor(self.floors.transaction_ms);
            // The next archive object then holds the tag files.
            self.archive.needs_directory = true;
            self.migrate_name_epochs();
            if previous_version < FormatVersion::V4 {
                self.distrust_unrecorded_heads();
            }
        }
        if previous_version < FormatVersion::V6 && !self.is_replaying_version_5() {
            // The next archive object then holds the fields that version 6 added.
            self.archive.needs_directory = true;
            self.distrust_earlier_names();
        }
        if previous_version < FormatVersion::V7 && version >= FormatVersion::V7 {
            self.migrate_purge_scans();
        }
    }

    /// The version in which the node writes. A record, a field or a rule that a later version adds
    /// may be used only once this has reached that version.
    pub fn get_cluster_version(&self) -> FormatVersion {
        self.log_format_version.max(FormatVersion::OLDEST_WRITABLE)
    }

    fn migrate_from_version_3(&mut self) {
        // After a forced admission, the chain of archive objects may name a deleted one.
        self.archive.needs_directory = true;
        tracing::debug!(table_count = self.tables.len(), "migrating to catalog format version 4");
    }

    /// Whether the records being applied were logged in format version 1. Their results have been
    /// acknowledged, so a check that version 2 added must not refuse them.
    pub fn is_replaying_version_1(&self) -> bool {
        self.log_format_version < FormatVersion::V2
    }

    /// Whether the records being applied were logged in format version 1 or 2.
    pub fn is_replaying_version_2(&self) -> bool {
        self.log_format_version < FormatVersion::V3
    }

    /// Whether the records being applied were logged in format version 1, 2 or 3.
    pub fn is_replaying_version_3(&self) -> bool {
        self.log_format_version < FormatVersion::V4
    }

    /// Whether the records being applied were logged in a format version up to 4.
    pub fn is_replaying_version_4(&self) -> bool {
        self.log_format_version < FormatVersion::V5
    }

    /// Whether the records being applied were logged in a format version up to 5.
    pub fn is_replaying_version_5(&self) -> bool {
        self.log_format_version < FormatVersion::V6
    }
}

#[cfg(test)]
mod tests {
    use pennon_core::{ApiKeyInfo, Grant, Permission, TransactionId};
    use pennon_proto::catalog::Command;

    use super::*;
    use crate::state::{CommandContext, Record};

    #[test]
    fn api_key_that_version_1_left_behind_is_revoked() {
        let mut state = CatalogState::default();
        let create_key = |index, name: &str| {
            let grant = Grant { namespace: vec![name.into()], permission: Permission::Read };
            Command::CreateApiKey {
                hash: [index; 32],
                info: ApiKeyInfo { name: name.into(), grant },
            }
        };
        let create_namespace = |name: &str| Command::CreateNamespace {
            path: vec![name.into()],
            properties: [].into(),
        };
        let commands = [
            create_key(1, "kept"),
            create_namespace("kept"),
            create_namespace("dropped"),
            create_key(2, "dropped"),
            Command::DropNamespace { path: vec!["dropped".into()] },
        ];
        for (index, command) in (0..).zip(commands) {
            let (command, context) = (Box::new(command), CommandContext::default());
            let transaction_id = TransactionId::new(1, index);
            state
                .apply_record(&Record::Command {
                    transaction_id,
                    digest: Default::default(),
                    command,
                    context,
                })
                .unwrap();
        }
        assert_eq!(state.metadata.api_keys.len(), 2);

        state.start_entry(FormatVersion::V2);

        assert!(state.metadata.api_keys.keys().eq([&[1; 32]]));
    }
}
