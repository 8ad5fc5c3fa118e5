//! Fetches that wait: for another node, a subscription, an index, the disk or the store.

use std::{
    borrow::Cow,
    pin::pin,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use pennon_core::{ErrorKind, Result, TableState, Version, ensure, error};
use pennon_proto::service::{FetchRequest, RowSelector, VersionSelector};
use pennon_transport::Body;
use scopeguard::ScopeGuard;
use tokio::time::{Instant, timeout};

use super::{
    FetchOrigin, Fetcher, check_request,
    collect::{MIN_SCAN_ROW_COUNT, collect_reply},
    count_rows,
    forward::forward_fetch,
    limits::FetchPermit,
    reply::{OmittedRows, ReplySchemas},
    select_row_id,
};
use crate::{
    cluster::peers::method,
    pages::watch_for_miss,
    runtime::{InStage, MemoryClass, Stage},
    tables::{FetchTable, ReferencedRows, Table},
};

/// A forwarded fetch that takes longer counts against the limit on misses.
pub(super) const MAX_FORWARDED_HIT_DURATION: Duration = Duration::from_millis(20);

pub async fn answer_large_fetch(
    fetcher: &Arc<Fetcher>,
    request: &FetchRequest,
    origin: FetchOrigin,
) -> Result<Body> {
    let (owned_fetcher, request) = (fetcher.clone(), request.clone());
    let fetch = async move { answer_fetch(&owned_fetcher, &request, origin, false).await };
    fetcher.runtime.background.run(fetch.in_current_trace()).await
}

pub async fn answer_fetch(
    fetcher: &Arc<Fetcher>,
    request: &FetchRequest,
    origin: FetchOrigin,
    mut has_passed_barrier: bool,
) -> Result<Body> {
    // Without a leader, the fetches that open a closed table would take the permits of pinned ones.
    if !(has_passed_barrier || matches!(request.version, VersionSelector::Pinned(_)))
        && fetcher.limits.is_half_used()
        && fetcher.tables.closed_tables.is_warm(request.table_id)
    {
        let (catalog, arrived_at) = (&fetcher.cluster.catalog, Instant::now());
        catalog.pass_table_barrier(request.table_id).in_stage(Stage::Barrier).await?;
        fetcher.backlog.wait_for_turn(arrived_at).in_stage(Stage::Queue).await;
        has_passed_barrier = true;
    }
    match admit_and_read(fetcher, request, origin, has_passed_barrier).await {
        Err(error) => {
            Err(crate::cluster::confirm_drop(&fetcher.cluster.catalog, request.table_id, error)
                .await)
        }
        body => body,
    }
}

/// A large miss that is not admitted releases everything, queues and starts again.
async fn admit_and_read(
    fetcher: &Arc<Fetcher>,
    request: &FetchRequest,
    origin: FetchOrigin,
    has_passed_barrier: bool,
) -> Result<Body> {
    let (limits, memory, rows) = (&fetcher.limits, &fetcher.runtime.memory, &request.rows);
    let mut permit = limits
        .acquire_either_permit(memory, rows, origin.is_first_attempt())
        .in_stage(Stage::Queue)
        .await?;
    // It repeats at most once.
    loop {
        match route_and_read(fetcher, request, origin, has_passed_barrier, &permit).await {
            Err(_) if permit.must_queue() => drop(permit),
            result => return result,
        }
        let can_load = || fetcher.can_admit_loads(count_rows(rows));
        permit = Box::pin(limits.wait_for_miss_permit(memory, rows, can_load))
            .in_stage(Stage::Queue)
            .await?;
    }
}

async fn route_and_read(
    fetcher: &Arc<Fetcher>,
    request: &FetchRequest,
    origin: FetchOrigin,
    has_passed_barrier: bool,
    permit: &FetchPermit<'_>,
) -> Result<Body> {
    let (table_id, row_count) = (request.table_id, count_rows(&request.rows));
    let is_warm = |table: &Arc<Table>| table.is_warm.load(Ordering::Relaxed);
    // Only the nodes of shard 0 hold the keys, unless the table has key shards.
    let lacks_keys = || {
        let shard_map = fetcher.cluster.find_shard_map(table_id);
        shard_map.is_some_and(|it| {
            !it.has_key_shards() && !it.get_replicas(0).contains(&fetcher.cluster.info.id)
        })
    };
    let is_warm = fetcher.tables.read_table(table_id, is_warm);
    if !(is_warm == Some(true) || fetcher.tables.closed_tables.is_warm(table_id))
        || origin != FetchOrigin::Peer
            && matches!(request.rows, RowSelector::Keys(_))
            && lacks_keys()
    {
        ensure!(
            origin.is_first_attempt(),
            Unavailable,
            "table {table_id} is not warm on this node"
        );
        let first_row_id = match &request.rows {
            RowSelector::RowIds(row_ids) => row_ids.first().copied(),
            RowSelector::Keys(_) => None,
        };
        let replicas = fetcher.cluster.list_replicas(table_id, first_row_id);
        let (method, is_scan) = (method::FETCH_FROM_REPLICA, row_count >= MIN_SCAN_ROW_COUNT);
        let mut forward = Box::pin(forward_fetch(fetcher, &replicas, method, request, is_scan));
        let result = match Box::pin(timeout(MAX_FORWARDED_HIT_DURATION, &mut forward)).await {
            Ok(result) => result,
            Err(_) => {
                permit.record_miss()?;
                forward.await
            }
        };
        if let Some(result) = result {
            let reply = result?;
            let reservation =
                fetcher.runtime.memory.try_reserve(MemoryClass::Reply, reply.len())?;
            return Ok(reservation.attach(reply).into());
        }
    }

    // Before the key lookup, which can read more pages than the rows take.
    fetcher.check_disk_load(origin)?;
    let (needs_keys, arrived_at) = (matches!(request.rows, RowSelector::Keys(_)), Instant::now());
    let table = fetcher.tables.open_table_for_fetch(table_id, request.version, needs_keys);
    let (table, has_passed_barrier) = match table.in_stage(Stage::Index).await? {
        FetchTable::Open(table, false) => (table, has_passed_barrier),
        FetchTable::Open(table, true) => {
            fetcher.backlog.wait_for_turn(arrived_at).in_stage(Stage::Queue).await;
            (table, true)
        }
        FetchTable::Detached(table) => {
            let read = read_state_rows(fetcher, &table, request, origin, table.get_head(), permit);
            return Box::pin(read).await;
        }
    };
    let version = match has_passed_barrier {
        true => table.select_version(request.version)?,
        false => fetcher.tables.resolve_version(&table, request.version).await?,
    };
    // The planner needs the offered load. A hedged fetch counts on the node that it was first sent to.
    let refusal_guard = scopeguard::guard((), |()| {
        table
            .refused_fetch_count
            .fetch_add((origin != FetchOrigin::Hedge).into(), Ordering::Relaxed);
    });
    let read = async {
        // A version that only compactions have replaced thus outlasts its retention and its files.
        let source_version = table.read_history(|history| history.find_equivalent_version(version));
        let mut request = Cow::Borrowed(request);
        let admit_miss = |kind| fetcher.admit_key_miss(permit, kind);
        let rows = fetcher.tables.reference_rows(&table, &request.rows, source_version);
        let mut rows = watch_for_miss(rows, admit_miss).in_stage(Stage::Index).await?;
        if normalize_absent_keys(&mut request, &rows)? {
            let lookup = fetcher.tables.reference_rows(&table, &request.rows, source_version);
            rows = Box::pin(watch_for_miss(lookup, admit_miss)).await?;
        }
        read_rows(fetcher, &table, &request, origin, version, rows, permit).await
    };
    let read = pin!(read);
    let result = match origin {
        FetchOrigin::Client | FetchOrigin::KeyLookup | FetchOrigin::Hedge => read.await,
        FetchOrigin::Peer | FetchOrigin::Shard => {
            fetcher.pages.read_for_peer(read, || permit.is_miss()).await
        }
    };
    let body = match result {
        Err(error) if error.kind == ErrorKind::NotFound => {
            Box::pin(read_from_own_files(fetcher, &table, request, origin, version, permit)).await
        }
        result => result,
    }?;
    ScopeGuard::into_inner(refusal_guard);
    Ok(body)
}

/// Repeats a read that missed a file. The node may hold a version for longer than the table retains
/// it. And an index of several versions may locate a row in a later compaction's file, which no
/// tag or lease on `version` keeps.
async fn read_from_own_files(
    fetcher: &Arc<Fetcher>,
    table: &Arc<Table>,
    request: &FetchRequest,
    origin: FetchOrigin,
    version: Version,
    permit: &FetchPermit<'_>,
) -> Result<Body> {
    let state = fetcher.cluster.catalog.get_table_state(table.get_id(), version).await?;
    read_state_rows(fetcher, table, request, origin, state, permit).await
}

/// Reads the files of `state` alone.
async fn read_state_rows(
    fetcher: &Arc<Fetcher>,
    table: &Arc<Table>,
    request: &FetchRequest,
    origin: FetchOrigin,
    state: TableState,
    permit: &FetchPermit<'_>,
) -> Result<Body> {
    let version = state.version;
    let read = async {
        let mut request = Cow::Borrowed(request);
        let tables = &fetcher.tables;
        let mut rows = tables
            .reference_state_rows(table, &request.rows, state.clone())
            .in_stage(Stage::Index)
            .await?;
        if normalize_absent_keys(&mut request, &rows)? {
            rows = tables.reference_state_rows(table, &request.rows, state).await?;
        }
        read_rows(fetcher, table, &request, origin, version, rows, permit).await
    };
    match read.await {
        Err(error) if error.kind == ErrorKind::NotFound => {
            // The version may have expired during the read.
            fetcher.cluster.catalog.get_table_state(table.get_id(), version).await?;
            tracing::error!(table_id = %table.get_id(), %version, "a retained version has lost a data file");
            Err(error!(
                Internal,
                "a data file of version {version} is missing from the object store"
            ))
        }
        result => result,
    }
}

/// Returns whether the keys of `request` have changed, and must be looked up again.
fn normalize_absent_keys(request: &mut Cow<FetchRequest>, rows: &ReferencedRows) -> Result<bool> {
    if let RowSelector::Keys(keys) = &request.rows
        && rows.references.len() < rows.row_ids.len()
        && let Some(keys) = rows.source.schemas.lance.normalize_keys(keys)?
    {
        request.to_mut().rows = RowSelector::Keys(keys);
        return Ok(true);
    }
    Ok(false)
}

async fn read_rows(
    fetcher: &Arc<Fetcher>,
    table: &Arc<Table>,
    request: &FetchRequest,
    origin: FetchOrigin,
    version: Version,
    rows: ReferencedRows,
    permit: &FetchPermit<'_>,
) -> Result<Body> {
    check_request(&rows.source.schemas, request, rows.references.len() < rows.row_ids.len())?;
    let body = if origin == FetchOrigin::KeyLookup {
        let schemas = &rows.source.schemas;
        let schemas = ReplySchemas::new(request, schemas, schemas.definition.schema_hash);
        fetcher.encode_reply(request, &schemas, version, rows.row_ids.into_iter(), OmittedRows)?
    } else {
        collect_reply(fetcher, table, request, origin, version, rows, permit).await?
    };
    table.record_fetch(|number| select_row_id(&request.rows, number));
    Ok(body)
}
