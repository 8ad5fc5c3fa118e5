//! The commands about nodes and the catalog as a whole.

use std::time::Duration;

use anyhow::{Result, bail};
use pennon_client::fetch_cluster_status;
use pennon_core::{ErrorKind, NodeId};
use pennon_proto::{
    admin::JobFailure,
    catalog::{CatalogStatus, Command, CommandResult, RENAMED_KEY_SUFFIX},
};
use serde_json::{Value, json};

use super::{
    Target,
    output::{print_json, print_line, print_rows},
    zones::list_zone_losses,
};

const DETAIL_COLUMNS: [&str; 4] = ["release", "lag", "fetches_per_s", "cache_percent"];
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(500);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
const RESTORE_TIMEOUT: Duration = Duration::from_secs(3600);

#[derive(clap::Subcommand)]
pub enum MembershipCommand {
    /// Makes a running catalog node a voter, once it has caught up
    AddVoter {
        node_id: u64,
        /// HOST:PORT
        address: String,
    },
    /// Removes a catalog node from the voters
    RemoveVoter { node_id: u64 },
    /// Forgets a cache node that has stopped
    RemoveCacheNode { node_id: u64 },
    /// Lets a restarted catalog node vote although too few of its peers remain to confirm its log
    ForceAdmit {
        node_id: u64,
        /// Confirms that acknowledged commits which only the missing nodes hold are lost
        #[arg(long, required = true)]
        accept_data_loss: bool,
        /// Asserts that no voter's disk was rolled back. Tables then keep their ids if most disks are intact
        #[arg(long)]
        trust_disks: bool,
    },
}

pub async fn print_status(target: &Target) -> Result<()> {
    let status = fetch_cluster_status(&target.url, &target.build_options()?).await?;
    // A node that has not reached the catalog accepts only the root key on its other port.
    let (mut failures, mut dropped_indices) = (Vec::new(), Vec::new());
    let (mut placements, mut catalog) = (None, None);
    if let Ok(client) = target.connect().await {
        failures = client.list_job_failures().await.unwrap_or_default();
        if status.leader_id.is_some() {
            // Only an administrator of the cluster gets it.
            catalog = client.get_catalog_status().await.ok();
            dropped_indices = client.list_dropped_indices().await.unwrap_or_default();
            if status.cache_nodes.iter().any(|node| node.zone.is_some()) {
                let tables = client.list_tables(Vec::new()).await.ok();
                placements = tables
                    .map(|it| Vec::from_iter(it.into_iter().map(|it| (it.info.id, it.placement))));
            }
        }
    }
    let usages = catalog.as_ref().map_or(&[][..], |it| &it.cache_nodes);
    let zone_losses = list_zone_losses(&status, placements.as_deref(), usages);
    if target.json {
        let mut report = json!(status);
        for role in ["catalog_nodes", "cache_nodes"] {
            for node in report[role].as_array_mut().into_iter().flatten() {
                let node_id = serde_json::from_value(node["id"].clone())?;
                let details = describe_node(catalog.as_ref(), node_id);
                DETAIL_COLUMNS.into_iter().zip(details).for_each(|(key, value)| node[key] = value);
            }
        }
        report["job_failures"] = json!(failures);
        report["dropped_indices"] = json!(dropped_indices);
        report["zone_losses"] = json!(zone_losses);
        return print_json(&report);
    }
    let build_row =
        |id, role: &str, state: &str, address: &str, url: Option<&str>, zone: &Option<String>| {
            let [release, lag, fetches_per_s, cache_percent] = describe_node(catalog.as_ref(), id);
            [
                json!(id),
                json!(role),
                json!(state),
                json!(address),
                json!(url),
                json!(zone),
                release,
                lag,
                fetches_per_s,
                cache_percent,
            ]
        };
    let [release, lag, fetches_per_s, cache_percent] = DETAIL_COLUMNS;
    let catalog_rows = status.catalog_nodes.iter().map(|node| {
        let state = match (status.leader_id == Some(node.id), node.is_readmitted, node.is_voter) {
            (true, ..) => "leader",
            (_, false, _) if node.waiting_reason.is_some() => "waiting",
            (_, false, _) => "unreachable or catching up",
            (_, _, true) => "follower",
            (_, _, false) => "learner",
        };
        build_row(node.id, "catalog", state, &node.rpc_address, None, &node.zone)
    });
    let cache_rows = status.cache_nodes.iter().map(|node| {
        let state = match (node.is_reachable, node.is_draining) {
            (false, _) => "unreachable",
            (_, true) => "draining",
            (_, false) => "serving",
        };
        build_row(node.id, "cache", state, &node.rpc_address, Some(&node.url), &node.zone)
    });
    print_rows(
        target,
        [
            "id",
            "role",
            "state",
            "rpc_address",
            "url",
            "zone",
            release,
            lag,
            fetches_per_s,
            cache_percent,
        ],
        catalog_rows.chain(cache_rows),
    )?;
    if !zone_losses.is_empty() {
        print_line("")?;
        let rows = zone_losses.iter().map(|loss| {
            [
                json!(loss.zone),
                json!(loss.remaining_voter_count),
                json!(if loss.keeps_majority { "continue" } else { "stop" }),
                json!(loss.remaining_cache_node_count),
                json!(loss.uncached_table_count),
            ]
        });
        let columns = ["without_zone", "voters", "commits", "cache_nodes", "uncached_tables"];
        print_rows(target, columns, rows)?;
    }
    for node in &status.catalog_nodes {
        if let Some(reason) = &node.waiting_reason {
            print_line(&format!("\nNode {} waits: {reason}", node.id))?;
        }
    }
    if !failures.is_empty() {
        print_line("")?;
        let rows = failures.into_iter().map(
            |JobFailure { node_id, job, table, failure_count, message }| {
                [json!(node_id), json!(job), json!(table), json!(failure_count), json!(message)]
            },
        );
        print_rows(target, ["node", "failing_job", "table", "failures", "last_error"], rows)?;
    }
    if !dropped_indices.is_empty() {
        print_line("")?;
        let rows = dropped_indices.iter().map(|index| [json!(index.table), json!(index.index)]);
        print_rows(target, ["table", "dropped_index"], rows)?;
    }
    if status.leader_id.is_none() {
        print_diagnostic!(
            "Node {} knows no catalog leader. The catalog nodes' logs say what they wait for.",
            status.node_id
        );
    }
    Ok(())
}

