//! What a test in the same process can see of a node and do to it. No request reaches these.

use std::sync::Arc;

use pennon_core::{Delta, TableHistory};
use pennon_proto::catalog::QuorumId;
use pennon_raft::Leadership;

use crate::{CatalogNode, machine::EntryEncoder, state::Record};

impl CatalogNode {
    pub fn is_admitted(&self) -> bool {
        self.context.raft.is_admitted()
    }

    pub fn get_applied_index(&self) -> Option<u64> {
        self.context.raft.get_applied_index()
    }

    pub fn get_leadership(&self) -> Leadership {
        self.context.raft.watch_leadership().borrow().clone()
    }

    pub fn get_read_quorum_id(&self) -> Option<QuorumId> {
        self.context.raft.get_read_quorum_id().ok()
    }

    /// The recent versions of each table, as this replica has applied them.
    pub fn list_table_histories(&self) -> Vec<TableHistory> {
        let state = self.context.replica.state.lock();
        state.tables.values().map(|table| table.history.clone()).collect()
    }

    /// Logs a delta whose parent is no longer the head, as a deposed sequencer would.
    pub fn propose_without_sequencer(&self, delta: Delta) {
        if let Some(term) = self.get_leadership().ready_term {
            let mut encoder = EntryEncoder::new(self.context.replica.get_cluster_version());
            encoder.push_record(&Record::Commit(vec![Arc::new(delta)], Default::default()));
            drop(self.context.raft.propose(term, encoder.finish()));
        }
    }
}
