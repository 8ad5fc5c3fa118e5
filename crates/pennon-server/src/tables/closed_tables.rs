//! What the node knows of the placed tables that it keeps open only while they are used.
//!
//! It keeps the recent history of each in packed form, and the change feed appends to it. A packed
//! history has only committed versions, so it answers a pinned fetch without the catalog. It may lack
//! the newest ones, so it says nothing about `latest`.

use std::{
    collections::BTreeSet,
    sync::{Arc, Weak},
};

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use pennon_core::{Delta, PackedHistory, TableDefinition, TableHistory, TableId, Version};

use super::Table;

/// Packed histories take at most this share of the node's memory, as a divisor.
const NODE_MEMORY_DIVISOR: usize = 8;
/// A packed history is truncated to its last deltas of this size in memory, and of this age.
const MAX_DELTA_BYTES: usize = 64 << 10;
const MAX_DELTA_AGE_MS: u64 = 60_000;
/// Between two truncations, the feed appends up to this size.
const MAX_PACKED_BYTES: usize = 256 << 10;
/// An estimate of a table's entries in the maps.
const ENTRY_BYTES: usize = 48;

pub struct ClosedTables {
    /// Their pages are cached, so they are warm as soon as they open.
    warm_ids: Mutex<HashSet<TableId>>,
    /// They had a commit while they were closed.
    changed_ids: Mutex<BTreeSet<TableId>>,
    histories: Mutex<PackedHistories>,
    max_bytes: usize,
}

#[derive(Default)]
struct PackedHistories {
    entries: HashMap<TableId, Entry>,
    /// By a hash of their manifest.
    definitions: HashMap<u64, Arc<TableDefinition>>,
    /// The recovery epoch of all entries. A later one may have lost their versions.
    recovery_epoch: u64,
    size_bytes: usize,
}

struct Entry {
    history: PackedHistory,
    /// The table that the readers of `history` share until its subscription is installed.
    unpacked_table: Weak<Table>,
}

/// A table outside the registry, which gets no deltas.
pub(super) struct UnpackedTable {
    pub table: Arc<Table>,
    pub recovery_epoch: u64,
    /// Whether no other caller has got it.
    pub is_new: bool,
}

impl ClosedTables {
    pub(super) fn new(memory_bytes: usize) -> Self {
        let (warm_ids, changed_ids, histories) = Default::default();
        Self { warm_ids, changed_ids, histories, max_bytes: memory_bytes / NODE_MEMORY_DIVISOR }
    }

    pub fn is_warm(&self, table_id: TableId) -> bool {
        self.warm_ids.lock().contains(&table_id)
    }

    pub fn has_warm_tables(&self) -> bool {
        !self.warm_ids.lock().is_empty()
    }

    pub(super) fn set_warm(&self, table_id: TableId) {
        self.warm_ids.lock().insert(table_id);
    }

    /// For a table that leaves the node, or that stays open from now on.
    pub fn remove_table(&self, table_id: TableId) {
        self.warm_ids.lock().remove(&table_id);
        self.histories.lock().remove_entry(table_id);
    }

    pub fn clear_warm_tables(&self) {
        self.warm_ids.lock().clear();
    }

    pub fn record_change(&self, table_id: TableId, delta: Option<&Delta>) {
        self.changed_ids.lock().insert(table_id);
        let PackedHistories { entries, size_bytes, .. } = &mut *self.histories.lock();
        if let (Some(delta), Some(Entry { history, .. })) = (delta, entries.get_mut(&table_id))
            && history.get_size_bytes() + delta.get_size_bytes() <= MAX_PACKED_BYTES
            && *size_bytes < self.max_bytes
        {
            *size_bytes -= history.get_size_bytes();
            history.append_delta(delta);
            *size_bytes += history.get_size_bytes();
        }
    }

    pub fn take_changed_tables(&self) -> BTreeSet<TableId> {
        std::mem::take(&mut self.changed_ids.lock())
    }

