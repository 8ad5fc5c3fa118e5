//! Gives the page cache what the rest of the process leaves of `memory_bytes`.
//!
//! The rest is estimated from the indexes, histories and connections. The allocator also holds
//! freed memory for a while, so a node that has its process to itself measures the rest as well.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use crate::Node;

const INTERVAL: Duration = Duration::from_millis(100);
/// A measured peak is forgotten at this rate for each interval, as a divisor, so that the cache
/// does not grow into memory that a recurring burst needs.
const PEAK_DECAY_DIVISOR: u64 = 128;
/// What the process can allocate before the next measurement has shrunk the cache.
const MAX_HEADROOM_BYTES: u64 = 192 << 20;

pub async fn run(node: Arc<Node>, is_only_node_in_process: bool) {
    let mut peak_bytes = 0;
    loop {
        let estimated_bytes =
            node.admission.get_base_bytes() + node.tables.memory_bytes.load(Ordering::Relaxed);
        if is_only_node_in_process && let Some(resident_bytes) = read_resident_bytes() {
            let other_bytes =
                resident_bytes.saturating_sub(node.cache.get_statistics().memory_used_bytes);
            peak_bytes = other_bytes.max(peak_bytes - peak_bytes / PEAK_DECAY_DIVISOR);
        }
        // The measurement already includes the buffers that are in use.
        let buffer_bytes = node.admission.get_buffer_bytes();
        let headroom_bytes = MAX_HEADROOM_BYTES.min(buffer_bytes / 2);
        node.cache.set_reserved_bytes(
            (estimated_bytes + buffer_bytes / 2).max(peak_bytes) + headroom_bytes,
        );
        tokio::time::sleep(INTERVAL).await;
    }
}

/// The resident set size of the process, on Linux.
pub fn read_resident_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let size = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.strip_suffix("kB"))?;
    Some(size.trim().parse::<u64>().ok()? << 10)
}
