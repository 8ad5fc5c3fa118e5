//! One write to an existing table: key resolution, the early conflict check and the commit.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use arrow::datatypes::Field;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use pennon_core::{
    CommitRequest, CommitResult, DeletedRow, Error, ErrorKind, Intent, KeyList, NewFragment,
    Result, RowId, RowTtl, TableHistory, Version, WriteIntent, ensure, error, format_key,
};
use pennon_proto::service::{FetchRequest, RowSelector, VersionSelector};
use pennon_rows::{check_keys, convert_typed_keys, encode_keys};

use super::{
    Transaction, WriteOptions, Writer,
    key_lock_manager::{KeyAccess, KeyClaim, KeyHashes, RejectedRows, SequenceNumber},
    keys::{KeyListSize, check_key_count, remove_repeated_keys},
    memory::{WorkingMemory, run_step},
    stored_keys::read_key_column,
};
use crate::{
    fetch::FetchedRows,
    pages::Schemas,
    runtime::{InStage, Stage, UploadingTask, UploadingTaskGuard},
    tables::Table,
};

/// A write without a base version is resolved again after a conflict with another node's commit.
const MAX_ATTEMPT_COUNT: usize = 32;
/// A backfill is normally visible within this time of its timestamp. The commit checks older ones.
const BACKFILL_QUERY_WINDOW_MS: u64 = 10_000;
/// The most rows that are read, or checked under the lock of the table's history, at a time.
const BATCH_ROW_COUNT: usize = 8192;
const MAX_LOCKED_CHECK_VERSION_COUNT: u64 = 256;
/// The keys of rows that are not cached take a store request for each batch.
const KEY_READ_CONCURRENCY: usize = 4;
/// A delete of this many row ids reads their keys from the key column.
const MIN_BULK_ROW_COUNT: usize = 8 * BATCH_ROW_COUNT;
const FETCH_RETRY_DELAY: Duration = Duration::from_millis(20);
const FETCH_RETRY_TIMEOUT: Duration = Duration::from_secs(10);
pub const KEY_WAIT_TIMEOUT: Duration = Duration::from_secs(120);
/// The size of an integer key, until the keys of the rows to delete have been read.
pub const ESTIMATED_KEY_BYTES: usize = 4;

/// What a write does to the live rows that it names.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Effect {
    Refuse,
    Replace,
    Delete,
}

pub struct Write<'a> {
    pub writer: &'a Arc<Writer>,
    pub table: Arc<Table>,
    pub options: WriteOptions,
    pub transaction: &'a Transaction,
    /// Whether a row may lack a column of the schema that the write is being converted to.
    pub may_omit_columns: bool,
    /// The size of the request's message, if the write keeps it in memory.
    pub message_bytes: usize,
    /// For a delete of expired rows. It lands only while the table has this time to live.
    pub row_ttl: Option<&'a RowTtl>,
    /// That of the first claim, which a step that restarts for memory inherits.
    sequence_number: OnceLock<SequenceNumber>,
    /// Whether the last request for the keys on the primary has failed.
    pub(super) lacks_primary_lock: AtomicBool,
    _task_guard: UploadingTaskGuard,
}

impl<'a> Write<'a> {
    /// Afterwards the node holds the base version.
    pub async fn start(
        writer: &'a Arc<Writer>,
        transaction: &'a Transaction,
        options: WriteOptions,
    ) -> Result<Self> {
        let table = writer.tables.open_table(options.table_id).in_stage(Stage::Index).await?;
        let version = options.base_version.unwrap_or(Version::FIRST);
        transaction.record_arrival(&table);
        writer.tables.wait_for_version(&table, version).await?;
        Ok(Self {
            writer,
            table,
            options,
            transaction,
            may_omit_columns: false,
            message_bytes: 0,
            row_ttl: None,
            sequence_number: OnceLock::new(),
            lacks_primary_lock: false.into(),
            _task_guard: writer
                .runtime
                .uploading_tasks
                .start_task((options.table_id, UploadingTask::Write)),
        })
    }

