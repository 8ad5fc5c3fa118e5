//! Writes.
use pennon_core::*;
use pennon_proto::service::*;
use std::sync::Arc;
#[derive(Default)]
pub struct WriteState;
pub async fn write_rows(_: &Arc<crate::Node>, _: WriteRequest) -> Result<CommitResult> {
    todo!()
}
pub async fn create_table(_: &Arc<crate::Node>, _: CreateTableRequest) -> Result<TableId> {
    todo!()
}
