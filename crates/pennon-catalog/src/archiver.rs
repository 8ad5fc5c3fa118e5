//! Writing one archive object.
//!
//! It holds only committed state, under a key that a committed entry reserved. An object from a
//! leader that was deposed meanwhile is therefore correct, though no state refers to it.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use imbl::OrdMap;
use pennon_core::{Result, Version, error};
use pennon_proto::catalog::VersionInfo;
use pennon_store::{Priority, Upload};
use serde::Serialize;
use tokio::time::{Instant, sleep_until};

use crate::{
    archive::{
        ArchiveReader, Checkpoint, MetadataHashes, Stamp, Trailer, add_metadata, encode_block,
        find_newest_object_id, format_object_key, load_catalog, read_trailer,
    },
    incarnation::{record_earlier_archive, verify_log},
    leader_handle::LeaderHandle,
    state::{
        ArchiveUpdate, BlockAddress, CatalogState, ClosedSpan, GarbageBatch, Output, Record,
        RestoreStatus, Segment, Span, TableRecord, TableUpdate,
    },
};

const MAX_SPAN_SEGMENT_COUNT: usize = 256;
/// A span is closed once replaying it costs more than its checkpoint, and more than this.
const MIN_SPAN_COST_BYTES: u64 = 512 << 10;
/// From this mean size of its deltas, a segment gets a block that a list of versions reads instead.
const MIN_SUMMARIZED_DELTA_BYTES: u64 = 4 << 10;
/// What one more store request costs a reader, in bytes.
const SEGMENT_COST_BYTES: u64 = 4 << 10;
/// A span that is older than this many intervals, and than twice the retention, is closed, so that
/// an idle table does not keep old objects.
const MAX_SPAN_INTERVAL_COUNT: u64 = 360;
const DIRECTORY_INTERVAL_OBJECT_COUNT: u32 = 64;
const SETTLED_TABLES_PER_TURN: usize = 16_384;
const MAX_RECORD_TABLE_COUNT: usize = 128;
const PAUSE_INTERVAL_BYTES: u64 = 256 << 10;
/// Parts that are uploaded together fill the leader's network queue, which commits and read barriers
/// share. The deltas of 40,000 commits a second take a fifth of this.
const MAX_UPLOAD_BYTES_PER_S: f64 = 40e6;

/// Archives everything that is committed. The caller holds the leader's archive lock.
pub(crate) async fn archive_state(leader: &LeaderHandle) -> Result<()> {
    let context = &leader.context;
    context.replica.state.lock().check_not_restoring()?;
    let has_claimed_bucket = context.has_claimed_bucket();
    if has_claimed_bucket {
        context.bucket.wait_for_write_access().await?;
        verify_log(context, false).await?;
    }
    record_earlier_archive(leader).await?;
    let interval_ms = context.config.archive_interval_ms;
    // The reservation follows this state, so a log that has the reservation has all of the object.
    let state = {
        let state = context.replica.state.lock();
        context.copied_declarations.lock().record_copy(&state);
        state.clone()
    };
    let (mut writer, version) = (None, state.get_cluster_version());
    let is_changed =
        state.metadata_version != state.archive.metadata_version || state.archive.needs_directory;
    if has_claimed_bucket
        && (is_changed
            || iter_table_plans(&state, interval_ms).next().is_some()
            || is_cleanup_due_after_last_object(&state))
    {
        let Output::ArchiveObjectId(object_id) =
            leader.sequencer.submit_record(Record::ReserveArchiveObject).await?
        else {
            return Err(error!(Internal, "the reservation returned no object id"));
        };
        let upload =
            context.store.start_upload(&format_object_key(object_id), Priority::Maintenance);
        writer = Some(ObjectWriter { version, object_id, upload, size_bytes: 0 });
    }
    let head = state.archive;
    let update = ArchiveUpdate {
        previous_object_id: head.last_object_id,
        object_id: writer.as_ref().map(|writer| writer.object_id),
        has_directory: head.last_object_id.is_none()
            || head.needs_directory
            || head.object_count_since_directory >= DIRECTORY_INTERVAL_OBJECT_COUNT,
        metadata_version: state.metadata_version,
        clock_ms: state.floors.clock_ms,
    };
    if let Some(mut writer) = writer {
        // A commit copies a table that is shared with this task, so each is released once written.
        let (trailer_update, cluster_id) = (update.clone(), context.get_cluster_id()?);
        let hashes = leader.metadata_hashes.lock().take();
        let plan_object = move || {
            let plans = Vec::from_iter(iter_table_plans(&state, interval_ms));
            (plans, build_trailer(&state, trailer_update, cluster_id, hashes))
        };
        let (plans, (mut trailer, hashes)) = context.run_blocking(plan_object).await?;
        *leader.metadata_hashes.lock() = hashes;
        let (started_at, mut paused_at_bytes) = (Instant::now(), 0);
        for plan in plans {
            trailer.tables.push(plan.write_blocks(&context.archive, &mut writer).await?);
            if writer.size_bytes - paused_at_bytes >= PAUSE_INTERVAL_BYTES {
                paused_at_bytes = writer.size_bytes;
                let min_duration_s = writer.size_bytes as f64 / MAX_UPLOAD_BYTES_PER_S;
                sleep_until(started_at + Duration::from_secs_f64(min_duration_s)).await;
            }
        }
        let (trailer_block, tables) =
            context.run_blocking(move || (encode_block(version, &trailer), trailer.tables)).await?;
        let trailer_offset = writer.size_bytes;
        writer.upload.write(trailer_block).await?;
        writer.upload.write(trailer_offset.to_le_bytes().to_vec().into()).await?;
        leader.confirm_leadership().await?;
        context.bucket.wait_for_write_access().await?;
        let size_bytes = writer.upload.finish().await?;
        metrics::counter!("pennon_archive_objects_total").increment(1);
        metrics::counter!("pennon_archive_bytes_total").increment(size_bytes);
        log_table_updates(leader, &tables).await?;
    }
    leader.sequencer.submit_record(Record::Archive(update)).await.map(drop)
}

