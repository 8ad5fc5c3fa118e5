//! Per-row versions in hidden columns of a data file, where Lance looks for spilled lineage.
//!
//! Inline, every small commit adds about 28 bytes to all later manifests, even after compaction.

use std::sync::Arc;

use arrow::array::{RecordBatch, UInt64Array};
use lance_arrow::RecordBatchExt;
use lance_core::datatypes::Field;
use lance_table::format::{
    ROW_CREATED_AT_VERSION_FIELD_ID, ROW_LAST_UPDATED_AT_VERSION_FIELD_ID,
    pb::{
        DataFragment, RowLineageColumn,
        data_fragment::{
            CreatedAtVersionSequence::ColumnCreatedAtVersions,
            LastUpdatedAtVersionSequence::ColumnLastUpdatedAtVersions,
        },
    },
};
use lance_table::rowids::version::RowDatasetVersionSequence;
use lance_table_runtime::{
    FileFragment,
    rowids::{SPILL_ROW_LINEAGE_CONFIG_KEY, lineage_field, read_spilled_versions},
};
use pennon_core::{Fragment, Result, TableDefinition, Version, VersionSequence, ensure};
use prost::Message;

use crate::{
    FileSource, TableSchema, definition::decode_definition, error::Context, source::FragmentStore,
};

/// The most runs, over both sequences, that stay in the manifest: about 3.5 KB.
const MAX_INLINE_RUN_COUNT: usize = 256;
/// About 3,000 runs, which then share the store requests of a merge.
const MAX_RESIDENT_UPDATE_BYTES: usize = 8 << 10;

/// Whether the lineage of `fragment` belongs in its file rather than in manifests.
pub fn has_long_lineage(fragment: &Fragment) -> bool {
    let sequences = [&fragment.lineage.created_at, &fragment.lineage.last_updated_at];
    sequences.iter().flat_map(|sequence| sequence.iter_runs()).nth(MAX_INLINE_RUN_COUNT).is_some()
}

/// Frees the versions of the last updates of `fragment` if they are large, and one of its files has
/// them. Only a merge needs them again, and gets them from [`read_update_versions`].
pub fn release_update_versions(fragment: &mut Fragment) {
    let versions = &fragment.lineage.last_updated_at;
    if versions.get_heap_bytes() > MAX_RESIDENT_UPDATE_BYTES && has_spilled_updates(fragment) {
        fragment.lineage.last_updated_at = VersionSequence::default();
    }
}

/// Whether [`release_update_versions`] has freed them.
pub fn lacks_update_versions(fragment: &Fragment) -> bool {
    fragment.lineage.last_updated_at.get_row_count() == 0 && has_spilled_updates(fragment)
}

fn has_spilled_updates(fragment: &Fragment) -> bool {
    DataFragment::decode(fragment.lance_metadata.clone()).is_ok_and(|message| {
        matches!(message.last_updated_at_version_sequence, Some(ColumnLastUpdatedAtVersions(_)))
    })
}

/// Reads the version of each row's last update from the files of `fragment`.
pub async fn read_update_versions(
    schema: &TableSchema,
    fragment: &Fragment,
    source: Arc<dyn FileSource>,
) -> Result<VersionSequence> {
    let files = FragmentStore::new(&fragment.files, source);
    let field_id = ROW_LAST_UPDATED_AT_VERSION_FIELD_ID;
    read_version_column(schema, files, fragment.physical_row_count, field_id).await
}

pub(crate) async fn read_version_column(
    schema: &TableSchema,
    files: FragmentStore,
    row_count: u32,
    field_id: i32,
) -> Result<VersionSequence> {
    let read_column = move |file: FileFragment| async move {
        read_spilled_versions(file.table(), file.metadata(), field_id).await
    };
    convert_versions(&files.run_operation(schema, row_count, read_column).await?, row_count)
}

/// As in Lance, a row with no recorded version has version 1.
pub(crate) fn convert_versions(
    versions: &RowDatasetVersionSequence,
    row_count: u32,
) -> Result<VersionSequence> {
    let mut sequence = VersionSequence::default();
    for run in &versions.runs {
        ensure!(
            run.len() <= (row_count - sequence.get_row_count()) as usize,
            InvalidInput,
            "it has more row versions than its {row_count} rows"
        );
        sequence.push_run(Version(run.version), run.len() as u32);
    }
    sequence.push_run(Version::FIRST, row_count - sequence.get_row_count());
    Ok(sequence)
}

/// The creation and last update version of each row that has not been written yet.
pub(crate) struct SpilledLineage([UInt64Array; 2]);

impl SpilledLineage {
    /// Marks the lineage of `fragment` as spilled, unless it is short or the table opts out.
    pub fn spill_if_long(
        definition: &TableDefinition,
        fragment: &mut Fragment,
    ) -> Result<Option<Self>> {
        if !has_long_lineage(fragment) {
            return Ok(None);
        }
        let sequences = [&fragment.lineage.created_at, &fragment.lineage.last_updated_at];
        let config = decode_definition(definition)?.config;
        let setting = config.get(SPILL_ROW_LINEAGE_CONFIG_KEY);
        if setting.is_some_and(|value| value.eq_ignore_ascii_case("false")) {
            return Ok(None);
        }
        let message = DataFragment {
            created_at_version_sequence: Some(ColumnCreatedAtVersions(RowLineageColumn {})),
            last_updated_at_version_sequence: Some(ColumnLastUpdatedAtVersions(
                RowLineageColumn {},
            )),
            ..Default::default()
        };
        fragment.lance_metadata = message.encode_to_vec().into();
        Ok(Some(Self(sequences.map(|sequence| sequence.iter().map(|version| version.0).collect()))))
    }

    pub fn build_fields() -> Result<Vec<Field>> {
        let ids = [ROW_CREATED_AT_VERSION_FIELD_ID, ROW_LAST_UPDATED_AT_VERSION_FIELD_ID];
        ids.into_iter()
            .map(|id| lineage_field(id).or_internal("cannot build a lineage field"))
            .collect()
    }

    /// `batch` holds the next rows of the fragment.
    pub fn append_columns(&mut self, batch: &RecordBatch) -> Result<RecordBatch> {
        let (mut batch, row_count) = (batch.clone(), batch.num_rows());
        for (field, versions) in Self::build_fields()?.iter().zip(&mut self.0) {
            ensure!(
                row_count <= versions.len(),
                Internal,
                "the file has more rows than its lineage"
            );
            let column = Arc::new(versions.slice(0, row_count));
            *versions = versions.slice(row_count, versions.len() - row_count);
            batch = batch
                .try_with_column(field.into(), column)
                .or_internal("cannot add a lineage column")?;
        }
        Ok(batch)
    }
}
