//! Rows that are cached as several records, or with other columns than the schema's.
//!
//! Row pages hold the columns of a data file, so they outlive a schema. Each group of columns is a
//! [`RowSource`] and a fragment of its own, which is loaded and cached like any other.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::RwLock;
use pennon_core::{DataFile, Fragment, Result, TableId, prefetch_line, strip_key_sequence};
use pennon_index::PageKeys;
use pennon_lance::{ColumnGroups, group_columns};
use pennon_rows::RowAssembler;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::{FragmentPages, PageLayout, RecordAddress, RowSource, SchemaSlot, Schemas};

/// The distinct lists of files' fields that are remembered for one schema.
const MAX_ASSEMBLY_COUNT: usize = 256;
/// Room for the null slots that an assembly adds to a record.
const NULL_BYTES: usize = 64;
const CACHE_LINE_BYTES: usize = 64;
const MAX_PREFETCHED_LINE_COUNT: usize = 128;

/// How the rows of a schema are built from the pages of fragments with the same fields in each file.
pub struct RowAssembly {
    groups: Vec<ColumnGroup>,
    assembler: RowAssembler,
}

struct ColumnGroup {
    schemas: Arc<Schemas>,
    files: Vec<(usize, Bytes)>,
}

/// By the hash of the files' metadata.
#[derive(Default)]
pub(super) struct AssemblyCache(RwLock<HashMap<u128, Option<Arc<RowAssembly>>>>);

impl AssemblyCache {
    pub fn estimate_size_bytes(&self) -> usize {
        let assemblies = self.0.read();
        let groups = assemblies.values().flatten().flat_map(|assembly| &assembly.groups);
        groups.map(|group| group.schemas.estimate_size_bytes()).sum()
    }
}

impl Schemas {
    /// `None` if the pages of a fragment with `files` hold the rows of this schema.
    pub fn find_assembly(&self, files: &[DataFile]) -> Option<Arc<RowAssembly>> {
        if matches!(files, [file] if strip_key_sequence(&file.lance_metadata) == self.summary.file_metadata)
        {
            return None;
        }
        let key = files.iter().fold(0_u128, |hash, file| {
            hash.rotate_left(1)
                ^ xxh3_128_with_seed(&strip_key_sequence(&file.lance_metadata), hash as u64)
        });
        if let Some(assembly) = self.assemblies.0.read().get(&key) {
            return assembly.clone();
        }
        // Whole rows are always correct, and only depend on the schema.
        let assembly = self.build_assembly(files).unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot group the columns of a fragment");
            None
        });
        let mut assemblies = self.assemblies.0.write();
        if assemblies.len() >= MAX_ASSEMBLY_COUNT {
            assemblies.clear();
        }
        assemblies.entry(key).or_insert(assembly).clone()
    }

    fn build_assembly(&self, files: &[DataFile]) -> Result<Option<Arc<RowAssembly>>> {
        // Files with different keys share the result.
        let strip_file = |it: &DataFile| DataFile {
            lance_metadata: strip_key_sequence(&it.lance_metadata),
            ..it.clone()
        };
        let files = Vec::from_iter(files.iter().map(strip_file));
        let Some(ColumnGroups { groups, sources }) = group_columns(&self.definition, &files)?
        else {
            return Ok(None);
        };
        let groups = groups.into_iter().map(|group| {
            Ok(ColumnGroup { schemas: Schemas::new(&group.definition)?.into(), files: group.files })
        });
        let groups = groups.collect::<Result<Vec<_>>>()?;
        let codecs = groups.iter().map(|group| &group.schemas.codec);
        let assembler = RowAssembler::new(&self.codec, codecs, sources);
        Ok(Some(Arc::new(RowAssembly { groups, assembler })))
    }
}

impl PageKeys for SchemaSlot {
    fn get_layout_hash(&self) -> u64 {
        self.get_schemas().summary.layout_hash
    }

    fn is_assembled(&self, fragment: &Fragment) -> bool {
        self.get_schemas().find_assembly(&fragment.files).is_some()
    }

    fn find_first_sequential_key(&self, fragment: &Fragment) -> Option<i64> {
        self.get_schemas().find_first_sequential_key(fragment)
    }
}