    /// Without `key_schema`, keys are in the table's type.
    pub async fn delete_rows(
        &self,
        mut rows: RowSelector,
        mut key_schema: Option<Bytes>,
        message_bytes: usize,
    ) -> Result<CommitResult> {
        // A row that a lagging node does not know yet would otherwise count as absent.
        self.pass_read_barrier().await?;
        let schemas = self.get_head_schemas()?;
        let key_size = match &mut rows {
            RowSelector::Keys(keys) => {
                check_key_count(keys.len())?;
                KeyListSize::measure(keys)
            }
            RowSelector::RowIds(row_ids) => {
                check_key_count(row_ids.len())?;
                if self.options.base_version.is_none() {
                    let request = "a delete by row id needs a base version";
                    schemas.definition.check_unversioned_row_ids(row_ids, request)?;
                }
                row_ids.sort_unstable();
                row_ids.dedup();
                let key_count = row_ids.len();
                KeyListSize { key_count, encoded_bytes: ESTIMATED_KEY_BYTES * key_count }
            }
        };
        let mut memory = (self.writer)
            .create_memory(key_size.estimate_commit_bytes(key_size.key_count))
            .with_reserved_message(message_bytes);
        run_step!(memory, async {
            memory.require_commit(key_size.estimate_commit_bytes(0))?;
            if let RowSelector::Keys(keys) = &mut rows {
                let key_field = get_key_field(&schemas, "a delete by key")?;
                // The step may run again, and must not convert the keys twice.
                if let Some(key_schema) = key_schema.take() {
                    *keys = convert_typed_keys(keys, &key_schema, key_field)?;
                }
                check_keys(keys, key_field)?;
                let stored_keys = schemas.lance.normalize_keys(keys)?;
                *keys = remove_repeated_keys(stored_keys.as_ref().unwrap_or(keys));
            }
            let (claim, intent) = self.lock_deleted_rows(&schemas, &rows, &mut memory).await?;
            let rows = (&rows, intent);
            self.commit_rows(claim, &schemas, Effect::Delete, &[], rows, &mut memory).await
        })
    }

    pub async fn pass_read_barrier(&self) -> Result<()> {
        self.writer.tables.resolve_version(&self.table, VersionSelector::Latest).await.map(drop)
    }

    pub fn get_head_schemas(&self) -> Result<Arc<Schemas>> {
        self.table.get_schema(&self.table.get_head_definition())
    }

    pub fn has_schema_changed(&self, schemas: &Schemas) -> bool {
        self.table.get_head_definition().schema_hash != schemas.definition.schema_hash
    }

    /// Fails if a commit between the base version and this node's head conflicts with the write.
    pub async fn check_conflicts(&self, keys: &KeyList, row_ids: &[RowId]) -> Result<()> {
        let Some(base_version) = self.options.base_version else { return Ok(()) };
        self.writer.tables.check_conflicts(&self.table, base_version, keys, row_ids).await
    }

    /// Fails if a backfill has followed the write's arrival, which no clock decides, or if the catalog
    /// is certain to reject the write because of one that has followed the creation of its id.
    pub async fn check_backfills(&self) -> Result<()> {
        if !self.may_omit_columns {
            return Ok(());
        }
        let later_version = self.transaction.find_later_backfill(&self.table);
        if let Some(version) = later_version.filter(|it| Some(*it) > self.options.base_version) {
            return Err(pennon_core::build_backfill_conflict(version));
        }
        let started_at_ms = self.transaction.started_at_ms;
        let backfill = self.table.read_history(TableHistory::get_last_backfill);
        let min_timestamp_ms = started_at_ms.saturating_sub(BACKFILL_QUERY_WINDOW_MS);
        if backfill.is_none_or(|backfill| backfill.timestamp_ms < min_timestamp_ms) {
            return Ok(());
        }
        let catalog = &self.writer.cluster.catalog;
        Box::pin(catalog.check_backfills(self.options.table_id, started_at_ms)).await
    }

    /// Rejects a write before its upload if a commit that this node holds conflicts with it.
    fn check_held_conflicts(&self, keys: &KeyList, row_ids: &[RowId]) -> Result<()> {
        let Some(base_version) = self.options.base_version else { return Ok(()) };
        let check = |history: &TableHistory| history.check_conflicts(base_version, keys, row_ids);
        let version_count = self.table.get_version().0.saturating_sub(base_version.0);
        // A long check must not hold the lock that the change feed and all writes take.
        let is_short = keys.len() + row_ids.len() <= BATCH_ROW_COUNT
            && version_count <= MAX_LOCKED_CHECK_VERSION_COUNT;
        let result = match is_short {
            true => self.table.read_history(check),
            false => check(&self.table.get_history()),
        };
        match result {
            // The leader may hold a longer history.
            Err(error) if error.kind == ErrorKind::Expired => Ok(()),
            result => result,
        }
    }

