//! Which commits follow a listing of versions that reached an expired one.
//!
//! A committing client lists versions newest first, and asks for no page after the one with the
//! version that it read. So a page ends at the first gap, and a request for the next shows that the
//! client has read an older version. It then stages the version after the listing's newest.
//!
//! `versions()` passes the gap too, but threads share a handle, so a later listing cannot clear it.

use std::collections::BTreeSet;

use pennon_core::Version;
use pennon_proto::catalog::VersionInfo;
use serde::{Deserialize, Serialize};

const MAX_LISTING_COUNT: usize = 256;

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

/// The listings of one handle that have passed a gap.
#[derive(Default)]
pub(super) struct PassedGaps {
    /// Refreshed credentials name a new handle, which lacks the listings of the old one.
    has_listed: bool,
    /// The newest version of each.
    head_versions: BTreeSet<Version>,
}

impl PassedGaps {
    pub fn start_listing(&mut self) {
        self.has_listed = true;
    }

    pub fn insert(&mut self, listing: GaplessListing) {
        self.head_versions.insert(listing.head_version);
        if self.head_versions.len() > MAX_LISTING_COUNT {
            self.head_versions.pop_first();
        }
    }

    pub fn may_precede(&self, version: Version) -> bool {
        let parent_version = Version(version.0 - 1);
        let may_be_evicted = self.head_versions.len() == MAX_LISTING_COUNT
            && self.head_versions.first() > Some(&parent_version);
        !self.has_listed || may_be_evicted || self.head_versions.contains(&parent_version)
    }
}
