//! Phase 1: loads a worker's tables through ordinary commits, many at a time.

use std::{ops::Range, sync::Arc};

use anyhow::{Context, Result};
use arrow::array::RecordBatch;
use futures::{StreamExt, TryStreamExt, stream};
use pennon_client::{Client, CreateTableOptions};
use pennon_core::Version;
use pennon_rows::RowCodec;
use tokio::{sync::Semaphore, task::spawn_blocking};

use crate::{
    generator::{Generator, KEY_COLUMN},
    peers::PeerClient,
    protocol::{LoadedTable, Target, WorkerSetup},
    service::{Credentials, Endpoint},
};

const MAX_TABLES_IN_FLIGHT: usize = 256;
const MAX_APPENDS_IN_FLIGHT: usize = 32;
const LOAD_TIMEOUT_S: f64 = 90.0;
const MAX_PEER_LOAD_COUNT: usize = 20;

struct Loader<'a> {
    generator: &'a Arc<Generator>,
    setup: &'a WorkerSetup,
    /// One permit for each KiB of rows in flight.
    window: Semaphore,
    window_kib: u32,
}

pub async fn load_tables(
    generator: &Arc<Generator>,
    setup: &WorkerSetup,
    credentials: &Credentials,
) -> Result<Vec<(u32, LoadedTable)>> {
    let tables = (0..generator.workload.data.tables)
        .filter(|&table| !setup.reuses_tables && setup.owns_index(table.into()));
    // Rows in flight take the service's memory, so the window follows its budget. Each worker has the
    // share of its rows, so that all finish together.
    let window_bytes = (generator.workload.get_ram_budget_bytes() / 16).min(1 << 30);
    let row_count: u64 = tables.clone().map(|table| generator.get_initial_row_count(table)).sum();
    let row_share = row_count as f64 / generator.workload.data.rows as f64;
    let window_kib = (window_bytes as f64 * row_share / 1024.0).ceil() as u32;
    let loader =
        Loader { generator, setup, window: Semaphore::new(window_kib as usize), window_kib };
    match &setup.target {
        Target::Pennon { urls } => {
            let endpoint = Endpoint { urls: urls.clone(), credentials: credentials.clone() };
            let client = endpoint.connect_client(1, LOAD_TIMEOUT_S).await?;
            let loads = stream::iter(tables).map(async |table| {
                let result = loader.load_table(&client, table).await;
                Ok((table, result.with_context(|| format!("cannot load table {table}"))?))
            });
            loads
                .buffer_unordered(MAX_TABLES_IN_FLIGHT.div_ceil(setup.worker_count as usize))
                .try_collect()
                .await
        }
        Target::Peer { kind, addresses } => {
            let client = PeerClient::connect(*kind, addresses, 1, true).await?;
            for _ in 0..MAX_PEER_LOAD_COUNT {
                let loads = stream::iter(tables.clone())
                    .map(|table| loader.load_peer_table(&client, table));
                let must_repeat: Vec<_> =
                    loads.buffer_unordered(addresses.len()).try_collect().await?;
                if !must_repeat.contains(&true) {
                    let loaded_table =
                        LoadedTable { version: Version::FIRST, ..LoadedTable::default() };
                    return Ok(tables.map(|table| (table, loaded_table.clone())).collect());
                }
            }
            anyhow::bail!("the peer still drops rows after {MAX_PEER_LOAD_COUNT} loads")
        }
    }
}

impl Loader<'_> {
    fn split_table(&self, table: u32) -> impl Iterator<Item = Range<u64>> {
        self.generator.split_initial_ids(table, self.generator.workload.data.rows_per_fragment)
    }

    /// Generates rows once the window has room, and sends them.
    async fn send_rows<T>(
        &self,
        table: u32,
        ids: Range<u64>,
        send: impl AsyncFnOnce(RecordBatch) -> pennon_core::Result<T>,
    ) -> Result<T> {
        let size_bytes =
            (ids.end - ids.start) as f64 * self.generator.workload.get_mean_row_bytes();
        let _permit =
            self.window.acquire_many(self.window_kib.min((size_bytes / 1024.0) as u32)).await?;
        let generator = self.generator.clone();
        let build_rows = move || generator.build_batch(table, &Vec::from_iter(ids), 0);
        Ok(send(spawn_blocking(build_rows).await?).await?)
    }

    async fn load_table(&self, client: &Client, table: u32) -> Result<LoadedTable> {
        let mut id_ranges = self.split_table(table);
        let first_ids = id_ranges.next().context("the table has no rows")?;
        let name = format!("{}{table}", self.setup.table_name_prefix);
        let options = CreateTableOptions {
            primary_key: Some(KEY_COLUMN.into()),
            retention_s: Some(self.generator.workload.get_retention_s()),
        };
        let schema = &self.generator.schema;
        let create_table =
            async |batch| client.create_table(&name, schema, &[batch], options).await;
        let handle = self.send_rows(table, first_ids, create_table).await?;
        let append_rows = async |batch| handle.append(schema, &[batch]).await;
        let appends = stream::iter(id_ranges).map(|ids| self.send_rows(table, ids, append_rows));
        let results: Vec<_> = appends.buffered(MAX_APPENDS_IN_FLIGHT).try_collect().await?;
        let first_row_ids =
            results.iter().filter_map(|result| Some(result.row_ids.get_row_id(0)?.0));
        Ok(LoadedTable {
            id: handle.get_id(),
            version: results.iter().map(|result| result.version).max().unwrap_or(Version::FIRST),
            first_row_ids: std::iter::once(0).chain(first_row_ids).collect(),
        })
    }

    /// Returns whether the load must be repeated.
    async fn load_peer_table(&self, client: &PeerClient, table: u32) -> Result<bool> {
        let (codec, mut must_repeat) = (RowCodec::new(self.generator.schema.clone())?, false);
        for ids in self.split_table(table) {
            let batch = self.generator.build_batch(table, &Vec::from_iter(ids.clone()), 0);
            must_repeat |= client.set_rows(table, ids.start, &codec.encode_batch(&batch)?).await?;
        }
        Ok(must_repeat)
    }
}
