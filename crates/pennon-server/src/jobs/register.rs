//! Adopting an existing Lance table in place.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use pennon_core::{
    DataFile, Delta, Error, ErrorKind, Operation, RecoveryDistance, Result, TableId, TableInfo,
    TableName, TableState, Version, error,
    layout::{FileNamer, get_object_key, parse_default_table_id},
    manifest_fence::remove_fence,
    names::{check_new_location, check_new_name},
};
use pennon_lance::{
    Adoption, DECODED_MANIFEST_FACTOR, FileSource, HistoryTranslator, OutdatedMetadata, RowIdReuse,
    TableSchema, TableSource, check_unique_keys, find_outdated_metadata, generate_next_fence,
    is_read_only_manifest, recount_rows,
};
use pennon_proto::catalog::{Command, Registration};
use pennon_store::{ObjectInfo, Priority, Store};

use super::export::{Directory, Exporter};
use crate::{
    cluster::ClusterView,
    runtime::{GrowingReservation, MemoryClass, NodeRuntime},
};

/// Older untagged versions stay in the bucket, but Pennon neither serves nor protects them.
const MAX_VERSION_COUNT: usize = 1000;
/// A second limit on those versions, because a registration is one entry of the catalog's log.
const MAX_HISTORY_BYTES: usize = 32 << 20;
/// For the transactions of the oldest and the tagged versions, which have no deltas.
const MAX_STATE_TRANSACTION_BYTES: usize = 20 << 20;
const MAX_READ_CONCURRENCY: u64 = 16;
const MAX_READ_AHEAD_BYTES: u64 = 16 << 20;

pub struct Registrar {
    pub cluster: Arc<ClusterView>,
    pub runtime: Arc<NodeRuntime>,
    pub store: Arc<Store>,
    pub exporter: Arc<Exporter>,
}

/// The read-only manifest of the version after a directory's head. It adds row ids and a key.
struct Fence {
    key: String,
    version: Version,
    file: Bytes,
    /// The writable manifest of that version, which changes nothing.
    empty_file: Option<Bytes>,
    /// Whether Lance could write the directory before.
    follows_writable_head: bool,
}

/// Adds the table at `location` to the catalog, with its tags and its newest consecutive versions.
///
/// Its last version is a fence that this call writes. That is a commit by Lance's own protocol, so
/// no version of a direct writer is missed, and none can follow.
pub async fn register_table(
    registrar: &Arc<Registrar>,
    name: TableName,
    location: &str,
    primary_key: Option<String>,
    properties: BTreeMap<String, String>,
) -> Result<Arc<TableInfo>> {
    let source = Arc::new(BucketTable {
        registrar: registrar.clone(),
        location: location.to_owned(),
        // Metadata is cached under the id, and the table has none yet.
        table_id: TableId(rand::random::<u64>() | 1 << 63),
        namer: registrar.cluster.create_file_namer(TableId::default()),
        memory: GrowingReservation::new(&registrar.runtime.memory, MemoryClass::Request),
    });
    let register = async move {
        let registrar = &source.registrar;
        // A refusal after the fence is written would add a version to the directory.
        check_new_name("table", &name.name).and(check_new_location(&source.location))?;
        let catalog = &registrar.cluster.catalog;
        catalog
            .check_registration(name.clone(), source.location.clone(), properties.clone())
            .await?;
        let (registration, fence) =
            read_registration(&source, name, primary_key.as_deref(), properties, None).await?;
        let result = fence_and_register(registrar, registration, &fence).await;
        match &result {
            Ok(info) => {
                tokio::join!(
                    record_fence(&registrar.cluster, info.id, fence),
                    write_cleanup_guard(registrar, info)
                );
            }
            Err(error) if error.kind == ErrorKind::OutcomeUnknown => {}
            Err(error) => withdraw_fence(&source, &fence, error).await.map_err(|cause| {
                error!(
                    OutcomeUnknown,
                    "{error}; the fence {:?} may stay, so repeat the call: {cause}", fence.key
                )
            })?,
        }
        result
    };
    registrar.runtime.background.run(register).await
}

