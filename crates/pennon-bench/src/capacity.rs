//! `pennon bench capacity`: the highest rate that passes, to within 5%, for several seeds.

use anyhow::{Result, ensure};
use serde::Serialize;

use crate::{Verdict, report::Report, run::WorkloadArguments};

const PRECISION: f64 = 1.05;
/// The search gives up outside this factor of the starting rate.
const MAX_SCALE: f64 = 1024.0;
/// An inconclusive run is repeated, this many times at most in one search.
const MAX_INCONCLUSIVE_RUN_COUNT: usize = 5;

#[derive(Debug, clap::Args)]
pub struct CapacityArguments {
    /// Raises only write.rate, for commit capacity
    #[arg(long)]
    commits: bool,
    /// Seeds to search with, counting up from the workload's
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..))]
    seeds: u64,
    #[command(flatten)]
    pub workload: WorkloadArguments,
}

#[derive(Serialize)]
struct SeedResult {
    seed: u64,
    /// 0 if no rate passes.
    rate: f64,
    /// The run at that rate.
    report: Option<Report>,
}

/// Brackets the highest passing scale, and then bisects the bracket geometrically.
struct Search {
    highest_passing: Option<f64>,
    lowest_failing: Option<f64>,
    next_scale: f64,
    /// The factor of the next step while there is no bracket. It is squared after each step.
    step: f64,
}

impl Search {
    fn new(first_scale: f64, step: f64) -> Self {
        Self { highest_passing: None, lowest_failing: None, next_scale: first_scale, step }
    }

    /// Returns whether another run, at `next_scale`, is needed.
    fn record_result(&mut self, has_passed: bool) -> bool {
        *(if has_passed { &mut self.highest_passing } else { &mut self.lowest_failing }) =
            Some(self.next_scale);
        if let (Some(low), Some(high)) = (self.highest_passing, self.lowest_failing) {
            self.next_scale = (low * high).sqrt();
            return high / low > PRECISION * (1.0 + 1e-9);
        }
        self.next_scale *= if has_passed { self.step } else { 1.0 / self.step };
        self.step = (self.step * self.step).min(2.0);
        (1.0 / MAX_SCALE..=MAX_SCALE).contains(&self.next_scale)
    }
}

pub async fn find_capacity(arguments: &CapacityArguments) -> Result<Verdict> {
    let workload = arguments.workload.read_source()?.parse_workload()?;
    let (key, base_rate) = if arguments.commits {
        ("write.rate", workload.write.rate)
    } else {
        ("read.rate", workload.read.rate)
    };
    ensure!(base_rate > 0.0, "{key} must be above 0");
    let mut results: Vec<SeedResult> = Vec::new();
    for seed in workload.seed..workload.seed + arguments.seeds {
        // Later seeds start from the previous result, with small steps.
        let mut search = match results.last().filter(|result| result.rate > 0.0) {
            Some(previous) => Search::new(previous.rate / base_rate, PRECISION),
            None => Search::new(1.0, PRECISION.powi(8)),
        };
        let mut result = SeedResult { seed, rate: 0.0, report: None };
        let mut inconclusive_count = 0;
        loop {
            let scale = search.next_scale;
            let read_rate = workload.read.rate * if arguments.commits { 1.0 } else { scale };
            let assignments = [
                format!("seed={seed}"),
                format!("read.rate={read_rate:.1}"),
                format!("write.rate={:.1}", workload.write.rate * scale),
                "event=[]".to_owned(),
            ];
            let report = arguments.workload.add_assignments(assignments).run_workload().await?;
            println!("seed {seed}, {key} {:.0}: {}", base_rate * scale, report.format_summary());
            ensure!(report.is_correct, "a run was not correct:\n{report}");
            if report.is_inconclusive {
                inconclusive_count += 1;
                ensure!(
                    inconclusive_count <= MAX_INCONCLUSIVE_RUN_COUNT,
                    "the hypervisor has disturbed {inconclusive_count} runs"
                );
                continue;
            }
            let has_passed = report.passed;
            if has_passed {
                (result.rate, result.report) = (base_rate * scale, Some(report));
            }
            if !search.record_result(has_passed) {
                break;
            }
        }
        results.push(result);
    }
    results.sort_by(|first, second| first.rate.total_cmp(&second.rate));
    let (lowest, median, highest) =
        (&results[0], &results[results.len() / 2], &results[results.len() - 1]);
    if let Some(report) = &median.report {
        println!("{report}");
    }
    println!(
        "capacity of {key}: median {:.0}/s, range {:.0} to {:.0}/s over {} seeds",
        median.rate,
        lowest.rate,
        highest.rate,
        results.len()
    );
    let json = serde_json::json!({"key": key, "capacity_per_s": median.rate, "seeds": results});
    Verdict::save_json(arguments.workload.json.as_deref(), &json, lowest.rate > 0.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn search_ends_within_five_percent_below_the_capacity() {
        for capacity in [0.01, 0.7, 1.0, 1.04, 3.3, 200.0] {
            let mut search = Search::new(1.0, PRECISION.powi(8));
            while search.record_result(search.next_scale <= capacity) {}
            let ratio = capacity / search.highest_passing.unwrap();
            assert!((1.0..=1.0501).contains(&ratio), "capacity {capacity}, ratio {ratio}");
        }
    }

    #[test]
    fn search_ends_when_nothing_passes() {
        let mut search = Search::new(1.0, PRECISION);
        while search.record_result(false) {}
        assert_eq!(search.highest_passing, None);
    }
}
