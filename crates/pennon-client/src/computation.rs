//! Keeps long conversions off the threads that serve other requests.

use pennon_core::{Result, error};

/// Converting this much takes about as long as moving the work to another thread.
pub const MAX_INLINE_BYTES: usize = 1 << 20;

/// Runs `compute`, which encodes or decodes `size_bytes`, on a blocking thread if that is much.
pub async fn run_computation<T: Send + 'static>(
    size_bytes: usize,
    compute: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    if size_bytes <= MAX_INLINE_BYTES {
        return compute();
    }
    let result = tokio::task::spawn_blocking(compute).await;
    result
        .map_err(|cause| error!(Internal, "cannot convert {size_bytes} bytes of rows: {cause}"))?
}
