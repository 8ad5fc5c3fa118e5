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
/// Records take this share of the most that a buffer may reserve, as a divisor.
const RECORD_DIVISOR: usize = 6;
const MAX_TARGET_RECORD_BYTES: usize = 32 << 20;

pub struct RowBuffer {
    rows: Vec<Option<Bytes>>,
    projection: Option<NamedProjection>,
    size_bytes: usize,
    /// The most that is reserved for rows that have not been read.
    max_bytes: usize,
    reservation: Reservation,
    mode: Mode,
    /// While this buffer collects records, the one whose rows are assembled from them.
    parent: Option<Box<RowBuffer>>,
    /// The most memory that such records have taken.
    max_record_bytes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    Storing,
    /// As `Storing`, but a lack of memory starts `Measuring` instead of failing.
    Loading,
    /// Rows are counted and stored as empty, and no memory is reserved for them.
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
        Self {
            rows,
            projection,
            size_bytes: 0,
            max_bytes,
            reservation,
            mode: Mode::Storing,
            parent: None,
            max_record_bytes: 0,
        }
    }

    /// Until [`Self::finish_records`], the positions are those of `record_count` whole records. They
    /// share the rows' reservation: a second one could queue behind a request that waits for the first.
    pub fn start_records(&mut self, memory: &Arc<MemoryBudget>, record_count: usize) {
        let mut parent = std::mem::replace(self, Self::new(memory, record_count, None));
        std::mem::swap(&mut self.reservation, &mut parent.reservation);
        if parent.mode != Mode::Storing {
            self.start_loads();
        }
        self.parent = Some(parent.into());
    }

    /// Returns the records and their memory, which stays reserved for the rows that replace them.
    pub fn finish_records(&mut self) -> (Vec<Bytes>, usize) {
        let parent = self.parent.take().expect("start_records was called");
        let records = std::mem::replace(self, *parent);
        let size_bytes = records.get_used_bytes();
        self.max_record_bytes = self.max_record_bytes.max(size_bytes);
        self.reservation = records.reservation;
        (records.rows.into_iter().flatten().collect(), size_bytes)
    }

    /// The memory that the records of one [`Self::start_records`] should take.
    pub fn get_target_record_bytes(&self) -> usize {
        let size_bytes = MAX_TARGET_RECORD_BYTES.min(self.max_bytes / RECORD_DIVISOR);
        if self.mode == Mode::Storing { size_bytes.min(self.max_record_bytes) } else { size_bytes }
    }

    /// Waits until `added_bytes` more are reserved than the rows take.
    pub async fn reserve_bytes(&mut self, added_bytes: usize) -> Result<()> {
        let size_bytes = self.add_estimate(self.get_used_bytes(), added_bytes);
        if self.mode == Mode::Measuring || size_bytes <= self.reservation.get_size_bytes() {
            return Ok(());
        }
        let started_at = Instant::now();
        match self.reservation.resize(size_bytes).await {
            result if started_at.elapsed() < MAX_REFUSAL_DELAY => self.handle_growth(result),
            result => result,
        }
    }

    /// Call it before the first row. A holder of a load's or the cache's memory must not wait for that
    /// of rows, so the buffer gives up its rows if it cannot grow, or if a load stalls while others wait.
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
        let size_bytes = self.add_estimate(required_bytes, self.max_record_bytes + added_bytes);
        self.reservation.resize(size_bytes).await.map(|()| false)
    }

    /// An estimate alone never exceeds the limit: the mean row of a file can be far larger than these.
    fn add_estimate(&self, required_bytes: usize, estimated_bytes: usize) -> usize {
        (required_bytes + estimated_bytes).min(self.max_bytes).max(required_bytes)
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
        self.release_memory();
    }

    fn release_memory(&mut self) {
        match &mut self.parent {
            // Its rows are being collected for the last time.
            Some(parent) if parent.mode == Mode::Storing => return,
            Some(parent) => parent.start_measuring(),
            None => {}
        }
        self.reservation.shrink_to(0);
    }

    /// As [`Self::reserve_bytes`], after `read_count` positions have been read. If that needs more
    /// memory, it reserves for all the remaining rows, because two growing buffers cannot both wait.
    /// Returns false if it had to drop the rows to wait.
    pub async fn reserve_chunk(&mut self, read_count: usize, added_bytes: usize) -> Result<bool> {
        let required_bytes = self.add_estimate(self.get_held_bytes(), added_bytes);
        if required_bytes <= self.reservation.get_size_bytes() {
            return Ok(true);
        }
        if self.mode == Mode::Measuring {
            self.release_memory();
            return self.reservation.resize(required_bytes).await.map(|()| true);
        }
        let remaining_bytes = self.size_bytes * (self.rows.len() - read_count) / read_count.max(1);
        let margin_bytes = (self.size_bytes + remaining_bytes) / MARGIN_DIVISOR;
        let size_bytes = self.add_estimate(required_bytes, remaining_bytes + margin_bytes);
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
        // Once the rows are given up, the records of each chunk must not queue again.
        while self.parent.as_deref().unwrap_or(self).mode == Mode::Loading
            && self.reservation.is_large()
        {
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
        self.release_memory();
    }

    /// Moves the rows to the memory of `class`, or drops them if it has no room.
    pub fn change_class(&mut self, class: MemoryClass) {
        if self.reservation.get_class() == class {
            return;
        }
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
        let parent_bytes = self.parent.as_ref().map_or(0, |parent| parent.get_held_bytes());
        parent_bytes + self.size_bytes + self.rows.len() * Self::ROW_OVERHEAD_BYTES
    }

    fn get_held_bytes(&self) -> usize {
        if self.mode == Mode::Measuring { 0 } else { self.get_used_bytes() }
    }
}
