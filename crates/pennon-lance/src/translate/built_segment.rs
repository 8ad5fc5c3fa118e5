//! The commit of an index segment that was built from an earlier version.

use bytes::Bytes;
use lance_table::format::pb;
use pennon_core::{
    CoverageTracker, FragmentId, Index, Intent, Result, TableState, TransactionId, ensure, error,
};
use prost::Message;
use roaring::RoaringBitmap;
use uuid::Uuid;

use super::{
    ParsedManifest, TableSource,
    files::check_index_files,
    unseen_segments::{build_index_operation, build_index_upkeep_commit},
};
use crate::{
    DECODED_MANIFEST_FACTOR,
    definition::decode_definition,
    index::translate_index,
    index_summary::{
        build_index_commit, count_live_rows, is_system_index, list_requests, set_request,
    },
    stale_entries::{inherit_entry_state, needs_repair, remove_coverage, set_entry_state},
};

/// The transaction property of a worker's segment that was built from the data files alone.
const SCAN_PROPERTY: &str = "pennon.index_scan";

/// A new segment whose files exist.
pub struct BuiltSegment {
    pub segment: Index,
    replaced_uuids: Vec<Uuid>,
    /// Whether it was built as the only segment of its index.
    pub is_complete: bool,
    /// Whether it has no entry of the segments that it replaces.
    is_scanned: bool,
    base: TableState,
}

impl BuiltSegment {
    /// Takes the one new segment from a manifest that was built on `base`, and ignores the rest.
    pub async fn parse(
        base: &TableState,
        manifest_file: &Bytes,
        source: &dyn TableSource,
    ) -> Result<Self> {
        source.reserve_memory((DECODED_MANIFEST_FACTOR * manifest_file.len()) as u64).await?;
        let ParsedManifest { indices: messages, transaction, .. } =
            ParsedManifest::parse(manifest_file)?;
        let indices = (messages.iter())
            .map(|message| translate_index(message, base.definition.has_stable_row_ids))
            .collect::<Result<Vec<_>>>()?;
        let has_segment = |indices: &[Index], uuid| indices.iter().any(|it| it.uuid == uuid);
        let new_segments: Vec<_> = indices
            .iter()
            .zip(&messages)
            .filter(|it| !has_segment(&base.indices, it.0.uuid))
            .collect();
        let [(segment, message)] = new_segments[..] else {
            return Err(error!(InvalidInput, "a commit of an index build must add one segment"));
        };
        let fields = decode_definition(&base.definition)?.fields;
        ensure!(
            !is_system_index(&segment.name)
                && message.fields.iter().all(|id| fields.iter().any(|field| field.id == *id))
                && (segment.fragment_ids.as_ref())
                    .is_some_and(|ids| ids.max().is_none_or(|id| id < base.next_fragment_id.0)),
            InvalidInput,
            "index {:?} has a reserved name, or fields or fragments that version {} lacks",
            segment.name,
            base.version
        );
        let state = TableState { indices: vec![segment.clone()].into(), ..base.clone() };
        check_index_files(base, &state, source).await?;
        let replaced_segments = (base.indices.iter())
            .filter(|old| old.name == segment.name && !has_segment(&indices, old.uuid));
        let replaced_uuids = replaced_segments.map(|old| old.uuid).collect();
        let is_complete = indices.iter().filter(|it| it.name == segment.name).count() == 1;
        let is_scanned = pb::Transaction::decode(transaction)
            .is_ok_and(|it| it.transaction_properties.contains_key(SCAN_PROPERTY));
        // An indexer of release 2dfe3a81 rebuilds without some options. A requested rebuild may lose
        // those that change no result, but not those of a tokenizer.
        let is_full_text = (message.index_details.as_ref())
            .is_some_and(|details| details.type_url.ends_with("InvertedIndexDetails"));
        let needs_scan = match list_requests(&base.definition)?.get(&segment.name) {
            Some(request) => request.is_rebuild && is_full_text,
            None => needs_repair(base, &segment.name)?,
        };
        ensure!(
            is_scanned || !(needs_scan && is_complete),
            InvalidInput,
            "the rebuild may change the options of index {:?}; upgrade the indexer",
            segment.name
        );
        let (segment, base) = (segment.clone(), base.clone());
        Ok(Self { segment, replaced_uuids, is_complete, is_scanned, base })
    }

