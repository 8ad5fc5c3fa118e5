//! `pennon bench run` end to end.

use std::{fs, path::Path, process::Output};

use anyhow::Result;
use pennon_dev::{ClusterOptions, LocalCluster};
use serde_json::Value;
use tokio::process::Command;

use crate::scenario::{BINARY, reserve_cores};

const SMOKE_WORKLOAD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/smoke.toml");

fn build_bench_command(directory: &Path, arguments: &[&str]) -> Command {
    let mut command = Command::new(BINARY);
    command.args(["bench", "run", SMOKE_WORKLOAD, "--json", "report.json", "--data-dir", "data"]);
    command.args(arguments).current_dir(directory);
    command
}

async fn run_bench(directory: &Path, arguments: &[&str]) -> Result<Output> {
    let _permit = reserve_cores().await;
    Ok(build_bench_command(directory, arguments).output().await?)
}

fn read_report(directory: &Path, output: &Output) -> Result<Value> {
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{stdout}\n{stderr}");
    Ok(serde_json::from_slice(&fs::read(directory.join("report.json"))?)?)
}

#[tokio::test]
async fn workload_with_every_action_has_no_violation() -> Result<()> {
    let events = [
        "at_s=0, duration_s=3, action='scan', value=2000",
        "at_s=0, duration_s=2, action='store_latency', value=2",
        "at_s=1, duration_s=2, action='store_errors', value=0.2",
        "at_s=1, duration_s=3, action='kill_cache'",
        "at_s=2, duration_s=3, action='isolate_leader'",
        "at_s=3, duration_s=1, action='read_rate', value=2",
        "at_s=4, action='write_rate', value=2",
        "at_s=5, action='shift_tables', value=3",
        "at_s=7, duration_s=2, action='pause_leader'",
        "at_s=11, action='wipe_cache'",
        "at_s=13, action='kill_leader'",
    ];
    let events = format!("event=[{{{}}}]", events.join("}, {"));
    let directory = tempfile::tempdir()?;
    let arguments = [
        "--set",
        &events,
        "--set=duration_s=16",
        "--workers=2",
        "--html=report.html",
        "--correctness-only",
    ];
    let report = read_report(directory.path(), &run_bench(directory.path(), &arguments).await?)?;

    assert_eq!(report["violation_count"], 0);
    assert_eq!(report["commits"]["given_up_count"], 0);
    assert!(report["commits"]["election_count"].as_u64() > Some(0));
    assert!(report["commits"]["audited_row_count"].as_u64() > Some(0));
    assert!(report["fetches_per_s"].as_f64() > Some(0.0));
    assert!(fs::read_to_string(directory.path().join("report.html"))?.contains("IsolateLeader"));
    assert_eq!(fs::read_dir(directory.path().join("data"))?.count(), 0);
    Ok(())
}

#[tokio::test]
async fn workload_with_zone_faults_and_planned_work_has_no_violation() -> Result<()> {
    let events = [
        "at_s=0, duration_s=1, action='slow_cache', value=40",
        "at_s=1, duration_s=1, action='slow_leader', value=80",
        "at_s=2, duration_s=2, action='pause_zone', degraded_s=60",
        "at_s=6, duration_s=2, action='kill_zone', value=1",
        "at_s=9, action='add_cache', value=1",
        "at_s=10, action='drain_cache'",
    ];
    let restart_events = ["at_s=0, duration_s=600, action='restart_nodes'"];
    for (events, duration_s, node_count) in [(&events[..], 12, 9), (&restart_events, 6, 8)] {
        let events = format!("--set=event=[{{{}}}]", events.join("}, {"));
        let (directory, duration) =
            (tempfile::tempdir()?, format!("--set=duration_s={duration_s}"));
        let cluster = "--set=cluster={zones=3, cache_nodes=4}";
        let arguments = [&events, &duration, cluster, "--html=report.html", "--correctness-only"];
        let report =
            read_report(directory.path(), &run_bench(directory.path(), &arguments).await?)?;

        assert_eq!(report["violation_count"], 0);
        assert_eq!(report["commits"]["given_up_count"], 0);
        assert!(report["commits"]["election_count"].as_u64() > Some(0));
        // The store simulator is one of them.
        assert_eq!(report["resources"]["node_cores"].as_object().unwrap().len(), node_count);
        let page = fs::read_to_string(directory.path().join("report.html"))?;
        assert_eq!(page.contains("class=degraded"), report["degraded_s"] != 0);
    }
    Ok(())
}