    pub fn claim_keys(&self, keys: &KeyList, row_ids: &[RowId], access: KeyAccess) -> KeyClaim {
        let state = self.writer.get_table_state(self.options.table_id);
        let claim = state.lock_manager.claim_keys(
            self.options.writer_id,
            self.options.base_version,
            (KeyHashes::new(keys, row_ids), access),
            self.sequence_number.get().copied(),
        );
        self.sequence_number.get_or_init(|| claim.get_sequence_number());
        claim
    }

    pub async fn lock_keys(&self, keys: &KeyList, row_ids: &[RowId]) -> Result<KeyClaim> {
        self.lock_claim(self.claim_keys(keys, row_ids, KeyAccess::Exclusive), keys, row_ids, || {
            None
        })
        .await
    }

    /// Locks the keys of `rows`, by which all other writes lock them, or their row ids if the table has
    /// no primary key. Also returns the intent that has found the keys, unless it had to wait for them.
    pub async fn lock_deleted_rows(
        &self,
        schemas: &Schemas,
        rows: &RowSelector,
        memory: &mut WorkingMemory,
    ) -> Result<(KeyClaim, Option<WriteIntent>)> {
        let no_keys = &KeyList::default();
        match rows {
            RowSelector::Keys(keys) => Ok((self.lock_keys(keys, &[]).await?, None)),
            RowSelector::RowIds(row_ids) if schemas.definition.primary_key.is_none() => {
                Ok((self.lock_keys(no_keys, row_ids).await?, None))
            }
            RowSelector::RowIds(row_ids) => {
                // The lookups of a bulk delete may take longer than its caller's timeout.
                self.transaction.start_attempt()?;
                let resolve = self.resolve_confirmed_intent(schemas, Effect::Delete, rows, memory);
                let intent = Box::pin(resolve).await?;
                let mut claim = self.claim_keys(&intent.written_keys, &[], KeyAccess::Exclusive);
                if claim.try_lock().is_none() && self.check_held_conflicts(no_keys, row_ids).is_ok()
                {
                    return Ok((claim, Some(intent)));
                }
                drop(intent);
                self.transaction.suspend_attempt();
                Ok((self.lock_claim(claim, no_keys, row_ids, || None).await?, None))
            }
        }
    }

    /// After a conflict, the write's retry gets the result of `describe_rows`.
    pub async fn lock_claim(
        &self,
        mut claim: KeyClaim,
        keys: &KeyList,
        row_ids: &[RowId],
        describe_rows: impl FnOnce() -> Option<RejectedRows>,
    ) -> Result<KeyClaim> {
        let admission = &self.writer.admission;
        let _wait_guards = match claim.try_lock() {
            None => None,
            Some((_, is_retry)) => {
                // A refusal would cost a retry its position.
                let size_bytes = if is_retry { 0 } else { self.message_bytes };
                let memory_guard = self.writer.waiting_messages.admit_message(
                    self.options.table_id,
                    self.transaction.started_at_ms,
                    size_bytes,
                )?;
                Some((memory_guard, admission.record_key_wait(self.options.table_id)))
            }
        };
        let lock = claim.lock_keys(|| self.check_held_conflicts(keys, row_ids));
        match tokio::time::timeout(KEY_WAIT_TIMEOUT, lock).in_stage(Stage::Keys).await {
            Ok(Ok(())) => self.transaction.start_attempt().map(|()| claim),
            Ok(Err(error)) => {
                self.reserve_for_retry(claim, &error, describe_rows());
                Err(error)
            }
            Err(_) => Err(error!(
                Overloaded,
                "older writes held the keys of this write for {KEY_WAIT_TIMEOUT:?}"
            )),
        }
    }

