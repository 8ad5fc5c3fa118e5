//! Registers and deregisters Lance tables.

use std::{collections::BTreeMap, sync::Arc};

use pennon_core::{Result, TableId, TableInfo, TableName, error};

use crate::Node;

pub async fn register_table(
    _: &Arc<Node>,
    _: TableName,
    _: String,
    _: BTreeMap<String, String>,
) -> Result<Arc<TableInfo>> {
    Err(error!(Unsupported, "registering a table is not implemented"))
}

pub async fn deregister_table(_: &Arc<Node>, _: TableId) -> Result<()> {
    Err(error!(Unsupported, "deregistering a table is not implemented"))
}
