//! The releases of the nodes, and the end of a rolling upgrade.
//!
//! The cluster version is the format version of the log. A leader writes entries of that version
//! whatever its own release, so the previous release can read everything until an operator
//! finalizes. That logs an entry of the new version, at which every voter changes its rules.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use pennon_core::{NodeId, Result, ensure, stored_format::FormatVersion};
use pennon_proto::catalog::{Release, method};
use tokio::time::{Instant, sleep};

use crate::{
    context::Context, leader_handle::LeaderHandle, placement::NodeMonitor, sequencer::Request,
};

const RELEASE_TIMEOUT: Duration = Duration::from_millis(500);
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(2);
const HEARTBEAT_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// `None` for a member that does not answer.
pub(crate) async fn read_member_releases(context: &Context) -> BTreeMap<NodeId, Option<Release>> {
    let read_release = async |(node_id, address): (NodeId, String)| {
        let call = context.call_member(node_id, &address, method::GET_RELEASE, (), RELEASE_TIMEOUT);
        (node_id, call.await.ok())
    };
    let releases = join_all(context.list_other_members().into_iter().map(read_release)).await;
    releases.into_iter().chain([(context.config.node_id, Some(Release::get_current()))]).collect()
}

/// Refuses a cache node that was rolled back after the upgrade was finalized.
pub(crate) fn check_release(release: &Release, cluster_version: FormatVersion) -> Result<()> {
    ensure!(
        release.max_cluster_version >= cluster_version as u8,
        Unsupported,
        "release {} supports cluster versions up to {}, and this cluster has {}; a finalized upgrade cannot be rolled back",
        release.name,
        release.max_cluster_version,
        cluster_version as u8
    );
    Ok(())
}

/// Raises the cluster version to this release's. Every node must be known to run such a release.
pub(crate) async fn finalize_upgrade(leader: &LeaderHandle, nodes: &NodeMonitor) -> Result<()> {
    let (context, started_at) = (&leader.context, Instant::now());
    let mut releases = read_member_releases(context).await;
    let metadata = context.replica.state.lock().metadata.clone();
    // A node that has just stopped still counts as reachable, so only a new heartbeat is an answer.
    for &node_id in metadata.cache_nodes.keys() {
        while nodes.find_release(node_id, started_at).is_none()
            && started_at.elapsed() < HEARTBEAT_TIMEOUT
        {
            sleep(HEARTBEAT_POLL_INTERVAL).await;
        }
        releases.insert(node_id, nodes.find_release(node_id, started_at));
    }
    // The repeat of a finalization that has landed must not be refused because a node is silent now.
    let cluster_version = context.replica.get_cluster_version() as u8;
    if releases.values().flatten().all(|release| release.max_cluster_version <= cluster_version) {
        return Ok(());
    }
    check_releases(&releases)?;
    leader.sequencer.submit_request(Request::FinalizeUpgrade, Duration::ZERO).await.map(drop)
}

fn check_releases(releases: &BTreeMap<NodeId, Option<Release>>) -> Result<()> {
    let get_version = |release: &Option<Release>| release.as_ref().map(|it| it.max_cluster_version);
    let newest_version = releases.values().filter_map(get_version).max();
    let obstacles = releases.iter().filter(|(_, release)| get_version(release) != newest_version);
    let obstacles = Vec::from_iter(obstacles.map(|(node_id, release)| match release {
        Some(release) => format!("node {node_id} runs release {}", release.name),
        None => format!("node {node_id} does not answer"),
    }));
    ensure!(
        obstacles.is_empty(),
        InvalidInput,
        "cannot finalize cluster version {}: {}. Upgrade and start each such node, or remove it",
        newest_version.unwrap_or_default(),
        obstacles.join(", ")
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn older_or_silent_node_prevents_the_finalization() {
        let check_versions = |versions: [Option<u8>; 3]| {
            let build_release =
                |version: u8| Release { name: format!("r{version}"), max_cluster_version: version };
            let releases = versions.map(|version| version.map(build_release));
            check_releases(&(1..).map(NodeId).zip(releases).collect())
        };
        assert_eq!(check_versions([Some(7); 3]), Ok(()));
        let message = check_versions([Some(6), Some(7), None]).unwrap_err().message;
        assert!(
            message.contains("7: node 1 runs release r6, node 3 does not answer."),
            "{message}"
        );
    }
}
