//! Lance's `DataFragment` messages to fragments.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use imbl::OrdMap;
use lance_table::{
    format::{
        ROW_CREATED_AT_VERSION_FIELD_ID, ROW_LAST_UPDATED_AT_VERSION_FIELD_ID,
        pb::{
            self,
            data_fragment::{
                CreatedAtVersionSequence::*, LastUpdatedAtVersionSequence::*, RowIdSequence::*,
            },
        },
    },
    rowids::{
        RowIdSequence as LanceRowIds, read_row_ids, segment::U64Segment,
        version::read_dataset_versions,
    },
};
use lance_table_runtime::{FileFragment, rowids::read_spilled_row_ids};
use pennon_core::{
    DataFile, Deletions, Error, ErrorKind, FileLocation, Fragment, FragmentId, FragmentState,
    Lineage, Result, RowAddress, RowId, RowIdSequence, TableState, Version, VersionSequence,
    ensure,
};
use prost::Message;

use super::{TableSource, deletion_files::read_deleted_offsets, files::check_new_file};
use crate::{
    TableSchema,
    error::Context,
    fragment::decode_file_message,
    lineage::{convert_versions, read_version_column, release_update_versions},
    names::is_generated_deletion_file_id,
    source::FragmentStore,
};

/// The fragments whose files are read at one time.
pub(super) const FRAGMENT_CONCURRENCY: usize = 32;
/// The rows of a new fragment that take one byte of a row index, whatever the size of their file.
const ROW_COUNT_PER_INDEX_BYTE: u32 = 16;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Trust {
    /// A commit: its new files are opened, and must not have Pennon's names.
    Untrusted,
    /// An existing table in the bucket.
    Registered,
}

pub(super) struct FragmentTranslator<'a> {
    version: Version,
    has_stable_row_ids: bool,
    schema: &'a TableSchema,
    source: Arc<dyn TableSource>,
    trust: Trust,
}

/// A fragment of the version that a manifest was built on, and its message.
type BaseFragment<'a> = Option<(&'a FragmentState, &'a pb::DataFragment)>;

pub(crate) fn find_message(messages: &[pb::DataFragment], id: u64) -> Option<&pb::DataFragment> {
    messages.binary_search_by_key(&id, |message| message.id).ok().map(|index| &messages[index])
}

impl<'a> FragmentTranslator<'a> {
    /// `state` is the version that the fragments belong to.
    pub fn new(
        state: &TableState,
        schema: &'a TableSchema,
        source: Arc<dyn TableSource>,
        trust: Trust,
    ) -> Self {
        let has_stable_row_ids = state.definition.has_stable_row_ids;
        Self { version: state.version, has_stable_row_ids, schema, source, trust }
    }

    /// Leaves out fragments with no live row. `base_messages` describe `base`, in id order.
    pub async fn translate_all(
        &self,
        base: &TableState,
        base_messages: &[pb::DataFragment],
        messages: &[pb::DataFragment],
    ) -> Result<OrdMap<FragmentId, FragmentState>> {
        ensure!(
            messages.is_sorted_by(|first, second| first.id < second.id),
            InvalidInput,
            "the manifest's fragment ids are not unique and ascending"
        );
        let mut fragments = OrdMap::new();
        let mut translations = Vec::new();
        for message in messages {
            let base_fragment = base.fragments.get(&FragmentId(message.id as u32));
            match base_fragment.zip(find_message(base_messages, message.id)) {
                Some((state, base_message)) if base_message == message => {
                    fragments.insert(state.fragment.id, state.clone());
                }
                base_fragment => translations.push(self.translate_fragment(message, base_fragment)),
            }
        }
        let mut states = stream::iter(translations).buffer_unordered(FRAGMENT_CONCURRENCY);
        while let Some(state) = states.try_next().await? {
            if state.get_live_row_count() > 0 {
                fragments.insert(state.fragment.id, state);
            }
        }
        Ok(fragments)
    }

    async fn translate_fragment(
        &self,
        message: &pb::DataFragment,
        base: BaseFragment<'_>,
    ) -> Result<FragmentState> {
        let translate = async {
            let (fragment, deletions) = futures::try_join!(
                self.translate_immutable_part(message, base),
                self.translate_deletions(message, base)
            )?;
            let max_offset = deletions.as_ref().and_then(|deletions| deletions.offsets.max());
            ensure!(
                max_offset.is_none_or(|offset| offset < fragment.physical_row_count),
                InvalidInput,
                "its deletion file names a row past its {} rows",
                fragment.physical_row_count
            );
            Ok(FragmentState { fragment, deletions })
        };
        translate.await.map_err(|error| name_fragment(message.id, error))
    }

