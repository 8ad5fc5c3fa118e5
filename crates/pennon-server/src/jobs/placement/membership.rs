//! How a node joins the cluster, and hands its tables over before it stops.

use std::{sync::Arc, time::Duration};

use pennon_core::{Result, error};
use pennon_proto::catalog::Command;
use tokio::time::{sleep, timeout};

use super::Placer;
use crate::cluster::ClusterView;

const CATALOG_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Returns once the node has the cluster's metadata.
pub async fn join_cluster(cluster: &ClusterView, drain_timeout_s: u64) {
    while let Err(error) = try_join_cluster(cluster, drain_timeout_s).await {
        tracing::warn!(%error, "waiting for the catalog");
        sleep(CATALOG_RETRY_DELAY).await;
    }
}

async fn try_join_cluster(cluster: &ClusterView, drain_timeout_s: u64) -> Result<()> {
    cluster.catalog.pass_read_barrier().await?;
    // A node that drains when it stops takes tables again when it starts.
    let node_id = cluster.info.id;
    let is_draining = cluster
        .catalog
        .get_metadata()
        .cache_nodes
        .get(&node_id)
        .is_some_and(|info| info.is_draining);
    if is_draining && drain_timeout_s > 0 {
        cluster.catalog.execute(Command::SetDraining { node_id, is_draining: false }).await?;
    }
    Ok(())
}

/// Returns once the node holds what its disk and its peers can give it, or after `warming_timeout_s`.
pub async fn wait_until_warm(placer: &Placer, warming_timeout_s: u64) {
    let mut is_warm = placer.is_warm.subscribe();
    let warming = is_warm.wait_for(|is_warm| *is_warm);
    match timeout(Duration::from_secs(warming_timeout_s), warming).await {
        Ok(_) => tracing::info!("the node is warm"),
        Err(_) => tracing::warn!(warming_timeout_s, "reporting ready before all tables are warm"),
    }
}

/// Serves until other nodes have warmed this node's tables, or until `drain_timeout_s`.
pub async fn drain_tables(cluster: &ClusterView, drain_timeout_s: u64) {
    if drain_timeout_s == 0 {
        return;
    }
    let node_id = cluster.info.id;
    let drain = async {
        cluster.catalog.execute(Command::SetDraining { node_id, is_draining: true }).await?;
        let mut metadata = cluster.catalog.watch_metadata();
        let is_drained = |metadata: &Arc<pennon_core::ClusterMetadata>| {
            !metadata.placements.values().any(|placement| super::is_placed(placement, node_id))
        };
        metadata.wait_for(is_drained).await.map(drop).map_err(|cause| error!(Internal, "{cause}"))
    };
    match timeout(Duration::from_secs(drain_timeout_s), drain).await {
        Ok(Ok(())) => tracing::info!("all tables have moved to other nodes"),
        Ok(Err(error)) => tracing::warn!(%error, "cannot drain the node"),
        Err(_) => tracing::warn!("stopping before all tables have moved to other nodes"),
    }
}
