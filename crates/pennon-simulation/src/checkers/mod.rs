//! One checker for each promise, and one for cleanup. Each reads only the recorded history.

mod cleanup;
mod conflicts;
mod durability;
mod minority;
pub mod reachability;
pub mod reuse;
mod snapshots;
mod versions;

use std::collections::BTreeMap;

use anyhow::Result;
use pennon_core::{TableId, TransactionId, Version};

use crate::history::History;

/// The transaction that produced each version of each table, as first reported by anyone.
type Ledger = BTreeMap<(TableId, Version), TransactionId>;
type Checker = fn(&History, &Ledger) -> Result<()>;

const CHECKERS: [(&str, Checker); 6] = [
    ("durability", durability::check),
    ("snapshots", snapshots::check),
    ("versions", versions::check),
    ("conflicts", conflicts::check),
    ("minority", minority::check),
    ("cleanup", cleanup::check),
];

/// Returns the first violation that each checker finds, after the checker's name.
pub fn find_violations(history: &History) -> Vec<String> {
    let mut ledger = Ledger::new();
    for (table_id, version, transaction_id) in iter_reported_versions(history) {
        ledger.entry((table_id, version)).or_insert(transaction_id);
    }
    let run_checker = |(name, check): &(&str, Checker)| {
        check(history, &ledger).err().map(|violation| format!("{name}: {violation:#}"))
    };
    CHECKERS.iter().filter_map(run_checker).collect()
}

/// Every claim, by a replica, an acknowledgement, a feed or a read, that a version has a transaction.
fn iter_reported_versions(
    history: &History,
) -> impl Iterator<Item = (TableId, Version, TransactionId)> {
    let deltas = history.tables.values().flat_map(|table| table.applied_deltas.values().flatten());
    let applied = deltas.map(|delta| (delta.table_id, delta.version, delta.transaction_id));
    let acknowledged = history
        .iter_acknowledgements()
        .map(|(outcome, result)| (outcome.table_id, result.version, outcome.transaction_id));
    let fed = history
        .feed_events
        .iter()
        .map(|event| (event.table_id, event.version, event.transaction_id));
    let read = history
        .iter_snapshots()
        .map(|(read, snapshot)| (read.table_id, snapshot.version, snapshot.transaction_id));
    applied.chain(acknowledged).chain(fed).chain(read).filter(|claim| claim.1 >= Version::FIRST)
}

fn iter_table_versions(
    ledger: &Ledger,
    table_id: TableId,
) -> impl DoubleEndedIterator<Item = (Version, TransactionId)> {
    let versions = ledger.range((table_id, Version(0))..=(table_id, Version(u64::MAX)));
    versions.map(|((_, version), transaction_id)| (*version, *transaction_id))
}
