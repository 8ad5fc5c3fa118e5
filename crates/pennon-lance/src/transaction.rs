//! Lance transactions for native commits. A Lance client reads them to find its own conflicts.

use std::collections::BTreeSet;

use bytes::Bytes;
use lance_table::format::pb::{
    self,
    transaction::{self, Operation as LanceOperation, UpdateMode, rewrite::RewriteGroup},
};
use pennon_core::{Delta, FragmentId, Operation, Renumbering, Result, TableState, Version};
use prost::{Message, encoding};

use crate::{
    build_registered_transaction_id,
    definition::{append_schema, append_sorted_map, decode_definition},
};

// Field numbers of Lance's `Transaction` and `Overwrite` messages.
const TRANSACTION_PROPERTIES_TAG: u32 = 4;
const TRANSACTION_OVERWRITE_TAG: u32 = 102;
const OVERWRITE_SCHEMA_TAG: u32 = 2;
const OVERWRITE_SCHEMA_METADATA_TAG: u32 = 3;

/// Lance's `Transaction` message without its other fields, which can be large.
#[derive(Message)]
struct BaseFields {
    #[prost(message, optional, tag = "102")]
    overwrite: Option<()>,
    #[prost(message, optional, tag = "106")]
    restore: Option<transaction::Restore>,
}

/// Whether `delta` is Lance's `Restore` operation.
pub fn is_rollback(delta: &Delta) -> bool {
    find_base_version(delta).is_some_and(|base| matches!(base, BaseVersion::Rollback(_)))
}

/// The version whose columns a commit inherits.
pub enum BaseVersion {
    Parent,
    Rollback(Version),
}

/// `None` for an overwrite, and for an imported version without a transaction, which may be one.
pub fn find_base_version(delta: &Delta) -> Option<BaseVersion> {
    let Operation::Lance { transaction, .. } = &delta.operation else {
        return Some(BaseVersion::Parent);
    };
    let is_imported = delta.transaction_id == build_registered_transaction_id(delta.version);
    match BaseFields::decode(&transaction[..]).ok()? {
        BaseFields { restore: Some(restore), .. } => {
            Some(BaseVersion::Rollback(Version(restore.version)))
        }
        BaseFields { overwrite: Some(()), .. } => None,
        _ => (!is_imported || !transaction.is_empty()).then_some(BaseVersion::Parent),
    }
}

/// The `Transaction` message of `delta`, which produced `state`. `fragments` are the messages of
/// the fragments of `state`, sorted by id.
pub(crate) fn generate_transaction(
    state: &TableState,
    delta: &Delta,
    fragments: &[pb::DataFragment],
) -> Result<Bytes> {
    let change = &delta.change;
    let find_fragment = |id: FragmentId| {
        let index = fragments.binary_search_by_key(&id.0.into(), |fragment| fragment.id);
        index.ok().map(|index| fragments[index].clone())
    };
    let added_fragments = change.added_fragments.iter();
    let new_fragments =
        added_fragments.filter_map(|added| find_fragment(added.fragment.id)).collect();
    let deleted_from_ids: BTreeSet<_> =
        change.deleted_rows.iter().map(|row| row.address.fragment_id).collect();
    let (mut updated_fragments, mut removed_fragment_ids) = (Vec::new(), Vec::new());
    for id in deleted_from_ids {
        match find_fragment(id) {
            Some(fragment) => updated_fragments.push(fragment),
            None => removed_fragment_ids.push(id.0.into()),
        }
    }
    let mut message = pb::Transaction {
        read_version: delta.version.0 - 1,
        uuid: delta.transaction_id.to_string(),
        ..Default::default()
    };
    message.operation = Some(match &delta.operation {
        Operation::Lance { transaction, .. } => return Ok(transaction.clone()),
        Operation::Create => return encode_overwrite(&message, state, new_fragments),
        Operation::Append => {
            LanceOperation::Append(transaction::Append { fragments: new_fragments })
        }
        Operation::Delete => LanceOperation::Delete(transaction::Delete {
            updated_fragments,
            deleted_fragment_ids: removed_fragment_ids,
            predicate: String::new(),
        }),
        Operation::Upsert => LanceOperation::Update(transaction::Update {
            removed_fragment_ids,
            updated_fragments,
            new_fragments,
            update_mode: UpdateMode::RewriteRows.into(),
            ..Default::default()
        }),
        Operation::Compaction => {
            build_rewrite(change.removed_fragment_ids.iter().copied(), new_fragments)
        }
        // A Lance commit that names a moved fragment then retries, and any other lands.
        Operation::Renumbering(Renumbering { moves, .. }) => {
            let new_fragments = moves.iter().filter_map(|(_, id)| find_fragment(*id)).collect();
            build_rewrite(moves.iter().map(|(id, _)| *id), new_fragments)
        }
    });
    let mut encoded = message.encode_to_vec();
    append_sorted_map(TRANSACTION_PROPERTIES_TAG, &change.transaction_properties, &mut encoded);
    Ok(encoded.into())
}

/// A delta holds only the ids of the old fragments, which is all that a conflict check reads.
pub(crate) fn build_rewrite(
    old_ids: impl Iterator<Item = FragmentId>,
    new_fragments: Vec<pb::DataFragment>,
) -> LanceOperation {
    let old_fragments =
        old_ids.map(|id| pb::DataFragment { id: id.0.into(), ..Default::default() }).collect();
    let groups = vec![RewriteGroup { old_fragments, new_fragments }];
    LanceOperation::Rewrite(transaction::Rewrite { groups, ..Default::default() })
}

/// Encoded by hand, because the schema has maps.
fn encode_overwrite(
    header: &pb::Transaction,
    state: &TableState,
    fragments: Vec<pb::DataFragment>,
) -> Result<Bytes> {
    let mut overwrite = transaction::Overwrite { fragments, ..Default::default() }.encode_to_vec();
    let manifest = decode_definition(&state.definition)?;
    append_schema(&manifest, OVERWRITE_SCHEMA_TAG, OVERWRITE_SCHEMA_METADATA_TAG, &mut overwrite);
    let mut encoded = header.encode_to_vec();
    encoding::bytes::encode(TRANSACTION_OVERWRITE_TAG, &overwrite, &mut encoded);
    Ok(encoded.into())
}
