//! A version stays readable, with all its files, while it is the head, retained, tagged or leased.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use pennon_core::layout::get_object_key;
use pennon_core::{ErrorKind, TableId, TableState, Version};

use super::Ledger;
use crate::environment::system::convert_to_elapsed_ms;
use crate::history::History;
use crate::settings::RETENTION_S;

/// The true time until which the version must be readable, by the pins granted before `order`.
fn get_expiry_ms(history: &History, table_id: TableId, version: Version, order: u64) -> u64 {
    let table = &history.tables[&table_id];
    let retained_until_ms = match table.applied_deltas.get(&version.get_next()) {
        None => u64::MAX,
        Some(_) if history.has_fast_clock_quorum => 0,
        Some(deltas) => convert_to_elapsed_ms(deltas[0].timestamp_ms) + RETENTION_S * 1000,
    };
    let pins = history.pins.iter().filter(|pin| (pin.table_id, pin.version) == (table_id, version));
    let pins = pins.filter(|pin| {
        pin.granted_at.order < order && !(pin.is_lease && history.has_two_wrong_clocks)
    });
    let expiry_ms = pins.map(|pin| pin.until_ms).fold(retained_until_ms, u64::max);
    expiry_ms.min(table.drop_sent_at.map_or(u64::MAX, |sent_at| sent_at.time_ms))
}

pub fn check(history: &History, _: &Ledger) -> Result<()> {
    let deletions = history.store_writes.iter().rev().filter(|write| write.is_deletion);
    let first_deletions: BTreeMap<_, _> = deletions.map(|write| (&write.key, write)).collect();
    let mut read_times_ms = BTreeMap::new();
    for (read, snapshot) in history.iter_snapshots() {
        let time_ms = read_times_ms.entry((read.table_id, snapshot.version)).or_insert(0);
        *time_ms = read.span.start.time_ms.max(*time_ms);
    }
    for (&table_id, table) in &history.tables {
        let mut state = TableState::new_uncommitted(table_id);
        for deltas in table.applied_deltas.values() {
            // `versions` reports a gap or a fork.
            if state.apply_delta(&deltas[0]).is_err() {
                break;
            }
            let version = state.version;
            let read_time_ms = read_times_ms.get(&(table_id, version)).copied().unwrap_or(0);
            let needed_until_ms =
                get_expiry_ms(history, table_id, version, u64::MAX).max(read_time_ms);
            for file in state.fragments.values().flat_map(|it| &it.fragment.files) {
                let deletion = first_deletions.get(&get_object_key(&table.location, file).0);
                ensure!(
                    deletion.is_none_or(|deletion| deletion.time_ms >= needed_until_ms),
                    "version {version} of table {table_id} is needed until {needed_until_ms} ms: {deletion:?}"
                );
            }
        }
    }
    for read in &history.reads {
        let Err(error) = &read.result else { continue };
        let is_expired = read.pinned_version.is_some_and(|version| {
            error.kind == ErrorKind::VersionNotFound
                && read.span.end.time_ms
                    >= get_expiry_ms(history, read.table_id, version, read.span.start.order)
        });
        ensure!(
            is_expired
                || error.kind.is_transient()
                || history.may_be_dropped(read.table_id, read.span.end),
            "a retained version is unreadable: {read:?}"
        );
    }
    Ok(())
}
