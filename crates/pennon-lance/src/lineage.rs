//! Per-row versions in hidden columns of a data file, where Lance looks for spilled lineage.
//!
//! Inline, every small commit adds about 28 bytes to all later manifests, even after compaction.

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
use lance_table_runtime::rowids::{SPILL_ROW_LINEAGE_CONFIG_KEY, lineage_field};
use pennon_core::{Fragment, Result, TableDefinition, ensure};
use prost::Message;

use crate::{definition::decode_definition, error::Context};

/// The most runs, over both sequences, that stay in the manifest: about 3.5 KB.
const MAX_INLINE_RUN_COUNT: usize = 256;

/// Whether the lineage of `fragment` belongs in its file rather than in manifests.
pub fn has_long_lineage(fragment: &Fragment) -> bool {
    let sequences = [&fragment.lineage.created_at, &fragment.lineage.last_updated_at];
    sequences.iter().flat_map(|sequence| sequence.iter_runs()).nth(MAX_INLINE_RUN_COUNT).is_some()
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
            let column = std::sync::Arc::new(versions.slice(0, row_count));
            *versions = versions.slice(row_count, versions.len() - row_count);
            batch = batch
                .try_with_column(field.into(), column)
                .or_internal("cannot add a lineage column")?;
        }
        Ok(batch)
    }
}
