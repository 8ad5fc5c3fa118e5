//! The recent versions of a table, and the conflict check against them.

mod packed;
mod parts;

use std::{cell::LazyCell, sync::Arc};

use foldhash::HashSet;
use imbl::Vector;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

pub use self::{
    packed::PackedHistory,
    parts::{HistoryAssembler, HistoryPart, MAX_HISTORY_PART_BYTES},
};
use crate::{
    Conflict, DeletionRollbacks, Delta, Error, KeyList, Result, RowId, TableState, Version,
    delta_log::{DeltaLog, Entry},
    ensure, format_key,
    write_filter::{WriteSignature, hash_members},
};

/// Reconstructing a version applies at most this many deltas, unless the table has many deleted rows.
const CHECKPOINT_INTERVAL: u64 = 512;
/// A checkpoint keeps its own copy of each bitmap of deletions that changes. Scattered edits change all
/// of them, so checkpoints are skipped until the copies take at most this much for each version.
const MAX_CHECKPOINT_BYTES_PER_VERSION: u64 = 512;
/// A hash set of a write of 4,000,000 keys would take 200 MB.
const MIN_FILTERED_MEMBER_COUNT: usize = 16_384;

/// A range of consecutive versions. A clone takes constant time.
#[derive(Clone, Debug)]
pub struct TableHistory {
    oldest: TableState,
    head: TableState,
    /// The deltas after `oldest`.
    deltas: DeltaLog,
    /// Some of the states after `oldest` whose version is a multiple of `CHECKPOINT_INTERVAL`.
    checkpoints: Vector<Arc<TableState>>,
    /// The deltas of the compactions and renumberings after `oldest`.
    relocations: Vector<Arc<Delta>>,
    /// No version after this one and up to `oldest` wrote a row.
    conflict_floor: Version,
    /// It outlasts its delta, because an upload may take far longer than the conflict window.
    last_backfill: Option<Backfill>,
    /// How many consecutive versions up to `oldest` are known to be compactions.
    truncated_compaction_count: u64,
    /// They outlast their deltas, so that a search for a deletion file need not read the archive.
    deletion_rollbacks: DeletionRollbacks,
}

/// A commit with [`crate::Change::is_backfill`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Backfill {
    pub version: Version,
    pub timestamp_ms: u64,
    /// A catalog time at which the commit had been applied. Only the catalog sets it.
    pub visible_at_ms: Option<u64>,
}

/// The error of a write that omits columns, and was in flight during the backfill at `version`.
pub fn build_backfill_conflict(version: Version) -> Error {
    Error::from_conflict(
        Conflict { winning_version: version, key: None, row_id: None },
        format!(
            "version {version} changed the columns and their values while this write, which omits columns, was in flight"
        ),
    )
}

impl TableHistory {
    pub fn new(state: TableState) -> Self {
        Self {
            conflict_floor: state.version,
            deletion_rollbacks: DeletionRollbacks { floor: state.version, versions: Vec::new() },
            deltas: DeltaLog::new(state.version),
            oldest: state.clone(),
            head: state,
            checkpoints: Vector::new(),
            relocations: Vector::new(),
            last_backfill: None,
            truncated_compaction_count: 0,
        }
    }

    /// Fails, and changes nothing, as [`TableState::apply_delta`] does.
    pub fn apply_delta(&mut self, delta: Arc<Delta>) -> Result<()> {
        let is_rollback = DeletionRollbacks::is_rollback(&self.head, &delta);
        self.head.apply_delta(&delta)?;
        if is_rollback {
            self.deletion_rollbacks.record_rollback(delta.version);
        }
        if delta.version.0.is_multiple_of(CHECKPOINT_INTERVAL) && self.is_checkpoint_due() {
            self.checkpoints.push_back(Arc::new(self.head.clone()));
        }
        if delta.is_relocation() {
            self.relocations.push_back(delta.clone());
        }
        if delta.change.is_backfill {
            let Delta { version, timestamp_ms, .. } = *delta;
            self.last_backfill = Some(Backfill { version, timestamp_ms, visible_at_ms: None });
        }
        self.deltas.push_back(delta);
        Ok(())
    }

