//! What the archive records of the tag files in a table's directory.
//!
//! A deregistration archives the catalog before it changes a tag file, so the record is never
//! behind the bucket.

use std::collections::BTreeMap;

use imbl::{OrdMap, OrdSet};
use pennon_core::{TableId, Version};
use serde::{Deserialize, Serialize};

use super::{CatalogState, TableRecord, removal::LateRequests};

/// Fields of [`TableRecord`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TagFiles {
    bucket_tags: OrdSet<(String, Version)>,
    has_registered_bucket_tags: bool,
    registered_tags: OrdMap<String, Version>,
    late_requests: LateRequests,
    first_table_id: Option<TableId>,
}

impl TagFiles {
    /// For a table without a record. An archive of an earlier format version does not show whether a
    /// failed deregistration has written the files of `tags`.
    pub fn from_tags(tags: &OrdMap<String, Version>) -> Self {
        Self { bucket_tags: tags.clone().into_iter().collect(), ..Self::default() }
    }
}

impl TableRecord {
    /// The id that the table had before any restore.
    pub fn get_first_table_id(&self) -> TableId {
        self.first_table_id.unwrap_or(self.history.get_head().table_id)
    }

    /// True for a table from an archive or a registration of an earlier format version.
    pub fn lacks_registered_tags(&self) -> bool {
        self.retention.is_registered()
            && !self.has_registered_bucket_tags
            && self.registered_tags.is_empty()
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

impl CatalogState {
    /// A snapshot of format version 3 has no `registered_tags`. Until a freeze they equal `bucket_tags`.
    pub(super) fn migrate_registered_tags(&mut self) {
        let tables = self.iter_archived_tables().filter(|(_, table)| {
            table.has_registered_bucket_tags && matches!(table.late_requests, LateRequests::None)
        });
        for table_id in Vec::from_iter(tables.map(|(table_id, _)| table_id)) {
            if let Some(table) = self.find_archived_table_mut(table_id) {
                table.registered_tags = table.bucket_tags.iter().cloned().collect();
            }
        }
    }

    pub(super) fn record_registered_tags(&mut self, id: TableId, tags: &BTreeMap<String, Version>) {
        if let Some(table) = self.find_archived_table_mut(id)
            && table.lacks_registered_tags()
        {
            table.bucket_tags.extend(tags.clone());
            table.registered_tags = tags.into();
        }
    }
}

#[cfg(test)]
mod tests {
    use pennon_core::{TableName, stored_format::FormatVersion};

    use super::*;

    #[test]
    fn upgrade_finds_the_registered_tags_of_a_table_that_was_never_frozen() {
        let mut state = CatalogState::default();
        state.start_entry(FormatVersion::V3);
        let table_ids = ["never_frozen", "frozen"].map(|identifier| {
            let name = TableName::parse_identifier(identifier, TableName::DELIMITER);
            let table_id = state.declare_table(&name, 60, &[].into()).unwrap().id;
            let table = state.get_table_mut(table_id).unwrap();
            table.bucket_tags.insert(("tag".into(), Version(1)));
            table.has_registered_bucket_tags = true;
            table_id
        });
        state.prepare_freeze(table_ids[1]).unwrap();

        state.start_entry(FormatVersion::V5);

        let versions = table_ids.map(|id| state.tables[&id].registered_tags.get("tag").copied());
        assert_eq!(versions, [Some(Version(1)), None]);
    }
}
