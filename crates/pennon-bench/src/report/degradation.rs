//! Degraded seconds, and the events to which they belong.

use serde::Serialize;

use crate::{
    latency::Latencies,
    statistics::Timeline,
    workload::{Action, Event, Workload},
};

#[derive(Serialize)]
pub struct EventReport {
    pub action: Action,
    pub start_s: f64,
    pub end_s: f64,
    /// The number of degraded seconds that belong to the event, and its limit.
    pub degraded_s: usize,
    pub max_degraded_s: Option<usize>,
    pub pinned_degraded_s: usize,
    pub max_pinned_degraded_s: Option<usize>,
    pub seconds: Vec<DegradedSecond>,
    pub pinned_seconds: Vec<DegradedSecond>,
}

#[derive(Clone, Copy, Serialize)]
pub struct DegradedSecond {
    pub time_s: usize,
    /// The shares of the second's fetches that were late, and that were late misses.
    pub late_share: f64,
    pub late_miss_share: f64,
}

/// Each degraded second, with the index of its event.
type AttributedSeconds = Vec<(DegradedSecond, Option<usize>)>;

/// An `event_index` of `None` selects the seconds that belong to no event.
pub(super) fn list_seconds_of(
    seconds: &AttributedSeconds,
    event_index: Option<usize>,
) -> Vec<DegradedSecond> {
    seconds.iter().filter(|it| it.1 == event_index).map(|it| it.0).collect()
}

pub(super) struct Degradation {
    pub seconds: AttributedSeconds,
    /// The same among pinned fetches alone.
    pinned_seconds: AttributedSeconds,
}

impl Degradation {
    pub fn new(workload: &Workload, timeline: &Timeline, pinned_timeline: &Timeline) -> Self {
        let list_seconds = |timeline: &Timeline, has_limit: fn(&Event) -> bool| {
            let seconds = timeline.seconds.iter().enumerate().filter(|it| it.1.is_degraded());
            let seconds = seconds.map(|(time_s, second)| {
                let [late_share, late_miss_share] = [second.late_count, second.late_miss_count]
                    .map(|count| count as f64 / second.count_requests() as f64);
                let second = DegradedSecond { time_s, late_share, late_miss_share };
                (second, workload.find_event_of_second(time_s, has_limit))
            });
            seconds.collect()
        };
        Self {
            seconds: list_seconds(timeline, |event| event.degraded_s.is_some()),
            pinned_seconds: list_seconds(pinned_timeline, |event| {
                event.degraded_s.or(event.pinned_degraded_s).is_some()
            }),
        }
    }

    /// The latencies that count toward a p99, for each second of `timeline`. A degraded second of an
    /// event has none.
    pub fn list_counted_latencies<'a>(&self, timeline: &'a Timeline) -> Vec<Option<&'a Latencies>> {
        let mut latencies = Vec::from_iter(timeline.seconds.iter().map(|it| Some(&it.counted)));
        for (second, _) in self.seconds.iter().filter(|(_, event_index)| event_index.is_some()) {
            latencies[second.time_s] = None;
        }
        latencies
    }

    /// Reports the events that start in the measured period.
    pub fn report_events(&self, workload: &Workload) -> Vec<EventReport> {
        let events =
            workload.events.iter().enumerate().filter(|it| it.1.at_s < workload.duration_s);
        let report_event = |(index, event): (usize, &Event)| {
            let [seconds, pinned_seconds] =
                [&self.seconds, &self.pinned_seconds].map(|it| list_seconds_of(it, Some(index)));
            let duration_s = match event.action.is_permanent() {
                true => 0.0,
                false => event.duration_s.unwrap_or(workload.duration_s),
            };
            EventReport {
                action: event.action,
                start_s: event.at_s,
                end_s: (event.at_s + duration_s).min(workload.duration_s),
                degraded_s: seconds.len(),
                max_degraded_s: event.degraded_s,
                pinned_degraded_s: pinned_seconds.len(),
                max_pinned_degraded_s: event.pinned_degraded_s,
                seconds,
                pinned_seconds,
            }
        };
        events.map(report_event).collect()
    }
}

