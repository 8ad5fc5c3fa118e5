//! The commits in flight, which later commits to the same tables are resolved against.
//!
//! Most tables have none, and their commits are resolved against the applied history itself. Only a
//! table with overlapping commits gets a speculative copy of its history.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use foldhash::{HashMap, HashSet};
use pennon_core::{
    CommitRequest, Delta, Result, TableHistory, TableId, TransactionId, ensure, error,
    resolve_commit,
};
use tokio::time::Instant;

use crate::{
    archive_lead::ArchiveLead,
    state::{Floors, TableRecord},
};

/// A speculative history is never truncated, so it is rebuilt from the applied one after this long.
const MAX_HISTORY_AGE: Duration = Duration::from_secs(1);

#[derive(Default)]
struct PendingTable {
    deltas: VecDeque<Arc<Delta>>,
    /// The applied history and a prefix of `deltas`, with the time of the copy.
    history: Option<(Box<TableHistory>, Instant)>,
}

impl PendingTable {
    fn update_history(&mut self, applied_history: &TableHistory) -> Result<&TableHistory> {
        let first_version = self.deltas.front().map_or(0, |delta| delta.version.0);
        self.history.take_if(|(history, copied_at)| {
            history.get_head().version.0 + 1 < first_version
                || copied_at.elapsed() > MAX_HISTORY_AGE
        });
        let (history, _) =
            self.history.get_or_insert_with(|| (applied_history.clone().into(), Instant::now()));
        let applied_count =
            (history.get_head().version.0 + 1).saturating_sub(first_version) as usize;
        for delta in self.deltas.iter().skip(applied_count) {
            let result = history.apply_delta(delta.clone());
            result
                .map_err(|cause| error!(Unavailable, "a commit in flight has failed: {cause}"))?;
        }
        Ok(history)
    }
}

#[derive(Default)]
pub(crate) struct Speculation {
    tables: HashMap<TableId, PendingTable>,
    transactions: HashSet<(TableId, TransactionId)>,
}

impl Speculation {
    /// Resolves an atomic commit and adds its deltas. `tables` are the applied records of the
    /// requests' tables, read after the last call of [`Self::remove_delta`]. `prepared_delta` is
    /// the only request as it was resolved earlier.
    pub fn resolve_commits(
        &mut self,
        requests: &[CommitRequest],
        tables: &[Arc<TableRecord>],
        prepared_delta: Option<&Arc<Delta>>,
        floors: &Floors,
        archive_lead: &ArchiveLead,
        now_ms: u64,
    ) -> Result<Vec<Arc<Delta>>> {
        for &CommitRequest { table_id, transaction_id, .. } in requests {
            let is_in_flight = self.transactions.contains(&(table_id, transaction_id));
            ensure!(
                !is_in_flight,
                OutcomeUnknown,
                "transaction {transaction_id} is being committed"
            );
        }
        let mut deltas = Vec::with_capacity(requests.len());
        for (request, table) in requests.iter().zip(tables) {
            let history = match self.tables.get_mut(&request.table_id) {
                Some(pending_table) => pending_table.update_history(&table.history)?,
                None => &table.history,
            };
            let delta = match prepared_delta.filter(|delta| history.get_head().is_parent_of(delta))
            {
                Some(delta) => delta.clone(),
                None => Arc::new(resolve_commit(history, request, now_ms)?),
            };
            table.check_admission(&delta, floors)?;
            archive_lead.check_delta(table, &delta)?;
            deltas.push(delta);
        }
        for delta in &deltas {
            self.transactions.insert((delta.table_id, delta.transaction_id));
            self.tables.entry(delta.table_id).or_default().deltas.push_back(delta.clone());
        }
        Ok(deltas)
    }

    /// Forgets the oldest delta of a table, once its log entry has been applied.
    pub fn remove_delta(&mut self, table_id: TableId) {
        let Some(table) = self.tables.get_mut(&table_id) else { return };
        if let Some(delta) = table.deltas.pop_front() {
            self.transactions.remove(&(table_id, delta.transaction_id));
        }
        if table.deltas.is_empty() {
            self.tables.remove(&table_id);
        }
    }
}
