//! The public handle.
#![allow(unused_variables)]

use std::sync::Arc;

use pennon_core::*;
use pennon_proto::catalog::*;
use tokio::{sync::watch, time::Instant};

use crate::{CatalogClientConfig, FeedSink};

/// Cheap to clone. Its tasks stop when the last clone is dropped.
#[derive(Clone)]
pub struct CatalogClient;

impl CatalogClient {
    /// Returns at once. The metadata is empty until the first read barrier has passed.
    pub fn start(config: CatalogClientConfig, sink: Arc<dyn FeedSink>) -> Result<Self> {
        todo!()
    }
    /// Clones an `Arc`. On a hot path use `read_metadata`.
    pub fn get_metadata(&self) -> Arc<ClusterMetadata> {
        todo!()
    }
    /// Reads the metadata with no contended write.
    pub fn read_metadata<T>(&self, read: impl FnOnce(&ClusterMetadata) -> T) -> T {
        todo!()
    }
    pub fn watch_metadata(&self) -> watch::Receiver<Arc<ClusterMetadata>> {
        todo!()
    }
    /// Afterwards the sink and the metadata hold everything committed before the call.
    pub async fn pass_read_barrier(&self) -> Result<()> {
        todo!()
    }
    /// When the newest barrier that has passed was sent.
    pub fn get_last_barrier_sent_at(&self) -> Option<Instant> {
        todo!()
    }
    /// Returns once the sink has the table. Repeating it is harmless.
    pub async fn subscribe(&self, table_id: TableId) -> Result<()> {
        todo!()
    }
    /// The sink gets no call for the table after this returns. Do not call it from the sink.
    pub fn unsubscribe(&self, table_id: TableId) {
        todo!()
    }
    /// A rejection is not recorded: call `reject` before a client sees it.
    pub async fn commit(&self, request: CommitRequest) -> Result<CommitResult> {
        todo!()
    }
    pub async fn commit_atomically(
        &self,
        requests: Vec<CommitRequest>,
    ) -> Result<Vec<CommitResult>> {
        todo!()
    }
    /// Returns the earlier outcome of the transaction, or else records `error` as its outcome.
    pub async fn reject(
        &self,
        transaction_id: TransactionId,
        table_id: TableId,
        error: Error,
    ) -> Result<CommitResult> {
        todo!()
    }
    pub async fn get_table_state(&self, table_id: TableId, version: Version) -> Result<TableState> {
        todo!()
    }
    pub async fn get_delta(&self, table_id: TableId, version: Version) -> Result<Arc<Delta>> {
        todo!()
    }
    /// Includes tagged, leased and exported versions.
    pub async fn list_versions(
        &self,
        table_id: TableId,
        range: VersionRange,
    ) -> Result<Vec<VersionInfo>> {
        todo!()
    }
    pub async fn get_table_status(&self, table_id: TableId) -> Result<TableStatus> {
        todo!()
    }
    pub fn new_transaction_id(&self) -> TransactionId {
        todo!()
    }
    /// Afterwards the metadata holds the command's effect.
    pub async fn execute(&self, command: Command) -> Result<CommandResult> {
        todo!()
    }
    /// As `execute`. A repeat of `transaction_id` returns the first result.
    pub async fn execute_once(
        &self,
        transaction_id: TransactionId,
        command: Command,
    ) -> Result<CommandResult> {
        todo!()
    }
    /// Sets the report of the next heartbeat. Call it about once a second, and after warming.
    pub fn report_load(&self, report: LoadReport) {
        todo!()
    }
    /// The leader's view, or that of any node if there is no leader.
    pub async fn get_status(&self) -> Result<CatalogStatus> {
        todo!()
    }
    /// Overrides the restart rule on the catalog node at `address`.
    pub async fn force_admission(&self, address: &str) -> Result<()> {
        todo!()
    }
}
