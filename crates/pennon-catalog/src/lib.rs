//! Commit sequencing, change feed, placement, archive and cleanup.

mod archive;
mod archive_backlog;
mod archive_lead;
mod archived_conflicts;
mod archiver;
mod bucket_guard;
mod bucket_state;
mod cleanup;
mod clock;
mod clock_sampling;
mod command_order;
mod config;
mod contacts;
mod context;
mod event_tables;
mod feed;
mod history_budget;
mod history_transfers;
mod incarnation;
mod inspection;
mod leader;
mod leader_handle;
mod leader_transfer;
mod machine;
mod node;
mod ownership;
mod placement;
mod prepared_commit;
mod queries;
mod recovery;
mod relay_plan;
mod renumbering;
mod request_queue;
mod separator;
mod sequencer;
mod speculation;
mod state;
mod stored_value;
mod threads;
mod upgrade;

use std::sync::Arc;

pub use config::{CatalogConfig, PeerConfig};
pub use node::{CatalogNode, ConnectionState, Environment};
use pennon_core::{Result, ensure};
use pennon_proto::catalog::build_system_clock;
use pennon_raft::{ChannelNetwork, DiskFileSystem};
use pennon_store::Store;
use pennon_transport::{
    Credential, MAX_MESSAGE_BYTES, ServerOptions, TcpConnector, bind_listener, serve,
};
pub use threads::Threads;
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;

/// Serves a catalog node until `shutdown` is cancelled, or its disk, its bucket or a task fails.
pub async fn run(config: CatalogConfig, shutdown: CancellationToken) -> Result<()> {
    let address = config.resolve_rpc_address().await?;
    let store = Arc::new(Store::new(config.store.clone())?);
    let stop_guard = CancellationToken::new().drop_guard();
    let threads = Threads::start(stop_guard.token())?;
    let add_threads = |environment| Environment { threads, ..environment };
    run_with_environment(config, bind_listener(address)?, store, shutdown, add_threads).await
}

/// As [`run`], with a listener and a store in place of `config.rpc_address` and `config.store`, and
/// with all work on the current runtime.
pub async fn run_with_store(
    config: CatalogConfig,
    listener: TcpListener,
    store: Arc<Store>,
    shutdown: CancellationToken,
) -> Result<()> {
    run_with_environment(config, listener, store, shutdown, |environment| environment).await
}

/// As [`run_with_store`]. A test can replace the clock or the disk in `adapt_environment`.
pub async fn run_with_environment(
    config: CatalogConfig,
    listener: TcpListener,
    store: Arc<Store>,
    shutdown: CancellationToken,
    adapt_environment: impl FnOnce(Environment) -> Environment,
) -> Result<()> {
    config.validate()?;
    ensure!(!config.data_dir.as_os_str().is_empty(), InvalidInput, "data_dir is not set");
    let mut options = ServerOptions::new(&config.cluster_secret, config.tls.as_ref())?;
    options
        .cluster_secrets
        .extend(config.secondary_cluster_secret.clone().filter(|it| !it.is_empty()));
    options.max_request_bytes = MAX_MESSAGE_BYTES;
    let credential =
        Credential::Node { id: config.node_id, cluster_secret: config.cluster_secret.clone() };
    let environment = Environment {
        clock: build_system_clock(),
        file_system: Arc::new(DiskFileSystem::open(&config.data_dir)?),
        network: Arc::new(ChannelNetwork::new(
            Arc::new(TcpConnector::new(config.tls.as_ref())?),
            credential,
        )),
        store,
        raft_config: config.build_raft_config(),
        threads: Threads::share_current_runtime(),
    };
    let node = CatalogNode::start(config, adapt_environment(environment)).await?;
    let stop_serving = CancellationToken::new();
    let supervise = async {
        let _stop_guard = stop_serving.drop_guard_ref();
        let failure = shutdown.run_until_cancelled(node.wait_for_failure()).await;
        if failure.is_none() {
            node.shutdown().await;
        }
        failure.map_or(Ok(()), Err)
    };
    tokio::join!(supervise, serve(listener, node.clone(), options, stop_serving.clone())).0
}
