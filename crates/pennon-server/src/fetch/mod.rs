//! Answers take and get.
//!
//! A fetch whose rows are all in RAM is answered by [`Fetcher::try_fetch`], which does not wait,
//! allocates nothing for a row and holds only the read lock of one table's index. If some
//! are on the disk, `disk_hit` continues from that lookup. Everything else is in `waiting`.

mod backlog;
mod batches;
mod collect;
mod disk_hit;
mod early_read;
mod fairness;
mod forward;
mod limits;
mod reply;
#[cfg(test)]
mod tests;
mod waiting;

use std::sync::{Arc, atomic::Ordering};

use arrow::{
    array::{RecordBatch, UInt64Array},
    datatypes::{DataType, Field, Schema},
};
use pennon_cache::RecordLookup;
use pennon_core::{Result, RowId, Version, ensure, error, limits::MAX_FETCH_ROW_COUNT};
use pennon_index::{LocatedRows, RowLocator};
use pennon_proto::service::{FetchReply, FetchRequest, RowSelector, VersionSelector};
use pennon_rows::{RowCodec, read_ipc_stream};
use pennon_transport::Body;
use smallvec::SmallVec;

pub use self::batches::EncodedBatch;
pub use self::fairness::Tenant;
use self::{
    backlog::BacklogPacer,
    disk_hit::{DiskHit, MAX_DISK_HIT_BYTES, MAX_UNRESERVED_REPLY_BYTES},
    limits::FetchLimits,
    reply::{OmittedRows, ReplySchemas},
};
use crate::{
    cluster::ClusterView,
    pages::PageStore,
    pages::{RecordAddress, RowAssemblies, Schemas},
    runtime::rpc_threads,
    runtime::{InStage, MemoryClass, NodeRuntime, RequestKind, RequestTrace, Stage},
    tables::TableRegistry,
    tables::{Table, locate_rows},
};

/// A larger fetch runs on a background thread.
const MAX_INLINE_ROW_COUNT: usize = 1024;
/// The copy of a larger reply would delay the thread's other connections for milliseconds.
const MAX_COPIED_BYTES: usize = 8 << 20;

/// Who sent a fetch, which decides whether it may be forwarded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FetchOrigin {
    Client,
    /// A client that needs only the version and the row ids.
    KeyLookup,
    /// A client that has also sent the fetch to another node, which loads any missing rows.
    Hedge,
    /// A node that is not a warm replica of the table.
    Peer,
    /// A replica of another shard of the table.
    Shard,
}

impl FetchOrigin {
    fn is_first_attempt(self) -> bool {
        matches!(self, Self::Client | Self::KeyLookup)
    }
}

type RecordAddresses = SmallVec<[RecordAddress; 16]>;

enum InlineFetch {
    Done(Result<Body>),
    NeedsBarrier,
    NeedsDisk(Box<DiskHit>),
    NeedsWait,
}

/// The answer to a fetch, in request order.
pub struct FetchedRows {
    pub reply: FetchReply,
    columns: Option<Vec<String>>,
}

impl FetchedRows {
    pub fn get_version(&self) -> Version {
        self.reply.header.version
    }

    /// The rows that are present, with a `_rowid` column after the requested ones.
    pub fn to_record_batch(&self) -> Result<RecordBatch> {
        Self::decode_batch(&self.build_codec()?, self.reply.iter_rows().flatten())
    }

    fn build_codec(&self) -> Result<RowCodec> {
        let (schema, _) = read_ipc_stream(self.reply.header.schema.clone().unwrap_or_default())?;
        let codec = RowCodec::new(schema)?;
        match &self.columns {
            Some(columns) => Ok(codec.project(columns)?.get_codec().clone()),
            None => Ok(codec),
        }
    }