    /// Keeps `history`, which was read in `recovery_epoch` or later, unless the packed one reaches its
    /// head. The one that is kept is truncated as of `now_ms`.
    pub(super) fn pack_history(&self, mut history: TableHistory, recovery_epoch: u64, now_ms: u64) {
        let (table_id, head_version) = (history.get_head().table_id, history.get_head().version);
        let histories = &mut *self.histories.lock();
        if !histories.enter_epoch(recovery_epoch) || head_version < Version::FIRST {
            return;
        }
        if let Some(Entry { history: packed, .. }) = histories.entries.get(&table_id)
            && packed.get_head_version() >= head_version
        {
            if packed.get_delta_count() == 0 {
                return;
            }
            history = packed.unpack().unwrap_or(history);
        }
        truncate_history(&mut history, now_ms);
        let unpacked_table = histories.remove_entry(table_id).unwrap_or_default();
        if histories.size_bytes < self.max_bytes {
            let mut history = PackedHistory::new(&history);
            histories.share_definition(&mut history.definition);
            histories.size_bytes += history.get_size_bytes() + ENTRY_BYTES;
            histories.entries.insert(table_id, Entry { history, unpacked_table });
        }
    }

    /// The shared table of the packed history, or else the result of `create_table`.
    pub(super) fn unpack_table(
        &self,
        table_id: TableId,
        recovery_epoch: u64,
        create_table: impl FnOnce(TableHistory) -> Arc<Table>,
    ) -> Option<UnpackedTable> {
        let histories = &mut *self.histories.lock();
        histories.enter_epoch(recovery_epoch).then_some(())?;
        let Entry { history, unpacked_table } = histories.entries.get_mut(&table_id)?;
        let is_current = |table: &Arc<Table>| {
            table.get_version() == history.get_head_version() && table.check_open().is_ok()
        };
        if let Some(table) = unpacked_table.upgrade().filter(is_current) {
            return Some(UnpackedTable { table, recovery_epoch, is_new: false });
        }
        let table = create_table(history.unpack().ok()?);
        *unpacked_table = Arc::downgrade(&table);
        Some(UnpackedTable { table, recovery_epoch, is_new: true })
    }

    /// Ends the packed history of a table whose subscription is installed. Returns its shared table.
    pub(super) fn take_table(&self, table_id: TableId, recovery_epoch: u64) -> Option<Arc<Table>> {
        let histories = &mut *self.histories.lock();
        histories.enter_epoch(recovery_epoch).then_some(())?;
        histories.remove_entry(table_id)?.upgrade()
    }

    /// Frees the unused definitions, and returns the number and the memory of the packed histories.
    pub(super) fn measure_histories(&self) -> (usize, usize) {
        let PackedHistories { entries, definitions, size_bytes, .. } = &mut *self.histories.lock();
        for (_, definition) in definitions.extract_if(|_, it| Arc::strong_count(it) == 1) {
            *size_bytes -= measure_definition(&definition);
        }
        (entries.len(), *size_bytes)
    }
}

impl PackedHistories {
    /// Forgets the histories of earlier epochs. Returns false if `recovery_epoch` is itself outdated.
    fn enter_epoch(&mut self, recovery_epoch: u64) -> bool {
        if recovery_epoch > self.recovery_epoch {
            *self = Self { recovery_epoch, ..Self::default() };
        }
        recovery_epoch == self.recovery_epoch
    }

    fn remove_entry(&mut self, table_id: TableId) -> Option<Weak<Table>> {
        let entry = self.entries.remove(&table_id)?;
        self.size_bytes -= entry.history.get_size_bytes() + ENTRY_BYTES;
        Some(entry.unpacked_table)
    }

    fn share_definition(&mut self, definition: &mut Arc<TableDefinition>) {
        let hash = xxhash_rust::xxh3::xxh3_64(&definition.lance_manifest);
        // Unequal definitions with one hash take the following keys.
        for key in (0..).map(|offset| hash.wrapping_add(offset)) {
            let shared_definition = self.definitions.entry(key).or_insert_with(|| {
                self.size_bytes += measure_definition(definition);
                definition.clone()
            });
            if shared_definition == definition {
                return definition.clone_from(shared_definition);
            }
        }
    }
}

fn measure_definition(definition: &TableDefinition) -> usize {
    size_of_val(definition) + definition.lance_manifest.len() + definition.dropped_fields.len()
}

fn truncate_history(history: &mut TableHistory, now_ms: u64) {
    let mut size_bytes = 0;
    let mut deltas = history.iter_deltas_after(Version(0)).rev();
    let excess_delta = deltas.find(|delta| {
        size_bytes += delta.get_size_bytes();
        size_bytes > MAX_DELTA_BYTES || delta.timestamp_ms + MAX_DELTA_AGE_MS < now_ms
    });
    drop(deltas);
    // No reader sees version 0.
    history.truncate_before(excess_delta.map_or(Version::FIRST, |delta| delta.version));
}
