//! The messages between an indexer and a cache node.

use std::collections::BTreeMap;

use pennon_core::{IndexSummary, TableId, TableName, Version};
use serde::{Deserialize, Serialize};

/// A build that is not renewed for this long is given to another indexer.
pub const BUILD_EXPIRY_S: u64 = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexBuildId {
    pub table_id: TableId,
    /// The gateway's id of the dataset handle in [`IndexBuild::storage_options`].
    pub handle_id: u64,
}

/// Each variant names the type of its reply.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum IndexingRequest {
    /// `Option<IndexBuild>`: the table that has been due for longest, of those whose primary answers.
    Claim,
    /// `()`. Fails with `NotFound` if the build has ended.
    /// With `is_rebuild`, the build replaces a whole index, and other builds of its table may start.
    Renew { id: IndexBuildId, is_rebuild: bool },
    /// `()`. `errors` has the message of each index that failed, by its name.
    Finish { id: IndexBuildId, errors: BTreeMap<String, String> },
}

/// The indexes of one table that need work.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct IndexBuild {
    pub id: IndexBuildId,
    pub table_name: TableName,
    /// The cache node that runs the build.
    pub url: String,
    pub table_uri: String,
    /// For this handle, `version` is always the latest, and the node rebases each index that it commits.
    pub storage_options: BTreeMap<String, String>,
    pub version: Version,
    pub indexes: Vec<IndexSummary>,
    /// Whether a rebuild runs beside this build, which must then replace no whole index.
    pub has_parallel_rebuild: bool,
}
