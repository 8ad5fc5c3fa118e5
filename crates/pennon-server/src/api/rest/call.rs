//! An authenticated REST request: its caller, identifier and query parameters.

use std::{collections::HashMap, fmt::Display, str::FromStr, sync::Arc};

use axum::{
    Json,
    body::{Body, HttpBody},
    extract::{FromRequestParts, OriginalUri, Path},
    http::{HeaderMap, request::Parts},
};
use pennon_core::{
    ErrorKind, NamespacePath, Permission, RequestDigest, Result, TableId, TableInfo, TableName,
    TransactionId, Version, ensure, error,
};
use pennon_proto::catalog::{Command, CommandOptions, CommandResult, UNRESOLVED_TABLE_ID};

use super::{
    Service,
    error::{ApiError, add_retry_hint},
    parameters::{TABLE_ID, TABLE_ID_HEADER, TableRoute, parse_parameters},
    repeats::qualify_refusal,
    replacement::ResolvedName,
};
use crate::{
    api::{
        Services,
        auth::Principal,
        body::{BufferedBody, read_body},
    },
    runtime::Reservation,
    write::Caller,
};

const DEFAULT_PAGE_SIZE: usize = 10_000;

pub(super) struct Call {
    pub services: Arc<Services>,
    pub principal: Principal,

    /// The `{id}` of the route, or empty.
    pub identifier: String,
    spaced_identifier: Option<String>,
    parameters: Vec<(String, String)>,
    is_table_route: bool,
    /// The table that the name must mean.
    pub expected_table_id: Option<TableId>,
    pub resolved_name: ResolvedName,
    /// The memory of a JSON body. A write drops it first, and reserves what it keeps by itself.
    pub body_reservation: Option<Reservation>,
}

/// The caller of a request with a valid API key.
pub(super) struct Authenticated(Principal);

impl FromRequestParts<Service> for Authenticated {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, service: &Service) -> Result<Self, ApiError> {
        Ok(Self(service.services.authorizer.authenticate(get_api_key(&parts.headers)).await?))
    }
}

/// Empty if `headers` has no API key.
pub(super) fn get_api_key(headers: &HeaderMap) -> &str {
    let get_header = |name| headers.get(name)?.to_str().ok();
    get_header("x-api-key")
        .or_else(|| get_header("authorization")?.strip_prefix("Bearer "))
        .unwrap_or_default()
}

/// For a route whose body is not JSON.
impl FromRequestParts<Service> for Call {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, service: &Service) -> Result<Self, ApiError> {
        let mut call = Self::parse_head(parts, service).await?;
        call.check_identifier(None)?;
        Ok(call)
    }
}

/// The `{id}` of a table or namespace route with each `+` read as a space, if it has any.
fn decode_spaced_identifier(parts: &Parts) -> Option<String> {
    let OriginalUri(uri) = parts.extensions.get()?;
    let (kind, path) = uri.path().strip_prefix("/v1/")?.split_once('/')?;
    let segment = path.split('/').next().filter(|id| kind != "api-keys" && id.contains('+'))?;
    let query = segment.replace('&', "%26").replace('=', "%3D");
    Some(url::form_urlencoded::parse(query.as_bytes()).next()?.0.into_owned())
}

impl Call {
    /// [`Self::check_identifier`] must follow.
    pub async fn parse_head(parts: &mut Parts, service: &Service) -> Result<Self, ApiError> {
        let Authenticated(principal) = Authenticated::from_request_parts(parts, service).await?;
        let Path(mut path_parameters) =
            Path::<HashMap<String, String>>::from_request_parts(parts, service)
                .await
                .map_err(|cause| error!(InvalidInput, "malformed path: {cause}"))?;
        let mut call = Self {
            services: service.services.clone(),
            principal,
            identifier: path_parameters.remove("id").unwrap_or_default(),
            spaced_identifier: decode_spaced_identifier(parts),
            parameters: parse_parameters(parts)?,
            is_table_route: parts.extensions.get::<TableRoute>().is_some(),
            expected_table_id: None,
            resolved_name: parts.extensions.get().cloned().unwrap_or_default(),
            body_reservation: None,
        };
        if let Some(text) = call.get_parameter::<String>(TABLE_ID)? {
            call.expect_table_id(&text)?;
        }
        for value in parts.headers.get_all(TABLE_ID_HEADER) {
            call.expect_table_id(&String::from_utf8_lossy(value.as_bytes()))?;
        }
        refuse_branch(call.iter_parameter_values("branch").next())?;
        if let Ok(Some(id)) = call.parse_transaction_id() {
            Box::pin(call.services.cluster.catalog.admit_transaction(id)).await?;
        }
        Ok(call)
    }

