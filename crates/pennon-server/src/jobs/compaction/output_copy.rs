//! The bytes of an output, kept for the gateway's cache.
//!
//! A Lance client's search scans the newest fragments, which no index covers yet, and reads the vectors
//! of its hits from the others. It would miss on each output.

use pennon_cache::Admission;
use pennon_core::{DataFile, FragmentState, TableInfo, TableState};

use super::Compactor;
use crate::{
    pages::StoredFile,
    runtime::{MemoryClass, Reservation},
    tables::Table,
};

/// A larger output is kept only if its sources are being read, and is then the first to be evicted.
const MAX_SMALL_OUTPUT_BYTES: usize = 4 << 20;

pub(super) struct OutputCopy {
    data: Vec<u8>,
    reservation: Reservation,
    admission: Admission,
}

impl OutputCopy {
    /// `None` unless the table is searched, the output is small or `has_cached_sources`, and the memory is free.
    pub fn reserve(
        compactor: &Compactor,
        table: &Table,
        state: &TableState,
        estimated_bytes: usize,
        has_cached_sources: impl FnOnce() -> bool,
    ) -> Option<Self> {
        let is_searched = !state.indices.is_empty() && table.has_gateway_readers();
        let is_small = estimated_bytes <= MAX_SMALL_OUTPUT_BYTES;
        let admission = if is_small { Admission::Normal } else { Admission::Scan };
        let size_bytes =
            (is_searched && (is_small || has_cached_sources())).then(|| estimated_bytes * 5 / 4)?;
        let reservation =
            compactor.runtime.memory.try_reserve(MemoryClass::Merge, size_bytes).ok()?;
        Some(Self { data: Vec::with_capacity(size_bytes), reservation, admission })
    }

    /// `None` if the output exceeds the reservation.
    pub fn append(mut self, part: &[u8]) -> Option<Self> {
        (self.data.len() + part.len() <= self.data.capacity()).then(|| self.data.extend(part))?;
        Some(self)
    }

    /// Call this once the store holds `file`.
    pub async fn fill_cache(self, compactor: &Compactor, info: &TableInfo, file: &DataFile) {
        let data = self.reservation.attach(self.data.into());
        compactor
            .pages
            .fill_stored_file(&StoredFile::for_data_file(info, file), data, self.admission)
            .await;
    }
}

/// Whether this node caches most of the bytes of `sources`. A fill alone gives it only its share.
pub(super) fn are_mostly_cached(
    compactor: &Compactor,
    table: &Table,
    sources: &[FragmentState],
) -> bool {
    let info =
        compactor.cluster.catalog.read_metadata(|it| it.tables.get(&table.get_id()).cloned());
    let Some(info) = info else { return false };
    let (mut cached_bytes, mut total_bytes) = (0, 0);
    for file in sources.iter().flat_map(|state| &state.fragment.files) {
        let file = compactor.pages.resolve_gateway_file(&info, file);
        cached_bytes += compactor.pages.count_cached_bytes(&file);
        total_bytes += file.size_bytes;
    }
    2 * cached_bytes > total_bytes
}
