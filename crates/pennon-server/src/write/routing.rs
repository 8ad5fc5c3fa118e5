//! The entry points of a write to an existing table, and the choice of the node that commits it.

use std::{convert::Infallible, fmt::Display, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, Stream, TryFutureExt};
use pennon_core::{CommitResult, NodeId, Result, TransactionId, error};
use pennon_proto::service::{RowSelector, WriteOperation, WriteRequest, method::CANCEL_WRITE};
use pennon_transport::{decode_message, encode_message};
use tokio::time::Instant;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{
    Caller, RowlessWrite, Transaction, WriteMode, WriteOptions, Writer,
    commit::{KEY_WAIT_TIMEOUT, Write},
    filtered_delete::DeleteScope,
    input::{Input, Segment},
    staging::MAX_INLINE_BYTES,
};
use crate::{
    cluster::peers::method,
    runtime::{InStage, MemoryClass, RequestKind, RequestTrace, Stage},
};

/// An upload that takes longer opens its table, so that the node sees a backfill during the rest.
const SLOW_UPLOAD_DELAY: Duration = Duration::from_millis(10);

/// Longer than the wait for keys, which this node would bypass by making the write itself. The call
/// ends within seconds if the primary or the connection is silent.
const FORWARD_TIMEOUT: Duration = KEY_WAIT_TIMEOUT.saturating_mul(2);
const CANCEL_TIMEOUT: Duration = Duration::from_secs(5);
/// A larger stream is committed by the node that receives it.
const MAX_FORWARDED_BYTES: usize = 8 << 20;
/// A delete of more rows runs on the background threads.
const MAX_INLINE_ROW_COUNT: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Destination {
    ThisNode,
    /// The table's primary, where writes to one key run in order. This node stands in for one that
    /// does not answer.
    Primary,
}

/// Runs the write on its own task. Dropping the returned future cancels the write, unless it has
/// already been submitted. The transport holds `message_bytes` for `request` until the reply.
pub async fn write_rows(
    writer: &Arc<Writer>,
    request: WriteRequest,
    message_bytes: usize,
    destination: Destination,
    caller: Caller,
) -> Result<CommitResult> {
    let is_retry =
        || writer.get_table_state(request.table_id).lock_manager.has_reservation(request.writer_id);
    let admission_guard = writer.admission.admit_write(request.table_id, is_retry)?;
    let _connection_guard = caller.watch_connection();
    let is_inline = match &request.operation {
        WriteOperation::Append(data)
        | WriteOperation::Upsert(data)
        | WriteOperation::Update(data)
        | WriteOperation::Increment(data) => data.len() <= MAX_INLINE_BYTES,
        WriteOperation::DeleteWhere(_) | WriteOperation::AddColumns(_) => false,
        WriteOperation::Delete(RowSelector::Keys(keys))
        | WriteOperation::DeleteTypedKeys { keys, .. } => keys.len() <= MAX_INLINE_ROW_COUNT,
        WriteOperation::Delete(RowSelector::RowIds(ids)) => ids.len() <= MAX_INLINE_ROW_COUNT,
    };
    let (background, threads) = (&writer.runtime.background, &writer.threads);
    let trace = RequestTrace::start(RequestKind::Commit, request.table_id, &writer.cluster.catalog);
    let (writer, queue_guard) = (writer.clone(), trace.enter_stage(Stage::Queue));
    let run = async move {
        drop(queue_guard);
        let _admission_guard = admission_guard;
        let options = WriteOptions::from_request(&request);
        let transaction = Transaction::new(
            &writer.cluster.catalog,
            request.transaction_id,
            caller,
            Some(options.table_id),
        );
        writer.tables.read_table(options.table_id, |table| transaction.record_arrival(table));
        let mut forwarder = Forwarder::new(&writer, &transaction);
        if destination == Destination::Primary
            && let Some(outcome) = forwarder.forward_write(&request).boxed().await
        {
            return outcome;
        }
        let operation = WriteMode::split_operation(request.operation);
        let (has_rows, started_at) = (operation.is_ok(), Instant::now());
        let write = async {
            match operation {
                Ok((mode, data)) => {
                    transaction.set_operation(mode.get_name());
                    if is_inline {
                        let _upload_guard = writer.admission.record_upload(options.table_id);
                        writer
                            .shared_uploader
                            .wait_for_next_put(data.len())
                            .in_stage(Stage::Queue)
                            .await;
                    }
                    let input = Input::from_buffer(data, &writer.runtime.memory);
                    write_input(&writer, &transaction, options, mode, input).await
                }
                Err(RowlessWrite::DeleteWhere(condition)) => {
                    transaction.set_operation("delete where");
                    transaction.set_content(xxh3_64_with_seed(
                        condition.as_bytes(),
                        hash_options(options),
                    ));
                    let write = Write::start(&writer, &transaction, options).await?;
                    let condition = crate::search::Condition::Sql(condition);
                    let delete = write.delete_matching_rows(condition, DeleteScope::AllRows);
                    Ok(delete.boxed().await?.expect("a delete of all matches commits").0)
                }
                Err(RowlessWrite::AddColumns(schema)) => {
                    transaction.set_operation("add columns");
                    transaction.set_content(xxh3_64(&schema));
                    let write = Write::start(&writer, &transaction, options).await?;
                    write.add_columns(schema).boxed().await
                }
                Err(RowlessWrite::Delete(rows, key_schema)) => {
                    transaction.set_operation("delete");
                    let seed = hash_options(options) ^ key_schema.as_deref().map_or(0, xxh3_64);
                    transaction.set_content(hash_selector(&rows, seed));
                    let write = Write::start(&writer, &transaction, options).await?;
                    write.delete_rows(rows, key_schema, message_bytes).boxed().await
                }
            }
        };
        let write = write.or_else(|error| writer.record_write_error(error).map(Err));
        let check_store = || if has_rows { writer.check_store(started_at) } else { Ok(()) };
        transaction
            .run(options.table_id, transaction.supervise_with_check(pin!(write), check_store))
            .await
    };
    // Each move of a future copies all of it.
    let run = trace.run(run.boxed());
    if is_inline { threads.run_task(run).await } else { background.run(run).await }
}

