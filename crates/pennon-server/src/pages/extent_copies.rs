//! Copies cached extents between nodes, for warming and repair.
//!
//! Each source has one queue, in the order of the copies' ranks, and several requests in flight. A
//! request takes the extents of any number of callers, so small tables share one. Both nodes pace it.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use foldhash::HashMap;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use pennon_cache::{Admission, Extent, ExtentKey};
use pennon_core::{Error, NodeId, Result, encoding::Packed, ensure, error};
use pennon_transport::{Body, decode_message, encode_message};
use tokio::sync::{Semaphore, mpsc};

use super::PageStore;
use crate::{
    cluster::peers::{COPY_TIMEOUT, decode_extents, encode_extents, method},
    runtime::catch_panic,
};

/// A request ends with the extent at which its estimated size reaches this.
const REQUEST_BYTES: u64 = Extent::TARGET_BYTES as u64 * 3 / 4;
/// The same for a reply and its actual size. The other keys are requested again.
const REPLY_BYTES: u64 = 2 * REQUEST_BYTES;
/// A repair stops at this share of the capacity, up to which the planner fills a node.
const MAX_REPAIR_UTILIZATION: f64 = 0.98;
const MAX_REQUEST_KEY_COUNT: usize = 256;
const MAX_REQUEST_COUNT_PER_SOURCE: usize = 10;
/// A node has one request in flight, and answers one, for this much of its memory.
const MEMORY_BYTES_PER_REQUEST: u64 = 96 << 20;
const MIN_REQUEST_COUNT: u64 = 4;
const MAX_REQUEST_COUNT: u64 = 32;
/// For one reply. The reads of compactions share the queue, and a long wait in it counts as a hung disk.
const READ_CONCURRENCY: usize = 4;
/// The disk takes as long for one more request as for this many bytes.
const EXTENT_OVERHEAD_BYTES: u64 = 16 << 10;

#[derive(Clone, Copy)]
pub struct ExtentCopy {
    pub key: ExtentKey,
    pub estimated_bytes: u64,
    pub admission: Admission,
}

#[derive(Clone, Copy, Default)]
pub struct CopyOptions {
    /// Copies with a higher rank go first.
    pub rank: u32,
    /// Whether the copy goes before all others, and is not paced.
    pub is_urgent: bool,
    /// Whether the copy is skipped rather than evict a live extent.
    pub is_repair: bool,
}

struct QueuedCopy {
    copy: ExtentCopy,
    options: CopyOptions,
    /// The caller waits until all clones are dropped, and closes the channel if it stops waiting.
    errors: mpsc::Sender<Error>,
}

/// Urgency, rank and sequence number.
type QueuePosition = (Reverse<(bool, u32)>, u64);
type Batch = Vec<(QueuePosition, QueuedCopy)>;

#[derive(Default)]
struct SourceQueue {
    copies: BTreeMap<QueuePosition, QueuedCopy>,
    next_sequence_number: u64,
    task_count: usize,
}

impl SourceQueue {
    fn take_batch(&mut self, has_repair_room: bool) -> Batch {
        let (mut batch, mut size_bytes) = (Batch::new(), 0);
        while size_bytes < REQUEST_BYTES
            && batch.len() < MAX_REQUEST_KEY_COUNT
            && let Some((position, queued)) = self.copies.pop_first()
        {
            let has_room = has_repair_room || !queued.options.is_repair;
            if has_room && !queued.errors.is_closed() {
                size_bytes += queued.copy.estimated_bytes;
                batch.push((position, queued));
            }
        }
        batch
    }
}

pub(super) struct ExtentCopies {
    /// A source has a queue only while it has tasks.
    queues: Mutex<HashMap<NodeId, SourceQueue>>,
    request_permits: Semaphore,
    reply_permits: Semaphore,
    received_bytes: AtomicU64,
}

impl ExtentCopies {
    pub fn new(memory_bytes: u64) -> Self {
        let request_count =
            (memory_bytes / MEMORY_BYTES_PER_REQUEST).clamp(MIN_REQUEST_COUNT, MAX_REQUEST_COUNT);
        Self {
            queues: Mutex::default(),
            received_bytes: 0.into(),
            request_permits: Semaphore::new(request_count as usize),
            reply_permits: Semaphore::new(request_count as usize),
        }
    }
}

