//! Reserves for compressed values of many megabytes before they are decoded.

use std::sync::Arc;

use arrow::array::RecordBatch;
use pennon_core::Result;
use pennon_lance::{FileSource, LimitedSource};
use pennon_store::Priority;

use super::PageStore;
use crate::runtime::{MemoryClass, Reservation};

/// A value is held decoded and as a row.
const VALUE_COPY_COUNT: usize = 2;
/// The dictionaries that one read decodes whole take at most this share of the budget, as a divisor.
const WHOLE_DICTIONARY_DIVISOR: u64 = 16;

impl PageStore {
    /// Calls `read` with `files`. If it meets a value that `memory` was not estimated for, `memory`
    /// is released, reserved again with room for the value, and `read` is repeated.
    pub(crate) async fn read_within_memory<F: Future<Output = Result<RecordBatch>>>(
        &self,
        files: Arc<dyn FileSource>,
        memory: &mut Reservation,
        (class, priority): (MemoryClass, Priority),
        read: impl Fn(Arc<dyn FileSource>) -> F,
    ) -> Result<RecordBatch> {
        let max_dictionary_bytes = self.runtime.memory.get_total_bytes() / WHOLE_DICTIONARY_DIVISOR;
        let files = LimitedSource::with_dictionary_limit(files, max_dictionary_bytes as usize);
        let initial_bytes = memory.get_size_bytes();
        // What exceeds the whole pool is still taken from the cache.
        let mut _excess_memory = None;
        loop {
            let result = read(files.clone()).await;
            let Some(value_bytes) = files.limit.raise_limit().filter(|_| result.is_err()) else {
                return result;
            };
            memory.shrink_to(0);
            let size_bytes = initial_bytes + VALUE_COPY_COUNT * value_bytes;
            *memory = self.reserve_load(class, size_bytes, priority).await?;
            _excess_memory = Some(self.runtime.memory.track(size_bytes - memory.get_size_bytes()));
        }
    }
}
