//! When a table's next export is due.

use std::time::Duration;

use pennon_core::Version;
use tokio::time::Instant;

/// A table is exported once it has had no commit for this long. By then compaction has merged most
/// of its small files, which would each need a copy.
const QUIET_DURATION: Duration = Duration::from_secs(10);

pub(super) struct Schedule {
    /// The newest version that this node has seen, and when it first saw it.
    seen_version: (Version, Instant),
    /// When the last attempt ended.
    attempted_at: Instant,
    /// The result of the last attempt. `None` if it failed.
    exported_version: Option<Version>,
    /// Each doubles the delay, so that a table that keeps failing leaves the time to the others.
    failure_count: u32,
}

impl Schedule {
    pub fn new(version: Version) -> Self {
        let now = Instant::now();
        Self {
            seen_version: (version, now),
            attempted_at: now,
            exported_version: None,
            failure_count: 0,
        }
    }

    pub fn observe_version(&mut self, version: Version) {
        if version != self.seen_version.0 {
            self.seen_version = (version, Instant::now());
        }
    }

    /// Every table is due after `interval`.
    pub fn is_due(&self, interval: Duration) -> bool {
        let delay = QUIET_DURATION * (1 << self.failure_count.min(16));
        let is_quiet =
            self.seen_version.1.elapsed() >= QUIET_DURATION && self.attempted_at.elapsed() >= delay;
        is_quiet && !self.is_exported() || self.attempted_at.elapsed() >= interval
    }

    /// Whether the last attempt exported the newest version that this node has seen.
    pub fn is_exported(&self) -> bool {
        self.exported_version >= Some(self.seen_version.0)
    }

    /// `exported_version` is `None` after a failure.
    pub fn record_attempt(&mut self, exported_version: Option<Version>) {
        self.attempted_at = Instant::now();
        self.exported_version = exported_version;
        self.failure_count = if exported_version.is_some() { 0 } else { self.failure_count + 1 };
    }
}