    /// Keeps the position of `claim` for a retry that has seen the cause of `rejection`.
    pub fn reserve_for_retry(
        &self,
        claim: KeyClaim,
        rejection: &Error,
        rows: Option<RejectedRows>,
    ) {
        let min_base_version = match &rejection.conflict {
            Some(conflict) => conflict.winning_version,
            None => self.options.base_version.unwrap_or_default().get_next(),
        };
        claim.reserve_for_retry(min_base_version, rows);
    }

    /// Commits rows that depend on no stored value, so that their files outlast a conflict.
    pub async fn commit_rows(
        &self,
        mut claim: KeyClaim,
        schemas: &Schemas,
        effect: Effect,
        fragments: &[NewFragment],
        (rows, mut intent): (&RowSelector, Option<WriteIntent>),
        memory: &mut WorkingMemory,
    ) -> Result<CommitResult> {
        let (base_version, mut attempt_count) = (self.options.base_version, 0);
        loop {
            attempt_count += 1;
            let rows = (rows, intent.take());
            match self.submit_rows(schemas, effect, fragments, rows, base_version, memory).await {
                Err(error) if is_lost_race(&error) => {
                    // A delete has no files, which another schema could invalidate.
                    let file_schemas = (effect != Effect::Delete).then_some(schemas);
                    if !self.may_retry(&error, file_schemas, attempt_count).await? {
                        self.reserve_for_retry(claim, &error, None);
                        return Err(error);
                    }
                    self.lock_keys_on_primary(&mut claim).await?;
                }
                result => return result,
            }
        }
    }

    /// Call it after a lost race, with the schema of the staged files. Afterwards this node holds
    /// the winner.
    pub async fn may_retry(
        &self,
        rejection: &Error,
        schemas: Option<&Schemas>,
        attempt_count: usize,
    ) -> Result<bool> {
        self.pass_read_barrier().await?;
        self.transaction.start_attempt()?;
        self.check_backfills().await?;
        // A lock prevents only a rejection that has a winner, and not that of a frozen table.
        let lacks_lock = rejection.conflict.is_some() && self.lacks_primary_lock.load(Relaxed);
        ensure!(
            attempt_count < MAX_ATTEMPT_COUNT || !lacks_lock,
            Unavailable,
            "node {} cannot lock the keys on the table's primary, and the write has lost {attempt_count} attempts to other writes of them; repeat it on another node",
            self.writer.cluster.info.id
        );
        Ok(self.options.base_version.is_none()
            && attempt_count < MAX_ATTEMPT_COUNT
            && !schemas.is_some_and(|schemas| self.has_schema_changed(schemas)))
    }

    /// Makes one attempt, with `intent` if `rows` have just been resolved. Without `base_version`, its
    /// base is the version at which they were.
    pub async fn submit_rows(
        &self,
        schemas: &Schemas,
        effect: Effect,
        fragments: &[NewFragment],
        (rows, intent): (&RowSelector, Option<WriteIntent>),
        base_version: Option<Version>,
        memory: &mut WorkingMemory,
    ) -> Result<CommitResult> {
        let mut write = match intent {
            Some(intent) => intent,
            None => self.resolve_confirmed_intent(schemas, effect, rows, memory).await?,
        };
        let state = self.writer.get_table_state(self.options.table_id);
        let _gate_guard = match state.commit_gate.try_read() {
            Ok(guard) => guard,
            Err(_) => {
                let guard = state.commit_gate.read().await;
                // The holder of the commit lock has committed, and the next one would before a retry.
                if base_version.is_none() {
                    drop(write);
                    self.pass_read_barrier().await?;
                    write = Box::pin(self.resolve_intent(schemas, effect, rows, memory)).await?;
                }
                guard
            }
        };
        let request = self.build_request(write, schemas, fragments.to_vec(), base_version);
        self.writer.submit_admitted_commit(&self.table, request, Some(self.transaction)).await
    }

    /// This node may lag behind the catalog, so a failure counts only after a barrier.
    async fn resolve_confirmed_intent(
        &self,
        schemas: &Schemas,
        effect: Effect,
        rows: &RowSelector,
        memory: &mut WorkingMemory,
    ) -> Result<WriteIntent> {
        match self.resolve_intent(schemas, effect, rows, memory).await {
            Err(error) if !error.kind.is_transient() => {
                self.pass_read_barrier().await?;
                self.resolve_intent(schemas, effect, rows, memory).await
            }
            write => write,
        }
    }

