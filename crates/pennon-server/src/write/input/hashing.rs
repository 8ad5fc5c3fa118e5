//! Hashes the rows of a write as their segments arrive, for the digest of its transaction.

use std::sync::Arc;

use pennon_core::Result;
use pennon_rows::{hash_rows, measure_rows};

use super::{RowReader, Segment};
use crate::write::{
    Writer,
    memory::{WorkingMemory, run_step},
    transaction::SharedDigest,
};

/// Rows are hashed in slices of this size, between which other tasks may run.
const SLICE_BYTES: usize = 1 << 20;

pub struct InputHasher {
    pub writer: Arc<Writer>,
    pub digest: SharedDigest,
    pub hash: u128,
}

impl InputHasher {
    pub async fn add_segment(&mut self, segment: &Segment, is_only_segment: bool) -> Result<()> {
        let mut memory = self
            .writer
            .create_memory(segment.get_load_bytes())
            .with_message(segment.get_message_bytes());
        if !is_only_segment {
            memory = memory.with_long_timeout();
        }
        self.hash = run_step!(memory, hash_segment(segment, self.hash, &mut memory))?;
        Ok(())
    }

    /// Call it after the last segment.
    pub fn finish(self) {
        self.digest.set_rows(self.hash);
    }
}

async fn hash_segment(
    segment: &Segment,
    mut hash: u128,
    memory: &mut WorkingMemory,
) -> Result<u128> {
    let mut reader = RowReader::open(segment, memory).await?;
    while let Some(schema) = reader.peek_schema(memory)?
        && let Some(rows) = reader.peek_rows(&schema, SLICE_BYTES, usize::MAX, memory)?
    {
        reader.skip_rows(rows.num_rows());
        if rows.num_rows() == 1 {
            // Refuses a row that expands beyond what the write could convert, which bounds the time.
            memory.require_rows(measure_rows(&rows, &schema).saturating_sub(SLICE_BYTES))?;
        }
        hash = hash_rows(&rows, hash);
        tokio::task::consume_budget().await;
    }
    Ok(hash)
}
