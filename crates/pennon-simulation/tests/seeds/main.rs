//! The seeds that run in CI, and the proof that the checkers catch planted bugs.

mod lifecycle;

use std::collections::BTreeMap;
use std::process::{Command, Output};

fn run_simulation(arguments: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_pennon-simulation"));
    command.args(arguments.split(' ')).output().unwrap()
}

/// Returns the counters of all seeds.
#[track_caller]
fn assert_seeds_pass(scenario: &str, seed_count: u64) -> BTreeMap<String, u64> {
    let output = run_simulation(&format!("{scenario} --seeds={seed_count}"));
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let counters: BTreeMap<String, u64> = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(counters["passed_seeds"], seed_count);
    counters
}

#[track_caller]
fn assert_bug_is_caught(bug: &str, scenario: &str, expected_violation: &str) {
    let output =
        run_simulation(&format!("{scenario} --planted-bug={bug} --seeds=100 --max-failures=4"));
    let failures = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success());
    assert!(failures.contains(&format!("pennon-simulation {scenario} --seed=")), "{failures}");
    assert!(failures.contains(expected_violation), "{failures}");
}

#[test]
fn promises_hold_under_random_faults() {
    let counters = assert_seeds_pass("random", 300);
    for name in [
        "acknowledged.Compaction",
        "commit_errors.Conflict",
        "commit_errors.OutcomeUnknown",
        "commit_errors.TableNotFound",
        "deleted_objects",
        "direct_confirmations",
        "direct_refusals",
        "exits_after_disk_errors",
        "faults.Corruption",
        "faults.ForeignDirectory",
        "faults.Rollback",
        "pinned_reads.Answered",
        "replaced_voters",
        "snapshot_chunks",
        "tags_and_leases",
    ] {
        assert!(counters[name] > 100, "the seeds rarely reach {name}: {counters:?}");
    }
}

#[test]
fn seed_repeats_its_history() {
    let run_seed = |seed| run_simulation(&format!("random --seed={seed}")).stdout;
    let outputs: Vec<_> = (0..10).map(run_seed).collect();
    assert_eq!(outputs, (0..10).map(run_seed).collect::<Vec<_>>());
    assert_ne!(outputs[0], outputs[1]);
}

#[test]
fn slow_disks_cause_no_election() {
    assert_seeds_pass("fault-free", 10);
}

#[test]
fn commits_resume_within_two_seconds() {
    assert_seeds_pass("failover", 40);
}

#[test]
fn leader_exit_needs_no_election_timeout() {
    assert_seeds_pass("leader-exit", 40);
}

#[test]
fn silent_leader_is_replaced_within_one_second() {
    assert_seeds_pass("silent-leader", 40);
}

#[test]
fn leader_shutdown_degrades_no_second() {
    assert_seeds_pass("leader-shutdown", 40);
}

#[test]
fn slow_leader_gives_way_once() {
    assert_seeds_pass("slow-leader", 30);
}

#[test]
fn load_on_all_voters_causes_few_transfers() {
    assert_seeds_pass("slow-voters", 6);
}

#[test]
fn other_zones_commit_while_one_fails() {
    let counters = assert_seeds_pass("zone-faults", 60);
    assert!(counters["restarts_during_outages"] > 50, "{counters:?}");
}

#[test]
fn disk_of_a_clean_shutdown_is_trusted_once() {
    let counters = assert_seeds_pass("repeated-shutdown", 60);
    assert!(counters["admitted_starts"] > 50, "{counters:?}");
}

#[test]
fn machine_stall_causes_no_election() {
    assert_seeds_pass("machine-stall", 10);
}

#[test]
fn resumed_leader_acknowledges_and_publishes_nothing() {
    assert_seeds_pass("leader-pause", 10);
}

#[test]
fn minority_refuses_commits_and_latest() {
    assert_seeds_pass("minority-partition", 10);
}

#[test]
fn voters_refuse_reads_from_a_deposed_leader() {
    assert_seeds_pass("deposed-leader-reads", 100);
}

#[test]
fn removed_voters_confirm_no_read() {
    assert_seeds_pass("removed-voter-reads", 40);
}

#[test]
fn weakening_the_confirmation_of_a_barrier_is_caught() {
    for (bug, scenario) in [
        ("confirm-any-leader", "deposed-leader-reads"),
        ("confirm-before-restoring-vote", "deposed-leader-reads"),
        ("accept-old-quorum", "removed-voter-reads"),
    ] {
        assert_bug_is_caught(bug, scenario, "versions: a stale");
    }
}

#[test]
fn wiped_and_lagging_voters_elect_no_leader() {
    assert_seeds_pass("wiped-and-lagging-voters", 10);
}

#[test]
fn wiped_voter_gives_a_deposed_leader_no_quorum() {
    assert_seeds_pass("wiped-voter-and-old-leader", 10);
}

#[test]
fn forgotten_vote_elects_no_leader() {
    assert_seeds_pass("forgotten-vote", 10);
}

#[test]
fn uncommitted_membership_readmits_no_voter() {
    assert_seeds_pass("uncommitted-membership", 10);
}

#[test]
fn removal_of_the_leader_loses_no_commit() {
    assert_seeds_pass("leader-removal", 100);
}

#[test]
fn cluster_returns_by_itself_after_a_power_loss() {
    assert_seeds_pass("power-loss", 10);
}

#[test]
fn acknowledging_before_the_fsync_is_caught() {
    assert_bug_is_caught("acknowledge-before-fsync", "power-loss", "durability: ");
}

#[test]
fn skipping_the_barrier_is_caught() {
    assert_bug_is_caught("skip-barrier", "random", "versions: a stale");
}

#[test]
fn skipping_the_parent_check_is_caught() {
    assert_bug_is_caught("skip-parent-check", "random", "snapshots: ");
}

#[test]
fn skipping_deduplication_is_caught() {
    assert_bug_is_caught("skip-deduplication", "fault-free", "conflicts: ");
}

#[test]
fn voting_straight_after_a_restart_is_caught() {
    assert_bug_is_caught("vote-after-restart", "wiped-and-lagging-voters", "durability: ");
    assert_bug_is_caught("vote-after-restart", "wiped-voter-and-old-leader", "versions: ");
}

#[test]
fn restarted_voter_finds_the_voters_that_replaced_its_peers() {
    assert_seeds_pass("replaced-peers", 20);
}

#[test]
fn voter_on_a_foreign_directory_is_never_admitted() {
    assert_seeds_pass("foreign-directory", 20);
}

#[test]
fn corrupt_majority_waits_for_its_disks() {
    assert_seeds_pass("corrupt-majority", 20);
}

#[test]
fn commits_need_the_ownership_lease_of_some_voter() {
    assert_seeds_pass("store-partition", 10);
}

#[test]
fn faulty_follower_delays_no_leadership_transfer() {
    assert_seeds_pass("leader-transfer", 40);
}

#[test]
fn transfer_through_a_relay_meets_the_failover_bound() {
    assert_seeds_pass("leader-relay", 20);
}

#[test]
fn later_vote_does_not_block_a_forwarded_log() {
    assert_seeds_pass("late-forwarding", 40);
}

#[test]
fn leadership_settles_on_a_voter_that_can_serve() {
    let counters = assert_seeds_pass("link-partitions --first-seed=496", 64);
    assert!(counters["servable_partitions"] > 10, "{counters:?}");
}