/// The values of `DETAIL_COLUMNS`. The lag of a catalog node is in log entries, and that of a cache
/// node in events of the change feed.
fn describe_node(catalog: Option<&CatalogStatus>, node_id: NodeId) -> [Value; 4] {
    let Some(catalog) = catalog else { return Default::default() };
    if let Some(member) = catalog.members.iter().find(|member| member.id == node_id) {
        let newest_index = catalog.members.iter().filter_map(|member| member.applied_index).max();
        let lag = newest_index.zip(member.applied_index).map(|(newest, own)| newest - own);
        return [
            json!(member.release.as_ref().map(|it| &it.name)),
            json!(lag),
            json!(null),
            json!(null),
        ];
    }
    let usage = catalog.cache_nodes.iter().find(|node| node.id == node_id);
    usage.map_or_else(Default::default, |node| {
        let cache_percent = (100 * node.cached_bytes).checked_div(node.capacity_bytes);
        [
            json!(node.release.name),
            json!(node.lag_event_count),
            json!(node.fetches_per_s),
            json!(cache_percent),
        ]
    })
}

pub async fn change_membership(target: &Target, command: MembershipCommand) -> Result<()> {
    let command = match command {
        MembershipCommand::AddVoter { node_id, address } => {
            Command::AddVoter { node_id: NodeId(node_id), address }
        }
        MembershipCommand::RemoveVoter { node_id } => {
            Command::RemoveVoter { node_id: NodeId(node_id) }
        }
        MembershipCommand::RemoveCacheNode { node_id } => {
            anyhow::ensure!(
                !is_cache_node_running(target, NodeId(node_id)).await?,
                "cache node {node_id} is running, and would rejoin without its drain; stop it first"
            );
            Command::RemoveCacheNode { node_id: NodeId(node_id) }
        }
        MembershipCommand::ForceAdmit { node_id, trust_disks: true, .. } => {
            return Ok(target.connect().await?.force_trusted_admission(NodeId(node_id)).await?);
        }
        MembershipCommand::ForceAdmit { node_id, .. } => {
            return Ok(target.connect().await?.force_admission(NodeId(node_id)).await?);
        }
    };
    target.execute(command).await
}