async fn log_table_updates(leader: &LeaderHandle, updates: &[TableUpdate]) -> Result<()> {
    for updates in updates.chunks(MAX_RECORD_TABLE_COUNT) {
        leader.sequencer.submit_record(Record::ArchiveTables(updates.to_vec())).await?;
    }
    Ok(())
}

/// For a log that ends between the reservation of the newest object and its records. The lost entries
/// may have had those, after which cleanup may have deleted blocks that this log still names.
pub(crate) async fn log_reserved_object(leader: &LeaderHandle) -> Result<()> {
    let (store, state) = (&leader.context.store, leader.context.replica.clone_state());
    let head = state.archive;
    let Some(last_id) = head.last_object_id.filter(|id| *id < head.reserved_object_id) else {
        return Ok(());
    };
    let object_ids = last_id + 1..=head.reserved_object_id;
    let Some(object_id) = find_newest_object_id(store, object_ids).await? else { return Ok(()) };
    let Trailer { update, mut tables, .. } = read_trailer(store, object_id).await?;
    if update.previous_object_id != head.last_object_id {
        return Ok(());
    }
    let archives = load_catalog(store, object_id).await?.tables;
    // The log may have some of the updates, which must not be applied twice.
    let logged_tables = BTreeMap::from_iter(state.iter_archived_tables());
    tables.retain(|update| {
        logged_tables.get(&update.table_id).is_some_and(|table| {
            let mut archive = table.archive.clone();
            archive.apply_update(update);
            Some(&archive) == archives.get(&update.table_id)
        })
    });
    log_table_updates(leader, &tables).await?;
    leader.sequencer.submit_record(Record::Archive(update)).await.map(drop)
}

/// The tables that have something to write. A settled one has no new version, so its old spans wait
/// for its turn.
fn iter_table_plans(state: &CatalogState, interval_ms: u64) -> impl Iterator<Item = TablePlan> {
    let turn_count = state.tables.len().div_ceil(SETTLED_TABLES_PER_TURN).max(1) as u64;
    let turn = state.floors.clock_ms / interval_ms % turn_count;
    let live_tables = state.tables.iter().filter(move |(table_id, _)| {
        table_id.0 % turn_count == turn || state.tables.get_unsettled_ids().contains(*table_id)
    });
    (live_tables.map(|it| it.1).chain(state.iter_dropped_tables().map(|it| it.1)))
        .map(move |table| TablePlan::new(state, table, interval_ms * MAX_SPAN_INTERVAL_COUNT))
        .filter(TablePlan::has_work)
}

