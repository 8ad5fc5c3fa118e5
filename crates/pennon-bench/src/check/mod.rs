//! The correctness rules of `workloads/README.md`. Nothing here does I/O.
//!
//! An answer or a commit decision can depend on a commit whose acknowledgement is still on its
//! way. Each check therefore waits for the *watermark*: a time before which every commit that
//! started has its outcome in the model.

mod commits;
mod fetches;
mod model;
#[cfg(test)]
mod tests;
mod versions;
mod violation;

pub use commits::{CommitChecker, Decision, Verdict};
pub use fetches::{AnsweredFetch, FetchChecker, Freshness, RowVerifier};
pub use model::{CommitOutcome, TableModel};
pub use versions::VersionChecker;
pub use violation::{Rule, Violations};
