//! Importing the catalog that one archive object holds.
//!
//! The archive may lack the last versions that the earlier cluster acknowledged, so each table
//! gets a new id, and skips the version numbers, row ids and fragment ids that they may have
//! used. The files of the lost versions stay in the store for the table's retention.

use std::{collections::BTreeSet, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use pennon_core::{
    ClusterMetadata, RecoveryDistance, Result, TableInfo, TableState, ensure,
    layout::{TABLE_PREFIX, get_default_table_location, parse_default_table_id},
};
use pennon_store::Priority;

use super::lost_names::record_lost_names;
use crate::{
    archive::{ArchiveReader, ArchivedCatalog, load_catalog},
    context::Context,
    leader_handle::{LeaderHandle, run_concurrently},
    state::{
        CatalogState, ID_BITS_PER_SECOND, MetadataImport, Record, RecoveryStep, Retention,
        TableArchive, TableImport, TableRecord, TagFiles,
    },
};

/// The transaction floor stays this far behind the clock, because a client's estimate of it lags.
const CLIENT_CLOCK_MARGIN_MS: u64 = 1000;
/// The tables whose heads are read at a time. Each takes two rounds of store requests.
const MAX_CONCURRENT_LOAD_COUNT: usize = 256;
/// For each table. A pin takes a read of the archive, and a table has up to 1,000 tags.
const MAX_CONCURRENT_PIN_COUNT: usize = 8;

/// An archived catalog, with the tables that the state lacks.
pub(crate) struct RestorePlan {
    object_id: u64,
    pub catalog: ArchivedCatalog,
    imports: Vec<TableImport>,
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

impl RestorePlan {
    /// Changes nothing, and fails if a table cannot be read or imported.
    pub async fn load(context: &Context, object_id: u64, state: &CatalogState) -> Result<Self> {
        let catalog = load_catalog(&context.store, object_id).await?;
        let live_tables = catalog.metadata.tables.values().filter(|info| !info.name.is_staged());
        let dropped_tables =
            catalog.dropped_tables.iter().map(|dropped| (&dropped.info, Some(dropped)));
        let (mut imports, now_ms) =
            (Vec::new(), context.get_catalog_time_ms().max(catalog.clock_ms));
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
        let imports = stream::iter(imports).buffered(MAX_CONCURRENT_LOAD_COUNT);
        let mut imports: Vec<TableImport> = imports.try_collect().await?;
        for import in &mut imports {
            let tag_files = catalog.tag_files.get(&import.info.id).cloned();
            import.tag_files = tag_files.unwrap_or_else(|| TagFiles::from_tags(&import.info.tags));
        }
        Ok(Self { object_id, catalog, imports })
    }

    /// Finishes the restore that the state has started.
    pub async fn import_catalog(self, leader: &LeaderHandle, incarnation: u64) -> Result<()> {
        let Self { object_id, catalog, imports } = self;
        let transaction_floor_ms = choose_transaction_floor(leader, &catalog).await?;
        let distance = RecoveryDistance {
            incarnation_count: incarnation.saturating_sub(catalog.incarnation.unwrap_or(0)),
            is_lead_bounded: catalog.incarnation.is_some(),
        };
        let mut former_heads = catalog.former_heads.clone().unwrap_or_default();
        let store = &leader.context.store;
        record_lost_names(store, &catalog, distance.incarnation_count, &mut former_heads).await?;
        // Each incarnation since the object's may have assigned table ids that no archive has.
        let lost_count = distance.incarnation_count.saturating_sub(1);
        let logged_version = leader.context.replica.state.lock().metadata_version;
        let metadata_version =
            catalog.metadata_version.max(logged_version) + (lost_count << ID_BITS_PER_SECOND);
        let ArchivedCatalog { metadata, owned_since_ms, deregistered_tables, .. } = catalog;
        let ClusterMetadata { namespaces, api_keys, .. } = metadata;
        let import = MetadataImport {
            object_id,
            metadata: ClusterMetadata { namespaces, api_keys, ..ClusterMetadata::default() },
            metadata_version,
            transaction_floor_ms,
            deregistered_tables,
            former_heads,
        };
        leader.submit_recovery_step(RecoveryStep::StartIncarnation { number: incarnation }).await?;
        leader.submit_recovery_step(RecoveryStep::ImportMetadata(Box::new(import))).await?;
        let submit_import = |import| {
            let import = Box::new(TableImport { distance, ..import });
            leader.sequencer.submit_record(Record::ImportTable(import))
        };
        run_concurrently(imports.into_iter().map(submit_import).collect()).await?;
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
    if min_floor_ms > context.get_catalog_time_ms() + lifetime_ms {
        let clock_ms = catalog.clock_ms.max(min_floor_ms - lifetime_ms);
        tracing::warn!(clock_ms, "catalog time steps forward to that of the archive");
        leader.submit_recovery_step(RecoveryStep::AdvanceClock { clock_ms }).await?;
        context.catalog_clock.observe_committed_time(clock_ms);
        // The cache nodes learn the time from their next heartbeats.
        tokio::time::sleep(Duration::from_millis(CLIENT_CLOCK_MARGIN_MS)).await;
    }
    let floor_ms = context.get_catalog_time_ms().saturating_sub(CLIENT_CLOCK_MARGIN_MS);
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
