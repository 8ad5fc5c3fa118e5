//! How far a table may be ahead of the archive, so that a recovery reuses no version number.
//!
//! A recovery skips [`VERSION_STEP`] numbers after a table's last archived version, so no commit goes
//! further. It can skip none in a table that has no archived version, so these commits wait too:
//!
//! - The first after a registration, which can be repeated at the same version.
//! - The second of a table that an archive object may list as only declared.
//!
//! Lance creates only version 1, so a restored declaration has to repeat that number. Its version 2 is a
//! *separator*: it has no Lance transaction, which fails every Lance commit from version 1.
//!
//! The leader alone checks this. Its applied state only lags the archive. See journal/version-gaps.md.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use pennon_core::{Delta, Operation, Result, TableId, VERSION_STEP, Version, ensure, error};

use crate::{
    archive_backlog::ArchiveBacklog,
    state::{CatalogState, TableOrigin, TableRecord},
};

/// The tables that an archive object may list as only declared. Lock it after the state.
#[derive(Default)]
pub(crate) struct CopiedDeclarations {
    /// The last reservation of an earlier leader. An object's id is at least the time of its copy.
    inherited_object_id: u64,
    /// A table with a lower id has been in a copy of this leader.
    next_table_id: TableId,
    table_ids: BTreeSet<TableId>,
}

impl CopiedDeclarations {
    /// For a new leader, which has applied every earlier reservation.
    pub fn new(state: &CatalogState) -> Self {
        Self { inherited_object_id: state.archive.reserved_object_id, ..Self::default() }
    }

    /// Call it while `state` is locked for an archive's copy. A table with no version has had none in
    /// any earlier copy, so only the new tables are visited.
    pub fn record_copy(&mut self, state: &CatalogState) {
        self.table_ids.retain(|id| {
            state.find_table_info(*id).is_some()
                && !state.get_table(*id).is_ok_and(|it| it.archive.open_span.is_some())
        });
        let live_ids = state.metadata.tables.range(self.next_table_id..).map(|(id, _)| *id);
        let removed_ids = state.removed_tables.range(self.next_table_id..).map(|(id, _)| *id);
        self.table_ids.extend(live_ids.chain(removed_ids).filter(|id| {
            state
                .find_table_info(*id)
                .is_some_and(|info| !info.is_created && !info.name.is_staged())
        }));
        self.next_table_id = state.get_next_table_id();
    }

    fn contains(&self, table: &TableRecord) -> bool {
        table.added_at_ms <= self.inherited_object_id
            || self.table_ids.contains(&table.history.get_head().table_id)
    }
}

pub(crate) struct ArchiveLead<'a> {
    pub backlog: &'a ArchiveBacklog,
    /// Read after the applied tables. A later copy has every version of those.
    pub copied_declarations: &'a Mutex<CopiedDeclarations>,
}

impl ArchiveLead<'_> {
    /// Fails with `Overloaded`, and starts an archive, if `delta` must wait for one. `table` is applied.
    pub fn check_delta(&self, table: &TableRecord, delta: &Delta) -> Result<()> {
        let (table_id, version) = (delta.table_id, delta.version);
        let archived_version = table.archive.get_last_version();
        if version.0.saturating_sub(archived_version.0) >= VERSION_STEP
            || archived_version < Version::FIRST && self.may_be_reused(table, version)
        {
            self.backlog.request_archive();
            return Err(error!(
                Overloaded,
                "version {version} of table {table_id} must wait until earlier ones are archived"
            ));
        }
        let is_separator = matches!(&delta.operation, Operation::Lance { transaction, .. } if transaction.is_empty());
        ensure!(
            is_separator || !is_separator_due(table),
            Overloaded,
            "table {table_id} was restored with no version, and the catalog commits its version 2"
        );
        Ok(())
    }

    /// Whether a recovery could lose `version` of a table with no archived version, and reuse its number.
    fn may_be_reused(&self, table: &TableRecord, version: Version) -> bool {
        // While version 1 is in flight, a copy may still precede it.
        let is_declaration_archived = || {
            table.get_version() < Version::FIRST || self.copied_declarations.lock().contains(table)
        };
        table.retention.is_registered()
            || version > Version::FIRST
                && table.origin != TableOrigin::Staging
                && is_declaration_archived()
    }
}

pub(crate) fn is_separator_due(table: &TableRecord) -> bool {
    table.origin == TableOrigin::RestoredDeclaration && table.get_version() == Version::FIRST
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures::FutureExt;
    use pennon_core::{Change, TableState, TransactionId};

    use super::*;
    use crate::state::{BlockAddress, Retention, Span};

    const ADDED_AT_MS: u64 = 1000;

    fn build_table(version: u64, archived_version: u64, origin: TableOrigin) -> TableRecord {
        let state =
            TableState { version: Version(version), ..TableState::new_uncommitted(TableId(1)) };
        let mut table = TableRecord::new(state, Retention::new(1, 0), ADDED_AT_MS);
        let checkpoint = BlockAddress { object_id: 0, offset: 0, size_bytes: 0 };
        let span =
            Span { checkpoint, first_version: Version(archived_version), segments: Vec::new() };
        table.archive.open_span = (archived_version > 0).then(|| Arc::new(span));
        table.origin = origin;
        table
    }

    /// Whether `version` waits for an archive, which the check must then have requested.
    fn is_delayed(table: &TableRecord, version: u64, inherited_object_id: u64) -> bool {
        let transaction_id = TransactionId::new(0, 0);
        let delta = Delta {
            table_id: TableId(1),
            version: Version(version),
            transaction_id,
            parent_transaction_id: transaction_id,
            timestamp_ms: 0,
            operation: Operation::Append,
            change: Change::default(),
        };
        let backlog = &ArchiveBacklog::default();
        let copied_declarations =
            &Mutex::new(CopiedDeclarations { inherited_object_id, ..Default::default() });
        let result = ArchiveLead { backlog, copied_declarations }.check_delta(table, &delta);
        assert_eq!(backlog.wait_for_demand().now_or_never().is_some(), result.is_err());
        result.is_err()
    }

    #[test]
    fn table_stays_below_the_version_that_a_recovery_adds() {
        let table = build_table(VERSION_STEP, 12, TableOrigin::Staging);
        assert!(!is_delayed(&table, VERSION_STEP + 11, 0));
        assert!(is_delayed(&table, VERSION_STEP + 12, 0));
    }

    #[test]
    fn second_version_waits_only_if_the_declaration_may_be_archived_alone() {
        let table = build_table(1, 0, TableOrigin::Declaration);
        assert!(!is_delayed(&table, 2, ADDED_AT_MS - 1));
        assert!(is_delayed(&table, 2, ADDED_AT_MS));
        assert!(!is_delayed(&build_table(1, 1, TableOrigin::Declaration), 2, u64::MAX));
        assert!(!is_delayed(&build_table(1, 0, TableOrigin::Staging), 2, u64::MAX));
        let table = build_table(0, 0, TableOrigin::Declaration);
        assert!(!is_delayed(&table, 1, u64::MAX));
        assert!(is_delayed(&table, 2, 0), "an archive may copy the state before version 1 applies");
    }
}
