//! Tells a fetch that a lookup far below it is waiting for a load.

use std::{cell::Cell, future::poll_fn, pin::pin};

use pennon_core::Result;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum MissKind {
    /// It may need only cached pages.
    KeyIndex,
    /// It waits in the queue of loads.
    KeyRun,
}

tokio::task_local! {
    static MISS: Cell<Option<MissKind>>;
}

/// Call it before waiting for a load. It does nothing outside [`watch_for_miss`].
pub fn signal_miss(kind: MissKind) {
    MISS.try_with(|miss| miss.set(miss.get().max(Some(kind)))).ok();
}

/// Whether the caller runs in [`watch_for_miss`], and so is no commit or job.
pub fn is_fetch() -> bool {
    MISS.try_with(|_| ()).is_ok()
}

/// Runs `future`, and calls `on_miss` when it first signals each greater kind of miss. An error
/// cancels `future`.
pub async fn watch_for_miss<T>(
    future: impl Future<Output = Result<T>>,
    on_miss: impl Fn(MissKind) -> Result<()>,
) -> Result<T> {
    let (mut future, mut reported_kind) = (pin!(future), None);
    let watch = poll_fn(|context| {
        let poll = future.as_mut().poll(context);
        if let Some(kind) = MISS.with(Cell::get).filter(|kind| reported_kind < Some(*kind)) {
            reported_kind = Some(kind);
            on_miss(kind)?;
        }
        poll
    });
    MISS.scope(Cell::new(None), watch).await
}
