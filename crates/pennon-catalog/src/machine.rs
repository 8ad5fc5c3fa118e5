//! The state machine that Raft drives, and the formats of log entries and snapshots.

use std::{
    io::{self, BufReader, Read},
    sync::{Arc, OnceLock, Weak},
};

use bytes::Bytes;
use imbl::OrdMap;
use parking_lot::Mutex;
use pennon_core::{
    Result, TableId, TablePlacement,
    encoding::{append_value, encode_value},
    error, prefetch_value,
    stored_format::FormatVersion,
};
use pennon_proto::catalog::FeedEvent;
use pennon_raft::{SnapshotWriter, StateMachine};
use serde::Serialize;

use crate::{
    feed::Feed,
    history_transfers::HistoryTransfers,
    state::{CatalogState, Output, Record, parallel::HELPERS},
    stored_value::{StoredValue, decode_records, decode_stored_value},
};

/// The format version follows.
const SNAPSHOT_MAGIC: &[u8; 7] = b"PNCATS\0";

/// An entry of such a size is decoded during its replication. A smaller one takes less time than
/// waking a thread, and a larger one would hold too much memory.
const EARLY_DECODED_BYTES: std::ops::Range<usize> = 16 << 10..2 << 20;

/// An entry that the leader has proposed. The first thread that needs its records decodes them.
pub(crate) struct ProposedEntry {
    bytes: Bytes,
    records: OnceLock<Result<(FormatVersion, Vec<Record>)>>,
}

impl ProposedEntry {
    fn new(bytes: Bytes) -> Arc<Self> {
        Arc::new(Self { bytes, records: OnceLock::new() })
    }

    fn get_records(&self) -> &Result<(FormatVersion, Vec<Record>)> {
        self.records.get_or_init(|| decode_entry(&self.bytes))
    }
}

type Placements = OrdMap<TableId, Arc<TablePlacement>>;

/// The applied state. Events enter the feed under the state's lock, so a subscription that starts
/// under that lock misses none.
#[derive(Default)]
pub(crate) struct Replica {
    pub state: Mutex<CatalogState>,
    pub feed: Feed,
    pub history_transfers: HistoryTransfers,
    /// That of `state`, for heartbeats, which must not wait for a long entry.
    cluster_version: Mutex<FormatVersion>,
    /// Those of `state` after its last entry, for acknowledgements, which must not wait for the next.
    placements: Mutex<Placements>,
    proposed_entries: Mutex<Vec<Weak<ProposedEntry>>>,
}

impl Replica {
    pub fn get_cluster_version(&self) -> FormatVersion {
        FormatVersion::OLDEST_WRITABLE.max(*self.cluster_version.lock())
    }

    pub fn clone_state(&self) -> CatalogState {
        self.state.lock().clone()
    }

    /// Takes the decoding of `entry` off the applier. Hold the result until it has been applied.
    pub fn start_decoding(&self, entry: &Bytes) -> Option<Arc<ProposedEntry>> {
        let helpers = EARLY_DECODED_BYTES.contains(&entry.len()).then(|| HELPERS.as_ref())??;
        let entry = ProposedEntry::new(entry.clone());
        let mut entries = self.proposed_entries.lock();
        entries.retain(|entry| entry.strong_count() > 0);
        entries.push(Arc::downgrade(&entry));
        let helper_entry = entry.clone();
        helpers.spawn(move || {
            helper_entry.get_records();
        });
        Some(entry)
    }

    fn find_proposed_entry(&self, bytes: &Bytes) -> Option<Arc<ProposedEntry>> {
        self.proposed_entries.lock().iter().filter_map(Weak::upgrade).find(|it| it.bytes == *bytes)
    }

    /// See [`Feed::wait_for_delivery`].
    pub async fn wait_for_delivery(&self, table_ids: &[TableId]) {
        let placements = self.placements.lock().clone();
        let placements = table_ids.iter().filter_map(|table_id| placements.get(table_id));
        let holder_ids = placements.flat_map(|placement| placement.iter_holders(0)).collect();
        self.feed.wait_for_delivery(table_ids, &holder_ids).await;
    }
}

/// Builds a log entry: the format version, then records.
pub(crate) struct EntryEncoder(Vec<u8>);

impl EntryEncoder {
    pub fn new(version: FormatVersion) -> Self {
        Self(vec![version as u8])
    }

    pub fn push_record(&mut self, record: &Record) {
        append_value(&mut self.0, record).expect("a record is serializable");
    }

    pub fn push_encoded_record(&mut self, encoded_record: &[u8]) {
        self.0.extend_from_slice(encoded_record);
    }

    pub fn get_size(&self) -> usize {
        self.0.len()
    }

    pub fn finish(self) -> Bytes {
        self.0.into_boxed_slice().into()
    }
}

