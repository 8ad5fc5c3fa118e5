//! The parsed forms of a table's schema.

use std::{
    ops::Deref,
    sync::{Arc, OnceLock, Weak},
};

use arc_swap::{ArcSwap, Guard};
use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use pennon_core::{Result, TableDefinition};
use pennon_lance::TableSchema;
use pennon_rows::{Projection, RowCodec, write_ipc_stream};

use super::assembly::AssemblyCache;

const MAX_PROJECTION_COUNT: usize = 16;

pub type NamedProjection = Arc<(Vec<String>, Projection)>;

/// It dereferences to the parsed forms, which are built again if they were released.
pub struct Schemas {
    /// A definition with this schema. Its other properties may differ from a given version's.
    pub(crate) definition: TableDefinition,
    pub(crate) summary: SchemaSummary,
    parsed: OnceLock<ParsedSchemas>,
    /// The most recently added first.
    projections: ArcSwap<Vec<NamedProjection>>,
    pub(super) assemblies: AssemblyCache,
}

/// What the periodic jobs of an idle table need.
#[derive(Clone)]
pub struct SchemaSummary {
    pub layout_hash: u64,
    pub file_metadata: Bytes,
    pub has_legacy_format: bool,
    pub has_omittable_fields: bool,
}

#[derive(Clone)]
pub struct ParsedSchemas {
    pub lance: TableSchema,
    pub codec: RowCodec,
    /// An Arrow IPC stream with no rows.
    pub ipc: Bytes,
}

impl ParsedSchemas {
    fn new(definition: &TableDefinition) -> Result<Self> {
        let lance = TableSchema::new(definition)?;
        // An earlier release accepted any size from Lance clients.
        pennon_rows::check_null_row_size(lance.get_arrow_schema())?;
        Ok(Self {
            codec: RowCodec::new(lance.get_arrow_schema().clone())?,
            ipc: write_ipc_stream(lance.get_arrow_schema(), &[])?,
            lance,
        })
    }

    /// An estimate of this value's share of the memory.
    fn estimate_size_bytes(&self) -> usize {
        /// Lance and Arrow each parse the schema twice, into several times its encoded size.
        const PARSED_BYTES_PER_IPC_BYTE: usize = 16;
        // Each value refers to the Arrow schema twice: through `lance` and through `codec`.
        let user_count = Arc::strong_count(self.lance.get_arrow_schema()).div_ceil(2);
        self.ipc.len() * PARSED_BYTES_PER_IPC_BYTE / user_count
    }
}

impl Deref for Schemas {
    type Target = ParsedSchemas;

    #[inline]
    fn deref(&self) -> &ParsedSchemas {
        let parse = || ParsedSchemas::new(&self.definition).expect("it was parsed before");
        self.parsed.get_or_init(parse)
    }
}

impl Schemas {
    pub fn new(definition: &TableDefinition) -> Result<Self> {
        let parsed = ParsedSchemas::new(definition)?;
        let summary = SchemaSummary {
            layout_hash: parsed.lance.get_layout_hash(),
            file_metadata: parsed.lance.get_file_metadata().clone(),
            has_legacy_format: parsed.lance.has_legacy_format(),
            has_omittable_fields: parsed.lance.has_omittable_fields(),
        };
        Ok(Self::from_parts(definition, summary, parsed.into()))
    }

    fn from_parts(
        definition: &TableDefinition,
        summary: SchemaSummary,
        parsed: OnceLock<ParsedSchemas>,
    ) -> Self {
        let (projections, assemblies) = Default::default();
        Self { definition: definition.clone(), summary, parsed, projections, assemblies }
    }

    /// An estimate of the memory that [`SchemaSlot::release_parsed_schemas`] frees.
    pub fn estimate_parsed_bytes(&self) -> usize {
        self.parsed.get().map_or(0, ParsedSchemas::estimate_size_bytes)
            + self.assemblies.estimate_size_bytes()
    }

    pub fn estimate_size_bytes(&self) -> usize {
        size_of::<Self>() + self.definition.lance_manifest.len() + self.estimate_parsed_bytes()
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
            let Schemas { definition, summary, parsed, .. } = &*other;
            return Ok(Arc::new(Schemas::from_parts(definition, summary.clone(), parsed.clone())));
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

/// Holds one schema for a table and its indexes.
pub struct SchemaSlot(ArcSwap<Schemas>);

impl SchemaSlot {
    pub fn new(schemas: Arc<Schemas>) -> Arc<Self> {
        Arc::new(Self(schemas.into()))
    }

    #[inline]
    pub fn get_schemas(&self) -> Guard<Arc<Schemas>> {
        self.0.load()
    }

    /// The memory is freed once the requests that use it have finished.
    pub fn release_parsed_schemas(&self) {
        let old = self.0.load();
        let schemas = Schemas::from_parts(&old.definition, old.summary.clone(), OnceLock::new());
        self.0.store(schemas.into());
    }
}