/// Commits the Arrow IPC stream `chunks`, of any size and at any rate, as one version. Call it on
/// the background threads.
pub async fn write_stream<E: Display>(
    writer: &Arc<Writer>,
    transaction: &Transaction,
    options: WriteOptions,
    mode: WriteMode,
    chunks: impl Stream<Item = Result<Bytes, E>> + Send + 'static,
    destination: Destination,
) -> Result<CommitResult> {
    let table_id = options.table_id;
    transaction.set_operation(mode.get_name());
    writer.tables.read_table(table_id, |table| transaction.record_arrival(table));
    let receive_input = async {
        let mut input = writer.open_input(chunks).await?;
        input.receive_segment().await.map(|_| input)
    };
    let follow_table = async {
        tokio::time::sleep(SLOW_UPLOAD_DELAY).await;
        let table = writer.tables.open_table(table_id).await;
        table.iter().for_each(|table| transaction.record_arrival(table));
        std::future::pending::<Infallible>().await
    };
    let receive_first_segment = async {
        tokio::select! {
            biased;
            input = receive_input => input,
            never = follow_table.boxed() => match never {},
        }
    };
    let input = match transaction.supervise(receive_first_segment).await {
        Ok(input) => input,
        Err(error) => return transaction.run(table_id, async { Err(error) }).await,
    };
    let mut forwarder = Forwarder::new(writer, transaction);
    let segment = input.get_only_segment().filter(|it| it.get_size_bytes() <= MAX_FORWARDED_BYTES);
    // The primary would not know that the write has arrived before a backfill.
    let backfill = writer.tables.read_table(table_id, |it| transaction.find_later_backfill(it));
    if let Some(segment) = segment.filter(|_| destination == Destination::Primary)
        && backfill.flatten().is_none()
        && let Some(outcome) = forwarder.forward_segment(options, mode, segment).await?
    {
        return outcome;
    }
    // A long upload may not need the store until an outage is over.
    let (is_received, started_at) = (input.get_only_segment().is_some(), Instant::now());
    let check_store = || if is_received { writer.check_store(started_at) } else { Ok(()) };
    let write = write_input(writer, transaction, options, mode, input);
    let write = pin!(write.or_else(|error| writer.record_write_error(error).map(Err)));
    let write = transaction.run(table_id, transaction.supervise_with_check(write, check_store));
    RequestTrace::start(RequestKind::Commit, table_id, &writer.cluster.catalog).run(write).await
}

async fn write_input(
    writer: &Arc<Writer>,
    transaction: &Transaction,
    options: WriteOptions,
    mode: WriteMode,
    mut input: Input,
) -> Result<CommitResult> {
    input.start_hashing(writer, transaction, hash_options(options)).await?;
    transaction.skip_landed_input(&mut input).boxed().await?;
    let write = Write::start(writer, transaction, options).await?;
    // A purge that starts after this check waits for `write`.
    if writer.may_precede_purge(options.table_id, transaction.started_at_ms) {
        transaction.skip_decided_input(&mut input).boxed().await?;
    }
    write.insert_rows(mode, input).boxed().await
}