#[tokio::test]
async fn bare_server_take_and_unpipelined_reads_return_the_generated_rows() -> Result<()> {
    for mode in [
        "--peer=bare",
        "--take",
        "--set=data.scattered_keys=true",
        "--set=read.pipelining=false",
        "--clients=7",
        "--peer=bare --set=read.pipelining=false",
    ] {
        let directory = tempfile::tempdir()?;
        let overrides = [
            "--set=write.rate=0",
            "--set=read.columns=all",
            "--set=warmup_s=0",
            "--set=duration_s=1",
        ];
        let arguments = [
            &overrides[..],
            &Vec::from_iter(mode.split(' ')),
            &["--saturate=1", "--correctness-only"],
        ]
        .concat();
        let report =
            read_report(directory.path(), &run_bench(directory.path(), &arguments).await?)?;
        assert!(report["fetches"]["rows_per_s"].as_f64() > Some(0.0), "{mode}");
        assert_eq!(report["fetches"]["absent_row_share"], 0.0, "{mode}");
    }
    Ok(())
}

#[tokio::test]
async fn separately_started_bare_server_and_worker_return_the_generated_rows() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let listeners = [(); 2].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let [server_address, coordinator_address] =
        listeners.map(|listener| listener.local_addr().unwrap().to_string());
    let spawn_bench = |arguments: [&str; 3]| {
        Command::new(BINARY).arg("bench").args(arguments).kill_on_drop(true).spawn()
    };
    let mut server = spawn_bench(["bare-server", "--address", &server_address])?;
    while tokio::net::TcpStream::connect(&server_address).await.is_err() {
        assert!(server.try_wait()?.is_none(), "the bare server has exited");
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
    }
    let arguments = format!(
        "--peer=bare --peer-address={server_address} --listen={coordinator_address} --workers=1 \
         --set=write.rate=0 --set=read.columns=all --set=duration_s=1 --correctness-only"
    );
    let arguments = Vec::from_iter(arguments.split(' '));
    // A worker stops trying to connect after two minutes.
    let _permit = reserve_cores().await;
    let _worker = spawn_bench(["worker", "--coordinator", &coordinator_address])?;
    let output = build_bench_command(directory.path(), &arguments).output().await?;
    let report = read_report(directory.path(), &output)?;
    assert!(report["fetches"]["rows_per_s"].as_f64() > Some(0.0));
    assert_eq!(report["fetches"]["absent_row_share"], 0.0);
    Ok(())
}

#[tokio::test]
async fn missed_limit_and_unknown_key_fail_the_command() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let output =
        run_bench(directory.path(), &["--set=duration_s=1", "--set=pass.commit_p99_ms=1"]).await?;
    let summary = String::from_utf8(output.stdout)?.lines().last().unwrap_or_default().to_owned();
    // A host that steals CPU time makes a miss of only a latency limit inconclusive.
    let report: Value = serde_json::from_slice(&fs::read(directory.path().join("report.json"))?)?;
    let stolen_cores = report["resources"]["stolen_cores"].as_f64().unwrap();
    let expected_verdict = if stolen_cores > 0.5 { "DISTURBED" } else { "FAIL" };
    assert!(
        !output.status.success()
            && summary.starts_with(expected_verdict)
            && summary.contains("commit p99"),
        "{summary}"
    );

    let output = run_bench(directory.path(), &["--set=read.speed=1"]).await?;
    assert!(
        !output.status.success()
            && String::from_utf8(output.stderr)?.contains("unknown field `speed`")
    );
    Ok(())
}

#[tokio::test]
async fn worker_refuses_a_coordinator_that_has_another_key() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let _permit = reserve_cores().await;
    let cluster = LocalCluster::start(ClusterOptions {
        binary: BINARY.into(),
        ..ClusterOptions::new(directory.path())?
    })
    .await?;
    let ready = cluster.build_ready_file();
    let address = std::net::TcpListener::bind("127.0.0.1:0")?.local_addr()?.to_string();
    let (mut coordinator, mut worker) = (Command::new(BINARY), Command::new(BINARY));
    coordinator.args(["bench", "run", SMOKE_WORKLOAD, "--workers=1", "--listen", &address]);
    coordinator.args(["--url", &ready.url, "--api-key", &ready.api_key]);
    worker.args(["bench", "worker", "--coordinator", &address, "--api-key=another-key"]);

    let (_, output) = tokio::try_join!(coordinator.output(), worker.output())?;
    let stderr = String::from_utf8(output.stderr)?;
    assert!(!output.status.success() && stderr.contains("did not prove"), "{stderr}");
    Ok(())
}
