//! Commits of Lance clients.
#[derive(Default)]
pub struct StockState;
pub async fn handle_peer_request(
    _: &std::sync::Arc<crate::Node>,
    _: bytes::Bytes,
) -> pennon_core::Result<bytes::Bytes> {
    todo!()
}
