//! Index segments to and from Lance's `IndexMetadata` messages.

use lance_table::format::{index_details_are_row_addrs, pb};
use pennon_core::{Index, Intent, Result, TableState, Version, ensure, error};
use prost::Message;
use roaring::RoaringBitmap;
use uuid::Uuid;

use crate::error::Context;

/// The types that store stable row ids, except in the versions that Lance knows to store row
/// addresses. Any other type is assumed to store addresses, which can only cost it coverage.
const ROW_ID_INDEX_TYPES: [&str; 9] =
    ["bitmap", "btree", "inverted", "json", "labellist", "minhashlsh", "ngram", "rtree", "vector"];

/// A segment that a renumbering has kept gets its version, because a merged segment inherits the
/// version of its oldest source, and must pass [`check_index_numbering`].
pub(crate) fn build_index_message(state: &TableState, index: &Index) -> Result<pb::IndexMetadata> {
    let mut message = decode_index_message(index)?;
    let first_version = state.numbering.first_version.unwrap_or_default();
    message.dataset_version = message.dataset_version.max(first_version.0);
    if let Some(mut fragment_ids) = index.fragment_ids.clone() {
        // As Lance does: a client reads this section at the offsets of its own staged manifest.
        fragment_ids.optimize();
        fragment_ids
            .serialize_into(&mut message.fragment_bitmap)
            .expect("writing to a Vec does not fail");
    }
    Ok(message)
}

pub(crate) fn decode_index_message(index: &Index) -> Result<pb::IndexMetadata> {
    pb::IndexMetadata::decode(index.lance_metadata.clone())
        .or_internal("cannot decode an index's metadata")
}

pub(crate) fn translate_index(
    message: &pb::IndexMetadata,
    has_stable_row_ids: bool,
) -> Result<Index> {
    let name = &message.name;
    let uuid = message.uuid.as_ref().and_then(|uuid| Uuid::from_slice(&uuid.uuid).ok());
    let uuid = uuid.ok_or_else(|| error!(InvalidInput, "index {name:?} has no valid UUID"))?;
    ensure!(
        message.base_id.is_none()
            && message.files.iter().all(|file| is_inside_directory(&file.path)),
        InvalidInput,
        "index {name:?} names a file outside the table"
    );
    ensure!(
        message.metadata.is_empty() && message.local_fragment_aliases.is_empty(),
        Unsupported,
        "index {name:?} has object metadata or fragment aliases, which are not supported"
    );
    let fragment_ids = (!message.fragment_bitmap.is_empty())
        .then(|| RoaringBitmap::deserialize_from(message.fragment_bitmap.as_slice()))
        .transpose()
        .or_invalid("cannot decode an index's fragment bitmap")?;
    let stores_row_ids = message.index_details.as_ref().is_none_or(|details| {
        let message_name = details.type_url.rsplit('.').next().unwrap_or_default().to_lowercase();
        let index_type = message_name.strip_suffix("indexdetails").unwrap_or_default();
        ROW_ID_INDEX_TYPES.contains(&index_type)
            && !index_details_are_row_addrs(details, message.index_version.unwrap_or(0))
    });
    let metadata = pb::IndexMetadata { fragment_bitmap: Vec::new(), ..message.clone() };
    Ok(Index {
        uuid,
        name: name.clone(),
        fragment_ids,
        stores_row_addresses: !(has_stable_row_ids && stores_row_ids),
        lance_metadata: metadata.encode_to_vec().into(),
    })
}

/// Refuses a new index whose build began before a renumbering. Its coverage, and its row addresses,
/// would refer to other fragments.
pub(crate) fn check_index_numbering(parent: &TableState, indices: &[Index]) -> Result<()> {
    let is_new = |index: &&Index| parent.indices.iter().all(|old| old.uuid != index.uuid);
    for index in indices.iter().filter(is_new) {
        let version = Version(decode_index_message(index)?.dataset_version);
        ensure!(
            !parent.is_renumbered_after(version),
            InvalidInput,
            "index {:?} was built from version {version}, and the fragment ids have since been recycled; build it again",
            index.name
        );
    }
    Ok(())
}

fn is_inside_directory(path: &str) -> bool {
    path.split('/').all(|component| !matches!(component, "" | "." | ".."))
}

/// The path, relative to the table's location, and the size of each file of an index. Empty if
/// the index does not record its files: then list `_indices/<uuid>/`.
pub fn list_index_files(index: &Index) -> Result<Vec<(String, u64)>> {
    let files = decode_index_message(index)?.files.into_iter();
    Ok(files
        .map(|file| (format!("_indices/{}/{}", index.uuid, file.path), file.size_bytes))
        .collect())
}

/// The oldest version from which `intent` adds a segment, unless that index of `parent` is as old. A
/// commit that adds fragments, such as a rollback, is left to the checks of those.
pub fn find_index_source_version(parent: &TableState, intent: &Intent) -> Result<Option<Version>> {
    let Intent::Lance { change, .. } = intent else { return Ok(None) };
    let Some(indices) = change.indices.as_ref().filter(|_| change.added_fragments.is_empty())
    else {
        return Ok(None);
    };
    let get_version = |index| decode_index_message(index).map(|it| Version(it.dataset_version));
    let mut versions = Vec::new();
    for index in indices.iter().filter(|new| parent.indices.iter().all(|it| it.uuid != new.uuid)) {
        let old_segments = parent.indices.iter().filter(|old| old.name == index.name);
        let old_versions = old_segments.map(get_version).collect::<Result<Vec<_>>>()?;
        let version = get_version(index)?;
        versions.extend(old_versions.iter().all(|old| *old > version).then_some(version));
    }
    Ok(versions.into_iter().min())
}
