//! A workload's events, and the times that they cover.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Workload;

/// A degraded second still belongs to an event that was undone this long before it.
const ATTRIBUTION_MARGIN_S: f64 = 10.0;

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Event {
    pub at_s: f64,
    pub action: Action,
    pub duration_s: Option<f64>,
    #[serde(default)]
    pub value: f64,
    pub degraded_s: Option<usize>,
    pub pinned_degraded_s: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    ReadRate,
    WriteRate,
    Scan,
    StoreLatency,
    StoreErrors,
    ShiftTables,
    KillCache,
    WipeCache,
    KillLeader,
    PauseLeader,
    IsolateLeader,
    KillZone,
    PauseZone,
    SlowLeader,
    SlowCache,
    AddCache,
    DrainCache,
    RestartNodes,
}

impl Action {
    /// Whether it changes the nodes of the service.
    pub fn acts_on_nodes(self) -> bool {
        self.is_node_fault()
            || matches!(self, Self::AddCache | Self::DrainCache | Self::RestartNodes)
    }

    fn is_node_fault(self) -> bool {
        matches!(self, Self::KillCache | Self::WipeCache | Self::SlowCache)
            || self.is_leader_fault()
    }

    pub fn is_leader_fault(self) -> bool {
        matches!(
            self,
            Self::KillLeader | Self::PauseLeader | Self::IsolateLeader | Self::SlowLeader
        ) || self.is_zone_fault()
    }

    pub fn is_zone_fault(self) -> bool {
        matches!(self, Self::KillZone | Self::PauseZone)
    }

    /// Such an action is never undone, and has no duration.
    pub fn is_permanent(self) -> bool {
        matches!(self, Self::WipeCache | Self::AddCache | Self::DrainCache)
    }
}

impl Event {
    fn opens_recovery_window(&self) -> bool {
        (self.action == Action::ShiftTables || self.action.is_node_fault())
            && self.degraded_s.is_none()
    }

    /// Whether `second` of the measured period may belong to the event.
    fn covers_second(&self, second: usize) -> bool {
        let duration_s = self.duration_s.filter(|_| !self.action.is_permanent());
        let undone_at_s = self.at_s + duration_s.unwrap_or(f64::INFINITY);
        self.at_s < second as f64 + 1.0 && second as f64 <= undone_at_s + ATTRIBUTION_MARGIN_S
    }
}

/// Times are seconds on the run clock, which starts at 0 with the warm-up.
impl Workload {
    pub fn get_event_interval(&self, event: &Event) -> Range<f64> {
        let start_s = self.warmup_s + event.at_s;
        start_s..event.duration_s.map_or(f64::INFINITY, |duration_s| start_s + duration_s)
    }

    pub fn find_active_event(&self, action: Action, time_s: f64) -> Option<&Event> {
        self.events.iter().find(|event| {
            event.action == action && self.get_event_interval(event).contains(&time_s)
        })
    }

    pub fn has_event(&self, action: Action) -> bool {
        self.events.iter().any(|event| event.action == action)
    }

    pub fn touches_recovery_window(&self, scheduled_s: f64, finished_s: f64) -> bool {
        self.events.iter().filter(|event| event.opens_recovery_window()).any(|event| {
            let start_s = self.get_event_interval(event).start;
            scheduled_s <= start_s + self.pass.recovery_s && finished_s >= start_s
        })
    }

    /// The index of the latest event that covers `second` of the measured period, among those for
    /// which `has_limit` holds.
    pub fn find_event_of_second(
        &self,
        second: usize,
        has_limit: fn(&Event) -> bool,
    ) -> Option<usize> {
        let events = self.events.iter().enumerate();
        let events = events.filter(|(_, event)| has_limit(event) && event.covers_second(second));
        events.max_by(|left, right| left.1.at_s.total_cmp(&right.1.at_s)).map(|(index, _)| index)
    }

    pub fn count_added_cache_nodes(&self) -> usize {
        let is_addition =
            |event: &&Event| event.action == Action::AddCache && event.at_s < self.duration_s;
        self.events.iter().filter(is_addition).map(|event| event.value as usize).sum()
    }
}
