//! Random faults. Each run enables a random subset of their kinds, so that rare combinations get
//! runs of their own.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{random_bool, random_range};

use super::directories::ForeignImages;
use super::wipe_host;
use crate::catalog_server::ServerStatus;
use crate::cluster::{CACHE_IDS, Cluster, OPERATOR_ID};
use crate::environment::HostId;
use crate::environment::disk::DiskImage;
use crate::environment::network::{MessageFaults, NETWORK};
use crate::environment::store::ERROR_RATE;
use crate::environment::system::get_elapsed_ms;
use crate::history::{HISTORY, count_event};
use crate::settings::{PlantedBug, is_planted};
use crate::workload::{build_stale_delta, change_voter};

const DURATION_MS: u64 = 25_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Fault {
    Kill,
    PowerLoss,
    PowerLossEverywhere,
    GracefulStop,
    Wipe,
    Rollback,
    Corruption,
    ForeignDirectory,
    DiskError,
    DiskStall,
    Pause,
    Partition,
    OneWayPartition,
    BlockedLinks,
    MessageFaults,
    WallClockJump,
    MonotonicClockJump,
    StoreErrors,
    CacheNodeCrash,
    CacheNodePause,
    VoterReplacement,
    StaleDelta,
}

type Undo = Box<dyn FnOnce(&mut Cluster)>;

/// Adds a voter, then removes `old_id`.
struct Replacement {
    old_id: HostId,
    is_added: bool,
    operator_status: Arc<ServerStatus>,
}

struct Injector<'a> {
    cluster: &'a mut Cluster,
    foreign_images: &'a ForeignImages,
    max_damaged_count: usize,
    undo_actions: Vec<(u64, Undo)>,
    disk_images: BTreeMap<HostId, Vec<DiskImage>>,
    replacement: Option<Replacement>,
    /// Each jump of a wall clock: its host, its offset and when its readings cease to count.
    clock_jumps: Vec<(HostId, i64, u64)>,
}

pub fn inject_faults(cluster: &mut Cluster, foreign_images: &ForeignImages) -> Result<()> {
    let share = random_range(0.15..0.8);
    let all_faults = <Fault as clap::ValueEnum>::value_variants().iter().copied();
    let faults: Vec<Fault> = all_faults.filter(|_| random_bool(share)).collect();
    let max_gap_ms = 300 << random_range(0..5);
    tracing::warn!(?faults, max_gap_ms, voters = ?cluster.catalog_ids, "injecting faults");
    HISTORY.lock().has_clock_jumps = faults.contains(&Fault::WallClockJump);
    NETWORK.lock().max_latency_ms = 2 << random_range(0..4);
    let max_damaged_count = cluster.catalog_ids.len() / 2;
    let (undo_actions, disk_images, replacement) = Default::default();
    let mut injector = Injector {
        cluster,
        foreign_images,
        max_damaged_count,
        undo_actions,
        disk_images,
        replacement,
        clock_jumps: Vec::new(),
    };

    let (end_ms, mut next_fault_ms) = (get_elapsed_ms() + DURATION_MS, 0);
    while get_elapsed_ms() < end_ms {
        if let Some(&fault) =
            faults.choose(&mut rand::rng()).filter(|_| get_elapsed_ms() >= next_fault_ms)
        {
            injector.inject_fault(fault);
            next_fault_ms = get_elapsed_ms() + random_range(0..max_gap_ms);
        }
        injector.cluster.run_for(10)?;
        injector.undo_faults(get_elapsed_ms());
        injector.advance_replacement();
    }
    injector.undo_faults(u64::MAX);
    injector.finish()
}

