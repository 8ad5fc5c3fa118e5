//! The state of a table at one version.

use std::sync::Arc;

use bytes::Bytes;
use imbl::OrdMap;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::{
    DeletedRow, Deletions, Delta, FragmentId, FragmentState, Numbering, Operation, Result, RowId,
    TableId, TransactionId, Version, VersionGap, ensure, error,
};

/// The limits of [`TableState::is_small`].
const MAX_SMALL_FRAGMENT_COUNT: usize = 64;
const MAX_SMALL_ROW_COUNT: u64 = 8192;
const MAX_SMALL_TABLE_BYTES: u64 = 8 << 20;
const MAX_SMALL_DEFINITION_BYTES: usize = 16 << 10;

/// The part of a Lance manifest that appends, upserts and deletes do not change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableDefinition {
    /// Lance's `Manifest` message with only the schema, configuration, metadata, feature flags
    /// and storage format set, and its maps sorted.
    pub lance_manifest: Bytes,
    /// A hash of the schema with its field ids. Uncommitted files depend on it.
    pub schema_hash: u64,
    /// The name of the primary key column.
    pub primary_key: Option<String>,
    pub has_stable_row_ids: bool,
    /// A `Manifest` message with only the fields that were dropped and that data files still hold.
    /// Row pages keep their values, so a read needs their types.
    pub dropped_fields: Bytes,
    /// The id and an earlier name of each renamed field, oldest first. Lance reuses the id of a
    /// dropped field, so only the name in an uncommitted file says which field it holds.
    pub former_field_names: Vec<(i32, String)>,
    /// A lower row id may have named another row in a version without stable row ids. It is the value
    /// of [`REUSED_ROW_ID_END_KEY`] in the configuration, or 0.
    #[serde(default)]
    pub reused_row_id_end: u64,
}

pub const REUSED_ROW_ID_END_KEY: &str = "pennon.reused_row_id_end";

impl TableDefinition {
    /// Fails unless each of `row_ids` names the same row in every version. `request` ends the message.
    #[inline]
    pub fn check_unversioned_row_ids(&self, row_ids: &[RowId], request: &str) -> Result<()> {
        ensure!(
            self.has_stable_row_ids,
            InvalidInput,
            "the table has no stable row ids, so {request}"
        );
        let end = self.reused_row_id_end;
        ensure!(
            end == 0 || row_ids.iter().all(|row_id| row_id.0 >= end),
            InvalidInput,
            "a row id below {end} may have named another row before the table got stable row ids, so {request}. If no such id is in use, remove the key {REUSED_ROW_ID_END_KEY:?} from the table's Lance configuration"
        );
        Ok(())
    }
}

/// One segment of a Lance index.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Index {
    pub uuid: Uuid,
    pub name: String,
    /// The fragments that the index covers. `None` for an index that records no coverage.
    pub fragment_ids: Option<RoaringBitmap>,
    /// Whether the index stores row addresses, which compaction would invalidate.
    pub stores_row_addresses: bool,
    /// Lance's `IndexMetadata` message without its fragment bitmap.
    pub lance_metadata: Bytes,
}

/// A table at one version. A clone takes constant time and shares the fragments.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableState {
    pub table_id: TableId,
    pub version: Version,
    /// The transaction that produced `version`.
    pub transaction_id: TransactionId,
    pub timestamp_ms: u64,
    pub definition: Arc<TableDefinition>,
    pub fragments: OrdMap<FragmentId, FragmentState>,
    pub indices: Arc<Vec<Index>>,
    pub next_fragment_id: FragmentId,
    pub next_row_id: u64,
    pub numbering: Arc<Numbering>,
    /// Lance's `Transaction` message, if the version was registered without a delta to hold it.
    pub registered_transaction: Option<Arc<[u8]>>,
    /// One for each recovery up to `version`, oldest first.
    #[serde(default)]
    pub version_gaps: Arc<[VersionGap]>,
}

impl TableState {
    /// Version 0 of a table: the parent of its first delta. No reader sees it.
    pub fn new_uncommitted(table_id: TableId) -> Self {
        let definition = TableDefinition {
            lance_manifest: Bytes::new(),
            schema_hash: 0,
            primary_key: None,
            has_stable_row_ids: false,
            dropped_fields: Default::default(),
            former_field_names: Vec::new(),
            reused_row_id_end: 0,
        };
        Self {
            table_id,
            version: Version(0),
            transaction_id: TransactionId::default(),
            timestamp_ms: 0,
            definition: Arc::new(definition),
            fragments: OrdMap::new(),
            indices: Arc::default(),
            next_fragment_id: FragmentId(0),
            next_row_id: 0,
            numbering: Arc::default(),
            registered_transaction: None,
            version_gaps: Arc::default(),
        }
    }

