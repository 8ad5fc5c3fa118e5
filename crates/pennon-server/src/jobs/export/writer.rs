//! Writes versions of a table as plain Lance files. It needs only the store.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use futures::{StreamExt, TryStreamExt, stream};
use pennon_core::{
    DataFile, Deletions, FileId, FileLocation, Fragment, FragmentId, Result, TableState, Version,
    layout::{FileNamer, get_object_key},
    manifest_fence::read_timestamp_ms,
};
use pennon_lance::{
    estimate_generation_memory_bytes, generate_deletion_file, generate_manifest,
    generate_read_only_manifest, rename_deletion_file,
};

use super::{Directory, directory::ManifestKind};
use crate::{
    pages::{PageStore, RowSource},
    runtime::MemoryClass,
    tables::LazyDelta,
};

const WRITE_CONCURRENCY: usize = 16;

/// A file that plain Lance cannot read until an export has written it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Source {
    Deletions(FragmentId, Version),
    SharedFile(FileId),
}

/// The random bits in the name of each source's object.
pub(super) type CopyIds = HashMap<Source, u128>;

enum Contents {
    Deletions(Arc<Deletions>),
    /// With the fragment that it belongs to.
    SharedFile(DataFile, Arc<Fragment>),
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum ManifestRole {
    /// Fenced. It replaces no manifest of the same commit.
    Export,
    /// The head of a deregistration, which is fenced until the table has left the catalog.
    FinalHead,
    Writable,
}

/// One export of one table.
pub(super) struct ExportWriter {
    pub directory: Directory,
    namer: FileNamer,
    /// The objects of the current export, which are not written again.
    reusable_ids: CopyIds,
    /// The objects that the versions of this export need.
    pub copy_ids: CopyIds,
    /// Saves the reads of the small files whose rows are cached.
    pub cached_rows: Option<(Arc<PageStore>, RowSource)>,
}

impl ExportWriter {
    pub fn new(directory: Directory, namer: FileNamer, reusable_ids: CopyIds) -> Self {
        Self { directory, namer, reusable_ids, copy_ids: CopyIds::default(), cached_rows: None }
    }

    /// Writes the objects that `state` needs. Returns the state that names them, and the keys to
    /// protect: its manifest's, and those that no earlier call has returned.
    pub async fn write_objects(
        &mut self,
        mut state: TableState,
    ) -> Result<(TableState, Vec<String>)> {
        let location = self.directory.location.clone();
        let mut objects = Vec::new();
        for (fragment_id, mut fragment_state) in state.fragments.clone() {
            if let Some(deletions) =
                fragment_state.deletions.take_if(|deletions| deletions.lance_metadata.is_empty())
            {
                let source = Source::Deletions(fragment_id, deletions.version);
                let (copy_id, is_first_use) = self.choose_copy_id(source);
                // Ids of one encoded length keep a writable manifest shorter than a read-only one.
                let file_id = copy_id as u64 | 1 << 63;
                let (copy, path) = rename_deletion_file(fragment_id, &deletions, file_id)?;
                let (key, contents) =
                    (format!("{location}/{path}"), Contents::Deletions(deletions));
                objects.extend(is_first_use.then_some((source, key, contents)));
                fragment_state.deletions = Some(Arc::new(copy));
            }
            let fragment = fragment_state.fragment.clone();
            for (index, file) in fragment.files.iter().enumerate() {
                if matches!(file.location, FileLocation::Shared { .. }) {
                    let source = Source::SharedFile(file.id);
                    let (copy_id, is_first_use) = self.choose_copy_id(source);
                    let copy = &mut Arc::make_mut(&mut fragment_state.fragment).files[index];
                    copy.id = FileId::new(file.id.get_timestamp_ms(), copy_id);
                    copy.location = FileLocation::Standalone;
                    let (key, _) = get_object_key(&location, copy);
                    objects.extend(is_first_use.then_some((
                        source,
                        key,
                        Contents::SharedFile(file.clone(), fragment.clone()),
                    )));
                }
            }
            state.fragments.insert(fragment_id, fragment_state);
        }
        let mut keys: Vec<_> = objects.iter().map(|(_, key, _)| key.clone()).collect();
        keys.push(self.directory.format_manifest_key(state.version));
        objects.retain(|(source, ..)| !self.reusable_ids.contains_key(source));
        self.directory.request_count += objects.len();
        let writes: Vec<_> = objects
            .into_iter()
            .map(|(_, key, contents)| self.write_object(key, contents))
            .collect();
        let writes = stream::iter(writes).buffer_unordered(WRITE_CONCURRENCY);
        let read_counts: Vec<usize> = writes.try_collect().await?;
        self.directory.request_count += read_counts.iter().sum::<usize>();
        Ok((state, keys))
    }

