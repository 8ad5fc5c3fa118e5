//! Which segment of a tier is reclaimed next, and which of its entries survive.
//!
//! While the retained entries fit, segments are only compacted and nothing is lost. Otherwise the
//! policy is S3-FIFO by segment: a new entry must be hit during probation to enter the main queue,
//! so entries that are read once never displace those that are read again.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use crate::Admission;

/// Above this share of retained bytes, compaction would copy too much for the space it gains.
const MAX_UTILIZATION: f64 = 0.93;
/// The share of a tier that entries can fill without eviction, after segment tails.
pub(crate) const USABLE_SHARE: f64 = 0.85;
/// A segment this sparse is compacted whatever the utilization.
const SPARSE_UTILIZATION: f64 = 0.5;
const SCAN_SHARE: f64 = 0.05;
const PROBATION_SHARE: f64 = 0.1;
/// An eviction stops keeping entries at this share of the segment, so that it gains space.
const MAX_SURVIVOR_SHARE: f64 = 0.75;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Queue {
    Scan,
    Probation,
    Main,
}

impl From<Admission> for Queue {
    fn from(admission: Admission) -> Self {
        match admission {
            Admission::Normal | Admission::Bulk => Self::Probation,
            Admission::Scan | Admission::SecondCopy => Self::Scan,
        }
    }
}

/// A segment that takes no more entries.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SegmentUsage {
    pub id: usize,
    pub queue: Queue,
    /// Increases with each segment that is opened.
    pub sequence: u64,
    pub filled_bytes: u64,
    /// The entries that are neither removed nor demoted.
    pub retained_bytes: u64,
    /// A reader holds the segment, so reclaiming it would free nothing yet.
    pub is_pinned: bool,
}

impl SegmentUsage {
    fn get_utilization(&self) -> f64 {
        self.retained_bytes as f64 / self.filled_bytes.max(1) as f64
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Victim {
    pub segment: SegmentUsage,
    /// If false, every retained entry survives.
    pub is_eviction: bool,
}

/// What the policy needs to know of an entry.
pub(crate) struct EntryUsage {
    pub size_bytes: u64,
    pub hit_count: u8,
    pub is_demoted: bool,
}

pub(crate) fn choose_victim(segments: impl Iterator<Item = SegmentUsage>) -> Option<Victim> {
    let (mut queue_bytes, mut retained_bytes) = ([0.0; 3], 0.0);
    let (mut oldest, mut sparsest) = ([None::<SegmentUsage>; 3], None::<SegmentUsage>);
    for segment in segments {
        queue_bytes[segment.queue as usize] += segment.filled_bytes as f64;
        retained_bytes += segment.retained_bytes as f64;
        if segment.is_pinned {
            continue;
        }
        let oldest = &mut oldest[segment.queue as usize];
        if oldest.is_none_or(|oldest| segment.sequence < oldest.sequence) {
            *oldest = Some(segment);
        }
        if sparsest.is_none_or(|sparsest| segment.get_utilization() < sparsest.get_utilization()) {
            sparsest = Some(segment);
        }
    }
    let (sparsest, filled_bytes) = (sparsest?, queue_bytes.iter().sum::<f64>());
    let max_utilization = if retained_bytes < MAX_UTILIZATION * filled_bytes {
        MAX_UTILIZATION
    } else {
        SPARSE_UTILIZATION
    };
    if sparsest.get_utilization() <= max_utilization {
        return Some(Victim { segment: sparsest, is_eviction: false });
    }
    let [scan, probation, main] = oldest;
    let is_over_share =
        |queue: Queue, share: f64| queue_bytes[queue as usize] > share * filled_bytes;
    let normal = if is_over_share(Queue::Probation, PROBATION_SHARE) {
        probation.or(main)
    } else {
        main.or(probation)
    };
    let scan = scan.filter(|scan| {
        is_over_share(Queue::Scan, SCAN_SHARE)
            || normal.is_none_or(|normal| scan.sequence < normal.sequence)
    });
    Some(Victim { segment: scan.or(normal)?, is_eviction: true })
}

impl Victim {
    /// Splits the segment's entries into those to copy and those to drop.
    pub fn partition_entries<T>(&self, mut entries: Vec<(T, EntryUsage)>) -> (Vec<T>, Vec<T>) {
        if self.is_eviction {
            entries.sort_by_key(|(_, usage)| Reverse(usage.hit_count));
        }
        let mut remaining_bytes = self.segment.filled_bytes as f64 * MAX_SURVIVOR_SHARE;
        let (mut survivors, mut dropped) = (Vec::new(), Vec::new());
        for (entry, usage) in entries {
            if !usage.is_demoted
                && (!self.is_eviction || usage.hit_count > 0 && remaining_bytes > 0.0)
            {
                remaining_bytes -= usage.size_bytes as f64;
                survivors.push(entry);
            } else {
                dropped.push(entry);
            }
        }
        (survivors, dropped)
    }

    pub fn get_survivor_queue(&self) -> Queue {
        match (self.is_eviction, self.segment.queue) {
            (false, queue) => queue,
            (true, Queue::Scan) => Queue::Probation,
            (true, _) => Queue::Main,
        }
    }

    pub fn age_hit_count(&self, hit_count: u8) -> u8 {
        match (self.is_eviction, self.segment.queue) {
            (false, _) => hit_count,
            (true, Queue::Scan) => 0,
            (true, _) => hit_count / 2,
        }
    }
}
