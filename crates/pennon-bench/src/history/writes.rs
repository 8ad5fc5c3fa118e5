//! The writers of the history check.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use pennon_core::NodeId;
use pennon_proto::service::{VersionSelector, WriteOperation, WriteRequest};
use rand::{random_bool, random_range};

use super::{
    record::{Purpose, Write},
    rows::build_batch,
    sessions::{Sessions, TableState},
};
use crate::{
    clock::sleep_for,
    service::{encode_batch, select_keys},
    workload::Operation,
};

const RETRY_DELAY_S: f64 = 0.05;
/// The share of writes that are also sent through a second node.
const DUPLICATE_SHARE: f64 = 0.1;
const MAX_DUPLICATE_DELAY_S: f64 = 20.0;

fn choose_operation(table: &TableState) -> (Operation, Vec<u64>) {
    match random_range(0..100) {
        0..15 => {
            (Operation::Append, (0..3).map(|_| table.next_key.fetch_add(1, Relaxed)).collect())
        }
        15..30 => (Operation::Append, table.choose_keys(2)),
        30..75 => (Operation::Upsert, table.choose_keys(4)),
        _ => (Operation::Delete, table.choose_keys(4)),
    }
}

impl Sessions {
    pub async fn run_writer(self: Arc<Self>, uses_direct_routes: bool) {
        let writer_id = rand::random();
        while self.pause_for(random_range(0.0..0.01)).await {
            self.clone().execute_write(writer_id, uses_direct_routes).await;
        }
    }

    pub async fn execute_write(self: Arc<Self>, writer_id: u64, uses_direct_routes: bool) {
        let table_index = self.choose_table_index();
        let (operation, keys) = choose_operation(&self.tables[table_index]);
        let copy = self.record_write(table_index, writer_id, operation, keys.clone());
        if random_bool(DUPLICATE_SHARE) {
            // The duplicate is concurrent, or delayed past the first answer.
            let max_delay_s = if random_bool(0.5) { 0.1 } else { MAX_DUPLICATE_DELAY_S };
            self.tasks.spawn(copy.clone().send_duplicate(random_range(0.0..max_delay_s)));
        }
        copy.send_until_answered(uses_direct_routes).await;
        // A read of the write through any node, at once, is the most sensitive test of `latest`.
        self.tasks.clone().spawn(async move {
            let (table, node_id) = (&self.tables[table_index], Some(self.direct.choose_node()));
            self.read_rows(table, Purpose::Traffic, VersionSelector::Latest, keys, None, node_id)
                .await
                .ok();
        });
    }

    fn record_write(
        self: &Arc<Self>,
        table_index: usize,
        writer_id: u64,
        operation: Operation,
        keys: Vec<u64>,
    ) -> WriteCopy {
        let (table, value) = (&self.tables[table_index], self.next_value.fetch_add(1, Relaxed));
        let transaction_id = self.client.create_transaction_id();
        let base_version = random_bool(0.6).then(|| table.choose_version(3));
        let request = WriteRequest {
            table_id: table.handle.get_id(),
            transaction_id,
            writer_id,
            base_version,
            operation: match operation {
                Operation::Append => {
                    WriteOperation::Append(encode_batch(build_batch(&keys, value)))
                }
                Operation::Upsert => {
                    WriteOperation::Upsert(encode_batch(build_batch(&keys, value)))
                }
                Operation::Delete => WriteOperation::Delete(select_keys(&keys)),
            },
        };
        let (writes, started_s) = (&mut table.record.lock().writes, self.clock.get_time_s());
        writes.push(Write {
            value,
            transaction_id,
            operation,
            keys,
            base_version,
            started_s,
            replies: Vec::new(),
        });
        WriteCopy {
            sessions: self.clone(),
            table_index,
            write_index: writes.len() - 1,
            request,
            started_s,
        }
    }
}

/// One copy of a write request.
#[derive(Clone)]
struct WriteCopy {
    sessions: Arc<Sessions>,
    table_index: usize,
    write_index: usize,
    request: WriteRequest,
    started_s: f64,
}

impl WriteCopy {
    async fn send_duplicate(self, delay_s: f64) {
        self.sessions.pause_for(delay_s).await;
        self.send_attempt(Some(self.sessions.direct.choose_node())).await;
    }

    async fn send_until_answered(self, uses_direct_routes: bool) {
        while self.sessions.clock.get_time_s()
            < self.started_s + self.sessions.transaction_lifetime_s
        {
            if self.send_attempt(self.sessions.choose_route().filter(|_| uses_direct_routes)).await
            {
                return;
            }
            sleep_for(RETRY_DELAY_S).await;
        }
    }

    /// Returns whether the answer is final.
    async fn send_attempt(&self, node_id: Option<NodeId>) -> bool {
        let (sessions, request) = (&self.sessions, &self.request);
        let table = &sessions.tables[self.table_index];
        let reply = match node_id {
            Some(node_id) => sessions.direct.write_rows(node_id, request).await,
            None => {
                table
                    .handle
                    .write(request.transaction_id, request.base_version, request.operation.clone())
                    .await
            }
        };
        let finished_s = sessions.clock.get_time_s();
        match &reply {
            Err(error) if error.kind.is_transient() => {
                sessions.count_transient_error(error);
                return false;
            }
            Ok(result) => {
                table.seen_version.fetch_max(result.version.0, Relaxed);
                sessions.acknowledged_count.fetch_add(1, Relaxed);
            }
            Err(_) => {}
        }
        table.record.lock().writes[self.write_index].replies.push((finished_s, reply));
        true
    }
}
