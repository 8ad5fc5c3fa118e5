//! Copies of the rows that one request has collected, and the memory that is reserved for them.

use std::sync::Arc;

use bytes::Bytes;
use pennon_core::{Result, ensure, limits::MAX_FETCH_REPLY_BYTES};

use super::schemas::NamedProjection;
use crate::runtime::{MemoryBudget, MemoryClass, Reservation};

/// A row's reference, its entry in the reply and the allocator's header.
const ROW_OVERHEAD_BYTES: usize = 160;

pub struct RowBuffer {
    rows: Vec<Option<Bytes>>,
    projection: Option<NamedProjection>,
    size_bytes: usize,
    reservation: Reservation,
}

impl RowBuffer {
    /// Only the columns of `projection` are kept and counted.
    pub fn new(
        memory: &Arc<MemoryBudget>,
        row_count: usize,
        projection: Option<NamedProjection>,
    ) -> Self {
        let reservation = memory.create_empty_reservation(MemoryClass::Reply);
        Self { rows: vec![None; row_count], projection, size_bytes: 0, reservation }
    }

    /// Waits until `added_bytes` more are reserved than the rows take.
    pub async fn reserve_bytes(&mut self, added_bytes: usize) -> Result<()> {
        self.reservation.resize(self.get_used_bytes() + added_bytes).await
    }

    /// Moves the rows to the memory of `class`, or drops them if it has no room.
    pub fn change_class(&mut self, class: MemoryClass) {
        self.reservation.shrink_to(self.get_used_bytes());
        if !self.reservation.try_change_class(class) {
            self.rows.fill(None);
            self.size_bytes = 0;
        }
    }

    pub fn has_projection(&self) -> bool {
        self.projection.is_some()
    }

    /// Copies `row`, so that the extent or the cache's segment behind it can be freed.
    pub fn store_row(&mut self, position: usize, row: &[u8]) -> Result<()> {
        let ranges = match &self.projection {
            Some(projection) => projection.1.find_ranges(row)?,
            None => std::iter::once(0..row.len()).collect(),
        };
        let row_bytes = ranges.iter().map(ExactSizeIterator::len).sum();
        self.size_bytes += row_bytes;
        ensure!(
            self.size_bytes <= MAX_FETCH_REPLY_BYTES,
            LimitExceeded,
            "the requested rows exceed the limit of {MAX_FETCH_REPLY_BYTES} bytes"
        );
        if self.get_used_bytes() > self.reservation.get_size_bytes() {
            self.reservation.try_resize(self.get_used_bytes())?;
        }
        let mut copy = Vec::with_capacity(row_bytes);
        ranges.into_iter().for_each(|range| copy.extend_from_slice(&row[range]));
        self.rows[position] = Some(copy.into());
        Ok(())
    }

    /// Stores the rows that are present. The first has the position `start`.
    pub fn store_rows(&mut self, start: usize, rows: Vec<Option<Bytes>>) -> Result<()> {
        let mut rows = (start..).zip(rows).filter_map(|(position, row)| Some((position, row?)));
        rows.try_for_each(|(position, row)| self.store_row(position, &row))
    }

    pub fn list_missing_positions(&self) -> Vec<usize> {
        (0..self.rows.len()).filter(|&position| self.rows[position].is_none()).collect()
    }

    /// The rows that were stored, and the reservation to hold while they live.
    pub fn finish(mut self) -> (Vec<Bytes>, Reservation) {
        self.reservation.shrink_to(self.get_used_bytes());
        (self.rows.into_iter().flatten().collect(), self.reservation)
    }

    fn get_used_bytes(&self) -> usize {
        self.size_bytes + self.rows.len() * ROW_OVERHEAD_BYTES
    }
}
