//! Random faults on a local cluster. The catalog, the cache nodes and the store fail independently.
//!
//! The catalog never loses more than a minority of its disks at a time, as the promises assume:
//! each of its faults waits until every voter is readmitted.

use std::{collections::BTreeSet, fs, ops::Range, path::Path};

use anyhow::{Context, Result};
use futures::future::{OptionFuture, join_all, try_join_all};
use pennon_core::NodeId;
use pennon_dev::Role;
use pennon_proto::catalog::Command;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde::Serialize;

use super::HistoryRun;
use crate::{
    clock::sleep_for,
    deployment::LocalDeployment,
    service::{retry_transient, wait_for_voters},
};

const FAULT_DURATION_S: Range<f64> = 0.5..6.0;
const CATCH_UP_DURATION_S: Range<f64> = 0.0..0.5;
const FAULT_GAP_S: Range<f64> = 1.0..5.0;
const LEADER_ZONE_PROBABILITY: f64 = 0.7;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum FaultKind {
    KillLeader,
    /// SIGTERM
    StopLeader,
    PauseLeader,
    IsolateLeader,
    /// The leader and one cache node are cut off from the other catalog nodes
    PartitionMinority,
    WipeLeader,
    WipeFollower,
    /// A voter returns with an earlier copy of its disk
    RollBackVoter,
    /// The leader is killed while a wiped follower catches up
    InterruptCatchUp,
    PauseMajority,
    KillCatalog,
    /// Every node of one zone, most often the leader's
    KillZone,
    PauseZone,
    /// The zone receives nothing on its links with a catalog node at one end
    CutZoneInbound,
    /// The zone sends nothing on those links
    CutZoneOutbound,
    /// Every node of the zone returns with an earlier copy of its disk
    RollBackZone,
    KillCache,
    /// SIGTERM
    StopCache,
    WipeCache,
    /// A cache node returns with an earlier copy of its disk
    RollBackCache,
    PauseCache,
    /// A cache node's tables move away and back
    DrainCache,
    WipeAllCaches,
    /// Every request fails, and half of the failed writes take effect
    StoreOutage,
    StoreErrors,
    SlowStore,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Component {
    Catalog,
    Cache,
    Store,
}

impl FaultKind {
    fn is_zone_fault(self) -> bool {
        use FaultKind::*;
        matches!(self, KillZone | PauseZone | CutZoneInbound | CutZoneOutbound | RollBackZone)
    }

    fn get_component(self) -> Component {
        match self {
            Self::KillCache
            | Self::StopCache
            | Self::RollBackCache
            | Self::WipeCache
            | Self::PauseCache
            | Self::DrainCache
            | Self::WipeAllCaches => Component::Cache,
            Self::StoreOutage | Self::StoreErrors | Self::SlowStore => Component::Store,
            _ => Component::Catalog,
        }
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Fault {
    pub kind: FaultKind,
    pub node_ids: Vec<NodeId>,
    /// From when the fault had taken effect to just before it was undone.
    pub interval_s: Range<f64>,
}

impl Fault {
    pub fn is_quorum_loss(&self) -> bool {
        matches!(self.kind, FaultKind::PauseMajority | FaultKind::KillCatalog)
    }
}

/// Injects faults of `kinds` until `end_s`, and undoes them. Each component's faults come in
/// shuffled rounds, so a long enough run has every kind.
pub async fn inject_faults(
    run: &HistoryRun,
    local: &LocalDeployment,
    kinds: &[FaultKind],
    seed: u64,
    end_s: f64,
) -> Result<()> {
    let components = [(Component::Catalog, 1.0), (Component::Cache, 2.0), (Component::Store, 5.0)];
    // One fault at a time stops and starts cache nodes.
    let cache_lock = &tokio::sync::Mutex::new(());
    let injections = (0..).zip(components).map(|(index, (component, gap_factor))| async move {
        let mut injector = Injector {
            run,
            local,
            random: StdRng::seed_from_u64(seed.wrapping_mul(3).wrapping_add(index)),
        };
        let mut round: Vec<FaultKind> = Vec::new();
        loop {
            if round.is_empty() {
                round.extend(kinds.iter().filter(|kind| kind.get_component() == component));
            }
            let start_s = run.get_time_s() + gap_factor * injector.random.random_range(FAULT_GAP_S);
            if round.is_empty() || start_s >= end_s {
                return anyhow::Ok(());
            }
            sleep_for(start_s - run.get_time_s().min(start_s)).await;
            let kind = round.swap_remove(injector.random.random_range(0..round.len()));
            let needs_lock = kind.is_zone_fault() || component == Component::Cache;
            let _guard = OptionFuture::from(needs_lock.then(|| cache_lock.lock())).await;
            injector.inject_fault(kind).await.with_context(|| format!("cannot inject {kind:?}"))?;
        }
    });
    // An error of one component must not leave another one's fault in force.
    join_all(injections).await.into_iter().collect()
}

struct Injector<'a> {
    run: &'a HistoryRun,
    local: &'a LocalDeployment,
    random: StdRng,
}

impl Injector<'_> {
    fn choose_node(&mut self, node_ids: &[NodeId]) -> NodeId {
        *node_ids.choose(&mut self.random).expect("the role has a node")
    }

    async fn choose_targets(&mut self, kind: FaultKind) -> Result<Vec<NodeId>> {
        let [catalog_ids, cache_ids] =
            [Role::Catalog, Role::Cache].map(|role| self.local.cluster.get_node_ids(role));
        match kind.get_component() {
            Component::Store => return Ok(Vec::new()),
            Component::Cache if kind == FaultKind::WipeAllCaches => return Ok(cache_ids),
            Component::Cache => return Ok(vec![self.choose_node(&cache_ids)]),
            Component::Catalog => {}
        }
        let leader_id =
            wait_for_voters(self.run.get_client()).await?.leader_id.context("no leader")?;
        let follower_ids: Vec<_> =
            catalog_ids.iter().copied().filter(|id| *id != leader_id).collect();
        Ok(match kind {
            FaultKind::PartitionMinority => vec![leader_id, self.choose_node(&cache_ids)],
            FaultKind::WipeFollower => vec![self.choose_node(&follower_ids)],
            FaultKind::RollBackVoter => vec![self.choose_node(&catalog_ids)],
            FaultKind::PauseMajority => catalog_ids
                .sample(&mut self.random, catalog_ids.len().div_ceil(2))
                .copied()
                .collect(),
            FaultKind::InterruptCatchUp => vec![leader_id, self.choose_node(&follower_ids)],
            FaultKind::KillCatalog => catalog_ids,
            _ if kind.is_zone_fault() => {
                let is_leader_zone = self.random.random_bool(LEADER_ZONE_PROBABILITY);
                let voter_id =
                    if is_leader_zone { leader_id } else { self.choose_node(&follower_ids) };
                self.local.cluster.list_zone_nodes(voter_id)
            }
            _ => vec![leader_id],
        })
    }

    async fn set_draining(&self, node_id: NodeId, is_draining: bool) -> Result<()> {
        let execute =
            || self.run.get_client().execute(Command::SetDraining { node_id, is_draining });
        Ok(retry_transient(execute).await.map(drop)?)
    }

    async fn inject_fault(&mut self, kind: FaultKind) -> Result<()> {
        use FaultKind::*;
        let (local, cluster, node_ids) =
            (self.local, &self.local.cluster, self.choose_targets(kind).await?);
        let duration_s = self.random.random_range(FAULT_DURATION_S);
        let behavior = local.store.get_behavior().await?;
        let hold_fault = self.run.hold_fault(kind, &node_ids, sleep_for(duration_s));
        match kind {
            PauseLeader | PauseMajority | PauseZone | PauseCache => {
                node_ids.iter().try_for_each(|&id| cluster.pause_node(id))?;
                hold_fault.await;
                return node_ids.iter().try_for_each(|&id| cluster.resume_node(id));
            }
            IsolateLeader | PartitionMinority => {
                local.set_partition(node_ids.iter().copied().collect());
                hold_fault.await;
                local.set_partition(BTreeSet::new());
                return Ok(());
            }
            CutZoneInbound | CutZoneOutbound => {
                local.cut_one_direction(node_ids.iter().copied().collect(), kind == CutZoneInbound);
                hold_fault.await;
                local.set_partition(BTreeSet::new());
                return Ok(());
            }
            DrainCache => {
                self.set_draining(node_ids[0], true).await?;
                hold_fault.await;
                return self.set_draining(node_ids[0], false).await;
            }
            InterruptCatchUp => {
                local.destroy_node(node_ids[1]).await?;
                cluster.start_node(node_ids[1])?;
                sleep_for(self.random.random_range(CATCH_UP_DURATION_S)).await;
                cluster.kill_node(node_ids[0]).await?;
                hold_fault.await;
                return cluster.start_node(node_ids[0]);
            }
            StoreOutage => {
                local.update_store_behavior(|behavior| behavior.error_rate = 1.0).await?
            }
            StoreErrors => {
                local.update_store_behavior(|behavior| behavior.error_rate = 0.4).await?
            }
            SlowStore => {
                local
                    .update_store_behavior(|behavior| behavior.latency_ms = [100.0, 2000.0])
                    .await?
            }
            StopLeader | StopCache => cluster.stop_node(node_ids[0]).await?,
            KillLeader | KillCatalog | KillZone | KillCache => {
                drop(try_join_all(node_ids.iter().map(|&id| cluster.kill_node(id))).await?)
            }
            WipeLeader | WipeFollower | WipeCache | WipeAllCaches => {
                try_join_all(node_ids.iter().map(|&id| local.destroy_node(id))).await?;
            }
            RollBackVoter | RollBackZone | RollBackCache => {
                let roll_back = |&id| roll_back_disk(local, id, sleep_for(duration_s));
                try_join_all(node_ids.iter().map(roll_back)).await?;
            }
        }
        hold_fault.await;
        if kind.get_component() == Component::Store {
            local.store.set_behavior(behavior).await?;
        }
        node_ids.iter().try_for_each(|&id| cluster.start_node(id))
    }
}

/// Copies a node's disk, lets it run during `progress`, kills it, and puts the copy back.
async fn roll_back_disk(
    local: &LocalDeployment,
    node_id: NodeId,
    progress: impl Future<Output = ()>,
) -> Result<()> {
    let data_dir = local.get_data_dir(node_id)?;
    let backup_dir = data_dir.with_extension("backup");
    // A cache node without a disk tier has no directory.
    fs::create_dir_all(&data_dir)?;
    local.cluster.pause_node(node_id)?;
    sleep_for(super::SIGNAL_DELAY_S).await;
    let directories = (data_dir.clone(), backup_dir.clone());
    tokio::task::spawn_blocking(move || copy_directory(&directories.0, &directories.1)).await??;
    local.cluster.resume_node(node_id)?;
    progress.await;
    local.destroy_node(node_id).await?;
    Ok(fs::rename(&backup_dir, &data_dir)?)
}

fn copy_directory(source: &Path, target: &Path) -> std::io::Result<()> {
    fs::create_dir_all(target)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            copy_directory(&entry.path(), &target.join(entry.file_name()))?;
        } else {
            fs::copy(entry.path(), target.join(entry.file_name()))?;
        }
    }
    Ok(())
}