    pub fn get_index_name(&self) -> &str {
        &self.segment.name
    }

    /// The commit on `head`, up to which `tracker` has followed the build's fragments. `expected` is
    /// the build's last commit of this index, or else its base version.
    pub fn build_commit(
        &self,
        expected: &TableState,
        head: &TableState,
        tracker: &CoverageTracker,
        transaction_id: TransactionId,
    ) -> Result<Intent> {
        let (mut segment, name) = (self.segment.clone(), self.get_index_name());
        // A fragment reuse index changes what the addresses and the coverage of a segment mean.
        let list_dependencies = |state: &TableState| {
            let indices = state.indices.iter();
            let indices = indices.filter(|it| it.name == name || is_system_index(&it.name));
            let uuids: Vec<_> = indices.map(|it| it.uuid).collect();
            let request = list_requests(&state.definition)?.remove(name);
            let definition = &state.definition;
            Result::Ok((uuids, request, definition.schema_hash, definition.has_stable_row_ids))
        };
        let dependencies = list_dependencies(head)?;
        ensure!(
            dependencies == list_dependencies(expected)?,
            Conflict,
            "index {name:?} or the schema has changed since version {}",
            expected.version
        );
        let base_ids = segment.fragment_ids.take().unwrap_or_default();
        let mut fragment_ids =
            tracker.move_coverage(head, base_ids.clone(), segment.stores_row_addresses)?;
        let lost_ids = base_ids - &fragment_ids;
        let is_live = |id: &u32| head.fragments.contains_key(&FragmentId(*id));
        let live_ids: RoaringBitmap = fragment_ids.iter().filter(is_live).collect();
        // Merges would accumulate the removed ids, and one of them is enough for an index of row ids.
        if !segment.stores_row_addresses && !head.indices.iter().any(|it| is_system_index(&it.name))
        {
            let removed_id = fragment_ids.iter().find(|id| !is_live(id));
            fragment_ids = live_ids.iter().chain(removed_id).collect();
        }
        segment.fragment_ids = Some(fragment_ids);

        let is_requested = dependencies.1.is_some();
        let is_empty = |ids: &RoaringBitmap| count_live_rows(head, ids) == 0;
        let mut indices = Vec::clone(&head.indices);
        indices.retain(|old| {
            old.name != name
                || !(is_requested
                    || self.is_complete
                    || self.replaced_uuids.contains(&old.uuid)
                    || old.fragment_ids.as_ref().is_some_and(is_empty))
        });
        let is_disjoint = |old: &Index| {
            old.name != name
                || old.fragment_ids.as_ref().is_some_and(|it| it.is_disjoint(&live_ids))
        };
        ensure!(
            indices.iter().all(|old| old.uuid != segment.uuid && is_disjoint(old)),
            Conflict,
            "another segment of index {name:?} covers a fragment of the new one"
        );
        let is_source = |old: &Index| {
            !(self.is_scanned || is_requested) && self.replaced_uuids.contains(&old.uuid)
        };
        let entry_state = inherit_entry_state(&self.base, &indices, &segment, is_source)?;
        let entry_state = entry_state.ok_or_else(|| {
            error!(
                Conflict,
                "the segment would expose old values of index {name:?}; upgrade the indexer if it is older than the nodes"
            )
        })?;
        set_entry_state(&mut segment, remove_coverage(entry_state, head, &lost_ids))?;
        indices.push(segment);
        if !is_requested {
            return build_index_upkeep_commit(head, transaction_id, indices);
        }
        let operation = build_index_operation(head, &indices)?;
        let (definition, _) = set_request(&head.definition, name, None)?;
        Ok(build_index_commit(head, transaction_id, operation, Some(definition), Some(indices)))
    }
}
