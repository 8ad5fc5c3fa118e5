//! Manifest files to their messages.

use std::sync::Arc;

use bytes::Bytes;
use lance_core::datatypes::LANCE_UNENFORCED_PRIMARY_KEY;
use lance_file::format::pb::Field;
use lance_table::{
    feature_flags::FLAG_STABLE_ROW_IDS,
    format::{MAGIC, pb},
};
use pennon_core::{ErrorKind, FragmentId, Result, TableState, Version, ensure, error};
use prost::Message;

use super::TableSource;
use crate::{
    definition::{decode_definition, extract_definition},
    error::Context,
    index::translate_index,
    reused_row_ids::{compute_row_id_end, record_reused_row_ids},
};

pub(crate) struct ParsedManifest {
    pub message: pb::Manifest,
    /// Where the section of `message` starts in the file.
    pub message_offset: usize,
    pub indices: Vec<pb::IndexMetadata>,
    /// Empty if the transaction is not inline.
    pub transaction: Bytes,
}

impl ParsedManifest {
    pub fn parse(file: &Bytes) -> Result<Self> {
        let footer = file.last_chunk::<16>().filter(|footer| footer.ends_with(MAGIC));
        let offset = footer.and_then(|footer| footer.first_chunk()).ok_or_else(|| {
            error!(InvalidInput, "the manifest file does not end with Lance's magic number")
        })?;
        let read_section = |offset: u64| {
            let section = file.get(offset as usize..).and_then(<[u8]>::split_first_chunk);
            section
                .and_then(|(length, bytes)| bytes.get(..u32::from_le_bytes(*length) as usize))
                .ok_or_else(|| {
                    error!(InvalidInput, "the manifest file has no section at offset {offset}")
                })
        };
        let message_offset = u64::from_le_bytes(*offset);
        let message = pb::Manifest::decode(file.slice_ref(read_section(message_offset)?))
            .or_invalid("cannot decode the manifest")?;
        let index_section = message.index_section.map(read_section).transpose()?;
        let indices = pb::IndexSection::decode(index_section.unwrap_or_default())
            .or_invalid("cannot decode the manifest's indexes")?
            .indices;
        let transaction_offset =
            message.transaction_section.or(message.transaction_section_deprecated);
        let transaction = transaction_offset.map(read_section).transpose()?.unwrap_or_default();
        // A copy, because a delta must not keep the whole file in memory.
        let transaction = Bytes::copy_from_slice(transaction);
        Ok(Self { transaction, message, message_offset: message_offset as usize, indices })
    }

    /// Reads a transaction that is not inline from its file. It stays empty if that file is absent.
    pub async fn load_transaction_file(&mut self, source: &dyn TableSource) -> Result<()> {
        let name = &self.message.transaction_file;
        if self.transaction.is_empty() && !name.is_empty() && !name.contains('/') {
            self.transaction = match source.read_object(&format!("_transactions/{name}")).await {
                Err(error) if error.kind == ErrorKind::NotFound => Bytes::new(),
                result => result?,
            };
        }
        Ok(())
    }

    /// Whether the writer checks an edit or an index against versions that its listing lacks.
    pub fn is_writer_gap_aware(&self) -> bool {
        self.find_lance_major_version() >= Some(15)
    }

    /// Whether the writer loads the committed manifest if the reply to its commit does not locate it.
    pub fn can_writer_reload(&self) -> bool {
        self.find_lance_major_version() >= Some(14)
    }

    /// An older writer's compaction and index optimization leave stale entries in the indexes of a
    /// table with stable row ids. See journal/bugs/row-ids-expose-old-lance.md.
    pub fn can_writer_index_stable_row_ids(&self) -> bool {
        self.find_lance_major_version() >= Some(15)
    }

    /// Whether the writer cannot decode a manifest with the fragment guard.
    pub fn is_writer_stopped_by_guard(&self) -> bool {
        self.find_lance_major_version().is_some_and(|major_version| major_version <= 12)
    }

    pub fn find_lance_major_version(&self) -> Option<u64> {
        let writer = self.message.writer_version.as_ref().filter(|it| it.library == "lance")?;
        writer.version.split('.').next()?.parse().ok()
    }

