//! A connection to one address that is opened on demand and replaced when it fails.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use parking_lot::Mutex;
use pennon_core::{Error, Result, error};
use serde::{Serialize, de::DeserializeOwned};
use tokio::time::{Instant, timeout, timeout_at};

use super::{Body, Connection, Connector, Credential, decode_message, encode_message};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// After a failure to connect, calls get the same error for this long.
const RECONNECT_DELAY: Duration = Duration::from_millis(50);

/// The outcome of connecting, with the time of a failure.
type Attempt = Shared<BoxFuture<'static, Result<Connection, (Error, Instant)>>>;

/// Clones share the connection.
#[derive(Clone)]
pub struct Channel(Arc<Inner>);

struct Inner {
    /// The outcome of the last attempt that succeeded. Reading it through `attempt` would cost
    /// another miss of the CPU's cache.
    connection: Mutex<Option<Connection>>,
    address: String,
    connector: Arc<dyn Connector>,
    credential: Credential,
    attempt: Mutex<Option<Attempt>>,
}

impl Channel {
    /// Does not connect.
    pub fn new(
        address: impl Into<String>,
        connector: Arc<dyn Connector>,
        credential: Credential,
    ) -> Self {
        let (address, connection, attempt) = (address.into(), Mutex::default(), Mutex::default());
        Self(Arc::new(Inner { connection, address, connector, credential, attempt }))
    }

    pub fn get_address(&self) -> &str {
        &self.0.address
    }

    pub fn get_open_connection(&self) -> Option<Connection> {
        self.0.connection.lock().as_ref().filter(|connection| !connection.is_closed()).cloned()
    }

    /// See [`Connection::count_batched_requests`]. It is 0 without an open connection.
    pub fn count_batched_requests(&self) -> usize {
        let connection = self.0.connection.lock();
        connection.as_ref().map_or(0, Connection::count_batched_requests)
    }

    /// As [`Self::get_open_connection`]. Without one, it starts to connect for later callers.
    pub fn get_connection_or_start_connecting(&self) -> Option<Connection> {
        let connection = self.get_open_connection();
        if connection.is_none() {
            drop(self.start_connecting());
        }
        connection
    }

    /// Connects if necessary. Concurrent callers share one attempt, which outlives them.
    pub async fn get_connection(&self) -> Result<Connection> {
        match self.get_open_connection() {
            Some(connection) => Ok(connection),
            None => self.start_connecting().await.map_err(|(error, _)| error),
        }
    }

    /// Closes the connection, so that the next call opens another.
    pub fn reset(&self) {
        if let Some(connection) = self.get_open_connection() {
            connection.close();
        }
    }

    /// Makes one attempt. `timeout` includes the time to connect.
    pub async fn call(
        &self,
        method: u8,
        body: impl Into<Body>,
        timeout: Duration,
    ) -> Result<Bytes> {
        let deadline = Instant::now() + timeout;
        let address = self.get_address();
        let connection = timeout_at(deadline, self.get_connection())
            .await
            .map_err(|_| error!(Unavailable, "cannot connect to {address} within {timeout:?}"))??;
        timeout_at(deadline, connection.send(method, body)?).await.unwrap_or_else(|_| {
            connection.report_timeout();
            Err(error!(OutcomeUnknown, "{address} did not answer within {timeout:?}"))
        })
    }

    /// As [`Self::call`], with encoded bodies.
    pub async fn call_message<T: DeserializeOwned>(
        &self,
        method: u8,
        request: &(impl Serialize + ?Sized),
        timeout: Duration,
    ) -> Result<T> {
        decode_message(&self.call(method, encode_message(request)?, timeout).await?)
    }

    fn start_connecting(&self) -> Attempt {
        let mut current_attempt = self.0.attempt.lock();
        let is_usable = |attempt: &&Attempt| match attempt.peek() {
            None => true,
            Some(Ok(connection)) => !connection.is_closed(),
            Some(Err((_, failed_at))) => failed_at.elapsed() < RECONNECT_DELAY,
        };
        if let Some(attempt) = current_attempt.as_ref().filter(is_usable) {
            return attempt.clone();
        }
        let Inner { address, connector, credential, .. } = &*self.0;
        let connect = connect(address.clone(), connector.clone(), credential.clone());
        let inner = Arc::downgrade(&self.0);
        let attempt = connect.map(move |result| {
            let connection = result.map_err(|error| (error, Instant::now()))?;
            inner.upgrade().inspect(|inner| *inner.connection.lock() = Some(connection.clone()));
            Ok(connection)
        });
        let attempt = current_attempt.insert(attempt.boxed().shared()).clone();
        tokio::spawn(attempt.clone().map(drop));
        attempt
    }
}

async fn connect(
    address: String,
    connector: Arc<dyn Connector>,
    credential: Credential,
) -> Result<Connection> {
    let open = async {
        let stream = connector.connect(&address).await;
        let stream = stream.map_err(|cause| error!(Unavailable, "{cause}"))?;
        Connection::open_boxed(stream, &credential).await
    };
    timeout(CONNECT_TIMEOUT, open)
        .await
        .unwrap_or_else(|_| Err(error!(Unavailable, "no answer within {CONNECT_TIMEOUT:?}")))
        .map_err(|cause| Error::new(cause.kind, format!("cannot connect to {address}: {cause}")))
}