    /// As [`Self::to_record_batch`], for the present rows at `indexes`.
    fn decode_batch<'a>(
        codec: &RowCodec,
        rows: impl Iterator<Item = (pennon_core::RowId, &'a [u8])>,
    ) -> Result<RecordBatch> {
        let (row_ids, rows): (Vec<u64>, Vec<_>) = rows.map(|(id, row)| (id.0, row)).unzip();
        let (schema, mut arrays, _) = codec.decode_rows(&rows)?.into_parts();
        arrays.push(Arc::new(UInt64Array::from(row_ids)));
        let row_id_field = Arc::new(Field::new("_rowid", DataType::UInt64, true));
        let fields: Vec<_> = schema.fields().iter().cloned().chain([row_id_field]).collect();
        RecordBatch::try_new(
            Arc::new(Schema::new_with_metadata(fields, schema.metadata().clone())),
            arrays,
        )
        .map_err(|cause| error!(Internal, "cannot add the _rowid column: {cause}"))
    }
}

pub struct Fetcher {
    cluster: Arc<ClusterView>,
    runtime: Arc<NodeRuntime>,
    pages: Arc<PageStore>,
    tables: Arc<TableRegistry>,
    limits: FetchLimits,
    backlog: BacklogPacer,
}

impl Fetcher {
    pub fn new(
        cluster: Arc<ClusterView>,
        runtime: Arc<NodeRuntime>,
        pages: Arc<PageStore>,
        tables: Arc<TableRegistry>,
    ) -> Arc<Self> {
        let limits = FetchLimits::new(runtime.memory.get_total_bytes());
        Arc::new(Self { cluster, runtime, pages, tables, limits, backlog: BacklogPacer::default() })
    }

    /// The caller must have checked the permission.
    pub async fn fetch(self: &Arc<Self>, request: &FetchRequest) -> Result<FetchedRows> {
        let request = FetchRequest { known_schema_hash: None, ..request.clone() };
        let body = self.answer_fetch(&request, FetchOrigin::Client, None).await?;
        Ok(FetchedRows { reply: FetchReply::decode(body.into_bytes())?, columns: request.columns })
    }

    /// Returns an encoded [`FetchReply`]. Pass a `tenant` only on an RPC thread.
    #[inline]
    pub(crate) fn answer_fetch(
        self: &Arc<Self>,
        request: &FetchRequest,
        origin: FetchOrigin,
        tenant: Option<&Tenant>,
    ) -> impl Future<Output = Result<Body>> {
        self.trace_fetch(request, origin, tenant, false)
    }

    #[inline]
    fn trace_fetch(
        self: &Arc<Self>,
        request: &FetchRequest,
        origin: FetchOrigin,
        tenant: Option<&Tenant>,
        has_passed_barrier: bool,
    ) -> impl Future<Output = Result<Body>> {
        let kind = RequestKind::Fetch {
            is_latest: request.version == VersionSelector::Latest,
            is_from_peer: matches!(origin, FetchOrigin::Peer | FetchOrigin::Shard),
        };
        let trace = RequestTrace::start(kind, request.table_id, &self.cluster.catalog);
        trace.run(self.run_fetch(request, origin, tenant, has_passed_barrier))
    }

    async fn run_fetch(
        self: &Arc<Self>,
        request: &FetchRequest,
        origin: FetchOrigin,
        tenant: Option<&Tenant>,
        mut has_passed_barrier: bool,
    ) -> Result<Body> {
        let row_count = count_rows(&request.rows);
        ensure!(
            row_count <= MAX_FETCH_ROW_COUNT,
            LimitExceeded,
            "a fetch of {row_count} rows exceeds the limit of {MAX_FETCH_ROW_COUNT}"
        );
        self.admit_fetch(request, tenant).await?;
        if row_count > MAX_INLINE_ROW_COUNT
            || tenant.is_some_and(|tenant| tenant.is_too_large_for_thread(row_count))
        {
            return Box::pin(waiting::answer_large_fetch(self, request, origin)).await;
        }
        if origin == FetchOrigin::KeyLookup {
            rpc_threads::count_key_lookup();
        }
        let mut early_read = None;
        loop {
            match self.try_fetch(request, origin, has_passed_barrier) {
                InlineFetch::Done(result) => return result,
                InlineFetch::NeedsBarrier => {}
                InlineFetch::NeedsDisk(hit) => {
                    match Box::pin(self.answer_disk_hit(request, origin, hit, early_read.take()))
                        .in_stage(Stage::Disk)
                        .await
                    {
                        Some(result) => return result,
                        None => break,
                    }
                }
                InlineFetch::NeedsWait => break,
            }
            let arrived_at = tokio::time::Instant::now();
            let pass_barrier =
                || rpc_threads::pass_table_barrier(&self.cluster.catalog, request.table_id);
            if rpc_threads::should_read_early() && origin != FetchOrigin::KeyLookup {
                early_read = Box::pin(self.read_during_barrier(request, pass_barrier())).await?;
            } else {
                pass_barrier().in_stage(Stage::Barrier).await?;
            }
            has_passed_barrier = true;
            if early_read.is_some() {
                continue;
            }
            self.backlog.wait_for_turn(arrived_at).in_stage(Stage::Queue).await;
            // Nearly all the work is still ahead, and a barrier releases many fetches at once.
            self.admit_fetch(request, tenant).await?;
        }
        drop(early_read);
        Box::pin(waiting::answer_fetch(self, request, origin, has_passed_barrier)).await
    }