#[cfg(test)]
mod tests {
    use crate::{
        protocol::ReadOptions,
        report::{Measurements, Report},
        statistics::{FetchStatistics, RequestResult, Timeline, Timing},
        workload::WorkloadSource,
    };

    const WORKLOAD: &str = "warmup_s = 0
        event = [
            {at_s = 5.5, duration_s = 4.5, action = 'pause_zone', degraded_s = 2, pinned_degraded_s = 0},
            {at_s = 30, duration_s = 5, action = 'kill_leader', degraded_s = 1},
            {at_s = 40, action = 'drain_cache', degraded_s = 1},
        ]";

    /// Each second has 500 latest and 500 pinned fetches. An entry of `late_fetches` is a second,
    /// whether its late fetches are pinned, their number, and their result after 20 ms.
    fn report_run(late_fetches: &[(usize, bool, usize, RequestResult)]) -> Report {
        let workload = WorkloadSource(WORKLOAD.into()).parse_workload().unwrap();
        let mut fetches = FetchStatistics::new(&workload);
        for (second, is_pinned) in (0..60).flat_map(|second| [(second, false), (second, true)]) {
            let entry = late_fetches.iter().find(|it| (it.0, it.1) == (second, is_pinned));
            for index in 0..500 {
                let (latency_s, result) = (entry.filter(|it| index < it.2))
                    .map_or((0.001, RequestResult::Success), |it| (0.02, it.3));
                let scheduled_s = second as f64 + 0.49;
                let timing = Timing { scheduled_s, finished_s: scheduled_s + latency_s };
                fetches.select_timeline(is_pinned).record_request(&workload, timing, result);
            }
        }
        let mut measurements = Measurements { fetches, ..Measurements::default() };
        measurements.commits.timeline = Timeline::new(&workload);
        Report::new("w".into(), ReadOptions::default(), &workload, measurements)
    }

    #[test]
    fn degraded_second_belongs_to_the_latest_event_that_covers_it() {
        let slow_seconds = [4, 5, 20, 21, 39, 40, 59];
        let mut late_fetches =
            slow_seconds.map(|it| (it, false, 11, RequestResult::Success)).to_vec();
        // Exactly 1% is not degraded.
        late_fetches.push((31, false, 10, RequestResult::Success));

        let report = report_run(&late_fetches);

        assert_eq!((report.degraded_s, report.noise_degraded_s), (7, 2));
        assert!(report.events.iter().map(|event| event.degraded_s).eq([2, 1, 2]));
        assert!(
            report.series.iter().filter(|it| it.is_degraded).map(|it| it.time_s).eq(slow_seconds)
        );
        assert_eq!(report.failures, ["degraded s of DrainCache at 40 s: 2 (limit 1)"]);
        assert!(report.to_string().contains("  DrainCache at 40 s: 2 [40:1 59:1], pinned 0\n"));
    }

    #[test]
    fn only_degraded_seconds_of_events_are_left_out_of_the_p99s() {
        let report = report_run(&[5, 6].map(|second| (second, false, 500, RequestResult::Success)));
        assert!(report.passed && report.fetch_p99_ms.max(report.latest_p99_ms) < 2.0);

        let report = report_run(&[1, 2].map(|second| (second, false, 500, RequestResult::Success)));
        assert!(!report.passed && report.fetch_p99_ms.min(report.latest_p99_ms) > 15.0);
        assert!(report.pinned_p99_ms < 2.0);
    }

    #[test]
    fn failed_fetches_count_although_the_event_has_a_limit() {
        let report = report_run(&[(5, false, 500, RequestResult::Failure)]);
        assert_eq!(report.failures, ["failed fetches 500 (limit 6)"]);
    }

    #[test]
    fn pinned_fetches_have_their_own_degraded_seconds() {
        let report = report_run(&[(6, true, 6, RequestResult::Success)]);
        assert_eq!(report.degraded_s, 0);
        assert_eq!(report.failures, ["pinned degraded s of PauseZone at 5.5 s: 1 (limit 0)"]);
    }
}
