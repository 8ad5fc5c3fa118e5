//! The commands that act on a running cluster.

use std::{fs, path::Path, process::Stdio};

use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use pennon_core::NodeId;
use pennon_dev::{ClusterOptions, Role};
use serde_json::{Value, json};
use tokio::process::Command;

use crate::fixture::{BINARY, Fixture, build_row, wait_until};

/// Returns the JSON output, or the error message.
async fn run_with_key(fixture: &Fixture, api_key: &str, arguments: &str) -> Result<Value, String> {
    let mut command = Command::new(BINARY);
    command.args(arguments.split(' ')).args([
        "--json",
        "--url",
        &fixture.cluster.get_urls().join(","),
    ]);
    let output = command.env("PENNON_API_KEY", api_key).output().await.unwrap();
    if !output.status.success() {
        return Err(String::from_utf8(output.stderr).unwrap());
    }
    Ok(serde_json::from_slice(&output.stdout).unwrap_or_default())
}

async fn run_as_root(fixture: &Fixture, arguments: &str) -> Value {
    run_with_key(fixture, fixture.cluster.get_api_key(), arguments).await.unwrap()
}

fn get_column(rows: &Value, name: &str) -> Value {
    rows.as_array().unwrap().iter().map(|row| row[name].clone()).collect()
}

#[tokio::test]
async fn key_is_confined_to_its_namespace_until_it_is_revoked() {
    let fixture = Fixture::start(|_| {}).await;
    for namespace in ["mine", "other"] {
        run_as_root(&fixture, &format!("namespaces create {namespace}")).await;
        fixture.create_table(&format!("{namespace}$memories")).await;
    }
    let created =
        run_as_root(&fixture, "keys create agent --namespace mine --permission admin").await;
    let run = async |arguments| {
        run_with_key(&fixture, created["api_key"].as_str().unwrap(), arguments).await
    };
    let expected_keys = json!([{"name": "agent", "namespace": "mine", "permission": "admin"}]);
    assert_eq!(run_as_root(&fixture, "keys list").await, expected_keys);

    assert_eq!(get_column(&run("tables").await.unwrap(), "name"), json!(["mine$memories"]));
    assert_eq!(
        get_column(&run("history mine$memories").await.unwrap(), "operation"),
        json!(["create"])
    );
    run("retention mine$memories 600").await.unwrap();
    for arguments in [
        "tables --namespace other",
        "history other$memories",
        "placement other$absent",
        "retention other$memories 1",
        "keys create wider --namespace other",
        "drain 4",
        "membership force-admit 1 --accept-data-loss",
    ] {
        assert!(run(arguments).await.unwrap_err().contains("lacks the"), "{arguments}");
    }

    run_as_root(&fixture, "keys revoke agent").await;
    assert!(run("tables").await.unwrap_err().contains("revoked"));
}

#[tokio::test]
async fn drained_node_leaves_the_placement_and_the_cluster() {
    let fixture = Fixture::start(|_| {}).await;
    fixture.create_table("memories").await;
    let node_id = run_as_root(&fixture, "placement memories").await[0]["node_id"].clone();
    run_as_root(&fixture, &format!("drain {node_id}")).await;
    let node_ids = get_column(&run_as_root(&fixture, "placement memories").await, "node_id");
    assert!(!node_ids.as_array().unwrap().contains(&node_id));

    let node_id: NodeId = serde_json::from_value(node_id).unwrap();
    fixture.cluster.kill_node(node_id).await.unwrap();
    run_as_root(&fixture, &format!("membership remove-cache-node {node_id}")).await;
    // Once a later failure is noticed, the removed node's last heartbeat has been processed.
    let other_id = fixture.cluster.get_node_ids(Role::Cache).into_iter().find(|&id| id != node_id);
    fixture.cluster.kill_node(other_id.unwrap()).await.unwrap();
    let get_reachability =
        async || get_column(&run_as_root(&fixture, "status").await["cache_nodes"], "is_reachable");
    wait_until("only the other node is unreachable", async || {
        get_reachability().await == json!([false, true])
    })
    .await;
}

