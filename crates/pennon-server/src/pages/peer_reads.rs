//! Keeps a node that is cut off from the store from delaying the reads of other nodes.

use std::{pin::pin, time::Duration};

use pennon_core::{ErrorKind, Result, ensure, error};
use tokio::time::timeout;

use super::PageStore;

/// A read runs for at least this long, so it still finds cached data, and still sends the request
/// whose reply shows that the store is reachable again.
const STORE_CHECK_INTERVAL: Duration = Duration::from_millis(50);

impl PageStore {
    /// Runs `read`, which another node has requested. While the store does not answer this node, it
    /// fails with `Unavailable` if `is_miss` or if it is refused. So does a read that the store refuses.
    /// The peer then reads the store itself.
    pub(crate) async fn read_for_peer<T>(
        &self,
        read: impl Future<Output = Result<T>>,
        is_miss: impl Fn() -> bool,
    ) -> Result<T> {
        let check_store = || {
            let is_responsive = !self.store.is_unresponsive();
            ensure!(is_responsive, Unavailable, "the object store does not answer this node");
            Ok(())
        };
        let mut read = pin!(read);
        loop {
            match timeout(STORE_CHECK_INTERVAL, &mut read).await {
                Ok(Err(error)) if error.kind == ErrorKind::Overloaded => {
                    return check_store().and(Err(error));
                }
                // The store may refuse only this node's clock or credentials.
                Ok(Err(error)) if error.is_from_store && error.kind == ErrorKind::Internal => {
                    return Err(error!(Unavailable, "the object store refuses this node: {error}"));
                }
                Ok(result) => return result,
                Err(_) if is_miss() => check_store()?,
                Err(_) => {}
            }
        }
    }
}
