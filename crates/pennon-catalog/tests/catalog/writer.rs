//! Builds commits as a cache node would, with files that hold no rows.

use std::sync::Arc;

use bytes::Bytes;
use pennon_catalog_client::CatalogClient;
use pennon_core::{
    Change, CommitRequest, CommitResult, DataFile, DeletedRow, FileId, FileLocation, Intent,
    KeyList, NewFragment, Result, RowAddress, SharedObjectId, TableDefinition, TableInfo,
    TableName, TableState, TransactionId, Version, WriteIntent, layout,
};
use pennon_proto::catalog::{Clock, Command, CommandResult, VersionRange};

use crate::cluster::Cluster;

pub struct Writer {
    pub client: CatalogClient,
    pub clock: Clock,
}

pub fn parse_name(identifier: &str) -> TableName {
    TableName::parse_identifier(identifier, TableName::DELIMITER)
}

pub fn get_file_key(table: &TableInfo, file: &DataFile) -> String {
    layout::get_object_key(&table.location, file).0
}

pub fn build_definition() -> Arc<TableDefinition> {
    let primary_key = Some("id".into());
    Arc::new(TableDefinition {
        lance_manifest: Bytes::new(),
        schema_hash: 0,
        primary_key,
        has_stable_row_ids: true,
        dropped_fields: Default::default(),
        former_field_names: Vec::new(),
        reused_row_id_end: 0,
    })
}

impl Writer {
    pub async fn connect(cluster: &Cluster) -> Self {
        Self {
            client: cluster.connect_client(None, Arc::new(())).await,
            clock: cluster.build_clock(),
        }
    }

    pub fn new_transaction_id(&self) -> TransactionId {
        TransactionId::new((self.clock)(), rand::random())
    }

    pub async fn execute(&self, command: Command) -> Result<CommandResult> {
        self.client.execute_once(self.new_transaction_id(), command).await
    }

    pub async fn declare_table(
        &self,
        identifier: &str,
        retention_s: Option<u64>,
    ) -> Result<Arc<TableInfo>> {
        let command = Command::DeclareTable {
            name: parse_name(identifier),
            retention_s,
            properties: Default::default(),
        };
        self.execute(command).await?.into_table()
    }

    /// Commits an empty version 1.
    pub async fn create_table(&self, identifier: &str, retention_s: Option<u64>) -> Arc<TableInfo> {
        let table = self.declare_table(identifier, retention_s).await.unwrap();
        let intent =
            Intent::Create { definition: build_definition(), write: WriteIntent::default() };
        self.client.commit(self.build_request(&table, intent)).await.unwrap();
        table
    }

    pub fn new_shared_location(&self) -> FileLocation {
        FileLocation::Shared {
            object_id: SharedObjectId::new((self.clock)(), rand::random()),
            offset: 0,
        }
    }

    pub fn new_file(&self, location: FileLocation) -> DataFile {
        DataFile {
            id: FileId::new((self.clock)(), rand::random()),
            location,
            size_bytes: 1000,
            lance_metadata: Bytes::new(),
        }
    }

    pub fn build_request(&self, table: &TableInfo, intent: Intent) -> CommitRequest {
        CommitRequest { transaction_id: self.new_transaction_id(), table_id: table.id, intent }
    }

    pub fn build_append(
        &self,
        table: &TableInfo,
        base_version: Version,
        key: u64,
        file: DataFile,
    ) -> CommitRequest {
        let mut written_keys = KeyList::default();
        written_keys.push_integer(key);
        let fragments = vec![NewFragment { files: vec![file], row_count: 1 }];
        let write = WriteIntent {
            base_version,
            resolved_version: base_version,
            fragments,
            written_keys,
            ..WriteIntent::default()
        };
        self.build_request(table, Intent::Write(write))
    }

    pub fn build_key_append(
        &self,
        table: &TableInfo,
        base_version: u64,
        key: u64,
    ) -> CommitRequest {
        self.build_append(
            table,
            Version(base_version),
            key,
            self.new_file(FileLocation::Standalone),
        )
    }

    pub async fn get_head(&self, table: &TableInfo) -> TableState {
        let version = self.client.get_table_status(table.id).await.unwrap().version;
        self.client.get_table_state(table.id, version).await.unwrap()
    }

    /// Uploads a file and commits it as one new row. Returns the key of its object.
    pub async fn append_file(
        &self,
        cluster: &Cluster,
        table: &TableInfo,
        location: FileLocation,
    ) -> String {
        let file = self.new_file(location);
        let key = get_file_key(table, &file);
        cluster.put_object(&key).await;
        let base_version = self.client.get_table_status(table.id).await.unwrap().version;
        self.client
            .commit(self.build_append(table, base_version, rand::random(), file))
            .await
            .unwrap();
        key
    }

    pub async fn delete_all_rows(&self, table: &TableInfo) -> CommitResult {
        let head = self.get_head(table).await;
        let rows = head.fragments.iter().flat_map(|(&fragment_id, state)| {
            state.iter_live_rows().map(move |(offset, row_id)| DeletedRow {
                row_id,
                address: RowAddress { fragment_id, offset },
            })
        });
        let write = WriteIntent {
            base_version: head.version,
            resolved_version: head.version,
            deleted_rows: rows.collect(),
            ..WriteIntent::default()
        };
        self.client.commit(self.build_request(table, Intent::Write(write))).await.unwrap()
    }

    pub async fn commit_lance_change(
        &self,
        table: &TableInfo,
        change: Change,
    ) -> Result<CommitResult> {
        let head = self.get_head(table).await;
        let next_fragment_id = change.next_fragment_id.max(head.next_fragment_id);
        let change = Change { next_fragment_id, next_row_id: head.next_row_id, ..change };
        let intent = Intent::Lance {
            parent_version: head.version,
            change,
            transaction: Bytes::new(),
            is_row_level: false,
        };
        self.client.commit(self.build_request(table, intent)).await
    }

    pub async fn list_versions(
        &self,
        table: &TableInfo,
        after: Option<u64>,
        limit: usize,
        is_descending: bool,
    ) -> Vec<u64> {
        let range = VersionRange { after: after.map(Version), limit, is_descending };
        let infos = self.client.list_versions(table.id, range).await.unwrap();
        infos.iter().map(|info| info.version.0).collect()
    }

    pub async fn create_tag(
        &self,
        table: &TableInfo,
        tag: &str,
        version: u64,
    ) -> Result<CommandResult> {
        self.execute(Command::CreateTag {
            table_id: table.id,
            tag: tag.into(),
            version: Version(version),
        })
        .await
    }
}
