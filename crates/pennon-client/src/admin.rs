//! Listings, and changes to the catalog other than commits.

use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use pennon_core::{
    ApiKeyInfo, ErrorKind, NamespacePath, NodeId, Result, TableId, TableInfo, TableName,
    TransactionId, Version, follow_table_name,
};
use pennon_proto::{
    admin::{AdminRequest, DroppedIndex, TableSummary},
    catalog::{
        CatalogStatus, Command, CommandResult, LeaseKind, TableStatus, VersionInfo, VersionRange,
    },
    service::method,
};
use pennon_rows::read_ipc_stream;
use serde::de::DeserializeOwned;

use crate::{Client, Table, request::Request};

impl Client {
    /// Applies a command at most once: namespaces, drop, rename, tags, retention, leases, API
    /// keys, draining, catalog membership, archive and restore.
    pub async fn execute(&self, command: Command) -> Result<CommandResult> {
        let named_version = match command {
            Command::CreateTag { table_id, version, .. }
            | Command::UpdateTag { table_id, version, .. }
            | Command::AcquireLease { table_id, kind: LeaseKind::Reader(version), .. } => {
                Some((table_id, version))
            }
            _ => None,
        };
        let transaction_id = self.start_transaction().await;
        let build_request = |command| AdminRequest::Execute { transaction_id, command };
        let result = self.send_command(command, build_request).await?;
        if let Some((table_id, version)) = named_version {
            self.record_table_version(table_id, version);
        }
        if let CommandResult::Table(info) = &result {
            self.record_tags(info);
        }
        Ok(result)
    }

    async fn send_command(
        &self,
        command: Command,
        build_request: impl FnOnce(Command) -> AdminRequest,
    ) -> Result<CommandResult> {
        let removes_tables = matches!(
            command,
            Command::DropTable { .. }
                | Command::DeregisterTable { .. }
                | Command::PublishTable { .. }
                | Command::DropNamespace { .. }
                | Command::ReplaceNamespace { .. }
        );
        let request =
            Request::new_write(&self.router, method::ADMINISTER, &build_request(command))?;
        let result = request.send_and_decode().await;
        if removes_tables {
            self.router.require_linearizable_reads();
        }
        result
    }

    /// A tag shows its version to the client, so no later session read may be older.
    pub(crate) fn record_tags(&self, info: &TableInfo) {
        if let Some(&version) = info.tags.values().max() {
            self.record_table_version(info.id, version);
        }
    }

    /// A table with no handle needs no record, because a handle's first read is linearizable.
    fn record_table_version(&self, table_id: TableId, version: Version) {
        for entry in self.router.find_table_entries(Some(&[table_id])).into_values() {
            Table { client: self.clone(), entry }.record_version(version);
        }
    }

    /// Applies a command to the table that has the name at that moment.
    pub async fn execute_on_named_table(
        &self,
        identifier: &str,
        build_command: impl Fn(TableId) -> Command,
    ) -> Result<CommandResult> {
        let execute = |TableSummary { info, .. }| {
            let (command, table) = (build_command(info.id), (info.name, info.id));
            async move {
                let transaction_id = self.start_transaction().await;
                let build_request =
                    |command| AdminRequest::ExecuteOnNamedTable { transaction_id, command, table };
                self.send_command(command, build_request).await
            }
        };
        self.run_on_named_table(identifier, execute).await
    }

    pub async fn drop_table(&self, identifier: &str) -> Result<()> {
        let drop_table = |table_id| Command::DropTable { table_id };
        self.execute_on_named_table(identifier, drop_table).await.map(drop)
    }

    /// Brings back the table that was last dropped under this name, within its retention.
    pub async fn undrop_table(&self, identifier: &str) -> Result<()> {
        self.undrop_table_with_id(identifier, None).await
    }

    /// As [`Self::undrop_table`]. `table_id` selects an earlier table of the name.
    pub async fn undrop_table_with_id(
        &self,
        identifier: &str,
        table_id: Option<TableId>,
    ) -> Result<()> {
        let undrop = |is_cluster_admin| {
            let name = TableName::parse_identifier(identifier, TableName::DELIMITER);
            self.execute(match table_id {
                Some(table_id) => Command::UndropTableById { name, table_id, is_cluster_admin },
                None => Command::UndropTable { name, is_cluster_admin },
            })
        };
        match undrop(false).await {
            Err(refusal) if refusal.kind == ErrorKind::PermissionDenied => undrop(true)
                .await
                .map_err(|error| if error.kind == refusal.kind { refusal } else { error }),
            result => result,
        }
        .map(drop)
    }

    pub async fn resolve_table(&self, identifier: &str) -> Result<TableSummary> {
        let name = TableName::parse_identifier(identifier, TableName::DELIMITER);
        let table: TableSummary = self.query(AdminRequest::ResolveTable(name)).await?;
        self.record_tags(&table.info);
        Ok(table)
    }

    /// Calls `run` with the table that has the name, and again each time that it fails because an
    /// overwrite has replaced that table.
    pub async fn run_on_named_table<T, F: Future<Output = Result<T>>>(
        &self,
        identifier: &str,
        run: impl Fn(TableSummary) -> F,
    ) -> Result<T> {
        let resolve = || self.resolve_table(identifier);
        follow_table_name(resolve().await?, resolve, |table| table.info.id, run).await
    }

