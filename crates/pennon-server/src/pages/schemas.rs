//! The parsed forms of a table's schema.

use std::sync::{Arc, Weak};

use arc_swap::ArcSwap;
use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use pennon_core::{Result, TableDefinition};
use pennon_lance::TableSchema;
use pennon_rows::{Projection, RowCodec, write_ipc_stream};

use super::assembly::AssemblyCache;

const MAX_PROJECTION_COUNT: usize = 16;

pub type NamedProjection = Arc<(Vec<String>, Projection)>;

pub struct Schemas {
    pub lance: TableSchema,
    pub codec: RowCodec,
    /// An Arrow IPC stream with no rows.
    pub ipc: Bytes,
    /// A definition with this schema. Its other properties may differ from a given version's.
    pub(crate) definition: TableDefinition,
    /// The most recently added first.
    projections: ArcSwap<Vec<NamedProjection>>,
    pub(super) assemblies: AssemblyCache,
}

impl Schemas {
    pub fn new(definition: &TableDefinition) -> Result<Self> {
        let lance = TableSchema::new(definition)?;
        // An earlier release accepted any size from Lance clients.
        pennon_rows::check_null_row_size(lance.get_arrow_schema())?;
        Ok(Self {
            codec: RowCodec::new(lance.get_arrow_schema().clone())?,
            ipc: write_ipc_stream(lance.get_arrow_schema(), &[])?,
            lance,
            definition: definition.clone(),
            projections: ArcSwap::default(),
            assemblies: AssemblyCache::default(),
        })
    }

    pub(crate) fn get_projection(&self, columns: &[String]) -> Result<NamedProjection> {
        self.with_named_projection(columns, |projection| Ok(projection.clone()))
    }

    /// Calls `use_projection` with the cached projection on `columns`.
    pub(crate) fn with_projection<T>(
        &self,
        columns: &[String],
        use_projection: impl FnOnce(&Projection) -> Result<T>,
    ) -> Result<T> {
        self.with_named_projection(columns, |projection| use_projection(&projection.1))
    }

    fn with_named_projection<T>(
        &self,
        columns: &[String],
        use_projection: impl FnOnce(&NamedProjection) -> Result<T>,
    ) -> Result<T> {
        let projections = self.projections.load();
        if let Some(entry) = projections.iter().find(|entry| entry.0 == columns) {
            return use_projection(entry);
        }
        let entry = Arc::new((columns.to_vec(), self.codec.project(columns)?));
        let entries = [&entry].into_iter().chain(projections.iter()).take(MAX_PROJECTION_COUNT);
        self.projections.store(Arc::new(entries.cloned().collect()));
        use_projection(&entry)
    }
}

/// Lets tables with equal definitions share the parsed schema, which is most of a small table's
/// memory. Each keeps its own projections.
#[derive(Default)]
pub struct SchemaCache(Mutex<HashMap<u64, Weak<Schemas>>>);

impl SchemaCache {
    pub fn create_schemas(&self, definition: &TableDefinition) -> Result<Arc<Schemas>> {
        let other = self.0.lock().get(&definition.schema_hash).and_then(Weak::upgrade);
        if let Some(other) = other.filter(|other| other.definition == *definition) {
            return Ok(Arc::new(Schemas {
                lance: other.lance.clone(),
                codec: other.codec.clone(),
                ipc: other.ipc.clone(),
                definition: other.definition.clone(),
                projections: ArcSwap::default(),
                assemblies: AssemblyCache::default(),
            }));
        }
        let schemas = Arc::new(Schemas::new(definition)?);
        let mut entries = self.0.lock();
        if entries.len() == entries.capacity() {
            entries.retain(|_, entry| entry.strong_count() > 0);
        }
        entries.insert(definition.schema_hash, Arc::downgrade(&schemas));
        Ok(schemas)
    }
}

impl Schemas {
    /// An estimate of this value's share of the memory of the parsed schema.
    pub fn estimate_size_bytes(&self) -> usize {
        /// Lance and Arrow each parse the schema twice, into several times its encoded size.
        const PARSED_BYTES_PER_IPC_BYTE: usize = 16;
        // Each value refers to the Arrow schema twice: through `lance` and through `codec`.
        let user_count = Arc::strong_count(self.lance.get_arrow_schema()).div_ceil(2);
        size_of::<Self>()
            + self.ipc.len() * PARSED_BYTES_PER_IPC_BYTE / user_count
            + self.assemblies.estimate_size_bytes()
    }
}