    /// Declares the primary key of `base` again, if the manifest has its column and declares no key.
    ///
    /// An overwrite takes its schema from the caller's rows, which rarely have Lance's key metadata.
    /// The client may keep that schema for its later commits, in which `has_same_field_ids` holds.
    /// Returns whether it has declared the key.
    pub fn keep_primary_key(
        &mut self,
        base: &TableState,
        has_same_field_ids: bool,
    ) -> Result<bool> {
        let Some(name) = &base.definition.primary_key else { return Ok(false) };
        let is_key = |field: &Field| {
            field.unenforced_primary_key || field.unenforced_primary_key_position > 0
        };
        let fields = &mut self.message.fields;
        if fields.iter().any(is_key) {
            return Ok(false);
        }
        let base_fields = decode_definition(&base.definition)?.fields;
        let Some(key) = base_fields.iter().find(|it| is_key(it)).cloned() else { return Ok(false) };
        let index = fields.iter().position(|field| has_same_field_ids && field.id == key.id);
        let has_name = |field: &Field| field.parent_id < 0 && field.name == *name;
        // A cast gives the column a new id at the same position, and may rename it too.
        let find_cast_column = || {
            let base_columns: Vec<_> = base_fields.iter().filter(|it| it.parent_id < 0).collect();
            let indexes: Vec<_> =
                (0..fields.len()).filter(|&it| fields[it].parent_id < 0).collect();
            let index = *indexes.get(base_columns.iter().position(|it| it.id == key.id)?)?;
            let is_new = base_fields.iter().all(|field| field.id != fields[index].id);
            (has_same_field_ids && is_new && indexes.len() == base_columns.len()).then_some(index)
        };
        if let Some(index) =
            index.or_else(|| fields.iter().position(has_name)).or_else(find_cast_column)
        {
            let field = &mut fields[index];
            field.nullable = key.nullable;
            field.unenforced_primary_key = key.unenforced_primary_key;
            field.unenforced_primary_key_position = key.unenforced_primary_key_position;
            let entries = key.metadata.into_iter();
            field
                .metadata
                .extend(entries.filter(|(name, _)| name.starts_with(LANCE_UNENFORCED_PRIMARY_KEY)));
        }
        Ok(fields.iter().any(is_key))
    }

    /// Records the addresses of `parent` that an overwrite uses again, and keeps an earlier record, which a
    /// handle's own manifest or a restored one may lack.
    pub fn keep_reused_row_ids(&mut self, parent: &TableState, is_overwrite: bool) {
        let message = &mut self.message;
        record_reused_row_ids(message, parent.definition.reused_row_id_end);
        let is_reused = |it: &pb::DataFragment| it.id < parent.next_fragment_id.0.into();
        if is_overwrite
            && message.reader_feature_flags & FLAG_STABLE_ROW_IDS == 0
            && message.fragments.iter().any(is_reused)
        {
            record_reused_row_ids(message, compute_row_id_end(parent));
        }
    }

    /// The manifest's state without its fragments. It never lowers the counters of `parent`.
    pub fn build_empty_state(&self, parent: &TableState) -> Result<TableState> {
        let message = &self.message;
        let definition = extract_definition(message)?;
        let indices = self.indices.iter();
        let indices = indices.map(|index| translate_index(index, definition.has_stable_row_ids));
        let fragment_ids = message.fragments.iter().map(|fragment| fragment.id);
        // Lance reserves the highest id, but its counter can reach it.
        let max_assigned_id = message.max_fragment_id.map(|id| u64::from(id.min(u32::MAX - 1)));
        let max_fragment_id = fragment_ids.chain(max_assigned_id).max();
        ensure!(
            max_fragment_id.is_none_or(|id| id < u32::MAX.into()),
            InvalidInput,
            "a fragment id is not below {}",
            u32::MAX
        );
        let next_fragment_id = FragmentId(max_fragment_id.map_or(0, |id| id as u32 + 1));
        ensure!(message.next_row_id < 1 << 63, InvalidInput, "the next row id is not below 2^63");
        let timestamp = message.timestamp.unwrap_or_default();
        let timestamp_ms = timestamp.seconds.saturating_mul(1000).max(0) as u64
            + timestamp.nanos.max(0) as u64 / 1_000_000;
        Ok(TableState {
            version: Version(message.version),
            timestamp_ms: timestamp_ms.max(parent.timestamp_ms),
            indices: Arc::new(indices.collect::<Result<_>>()?),
            definition: Arc::new(definition),
            next_fragment_id: next_fragment_id.max(parent.next_fragment_id),
            next_row_id: message.next_row_id.max(parent.next_row_id),
            ..TableState::new_uncommitted(parent.table_id)
        })
    }
}
