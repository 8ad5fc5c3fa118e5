//! No version number, row id or fragment id of a table has two meanings, also across recoveries.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use pennon_core::TableState;

/// Every number that a commit or a recovery of one table has assigned, including the lost ones.
#[derive(Default)]
pub struct AssignedNumbers(BTreeSet<(&'static str, u64)>);

impl AssignedNumbers {
    pub fn record_version(&mut self, state: &TableState) -> Result<()> {
        self.record_number("version", state.version.0)
    }

    /// `parent` is `None` for the first version.
    pub fn record_commit(&mut self, parent: Option<&TableState>, state: &TableState) -> Result<()> {
        let (first_row_id, first_fragment_id) =
            parent.map_or((0, 0), |parent| (parent.next_row_id, parent.next_fragment_id.0));
        for row_id in first_row_id..state.next_row_id {
            self.record_number("row id", row_id)?;
        }
        for fragment_id in first_fragment_id..state.next_fragment_id.0 {
            self.record_number("fragment id", fragment_id.into())?;
        }
        self.record_version(state)
    }

    fn record_number(&mut self, kind: &'static str, number: u64) -> Result<()> {
        ensure!(self.0.insert((kind, number)), "reuse: {kind} {number} is assigned twice");
        Ok(())
    }
}