    pub fn expect_table_id(&mut self, text: &str) -> Result<()> {
        ensure!(self.is_table_route, InvalidInput, "only the routes of one table take {TABLE_ID}");
        let table_id = text.parse().map(TableId).map_err(|cause| {
            error!(InvalidInput, "the parameter {TABLE_ID}={text:?} is malformed: {cause}")
        })?;
        let first_id = *self.expected_table_id.get_or_insert(table_id);
        ensure!(
            first_id == table_id,
            InvalidInput,
            "{TABLE_ID} has the different values {first_id} and {table_id}"
        );
        Ok(())
    }

    /// Checks the path against the `id` of the body. Lance clients send a space as `+`, and others
    /// mean a plus sign by it, so only the body can decide. See `journal/names.md`.
    pub fn check_identifier(&mut self, body_id: Option<Vec<String>>) -> Result<()> {
        let path_identifier = self.identifier.clone();
        let Some(body_id) = body_id else {
            ensure!(
                self.spaced_identifier.is_none(),
                InvalidInput,
                "the \"+\" in the identifier {path_identifier:?} is ambiguous: send a plus sign as %2B and a space as %20. Lance clients cannot use a name with a space; rename it"
            );
            return Ok(());
        };
        if self.get_namespace() != body_id
            && let Some(identifier) = self.spaced_identifier.take()
        {
            self.identifier = identifier;
        }
        ensure!(
            self.get_namespace() == body_id,
            InvalidInput,
            "the body has the id {body_id:?}, and the path has {path_identifier:?} with the delimiter {:?}",
            self.get_delimiter()
        );
        Ok(())
    }

    pub async fn read_body(&self, body: Body, max_bytes: usize) -> Result<BufferedBody> {
        let (memory, declared_bytes) = (&self.services.runtime.memory, body.size_hint().exact());
        read_body(memory, body.into_data_stream(), declared_bytes, max_bytes).await
    }

    pub fn iter_parameter_values(&self, name: &str) -> impl Iterator<Item = &str> {
        self.parameters.iter().filter(move |(key, _)| key == name).map(|(_, value)| value.as_str())
    }

    pub fn get_parameter<T: FromStr<Err: Display>>(&self, name: &str) -> Result<Option<T>> {
        let parse = |value: &str| {
            value.parse().map_err(|cause| {
                error!(InvalidInput, "the parameter {name}={value:?} is malformed: {cause}")
            })
        };
        self.iter_parameter_values(name).next().map(parse).transpose()
    }

    pub fn get_flag(&self, name: &str) -> Result<Option<bool>> {
        let value = self.get_parameter::<String>(name)?;
        value
            .map(|value| Ok(parse_mode(name, Some(&value), &["false", "true"])? == "true"))
            .transpose()
    }

    pub fn get_delimiter(&self) -> &str {
        let delimiter = self.iter_parameter_values("delimiter").find(|value| !value.is_empty());
        delimiter.unwrap_or(TableName::DELIMITER)
    }

    pub fn get_table_name(&self) -> TableName {
        TableName::parse_identifier(&self.identifier, self.get_delimiter())
    }

    /// The delimiter alone names the root namespace.
    pub fn get_namespace(&self) -> NamespacePath {
        if self.identifier == self.get_delimiter() {
            return Vec::new();
        }
        self.identifier.split(self.get_delimiter()).map(String::from).collect()
    }

    /// The caller's idempotency key, or else a new id.
    pub fn get_transaction_id(&self) -> Result<TransactionId> {
        let catalog = &self.services.cluster.catalog;
        Ok(self.parse_transaction_id()?.unwrap_or_else(|| catalog.new_transaction_id()))
    }

    pub fn parse_transaction_id(&self) -> Result<Option<TransactionId>> {
        let Some(id) = self.get_parameter::<uuid::Uuid>("transaction_id")? else { return Ok(None) };
        ensure!(
            id.get_version_num() == 7,
            InvalidInput,
            "transaction_id {id} is not a version 7 UUID; POST /v1/transaction-id returns one"
        );
        Ok(Some(TransactionId(id)))
    }

    /// The `limit` parameter, or else the same field of the body.
    pub fn get_page_size(&self, body_limit: Option<i32>) -> Result<usize> {
        let Some(limit) = self.get_parameter("limit")?.or(body_limit) else {
            return Ok(DEFAULT_PAGE_SIZE);
        };
        ensure!(limit > 0, InvalidInput, "limit must be positive, not {limit}");
        Ok((limit as usize).min(DEFAULT_PAGE_SIZE))
    }

