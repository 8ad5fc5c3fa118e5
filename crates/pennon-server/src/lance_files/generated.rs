//! Manifests, deletion files and tag files, generated from the catalog's state.

use std::sync::{Arc, LazyLock};

use async_trait::async_trait;
use bytes::Bytes;
use pennon_cache::{Admission, Extent, ExtentKey};
use pennon_core::{Deletions, ErrorKind, FragmentId, Result, TableId, TableInfo, Version, error};
use pennon_lance::{
    estimate_generation_memory_bytes, format_manifest_name, generate_deletion_file,
    generate_gateway_manifest,
};
use pennon_proto::catalog::{OperationKind, VersionRange};
use serde::{Deserialize, Serialize};

use super::{
    deletion_search::{FragmentHistory, search_deletions},
    path::VERSIONS_DIRECTORY,
};
use crate::{
    cluster::ClusterView,
    pages::PageStore,
    runtime::{MemoryClass, NodeRuntime},
    tables::{Table, TableRegistry},
};

/// A larger manifest keeps its reservation until the requests that generated it have been answered.
pub const MAX_UNRESERVED_MANIFEST_BYTES: usize = 16 << 20;

pub struct GeneratedFiles {
    pub cluster: Arc<ClusterView>,
    pub runtime: Arc<NodeRuntime>,
    pub pages: Arc<PageStore>,
    pub tables: Arc<TableRegistry>,
}

pub fn get_manifest_key(info: &TableInfo, version: Version) -> String {
    format!("{}/{VERSIONS_DIRECTORY}{}", info.location, format_manifest_name(version))
}

pub async fn get_manifest(
    files: &Arc<GeneratedFiles>,
    table_id: TableId,
    version: Version,
) -> Result<Bytes> {
    let generate = |files: Arc<GeneratedFiles>| async move {
        let table = files.tables.open_table(table_id).await?;
        let state = files.tables.get_table_state(&table, version).await?;
        let delta = files.tables.open_delta(table_id, version).await?;
        let namer = files.cluster.create_file_namer(table_id);
        let (memory, class) = (&files.runtime.memory, MemoryClass::Request);
        // A manifest that exceeds the pool is still served, one at a time.
        let size_bytes = estimate_generation_memory_bytes(&state, delta.find_loaded_delta())
            + delta.estimate_load_bytes();
        let mut reservation =
            memory.reserve(class, size_bytes.min(memory.get_max_bytes(class))).await?;
        let delta = delta.load_delta().await?;
        let generate = async move {
            let file = generate_gateway_manifest(&state, delta.as_deref(), &namer)?;
            drop((state, delta));
            if file.len() <= MAX_UNRESERVED_MANIFEST_BYTES {
                return Ok(file);
            }
            reservation.shrink_to(file.len());
            Ok(reservation.attach(file))
        };
        files.runtime.background.run(generate).await
    };
    load_cached_file(files, format!("manifest {table_id} {version}"), generate).await
}

pub async fn get_deletion_file(
    files: &Arc<GeneratedFiles>,
    table_id: TableId,
    fragment_id: FragmentId,
    version: Version,
) -> Result<Bytes> {
    let generate = |files: Arc<GeneratedFiles>| async move {
        let deletions = find_deletions(&files, table_id, fragment_id, version).await?;
        Ok(generate_deletion_file(&deletions))
    };
    load_cached_file(files, format!("deletions {table_id} {fragment_id} {version}"), generate).await
}

/// The deletions that `version` gave to a fragment. That version may have expired.
async fn find_deletions(
    files: &GeneratedFiles,
    table_id: TableId,
    fragment_id: FragmentId,
    version: Version,
) -> Result<Arc<Deletions>> {
    let table = &files.tables.open_table(table_id).await?;
    let history = RetainedFragment { files, table, fragment_id };
    let oldest_held_version = table.read_history(|history| history.get_oldest_version());
    // These usually need no request to the catalog.
    for candidate in [table.get_version(), version.max(oldest_held_version)] {
        match history.read_deletions(candidate).await {
            Ok(Some(deletions)) if deletions.version == version => return Ok(deletions),
            Err(error) if error.kind != ErrorKind::VersionNotFound => return Err(error),
            _ => {}
        }
    }
    if let Some(deletions) =
        search_deletions(&history, version, version, table.get_version()).await?
    {
        return Ok(deletions);
    }
    search_rollback_runs(&history, version).await?.ok_or_else(|| {
        error!(
            NotFound,
            "no retained version has the deletions of fragment {fragment_id} at version {version}"
        )
    })
}

/// Searches the runs of versions that a rollback has started.
async fn search_rollback_runs(
    history: &RetainedFragment<'_>,
    version: Version,
) -> Result<Option<Arc<Deletions>>> {
    let rollbacks = history.table.read_history(|history| history.get_deletion_rollbacks().clone());
    let head_version = history.table.get_version();
    for &first_version in rollbacks.versions.iter().filter(|first| **first > version) {
        let deletions = search_deletions(history, version, first_version, head_version).await?;
        if deletions.is_some() {
            return Ok(deletions);
        }
    }
    search_unrecorded_rollbacks(history, version, rollbacks.floor).await
}

