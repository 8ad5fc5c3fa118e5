//! The bucket's record of the conditional DELETEs that may be in flight.
//!
//! A store may ignore the condition, so only its answer shows that a DELETE can no longer remove a
//! later object. The sender writes an intent first, keeps the connection open for the answer, and
//! then removes the intent. It lists the intents after it has written its own, so of two senders for
//! one key at least one sees the other. A key thus has one DELETE in flight at most, and is not free
//! for another writer before that one has been applied.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use pennon_core::{Result, ensure};
use pennon_transport::read_unix_time_ms;
use tokio::time::{Instant, sleep, timeout};
use xxhash_rust::xxh3::xxh3_128;

use crate::{LATE_WRITE_LIFETIME, Priority, Store};

const INTENT_PREFIX: &str = "_pennon/deletes/";
/// How long after its intent the connection of a DELETE stays open for the store's answer.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3600);
/// The store refuses the requests of a node whose clock differs by more.
const MAX_CLOCK_OFFSET: Duration = Duration::from_secs(900);
/// The age at which an intent is void. Nothing tells a crashed sender from a paused one.
const INTENT_LIFETIME: Duration =
    ANSWER_TIMEOUT.saturating_add(LATE_WRITE_LIFETIME).saturating_add(MAX_CLOCK_OFFSET);
/// How long one call waits for answers.
pub(crate) const DELETE_WAIT_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Dropping it removes the object in the background.
pub(crate) struct DeleteIntent {
    /// `None` once the object is removed.
    key: Option<String>,
    pub answer_deadline: Instant,
    backend: Arc<dyn ObjectStore>,
}

impl Drop for DeleteIntent {
    fn drop(&mut self) {
        let (Some(key), Ok(runtime)) = (self.key.take(), tokio::runtime::Handle::try_current())
        else {
            return;
        };
        let (backend, path) = (self.backend.clone(), Path::from(key));
        runtime.spawn(timeout(INTENT_LIFETIME, async move {
            while !matches!(timeout(DELETE_WAIT_TIMEOUT, backend.delete(&path)).await, Ok(Ok(()))) {
                sleep(POLL_INTERVAL).await;
            }
        }));
    }
}

fn format_location_prefix(location: &str) -> String {
    format!("{INTENT_PREFIX}{:032x}/", xxh3_128(location.as_bytes()))
}

fn check_no_intent(intent_key: Option<&String>, target: &str) -> Result<()> {
    ensure!(
        intent_key.is_none(),
        Unavailable,
        "the object store has not answered a DELETE in {target:?}, which could remove a later object; its intent {:?} expires {} s after its creation",
        intent_key.map_or("", |key| key),
        INTENT_LIFETIME.as_secs()
    );
    Ok(())
}

impl Store {
    /// Fails with `Unavailable` if `key` has another intent.
    pub(crate) async fn create_delete_intent(
        &self,
        location: &str,
        key: &str,
        priority: Priority,
    ) -> Result<DeleteIntent> {
        let prefix =
            format!("{}{:032x}/", format_location_prefix(location), xxh3_128(key.as_bytes()));
        let intent_key = format!("{prefix}{:032x}", rand::random::<u128>());
        let intent = DeleteIntent {
            key: Some(intent_key.clone()),
            answer_deadline: Instant::now() + ANSWER_TIMEOUT,
            backend: self.backend.clone(),
        };
        // A hedged PUT could create the intent again after its removal.
        self.put_if_absent(&intent_key, Bytes::new(), Priority::Maintenance).await?;
        let intent_keys = self.list_delete_intents(&prefix, priority).await?;
        check_no_intent(intent_keys.iter().find(|it| **it != intent_key), key).map(|()| intent)
    }

    /// After a failure, dropping `intent` tries again.
    pub(crate) async fn remove_delete_intent(&self, intent: &mut DeleteIntent, priority: Priority) {
        if self.delete_many(intent.key.as_slice(), priority).await.is_ok() {
            intent.key = None;
        }
    }

    /// Deletes the expired ones.
    async fn list_delete_intents(&self, prefix: &str, priority: Priority) -> Result<Vec<String>> {
        let (mut keys, mut expired_keys) = (Vec::new(), Vec::new());
        let now_ms = read_unix_time_ms();
        for object in self.list(prefix, priority).await? {
            let is_expired = object.modified_at_ms + (INTENT_LIFETIME.as_millis() as u64) < now_ms;
            if is_expired { &mut expired_keys } else { &mut keys }.push(object.key);
        }
        self.delete_many(&expired_keys, priority).await.map(|()| keys)
    }

    /// The key of an intent of any node's [`Self::delete_if_matching`] in the table at `location`.
    pub async fn find_open_delete(
        &self,
        location: &str,
        priority: Priority,
    ) -> Result<Option<String>> {
        Ok(self.list_delete_intents(&format_location_prefix(location), priority).await?.pop())
    }

    /// Waits until [`Self::find_open_delete`] finds nothing, or fails with `Unavailable` after 60 s.
    pub async fn wait_for_open_deletes(&self, location: &str, priority: Priority) -> Result<()> {
        let deadline = Instant::now() + DELETE_WAIT_TIMEOUT;
        loop {
            let intent_key = self.find_open_delete(location, priority).await?;
            if intent_key.is_none() || Instant::now() >= deadline {
                return check_no_intent(intent_key.as_ref(), location);
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}
