//! Small read-modify-writes without a base version. They share the lock on their keys, and go
//! through the table's [`super::edit_queue`].

use arrow::array::RecordBatch;
use bytes::Bytes;
use foldhash::HashSet;
use futures::future::BoxFuture;
use pennon_core::{CommitResult, Error, ErrorKind, KeyList, Result, Version};
use pennon_proto::service::RowSelector;
use pennon_rows::measure_rows;

use super::{
    WriteMode,
    commit::{Effect, Write, is_lost_race},
    edit_queue::{EditedRows, QueuedEdit},
    given_rows::GivenRows,
    input::{RowReader, Segment},
    key_lock_manager::KeyAccess,
    keys::KeyListSize,
    memory::WorkingMemory,
    routing::Forwarder,
    staging::{FileBuilder, FileStager, MAX_INLINE_BYTES},
    state::{TableWriteState, wait_for_feed},
};
use crate::{
    fetch::FetchedRows,
    runtime::{InStage, Stage},
};

/// These two bound the time for which an edit holds the lock of its table's queue.
pub const MAX_QUEUED_ROW_COUNT: usize = 256;
const MAX_QUEUED_ROW_BYTES: usize = 2 << 20;
/// Predecessors that keep failing must not starve an edit, so it then takes its keys for itself.
const MAX_QUEUED_ATTEMPT_COUNT: usize = 8;

/// Why an edit was not staged.
enum Obstacle {
    /// This version has written one of its keys since it read them.
    NewerVersion(Version),
    /// Its rows are too large, or are invalid with values that may never be committed.
    NeedsExclusiveLock,
    Failure(Error),
}

impl From<Error> for Obstacle {
    fn from(error: Error) -> Self {
        Self::Failure(error)
    }
}

/// An edit in the queue, with its rows.
struct StagedEdit {
    rows: RecordBatch,
    size_bytes: usize,
    skipped_keys: KeyList,
}