    async fn translate_immutable_part(
        &self,
        message: &pb::DataFragment,
        base: BaseFragment<'_>,
    ) -> Result<Arc<Fragment>> {
        let strip_deletions = |message: &pb::DataFragment| pb::DataFragment {
            deletion_file: None,
            ..message.clone()
        };
        let base_fragment = base.map(|(state, _)| &state.fragment);
        if let Some((state, base_message)) = base
            && strip_deletions(base_message) == strip_deletions(message)
        {
            return Ok(state.fragment.clone());
        }
        let base_files = base_fragment.map_or(&[][..], |fragment| &fragment.files);
        let (files, physical_row_count) = self.translate_files(message, base_files).await?;
        let mut fragment = Fragment {
            id: FragmentId(message.id as u32),
            physical_row_count,
            files,
            row_ids: RowIdSequence::default(),
            lineage: Lineage::default(),
            lance_metadata: Bytes::new(),
        };
        if self.has_stable_row_ids {
            fragment.row_ids = self.read_row_ids(message, &fragment).await?;
            let row_id_count = fragment.row_ids.get_row_count();
            ensure!(
                row_id_count == physical_row_count,
                InvalidInput,
                "it has {physical_row_count} rows and {row_id_count} row ids"
            );
            fragment.lineage = self.read_lineage(message, &fragment).await?;
            fragment.lance_metadata = list_spilled_sequences(message).encode_to_vec().into();
        } else {
            let RowId(first_id) = RowAddress { fragment_id: fragment.id, offset: 0 }.into();
            fragment.row_ids.push_range(first_id..first_id + u64::from(physical_row_count));
        }
        // A client may encode the same sequences differently.
        let find_base =
            |fragment: &Fragment| base_fragment.filter(|it| ***it == *fragment).cloned();
        Ok(find_base(&fragment).unwrap_or_else(|| {
            release_update_versions(&mut fragment);
            find_base(&fragment).unwrap_or_else(|| fragment.into())
        }))
    }

    /// Returns the files and their row count. A file of `base_files` keeps its id and location.
    pub async fn translate_files(
        &self,
        message: &pb::DataFragment,
        base_files: &[DataFile],
    ) -> Result<(Vec<DataFile>, u32)> {
        ensure!(
            message.overlays.is_empty()
                && message.metadata.is_empty()
                && message.clustering_id.is_none(),
            Unsupported,
            "overlays, clustering and object metadata are not supported"
        );
        let files = message.files.iter().map(|file| self.translate_file(file, base_files));
        let files = try_join_all(files).await?;
        let row_count = u32::try_from(message.physical_rows).or_invalid("it has too many rows")?;
        ensure!(row_count > 0, InvalidInput, "it has no rows, or does not record their number");
        if self.trust == Trust::Untrusted && files != base_files {
            self.source.reserve_memory((row_count / ROW_COUNT_PER_INDEX_BYTE).into()).await?;
            // Reads each footer, so a file that is missing or of another length is refused.
            let store = FragmentStore::new(&files, self.source.clone());
            let validate = |fragment: FileFragment| async move { fragment.validate().await };
            store.run_operation(self.schema, row_count, validate).await?;
        }
        Ok((files, row_count))
    }

    /// Reads the row count from a data file.
    pub async fn count_rows(&self, message: &pb::DataFragment) -> Result<u64> {
        let count_rows = async {
            let files = message.files.iter().map(|file| self.translate_file(file, &[]));
            let store = FragmentStore::new(&try_join_all(files).await?, self.source.clone());
            let count_rows = |fragment: FileFragment| async move { fragment.physical_rows().await };
            // Lance takes 0 for an unknown count.
            store.run_operation(self.schema, 0, count_rows).await
        };
        Ok(count_rows.await.map_err(|error| name_fragment(message.id, error))? as u64)
    }

    async fn translate_file(
        &self,
        message: &pb::DataFile,
        base_files: &[DataFile],
    ) -> Result<DataFile> {
        let path = &message.path;
        ensure!(message.base_id.is_none(), InvalidInput, "data file {path:?} is outside the table");
        let namer = self.source.get_file_namer();
        let (id, location, _) = namer.parse_stored_file_name(path)?;
        let metadata = pb::DataFile { path: String::new(), file_size_bytes: 0, ..message.clone() };
        let lance_metadata = metadata.encode_to_vec().into();
        // The id of an external file depends on the name epoch of its commit.
        let is_external = matches!(location, FileLocation::External { .. });
        if let Some(file) = base_files
            .iter()
            .find(|file| file.location == location && (is_external || file.id == id))
        {
            // The metadata of `file` may have more than Lance's fields.
            let is_unchanged = decode_file_message(&file.lance_metadata)? == metadata;
            return Ok(if is_unchanged {
                file.clone()
            } else {
                DataFile { lance_metadata, ..file.clone() }
            });
        }
        if self.trust == Trust::Untrusted {
            namer.parse_file_name(path)?;
        }
        // Cleanup may already have released such a file.
        ensure!(
            is_external || self.trust == Trust::Registered,
            InvalidInput,
            "data file {path:?} belongs to another fragment or version"
        );
        let size_bytes = match message.file_size_bytes {
            size_bytes @ 1.. if self.trust == Trust::Registered => size_bytes,
            size_bytes => {
                check_new_file(self.source.as_ref(), &format!("data/{path}"), size_bytes).await?
            }
        };
        Ok(DataFile { id, location, size_bytes, lance_metadata })
    }

