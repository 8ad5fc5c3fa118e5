//! What the archive records of the tag files in a table's directory.
//!
//! A deregistration archives the catalog before it changes a tag file, so the record is never
//! behind the bucket.

use imbl::{OrdMap, OrdSet};
use pennon_core::{TableId, Version};
use serde::{Deserialize, Serialize};

use super::{TableRecord, removal::LateRequests};

/// Fields of [`TableRecord`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TagFiles {
    bucket_tags: OrdSet<(String, Version)>,
    has_registered_bucket_tags: bool,
    registered_tags: OrdMap<String, Version>,
    late_requests: LateRequests,
    first_table_id: Option<TableId>,
}

impl TableRecord {
    /// The id that the table had before any restore.
    pub fn get_first_table_id(&self) -> TableId {
        self.first_table_id.unwrap_or(self.history.get_head().table_id)
    }

    /// `None` if the table was never registered or frozen.
    pub fn find_tag_files(&self) -> Option<TagFiles> {
        let is_recorded = self.has_registered_bucket_tags
            || !self.bucket_tags.is_empty()
            || !matches!(self.late_requests, LateRequests::None);
        is_recorded.then(|| TagFiles {
            bucket_tags: self.bucket_tags.clone(),
            has_registered_bucket_tags: self.has_registered_bucket_tags,
            registered_tags: self.registered_tags.clone(),
            late_requests: self.late_requests,
            first_table_id: Some(self.get_first_table_id()),
        })
    }

    pub(super) fn import_tag_files(&mut self, tag_files: TagFiles) {
        self.bucket_tags = tag_files.bucket_tags;
        self.has_registered_bucket_tags = tag_files.has_registered_bucket_tags;
        self.registered_tags = tag_files.registered_tags;
        self.late_requests = tag_files.late_requests;
        self.first_table_id = tag_files.first_table_id;
    }
}