    fn is_checkpoint_due(&self) -> bool {
        let last_version = self.checkpoints.back().map_or(&self.oldest, Arc::as_ref).version;
        let deletions = self.head.fragments.values().filter_map(|state| state.deletions.as_ref());
        let changed_deletions = deletions.filter(|deletions| deletions.version > last_version);
        let size_bytes: usize = changed_deletions.map(|it| it.offsets.serialized_size()).sum();
        let version_count = CHECKPOINT_INTERVAL.max(self.head.version.0 - last_version.0);
        size_bytes as u64 <= MAX_CHECKPOINT_BYTES_PER_VERSION * version_count
    }

    /// The memory of the deltas, without that of the states.
    pub fn get_size_bytes(&self) -> usize {
        self.deltas.size_bytes
    }

    pub fn get_deletion_rollbacks(&self) -> &DeletionRollbacks {
        &self.deletion_rollbacks
    }

    pub fn get_head(&self) -> &TableState {
        &self.head
    }

    pub fn get_oldest_state(&self) -> &TableState {
        &self.oldest
    }

    pub fn get_oldest_version(&self) -> Version {
        self.oldest.version
    }

    pub fn get_state(&self, version: Version) -> Option<TableState> {
        if version >= self.head.version {
            return (version == self.head.version).then(|| self.head.clone());
        }
        if version < self.oldest.version {
            return None;
        }
        let checkpoint = self.checkpoints.iter().rev().find(|state| state.version <= version);
        let mut state = checkpoint.map_or(&self.oldest, Arc::as_ref).clone();
        for delta in
            self.iter_deltas_after(state.version).take((version.0 - state.version.0) as usize)
        {
            state.apply_delta(&delta).expect("the delta was applied to this state before");
        }
        Some(state)
    }

    /// The definition at `version`, or at the nearest held version. It builds no state.
    pub fn get_definition(&self, version: Version) -> &Arc<crate::TableDefinition> {
        let checkpoint = self.checkpoints.iter().rev().find(|state| state.version <= version);
        let state = checkpoint.map_or(&self.oldest, Arc::as_ref);
        let delta_count = version.0.saturating_sub(state.version.0) as usize;
        // Only small writes are held encoded, and they have no definition.
        (self.iter_entries_after(state.version).take(delta_count))
            .filter_map(|entry| entry.find_decoded_delta()?.change.definition.as_ref())
            .next_back()
            .unwrap_or(&state.definition)
    }

    /// The delta that produced `version`. The oldest version has none.
    pub fn get_delta(&self, version: Version) -> Option<Arc<Delta>> {
        self.deltas.get_entry(version).map(Entry::get_delta)
    }

    /// The timestamp of [`Self::get_delta`], which it does not decode.
    pub fn get_timestamp_ms(&self, version: Version) -> Option<u64> {
        self.deltas.get_entry(version).map(|entry| entry.timestamp_ms)
    }

    /// The held deltas with a version above `version`, oldest first.
    pub fn iter_deltas_after(
        &self,
        version: Version,
    ) -> impl DoubleEndedIterator<Item = Arc<Delta>> + ExactSizeIterator {
        self.iter_entries_after(version).map(Entry::get_delta)
    }

    /// Postcard or JSON encodes it as a list of [`Self::iter_deltas_after`].
    pub fn list_serializable_deltas(&self, version: Version) -> Vec<&(impl Serialize + Sync)> {
        self.iter_entries_after(version).collect()
    }

    fn iter_entries_after(
        &self,
        version: Version,
    ) -> impl DoubleEndedIterator<Item = &Entry> + ExactSizeIterator {
        let Version(base_version) = version.max(self.oldest.version);
        (0..self.head.version.0.saturating_sub(base_version) as usize).map(move |index| {
            let version = Version(base_version + 1 + index as u64);
            self.deltas.get_entry(version).expect("the version is held")
        })
    }