/// Searches the versions up to `last_version`, which precede an upgrade or a restore of the catalog.
/// The first retained version of a rollback's run is a Lance commit or follows an expired version.
async fn search_unrecorded_rollbacks(
    history: &RetainedFragment<'_>,
    version: Version,
    last_version: Version,
) -> Result<Option<Arc<Deletions>>> {
    const PAGE_SIZE: usize = 10_000;
    let (catalog, table) = (&history.files.cluster.catalog, history.table);
    let mut previous_version = version;
    while previous_version < last_version {
        let limit = PAGE_SIZE.min((last_version.0 - previous_version.0) as usize);
        let range = VersionRange { after: Some(previous_version), limit, is_descending: false };
        let page = catalog.list_versions(table.get_id(), range).await?;
        for info in &page {
            if previous_version >= last_version {
                break;
            }
            if (info.operation == OperationKind::Lance
                || info.version != previous_version.get_next())
                && let Some(deletions) =
                    search_deletions(history, version, info.version, table.get_version()).await?
            {
                return Ok(Some(deletions));
            }
            previous_version = info.version;
        }
        if page.len() < limit {
            break;
        }
    }
    Ok(None)
}

struct RetainedFragment<'a> {
    files: &'a GeneratedFiles,
    table: &'a Table,
    fragment_id: FragmentId,
}

#[async_trait]
impl FragmentHistory for RetainedFragment<'_> {
    async fn find_retained_version(&self, min_version: Version) -> Result<Option<Version>> {
        let after = Some(Version(min_version.0.saturating_sub(1)));
        let range = VersionRange { after, limit: 1, is_descending: false };
        let versions = self.files.cluster.catalog.list_versions(self.table.get_id(), range).await?;
        Ok(versions.first().map(|info| info.version))
    }

    async fn read_deletions(&self, version: Version) -> Result<Option<Arc<Deletions>>> {
        let state = self.files.tables.get_table_state(self.table, version).await?;
        Ok(state.fragments.get(&self.fragment_id).and_then(|state| state.deletions.clone()))
    }
}

/// A generated file depends only on `identity` within one process and recovery epoch. A forced
/// admission may reuse a version number, and another build may generate other bytes.
pub(super) async fn load_cached_file<F: Future<Output = Result<Bytes>> + Send + 'static>(
    files: &Arc<GeneratedFiles>,
    identity: String,
    generate: impl Fn(Arc<GeneratedFiles>) -> F,
) -> Result<Bytes> {
    static PROCESS_KEY: LazyLock<[u8; 32]> = LazyLock::new(rand::random);
    let identity = format!("{identity} {}", files.cluster.catalog.get_recovery_epoch());
    let hash = *blake3::keyed_hash(&PROCESS_KEY, identity.as_bytes()).as_bytes();
    let key = ExtentKey(u128::from_le_bytes(std::array::from_fn(|index| hash[index])));
    let load_extent = || {
        let file = generate(files.clone());
        async move { Ok(Extent::from_chunks(file.await?, usize::MAX)) }
    };
    let extent = files.pages.cache.get_or_load_recent(key, Admission::Scan, load_extent).await?;
    Ok(extent.get_data().clone())
}

/// The contents of a file in `_refs/tags/`.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct TagFile {
    pub branch: Option<String>,
    pub version: Version,
    #[serde(default)]
    pub manifest_size: usize,
    #[serde(default)]
    pub metadata: serde_json::Map<String, serde_json::Value>,
}

impl TagFile {
    pub fn encode_json(&self) -> Bytes {
        serde_json::to_vec(self).expect("a tag must encode as JSON").into()
    }
}

/// The version of `tag` in `info` may expire once the tag is moved, or deleted, which gives `None`.
pub async fn find_tag_file(
    files: &Arc<GeneratedFiles>,
    info: &TableInfo,
    tag: &str,
) -> Result<Option<TagFile>> {
    const MAX_READ_COUNT: usize = 4;
    let Some(mut version) = info.tags.get(tag).copied() else { return Ok(None) };
    for _ in 0..MAX_READ_COUNT {
        let error = match get_manifest(files, info.id, version).await {
            Err(error) if error.kind == ErrorKind::VersionNotFound => error,
            manifest => {
                let (manifest_size, metadata) = (manifest?.len(), Default::default());
                return Ok(Some(TagFile { branch: None, version, manifest_size, metadata }));
            }
        };
        files.cluster.catalog.pass_read_barrier().await?;
        match files.cluster.get_table_info(info.id).await?.tags.get(tag) {
            None => return Ok(None),
            Some(new_version) if *new_version == version => return Err(error),
            Some(new_version) => version = *new_version,
        }
    }
    Err(error!(Unavailable, "tag {tag:?} moved {MAX_READ_COUNT} times while it was read"))
}
