//! Finds a row's page from its row id or primary key, at any version. This crate does no I/O and
//! takes no lock.
//!
//! A [`RowIndex`] answers for a table's recent versions, and `snapshot` for any one version. Keys
//! are in RAM (`resident_keys`), in pages of the cache (`key_run`, `key_directory`), or computed
//! (`key_sequences`).

mod key_digest;
mod key_directory;
mod key_index;
mod key_lookup;
mod key_map;
mod key_probe;
mod key_ranges;
mod key_run;
mod key_sequences;
mod layout;
mod location_map;
mod locator;
mod resident_keys;
mod row_index;
mod snapshot;
mod undo_log;

pub use key_digest::KeyDigest;
pub use key_directory::{DirectoryBuilder, DirectoryMerge, KeyDirectory};
pub use key_index::{MAX_INLINE_KEY_COUNT, PagedFragment};
pub use key_lookup::{KeyLookup, PagedRuns};
pub use key_probe::{KeyHit, KeyPageReader, ProbePlan};
pub use key_run::{KeyRun, MAX_RUN_ROW_COUNT, Records};
pub use key_sequences::KeySequences;
pub use layout::{FragmentPages, PageKeys, PageLayout, RecordAddress, compute_extent_key};
pub use location_map::Location;
pub use locator::{FRAGMENT_BYTES, LocatedRows, RowLocator};
pub use resident_keys::StagedKeys;
pub use row_index::{IndexGap, KeyLoad, RetiredFragment, RowIndex, have_same_rows};
pub use snapshot::{SnapshotRows, locate_snapshot_keys, locate_snapshot_row_ids};
