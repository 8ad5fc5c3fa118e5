//! The live rows that match a filter. It is evaluated on cached Arrow arrays of the filter's columns.

use arrow::{
    array::{Array, ArrayRef, UInt32Array},
    compute::{concat, take},
};
use foldhash::HashMap;
use futures::{StreamExt, stream::FuturesUnordered};
use pennon_cache::Admission;
use pennon_core::{ErrorKind, FragmentId, FragmentState, Result, ensure, error};
use pennon_search::{ColumnPath, ColumnValues, ENGINE_ADVICE, Filter, VectorColumn};
use roaring::RoaringBitmap;
use xxhash_rust::xxh3::xxh3_128;

use super::{
    cache::{Cached, Item},
    fragment_blocks::{BlockValue, FragmentBlock, list_live_offsets},
    pinned_table::PinnedTable,
};
use crate::{
    pages::{RowReference, estimate_row_bytes},
    runtime::TrackedMemory,
};

/// Bounds the time of a filter, which is evaluated for every row.
const MAX_FILTERED_ROW_COUNT: u64 = 32 << 20;
/// If a filter selects at most this share of the rows, as a divisor, and their vectors take at most
/// `MAX_SELECTIVE_BYTES`, they are all compared. An index would have few of them in each partition.
const SELECTIVE_DIVISOR: u64 = 16;
const MAX_SELECTIVE_BYTES: u64 = 64 << 20;
/// Each recent commit has a block of its own, whose load may take a round trip to another shard.
const SMALL_LOAD_CONCURRENCY: usize = 16;
const MAX_SMALL_BLOCK_BYTES: usize = 128 << 10;

/// `None` selects every live row.
pub struct Selection(Option<Matches>);

type Columns = Cached<BlockValue<Vec<ColumnValues>>>;

pub struct Matches {
    offsets: HashMap<FragmentId, RoaringBitmap>,
    pub row_count: u64,
    live_row_count: u64,
    _memory: TrackedMemory,
}

impl Matches {
    pub async fn find(table: &PinnedTable, filter: &Filter) -> Result<Self> {
        let live_row_count = table.state.count_live_rows();
        ensure!(
            live_row_count <= MAX_FILTERED_ROW_COUNT,
            LimitExceeded,
            "the table has {live_row_count} rows, and a filter is limited to {MAX_FILTERED_ROW_COUNT}; {ENGINE_ADVICE}"
        );
        let (paths, mut matches) = (filter.get_columns(), HashMap::<_, RoaringBitmap>::default());
        // The blocks are those of one row layout, in which a renamed column keeps its index.
        let indexes: Vec<_> =
            paths.iter().flat_map(ColumnPath::iter_indexes).flat_map(usize::to_le_bytes).collect();
        let columns_hash = xxh3_128(&indexes);
        let evaluate_block = |block: &FragmentBlock, columns: Columns| {
            let is_match = filter.evaluate(&columns.value, block.offsets.len())?;
            let mut offsets =
                RoaringBitmap::from_lsb0_bytes(block.offsets.start, &is_match.sliced());
            // The padding of the last byte is undefined.
            offsets.remove_range(block.offsets.end..);
            Result::Ok(offsets)
        };
        let mut add_offsets = |state: &FragmentState, offsets: RoaringBitmap| {
            *matches.entry(state.fragment.id).or_default() |= offsets
        };
        let mut loads = FuturesUnordered::new();
        for state in table.state.fragments.values() {
            for block in table.iter_blocks(state) {
                let key = table.build_key(Item::FilterColumns(block.id, columns_hash));
                if let Some(columns) = table.find_block_value(state, key) {
                    add_offsets(state, evaluate_block(&block, columns)?);
                    tokio::task::coop::consume_budget().await;
                    continue;
                }
                let size_bytes = block.offsets.len() * estimate_row_bytes(&state.fragment);
                let max_count =
                    if size_bytes <= MAX_SMALL_BLOCK_BYTES { SMALL_LOAD_CONCURRENCY } else { 1 };
                loads.push(Box::pin(async move {
                    let read =
                        |live_offsets| read_columns(table, state, &block, live_offsets, paths);
                    let offsets = match table.load_block_value(state, &block, key, read).await {
                        Err(error) if error.kind == ErrorKind::LimitExceeded => {
                            evaluate_uncached_block(table, state, &block, filter).await?
                        }
                        columns => evaluate_block(&block, columns?)?,
                    };
                    Result::Ok((state, offsets))
                }));
                while loads.len() >= max_count
                    && let Some((state, offsets)) = loads.next().await.transpose()?
                {
                    add_offsets(state, offsets);
                }
            }
        }
        while let Some((state, offsets)) = loads.next().await.transpose()? {
            add_offsets(state, offsets);
        }
        for state in table.state.fragments.values() {
            let offsets = matches.entry(state.fragment.id).or_default();
            state.deletions.iter().for_each(|deletions| *offsets -= &deletions.offsets);
        }
        let memory = table
            .searcher
            .runtime
            .memory
            .track(matches.values().map(RoaringBitmap::serialized_size).sum());
        let row_count = matches.values().map(RoaringBitmap::len).sum();
        Ok(Self { offsets: matches, row_count, live_row_count, _memory: memory })
    }
}

