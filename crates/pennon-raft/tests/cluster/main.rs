//! Clusters on real sockets and disks. `pennon-simulation` tests faults.

mod harness;

use futures::FutureExt;
use pennon_core::{ErrorKind, NodeId};

use crate::harness::Cluster;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn whole_cluster_restarts_by_itself() {
    for voter_count in [1, 3] {
        let mut cluster = Cluster::create(voter_count).await;
        cluster.commit_commands(1_000).await;
        for node_id in 1..=voter_count {
            cluster.stop_node(node_id).await;
        }
        for node_id in 1..=voter_count {
            cluster.start_node(node_id, false).await;
        }
        cluster.commit_commands(10).await;
        cluster.check_commands().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn wiped_voter_gets_a_snapshot_in_chunks() {
    let mut cluster = Cluster::create(3).await;
    cluster.commit_commands(1_000).await;
    cluster.wait_for_admission().await;
    let first_segment = "log-00000000000000000000";
    for node_id in ["1", "2"] {
        let path = cluster.directory.path().join(node_id).join(first_segment);
        while path.exists() {
            cluster.commit_commands(20).await;
        }
    }
    cluster.stop_node(3).await;
    cluster.rename_directory("3", "lost");
    cluster.start_node(3, true).await;
    cluster.wait_for_admission().await;
    cluster.check_commands().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restarted_voter_waits_for_a_missing_peer_until_the_operator_overrides() {
    let mut cluster = Cluster::create(3).await;
    cluster.commit_commands(10).await;
    cluster.wait_for_admission().await;
    cluster.check_commands().await;
    cluster.stop_node(3).await;
    cluster.stop_node(2).await;
    // A crash would have left no record of a shutdown.
    std::fs::remove_file(cluster.directory.path().join("2/shutdown")).unwrap();
    cluster.start_node(2, false).await;
    cluster.wait_for_reason(2, "voters {3} do not answer").await;
    cluster.nodes[&2].raft.force_admission(false).unwrap();
    cluster.commit_commands(10).await;
    cluster.check_commands().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leader_is_replaced_by_a_new_voter() {
    let mut cluster = Cluster::create(3).await;
    cluster.commit_commands(1_000).await;
    cluster.wait_for_admission().await;
    let (leader_id, _) = cluster.wait_for_leader().await;
    let leader = cluster.nodes[&leader_id].raft.clone();
    let error = leader.add_voter(NodeId(4), cluster.get_address(1)).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::NotFound, "{error}");

    cluster.start_node(4, false).await;
    leader.add_voter(NodeId(4), cluster.get_address(4)).await.unwrap();
    let error = leader.remove_voter(NodeId(leader_id)).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Unavailable, "{error}");
    harness::wait_until(async || {
        let (next_leader_id, _) = cluster.wait_for_leader().await;
        cluster.nodes[&next_leader_id].raft.remove_voter(NodeId(leader_id)).await.ok()
    })
    .await;
    cluster.stop_node(leader_id).await;
    cluster.commit_commands(10).await;
    cluster.check_commands().await;
    let members = cluster.nodes[&4].raft.get_status().await.members;
    assert!(members.iter().all(|member| member.is_voter));
    assert!(members.iter().map(|member| member.node_id.0).eq(cluster.nodes.keys().copied()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn follower_refuses_proposals_and_reads() {
    let mut cluster = Cluster::create(3).await;
    cluster.commit_commands(1).await;
    let (leader_id, term) = cluster.wait_for_leader().await;
    let follower = &cluster.nodes[&(leader_id % 3 + 1)].raft;
    assert_eq!(follower.propose(term, "x".into()).await.unwrap_err().kind, ErrorKind::Unavailable);
    assert_eq!(follower.read_index().await.unwrap_err().kind, ErrorKind::Unavailable);
    cluster.check_commands().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn disk_of_an_earlier_cluster_does_not_join() {
    let mut cluster = Cluster::create(3).await;
    cluster.commit_commands(1_000).await;
    cluster.check_commands().await;
    for node_id in 1..=3 {
        cluster.stop_node(node_id).await;
        cluster.rename_directory(&node_id.to_string(), &format!("earlier-{node_id}"));
    }
    for node_id in 1..=3 {
        cluster.start_node(node_id, true).await;
    }
    cluster.command_count = 0;
    cluster.commit_commands(10).await;
    cluster.wait_for_admission().await;
    cluster.stop_node(3).await;
    cluster.rename_directory("3", "later-3");
    cluster.rename_directory("earlier-3", "3");
    cluster.start_node(3, true).await;
    cluster.wait_for_reason(3, "another cluster").await;
    cluster.commit_commands(10).await;
    cluster.stop_node(3).await;
    cluster.check_commands().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn disk_of_a_one_voter_cluster_does_not_lead() {
    let mut earlier_cluster = Cluster::create(1).await;
    earlier_cluster.commit_commands(10).await;
    earlier_cluster.stop_node(1).await;
    let mut cluster = Cluster::create(3).await;
    cluster.wait_for_admission().await;
    cluster.stop_node(1).await;
    cluster.rename_directory("1", "replaced");
    cluster.rename_directory(earlier_cluster.directory.path().join("1").to_str().unwrap(), "1");
    cluster.start_node(1, false).await;
    cluster.wait_for_reason(1, "another cluster").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn snapshot_of_another_cluster_does_not_join_without_its_log() {
    let mut earlier_cluster = Cluster::create(1).await;
    let directory = earlier_cluster.directory.path().join("1");
    while directory.join("log-00000000000000000000").exists() {
        earlier_cluster.commit_commands(200).await;
    }
    assert_directory_is_foreign_without_log(earlier_cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn directory_of_another_cluster_does_not_join_without_log_and_snapshot() {
    let mut earlier_cluster = Cluster::create(1).await;
    earlier_cluster.commit_commands(1).await;
    assert_directory_is_foreign_without_log(earlier_cluster).await;
}

async fn assert_directory_is_foreign_without_log(mut earlier_cluster: Cluster) {
    let directory = earlier_cluster.directory.path().join("1");
    earlier_cluster.stop_node(1).await;
    for entry in std::fs::read_dir(&directory).unwrap().map(Result::unwrap) {
        if entry.file_name().to_string_lossy().starts_with("log-") {
            // The stopped node may still be removing its obsolete segments.
            let _ = std::fs::remove_file(entry.path());
        }
    }
    let mut cluster = Cluster::create(3).await;
    cluster.wait_for_admission().await;
    cluster.stop_node(1).await;
    cluster.rename_directory("1", "replaced");
    cluster.rename_directory(directory.to_str().unwrap(), "1");
    cluster.start_node(1, false).await;
    cluster.wait_for_reason(1, "another cluster").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn second_process_with_a_node_id_stops() {
    let mut cluster = Cluster::create(3).await;
    cluster.commit_commands(10).await;
    cluster.wait_for_admission().await;
    cluster.start_node_on_host(1, 4, false).await;
    let duplicate = cluster.nodes.remove(&4).unwrap();
    let error =
        harness::wait_until(async || duplicate.raft.wait_for_failure().now_or_never()).await;
    assert!(error.message.contains("another catalog node with node_id 1"), "{error}");
    cluster.commit_commands(10).await;
    cluster.check_commands().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn corrupt_majority_waits_for_the_operator_across_restarts() {
    let mut cluster = Cluster::create(3).await;
    cluster.commit_commands(10).await;
    cluster.wait_for_admission().await;
    cluster.check_commands().await;
    for node_id in 1..=3 {
        cluster.stop_node(node_id).await;
    }
    for name in ["1", "2"] {
        let path = cluster.directory.path().join(name).join("log-00000000000000000000");
        let mut contents = std::fs::read(&path).unwrap();
        let offset = contents.windows(9).position(|window| window == b"command 5").unwrap();
        contents[offset] ^= 1;
        std::fs::write(path, contents).unwrap();
    }
    for node_id in 1..=3 {
        cluster.start_node(node_id, false).await;
    }
    for node_id in 1..=3 {
        cluster.wait_for_reason(node_id, "corrupt or empty disks").await;
        cluster.stop_node(node_id).await;
        cluster.start_node(node_id, false).await;
        cluster.wait_for_reason(node_id, "corrupt or empty disks").await;
    }
    cluster.nodes.values().for_each(|node| node.raft.force_admission(false).unwrap());
    cluster.wait_for_admission().await;
    cluster.check_commands().await;
    assert!(!cluster.directory.path().join("1/damaged").exists());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn panic_of_the_state_machine_stops_the_node() {
    let cluster = Cluster::create(1).await;
    let (_, term) = cluster.wait_for_leader().await;
    let raft = &cluster.nodes[&1].raft;
    drop(raft.propose(term, "panic".into()));
    harness::wait_until(async || raft.wait_for_failure().now_or_never()).await;
    assert_eq!(raft.watch_leadership().borrow().ready_term, None);
}
