//! Decides whether a replica may leave, and what becomes of one that lacks rows.

use std::collections::BTreeSet;

use super::{
    super::coverage::{CopyInput, Coverage},
    MAX_WARMING_SHARDS_PER_NODE, MIN_FETCHES_PER_S, NodeState, Planner, Shard,
};

/// A node may be unable to keep the pages although it reports free bytes, as after a disk failure.
const MAX_REWARM_COUNT: u8 = 3;
/// The lower limit for a copy that a drain waits for.
const MAX_DRAIN_REWARM_COUNT: u8 = 1;

impl Shard {
    pub(super) fn get_copy(&self, node: usize) -> CopyInput {
        self.copies.iter().find(|copy| copy.0 == node).map(|copy| copy.1).unwrap_or_default()
    }

    pub(super) fn is_behind(&self, node: usize) -> bool {
        matches!(self.get_copy(node).coverage, Coverage::Behind | Coverage::Deficient)
    }

    fn get_missing_bytes(&self, node: usize) -> f64 {
        self.get_copy(node).missing_share * self.bytes
    }
}

impl Planner<'_> {
    pub(super) fn is_unknown(&self, shard: &Shard, node: usize) -> bool {
        !self.is_reachable(node) || shard.get_copy(node).coverage == Coverage::Unknown
    }

    /// Whether no reachable replica is known to hold much more.
    pub(super) fn is_best_copy(&self, shard: &Shard, node: usize) -> bool {
        !(self.is_unknown(shard, node) || shard.is_behind(node))
    }

    pub(super) fn is_complete_copy(&self, shard: &Shard, node: usize) -> bool {
        self.is_reachable(node) && shard.get_copy(node).coverage == Coverage::Complete
    }

    /// The best copy leaves last, and so does the best one in a second zone.
    pub(super) fn can_remove_replica(&self, shard: &Shard, node: usize) -> bool {
        let others = || shard.replicas.iter().copied().filter(|other| *other != node);
        let has_complete_copy = others().any(|other| self.is_complete_copy(shard, other));
        if self.is_unknown(shard, node) && !has_complete_copy {
            return false;
        }
        // A drain ends although the node that has just warmed the shard cannot hold all of it.
        let is_full = |it: &usize| shard.get_missing_bytes(*it) > self.accounts[*it].free_bytes;
        let has_failed_rewarm = |other: usize| {
            let copy = shard.get_copy(other);
            self.is_serving(other)
                && copy.coverage == Coverage::Deficient
                && copy.rewarm_count >= MAX_DRAIN_REWARM_COUNT
        };
        if self.nodes[node].state == NodeState::Draining
            && (shard.promoted.iter().any(is_full) || others().any(has_failed_rewarm))
        {
            return true;
        }
        let is_best = |other: &usize| match has_complete_copy {
            true => self.is_complete_copy(shard, *other),
            false => self.is_best_copy(shard, *other),
        };
        let best_nodes = || others().filter(is_best);
        let keeps_zones = || {
            let zones = BTreeSet::from_iter(best_nodes().map(|it| self.nodes[it].zone_number));
            zones.len() > 1 || zones.contains(&self.nodes[node].zone_number)
        };
        let best_count = best_nodes().count();
        best_count > 0 && (best_count == others().count() || shard.is_behind(node) || keeps_zones())
    }

    /// Removes the replicas that are not planned and `is_selected`, as far as they may leave. Nothing
    /// else takes a shard off a node that is not lost. A replica that stays is planned again by the
    /// next step, unless its node is draining.
    pub(super) fn remove_replicas(
        &mut self,
        shard: &mut Shard,
        is_selected: impl Fn(usize) -> bool,
    ) {
        for index in (0..shard.replicas.len()).rev() {
            let node = shard.replicas[index];
            if !shard.planned.contains(&node)
                && is_selected(node)
                && self.can_remove_replica(shard, node)
            {
                shard.replicas.remove(index);
                self.accounts[node].departing_bytes -= shard.bytes;
            }
        }
    }

    /// A deficient replica warms again, so that clients and `pennon status` do not count on it. If its
    /// node has no room for the missing rows it leaves, which makes room for the node's other copies.
    pub(super) fn replace_deficient_copies(&mut self, shard: &mut Shard, is_rebalancing: bool) {
        for index in 0..shard.copies.len() {
            let (node, CopyInput { coverage, rewarm_count, .. }) = shard.copies[index];
            if coverage != Coverage::Deficient
                || !(shard.replicas.contains(&node) && shard.planned.contains(&node))
                || shard.promoted.contains(&node)
            {
                continue;
            }
            let has_drain =
                shard.replicas.iter().any(|it| self.nodes[*it].state == NodeState::Draining);
            // Its fetches would overload the other replicas, and their misses fill it.
            let is_busy = shard.peak_load >= MIN_FETCHES_PER_S
                && !(self.has_disk_tier && shard.replicas.len() == 2);
            // Until one copy is complete, loads from the store keep the others behind.
            let has_source = shard.replicas.iter().any(|it| self.is_complete_copy(shard, *it));
            if !(has_drain || is_rebalancing && has_source && !is_busy) {
                continue;
            }
            let (account, missing_bytes) =
                (&mut self.accounts[node], shard.get_missing_bytes(node));
            if has_drain || missing_bytes <= account.free_bytes {
                let max_count = if has_drain { MAX_DRAIN_REWARM_COUNT } else { MAX_REWARM_COUNT };
                if rewarm_count < max_count && account.warming_count < MAX_WARMING_SHARDS_PER_NODE {
                    account.free_bytes -= missing_bytes;
                    account.warming_count += 1;
                    shard.replicas.retain(|other| *other != node);
                    shard.warming.push(node);
                }
            } else if shard.planned.len() > shard.min_count {
                account.free_bytes += shard.bytes - missing_bytes;
                self.unplan_copy(shard, node);
                self.remove_replicas(shard, |other| other == node);
            }
        }
    }

    /// For each node, the bytes that it has yet to load for the unreachable nodes that it stands in
    /// for. They displace no second copy in advance, since those nodes may return.
    pub(super) fn measure_unloaded_bytes(&self, shards: &[Shard]) -> Vec<f64> {
        let mut unloaded_bytes = vec![0.0; self.nodes.len()];
        for shard in shards.iter().filter(|it| it.replicas.iter().any(|it| !self.is_reachable(*it)))
        {
            for (node, _) in shard.copies.iter().filter(|copy| copy.1.is_stand_in) {
                unloaded_bytes[*node] += shard.get_missing_bytes(*node);
            }
        }
        unloaded_bytes
    }
}
