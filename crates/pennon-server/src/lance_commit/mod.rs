//! Commits from unmodified Lance clients.
//!
//! Such a client lists `_versions/`, builds the next manifest, stages it in the gateway and asks
//! for that version by compare-and-swap. The catalog's parent check alone makes this safe. Commit
//! locks only make it fair and fast: the gateway holds the listing until the table's primary has
//! paused every other writer, so that the compare-and-swap succeeds.

mod commit;
mod commit_lock;
mod conflict_commit;
mod gaps;
mod handle;
mod index_builds;
mod index_changes;
mod index_queue;
mod lock_queue;
mod peer;
mod repeats;
mod rollback_ttl;
mod staged_commits;
mod table_source;
mod translate;
mod truncated_listing;

use std::sync::Arc;

pub use self::{
    commit::{StagedManifest, commit_staged_manifests, stage_manifest},
    gaps::{GaplessListing, check_recovery_gap},
    handle::{Handle, RequestGuard, is_index_file, reserve_commit_lock_for_retry},
    index_builds::commit_built_segment,
    index_changes::{IndexChange, change_index},
    index_queue::{IndexQueue, RunningBuild},
    peer::handle_peer_request,
    repeats::select_unmatched_error,
    staged_commits::MAX_FILE_CHECK_AGE,
    translate::{check_index_source, commit_transaction},
    truncated_listing::TruncatedListing,
};
use crate::{
    cluster::ClusterView, lance_files::GeneratedFiles, pages::PageStore, runtime::NodeRuntime,
    search::Searcher, tables::TableRegistry, write::Writer,
};

pub struct LanceCommitter {
    cluster: Arc<ClusterView>,
    runtime: Arc<NodeRuntime>,
    pages: Arc<PageStore>,
    tables: Arc<TableRegistry>,
    writer: Arc<Writer>,
    files: Arc<GeneratedFiles>,
    searcher: Arc<Searcher>,
    /// The writers that use this node's gateway.
    pub handles: handle::HandleRegistry,
    pub index_queue: Arc<IndexQueue>,
    staged_commits: staged_commits::StagedCommits,
    /// Those of the tables whose primary this node is.
    recent_uploads: table_source::RecentUploads,
    restore_times: table_source::RestoreTimes,
    /// The commit locks of the tables whose primary this node is.
    lock_queues: lock_queue::LockQueues,
}

impl LanceCommitter {
    #[expect(clippy::too_many_arguments)]
    pub fn new(
        cluster: Arc<ClusterView>,
        runtime: Arc<NodeRuntime>,
        pages: Arc<PageStore>,
        tables: Arc<TableRegistry>,
        writer: Arc<Writer>,
        files: Arc<GeneratedFiles>,
        searcher: Arc<Searcher>,
        index_queue: Arc<IndexQueue>,
    ) -> Arc<Self> {
        Arc::new(Self {
            cluster,
            runtime,
            pages,
            tables,
            writer,
            files,
            searcher,
            index_queue,
            handles: Default::default(),
            staged_commits: Default::default(),
            recent_uploads: Default::default(),
            restore_times: Default::default(),
            lock_queues: Default::default(),
        })
    }
}
