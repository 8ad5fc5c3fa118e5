//! The Rust client.
//!
//! ```no_run
//! # async fn example(batch: arrow::array::RecordBatch) -> pennon_client::Result<()> {
//! use pennon_client::{Client, ClientOptions};
//!
//! let client = Client::connect(&["http://127.0.0.1:7500"], ClientOptions::new("my-key")).await?;
//! let table = client.open_table("memories").await?;
//! let commit = table.append(&batch.schema(), &[batch]).await?;
//! let snapshot = table.open_snapshot(Some(commit.version)).await?;
//! let rows = snapshot.take(commit.row_ids.iter().collect(), None).await?.to_record_batch()?;
//! # Ok(())
//! # }
//! ```

mod admin;
mod bootstrap;
mod client;
mod computation;
mod encoding;
mod fetched_rows;
mod hedging;
mod index_pool;
mod indexes;
mod lease;
mod node;
mod node_queries;
mod options;
mod registration;
mod request;
mod router;
mod search;
mod sent_writes;
mod sharded_fetch;
mod snapshot;
mod splitting;
mod table;
mod upload;
mod write;
mod write_channel;
mod write_window;
mod writer_ids;

pub use bootstrap::fetch_cluster_status;
pub use client::{Client, CreateTableOptions, ExtraAttemptCounts};
pub use computation::{MAX_INLINE_BYTES, run_computation};
pub use encoding::{EncodedRows, RowEncoder, encode_rows};
pub use fetched_rows::FetchedRows;
#[doc(hidden)]
pub use index_pool::IndexPool;
pub use lease::Lease;
pub use node::MAX_READ_BATCH_SIZE;
pub use options::{ClientOptions, Consistency};
pub use pennon_core::{
    CommitResult, Error, ErrorKind, IndexRequest, IndexSummary, KeyList, NodeId, Result, RowId,
    TableId, TransactionId, Version,
};
pub use pennon_proto::search::SearchQuery;
pub use pennon_proto::service::{
    PrefetchPlan, PrefetchReport, RowSelector, VersionSelector, WriteOperation,
};
pub use pennon_transport::SocketObserver;
pub use pennon_transport::TlsConfig;
pub use search::FoundRows;
pub use snapshot::Snapshot;
pub use table::Table;
pub use writer_ids::run_as_task;
