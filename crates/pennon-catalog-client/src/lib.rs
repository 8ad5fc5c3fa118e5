//! The connection of a cache node to the catalog: commits, change feed and read barrier.

mod barrier;
mod client;
mod commit_groups;
mod config;
mod discovery;
mod feed_lag;
mod follower_reads;
mod lost_commits;
mod placement_log;
mod replica;
mod round_trips;
mod session;
mod timer;
mod version_read_limit;

pub use client::CatalogClient;
pub use config::{CatalogClientConfig, ClusterVerifier, FeedSink};
pub use feed_lag::{BarrierOutcome, FeedLag};
pub use timer::Timer;
