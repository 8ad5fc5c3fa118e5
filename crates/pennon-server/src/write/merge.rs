//! Increments, and upserts and updates whose rows omit columns. They are read-modify-writes on the node.
//!
//! The omitted values are copied from the latest rows. The commit's base is a version from before the
//! first copy, so the catalog rejects it if a copy is stale. The segments with a changed row are then
//! read and staged again. The keys are locked throughout, so that only a commit through another
//! node causes that. A small write first tries [`super::queued_edits`].

use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use futures::future::{Either, join, join_all};
use pennon_core::{CommitResult, ErrorKind, KeyList, Result, Version, error};
use pennon_proto::service::RowSelector;
use pennon_rows::{may_omit_column, measure_rows};

use super::{
    WriteMode,
    commit::{Effect, Write, get_key_field, is_lost_race},
    given_rows::GivenRows,
    input::{RowReader, Segment},
    key_lock_manager::{KeyAccess, KeyClaim, KeyHash},
    keys::KeyListSize,
    memory::{WorkingMemory, run_step},
    spooled_rows::{MIN_SPOOLED_RUN_COUNT, SPOOLED_ROW_BYTES, SpooledRows},
    staging::{FileBuilder, FileStager, MAX_INLINE_BYTES, SEGMENT_CONCURRENCY, StagedRows},
};
use crate::{fetch::FetchedRows, pages::RowBuffer, runtime::MemoryClass};

/// The size of the stored rows is unknown until some have been read.
pub(super) const FIRST_READ_ROW_COUNT: usize = 32;
const MAX_READ_ROW_COUNT: usize = 16_384;
/// A long write advances its base version this often, to keep it inside the conflict window.
const VALIDATION_INTERVAL: Duration = Duration::from_secs(10);

/// The staged rows of one segment.
struct MergedSegment {
    staged: StagedRows,
    /// The keys of an update that had no row.
    absent_keys: KeyList,
    /// The copied values and the absent keys are those of this version or a later one.
    read_version: Version,
}

/// What the reads of one segment share.
struct Merge<'a> {
    mode: WriteMode,
    stager: FileStager<'a>,
    files: FileBuilder<'a>,
    absent_keys: KeyList,
    spooled_rows: Option<SpooledRows>,
    merged_row_count: usize,
}

/// The stored rows to read at a time, if `row_count` of them took `size_bytes`. A larger fetch would
/// wait in the pool `large`, for the write's own memory or behind a request that waits for it.
pub(super) fn compute_read_row_count(
    stager: &FileStager,
    row_count: usize,
    size_bytes: usize,
) -> usize {
    let buffer_bytes = size_bytes + RowBuffer::ROW_OVERHEAD_BYTES * row_count;
    (stager.get_slice_bytes() * row_count / buffer_bytes.max(1)).clamp(1, MAX_READ_ROW_COUNT)
}

