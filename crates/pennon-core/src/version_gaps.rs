//! The version numbers and ids that a recovery skips, because lost commits may have used them.
//!
//! A recovery adds one version with the contents of the head. It adds a step to the version number
//! and to the next ids for each incarnation since that of the restored archive. So it also passes the
//! numbers of a lost recovery, and those of a table that was registered with high ones.
//!
//! That version starts a [`crate::TableHistory`] and an archive span, so no delta crosses a gap.
//! See journal/version-gaps.md.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::{Result, TableState, TransactionId, Version, ensure};

/// No commit takes a table this far past its last archived version. Decimal, so that the last digits
/// continue, and small, since Lance allocates 8 bytes for each skipped number in a commit across a gap.
pub const VERSION_STEP: u64 = 1_000_000;
/// Exceeds the new rows that a table can have after its last archived version, and the commits under
/// format version 5, which did not bound them. 9,000 incarnations stay below 2^53, which JSON needs.
const ROW_ID_STEP: u64 = 1_000_000_000_000;
/// The fragments of 14 minutes at 5,000 a second. Without stable row ids, a row id has its fragment's.
const FRAGMENT_ID_STEP: u64 = 1 << 22;

/// The versions between these two do not exist.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionGap {
    /// The last version that survived.
    pub previous_version: Version,
    /// The version that the recovery added.
    pub next_version: Version,
}

/// How far a recovery is from the archive object that it restores.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct RecoveryDistance {
    /// The recovery's incarnation less that of the object.
    pub incarnation_count: u64,
    /// Whether the object's writer kept its tables within [`VERSION_STEP`] of the archive.
    pub is_lead_bounded: bool,
}

impl TableState {
    /// Advances to the first version after a recovery. A table with no version stays as it is, since
    /// Lance creates only version 1: see [`crate::TableInfo::adoption_incarnation`].
    pub fn resume_after_recovery(&mut self, distance: RecoveryDistance, clock_ms: u64) {
        if self.version < Version::FIRST {
            return;
        }
        let step_count = distance.incarnation_count.max(1);
        let version_step = if distance.is_lead_bounded { VERSION_STEP } else { ROW_ID_STEP };
        let next_version = Version(self.version.0 + step_count * version_step);
        let gap = VersionGap { previous_version: self.version, next_version };
        self.version_gaps = self.version_gaps.iter().copied().chain([gap]).collect();
        if self.definition.has_stable_row_ids {
            self.next_row_id += step_count * ROW_ID_STEP;
        }
        self.skip_fragment_ids(u32::try_from(step_count * FRAGMENT_ID_STEP).unwrap_or(u32::MAX));
        self.version = next_version;
        self.timestamp_ms = self.timestamp_ms.max(clock_ms);
        self.transaction_id = TransactionId::new(self.timestamp_ms, next_version.0.into());
        self.registered_transaction = None;
    }

    pub fn is_lost_version(&self, version: Version) -> bool {
        let mut gaps = self.version_gaps.iter();
        gaps.any(|gap| gap.previous_version < version && version < gap.next_version)
    }

    /// Fails with `Expired` if a write has read a lost version.
    pub fn check_not_lost(&self, read_version: Version) -> Result<()> {
        ensure!(
            !self.is_lost_version(read_version),
            Expired,
            "the write has read version {read_version}, which was lost in a recovery of the catalog; repeat it on the latest version"
        );
        Ok(())
    }

    /// The last version that differs from `version` only by recoveries, so it has the same contents.
    pub fn skip_version_gaps(&self, version: Version) -> Version {
        self.version_gaps.iter().fold(version, |version, gap| {
            if gap.previous_version == version { gap.next_version } else { version }
        })
    }

