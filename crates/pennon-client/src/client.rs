//! The handle to a cluster.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use arrow::{array::RecordBatch, datatypes::Schema};
use futures::future::try_join_all;
use pennon_core::{NodeId, Result, TableId, TableName, TransactionId, Version};
use pennon_proto::{
    admin::TableSummary,
    service::{CreateTableRequest, CreatedTable, UploadTarget},
};
use rand::{
    RngExt,
    distr::{Distribution, StandardUniform},
    rand_core::UnwrapErr,
    rngs::SysRng,
};

use crate::{
    ClientOptions, EncodedRows, Table, bootstrap::SeedUrls, encode_rows, request::Request,
    router::Router,
};

/// Asks the operating system each time. A generator in the process, such as that of
/// `rand::random`, is copied by a fork, and every child would draw the same ids.
pub(crate) fn generate_id<T>() -> T
where
    StandardUniform: Distribution<T>,
{
    UnwrapErr(SysRng).random()
}

#[derive(Clone, Debug, Default)]
pub struct CreateTableOptions {
    pub primary_key: Option<String>,
    /// How long a version stays readable after it is replaced. `None` selects the cluster's default.
    pub retention_s: Option<u64>,
}

/// The fetch attempts beyond the first, other than those after a node is down, since the client connected.
#[derive(Clone, Copy, Debug, Default)]
pub struct ExtraAttemptCounts {
    pub hedge_count: u64,
    /// Attempts after `Overloaded`, and in place of one on a stalled node.
    pub retry_count: u64,
}

/// Cheap to clone. Clones share connections and the routing map.
///
/// A table's identifier is its namespace components and its name, joined by `$`.
#[derive(Clone)]
pub struct Client {
    pub(crate) router: Arc<Router>,
    pub(crate) writer_id: u64,
}

impl Client {
    /// Any one of `urls` must answer. With `https` URLs, every connection uses TLS.
    pub async fn connect(urls: &[impl AsRef<str>], options: ClientOptions) -> Result<Self> {
        let router = Router::connect(SeedUrls::parse(urls)?, options).await?;
        Ok(Self { router, writer_id: generate_id() })
    }

    /// Opens every read connection to every healthy node now instead of on first use, and again
    /// when a node returns after a failure.
    pub async fn open_connections(&self) -> Result<()> {
        let nodes = self.router.nodes.load_full();
        let nodes = nodes.values().filter(|node| node.is_healthy());
        try_join_all(nodes.map(|node| node.open_connections())).await.map(drop)
    }

    /// The fetches that each known node has answered.
    pub fn get_fetch_counts(&self) -> BTreeMap<NodeId, u64> {
        let nodes = self.router.nodes.load();
        nodes.values().map(|node| (node.id, node.fetch_count.load(Relaxed))).collect()
    }

    pub fn count_extra_attempts(&self) -> ExtraAttemptCounts {
        let state = &self.router.retry_state;
        let hedge_policies = [&state.pinned_hedging, &state.latest_hedging, &state.large_hedging.0];
        ExtraAttemptCounts {
            hedge_count: hedge_policies.iter().map(|it| it.budget.get_attempt_count()).sum(),
            retry_count: state.retry_budget.get_attempt_count(),
        }
    }

    /// Stamped with the cluster's time, so the local clock may be wrong.
    pub fn create_transaction_id(&self) -> TransactionId {
        TransactionId::new(self.router.estimate_cluster_time_ms(), generate_id()).mark_as_issued()
    }

    /// As [`Self::create_transaction_id`], and right even if the local clock was just set forward.
    pub async fn start_transaction(&self) -> TransactionId {
        self.router.synchronize_time().await;
        self.create_transaction_id()
    }

    /// Commits `batches`, which may be empty, as version 1.
    pub async fn create_table(
        &self,
        identifier: &str,
        schema: &Schema,
        batches: &[RecordBatch],
        options: CreateTableOptions,
    ) -> Result<Table> {
        let rows = encode_rows(schema, batches).await?.into();
        self.create_table_from_encoded_rows(identifier, rows, options).await
    }

    /// As [`Self::create_table`].
    pub async fn create_table_from_encoded_rows(
        &self,
        identifier: &str,
        rows: EncodedRows,
        options: CreateTableOptions,
    ) -> Result<Table> {
        let request = CreateTableRequest {
            name: TableName::parse_identifier(identifier, TableName::DELIMITER),
            transaction_id: self.start_transaction().await,
            primary_key: options.primary_key,
            retention_s: options.retention_s,
            data: rows.suffix,
        };
        let request =
            Request::new_row_write(&self.router, UploadTarget::CreateTable(request), rows.prefix)?;
        let CreatedTable { info, placement, schema, schema_hash } =
            request.send_and_decode().await?;
        let table = self.open_summarized_table(TableSummary { info, placement });
        table.record_version(Version::FIRST);
        table.record_schema(schema_hash, &schema)?;
        Ok(table)
    }

    /// The handle stays bound to this table if its name is later dropped and created again.
    pub async fn open_table(&self, identifier: &str) -> Result<Table> {
        Ok(self.open_summarized_table(self.resolve_table(identifier).await?))
    }

    pub fn open_summarized_table(&self, summary: TableSummary) -> Table {
        let table = self.get_table(summary.info.id);
        self.record_tags(&summary.info);
        table.entry.placement.store(Some(self.router.intern_placement(summary.placement)));
        table
    }

    /// Sends no request. Keep the handle: it holds the table's placement and schema.
    pub fn get_table(&self, table_id: TableId) -> Table {
        Table { client: self.clone(), entry: self.router.get_table_entry(table_id) }
    }
}
