//! The catalog and its client over TCP, with real disks and a store in memory.

mod barriers;
mod cleanup;
mod cluster;
mod commands;
mod commits;
mod exports;
mod history;
mod identity;
mod nodes;
mod ownership_lease;
mod renumbering;
mod restore;
mod staging;
mod transaction_ids;
mod writer;