async fn fence_and_register(
    registrar: &Registrar,
    registration: Registration,
    fence: &Fence,
) -> Result<Arc<TableInfo>> {
    let put = registrar.store.put_if_absent(&fence.key, fence.file.clone(), Priority::Demand);
    put.await.map_err(|cause| match cause.kind {
        ErrorKind::AlreadyExists => error!(
            Conflict,
            "another writer committed version {} during the registration; repeat the call",
            fence.version
        ),
        _ => cause,
    })?;
    let command = Command::RegisterTable(Box::new(registration));
    registrar.cluster.catalog.execute(command).await?.into_table()
}

/// Makes the fence an object of the table's export, which cleanup deletes after the next one.
async fn record_fence(cluster: &ClusterView, table_id: TableId, Fence { key, version, .. }: Fence) {
    let command = Command::RecordExport { table_id, version, object_keys: vec![key] };
    if let Err(error) = cluster.catalog.execute(command).await {
        tracing::warn!(%table_id, %error, "the fence will stay until the table is deregistered");
    }
}

async fn write_cleanup_guard(Registrar { runtime, store, .. }: &Registrar, info: &TableInfo) {
    let mut directory =
        Directory::new_empty(store, &runtime.memory, &info.location, Priority::Demand);
    if let Err(error) = directory.write_cleanup_guard(info.id).await {
        tracing::warn!(table_id = %info.id, %error, "the first export will write the cleanup guard");
    }
}

/// Leaves the directory as writable as it was. The manifest at the fence's key may be another writer's.
async fn withdraw_fence(source: &BucketTable, fence: &Fence, error: &Error) -> Result<()> {
    let (Registrar { runtime, store, .. }, priority) = (&*source.registrar, Priority::Demand);
    let directory = Directory::list(store, &runtime.memory, &source.location, priority).await?;
    let may_arrive_late = error.is_from_store && error.kind.is_transient();
    if !fence.follows_writable_head || directory.get_newest_version() > Some(fence.version) {
        return store
            .delete_if_matching(&source.location, &fence.key, priority, |file| *file == fence.file)
            .await;
    }
    // Lance would reuse a deleted key, which a late DELETE or PUT could then change. An empty,
    // writable version occupies it instead.
    let unfence = |file: Option<Bytes>| {
        let is_own = file.map_or(may_arrive_late, |file| file == fence.file);
        fence.empty_file.clone().filter(|_| is_own)
    };
    store.update_object(&fence.key, priority, unfence).await
}

