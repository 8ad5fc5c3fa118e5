//! Transactions, handled as a cache node handles them: resolve keys, upload, commit, and record a
//! rejection before the client sees it.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use pennon_core::layout::get_object_key;
use pennon_core::{
    CommitRequest, CommitResult, CompactionIntent, DataFile, DeletedRow, Delta, FileId,
    FileLocation, Fragment, FragmentId, Intent, Lineage, NewFragment, Result, RowAddress,
    SharedObjectId, TableDefinition, TableHistory, TableId, TableState, TransactionId, Version,
    VersionSequence, WriteIntent, ensure, resolve_commit,
};
use pennon_proto::catalog::build_system_clock;
use pennon_store::Priority;
use rand::seq::IteratorRandom;
use rand::{random_bool, random_range};

use super::CacheNode;
use crate::environment::sleep_ms;
use crate::history::{HISTORY, Key, Outcome, Write, WriteKind, get_timestamp};

const KEY_COUNT: Key = 24;
const MAX_RETRY_QUEUE_LENGTH: usize = 16;
const SHARED_OBJECT_OPEN_MS: u64 = 200;
/// The refusal of a repeat that reaches a node before its base version does. It needs no fault.
pub const LAGGING_NODE_MESSAGE: &str = "this node is behind the base version";

type Transaction = (TransactionId, Vec<Write>);

/// The transactions that a client will send again, through any node.
static RETRY_QUEUE: Mutex<Vec<Transaction>> = Mutex::new(Vec::new());

fn queue_retry(transaction: Transaction) {
    let mut queue = RETRY_QUEUE.lock();
    queue.insert(0, transaction);
    queue.truncate(MAX_RETRY_QUEUE_LENGTH);
}

pub async fn retry_transaction(node: Arc<CacheNode>) -> Option<()> {
    let transaction = RETRY_QUEUE.lock().pop()?;
    send_transaction(&node, transaction).await;
    Some(())
}

fn draw_write(head: &TableState) -> Write {
    let kinds = [WriteKind::Append, WriteKind::Upsert, WriteKind::Upsert, WriteKind::Delete];
    let age = if random_bool(0.3) { random_range(0..8) } else { 0 };
    Write {
        table_id: head.table_id,
        kind: kinds[random_range(0..kinds.len())],
        base_version: Version(head.version.0.saturating_sub(age).max(1)),
        keys: (0..KEY_COUNT).sample(&mut rand::rng(), random_range(1..=3)),
    }
}

/// Writes to one table, or atomically to two.
pub async fn write_rows(node: Arc<CacheNode>) -> Option<()> {
    let mut writes: Vec<Write> = Vec::new();
    for _ in 0..1 + usize::from(random_bool(0.2)) {
        let history = node.open_table(node.choose_table()?.id).await.ok()?;
        let head = Some(history.get_head()).filter(|head| head.version >= Version::FIRST)?;
        if writes.iter().all(|write| write.table_id != head.table_id) {
            writes.push(draw_write(head));
        }
    }
    start_transaction(&node, writes).await;
    Some(())
}

fn record_writes(transaction_id: TransactionId, writes: &[Write]) {
    let entries = writes.iter().map(|write| ((transaction_id, write.table_id), write.clone()));
    HISTORY.lock().writes.extend(entries);
}

pub async fn start_transaction(node: &CacheNode, writes: Vec<Write>) {
    let transaction = (node.catalog.new_transaction_id(), writes);
    record_writes(transaction.0, &transaction.1);
    // The client has lost the reply, or has timed out while the first attempt is still running.
    if random_bool(0.15) {
        queue_retry(transaction.clone());
    }
    send_transaction(node, transaction).await;
}

