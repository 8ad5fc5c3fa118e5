//! Promise 1: an acknowledged commit survives.

use anyhow::{Context, Result, ensure};

use super::Ledger;
use crate::history::History;

pub fn check(history: &History, _: &Ledger) -> Result<()> {
    for (outcome, result) in history.iter_acknowledgements() {
        let table = &history.tables[&outcome.table_id];
        let mut deltas = table.applied_deltas.get(&result.version).into_iter().flatten();
        ensure!(
            deltas.all(|delta| delta.transaction_id == outcome.transaction_id),
            "another transaction has replaced the acknowledged {outcome:?}"
        );
        if let (Some(snapshots), None) = (&history.final_snapshots, table.drop_sent_at) {
            let snapshot = snapshots.get(&outcome.table_id);
            let version =
                snapshot.with_context(|| format!("the table of {outcome:?} is lost"))?.version;
            ensure!(
                version >= result.version,
                "the final version is {version}, before {outcome:?}"
            );
        }
    }
    Ok(())
}
