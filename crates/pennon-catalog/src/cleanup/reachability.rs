//! The check that precedes every deletion. It reads the table's versions, and no garbage list.
//!
//! An object of a retained version is in the oldest retained version, or a later commit added it.
//! A native commit adds only a new upload, and every other addition is in `added_versions`. For
//! objects that no commit is known to have added, the caller also has the deltas read.

use std::{collections::BTreeSet, ops::Range};

use parking_lot::Mutex;
use pennon_core::{FragmentState, Index, Result, TableInfo, TableState, Version, error};

use super::Cleaner;
use crate::state::{
    CatalogState, Deferral, StoredObject, TableRecord, Verdict, has_unknown_deletion_file,
    iter_objects,
};

/// With a longer retention checks are rare, and a copy of the table's state would save little.
const MAX_CACHED_RETENTION_MS: u64 = 4 * 3_600_000;

/// Objects that may be unreachable, and the verdicts of those that are not.
pub(super) struct Candidates {
    pub remaining: BTreeSet<StoredObject>,
    kept: Vec<(StoredObject, Verdict)>,
}

impl Cleaner<'_> {
    /// Keeps every candidate that `table` needs at the cleanup time of `state`. The deltas that
    /// were committed in `scanned_time_range_ms` are read as well.
    pub(super) async fn keep_reachable_objects(
        &self,
        candidates: &Mutex<Candidates>,
        state: &CatalogState,
        table: &TableRecord,
        scanned_time_range_ms: Option<Range<u64>>,
    ) -> Result<()> {
        let (reader, head) = (&self.reader, table.history.get_head());
        let retry = Verdict::Deferred(Deferral::Horizon(state.floors.clock_ms));
        // Many checks need no I/O, and would delay commits if they ran in one poll.
        tokio::task::yield_now().await;
        let is_finished = || candidates.lock().remaining.is_empty();
        candidates.lock().keep_version(head, Verdict::Referenced, retry);
        for object in table.iter_exported_objects() {
            candidates.lock().keep_object(object, Verdict::Referenced);
        }
        if is_finished() || head.version < Version::FIRST {
            return Ok(());
        }

        let horizon_ms = state.get_cleanup_horizon_ms(table);
        let oldest_version = reader.find_oldest_retained_version(table, horizon_ms).await?;
        let oldest_state = self.load_oldest_state(table, oldest_version).await?;
        candidates.lock().keep_version(&oldest_state, Verdict::Referenced, retry);
        for (object, _) in
            table.garbage.added_versions.iter().filter(|(_, version)| **version > oldest_version)
        {
            candidates.lock().keep_object(object, Verdict::Referenced);
        }

        let info = state.find_table_info(head.table_id);
        let named_versions = info.into_iter().flat_map(|info| table.iter_named_versions(info));
        let pinned_versions: BTreeSet<_> =
            named_versions.chain(table.pins.keys().copied()).collect();
        for &version in pinned_versions.range(..oldest_version).rev().take_while(|_| !is_finished())
        {
            let pinned_state = reader.load_state(table, version).await?;
            let verdict = Verdict::Deferred(Deferral::Pin(version));
            candidates.lock().keep_version(&pinned_state, verdict, verdict);
        }
        if let Some(TableInfo { location, .. }) = info.map(|info| &**info) {
            self.keep_manifests(candidates, location, oldest_version, &pinned_versions, retry)
                .await?;
            if table.export.is_none() {
                self.keep_newest_manifest(candidates, location, retry).await?;
            }
        }

        let Some(Range { start, end }) =
            scanned_time_range_ms.filter(|range| range.end > horizon_ms && !is_finished())
        else {
            return Ok(());
        };
        let version = reader.find_oldest_retained_version(table, start.max(horizon_ms)).await?;
        let mut version = head.skip_version_gaps(version);
        let last_version = reader.find_oldest_retained_version(table, end).await?;
        while version < last_version && !is_finished() {
            let deltas = reader.load_deltas(table, version.get_next()..=last_version).await?;
            let build_error = || {
                error!(
                    Internal,
                    "the delta after version {version} of table {} is missing", head.table_id
                )
            };
            version = head.skip_version_gaps(deltas.last().ok_or_else(build_error)?.version);
            for change in deltas.iter().map(|delta| &delta.change) {
                let indices = change.indices.as_deref().map_or(&[][..], Vec::as_slice);
                candidates.lock().keep_named_objects(
                    change.added_fragments.iter(),
                    indices,
                    Verdict::Referenced,
                    retry,
                );
            }
        }
        Ok(())
    }

    /// Advances the state of the previous check where it can, so that each delta is read once.
    async fn load_oldest_state(&self, table: &TableRecord, version: Version) -> Result<TableState> {
        let table_id = table.history.get_head().table_id;
        let cached_state = self.oldest_states.lock().remove(&table_id);
        if let Some(state) = table.history.get_state(version) {
            return Ok(state);
        }
        let mut cached_state = cached_state.filter(|state| state.version <= version);
        if let Some(state) = cached_state.as_mut().filter(|state| state.version < version) {
            for delta in self.reader.load_deltas(table, state.version.get_next()..=version).await? {
                state.apply_delta(&delta)?;
            }
        }
        let state = match cached_state.filter(|state| state.version == version) {
            Some(state) => state,
            None => self.reader.load_state(table, version).await?,
        };
        if table.retention.get_duration_ms() <= MAX_CACHED_RETENTION_MS {
            self.oldest_states.lock().insert(table_id, state.clone());
        }
        Ok(state)
    }
}

impl Candidates {
    pub fn new(objects: impl IntoIterator<Item = StoredObject>) -> Self {
        Self { remaining: objects.into_iter().collect(), kept: Vec::new() }
    }

    pub fn keep_object(&mut self, object: &StoredObject, verdict: Verdict) {
        self.kept.extend(self.remaining.take(object).map(|object| (object, verdict)));
    }

    /// The verdict of every object. Those that remain are unreachable.
    pub fn into_verdicts(mut self) -> Vec<(StoredObject, Verdict)> {
        self.kept.extend(self.remaining.into_iter().map(|object| (object, Verdict::Unreachable)));
        self.kept
    }

    fn keep_version(&mut self, state: &TableState, verdict: Verdict, unknown_verdict: Verdict) {
        self.keep_named_objects(state.fragments.values(), &state.indices, verdict, unknown_verdict);
    }

    /// A deletion file whose name cannot be decoded may be any one, so all get `unknown_verdict`.
    fn keep_named_objects<'a>(
        &mut self,
        fragments: impl Iterator<Item = &'a FragmentState>,
        indices: &'a [Index],
        verdict: Verdict,
        unknown_verdict: Verdict,
    ) {
        let mut has_unknown_file = false;
        let fragments =
            fragments.inspect(|state| has_unknown_file |= has_unknown_deletion_file(state));
        iter_objects(fragments, indices).for_each(|object| self.keep_object(&object, verdict));
        if has_unknown_file {
            let objects = self.remaining.extract_if(.., StoredObject::is_deletion_file);
            self.kept.extend(objects.map(|object| (object, unknown_verdict)));
        }
    }
}
