//! The commands about tables and namespaces.

use anyhow::Result;
use chrono::{DateTime, SecondsFormat};
use futures::{StreamExt, TryStreamExt, stream};
use pennon_core::{ErrorKind, NamespacePath, NodeId, follow_table_name};
use pennon_proto::{
    admin::TableSummary,
    catalog::{Command, VersionInfo, VersionRange},
};
use serde_json::json;

use super::{Target, output::print_rows, parse_namespace};

const STATUS_CONCURRENCY: usize = 32;

#[derive(clap::Subcommand)]
pub enum NamespaceCommand {
    /// Creates a namespace, named with $ between its components; its parent must exist
    Create { namespace: String },
    /// Drops an empty namespace
    Drop { namespace: String },
}

impl From<NamespaceCommand> for Command {
    fn from(command: NamespaceCommand) -> Self {
        match command {
            NamespaceCommand::Create { namespace } => Self::CreateNamespace {
                path: parse_namespace(&namespace),
                properties: Default::default(),
            },
            NamespaceCommand::Drop { namespace } => {
                Self::DropNamespace { path: parse_namespace(&namespace) }
            }
        }
    }
}

pub async fn print_tables(target: &Target, namespace: NamespacePath) -> Result<()> {
    let client = &target.connect().await?;
    let build_row = |TableSummary { info, placement }| async move {
        let status = client.get_table(info.id).get_status().await?;
        Ok([
            json!(info.name.to_string()),
            json!(info.id),
            json!(status.version),
            json!(status.exported_version),
            json!(status.fragment_count),
            json!(status.size_bytes),
            json!(placement.shards.concat()),
        ])
    };
    let find_row = |table: TableSummary| async move {
        use ErrorKind::{NamespaceNotFound, PermissionDenied, TableNotFound};
        let identifier = table.info.name.to_string();
        let resolve_name = || client.resolve_table(&identifier);
        let row = follow_table_name(table, resolve_name, |table| table.info.id, build_row).await;
        row.map(Some).or_else(|error| match error.kind {
            // After the listing, the table was dropped or renamed out of the API key's namespace.
            TableNotFound | NamespaceNotFound | PermissionDenied => Ok(None),
            _ => Err(error),
        })
    };
    let tables = stream::iter(client.list_tables(namespace).await?);
    let rows: Vec<_> = tables.map(find_row).buffered(STATUS_CONCURRENCY).try_collect().await?;
    print_rows(
        target,
        ["name", "id", "version", "exported_version", "fragment_count", "size_bytes", "nodes"],
        rows.into_iter().flatten(),
    )
}

pub async fn print_history(target: &Target, identifier: &str, limit: usize) -> Result<()> {
    anyhow::ensure!(
        limit <= VersionRange::MAX_LIMIT,
        "--limit must be at most {}",
        VersionRange::MAX_LIMIT
    );
    let client = target.connect().await?;
    let range = VersionRange { after: None, limit, is_descending: true };
    let list_versions = |TableSummary { info, .. }| async {
        client.get_table(info.id).list_versions(range).await.map(|versions| (info, versions))
    };
    let (info, versions) = client.run_on_named_table(identifier, list_versions).await?;
    let build_row = |VersionInfo { version, transaction_id, timestamp_ms, operation }| {
        let time = DateTime::from_timestamp_millis(timestamp_ms as i64);
        let time = time.map(|time| time.to_rfc3339_opts(SecondsFormat::Millis, true));
        let tags: Vec<_> =
            info.tags.iter().filter(|tag| *tag.1 == version).map(|tag| tag.0).collect();
        [json!(version), json!(time), json!(operation), json!(transaction_id), json!(tags)]
    };
    print_rows(
        target,
        ["version", "time", "operation", "transaction_id", "tags"],
        versions.into_iter().map(build_row),
    )
}

pub async fn print_placement(target: &Target, identifier: &str) -> Result<()> {
    let client = target.connect().await?;
    let get_status = |table: TableSummary| async {
        client.get_table(table.info.id).get_status().await.map(|status| (table, status))
    };
    let (TableSummary { info, placement }, status) =
        client.run_on_named_table(identifier, get_status).await?;
    let mut copies: Vec<(u32, NodeId, &str)> = Vec::new();
    for (shard_index, node_ids) in (0..).zip(&placement.shards) {
        let roles = ["primary"].into_iter().chain(std::iter::repeat("replica"));
        copies.extend(
            node_ids.iter().zip(roles).map(|(&node_id, role)| (shard_index, node_id, role)),
        );
    }
    copies.extend(
        placement
            .warming_nodes
            .iter()
            .map(|&(shard_index, node_id)| (shard_index, node_id, "warming")),
    );
    let table = client.get_table(info.id);
    let shard_bytes = status.size_bytes / placement.shards.len().max(1) as u64;
    let count_shards = |node_id| {
        (0..placement.shards.len() as u32).filter(|it| placement.is_holder(*it, node_id)).count()
    };
    let cached_sizes =
        table.get_cached_bytes(&copies.iter().map(|copy| copy.1).collect::<Vec<_>>()).await?;
    let build_row = |((shard_index, node_id, role), cached_bytes): (_, Option<u64>)| {
        // Cached rows are not compressed, so they can be larger than their files.
        let percent = cached_bytes
            .and_then(|size| (100 * size).checked_div(shard_bytes * count_shards(node_id) as u64))
            .map(|percent| percent.min(100));
        let first_row_id = json!(placement.get_first_row_id(shard_index));
        [
            json!(shard_index),
            json!(node_id),
            json!(role),
            json!(cached_bytes),
            json!(percent),
            first_row_id,
        ]
    };
    let rows = copies.into_iter().zip(cached_sizes).map(build_row);
    print_rows(
        target,
        ["shard", "node_id", "role", "cached_bytes", "cached_percent", "first_row_id"],
        rows,
    )
}

pub async fn set_retention(target: &Target, identifier: &str, retention_s: u64) -> Result<()> {
    let client = target.connect().await?;
    let set_retention = |table_id| Command::SetRetention { table_id, retention_s };
    Ok(client.execute_on_named_table(identifier, set_retention).await.map(drop)?)
}

pub async fn purge_table(target: &Target, identifier: &str) -> Result<()> {
    let client = target.connect().await?;
    let table_id = client.resolve_table(identifier).await?.info.id;
    let report = client.get_table(table_id).purge().await?;
    if target.json {
        return super::output::print_json(&report);
    }
    let expired_versions = report.expired_versions.map(|(first, last)| format!("{first}-{last}"));
    let down_node_ids = Some(report.down_node_ids).filter(|ids| !ids.is_empty());
    print_rows(
        target,
        ["expired_versions", "first_retained_version", "down_nodes"],
        [[json!(expired_versions), json!(report.first_retained_version), json!(down_node_ids)]],
    )
}