    /// Completes the result of [`Self::resolve_intent`].
    pub fn build_request(
        &self,
        mut write: WriteIntent,
        schemas: &Schemas,
        fragments: Vec<NewFragment>,
        base_version: Option<Version>,
    ) -> CommitRequest {
        write.base_version = base_version.unwrap_or(write.resolved_version);
        write.schema_hash = schemas.definition.schema_hash;
        write.omits_columns_since_ms =
            self.may_omit_columns.then_some(self.transaction.started_at_ms);
        if let Some(ttl) = self.row_ttl {
            write
                .transaction_properties
                .insert(RowTtl::PROPERTY_NAME.into(), ttl.format_property());
        }
        write.fragments = fragments;
        write.compress_keys();
        let (table_id, intent) = (self.options.table_id, Intent::Write(write));
        CommitRequest { transaction_id: self.transaction.get_id(), table_id, intent }
    }

    /// The resolved version, rows and keys of the intent, at this node's head.
    pub async fn resolve_intent(
        &self,
        schemas: &Schemas,
        effect: Effect,
        rows: &RowSelector,
        memory: &mut WorkingMemory,
    ) -> Result<WriteIntent> {
        // Later lookups may see later versions. The leader checks and rebases from the first.
        let mut write =
            WriteIntent { resolved_version: self.table.get_version(), ..Default::default() };
        let (mut key_size, row_count) = match rows {
            RowSelector::Keys(keys) => (KeyListSize::measure(keys), keys.len()),
            RowSelector::RowIds(row_ids) => {
                write.resolved_next_row_id = self.table.get_head().next_row_id;
                (KeyListSize::default(), row_ids.len())
            }
        };
        let lookup_row_count = self.writer.tables.get_lookup_row_count(&self.table, row_count);
        for (lookup_index, lookup) in split_rows(rows, lookup_row_count).enumerate() {
            let (version, live_rows) = self
                .writer
                .tables
                .resolve_rows(&self.table, &lookup)
                .in_stage(Stage::Index)
                .await?;
            if lookup_index == 0 {
                write.resolved_version = version;
            }
            // The keys were encoded for `schemas`. The leader sees only later changes to the key.
            if has_key_changed(schemas, &*self.get_head_schemas()?, effect) {
                return Err(error!(
                    Unavailable,
                    "the table's primary key changed during the write"
                ));
            }
            if let RowSelector::RowIds(row_ids) = &lookup {
                let absent_rows = row_ids.iter().zip(&live_rows).filter(|(_, row)| row.is_none());
                write.absent_row_ids.extend(absent_rows.map(|(row_id, _)| *row_id));
            }
            let removed_row_count = write.replaced_rows.len()
                + write.deleted_rows.len()
                + write.absent_row_ids.len()
                + live_rows.iter().flatten().count();
            memory.require_commit(key_size.estimate_commit_bytes(removed_row_count))?;
            let indexes = (lookup_index * lookup_row_count) as u32..;
            let mut live_rows =
                indexes.zip(live_rows).filter_map(|(index, row)| Some((index, row?)));
            match (effect, rows) {
                (Effect::Replace, _) => write.replaced_rows.extend(live_rows),
                (Effect::Refuse, RowSelector::Keys(keys)) => {
                    if let Some(key) =
                        live_rows.next().and_then(|it| keys.iter().nth(it.0 as usize))
                    {
                        self.check_conflicts(keys, &[]).await?;
                        let key = format_key(key);
                        return Err(error!(
                            DuplicateKey,
                            "a row with primary key {key} already exists"
                        ));
                    }
                }
                (_, RowSelector::RowIds(_)) if schemas.definition.primary_key.is_none() => {
                    let rows = Vec::from_iter(live_rows.map(|(_, row)| row));
                    Box::pin(self.check_inserted_rows(version, &rows)).await?;
                    write.deleted_rows.extend(rows);
                }
                _ => write.deleted_rows.extend(live_rows.map(|(_, row)| row)),
            }
        }
        if let (RowSelector::RowIds(row_ids), Some(column)) =
            (rows, &schemas.definition.primary_key)
        {
            // The leader rejects the write if one of the rows has been deleted since its lookup.
            let rows = &write.deleted_rows;
            let is_bulk = rows.len() >= MIN_BULK_ROW_COUNT;
            let reads: Vec<_> = rows
                .chunks(BATCH_ROW_COUNT)
                .map(|rows| self.read_keys(column, rows, is_bulk))
                .collect();
            let mut reads = stream::iter(reads).buffered(KEY_READ_CONCURRENCY).boxed();
            while let Some(keys) = reads.try_next().await? {
                key_size.add(KeyListSize::measure(&keys))?;
                memory.require_commit(key_size.estimate_commit_bytes(row_ids.len()))?;
                write.written_keys.append_keys(&keys);
            }
        }
        if let RowSelector::Keys(keys) = rows {
            write.written_keys = keys.clone();
        }
        Ok(write)
    }