/// Whether this archive lets cleanup delete a version that was retained at the time of the last
/// object. A restore under clocks that are behind continues from that time.
fn is_cleanup_due_after_last_object(state: &CatalogState) -> bool {
    let cleanup_time_ms = state.floors.clock_ms.saturating_sub(state.floors.cleanup_delay_ms);
    // An object id is the time of its reservation.
    let Some(object_time_ms) = state.archive.last_object_id.filter(|id| *id < cleanup_time_ms)
    else {
        return false;
    };
    let is_restored = matches!(state.restore_status, RestoreStatus::Finished { .. });
    let has_due_files = |table: &Arc<TableRecord>| {
        let horizon_ms = table.retention.get_horizon_ms(cleanup_time_ms);
        let new_horizons_ms = table.retention.get_horizon_ms(object_time_ms)..horizon_ms;
        table.garbage.has_due_entries(horizon_ms)
            || table.iter_due_deferred_objects(horizon_ms).next().is_some()
            // The files that were replaced before a restore become orphans.
            || is_restored && new_horizons_ms.contains(&table.added_at_ms)
    };
    let expiry_times_ms = object_time_ms..cleanup_time_ms;
    state.tables.values().any(has_due_files)
        || state.iter_dropped_tables().any(|(it, _)| expiry_times_ms.contains(&it.expires_at_ms))
}

/// `hashes` are those of the last object that this leader has built, which may not have been committed.
fn build_trailer(
    state: &CatalogState,
    update: ArchiveUpdate,
    cluster_id: u64,
    hashes: Option<MetadataHashes>,
) -> (Trailer, Option<MetadataHashes>) {
    let directory =
        || state.iter_archived_tables().map(|(id, table)| (id, table.archive.clone())).collect();
    let mut hashes =
        hashes.filter(|it| !update.has_directory && it.object_id == update.previous_object_id);
    let mut trailer = Trailer {
        directory: update.has_directory.then(directory),
        metadata: None,
        dropped_tables: Vec::new(),
        tag_files: OrdMap::new(),
        changed_table_ids: None,
        owned_since_ms: state.get_ownership_start_ms().unwrap_or(state.created_at_ms),
        max_transaction_ms: state.get_max_transaction_ms(),
        deregistered_tables: state.list_deregistered_tables(),
        former_heads: state.find_unarchived_former_heads(update.has_directory),
        stamp: Some(Stamp { cluster_id, incarnation: state.recovery.incarnation }),
        update,
        tables: Vec::new(),
    };
    if trailer.update.has_directory || state.metadata_version != state.archive.metadata_version {
        hashes = Some(add_metadata(&mut trailer, state, hashes));
    }
    hashes.iter_mut().for_each(|hashes| hashes.object_id = trailer.update.object_id);
    (trailer, hashes)
}

struct ObjectWriter {
    version: pennon_core::stored_format::FormatVersion,
    object_id: u64,
    upload: Upload,
    size_bytes: u64,
}

impl ObjectWriter {
    async fn write_block(&mut self, value: &impl Serialize) -> Result<BlockAddress> {
        let block = encode_block(self.version, value);
        let (object_id, offset) = (self.object_id, self.size_bytes);
        let address = BlockAddress { object_id, offset, size_bytes: block.len() as u64 };
        self.size_bytes += address.size_bytes;
        self.upload.write(block).await?;
        Ok(address)
    }

    /// Writes the deltas after `version`, if there are any.
    async fn write_segment(
        &mut self,
        history: &pennon_core::TableHistory,
        version: Version,
    ) -> Result<Option<Segment>> {
        let (head, deltas) = (history.get_head(), history.list_serializable_deltas(version));
        if deltas.is_empty() {
            return Ok(None);
        }
        let infos = history.iter_deltas_after(version).map(|delta| VersionInfo::from(&*delta));
        self.write_deltas(&deltas, infos, head.version, head.timestamp_ms).await.map(Some)
    }

