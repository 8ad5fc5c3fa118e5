//! Lets a trailer hold the metadata of only those tables that changed since the previous object.
//!
//! A leader remembers a hash of what it has archived for each table. Its first object, and each with
//! a directory, holds all tables.

use std::collections::BTreeSet;

use imbl::OrdMap;
use pennon_core::{ClusterMetadata, TableId};
use xxhash_rust::xxh3::xxh3_128;

use super::{ArchivedCatalog, Trailer};
use crate::state::{CatalogState, Retention};

/// The hashes of the tables' metadata as a restore from `object_id` finds it, by ascending table id.
pub(crate) struct MetadataHashes {
    pub object_id: Option<u64>,
    hashes: Vec<(TableId, u128)>,
}

impl MetadataHashes {
    fn new(state: &CatalogState) -> Self {
        let (mut hashes, mut buffer) = (Vec::new(), Vec::new());
        for (table_id, table) in state.iter_archived_tables() {
            let entry =
                (state.metadata.tables.get(&table_id), table.retention, table.find_tag_files());
            buffer.clear();
            buffer = postcard::to_extend(&entry, buffer).expect("metadata is serializable");
            hashes.push((table_id, xxh3_128(&buffer)));
        }
        hashes.sort();
        Self { object_id: None, hashes }
    }

    /// The tables that `self` has, and that `other` lacks or has with other metadata.
    fn iter_changed_tables(&self, other: &Self) -> impl Iterator<Item = TableId> {
        self.hashes.iter().filter(|it| other.hashes.binary_search(it).is_err()).map(|it| it.0)
    }
}

/// Sets the metadata of `trailer`. `previous_hashes` are those of its previous object, if it may
/// build on that. Returns its own.
pub(crate) fn add_metadata(
    trailer: &mut Trailer,
    state: &CatalogState,
    previous_hashes: Option<MetadataHashes>,
) -> MetadataHashes {
    let hashes = MetadataHashes::new(state);
    let changed_ids: Option<BTreeSet<_>> = previous_hashes.map(|previous| {
        hashes.iter_changed_tables(&previous).chain(previous.iter_changed_tables(&hashes)).collect()
    });
    let is_listed =
        |table_id: &TableId| changed_ids.as_ref().is_none_or(|it| it.contains(table_id));
    let tables = Vec::from_iter(state.iter_archived_tables().filter(|it| is_listed(&it.0)));
    let mut metadata = ClusterMetadata { placements: OrdMap::new(), ..state.metadata.clone() };
    if changed_ids.is_some() {
        let infos = || tables.iter().filter_map(|(id, _)| state.metadata.tables.get(id));
        metadata.tables = infos().map(|info| (info.id, info.clone())).collect();
        metadata.table_ids = infos().map(|info| (info.name.clone(), info.id)).collect();
    }
    let retentions: OrdMap<_, Retention> = tables.iter().map(|it| (it.0, it.1.retention)).collect();
    trailer.metadata = Some((metadata, retentions));
    trailer.tag_files =
        tables.iter().filter_map(|(id, table)| Some((*id, table.find_tag_files()?))).collect();
    trailer.dropped_tables = state.iter_dropped_tables().map(|it| it.0.clone()).collect();
    trailer.changed_table_ids = changed_ids.map(Vec::from_iter);
    hashes
}

impl ArchivedCatalog {
    /// Takes the metadata out of the next trailer.
    pub(super) fn apply_metadata(&mut self, trailer: &mut Trailer) {
        let Some((mut metadata, retentions)) = trailer.metadata.take() else { return };
        let tag_files = std::mem::take(&mut trailer.tag_files);
        self.dropped_tables = std::mem::take(&mut trailer.dropped_tables);
        let Some(changed_ids) = &trailer.changed_table_ids else {
            (self.metadata, self.retentions, self.tag_files) = (metadata, retentions, tag_files);
            return;
        };
        let ClusterMetadata { mut tables, mut table_ids, .. } = std::mem::take(&mut self.metadata);
        for table_id in changed_ids {
            tables.remove(table_id).and_then(|info| table_ids.remove(&info.name));
            self.retentions.remove(table_id);
            self.tag_files.remove(table_id);
        }
        tables.extend(std::mem::take(&mut metadata.tables));
        table_ids.extend(std::mem::take(&mut metadata.table_ids));
        self.metadata = ClusterMetadata { tables, table_ids, ..metadata };
        self.retentions.extend(retentions);
        self.tag_files.extend(tag_files);
    }
}