/// Asks the node itself, because the catalog lists a stopped one as reachable for `node_timeout_ms`.
async fn is_cache_node_running(target: &Target, node_id: NodeId) -> Result<bool> {
    let options = target.build_options()?;
    let nodes = fetch_cluster_status(&target.url, &options).await?.cache_nodes;
    let Some(node) = nodes.iter().find(|node| node.id == node_id && node.is_reachable) else {
        return Ok(false);
    };
    let status = fetch_cluster_status(std::slice::from_ref(&node.url), &options).await;
    Ok(status.is_ok_and(|status| status.node_id == node_id))
}

pub async fn set_draining(target: &Target, node_id: NodeId, is_draining: bool) -> Result<()> {
    let client = target.connect().await?;
    client.execute(Command::SetDraining { node_id, is_draining }).await?;
    if !is_draining {
        return Ok(());
    }
    let (deadline, mut last_count) = (tokio::time::Instant::now() + DRAIN_TIMEOUT, None);
    let (options, mut is_blocked) = (target.build_options()?, false);
    while tokio::time::Instant::now() < deadline {
        let table_count = client.count_tables_on_node(node_id).await?;
        if last_count.replace(table_count) != Some(table_count) {
            print_diagnostic!("Node {node_id} holds {table_count} tables.");
        }
        if table_count == 0 {
            return Ok(());
        }
        if let Ok(status) = fetch_cluster_status(&target.url, &options).await {
            let was_blocked = is_blocked;
            is_blocked = (status.cache_nodes.iter())
                .all(|node| node.id == node_id || node.is_draining || !node.is_reachable);
            if is_blocked && !was_blocked {
                print_diagnostic!(
                    "No other cache node is reachable and not draining, so the tables cannot move. \
                     Start one, or run `pennon drain {node_id} --undo`."
                );
            }
        }
        tokio::time::sleep(DRAIN_POLL_INTERVAL).await;
    }
    bail!("node {node_id} still holds tables after {DRAIN_TIMEOUT:?}")
}

pub async fn restore_catalog(target: &Target) -> Result<()> {
    let client = target.connect().await?;
    let started_at = tokio::time::Instant::now();
    // The leader continues after the client's timeout, and a repeat waits for it.
    let result = loop {
        match client.execute(Command::Restore).await {
            Err(error)
                if error.kind == ErrorKind::OutcomeUnknown
                    && started_at.elapsed() < RESTORE_TIMEOUT =>
            {
                print_diagnostic!(
                    "The restore has not finished, so the command waits again: {error}"
                )
            }
            result => break result?,
        }
    };
    let CommandResult::Restored(tables) = result else {
        bail!("the catalog's answer lists no restored tables");
    };
    for key in client.list_api_keys().await? {
        if key.name.ends_with(RENAMED_KEY_SUFFIX) {
            print_diagnostic!(
                "A restored API key is now named {:?}, because its name was in use.",
                key.name
            );
        }
    }
    match client.list_unused_locations().await {
        Ok(locations) if locations.is_empty() => {}
        Ok(locations) => print_diagnostic!(
            "No table has these directories, so Pennon never deletes them. Each is of a table that \
             was created after the last archive, was deregistered, or is an earlier cluster's:\n  {}",
            locations.join("\n  ")
        ),
        Err(error) => print_diagnostic!(
            "The catalog is restored. Repeat the command to list the directories of lost tables: {error}"
        ),
    }
    let rows = tables.into_iter().map(|(name, version)| [json!(name.to_string()), json!(version)]);
    print_rows(target, ["table", "restored_version"], rows)
}
