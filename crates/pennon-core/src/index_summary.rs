//! Requests for indexes, and the state of a table's indexes.

use serde::{Deserialize, Serialize};

use crate::{Version, ensure};

pub const VECTOR_INDEX_TYPES: [&str; 7] =
    ["IVF_FLAT", "IVF_SQ", "IVF_PQ", "IVF_RQ", "IVF_HNSW_FLAT", "IVF_HNSW_SQ", "IVF_HNSW_PQ"];
pub const SCALAR_INDEX_TYPES: [&str; 7] =
    ["BTREE", "BITMAP", "LABEL_LIST", "INVERTED", "NGRAM", "ZONEMAP", "BLOOMFILTER"];
const METRICS: [&str; 4] = ["l2", "cosine", "dot", "hamming"];

/// An index for the indexer to build.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IndexRequest {
    pub column: String,
    /// One of [`VECTOR_INDEX_TYPES`] and [`SCALAR_INDEX_TYPES`], in any case. `FTS` means `INVERTED`.
    pub index_type: String,
    #[serde(default)]
    pub vector_options: VectorIndexOptions,
    #[serde(default)]
    pub text_options: TextIndexOptions,
    /// Builds the existing index again from the live rows, with the type and the options that it has.
    /// `index_type` is then that of its [`IndexSummary`].
    #[serde(default)]
    pub is_rebuild: bool,
}

/// The fields have the names and the defaults of pylance's `create_index`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct VectorIndexOptions {
    pub metric: Option<String>,
    pub num_partitions: Option<u32>,
    pub target_partition_size: Option<u32>,
    pub num_sub_vectors: Option<u32>,
    pub num_bits: Option<u32>,
    pub sample_rate: Option<u32>,
    pub max_iters: Option<u32>,
    pub m: Option<u32>,
    pub ef_construction: Option<u32>,
}

/// The fields have the names and the defaults of pylance's `create_scalar_index`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TextIndexOptions {
    pub with_position: Option<bool>,
    pub base_tokenizer: Option<String>,
    pub language: Option<String>,
    pub max_token_length: Option<u32>,
    pub lower_case: Option<bool>,
    pub stem: Option<bool>,
    pub remove_stop_words: Option<bool>,
    pub ascii_folding: Option<bool>,
}

impl IndexRequest {
    pub fn new(column: impl Into<String>, index_type: impl Into<String>) -> Self {
        Self { column: column.into(), index_type: index_type.into(), ..Self::default() }
    }

    /// As in pylance.
    pub fn format_default_name(&self) -> String {
        format!("{}_idx", self.column)
    }

    pub fn is_vector_index(&self) -> bool {
        VECTOR_INDEX_TYPES.contains(&self.index_type.as_str())
    }

    /// Gives the type and the metric their standard names, and checks the options.
    pub fn normalize(mut self) -> crate::Result<Self> {
        self.index_type.make_ascii_uppercase();
        if self.index_type == "FTS" {
            self.index_type = "INVERTED".into();
        }
        let (index_type, is_vector_index) = (self.index_type.as_str(), self.is_vector_index());
        ensure!(
            self.is_rebuild || is_vector_index || SCALAR_INDEX_TYPES.contains(&index_type),
            InvalidInput,
            "index_type {index_type:?} is not one of {VECTOR_INDEX_TYPES:?} and {SCALAR_INDEX_TYPES:?}"
        );
        ensure!(
            (is_vector_index || self.vector_options == VectorIndexOptions::default())
                && (index_type == "INVERTED" || self.text_options == TextIndexOptions::default()),
            InvalidInput,
            "an option does not apply to index_type {index_type}"
        );
        if let Some(metric) = &mut self.vector_options.metric {
            metric.make_ascii_lowercase();
            ensure!(
                METRICS.contains(&metric.as_str()),
                InvalidInput,
                "metric {metric:?} is not one of {METRICS:?}"
            );
        }
        // Lance reads the model of a tokenizer from a path that its name gives.
        let TextIndexOptions { base_tokenizer, language, .. } = &self.text_options;
        for text in base_tokenizer.iter().chain(language) {
            ensure!(
                text.len() <= 64
                    && text.chars().all(|it| it.is_alphanumeric() || "/_-".contains(it)),
                InvalidInput,
                "{text:?} is not the name of a tokenizer or a language"
            );
            ensure!(!text.contains("//"), InvalidInput, "{text:?} has an empty component");
        }
        Ok(self)
    }
}

/// One index of one table version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexSummary {
    pub name: String,
    pub columns: Vec<String>,
    /// As in [`IndexRequest`], or else Lance's name of the type in upper case.
    pub index_type: String,
    /// Present until the indexer has built it. Any segments are then those of the index that it replaces.
    pub request: Option<IndexRequest>,
    /// Oldest first.
    pub segments: Vec<SegmentSummary>,
    /// The live rows that no segment covers. A search reads them from the data files.
    pub unindexed_row_count: u64,
    /// The builds that have failed since the last success. Only the table's primary knows them.
    pub failure_count: u32,
    pub error: Option<String>,
}

impl IndexSummary {
    pub fn count_indexed_rows(&self) -> u64 {
        self.segments.iter().map(|segment| segment.live_row_count).sum()
    }

    pub fn needs_build(&self) -> bool {
        self.request.is_some() || self.unindexed_row_count > 0
    }
}

/// Except for `live_row_count` and `has_unmasked_entries`, the fields of Lance's `IndexMetadata`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentSummary {
    pub uuid: String,
    pub live_row_count: u64,
    pub dataset_version: Version,
    pub index_version: i32,
    pub field_ids: Vec<i32>,
    pub covering_field_ids: Vec<i32>,
    pub fragment_ids: Vec<u32>,
    /// The path and the size of each.
    pub files: Vec<(String, u64)>,
    /// The type URL and the value.
    pub details: Option<(String, Vec<u8>)>,
    /// Whether it may have stale entries that a search would find once another segment covers their rows.
    #[serde(default)]
    pub has_unmasked_entries: bool,
}