    /// One page of `names`, and the token of the next: the last name of this one.
    pub fn paginate_names(
        &self,
        names: impl IntoIterator<Item = String>,
    ) -> Result<(Vec<String>, Option<String>)> {
        let (page_size, page_token) =
            (self.get_page_size(None)?, self.get_parameter::<String>("page_token")?);
        let mut names: Vec<_> =
            names.into_iter().filter(|name| Some(name) > page_token.as_ref()).collect();
        names.sort_unstable();
        let next_page_token = (names.len() > page_size).then(|| names[page_size - 1].clone());
        names.truncate(page_size);
        Ok((names, next_page_token))
    }

    pub fn check_permission(&self, namespace: &[String], permission: Permission) -> Result<()> {
        self.services.authorizer.check_namespace(&self.principal, namespace, permission)
    }

    /// The table of the route, as of this call.
    pub async fn resolve_table(&self, permission: Permission) -> Result<Arc<TableInfo>> {
        self.services.cluster.catalog.pass_read_barrier().await?;
        self.find_table(&self.get_table_name(), permission)
    }

    /// Executes a command on the table of the route. A repeat gets the first outcome, whatever the
    /// name means by then.
    pub async fn execute_table_command(
        &self,
        permission: Permission,
        build_command: impl Fn(TableId) -> Command,
    ) -> Result<CommandResult> {
        self.execute_checked_table_command(permission, async |_| Ok(()), build_command).await
    }

    /// As [`Self::execute_table_command`]. A permanent error of `check_table` becomes the outcome,
    /// unless the transaction has one.
    pub async fn execute_checked_table_command(
        &self,
        permission: Permission,
        check_table: impl AsyncFnOnce(TableId) -> Result<()>,
        build_command: impl Fn(TableId) -> Command,
    ) -> Result<CommandResult> {
        let (table_id, refusal) = match self.resolve_table(permission).await {
            Err(error)
                if error.kind == ErrorKind::TableNotFound
                    && self.parse_transaction_id()?.is_some() =>
            {
                if !self.services.authorizer.has_write_grant(&self.principal) {
                    let id = self.get_transaction_id()?;
                    return Err(qualify_refusal(self, id, error).await);
                }
                (self.expected_table_id.unwrap_or(UNRESOLVED_TABLE_ID), Some(error))
            }
            info => {
                let table_id = info?.id;
                (table_id, crate::api::repeats::extract_refusal(check_table(table_id).await)?)
            }
        };
        let request = build_command(self.expected_table_id.unwrap_or(UNRESOLVED_TABLE_ID));
        let alias = Some(RequestDigest::from_request(&(self.get_table_name(), request)));
        let named_table = refusal.is_none().then(|| (self.get_table_name(), table_id));
        let options = CommandOptions { alias, named_table, refusal, ..CommandOptions::default() };
        self.execute_with_options(build_command(table_id), options).await
    }

    /// Calls `read` with the table of the route. Unless the call expects that table, it is called
    /// again if an overwrite replaces the table meanwhile.
    pub async fn read_table<T, F: Future<Output = Result<T>>>(
        &self,
        read: impl Fn(Arc<TableInfo>) -> F,
    ) -> Result<T> {
        let info = self.resolve_table(Permission::Read).await?;
        match self.expected_table_id {
            Some(_) => read(info).await,
            None => self.services.cluster.read_named_table(info, read).await,
        }
    }

    /// As [`Self::read_table`]. The node's names may be stale, so only a call that pins both the
    /// table's id and `version` is answered without a read barrier.
    pub async fn read_table_version<T, F: Future<Output = Result<T>>>(
        &self,
        version: Option<Version>,
        read: impl Fn(Arc<TableInfo>) -> F,
    ) -> Result<T> {
        if version.is_some()
            && self.expected_table_id.is_some()
            && let Ok(info) = self.find_table(&self.get_table_name(), Permission::Read)
            && info.is_created
        {
            return read(info).await;
        }
        self.read_table(read).await
    }

    /// Reads the node's metadata with no barrier.
    pub fn find_table(&self, name: &TableName, permission: Permission) -> Result<Arc<TableInfo>> {
        let info = self.services.authorizer.find_table(&self.principal, name, permission);
        let is_permitted = info.as_ref().err().is_none_or(|it| it.kind == ErrorKind::TableNotFound);
        if is_permitted && self.expected_table_id.is_none() {
            self.resolved_name.record_name(self, name, info.as_ref().ok().map(|info| info.id));
        }
        let info = info?;
        match self.expected_table_id.filter(|table_id| *table_id != info.id) {
            Some(table_id) => {
                Err(error!(TableNotFound, "table {name} has the id {}, not {table_id}", info.id))
            }
            None => Ok(info),
        }
    }

