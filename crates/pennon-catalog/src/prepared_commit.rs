//! Resolving and encoding a commit of millions of rows takes hundreds of milliseconds, so it is done
//! before the sequencer, which every table shares. If another commit to the table lands meanwhile,
//! the sequencer discards the result and resolves the commit itself.

use std::sync::Arc;

use pennon_core::{Delta, resolve_commit};
use pennon_proto::catalog::CommitOperation;

use crate::state::{CatalogState, Record};

pub(crate) struct PreparedCommit {
    pub delta: Arc<Delta>,
    /// The [`Record::Commit`] of `delta`.
    pub encoded_record: Vec<u8>,
}

impl PreparedCommit {
    /// `None` unless `operation` is a commit to one table that succeeds in `state`.
    pub fn prepare(operation: &CommitOperation, state: CatalogState, now_ms: u64) -> Option<Self> {
        let CommitOperation::Commit(requests, digest, ..) = operation else { return None };
        let [request] = requests.as_slice() else { return None };
        let history = state.get_table(request.table_id).ok()?.history.clone();
        drop(state);
        let delta = Arc::new(resolve_commit(&history, request, now_ms).ok()?);
        let encoded_record =
            pennon_core::encoding::encode_value(&Record::Commit(vec![delta.clone()], *digest));
        Some(Self { delta, encoded_record: encoded_record.ok()? })
    }
}