    /// `infos` are those of `deltas`.
    async fn write_deltas(
        &mut self,
        deltas: &[impl Serialize + Sync],
        infos: impl Iterator<Item = VersionInfo>,
        last_version: Version,
        last_timestamp_ms: u64,
    ) -> Result<Segment> {
        let (address, mut info_bytes) = (self.write_block(&deltas).await?, 0);
        if address.size_bytes >= MIN_SUMMARIZED_DELTA_BYTES * deltas.len() as u64 {
            info_bytes = self.write_block(&Vec::from_iter(infos)).await?.size_bytes;
        }
        Ok(Segment { info_bytes, address, last_version, last_timestamp_ms })
    }

    async fn close_span(&mut self, span: &Span, last_timestamp_ms: u64) -> Result<ClosedSpan> {
        Ok(ClosedSpan {
            address: self.write_block(span).await?,
            first_object_id: span.checkpoint.object_id,
            first_version: span.first_version,
            last_version: span.get_last_version(),
            last_timestamp_ms,
        })
    }
}

/// What the next object must hold for one table.
struct TablePlan {
    table: Arc<TableRecord>,
    expired_span_count: usize,
    is_span_too_old: bool,
}

impl TablePlan {
    fn new(state: &CatalogState, table: &Arc<TableRecord>, max_span_age_ms: u64) -> Self {
        let horizon_ms = state.get_cleanup_horizon_ms(table);
        let closed_spans = table.archive.closed_spans.iter();
        let max_age_ms = max_span_age_ms.max(table.retention.get_duration_ms().saturating_mul(2));
        // An object id is the time of its reservation.
        let is_too_old = |span: &Span| {
            span.checkpoint.object_id.saturating_add(max_age_ms) < state.floors.clock_ms
        };
        Self {
            table: table.clone(),
            expired_span_count: closed_spans
                .take_while(|span| span.last_timestamp_ms < horizon_ms)
                .count(),
            is_span_too_old: table.archive.open_span.as_deref().is_some_and(is_too_old),
        }
    }

    fn has_work(&self) -> bool {
        self.table.archive.get_last_version() < self.table.get_version()
            || self.expired_span_count > 0
            || self.table.needs_new_archive()
            || self.is_span_too_old
            || self.has_unpinned_excerpt()
    }

    fn has_unpinned_excerpt(&self) -> bool {
        self.table.archive.excerpts.keys().any(|version| !self.table.pins.contains_key(version))
    }

    async fn write_blocks(
        &self,
        reader: &ArchiveReader,
        writer: &mut ObjectWriter,
    ) -> Result<TableUpdate> {
        if self.table.needs_new_archive() {
            return self.write_new_archive(reader, writer).await;
        }
        let mut update = TableUpdate {
            table_id: self.table.history.get_head().table_id,
            expired_span_count: self.expired_span_count,
            ..TableUpdate::default()
        };
        self.write_deltas(&mut update, reader, writer).await?;
        if self.expired_span_count > 0
            || self.has_unpinned_excerpt()
            || !self.table.unarchived_excerpts.is_empty()
        {
            update.excerpts = Some(self.write_excerpts(reader, writer).await?);
        }
        let garbage = &self.table.garbage;
        if garbage.pending.len() >= GarbageBatch::ENTRY_COUNT {
            let entries: Vec<_> = garbage.pending.iter().collect();
            let first_indexes = (garbage.first_pending_index..).step_by(GarbageBatch::ENTRY_COUNT);
            for (entries, first_index) in
                entries.chunks_exact(GarbageBatch::ENTRY_COUNT).zip(first_indexes)
            {
                let address = writer.write_block(&entries).await?;
                update.garbage_batches.push(GarbageBatch::new(address, first_index, entries));
            }
        }
        Ok(update)
    }