/// Reads and checks the table, and writes nothing. No version before `known_reuse` gets stable row ids.
async fn read_registration(
    source: &Arc<BucketTable>,
    name: TableName,
    primary_key: Option<&str>,
    properties: BTreeMap<String, String>,
    known_reuse: Option<RowIdReuse>,
) -> Result<(Registration, Fence)> {
    let (Registrar { cluster, runtime, store, .. }, location) =
        (&*source.registrar, &source.location);
    let mut directory = Directory::list(store, &runtime.memory, location, Priority::Demand).await?;
    let tags = directory.read_tags().await?;
    let manifests = select_manifests(&directory, &tags);
    let (Some(head_version), Some(max_bytes)) =
        (directory.get_newest_version(), manifests.values().map(|object| object.size_bytes).max())
    else {
        return Err(error!(TableNotFound, "{location:?} has no manifest in _versions/"));
    };
    let stored_keys = directory.list_file_keys().await?;
    let concurrency = (MAX_READ_AHEAD_BYTES / max_bytes.max(1)).clamp(1, MAX_READ_CONCURRENCY);
    source
        .reserve_memory(max_bytes * (concurrency + 1 + 2 * DECODED_MANIFEST_FACTOR as u64))
        .await?;
    let mut translator = HistoryTranslator::new(source.clone());
    translator.assign_row_ids_as_for(
        &store.get(&manifests[&head_version].key, Priority::Demand).await?,
        known_reuse,
    );
    let reads = manifests.into_iter().map(|(version, ObjectInfo { key, .. })| {
        let store = store.clone();
        async move { store.get(&key, Priority::Demand).await.map(|file| (version, file)) }
    });
    // No read is in flight while the loop's body waits, as it would hold a store permit that the body needs.
    let chunks = stream::iter(reads.collect::<Vec<_>>()).chunks(concurrency as usize);
    let mut files = chunks.then(join_all).flat_map(stream::iter).boxed();
    let (mut states, mut head_file) = (Vec::new(), Bytes::new());
    while let Some((version, file)) = files.try_next().await? {
        let name_version = |cause: Error| {
            let message = format!("cannot register version {version} of {location:?}: {cause}");
            Error::new(cause.kind, message)
        };
        let (is_head, is_tagged) =
            (version == head_version, tags.values().any(|it| *it == version));
        let translate = async {
            let file = repair_manifest(source, file, is_head || is_tagged).await?;
            Ok((translator.translate_next(version, &file).await?, file))
        };
        let (delta, file) = match translate.await {
            Ok(translation) => translation,
            Err(error) if is_head || !is_caused_by_version(&error) => {
                return Err(name_version(error));
            }
            // Cleanup leaves the manifests and tags of an earlier registration without their files.
            Err(error)
                if is_tagged
                    && (error.kind != ErrorKind::InvalidInput
                        || directory.find_missing_file(version, &stored_keys).await?.is_none()) =>
            {
                let Error { kind, message, .. } = name_version(error);
                return Err(Error::new(
                    kind,
                    format!("{message}; or delete the tags of this version"),
                ));
            }
            Err(error) => {
                tracing::warn!(%version, %error, "a version is not registered, nor an older untagged one");
                continue;
            }
        };
        states.push((translator.get_state().clone(), delta));
        head_file = file;
    }
    // One stable row id must not name two rows, so the versions before the reuse keep their addresses.
    if let reuse @ Some(_) = translator.get_found_reuse() {
        drop((states, translator, stored_keys, directory, head_file));
        source.memory.shrink(u64::MAX).await?;
        return Box::pin(read_registration(source, name, primary_key, properties, reuse)).await;
    }
    let schema = TableSchema::new(&translator.get_state().definition)?;
    pennon_rows::check_null_row_size(schema.get_arrow_schema())?;
    if let Some(key) = directory.find_missing_file(head_version, &stored_keys).await? {
        return Err(error!(
            InvalidInput,
            "version {head_version} names {key:?}, which is not in the bucket"
        ));
    }
    drop(stored_keys);
    let transaction_id = cluster.catalog.new_transaction_id();
    let follows_writable_head = !is_read_only_manifest(&head_file);
    // The export of a table that a catalog has lost. Its later versions were lost too, and a transaction
    // that has read one must not land.
    let is_lost_table = !follows_writable_head && parse_default_table_id(location).is_some();
    let resumed_head = is_lost_table.then(|| {
        let mut state = translator.get_state().clone();
        let distance = RecoveryDistance { incarnation_count: 1, is_lead_bounded: true };
        state.resume_after_recovery(distance, transaction_id.get_timestamp_ms());
        state
    });
    let resumed_head = resumed_head.as_ref();
    let version = resumed_head.map_or(Version(head_version.0.saturating_add(1)), |it| it.version);
    let reused_row_id_end = known_reuse.map_or(0, |reuse| reuse.end_row_id);
    let adoption = Adoption {
        assigns_row_ids: true,
        head_fragments: translator.get_fragment_messages(),
        reused_row_id_end,
        primary_key,
        resumed_head,
    };
    let file = generate_next_fence(&head_file, transaction_id, adoption)?;
    let mut delta = translator.translate_next(version, &file).await?;
    // Lance declares primary keys but does not enforce them.
    check_unique_keys(translator.get_state(), source.clone()).await?;
    let mut state = translator.get_state().clone();
    if let Some(resumed_head) = resumed_head {
        state.version_gaps = resumed_head.version_gaps.clone();
        // A Lance commit across the gap fails on a version without a transaction.
        delta.operation = Operation::Lance { transaction: Bytes::new(), is_row_level: false };
    }
    states.push((state, delta));
    let fence = Fence {
        key: directory.format_manifest_key(version),
        version,
        file,
        empty_file: remove_fence(
            &generate_next_fence(&head_file, transaction_id, Adoption::default())?,
            transaction_id.get_timestamp_ms(),
        ),
        follows_writable_head,
    };

    let mut history_bytes = 0;
    let oldest_index = (1..states.len()).rfind(|&index| {
        let ((parent, _), (_, delta)) = (&states[index - 1], &states[index]);
        history_bytes += postcard::experimental::serialized_size(delta).unwrap_or_default();
        !parent.is_parent_of(delta) || history_bytes > MAX_HISTORY_BYTES
    });
    let deltas = states.drain(oldest_index.unwrap_or(0) + 1..).map(|(_, delta)| delta).collect();
    let mut transaction_bytes = 0;
    let mut attach_transaction = |(mut state, delta): (TableState, Delta)| {
        if let Operation::Lance { transaction, .. } = delta.operation
            && transaction_bytes + transaction.len() <= MAX_STATE_TRANSACTION_BYTES
        {
            transaction_bytes += transaction.len();
            state.registered_transaction = Some(transaction.as_ref().into());
        }
        state
    };
    let oldest_state = attach_transaction(states.pop().expect("at least one version was selected"));
    states.retain(|(state, _)| tags.values().any(|version| *version == state.version));
    let tagged_states = states.into_iter().map(attach_transaction).collect();
    let location = location.clone();
    let registration = Registration {
        name,
        location,
        tagged_states,
        oldest_state,
        deltas,
        tags,
        properties,
        was_read_only: !fence.follows_writable_head,
    };
    Ok((registration, fence))
}

