//! Bounds the memory of the requests that wait for keys, so that they leave room for other writes.
//!
//! A refused request is sent again after a delay. Room is kept for a table's oldest such request,
//! or smaller and prompter ones would always take it first.

use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use pennon_core::{Result, TableId, error};
use tokio::time::Instant;

/// The limit as a divisor of the node's memory. It is about half of the pool of messages.
const MEMORY_DIVISOR: u64 = 48;
/// A table with less than this share of the limit, as a divisor, may exceed the limit by half.
const SMALL_QUEUE_DIVISOR: usize = 8;
/// A smaller message takes nothing from the pool of messages.
const MIN_POOLED_BYTES: usize = 16 << 10;
/// Longer than the retry delay of the native clients.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(1);

pub struct WaitingMessages {
    max_bytes: usize,
    tables: Mutex<HashMap<TableId, TableMessages>>,
}

#[derive(Default)]
struct TableMessages {
    size_bytes: usize,
    oldest_refusal: Option<Refusal>,
}

struct Refusal {
    started_at_ms: u64,
    size_bytes: usize,
    refused_at: Instant,
}

#[must_use]
pub struct WaitingMessage<'a> {
    messages: &'a WaitingMessages,
    table_id: TableId,
    size_bytes: usize,
}

impl WaitingMessages {
    pub fn new(memory_bytes: u64) -> Self {
        Self { max_bytes: (memory_bytes / MEMORY_DIVISOR) as usize, tables: Mutex::default() }
    }

    /// Hold the result during the wait. `started_at_ms` is the same in each attempt of the write.
    pub fn admit_message(
        &self,
        table_id: TableId,
        started_at_ms: u64,
        size_bytes: usize,
    ) -> Result<Option<WaitingMessage<'_>>> {
        if size_bytes < MIN_POOLED_BYTES {
            return Ok(None);
        }
        let (size_bytes, mut tables) = (size_bytes.min(self.max_bytes), self.tables.lock());
        tables.retain(|_, table| {
            table.oldest_refusal.take_if(|it| it.refused_at.elapsed() > REFUSAL_LIFETIME);
            table.size_bytes > 0 || table.oldest_refusal.is_some()
        });
        let used_bytes: usize = tables.values().map(|table| table.size_bytes).sum();
        let table = tables.entry(table_id).or_default();
        let is_queue_small = table.size_bytes < self.max_bytes / SMALL_QUEUE_DIVISOR;
        let max_bytes = self.max_bytes + if is_queue_small { self.max_bytes / 2 } else { 0 };
        table.oldest_refusal.take_if(|refusal| refusal.started_at_ms >= started_at_ms);
        let kept_bytes = table.oldest_refusal.as_ref().map_or(0, |refusal| refusal.size_bytes);
        if used_bytes + kept_bytes + size_bytes <= max_bytes {
            table.size_bytes += size_bytes;
            return Ok(Some(WaitingMessage { messages: self, table_id, size_bytes }));
        }
        table.oldest_refusal.get_or_insert(Refusal {
            started_at_ms,
            size_bytes,
            refused_at: Instant::now(),
        });
        metrics::counter!("pennon_refused_writes_total").increment(1);
        Err(error!(
            Overloaded,
            "the writes that wait for contended keys hold {used_bytes} of {max_bytes} bytes"
        ))
    }
}

impl Drop for WaitingMessage<'_> {
    fn drop(&mut self) {
        self.messages
            .tables
            .lock()
            .entry(self.table_id)
            .and_modify(|table| table.size_bytes -= self.size_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn full_queue_keeps_room_for_its_oldest_refused_write_and_for_other_tables() {
        let messages = WaitingMessages::new(MEMORY_DIVISOR * (10 << 20));
        let admit_message = |table_id, started_at_ms, size_mib: usize| {
            messages.admit_message(TableId(table_id), started_at_ms, size_mib << 20).ok()
        };
        let mut waiting = Vec::from_iter((0..10).map(|_| admit_message(1, 1, 1).unwrap()));
        assert!(admit_message(1, 2, 3).is_none());
        assert!(admit_message(2, 3, 3).is_some());
        waiting.truncate(7);
        assert!(admit_message(1, 3, 1).is_none());
        assert!(admit_message(1, 2, 3).is_some());
    }
}
