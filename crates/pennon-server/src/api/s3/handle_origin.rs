//! What a dataset handle was opened on. A client refreshes its credentials by the table's name, but
//! keeps the `user_agent` that was issued first, so that option carries it.

use pennon_core::{Result, TableId, TableInfo, ensure, layout::has_default_location};
use serde::{Deserialize, Serialize};

use crate::api::Services;

/// The magic and the format version.
const USER_AGENT_PREFIX: &str = "pennon-handle-2/";
const DECLARED_SUFFIX: &str = "-declared";

/// It is not signed, and grants nothing.
#[derive(Serialize, Deserialize)]
pub(super) struct HandleOrigin {
    pub handle_id: u64,
    table_id: TableId,
    recovery_epoch: u64,
    /// Whether the table had no version. It is encoded as `DECLARED_SUFFIX`.
    #[serde(skip)]
    is_only_declared: bool,
}

impl HandleOrigin {
    pub fn new(services: &Services, info: &TableInfo, handle_id: u64) -> Self {
        Self {
            handle_id,
            table_id: info.id,
            recovery_epoch: services.cluster.catalog.get_recovery_epoch(),
            is_only_declared: !info.is_created,
        }
    }

    /// A handle that a Lance session reuses for the next table of a name is older than that table.
    pub fn precedes_first_version(&self, table_id: TableId) -> bool {
        self.is_only_declared || self.table_id != table_id
    }

    pub fn format_user_agent(&self) -> String {
        let bytes = postcard::to_stdvec(self).expect("fixed-size fields must encode");
        let suffix = if self.is_only_declared { DECLARED_SUFFIX } else { "" };
        format!("{USER_AGENT_PREFIX}{}{suffix}", hex::encode(bytes))
    }

    pub fn parse_user_agent(user_agent: &str) -> Option<Self> {
        let text = user_agent.strip_prefix(USER_AGENT_PREFIX)?;
        let bytes = hex::decode(text.trim_end_matches(DECLARED_SUFFIX)).ok()?;
        Some(Self {
            is_only_declared: text.ends_with(DECLARED_SUFFIX),
            ..postcard::from_bytes(&bytes).ok()?
        })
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
