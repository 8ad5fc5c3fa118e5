//! Finds a voter whose address changes while the voters restart one at a time with new `peers`.
//!
//! A peer that is silent at its known address is tried at the one that it has announced since its
//! restart, or at the one where it answers another peer. That address is used once the peer answers
//! there and calls it its own. A peer that is reached through a proxy is left as configured.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::messages::{Probe, Report};
use crate::node::NodeState;
use crate::peers::probe_peers;

#[derive(Default)]
pub struct PeerAddresses {
    /// Overrides `peers` and the log.
    pub confirmed: Mutex<BTreeMap<u64, String>>,
    announced: Mutex<BTreeMap<u64, String>>,
}

impl PeerAddresses {
    pub fn record_report(&self, node_id: u64, address: &str, report: &Report) {
        match report.own_address.as_deref() == Some(address) {
            true => self.confirmed.lock().insert(node_id, address.into()),
            false => self.confirmed.lock().remove(&node_id),
        };
    }

    pub fn record_announcement(&self, node_id: u64, address: Option<String>) {
        if self.confirmed.lock().contains_key(&node_id) {
            self.announced.lock().extend(address.map(|address| (node_id, address)));
        }
    }
}

/// As [`probe_peers`], and tries another address of each peer that does not answer.
pub async fn locate_peers(
    node: &Arc<NodeState>,
    targets: BTreeMap<u64, String>,
    probe: &Probe,
) -> BTreeMap<u64, Report> {
    let mut reports = probe_peers(node, targets.clone(), probe).await;
    let own_reports = reports.values().filter(|report| !node.is_foreign(report));
    let mut alternatives: BTreeMap<_, _> =
        own_reports.flat_map(|report| report.confirmed_addresses.clone()).collect();
    alternatives.extend(node.peer_addresses.announced.lock().clone());
    alternatives.retain(|node_id, address| {
        !reports.contains_key(node_id) && targets.get(node_id).is_some_and(|it| it != address)
    });
    reports.extend(probe_peers(node, alternatives, probe).await);
    reports
}