impl PageStore {
    /// Caches those of `copies` that the node `source_id` has. Dropping it cancels the unsent ones.
    pub async fn copy_extents(
        self: &Arc<Self>,
        source_id: NodeId,
        copies: &[ExtentCopy],
        options: CopyOptions,
    ) -> Result<()> {
        let (errors, mut first_error) = mpsc::channel(1);
        {
            let mut queues = self.extent_copies.queues.lock();
            let queue = queues.entry(source_id).or_default();
            for &copy in copies {
                queue.next_sequence_number += 1;
                let order = Reverse((options.is_urgent, options.rank));
                let queued = QueuedCopy { copy, options, errors: errors.clone() };
                queue.copies.insert((order, queue.next_sequence_number), queued);
            }
            while queue.task_count < queue.copies.len().clamp(1, MAX_REQUEST_COUNT_PER_SOURCE) {
                queue.task_count += 1;
                self.runtime.background.spawn(self.clone().request_batches(source_id));
            }
        }
        drop(errors);
        let Some(cause) = first_error.recv().await else { return Ok(()) };
        Err(error!(Unavailable, "cannot copy pages from node {source_id}: {cause}"))
    }

    pub fn has_repair_room(&self) -> bool {
        self.cache.get_statistics().get_utilization() < MAX_REPAIR_UTILIZATION
    }

    /// The bytes that [`Self::copy_extents`] has received since the node started.
    pub fn get_copied_bytes(&self) -> u64 {
        self.extent_copies.received_bytes.load(Relaxed)
    }

    /// Returns once the queue of `source_id` is empty.
    async fn request_batches(self: Arc<Self>, source_id: NodeId) {
        let ExtentCopies { queues, request_permits, .. } = &self.extent_copies;
        loop {
            let _permit = request_permits.acquire().await;
            let has_repair_room = self.has_repair_room();
            let mut batch = {
                let mut queues = queues.lock();
                let queue = queues.entry(source_id).or_default();
                let batch = queue.take_batch(has_repair_room);
                if batch.is_empty() {
                    queue.task_count -= 1;
                    queues.retain(|_, queue| queue.task_count > 0);
                    return;
                }
                batch
            };
            // A fill or a miss may have cached an extent meanwhile.
            batch.retain(|(_, queued)| !self.cache.contains(queued.copy.key));
            match catch_panic(self.request_batch(source_id, &batch)).await {
                Ok(answered_count) => {
                    let unanswered = batch.drain(answered_count..);
                    queues.lock().entry(source_id).or_default().copies.extend(unanswered);
                }
                Err(error) => batch.iter().for_each(|it| drop(it.1.errors.try_send(error.clone()))),
            }
        }
    }

    /// Returns how many of the first copies of `batch` the source has answered.
    async fn request_batch(&self, source_id: NodeId, batch: &Batch) -> Result<usize> {
        let Some((_, first)) = batch.first() else { return Ok(0) };
        let is_urgent = first.options.is_urgent;
        let keys: Vec<_> = batch.iter().map(|(_, queued)| queued.copy.key.0).collect();
        let request = encode_message(&Packed((is_urgent, keys)))?;
        let peers = &self.cluster.peers;
        let reply = peers.call(source_id, method::COPY_EXTENTS, request, COPY_TIMEOUT).await?;
        let _memory = self.runtime.memory.track(reply.len());
        let (answered_count, extents) = decode_reply(reply, batch.len())?;
        let size_bytes: u64 = extents.iter().map(|it| it.1.get_data().len() as u64).sum();
        if !is_urgent && !extents.is_empty() {
            self.copy_pacer.pace_bytes(size_bytes).await;
        }
        let mut copies = batch.iter().map(|(_, queued)| queued);
        for (key, extent) in extents {
            let Some(queued) = copies.find(|queued| queued.copy.key == key) else { break };
            // The shard may have left this node.
            if queued.errors.is_closed() {
                continue;
            } else if !queued.options.is_repair {
                self.cache.insert_copy(key, extent, queued.copy.admission).await;
            } else if self.has_repair_room() {
                self.cache.insert_repair(key, extent, queued.copy.admission).await;
            }
        }
        self.extent_copies.received_bytes.fetch_add(size_bytes, Relaxed);
        metrics::counter!("pennon_warmed_bytes_total").increment(size_bytes);
        Ok(answered_count)
    }

