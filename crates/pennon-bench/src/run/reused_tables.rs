//! `--reuse-tables`: several runs on one load.
//!
//! A workload determines every id that its run can write. So the next run restores the loaded contents
//! from the previous workload alone, also if that run was interrupted.

use std::{collections::BTreeSet, io, path::Path, sync::Arc};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use pennon_client::Table;
use pennon_core::TableId;
use pennon_proto::service::WriteOperation;
use serde::{Deserialize, Serialize};

use super::audit::read_head_versions;
use crate::{
    generator::{Arrivals, CommitPlanner, Generator, Stream},
    protocol::LoadedTable,
    service::{Endpoint, encode_batch, retry_transient},
    workload::{Workload, WorkloadSource},
};

const ROWS_PER_COMMIT: usize = 2048;
const CONCURRENT_TABLE_COUNT: usize = 128;
const COMMIT_TIMEOUT_S: f64 = 90.0;

#[derive(Serialize, Deserialize)]
pub struct TableRecord {
    /// The workload of the last run that may have written to the tables.
    source: WorkloadSource,
    table_ids: Vec<TableId>,
}

impl TableRecord {
    pub fn new(source: WorkloadSource, tables: &[LoadedTable]) -> Self {
        Self { source, table_ids: tables.iter().map(|table| table.id).collect() }
    }

    pub fn read_file(path: &Path) -> Result<Option<Self>> {
        let record = match std::fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
        };
        record.with_context(|| format!("cannot read the table record {}", path.display()))
    }

    pub fn write_file(&self, path: &Path) -> Result<()> {
        crate::write_output(path, &serde_json::to_string(self)?)
    }

    /// Gives every table its loaded rows again, and returns the tables at those versions.
    pub async fn undo_commits(
        self,
        endpoint: &Endpoint,
        workload: &Workload,
    ) -> Result<Vec<LoadedTable>> {
        let generator = Arc::new(Generator::new(self.source.parse_workload()?));
        let describe_data = |it: &Workload| format!("seed {} and {:?}", it.seed, it.data);
        let (expected, actual) = (describe_data(&generator.workload), describe_data(workload));
        ensure!(actual == expected, "--reuse-tables has tables with {expected}, not {actual}");

        let mut written_ids = vec![BTreeSet::new(); self.table_ids.len()];
        let mut planner = CommitPlanner::new(generator.clone());
        for arrival in Arrivals::new(generator.clone(), Stream::Commits) {
            let plan = planner.plan_commit(arrival.index, arrival.scheduled_s);
            written_ids[plan.table as usize].extend(plan.ids);
        }
        let client = endpoint.connect_client(1, COMMIT_TIMEOUT_S).await?;
        let handles: Vec<_> = self.table_ids.iter().map(|&id| client.get_table(id)).collect();
        let restore_table = async |(table, ids): (u32, BTreeSet<u64>)| {
            let result = restore_rows(&generator, table, &handles[table as usize], ids).await;
            result.with_context(|| format!("cannot undo the commits of table {table}"))
        };
        let tables = stream::iter((0..).zip(written_ids)).map(Ok);
        tables.try_for_each_concurrent(CONCURRENT_TABLE_COUNT, restore_table).await?;

        let tables = self.table_ids.into_iter().zip(read_head_versions(&handles).await?);
        Ok(tables.map(|(id, version)| LoadedTable { id, version, ..Default::default() }).collect())
    }
}

async fn restore_rows(
    generator: &Generator,
    table: u32,
    handle: &Table,
    ids: BTreeSet<u64>,
) -> Result<()> {
    let (loaded_ids, appended_ids): (Vec<_>, Vec<_>) =
        ids.into_iter().partition(|&id| id < generator.get_initial_row_count(table));
    let upserts = loaded_ids
        .chunks(ROWS_PER_COMMIT)
        .map(|ids| WriteOperation::Upsert(encode_batch(generator.build_batch(table, ids, 0))));
    let deletes = appended_ids
        .chunks(ROWS_PER_COMMIT)
        .map(|ids| WriteOperation::Delete(generator.select_keys(ids)));
    for operation in upserts.chain(deletes) {
        let transaction_id = handle.get_client().create_transaction_id();
        retry_transient(|| handle.write(transaction_id, None, operation.clone())).await?;
    }
    Ok(())
}
