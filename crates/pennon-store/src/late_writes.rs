//! The conditional PUTs and the deletions that the store did not answer, and may yet apply.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use object_store::client::{HttpError, HttpErrorKind};
use parking_lot::Mutex;
use pennon_core::{Result, ensure};
use scopeguard::ScopeGuard;
use tokio::time::{Instant, sleep, timeout};

use crate::Store;
use crate::error::find_reply;

/// How long after its connection has closed a request is assumed to be able to take effect.
pub const LATE_WRITE_LIFETIME: Duration = Duration::from_secs(30);

/// How long the connection of a conditional DELETE stays open for the store's answer.
const DELETE_ANSWER_TIMEOUT: Duration = Duration::from_secs(3600);
/// How long one call waits for such answers.
const DELETE_WAIT_TIMEOUT: Duration = Duration::from_secs(60);
const DELETE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Beyond this many open connections, further DELETEs are not sent.
const MAX_OPEN_DELETE_COUNT: usize = 256;

#[derive(Default)]
pub(crate) struct LateWrites {
    /// The time until which each key may change.
    expiries: Mutex<BTreeMap<String, Instant>>,
    /// The key of each conditional DELETE that awaits its answer.
    open_deletes: Mutex<Vec<Weak<str>>>,
}

impl LateWrites {
    /// Goes on waiting for the answer when the caller has timed out. A store may ignore the condition,
    /// so only that answer shows that the request can no longer remove a later object.
    pub async fn track_delete(
        self: Arc<Self>,
        key: Arc<str>,
        attempt: impl Future<Output = object_store::Result<()>> + Send + 'static,
    ) -> object_store::Result<()> {
        let build_error =
            |cause: &str| object_store::Error::Generic { store: "S3", source: cause.into() };
        {
            let mut open_deletes = self.open_deletes.lock();
            open_deletes.retain(|key| key.strong_count() > 0);
            if open_deletes.len() >= MAX_OPEN_DELETE_COUNT {
                return Err(build_error("too many DELETEs are unanswered"));
            }
            open_deletes.push(Arc::downgrade(&key));
        }
        let attempt = timeout(DELETE_ANSWER_TIMEOUT, self.track_attempt(key, attempt));
        match tokio::spawn(attempt).await {
            Ok(Ok(result)) => result,
            _ => Err(build_error("the DELETE got no answer")),
        }
    }

    fn find_open_delete(&self, prefix: &str) -> Option<Arc<str>> {
        self.open_deletes.lock().iter().filter_map(Weak::upgrade).find(|it| it.starts_with(prefix))
    }

    /// Records `key` if `attempt` is dropped, or fails without an answer from the store.
    pub async fn track_attempt<T>(
        self: Arc<Self>,
        key: impl AsRef<str>,
        attempt: impl Future<Output = object_store::Result<T>>,
    ) -> object_store::Result<T> {
        let guard = scopeguard::guard((self, key), |(late_writes, key)| {
            let (now, mut expiries) = (Instant::now(), late_writes.expiries.lock());
            expiries.retain(|_, expires_at| *expires_at > now);
            expiries.insert(key.as_ref().to_owned(), now + LATE_WRITE_LIFETIME);
        });
        let result = attempt.await;
        if !result.as_ref().is_err_and(may_be_in_flight) {
            ScopeGuard::into_inner(guard);
        }
        result
    }
}

/// A proxy answers 502 or 504 when it gives up on the store.
fn may_be_in_flight(error: &object_store::Error) -> bool {
    let mut causes =
        std::iter::successors(Some(error as &dyn std::error::Error), |error| error.source());
    let http_error = causes.find_map(|cause| cause.downcast_ref::<HttpError>());
    matches!(find_reply(error), Some((502 | 504, _)))
        || http_error.is_some_and(|error| error.kind() != HttpErrorKind::Connect)
}

impl Store {
    /// Waits until the store has answered each conditional DELETE of this client under `prefix`, or
    /// its connection is lost. The latter counts in [`Self::get_late_write_duration`].
    pub async fn wait_for_open_deletes(&self, prefix: &str) -> Result<()> {
        let deadline = Instant::now() + DELETE_WAIT_TIMEOUT;
        while let Some(key) = self.late_writes.find_open_delete(prefix) {
            ensure!(
                Instant::now() < deadline,
                Unavailable,
                "the object store has not answered a DELETE of {key:?}, which could remove a later object"
            );
            drop(key);
            sleep(DELETE_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// For how much longer an unanswered conditional PUT or deletion of this client may change a
    /// key under `prefix`. A bulk deletion counts under its first key.
    pub fn get_late_write_duration(&self, prefix: &str) -> Duration {
        let expiries = self.late_writes.expiries.lock();
        let entries = expiries.range(prefix.to_owned()..);
        let entries = entries.take_while(|(key, _)| key.starts_with(prefix));
        let expires_at = entries.map(|(_, expires_at)| *expires_at).max();
        expires_at.map_or(Duration::ZERO, |expires_at| expires_at - Instant::now())
    }
}
