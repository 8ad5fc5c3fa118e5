//! `pennon bench overload`: twice the capacity for the middle third of the run.

use anyhow::{Result, ensure};

use crate::{
    Verdict,
    report::{MAX_START_DELAY_SHARE, Point},
    run::WorkloadArguments,
};

/// The rate before and after the overload, as a share of the capacity.
const BASE_LOAD: f64 = 0.7;
const OVERLOAD: f64 = 2.0;
const MIN_ANSWERED_SHARE: f64 = 0.8;
const MAX_RECOVERY_S: usize = 2;

#[derive(Debug, clap::Args)]
pub struct OverloadArguments {
    /// The read.rate that `bench capacity` has found with the same arguments
    #[arg(long, value_name = "RATE")]
    capacity: f64,
    #[command(flatten)]
    pub workload: WorkloadArguments,
}

pub async fn measure_overload(arguments: &OverloadArguments) -> Result<Verdict> {
    let workload = arguments.workload.read_source()?.parse_workload()?;
    ensure!(workload.duration_s >= 9.0, "duration_s must be at least 9");
    ensure!(workload.read.rate > 0.0, "read.rate must be above 0");
    let (phase_s, scale) =
        (workload.duration_s as usize / 3, BASE_LOAD * arguments.capacity / workload.read.rate);
    let format_event = |action| {
        format!(
            "{{at_s={phase_s}, duration_s={phase_s}, action='{action}', value={}}}",
            OVERLOAD / BASE_LOAD
        )
    };
    let assignments = [
        format!("read.rate={:.1}", workload.read.rate * scale),
        format!("write.rate={:.1}", workload.write.rate * scale),
        format!("event=[{}, {}]", format_event("read_rate"), format_event("write_rate")),
    ];
    let report = arguments.workload.add_assignments(assignments).run_workload().await?;
    println!("{report}");
    let answered_count: u64 =
        report.series[phase_s..2 * phase_s].iter().map(|point| point.fetch_count).sum();
    let answered_share = answered_count as f64 / phase_s as f64 / arguments.capacity;
    // The service has recovered once a second passes the latency limit.
    let is_healthy = |point: &Point| point.fetch_p99_ms < workload.pass.fetch_p99_ms;
    let recovery_s = report.series[2 * phase_s..].iter().position(is_healthy);
    // A generator that falls behind offers less than the overload.
    let start_delay_ms = report.fetches.start_delay.p99_ms;
    let is_valid = start_delay_ms <= MAX_START_DELAY_SHARE * workload.pass.fetch_p99_ms;
    let has_passed = report.is_correct
        && is_valid
        && answered_share >= MIN_ANSWERED_SHARE
        && recovery_s.is_some_and(|recovery_s| recovery_s <= MAX_RECOVERY_S);
    println!(
        "{} overload: {:.0}% of {:.0} fetches/s answered at twice that rate; {}; {} run, p99 start delay {start_delay_ms:.2} ms",
        if has_passed { "PASS" } else { "FAIL" },
        answered_share * 100.0,
        arguments.capacity,
        recovery_s.map_or("no recovery".to_owned(), |recovery_s| format!(
            "p99 within its limit from {recovery_s} s after the end"
        )),
        if is_valid { "valid" } else { "invalid" }
    );
    let json = serde_json::json!({
        "passed": has_passed, "answered_share": answered_share, "recovery_s": recovery_s, "report": report,
    });
    Verdict::save_json(arguments.workload.json.as_deref(), &json, has_passed)
}