    /// The newest version that differs from `version` only by compactions, so it has the same rows.
    /// `version` may be older than the oldest held one.
    pub fn find_equivalent_version(&self, version: Version) -> Version {
        if version.0.saturating_add(self.truncated_compaction_count) < self.oldest.version.0 {
            return version;
        }
        let entries = self.iter_entries_after(version);
        let compaction_count = entries.take_while(|entry| entry.is_compaction()).count();
        Version(version.max(self.oldest.version).0 + compaction_count as u64)
    }

    /// The last version that was committed before `timestamp_ms`, or else the oldest version.
    pub fn find_version_before(&self, timestamp_ms: u64) -> Version {
        let (Version(mut low), Version(mut high)) = (self.oldest.version, self.head.version);
        while low < high {
            let middle = high - (high - low) / 2;
            match self.get_timestamp_ms(Version(middle)) < Some(timestamp_ms) {
                true => low = middle,
                false => high = middle - 1,
            }
        }
        Version(low)
    }

    /// The lowest version after which the deltas other than small writes take at most `max_bytes`.
    pub fn find_size_limit_version(&self, max_bytes: usize) -> Version {
        self.deltas.find_size_limit_version(max_bytes)
    }

    /// The deltas other than small writes, oldest first.
    pub fn iter_large_deltas(&self) -> impl Iterator<Item = &Delta> {
        let entries = self.iter_entries_after(Version(0));
        let count = if self.deltas.decoded_bytes == 0 { 0 } else { entries.len() };
        entries.take(count).filter_map(Entry::find_decoded_delta)
    }

    /// Makes `version`, or the head if that is older, the oldest version.
    pub fn truncate_before(&mut self, version: Version) {
        let Version(version) = version.min(self.head.version);
        let first_version = self.oldest.version.0 + 1;
        // A known state saves applying the deltas up to it.
        while self.checkpoints.front().is_some_and(|state| state.version.0 <= version) {
            self.oldest =
                self.checkpoints.pop_front().map(Arc::unwrap_or_clone).expect("it exists");
        }
        if version == self.head.version.0 {
            self.oldest = self.head.clone();
        }
        for version in (first_version..=version).map(Version) {
            let entry = self.deltas.pop_front().expect("the version is held");
            if self.oldest.version < version {
                let result = self.oldest.apply_delta(&entry.get_delta());
                result.expect("the delta was applied to this state before");
            }
            if entry.signature.intersects(&WriteSignature::FULL) {
                self.conflict_floor = version;
            }
            self.truncated_compaction_count =
                if entry.is_compaction() { self.truncated_compaction_count + 1 } else { 0 };
        }
        while self.relocations.front().is_some_and(|delta| delta.version.0 <= version) {
            self.relocations.pop_front();
        }
        if version == self.head.version.0 {
            // An idle table then holds no list chunks.
            self.deltas = DeltaLog::new(self.head.version);
            (self.checkpoints, self.relocations) = Default::default();
        }
    }

    /// Fails with `Conflict`, naming the newest winner, if a commit after `base_version` wrote one
    /// of `keys` or `row_ids`, and with `Expired` if such a commit may have been truncated or
    /// `base_version` was lost. A winner of a key is preferred, since a row's later commits may be
    /// under a key that is not in `keys`.
    pub fn check_conflicts(
        &self,
        base_version: Version,
        keys: &KeyList,
        row_ids: &[RowId],
    ) -> Result<()> {
        self.head.check_not_lost(base_version)?;
        if keys.is_empty() && row_ids.is_empty() {
            return Ok(());
        }
        let hashes = hash_members((keys.len(), keys.iter()), row_ids.iter().copied())
            .map(SmallVec::<[_; 16]>::from_iter);
        let signature = WriteSignature::new(hashes.as_ref().map(|hashes| hashes.iter().copied()));
        let iter_candidates = || {
            let entries =
                self.deltas.iter_candidates(base_version, self.head.version, hashes.as_deref());
            entries.filter(|entry| entry.signature.intersects(&signature)).map(Entry::get_delta)
        };
        check_deltas(base_version, keys, row_ids, iter_candidates)?;
        ensure!(
            self.head.skip_version_gaps(base_version) >= self.conflict_floor,
            Expired,
            "base version {base_version} is older than the conflict window, which starts at version {}",
            self.conflict_floor
        );
        Ok(())
    }

