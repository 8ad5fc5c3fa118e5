//! Chooses the nodes of one shard's copies, in different zones, and which of them is its primary.

use std::cmp::Ordering;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    Account, MAX_WARMING_SHARDS_PER_NODE, MIN_FETCHES_PER_S, MIN_MOVE_GAIN, Planner,
    ROOM_UTILIZATION, Shard,
};

/// A new copy goes to a random one of the nodes whose cost is within about this share of the lowest.
/// Always taking the lowest pairs the nodes up, and one node then gets all the load of a lost one.
const COST_JITTER_SHARE: f64 = 0.05;
/// The primary changes only if it exceeds the other replica by this multiple of the shard.
const PRIMARY_CHANGE_MARGIN: f64 = 1.25;

impl Planner<'_> {
    /// The other nodes of `nodes` that are in the zone of `node`.
    pub(super) fn count_zone_peers(&self, nodes: &[usize], node: usize) -> usize {
        let zone_number = self.nodes[node].zone_number;
        nodes
            .iter()
            .filter(|it| **it != node && self.nodes[**it].zone_number == zone_number)
            .count()
    }

    /// `Less` if a move of a copy from `source` to `target` spreads the copies over more zones.
    pub(super) fn compare_zones(&self, shard: &Shard, source: usize, target: usize) -> Ordering {
        let count_peers = |node| self.count_zone_peers(&shard.planned, node);
        match self.nodes[source].zone_number == self.nodes[target].zone_number {
            true => Ordering::Equal,
            false => count_peers(target).cmp(&count_peers(source)),
        }
    }

    /// A serving node of low cost that lacks the shard.
    pub(super) fn choose_node(
        &self,
        shard: &Shard,
        is_eligible: impl Fn(usize, &Account) -> bool,
    ) -> Option<usize> {
        let get_cost = |node: usize| {
            let seed = shard.get_hash_seed().0;
            let hash = xxh3_64_with_seed(&self.nodes[node].id.0.to_le_bytes(), seed);
            self.get_cost(node) * (1.0 + COST_JITTER_SHARE * hash as f64 / u64::MAX as f64)
        };
        self.iter_candidates(shard, &is_eligible)
            .min_by(|left, right| get_cost(*left).total_cmp(&get_cost(*right)))
    }

    /// As [`Self::choose_node`], in the zones with the fewest of `other_copies`. `None` while the
    /// nodes of those zones warm too many shards.
    pub(super) fn choose_warming_node(
        &self,
        shard: &Shard,
        other_copies: &[usize],
        has_room: impl Fn(usize, &Account) -> bool,
    ) -> Option<usize> {
        let count_peers = |node| self.count_zone_peers(other_copies, node);
        let min_peer_count = self.iter_candidates(shard, &has_room).map(count_peers).min()?;
        self.choose_node(shard, |node, account| {
            account.warming_count < MAX_WARMING_SHARDS_PER_NODE
                && count_peers(node) == min_peer_count
                && has_room(node, account)
        })
    }

    /// As [`Self::choose_warming_node`], for a copy that the shard needs although no node may have
    /// room. It evicts other shards' first copies only if every node of those zones would.
    pub(super) fn choose_required_node(&self, shard: &Shard) -> Option<usize> {
        let count_peers = |node| self.count_zone_peers(&shard.planned, node);
        let min_peer_count = self.iter_candidates(shard, &|_, _| true).map(count_peers).min()?;
        let fits = |node, account: &Account| {
            count_peers(node) == min_peer_count
                && account.first_copy_bytes + shard.bytes <= account.capacity * ROOM_UTILIZATION
        };
        let has_fitting_node = self.iter_candidates(shard, &fits).next().is_some();
        self.choose_warming_node(shard, &shard.planned, |node, account| {
            !has_fitting_node || fits(node, account)
        })
    }

    fn iter_candidates(
        &self,
        shard: &Shard,
        is_eligible: &impl Fn(usize, &Account) -> bool,
    ) -> impl Iterator<Item = usize> {
        self.members.iter().copied().filter(move |&node| {
            self.is_serving(node)
                && !shard.is_on_node(node)
                && is_eligible(node, &self.accounts[node])
        })
    }

    /// Moves a copy that shares its zone with another. Moves the copies of a new tail to the nodes
    /// of lowest cost while it is empty, so that a bulk load is spread with no later copying.
    pub(super) fn improve_copies(&mut self, shard: &mut Shard) {
        let has_zone_peer = |node: &usize| self.count_zone_peers(&shard.planned, *node) > 0;
        if !(shard.is_new_tail || !shard.is_moving() && shard.planned.iter().any(has_zone_peer))
            || !shard.planned.iter().all(|node| self.is_serving(*node))
            || shard.planned.len() > shard.desired_count
        {
            return;
        }
        // The primary moves last.
        for source in shard.planned.clone().into_iter().rev() {
            let mut other_copies = shard.planned.clone();
            other_copies.retain(|node| *node != source);
            let target = self.choose_warming_node(shard, &other_copies, |node, account| {
                let nodes = other_copies.iter().copied().chain([node]);
                account.can_make_room_for(shard) && self.has_primary_room(shard, nodes)
            });
            let is_better = |target: &usize| match self.compare_zones(shard, source, *target) {
                Ordering::Equal => {
                    shard.is_new_tail && self.get_cost(*target) < self.get_cost(source)
                }
                order => order.is_lt(),
            };
            if let Some(target) = target.filter(is_better) {
                self.unplan_copy(shard, source);
                shard.warming.retain(|node| *node != source);
                self.start_warming(shard, target);
            }
        }
    }

    /// Gives the nodes equal numbers of each table's key shards, which need more RAM and CPU time than
    /// their bytes show. Only the shards of rows move for the balance of bytes.
    pub(super) fn spread_key_shards(&mut self, shards: &mut [Shard]) {
        let is_sibling = |left: &Shard, right: &Shard| {
            left.table_id == right.table_id && left.has_key_slices() == right.has_key_slices()
        };
        for shards in shards.chunk_by_mut(is_sibling).filter(|shards| shards[0].has_key_slices()) {
            let mut counts = vec![0; self.nodes.len()];
            shards.iter().flat_map(|shard| &shard.planned).for_each(|node| counts[*node] += 1);
            for shard in shards.iter_mut().filter(|shard| !shard.is_moving()) {
                let Some(source) = shard.planned.iter().copied().max_by_key(|node| counts[*node])
                else {
                    continue;
                };
                let is_eligible = |node: usize, account: &Account| {
                    let other_copies = shard.planned.iter().copied().filter(|it| *it != source);
                    counts[node] + 1 < counts[source]
                        && account.warming_count < MAX_WARMING_SHARDS_PER_NODE
                        && account.has_room_for(shard)
                        && self.compare_zones(shard, source, node).is_le()
                        && self.has_primary_room(shard, other_copies.chain([node]))
                };
                let target = self.iter_candidates(shard, &is_eligible).min_by_key(|it| counts[*it]);
                if let Some(target) = target {
                    self.unplan_copy(shard, source);
                    self.start_warming(shard, target);
                    counts[source] -= 1;
                    counts[target] += 1;
                }
            }
        }
    }

    /// Exchanges the roles of the two copies of shards of large tables, which copies nothing. It
    /// balances the load, or the bytes of those primaries while the load is light.
    pub(super) fn balance_primaries(&mut self, shards: &mut [Shard]) {
        let is_lightly_loaded = self.mean_load <= MIN_FETCHES_PER_S;
        let mut primary_bytes = vec![0.0; self.nodes.len()];
        for shard in shards.iter().filter(|shard| shard.has_siblings) {
            let primary = self.find_primary(shard, shard.planned.iter().copied());
            primary.into_iter().for_each(|node| primary_bytes[node] += shard.bytes);
        }
        for shard in shards.iter_mut().filter(|it| it.has_siblings && !it.is_home()) {
            let (&[primary, second], false) = (&shard.planned[..], shard.is_moving()) else {
                continue;
            };
            let is_better = if is_lightly_loaded || !self.has_disk_tier {
                let get_share = |node: usize, added_bytes: f64| {
                    (primary_bytes[node] + added_bytes) / self.accounts[node].capacity
                };
                get_share(primary, 0.0) > get_share(second, PRIMARY_CHANGE_MARGIN * shard.bytes)
            } else {
                let load = self.get_copy_load(shard, &shard.planned, primary)
                    - self.get_copy_load(shard, &shard.planned, second);
                let excess = self.accounts[primary].load - self.accounts[second].load;
                !self.is_balanced(primary)
                    && load > MIN_MOVE_GAIN * self.mean_load
                    && excess > PRIMARY_CHANGE_MARGIN * load
            };
            if is_better && self.has_primary_room(shard, [second].into_iter()) {
                self.charge_copies(shard, -1.0);
                shard.preferred_primary = Some(second);
                self.charge_copies(shard, 1.0);
                primary_bytes[primary] -= shard.bytes;
                primary_bytes[second] += shard.bytes;
            }
        }
    }
}
