//! The segments that an index has gained since a Lance client began to build, optimize or drop it.
//!
//! Lance refuses such a commit if it lists the other one. But a listing omits the indexer's commits and
//! expired versions, and Lance then keeps their segments beside its own, so that a search would return
//! rows twice. The client also caches the segments that it commits, so its manifest cannot be corrected.
//! Instead the node commits the right segments first, and the client's next attempt builds on those.

use std::collections::HashSet;

use lance_table::format::pb::{
    self,
    transaction::{CreateIndex, Operation},
};
use pennon_core::{
    Delta, ErrorKind, FragmentId, Index, Intent, Result, TableState, TransactionId, Version, error,
};
use prost::Message;

use super::TableSource;
use crate::{
    build_empty_commit,
    index::build_index_message,
    index_summary::{build_index_commit, is_system_index},
};

/// The transaction property of a commit that changes segments, and that no user has requested.
const UPKEEP_PROPERTY: &str = "pennon.index_upkeep";

pub fn is_index_upkeep(delta: &Delta) -> bool {
    let pennon_core::Operation::Lance { transaction, .. } = &delta.operation else { return false };
    delta.change.indices.is_some()
        && pb::Transaction::decode(&transaction[..])
            .is_ok_and(|it| it.transaction_properties.contains_key(UPKEEP_PROPERTY))
}

/// The `CreateIndex` operation that gives `parent` the segments `indices`.
pub(crate) fn build_index_operation(parent: &TableState, indices: &[Index]) -> Result<Operation> {
    let list_difference = |left: &[Index], right: &[Index]| {
        let segments = left.iter().filter(|index| !has_segment(right, index));
        segments.map(|index| build_index_message(parent, index)).collect::<Result<_>>()
    };
    Ok(Operation::CreateIndex(CreateIndex {
        new_indices: list_difference(indices, &parent.indices)?,
        removed_indices: list_difference(&parent.indices, indices)?,
    }))
}

/// The commit that gives `parent` the segments `indices`, and for which [`is_index_upkeep`] holds.
pub(super) fn build_index_upkeep_commit(
    parent: &TableState,
    transaction_id: TransactionId,
    indices: Vec<Index>,
) -> Result<Intent> {
    let operation = build_index_operation(parent, &indices)?;
    let mut intent = build_index_commit(parent, transaction_id, operation, None, Some(indices));
    if let Intent::Lance { transaction, .. } = &mut intent {
        let transaction_properties = [(UPKEEP_PROPERTY.into(), "true".into())].into();
        // Protobuf merges concatenated messages.
        let suffix = pb::Transaction { transaction_properties, ..Default::default() };
        *transaction = [&transaction[..], &suffix.encode_to_vec()].concat().into();
    }
    Ok(intent)
}

/// The segments that the table must have before a client's commit, whose next attempt builds on them.
pub enum IndexCorrection {
    SeenSegments(Vec<Index>),
    /// The same segments, which cover unused fragment ids below this next one.
    Coverage(Vec<Index>, FragmentId),
}

impl IndexCorrection {
    pub fn build_commit(
        self,
        parent: &TableState,
        transaction_id: TransactionId,
    ) -> Result<Intent> {
        match self {
            Self::SeenSegments(indices) => {
                build_index_upkeep_commit(parent, transaction_id, indices)
            }
            // It is no upkeep, because a compaction conflicts with a version that its listing omits.
            Self::Coverage(indices, next_fragment_id) => {
                let mut intent = build_empty_commit(parent, transaction_id);
                if let Intent::Lance { change, .. } = &mut intent {
                    (change.indices, change.next_fragment_id) =
                        (Some(indices.into()), next_fragment_id);
                }
                Ok(intent)
            }
        }
    }
}

/// Whether `delta` is the commit of an [`IndexCorrection::Coverage`].
pub(crate) fn is_coverage_correction(delta: &Delta) -> bool {
    let pennon_core::Operation::Lance { transaction, .. } = &delta.operation else { return false };
    delta.change.indices.is_some()
        && pb::Transaction::decode(&transaction[..])
            .is_ok_and(|it| it.operation == Some(Operation::UpdateConfig(Default::default())))
}

fn has_segment(indices: &[Index], segment: &Index) -> bool {
    indices.iter().any(|index| index.uuid == segment.uuid)
}

/// What a transaction does to indexes.
#[derive(Default)]
pub(super) struct IndexChange {
    /// Of the indexes that gain or lose segments.
    names: HashSet<String>,
    /// Of the segments that it adds or removes.
    uuids: HashSet<Vec<u8>>,
    /// Whether it changes nothing else.
    pub is_alone: bool,
}

impl IndexChange {
    pub fn record_segment(&mut self, name: &str, uuid: &Option<pb::Uuid>) {
        self.names.extend((!is_system_index(name)).then(|| name.to_owned()));
        self.uuids.extend(uuid.as_ref().map(|uuid| uuid.uuid.clone()));
    }

    /// The segments of `state` without the unseen ones, if it has any. It has the result of the change.
    pub async fn remove_unseen_segments(
        &self,
        read_version: Version,
        state: &TableState,
        source: &dyn TableSource,
    ) -> Result<Option<Vec<Index>>> {
        let is_kept = |index: &Index| {
            self.names.contains(&index.name)
                && !self.uuids.contains(index.uuid.as_bytes().as_slice())
        };
        let kept_segment = state.indices.iter().find(|index| is_kept(index));
        let Some(Index { name, .. }) =
            kept_segment.filter(|_| read_version.get_next() < state.version)
        else {
            return Ok(None);
        };
        let refuse = || {
            error!(
                InvalidInput,
                "index {name:?} may have changed since version {read_version}, and the commit has not landed; repeat it on the latest version"
            )
        };
        let read_state = source.retain_table_state(read_version).await;
        // That is the error for an expired version.
        let read_state = read_state
            .map_err(|it| if it.kind == ErrorKind::InvalidInput { refuse() } else { it })?;
        let mut indices = Vec::clone(&state.indices);
        indices.retain(|index| !is_kept(index) || has_segment(&read_state.indices, index));
        match indices.len() < state.indices.len() {
            true if !self.is_alone => Err(refuse()),
            has_unseen_segments => Ok(has_unseen_segments.then_some(indices)),
        }
    }
}