fn split_entry(entry: &[u8]) -> Result<(FormatVersion, &[u8])> {
    let (version, records) =
        entry.split_first().ok_or_else(|| error!(Internal, "the entry is empty"))?;
    Ok((FormatVersion::parse_version("the entry", *version)?, records))
}

fn decode_entry(entry: &[u8]) -> Result<(FormatVersion, Vec<Record>)> {
    let (version, records) = split_entry(entry)?;
    Ok((version, decode_records(version, records)?))
}

pub(crate) struct Machine(pub Arc<Replica>);

impl StateMachine for Machine {
    type Output = Vec<Result<Output>>;

    fn check_command(command: &[u8]) -> io::Result<()> {
        split_entry(command).map(drop).map_err(io::Error::other)
    }

    /// Panics on an entry that it cannot read, since skipping one would fork the state.
    fn apply(&mut self, index: u64, command: Bytes) -> Self::Output {
        let entry = self.0.find_proposed_entry(&command);
        let entry = entry.unwrap_or_else(|| ProposedEntry::new(command));
        let (version, records) = (entry.get_records().as_ref())
            .unwrap_or_else(|cause| panic!("cannot apply log entry {index}: {cause}"));
        let mut state = self.0.state.lock();
        state.start_entry(*version);
        state.entry_index = index;
        *self.0.cluster_version.lock() = state.get_cluster_version();
        let outputs = state.apply_records(records);
        let events = state.take_events();
        prefetch_replicas(&events, &state.metadata.placements);
        self.0.feed.publish_events(events, &state.metadata);
        let _previous_placements =
            std::mem::replace(&mut *self.0.placements.lock(), state.metadata.placements.clone());
        outputs
    }

    fn publish(&mut self, _last_index: u64) {}

    /// Each table is a frame of its own, so a snapshot is never in memory as a whole.
    fn capture_snapshot(&self) -> SnapshotWriter {
        let mut state = self.0.clone_state();
        Box::new(move |writer| {
            let tables = std::mem::take(&mut state.tables);
            writer.write_all(SNAPSHOT_MAGIC)?;
            writer.write_all(&[state.get_cluster_version() as u8])?;
            write_frame(writer, &(state, tables.len()))?;
            let records = OrdMap::clone(&tables);
            // Each record is released once it is written.
            drop(tables);
            records.into_iter().try_for_each(|table| write_frame(writer, &table))
        })
    }

    fn restore(&mut self, reader: &mut dyn Read) -> io::Result<()> {
        let mut reader = BufReader::new(reader);
        let mut header = [0; SNAPSHOT_MAGIC.len() + 1];
        reader.read_exact(&mut header)?;
        let [magic @ .., version] = header;
        if magic != *SNAPSHOT_MAGIC {
            return Err(io::Error::other(format!(
                "the catalog snapshot has the unknown header {header:?}"
            )));
        }
        let version = FormatVersion::parse_version("the catalog snapshot", version)
            .map_err(io::Error::other)?;
        let (mut state, table_count): (CatalogState, usize) = read_frame(&mut reader, version)?;
        for _ in 0..table_count {
            let (table_id, table) = read_frame(&mut reader, version)?;
            state.tables.insert(table_id, table);
        }
        state.rebuild_location_index();
        let mut applied_state = self.0.state.lock();
        self.0.feed.close_sessions();
        *self.0.cluster_version.lock() = state.get_cluster_version();
        std::mem::swap(&mut *applied_state, &mut state);
        Ok(())
    }
}

/// The feed reads the replicas of each delta's table, in three dependent loads that miss the CPU's
/// cache. Here those of different tables overlap.
fn prefetch_replicas(events: &[FeedEvent], placements: &Placements) {
    let placements = Vec::from_iter(events.iter().filter_map(|event| match event {
        FeedEvent::Delta(delta) => placements.get(&delta.table_id),
        _ => None,
    }));
    placements.iter().for_each(|placement| prefetch_value(&***placement));
    placements.iter().filter_map(|placement| placement.shards.first()).for_each(prefetch_value);
    placements.iter().filter_map(|it| it.get_replicas(0).first()).for_each(prefetch_value);
}

fn write_frame(writer: &mut dyn io::Write, value: &impl Serialize) -> io::Result<()> {
    let bytes = encode_value(value).map_err(io::Error::other)?;
    writer.write_all(&(bytes.len() as u64).to_le_bytes())?;
    writer.write_all(&bytes)
}

fn read_frame<T: StoredValue>(reader: &mut impl Read, version: FormatVersion) -> io::Result<T> {
    let mut size = [0; 8];
    reader.read_exact(&mut size)?;
    let mut bytes = Vec::new();
    reader.take(u64::from_le_bytes(size)).read_to_end(&mut bytes)?;
    decode_stored_value(version, &bytes).map_err(io::Error::other)
}