    #[inline]
    async fn admit_fetch(&self, request: &FetchRequest, tenant: Option<&Tenant>) -> Result<()> {
        if let Some(tenant) = tenant {
            tenant.wait_for_turn(count_rows(&request.rows)).in_stage(Stage::Queue).await?;
        }
        if !rpc_threads::is_thread_overloaded() {
            return Ok(());
        }
        self.tables.read_table(request.table_id, |table| {
            table.refused_fetch_count.fetch_add(1, Ordering::Relaxed)
        });
        Err(self.limits.refuse_fetch("the node has more fetches than it can answer"))
    }

    /// With `has_passed_barrier`, its table's barrier has passed since the request arrived. If open,
    /// the table then holds everything committed before the request, however recently it was subscribed.
    fn try_fetch(
        &self,
        request: &FetchRequest,
        origin: FetchOrigin,
        has_passed_barrier: bool,
    ) -> InlineFetch {
        let fetch = |table: &Arc<Table>| {
            if !table.is_warm.load(Ordering::Relaxed) {
                return InlineFetch::NeedsWait;
            }
            if !has_passed_barrier
                && self.tables.needs_read_barrier(request.version, table.get_version())
            {
                return InlineFetch::NeedsBarrier;
            }
            self.try_fetch_rows(table, request, origin).unwrap_or(InlineFetch::NeedsWait)
        };
        let needs_index = has_passed_barrier || request.version != VersionSelector::Latest;
        let fetch = self.tables.read_fetched_table(request.table_id, needs_index, fetch);
        fetch.unwrap_or(InlineFetch::NeedsWait)
    }

