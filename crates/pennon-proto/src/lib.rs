//! Wire messages and transports.

mod fetch_reply;
pub mod catalog;
pub mod service;
pub mod transport;
