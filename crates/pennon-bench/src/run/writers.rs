//! The writers. They all run in the coordinator, so every acknowledgement has one clock.

use std::{collections::HashMap, sync::Arc, time::Duration};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use pennon_client::{Client, Table};
use pennon_core::{ErrorKind, TableId, Version};
use pennon_proto::service::WriteOperation;
use tokio_util::task::TaskTracker;

use super::ledger::{Attempt, Ledger};
use crate::{
    clock::{RunClock, sleep_for},
    generator::{Arrivals, CommitPlan, Generator, Stream},
    service::{Endpoint, encode_batch},
    workload::Operation,
};

const COMMIT_TIMEOUT_S: f64 = 30.0;
const RETRY_DELAY_S: f64 = 0.01;
/// Open files that the writers may use. Each client has up to two connections to each node.
const MAX_CONNECTION_COUNT: usize = 18_000;
const CONCURRENT_CONNECT_COUNT: usize = 16;

pub struct Writers {
    generator: Arc<Generator>,
    table_ids: Vec<TableId>,
    /// One for each writer, unless their connections would exceed the limit on open files.
    clients: Vec<WriterClient>,
}

struct WriterClient {
    client: Client,
    tables: Mutex<HashMap<TableId, Table>>,
}

impl Writers {
    pub async fn connect(
        generator: Arc<Generator>,
        endpoint: &Endpoint,
        table_ids: Vec<TableId>,
        cache_node_count: usize,
    ) -> Result<Self> {
        let writer_count = generator.workload.write.writers as usize;
        let client_count = writer_count.min(MAX_CONNECTION_COUNT / (2 * cache_node_count));
        let clients = stream::iter(0..client_count).map(|_| async {
            let client = endpoint.connect_client(1, COMMIT_TIMEOUT_S).await?;
            anyhow::Ok(WriterClient { client, tables: Mutex::default() })
        });
        let clients = clients.buffer_unordered(CONCURRENT_CONNECT_COUNT).try_collect().await?;
        Ok(Self { generator, table_ids, clients })
    }

    pub fn get_client_count(&self) -> usize {
        self.clients.len()
    }

    /// Returns when every commit has its outcome. In a closed loop, each writer keeps one commit
    /// in flight and `write.rate` only sets the budgets.
    pub async fn run_commits(
        self: Arc<Self>,
        ledger: Arc<Mutex<Ledger>>,
        clock: RunClock,
        is_closed_loop: bool,
    ) {
        let tasks = TaskTracker::new();
        if is_closed_loop {
            for writer in 0..self.generator.workload.write.writers as usize {
                let (writers, ledger) = (self.clone(), ledger.clone());
                tasks.spawn(async move {
                    clock.sleep_until(0.0).await;
                    while let scheduled_s = clock.get_time_s()
                        && scheduled_s < writers.generator.workload.get_end_s()
                    {
                        let plan = ledger.lock().begin_commit(scheduled_s);
                        writers.execute_commit(&ledger, &plan, writer, scheduled_s).await;
                    }
                });
            }
        } else {
            for arrival in Arrivals::new(self.generator.clone(), Stream::Commits) {
                if arrival.scheduled_s > clock.get_time_s() {
                    clock.sleep_until(arrival.scheduled_s).await;
                }
                tokio::task::consume_budget().await;
                let plan = ledger.lock().begin_commit(arrival.scheduled_s);
                let (writers, ledger) = (self.clone(), ledger.clone());
                tasks.spawn(async move {
                    writers
                        .execute_commit(
                            &ledger,
                            &plan,
                            arrival.client as usize,
                            arrival.scheduled_s,
                        )
                        .await;
                });
            }
        }
        tasks.close();
        tasks.wait().await;
    }

    async fn execute_commit(
        &self,
        ledger: &Mutex<Ledger>,
        plan: &CommitPlan,
        writer: usize,
        scheduled_s: f64,
    ) {
        let WriterClient { client, tables } = &self.clients[writer % self.clients.len()];
        let table_id = self.table_ids[plan.table as usize];
        let table =
            tables.lock().entry(table_id).or_insert_with(|| client.get_table(table_id)).clone();
        let encode_rows = || {
            encode_batch(self.generator.build_batch(plan.table, &plan.ids, plan.get_generation()))
        };
        let operation = match plan.operation {
            Operation::Append => WriteOperation::Append(encode_rows()),
            Operation::Upsert => WriteOperation::Upsert(encode_rows()),
            Operation::Delete => WriteOperation::Delete(self.generator.select_keys(&plan.ids)),
        };
        let create_attempt = || {
            let base_version = ledger.lock().base_versions[plan.table as usize];
            Attempt {
                plan,
                transaction_id: client.create_transaction_id(),
                base_version,
                scheduled_s,
                writer,
            }
        };
        let mut attempt = create_attempt();
        let repeat_attempts = async {
            loop {
                let error = match table
                    .write(attempt.transaction_id, Some(attempt.base_version), operation.clone())
                    .await
                {
                    Ok(result) => return Some::<Version>(result.version),
                    Err(error) => error,
                };
                ledger.lock().record_error(&attempt, &error);
                if !error.kind.is_retryable() {
                    return None;
                }
                sleep_for(RETRY_DELAY_S).await;
                if matches!(error.kind, ErrorKind::Conflict | ErrorKind::Expired) {
                    attempt = create_attempt();
                }
            }
        };
        let version =
            tokio::time::timeout(Duration::from_secs_f64(COMMIT_TIMEOUT_S), repeat_attempts).await;
        ledger.lock().finish_commit(&attempt, version.ok().flatten());
    }
}