    pub fn get_last_backfill(&self) -> Option<Backfill> {
        self.last_backfill
    }

    /// Dates the last backfill, unless it has a date or is newer than `version`.
    pub fn date_backfill(&mut self, version: Version, visible_at_ms: u64) {
        if let Some(backfill) = self.last_backfill.as_mut().filter(|it| it.version <= version) {
            backfill.visible_at_ms.get_or_insert(visible_at_ms);
        }
    }

    /// Fails with `Conflict` unless every backfill was visible before a write's `sent_at_ms`. Its
    /// values were computed without the rows of that write, whose sender could not supply them, so
    /// a write that omits columns would leave them null or stale.
    pub fn check_backfills(&self, sent_at_ms: u64) -> Result<()> {
        let is_concurrent = |it: &Backfill| it.visible_at_ms.is_none_or(|ms| ms >= sent_at_ms);
        let backfill = self.last_backfill.filter(is_concurrent);
        backfill.map_or(Ok(()), |backfill| Err(build_backfill_conflict(backfill.version)))
    }

    /// The held relocations with a version above `version`, oldest first.
    pub fn iter_relocations_after(&self, version: Version) -> impl Iterator<Item = &Delta> {
        let count =
            self.relocations.iter().rev().take_while(|delta| delta.version > version).count();
        let indexes = self.relocations.len() - count..self.relocations.len();
        indexes.map(|index| self.relocations[index].as_ref())
    }
}

/// The check of [`TableHistory::check_conflicts`]. `iter_deltas` returns the newest first.
pub(crate) fn check_deltas<I: Iterator<Item = Arc<Delta>>>(
    base_version: Version,
    keys: &KeyList,
    row_ids: &[RowId],
    iter_deltas: impl Fn() -> I,
) -> Result<()> {
    // Concurrent appends of ascending keys then build no set.
    let (mut write_set, bounds) = (None, LazyCell::new(|| keys.find_bounds()));
    let may_overlap = |delta: &Arc<Delta>| {
        delta.is_table_level()
            || !(row_ids.is_empty() || delta.change.deleted_rows.is_empty())
            || bounds.is_none_or(|bounds| delta.change.written_keys.intersects(bounds))
    };
    let iter_deltas = || iter_deltas().filter(may_overlap);
    let results = iter_deltas().map(|delta| {
        write_set
            .get_or_insert_with(|| WriteSet::new(keys, row_ids, iter_deltas()))
            .check_against(&delta, base_version)
    });
    select_conflict(keys, results)
}

/// The first failure of `results`, unless that names only a row and a later one names one of `keys`.
pub(crate) fn select_conflict(
    keys: &KeyList,
    results: impl Iterator<Item = Result<()>>,
) -> Result<()> {
    let mut row_result = Ok(());
    for result in results {
        let conflict = result.as_ref().err().and_then(|error| error.conflict.as_ref());
        let is_row_conflict = conflict.is_some_and(|it| it.key.is_none() && it.row_id.is_some());
        match is_row_conflict && !keys.is_empty() {
            true => row_result = row_result.and(result),
            false => result?,
        }
    }
    row_result
}

struct WriteSet<'a> {
    keys: HashSet<&'a [u8]>,
    row_ids: HashSet<RowId>,
}

