//! A fetch from a table with several shards: one request to each node that has some of its rows.
//! A get first turns its keys into row ids, on shard 0 or on each node that has some of them.
//!
//! The first reply names the version, and all other requests pin it.

use futures::future::try_join_all;
use pennon_core::{KeyList, NodeId, Result, RowId, TablePlacement, error};
use pennon_index::KeyDigest;
use pennon_proto::service::{
    FetchReply, FetchReplyEncoder, FetchRequest, RowSelector, VersionSelector, method,
};
use smallvec::SmallVec;

use crate::{Table, request::ReplicaChoice};

type NodeReply = (FetchReply, NodeId);

/// The rows that one node is asked for.
struct RowGroup {
    /// That node, then the other replicas of the first row. Those forward the rows that they lack.
    replicas: SmallVec<[NodeId; 4]>,
    rows: RowSelector,
}

impl RowGroup {
    fn find_min_row_id(&self) -> Option<RowId> {
        let RowSelector::RowIds(row_ids) = &self.rows else { return None };
        row_ids.iter().copied().min()
    }
}

impl Table {
    pub(crate) async fn fetch_from_shards(
        &self,
        request: &FetchRequest,
        placement: &TablePlacement,
    ) -> Result<NodeReply> {
        let (key_replicas, choice) = (placement.get_replicas(0), ReplicaChoice::LeastBusy);
        match &request.rows {
            RowSelector::RowIds(row_ids) if row_ids.is_empty() => {
                self.send_fetch(method::FETCH, request, key_replicas, choice).await
            }
            RowSelector::RowIds(row_ids) => {
                let row_ids = row_ids.iter().copied().map(Some);
                self.take_from_shards(request, request.version, row_ids, placement).await
            }
            RowSelector::Keys(keys) => {
                let (reply, node_id) = match placement.has_key_shards() && !keys.is_empty() {
                    true => self.resolve_keys(request, keys, placement).await?,
                    false => {
                        self.send_fetch(method::RESOLVE_KEYS, request, key_replicas, choice).await?
                    }
                };
                if reply.iter_rows().all(|row| row.is_none()) {
                    return Ok((reply, node_id));
                }
                let version = VersionSelector::Pinned(reply.header.version);
                let row_ids: Vec<_> = reply.iter_rows().map(|row| Some(row?.0)).collect();
                self.take_from_shards(request, version, row_ids.into_iter(), placement).await
            }
        }
    }

    /// `keys` is not empty.
    async fn resolve_keys(
        &self,
        request: &FetchRequest,
        keys: &KeyList,
        placement: &TablePlacement,
    ) -> Result<NodeReply> {
        let mut groups = Vec::new();
        let add_key = |key: &[u8]| {
            let shard_index = placement.get_key_shard_index(KeyDigest::new(key).get_slice());
            let empty_rows = RowSelector::Keys(KeyList::default());
            let index =
                self.assign_group(&mut groups, placement.get_replicas(shard_index), empty_rows);
            if let RowSelector::Keys(keys) = &mut groups[index].rows {
                keys.push_encoded(key);
            }
            Some(index)
        };
        let group_indexes: Vec<_> = keys.iter().map(add_key).collect();
        self.fetch_groups(method::RESOLVE_KEYS, request, request.version, groups, &group_indexes)
            .await
    }

    /// At least one of `row_ids` is `Some`. The others are absent rows.
    async fn take_from_shards(
        &self,
        request: &FetchRequest,
        version: VersionSelector,
        row_ids: impl Iterator<Item = Option<RowId>>,
        placement: &TablePlacement,
    ) -> Result<NodeReply> {
        let mut groups = Vec::new();
        let mut add_row_id = |row_id: RowId| {
            let replicas = placement.get_replicas(placement.get_shard_index(row_id));
            let index = self.assign_group(&mut groups, replicas, RowSelector::RowIds(Vec::new()));
            if let RowSelector::RowIds(row_ids) = &mut groups[index].rows {
                row_ids.push(row_id);
            }
            index
        };
        let group_indexes: Vec<_> = row_ids.map(|row_id| row_id.map(&mut add_row_id)).collect();
        self.fetch_groups(method::FETCH, request, version, groups, &group_indexes).await
    }

