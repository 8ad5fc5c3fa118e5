//! The messages between clients, cache nodes and the catalog.

pub mod admin;
pub mod catalog;
mod fetch_reply;
pub mod indexing;
pub mod search;
pub mod service;
