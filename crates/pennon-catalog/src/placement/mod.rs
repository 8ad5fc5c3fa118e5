//! Placement: which cache nodes hold which tables.

mod capacity;
mod controller;
mod coverage;
mod monitor;
mod planner;
mod residency;
mod selection;
mod splitting;
mod table_loads;
#[cfg(test)]
mod tests;
mod working_set;

pub(crate) use self::monitor::NodeMonitor;
