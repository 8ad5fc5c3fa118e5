//! The commands that inspect or change a running cluster.

mod cluster;
mod keys;
mod output;
mod tables;
mod top;
mod upgrade;
mod zones;

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use pennon_client::{Client, ClientOptions};
use pennon_core::{NamespacePath, NodeId, TableId, TableName};
use pennon_proto::catalog::Command;

#[derive(Args)]
#[command(next_help_heading = "Connection")]
pub struct Target {
    /// The URL of a cache node, or several separated by commas
    #[arg(long, env = "PENNON_URL", hide_env_values = true, value_delimiter = ',', global = true)]
    pub url: Vec<String>,
    #[arg(long, env = "PENNON_API_KEY", hide_env_values = true, global = true)]
    pub api_key: Option<String>,
    /// A PEM file with the authorities to trust for https, instead of the system's
    #[arg(long, env = "PENNON_CA_FILE", hide_env_values = true, global = true)]
    pub ca_file: Option<PathBuf>,
    /// Prints JSON instead of a table
    #[arg(long, global = true)]
    pub json: bool,
}

/// A command's own arguments, and the cluster that it is for.
#[derive(Args)]
pub struct Targeted<T: Subcommand> {
    #[command(subcommand)]
    command: T,
    #[command(flatten)]
    target: Target,
}

#[derive(Subcommand)]
pub enum AdminCommand {
    /// Shows the catalog leader and every node
    Status(Target),
    /// Shows the busiest tables and the load of each cache node, over one second
    Top {
        #[arg(long, default_value_t = 20)]
        limit: usize,
        #[command(flatten)]
        target: Target,
    },
    /// Shows or ends a rolling upgrade
    Upgrade(Targeted<upgrade::UpgradeCommand>),
    /// Lists tables
    Tables {
        /// Only those in and below this namespace, with $ between its components
        #[arg(long, default_value = "")]
        namespace: String,
        #[command(flatten)]
        target: Target,
    },
    /// Lists a table's retained versions, the newest first
    History {
        table: String,
        #[arg(long, default_value_t = 20)]
        limit: usize,
        #[command(flatten)]
        target: Target,
    },
    /// Shows the cache nodes that hold a table, and the share of it that each caches
    Placement {
        table: String,
        #[command(flatten)]
        target: Target,
    },
    /// Sets how long a table's versions stay readable after they are replaced
    Retention {
        table: String,
        retention_s: u64,
        #[command(flatten)]
        target: Target,
    },
    /// Erases a table's deleted and overwritten rows from the store and all nodes, and gives up its earlier versions
    Purge {
        table: String,
        #[command(flatten)]
        target: Target,
    },
    /// Adopts a Lance table of the cluster's bucket in place
    Register {
        table: String,
        /// A key prefix, or its s3:// URI
        location: String,
        /// Declares this column as the primary key. Its values must be distinct
        #[arg(long)]
        primary_key: Option<String>,
        #[command(flatten)]
        target: Target,
    },
    /// Brings back a dropped table within its retention
    Undrop {
        table: String,
        /// Selects an earlier table of the name instead of the last one
        #[arg(long)]
        table_id: Option<u64>,
        #[command(flatten)]
        target: Target,
    },
    /// Creates or drops a namespace
    Namespaces(Targeted<tables::NamespaceCommand>),
    /// Creates, lists or revokes API keys
    Keys(Targeted<keys::KeyCommand>),
    /// Adds or removes nodes
    Membership(Targeted<cluster::MembershipCommand>),
    /// Moves a cache node's tables to other nodes, and waits until they have moved
    Drain {
        node_id: u64,
        /// Lets the node take tables again
        #[arg(long)]
        undo: bool,
        #[command(flatten)]
        target: Target,
    },
    /// Waits until every commit so far is in the store's archive
    Archive(Target),
    /// Restores a new, empty catalog from the store's archive, and lists the restored versions
    Restore(Target),
}

impl Target {
    fn build_options(&self) -> Result<ClientOptions> {
        anyhow::ensure!(!self.url.is_empty(), "set --url or PENNON_URL");
        let api_key = self.api_key.as_ref().context("set --api-key or PENNON_API_KEY")?;
        Ok(ClientOptions { ca_file: self.ca_file.clone(), ..ClientOptions::new(api_key) })
    }

    pub async fn connect(&self) -> Result<Client> {
        Ok(Client::connect(&self.url, self.build_options()?).await?)
    }

    async fn execute(&self, command: Command) -> Result<()> {
        Ok(self.connect().await?.execute(command).await.map(drop)?)
    }
}

pub async fn run_command(command: AdminCommand) -> Result<()> {
    match command {
        AdminCommand::Status(target) => cluster::print_status(&target).await,
        AdminCommand::Top { limit, target } => top::print_top(&target, limit).await,
        AdminCommand::Upgrade(Targeted { command, target }) => {
            upgrade::run_command(&target, command).await
        }
        AdminCommand::Tables { namespace, target } => {
            tables::print_tables(&target, parse_namespace(&namespace)).await
        }
        AdminCommand::History { table, limit, target } => {
            tables::print_history(&target, &table, limit).await
        }
        AdminCommand::Placement { table, target } => tables::print_placement(&target, &table).await,
        AdminCommand::Retention { table, retention_s, target } => {
            tables::set_retention(&target, &table, retention_s).await
        }
        AdminCommand::Purge { table, target } => tables::purge_table(&target, &table).await,
        AdminCommand::Register { table, location, primary_key, target } => {
            let client = target.connect().await?;
            Ok(client.register_table(&table, &location, primary_key.as_deref()).await.map(drop)?)
        }
        AdminCommand::Undrop { table, table_id, target } => {
            Ok(target.connect().await?.undrop_table_with_id(&table, table_id.map(TableId)).await?)
        }
        AdminCommand::Namespaces(Targeted { command, target }) => {
            target.execute(command.into()).await
        }
        AdminCommand::Keys(Targeted { command, target }) => {
            keys::run_command(&target, command).await
        }
        AdminCommand::Membership(Targeted { command, target }) => {
            cluster::change_membership(&target, command).await
        }
        AdminCommand::Drain { node_id, undo, target } => {
            cluster::set_draining(&target, NodeId(node_id), !undo).await
        }
        AdminCommand::Archive(target) => target.execute(Command::Archive).await,
        AdminCommand::Restore(target) => cluster::restore_catalog(&target).await,
    }
}

/// The empty string names the root namespace.
fn parse_namespace(text: &str) -> NamespacePath {
    text.split_terminator(TableName::DELIMITER).map(String::from).collect()
}
