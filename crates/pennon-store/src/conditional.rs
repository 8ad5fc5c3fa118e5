//! Changes of a key that another writer may reuse. Each request names the ETag of the contents
//! that it was decided on, so one that arrives late changes no other contents.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use object_store::{ObjectStoreExt, PutMode, UpdateVersion};
use pennon_core::{ErrorKind, Result, error};
use tokio::sync::{Mutex, OwnedMutexGuard, oneshot};
use tokio::time::{Instant, sleep, timeout_at};

use crate::bucket_requests::BucketClient;
use crate::delete_intents::{DELETE_WAIT_TIMEOUT, DeleteIntent};
use crate::executor::{BodySize, Request};
use crate::late_writes::may_be_in_flight;
use crate::{LATE_WRITE_LIFETIME, Priority, Store};

const MAX_UPDATE_ATTEMPT_COUNT: usize = 4;
const DELETE_RETRY_DELAY: Duration = Duration::from_millis(200);

/// Goes on waiting for the answer when the caller has timed out.
async fn send_delete(
    client: Arc<BucketClient>,
    key: String,
    e_tag: String,
    intent: OwnedMutexGuard<DeleteIntent>,
) -> object_store::Result<()> {
    let (sender, receiver) = oneshot::channel();
    tokio::spawn(async move {
        let mut excess_lifetime = Duration::ZERO;
        let request = client.delete_object(&key, &e_tag, &mut excess_lifetime);
        let answer = timeout_at(intent.answer_deadline, request).await;
        let is_answered = answer.as_ref().is_ok_and(|it| !it.as_ref().is_err_and(may_be_in_flight));
        let _ = answer.map(|result| sender.send(result));
        if !is_answered {
            sleep(LATE_WRITE_LIFETIME + excess_lifetime).await;
        }
        drop(intent);
    });
    receiver.await.map_err(|it| object_store::Error::Generic { store: "S3", source: it.into() })?
}

impl Store {
    /// Writes a key that may get other contents later, which a delayed attempt then cannot replace.
    pub async fn replace(&self, key: &str, data: Bytes, priority: Priority) -> Result<()> {
        self.update_object(key, priority, |_| Some(data.clone())).await
    }

    /// Reads first, so that an object that exists causes no PUT that could arrive after its deletion.
    pub async fn create_missing_object(
        &self,
        key: &str,
        data: Bytes,
        priority: Priority,
    ) -> Result<()> {
        self.update_object(key, priority, |file| file.is_none().then(|| data.clone())).await
    }

    /// Stores what `update` makes of the present contents, if it returns anything. Fails with
    /// `Conflict` if other requests keep changing the object.
    pub async fn update_object(
        &self,
        key: &str,
        priority: Priority,
        update: impl Fn(Option<Bytes>) -> Option<Bytes>,
    ) -> Result<()> {
        for _ in 0..MAX_UPDATE_ATTEMPT_COUNT {
            let (contents, version) = self.find_versioned_object(key, priority).await?.unzip();
            let Some(data) = update(contents) else { return Ok(()) };
            let mode = version.map_or(PutMode::Create, PutMode::Update);
            match self.put_conditionally(key, data, mode, priority).await {
                Err(error) if error.kind == ErrorKind::AlreadyExists => {}
                result => return result,
            }
        }
        Err(error!(Conflict, "another writer keeps changing {key:?} in the object store"))
    }

    /// Deletes the object at `key`, in the table at `location`, only while it has contents that
    /// `is_expected` accepts. A store may ignore `If-Match` on a DELETE, as MinIO does, so call
    /// [`Self::wait_for_open_deletes`] before keeping or replacing an object that this may have failed to delete.
    pub async fn delete_if_matching(
        &self,
        location: &str,
        key: &str,
        priority: Priority,
        is_expected: impl Fn(&Bytes) -> bool,
    ) -> Result<()> {
        let find_expected_version = async || {
            let object = self.find_versioned_object(key, priority).await?;
            Result::Ok(object.filter(|(contents, _)| is_expected(contents)).map(|(_, it)| it))
        };
        let Some(version) = find_expected_version().await? else { return Ok(()) };
        let (Some(client), Some(_)) = (&self.bucket_client, version.e_tag) else {
            return self.delete_many(&[key.to_owned()], priority).await;
        };
        // An attempt holds the lock for as long as it may take effect.
        let intent =
            Arc::new(Mutex::new(self.create_delete_intent(location, key, priority).await?));
        let deadline = Instant::now() + DELETE_WAIT_TIMEOUT;
        let retry_deadline = Instant::now()
            + Duration::from_millis(self.config.retry_timeout_ms.min(u32::MAX.into()));
        let mut result = Ok(());
        while let Ok(mut guard) = timeout_at(deadline, intent.clone().lock_owned()).await {
            let Some(e_tag) = find_expected_version().await?.and_then(|it| it.e_tag) else {
                self.remove_delete_intent(&mut guard, priority).await;
                return Ok(());
            };
            if result.is_err() && Instant::now() >= retry_deadline {
                break;
            }
            let attempt = send_delete(client.clone(), key.to_owned(), e_tag, guard);
            let (description, body_size) = (("DELETE", key), BodySize::default());
            let request = Request { description, priority, body_size, is_hedgeable: false };
            result = match self.writes.execute_once(request, attempt).await {
                // The object is gone, or has other contents.
                Err(it) if matches!(it.kind, ErrorKind::NotFound | ErrorKind::AlreadyExists) => {
                    Ok(())
                }
                result => result,
            };
            if !result.as_ref().is_err_and(|error| error.kind.is_transient()) {
                self.remove_delete_intent(&mut *intent.lock().await, priority).await;
                break;
            }
            sleep(DELETE_RETRY_DELAY).await;
        }
        result
    }

    pub(crate) async fn get_versioned_object(
        &self,
        key: &str,
        priority: Priority,
    ) -> Result<(Bytes, UpdateVersion)> {
        let body_size = BodySize::default();
        self.read_object(key, priority, body_size.clone(), |backend, path| {
            let body_size = body_size.clone();
            async move {
                let mut reply = backend.get(&path).await?;
                body_size.set_bytes(reply.meta.size);
                let (e_tag, version) = (reply.meta.e_tag.take(), reply.meta.version.take());
                Ok((reply.bytes().await?, UpdateVersion { e_tag, version }))
            }
        })
        .await
    }

    async fn find_versioned_object(
        &self,
        key: &str,
        priority: Priority,
    ) -> Result<Option<(Bytes, UpdateVersion)>> {
        match self.get_versioned_object(key, priority).await {
            Err(error) if error.kind == ErrorKind::NotFound => Ok(None),
            result => result.map(Some),
        }
    }
}
