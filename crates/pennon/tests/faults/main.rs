//! Faults on real processes. The history check runs as load in every scenario, and must find no
//! violation of any promise.

mod catalog;
mod commits;
mod scenario;
mod store;
mod workloads;
