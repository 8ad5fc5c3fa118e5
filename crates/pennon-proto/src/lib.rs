//! Wire messages and transports.

pub mod admin;
pub mod catalog;
mod fetch_reply;
pub mod service;
pub mod transport;
