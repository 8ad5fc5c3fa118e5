//! The keys of a bulk delete by row id, from the key column. Whole rows would pass through the
//! cache, and displace what fetches read.

use std::sync::Arc;

use arrow::{array::UInt32Array, compute::take};
use pennon_core::{DeletedRow, KeyList, Result, error};
use pennon_lance::read_fragment;
use pennon_rows::encode_keys;
use pennon_store::Priority;

use crate::{
    pages::{PageStore, RowSource},
    runtime::{MemoryBudget, MemoryClass},
    tables::Table,
};

/// Each fragment costs a store request, so rows of more fragments are fetched instead.
const MAX_FRAGMENT_COUNT: usize = 4;
/// The column is read only if at least this share of the range is needed, as a divisor.
const DENSITY_DIVISOR: usize = 8;

/// `None` if the rows are scattered, too large for one read, or no longer at their addresses in the head.
pub async fn read_key_column(
    pages: &Arc<PageStore>,
    budget: &Arc<MemoryBudget>,
    table: &Table,
    column: &str,
    rows: &[DeletedRow],
) -> Result<Option<KeyList>> {
    let head = table.get_head();
    let plan_read = |rows: &[DeletedRow]| {
        let fragment = &head.fragments.get(&rows[0].address.fragment_id)?.fragment;
        let offsets = rows.iter().map(|row| row.address.offset);
        let range = offsets.clone().min()?..offsets.clone().max()? + 1;
        let is_at_address =
            |row: &DeletedRow| fragment.row_ids.get_row_id(row.address.offset) == Some(row.row_id);
        let indices = UInt32Array::from_iter_values(offsets.map(|offset| offset - range.start));
        (range.len() <= DENSITY_DIVISOR * rows.len() && rows.iter().all(is_at_address))
            .then_some((fragment, range, indices))
    };
    let groups = rows.chunk_by(|left, right| left.address.fragment_id == right.address.fragment_id);
    let reads: Option<Vec<_>> = groups.take(MAX_FRAGMENT_COUNT + 1).map(plan_read).collect();
    let Some(reads) = reads.filter(|reads| reads.len() <= MAX_FRAGMENT_COUNT) else {
        return Ok(None);
    };
    let source =
        RowSource { table_id: head.table_id, schemas: table.get_schema(&head.definition)? };
    let (mut keys, columns) = (KeyList::default(), [column.to_owned()]);
    for (fragment, range, indices) in reads {
        let pool @ (class, priority) = (MemoryClass::Load, Priority::Demand);
        let files = pages.open_range_reader(&source, fragment, &range, priority).await?;
        let read = |files| {
            read_fragment(&source.schemas.lance, fragment, range.clone(), Some(&columns), files)
        };
        let mut memory = budget.create_empty_reservation(class);
        let batch = pages.read_within_memory(files, &mut memory, pool, read).await?;
        if batch.num_rows() < range.len() {
            return Ok(None);
        }
        let values = take(batch.column(0), &indices, None)
            .map_err(|cause| error!(Internal, "cannot select the keys: {cause}"))?;
        keys.append_keys(&encode_keys(&values)?);
    }
    Ok(Some(keys))
}
