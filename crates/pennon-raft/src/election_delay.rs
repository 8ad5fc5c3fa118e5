//! Lets an election finish on slow disks.
//!
//! An election takes syncs in sequence: the candidate and then its voters save the vote, and then the
//! leader's first entry. A node answers nothing while it saves a vote, so with fixed timeouts
//! each election would be interrupted by the next. A node that has seen one step take long therefore
//! starts and supports no other campaign for as long as the remaining steps may take.
//!
//! A transfer of the leadership likewise gives its successor the time to save its vote.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pennon_core::{Result, ensure};
use tokio::time::Instant;

const REMAINING_STEP_COUNT: u32 = 3;
pub const MAX_ELECTION_DELAY: Duration = Duration::from_secs(15);
/// A successor repeats its announcement at this interval, so that the delay ends soon after its failure.
pub const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(250);
pub const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Deadlines {
    election: Option<Instant>,
    /// Heartbeats do not end it, because those of the old leader may still be in flight.
    transfer: Option<Instant>,
}

#[derive(Clone, Default)]
pub struct ElectionDelay(Arc<Mutex<Deadlines>>);

pub fn compute_deadline(step_duration: Duration) -> Instant {
    Instant::now() + MAX_ELECTION_DELAY.min(step_duration * REMAINING_STEP_COUNT)
}

impl ElectionDelay {
    /// Follows a step of an election that included a sync.
    pub fn record_step(&self, started_at: Instant) {
        let mut deadlines = self.0.lock();
        let election = Some(compute_deadline(started_at.elapsed())).max(deadlines.election);
        *deadlines = Deadlines { election, transfer: None };
    }

    /// The successor finishes its current sync, and then saves its vote. The next step ends this delay.
    pub fn record_transfer(&self, sync_latency: Duration) {
        let max_deadline = Instant::now() + ANNOUNCEMENT_LIFETIME;
        self.0.lock().transfer = Some(compute_deadline(sync_latency).min(max_deadline));
    }

    pub fn finish_election(&self) {
        self.0.lock().election = None;
    }

    pub fn check_elapsed(&self) -> Result<()> {
        let Deadlines { election, transfer } = *self.0.lock();
        let has_elapsed = election.max(transfer) <= Some(Instant::now());
        ensure!(has_elapsed, Unavailable, "an election is waiting for slow disks");
        Ok(())
    }
}