    /// Serves [`method::COPY_EXTENTS`].
    pub(crate) async fn serve_extent_copies(self: &Arc<Self>, request: &Bytes) -> Result<Body> {
        let Packed((is_urgent, requested_keys)) =
            decode_message::<Packed<(bool, Vec<u128>)>>(request)?;
        let (mut keys, mut size_bytes, mut answered_count) = (Vec::new(), 0, 0u32);
        for key in requested_keys.into_iter().take(MAX_REQUEST_KEY_COUNT).map(ExtentKey) {
            if size_bytes >= REPLY_BYTES {
                break;
            }
            answered_count += 1;
            if let Some(extent_bytes) = self.cache.get_extent_bytes(key) {
                keys.push(key);
                size_bytes += extent_bytes;
            }
        }
        if !is_urgent && !keys.is_empty() {
            let overhead_bytes = keys.len() as u64 * EXTENT_OVERHEAD_BYTES;
            self.copy_pacer.pace_bytes(size_bytes + overhead_bytes).await;
        }
        let pages = self.clone();
        let read_extents = async move {
            let _permit = pages.extent_copies.reply_permits.acquire().await;
            let _memory = pages.runtime.memory.track(size_bytes as usize);
            let cache = &pages.cache;
            let read = |key| async move { Some((key, cache.get_extent(key).await?)) };
            let reads = stream::iter(keys).map(read).buffered(READ_CONCURRENCY);
            let extents: Vec<_> = reads.filter_map(std::future::ready).collect().await;
            let mut reply = encode_extents(&extents)?;
            reply.parts.push(Bytes::copy_from_slice(&answered_count.to_le_bytes()));
            Ok(reply)
        };
        // Checksums would delay the fills that this thread serves.
        self.runtime.background.run_until_dropped(read_extents).await
    }
}

/// Extents in the order of the request, then the number of its keys that they answer.
fn decode_reply(reply: Bytes, key_count: usize) -> Result<(usize, Vec<(ExtentKey, Extent)>)> {
    let answered_count = reply.last_chunk().map_or(0, |it| u32::from_le_bytes(*it) as usize);
    ensure!(
        (1..=key_count).contains(&answered_count),
        InvalidInput,
        "a reply answers {answered_count} of {key_count} keys"
    );
    Ok((answered_count, decode_extents(reply.slice(..reply.len() - size_of::<u32>()))?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batch_joins_small_copies_by_rank_and_skips_cancelled_ones_and_those_without_room() {
        let (errors, _receiver) = mpsc::channel(1);
        let (closed_errors, mut queue) = (mpsc::channel(1).0, SourceQueue::default());
        let copies = [
            (1, 1000, false, &errors),
            (2, REQUEST_BYTES, false, &errors),
            (3, 1000, true, &errors),
            (4, 1000, false, &closed_errors),
            (5, 1000, false, &errors),
        ];
        for (rank, estimated_bytes, is_repair, errors) in copies {
            let (key, admission) = (ExtentKey(rank.into()), Admission::Normal);
            let options = CopyOptions { rank, is_urgent: false, is_repair };
            let copy = ExtentCopy { key, estimated_bytes, admission };
            let queued = QueuedCopy { copy, options, errors: errors.clone() };
            queue.copies.insert((Reverse((false, rank)), 0), queued);
        }
        let mut take_keys =
            || Vec::from_iter(queue.take_batch(false).iter().map(|it| it.1.copy.key.0));
        assert_eq!([take_keys(), take_keys(), take_keys()], [vec![5, 2], vec![1], vec![]]);
    }
}