    async fn translate_deletions(
        &self,
        message: &pb::DataFragment,
        base: BaseFragment<'_>,
    ) -> Result<Option<Arc<Deletions>>> {
        let base_deletions = base.and_then(|(state, _)| state.deletions.clone());
        if base.is_some_and(|(_, base_message)| base_message.deletion_file == message.deletion_file)
        {
            return Ok(base_deletions);
        }
        let Some(file) = &message.deletion_file else { return Ok(None) };
        let offsets = read_deleted_offsets(self.source.as_ref(), message.id, file).await?;
        let is_generated = is_generated_deletion_file_id(self.source.get_table_id(), file.id)
            && file.inline.is_none();
        if is_generated && base_deletions.as_ref().is_some_and(|base| base.offsets == offsets) {
            return Ok(base_deletions);
        }
        let file = pb::DeletionFile { num_deleted_rows: offsets.len(), ..file.clone() };
        let lance_metadata = if is_generated { Bytes::new() } else { file.encode_to_vec().into() };
        let deletions = Deletions { offsets, version: self.version, lance_metadata };
        Ok((!deletions.offsets.is_empty()).then(|| Arc::new(deletions)))
    }

    /// The result may be shorter than the fragment, but not longer.
    pub async fn read_row_ids(
        &self,
        message: &pb::DataFragment,
        fragment: &Fragment,
    ) -> Result<RowIdSequence> {
        let row_ids = match &message.row_id_sequence {
            None => LanceRowIds::new(),
            Some(InlineRowIds(bytes)) => {
                read_row_ids(bytes).or_invalid("cannot decode its row ids")?
            }
            Some(ColumnRowIds(_)) => {
                let read_column = |file: FileFragment| async move {
                    read_spilled_row_ids(file.table(), file.metadata()).await
                };
                self.open_files(fragment)
                    .run_operation(self.schema, fragment.physical_row_count, read_column)
                    .await?
            }
        };
        ensure!(
            row_ids.len() <= fragment.physical_row_count.into(),
            InvalidInput,
            "it has more row ids than its {} rows",
            fragment.physical_row_count
        );
        let mut sequence = RowIdSequence::default();
        for segment in row_ids.segments() {
            ensure!(
                segment.range().is_none_or(|range| *range.end() < 1 << 63),
                InvalidInput,
                "a row id is not below 2^63"
            );
            match segment {
                U64Segment::Range(range) => sequence.push_range(range.clone()),
                _ => segment.iter().for_each(|row_id| sequence.push(RowId(row_id))),
            }
        }
        Ok(sequence)
    }

    async fn read_lineage(
        &self,
        message: &pb::DataFragment,
        fragment: &Fragment,
    ) -> Result<Lineage> {
        let row_count = fragment.physical_row_count;
        let read_column = |field_id| {
            read_version_column(self.schema, self.open_files(fragment), row_count, field_id)
        };
        let decode = |bytes| {
            let versions = read_dataset_versions(bytes);
            convert_versions(&versions.or_invalid("cannot decode its row versions")?, row_count)
        };
        let created_at = match &message.created_at_version_sequence {
            Some(InlineCreatedAtVersions(bytes)) => decode(bytes)?,
            Some(ColumnCreatedAtVersions(_)) => {
                read_column(ROW_CREATED_AT_VERSION_FIELD_ID).await?
            }
            None => VersionSequence::from_run(Version::FIRST, row_count),
        };
        let last_updated_at = match &message.last_updated_at_version_sequence {
            Some(InlineLastUpdatedAtVersions(bytes)) => decode(bytes)?,
            Some(ColumnLastUpdatedAtVersions(_)) => {
                read_column(ROW_LAST_UPDATED_AT_VERSION_FIELD_ID).await?
            }
            None => VersionSequence::from_run(Version::FIRST, row_count),
        };
        Ok(Lineage { created_at, last_updated_at })
    }

    fn open_files(&self, fragment: &Fragment) -> FragmentStore {
        FragmentStore::new(&fragment.files, self.source.clone())
    }
}

/// Blames a missing or undecodable file on the manifest, but no other refusal by the store.
pub(super) fn name_fragment(fragment_id: u64, error: Error) -> Error {
    let is_bad_file = error.kind == ErrorKind::NotFound
        || error.kind == ErrorKind::Internal && !error.is_from_store;
    let error =
        if is_bad_file { Error::new(ErrorKind::InvalidInput, error.message) } else { error };
    error.add_context(format!("fragment {fragment_id}"))
}

fn list_spilled_sequences(message: &pb::DataFragment) -> pb::DataFragment {
    pb::DataFragment {
        row_id_sequence: (message.row_id_sequence.clone())
            .filter(|sequence| matches!(sequence, ColumnRowIds(_))),
        created_at_version_sequence: (message.created_at_version_sequence.clone())
            .filter(|sequence| matches!(sequence, ColumnCreatedAtVersions(_))),
        last_updated_at_version_sequence: (message.last_updated_at_version_sequence.clone())
            .filter(|sequence| matches!(sequence, ColumnLastUpdatedAtVersions(_))),
        ..Default::default()
    }
}
