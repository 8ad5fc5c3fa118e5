//! The listing of versions for a committing client that is too far behind to read them all.
//!
//! After its newest versions, the listing omits native appends, upserts and deletes. Lance 14 does
//! not notice the gap, so the listing keeps what its conflict rules depend on: the newest write of
//! each kind, the newest write to each live fragment, every compaction and every Lance commit. The
//! commit's translation refuses an edit of a fragment that an omitted version removed.
//!
//! `versions()` sends the same request, but reads no manifest until it has its last page, so only a
//! client that reads manifests between pages gets a truncated listing. In case those reads are
//! another thread's, a second pass after the oldest version lists what the first omitted.

use std::collections::HashSet;

use pennon_core::{Result, TableId, TableState, Version};
use pennon_lance::is_index_upkeep;
use pennon_proto::catalog::{OperationKind, VersionInfo};
use serde::{Deserialize, Serialize};

use crate::tables::TableRegistry;

/// The manifests that a committing client reads in a second.
pub(super) const CATCH_UP_VERSIONS_PER_S: f64 = 500.0;
/// A client can read this many manifests within its first commit lock.
pub(super) const MIN_CATCH_UP_VERSION_COUNT: u64 = 256;
pub(super) const MAX_CATCH_UP_VERSION_COUNT: u64 = 8192;
/// The manifest reads during a listing that identify a commit.
const MIN_MANIFEST_READ_COUNT: u64 = 64;

/// It travels in the continuation token.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct TruncatedListing {
    /// This version and the older ones are never omitted. It is 0 if the client's version is unknown.
    pub known_version: Version,
    /// At least this many of the newest versions are listed.
    pub catch_up_version_count: u64,
    /// The handle's count at the start of the listing.
    manifest_read_count: u64,
    /// Once it is set, versions below it are omitted.
    pub(super) end_version: Option<Version>,
    /// The kinds of row write that the current pass has met.
    kept_operations: Vec<OperationKind>,
    /// The head whose fragments select the kept writes, so that both passes agree.
    pub head_version: Version,
    pub is_second_pass: bool,
    omits_compactions: bool,
    /// Whether it omits the indexer's commits too.
    omits_upkeep: bool,
}

fn is_row_write(operation: OperationKind) -> bool {
    matches!(operation, OperationKind::Append | OperationKind::Upsert | OperationKind::Delete)
}

impl TruncatedListing {
    pub(super) fn new(
        known_version: Version,
        catch_up_version_count: u64,
        manifest_read_count: u64,
    ) -> Self {
        Self { known_version, catch_up_version_count, manifest_read_count, ..Self::default() }
    }

    /// For the commit of an index. It omits compactions too, and starts below `head_version`.
    pub(super) fn omit_compactions(
        known_version: Version,
        head_version: Version,
        omits_upkeep: bool,
    ) -> Self {
        let end_version = Some(head_version);
        Self {
            known_version,
            end_version,
            head_version,
            omits_compactions: true,
            omits_upkeep,
            ..Self::default()
        }
    }

    pub fn is_started(&self) -> bool {
        self.end_version.is_some()
    }

    /// Call this before the page that follows `last_version`.
    pub(super) fn start_if_committing(
        &mut self,
        last_version: Version,
        head_version: Version,
        manifest_read_count: u64,
    ) {
        if !self.is_started()
            && head_version.0.saturating_sub(last_version.0) >= self.catch_up_version_count
            && manifest_read_count.saturating_sub(self.manifest_read_count)
                >= MIN_MANIFEST_READ_COUNT
        {
            (self.end_version, self.head_version) = (Some(last_version), head_version);
        }
    }

    /// Call this before [`Self::filter_versions`], which then treats the indexer's commits as compactions.
    pub async fn mark_index_upkeep(
        &self,
        tables: &TableRegistry,
        table_id: TableId,
        versions: &mut [VersionInfo],
    ) -> Result<()> {
        for info in versions.iter_mut().filter(|_| self.omits_upkeep) {
            if info.operation == OperationKind::Lance
                && info.version > self.known_version
                && let delta = tables.open_delta(table_id, info.version).await?
                && delta.find_loaded_delta().is_some_and(is_index_upkeep)
            {
                info.operation = OperationKind::Compaction;
            }
        }
        Ok(())
    }

    /// Keeps the versions that the current pass lists. `head` is the state of `head_version`.
    pub fn filter_versions(&mut self, newest_first: &mut Vec<VersionInfo>, head: &TableState) {
        let Some(end_version) = self.end_version else { return };
        let deletions = head.fragments.values().filter_map(|state| state.deletions.as_ref());
        let deletion_versions: HashSet<_> = deletions.map(|deletions| deletions.version).collect();
        newest_first.retain(|&VersionInfo { version, operation, .. }| {
            let is_in_range = self.known_version < version && version < end_version;
            if self.omits_compactions {
                let is_native = is_row_write(operation) || operation == OperationKind::Compaction;
                return (is_in_range && is_native) == self.is_second_pass;
            }
            let mut is_omitted = is_in_range && is_row_write(operation);
            if is_omitted && !self.kept_operations.contains(&operation) {
                self.kept_operations.push(operation);
                is_omitted = false;
            }
            // A client stops only at a listed version that is not after its own, which may be unknown.
            is_omitted = is_omitted
                && !(end_version.0 - version.0).is_power_of_two()
                && !deletion_versions.contains(&version);
            is_omitted == self.is_second_pass
        });
    }

    /// Call this at the end of a pass. Returns the version after which the next pass starts, if any.
    pub fn start_second_pass(&mut self) -> Option<Version> {
        self.kept_operations.clear();
        let was_second_pass = std::mem::replace(&mut self.is_second_pass, true);
        self.end_version.filter(|_| !was_second_pass)
    }
}
