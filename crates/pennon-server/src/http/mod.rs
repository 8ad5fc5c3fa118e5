//! The REST API and the S3 gateway.
pub async fn serve(
    _: std::sync::Arc<crate::Node>,
    _: tokio::net::TcpListener,
    _: tokio_util::sync::CancellationToken,
) -> pennon_core::Result<()> {
    Ok(())
}
