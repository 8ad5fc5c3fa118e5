//! Lance manifests to and from deltas, and Lance file I/O. This is the only crate that imports
//! Lance, and its API has no Lance type except the Namespace REST models.

mod column_groups;
mod conflict_commit;
mod definition;
mod dictionaries;
mod encode;
mod error;
mod export;
mod fence;
mod field_tree;
mod file_schema;
mod flags;
mod fragment;
mod index;
mod index_summary;
mod json_keys;
mod jsonb;
mod key_column;
mod key_sequence;
mod lancedb_schema;
mod lineage;
mod lz4_stream;
mod manifest;
mod metadata_cache;
mod names;
mod new_columns;
mod old_lance_indexes;
mod packed_nulls;
mod partial_dictionaries;
mod read;
mod reused_row_ids;
mod small_decode;
mod small_file;
mod small_footer;
mod source;
mod split_lists;
mod stable_row_ids;
mod stale_entries;
mod storable_fields;
mod stored_dictionary;
mod stored_types;
mod transaction;
mod translate;
mod utf8_stream;
mod value_limit;
mod vector_index;
mod zstd_values;

pub use column_groups::{ColumnGroups, group_columns};
pub use conflict_commit::{ConflictScope, UncheckedEdit, build_conflict_commit};
pub use definition::{TableSchema, build_definition, has_same_fields};
pub use dictionaries::DictionaryBudget;
pub use encode::{FileEncoder, encode_file};
pub use export::{list_manifest_files, rename_deletion_file};
pub use fence::{
    Adoption, OutdatedMetadata, build_empty_commit, find_outdated_metadata, generate_next_fence,
    generate_placeholder_fence, upgrade_export,
};
pub use file_schema::read_file_definition;
pub use fragment::generate_deletion_file;
pub use index::{find_index_source_version, list_index_files};
pub use index_summary::{
    build_index_drop_commit, build_index_request_commit, build_index_restoration_commit,
    build_obsolete_request_commit, build_rebuild_withdrawal_commit, may_have_indexes,
    summarize_indexes,
};
pub use key_column::find_key_column;
pub use key_sequence::{KeySequenceCheck, MIN_SEQUENCE_ROW_COUNT, find_first_sequential_key};
pub use lance_namespace::{
    ErrorCode as NamespaceErrorCode, models as namespace_models, schema::arrow_schema_to_json,
};
pub use lancedb_schema::convert_to_lancedb_schema;
pub use lineage::{
    has_long_lineage, lacks_update_versions, read_update_versions, release_update_versions,
};
pub use manifest::{
    DECODED_MANIFEST_FACTOR, estimate_generation_memory_bytes, estimate_manifest_memory_bytes,
    estimate_translation_memory_bytes, generate_gateway_manifest, generate_manifest,
    generate_read_only_manifest, is_read_only_manifest,
};
pub use metadata_cache::{get_metadata_cache_bytes, set_metadata_cache_capacity};
pub use names::*;
pub use new_columns::{build_new_columns_commit, check_null_encoding};
pub use read::{
    get_column_ranges, read_fragment, read_fragment_prefix, read_fragment_row, take_fragment_rows,
};
pub use source::{FileSource, WHOLE_FILE_BYTES, disable_read_splitting};
pub use stable_row_ids::build_row_id_commit;
pub use transaction::{BaseVersion, find_base_version, is_rollback};
pub use translate::{
    BuiltSegment, HistoryTranslator, IndexCorrection, RowIdReuse, RowTransaction, TableSource,
    TranslatedCommit, build_registered_transaction_id, check_data_replacement,
    check_overwrite_read_version, check_unique_keys, find_new_file, is_field_file_shared,
    is_index_upkeep, list_columns, recount_rows, translate_manifest, translate_row_transaction,
};
pub use value_limit::{LimitedSource, ValueLimit};
pub use vector_index::{
    IvfFiles, IvfModel, IvfPartitions, VectorSegment, list_requested_metrics, list_vector_segments,
};
