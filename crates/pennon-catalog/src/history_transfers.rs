//! The large histories that cache nodes are reading part by part, to open their tables.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use pennon_core::{HistoryPart, Result, ensure, error};
use tokio::time::Instant;

/// A transfer ends this long after its last read. Until then a read can be repeated.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_TRANSFER_COUNT: usize = 1024;

/// The parts of each transfer, with the time of its last read.
#[derive(Default)]
pub(crate) struct HistoryTransfers(Mutex<BTreeMap<u64, (Vec<HistoryPart>, Instant)>>);

impl HistoryTransfers {
    /// Returns the first of `parts`, and the id under which the others can be read.
    pub fn start_transfer(&self, mut parts: Vec<HistoryPart>) -> Result<(HistoryPart, u64)> {
        if parts.len() == 1 {
            return Ok((parts.remove(0), 0));
        }
        let (mut transfers, first_part) = (self.0.lock(), parts[0].clone());
        ensure!(
            transfers.len() < MAX_TRANSFER_COUNT,
            Overloaded,
            "the leader is sending {MAX_TRANSFER_COUNT} histories"
        );
        let transfer_id = rand::random();
        transfers.insert(transfer_id, (parts, Instant::now()));
        Ok((first_part, transfer_id))
    }

    /// Frees the parts before `index`.
    pub fn read_part(&self, transfer_id: u64, index: usize) -> Result<HistoryPart> {
        let mut transfers = self.0.lock();
        let transfer =
            transfers.get_mut(&transfer_id).filter(|it| (1..it.0.len()).contains(&index));
        let (parts, read_at) =
            transfer.ok_or_else(|| error!(NotFound, "the transfer of the history has ended"))?;
        *read_at = Instant::now();
        let part = parts[index].clone();
        // The reader has passed it, so only a request that it has abandoned can still ask for it.
        let _previous_part =
            std::mem::replace(&mut parts[index - 1], HistoryPart::Deltas(Vec::new()));
        drop(transfers);
        Ok(part)
    }

    pub fn remove_idle_transfers(&self) {
        self.0.lock().retain(|_, (_, read_at)| read_at.elapsed() < TRANSFER_TIMEOUT);
    }
}
