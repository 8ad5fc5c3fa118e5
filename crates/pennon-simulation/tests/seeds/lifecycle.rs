//! Cleanup deletes nothing that is reachable or foreign, and in the end everything else.

use std::collections::BTreeMap;

use crate::assert_seeds_pass;

#[track_caller]
fn assert_operations_are_reached(counters: &BTreeMap<String, u64>, min_count: u64) {
    for name in [
        "deregistered_tables",
        "exports",
        "finished_histories",
        "interrupted_deregistrations",
        "late_commits",
        "leases",
        "refused_late_commits",
        "refused_restores",
        "registered_tables",
        "restored_catalogs",
        "restored_versions",
        "tags",
        "undropped_tables",
    ] {
        let count = counters[&format!("lifecycle.{name}")];
        assert!(count >= min_count, "the seeds rarely reach {name}: {counters:?}");
    }
}

#[test]
fn cleanup_agrees_with_the_reachability_model() {
    assert_operations_are_reached(&assert_seeds_pass("lifecycle", 100), 50);
}

#[test]
fn cleanup_agrees_with_the_reachability_model_while_leaders_fail() {
    assert_operations_are_reached(&assert_seeds_pass("lifecycle-faults", 30), 15);
}

#[test]
fn no_number_is_reused_after_restores_and_forced_admissions() {
    let counters = assert_seeds_pass("recoveries", 20);
    for name in ["forced_admissions", "lost_versions", "restored_catalogs"] {
        assert!(counters[&format!("lifecycle.{name}")] >= 5, "{name}: {counters:?}");
    }
}
