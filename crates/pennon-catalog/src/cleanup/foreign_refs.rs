//! Finding the tags and branches that a Lance client wrote straight to the bucket.
//!
//! Neither needs a commit, so the fence does not refuse them. The catalog does not know which
//! files they need, so each counts as a fork, and stops the table's cleanup and export.

use pennon_core::{Result, TableId, TableInfo, Version, cleanup_guard::parse_guard_key};
use pennon_store::{Priority, Store};
use serde::Deserialize;

use crate::{
    context::Context,
    leader_handle::run_concurrently,
    state::{CatalogState, TableRecord},
};

/// The fields of a file in `_refs/tags/` that name its version.
#[derive(Deserialize)]
struct TagTarget {
    branch: Option<String>,
    version: Version,
}

/// As [`find_foreign_ref`], for a table of the catalog. `None` if it has been removed.
pub(crate) async fn find_foreign_ref_of_table(
    context: &Context,
    table_id: TableId,
) -> Result<Option<String>> {
    let find_table = |state: &CatalogState| {
        Some((state.tables.get(&table_id)?.clone(), state.find_table_info(table_id)?.clone()))
    };
    let Some((table, info)) = find_table(&context.replica.clone_state()) else { return Ok(None) };
    find_foreign_ref(&context.store, &info.location, &table, Some(&info)).await
}

/// The path under `location` of a branch, or of a tag that neither `table` nor `info` records.
pub(super) async fn find_foreign_ref(
    store: &Store,
    location: &str,
    table: &TableRecord,
    info: Option<&TableInfo>,
) -> Result<Option<String>> {
    let is_recorded = |name: &str, version: Version| {
        info.is_some_and(|info| info.tags.get(name) == Some(&version))
            || table.bucket_tags.contains(&(name.to_owned(), version))
    };
    let mut reads = Vec::new();
    for object in store.list(&format!("{location}/_refs/"), Priority::Maintenance).await? {
        let path = object.key[location.len() + 1..].to_owned();
        let Some(stem) = path.strip_suffix(".json") else { continue };
        if stem.starts_with("_refs/branches/") && parse_guard_key(location, &object.key).is_none() {
            return Ok(Some(path));
        }
        let Some(name) = stem.strip_prefix("_refs/tags/").map(String::from) else { continue };
        // Modification times have a resolution of a second, so they are only the fallback.
        if !table.has_registered_bucket_tags
            && table.retention.precedes_registration(object.modified_at_ms)
        {
            continue;
        }
        reads.push(async move {
            let file = store.get_if_present(&object.key, Priority::Maintenance).await?;
            let is_foreign = file.is_some_and(|file| {
                !serde_json::from_slice::<TagTarget>(&file)
                    .is_ok_and(|tag| tag.branch.is_none() && is_recorded(&name, tag.version))
            });
            Ok(is_foreign.then_some(path))
        });
    }
    Ok(run_concurrently(reads).await?.into_iter().flatten().next())
}
