//! The Lance features that Pennon reads, writes and preserves.

use lance_file::version::ConcreteFileVersion;
use lance_table::{feature_flags::*, format::pb};
use pennon_core::{Result, error};

/// Flags that follow from the fragments. A definition does not store them.
pub(crate) const FRAGMENT_FLAGS: u64 =
    FLAG_DELETION_FILES | FLAG_INLINE_DELETIONS | FLAG_SPILLED_ROW_LINEAGE;

/// A writer flag that no Lance release knows, so Lance reads such a table and refuses to write it.
pub(crate) const FLAG_EXPORTED: u64 = pennon_core::layout::EXPORTED_MANIFEST_FLAG;

/// A reader flag that Lance 15 accepts, and does not copy into its commits. Lance 14 and older refuse it.
pub(crate) const INDEX_READER_FLAG: u64 = FLAG_ROW_ADDR_INDICES;

const SUPPORTED_FLAGS: u64 = FRAGMENT_FLAGS
    | FLAG_EXPORTED
    | FLAG_STABLE_ROW_IDS
    | FLAG_USE_V2_FORMAT_DEPRECATED
    | FLAG_TABLE_CONFIG
    | FLAG_DISABLE_TRANSACTION_FILE
    | FLAG_COVERED_INDEX_METADATA
    | FLAG_MIXED_DATA_FILE_VERSIONS
    | FLAG_FRAGMENT_REUSE_INDEX
    | FLAG_INDEPENDENT_COVERING_FIELDS
    | FLAG_NON_REUSABLE_FIELD_IDS
    | FLAG_ZONE_WRITE_SEEDS
    | FLAG_ROW_ADDR_INDICES;

pub(crate) fn check_feature_flags(manifest: &pb::Manifest) -> Result<()> {
    let flags = (manifest.reader_feature_flags | manifest.writer_feature_flags) & !SUPPORTED_FLAGS;
    if flags == 0 {
        return Ok(());
    }
    let bit = flags.trailing_zeros();
    let feature = match 1 << bit {
        FLAG_BASE_PATHS => "base paths outside the table",
        FLAG_UNSTABLE_DATA_OVERLAY_FILES => "data overlay files",
        FLAG_MANAGED_BLOBS => "managed blobs",
        FLAG_OBJECT_METADATA => "clustering or object metadata",
        FLAG_DELETION_FILE_PATHS => "explicit deletion file paths",
        _ => "unknown to this version of Pennon",
    };
    Err(error!(Unsupported, "the Lance feature flag 1<<{bit} ({feature}) is not supported"))
}

/// The [`FRAGMENT_FLAGS`] that `fragment` requires of readers and writers.
pub(crate) fn compute_fragment_flags(fragment: &pb::DataFragment) -> u64 {
    use pb::data_fragment::{
        CreatedAtVersionSequence::ColumnCreatedAtVersions,
        LastUpdatedAtVersionSequence::ColumnLastUpdatedAtVersions, RowIdSequence::ColumnRowIds,
    };
    let deletion_flags = match &fragment.deletion_file {
        Some(file) if file.inline.is_some() => FLAG_DELETION_FILES | FLAG_INLINE_DELETIONS,
        Some(_) => FLAG_DELETION_FILES,
        None => 0,
    };
    let is_spilled = matches!(fragment.row_id_sequence, Some(ColumnRowIds(_)))
        || matches!(fragment.created_at_version_sequence, Some(ColumnCreatedAtVersions(_)))
        || matches!(
            fragment.last_updated_at_version_sequence,
            Some(ColumnLastUpdatedAtVersions(_))
        );
    deletion_flags | if is_spilled { FLAG_SPILLED_ROW_LINEAGE } else { 0 }
}

pub(crate) fn parse_file_version(file: &pb::DataFile) -> Option<ConcreteFileVersion> {
    ConcreteFileVersion::from_data_file_numbers(file.file_major_version, file.file_minor_version)
        .ok()
}

/// The flag without which Lance refuses to open a table that has a file of another format than the
/// one in its `definition`. A rebased commit adds such a file and keeps the definition.
pub(crate) fn compute_file_version_flag(
    definition: &pb::Manifest,
    fragments: &[pb::DataFragment],
) -> u64 {
    let Some(format) = &definition.data_format else { return 0 };
    let mut versions = fragments.iter().flat_map(|it| &it.files).filter_map(parse_file_version);
    let is_mixed = format.version != ConcreteFileVersion::V1.to_manifest_string()
        && versions.any(|version| version.to_manifest_string() != format.version);
    if is_mixed { FLAG_MIXED_DATA_FILE_VERSIONS } else { 0 }
}