    pub fn is_parent_of(&self, delta: &Delta) -> bool {
        delta.table_id == self.table_id
            && delta.version == self.version.get_next()
            && delta.parent_transaction_id == self.transaction_id
    }

    /// Advances to the version of `delta`, in time proportional to the change. Fails, and changes
    /// nothing, unless this state is the parent of `delta` and holds the rows that it deletes.
    pub fn apply_delta(&mut self, delta: &Delta) -> Result<()> {
        ensure!(
            self.is_parent_of(delta),
            Internal,
            "version {} of table {} (parent transaction {}) does not follow version {} (transaction {})",
            delta.version,
            delta.table_id,
            delta.parent_transaction_id,
            self.version,
            self.transaction_id
        );
        let change = &delta.change;
        self.check_live_rows(&change.deleted_rows)?;
        if let Operation::Renumbering(renumbering) = &delta.operation {
            renumbering.apply_to(self, delta.version);
        }
        self.update_numbering(change);
        for rows in change.deleted_rows.chunk_by(DeletedRow::has_same_fragment) {
            let fragment_id = rows[0].address.fragment_id;
            // A row that is listed twice may have emptied its fragment already.
            let Some(state) = self.fragments.get_mut(&fragment_id) else { continue };
            let deletions = Arc::make_mut(state.deletions.get_or_insert_with(|| {
                let (offsets, lance_metadata) = Default::default();
                Arc::new(Deletions { offsets, version: delta.version, lance_metadata })
            }));
            deletions.offsets.extend(rows.iter().map(|row| row.address.offset));
            deletions.version = delta.version;
            deletions.lance_metadata = Bytes::new();
            if state.get_live_row_count() == 0 {
                self.fragments.remove(&fragment_id);
            }
        }
        for fragment_id in &change.removed_fragment_ids {
            self.fragments.remove(fragment_id);
        }
        for state in &change.added_fragments {
            self.fragments.insert(state.fragment.id, state.clone());
        }
        if let Some(definition) = &change.definition {
            self.definition = definition.clone();
        }
        if let Some(indices) = &change.indices {
            self.indices = indices.clone();
        }
        self.next_fragment_id = change.next_fragment_id;
        self.next_row_id = change.next_row_id;
        self.registered_transaction = None;
        self.version = delta.version;
        self.transaction_id = delta.transaction_id;
        self.timestamp_ms = delta.timestamp_ms;
        Ok(())
    }

    /// Whether a cache node can open the table within the time of a fetch.
    pub fn is_small(&self) -> bool {
        let fragments = || self.fragments.values().map(|state| &state.fragment);
        self.fragments.len() <= MAX_SMALL_FRAGMENT_COUNT
            && self.indices.is_empty()
            && self.definition.lance_manifest.len() <= MAX_SMALL_DEFINITION_BYTES
            && fragments().map(|it| u64::from(it.physical_row_count)).sum::<u64>()
                <= MAX_SMALL_ROW_COUNT
            && fragments().map(|it| it.get_size_bytes()).sum::<u64>() <= MAX_SMALL_TABLE_BYTES
    }

    /// Takes time proportional to the number of fragments.
    pub fn count_live_rows(&self) -> u64 {
        self.fragments.values().map(|state| u64::from(state.get_live_row_count())).sum()
    }

    pub(crate) fn check_live_rows(&self, rows: &[DeletedRow]) -> Result<()> {
        for rows in rows.chunk_by(DeletedRow::has_same_fragment) {
            let state = self.fragments.get(&rows[0].address.fragment_id);
            let is_absent = |row: &&DeletedRow| !state.is_some_and(|state| row.is_live_in(state));
            if let Some(DeletedRow { row_id, address }) = rows.iter().find(is_absent) {
                return Err(error!(
                    Internal,
                    "row {row_id} is not live at {address:?} in version {} of table {}",
                    self.version,
                    self.table_id
                ));
            }
        }
        Ok(())
    }
}
