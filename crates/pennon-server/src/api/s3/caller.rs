//! Issuing gateway credentials, and the access that they give to one request.

use std::{collections::HashMap, sync::Arc};

use pennon_core::{ErrorKind, Permission, Result, TableId, TableInfo, ensure, error};

use pennon_transport::read_unix_time_ms;

use super::{
    BUCKET,
    handle_origin::{HandleOrigin, INDEX_WORKER_SUFFIX},
};
use crate::{
    api::{
        Services,
        auth::{GatewayCredentials, Principal},
    },
    lance_commit::{Handle, RequestGuard, RunningBuild},
    lance_files::ObjectPath,
};

const USER_AGENT_OPTION: &str = "user_agent";

/// The `storage_options` with which a Lance client reaches one table through this node.
pub fn issue_storage_options(
    services: &Services,
    principal: &Principal,
    info: &TableInfo,
) -> Result<HashMap<String, String>> {
    let granted = services
        .cluster
        .catalog
        .read_metadata(|metadata| Ok(principal.get_grant(metadata)?.permission))?;
    let lifetime_ms = services.config.gateway_credential_lifetime_s.saturating_mul(1000);
    let expires_at_ms = services.cluster.catalog.get_time_ms().saturating_add(lifetime_ms);
    // The client compares this with its wall clock, which catalog time may be ahead of.
    let refresh_by_ms = expires_at_ms.min(read_unix_time_ms().saturating_add(lifetime_ms));
    let credentials =
        GatewayCredentials::new(principal, info.id, granted.min(Permission::Write), expires_at_ms);
    let secret_key = credentials.derive_secret_key(principal, &services.config.cluster_secret);
    let endpoint = services.cluster.info.url.clone();
    let options = [
        ("allow_http", endpoint.starts_with("http:").to_string()),
        // Reading them takes most of the CPU time of opening a dataset.
        ("disable_system_certificates", endpoint.starts_with("http:").to_string()),
        ("pennon_history_id", format_history_id(services, info.id)),
        ("aws_endpoint", endpoint),
        ("aws_region", "us-east-1".into()),
        ("aws_access_key_id", credentials.format_access_key_id(&secret_key)),
        ("aws_secret_access_key", secret_key),
        ("aws_virtual_hosted_style_request", "false".into()),
        ("expires_at_millis", refresh_by_ms.to_string()),
        ("refresh_offset_millis", (lifetime_ms / 4).to_string()),
        // A writer may wait for its commit lock for longer than the default of 30 s.
        ("timeout", "180s".into()),
        // Turns off Lance's rate limiter, which starts at 2,000 reads a second: cache hits need
        // none, and misses pass the node's own. The S3 client then does all the retrying.
        ("lance_aimd_max_retries", "0".into()),
        ("client_max_retries", "10".into()),
    ];
    let handle_id = match granted >= Permission::Write {
        true => services.committer.handles.create_handle(info.id),
        false => credentials.handle_id,
    };
    let user_agent = HandleOrigin::new(services, info, handle_id).format_user_agent();
    Ok(options
        .into_iter()
        .chain([(USER_AGENT_OPTION, user_agent)])
        .map(|(name, value)| (name.to_owned(), value))
        .collect())
}

/// Changes whenever a version number or a file name of the table's location may get other contents,
/// or a file gets another name, which invalidates a client's caches.
fn format_history_id(services: &Services, table_id: TableId) -> String {
    let catalog = &services.cluster.catalog;
    let name_epoch = catalog.read_metadata(|it| it.name_epochs.get(&table_id).copied());
    let name_epoch = name_epoch.unwrap_or_default().number;
    let fingerprint = services.cluster.create_file_namer(table_id).compute_fingerprint();
    format!("{table_id}-{fingerprint:x}-{}-{name_epoch}", catalog.get_recovery_epoch())
}

/// `options` are a result of [`issue_storage_options`].
pub fn find_handle_id(options: &HashMap<String, String>) -> Option<u64> {
    HandleOrigin::parse_user_agent(&options[USER_AGENT_OPTION]).map(|origin| origin.handle_id)
}

/// Restricts the handle of `options`, a result of [`issue_storage_options`], to its index build.
pub fn mark_index_worker(options: &mut HashMap<String, String>) {
    options.entry(USER_AGENT_OPTION.into()).or_default().push_str(INDEX_WORKER_SUFFIX);
}

