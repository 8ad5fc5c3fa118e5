//! Tells a fetch that a lookup far below it is waiting for a load.

use std::{cell::Cell, future::poll_fn, pin::pin};

use pennon_core::Result;

tokio::task_local! {
    static HAS_MISSED: Cell<bool>;
}

/// Call it before waiting for a load. It does nothing outside [`watch_for_miss`].
pub fn signal_miss() {
    HAS_MISSED.try_with(|has_missed| has_missed.set(true)).ok();
}

/// Runs `future`, and calls `on_miss` whenever it has signalled a miss. An error cancels `future`.
pub async fn watch_for_miss<T>(
    future: impl Future<Output = Result<T>>,
    on_miss: impl Fn() -> Result<()>,
) -> Result<T> {
    let mut future = pin!(future);
    let watch = poll_fn(|context| {
        let poll = future.as_mut().poll(context);
        if HAS_MISSED.with(Cell::take) {
            on_miss()?;
        }
        poll
    });
    HAS_MISSED.scope(Cell::new(false), watch).await
}
