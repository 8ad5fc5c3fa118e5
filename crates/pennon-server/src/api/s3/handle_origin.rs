//! What a dataset handle was opened on. A client refreshes its credentials by the table's name, but
//! keeps the `user_agent` that was issued first, so that option carries it.

use pennon_core::{Result, TableId, TableInfo, ensure, layout::has_default_location};
use serde::{Deserialize, Serialize};

use crate::api::Services;

/// The magic and the format version.
const USER_AGENT_PREFIX: &str = "pennon-handle-2/";

/// It ends the user agent of an indexer's worker.
pub(super) const INDEX_WORKER_SUFFIX: &str = "-indexer";

/// It is not signed, and grants nothing.
#[derive(Serialize, Deserialize)]
pub(super) struct HandleOrigin {
    pub handle_id: u64,
    table_id: TableId,
    recovery_epoch: u64,
}

impl HandleOrigin {
    pub fn new(services: &Services, info: &TableInfo, handle_id: u64) -> Self {
        Self {
            handle_id,
            table_id: info.id,
            recovery_epoch: services.cluster.catalog.get_recovery_epoch(),
        }
    }

    pub fn format_user_agent(&self) -> String {
        let bytes = postcard::to_stdvec(self).expect("fixed-size fields must encode");
        format!("{USER_AGENT_PREFIX}{}", hex::encode(bytes))
    }

    pub fn parse_user_agent(user_agent: &str) -> Option<Self> {
        let text = user_agent.strip_prefix(USER_AGENT_PREFIX)?;
        // Release 37f4610 appended a suffix after a hyphen.
        postcard::from_bytes(&hex::decode(text.split('-').next()?).ok()?).ok()
    }

    /// Fails if a version number of `info` may now mean other rows than the handle has read.
    ///
    /// A Lance session reuses its S3 client for the next table of a name. Nothing then shows when that
    /// table was opened, so it must be the only one that its location has had.
    pub fn check_history(&self, services: &Services, info: &TableInfo) -> Result<()> {
        ensure!(
            (self.table_id == info.id || has_default_location(info))
                && self.recovery_epoch >= services.cluster.catalog.get_recovery_epoch(),
            PermissionDenied,
            "the table was registered, or its catalog was recovered, after this dataset was opened; open it again, in a new Lance session"
        );
        Ok(())
    }
}
