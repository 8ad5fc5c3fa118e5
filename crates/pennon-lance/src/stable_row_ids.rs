//! Gives stable row ids to a table that has none, and changes no file.
//!
//! Each row's id is the address that it has, so every saved `_rowid` and every index entry stays
//! valid. Lance's own migration numbers the rows again. See journal/stable-row-ids.md.

use std::{collections::HashSet, sync::Arc};

use lance_file::version::ConcreteFileVersion;
use lance_table::{
    feature_flags::{FLAG_FRAGMENT_REUSE_INDEX, FLAG_ROW_ADDR_INDICES, FLAG_STABLE_ROW_IDS},
    format::{
        index_details_are_row_addrs,
        pb::{
            self,
            data_fragment::{
                CreatedAtVersionSequence::InlineCreatedAtVersions,
                LastUpdatedAtVersionSequence::InlineLastUpdatedAtVersions,
                RowIdSequence::InlineRowIds,
            },
        },
    },
    system_index::frag_reuse::FRAG_REUSE_INDEX_NAME,
};
use pennon_core::{
    Change, FIRST_RECYCLED_FRAGMENT_ID, Fragment, FragmentState, Index, Intent, Lineage, Result,
    RowIdSequence, TableDefinition, TableState, TransactionId, Version, VersionSequence, ensure,
};

use crate::{
    definition::{decode_definition, extract_definition},
    fence::encode_transaction,
    fragment::{encode_row_ids, encode_versions},
    index::{decode_index_message, translate_index},
    reused_row_ids::{compute_row_id_end, get_reused_row_id_end, record_reused_row_ids},
    transaction::build_rewrite,
    translate::find_message,
};

/// A table whose schema has this metadata, with the value `false`, keeps its row addresses.
const OPT_OUT_KEY: &str = "pennon:stable-row-ids";

/// Opts the table out. Returns false, and changes nothing, if it has stable row ids or the metadata.
pub(crate) fn keep_row_addresses(manifest: &mut pb::Manifest) -> bool {
    manifest.reader_feature_flags & FLAG_STABLE_ROW_IDS == 0
        && !manifest.schema_metadata.contains_key(OPT_OUT_KEY)
        && manifest.schema_metadata.insert(OPT_OUT_KEY.into(), b"false".into()).is_none()
}

/// Returns false, and changes nothing, if the table has stable row ids or must not get them.
pub(crate) fn assign_row_ids(manifest: &mut pb::Manifest, indices: &[pb::IndexMetadata]) -> bool {
    let fragment_ids = manifest.fragments.iter().map(|fragment| fragment.id);
    let max_fragment_id = fragment_ids.chain(manifest.max_fragment_id.map(u64::from)).max();
    // Pennon writes no file of the legacy format, and so cannot compact such a table.
    let is_writable = (manifest.data_format.as_ref())
        .is_some_and(|format| format.version != ConcreteFileVersion::V1.to_manifest_string());
    if manifest.reader_feature_flags & FLAG_STABLE_ROW_IDS != 0
        || manifest.schema_metadata.get(OPT_OUT_KEY).is_some_and(|value| value == b"false")
        || !is_writable
        // The address of a row may once have been another row's.
        || max_fragment_id >= Some(FIRST_RECYCLED_FRAGMENT_ID.0.into())
        // Lance refuses to open a table that has both.
        || indices.iter().any(|index| index.name == FRAG_REUSE_INDEX_NAME)
    {
        return false;
    }
    // The new ids are above every address that the table has had, since an index may hold those of
    // removed fragments. They continue the last fragment, so a table of one fragment has no gap.
    let mut next_row_id = max_fragment_id.map_or(0, |id| (id + 1) << 32);
    for fragment in &mut manifest.fragments {
        let first_row_id = fragment.id << 32;
        let end_row_id = first_row_id + fragment.physical_rows.min(u32::MAX.into());
        let row_ids = RowIdSequence::from_range(first_row_id..end_row_id);
        fragment.row_id_sequence = Some(InlineRowIds(encode_row_ids(&row_ids)));
        if Some(fragment.id) == max_fragment_id {
            next_row_id = end_row_id;
        }
    }
    manifest.next_row_id =
        manifest.next_row_id.max(next_row_id).max(get_reused_row_id_end(manifest));
    let stores_row_addresses = |index: &pb::IndexMetadata| {
        let details = index.index_details.as_ref();
        details.is_some_and(|it| index_details_are_row_addrs(it, index.index_version.unwrap_or(0)))
    };
    for flags in [&mut manifest.reader_feature_flags, &mut manifest.writer_feature_flags] {
        *flags = *flags & !FLAG_FRAGMENT_REUSE_INDEX | FLAG_STABLE_ROW_IDS;
    }
    if indices.iter().any(stores_row_addresses) {
        manifest.writer_feature_flags |= FLAG_ROW_ADDR_INDICES;
    }
    true
}

