//! Issuing gateway credentials, and the access that they give to one request.

use std::{collections::HashMap, sync::Arc};

use pennon_core::{Permission, Result, TableInfo, ensure, error};

use super::{BUCKET, ObjectPath};
use crate::{
    Node,
    auth::{GatewayCredentials, Principal},
    get_unix_time_ms,
    stock::{Handle, RequestGuard},
};

/// The `storage_options` with which a Lance client reaches one table through this node.
pub fn issue_storage_options(
    node: &Node,
    principal: &Principal,
    info: &TableInfo,
) -> Result<HashMap<String, String>> {
    let granted =
        node.catalog.read_metadata(|metadata| Ok(principal.get_grant(metadata)?.permission))?;
    let lifetime_ms = node.config.gateway_credential_lifetime_s.saturating_mul(1000);
    let expires_at_ms = get_unix_time_ms().saturating_add(lifetime_ms);
    let credentials =
        GatewayCredentials::new(principal, info.id, granted.min(Permission::Write), expires_at_ms);
    let endpoint = node.get_url().to_owned();
    let options = [
        ("allow_http", endpoint.starts_with("http:").to_string()),
        ("aws_endpoint", endpoint),
        ("aws_region", "us-east-1".into()),
        ("aws_access_key_id", credentials.format_access_key_id()),
        (
            "aws_secret_access_key",
            credentials.derive_secret_key(principal, &node.config.cluster_secret),
        ),
        ("aws_virtual_hosted_style_request", "false".into()),
        ("expires_at_millis", expires_at_ms.to_string()),
        ("refresh_offset_millis", (lifetime_ms / 4).to_string()),
        // A writer may wait for its turn for longer than the default of 30 s.
        ("timeout", "180s".into()),
        // Turns off Lance's rate limiter, which starts at 2,000 reads a second: cache hits need
        // none, and misses pass the node's own. The S3 client then does all the retrying.
        ("lance_aimd_max_retries", "0".into()),
        ("client_max_retries", "10".into()),
    ];
    Ok(options.into_iter().map(|(name, value)| (name.to_owned(), value)).collect())
}

/// The claims of `access_key_id`, and the API key behind them.
pub(super) async fn identify_caller(
    node: &Node,
    access_key_id: &str,
) -> Result<(GatewayCredentials, Principal)> {
    let credentials = GatewayCredentials::parse_access_key_id(access_key_id)?;
    let find_principal = || {
        node.catalog.read_metadata(|metadata| {
            credentials.find_principal(metadata, &node.config.root_api_key, get_unix_time_ms())
        })
    };
    if find_principal().is_err() {
        // This node may not know the API key yet.
        node.catalog.pass_read_barrier().await?;
    }
    Ok((credentials, find_principal()?))
}

/// One request whose signature has been verified.
pub(super) struct Session {
    pub node: Arc<Node>,
    pub info: Arc<TableInfo>,
    /// Present if the caller may write.
    pub handle: Option<Arc<Handle>>,
    _request_guard: Option<RequestGuard>,
}

impl Session {
    pub async fn open(node: &Arc<Node>, access_key_id: &str, bucket: &str) -> Result<Self> {
        ensure!(
            bucket == BUCKET,
            PermissionDenied,
            "the only bucket is {BUCKET:?}, not {bucket:?}"
        );
        let (credentials, principal) = identify_caller(node, access_key_id).await?;
        let GatewayCredentials { table_id, permission, handle_id, .. } = credentials;
        let find_table = || {
            node.catalog.read_metadata(|metadata| {
                let info = metadata.tables.get(&table_id).ok_or_else(|| {
                    error!(PermissionDenied, "table {table_id} was dropped or deregistered")
                })?;
                // The table may have moved to another namespace.
                principal.check_permission(metadata, &info.name.namespace, permission)?;
                Ok(info.clone())
            })
        };
        let info = match find_table() {
            Ok(info) => info,
            Err(_) => node.catalog.pass_read_barrier().await.and_then(|()| find_table())?,
        };
        let handle = (permission >= Permission::Write)
            .then(|| node.stock.handles.get_handle(handle_id, table_id));
        let _request_guard = handle.as_ref().map(|handle| handle.start_request(node));
        Ok(Self { node: node.clone(), info, handle, _request_guard })
    }

    pub fn parse_path<'a>(&self, key: &'a str) -> Result<ObjectPath<'a>> {
        ObjectPath::parse(&self.info.location, key)
    }

    pub fn get_writer(&self) -> Result<&Arc<Handle>> {
        self.handle.as_ref().ok_or_else(|| {
            error!(PermissionDenied, "the credentials for table {} are read-only", self.info.name)
        })
    }

    /// The table's tags and state as of this call.
    pub async fn read_current_info(&self) -> Result<Arc<TableInfo>> {
        self.node.catalog.pass_read_barrier().await?;
        let info =
            self.node.catalog.read_metadata(|metadata| metadata.tables.get(&self.info.id).cloned());
        info.ok_or_else(|| error!(TableNotFound, "table {} does not exist", self.info.name))
    }
}
