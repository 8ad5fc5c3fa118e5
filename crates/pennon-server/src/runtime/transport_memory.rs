//! Counts the buffers of the binary transport in the node's budget.

use std::sync::Arc;

use pennon_core::Result;
use pennon_transport::{MemoryGuard, MemoryLimiter};

use super::{MemoryBudget, MemoryClass};

pub struct TransportMemory(pub Arc<MemoryBudget>);

impl MemoryLimiter for TransportMemory {
    fn reserve_request(&self, size_bytes: usize) -> Result<MemoryGuard> {
        Ok(Box::new(self.0.try_reserve(MemoryClass::Message, size_bytes)?))
    }

    fn reserve_replies(&self, size_bytes: usize) -> Result<MemoryGuard> {
        Ok(Box::new(self.0.try_reserve(MemoryClass::Reply, size_bytes)?))
    }

    fn is_request_memory_contended(&self, size_bytes: usize) -> bool {
        self.0.is_pool_contended(MemoryClass::Message, size_bytes)
    }

    fn is_contended(&self) -> bool {
        [MemoryClass::Message, MemoryClass::Miss, MemoryClass::Reply]
            .into_iter()
            .any(|class| self.0.is_contended(class))
    }
}