impl<'a> WriteSet<'a> {
    /// A large set holds only the members that `deltas` may have written, if they wrote fewer.
    fn new(keys: &'a KeyList, row_ids: &[RowId], deltas: impl Iterator<Item = Arc<Delta>>) -> Self {
        let member_count = keys.len() + row_ids.len();
        let hashes = (member_count >= MIN_FILTERED_MEMBER_COUNT)
            .then(|| collect_member_hashes(deltas, member_count))
            .flatten();
        let is_kept =
            |hash: &dyn Fn() -> u64| hashes.as_ref().is_none_or(|hashes| hashes.contains(&hash()));
        Self {
            keys: keys.iter().filter(|key| is_kept(&|| xxh3_64(key))).collect(),
            row_ids: row_ids.iter().copied().filter(|id| is_kept(&|| id.0)).collect(),
        }
    }

    fn check_against(&self, delta: &Delta, base_version: Version) -> Result<()> {
        let change = &delta.change;
        let key = change
            .written_keys
            .iter()
            .find(|key| self.keys.contains(&**key))
            .map(|key| format_key(&key));
        let row_id =
            change.deleted_rows.iter().map(|row| row.row_id).find(|id| self.row_ids.contains(id));
        let overlap = Conflict { winning_version: delta.version, key, row_id };
        check_overlap(overlap, delta.is_table_level(), base_version)
    }
}

/// `overlap` has a key and a row that a write shares with a later commit, if there are any.
pub(crate) fn check_overlap(
    overlap: Conflict,
    is_table_level: bool,
    base_version: Version,
) -> Result<()> {
    let subject = match (&overlap.key, overlap.row_id) {
        (Some(key), _) => format!("wrote key {key}"),
        (None, Some(row_id)) => format!("wrote row {row_id}"),
        (None, None) if is_table_level => "rewrote the table or its schema".to_owned(),
        (None, None) => return Ok(()),
    };
    let message =
        format!("version {} {subject} after base version {base_version}", overlap.winning_version);
    Err(Error::from_conflict(overlap, message))
}

/// The hashes of the keys and the row ids that `deltas` wrote. `None` if over `max_count`.
fn collect_member_hashes(
    deltas: impl Iterator<Item = Arc<Delta>>,
    max_count: usize,
) -> Option<HashSet<u64>> {
    let mut hashes = HashSet::default();
    for delta in deltas {
        let (keys, rows) = (&delta.change.written_keys, &delta.change.deleted_rows);
        if hashes.len() + keys.len() + rows.len() > max_count {
            return None;
        }
        hashes.extend(
            keys.iter().map(|key| xxh3_64(&key)).chain(rows.iter().map(|row| row.row_id.0)),
        );
    }
    Some(hashes)
}

#[derive(Serialize, Deserialize)]
struct StoredHistory<S, D> {
    oldest: S,
    conflict_floor: Version,
    deltas: D,
    last_backfill: Option<Backfill>,
    truncated_compaction_count: u64,
    deletion_rollbacks: Option<DeletionRollbacks>,
}

impl Serialize for TableHistory {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let history = StoredHistory {
            oldest: &self.oldest,
            conflict_floor: self.conflict_floor,
            deltas: self.list_serializable_deltas(Version(0)),
            last_backfill: self.last_backfill,
            truncated_compaction_count: self.truncated_compaction_count,
            deletion_rollbacks: Some(self.deletion_rollbacks.clone()),
        };
        history.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for TableHistory {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let StoredHistory {
            oldest,
            conflict_floor,
            deltas,
            last_backfill,
            truncated_compaction_count,
            deletion_rollbacks,
        } = StoredHistory::<TableState, Vec<Arc<Delta>>>::deserialize(deserializer)?;
        let mut history =
            Self { conflict_floor, last_backfill, truncated_compaction_count, ..Self::new(oldest) };
        for delta in deltas {
            history.apply_delta(delta).map_err(serde::de::Error::custom)?;
        }
        history.last_backfill = last_backfill.or(history.last_backfill);
        if let Some(deletion_rollbacks) = deletion_rollbacks {
            history.deletion_rollbacks = deletion_rollbacks;
        }
        Ok(history)
    }
}