impl Write<'_> {
    pub fn may_queue_edit(&self, segment: &Segment) -> bool {
        self.options.base_version.is_none() && segment.get_size_bytes() <= MAX_INLINE_BYTES
    }

    /// `None` if the write has not landed, and must take an exclusive lock on its keys.
    pub async fn commit_queued_edit(
        &self,
        mode: WriteMode,
        stager: FileStager<'_>,
        segment: &Segment,
        memory: &mut WorkingMemory,
    ) -> Result<Option<CommitResult>> {
        let keys = stager.read_keys(std::slice::from_ref(segment), memory).await?;
        if keys.len() > MAX_QUEUED_ROW_COUNT {
            return Ok(None);
        }
        let key_size = KeyListSize::measure(&keys);
        let mut claim = self.lock_merged_keys(keys.clone(), KeyAccess::Shared, memory).await?;
        for attempt_count in 1..=MAX_QUEUED_ATTEMPT_COUNT {
            let error = match self.attempt_edit(mode, stager, segment, key_size, memory).await {
                Err(error) => error,
                result => return result,
            };
            if memory.has_shortage() {
                match Box::pin(memory.try_reacquire(key_size.estimate_list_bytes())).await {
                    true => continue,
                    false => return Err(error),
                }
            }
            if !is_lost_race(&error) {
                return Err(error);
            }
            metrics::counter!("pennon_restaged_edits_total").increment(1);
            if !self.may_retry(&error, Some(stager.schemas), attempt_count).await? {
                self.reserve_for_retry(claim, &error, None);
                return Err(error);
            }
            let cluster = &self.writer.cluster;
            if cluster.find_primary(self.options.table_id) == cluster.info.id {
                continue;
            }
            // A node that stands in for the primary would lose to the primary's queue again. The writes
            // in that queue may wait for this node's keys or memory, if the primary has just changed.
            drop(claim);
            memory.shrink_to(key_size.estimate_list_bytes());
            let mut forwarder = Forwarder::new(self.writer, self.transaction);
            if let Some(outcome) =
                Box::pin(forwarder.forward_segment(self.options, mode, segment)).await?
            {
                return outcome.map(Some);
            }
            claim =
                Box::pin(self.lock_merged_keys(keys.clone(), KeyAccess::Shared, memory)).await?;
        }
        Ok(None)
    }

    async fn attempt_edit(
        &self,
        mode: WriteMode,
        stager: FileStager<'_>,
        segment: &Segment,
        key_size: KeyListSize,
        memory: &mut WorkingMemory,
    ) -> Result<Option<CommitResult>> {
        let (schemas, state) = (stager.schemas, self.writer.get_table_state(self.options.table_id));
        let (schema, max_bytes) = (schemas.lance.get_arrow_schema(), get_max_row_bytes(&stager));
        let mut reader = RowReader::open(segment, memory).await?;
        let rows = reader.peek_rows(schema, max_bytes, MAX_QUEUED_ROW_COUNT, memory)?;
        let Some(rows) = rows.filter(|rows| rows.num_rows() == key_size.key_count) else {
            return Ok(None);
        };
        let (mut files, given_bytes) = (stager.start_files(), measure_rows(&rows, schema));
        files.require_room(given_bytes, memory)?;
        memory.require_json_tree(&rows, schema)?;
        let given = GivenRows::new(mode, schemas, rows)?;
        let mut read_count = 0;
        let (mut edit, staged, read_version) = loop {
            read_count += 1;
            let (keys, columns) = (given.keys.clone(), given.list_stored_columns());
            let Some(stored) = self.fetch_stored_rows(&stager, keys, columns).await? else {
                return Ok(None);
            };
            match self.stage_edit(&state, &files, (&given, given_bytes), &stored, memory) {
                Ok((edit, staged)) => break (edit, staged, stored.get_version()),
                Err(Obstacle::NewerVersion(version)) if read_count < MAX_QUEUED_ATTEMPT_COUNT => {
                    wait_for_feed(&self.table, version).await
                }
                Err(Obstacle::Failure(error)) => return Err(error),
                Err(_) => return Ok(None),
            }
        };
        let StagedEdit { rows, size_bytes, skipped_keys } = staged;
        memory.release_spare_bytes();
        if edit.has_predecessors() {
            self.transaction.suspend_attempt();
        }
        files.make_room(size_bytes, rows.num_rows(), memory).await?;
        files.push_rows(rows)?;
        let mut uploaded = files.finish().await?;
        let file_id = uploaded.fragments.first().map(|fragment| fragment.files[0].id);
        let predecessors = edit.wait_for_predecessors(file_id).in_stage(Stage::Keys).await?;

        // They count as written, so that the commit conflicts with a concurrent insert of one.
        uploaded.keys.append_keys(&skipped_keys);
        let keys = RowSelector::Keys(uploaded.keys);
        let mut write = self.resolve_intent(schemas, Effect::Replace, &keys, memory).await?;
        let queued_indexes: HashSet<_> =
            predecessors.iter().flat_map(|it| &it.key_indexes).collect();
        write.replaced_rows.retain(|(index, _)| !queued_indexes.contains(index));
        write.predecessors = predecessors;
        let request = self.build_request(write, schemas, uploaded.fragments, Some(read_version));
        let (table, thread) = (self.table.clone(), &self.writer.submission_thread);
        let submit_in_order = |commit: BoxFuture<'static, Result<CommitResult>>| {
            edit.submit_in_order(thread, async move {
                let _gate_guard = state.commit_gate.read().await;
                let result = commit.await?;
                wait_for_feed(&table, result.version).await;
                Ok(result)
            })
        };
        let result =
            self.transaction.submit_with(request, submit_in_order).in_stage(Stage::Catalog).await?;
        edit.record_commit();
        Ok(Some(result))
    }

    /// Builds the rows from the newest staged ones, or else from `stored`, and queues them.
    fn stage_edit(
        &self,
        state: &TableWriteState,
        files: &FileBuilder,
        (given, given_bytes): (&GivenRows, usize),
        stored: &FetchedRows,
        memory: &mut WorkingMemory,
    ) -> Result<(QueuedEdit, StagedEdit), Obstacle> {
        let (stager, read_version) = (files.get_stager(), stored.get_version());
        let (codec, schema) = (&stager.schemas.codec, stager.schemas.lance.get_arrow_schema());
        let projection = codec.project(&given.list_stored_columns())?;
        state.edits.stage_edit(&given.keys, stager.schemas.definition.schema_hash, |staged_rows| {
            let keys = given.keys.iter().zip(staged_rows).filter(|(_, row)| row.is_none());
            self.check_stored_rows(read_version, &keys.map(|(key, _)| key).collect())?;
            let (mut is_present, mut rows) = (Vec::new(), Vec::<Bytes>::new());
            for (staged_row, stored_row) in staged_rows.iter().zip(stored.reply.iter_rows()) {
                let row = match staged_row {
                    Some(row) => row.as_ref().map(|row| projection.project_row(row)).transpose()?,
                    None => stored_row.map(|(_, row)| stored.reply.share_row(row)),
                };
                is_present.push(row.is_some());
                rows.extend(row);
            }
            let (_, stored_bytes) = projection.get_codec().measure_leading_rows(&rows, usize::MAX);
            let size_bytes = given_bytes + stored_bytes;
            if size_bytes > get_max_row_bytes(stager) {
                return Err(Obstacle::NeedsExclusiveLock);
            }
            // The queue holds one copy more than the file's builder.
            files.require_room(size_bytes + size_bytes / 4, memory)?;
            let stored_rows = projection.get_codec().decode_rows(&rows)?;
            memory.require_json_tree(&stored_rows, schema)?;
            let rows = (given.merge_stored_rows(&is_present, &stored_rows))
                .map_err(|_| Obstacle::NeedsExclusiveLock)?;
            let encoded = codec.encode_batch(&rows)?;
            let mut encoded_rows = encoded.iter_rows().map(|row| encoded.data.slice_ref(row));
            let has_row = is_present.iter().map(|it| *it || !given.skips_absent_keys());
            let edited_rows = EditedRows {
                transaction_id: self.transaction.get_id(),
                read_version,
                rows: has_row.map(|has_row| has_row.then(|| encoded_rows.next())?).collect(),
            };
            let skipped_keys = given.iter_skipped_keys(&is_present).collect();
            Ok((edited_rows, StagedEdit { rows, size_bytes, skipped_keys }))
        })
    }

    /// An edit may have landed, and left the queue, since the rows of `keys` were read.
    fn check_stored_rows(&self, read_version: Version, keys: &KeyList) -> Result<(), Obstacle> {
        match self.table.read_history(|history| history.check_conflicts(read_version, keys, &[])) {
            Err(error) if error.kind == ErrorKind::Conflict => {
                let version = error.conflict.map(|conflict| conflict.winning_version);
                Err(Obstacle::NewerVersion(version.unwrap_or(read_version)))
            }
            // The leader may hold a longer history.
            _ => Ok(()),
        }
    }
}

fn get_max_row_bytes(stager: &FileStager) -> usize {
    MAX_QUEUED_ROW_BYTES.min(stager.get_slice_bytes())
}
