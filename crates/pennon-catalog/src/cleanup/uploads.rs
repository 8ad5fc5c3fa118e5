//! Aborting the multipart uploads that a crashed node or client has left. No listing of objects
//! shows their parts, and the store bills them.

use std::collections::BTreeMap;

use pennon_core::{Result, layout};
use pennon_store::{MultipartUploadInfo, Priority};

use super::Cleaner;
use crate::{
    archive::ARCHIVE_PREFIX,
    leader_handle::run_all,
    ownership::claim_bucket,
    state::{CatalogState, Retention, StoredObject},
};

impl Cleaner<'_> {
    /// Runs twice in each orphan age. No commit can add a file whose upload is older than that.
    pub(super) async fn abort_abandoned_uploads(&mut self) -> Result<()> {
        let context = &self.leader.context;
        let state = context.replica.clone_state();
        if state.floors.clock_ms < self.uploads_listed_at_ms + context.config.orphan_age_s * 500 {
            return Ok(());
        }
        self.uploads_listed_at_ms = state.floors.clock_ms;
        let mut uploads = context.store.list_multipart_uploads("", Priority::Maintenance).await?;
        let end_ms = context.convert_to_store_time_ms(state.floors.upload_ms);
        uploads.retain(|upload| upload.started_at_ms < end_ms);
        let uploads = select_abandoned_uploads(&state, uploads);
        if !uploads.is_empty() {
            claim_bucket(self.leader).await?;
        }
        let mut tasks = Vec::new();
        for MultipartUploadInfo { key, upload_id, .. } in uploads {
            tasks.push(async move {
                context.store.abort_multipart(&key, &upload_id, Priority::Maintenance).await?;
                metrics::counter!("pennon_cleanup_aborted_uploads_total").increment(1);
                Ok(())
            });
        }
        run_all(tasks).await
    }
}

fn select_abandoned_uploads(
    state: &CatalogState,
    mut uploads: Vec<MultipartUploadInfo>,
) -> Vec<MultipartUploadInfo> {
    let live_tables = state
        .metadata
        .tables
        .values()
        .filter_map(|info| Some((&info.location, state.tables.get(&info.id)?)));
    let dropped_tables = state.removed_tables.values().filter(|removed| removed.is_dropped);
    let retentions: BTreeMap<&str, Retention> = live_tables
        .chain(dropped_tables.map(|removed| (&removed.location, &removed.table)))
        .map(|(location, table)| (location.as_str(), table.retention))
        .collect();
    let is_own_upload = |MultipartUploadInfo { key, started_at_ms, .. }: &MultipartUploadInfo| {
        key.starts_with(ARCHIVE_PREFIX)
            || key.starts_with(&format!("{}/", layout::SHARED_OBJECT_PREFIX))
            || key.match_indices('/').any(|(index, _)| {
                let object = StoredObject::from_relative_key(&key[index + 1..]);
                // A name that only Pennon writes needs no table, which may have been deleted.
                matches!(object, StoredObject::Standalone(_))
                    || object.is_table_file()
                        && retentions.get(&key[..index]).is_some_and(|retention| {
                            !retention.precedes_registration(*started_at_ms)
                        })
            })
    };
    uploads.retain(is_own_upload);
    uploads
}
