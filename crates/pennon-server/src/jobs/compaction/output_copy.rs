//! The bytes of a small output, kept for the gateway's cache.
//!
//! A search scans the newest fragments, which no index covers yet, and would miss on each output.

use pennon_core::{DataFile, TableInfo, TableState};

use super::Compactor;
use crate::{
    pages::StoredFile,
    runtime::{MemoryClass, Reservation},
    tables::Table,
};

const MAX_ESTIMATED_BYTES: usize = 4 << 20;

pub(super) struct OutputCopy {
    data: Vec<u8>,
    reservation: Reservation,
}

impl OutputCopy {
    /// `None` unless the table is searched, the output is small and the memory is free.
    pub fn reserve(
        compactor: &Compactor,
        table: &Table,
        state: &TableState,
        estimated_bytes: usize,
    ) -> Option<Self> {
        let is_searched = !state.indices.is_empty() && table.has_gateway_readers();
        let size_bytes = (is_searched && estimated_bytes <= MAX_ESTIMATED_BYTES)
            .then(|| estimated_bytes * 5 / 4)?;
        let reservation =
            compactor.runtime.memory.try_reserve(MemoryClass::Merge, size_bytes).ok()?;
        Some(Self { data: Vec::with_capacity(size_bytes), reservation })
    }

    /// `None` if the output exceeds the reservation.
    pub fn append(mut self, part: &[u8]) -> Option<Self> {
        (self.data.len() + part.len() <= self.data.capacity()).then(|| self.data.extend(part))?;
        Some(self)
    }

    /// Call this once the store holds `file`.
    pub async fn fill_cache(self, compactor: &Compactor, info: &TableInfo, file: &DataFile) {
        let data = self.reservation.attach(self.data.into());
        compactor.pages.fill_stored_file(&StoredFile::for_data_file(info, file), data).await;
    }
}
