//! Lets an election finish on slow disks.
//!
//! An election takes syncs in sequence: the candidate and then its voters save the vote, and then the
//! leader's first entry. A node answers nothing while it saves a vote, so with fixed timeouts
//! each election would be interrupted by the next. A node that has seen one step take long therefore
//! starts and supports no other campaign for as long as the remaining steps may take.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pennon_core::{Result, ensure};
use tokio::time::Instant;

const REMAINING_STEP_COUNT: u32 = 3;
pub const MAX_ELECTION_DELAY: Duration = Duration::from_secs(15);

#[derive(Clone, Default)]
pub struct ElectionDelay(Arc<Mutex<Option<Instant>>>);

impl ElectionDelay {
    /// Follows a step of an election that included a sync.
    pub fn record_step(&self, started_at: Instant) {
        let delay = MAX_ELECTION_DELAY.min(started_at.elapsed() * REMAINING_STEP_COUNT);
        let mut deadline = self.0.lock();
        *deadline = Some(Instant::now() + delay).max(*deadline);
    }

    pub fn finish_election(&self) {
        *self.0.lock() = None;
    }

    pub fn check_elapsed(&self) -> Result<()> {
        let has_elapsed = *self.0.lock() <= Some(Instant::now());
        ensure!(has_elapsed, Unavailable, "an election is waiting for slow disks");
        Ok(())
    }
}