impl Injector<'_> {
    /// The leader a third of the time.
    fn choose_voter(&self) -> HostId {
        let leader = self.cluster.find_leader().filter(|_| random_bool(0.33));
        let any_id = self.cluster.catalog_ids[random_range(0..self.cluster.catalog_ids.len())];
        leader.map_or(any_id, |(leader_id, _)| leader_id)
    }

    fn schedule_undo(&mut self, duration_ms: u64, undo: impl FnOnce(&mut Cluster) + 'static) {
        self.undo_actions.push((get_elapsed_ms() + duration_ms, Box::new(undo)));
    }

    fn undo_faults(&mut self, time_ms: u64) {
        for (_, undo) in self.undo_actions.extract_if(.., |action| action.0 <= time_ms) {
            undo(self.cluster);
        }
    }

    fn schedule_restart(&mut self, host_id: HostId, duration_ms: u64) {
        self.schedule_undo(duration_ms, move |cluster| {
            if CACHE_IDS.contains(&host_id) || cluster.catalog_ids.contains(&host_id) {
                cluster.start_host(host_id);
            }
        });
    }

    /// The promises assume that at most a minority is without its data at one time.
    fn can_damage(&self, host_id: HostId) -> bool {
        let others =
            self.cluster.hosts.iter().filter(|(id, host)| **id != host_id && host.is_damaged);
        others.count() < self.max_damaged_count
    }

    fn record_clock_jump(&mut self, host_id: HostId, offset_ms: i64, duration_ms: u64) {
        const SAMPLE_LIFETIME_MS: u64 = 3000;
        let now_ms = get_elapsed_ms();
        self.clock_jumps.retain(|(_, _, end_ms)| *end_ms > now_ms);
        self.clock_jumps.push((host_id, offset_ms, now_ms + duration_ms + SAMPLE_LIFETIME_MS));
        let is_ahead = |id: &&HostId| self.clock_jumps.iter().any(|it| it.0 == **id && it.1 > 0);
        let (voter_ids, mut history) = (&self.cluster.catalog_ids, HISTORY.lock());
        history.has_fast_clock_quorum |=
            voter_ids.iter().filter(is_ahead).count() > voter_ids.len() / 2;
        history.has_two_wrong_clocks |= self.clock_jumps.iter().any(|it| it.0 != host_id);
    }

    fn inject_fault(&mut self, fault: Fault) {
        let duration_ms = random_range(0..6000) >> random_range(0..6);
        let host_id = match fault {
            Fault::CacheNodeCrash | Fault::CacheNodePause => CACHE_IDS[random_range(0..3)],
            // The cache nodes' clocks count towards a step of catalog time. Only one is wrong.
            Fault::WallClockJump if random_bool(0.3) => CACHE_IDS[0],
            Fault::ForeignDirectory => random_range(1..=self.foreign_images.len() as HostId),
            _ => self.choose_voter(),
        };
        let host = self.cluster.get_host(host_id);
        // The operator empties a foreign directory, so no later rollback brings it back.
        let image = if host.has_foreign_directory { [].into() } else { host.disk.capture_image() };
        self.disk_images.entry(host_id).or_default().push(image);
        let is_damage = matches!(
            fault,
            Fault::Wipe | Fault::Rollback | Fault::Corruption | Fault::ForeignDirectory
        );
        if is_damage && !self.can_damage(host_id)
            || fault == Fault::ForeignDirectory && !self.cluster.catalog_ids.contains(&host_id)
        {
            return;
        }
        tracing::warn!(?fault, host_id, duration_ms, ms = get_elapsed_ms(), "injecting");
        count_event(&format!("faults.{fault:?}"));
        match fault {
            Fault::Kill | Fault::CacheNodeCrash => self.cluster.kill_host(host_id),
            Fault::PowerLoss => self.cluster.cut_power(host_id),
            Fault::PowerLossEverywhere => {
                for host_id in self.cluster.catalog_ids.clone() {
                    self.cluster.cut_power(host_id);
                    self.schedule_restart(host_id, random_range(0..=duration_ms));
                }
            }
            Fault::Wipe => wipe_host(self.cluster, host_id),
            Fault::Rollback => {
                wipe_host(self.cluster, host_id);
                let image = self.disk_images[&host_id].choose(&mut rand::rng()).cloned();
                self.cluster.get_host(host_id).disk.restore_image(image.unwrap_or_default());
            }
            Fault::Corruption => {
                self.cluster.kill_host(host_id);
                self.cluster.get_host(host_id).is_damaged = true;
                self.cluster.get_host(host_id).disk.corrupt();
            }
            Fault::ForeignDirectory => {
                wipe_host(self.cluster, host_id);
                let host = self.cluster.get_host(host_id);
                host.disk.restore_image(self.foreign_images[&host_id].clone());
                host.has_foreign_directory = true;
                self.cluster.start_host(host_id);
                self.schedule_undo(duration_ms, move |cluster| {
                    if cluster.get_host(host_id).has_foreign_directory {
                        wipe_host(cluster, host_id);
                    }
                });
            }
            Fault::GracefulStop | Fault::DiskError => return self.start_slow_stop(fault, host_id),
            _ => return self.inject_transient_fault(fault, host_id, duration_ms),
        }
        self.schedule_restart(host_id, duration_ms);
    }

    /// The process exits by itself, and is restarted once or twice after that.
    fn start_slow_stop(&mut self, fault: Fault, host_id: HostId) {
        let host = self.cluster.get_host(host_id);
        if host.process.is_none() {
            return;
        }
        match fault {
            Fault::GracefulStop => host.server.shutdown.cancel(),
            _ => host.disk.0.lock().remaining_operation_count = Some(random_range(0..40)),
        }
        let duration_ms = random_range(100..2000);
        self.schedule_undo(duration_ms, move |cluster| match random_bool(0.5) {
            true => cluster.cut_power(host_id),
            false => cluster.kill_host(host_id),
        });
        self.schedule_restart(host_id, duration_ms);
    }

    fn inject_transient_fault(&mut self, fault: Fault, host_id: HostId, duration_ms: u64) {
        let mut host_ids: Vec<HostId> = self.cluster.hosts.keys().copied().collect();
        host_ids.shuffle(&mut rand::rng());
        host_ids.sort_by_key(|&id| id != host_id);
        let (left, right) =
            host_ids.split_at(1 + random_range(0..host_ids.len() - 1) / random_range(1..4));
        let mut network = NETWORK.lock();
        let previously_blocked = network.blocked_links.clone();
        match fault {
            Fault::Partition => network.partition(left, right),
            Fault::OneWayPartition if random_bool(0.5) => network.block_links(left, right),
            Fault::OneWayPartition => network.block_links(right, left),
            Fault::BlockedLinks => {
                let links =
                    host_ids.iter().flat_map(|&from| host_ids.iter().map(move |&to| (from, to)));
                network.blocked_links.extend(links.filter(|_| random_bool(0.25)));
            }
            Fault::MessageFaults => {
                let draw_rate =
                    |max_rate| if random_bool(0.7) { random_range(0.0..max_rate) } else { 0.0 };
                let [loss, repeat, long_delay, connection_reset] =
                    [0.3, 0.5, 0.3, 0.02].map(draw_rate);
                network.faults = MessageFaults { loss, repeat, long_delay, connection_reset };
                self.schedule_undo(duration_ms * 2, |_| NETWORK.lock().faults = Default::default());
            }
            _ => {}
        }
        let blocked_links = &network.blocked_links - &previously_blocked;
        drop(network);
        self.schedule_undo(duration_ms, move |_| {
            NETWORK.lock().blocked_links.retain(|link| !blocked_links.contains(link));
        });
        match fault {
            Fault::Pause | Fault::CacheNodePause => {
                self.cluster.set_paused(host_id, true);
                let elapsed_ms = if random_bool(0.7) { duration_ms } else { 0 };
                self.schedule_undo(duration_ms, move |cluster| {
                    cluster.resume_host(host_id, elapsed_ms)
                });
            }
            Fault::MonotonicClockJump => self.cluster.resume_host(host_id, duration_ms * 4),
            Fault::WallClockJump => {
                let offset_ms = random_range(-3_600_000..3_600_000) >> random_range(0..12);
                self.cluster.get_host(host_id).clock_offset_ms = offset_ms;
                self.record_clock_jump(host_id, offset_ms, duration_ms);
                self.schedule_undo(duration_ms, move |cluster| {
                    cluster.get_host(host_id).clock_offset_ms = 0
                });
            }
            Fault::DiskStall => {
                self.cluster.get_host(host_id).disk.0.lock().stalled_until_ms =
                    get_elapsed_ms() + duration_ms;
            }
            Fault::StoreErrors => {
                *ERROR_RATE.lock() = if random_bool(0.3) { 1.0 } else { random_range(0.0..0.6) };
                self.schedule_undo(duration_ms, |_| *ERROR_RATE.lock() = 0.0);
            }
            Fault::VoterReplacement if self.replacement.is_none() => {
                self.start_replacement(host_id)
            }
            Fault::StaleDelta => drop(self.propose_stale_delta()),
            _ => {}
        }
    }

    /// Terms keep such a delta out of the log, so only an injected one reaches the parent check.
    fn propose_stale_delta(&mut self) -> Option<()> {
        let (leader_id, _) = self.cluster.find_leader()?;
        let node = self.cluster.get_node(leader_id)?;
        let history = node.list_table_histories().choose(&mut rand::rng())?.clone();
        let mut delta = build_stale_delta(&history)?;
        if is_planted(PlantedBug::SkipParentCheck) {
            let head = history.get_head();
            (delta.version, delta.parent_transaction_id) =
                (head.version.get_next(), head.transaction_id);
        }
        node.propose_without_sequencer(delta);
        Some(())
    }

    fn start_replacement(&mut self, old_id: HostId) {
        let catalog_ids = self.cluster.hosts.keys().filter(|&&id| id < CACHE_IDS[0]);
        let new_id = catalog_ids.max().map_or(0, |id| id + 1);
        self.cluster.catalog_ids.push(new_id);
        self.cluster.start_host(new_id);
        let task = change_voter(OPERATOR_ID, self.cluster.catalog_ids.clone(), new_id, true);
        let operator_status = self.cluster.start_operator_task(task);
        self.replacement = Some(Replacement { old_id, is_added: false, operator_status });
    }

    fn advance_replacement(&mut self) {
        let is_step_done = |it: &mut Replacement| it.operator_status.exit_status.lock().is_some();
        let Some(Replacement { old_id, is_added, .. }) = self.replacement.take_if(is_step_done)
        else {
            return;
        };
        if is_added {
            count_event("replaced_voters");
            self.cluster.catalog_ids.retain(|&id| id != old_id);
            self.cluster.get_host(old_id).is_damaged = false;
            // A removed node that keeps running must do no harm either.
            if random_bool(0.5) {
                self.cluster.kill_host(old_id);
            }
        } else {
            let task = change_voter(OPERATOR_ID, self.cluster.catalog_ids.clone(), old_id, false);
            let operator_status = self.cluster.start_operator_task(task);
            self.replacement = Some(Replacement { old_id, is_added: true, operator_status });
        }
    }

    fn finish(mut self) -> Result<()> {
        super::end_faults(self.cluster);
        while let Some(replacement) = &self.replacement {
            let status = replacement.operator_status.clone();
            self.cluster.wait_until("the voter is replaced", 30_000, |_| {
                status.exit_status.lock().is_some()
            })?;
            self.advance_replacement();
        }
        Ok(())
    }
}
