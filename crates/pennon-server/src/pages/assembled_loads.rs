//! Loads assembled rows: each of their records is a row of one group of columns.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, try_join_all},
};
use pennon_cache::Extent;
use pennon_core::Result;

use super::{
    LoadOptions, LoadUnit, PageStore, RowBuffer, RowReference, RowSource, assembly::RowAssembly,
    measure_chunk,
};
use crate::runtime::{MemoryClass, Reservation};

/// The read-ahead of one fetch is this share of the node's memory, as a divisor, which the cache's
/// queue of scans holds.
const READ_AHEAD_DIVISOR: usize = 64;

/// Rows with the same assembly.
pub(super) struct GroupedRows {
    assembly: Arc<RowAssembly>,
    /// The index of each row in the caller's list.
    indexes: Vec<usize>,
    /// For each group, the record of each row.
    pub groups: Vec<(RowSource, Vec<RowReference>)>,
}

impl RowSource {
    /// Leaves out the rows that are not assembled.
    pub(super) fn group_rows<'a>(
        &self,
        references: impl Iterator<Item = (usize, &'a RowReference)>,
    ) -> Vec<GroupedRows> {
        let (mut rows_by_assembly, mut pages_by_fragment) = (BTreeMap::new(), BTreeMap::new());
        for (index, RowReference { fragment, offset, records, .. }) in references {
            let Some((assembly, _)) = records.as_deref() else { continue };
            let group_pages: &Vec<_> = pages_by_fragment
                .entry(Arc::as_ptr(fragment))
                .or_insert_with(|| assembly.iter_groups(self.table_id, fragment).collect());
            let rows = rows_by_assembly.entry(Arc::as_ptr(assembly)).or_insert_with(|| {
                let groups = group_pages.iter().map(|(source, _)| (source.clone(), Vec::new()));
                GroupedRows {
                    assembly: assembly.clone(),
                    indexes: Vec::new(),
                    groups: groups.collect(),
                }
            });
            rows.indexes.push(index);
            for ((_, pages), (_, records)) in group_pages.iter().zip(&mut rows.groups) {
                records.push(RowReference::new(pages, *offset));
            }
        }
        rows_by_assembly.into_values().collect()
    }
}

impl PageStore {
    /// As [`Self::load_missing_rows`], for the rows that are assembled.
    pub(super) async fn load_assembled_rows(
        self: &Arc<Self>,
        source: &RowSource,
        references: &[RowReference],
        buffer: &mut RowBuffer,
        options: LoadOptions,
        unit: LoadUnit,
    ) -> Result<()> {
        let mut positions = buffer.list_missing_positions();
        positions.retain(|&position| references[position].records.is_some());
        // The rows of one extent then share a chunk.
        positions.sort_unstable_by_key(|&position| references[position].address);
        let (mut positions, mut chunks) = (&positions[..], Vec::new());
        while !positions.is_empty() {
            let (row_count, size_bytes) =
                measure_chunk(positions.iter().map(|&it| &references[it]));
            let chunk = positions.split_off(..row_count).expect("a chunk is a prefix");
            let extents = chunk.chunk_by(|&left, &right| {
                references[left].address.0 == references[right].address.0
            });
            chunks.push((chunk, size_bytes + (extents.count() - 1) * Extent::TARGET_BYTES));
        }
        let max_window_bytes = self.runtime.memory.get_total_bytes() as usize / READ_AHEAD_DIVISOR;
        let mut window_end = 0;
        for (index, &(chunk, _)) in chunks.iter().enumerate() {
            // The chunks are assembled in turn, so the extents of several are first cached at once.
            if index == window_end {
                let mut window_bytes = 0;
                let window = chunks[index..].iter().take_while(|(_, size_bytes)| {
                    window_bytes += size_bytes;
                    window_bytes <= max_window_bytes
                });
                window_end += window.count().max(1);
                if let window @ [_, _, ..] = &chunks[index..window_end] {
                    let rows = window
                        .iter()
                        .flat_map(|it| it.0)
                        .map(|&it| references[it].clone())
                        .collect();
                    buffer.wait_for_load(self.cache_rows(source, rows, options, unit)).await?;
                }
            }
            let rows = source.group_rows(chunk.iter().map(|&it| (it, &references[it])));
            let mut loads = Vec::new();
            for GroupedRows { groups, .. } in &rows {
                let load_group = |group| self.load_group(group, options, unit);
                loads.push(try_join_all(groups.iter().map(load_group).collect::<Vec<_>>()));
            }
            for (rows, groups) in rows.iter().zip(buffer.wait_for_load(try_join_all(loads)).await?)
            {
                for (index, &position) in rows.indexes.iter().enumerate() {
                    let records: Vec<_> =
                        groups.iter().map(|group| group.0[index].clone()).collect();
                    buffer.store_row(position, &rows.assembly.assemble_row(&records)?)?;
                }
            }
        }
        Ok(())
    }

    /// As [`Self::cache_rows`], for the records of one group.
    pub(super) fn cache_group<'a>(
        self: &'a Arc<Self>,
        source: &'a RowSource,
        records: &'a [RowReference],
        options: LoadOptions,
        unit: LoadUnit,
    ) -> BoxFuture<'a, Result<()>> {
        self.cache_rows(
            source,
            self.list_missing_rows(records).into_iter().cloned().collect(),
            options,
            unit,
        )
        .boxed()
    }

    /// Returns each of `records`, and their memory.
    fn load_group<'a>(
        self: &'a Arc<Self>,
        (source, records): &'a (RowSource, Vec<RowReference>),
        options: LoadOptions,
        unit: LoadUnit,
    ) -> BoxFuture<'a, Result<(Vec<Bytes>, Reservation)>> {
        let load = async move {
            let mut buffer = RowBuffer::new(&self.runtime.memory, records.len(), None);
            buffer.change_class(MemoryClass::Miss);
            self.copy_cached_rows(records, &mut buffer, options.admission).await?;
            self.load_missing_rows(source, records, &mut buffer, options, unit).await?;
            Ok(buffer.finish())
        };
        load.boxed()
    }
}