async fn send_transaction(node: &CacheNode, (transaction_id, writes): Transaction) {
    let mut start = get_timestamp();
    let commit = async {
        let mut requests = Vec::new();
        for write in &writes {
            requests.push(prepare_request(node, transaction_id, write).await?);
        }
        start = get_timestamp();
        node.catalog.commit_atomically(requests, None).await
    };
    let results = match commit.await {
        Err(error) if !error.kind.is_transient() => {
            let rejection = node.catalog.reject(transaction_id, writes[0].table_id, error);
            vec![rejection.await]
        }
        Err(error) => vec![Err(error)],
        Ok(results) => results.into_iter().map(Ok).collect::<Vec<Result<CommitResult>>>(),
    };
    tracing::debug!(%transaction_id, ?results, "sent a transaction");
    let is_undecided = results[0].as_ref().is_err_and(|error| error.kind.is_transient());
    let span = node.end_span(start);
    let outcomes = writes.iter().zip(results);
    let outcomes = outcomes.map(|(write, result)| Outcome {
        span,
        transaction_id,
        table_id: write.table_id,
        result,
    });
    HISTORY.lock().outcomes.extend(outcomes);
    if is_undecided && random_bool(0.8) {
        queue_retry((transaction_id, writes));
    }
}

async fn prepare_request(
    node: &CacheNode,
    transaction_id: TransactionId,
    write: &Write,
) -> Result<CommitRequest> {
    let history = node.open_table(write.table_id).await?;
    let head = history.get_head();
    ensure!(head.version >= write.base_version, Unavailable, "{LAGGING_NODE_MESSAGE}");
    let file = create_file(node, write.keys.iter().map(|&key| (key, transaction_id)).collect());
    let request = build_request(transaction_id, write, head, file.clone())?;
    upload_file(node, write.table_id, &file).await?;
    Ok(request)
}

/// The live rows of `state`, each with its key and value.
fn list_rows(state: &TableState) -> Vec<(DeletedRow, (Key, TransactionId))> {
    let files = &HISTORY.lock().files;
    let mut rows = Vec::new();
    for (&fragment_id, fragment) in &state.fragments {
        let file = &files[&fragment.fragment.files[0].id];
        rows.extend(fragment.iter_live_rows().map(|(offset, row_id)| {
            (
                DeletedRow { row_id, address: RowAddress { fragment_id, offset } },
                file[offset as usize],
            )
        }));
    }
    rows
}

fn build_request(
    transaction_id: TransactionId,
    write: &Write,
    head: &TableState,
    file: DataFile,
) -> Result<CommitRequest> {
    let rows = list_rows(head);
    let find_row = |key: &Key| rows.iter().find(|(_, row)| row.0 == *key).map(|(row, _)| *row);
    let live_rows = (0..).zip(&write.keys).filter_map(|(index, key)| Some((index, find_row(key)?)));
    let mut intent = WriteIntent {
        base_version: write.base_version,
        resolved_version: head.version,
        schema_hash: 0,
        fragments: vec![NewFragment { files: vec![file], row_count: write.keys.len() as u32 }],
        replaced_rows: live_rows.collect(),
        ..WriteIntent::default()
    };
    write.keys.iter().for_each(|&key| intent.written_keys.push_integer(key));
    let intent = match write.kind {
        WriteKind::Create => {
            let definition = Arc::new(TableDefinition {
                lance_manifest: Bytes::new(),
                schema_hash: 0,
                primary_key: Some("key".into()),
                has_stable_row_ids: true,
                dropped_fields: Default::default(),
                former_field_names: Vec::new(),
                reused_row_id_end: 0,
            });
            Intent::Create { definition, write: intent }
        }
        WriteKind::Delete => {
            intent.fragments.clear();
            intent.deleted_rows = intent.replaced_rows.drain(..).map(|(_, row)| row).collect();
            Intent::Write(intent)
        }
        kind => {
            let is_allowed = kind == WriteKind::Upsert || intent.replaced_rows.is_empty();
            ensure!(is_allowed, DuplicateKey, "a live row has one of the keys {:?}", write.keys);
            Intent::Write(intent)
        }
    };
    Ok(CommitRequest { transaction_id, table_id: write.table_id, intent })
}

fn register_file(location: FileLocation, rows: Vec<(Key, TransactionId)>) -> DataFile {
    let id = FileId::new(build_system_clock()(), rand::random());
    HISTORY.lock().files.insert(id, rows);
    DataFile { id, location, size_bytes: 1, lance_metadata: Bytes::new() }
}

