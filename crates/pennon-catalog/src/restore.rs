//! Restoring the tables of an earlier cluster from its archive into a new cluster.
//!
//! The archive may lack the last versions that the earlier cluster acknowledged, so each table
//! gets a new id, and skips the version numbers, row ids and fragment ids that they may have
//! used. The files of the lost versions stay in the store for the table's retention.

use std::{collections::BTreeSet, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use pennon_core::{
    ClusterMetadata, Result, TableInfo, TableName, TableState, Version, ensure, error,
    layout::{TABLE_PREFIX, get_default_table_location, parse_default_table_id},
};
use pennon_store::Priority;

use crate::{
    archive::{
        ARCHIVE_PREFIX, ArchiveReader, ArchivedCatalog, decode_block, find_newest_object_id,
        load_catalog,
    },
    context::Context,
    leader_handle::{LeaderHandle, run_concurrently},
    ownership::{read_ownership, take_over_bucket},
    state::{
        CatalogState, MetadataImport, Record, RecoveryStep, Retention, TableArchive, TableImport,
        TableRecord, TagFiles,
    },
};

/// The transaction floor stays this far behind the clock, because a client's estimate of it lags.
const CLIENT_CLOCK_MARGIN_MS: u64 = 1000;
/// For each table. A pin takes a read of the archive, and a table has up to 1,000 tags.
const MAX_CONCURRENT_PIN_COUNT: usize = 8;

/// An archived catalog, with the tables that the state lacks.
pub(crate) struct RestorePlan {
    object_id: u64,
    pub catalog: ArchivedCatalog,
    imports: Vec<TableImport>,
}

/// Precedes the first archive object of a cluster, so that its ids exceed all that the bucket has.
/// The caller holds the leader's archive lock.
pub(crate) async fn record_earlier_archive(leader: &LeaderHandle) -> Result<()> {
    let CatalogState { archive, recovery, .. } = leader.context.replica.clone_state();
    if recovery.earlier_object_id.is_some() || archive.reserved_object_id > 0 {
        return Ok(());
    }
    leader.context.bucket.wait_until_shared().await?;
    let object_id = find_newest_object_id(&leader.context.store, 0..=u64::MAX).await?.unwrap_or(0);
    leader.submit_recovery_step(RecoveryStep::RecordEarlierArchive { object_id }).await
}

/// Returns each table with its version. A repeat skips what has been restored. The caller holds the
/// leader's archive lock.
pub(crate) async fn restore_catalog(leader: &LeaderHandle) -> Result<Vec<(TableName, Version)>> {
    let context = &leader.context;
    context.bucket.wait_until_shared().await?;
    record_earlier_archive(leader).await?;
    let state = context.replica.clone_state();
    // The earlier archive may be deleted by now, and so may the tables that were dropped since.
    if let Some(restored_tables) = state.list_restored_tables() {
        return Ok(restored_tables);
    }
    let plan = match state.get_restored_object_id() {
        Some(object_id) => RestorePlan::load(context, object_id).await?,
        None => fence_earlier_cluster(leader, &state).await?,
    };
    plan.import_catalog(leader).await?;
    Ok(context.replica.clone_state().list_restored_tables().unwrap_or_default())
}

/// Includes the directories of the tables that a restore has lost. Each may hold the only copy of
/// acknowledged rows, so only the operator deletes it.
pub(crate) async fn list_unused_locations(context: &Context) -> Result<Vec<String>> {
    let prefix = format!("{TABLE_PREFIX}/");
    let locations = context.store.list_directories(&prefix, Priority::Demand).await?;
    let mut ids = BTreeSet::from_iter(locations.iter().filter_map(|it| parse_default_table_id(it)));
    // A table enters the state before its directory exists, so the state is read after the listing.
    let state = context.replica.clone_state();
    let dropped_tables = state.removed_tables.values().filter(|removed| removed.is_dropped);
    let live_locations = state.metadata.tables.values().map(|info| &info.location);
    let used_locations = live_locations.chain(dropped_tables.map(|removed| &removed.location));
    for id in used_locations.filter_map(|location| parse_default_table_id(location)) {
        ids.remove(&id);
    }
    Ok(ids.into_iter().map(get_default_table_location).collect())
}

/// Takes the bucket over, and reads the last archive object of the earlier cluster. A cluster that
/// still runs writes that object when it notices the takeover.
async fn fence_earlier_cluster(leader: &LeaderHandle, state: &CatalogState) -> Result<RestorePlan> {
    let context = &leader.context;
    let object_id = find_earlier_object_id(context, state).await?;
    ensure!(
        object_id <= state.get_max_earlier_object_id()
            || read_ownership(context).await? == Some(true),
        InvalidInput,
        "another cluster has written to {ARCHIVE_PREFIX} since this one was created. Stop that cluster, and create this one again"
    );
    // An archive that cannot be restored must not cost a running cluster its bucket.
    let plan = RestorePlan::load(context, object_id).await?;
    leader.submit_recovery_step(RecoveryStep::StartRestore).await?;
    take_over_bucket(leader).await?;
    match find_earlier_object_id(context, state).await? {
        last_id if last_id == object_id => Ok(plan),
        last_id => {
            drop(plan);
            RestorePlan::load(context, last_id).await
        }
    }
}

pub(crate) async fn find_earlier_object_id(context: &Context, state: &CatalogState) -> Result<u64> {
    // A restore that started in format version 2 or 3 has recorded its choice in the bucket.
    let record_key = format!("_pennon/restores/{}", context.get_cluster_id()?);
    if let Some(record) = context.store.get_if_present(&record_key, Priority::Demand).await? {
        return decode_block(&record);
    }
    let max_id =
        if state.has_claimed_bucket() { state.get_max_earlier_object_id() } else { u64::MAX };
    let object_id = find_newest_object_id(&context.store, 0..=max_id).await?.ok_or_else(|| {
        error!(
            NotFound,
            "the store has no object under {ARCHIVE_PREFIX} from before this cluster was created"
        )
    })?;
    ensure!(
        !state.has_claimed_bucket(),
        InvalidInput,
        "this cluster is in use, so it cannot be restored from the archive of the bucket's earlier owner"
    );
    Ok(object_id)
}

impl RestorePlan {
    /// Changes nothing, and fails if a table cannot be read or imported.
    pub async fn load(context: &Context, object_id: u64) -> Result<Self> {
        Self::load_for_state(context, object_id, &context.replica.clone_state()).await
    }

    pub async fn load_for_state(
        context: &Context,
        object_id: u64,
        state: &CatalogState,
    ) -> Result<Self> {
        let catalog = load_catalog(&context.store, object_id).await?;
        let live_tables = catalog.metadata.tables.values().filter(|info| !info.name.is_staged());
        let dropped_tables =
            catalog.dropped_tables.iter().map(|dropped| (&dropped.info, Some(dropped)));
        let (mut imports, now_ms) = (Vec::new(), context.get_unix_time_ms().max(catalog.clock_ms));
        for (info, dropped_table) in live_tables.map(|info| (info, None)).chain(dropped_tables) {
            let archive =
                catalog.tables.get(&info.id).filter(|archive| archive.open_span.is_some());
            let retention = catalog.retentions.get(&info.id);
            let Some(&retention) = retention.filter(|_| archive.is_some() || !info.is_created)
            else {
                continue;
            };
            let mut existing_infos = state
                .iter_overlapping_tables(&info.location)
                .filter_map(|id| state.find_table_info(id));
            if existing_infos.any(|existing_info| existing_info.location == info.location) {
                continue;
            }
            state.check_location(&info.location)?;
            ensure!(
                dropped_table.is_some() || !state.metadata.table_ids.contains_key(&info.name),
                AlreadyExists,
                "table {} was created before the restore, and the archive has a table of that name. Rename or drop it, and repeat the restore",
                info.name
            );
            imports.push(async move {
                let Some(archive) = archive else {
                    return Ok(TableImport::new_empty(info, retention));
                };
                let is_expired =
                    dropped_table.is_some_and(|dropped| dropped.expires_at_ms <= now_ms);
                let import = match build_import(&context.archive, info, archive, retention).await {
                    // The earlier cluster may have deleted any of its blocks, so the import refers to none.
                    Ok(TableImport { head, .. }) if is_expired => {
                        TableImport { head, ..TableImport::new_empty(info, retention) }
                    }
                    Err(_) if is_expired => TableImport::new_empty(info, retention),
                    import => import?,
                };
                Ok(TableImport { dropped_table: dropped_table.cloned(), ..import })
            });
        }
        let mut imports = run_concurrently(imports).await?;
        for import in &mut imports {
            let tag_files = catalog.tag_files.get(&import.info.id).cloned();
            import.tag_files = tag_files.unwrap_or_else(|| TagFiles::from_tags(&import.info.tags));
        }
        Ok(Self { object_id, catalog, imports })
    }

    /// Finishes the restore that the state has started.
    pub async fn import_catalog(self, leader: &LeaderHandle) -> Result<()> {
        let Self { object_id, catalog, imports } = self;
        let transaction_floor_ms = choose_transaction_floor(leader, &catalog).await?;
        let former_heads = catalog.former_heads.clone().unwrap_or_default();
        let ArchivedCatalog {
            metadata, metadata_version, owned_since_ms, deregistered_tables, ..
        } = catalog;
        let ClusterMetadata { namespaces, api_keys, .. } = metadata;
        let import = MetadataImport {
            object_id,
            metadata: ClusterMetadata { namespaces, api_keys, ..ClusterMetadata::default() },
            metadata_version,
            transaction_floor_ms,
            deregistered_tables,
            former_heads,
        };
        leader.submit_recovery_step(RecoveryStep::ImportMetadata(Box::new(import))).await?;
        let submit_import =
            |import| leader.sequencer.submit_record(Record::ImportTable(Box::new(import)));
        run_concurrently(imports.into_iter().map(submit_import).collect()).await?;
        // The archiver and cleanup require the claim, which an archive with no table does not imply.
        if !leader.context.has_claimed_bucket() {
            leader.submit_recovery_step(RecoveryStep::RecordClaim).await?;
        }
        leader.sequencer.submit_record(Record::FinishRestore { owned_since_ms }).await.map(drop)
    }
}

/// Returns a floor above the ids that may have landed, and below new ones. It waits for the clock to
/// pass those ids. If they are too far ahead for that, catalog time continues from the archive's.
async fn choose_transaction_floor(leader: &LeaderHandle, catalog: &ArchivedCatalog) -> Result<u64> {
    let context = &leader.context;
    let lifetime_ms = context.config.transaction_lifetime_s * 1000;
    // Catalog time must not go back either: the retentions hold times up to the archive's.
    let min_floor_ms =
        catalog.clock_ms.saturating_sub(CLIENT_CLOCK_MARGIN_MS).max(catalog.max_transaction_ms + 1);
    if min_floor_ms > context.get_unix_time_ms() + lifetime_ms {
        let clock_ms = catalog.clock_ms.max(min_floor_ms - lifetime_ms);
        tracing::warn!(clock_ms, "catalog time steps forward to that of the archive");
        leader.submit_recovery_step(RecoveryStep::AdvanceClock { clock_ms }).await?;
        context.catalog_clock.observe_committed_time(clock_ms);
        // The cache nodes learn the time from their next heartbeats.
        tokio::time::sleep(Duration::from_millis(CLIENT_CLOCK_MARGIN_MS)).await;
    }
    let floor_ms = context.get_unix_time_ms().saturating_sub(CLIENT_CLOCK_MARGIN_MS);
    tokio::time::sleep(Duration::from_millis(min_floor_ms.saturating_sub(floor_ms))).await;
    Ok(floor_ms.max(min_floor_ms))
}

async fn build_import(
    reader: &ArchiveReader,
    info: &TableInfo,
    archive: &TableArchive,
    retention: Retention,
) -> Result<TableImport> {
    let mut table = TableRecord::new(TableState::new_uncommitted(info.id), retention, 0);
    table.archive = archive.clone();
    let head = reader.load_checkpoint(&table, archive.get_last_version()).await?.state;
    let versions = BTreeSet::from_iter(info.tags.values().copied());
    let loads = Vec::from_iter(versions.into_iter().map(|it| reader.load_pin(&table, it)));
    let pins = stream::iter(loads).buffered(MAX_CONCURRENT_PIN_COUNT).try_collect().await?;
    Ok(TableImport {
        head,
        archive: table.archive,
        pins,
        ..TableImport::new_empty(info, retention)
    })
}