/// The writer id is left out: it only orders writes, and a repeat may come from another client.
fn hash_options(options: WriteOptions) -> u64 {
    options.base_version.map_or(0, |version| xxh3_64(&version.0.to_le_bytes()))
}

/// The order of the rows does not matter to a delete.
fn hash_selector(rows: &RowSelector, seed: u64) -> u64 {
    match rows {
        RowSelector::Keys(keys) => {
            keys.iter().map(|key| xxh3_64_with_seed(key, seed)).fold(seed, u64::wrapping_add)
        }
        RowSelector::RowIds(row_ids) => (row_ids.iter())
            .map(|row_id| xxh3_64_with_seed(&row_id.0.to_le_bytes(), !seed))
            .fold(seed, u64::wrapping_add),
    }
}

/// Sends a write to the primary of its table. Dropping it cancels a copy that is still there.
pub(super) struct Forwarder<'a> {
    writer: &'a Arc<Writer>,
    transaction: &'a Transaction,
    /// The node that was sent the write and has not given its outcome.
    pending_node_id: Option<NodeId>,
}

impl<'a> Forwarder<'a> {
    pub fn new(writer: &'a Arc<Writer>, transaction: &'a Transaction) -> Self {
        Self { writer, transaction, pending_node_id: None }
    }

    pub async fn forward_segment(
        &mut self,
        options: WriteOptions,
        mode: WriteMode,
        segment: &Segment,
    ) -> Result<Option<Result<CommitResult>>> {
        let writer = self.writer;
        if writer.cluster.find_primary(options.table_id) == writer.cluster.info.id {
            return Ok(None);
        }
        let memory =
            writer.runtime.memory.reserve(MemoryClass::Request, 2 * segment.get_size_bytes());
        // This node may have the memory to make the write itself, in parts.
        let Ok(_memory) = memory.await else { return Ok(None) };
        let request = options
            .build_request(self.transaction.get_id(), mode.build_operation(segment.load().await?));
        Ok(self.forward_write(&request).await)
    }

    /// Returns `None` if this node must make the write itself. The primary may still commit it then,
    /// which the transaction takes into account.
    async fn forward_write(&mut self, request: &WriteRequest) -> Option<Result<CommitResult>> {
        let (cluster, transaction) = (&self.writer.cluster, self.transaction);
        let primary = cluster.find_primary(request.table_id);
        if primary == cluster.info.id {
            return None;
        }
        let forward = async {
            let caller = transaction.get_caller();
            let body = encode_message(&(request, caller.get_key_hash(), caller.get_table_name()))?;
            let reply = cluster.peers.call(primary, method::FORWARD_WRITE, body, FORWARD_TIMEOUT);
            // A primary that has lost the catalog would hold the write for its `barrier_timeout`.
            let reply = tokio::select! {
                biased;
                reply = reply.in_stage(Stage::Peer) => reply,
                cause = cluster.peers.wait_until_unreachable(primary) => {
                    Err(error!(OutcomeUnknown, "the primary has not answered: {cause}"))
                }
            };
            decode_message(&reply?).map_err(|cause| {
                error!(OutcomeUnknown, "cannot decode the primary's reply: {cause}")
            })
        };
        self.pending_node_id = Some(primary);
        let forward = async {
            transaction.check_caller()?;
            Ok(transaction.track_request(forward).await)
        };
        match transaction.supervise(forward).await {
            Ok(Err(error)) if error.kind.is_transient() => None,
            Ok(outcome) => {
                self.pending_node_id = None;
                Some(outcome)
            }
            Err(error) => Some(transaction.run(request.table_id, async { Err(error) }).await),
        }
    }
}

impl Drop for Forwarder<'_> {
    fn drop(&mut self) {
        if let Some(node_id) = self.pending_node_id {
            let cancel = cancel_write(self.writer.clone(), node_id, self.transaction.get_id());
            // A copy that is not cancelled lands or fails as it would have.
            self.writer.runtime.background.spawn(cancel.map(drop));
        }
    }
}

async fn cancel_write(writer: Arc<Writer>, node_id: NodeId, id: TransactionId) -> Result<Bytes> {
    writer.cluster.peers.call(node_id, CANCEL_WRITE, encode_message(&id)?, CANCEL_TIMEOUT).await
}