#[tokio::test]
async fn restore_recovers_the_archived_versions_after_the_loss_of_every_catalog_disk() {
    let fixture = Fixture::start(|_| {}).await;
    let (table, row) = (fixture.create_table("memories").await, build_row(1));
    let commit = table.append(&row.schema(), &[row]).await.unwrap();
    run_as_root(&fixture, "archive").await;

    let catalog_nodes: Vec<_> =
        fixture.cluster.get_nodes().into_iter().filter(|node| node.role == Role::Catalog).collect();
    let lose_catalog = |options: &ClusterOptions| {
        catalog_nodes.iter().for_each(|node| fs::remove_dir_all(&node.data_dir).unwrap());
        let path = options.data_dir.join("cluster.json");
        let mut state = read_json(&path);
        state["is_created"] = json!(false);
        fs::write(path, state.to_string()).unwrap();
    };
    let fixture = fixture.restart(lose_catalog).await;
    let restored = run_as_root(&fixture, "restore").await;
    assert_eq!(get_column(&restored, "table"), json!(["memories"]));
    assert!(restored[0]["restored_version"].as_u64().unwrap() >= commit.version.0);
    let table = fixture.cluster.connect().await.unwrap().open_table("memories").await.unwrap();
    let rows = table
        .open_snapshot(None)
        .await
        .unwrap()
        .take(commit.row_ids.iter().collect(), None)
        .await
        .unwrap();
    assert_eq!(rows.to_record_batch().unwrap().columns(), build_row(1).columns());
}

#[tokio::test]
async fn metrics_listener_reports_readiness_and_checks_its_token() {
    let fixture =
        Fixture::start(|options| options.cache_overrides.set("metrics_token", "token").unwrap())
            .await;
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    for node in fixture.cluster.get_nodes() {
        let build_request = |path| client.get(format!("http://{}/{path}", node.metrics_address));
        wait_until("the node is ready", async || {
            build_request("ready").send().await.unwrap().status() == 200
        })
        .await;
        let status = build_request("metrics").send().await.unwrap().status();
        assert_eq!(status, if node.role == Role::Cache { 401 } else { 200 });
        let metrics = build_request("metrics")
            .bearer_auth("token")
            .send()
            .await
            .unwrap()
            .text()
            .await
            .unwrap();
        assert!(metrics.contains("process_cpu_seconds_total"));
    }
}

fn read_json(path: &Path) -> Value {
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

/// A zombie has exited. Without an init process, as in some containers, it is never reaped.
fn is_running(pid: Pid) -> bool {
    let is_zombie =
        fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|stat| stat.contains(") Z "));
    kill(pid, None).is_ok() && !is_zombie
}

#[tokio::test]
async fn dev_survives_the_death_of_a_node_and_no_node_outlives_it() {
    for signal in [Signal::SIGTERM, Signal::SIGKILL] {
        let directory = tempfile::tempdir().unwrap();
        let ready_file = directory.path().join("ready.json");
        let mut command = Command::new(BINARY);
        command
            .arg("dev")
            .arg("--data-dir")
            .arg(directory.path())
            .arg("--ready-file")
            .arg(&ready_file);
        let mut dev =
            command.stdout(Stdio::null()).stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
        wait_until("the ready file appears", async || ready_file.exists()).await;
        let pids: Vec<i32> =
            serde_json::from_value(get_column(&read_json(&ready_file)["nodes"], "pid")).unwrap();
        let pids: Vec<Pid> = pids.into_iter().map(Pid::from_raw).collect();

        let second_run = command.stderr(Stdio::piped()).output().await.unwrap();
        assert!(String::from_utf8_lossy(&second_run.stderr).contains("another cluster is running"));
        kill(pids[0], Signal::SIGKILL).unwrap();
        wait_until("the node is reaped", async || kill(pids[0], None).is_err()).await;
        assert!(pids[1..].iter().copied().all(is_running));

        kill(Pid::from_raw(dev.id().unwrap() as i32), signal).unwrap();
        assert_eq!(dev.wait().await.unwrap().success(), signal == Signal::SIGTERM);
        wait_until("every node exits", async || !pids.iter().copied().any(is_running)).await;
    }
}

#[tokio::test]
async fn demo_survives_the_loss_of_the_leader() {
    let output = Command::new(BINARY).arg("demo").output().await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert!(String::from_utf8_lossy(&output.stdout).contains("is the new leader"));
}
