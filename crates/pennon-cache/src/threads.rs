//! Starts the cache's threads, and reports a panic of any of them.

use std::{
    io,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    thread::{Builder, JoinHandle},
};

use pennon_core::{Error, error};
use tokio::sync::SetOnce;

/// Holds the name of the first thread that panicked.
#[derive(Clone, Default)]
pub(crate) struct ThreadSupervisor(Arc<SetOnce<&'static str>>);

impl ThreadSupervisor {
    pub fn spawn_thread(
        &self,
        name: &'static str,
        run: impl FnOnce() + Send + 'static,
    ) -> io::Result<JoinHandle<()>> {
        let failed_name = self.0.clone();
        Builder::new().name(name.into()).spawn(move || {
            if catch_unwind(AssertUnwindSafe(run)).is_err() {
                let _ = failed_name.set(name);
            }
        })
    }

    pub async fn wait_for_failure(&self) -> Error {
        error!(Internal, "the thread {} panicked", self.0.wait().await)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn panic_is_a_failure_and_return_is_not() {
        let threads = ThreadSupervisor::default();
        threads.spawn_thread("first", || {}).unwrap().join().unwrap();
        assert_eq!(threads.wait_for_failure().now_or_never(), None);
        threads.spawn_thread("second", || panic!("a fault")).unwrap();
        assert_eq!(threads.wait_for_failure().await.message, "the thread second panicked");
    }
}
