//! The fault schedules. Each but the lifecycle runs under the same workload, ends with the same
//! audit, and is judged by the same checkers.

mod barriers;
mod directories;
mod failover;
mod lifecycle;
mod random;
mod restarts;
mod slow_voters;
mod transfers;
mod zones;

use anyhow::Result;

use crate::cluster::{Cluster, OPERATOR_ID};
use crate::environment::HostId;
use crate::environment::network::{MessageFaults, NETWORK};
use crate::environment::store::ERROR_RATE;
use crate::history::HISTORY;
use crate::workload::run_audit;

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Scenario {
    /// A random subset of all kinds of fault, at random times.
    Random,
    /// Slow disks and no fault. No election may happen.
    FaultFree,
    /// The leader crashes, pauses or is cut off. Commits must resume within 2 s.
    Failover,
    /// The leader's process exits. No read barrier may fail or take over 250 ms.
    LeaderExit,
    /// The leader pauses or is cut off. No read barrier may fail or take over 1 s.
    SilentLeader,
    /// The leader shuts down. No read barrier may fail or take over 35 ms.
    LeaderShutdown,
    /// The leader is often late. It must give way within 1.5 s, and not return.
    SlowLeader,
    /// All voters are often late, and then whichever leads. Transfers must stay rare.
    SlowVoters,
    /// Zones are killed, paused, cut off in one direction or both, and restarted with old disks.
    ZoneFaults,
    /// A voter returns with the disk of a clean shutdown after which it has run again.
    RepeatedShutdown,
    /// All hosts pause together, and the leader resumes last. No election may happen.
    MachineStall,
    /// The leader pauses for 10 s with commits in flight, and resumes.
    LeaderPause,
    /// A cache node reaches only a minority that includes the leader.
    MinorityPartition,
    /// A deposed leader and a cache node resume together, and some voters have lost their votes.
    DeposedLeaderReads,
    /// The same, after all the followers that the cache node knows have been replaced.
    RemovedVoterReads,
    /// One voter is wiped, one lags, and the leader is down.
    WipedAndLaggingVoters,
    /// A deposed leader resumes and reaches a wiped voter first.
    WipedVoterAndOldLeader,
    /// A voter is wiped while the vote that it granted is in flight.
    ForgottenVote,
    /// A voter is wiped and reaches a deposed leader that holds an uncommitted change of voters.
    UncommittedMembership,
    /// A voter is wiped while the leader is being removed.
    LeaderRemoval,
    /// A voter is down while all the others are replaced, and restarts with its old `peers`.
    ReplacedPeers,
    /// All hosts lose power at once, several times.
    PowerLoss,
    /// A minority restarts on the directories of an earlier cluster.
    ForeignDirectory,
    /// The logs of the majority that holds the last commits are corrupt.
    CorruptMajority,
    /// The leader, and then every voter, cannot reach the store.
    StorePartition,
    /// The leader loses the cache nodes while a follower is paused or reaches no other follower.
    /// Commits must resume within 2 s.
    LeaderTransfer,
    /// The cache nodes reach only a voter that the leader does not. Commits must resume within 2 s.
    LeaderRelay,
    /// Links of voters to each other, to the cache nodes and to the store are cut. Seeds below 512
    /// enumerate those of three voters, and the others sample those of five.
    LinkPartitions,
    /// The only voter that reaches a majority lags, and has voted in a failed election.
    LateForwarding,
    /// Random histories of tables, against a model of which objects are reachable.
    Lifecycle,
    /// The same, while leaders crash or pause and the store fails.
    LifecycleFaults,
    /// `Lifecycle`, in which a cluster also continues from wiped and rolled-back disks by a forced
    /// admission.
    Recoveries,
}

impl Scenario {
    /// Whether it has its own workload and checker.
    pub fn is_lifecycle(self) -> bool {
        matches!(self, Self::Lifecycle | Self::LifecycleFaults | Self::Recoveries)
    }
}