    /// The tables in and below `namespace` that the API key may read, sorted by name.
    pub async fn list_tables(&self, namespace: NamespacePath) -> Result<Vec<TableSummary>> {
        let tables: Vec<TableSummary> = self.query(AdminRequest::ListTables(namespace)).await?;
        tables.iter().for_each(|table| self.record_tags(&table.info));
        // A table that the list lacks may have been dropped.
        let mut entries = self.router.find_table_entries(None);
        for table in &tables {
            entries.remove(&table.info.id);
        }
        for entry in entries.into_values() {
            Table { client: self.clone(), entry }.require_linearizable_read();
        }
        Ok(tables)
    }

    /// The tables of which a cache node serves a shard. A drain has finished once there are none.
    pub async fn count_tables_on_node(&self, node_id: NodeId) -> Result<usize> {
        let is_on_node = |table: &&TableSummary| {
            table.placement.shards.iter().flatten().any(|&id| id == node_id)
        };
        Ok(self.list_tables(Vec::new()).await?.iter().filter(is_on_node).count())
    }

    /// The indexes that must be built again, because a renumbering of fragment ids dropped them.
    pub async fn list_dropped_indices(&self) -> Result<Vec<DroppedIndex>> {
        self.query(AdminRequest::ListDroppedIndices).await
    }

    /// The directories `tables/<id>.lance` that no live or dropped table has, such as those of the
    /// tables that a restore has lost. It needs admin permission on the root namespace.
    pub async fn list_unused_locations(&self) -> Result<Vec<String>> {
        self.query(AdminRequest::ListUnusedLocations).await
    }

    pub async fn list_api_keys(&self) -> Result<Vec<ApiKeyInfo>> {
        self.query(AdminRequest::ListApiKeys).await
    }

    /// Needs the admin permission on the root namespace.
    pub async fn get_catalog_status(&self) -> Result<CatalogStatus> {
        self.query(AdminRequest::GetCatalogStatus).await
    }

    /// Lets a restarted catalog node vote without its peers' confirmation. Acknowledged commits
    /// that only the missing nodes hold are then lost, and every table gets a new id.
    pub async fn force_admission(&self, node_id: NodeId) -> Result<()> {
        self.send_admission(AdminRequest::ForceAdmission(node_id)).await
    }

    /// As [`Self::force_admission`], and asserts that no voter's disk was rolled back. The tables
    /// keep their ids if a majority of the disks is intact.
    pub async fn force_trusted_admission(&self, node_id: NodeId) -> Result<()> {
        self.send_admission(AdminRequest::ForceTrustedAdmission(node_id)).await
    }

    async fn send_admission(&self, request: AdminRequest) -> Result<()> {
        let request = Request::new_read(&self.router, method::ADMINISTER, &request)?;
        Request { leaves_stalled_node: false, ..request }.send_and_decode().await
    }

    async fn query<T: DeserializeOwned>(&self, request: AdminRequest) -> Result<T> {
        Request::new_read(&self.router, method::ADMINISTER, &request)?.send_and_decode().await
    }
}

impl Table {
    /// One page of the retained versions.
    pub async fn list_versions(&self, range: VersionRange) -> Result<Vec<VersionInfo>> {
        let request = AdminRequest::ListVersions { table_id: self.get_id(), range };
        let versions: Vec<VersionInfo> = self.client.query(request).await?;
        versions.iter().for_each(|info| self.record_version(info.version));
        Ok(versions)
    }

    /// The schema with which `transaction_id` has committed, within the lifetime of its outcome.
    pub async fn find_commit_schema(
        &self,
        transaction_id: TransactionId,
    ) -> Result<Option<SchemaRef>> {
        let request = AdminRequest::FindCommit { table_id: self.get_id(), transaction_id };
        let ipc_stream: Option<Bytes> = self.client.query(request).await?;
        ipc_stream.map(|ipc_stream| Ok(read_ipc_stream(ipc_stream)?.0)).transpose()
    }

    /// Whether the write never lands. See [`AdminRequest::ConfirmRefusal`].
    pub(crate) async fn confirm_refusal(&self, transaction_id: TransactionId) -> bool {
        self.client.query(AdminRequest::ConfirmRefusal(transaction_id)).await == Ok(false)
    }

    /// See [`AdminRequest::CheckRejection`].
    pub(crate) async fn check_rejection(
        &self,
        transaction_id: TransactionId,
        kind: ErrorKind,
    ) -> Result<bool> {
        self.client.query(AdminRequest::CheckRejection { transaction_id, kind }).await
    }

    pub async fn get_status(&self) -> Result<TableStatus> {
        let status: TableStatus =
            self.client.query(AdminRequest::GetTableStatus(self.get_id())).await?;
        self.record_version(status.version);
        Ok(status)
    }

    /// The bytes of this table that each of `node_ids` caches, or `None` if it does not answer.
    pub async fn get_cached_bytes(&self, node_ids: &[NodeId]) -> Result<Vec<Option<u64>>> {
        self.client.query_nodes(node_ids, AdminRequest::GetCachedBytes(self.get_id())).await
    }
}
