//! Ends a time to live if a rollback replaces its column by an earlier one of the same name.
//!
//! Lance reuses field ids, so the two schemas can be equal. Only the commits between them tell.

use pennon_core::{Change, Result, TableState, Version};
use pennon_lance::TableSource;
use pennon_proto::catalog::{OperationKind, VersionRange};

use super::table_source::CommitSource;

/// A rollback over more Lance commits ends the time to live.
const MAX_LOADED_DELTA_COUNT: usize = 1000;

/// Lists the column of the time to live as replaced, unless `target_version` certainly has it.
pub(super) async fn mark_replaced_ttl_column(
    source: &CommitSource,
    parent: &TableState,
    target_version: Version,
    change: &mut Change,
) -> Result<()> {
    let catalog = &source.committer.cluster.catalog;
    catalog.pass_read_barrier().await?;
    let ttl = catalog.get_metadata().tables.get(&parent.table_id).and_then(|it| it.row_ttl.clone());
    if let Some(ttl) = ttl
        && !change.replaced_column_names.contains(&ttl.column)
        && !is_column_kept(source, parent, target_version, &ttl.column).await?
    {
        change.replaced_column_names.push(ttl.column);
    }
    Ok(())
}

/// Whether retained commits show that `column` of `target_version` is `column` of `parent`.
async fn is_column_kept(
    source: &CommitSource,
    parent: &TableState,
    target_version: Version,
    column: &str,
) -> Result<bool> {
    let Some(versions) = list_lance_versions(source, parent, target_version).await? else {
        return Ok(false);
    };
    let mut name = column.to_owned();
    for version in versions {
        let delta = source.committer.tables.open_delta(parent.table_id, version).await?;
        let size_bytes = delta.estimate_load_bytes() as u64;
        source.reserve_memory(size_bytes).await?;
        let Some(delta) = delta.load_delta().await? else { return Ok(false) };
        if delta.change.replaced_column_names.contains(&name) {
            let rename = delta.change.renamed_columns.iter().find(|it| it.0 == name);
            let Some((_, new_name)) = rename else { return Ok(false) };
            name.clone_from(new_name);
        }
        source.release_memory(size_bytes).await?;
    }
    Ok(name == column)
}

/// The Lance commits after `target_version`, up to `parent`. `None` if a version has expired, or
/// the versions exceed one listing or [`MAX_LOADED_DELTA_COUNT`].
async fn list_lance_versions(
    source: &CommitSource,
    parent: &TableState,
    target_version: Version,
) -> Result<Option<Vec<Version>>> {
    let catalog = &source.committer.cluster.catalog;
    let expected_versions = || parent.iter_versions(target_version.get_next()..=parent.version);
    let limit = expected_versions().take(VersionRange::MAX_LIMIT).count();
    let range = VersionRange { after: Some(target_version), limit, is_descending: false };
    let infos = catalog.list_versions(parent.table_id, range).await?;
    let lance_infos = infos.iter().filter(|info| info.operation == OperationKind::Lance);
    let versions = Vec::from_iter(lance_infos.map(|info| info.version));
    let is_complete = infos.iter().map(|info| info.version).eq(expected_versions());
    Ok((is_complete && versions.len() <= MAX_LOADED_DELTA_COUNT).then_some(versions))
}
