//! Finds the deletions that a generated deletion file holds.
//!
//! Its name is a fragment and the version that gave it those deletions. Consecutive later versions
//! name the same file, so the first retained one has them if any has. On a busy table that version
//! expires before it can be read, so the search then moves ahead of the expiry. A rollback starts
//! another run of versions that name the file, which takes a search from the start of that run.

use std::sync::Arc;

use async_trait::async_trait;
use pennon_core::{Deletions, ErrorKind, Result, Version};

/// A pass that met an expiry may have stepped over a tagged version. The next pass finds it first.
const MAX_PASS_COUNT: usize = 2;
const STEP_FACTOR: u64 = 8;

/// The retained versions of one fragment.
#[async_trait]
pub(super) trait FragmentHistory: Sync {
    /// The first retained version that is at least `min_version`.
    async fn find_retained_version(&self, min_version: Version) -> Result<Option<Version>>;
    /// Fails with `VersionNotFound` if `version` has expired.
    async fn read_deletions(&self, version: Version) -> Result<Option<Arc<Deletions>>>;
}

/// Finds the deletions that `version` wrote in the run of versions that starts at `first_version`.
pub(super) async fn search_deletions(
    history: &impl FragmentHistory,
    version: Version,
    first_version: Version,
    head_version: Version,
) -> Result<Option<Arc<Deletions>>> {
    for _ in 0..MAX_PASS_COUNT {
        // Versions below `low` have expired, and those from `high` on have other deletions.
        let (mut low, mut high, mut step) =
            (first_version.0, head_version.0.saturating_add(1), 0u64);
        while low < high {
            let target = low.saturating_add(step).min(low.midpoint(high));
            let candidate = history.find_retained_version(Version(target)).await?;
            let Some(candidate) = candidate.filter(|candidate| candidate.0 < high) else {
                high = target;
                continue;
            };
            match history.read_deletions(candidate).await {
                Ok(Some(deletions)) if deletions.version == version => return Ok(Some(deletions)),
                Ok(_) => high = target,
                Err(error) if error.kind == ErrorKind::VersionNotFound => {
                    (low, step) = (candidate.0 + 1, (step + 1).saturating_mul(STEP_FACTOR));
                }
                Err(error) => return Err(error),
            }
        }
        if low == first_version.0 {
            break;
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use pennon_core::error;

    use super::*;

    const HEAD_VERSION: Version = Version(1_000_000);

    /// Version 5 wrote the deletions, and `replacing_version` replaced them.
    struct ExpiringHistory {
        oldest_version: AtomicU64,
        /// The versions that expire during each request.
        expiry_count: u64,
        replacing_version: u64,
        tagged_version: u64,
    }

    impl ExpiringHistory {
        fn expire_versions(&self) -> u64 {
            self.oldest_version.fetch_add(self.expiry_count, Relaxed)
        }
    }

    #[async_trait]
    impl FragmentHistory for ExpiringHistory {
        async fn find_retained_version(&self, min_version: Version) -> Result<Option<Version>> {
            let version = self.expire_versions().max(min_version.0);
            let is_tag_first = (min_version.0..version).contains(&self.tagged_version);
            Ok(Some(Version(if is_tag_first { self.tagged_version } else { version })))
        }

        async fn read_deletions(&self, version: Version) -> Result<Option<Arc<Deletions>>> {
            if version.0 < self.expire_versions() && version.0 != self.tagged_version {
                return Err(error!(VersionNotFound, "version {version} has expired"));
            }
            let is_replaced = version.0 >= self.replacing_version;
            let version = Version(if is_replaced { self.replacing_version } else { 5 });
            let (offsets, lance_metadata) = Default::default();
            Ok(Some(Arc::new(Deletions { offsets, version, lance_metadata })))
        }
    }

    async fn is_found(expiry_count: u64, replacing_version: u64, tagged_version: u64) -> bool {
        let oldest_version = 100.into();
        let history =
            ExpiringHistory { oldest_version, expiry_count, replacing_version, tagged_version };
        let deletions =
            search_deletions(&history, Version(5), Version(5), HEAD_VERSION).await.unwrap();
        deletions.inspect(|deletions| assert_eq!(deletions.version, Version(5))).is_some()
    }

    #[tokio::test]
    async fn deletions_are_found_although_the_oldest_version_expires_during_each_request() {
        for expiry_count in [0, 1, 50, 4000] {
            assert!(is_found(expiry_count, 101 + 30 * expiry_count, 0).await, "{expiry_count}");
        }
    }

    #[tokio::test]
    async fn deletions_are_found_in_a_tagged_version_that_the_search_steps_over() {
        assert!(is_found(50, 50, 20).await);
        assert!(is_found(50, 106, 105).await);
    }

    #[tokio::test]
    async fn deletions_that_no_retained_version_has_are_not_found() {
        assert!(!is_found(50, 100, 0).await);
        assert!(!is_found(0, 100, 3).await);
    }
}
