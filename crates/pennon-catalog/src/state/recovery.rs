//! The records that reconcile the state with a bucket whose archive this log has not written.

use pennon_core::{TableId, stored_format::FormatVersion};
use pennon_proto::catalog::MetadataChange;
use serde::{Deserialize, Serialize};

use super::{CatalogState, ID_BITS_PER_SECOND, MetadataImport, RestoreStatus};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RecoveryState {
    /// The highest archive object id in the bucket when the cluster was created, or 0.
    pub earlier_object_id: Option<u64>,
    /// Raft's recovery epoch at the last comparison with the archive.
    pub epoch: u64,
    /// The number that this log's last recovery took, or 0.
    #[serde(default)]
    pub incarnation: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum RecoveryStep {
    RecordEarlierArchive {
        object_id: u64,
    },
    /// The cluster has become the bucket's owner without adding a table.
    RecordClaim,
    /// Precedes the takeover of the bucket.
    StartRestore,
    /// Precedes the first table of a restore.
    ImportMetadata(Box<MetadataImport>),
    /// Starts a restore from this cluster's own archive, which is ahead of its log.
    DiscardState {
        object_id: u64,
        clock_ms: u64,
    },
    /// `owner_time_ms` is the current time if the cluster owns the bucket.
    FinishEpoch {
        epoch: u64,
        owner_time_ms: Option<u64>,
        /// Whether lost entries may have given a name to a table.
        may_lack_names: bool,
    },
    /// The time of the restored archive, whose cluster's clocks were ahead.
    AdvanceClock {
        clock_ms: u64,
    },
    /// Precedes the imports of a recovery.
    StartIncarnation {
        number: u64,
    },
}

impl CatalogState {
    pub(super) fn apply_recovery_step(&mut self, step: &RecoveryStep) {
        match *step {
            RecoveryStep::RecordEarlierArchive { object_id } => {
                self.recovery.earlier_object_id.get_or_insert(object_id);
                self.skip_object_ids(object_id);
            }
            RecoveryStep::RecordClaim => {
                self.next_table_id += 1;
                self.archive.needs_directory = true;
            }
            RecoveryStep::AdvanceClock { clock_ms } => {
                self.floors.clock_ms = self.floors.clock_ms.max(clock_ms)
            }
            RecoveryStep::StartIncarnation { number } => self.recovery.incarnation = number,
            RecoveryStep::StartRestore => self.start_restore(None),
            RecoveryStep::ImportMetadata(ref import) => self.import_metadata(import),
            RecoveryStep::DiscardState { object_id, clock_ms } => {
                self.floors.clock_ms = self.floors.clock_ms.max(clock_ms);
                self.discard_archived_state();
                self.restore_status = RestoreStatus::NotStarted;
                self.start_restore(Some(object_id));
            }
            RecoveryStep::FinishEpoch { epoch, owner_time_ms, may_lack_names } => {
                self.recovery.epoch = epoch;
                if let Some(time_ms) = owner_time_ms {
                    if may_lack_names {
                        self.name_history.mark_incomplete();
                        if self.get_cluster_version() >= FormatVersion::V7
                            && self.iter_archived_tables().next().is_none()
                        {
                            self.record_lost_heads();
                        }
                    }
                    // Lost entries may have used ids, also after an earlier recovery.
                    let time_id = (time_ms / 1000) << ID_BITS_PER_SECOND;
                    self.skip_table_ids(time_id.max(self.metadata_version));
                    self.archive.needs_directory = true;
                }
            }
        }
    }

    /// No table of this state has this id or a higher one.
    pub fn get_next_table_id(&self) -> TableId {
        TableId(self.next_table_id)
    }

    /// The archive objects of this cluster have higher ids, whatever the clocks.
    pub fn get_max_earlier_object_id(&self) -> u64 {
        self.recovery.earlier_object_id.unwrap_or(0).max(self.created_at_ms.saturating_sub(1))
    }

    pub(super) fn skip_object_ids(&mut self, used_id: u64) {
        self.archive.reserved_object_id = self.archive.reserved_object_id.max(used_id);
    }

    /// Skips the table ids and metadata versions of a state with `metadata_version`, and those that
    /// its lost successors may have used. A state's table ids are below its metadata version.
    pub(super) fn skip_table_ids(&mut self, metadata_version: u64) {
        self.next_table_id = self.next_table_id.max(metadata_version + (1 << ID_BITS_PER_SECOND));
        self.metadata_version = self.metadata_version.max(self.next_table_id);
    }

    /// Forgets what a restore imports. It deletes no file.
    fn discard_archived_state(&mut self) {
        let metadata = self.metadata.clone();
        for table_id in metadata.tables.keys().copied() {
            self.remove_table(table_id, false).expect("the table exists");
        }
        self.removed_tables.clear();
        for hash in metadata.api_keys.keys() {
            self.change_metadata(MetadataChange::ApiKey(*hash, None));
        }
        for path in metadata.namespaces.keys() {
            self.change_metadata(MetadataChange::Namespace(path.clone(), None));
        }
    }
}
