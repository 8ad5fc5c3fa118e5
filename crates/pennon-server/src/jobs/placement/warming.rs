//! Prepares one shard before this node serves it: its table's subscription, row pages and indexes.

use std::sync::{Arc, atomic::Ordering};

use pennon_core::{Result, TableId, Version};
use pennon_transport::{decode_message, encode_message};

use super::{
    Placer, ShardSet,
    copying::{PEER_TIMEOUT, TableCopy},
};
use crate::{cluster::peers::method, tables::Table};

/// A subscription is paced as a copy of this size.
const SUBSCRIPTION_BYTES: u64 = 64 << 10;

pub struct ShardWarming<'a> {
    placer: &'a Arc<Placer>,
    table: Arc<Table>,
    shards: &'a ShardSet,
    rank: u32,
    has_versions: bool,
}

impl<'a> ShardWarming<'a> {
    /// Subscribes to the table, and waits for its row index.
    pub async fn open_table(
        placer: &'a Arc<Placer>,
        table_id: TableId,
        shards: &'a ShardSet,
        rank: u32,
    ) -> Result<Self> {
        if placer.tables.get_table(table_id).is_none() {
            placer.pages.copy_pacer.pace_bytes(SUBSCRIPTION_BYTES).await;
        }
        let table = placer.tables.open_table(table_id).await?;
        let has_versions = table.get_version() >= Version::FIRST;
        if has_versions {
            table.wait_for_index(table.get_version()).await?;
        }
        Ok(Self { placer, table, shards, rank, has_versions })
    }

    /// See [`TableCopy::check_extents`].
    pub async fn check_pages(&self) -> Option<bool> {
        if self.has_versions { self.build_copy().check_extents().await } else { Some(true) }
    }

    /// Returns whether the node now has every row page of the shard's head.
    pub async fn copy_pages(&self) -> Result<bool> {
        self.build_copy().copy_missing_extents().await
    }

    /// Unless `is_complete`, it calls `report_store_reads` before it builds a key index.
    pub async fn finish_warming(
        &self,
        is_complete: bool,
        report_store_reads: impl FnOnce(),
    ) -> Result<()> {
        let Self { placer, table, shards: (placement, shards), .. } = self;
        if self.has_versions
            && shards.iter().any(|shard_index| placement.is_key_shard(*shard_index))
            && (placement.has_key_shards() || is_key_index_used(placer, table).await)
        {
            if !is_complete {
                report_store_reads();
            }
            placer.tables.prepare_keys(table).await?;
        }
        table.is_warm.store(true, Ordering::Relaxed);
        Ok(())
    }

    fn build_copy(&self) -> TableCopy<'_> {
        let (placer, table, (placement, shards)) = (self.placer, &self.table, self.shards);
        TableCopy { placer, table, placement, shards, rank: self.rank, is_warming: true }
    }
}

/// Whether another replica has a key index, and this node should build one before it serves.
async fn is_key_index_used(placer: &Placer, table: &Table) -> bool {
    if table.get_head().definition.primary_key.is_none() {
        return false;
    }
    for node_id in placer
        .cluster
        .list_replicas(table.get_id(), None)
        .into_iter()
        .filter(|id| *id != placer.cluster.info.id)
    {
        let ask = async {
            let request = encode_message(&table.get_id())?;
            decode_message(
                &placer
                    .cluster
                    .peers
                    .call(node_id, method::HAS_KEY_INDEX, request, PEER_TIMEOUT)
                    .await?,
            )
        };
        if ask.await == Ok(true) {
            return true;
        }
    }
    false
}
