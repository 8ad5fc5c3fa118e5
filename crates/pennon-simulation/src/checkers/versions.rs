//! Promise 3: versions have no gap or fork, and `latest` and the list of tables are linearizable.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use pennon_core::{ErrorKind, TableId, Version};

use super::{Ledger, iter_reported_versions, iter_table_versions};
use crate::history::{History, Timestamp};

pub fn check(history: &History, ledger: &Ledger) -> Result<()> {
    for (table_id, version, transaction_id) in iter_reported_versions(history) {
        let first_id = ledger[&(table_id, version)];
        ensure!(
            transaction_id == first_id,
            "version {version} of table {table_id} has transactions {first_id} and {transaction_id}"
        );
    }
    // The last versions of a dropped table can vanish before anyone has looked at them.
    for (&table_id, _) in history.tables.iter().filter(|(_, table)| table.drop_sent_at.is_none()) {
        for (expected, (version, _)) in
            (1..).map(Version).zip(iter_table_versions(ledger, table_id))
        {
            ensure!(version == expected, "table {table_id} has no version {expected}");
        }
    }
    for event in &history.feed_events {
        let is_in_order = match event.is_delta {
            true => event.previous_version.map(Version::get_next) == Some(event.version),
            false => event.previous_version <= Some(event.version),
        };
        ensure!(is_in_order, "the feed skips or repeats a version: {event:?}");
    }
    check_latest_reads(history)?;
    check_listings(history)
}

/// A version is a counter, so a read is linearizable if it is as new as every answer before it.
fn check_latest_reads(history: &History) -> Result<()> {
    let acknowledged = history
        .iter_acknowledgements()
        .map(|(it, result)| (it.table_id, it.span.end, result.version));
    let read =
        history.iter_snapshots().map(|(it, snapshot)| (it.table_id, it.span.end, snapshot.version));
    let mut answers: Vec<_> = acknowledged.chain(read).collect();
    answers.sort();
    let mut newest_versions = BTreeMap::<TableId, Vec<(Timestamp, Version)>>::new();
    for (table_id, timestamp, version) in answers {
        let versions = newest_versions.entry(table_id).or_default();
        versions.push((timestamp, versions.last().map_or(version, |last| last.1.max(version))));
    }
    for (read, snapshot) in
        history.iter_snapshots().filter(|(read, _)| read.pinned_version.is_none())
    {
        let versions = &newest_versions[&read.table_id];
        let earlier = &versions[..versions.partition_point(|answer| answer.0 < read.span.start)];
        let known_version = earlier.last().map_or(Version(0), |answer| answer.1);
        ensure!(
            snapshot.version >= known_version,
            "a stale latest read of table {} got version {} after version {known_version}: {:?}",
            read.table_id,
            snapshot.version,
            read.span
        );
        let dropped_at = history.tables[&read.table_id].drop_acknowledged_at;
        let is_dropped = dropped_at.is_some_and(|timestamp| timestamp < read.span.start);
        ensure!(!is_dropped, "a stale latest read got a dropped table: {read:?}");
    }
    for read in &history.reads {
        let is_missing = read.result.as_ref().is_err_and(|it| it.kind == ErrorKind::TableNotFound);
        let may_be_dropped = history.may_be_dropped(read.table_id, read.span.end);
        ensure!(!is_missing || may_be_dropped, "a table vanished: {read:?}");
    }
    Ok(())
}

fn check_listings(history: &History) -> Result<()> {
    for (table_id, table) in &history.tables {
        ensure!(table.declared_at.len() <= 1, "two declarations got table id {table_id}");
        for (span, table_ids) in &history.listings {
            let is_correct = if table_ids.contains(table_id) {
                table.drop_acknowledged_at.is_none_or(|timestamp| timestamp > span.start)
            } else {
                table.declared_at.iter().all(|&timestamp| timestamp > span.start)
                    || history.may_be_dropped(*table_id, span.end)
            };
            ensure!(
                is_correct,
                "a stale listing {table_ids:?} at {span:?} is wrong about table {table_id}"
            );
        }
    }
    Ok(())
}