    #[inline]
    fn try_fetch_rows(
        &self,
        table: &Table,
        request: &FetchRequest,
        origin: FetchOrigin,
    ) -> Option<InlineFetch> {
        let version = table.select_version(request.version).ok()?;
        let shared_index = table.head_index.load();
        let shared_index = shared_index.as_ref()?;
        let index = shared_index.try_read()?;
        let located_rows = locate_rows(&index, &request.rows, version).ok()?;
        let mut addresses = RecordAddresses::with_capacity(located_rows.len());
        let mut is_assembled = false;
        for (_, location) in located_rows.iter().flatten() {
            addresses.push(index.get_locator().get_record_address(*location));
            is_assembled |= index.get_locator().is_assembled(*location);
        }
        let schemas = &shared_index.schemas.as_ref().ok()?.get_schemas();
        check_request(schemas, request, addresses.len() < located_rows.len()).ok()?;
        let mut assemblies = RowAssemblies::default();
        if is_assembled {
            (addresses, assemblies) =
                locate_assembled_rows(table, index.get_locator(), schemas, &located_rows);
        }
        let schemas = ReplySchemas::new(request, schemas, index.get_locator().get_schema_hash());
        // The pages are immutable, and a commit need not wait for the copy.
        drop(index);
        if origin == FetchOrigin::KeyLookup {
            table.record_fetch(|_| None);
            let row_ids = located_rows.iter().map(|row| row.map(|row| row.0));
            let reply = self.encode_reply(request, &schemas, version, row_ids, OmittedRows);
            return Some(InlineFetch::Done(reply));
        }
        let encode_reply = |rows: &[&[u8]]| {
            let row_ids = located_rows.iter().map(|row| row.map(|row| row.0));
            let size_bytes: usize = rows.iter().map(|row| row.len()).sum();
            // A pruned row is an empty record.
            if size_bytes > MAX_COPIED_BYTES || rows.iter().any(|row| row.is_empty()) {
                return None;
            }
            // The transport accounts for a reply of one frame.
            let reservation = (size_bytes > MAX_UNRESERVED_REPLY_BYTES)
                .then(|| self.runtime.memory.try_reserve(MemoryClass::Reply, size_bytes));
            let reservation = reservation.transpose().ok()?;
            let mut reply = assemblies.with_rows(rows, |rows| {
                self.encode_reply(request, &schemas, version, row_ids, rows.iter())
            });
            if let (Ok(Body { parts }), Some(reservation)) = (&mut reply, reservation) {
                let last_part = parts.pop().unwrap_or_default();
                parts.push(reservation.attach(last_part));
            }
            Some(reply)
        };
        let fetch = match self.pages.cache.locate_records(&addresses, encode_reply) {
            RecordLookup::InRam(reply) => InlineFetch::Done(reply?),
            RecordLookup::OnDisk(disk_read) if disk_read.get_size_bytes() <= MAX_DISK_HIT_BYTES => {
                let hit =
                    DiskHit { version, schemas, located_rows, addresses, assemblies, disk_read };
                InlineFetch::NeedsDisk(Box::new(hit))
            }
            RecordLookup::OnDisk(_) | RecordLookup::Miss => return None,
        };
        table.record_fetch(|number| select_row_id(&request.rows, number));
        Some(fetch)
    }
}

/// The records of rows of which some are assembled.
#[cold]
fn locate_assembled_rows(
    table: &Table,
    locator: &RowLocator,
    schemas: &Schemas,
    located_rows: &LocatedRows,
) -> (RecordAddresses, RowAssemblies) {
    let (mut addresses, mut assemblies) = (RecordAddresses::new(), Vec::new());
    for &(_, location) in located_rows.iter().flatten() {
        let fragment = locator.get_fragment(location);
        let assembly = schemas.find_assembly(&fragment.files);
        match &assembly {
            Some(it) => {
                addresses.extend(it.iter_addresses(table.get_id(), fragment, location.offset))
            }
            None => addresses.push(locator.get_record_address(location)),
        }
        assemblies.push(assembly);
    }
    (addresses, RowAssemblies(assemblies))
}

pub(crate) fn count_rows(rows: &RowSelector) -> usize {
    match rows {
        RowSelector::RowIds(row_ids) => row_ids.len(),
        RowSelector::Keys(keys) => keys.len(),
    }
}

/// `None` for keys, whose lookup is the load of shard 0.
fn select_row_id(rows: &RowSelector, number: usize) -> Option<RowId> {
    let RowSelector::RowIds(row_ids) = rows else { return None };
    Some(row_ids[number.checked_rem(row_ids.len())?])
}

/// A key that was found has the column's type, so keys are checked only if `has_absent_row`.
#[inline]
fn check_request(schemas: &Schemas, request: &FetchRequest, has_absent_row: bool) -> Result<()> {
    if has_absent_row
        && let RowSelector::Keys(keys) = &request.rows
        && let Some(field) = schemas.lance.get_primary_key_field()
    {
        pennon_rows::check_keys(keys, field)?;
        // The fetch that waits then looks up the stored form.
        ensure!(
            schemas.lance.normalize_keys(keys)?.is_none(),
            Unavailable,
            "the keys were looked up before their JSON was normalized"
        );
    }
    if let RowSelector::RowIds(row_ids) = &request.rows
        && !row_ids.is_empty()
        && !matches!(request.version, VersionSelector::Pinned(_))
    {
        let request = "a take must name the version that its row ids came from";
        schemas.definition.check_unversioned_row_ids(row_ids, request)?;
    }
    Ok(())
}
