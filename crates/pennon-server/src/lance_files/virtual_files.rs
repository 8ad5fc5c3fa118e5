//! The data and deletion files that manifests name, and that are not objects in the table's
//! directory: files inside shared objects, and generated deletion files.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use futures::future::try_join_all;
use pennon_core::{
    Delta, ErrorKind, FileLocation, FragmentState, Result, TableId, TableState, Version, error,
    layout::FileNamer,
};
use pennon_lance::{format_deletion_file_name, generate_deletion_file};
use pennon_proto::catalog::VersionRange;
use serde::{Deserialize, Serialize};

use super::generated::{GeneratedFiles, load_cached_file};
use crate::runtime::MemoryClass;

pub const VIRTUAL_FILE_DIRECTORIES: [&str; 2] = ["_deletions/", "data/"];
/// The memory of one file in the map, and in its encoding.
const ENTRY_BYTES: usize = 512;
const DELTA_CONCURRENCY: usize = 16;

/// What all pages of one listing show, so that each listed manifest has its files listed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListingSnapshot {
    pub max_version: Version,
    /// Separates listings of an unchanged head, between which older versions may have expired.
    pub started_at_s: u64,
}

#[derive(Serialize, Deserialize)]
pub struct VirtualFile<'a> {
    /// Relative to the table's directory.
    pub path: &'a str,
    pub size_bytes: u64,
    pub modified_at_ms: u64,
}

/// Encoded [`VirtualFile`]s, in the order of their paths.
pub struct VirtualFiles(Bytes);

impl VirtualFiles {
    /// The files of every readable version. The first call for a snapshot reads each one's commit.
    pub async fn load(
        files: &Arc<GeneratedFiles>,
        table_id: TableId,
        snapshot: ListingSnapshot,
    ) -> Result<Self> {
        let generate = |files: Arc<GeneratedFiles>| async move {
            let background = &files.clone().runtime.background;
            background.run(collect_files(files, table_id, snapshot.max_version)).await
        };
        load_cached_file(files, format!("files {table_id} {snapshot:?}"), generate).await.map(Self)
    }

    pub fn iter_files(&self) -> impl Iterator<Item = VirtualFile<'_>> {
        let mut remaining_bytes = self.0.as_ref();
        std::iter::from_fn(move || {
            let (file, rest) = postcard::take_from_bytes(remaining_bytes).ok()?;
            remaining_bytes = rest;
            Some(file)
        })
    }
}

async fn collect_files(
    files: Arc<GeneratedFiles>,
    table_id: TableId,
    max_version: Version,
) -> Result<Bytes> {
    let table = files.tables.open_table(table_id).await?;
    let mut reservation = files.runtime.memory.create_empty_reservation(MemoryClass::Request);
    let mut collector = Collector {
        table_id,
        namer: files.cluster.create_file_namer(table_id),
        entries: BTreeMap::new(),
    };
    let (mut state, mut after) = (None::<TableState>, None);
    while after.is_none_or(|version| version < max_version) {
        let range = VersionRange { after, limit: VersionRange::MAX_LIMIT, is_descending: false };
        let infos = files.cluster.catalog.list_versions(table_id, range).await?;
        after = Some(infos.last().map_or(max_version, |info| info.version));
        let versions: Vec<_> = infos
            .iter()
            .map(|info| info.version)
            .filter(|version| *version <= max_version)
            .collect();
        let tables = &files.tables;
        let read_delta = |version| async move {
            Result::Ok((version, tables.open_delta(table_id, version).await?))
        };
        // No read is in flight while the loop's body waits, as it would hold a permit that the body needs.
        for chunk in versions.chunks(DELTA_CONCURRENCY) {
            let reads: Vec<_> = chunk.iter().copied().map(read_delta).collect();
            for (version, delta) in try_join_all(reads).await? {
                let size_bytes = reservation.get_size_bytes() + delta.estimate_load_bytes();
                let max_bytes = files.runtime.memory.get_max_bytes(MemoryClass::Request);
                reservation.resize(size_bytes.min(max_bytes)).await?;
                match (&mut state, delta.load_delta().await?) {
                    (Some(state), Some(delta)) if state.is_parent_of(&delta) => {
                        state.apply_delta(&delta)?;
                        collector.add_changed_fragments(state, &delta);
                    }
                    _ => match tables.get_table_state(&table, version).await {
                        // It has expired since it was listed.
                        Err(error) if error.kind == ErrorKind::VersionNotFound => {}
                        result => {
                            let state = state.insert(result?);
                            state.fragments.values().for_each(|fragment| {
                                collector.add_fragment(fragment, state.timestamp_ms)
                            });
                        }
                    },
                }
                reservation.resize(collector.entries.len() * ENTRY_BYTES).await?;
            }
        }
    }
    collector.encode_entries()
}

struct Collector {
    table_id: TableId,
    namer: FileNamer,
    /// The size and the time of each path.
    entries: BTreeMap<String, (u64, u64)>,
}

impl Collector {
    fn add_changed_fragments(&mut self, state: &TableState, delta: &Delta) {
        for fragment in delta.iter_touched_fragment_ids().filter_map(|id| state.fragments.get(&id))
        {
            self.add_fragment(fragment, state.timestamp_ms);
        }
    }

    fn add_fragment(
        &mut self,
        FragmentState { fragment, deletions }: &FragmentState,
        timestamp_ms: u64,
    ) {
        let [deletion_directory, data_directory] = VIRTUAL_FILE_DIRECTORIES;
        for file in fragment
            .files
            .iter()
            .filter(|file| matches!(file.location, FileLocation::Shared { .. }))
        {
            let path = format!("{data_directory}{}", self.namer.format_file_name(file));
            self.entries.entry(path).or_insert((file.size_bytes, timestamp_ms));
        }
        if let Some(deletions) =
            deletions.as_ref().filter(|deletions| deletions.lance_metadata.is_empty())
        {
            let name = format_deletion_file_name(self.table_id, fragment.id, deletions.version);
            let measure_file = || (generate_deletion_file(deletions).len() as u64, timestamp_ms);
            self.entries.entry(format!("{deletion_directory}{name}")).or_insert_with(measure_file);
        }
    }

    fn encode_entries(&self) -> Result<Bytes> {
        let encode_entry =
            |encoded: Vec<u8>, (path, &(size_bytes, modified_at_ms)): (&String, _)| {
                postcard::to_extend(&VirtualFile { path, size_bytes, modified_at_ms }, encoded)
            };
        let encoded = self.entries.iter().try_fold(Vec::new(), encode_entry);
        encoded
            .map(Bytes::from)
            .map_err(|cause| error!(Internal, "cannot encode a listing: {cause}"))
    }
}
