//! Promise 4: a transaction lands at most once, whole, and exactly if it has no conflict. A
//! rejected one never lands, and a compaction is never the reason for a rejection.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use pennon_core::{Error, ErrorKind, Version};

use super::Ledger;
use crate::environment::system::convert_to_elapsed_ms;
use crate::history::{History, Outcome, Write, WriteKind};
use crate::settings::{ORPHAN_AGE_S, TRANSACTION_LIFETIME_S};

/// Whether the transaction at `version` wrote a key of `write`, if anyone reported that version.
fn has_shared_key(
    history: &History,
    ledger: &Ledger,
    write: &Write,
    version: Version,
) -> Option<bool> {
    let other = history.writes.get(&(*ledger.get(&(write.table_id, version))?, write.table_id))?;
    Some(other.keys.iter().any(|key| write.keys.contains(key)))
}

pub fn check(history: &History, ledger: &Ledger) -> Result<()> {
    let mut landed_versions = BTreeMap::new();
    for (&(table_id, version), &transaction_id) in ledger {
        if let Some(first) = landed_versions.insert((transaction_id, table_id), version) {
            anyhow::bail!(
                "transaction {transaction_id} landed twice, as versions {first} and {version}"
            );
        }
        let Some(write) = history.writes.get(&(transaction_id, table_id)) else { continue };
        for other_version in (write.base_version.0 + 1..version.0).map(Version) {
            ensure!(
                has_shared_key(history, ledger, write, other_version) != Some(true),
                "version {version} landed despite its conflict with version {other_version}: {write:?}"
            );
        }
    }
    for &(transaction_id, table_id) in history.writes.keys() {
        let mut later_parts = landed_versions.range((transaction_id, Default::default())..);
        let has_landed_part = later_parts.next().is_some_and(|(key, _)| key.0 == transaction_id);
        ensure!(
            !has_landed_part
                || landed_versions.contains_key(&(transaction_id, table_id))
                || history.tables[&table_id].drop_sent_at.is_some(),
            "transaction {transaction_id} landed without its write to table {table_id}"
        );
    }
    for outcome in &history.outcomes {
        let Some(error) = outcome.result.as_ref().err().filter(|it| !it.kind.is_transient()) else {
            continue;
        };
        if let Some(version) = landed_versions.get(&(outcome.transaction_id, outcome.table_id)) {
            anyhow::bail!("a rejected transaction landed as version {version}: {outcome:?}");
        }
        let parts = history.writes.range((outcome.transaction_id, Default::default())..);
        let mut parts = parts.take_while(|(key, _)| key.0 == outcome.transaction_id);
        ensure!(
            parts.any(|(_, write)| is_justified(history, ledger, write, outcome, error)),
            "nothing justifies the rejection {outcome:?}"
        );
    }
    Ok(())
}

fn is_justified(
    history: &History,
    ledger: &Ledger,
    write: &Write,
    outcome: &Outcome,
    error: &Error,
) -> bool {
    let table = &history.tables[&write.table_id];
    let has_age = |unix_time_ms, age_s: u64| {
        convert_to_elapsed_ms(unix_time_ms) + age_s * 1000 <= outcome.span.end.time_ms
    };
    let is_expired = |unix_time_ms| has_age(unix_time_ms, TRANSACTION_LIFETIME_S);
    match error.kind {
        ErrorKind::Conflict if write.kind == WriteKind::Compaction => true,
        ErrorKind::Conflict => error.conflict.as_ref().is_some_and(|conflict| {
            let has_shared_key = has_shared_key(history, ledger, write, conflict.winning_version);
            conflict.winning_version > write.base_version
                && has_shared_key.unwrap_or(table.drop_sent_at.is_some())
        }),
        ErrorKind::Expired => {
            let next_deltas = table.applied_deltas.get(&write.base_version.get_next());
            let file_id = history.compaction_files.get(&outcome.transaction_id);
            history.has_clock_jumps
                || file_id.is_some_and(|id| has_age(id.get_timestamp_ms(), ORPHAN_AGE_S))
                || is_expired(outcome.transaction_id.get_timestamp_ms())
                || next_deltas.is_some_and(|deltas| is_expired(deltas[0].timestamp_ms))
        }
        ErrorKind::DuplicateKey => write.kind == WriteKind::Append,
        ErrorKind::AlreadyExists => write.kind == WriteKind::Create,
        ErrorKind::TableNotFound => history.may_be_dropped(write.table_id, outcome.span.end),
        _ => false,
    }
}
