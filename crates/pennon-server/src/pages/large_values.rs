//! Reserves for compressed values of many megabytes before they are decoded.

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::FutureExt;
use pennon_core::Result;
use pennon_lance::{FileSource, LimitedSource, ValueLimit};
use pennon_store::Priority;

use super::PageStore;
use crate::runtime::{MemoryBudget, MemoryClass, Reservation};

/// A value is held decoded and as a row.
const VALUE_COPY_COUNT: usize = 2;
/// The dictionaries that one read decodes whole take at most this share of the budget, as a divisor.
const WHOLE_DICTIONARY_DIVISOR: u64 = 16;

/// It refuses a row only if all of `budget` certainly cannot hold it.
fn create_value_limit(budget: &MemoryBudget) -> ValueLimit {
    let max_dictionary_bytes = budget.get_total_bytes() / WHOLE_DICTIONARY_DIVISOR;
    ValueLimit::new(
        budget.get_usable_bytes() / VALUE_COPY_COUNT,
        budget.get_max_row_bytes(),
        max_dictionary_bytes as usize,
    )
}

impl PageStore {
    /// Calls `read` with `source`. If it meets a value that `memory` was not estimated for, `memory`
    /// is released, reserved again with room for the value, and `read` is repeated.
    pub(crate) async fn read_within_memory<F: Future<Output = Result<RecordBatch>> + Send>(
        &self,
        source: Arc<dyn FileSource>,
        memory: &mut Reservation,
        (class, priority): (MemoryClass, Priority),
        read: impl Fn(Arc<dyn FileSource>) -> F,
    ) -> Result<RecordBatch> {
        let files =
            LimitedSource::with_limit(source.clone(), create_value_limit(&self.runtime.memory));
        let initial_bytes = memory.get_size_bytes();
        // What exceeds the whole pool is still taken from the cache.
        let mut excess_memory = None;
        loop {
            let result = read(files.clone()).boxed().await;
            if let Some(refusal) = files.limit.get_refusal() {
                return Err(refusal.clone());
            }
            let Some(value_bytes) = files.limit.raise_limit().filter(|_| result.is_err()) else {
                // The caller may queue again, and has not counted these bytes.
                if excess_memory.is_some() {
                    source.release_buffers();
                }
                return result;
            };
            memory.shrink_to(0);
            drop(excess_memory);
            // Nothing bounds the bytes that waiters hold.
            if self.runtime.memory.count_waiters(class) > 0 || priority != Priority::Demand {
                source.release_buffers();
            }
            let size_bytes = (initial_bytes + VALUE_COPY_COUNT * value_bytes)
                .min(self.runtime.memory.get_usable_bytes());
            *memory = match self.reserve_load(class, size_bytes, priority).await {
                // Misses that never pause would otherwise postpone a merge for ever.
                Err(_) if priority == Priority::Maintenance => {
                    self.reserve_load(class, size_bytes, Priority::Demand).await?
                }
                result => result?,
            };
            excess_memory = Some(self.runtime.memory.track(size_bytes - memory.get_size_bytes()));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use pennon_lance::read_fragment_prefix;

    use super::*;
    use crate::test_node::*;

    #[tokio::test]
    async fn merge_of_a_large_value_does_not_wait_for_misses_to_end() {
        let texts = ["x".repeat(5 << 20), "y".repeat(5 << 20)];
        let node = TestNode::start(&texts).await;
        let (budget, fragment) = (&node.runtime.memory, &node.fragment_pages.fragment);
        let pool @ (class, priority) = (MemoryClass::Load, Priority::Maintenance);
        // Each load starts before the previous one ends, unless it has to queue.
        let run_misses = async {
            let mut _load = None;
            loop {
                _load = budget.try_reserve(class, 1000).ok();
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        let files = node.pages.open_range_reader(&node.source, fragment, &(0..1), priority);
        let schema = &node.source.schemas.lance;
        let read = |files| read_fragment_prefix(schema, fragment, 0..1, None, 1 << 20, files);
        let (files, mut memory) = (files.await.unwrap(), budget.create_empty_reservation(class));
        tokio::select! {
            biased;
            () = run_misses => {}
            batch = node.pages.read_within_memory(files, &mut memory, pool, read) => {
                check_rows(&batch.unwrap(), &texts, [0]);
            }
        }
    }
}