impl Write<'_> {
    pub async fn merge_rows(
        &self,
        mode: WriteMode,
        stager: FileStager<'_>,
        segments: &[Segment],
    ) -> Result<CommitResult> {
        let create_memory = || {
            let estimates = segments.iter().map(|segment| stager.estimate_memory_bytes(segment));
            self.writer
                .create_memory(estimates.fold(MAX_INLINE_BYTES, usize::max))
                .with_message(segments.iter().map(Segment::get_message_bytes).sum())
        };
        if let [segment] = segments
            && self.may_queue_edit(segment)
        {
            let mut memory = create_memory();
            if let Some(result) =
                run_step!(memory, self.commit_queued_edit(mode, stager, segment, &mut memory))?
            {
                return Ok(result);
            }
        }
        // A row that a lagging node does not know yet would otherwise count as new.
        self.pass_read_barrier().await?;
        let mut memory = create_memory();
        if segments.len() > 1 {
            memory = memory.with_long_timeout();
        }
        run_step!(memory, Box::pin(self.merge_and_commit(mode, stager, segments, &mut memory)))
    }

    pub(super) async fn lock_merged_keys(
        &self,
        mut keys: KeyList,
        access: KeyAccess,
        memory: &mut WorkingMemory,
    ) -> Result<KeyClaim> {
        let mut claim = self.claim_keys(&keys, &[], access);
        if claim.try_lock().is_some() {
            // The queue of one key must not hold the memory that other tables' writes need, or that
            // older writes need to join it. Only a write with a base version checks its keys again.
            let key_size = KeyListSize::measure(&keys);
            let mut key_bytes = key_size.estimate_list_bytes();
            if self.options.base_version.is_none() {
                (keys, key_bytes) = (KeyList::default(), size_of::<KeyHash>() * key_size.key_count);
            }
            memory.require_commit(key_bytes)?;
            memory.release_spare_bytes();
        }
        self.lock_claim(claim, &keys, &[], || None).await
    }

    async fn merge_and_commit(
        &self,
        mode: WriteMode,
        stager: FileStager<'_>,
        segments: &[Segment],
        memory: &mut WorkingMemory,
    ) -> Result<CommitResult> {
        let keys = stager.read_keys(segments, memory).await?;
        let key_size = KeyListSize::measure(&keys);
        let mut claim = self.lock_merged_keys(keys, KeyAccess::Exclusive, memory).await?;
        let mut merged: Vec<Option<MergedSegment>> = segments.iter().map(|_| None).collect();
        let (mut attempt_count, mut validated_at) = (0, Instant::now());
        loop {
            attempt_count += 1;
            let attempt = async {
                for (index, segment) in segments.iter().enumerate() {
                    memory.require_commit(key_size.estimate_list_bytes())?;
                    if merged[index].is_none() {
                        let may_spool = key_size.key_count >= MIN_SPOOLED_RUN_COUNT;
                        let (result, ()) = join(
                            self.merge_segment(mode, stager, segment, may_spool, memory),
                            self.merge_ahead(
                                mode,
                                stager,
                                &segments[index + 1..],
                                &mut merged[index + 1..],
                            ),
                        )
                        .await;
                        merged[index] = Some(match result {
                            // Spooling only saves loads, so its memory must not cause a refusal.
                            Err(error) if may_spool && error.kind == ErrorKind::LimitExceeded => {
                                memory.require_commit(key_size.estimate_list_bytes())?;
                                Box::pin(self.merge_segment(mode, stager, segment, false, memory))
                                    .await?
                            }
                            result => result?,
                        });
                    }
                    if validated_at.elapsed() > VALIDATION_INTERVAL {
                        for segment in merged.iter_mut().flatten() {
                            // The commit reports the conflict.
                            let _ = self.advance_read_version(segment).await;
                        }
                        validated_at = Instant::now();
                    }
                }
                memory
                    .require_commit(key_size.estimate_commit_bytes(0) + key_size.encoded_bytes)?;
                Result::Ok(self.submit_merged_segments(stager, &merged, memory).await)
            };
            let result = attempt.await;
            // After a restart, it would hold a large reservation while it waits for the keys again.
            if !matches!(result, Ok(Ok(_)))
                && memory.has_shortage()
                && Box::pin(memory.try_reacquire(key_size.estimate_list_bytes())).await
            {
                continue;
            }
            match result? {
                Err(error) if is_lost_race(&error) => {
                    if !self.may_retry(&error, Some(stager.schemas), attempt_count).await? {
                        self.reserve_for_retry(claim, &error, None);
                        return Err(error);
                    }
                    self.lock_keys_on_primary(&mut claim).await?;
                    // `Expired` may refer to a file, so it keeps no segment.
                    let is_expired = error.kind == ErrorKind::Expired;
                    for segment in &mut merged {
                        if let Some(mut staged) = segment.take().filter(|_| !is_expired)
                            && self.advance_read_version(&mut staged).await.is_ok()
                        {
                            *segment = Some(staged);
                        }
                    }
                }
                result => return result,
            }
        }
    }

    /// Stages the first of `segments` at once, as far as memory is free: a write must not wait for
    /// more while it holds its keys. One that fails is left to its turn, which reports the error.
    async fn merge_ahead(
        &self,
        mode: WriteMode,
        stager: FileStager<'_>,
        segments: &[Segment],
        merged: &mut [Option<MergedSegment>],
    ) {
        let budget = &self.writer.runtime.memory;
        let mut remaining_bytes = budget.get_max_bytes(MemoryClass::Request) / 2;
        let mut merges = Vec::new();
        let pending = segments.iter().zip(merged).filter(|(_, merged)| merged.is_none());
        for (segment, merged) in pending.take(SEGMENT_CONCURRENCY - 1) {
            let size_bytes = stager.estimate_memory_bytes(segment);
            let Some(bytes) = remaining_bytes.checked_sub(size_bytes) else { break };
            let Some(mut memory) = self.writer.create_memory(size_bytes).try_acquire() else {
                break;
            };
            remaining_bytes = bytes;
            merges.push(Box::pin(async move {
                *merged = self.merge_segment(mode, stager, segment, true, &mut memory).await.ok();
            }));
        }
        join_all(merges).await;
    }

    async fn submit_merged_segments(
        &self,
        stager: FileStager<'_>,
        merged: &[Option<MergedSegment>],
        memory: &mut WorkingMemory,
    ) -> Result<CommitResult> {
        let (mut fragments, mut keys) = (Vec::new(), KeyList::default());
        for MergedSegment { staged, .. } in merged.iter().flatten() {
            fragments.extend_from_slice(&staged.fragments);
            keys.append_keys(&staged.keys);
        }
        // They count as written, so that the commit conflicts with a concurrent insert of one.
        merged.iter().flatten().for_each(|segment| keys.append_keys(&segment.absent_keys));
        let read_versions = merged.iter().flatten().map(|segment| segment.read_version);
        let base_version = read_versions.chain(self.options.base_version).min();
        let rows = (&RowSelector::Keys(keys), None);
        self.submit_rows(stager.schemas, Effect::Replace, &fragments, rows, base_version, memory)
            .await
    }

    /// Fails, and changes nothing, if a commit since the read version may have written one of the keys.
    async fn advance_read_version(&self, segment: &mut MergedSegment) -> Result<()> {
        let (tables, head_version) = (&self.writer.tables, self.table.get_version());
        for keys in [&segment.staged.keys, &segment.absent_keys] {
            tables.check_conflicts(&self.table, segment.read_version, keys, &[]).await?;
        }
        segment.read_version = head_version;
        Ok(())
    }

    async fn merge_segment(
        &self,
        mode: WriteMode,
        stager: FileStager<'_>,
        segment: &Segment,
        may_spool: bool,
        memory: &mut WorkingMemory,
    ) -> Result<MergedSegment> {
        let read_version = self.table.get_version();
        let (files, absent_keys) = (stager.start_files(), KeyList::default());
        let spooled_rows = match may_spool {
            true => Box::pin(self.spool_stored_rows(mode, stager, segment, memory)).await?,
            false => None,
        };
        let mut merge =
            Merge { mode, stager, files, absent_keys, spooled_rows, merged_row_count: 0 };
        let (schema, slice_bytes) =
            (stager.schemas.lance.get_arrow_schema(), stager.get_slice_bytes());
        let mut reader = RowReader::open(segment, memory).await?;
        let mut max_row_count = FIRST_READ_ROW_COUNT;
        while let Some(rows) = reader.peek_rows(schema, slice_bytes, max_row_count, memory)? {
            let row_count = rows.num_rows();
            max_row_count = match self.merge_slice(&mut merge, rows, memory).await? {
                Some(stored_bytes) => {
                    reader.skip_rows(row_count);
                    merge.merged_row_count += row_count;
                    compute_read_row_count(&stager, row_count, stored_bytes)
                }
                None => row_count.div_ceil(4),
            };
        }
        drop(reader);
        let (staged, absent_keys) = (merge.files.finish().await?, merge.absent_keys);
        Ok(MergedSegment { staged, absent_keys, read_version })
    }

    /// `None` if each slice is to fetch its own rows, as it does when the spools are full.
    async fn spool_stored_rows(
        &self,
        mode: WriteMode,
        stager: FileStager<'_>,
        segment: &Segment,
        memory: &mut WorkingMemory,
    ) -> Result<Option<SpooledRows>> {
        let Some(input_schema) = RowReader::open(segment, memory).await?.peek_schema(memory)?
        else {
            return Ok(None);
        };
        let other_key_bytes = memory.get_key_bytes();
        let keys = stager.read_keys(std::slice::from_ref(segment), memory).await?;
        memory.require_keys(
            other_key_bytes + keys.get_size_bytes() + keys.len() * SPOOLED_ROW_BYTES,
        )?;
        let key_name = get_key_field(stager.schemas, "an upsert")?.name();
        let columns = stager.schemas.lance.get_arrow_schema().fields().iter().map(|it| it.name());
        let columns = columns.filter(|name| {
            mode == WriteMode::Increment
                || *name == key_name
                || may_omit_column(&input_schema, name)
        });
        let spooled_rows = self.spool_rows(stager, &keys, columns.cloned().collect()).await;
        let spooled_rows = spooled_rows
            .inspect_err(|error| tracing::debug!(%error, "cannot spool stored rows"))
            .unwrap_or(None);
        let range_bytes = spooled_rows.as_ref().map_or(0, SpooledRows::get_range_bytes);
        memory.require_keys(other_key_bytes + range_bytes).map(|()| spooled_rows)
    }

    /// `None` if the rows must be read in smaller slices.
    pub(super) async fn fetch_stored_rows(
        &self,
        stager: &FileStager<'_>,
        keys: KeyList,
        columns: Vec<String>,
    ) -> Result<Option<FetchedRows>> {
        let row_count = keys.len();
        let stored = match self.fetch_rows(RowSelector::Keys(keys), columns).await {
            Err(error) if error.kind == ErrorKind::LimitExceeded && row_count > 1 => {
                return Ok(None);
            }
            stored => stored?,
        };
        if stored.reply.header.schema_hash != stager.schemas.definition.schema_hash {
            return Err(error!(Expired, "the table's schema changed during the write"));
        }
        Ok(Some(stored))
    }

    /// Returns the size of the stored values, or `None` if they must be read in smaller slices.
    async fn merge_slice(
        &self,
        Merge { mode, stager, files, absent_keys, spooled_rows, merged_row_count }: &mut Merge<'_>,
        rows: RecordBatch,
        memory: &mut WorkingMemory,
    ) -> Result<Option<usize>> {
        let (schema, row_count) = (stager.schemas.lance.get_arrow_schema(), rows.num_rows());
        let given_bytes = measure_rows(&rows, schema);
        files.require_room(given_bytes, memory)?;
        memory.require_json_tree(&rows, schema)?;
        let given = GivenRows::new(*mode, stager.schemas, rows)?;
        let key_indexes = *merged_row_count..*merged_row_count + row_count;
        let (stored_bytes, decode_stored_rows) = match spooled_rows {
            Some(rows) => {
                (rows.measure_rows(key_indexes.clone()), Either::Left(rows.read_rows(key_indexes)))
            }
            None => {
                let fetch =
                    self.fetch_stored_rows(stager, given.keys.clone(), given.list_stored_columns());
                let Some(stored) = fetch.await? else { return Ok(None) };
                let is_present = stored.reply.iter_rows().map(|row| row.is_some()).collect();
                (
                    stored.reply.get_size(),
                    Either::Right(async move { Ok((is_present, stored.to_record_batch()?)) }),
                )
            }
        };
        if stored_bytes > 2 * stager.get_slice_bytes() && row_count > 1 {
            return Ok(None);
        }
        files.make_room(given_bytes + stored_bytes, row_count, memory).await?;
        let (is_present, stored_rows) = decode_stored_rows.await?;
        memory.require_json_tree(&stored_rows, schema)?;

        given.iter_skipped_keys(&is_present).for_each(|key| absent_keys.push_encoded(key));
        let merged_rows = given.merge_stored_rows(&is_present, &stored_rows);
        if merged_rows.is_err() {
            // A row lacks a required value if its key was deleted after the base version.
            self.check_conflicts(&given.keys, &[]).await?;
        }
        files.push_rows(merged_rows?)?;
        Ok(Some(stored_bytes))
    }
}
