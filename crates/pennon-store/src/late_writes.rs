//! The PUTs and the bulk deletions that the store did not answer, and may yet apply.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use object_store::client::{HttpError, HttpErrorKind};
use parking_lot::Mutex;
use scopeguard::ScopeGuard;
use tokio::time::{Instant, sleep};

use crate::Store;
use crate::error::find_reply;

/// How long after its connection has closed a request is assumed to be able to take effect.
pub const LATE_WRITE_LIFETIME: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct LateWrites {
    /// The time until which each key may change.
    expiries: Mutex<BTreeMap<String, Instant>>,
}

impl LateWrites {
    fn get_remaining_duration(&self, prefix: &str) -> Duration {
        let expiries = self.expiries.lock();
        let entries = expiries.range(prefix.to_owned()..);
        let entries = entries.take_while(|(key, _)| key.starts_with(prefix));
        let expires_at = entries.map(|(_, expires_at)| *expires_at).max();
        expires_at.map_or(Duration::ZERO, |expires_at| expires_at - Instant::now())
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
pub(crate) fn may_be_in_flight(error: &object_store::Error) -> bool {
    let mut causes =
        std::iter::successors(Some(error as &dyn std::error::Error), |error| error.source());
    let http_error = causes.find_map(|cause| cause.downcast_ref::<HttpError>());
    matches!(find_reply(error), Some((502 | 504, _)))
        || http_error.is_some_and(|error| error.kind() != HttpErrorKind::Connect)
}

impl Store {
    /// For how much longer an unanswered conditional PUT or bulk deletion of this client may change a
    /// key under `prefix`. A bulk deletion counts under its first key.
    pub fn get_late_write_duration(&self, prefix: &str) -> Duration {
        self.late_writes.get_remaining_duration(prefix)
    }

    /// Returns once no PUT that this client has sent so far can change a key under `prefixes`. That
    /// includes the losing attempt of a hedged PUT. Each attempt has a timeout, which bounds the wait.
    pub async fn wait_for_late_puts(&self, prefixes: &[&str]) {
        let have_attempts_ended = self.put_attempts.watch_tasks(());
        while !have_attempts_ended() {
            sleep(POLL_INTERVAL).await;
        }
        let durations = prefixes.iter().flat_map(|prefix| {
            [&self.late_writes, &self.late_overwrites].map(|it| it.get_remaining_duration(prefix))
        });
        sleep(durations.max().unwrap_or_default()).await;
    }
}
