//! Which commits follow a listing of versions that reached an expired one.
//!
//! A committing client lists versions newest first, and asks for no page after the one with the
//! version that it read. So a page ends at the first gap, and a request for the next shows that the
//! client has read an older version. It then stages the version after the listing's newest.
//!
//! `versions()` passes the gap too, but threads share a handle, so a later listing cannot clear it.

use std::collections::{BTreeSet, VecDeque};

use pennon_core::{Result, TableState, Version, ensure};
use pennon_lance::ConflictScope;
use pennon_proto::catalog::VersionInfo;
use serde::{Deserialize, Serialize};

const MAX_LISTING_COUNT: usize = 256;
const MAX_CONFLICT_COMMIT_COUNT: usize = 16;

/// A listing that has had no gap so far. It travels in the continuation token.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct GaplessListing {
    pub head_version: Version,
}

impl GaplessListing {
    /// The number of leading versions of `newest_first` that continue the listing after `last_version`.
    pub fn count_consecutive_versions(
        &mut self,
        last_version: Option<Version>,
        newest_first: &[VersionInfo],
    ) -> usize {
        if let (None, Some(head)) = (last_version, newest_first.first()) {
            self.head_version = head.version;
        }
        let end_version = last_version.unwrap_or(self.head_version.get_next());
        let expected_versions = (1..end_version.0).rev().map(Version);
        let pairs = newest_first.iter().zip(expected_versions);
        pairs.take_while(|(info, version)| info.version == *version).count()
    }
}

/// Refuses a commit from `read_version` (0 if unknown) across the gap of a recovery, for which Lance 15
/// would allocate 8 bytes for each skipped number. `last_version` ends the gapless part of its listing.
/// If that part has the version that the recovery added, Lance fails at its missing transaction.
pub fn check_recovery_gap(
    head: &TableState,
    read_version: Version,
    last_version: Version,
) -> Result<()> {
    let Some(gap) = head.version_gaps.last() else { return Ok(()) };
    ensure!(
        !(Version::FIRST..=gap.previous_version).contains(&read_version)
            || last_version <= gap.next_version,
        InvalidInput,
        "the commit has read version {read_version}, which precedes a recovery of the catalog; repeat it on the latest version"
    );
    Ok(())
}

/// The listings of one handle that have passed a gap, and the conflict commits that stopped its edits.
#[derive(Default)]
pub(super) struct PassedGaps {
    /// Whether the record began before the handle's first request. Otherwise it may follow a restart,
    /// an eviction or a refresh of credentials, and lack listings up to `first_head_version`.
    is_complete: bool,
    first_head_version: Option<Version>,
    /// The newest version of each.
    head_versions: BTreeSet<Version>,
    /// Newest first.
    conflict_commits: VecDeque<(ConflictScope, Version)>,
}

impl PassedGaps {
    pub fn mark_complete(&mut self) {
        self.is_complete = true;
    }

    /// Call this for the first page of every listing.
    pub fn start_listing(&mut self, listing: GaplessListing) {
        self.first_head_version.get_or_insert(listing.head_version);
    }

    /// The newest version that an unrecorded listing before a commit on `parent_version` can have had.
    pub fn get_unrecorded_head_version(&self, parent_version: Version) -> Version {
        match self.first_head_version {
            Some(_) if self.is_complete => Version(0),
            version => version.unwrap_or(parent_version),
        }
    }

    pub fn insert(&mut self, listing: GaplessListing) {
        self.head_versions.insert(listing.head_version);
        if self.head_versions.len() > MAX_LISTING_COUNT {
            self.head_versions.pop_first();
        }
    }

    /// Whether the listing of a commit on `parent_version` may have passed a gap.
    pub fn may_precede(&self, parent_version: Version) -> bool {
        let may_be_evicted = self.head_versions.len() == MAX_LISTING_COUNT
            && self.head_versions.first() > Some(&parent_version);
        parent_version <= self.get_unrecorded_head_version(parent_version)
            || may_be_evicted
            || self.head_versions.contains(&parent_version)
    }

    pub fn record_conflict_commit(&mut self, scope: ConflictScope, version: Version) {
        self.conflict_commits.truncate(MAX_CONFLICT_COMMIT_COUNT - 1);
        self.conflict_commits.push_front((scope, version));
    }

    /// The version of the latest conflict commit of `scope` that is not after `parent_version`.
    pub fn find_conflict_commit(
        &self,
        scope: ConflictScope,
        parent_version: Version,
    ) -> Option<Version> {
        let mut conflict_commits = self.conflict_commits.iter().copied();
        conflict_commits
            .find(|it| it.0 == scope && it.1 <= parent_version)
            .map(|(_, version)| version)
    }
}