    /// The table of a write. Versions and row ids start again in each table, so a write that
    /// `depends_on_read` through them must identify the table that it read.
    pub async fn resolve_written_table(&self, depends_on_read: bool) -> Result<Arc<TableInfo>> {
        let info = self.resolve_table(Permission::Write).await?;
        ensure!(
            !depends_on_read || self.is_table_identified(&info),
            InvalidInput,
            "the name {} may have meant another table, so a write with a base version or row ids needs {TABLE_ID}: the {TABLE_ID_HEADER} header of the read that gave them",
            info.name
        );
        Ok(info)
    }

    /// Whether the call cannot have meant another table than `info` at an earlier time.
    pub fn is_table_identified(&self, info: &TableInfo) -> bool {
        let catalog = &self.services.cluster.catalog;
        self.expected_table_id.is_some()
            || catalog.read_metadata(|metadata| metadata.is_name_unambiguous(&info.name, info.id))
    }

    /// For a write to the table of the route, which may be renamed before the commit.
    pub fn create_write_caller(&self) -> Caller {
        let table_name = self.expected_table_id.is_none().then(|| self.get_table_name());
        Caller::new(self.principal.get_catalog_key_hash(), table_name)
    }

    /// Fails if the `version` of a read may be that of an earlier table of the name.
    pub fn check_pinned_version(&self, info: &TableInfo, version: Option<Version>) -> Result<()> {
        let Some(version) = version.filter(|_| self.expected_table_id.is_none()) else {
            return Ok(());
        };
        let catalog = &self.services.cluster.catalog;
        ensure!(
            catalog.read_metadata(|it| it.former_head_versions.get(&info.id) < Some(&version)),
            InvalidInput,
            "an earlier table named {} may also have had version {version}, so a read of it needs {TABLE_ID}: the {TABLE_ID_HEADER} header of the reply that gave the version",
            info.name
        );
        Ok(())
    }

    /// For a route that needs no existing table: fails if the call expects another table.
    pub async fn check_expected_table(&self) -> Result<()> {
        if self.expected_table_id.is_some() {
            self.resolve_table(Permission::Write).await?;
        }
        Ok(())
    }

    pub async fn execute_command(&self, command: Command) -> Result<CommandResult> {
        self.execute_with_options(command, CommandOptions::default()).await
    }

    /// For a change that is not one command of the catalog.
    pub fn log_change<T>(&self, action: &'static str, subject: &str, result: &Result<T>) {
        let metadata = self.services.cluster.catalog.get_metadata();
        let key_hash = self.principal.get_catalog_key_hash();
        crate::cluster::audit::log_change(&metadata, key_hash, action, subject, result);
    }

    async fn execute_with_options(
        &self,
        command: Command,
        options: CommandOptions,
    ) -> Result<CommandResult> {
        let transaction_id = self.get_transaction_id()?;
        self.services
            .authorizer
            .execute_command(&self.principal, transaction_id, command, options)
            .await
            .map_err(|error| add_retry_hint(error, transaction_id))
    }
}

/// A reply with the header that gives the id of its table.
pub(super) type TableReply<T> = ([(&'static str, String); 1], Json<T>);

pub(super) fn build_table_reply<T>(info: &TableInfo, body: T) -> TableReply<T> {
    ([(TABLE_ID_HEADER, info.id.to_string())], Json(body))
}

pub(super) fn refuse_branch(branch: Option<&str>) -> Result<()> {
    ensure!(
        matches!(branch, None | Some("main")),
        Unsupported,
        "branches other than main are not supported"
    );
    Ok(())
}

pub(super) fn parse_version(version: i64) -> Result<Version> {
    u64::try_from(version).map(Version).map_err(|_| {
        error!(
            Unsupported,
            "version {version} is negative, and detached versions are not supported"
        )
    })
}

/// The specification allows `ExistOk` and `exist_ok` in any case. The first choice is the default.
pub(super) fn parse_mode(
    name: &str,
    value: Option<&str>,
    choices: &[&'static str],
) -> Result<&'static str> {
    let Some(value) = value else { return Ok(choices[0]) };
    let is_match =
        |choice: &&str| choice.replace('_', "").eq_ignore_ascii_case(&value.replace('_', ""));
    (choices.iter().copied().find(is_match))
        .ok_or_else(|| error!(InvalidInput, "{name} must be one of {choices:?}, not {value:?}"))
}
