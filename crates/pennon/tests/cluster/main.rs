//! The `pennon` binary, run as real processes.

mod commands;
mod configuration;
mod failover;
mod fixture;
mod key_shards;
mod manual;
mod sessions;
mod shards;
mod uploads;
