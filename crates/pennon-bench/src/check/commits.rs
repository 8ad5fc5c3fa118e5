//! Rule 6, and the order of acknowledged versions.

use std::collections::VecDeque;

use pennon_core::Version;

use super::{Rule, TableModel, Violations};
use crate::generator::CommitPlan;

#[derive(Clone, Copy, Debug)]
pub enum Verdict {
    Accepted(Version),
    /// With the version that the rejection names as the winner.
    Conflict(Option<Version>),
}

/// The service's answer to one attempt of a commit.
#[derive(Clone, Debug)]
pub struct Decision {
    pub plan: CommitPlan,
    pub base_version: Version,
    pub verdict: Verdict,
    pub received_s: f64,
}

/// Holds decisions until the watermark passes them.
#[derive(Default)]
pub struct CommitChecker {
    decisions: VecDeque<Decision>,
}

impl CommitChecker {
    pub fn push_decision(&mut self, decision: Decision) {
        self.decisions.push_back(decision);
    }

    pub fn check_decisions(
        &mut self,
        models: &[TableModel],
        watermark_s: f64,
        violations: &mut Violations,
    ) {
        while let Some(decision) = self.decisions.pop_front_if(|next| next.received_s < watermark_s)
        {
            check_decision(&models[decision.plan.table as usize], &decision, violations);
        }
    }
}

fn check_decision(model: &TableModel, decision: &Decision, violations: &mut Violations) {
    let Decision { plan, base_version, .. } = decision;
    let mut later_versions = (plan.ids.iter().flat_map(|&id| model.get_writes(id)))
        .filter(|write| write.get_generation() != plan.get_generation())
        .map(|write| write.get_version())
        .filter(|version| version > base_version);
    match decision.verdict {
        Verdict::Accepted(version) if version <= *base_version => {
            violations.record_violation(Rule::GapOrFork, || {
                format!("the version is not newer than the base: {decision:?}")
            });
        }
        Verdict::Accepted(version) => {
            if let Some(other_version) = later_versions.find(|other| *other <= version) {
                violations.record_violation(Rule::WrongConflictDecision, || {
                    format!("version {other_version} wrote an id of {decision:?}")
                });
            }
        }
        Verdict::Conflict(winner) => {
            if !later_versions.any(|version| winner.is_none_or(|winner| winner == version))
                && !plan.ids.iter().any(|&id| model.is_uncertain(id))
            {
                violations.record_violation(Rule::WrongConflictDecision, || {
                    format!("no such commit after the base wrote an id of {decision:?}")
                });
            }
        }
    }
}
