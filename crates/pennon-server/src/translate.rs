//! Checks the manifests of Lance clients.

use std::sync::Arc;

use bytes::Bytes;
use pennon_core::{Intent, Result, TableId, Version, error};

use crate::Node;

pub async fn prepare_staged_manifest(
    _: &Arc<Node>,
    _: TableId,
    _: Version,
    _: Bytes,
) -> Result<Intent> {
    Err(error!(Unsupported, "commits from Lance clients are not implemented"))
}
