//! `pennon keys`.

use std::io::{Write, stdout};

use anyhow::{Context, Result};
use pennon_core::{ApiKeyInfo, Grant, Permission, TableName};
use pennon_proto::catalog::Command;
use pennon_server::{generate_api_key, hash_api_key};
use serde_json::json;

use super::{Target, output::print_rows, parse_namespace};

#[derive(clap::Subcommand)]
pub enum KeyCommand {
    /// Prints a new key, of which the cluster keeps only a hash
    Create {
        name: String,
        /// The key covers this namespace and those below it; "" is the root
        #[arg(long)]
        namespace: String,
        /// read, write or admin
        #[arg(long, default_value = "read", value_parser = parse_permission)]
        permission: Permission,
    },
    /// Lists the keys' names and grants
    List,
    /// Revokes a key, on its open connections too
    Revoke { name: String },
}

fn parse_permission(text: &str) -> serde_json::Result<Permission> {
    serde_json::from_value(json!(text))
}

pub async fn run_command(target: &Target, command: KeyCommand) -> Result<()> {
    match command {
        KeyCommand::Create { name, namespace, permission } => {
            let api_key = generate_api_key();
            let info = ApiKeyInfo {
                name,
                grant: Grant { namespace: parse_namespace(&namespace), permission },
            };
            target.execute(Command::CreateApiKey { hash: hash_api_key(&api_key), info }).await?;
            let text =
                if target.json { format!("{:#}", json!({"api_key": api_key})) } else { api_key };
            // A closed pipe is an error too, because the key cannot be printed again.
            writeln!(stdout(), "{text}")
                .context("the key was created but not printed, so revoke it")
        }
        KeyCommand::List => {
            let build_row = |ApiKeyInfo { name, grant }| {
                [
                    json!(name),
                    json!(grant.namespace.join(TableName::DELIMITER)),
                    json!(grant.permission),
                ]
            };
            let keys = target.connect().await?.list_api_keys().await?;
            print_rows(target, ["name", "namespace", "permission"], keys.into_iter().map(build_row))
        }
        KeyCommand::Revoke { name } => target.execute(Command::RevokeApiKey { name }).await,
    }
}