    /// Also returns whether this is the export's first use of `source`.
    fn choose_copy_id(&mut self, source: Source) -> (u128, bool) {
        let known_id = self.copy_ids.get(&source).or_else(|| self.reusable_ids.get(&source));
        let copy_id = known_id.copied().unwrap_or_else(rand::random);
        (copy_id, self.copy_ids.insert(source, copy_id).is_none())
    }

    /// If the bucket has a manifest of `state`, the keys that the export has to record for it. An
    /// interrupted export or another cluster has written it, with its own names for the objects.
    pub async fn find_exported_keys(&mut self, state: &TableState) -> Result<Option<Vec<String>>> {
        let directory = &mut self.directory;
        let Some((kind, mut keys)) = directory.read_file_keys(state.version).await? else {
            return Ok(None);
        };
        if kind.is_stale(state) {
            return Ok(None);
        }
        // It is the table's former writer's, or a deregistration's, which has protected its objects.
        if !kind.is_read_only {
            return Ok(Some(Vec::new()));
        }
        let files = state.fragments.values().flat_map(|state| &state.fragment.files);
        let table_keys: HashSet<_> =
            files.map(|file| get_object_key(&directory.location, file).0).collect();
        keys.retain(|key| !table_keys.contains(key));
        keys.push(directory.format_manifest_key(state.version));
        Ok(Some(keys))
    }

    /// `state` is the result of `write_objects`, and `delta` is the one that made it.
    pub async fn write_manifest(
        &mut self,
        state: &TableState,
        delta: Option<LazyDelta<'_>>,
        role: ManifestRole,
    ) -> Result<()> {
        let directory = &mut self.directory;
        let key = directory.format_manifest_key(state.version);
        let stale_kind =
            directory.read_kind(state.version).await?.filter(|kind| kind.is_stale(state));
        let (memory, class) = (&directory.memory, MemoryClass::Request);
        let loaded_delta = delta.as_ref().and_then(LazyDelta::find_loaded_delta);
        let generation_bytes = estimate_generation_memory_bytes(state, loaded_delta);
        // A delta that exceeds the pool is still exported, one at a time.
        let load_bytes = (delta.as_ref().map_or(0, LazyDelta::estimate_load_bytes))
            .min(memory.get_max_bytes(class).saturating_sub(generation_bytes));
        let mut reservation = memory.reserve(class, generation_bytes + load_bytes).await?;
        let delta = match delta {
            Some(delta) => delta.load_delta().await?,
            None => None,
        };
        let is_read_only = role != ManifestRole::Writable;
        let generate = if is_read_only { generate_read_only_manifest } else { generate_manifest };
        let manifest = generate(state, delta.as_deref(), &self.namer)?;
        drop(delta);
        reservation.shrink_to(generation_bytes.max(manifest.len()));
        let size_bytes = manifest.len() as u64;
        directory.request_count += 1;
        let Directory { store, priority, .. } = &*directory;
        match (role, stale_kind) {
            // A delayed background export must not replace the manifest of a deregistration.
            (ManifestRole::Export, None) => store.put_if_absent(&key, manifest, *priority).await?,
            (ManifestRole::Export, Some(kind)) => {
                let replace_stale = |file: Option<Bytes>| {
                    file.is_none_or(|file| read_timestamp_ms(&file) == kind.timestamp_ms)
                        .then(|| manifest.clone())
                };
                store.update_object(&key, *priority, replace_stale).await?
            }
            _ => store.replace(&key, manifest, *priority).await?,
        }
        let timestamp_ms = Some(state.timestamp_ms);
        let kind = ManifestKind {
            is_generated: true,
            is_read_only,
            has_fence: is_read_only,
            timestamp_ms,
        };
        directory.kinds.insert((state.version, size_bytes), kind);
        Ok(())
    }

    /// Returns the number of store reads.
    async fn write_object(&self, key: String, contents: Contents) -> Result<usize> {
        let Directory { store, memory, location, .. } = &self.directory;
        let _reservation = memory.reserve(MemoryClass::Request, contents.get_size_bytes()).await?;
        let (data, read_count) = match contents {
            Contents::Deletions(deletions) => (generate_deletion_file(&deletions), 0),
            Contents::SharedFile(_, fragment)
                if let Some((pages, source)) = &self.cached_rows
                    && let Some(data) = pages.rebuild_small_file(source, &fragment).await =>
            {
                (data, 0)
            }
            Contents::SharedFile(file, _) => {
                let (object_key, offset) = get_object_key(location, &file);
                let (file_range, range) = (offset..offset + file.size_bytes, 0..file.size_bytes);
                let priority = self.directory.priority;
                (store.get_file_range(&object_key, file_range, range, priority).await?, 1)
            }
        };
        store.put(&key, data, self.directory.priority).await.map(|()| read_count)
    }
}

impl Contents {
    fn get_size_bytes(&self) -> usize {
        match self {
            Self::Deletions(deletions) => deletions.offsets.serialized_size(),
            Self::SharedFile(file, _) => file.size_bytes as usize,
        }
    }
}