/// Waits until the handle of `options`, a result of [`issue_storage_options`], has the commit lock.
pub async fn acquire_commit_lock(
    services: &Services,
    table_id: TableId,
    options: &HashMap<String, String>,
) {
    if let Some(handle_id) = find_handle_id(options) {
        let handle = services.committer.handles.get_handle(handle_id, table_id);
        let _guard = handle.start_request(&services.committer);
        handle.wait_for_commit_lock(&services.committer).await;
    }
}

/// The claims of `access_key_id`, and the API key behind them.
pub(super) async fn identify_caller(
    services: &Services,
    access_key_id: &str,
) -> Result<(GatewayCredentials, Principal)> {
    let credentials = GatewayCredentials::parse_access_key_id(access_key_id)?;
    let now_ms = services.cluster.catalog.get_time_ms();
    let find_principal = || {
        services.cluster.catalog.read_metadata(|metadata| {
            credentials.find_principal(metadata, &services.config.root_api_key, now_ms)
        })
    };
    if find_principal().is_err() {
        // This node may not know the API key yet.
        services.cluster.catalog.pass_read_barrier().await?;
    }
    let principal = find_principal()?;
    services.authorizer.check_grant_age(&principal)?;
    Ok((credentials, principal))
}

/// One request whose signature has been verified.
pub(super) struct Caller {
    pub services: Arc<Services>,
    pub info: Arc<TableInfo>,
    /// Present if the caller may write.
    pub handle: Option<Arc<Handle>>,
    pub principal: Principal,
    is_index_worker: bool,
    _request_guard: Option<RequestGuard>,
}

impl Caller {
    pub async fn open(
        services: &Arc<Services>,
        access_key_id: &str,
        bucket: &str,
        user_agent: Option<&str>,
    ) -> Result<Self> {
        ensure!(
            bucket == BUCKET,
            PermissionDenied,
            "the only bucket is {BUCKET:?}, not {bucket:?}"
        );
        let (credentials, principal) = identify_caller(services, access_key_id).await?;
        let GatewayCredentials { table_id, permission, handle_id, .. } = credentials;
        // The table may have moved to another namespace.
        let info = services.authorizer.authorize_table(&principal, table_id, permission).await;
        let info = info.map_err(|cause| match cause.kind {
            ErrorKind::TableNotFound => {
                error!(PermissionDenied, "table {table_id} was dropped or deregistered")
            }
            _ => cause,
        })?;
        let origin = user_agent.and_then(HandleOrigin::parse_user_agent);
        origin.as_ref().map_or(Ok(()), |origin| origin.check_history(services, &info))?;
        let handle_id = origin.as_ref().map_or(handle_id, |origin| origin.handle_id);
        let handle = (permission >= Permission::Write)
            .then(|| services.committer.handles.get_handle(handle_id, table_id));
        let _request_guard =
            handle.as_ref().map(|handle| handle.start_request(&services.committer));
        let is_index_worker = user_agent.is_some_and(|it| it.ends_with(INDEX_WORKER_SUFFIX));
        let services = services.clone();
        Ok(Self { services, info, handle, principal, is_index_worker, _request_guard })
    }

    /// `None` for a Lance client. Fails for a worker whose build has expired or was cancelled.
    pub fn find_index_build(&self) -> Result<Option<Arc<RunningBuild>>> {
        let build = self.get_writer()?.find_index_build(&self.services.committer);
        ensure!(
            build.is_some() || !self.is_index_worker,
            InvalidInput,
            "the index build of table {} has ended",
            self.info.name
        );
        Ok(build)
    }

    pub fn parse_path<'a>(&self, key: &'a str) -> Result<ObjectPath<'a>> {
        ObjectPath::parse(self.info.id, &self.info.location, key)
    }

    /// Fails if the API key has lost the table since the start of the request.
    pub fn confirm_access(&self) -> Result<()> {
        self.services.authorizer.confirm_read(&self.principal, self.info.id)
    }

    pub fn get_writer(&self) -> Result<&Arc<Handle>> {
        self.confirm_access()?;
        self.handle.as_ref().ok_or_else(|| {
            error!(PermissionDenied, "the credentials for table {} are read-only", self.info.name)
        })
    }

    /// The table's tags and state as of this call, if the API key still has access to it.
    pub async fn read_current_info(&self) -> Result<Arc<TableInfo>> {
        self.services.cluster.catalog.pass_read_barrier().await?;
        self.confirm_access()?;
        let info = self
            .services
            .cluster
            .catalog
            .read_metadata(|metadata| metadata.tables.get(&self.info.id).cloned());
        info.ok_or_else(|| error!(TableNotFound, "table {} does not exist", self.info.name))
    }
}