impl Selection {
    pub async fn new(table: &PinnedTable, filter: Option<&Filter>) -> Result<Self> {
        let Some(filter) = filter else { return Ok(Self(None)) };
        Ok(Self(Some(Matches::find(table, filter).await?)))
    }

    pub fn is_cheaper_than_index(&self, column: VectorColumn) -> bool {
        self.0.as_ref().is_some_and(|it| {
            it.row_count <= it.live_row_count / SELECTIVE_DIVISOR
                && it.row_count * column.get_vector_bytes() as u64 <= MAX_SELECTIVE_BYTES
        })
    }

    /// The live rows for each selected one.
    pub fn get_inverse_selectivity(&self) -> f64 {
        self.0.as_ref().map_or(1.0, |it| it.live_row_count as f64 / it.row_count.max(1) as f64)
    }

    /// The row must be live.
    pub fn contains_row(&self, fragment_id: FragmentId, offset: u32) -> bool {
        self.0.as_ref().is_none_or(|matches| matches.offsets[&fragment_id].contains(offset))
    }

    pub fn list_offsets(&self, state: &FragmentState) -> RoaringBitmap {
        match &self.0 {
            Some(matches) => matches.offsets[&state.fragment.id].clone(),
            None => list_live_offsets(state, 0..state.fragment.physical_row_count),
        }
    }
}

/// Calls `visit` with consecutive rows of `offsets`, and an array of their values for each of `paths`. The
/// first call has no rows.
async fn read_values(
    table: &PinnedTable,
    state: &FragmentState,
    offsets: RoaringBitmap,
    paths: &[ColumnPath],
    mut visit: impl FnMut(&[RowReference], Vec<ArrayRef>) -> Result<()> + Send,
) -> Result<()> {
    let mut names: Vec<_> = paths.iter().map(|path| path.column_name.clone()).collect();
    names.sort_unstable();
    names.dedup();
    let projection = table.source.schemas.codec.project(&names)?;
    let mut visit_rows = |references: &[RowReference], rows: &[bytes::Bytes]| {
        let rows: Vec<_> =
            rows.iter().map(|row| projection.project_row(row)).collect::<Result<_>>()?;
        let batch = projection.get_codec().decode_rows(&rows)?;
        visit(
            references,
            paths.iter().map(|path| path.extract_values(&batch)).collect::<Result<_>>()?,
        )
    };
    visit_rows(&[], &[])?;
    let references = table.iter_references(&state.fragment, offsets);
    table.read_rows(Box::new(references), Admission::Scan, visit_rows).await
}

/// The matching offsets of a block whose columns exceed an entry of the cache. A block is sized by its
/// files, which may be compressed.
async fn evaluate_uncached_block(
    table: &PinnedTable,
    state: &FragmentState,
    block: &FragmentBlock,
    filter: &Filter,
) -> Result<RoaringBitmap> {
    let (live_offsets, mut offsets) =
        (list_live_offsets(state, block.offsets.clone()), RoaringBitmap::new());
    let read =
        read_values(table, state, live_offsets, filter.get_columns(), |references, arrays| {
            let columns = Vec::from_iter(arrays.into_iter().map(ColumnValues::new));
            let is_match = filter.evaluate(&columns, references.len())?;
            offsets.extend(is_match.set_indices().map(|index| references[index].offset));
            Ok(())
        });
    read.await.map(|()| offsets)
}

/// An array for each of `paths`, with a value for each offset of `block`, and their size.
async fn read_columns(
    table: &PinnedTable,
    state: &FragmentState,
    block: &FragmentBlock,
    live_offsets: RoaringBitmap,
    paths: &[ColumnPath],
) -> Result<(Vec<ColumnValues>, usize)> {
    if paths.is_empty() {
        return Ok((Vec::new(), 0));
    }
    let (mut parts, mut size_bytes) = (vec![Vec::new(); paths.len()], 0);
    let mut memory = table.searcher.runtime.memory.track(0);
    let read = read_values(table, state, live_offsets.clone(), paths, |_, arrays| {
        for (values, parts) in arrays.into_iter().zip(&mut parts) {
            size_bytes += values.get_array_memory_size();
            parts.push(values);
        }
        // The parts are copied twice below.
        memory.set_size_bytes(3 * size_bytes);
        ensure!(
            size_bytes <= table.searcher.cache.max_entry_bytes,
            LimitExceeded,
            "the filter's columns exceed an entry of the search cache"
        );
        Ok(())
    });
    read.await?;
    let mut positions = vec![None; block.offsets.len()];
    for (position, offset) in (0..).zip(live_offsets) {
        positions[(offset - block.offsets.start) as usize] = Some(position);
    }
    let positions = UInt32Array::from(positions);
    let join_parts = |parts: &Vec<ArrayRef>| {
        take(&concat(&Vec::from_iter(parts.iter().map(AsRef::as_ref)))?, &positions, None)
            .map(ColumnValues::new)
    };
    let columns: Vec<_> =
        (parts.iter().map(join_parts).collect::<Result<_, _>>()).map_err(|cause| {
            error!(Internal, "cannot join the values of the filter's columns: {cause}")
        })?;
    let size_bytes = columns.iter().map(ColumnValues::get_size_bytes).sum();
    Ok((columns, size_bytes))
}
