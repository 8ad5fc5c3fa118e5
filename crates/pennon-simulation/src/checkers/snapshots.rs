//! Promise 2: a read sees exactly one version, as a model of the committed writes gives it. In
//! particular no key has two rows, and compaction neither changes a row nor brings one back.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use pennon_core::{RowId, TableId, Version};

use super::{Ledger, iter_table_versions};
use crate::history::{History, Key, Row, WriteKind};

/// The rows of each version, up to the first version whose transaction nobody reported.
fn build_model(history: &History, ledger: &Ledger, table_id: TableId) -> Result<Vec<Vec<Row>>> {
    let mut versions = vec![Vec::new()];
    let mut rows = BTreeMap::<Key, Row>::new();
    let mut row_ids = (0..).map(RowId);
    for (version, value) in iter_table_versions(ledger, table_id) {
        if version != Version(versions.len() as u64) {
            break;
        }
        let write = history.writes.get(&(value, table_id));
        let write = write.with_context(|| format!("no client sent transaction {value}"))?;
        for &key in &write.keys {
            let old_row = rows.remove(&key);
            ensure!(
                write.kind != WriteKind::Append || old_row.is_none(),
                "version {version} of table {table_id} appends the live key {key}"
            );
            if write.kind != WriteKind::Delete {
                let row_id = old_row.map(|row| row.row_id).or_else(|| row_ids.next());
                rows.insert(key, Row { key, value, row_id: row_id.unwrap_or_default() });
            }
        }
        versions.push(rows.values().copied().collect());
    }
    Ok(versions)
}

pub fn check(history: &History, ledger: &Ledger) -> Result<()> {
    for &table_id in history.tables.keys() {
        let model = build_model(history, ledger, table_id)?;
        for (read, snapshot) in
            history.iter_snapshots().filter(|(read, _)| read.table_id == table_id)
        {
            let is_pin_kept = read.pinned_version.is_none_or(|version| version == snapshot.version);
            ensure!(is_pin_kept, "another version answered {read:?}");
            if let Some(expected) = model.get(snapshot.version.0 as usize) {
                ensure!(snapshot.rows == *expected, "expected {expected:?} in {read:?}");
            }
        }
        for (outcome, result) in
            history.iter_acknowledgements().filter(|it| it.0.table_id == table_id)
        {
            let Some(rows) = model.get(result.version.0 as usize) else { continue };
            let keys = history.writes[&(outcome.transaction_id, table_id)].keys.iter();
            let expected = keys.filter_map(|key| rows.iter().find(|row| row.key == *key));
            let is_equal = expected.map(|row| row.row_id).eq(result.row_ids.iter());
            ensure!(is_equal, "wrong row ids in {outcome:?}");
        }
    }
    Ok(())
}
