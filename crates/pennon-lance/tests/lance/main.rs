#[path = "../../../pennon-rows/tests/rows/arbitrary.rs"]
mod arbitrary;
mod files;
mod fixture;
mod manifests;