    async fn read_keys(&self, column: &str, rows: &[DeletedRow], is_bulk: bool) -> Result<KeyList> {
        if is_bulk
            && let Some(keys) = read_key_column(
                &self.writer.pages,
                &self.writer.runtime.memory,
                &self.table,
                column,
                rows,
            )
            .await?
        {
            return Ok(keys);
        }
        let rows = RowSelector::RowIds(rows.iter().map(|row| row.row_id).collect());
        let stored = self.fetch_rows(rows, vec![column.to_owned()]).await?;
        encode_keys(stored.to_record_batch()?.column(0))
    }

    /// Reads at this node's head, because nothing retains an older version for the write. The catalog
    /// rejects the commit if one of the rows has changed since an earlier base version.
    pub async fn fetch_rows(&self, rows: RowSelector, columns: Vec<String>) -> Result<FetchedRows> {
        let (table_id, columns) = (self.options.table_id, Some(columns));
        let version = VersionSelector::Latest;
        let mut request =
            FetchRequest { table_id, version, rows, columns, known_schema_hash: None };
        let deadline = Instant::now() + FETCH_RETRY_TIMEOUT;
        loop {
            request.version = VersionSelector::Pinned(self.table.get_version());
            let error = match self.writer.fetcher.fetch(&request).await {
                // The fetcher sheds load, and one refusal must not restart a write of many fetches.
                Err(error) if error.kind == ErrorKind::Overloaded => error,
                Err(error) if error.kind == ErrorKind::VersionNotFound => {
                    self.pass_read_barrier().await?;
                    error!(Unavailable, "the version expired while the write read it: {error}")
                }
                result => return result,
            };
            if Instant::now() >= deadline {
                return Err(error);
            }
            tokio::time::sleep(FETCH_RETRY_DELAY).await
        }
    }
}

/// A new key type changes the unit of encoded keys. The leader compares the schemas only for a
/// write with files, which a delete does not have.
fn has_key_changed(old: &Schemas, new: &Schemas, effect: Effect) -> bool {
    let [old_type, new_type] = [old, new].map(|schemas| {
        let field = schemas.lance.get_primary_key_field();
        field.map(|field| (field.data_type(), field.extension_type_metadata()))
    });
    old.definition.primary_key != new.definition.primary_key
        || (effect == Effect::Delete && old_type != new_type)
}

/// Whether a write with a newer base version can succeed.
pub fn is_lost_race(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::Conflict | ErrorKind::Expired)
}

pub fn get_key_field<'a>(schemas: &'a Schemas, operation: &str) -> Result<&'a Field> {
    let field = schemas.lance.get_primary_key_field();
    field.ok_or_else(|| error!(InvalidInput, "{operation} needs a table with a primary key"))
}

fn split_rows(
    rows: &RowSelector,
    row_count: usize,
) -> Box<dyn Iterator<Item = RowSelector> + Send + '_> {
    match rows {
        RowSelector::RowIds(row_ids) => {
            Box::new(row_ids.chunks(row_count).map(|ids| RowSelector::RowIds(ids.to_vec())))
        }
        RowSelector::Keys(keys) => {
            let (lookup_count, mut keys) = (keys.len().div_ceil(row_count), keys.iter());
            let take_keys = move |_| RowSelector::Keys(keys.by_ref().take(row_count).collect());
            Box::new((0..lookup_count).map(take_keys))
        }
    }
}