fn is_caused_by_version(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::InvalidInput | ErrorKind::Unsupported) && !error.is_from_store
}

/// Only a version that `is_required` is worth a read of each of its fragments.
async fn repair_manifest(
    source: &Arc<BucketTable>,
    file: Bytes,
    is_required: bool,
) -> Result<Bytes> {
    match find_outdated_metadata(&file)? {
        None => Ok(file),
        Some(OutdatedMetadata::RowCounts) if is_required => {
            recount_rows(&file, source.clone()).await
        }
        Some(OutdatedMetadata::RowCounts) => Err(error!(
            Unsupported,
            "an old Lance release wrote it, so its row counts may be wrong"
        )),
        Some(OutdatedMetadata::IndexCoverage) => Err(error!(
            Unsupported,
            r#"an old Lance release wrote it, so its index fragment bitmaps may be wrong; commit with a current Lance first, for example `dataset.delete("false")`"#
        )),
    }
}

/// The newest consecutive versions, and the tagged ones.
fn select_manifests(
    directory: &Directory,
    tags: &BTreeMap<String, Version>,
) -> BTreeMap<Version, ObjectInfo> {
    let find_manifest = |version| Some((version, directory.manifests.get(&version)?.clone()));
    let versions = (1..=directory.get_newest_version().unwrap_or_default().0).rev().map(Version);
    let newest_manifests = versions.map_while(find_manifest).take(MAX_VERSION_COUNT);
    newest_manifests.chain(tags.values().copied().filter_map(find_manifest)).collect()
}

/// A table that is not in the catalog. Its objects bypass the cache, since they may yet change.
struct BucketTable {
    registrar: Arc<Registrar>,
    location: String,
    table_id: TableId,
    namer: FileNamer,
    memory: GrowingReservation,
}

#[async_trait]
impl FileSource for BucketTable {
    fn get_table_id(&self) -> TableId {
        self.table_id
    }

    async fn read_range(&self, file: &DataFile, range: Range<u64>) -> Result<Bytes> {
        let (key, offset) = get_object_key(&self.location, file);
        let file_range = offset..offset + file.size_bytes;
        self.registrar.store.get_file_range(&key, file_range, range, Priority::Demand).await
    }
}

#[async_trait]
impl TableSource for BucketTable {
    fn get_file_namer(&self) -> &FileNamer {
        &self.namer
    }

    async fn read_object(&self, path: &str) -> Result<Bytes> {
        self.registrar.store.get(&format!("{}/{path}", self.location), Priority::Demand).await
    }

    async fn get_object_size(&self, path: &str) -> Result<u64> {
        Ok(self
            .registrar
            .store
            .head(&format!("{}/{path}", self.location), Priority::Demand)
            .await?
            .size_bytes)
    }

    async fn retain_table_state(&self, version: Version) -> Result<TableState> {
        Err(error!(VersionNotFound, "version {version} is not in the catalog"))
    }

    fn get_max_row_bytes(&self) -> usize {
        self.registrar.runtime.memory.get_max_row_bytes()
    }

    async fn reserve_memory(&self, size_bytes: u64) -> Result<()> {
        self.memory.grow(size_bytes).await
    }
}
