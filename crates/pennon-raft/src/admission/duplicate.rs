//! Detects a second process with this node's id. Two would cast the same vote twice.
//!
//! The process to which the peers send keeps the id, and the other one stops. If the peers disagree,
//! the one that is admitted keeps it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::join_all;
use pennon_core::{Result, ensure};

use crate::Admission;
use crate::messages::{Probe, Report, method};
use crate::node::NodeState;
use crate::peers::PeerClient;

/// `reports` are those of the peers.
pub async fn check_own_addresses(
    node: &Arc<NodeState>,
    reports: &BTreeMap<u64, Report>,
) -> Result<()> {
    let (node_id, own_address, membership) =
        (node.get_id(), node.get_own_address(), node.get_membership());
    let is_admitted = node.admission.is_admitted();
    let reports = reports.values().filter(|report| !node.is_foreign(report));
    let used_addresses = BTreeSet::from_iter(reports.filter_map(|it| it.addresses.get(&node_id)));
    let logged_address = membership.get_node(&node_id).map(|member| &member.addr);
    let mut addresses = used_addresses.clone();
    addresses.extend(own_address.iter().chain(logged_address.filter(|_| !is_admitted)));
    let probe_address = |address: &String| {
        let peer = PeerClient::new(node, node_id, address.clone());
        let (probe, timeout) = (Probe::default(), node.config.get_election_timeout() / 2);
        async move { peer.call::<Report>(method::PROBE, &probe, timeout).await.ok() }
    };
    let replies = join_all(Vec::from_iter(addresses.iter().copied().map(probe_address))).await;
    let (own_replies, other_replies): (Vec<_>, Vec<_>) = (addresses.into_iter().zip(replies))
        .filter_map(|(address, reply)| Some((address, reply.filter(|it| !node.is_foreign(it))?)))
        .partition(|(_, report)| report.process_id == node.process_id);
    let is_used = own_replies.iter().any(|(address, _)| used_addresses.contains(address));
    for (address, report) in other_replies {
        let other_rank =
            (used_addresses.contains(address), report.admission == Admission::Admitted);
        let keeps_id = (is_used, is_admitted) > other_rank || other_rank == (false, false);
        ensure!(
            keeps_id && own_address.as_ref() != Some(address),
            InvalidInput,
            "another catalog node with node_id {node_id} is running at {address}; give each node its own node_id"
        );
    }
    Ok(())
}
