//! Wire messages and transports.

pub mod admin;
pub mod catalog;
mod fetch_reply;
pub mod service;
pub mod transport;

/// The wall clock, as messages carry it.
pub fn read_unix_time_ms() -> u64 {
    std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
