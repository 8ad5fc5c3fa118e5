//! One source of role credentials for all clients of a store, refreshed beside the requests.
//!
//! object_store refreshes credentials five minutes before they expire, inside a request and under a
//! lock, and fails that request if the refresh fails. Here a request uses the last credentials.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use object_store::CredentialProvider;
use object_store::aws::{AwsCredential, AwsCredentialProvider};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::error::describe_error;

/// The source answers from its own cache until the credentials near their expiry.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// Below the timeout of the attempt that may wait for it.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(4);
/// After this long without a request, the credentials may have expired, so the next one waits.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(60);

type Refresh = Shared<BoxFuture<'static, Result<(), String>>>;

#[derive(Debug, Default)]
struct State {
    credential: Option<Arc<AwsCredential>>,
    /// The end of the last refresh, whether or not it succeeded.
    refreshed_at: Option<Instant>,
    refresh: Option<Refresh>,
    is_failing: bool,
}

/// No credentials have ever been loaded. The text holds no secret.
#[derive(Debug)]
pub(crate) struct MissingCredentials(String);

impl std::fmt::Display for MissingCredentials {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "the credentials cannot be loaded: {}", self.0)
    }
}

impl std::error::Error for MissingCredentials {}

#[derive(Debug)]
pub(crate) struct RefreshingCredentials {
    source: AwsCredentialProvider,
    state: Arc<Mutex<State>>,
}

impl RefreshingCredentials {
    pub fn new(source: AwsCredentialProvider) -> Self {
        Self { source, state: Arc::default() }
    }

    fn start_refresh(&self) -> Refresh {
        let (source, state) = (self.source.clone(), self.state.clone());
        let refresh = async move {
            let result = match timeout(REFRESH_TIMEOUT, source.get_credential()).await {
                Ok(result) => result.map_err(|cause| describe_error(&cause)),
                Err(_) => Err(format!("no answer within {REFRESH_TIMEOUT:?}")),
            };
            let mut state = state.lock();
            (state.refreshed_at, state.refresh) = (Some(Instant::now()), None);
            let was_failing = std::mem::replace(&mut state.is_failing, result.is_err());
            if let Err(cause) = &result {
                metrics::counter!("pennon_store_credential_failures_total").increment(1);
                if !was_failing {
                    tracing::warn!(cause, "cannot refresh the credentials of the store");
                }
            }
            result.map(|credential| state.credential = Some(credential))
        };
        let refresh = refresh.boxed().shared();
        tokio::spawn(refresh.clone());
        refresh
    }
}

#[async_trait]
impl CredentialProvider for RefreshingCredentials {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let refresh = {
            let mut state = self.state.lock();
            let age = state.refreshed_at.map_or(Duration::MAX, |time| time.elapsed());
            let credential = state.credential.clone().filter(|_| age < MAX_IDLE_DURATION);
            if let Some(credential) = credential {
                if age >= REFRESH_INTERVAL {
                    state.refresh.get_or_insert_with(|| self.start_refresh());
                }
                return Ok(credential);
            }
            state.refresh.get_or_insert_with(|| self.start_refresh()).clone()
        };
        let cause = refresh.await.err().unwrap_or_default();
        let source = Box::new(MissingCredentials(cause));
        self.state
            .lock()
            .credential
            .clone()
            .ok_or(object_store::Error::Generic { store: "S3", source })
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// Takes a second, and then returns the next key id, or fails for an empty one.
    #[derive(Debug)]
    struct ScriptedSource(Mutex<std::vec::IntoIter<&'static str>>);

    #[async_trait]
    impl CredentialProvider for ScriptedSource {
        type Credential = AwsCredential;

        async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
            sleep(Duration::from_secs(1)).await;
            match self.0.lock().next().expect("no further refresh is expected") {
                "" => Err(object_store::Error::Generic { store: "S3", source: "down".into() }),
                key_id => Ok(Arc::new(AwsCredential {
                    key_id: key_id.into(),
                    secret_key: String::new(),
                    token: None,
                })),
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn request_waits_for_a_refresh_only_at_the_start_and_after_an_idle_time() {
        let key_ids = vec!["", "first", "", "second", "third"];
        let source = ScriptedSource(Mutex::new(key_ids.into_iter()));
        let credentials = RefreshingCredentials::new(Arc::new(source));
        let get_key_id_after = async |delay_ms| {
            sleep(Duration::from_millis(delay_ms)).await;
            let started_at = Instant::now();
            let (result, _) =
                tokio::join!(credentials.get_credential(), credentials.get_credential());
            (result.map(|it| it.key_id.clone()).unwrap_or_default(), started_at.elapsed().as_secs())
        };
        for (delay_ms, expected_key_id, expected_wait_s) in [
            (0, "", 1),
            (0, "first", 1),
            (1500, "first", 0),
            (2500, "first", 0),
            (1500, "second", 0),
            (60_000, "third", 1),
        ] {
            assert_eq!(get_key_id_after(delay_ms).await, (expected_key_id.into(), expected_wait_s));
        }
    }
}