/// Records row versions in `manifest`, which has just got its row ids. A row keeps those that it has in
/// `parent_fragments`, and otherwise gets the manifest's version, which is never before the true one.
///
/// Different versions mark a row as edited, which can lock out Lance 14. A new column leaves no stale
/// index entry, so it advances both versions of a row that has not been edited.
pub(crate) fn assign_row_versions(
    manifest: &mut pb::Manifest,
    parent_fragments: &[pb::DataFragment],
) {
    for fragment in &mut manifest.fragments {
        let row_count = fragment.physical_rows.min(u32::MAX.into()) as u32;
        let encode =
            || encode_versions(&VersionSequence::from_run(Version(manifest.version), row_count));
        let parent = find_message(parent_fragments, fragment.id);
        let is_kept = |file: &pb::DataFile| {
            parent.is_some_and(|parent| parent.files.iter().any(|old| old.path == file.path))
        };
        let adds_columns_only = |parent: &pb::DataFragment| {
            let old_ids: HashSet<_> = parent.files.iter().flat_map(|old| &old.fields).collect();
            let mut new_files = fragment.files.iter().filter(|file| !is_kept(file)).peekable();
            new_files.peek().is_some()
                && new_files.flat_map(|file| &file.fields).all(|id| !old_ids.contains(id))
        };
        let is_unedited = |parent: &pb::DataFragment| {
            matches!(
                (&parent.created_at_version_sequence, &parent.last_updated_at_version_sequence),
                (Some(InlineCreatedAtVersions(created)), Some(InlineLastUpdatedAtVersions(updated)))
                    if created == updated
            )
        };
        let created_at = (parent.filter(|_| fragment.files.iter().any(is_kept)))
            .filter(|parent| !(adds_columns_only(parent) && is_unedited(parent)))
            .and_then(|parent| parent.created_at_version_sequence.clone());
        let last_updated_at = (parent.filter(|_| fragment.files.iter().all(is_kept)))
            .and_then(|parent| parent.last_updated_at_version_sequence.clone());
        fragment.created_at_version_sequence =
            created_at.or_else(|| Some(InlineCreatedAtVersions(encode())));
        fragment.last_updated_at_version_sequence =
            last_updated_at.or_else(|| Some(InlineLastUpdatedAtVersions(encode())));
    }
}

/// The commit that gives `head` stable row ids, or `None` if it has them or must not get them.
/// Without `tracks_row_id_reuse`, any of its addresses may have been reused.
pub fn build_row_id_commit(
    head: &TableState,
    tracks_row_id_reuse: bool,
    transaction_id: TransactionId,
) -> Result<Option<Intent>> {
    let describe_fragment = |FragmentState { fragment, .. }: &FragmentState| pb::DataFragment {
        id: fragment.id.0.into(),
        physical_rows: fragment.physical_row_count.into(),
        ..Default::default()
    };
    let mut manifest = pb::Manifest {
        fragments: head.fragments.values().map(describe_fragment).collect(),
        max_fragment_id: head.next_fragment_id.0.checked_sub(1),
        next_row_id: head.next_row_id,
        ..decode_definition(&head.definition)?
    };
    if !tracks_row_id_reuse {
        record_reused_row_ids(&mut manifest, compute_row_id_end(head));
    }
    let messages = head.indices.iter().map(decode_index_message).collect::<Result<Vec<_>>>()?;
    let (reuse_indices, messages): (Vec<_>, Vec<_>) =
        messages.into_iter().partition(|index| index.name == FRAG_REUSE_INDEX_NAME);
    if !assign_row_ids(&mut manifest, &messages) {
        return Ok(None);
    }
    let remap_version = reuse_indices.iter().map(|index| index.dataset_version).max();
    for pb::IndexMetadata { name, dataset_version, .. } in &messages {
        ensure!(
            Some(*dataset_version) > remap_version,
            Unsupported,
            "the table gets no stable row ids, and is not compacted, while index {name:?} depends on a compaction with defer_index_remap; create that index again"
        );
    }
    let indices = head.indices.iter().filter(|index| index.name != FRAG_REUSE_INDEX_NAME);
    let convert_index = |(index, message): (&Index, _)| {
        let stores_row_addresses = translate_index(message, true)?.stores_row_addresses;
        Ok(Index { stores_row_addresses, ..index.clone() })
    };
    let add_lineage = |state: &FragmentState| {
        // The true versions are unknown, and none is later.
        let versions = VersionSequence::from_run(head.version, state.fragment.physical_row_count);
        let lineage = Lineage { created_at: versions.clone(), last_updated_at: versions };
        let fragment = Arc::new(Fragment { lineage, ..Fragment::clone(&state.fragment) });
        FragmentState { fragment, deletions: state.deletions.clone() }
    };
    let definition = TableDefinition {
        lance_manifest: extract_definition(&manifest)?.lance_manifest,
        has_stable_row_ids: true,
        reused_row_id_end: get_reused_row_id_end(&manifest),
        ..TableDefinition::clone(&head.definition)
    };
    let change = Change {
        added_fragments: head.fragments.values().map(add_lineage).collect(),
        definition: Some(Arc::new(definition)),
        indices: Some(Arc::new(indices.zip(&messages).map(convert_index).collect::<Result<_>>()?)),
        next_fragment_id: head.next_fragment_id,
        next_row_id: manifest.next_row_id,
        ..Change::default()
    };
    // A Lance client's edit of an earlier version has fragments without row ids, so it must retry.
    let operation = build_rewrite(head.fragments.keys().copied(), manifest.fragments);
    let (parent_version, is_row_level) = (head.version, false);
    let transaction = encode_transaction(parent_version, transaction_id, operation);
    Ok(Some(Intent::Lance { parent_version, change, transaction, is_row_level }))
}
