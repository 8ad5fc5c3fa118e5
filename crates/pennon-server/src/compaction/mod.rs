//! Compaction.
pub async fn run(_: std::sync::Arc<crate::Node>) {}
