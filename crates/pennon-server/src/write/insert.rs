//! Appends, upserts and updates.

use std::sync::Arc;

use arrow::datatypes::Schema;
use futures::FutureExt;
use pennon_core::{
    CommitResult, Conflict, Error, ErrorKind, NewFragment, Result, TableDefinition, ensure,
};
use pennon_proto::service::RowSelector;
use pennon_rows::check_no_omitted_fields;

use super::{
    WriteMode,
    commit::{Effect, Write, get_key_field},
    input::{Input, Segment},
    key_lock_manager::{KeyAccess, KeyClaim, RejectedRows},
    memory::{WorkingMemory, run_step},
    queued_edits::MAX_QUEUED_ROW_COUNT,
    staging::{FileBuilder, FileStager, StagedRows},
};
use crate::pages::Schemas;

/// How often a write is converted again because the table's schema has changed.
const MAX_CONVERSION_COUNT: usize = 4;

impl Write<'_> {
    /// The first segment of `input` has arrived.
    pub async fn insert_rows(mut self, mode: WriteMode, mut input: Input) -> Result<CommitResult> {
        if input.get_only_segment().is_none() {
            // The segments may not be kept for a second conversion.
            self.pass_read_barrier().await?;
        }
        if let Some(Segment::Buffered(message, _)) = input.get_only_segment() {
            self.message_bytes = message.len();
        }
        let mut conversion_count = 0;
        loop {
            conversion_count += 1;
            let definition = Arc::clone(&self.table.get_head_definition());
            let schemas = self.table.get_schema(&definition)?;
            self.may_omit_columns =
                !has_same_columns(&*input.decode_schema()?, schemas.lance.get_arrow_schema());
            self.check_base_schema(&definition).await?;
            self.check_backfills().await?;
            ensure!(
                !input.is_consumed() && conversion_count <= MAX_CONVERSION_COUNT,
                Unavailable,
                "the table's schema changed during the write"
            );
            let error = match self.insert_with_schemas(mode, &mut input, &schemas).await {
                Err(error) if !error.kind.is_transient() => error,
                result => return result,
            };
            if error.kind == ErrorKind::Conflict && self.options.base_version.is_some() {
                return Err(error);
            }
            // This node may lag behind the catalog, or a column was added during the write.
            self.pass_read_barrier().await?;
            // A comparison of schema hashes would miss a change that a later commit has reverted.
            if Arc::ptr_eq(&definition, &self.table.get_head_definition()) {
                return Err(error);
            }
        }
    }

    /// The rows are matched to the columns of `definition` by name, so the base version must have those
    /// columns. A write of keys needs no such check: it conflicts with every change of the schema.
    async fn check_base_schema(&self, definition: &TableDefinition) -> Result<()> {
        let (Some(base_version), None) = (self.options.base_version, &definition.primary_key)
        else {
            return Ok(());
        };
        let (held_definition, winning_version) = self.table.read_history(|history| {
            let is_held = base_version >= history.get_oldest_version();
            (
                is_held.then(|| history.get_definition(base_version).clone()),
                history.get_head().version,
            )
        });
        let base_definition = match held_definition {
            Some(definition) => definition,
            None => {
                let base = self.writer.tables.get_base_state(&self.table, base_version);
                base.boxed().await?.definition.clone()
            }
        };
        if pennon_lance::has_same_fields(&base_definition, definition)? {
            return Ok(());
        }
        Err(Error::from_conflict(
            Conflict { winning_version, key: None, row_id: None },
            format!("the schema changed after base version {base_version}"),
        ))
    }

    async fn insert_with_schemas(
        &self,
        mode: WriteMode,
        input: &mut Input,
        schemas: &Arc<Schemas>,
    ) -> Result<CommitResult> {
        let info = self.writer.cluster.get_table_info(self.options.table_id).await?;
        let may_share_object = input.get_only_segment().is_some();
        let (writer, is_append) = (self.writer, mode == WriteMode::Append);
        let stager = FileStager { writer, info: &info, schemas, may_share_object, is_append };
        let effect = if is_append { Effect::Refuse } else { Effect::Replace };
        if !is_append {
            get_key_field(schemas, "an upsert, update or increment")?;
            if mode != WriteMode::Increment {
                check_no_omitted_fields(
                    &*input.decode_schema()?,
                    schemas.lance.get_arrow_schema(),
                )?;
            }
            if mode != WriteMode::Upsert || self.may_omit_columns {
                input.receive_all_segments().await?;
                return self.merge_rows(mode, stager, input.get_segments()).boxed().await;
            }
        }
        if let Some(segment) = input.get_only_segment() {
            let mut memory = self
                .writer
                .create_memory(stager.estimate_memory_bytes(segment))
                .with_message(segment.get_message_bytes());
            let result =
                run_step!(memory, self.insert_segment(effect, stager, segment, &mut memory))?;
            drop(memory);
            return match result {
                Some(result) => Ok(result),
                None => self.merge_rows(mode, stager, input.get_segments()).boxed().await,
            };
        }
        let (staged, mut memory) =
            stager.stage_input(input, effect == Effect::Replace).boxed().await?;
        let claim = self.lock_keys(&staged.keys, &[]).await?;
        let rows = (&RowSelector::Keys(staged.keys), None);
        self.commit_rows(claim, schemas, effect, &staged.fragments, rows, &mut memory).await
    }

    /// `None` if the write should join the queued edits of its keys. An exclusive lock would make it
    /// wait for their uploads, and the next edits wait for it.
    async fn insert_segment(
        &self,
        effect: Effect,
        stager: FileStager<'_>,
        segment: &Segment,
        memory: &mut WorkingMemory,
    ) -> Result<Option<CommitResult>> {
        let files = stager.convert_segment(segment, memory).await?;
        if effect == Effect::Replace
            && self.may_queue_edit(segment)
            && files.get_keys().len() <= MAX_QUEUED_ROW_COUNT
            && self.writer.get_table_state(stager.info.id).edits.contains_any_key(files.get_keys())
        {
            return Ok(None);
        }
        // A write with a base version loses to any commit of its keys, so one of a single file
        // claims them before its upload. Any other write holds them only for the commit.
        let is_claimed_early = self.options.base_version.is_some()
            && stager.schemas.definition.primary_key.is_some()
            && !files.has_uploaded_file();
        let (claim, staged) = match is_claimed_early {
            true => self.claim_and_upload(files, stager.schemas, segment, memory).await?,
            false => {
                let staged = files.finish_segment(memory).await?;
                (self.lock_keys(&staged.keys, &[]).await?, staged)
            }
        };
        memory.require_commit(staged.key_size.estimate_commit_bytes(0))?;
        let rows = (&RowSelector::Keys(staged.keys), None);
        (self.commit_rows(claim, stager.schemas, effect, &staged.fragments, rows, memory).await)
            .map(Some)
    }

    /// Returns once the keys are locked and the file is uploaded.
    ///
    /// A key that is locked during uploads admits one commit for each. So a retry whose rows are
    /// unchanged uploads them while it waits, and if it loses again, the next retry takes the file.
    async fn claim_and_upload(
        &self,
        files: FileBuilder<'_>,
        schemas: &Schemas,
        segment: &Segment,
        memory: &mut WorkingMemory,
    ) -> Result<(KeyClaim, StagedRows)> {
        let hash_input = || segment.hash_small_stream(schemas.definition.schema_hash);
        let mut claim = self.claim_keys(files.get_keys(), &[], KeyAccess::Exclusive);
        let rejected_rows = claim.rejected_rows.take().filter(|it| Some(it.hash) == hash_input());
        let Some(RejectedRows { hash, fragment }) = rejected_rows.map(|rows| *rows) else {
            let describe_rows = || Some(RejectedRows { hash: hash_input()?, fragment: None });
            let claim = self.lock_claim(claim, files.get_keys(), &[], describe_rows).await?;
            return Ok((claim, files.finish_segment(memory).await?));
        };
        // The catalog refuses a shared object that is two transaction lifetimes old.
        let catalog = &self.writer.cluster.catalog;
        let min_created_at_ms = (self.transaction.get_id().get_timestamp_ms())
            .saturating_sub(catalog.get_transaction_lifetime().as_millis() as u64 / 2);
        let is_recent = |fragment: &NewFragment| {
            fragment.files.iter().all(|file| file.id.get_timestamp_ms() >= min_created_at_ms)
        };
        let staged = match fragment.filter(is_recent) {
            Some(fragment) => files.reuse_fragment(fragment),
            None => files.finish_segment(memory).boxed().await?,
        };
        let only_fragment = staged.fragments.first().filter(|_| staged.fragments.len() == 1);
        let describe_rows = || Some(RejectedRows { hash, fragment: only_fragment.cloned() });
        Ok((self.lock_claim(claim, &staged.keys, &[], describe_rows).await?, staged))
    }
}

/// If so, no row omits a column or a field of a struct.
fn has_same_columns(input: &Schema, table: &Schema) -> bool {
    input.fields().len() == table.fields().len()
        && table.fields().iter().all(|field| input.fields().find(field.name()).is_some())
        && check_no_omitted_fields(input, table).is_ok()
}
