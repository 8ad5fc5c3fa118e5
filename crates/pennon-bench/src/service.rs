//! Helpers over the Pennon client.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use arrow::array::RecordBatch;
use bytes::Bytes;
use pennon_client::{Client, ClientOptions, Table};
use pennon_core::{KeyList, Version};
use pennon_proto::{
    catalog::{CatalogStatus, VersionInfo, VersionRange},
    service::RowSelector,
};

use crate::clock::{get_monotonic_s, sleep_for};

/// How long untimed phases wait for the service to recover.
const RECOVERY_TIMEOUT_S: f64 = 120.0;
const RETRY_DELAY_S: f64 = 0.1;
pub const API_KEY_VARIABLE: &str = "PENNON_API_KEY";

#[derive(Clone, Default, clap::Args)]
pub struct Credentials {
    /// An API key with the admin permission on the root namespace, for a running cluster
    #[arg(long, env = API_KEY_VARIABLE, hide_env_values = true)]
    pub api_key: Option<String>,
    /// A PEM file with the authorities trusted for https URLs
    #[arg(long, value_name = "FILE")]
    pub ca_file: Option<PathBuf>,
}

impl std::fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Credentials(..)")
    }
}

/// How to reach a Pennon cluster.
#[derive(Clone, Debug)]
pub struct Endpoint {
    pub urls: Vec<String>,
    pub credentials: Credentials,
}

impl Endpoint {
    /// `timeout_s` bounds each request with its retries.
    pub fn build_options(
        &self,
        connections_per_node: usize,
        timeout_s: f64,
    ) -> Result<ClientOptions> {
        let api_key = self.credentials.api_key.as_ref();
        let api_key =
            api_key.with_context(|| format!("pass --api-key or set {API_KEY_VARIABLE}"))?;
        let timeout = Duration::from_secs_f64(timeout_s);
        Ok(ClientOptions {
            ca_file: self.credentials.ca_file.clone(),
            connections_per_node,
            read_timeout: timeout,
            write_timeout: timeout,
            ..ClientOptions::new(api_key)
        })
    }

    pub async fn connect_client(
        &self,
        connections_per_node: usize,
        timeout_s: f64,
    ) -> Result<Client> {
        self.connect_with_options(self.build_options(connections_per_node, timeout_s)?).await
    }

    pub async fn connect_with_options(&self, options: ClientOptions) -> Result<Client> {
        let client = retry_transient(|| Client::connect(&self.urls, options.clone())).await;
        client.context("cannot connect to the cluster")
    }
}

/// Repeats a request until it has a final answer, for at most [`RECOVERY_TIMEOUT_S`].
pub async fn retry_transient<T, F: Future<Output = pennon_core::Result<T>>>(
    mut send_request: impl FnMut() -> F,
) -> pennon_core::Result<T> {
    let deadline_s = get_monotonic_s() + RECOVERY_TIMEOUT_S;
    loop {
        match send_request().await {
            Err(error) if error.kind.is_transient() && get_monotonic_s() < deadline_s => {
                sleep_for(RETRY_DELAY_S).await;
            }
            result => return result,
        }
    }
}

/// Waits until the catalog has a leader and every voter is readmitted.
pub async fn wait_for_voters(client: &Client) -> Result<CatalogStatus> {
    let get_healthy_status = || async {
        let status = client.get_catalog_status().await?;
        let is_healthy =
            status.members.iter().all(|member| member.is_reachable && member.is_admitted);
        pennon_core::ensure!(
            status.leader_id.is_some() && is_healthy,
            Unavailable,
            "{:?}",
            status.members
        );
        Ok(status)
    };
    retry_transient(get_healthy_status).await.context("the catalog's voters are not all readmitted")
}

/// Every retained version after `after`.
pub async fn list_versions_after(table: &Table, after: Version) -> Result<Vec<VersionInfo>> {
    let mut versions: Vec<VersionInfo> = Vec::new();
    loop {
        let after = Some(versions.last().map_or(after, |last| last.version));
        let range = VersionRange { after, limit: VersionRange::MAX_LIMIT, is_descending: false };
        let page = retry_transient(|| table.list_versions(range)).await;
        let page =
            page.with_context(|| format!("cannot list the versions of table {}", table.get_id()))?;
        versions.extend(&page);
        if page.len() < range.limit {
            return Ok(versions);
        }
    }
}

pub fn select_keys(keys: &[u64]) -> RowSelector {
    select_multiplied_keys(keys, 1)
}

/// The keys are the products of `ids` and `key_multiplier`, modulo 2^64, as signed integers.
pub fn select_multiplied_keys(ids: &[u64], key_multiplier: u64) -> RowSelector {
    let mut keys = KeyList::with_capacity(ids.len());
    ids.iter().for_each(|id| keys.push_integer(id.wrapping_mul(key_multiplier) as i64));
    RowSelector::Keys(keys)
}

pub fn encode_batch(batch: RecordBatch) -> Bytes {
    pennon_rows::write_ipc_stream(&batch.schema(), &[batch]).expect("a valid batch can be encoded")
}

/// A prefix for table names that no earlier run on the same cluster has used.
pub fn create_table_name_prefix(kind: &str) -> String {
    format!("{kind}_{}_", std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis())
}
