//! Checks that the store holds the files that a commit adds.

use std::collections::HashSet;

use futures::{StreamExt, TryStreamExt, stream};
use pennon_core::{ErrorKind, FragmentState, Result, TableState, ensure, error, layout::FileNamer};

use super::TableSource;
use crate::{export::format_deletion_path, fragment::build_deletion_message, list_index_files};

const CHECK_CONCURRENCY: usize = 32;

/// Returns the size of the object at `path`. A `recorded_bytes` of 0 is an unknown size.
pub(super) async fn check_new_file(
    source: &dyn TableSource,
    path: &str,
    recorded_bytes: u64,
) -> Result<u64> {
    let size_bytes = source.get_object_size(path).await.map_err(|cause| match cause.kind {
        ErrorKind::NotFound => error!(
            InvalidInput,
            "{path:?} is not in the store: it was never uploaded, or cleanup has deleted it because no commit named it within orphan_age_s. Write it again"
        ),
        _ => cause,
    })?;
    ensure!(
        [0, size_bytes].contains(&recorded_bytes),
        InvalidInput,
        "{path:?} has {size_bytes} bytes, but the commit records {recorded_bytes}"
    );
    Ok(size_bytes)
}

/// The first of `paths` that is no data, deletion or index file of `state`. A commit also names an
/// existing file if it changes its metadata, as Lance does for an index that lists no files.
pub fn find_new_file<'a>(
    state: &TableState,
    namer: &FileNamer,
    paths: &'a [String],
) -> Result<Option<&'a String>> {
    let mut known_paths: HashSet<_> =
        state.indices.iter().map(|index| format!("_indices/{}", index.uuid)).collect();
    for FragmentState { fragment, deletions } in state.fragments.values() {
        let names = fragment.files.iter().map(|file| namer.format_file_name(file));
        known_paths.extend(names.map(|name| format!("data/{name}")));
        if let Some(deletions) = deletions {
            let message = build_deletion_message(state.table_id, deletions)?;
            known_paths.insert(format_deletion_path(fragment.id.0.into(), message)?);
        }
    }
    Ok(paths.iter().find(|path| {
        let directory_end =
            path.match_indices('/').nth(1).filter(|_| path.starts_with("_indices/"));
        !known_paths.contains(&path[..directory_end.map_or(path.len(), |(index, _)| index)])
    }))
}

/// Checks the index files that `state` records and `base` does not.
pub(super) async fn check_index_files(
    base: &TableState,
    state: &TableState,
    source: &dyn TableSource,
) -> Result<()> {
    let mut files = Vec::new();
    for index in state.indices.iter() {
        let old = base.indices.iter().find(|old| old.uuid == index.uuid);
        if old.is_none_or(|old| old.lance_metadata != index.lance_metadata) {
            let old_files = old.map(list_index_files).transpose()?;
            let old_files: HashSet<_> = old_files.into_iter().flatten().collect();
            files.extend(list_index_files(index)?.into_iter().filter(|it| !old_files.contains(it)));
        }
    }
    check_files(&files, source).await
}

/// Checks the data and index files that `state` records and `parent` does not. Registration does not
/// check them, and an earlier cleanup may have deleted them and left their manifest.
pub(super) async fn check_registered_files(
    parent: &TableState,
    state: &TableState,
    source: &dyn TableSource,
) -> Result<()> {
    let [parent_files, files] = [parent, state]
        .map(|it| it.fragments.values().flat_map(|it| &it.fragment.files).collect::<Vec<_>>());
    let parent_file_ids: HashSet<_> = parent_files.iter().map(|file| file.id).collect();
    let namer = source.get_file_namer();
    let files: Vec<_> = (files.iter().filter(|file| !parent_file_ids.contains(&file.id)))
        .map(|file| (format!("data/{}", namer.format_file_name(file)), file.size_bytes))
        .collect();
    check_files(&files, source).await?;
    check_index_files(parent, state, source).await
}

async fn check_files(files: &[(String, u64)], source: &dyn TableSource) -> Result<()> {
    let checks: Vec<_> =
        files.iter().map(|(path, size_bytes)| check_new_file(source, path, *size_bytes)).collect();
    stream::iter(checks).buffer_unordered(CHECK_CONCURRENCY).map_ok(drop).try_collect().await
}
