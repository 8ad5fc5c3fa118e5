//! The commands of a rolling upgrade.

use anyhow::{Context, Result};
use pennon_client::fetch_cluster_status;
use pennon_core::NodeId;
use pennon_proto::catalog::{CatalogStatus, Command, Release};
use serde_json::json;

use super::{
    Target,
    output::{print_json, print_line, print_rows},
};

#[derive(clap::Subcommand)]
pub enum UpgradeCommand {
    /// Shows the cluster version and each node's release
    Status,
    /// Lets the nodes use the formats of their release. No rollback is possible afterwards
    Finalize,
}

pub async fn run_command(target: &Target, command: UpgradeCommand) -> Result<()> {
    let client = target.connect().await?;
    if let UpgradeCommand::Finalize = command {
        client.execute(Command::FinalizeUpgrade).await?;
    }
    let catalog = client.get_catalog_status().await?;
    catalog.leader_id.context("the catalog has no leader, so the releases are not known")?;
    let cache_nodes =
        fetch_cluster_status(&target.url, &target.build_options()?).await?.cache_nodes;
    let members = catalog.members.iter().map(|node| (node.id, "catalog", node.release.as_ref()));
    let cache_nodes = cache_nodes.iter().map(|node| {
        (node.id, "cache", find_cache_release(&catalog, node.id).filter(|_| node.is_reachable))
    });
    let nodes = Vec::from_iter(members.chain(cache_nodes));
    let versions = || nodes.iter().map(|node| node.2.map(|it| it.max_cluster_version));
    let (state, advice) = match (versions().min().flatten(), versions().max().flatten()) {
        (None, _) => ("unknown", "A node does not answer."),
        (oldest, newest) if oldest != newest => ("mixed", "Upgrade or roll back the other nodes."),
        (_, newest) if newest > Some(catalog.cluster_version) => {
            ("finalizable", "Run `pennon upgrade finalize`. Until then a rollback is possible.")
        }
        _ => ("current", "There is nothing to finalize."),
    };
    let columns = ["id", "role", "release", "max_cluster_version"];
    let rows = nodes.iter().map(|(node_id, role, release)| {
        let (name, version) = release.map(|it| (&it.name, it.max_cluster_version)).unzip();
        [json!(node_id), json!(role), json!(name), json!(version)]
    });
    if target.json {
        let nodes = super::output::build_objects(columns, rows);
        let cluster_version = catalog.cluster_version;
        return print_json(
            &json!({"cluster_version": cluster_version, "state": state, "nodes": nodes}),
        );
    }
    print_rows(target, columns, rows)?;
    print_line(&format!("\nThe cluster version is {}. {advice}", catalog.cluster_version))
}

fn find_cache_release(catalog: &CatalogStatus, node_id: NodeId) -> Option<&Release> {
    catalog.cache_nodes.iter().find(|node| node.id == node_id).map(|node| &node.release)
}
