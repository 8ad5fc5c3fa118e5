//! When this voter last had contact with the cache nodes and with the store.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// What a leader should reach, besides a quorum.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Link {
    /// The heartbeats, polls of the feed and probes of cache nodes that reach the store.
    CacheNodes,
    /// Those of all cache nodes. One without the store still serves `latest` from its cache.
    AnyCacheNode,
    /// The reads that have found this cluster's owner marker.
    Store,
}

impl Link {
    pub const ALL: [Self; 3] = [Self::CacheNodes, Self::AnyCacheNode, Self::Store];
}

pub(crate) struct ContactLog {
    started_at: Instant,
    times_us: [AtomicU64; Link::ALL.len()],
}

impl Default for ContactLog {
    fn default() -> Self {
        Self { started_at: Instant::now(), times_us: Default::default() }
    }
}

impl ContactLog {
    pub fn record_contact(&self, link: Link) {
        self.times_us[link as usize].store(self.get_time_us(), Relaxed);
    }

    pub fn get_contacts(&self) -> Contacts {
        let times_us = self.times_us.each_ref().map(|time_us| time_us.load(Relaxed));
        Contacts { times_us: times_us.into(), read_at_us: self.get_time_us() }
    }

    /// Above 0, which means no contact.
    fn get_time_us(&self) -> u64 {
        self.started_at.elapsed().as_micros() as u64 + 1
    }
}

/// One reading of a [`ContactLog`], on its node's clock.
#[derive(Serialize, Deserialize)]
pub(crate) struct Contacts {
    times_us: Vec<u64>,
    read_at_us: u64,
}

impl Contacts {
    pub fn has_contact_since(&self, earlier: &Self, link: Link) -> bool {
        self.get_time_us(link) > earlier.get_time_us(link)
    }

    pub fn has_recent_contact(&self, link: Link, max_age: Duration) -> bool {
        let time_us = self.get_time_us(link);
        time_us > 0 && Duration::from_micros(self.read_at_us.saturating_sub(time_us)) <= max_age
    }

    fn get_time_us(&self, link: Link) -> u64 {
        self.times_us.get(link as usize).copied().unwrap_or(0)
    }
}
