//! The record of one run: what clients sent and got, what replicas applied, and what the store did.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use pennon_core::{
    CommitResult, Delta, FileId, Result, RowId, TableId, TableState, TransactionId, Version,
};

use crate::environment::HostId;
use crate::environment::system::get_elapsed_ms;

pub static HISTORY: LazyLock<Mutex<History>> = LazyLock::new(Mutex::default);

pub type Key = i64;

/// A point in the run. `order` is exact, since only one task runs at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Timestamp {
    pub order: u64,
    pub time_ms: u64,
}

pub fn get_timestamp() -> Timestamp {
    let mut history = HISTORY.lock();
    history.timestamp_count += 1;
    Timestamp { order: history.timestamp_count, time_ms: get_elapsed_ms() }
}

/// One request of one client.
#[derive(Clone, Copy, Debug)]
pub struct Span {
    pub host_id: HostId,
    pub start: Timestamp,
    pub end: Timestamp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteKind {
    Create,
    Append,
    Upsert,
    Delete,
    Compaction,
}

/// What a transaction does to one table. The value of each row that it writes is its id.
#[derive(Clone, Debug)]
pub struct Write {
    pub table_id: TableId,
    pub kind: WriteKind,
    pub base_version: Version,
    pub keys: Vec<Key>,
}

#[derive(Clone, Debug)]
pub struct Outcome {
    pub span: Span,
    pub transaction_id: TransactionId,
    pub table_id: TableId,
    /// An error that is not transient is a rejection.
    pub result: Result<CommitResult>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Row {
    pub key: Key,
    pub value: TransactionId,
    pub row_id: RowId,
}

#[derive(Clone, Debug)]
pub struct Snapshot {
    pub version: Version,
    pub transaction_id: TransactionId,
    /// Sorted.
    pub rows: Vec<Row>,
}

#[derive(Clone, Debug)]
pub struct Read {
    pub span: Span,
    pub table_id: TableId,
    /// `None` for the latest version.
    pub pinned_version: Option<Version>,
    pub result: Result<Snapshot>,
}

/// A call to a cache node's feed sink.
#[derive(Debug)]
pub struct FeedEvent {
    pub table_id: TableId,
    /// The head that the sink held.
    pub previous_version: Option<Version>,
    pub version: Version,
    pub transaction_id: TransactionId,
    pub is_delta: bool,
}

#[derive(Debug)]
pub struct StoreWrite {
    pub host_id: HostId,
    pub key: String,
    pub is_deletion: bool,
    pub time_ms: u64,
}

/// A tag or a lease that the catalog has granted.
#[derive(Debug)]
pub struct Pin {
    pub table_id: TableId,
    pub version: Version,
    pub is_lease: bool,
    pub granted_at: Timestamp,
    pub until_ms: u64,
}

#[derive(Debug, Default)]
pub struct Table {
    pub location: String,
    /// When its acknowledged declaration was sent. 0 if none was acknowledged.
    pub declaration_sent_at_ms: u64,
    /// The acknowledgements of its declaration.
    pub declared_at: Vec<Timestamp>,
    pub drop_sent_at: Option<Timestamp>,
    pub drop_acknowledged_at: Option<Timestamp>,
    /// Every distinct delta that a catalog replica applied, by version.
    pub applied_deltas: BTreeMap<Version, Vec<Arc<Delta>>>,
}

/// An interval in which some cache nodes could reach only a minority of the voters.
#[derive(Debug)]
pub struct Isolation {
    pub host_ids: Vec<HostId>,
    pub start: Timestamp,
    pub end: Timestamp,
}

#[derive(Debug, Default)]
pub struct History {
    timestamp_count: u64,
    pub has_clock_jumps: bool,
    /// Whether the wall clocks of a majority of the voters were ahead at about the same time.
    pub has_fast_clock_quorum: bool,
    /// Whether two wall clocks were wrong at about the same time.
    pub has_two_wrong_clocks: bool,
    pub tables: BTreeMap<TableId, Table>,
    pub writes: BTreeMap<(TransactionId, TableId), Write>,
    /// The key and the value of each row of each data file.
    pub files: BTreeMap<FileId, Vec<(Key, TransactionId)>>,
    /// The output of each compaction, whose id is older than that of its transaction.
    pub compaction_files: BTreeMap<TransactionId, FileId>,
    pub outcomes: Vec<Outcome>,
    pub reads: Vec<Read>,
    /// The tables that a cache node's metadata listed after a read barrier.
    pub listings: Vec<(Span, Vec<TableId>)>,
    pub feed_events: Vec<FeedEvent>,
    pub pins: Vec<Pin>,
    pub store_writes: Vec<StoreWrite>,
    pub isolations: Vec<Isolation>,
    /// Every table as a new client read it after the last fault.
    pub final_snapshots: Option<BTreeMap<TableId, Snapshot>>,
    /// How often each fault and notable event occurred.
    pub counters: BTreeMap<String, u64>,
}

impl History {
    pub fn read_snapshot(&self, state: &TableState) -> Snapshot {
        let mut rows = Vec::new();
        for fragment in state.fragments.values() {
            let file = &self.files[&fragment.fragment.files[0].id];
            rows.extend(fragment.iter_live_rows().map(|(offset, row_id)| {
                let (key, value) = file[offset as usize];
                Row { key, value, row_id }
            }));
        }
        rows.sort();
        Snapshot { version: state.version, transaction_id: state.transaction_id, rows }
    }

    pub fn iter_acknowledgements(
        &self,
    ) -> impl DoubleEndedIterator<Item = (&Outcome, &CommitResult)> {
        self.outcomes.iter().filter_map(|outcome| Some((outcome, outcome.result.as_ref().ok()?)))
    }

    pub fn iter_snapshots(&self) -> impl Iterator<Item = (&Read, &Snapshot)> {
        self.reads.iter().filter_map(|read| Some((read, read.result.as_ref().ok()?)))
    }

    /// Whether a request to drop the table had been sent by `timestamp`.
    pub fn may_be_dropped(&self, table_id: TableId, timestamp: Timestamp) -> bool {
        self.tables[&table_id].drop_sent_at.is_some_and(|sent_at| sent_at < timestamp)
    }
}

pub fn count_event(name: &str) {
    *HISTORY.lock().counters.entry(name.into()).or_default() += 1;
}