    /// After a purge: writes all that is retained again, so that no earlier block is needed.
    async fn write_new_archive(
        &self,
        reader: &ArchiveReader,
        writer: &mut ObjectWriter,
    ) -> Result<TableUpdate> {
        let (table, memory_version) = (&self.table, self.table.history.get_oldest_version());
        // The history in memory may have been truncated past the purge's version before its commit.
        let archived_version = table.archive.find_span_start(0).unwrap_or(memory_version);
        let gaps = &table.history.get_head().version_gaps;
        let first_version = (table.retention.first_version.max(archived_version))
            .max(gaps.last().map_or(Version(0), |gap| gap.next_version))
            .min(memory_version);
        let mut excerpts = OrdMap::new();
        for (&version, _) in table.pins.range(..first_version) {
            let checkpoint = reader.load_checkpoint(table, version).await?;
            excerpts.insert(version, writer.write_block(&checkpoint).await?);
        }
        let state = reader.load_state(table, first_version).await?;
        let delta = match reader.load_delta(table, first_version).await {
            // A recovery has added the version.
            Err(error) if error.kind == pennon_core::ErrorKind::VersionNotFound => None,
            delta => delta?,
        };
        let checkpoint = writer.write_block(&Checkpoint { state, delta }).await?;
        let (mut segments, mut version) = (Vec::new(), first_version);
        while version < memory_version {
            let deltas = reader.load_deltas(table, version.get_next()..=memory_version).await?;
            let infos = || deltas.iter().map(|delta| VersionInfo::from(&**delta));
            let last_info = infos().next_back();
            let last_info = last_info
                .ok_or_else(|| error!(Internal, "the delta after version {version} is missing"))?;
            version = last_info.version;
            segments.push(
                writer.write_deltas(&deltas, infos(), version, last_info.timestamp_ms).await?,
            );
        }
        segments.extend(writer.write_segment(&table.history, memory_version).await?);
        Ok(TableUpdate {
            table_id: table.history.get_head().table_id,
            purged_version: Some(table.retention.purged_version),
            new_span: Some(Span { checkpoint, first_version, segments }),
            excerpts: Some(excerpts),
            ..TableUpdate::default()
        })
    }

    async fn write_deltas(
        &self,
        update: &mut TableUpdate,
        reader: &ArchiveReader,
        writer: &mut ObjectWriter,
    ) -> Result<()> {
        let (history, archive) = (&self.table.history, &self.table.archive);
        let head = history.get_head();
        update.segment = writer.write_segment(history, archive.get_last_version()).await?;
        let state = history.get_oldest_state();
        let Some(open_span) =
            archive.open_span.as_ref().filter(|span| span.get_last_version() >= state.version)
        else {
            // A recovery has left a gap after the open span.
            if let Some(span) = &archive.open_span {
                update.closed_span = Some(writer.close_span(span, state.timestamp_ms).await?);
            }
            let state = state.clone();
            let first_version = state.version;
            let checkpoint = writer.write_block(&Checkpoint { state, delta: None }).await?;
            update.new_span =
                Some(Span { checkpoint, first_version, segments: Vec::from_iter(update.segment) });
            return Ok(());
        };
        let segments = || open_span.segments.iter().chain(&update.segment);
        let cost_bytes: u64 =
            segments().map(|segment| segment.address.size_bytes + SEGMENT_COST_BYTES).sum();
        if !self.is_span_too_old
            && segments().count() < MAX_SPAN_SEGMENT_COUNT
            && cost_bytes < open_span.checkpoint.size_bytes.max(MIN_SPAN_COST_BYTES)
        {
            return Ok(());
        }
        let span = Span { segments: segments().copied().collect(), ..**open_span };
        if !span.segments.is_empty() {
            update.closed_span = Some(writer.close_span(&span, head.timestamp_ms).await?);
        }
        let delta = reader.load_delta(&self.table, head.version).await?;
        let checkpoint = writer.write_block(&Checkpoint { state: head.clone(), delta }).await?;
        update.new_span =
            Some(Span { checkpoint, first_version: head.version, segments: Vec::new() });
        Ok(())
    }

    /// Gives each pinned version of the expired spans a checkpoint of its own.
    async fn write_excerpts(
        &self,
        reader: &ArchiveReader,
        writer: &mut ObjectWriter,
    ) -> Result<OrdMap<Version, BlockAddress>> {
        let archive = &self.table.archive;
        let end_version = archive.find_span_start(self.expired_span_count).unwrap_or_default();
        let mut excerpts = OrdMap::new();
        for &version in self.table.pins.keys() {
            let address = match archive.excerpts.get(&version) {
                Some(address) => *address,
                None if (self.expired_span_count > 0 && version < end_version)
                    || self.table.unarchived_excerpts.contains_key(&version) =>
                {
                    writer.write_block(&reader.load_checkpoint(&self.table, version).await?).await?
                }
                None => continue,
            };
            excerpts.insert(version, address);
        }
        Ok(excerpts)
    }
}
