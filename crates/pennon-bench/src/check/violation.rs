//! Violations of the correctness rules.

use std::collections::BTreeMap;

use pennon_core::{Error, ErrorKind};
use serde::{Deserialize, Serialize};

/// Examples that are kept of each rule's violations.
const MAX_EXAMPLE_COUNT: usize = 8;

/// The rules of `workloads/README.md`, in their order there, then further promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    /// 1: a row or an absence that differs from the named version, or a version other than the pin.
    WrongAnswer,
    /// 2: a latest answer older than one received before.
    VersionRegression,
    /// 3: a latest answer without a commit acknowledged over 1 s before.
    StaleLatest,
    /// 4: a gap or fork in a table's versions.
    GapOrFork,
    /// 5: a commit applied twice, in part, or despite its rejection.
    NotExactlyOnce,
    /// 6: a conflict that was missed, or a rejection without one.
    WrongConflictDecision,
    /// 7: a commit acknowledged without a majority.
    MinorityCommit,
    /// 8: an acknowledged commit that is missing in the audit.
    LostCommit,
    /// A latest answer without a commit acknowledged before the fetch was sent.
    NonLinearizableLatest,
    /// Two live rows with one key, a wrong row id, or a wrong rejection for a duplicate key.
    KeyNotUnique,
    /// A version that retention, a tag or a lease keeps cannot be read.
    RetainedVersionUnreadable,
    /// A valid request got an error that says not to retry it.
    UnexpectedError,
}

impl Rule {
    /// The rule that an error breaks as the answer to a valid read of a retained version.
    pub fn classify_read_error(error: &Error) -> Option<Self> {
        match error.kind {
            ErrorKind::VersionNotFound => Some(Self::RetainedVersionUnreadable),
            kind => (!kind.is_transient()).then_some(Self::UnexpectedError),
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RuleViolations {
    pub count: u64,
    pub examples: Vec<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Violations(pub BTreeMap<Rule, RuleViolations>);

impl Violations {
    pub fn record_violation(&mut self, rule: Rule, describe: impl FnOnce() -> String) {
        let violations = self.0.entry(rule).or_default();
        violations.count += 1;
        if violations.examples.len() < MAX_EXAMPLE_COUNT {
            violations.examples.push(describe());
        }
    }

    pub fn merge_from(&mut self, other: Self) {
        for (rule, other_violations) in other.0 {
            let violations = self.0.entry(rule).or_default();
            violations.count += other_violations.count;
            violations.examples.extend(other_violations.examples);
            violations.examples.truncate(MAX_EXAMPLE_COUNT);
        }
    }

    pub fn count_violations(&self) -> u64 {
        self.0.values().map(|violations| violations.count).sum()
    }
}

impl std::fmt::Display for Violations {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        for (rule, violations) in &self.0 {
            writeln!(formatter, "VIOLATION {rule:?}: {} times", violations.count)?;
            for example in &violations.examples {
                writeln!(formatter, "  {example}")?;
            }
        }
        Ok(())
    }
}
