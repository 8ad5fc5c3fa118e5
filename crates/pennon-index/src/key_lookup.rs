//! One lookup of keys that are not all resident.
//!
//! The caller alternates between [`crate::RowIndex::continue_lookup`], under the index's lock, and
//! [`KeyLookup::probe_runs`], without it. Rows may move meanwhile, but only to resident fragments
//! or to paged ones of a later revision, which the next round probes.

use std::{ops::Range, sync::Arc};

use pennon_core::{Fragment, Result, Version};

use crate::{
    KeyDigest, KeyDirectory, KeyHit, KeyPageReader, KeyRun, PagedFragment, ProbePlan,
    key_probe::ProbeKey,
};

/// The first probe of a smaller lookup searches only cached runs, so that a key which they hold does
/// not wait for the others. A larger one probably has an absent key, which needs all runs.
const MIN_BULK_KEY_COUNT: usize = 1024;

/// A lookup of this many keys first tries the runs of three of them.
const GUESSED_KEY_COUNTS: Range<usize> = 32..4096;

/// The runs of an index's paged fragments at one revision.
pub struct PagedRuns {
    revision: u64,
    plan: ProbePlan,
    /// For each run of `plan`: the revision and the end version of its fragment.
    ranges: Vec<(u64, Version)>,
}

impl PagedRuns {
    pub fn new(
        (revision, fragments): (u64, Vec<PagedFragment>),
        list_runs: impl Fn(&Arc<Fragment>) -> Vec<KeyRun>,
        directories: &[Arc<KeyDirectory>],
    ) -> Self {
        let (mut runs, mut ranges) = (Vec::new(), Vec::new());
        for paged in &fragments {
            runs.extend(list_runs(&paged.fragment));
            ranges.resize(runs.len(), (paged.revision.unwrap_or_default(), paged.end_version));
        }
        Self { revision, plan: ProbePlan::new(runs, directories), ranges }
    }

    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    pub fn is_sliced(&self) -> bool {
        self.plan.is_sliced()
    }

    pub fn get_size_bytes(&self) -> usize {
        self.plan.get_size_bytes() + size_of_val(self.ranges.as_slice())
    }
}

pub struct KeyLookup {
    pub(crate) digests: Vec<KeyDigest>,
    /// In hash order. Empty until the first probe.
    sorted_keys: Vec<ProbeKey>,
    has_searched_cached_runs: bool,
    /// For each key, the revision up to which the paged fragments were probed for it.
    probed_revisions: Vec<u64>,
    /// For each key, whether the next probe must search for it.
    is_pending: Vec<bool>,
    pub(crate) hits: Vec<KeyHit>,
}

impl KeyLookup {
    /// A bound on the memory of a lookup and its result, for each key.
    pub const BYTES_PER_KEY: usize = 128;

    pub fn new<'a>(encoded_keys: impl Iterator<Item = &'a [u8]>) -> Self {
        Self {
            digests: encoded_keys.map(KeyDigest::new).collect(),
            sorted_keys: Vec::new(),
            has_searched_cached_runs: false,
            probed_revisions: Vec::new(),
            is_pending: Vec::new(),
            hits: Vec::new(),
        }
    }

    /// Selects the keys that are not found and were not probed for up to `revision`. Returns
    /// whether there is one.
    pub(crate) fn select_pending_keys(
        &mut self,
        is_found: impl Iterator<Item = bool>,
        revision: u64,
    ) -> bool {
        self.probed_revisions.resize(self.digests.len(), 0);
        self.is_pending = (is_found.zip(&self.probed_revisions))
            .map(|(is_found, probed_revision)| !is_found && *probed_revision < revision)
            .collect();
        self.is_pending.contains(&true)
    }

    /// The runs that a probe at `version` reads for the first key, whichever of them has it.
    pub fn count_uncovered_runs(&self, runs: &PagedRuns, version: Version) -> usize {
        let indexes = self.digests.first().map(|it| runs.plan.get_uncovered_runs(it.get_slice()));
        indexes.into_iter().flatten().filter(|it| version < runs.ranges[**it as usize].1).count()
    }

    /// `runs` must be of the revision at which `continue_lookup` asked for a probe, and `version`
    /// the one that it was given. A later round may have a later version, but no earlier one.
    pub async fn probe_runs(
        &mut self,
        runs: &PagedRuns,
        version: Version,
        reader: &impl KeyPageReader,
    ) -> Result<()> {
        let is_first_probe = self.sorted_keys.is_empty();
        if is_first_probe {
            self.sorted_keys = ProbeKey::sort_keys(&self.digests);
        }
        let mut keys = self.sorted_keys.clone();
        keys.retain(|key| self.is_pending[key.key_index as usize]);
        let revisions = self.probed_revisions.iter().zip(&self.is_pending);
        let probed_revision = revisions.filter(|key| *key.1).map(|key| *key.0).min().unwrap_or(0);
        let is_needed = |run_index: u32| {
            let (revision, end_version) = runs.ranges[run_index as usize];
            revision > probed_revision && version < end_version
        };
        let (digests, hits) = (&self.digests, &mut self.hits);
        if is_first_probe
            && GUESSED_KEY_COUNTS.contains(&keys.len())
            && let Some(whole_runs) = runs.plan.get_whole_runs()
            && whole_runs.probe_common_runs(reader, digests, &keys, is_needed, hits).await?
        {
            return Ok(());
        }
        let loads_runs = std::mem::replace(&mut self.has_searched_cached_runs, true)
            || digests.len() >= MIN_BULK_KEY_COUNT;
        if !runs.plan.probe_keys(reader, digests, &keys, is_needed, loads_runs, hits).await? {
            return Ok(());
        }
        for (revision, _) in
            self.probed_revisions.iter_mut().zip(&self.is_pending).filter(|key| *key.1)
        {
            *revision = runs.revision;
        }
        Ok(())
    }
}