fn create_file(node: &CacheNode, rows: Vec<(Key, TransactionId)>) -> DataFile {
    let (now_ms, mut object_id) = (build_system_clock()(), node.shared_object_id.lock());
    if now_ms.abs_diff(object_id.get_timestamp_ms()) > SHARED_OBJECT_OPEN_MS {
        *object_id = SharedObjectId::new(now_ms, rand::random());
    }
    let shared = FileLocation::Shared { object_id: *object_id, offset: random_range(0..1 << 40) };
    register_file(if random_bool(0.5) { shared } else { FileLocation::Standalone }, rows)
}

async fn upload_file(node: &CacheNode, table_id: TableId, file: &DataFile) -> Result<()> {
    let (key, _) = get_object_key(&HISTORY.lock().tables[&table_id].location, file);
    node.store.put(&key, Bytes::from_static(b"rows"), Priority::Demand).await
}

/// Merges random fragments, slowly enough for writes to overtake it.
pub async fn compact_table(node: Arc<CacheNode>) -> Option<()> {
    let table_id = node.choose_table()?.id;
    let head = node.open_table(table_id).await.ok()?.get_head().clone();
    let source_fragment_ids =
        head.fragments.keys().copied().sample(&mut rand::rng(), random_range(1..12));
    let mut rows = list_rows(&head);
    rows.retain(|(row, _)| source_fragment_ids.contains(&row.address.fragment_id));
    rows.sort_by_key(|(row, _)| row.row_id);
    let row_count = Some(rows.len() as u32).filter(|&count| count > 0)?;
    let file = register_file(FileLocation::Standalone, rows.iter().map(|(_, row)| *row).collect());
    upload_file(&node, table_id, &file).await.ok()?;
    sleep_ms(random_range(0..300)).await;

    let versions = VersionSequence::from_run(head.version, row_count);
    let fragment = Fragment {
        id: FragmentId(0),
        physical_row_count: row_count,
        files: vec![file],
        row_ids: rows.iter().map(|(row, _)| row.row_id).collect(),
        lineage: Lineage { created_at: versions.clone(), last_updated_at: versions },
        lance_metadata: Bytes::new(),
    };
    // As in production, the transaction id is taken after the upload.
    let (transaction_id, base_version) = (node.catalog.new_transaction_id(), head.version);
    HISTORY.lock().compaction_files.insert(transaction_id, fragment.files[0].id);
    let write = Write { table_id, kind: WriteKind::Compaction, base_version, keys: Vec::new() };
    record_writes(transaction_id, &[write]);
    let intent = Intent::Compaction(CompactionIntent {
        read_version: base_version,
        source_fragment_ids,
        fragments: vec![fragment],
    });
    let start = get_timestamp();
    let result = match node.catalog.commit(CommitRequest { transaction_id, table_id, intent }).await
    {
        Err(error) if !error.kind.is_transient() => {
            node.catalog.reject(transaction_id, table_id, error).await
        }
        result => result,
    };
    let span = node.end_span(start);
    HISTORY.lock().outcomes.push(Outcome { span, transaction_id, table_id, result });
    Some(())
}

/// A write as a deposed leader would resolve it, against a version that is no longer the head.
pub fn build_stale_delta(history: &TableHistory) -> Option<Delta> {
    let version = history.get_head().version.0.checked_sub(random_range(1..4))?;
    let state =
        history.get_state(Version(version)).filter(|state| state.version >= Version::FIRST)?;
    let write = Write { base_version: state.version, ..draw_write(&state) };
    let now_ms = build_system_clock()();
    let transaction_id = TransactionId::new(now_ms, rand::random());
    let rows = write.keys.iter().map(|&key| (key, transaction_id)).collect();
    let request = build_request(
        transaction_id,
        &write,
        &state,
        register_file(FileLocation::Standalone, rows),
    );
    record_writes(transaction_id, &[write]);
    resolve_commit(&TableHistory::new(state), &request.ok()?, now_ms).ok()
}
