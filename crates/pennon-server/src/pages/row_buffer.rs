//! Copies of the rows that one request has collected, and the memory that is reserved for them.

use std::{pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use pennon_core::{ErrorKind, Result, ensure, limits::MAX_FETCH_REPLY_BYTES};
use tokio::time::{Instant, timeout};

use super::schemas::NamedProjection;
use crate::runtime::{MemoryBudget, MemoryClass, Reservation};

/// An estimate of all rows is raised by this share, as a divisor.
const MARGIN_DIVISOR: usize = 8;
/// A reservation that fails sooner was refused because another was growing, and did not time out.
const MAX_REFUSAL_DELAY: Duration = Duration::from_secs(1);
/// A large buffer is released for another request after a load has taken this long.
const STALL_TIMEOUT: Duration = Duration::from_millis(500);

pub struct RowBuffer {
    rows: Vec<Option<Bytes>>,
    projection: Option<NamedProjection>,
    size_bytes: usize,
    /// The most that is reserved for rows that have not been read.
    max_bytes: usize,
    reservation: Reservation,
    mode: Mode,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    Storing,
    /// As `Storing`, but a lack of memory starts `Measuring` instead of failing.
    Loading,
    /// Rows are counted and stored as empty, and no memory is reserved.
    Measuring,
}

impl RowBuffer {
    /// A row's reference, its entry in the reply and the allocator's header.
    pub const ROW_OVERHEAD_BYTES: usize = 160;

    /// Only the columns of `projection` are kept and counted.
    pub fn new(
        memory: &Arc<MemoryBudget>,
        row_count: usize,
        projection: Option<NamedProjection>,
    ) -> Self {
        let reservation = memory.create_empty_reservation(MemoryClass::Reply);
        let max_bytes = MAX_FETCH_REPLY_BYTES.min(memory.get_max_bytes(MemoryClass::Reply));
        let rows = vec![None; row_count];
        Self { rows, projection, size_bytes: 0, max_bytes, reservation, mode: Mode::Storing }
    }

    /// Waits until `added_bytes` more are reserved than the rows take.
    pub async fn reserve_bytes(&mut self, added_bytes: usize) -> Result<()> {
        let size_bytes = self.get_used_bytes() + added_bytes;
        if self.mode == Mode::Measuring || size_bytes <= self.reservation.get_size_bytes() {
            return Ok(());
        }
        let started_at = Instant::now();
        match self.reservation.resize(size_bytes).await {
            result if started_at.elapsed() < MAX_REFUSAL_DELAY => self.handle_growth(result),
            result => result,
        }
    }

    /// Call it before the first loads. A holder of their memory must not wait for that of rows, so the
    /// buffer gives up its rows if it cannot grow, or if a load stalls while others wait.
    pub fn start_loads(&mut self) {
        self.mode = Mode::Loading;
    }

    /// Returns false if the rows were given up. It has then waited for the memory of all of them and of
    /// `added_bytes`, and the caller must collect them again.
    pub async fn finish_loads(&mut self, added_bytes: usize) -> Result<bool> {
        if std::mem::replace(&mut self.mode, Mode::Storing) != Mode::Measuring {
            return Ok(true);
        }
        let required_bytes = self.get_used_bytes();
        self.drop_rows();
        let size_bytes = (required_bytes + added_bytes).min(self.max_bytes).max(required_bytes);
        self.reservation.resize(size_bytes).await.map(|()| false)
    }

    fn handle_growth(&mut self, result: Result<()>) -> Result<()> {
        match result {
            Err(error) if error.kind == ErrorKind::Overloaded && self.mode == Mode::Loading => {
                self.start_measuring();
                Ok(())
            }
            result => result,
        }
    }

    fn start_measuring(&mut self) {
        self.mode = Mode::Measuring;
        self.rows.iter_mut().flatten().for_each(|row| *row = Bytes::new());
        self.reservation.shrink_to(0);
    }

    /// As [`Self::reserve_bytes`], after `read_count` positions have been read. If that needs more
    /// memory, it reserves for all the remaining rows, because two growing buffers cannot both wait.
    /// Returns false if it had to drop the rows to wait.
    pub async fn reserve_chunk(&mut self, read_count: usize, added_bytes: usize) -> Result<bool> {
        let required_bytes = self.get_used_bytes() + added_bytes;
        if required_bytes <= self.reservation.get_size_bytes() {
            return Ok(true);
        }
        let remaining_bytes = self.size_bytes * (self.rows.len() - read_count) / read_count.max(1);
        let margin_bytes = (self.size_bytes + remaining_bytes) / MARGIN_DIVISOR;
        let size_bytes = (required_bytes + remaining_bytes + margin_bytes)
            .min(self.max_bytes)
            .max(required_bytes);
        let started_at = Instant::now();
        match self.reservation.resize(size_bytes).await {
            Err(error)
                if error.kind == ErrorKind::Overloaded
                    && started_at.elapsed() < MAX_REFUSAL_DELAY =>
            {
                self.drop_rows();
                self.reservation.resize(size_bytes).await.map(|()| false)
            }
            result => result.map(|()| true),
        }
    }

    /// Awaits `load`. If it stalls while other requests wait for the memory of the rows, drops them.
    pub async fn wait_for_load<T>(&mut self, load: impl Future<Output = T>) -> T {
        let mut load = pin!(load);
        while self.mode == Mode::Loading && self.reservation.is_large() {
            match timeout(STALL_TIMEOUT, &mut load).await {
                Ok(result) => return result,
                Err(_) if self.reservation.is_contended() => self.start_measuring(),
                Err(_) => {}
            }
        }
        load.await
    }

    fn drop_rows(&mut self) {
        self.rows.fill(None);
        self.size_bytes = 0;
        self.reservation.shrink_to(0);
    }

    /// Moves the rows to the memory of `class`, or drops them if it has no room.
    pub fn change_class(&mut self, class: MemoryClass) {
        self.reservation.shrink_to(self.get_used_bytes());
        if !self.reservation.try_change_class(class) {
            self.drop_rows();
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
        let used_bytes = self.get_used_bytes();
        if self.mode != Mode::Measuring && used_bytes > self.reservation.get_size_bytes() {
            let result = self.reservation.try_resize(used_bytes);
            self.handle_growth(result)?;
        }
        if self.mode == Mode::Measuring {
            self.rows[position] = Some(Bytes::new());
            return Ok(());
        }
        let mut copy = Vec::with_capacity(row_bytes);
        ranges.into_iter().for_each(|range| copy.extend_from_slice(&row[range]));
        self.rows[position] = Some(copy.into());
        Ok(())
    }

    /// Stores the rows that are present and that it lacks. The first has the position `start`.
    pub fn store_rows(&mut self, start: usize, rows: Vec<Option<Bytes>>) -> Result<()> {
        let mut rows = (start..).zip(rows).filter_map(|(position, row)| Some((position, row?)));
        rows.try_for_each(|(position, row)| match self.rows[position] {
            None => self.store_row(position, &row),
            Some(_) => Ok(()),
        })
    }

    pub fn list_missing_positions(&self) -> Vec<usize> {
        (0..self.rows.len()).filter(|&position| self.rows[position].is_none()).collect()
    }

    /// The rows that were stored, and the reservation to hold while they live.
    pub fn finish(mut self) -> (Vec<Bytes>, Reservation) {
        assert!(self.mode == Mode::Storing, "finish_loads was not called");
        self.reservation.shrink_to(self.get_used_bytes());
        (self.rows.into_iter().flatten().collect(), self.reservation)
    }

    fn get_used_bytes(&self) -> usize {
        self.size_bytes + self.rows.len() * Self::ROW_OVERHEAD_BYTES
    }
}
