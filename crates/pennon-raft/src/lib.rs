//! The replicated log: openraft with a synced log and the restart rule.