    /// The parts of `versions` that are in no gap, in ascending order. None is empty.
    pub fn split_at_gaps(
        &self,
        versions: RangeInclusive<Version>,
    ) -> impl DoubleEndedIterator<Item = RangeInclusive<Version>> {
        let (gaps, (first, last)) = (&self.version_gaps, versions.into_inner());
        let ranges = (0..=gaps.len()).map(move |index| {
            let start = gaps[..index].last().map_or(first, |gap| gap.next_version.max(first));
            start..=gaps.get(index).map_or(last, |gap| gap.previous_version.min(last))
        });
        ranges.filter(|range| !range.is_empty())
    }

    /// Each of `versions` that is in no gap.
    pub fn iter_versions(
        &self,
        versions: RangeInclusive<Version>,
    ) -> impl DoubleEndedIterator<Item = Version> {
        self.split_at_gaps(versions).flat_map(|range| range.start().0..=range.end().0).map(Version)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{ErrorKind, KeyList, RowId, TableHistory, TableId};

    fn build_state(version: u64, next_row_id: u64) -> TableState {
        let mut state = TableState::new_uncommitted(TableId(1));
        Arc::make_mut(&mut state.definition).has_stable_row_ids = true;
        TableState { version: Version(version), next_row_id, ..state }
    }

    fn build_distance(incarnation_count: u64) -> RecoveryDistance {
        RecoveryDistance { incarnation_count, is_lead_bounded: true }
    }

    #[test]
    fn archive_of_an_earlier_format_gets_the_long_gap() {
        let mut state = build_state(12, 0);
        let distance = RecoveryDistance { is_lead_bounded: false, ..build_distance(1) };
        state.resume_after_recovery(distance, 0);
        assert_eq!(state.version, Version(1_000_000_000_012));
    }

    #[test]
    fn recovery_passes_the_numbers_of_lost_recoveries() {
        for (version, next_row_id) in [(12, 0), (5 * VERSION_STEP - 1, 1 << 62)] {
            let mut lost = build_state(version, next_row_id);
            let mut state = lost.clone();
            // The fourth recovery of this archive object commits as much as it can without another.
            lost.resume_after_recovery(build_distance(4), 0);
            lost.version.0 += VERSION_STEP - 1;
            lost.next_row_id += 3_000_000_000;
            lost.next_fragment_id.0 += 3_000_000;
            state.resume_after_recovery(build_distance(5), 0);
            assert!(state.version > lost.version && state.is_lost_version(lost.version));
            assert!(state.next_row_id > lost.next_row_id);
            assert!(state.next_fragment_id > lost.next_fragment_id);
            assert_eq!(state.version.0, version + 5 * VERSION_STEP);
        }
    }

    #[test]
    fn ranges_omit_the_gaps() {
        let mut state = build_state(2, 0);
        state.resume_after_recovery(build_distance(1), 0);
        state.resume_after_recovery(build_distance(1), 0);
        let [first, second] = [1, 2].map(|count| count * VERSION_STEP + 2);
        let list_versions = |start, end| {
            Vec::from_iter(state.iter_versions(Version(start)..=Version(end)).map(|it| it.0))
        };
        assert_eq!(list_versions(1, second + 1), [1, 2, first, second, second + 1]);
        assert_eq!(list_versions(3, second - 1), [first]);
        assert!(list_versions(3, first - 1).is_empty());
        assert_eq!(state.skip_version_gaps(Version(2)), Version(second));
        assert_eq!(state.skip_version_gaps(Version(3)), Version(3));
    }

    #[test]
    fn only_the_last_surviving_version_is_a_valid_base() {
        let mut state = build_state(2, 0);
        state.resume_after_recovery(build_distance(1), 0);
        let history = TableHistory::new(state);
        let check = |version, row_ids: &[RowId]| {
            let result = history.check_conflicts(Version(version), &KeyList::default(), row_ids);
            result.map_err(|error| error.kind)
        };
        assert_eq!(check(2, &[RowId(0)]), Ok(()));
        assert_eq!(check(1, &[RowId(0)]), Err(ErrorKind::Expired));
        assert_eq!(check(3, &[RowId(0)]), Err(ErrorKind::Expired));
        assert_eq!(check(3, &[]), Err(ErrorKind::Expired));
    }
}
