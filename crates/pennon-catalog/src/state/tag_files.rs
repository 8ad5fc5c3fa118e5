//! What the archive records of the tag files in a table's directory.
//!
//! A deregistration archives the catalog before it changes a tag file, so the record is never
//! behind the bucket.

use std::collections::BTreeMap;

use imbl::{OrdMap, OrdSet};
use pennon_core::{TableId, Version, stored_format::FormatVersion};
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

    /// The registered tags among `bucket_tags`, to which each freeze has added the tags of its time.
    /// Only a version below the fence can be the registered one, and a moved tag had another version
    /// than in `current_tags`. A later tag on such a version cannot be told from a registered one.
    fn infer_registered_tags(
        &self,
        current_tags: &OrdMap<String, Version>,
    ) -> OrdMap<String, Version> {
        let mut tags = OrdMap::new();
        for (name, version) in &self.bucket_tags {
            if *version < self.retention.fence_version
                && tags.get(name).is_none_or(|it| Some(it) == current_tags.get(name))
            {
                tags.insert(name.clone(), *version);
            }
        }
        tags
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
    /// `previous_version` is the format of the log before version 5.
    pub(super) fn migrate_registered_tags(&mut self, previous_version: FormatVersion) {
        let tables = self.iter_archived_tables().filter(|(_, it)| it.has_registered_bucket_tags);
        let infos = tables.filter_map(|(table_id, _)| self.find_table_info(table_id).cloned());
        for info in Vec::from_iter(infos) {
            let Some(table) = self.find_archived_table_mut(info.id) else { continue };
            if matches!(table.late_requests, LateRequests::None) {
                table.registered_tags = table.bucket_tags.iter().cloned().collect();
            } else if previous_version < FormatVersion::V4 {
                table.has_registered_bucket_tags = false;
                // A voter that has replayed the registration has the exact tags.
                if table.registered_tags.is_empty() {
                    table.registered_tags = table.infer_registered_tags(&info.tags);
                }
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
    use pennon_core::TableName;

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
