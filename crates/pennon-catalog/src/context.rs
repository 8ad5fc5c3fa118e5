//! The parts of a catalog node that every period of leadership uses.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use pennon_core::{NodeId, Result, TransactionId, error};
use pennon_proto::catalog::Clock;
use pennon_raft::{FileSystem, Network, RaftNode};
use pennon_store::Store;
use pennon_transport::{decode_message, encode_message};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    archive::ArchiveReader,
    archive_lead::CopiedDeclarations,
    archived_conflicts::ArchivedConflicts,
    bucket_state::BucketState,
    clock::CatalogClock,
    config::CatalogConfig,
    contacts::ContactLog,
    machine::{Machine, Replica},
    relay_plan::RelayPlan,
    threads::{Threads, run_blocking},
};

/// What outlives a period of leadership.
pub(crate) struct Context {
    pub config: CatalogConfig,
    /// The local wall clock.
    pub clock: Clock,
    pub catalog_clock: CatalogClock,
    pub network: Arc<dyn Network>,
    pub file_system: Arc<dyn FileSystem>,
    pub store: Arc<Store>,
    pub bucket: BucketState,
    pub archive: Arc<ArchiveReader>,
    pub archived_conflicts: ArchivedConflicts,
    pub copied_declarations: parking_lot::Mutex<CopiedDeclarations>,
    pub replica: Arc<Replica>,
    pub raft: Arc<RaftNode<Machine>>,
    pub threads: Threads,
    pub contact_log: ContactLog,
    pub relay_plan: RelayPlan,
    /// Set once the log is known to reach the archive.
    pub log_check: tokio::sync::OnceCell<()>,
}

impl Context {
    pub fn get_catalog_time_ms(&self) -> u64 {
        self.catalog_clock.get_time_ms()
    }

    /// Converts a catalog time for a comparison with the store's timestamps. Catalog time stays
    /// ahead of the wall clocks for good if a quorum of them has once been ahead.
    pub fn convert_to_store_time_ms(&self, time_ms: u64) -> u64 {
        time_ms.saturating_sub(self.get_catalog_time_ms().saturating_sub((self.clock)()))
    }

    pub fn get_cluster_id(&self) -> Result<u64> {
        self.raft
            .get_cluster_id()
            .ok_or_else(|| error!(Unavailable, "the node is in no cluster yet"))
    }

    pub fn has_claimed_bucket(&self) -> bool {
        self.replica.state.lock().has_claimed_bucket()
    }

    /// Starts `change` under the ownership lease, and returns its result only if the lease still
    /// holds. A cluster that has not claimed its bucket has no lease, and no restore replaces it.
    pub async fn run_under_lease<T>(&self, change: impl Future<Output = Result<T>>) -> Result<T> {
        let confirm_ownership = async || {
            if self.bucket.get_remaining_lease().is_zero() && self.has_claimed_bucket() {
                self.bucket.wait_for_lease().await?;
            }
            self.bucket.check_not_fenced()
        };
        confirm_ownership().await?;
        let result = change.await?;
        // The last archive of a fenced cluster holds what was applied before this check.
        confirm_ownership().await.map_err(|cause| error!(OutcomeUnknown, "{cause}"))?;
        Ok(result)
    }

    pub fn list_member_addresses(&self) -> Vec<String> {
        self.raft.get_members().into_iter().map(|(_, address)| address).collect()
    }

    /// The address of each member but this node.
    pub fn list_other_members(&self) -> BTreeMap<NodeId, String> {
        self.raft.get_members().into_iter().filter(|(id, _)| *id != self.config.node_id).collect()
    }

    /// Calls a `method` that takes the ids of the cluster and the node, and then `argument`.
    pub async fn call_member<T: DeserializeOwned>(
        &self,
        node_id: NodeId,
        address: &str,
        method: u8,
        argument: impl Serialize,
        timeout: Duration,
    ) -> Result<T> {
        let request = encode_message(&(self.get_cluster_id()?, node_id, argument))?.into_bytes();
        decode_message(&self.network.call(address, method, request, timeout).await?)
    }

    pub fn new_transaction_id(&self) -> TransactionId {
        TransactionId::new(self.get_catalog_time_ms(), rand::random()).mark_as_issued()
    }

    pub async fn run_blocking<T: Send + 'static>(
        &self,
        task: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        run_blocking(&*self.file_system, task).await
    }
}
