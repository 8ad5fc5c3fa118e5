//! Checks that the store holds the files that a commit adds.

use std::collections::HashSet;

use futures::{StreamExt, TryStreamExt, stream};
use pennon_core::{ErrorKind, Result, TableState, ensure, error};

use super::TableSource;
use crate::list_index_files;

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
