//! The files of Lance clients, and changes to a table's state that name them.

use std::sync::Arc;

use super::ChooseItem;
use bytes::Bytes;
use pennon_core::layout::{EXPORTED_MANIFEST_FLAG, WRITER_LIBRARY, get_object_key};
use pennon_core::{
    Change, DataFile, Deletions, FileId, FileLocation, Fragment, FragmentId, FragmentState, Index,
    RowId, TableDefinition, TableState, Version,
};
use pennon_proto::catalog::build_system_clock;
use prost::encoding;
use rand::{random_bool, random_range};

use super::Client;
use crate::checkers::reachability::UNDECODABLE_PREFIX;

/// So that a fragment can have a deletion file.
pub const ROW_COUNT: u32 = 2;

pub fn build_definition() -> Arc<TableDefinition> {
    Arc::new(TableDefinition {
        lance_manifest: Bytes::new(),
        schema_hash: 0,
        primary_key: None,
        has_stable_row_ids: true,
        dropped_fields: Default::default(),
        former_field_names: Vec::new(),
        reused_row_id_end: 0,
    })
}

pub fn build_file(location: FileLocation) -> DataFile {
    let id = FileId::new(build_system_clock()(), rand::random());
    DataFile { id, location, size_bytes: 1, lance_metadata: Bytes::new() }
}

pub fn build_external_file() -> DataFile {
    build_file(FileLocation::External { path: format!("{:x}.lance", rand::random::<u64>()) })
}

pub fn add_fragment(state: &mut TableState, file: DataFile) {
    let (id, first_row_id) = (state.next_fragment_id, state.next_row_id);
    (state.next_fragment_id, state.next_row_id) =
        (FragmentId(id.0 + 1), first_row_id + u64::from(ROW_COUNT));
    let fragment = Fragment {
        id,
        physical_row_count: ROW_COUNT,
        files: vec![file],
        row_ids: (first_row_id..state.next_row_id).map(RowId).collect(),
        lineage: Default::default(),
        lance_metadata: Bytes::new(),
    };
    state.fragments.insert(id, FragmentState { fragment: Arc::new(fragment), deletions: None });
}

/// `parent` with the fragments and indexes of `source`, as a Lance restore gives it.
pub fn restore_contents(parent: &TableState, source: &TableState) -> TableState {
    TableState {
        fragments: source.fragments.clone(),
        indices: source.indices.clone(),
        ..parent.clone()
    }
}

pub fn build_change(parent: &TableState, child: &TableState) -> Change {
    let changed_fragments =
        child.fragments.iter().filter(|(id, state)| parent.fragments.get(*id) != Some(state));
    Change {
        removed_fragment_ids: parent
            .fragments
            .keys()
            .filter(|id| !child.fragments.contains_key(*id))
            .copied()
            .collect(),
        added_fragments: changed_fragments.map(|(_, state)| state.clone()).collect(),
        indices: (parent.indices != child.indices).then(|| child.indices.clone()),
        next_fragment_id: child.next_fragment_id,
        next_row_id: child.next_row_id,
        ..Change::default()
    }
}

pub fn format_manifest_key(location: &str, version: Version) -> String {
    format!("{location}/_versions/{:020}.manifest", u64::MAX - version.0)
}

#[derive(Clone, Copy, PartialEq)]
pub enum ManifestKind {
    Foreign,
    Export,
    Deregistration,
}

/// A manifest file whose message has only its writer, its flags and the data files `file_names`.
pub fn build_manifest(kind: ManifestKind, file_names: &[String]) -> Bytes {
    let wrap_field = |tag, value: &[u8]| {
        let mut field = Vec::new();
        encoding::bytes::encode(tag, &value.to_vec(), &mut field);
        field
    };
    let library = if kind == ManifestKind::Foreign { "lance" } else { WRITER_LIBRARY };
    let mut message = wrap_field(13, &wrap_field(1, library.as_bytes()));
    if kind == ManifestKind::Export {
        encoding::uint64::encode(10, &EXPORTED_MANIFEST_FLAG, &mut message);
    }
    for name in file_names {
        message.extend(wrap_field(2, &wrap_field(2, &wrap_field(1, name.as_bytes()))));
    }
    [&(message.len() as u32).to_le_bytes()[..], &message, &[0; 16]].concat().into()
}

impl Client<'_> {
    pub(super) async fn upload_file(&self, location: &str, file: &DataFile) {
        self.put_object(&get_object_key(location, file).0, "rows".into()).await;
    }

    /// Uploads the files of a random Lance operation on `parent`, and returns the resulting state.
    pub(super) async fn write_lance_change(
        &mut self,
        location: &str,
        parent: &TableState,
    ) -> TableState {
        let mut child = parent.clone();
        match (random_range(0..10), parent.fragments.values().choose_item()) {
            (0, _) => {
                let uuid = FileId::new(0, rand::random()).0;
                self.put_object(&format!("{location}/_indices/{uuid}/index.idx"), "index".into())
                    .await;
                let (fragment_ids, stores_row_addresses, lance_metadata) = Default::default();
                child.indices = Arc::new(vec![Index {
                    uuid,
                    name: "index".into(),
                    fragment_ids,
                    stores_row_addresses,
                    lance_metadata,
                }]);
            }
            // Lance lets a second fragment name a file.
            (1, Some(state)) => add_fragment(&mut child, state.fragment.files[0].clone()),
            (2..5, Some(state)) => {
                let (fragment_id, id) = (state.fragment.id, self.model.deletion_file_names.len());
                let first_byte = if random_bool(0.1) { UNDECODABLE_PREFIX } else { 3 << 3 };
                let lance_metadata =
                    Bytes::from(vec![first_byte, id as u8 | 0x80, (id >> 7) as u8]);
                let name = format!("{fragment_id}-0-{id}.arrow");
                self.put_object(&format!("{location}/_deletions/{name}"), "offsets".into()).await;
                self.model.deletion_file_names.insert(lance_metadata.clone(), name);
                let deletions = Deletions {
                    offsets: [0].into(),
                    version: parent.version.get_next(),
                    lance_metadata,
                };
                child.fragments[&fragment_id].deletions = Some(Arc::new(deletions));
            }
            (kind, _) => {
                let is_overwrite = kind >= 7;
                if is_overwrite {
                    (child.fragments, child.indices) = Default::default();
                }
                let file = build_external_file();
                self.upload_file(location, &file).await;
                add_fragment(&mut child, file);
            }
        }
        child
    }
}