impl RowAssembly {
    /// The record of each group for the row at `offset`.
    pub fn iter_addresses(
        &self,
        table_id: TableId,
        fragment: &Fragment,
        offset: u32,
    ) -> impl Iterator<Item = RecordAddress> {
        self.groups.iter().map(move |group| {
            let files = group.files.iter().map(|(index, data)| (&fragment.files[*index], data));
            let layout_hash = group.schemas.summary.layout_hash;
            PageLayout::from_files(table_id, layout_hash, files, fragment.physical_row_count)
                .get_record_address(offset)
        })
    }

    /// `records` has one record of each group.
    pub(super) fn assemble_row(&self, records: &[Bytes]) -> Result<Bytes> {
        let mut row = Vec::with_capacity(records.iter().map(|it| it.len() + NULL_BYTES).sum());
        self.assembler.assemble_row(records, &mut row).map(|()| row.into())
    }

    /// Each group's fragment has only the group's files.
    pub(super) fn iter_groups(
        &self,
        table_id: TableId,
        fragment: &Fragment,
    ) -> impl Iterator<Item = (RowSource, FragmentPages)> {
        self.groups.iter().map(move |group| {
            let files = group.files.iter().map(|(index, lance_metadata)| DataFile {
                lance_metadata: lance_metadata.clone(),
                ..fragment.files[*index].clone()
            });
            let fragment = Fragment {
                id: fragment.id,
                physical_row_count: fragment.physical_row_count,
                files: files.collect(),
                row_ids: fragment.row_ids.clone(),
                lineage: Default::default(),
                lance_metadata: Bytes::new(),
            };
            let source = RowSource { table_id, schemas: group.schemas.clone() };
            let pages = source.get_pages(&Arc::new(fragment));
            (source, pages)
        })
    }
}

/// For each of some rows, its assembly. It is empty if no row has one.
#[derive(Default)]
pub struct RowAssemblies(pub Vec<Option<Arc<RowAssembly>>>);

impl RowAssemblies {
    /// Calls `use_rows` with the rows of `records`, which has the records of each row in turn.
    #[inline]
    pub fn with_rows<T>(
        &self,
        records: &[&[u8]],
        use_rows: impl FnOnce(&[&[u8]]) -> Result<T>,
    ) -> Result<T> {
        if self.0.is_empty() {
            return use_rows(records);
        }
        let (data, ends) = self.copy_rows(records)?;
        let starts = [0].into_iter().chain(ends.iter().copied());
        use_rows(&starts.zip(&ends).map(|(start, &end)| &data[start..end]).collect::<Vec<_>>())
    }

    /// Returns the rows, and the end of each.
    fn copy_rows(&self, mut records: &[&[u8]]) -> Result<(Vec<u8>, Vec<usize>)> {
        let size_bytes: usize = records.iter().map(|record| record.len() + NULL_BYTES).sum();
        let (mut data, mut ends) = (Vec::with_capacity(size_bytes), Vec::new());
        for assembly in &self.0 {
            let row_records;
            (row_records, records) =
                records.split_at(assembly.as_ref().map_or(1, |it| it.groups.len()));
            // Otherwise each slot's prefix would be a cache miss that depends on the one before.
            let next_records = records.iter().take(row_records.len());
            let lines = next_records.flat_map(|record| record.chunks(CACHE_LINE_BYTES));
            lines.take(MAX_PREFETCHED_LINE_COUNT).for_each(|line| prefetch_line(line.as_ptr()));
            match assembly {
                Some(assembly) => assembly.assembler.assemble_row(row_records, &mut data)?,
                None => data.extend_from_slice(row_records[0]),
            }
            ends.push(data.len());
        }
        Ok((data, ends))
    }
}

impl RowSource {
    /// The pages that hold the rows of `fragment`, each with the source to load it with.
    pub fn list_groups(&self, fragment: &Arc<Fragment>) -> SmallVec<[(Self, FragmentPages); 1]> {
        match self.schemas.find_assembly(&fragment.files) {
            None => SmallVec::from_buf([(self.clone(), self.get_pages(fragment))]),
            Some(assembly) => assembly.iter_groups(self.table_id, fragment).collect(),
        }
    }

    /// As [`Self::list_groups`], for a caller that loads nothing.
    pub fn iter_pages(
        &self,
        fragment: &Arc<Fragment>,
    ) -> impl Iterator<Item = FragmentPages> + use<> {
        self.list_groups(fragment).into_iter().map(|(_, pages)| pages)
    }
}
