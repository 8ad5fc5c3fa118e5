//! Runs one seed in this process, or many in child processes.

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use clap::ValueEnum;
use parking_lot::Mutex;
use tracing_subscriber::EnvFilter;
use xxhash_rust::xxh3::xxh3_64;

use crate::Arguments;
use crate::checkers::find_violations;
use crate::environment::system::{get_elapsed_ms, start_simulating};
use crate::history::{HISTORY, History};
use crate::scenarios::run_scenario;
use crate::settings::PLANTED_BUG;

/// The kernel ends a seed that spins for this long.
const MAX_CPU_SECONDS: u64 = 60;

/// Summed over seeds, except that a name which starts with `max_` keeps its maximum.
type Counters = BTreeMap<String, u64>;

/// Prints the violations to stderr, and the counters and the history's hash to stdout.
pub fn run_seed(arguments: &Arguments, seed: u64) -> bool {
    if let Ok(filter) = EnvFilter::try_from_default_env() {
        let subscriber = tracing_subscriber::fmt().with_env_filter(filter).with_ansi(false);
        subscriber.without_time().with_writer(std::io::stderr).init();
    }
    // tokio would catch the panic of a task.
    std::panic::set_hook(Box::new(|panic| {
        eprintln!("crash: {panic}");
        std::process::exit(1);
    }));
    let limit = libc::rlimit { rlim_cur: MAX_CPU_SECONDS, rlim_max: MAX_CPU_SECONDS };
    // SAFETY: `limit` is a valid argument, which the call only reads.
    unsafe { libc::setrlimit(libc::RLIMIT_CPU, &limit) };
    arguments.planted_bug.map(|bug| PLANTED_BUG.set(bug));
    start_simulating(seed);
    // A new thread draws its hash seeds from the simulated entropy.
    let result =
        thread::scope(|scope| scope.spawn(|| run_scenario(arguments.scenario, seed)).join());

    let history = HISTORY.lock();
    let mut violations =
        if arguments.scenario.is_lifecycle() { Vec::new() } else { find_violations(&history) };
    violations.extend(result.ok().and_then(Result::err).map(|error| format!("{error:#}")));
    violations.iter().for_each(|violation| eprintln!("{violation}"));
    let events = format!("{:?}", (&history.outcomes, &history.reads, &history.store_writes));
    println!("{}", serde_json::json!([count_events(&history), xxh3_64(events.as_bytes())]));
    violations.is_empty()
}

fn count_events(history: &History) -> Counters {
    let mut counters = history.counters.clone();
    let mut add_event = |name: String| *counters.entry(name).or_default() += 1;
    for outcome in &history.outcomes {
        add_event(match &outcome.result {
            Ok(_) => format!(
                "acknowledged.{:?}",
                history.writes[&(outcome.transaction_id, outcome.table_id)].kind
            ),
            Err(error) => format!("commit_errors.{:?}", error.kind),
        });
    }
    for read in &history.reads {
        let kind = if read.pinned_version.is_some() { "pinned" } else { "latest" };
        let error_kind = read.result.as_ref().err().map(|error| format!("{:?}", error.kind));
        add_event(format!("{kind}_reads.{}", error_kind.as_deref().unwrap_or("Answered")));
    }
    let deleted_count = history.store_writes.iter().filter(|write| write.is_deletion).count();
    counters.insert("deleted_objects".into(), deleted_count as u64);
    counters.insert("tags_and_leases".into(), history.pins.len() as u64);
    counters.insert("simulated_seconds".into(), get_elapsed_ms() / 1000);
    counters
}

fn format_value(value: impl ValueEnum) -> String {
    value.to_possible_value().map(|value| value.get_name().into()).unwrap_or_default()
}

/// Returns the seed's counters, or the description of its failure.
fn run_child(arguments: &Arguments, seed: u64) -> Result<Counters, String> {
    let mut child_arguments = vec![format_value(arguments.scenario), format!("--seed={seed}")];
    child_arguments
        .extend(arguments.planted_bug.map(|bug| format!("--planted-bug={}", format_value(bug))));
    let output =
        Command::new("/proc/self/exe").args(&child_arguments).env_remove("RUST_LOG").output();
    let output = output.expect("this program can start itself");
    match serde_json::from_slice::<(Counters, u64)>(&output.stdout) {
        Ok((counters, _)) if output.status.success() => Ok(counters),
        _ => Err(format!(
            "FAILED ({}), repeat with: pennon-simulation {}\n{}",
            output.status,
            child_arguments.join(" "),
            String::from_utf8_lossy(&output.stderr)
        )),
    }
}

pub fn run_seeds(arguments: &Arguments) -> bool {
    let started_count = AtomicU64::new(0);
    let (totals, failed_count) = (Mutex::new(Counters::new()), Mutex::new(0));
    let run_worker = || {
        while *failed_count.lock() < arguments.max_failures {
            let index = started_count.fetch_add(1, Ordering::Relaxed);
            if index >= arguments.seeds {
                return;
            }
            match run_child(arguments, arguments.first_seed + index) {
                Ok(counters) => add_counters(&mut totals.lock(), counters),
                Err(failure) => {
                    eprintln!("{failure}");
                    *failed_count.lock() += 1;
                }
            }
        }
    };
    let worker_count = thread::available_parallelism().map_or(1, usize::from);
    thread::scope(|scope| (0..worker_count).for_each(|_| drop(scope.spawn(run_worker))));
    let (mut totals, failed_count) = (totals.into_inner(), failed_count.into_inner());
    totals.insert("failed_seeds".into(), failed_count as u64);
    println!("{:#}", serde_json::json!(totals));
    failed_count == 0
}

fn add_counters(totals: &mut Counters, counters: Counters) {
    for (name, value) in counters.into_iter().chain([("passed_seeds".into(), 1)]) {
        let is_maximum = name.starts_with("max_");
        let total = totals.entry(name).or_default();
        *total = if is_maximum { value.max(*total) } else { *total + value };
    }
}