pub fn run_scenario(scenario: Scenario, seed: u64) -> Result<()> {
    if scenario.is_lifecycle() {
        return lifecycle::play_history(scenario);
    }
    let voter_count = match scenario {
        Scenario::ForgottenVote | Scenario::UncommittedMembership | Scenario::LateForwarding => 5,
        Scenario::LinkPartitions if seed < transfers::THREE_VOTER_PARTITION_COUNT => 3,
        Scenario::LinkPartitions => 5,
        Scenario::LeaderRemoval => 4,
        Scenario::ReplacedPeers | Scenario::RemovedVoterReads => 3,
        _ => 3 + 2 * rand::random_range(0..2),
    };
    let foreign_images = &match scenario {
        Scenario::Random | Scenario::ForeignDirectory => {
            directories::create_foreign_images(rand::random_range(1..=3))?
        }
        _ => Default::default(),
    };
    let cluster = &mut match scenario {
        Scenario::LeaderShutdown | Scenario::SlowLeader | Scenario::SlowVoters => {
            Cluster::new(voter_count).with_fast_network().start()?
        }
        _ => Cluster::new(voter_count).start()?,
    };
    cluster.run_for(rand::random_range(500..1500))?;
    match scenario {
        Scenario::Random => random::inject_faults(cluster, foreign_images),
        Scenario::FaultFree => failover::run_without_faults(cluster),
        Scenario::Failover => failover::fail_leader(cluster),
        Scenario::LeaderExit => failover::kill_leader(cluster),
        Scenario::SilentLeader => failover::silence_leader(cluster),
        Scenario::LeaderShutdown => failover::shut_down_leader(cluster),
        Scenario::SlowLeader => slow_voters::slow_down_leader(cluster),
        Scenario::SlowVoters => slow_voters::slow_down_all_voters(cluster),
        Scenario::ZoneFaults => zones::fail_zones(cluster),
        Scenario::RepeatedShutdown => restarts::repeat_clean_shutdown(cluster),
        Scenario::MachineStall => failover::stall_all_hosts(cluster),
        Scenario::LeaderPause => failover::pause_leader(cluster),
        Scenario::MinorityPartition => failover::isolate_minority(cluster),
        Scenario::DeposedLeaderReads => barriers::read_from_deposed_leader(cluster),
        Scenario::RemovedVoterReads => barriers::read_with_removed_voters(cluster),
        Scenario::WipedAndLaggingVoters => restarts::wipe_voter_and_kill_leader(cluster),
        Scenario::WipedVoterAndOldLeader => restarts::resume_leader_beside_wiped_voter(cluster),
        Scenario::ForgottenVote => restarts::wipe_voter_during_campaign(cluster),
        Scenario::UncommittedMembership => restarts::wipe_voter_during_membership_change(cluster),
        Scenario::LeaderRemoval => restarts::wipe_voter_during_leader_removal(cluster),
        Scenario::ReplacedPeers => restarts::restart_voter_with_replaced_peers(cluster),
        Scenario::PowerLoss => restarts::cut_all_power(cluster),
        Scenario::ForeignDirectory => {
            directories::restart_on_foreign_directories(cluster, foreign_images)
        }
        Scenario::StorePartition => failover::cut_voters_off_from_store(cluster),
        Scenario::LeaderTransfer => transfers::cut_leader_beside_faulty_follower(cluster),
        Scenario::LeaderRelay => transfers::cut_leader_off_from_successor(cluster),
        Scenario::LinkPartitions => transfers::cut_links(cluster, seed),
        Scenario::LateForwarding => transfers::forward_log_after_failed_election(cluster),
        Scenario::CorruptMajority => directories::corrupt_majority(cluster),
        Scenario::Lifecycle | Scenario::LifecycleFaults | Scenario::Recoveries => {
            unreachable!("it has its own cluster")
        }
    }?;
    end_faults(cluster);
    audit_cluster(cluster)
}

fn end_faults(cluster: &mut Cluster) {
    *ERROR_RATE.lock() = 0.0;
    let mut network = NETWORK.lock();
    network.faults = MessageFaults::default();
    network.blocked_links.clear();
    network.held_methods.clear();
    network.extra_delays_ms.clear();
    drop(network);
    for host_id in Vec::from_iter(cluster.hosts.keys().copied()) {
        cluster.set_paused(host_id, false);
        cluster.get_host(host_id).clock_offset_ms = 0;
    }
    cluster.start_all_hosts();
}

fn wipe_host(cluster: &mut Cluster, host_id: HostId) {
    cluster.kill_host(host_id);
    let host = cluster.get_host(host_id);
    host.disk.restore_image([].into());
    (host.is_damaged, host.has_foreign_directory) = (true, false);
}

/// The cluster must recover by itself. It then loses its leader with its disk, and is read.
fn audit_cluster(cluster: &mut Cluster) -> Result<()> {
    tracing::warn!("the faults have ended");
    cluster.wait_for_admission()?;
    cluster.wait_for_commit()?;
    cluster.run_for(500)?;
    for host_id in crate::cluster::CACHE_IDS {
        cluster.kill_host(host_id);
    }
    if let Some((leader_id, _)) = cluster.find_leader() {
        wipe_host(cluster, leader_id);
    }
    cluster.kill_host(OPERATOR_ID);
    cluster.start_operator_task(run_audit(OPERATOR_ID, cluster.catalog_ids.clone()));
    cluster.wait_until("the audit has read all tables", 30_000, |_| {
        HISTORY.lock().final_snapshots.is_some()
    })
}
