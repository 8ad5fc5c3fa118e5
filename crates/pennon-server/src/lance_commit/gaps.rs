//! Which commits follow a listing of versions that reached an expired one.
//!
//! A committing client lists versions newest first, and asks for no page after the one with the
//! version that it read. So a page ends at the first gap, and a request for the next shows that the
//! client has read an older version. It then stages the version after the listing's newest.

use std::collections::VecDeque;

use pennon_core::Version;
use pennon_proto::catalog::VersionInfo;
use serde::{Deserialize, Serialize};

const MAX_LISTING_COUNT: usize = 256;

/// A listing that has had no gap so far. It travels in the continuation token.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct GaplessListing {
    pub head_version: Version,
    /// Whether the handle is known to stage a manifest next, unlike after `versions()`.
    pub(super) is_commit: bool,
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
    listings: VecDeque<GaplessListing>,
}

impl PassedGaps {
    /// Forgets the listings that no staged manifest will follow.
    pub fn start_listing(&mut self) {
        self.has_listed = true;
        self.listings.retain(|listing| listing.is_commit);
    }

    pub fn insert(&mut self, listing: GaplessListing) {
        self.listings.truncate(MAX_LISTING_COUNT - 1);
        self.listings.push_front(listing);
    }

    pub fn may_precede(&self, version: Version) -> bool {
        !self.has_listed || self.listings.iter().any(|it| it.head_version.get_next() == version)
    }

    /// Lets the next listing forget one that preceded the refused `version`.
    pub fn record_refusal(&mut self, version: Version) {
        let mut listings = self.listings.iter_mut().filter(|listing| listing.is_commit);
        if let Some(listing) = listings.find(|it| it.head_version.get_next() == version) {
            listing.is_commit = false;
        }
    }
}
