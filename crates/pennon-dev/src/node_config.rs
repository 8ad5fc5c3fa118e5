//! Generates the configuration file of each node.

use std::{
    ffi::OsString,
    path::{Path, PathBuf},
};

use anyhow::Result;
use serde_json::{Value, json};

use crate::{
    ClusterOptions, NodeInfo, Role, StoreAccess,
    layout::{ClusterState, write_private_file},
    options::merge_tables,
};

pub(crate) fn write_config_files(
    options: &ClusterOptions,
    state: &ClusterState,
    nodes: &[NodeInfo],
    store: &StoreAccess,
    certificate_file: Option<&Path>,
) -> Result<()> {
    let mut peers = Vec::new();
    for node in nodes.iter().filter(|node| node.role == Role::Catalog) {
        let proxy_address =
            options.catalog_proxy.as_ref().map(|proxy| proxy(node.id, node.rpc_address));
        peers.push(
            json!({"id": node.id, "address": proxy_address.unwrap_or(Ok(node.rpc_address))?}),
        );
    }
    let catalog_addresses: Vec<&Value> = peers.iter().map(|peer| &peer["address"]).collect();
    for node in nodes {
        let (mut config, overrides) = match node.role {
            Role::StoreSim => {
                let StoreAccess { bucket, access_key_id, secret_access_key, .. } = store;
                let config = json!({
                    "address": node.rpc_address, "bucket": bucket,
                    "access_key_id": access_key_id, "secret_access_key": secret_access_key,
                });
                (config, &options.store_overrides)
            }
            Role::Catalog => (json!({"peers": peers}), &options.catalog_overrides),
            Role::Cache => {
                let config = json!({
                    "http_address": node.http_address, "catalog_addresses": catalog_addresses,
                    "root_api_key": state.api_key,
                    "memory_bytes": options.memory_bytes, "disk_bytes": options.disk_bytes,
                });
                (config, &options.cache_overrides)
            }
        };
        config["data_dir"] = json!(node.data_dir);
        config["metrics_address"] = json!(node.metrics_address);
        if node.role != Role::StoreSim {
            config["node_id"] = json!(node.id);
            config["rpc_address"] = json!(node.rpc_address);
            config["cluster_secret"] = json!(state.cluster_secret);
            config["store"] = json!(store);
            config["store"]["use_environment_credentials"] =
                json!(options.uses_temporary_credentials);
            if let Some(zone) = &node.zone {
                config["zone"] = json!(zone);
            }
            if let Some(path) = certificate_file {
                let key_file = path.with_extension("key");
                config["tls"] = json!({"certificate_file": path, "ca_file": path, "private_key_file": key_file});
            }
        }
        let mut config: toml::Table = serde_json::from_value(config)?;
        merge_tables(&mut config, overrides.0.clone());
        write_private_file(&node.config_file, toml::to_string(&config)?.as_bytes())?;
    }
    Ok(())
}

/// Returns the variables with which a node asks the simulator for temporary credentials.
pub(crate) fn create_credential_variables(
    data_dir: &Path,
    store: &StoreAccess,
) -> Result<Vec<(&'static str, OsString)>> {
    let token_file = data_dir.join("credential-token");
    write_private_file(&token_file, format!("Bearer {}", store.secret_access_key).as_bytes())?;
    let url = format!("{}/_control/credentials", store.endpoint);
    Ok(vec![
        ("AWS_CONTAINER_CREDENTIALS_FULL_URI", url.into()),
        ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", token_file.into()),
    ])
}

/// Returns the path of a self-signed certificate for loopback. Its key is beside it.
pub(crate) fn create_certificate(data_dir: &Path) -> Result<PathBuf> {
    let path = data_dir.join("tls.crt");
    if !path.exists() {
        let identity =
            rcgen::generate_simple_self_signed(["127.0.0.1".into(), "localhost".into()])?;
        write_private_file(
            &path.with_extension("key"),
            identity.signing_key.serialize_pem().as_bytes(),
        )?;
        write_private_file(&path, identity.cert.pem().as_bytes())?;
    }
    Ok(path)
}