    /// `groups` is not empty. `group_indexes` names the group of each row of the result.
    async fn fetch_groups(
        &self,
        method: u8,
        request: &FetchRequest,
        mut version: VersionSelector,
        mut groups: Vec<RowGroup>,
        group_indexes: &[Option<usize>],
    ) -> Result<NodeReply> {
        let fetch_group = |RowGroup { replicas, rows }, version| async move {
            let columns = request.columns.clone();
            let request = FetchRequest { version, rows, columns, ..*request };
            self.send_fetch(method, &request, &replicas, ReplicaChoice::First).await
        };
        let mut first_reply = None;
        if !matches!(version, VersionSelector::Pinned(_)) {
            // A node refuses a row id below `reused_row_id_end` only in a request that is not pinned.
            let index = (0..groups.len()).min_by_key(|&index| groups[index].find_min_row_id());
            let index = index.unwrap_or_default();
            let reply = fetch_group(groups.remove(index), version).await?;
            version = VersionSelector::Pinned(reply.0.header.version);
            first_reply = Some((index, reply));
        }
        let fetches = groups.into_iter().map(|group| fetch_group(group, version));
        let mut replies = try_join_all(fetches).await?;
        if let Some((index, reply)) = first_reply {
            replies.insert(index, reply);
        }
        Ok((merge_replies(&replies, group_indexes)?, replies[0].1))
    }

    /// The index of the group of one of `replicas`, which starts with `empty_rows` if it is new. Among
    /// equal replicas it prefers one that gets a request anyway.
    fn assign_group(
        &self,
        groups: &mut Vec<RowGroup>,
        replicas: &[NodeId],
        empty_rows: RowSelector,
    ) -> usize {
        let router = &self.client.router;
        let nodes = router.nodes.load();
        let is_asked = |id: &&NodeId| {
            groups.iter().any(|group| group.replicas.first() == Some(id))
                && nodes.get(id).is_some_and(|node| node.is_responsive())
        };
        let node_id = match replicas.iter().find(is_asked) {
            Some(node_id) if !router.is_second_copy_spared(replicas) => Some(*node_id),
            _ => (router.select_replica(&nodes, replicas, ReplicaChoice::Default, &[]))
                .map_or(replicas.first().copied(), |node| Some(node.id)),
        };
        let index = groups.iter().position(|group| group.replicas.first().copied() == node_id);
        index.unwrap_or_else(|| {
            let other_ids = replicas.iter().copied().filter(|id| Some(*id) != node_id);
            let replicas = node_id.into_iter().chain(other_ids).collect();
            groups.push(RowGroup { replicas, rows: empty_rows });
            groups.len() - 1
        })
    }
}

/// Takes each row of the result from the reply that `reply_indexes` names.
fn merge_replies(replies: &[NodeReply], reply_indexes: &[Option<usize>]) -> Result<FetchReply> {
    let mut encoder = FetchReplyEncoder::new(&replies[0].0.header, reply_indexes.len());
    let mut rows: Vec<_> = replies.iter().map(|(reply, _)| reply.iter_rows()).collect();
    for &index in reply_indexes {
        let row = index.map_or(Some(None), |index| rows[index].next());
        match row.ok_or_else(|| error!(Internal, "a fetch reply has too few rows"))?.zip(index) {
            Some(((row_id, row), index)) => {
                encoder.push_row(row_id, replies[index].0.share_row(row))
            }
            None => encoder.push_absent(),
        }
    }
    let mut reply = FetchReply::decode(encoder.finish().into_bytes())?;
    reply.is_miss = replies.iter().any(|(reply, _)| reply.is_miss);
    Ok(reply)
}
