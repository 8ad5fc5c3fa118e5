//! Wire messages and transports.

pub mod service;
