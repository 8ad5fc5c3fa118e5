//! The order in which a tier evicts its entries.
//!
//! Each entry is in one FIFO queue. The lowest queue that exceeds its share gives up its oldest
//! entry, which moves to another queue instead if it was hit. `Probation` and `Main` are S3-FIFO, so
//! entries that are read once never displace those that are read again.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Admission;

const QUEUE_COUNT: usize = Queue::Main as usize + 1;
/// A queue loses its share once this part of the capacity has been admitted to other queues only.
const IDLE_DIVISOR: u64 = 16;
const SEQUENCE_BITS: u32 = 56;

/// In the order of eviction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Queue {
    Demoted,
    Scan,
    /// Hit while in `Scan`, possibly only by the scan that loaded it.
    Scanned,
    SecondCopy,
    Bulk,
    /// As `Probation`, but the first hit is that of the fetch which loaded the entry.
    Trial,
    Probation,
    Unmerged,
    /// Single records in RAM that were loaded, and that the disk lacks. One of them costs a hundred
    /// times more to lose than a record of the next queue.
    Loaded,
    Main,
}

impl From<Admission> for Queue {
    fn from(admission: Admission) -> Self {
        match admission {
            Admission::Scan => Self::Scan,
            Admission::SecondCopy => Self::SecondCopy,
            Admission::Bulk => Self::Bulk,
            Admission::Trial => Self::Trial,
            Admission::Unmerged => Self::Unmerged,
            Admission::Normal => Self::Probation,
            Admission::Protected => Self::Main,
        }
    }
}

impl Queue {
    const ALL: [Self; QUEUE_COUNT] = {
        use Queue::*;
        [Demoted, Scan, Scanned, SecondCopy, Bulk, Trial, Probation, Unmerged, Loaded, Main]
    };

    /// The percentage of the capacity that the queue keeps at the expense of higher queues, so
    /// that its new entries have time to be read.
    fn get_share_percent(self) -> u64 {
        match self {
            Self::Demoted | Self::SecondCopy | Self::Main => 0,
            Self::Scan | Self::Scanned => 2,
            Self::Bulk => 5,
            Self::Trial | Self::Probation => 10,
            Self::Unmerged => 40,
            Self::Loaded => 60,
        }
    }

    /// Whether evicting an entry may cost a fetch a read from the store.
    pub fn has_only_copies(self) -> bool {
        self >= Self::Bulk
    }

    /// The next queue and hit count of this queue's oldest entry. `None` evicts it.
    pub fn get_successor(self, hit_count: u8) -> Option<(Self, u8)> {
        match self {
            _ if hit_count == 0 => None,
            Self::Demoted => None,
            Self::Trial if hit_count == 1 => None,
            Self::Scan => Some((Self::Scanned, 0)),
            Self::Scanned => Some((Self::Probation, 0)),
            Self::SecondCopy | Self::Loaded => Some((self, hit_count / 2)),
            Self::Bulk | Self::Trial | Self::Probation | Self::Unmerged | Self::Main => {
                Some((Self::Main, hit_count / 2))
            }
        }
    }

    /// Whether an entry of this queue must move for its class to be that of `target`.
    pub fn differs_in_class(self, target: Self) -> bool {
        self != target && (self, target) != (Self::Main, Self::Probation)
    }
}

/// An entry's queue, and its order within that queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Position(u64);

impl Position {
    pub fn get_queue(self) -> Queue {
        Queue::ALL[(self.0 >> SEQUENCE_BITS) as usize]
    }
}

/// `K` is what the tier needs to find an entry.
pub(crate) struct EvictionQueues<K> {
    entries: [BTreeMap<Position, K>; QUEUE_COUNT],
    queue_bytes: [u64; QUEUE_COUNT],
    next_sequence: u64,
    /// The bytes of all entries that were ever admitted, and its value at each queue's last entry.
    admitted_bytes: u64,
    last_entry_admitted_bytes: [u64; QUEUE_COUNT],
}

impl<K: Copy> EvictionQueues<K> {
    /// The memory for each entry: the nodes of a B-tree that is filled in order are half full.
    pub const ENTRY_BYTES: usize = 2 * (size_of::<Position>() + size_of::<K>()) + 4;

    pub fn new() -> Self {
        Self {
            entries: std::array::from_fn(|_| BTreeMap::new()),
            queue_bytes: [0; QUEUE_COUNT],
            next_sequence: 0,
            admitted_bytes: 0,
            last_entry_admitted_bytes: [0; QUEUE_COUNT],
        }
    }

    /// Returns the end of `queue`. `new_bytes` is 0 for an entry that the tier already holds.
    pub fn create_position(&mut self, queue: Queue, new_bytes: u64) -> Position {
        self.next_sequence += 1;
        self.admitted_bytes += new_bytes;
        self.last_entry_admitted_bytes[queue as usize] = self.admitted_bytes;
        Position((queue as u64) << SEQUENCE_BITS | self.next_sequence)
    }

    pub fn insert_entry(&mut self, position: Position, key: K, size_bytes: u64) {
        let queue = position.get_queue() as usize;
        assert!(self.entries[queue].insert(position, key).is_none());
        self.queue_bytes[queue] += size_bytes;
    }

    pub fn remove_entry(&mut self, position: Position, size_bytes: u64) {
        let queue = position.get_queue() as usize;
        assert!(self.entries[queue].remove(&position).is_some());
        self.queue_bytes[queue] -= size_bytes;
    }

    pub fn count_entries(&self) -> usize {
        self.entries.iter().map(BTreeMap::len).sum()
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.sum_bytes(Queue::Demoted)
    }

    /// The bytes of `min_queue` and of the queues above it.
    pub fn sum_bytes(&self, min_queue: Queue) -> u64 {
        self.queue_bytes[min_queue as usize..].iter().sum()
    }

    /// The bytes of all entries but demoted ones and those of scans.
    pub fn get_live_bytes(&self) -> u64 {
        self.sum_bytes(Queue::SecondCopy)
    }

    /// The share of `capacity_bytes` in the queues that have only copies.
    pub fn get_only_copy_share(&self, capacity_bytes: u64) -> f64 {
        self.sum_bytes(Queue::Bulk) as f64 / capacity_bytes as f64
    }

    pub fn get_admitted_bytes(&self) -> u64 {
        self.admitted_bytes
    }

    /// The entry to evict or to move next.
    pub fn find_victim(&self, capacity_bytes: u64) -> Option<(Position, K)> {
        let exceeds_share = |queue: &Queue| {
            let idle_bytes = self.admitted_bytes - self.last_entry_admitted_bytes[*queue as usize];
            self.queue_bytes[*queue as usize] * 100 > capacity_bytes * queue.get_share_percent()
                || idle_bytes > capacity_bytes / IDLE_DIVISOR && *queue < Queue::Probation
        };
        let mut queues = Queue::ALL.into_iter().filter(exceeds_share).chain(Queue::ALL);
        let (position, key) =
            queues.find_map(|queue| self.entries[queue as usize].first_key_value())?;
        Some((*position, *key))
    }
}
