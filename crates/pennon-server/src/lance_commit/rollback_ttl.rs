//! Ends a time to live if a rollback replaces its column by an earlier one of the same name.
//!
//! Lance reuses field ids, so the two schemas can be equal. Only data files and commits tell.

use pennon_core::{Change, Delta, ErrorKind, Result, TableDefinition, TableState, Version};
use pennon_lance::{
    BaseVersion, TableSource, find_base_version, is_field_file_shared, list_columns,
};
use pennon_proto::catalog::{OperationKind, VersionRange};

use super::table_source::CommitSource;

/// A rollback over more Lance commits ends the time to live.
const MAX_LOADED_DELTA_COUNT: usize = 1000;
/// An archived delta costs a store request, and the commit lock must outlast all of them.
const DELTA_CONCURRENCY: usize = 64;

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

/// Whether a shared data file or the retained commits prove that `name` is the same column in
/// `parent` and in `target_version`. Both have that name with the same field id and type.
async fn is_column_kept(
    source: &CommitSource,
    parent: &TableState,
    target_version: Version,
    name: &str,
) -> Result<bool> {
    let column = list_columns(&parent.definition)?.into_iter().find(|it| it.0 == name);
    let Some((_, field_id, logical_type)) = column else { return Ok(false) };
    let tables = &source.committer.tables;
    let target = tables.get_table_state(&source.table, target_version).await?;
    if is_field_file_shared(parent, &target, field_id)? {
        return Ok(true);
    }
    let has_field = |definition: &TableDefinition| -> Result<bool> {
        Ok(list_columns(definition)?.iter().any(|it| it.1 == field_id && it.2 == logical_type))
    };
    // Traces the column from both versions back to their common ancestor.
    let mut newer = ColumnVersion { version: parent.version, name: name.to_owned() };
    let mut older = ColumnVersion { version: target_version, name: name.to_owned() };
    let mut loaded_delta_count = 0;
    while newer.version != older.version {
        let listing = list_lance_versions(source, parent, older.version, newer.version);
        let Some(mut versions) = listing.await? else { return Ok(false) };
        // The deltas of the last entries of `versions`.
        let mut opened_deltas = Vec::new();
        while let Some(&version) = versions.last() {
            if version > newer.version {
                versions.pop();
                opened_deltas.pop();
                continue;
            }
            loaded_delta_count += 1;
            if loaded_delta_count > MAX_LOADED_DELTA_COUNT {
                return Ok(false);
            }
            if opened_deltas.is_empty() {
                let batch = &versions[versions.len().saturating_sub(DELTA_CONCURRENCY)..];
                let requests =
                    Vec::from_iter(batch.iter().map(|it| tables.open_delta(parent.table_id, *it)));
                opened_deltas = futures::future::try_join_all(requests).await?;
            }
            versions.pop();
            let delta = opened_deltas.pop().expect("a batch has at least one version");
            let size_bytes = delta.estimate_load_bytes() as u64;
            source.reserve_memory(size_bytes).await?;
            let Some(delta) = delta.load_delta().await? else { return Ok(false) };
            // An imported version lists no replaced columns, so only its schema shows a drop or a cast.
            let is_field_kept = delta.change.definition.as_deref().map_or(Ok(true), has_field)?;
            if !is_field_kept || !newer.revert_commit(&delta) {
                return Ok(false);
            }
            source.release_memory(size_bytes).await?;
        }
        newer.version = newer.version.min(older.version);
        std::mem::swap(&mut newer, &mut older);
    }
    // Two branches may each have added a column with this name and field id.
    match tables.get_table_state(&source.table, older.version).await {
        Err(error) if error.kind == ErrorKind::VersionNotFound => Ok(false),
        ancestor => Ok(newer.name == older.name && has_field(&ancestor?.definition)?),
    }
}

/// A column's name in one version.
struct ColumnVersion {
    version: Version,
    name: String,
}

impl ColumnVersion {
    /// Applies the inverse of `delta`: a rollback lowers `version`, and a rename changes `name`.
    /// Returns false if `delta` may have replaced the column.
    fn revert_commit(&mut self, delta: &Delta) -> bool {
        let change = &delta.change;
        match find_base_version(delta) {
            None => false,
            Some(BaseVersion::Rollback(version)) => {
                self.version = version;
                version < delta.version
            }
            Some(BaseVersion::Parent) => {
                match change.renamed_columns.iter().find(|it| it.1 == self.name) {
                    Some((old_name, _)) => {
                        self.name.clone_from(old_name);
                        true
                    }
                    None => !change.replaced_column_names.contains(&self.name),
                }
            }
        }
    }
}

/// The Lance commits after `after_version`, up to `last_version`. `None` if a version has expired, or
/// the versions exceed one listing.
async fn list_lance_versions(
    source: &CommitSource,
    parent: &TableState,
    after_version: Version,
    last_version: Version,
) -> Result<Option<Vec<Version>>> {
    let catalog = &source.committer.cluster.catalog;
    let expected_versions = || parent.iter_versions(after_version.get_next()..=last_version);
    let limit = expected_versions().take(VersionRange::MAX_LIMIT).count();
    let range = VersionRange { after: Some(after_version), limit, is_descending: false };
    let infos = catalog.list_versions(parent.table_id, range).await?;
    let lance_infos = infos.iter().filter(|info| info.operation == OperationKind::Lance);
    let versions = Vec::from_iter(lance_infos.map(|info| info.version));
    let is_complete = infos.iter().map(|info| info.version).eq(expected_versions());
    Ok(is_complete.then_some(versions))
}
