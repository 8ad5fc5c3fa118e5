//! Loads assembled rows: each of their records is a row of one group of columns.

use std::{collections::BTreeMap, sync::Arc};

use futures::{FutureExt, future::BoxFuture};
use pennon_core::{ErrorKind, Result};

use super::{
    LoadOptions, LoadUnit, PageStore, RowBuffer, RowReference, RowSource, assembly::RowAssembly,
    measure_chunk,
};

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
        // The largest ratio so far of the records' memory to their size in the files.
        let (mut positions, mut expansion_factor) = (&positions[..], None);
        while !positions.is_empty() {
            // Each batch queues once behind other misses, so it has as many chunks as its memory allows.
            let max_bytes = expansion_factor
                .map_or(0.0, |it: f64| buffer.get_target_record_bytes() as f64 / it);
            let (mut row_count, mut size_bytes, mut chunk_count) = (0, 0, 0);
            while row_count < positions.len() {
                let (chunk_row_count, chunk_bytes) =
                    measure_chunk(positions[row_count..].iter().map(|&it| &references[it]));
                if chunk_count > 0 && (size_bytes + chunk_bytes) as f64 >= max_bytes {
                    break;
                }
                row_count += chunk_row_count;
                size_bytes += chunk_bytes;
                chunk_count += 1;
            }
            let rows =
                source.group_rows(positions[..row_count].iter().map(|&it| (it, &references[it])));
            let result = self.collect_records(&rows, size_bytes, buffer, options, unit).await;
            let (mut records, record_bytes) = buffer.finish_records();
            match result {
                Err(error) if error.kind == ErrorKind::LimitExceeded && chunk_count > 1 => {
                    expansion_factor = Some(f64::INFINITY);
                    continue;
                }
                result => result?,
            }
            let ratio = record_bytes as f64 / size_bytes.max(1) as f64;
            expansion_factor = Some(ratio.max(expansion_factor.unwrap_or(1.0)));
            positions = &positions[row_count..];
            let mut records = &mut records[..];
            for GroupedRows { assembly, indexes, groups } in &rows {
                let group_records = records.split_off_mut(..groups.len() * indexes.len());
                let group_records = group_records.expect("each group has a record of each row");
                for (index, &position) in indexes.iter().enumerate() {
                    let row_records = group_records[index..].iter_mut().step_by(indexes.len());
                    let row = assembly
                        .assemble_row(&row_records.map(std::mem::take).collect::<Vec<_>>())?;
                    buffer.store_row(position, &row)?;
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

    /// Stores the records of each group of `rows` in turn, which take about `size_bytes` in their files.
    /// Call [`RowBuffer::finish_records`] afterwards, also after an error.
    async fn collect_records(
        self: &Arc<Self>,
        rows: &[GroupedRows],
        size_bytes: usize,
        buffer: &mut RowBuffer,
        options: LoadOptions,
        unit: LoadUnit,
    ) -> Result<()> {
        let (mut sources, mut references) = (Vec::new(), Vec::new());
        for (source, records) in rows.iter().flat_map(|rows| &rows.groups) {
            references.extend_from_slice(records);
            sources.resize(references.len(), source);
        }
        buffer.start_records(&self.runtime.memory, references.len());
        // The disk's buffers and the copies of a chunk.
        let added_bytes = 2 * measure_chunk(&references).1;
        buffer.reserve_chunk(0, size_bytes + added_bytes).await?;
        // It repeats at most once.
        loop {
            self.copy_cached_rows(&references, buffer, options.admission).await?;
            self.load_missing_records(&sources, &references, buffer, options, unit).await?;
            if buffer.finish_loads(added_bytes).await? {
                return Ok(());
            }
        }
    }
}
