//! Prepares one shard before this node serves it: its table's subscription, row pages and indexes.

use std::{
    pin::pin,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use pennon_core::{Result, TableId, Version};
use pennon_transport::{decode_message, encode_message};
use tokio::{sync::OwnedSemaphorePermit, time::timeout};

use super::{
    Placer, ShardSet,
    copying::{PEER_TIMEOUT, TableCopy},
};
use crate::{cluster::peers::method, pages::MIN_COLUMN_READ_BYTES, tables::Table};

/// A subscription is paced as a copy of this size.
const SUBSCRIPTION_BYTES: u64 = 64 << 10;
/// A read of the node's own disk is paced as a copy of this share of its size, as a divisor.
const LOCAL_READ_DIVISOR: u64 = 4;
const MAX_PACED_KEY_BYTES: u64 = 16 << 20;
/// A key index that takes longer is large or waits for the store, and the next shard starts beside it.
const KEY_PERMIT_TIMEOUT: Duration = Duration::from_millis(20);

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

    /// Unless `is_complete`, it calls `report_store_reads` before it builds a key index. `permit`
    /// bounds the builds that read the disk at a time.
    pub async fn finish_warming(
        &self,
        is_complete: bool,
        permit: OwnedSemaphorePermit,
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
            if !table.has_used_keys() {
                placer.pages.copy_pacer.pace_bytes(self.estimate_key_read_bytes()).await;
            }
            let mut build = pin!(placer.tables.prepare_keys(table));
            let early_result = timeout(KEY_PERMIT_TIMEOUT, &mut build).await;
            drop(permit);
            match early_result {
                Ok(result) => result?,
                Err(_) => build.await?,
            }
        }
        table.is_warm.store(true, Ordering::Relaxed);
        Ok(())
    }

    /// The keys of a small fragment are read from its rows.
    fn estimate_key_read_bytes(&self) -> u64 {
        let head = self.table.get_head();
        let sizes = head.fragments.values().map(|state| state.fragment.get_size_bytes());
        let size_bytes: u64 = sizes.filter(|size_bytes| *size_bytes < MIN_COLUMN_READ_BYTES).sum();
        MAX_PACED_KEY_BYTES.min(size_bytes / LOCAL_READ_DIVISOR)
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
