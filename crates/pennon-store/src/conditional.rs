//! Changes of a key that another writer may reuse. Each request names the ETag of the contents
//! that it was decided on, so one that arrives late changes no other contents.

use bytes::Bytes;
use object_store::{ObjectStoreExt, PutMode, UpdateVersion};
use pennon_core::{ErrorKind, Result, error};

use crate::executor::{BodySize, Request};
use crate::{Priority, Store};

const MAX_UPDATE_ATTEMPT_COUNT: usize = 4;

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

    /// Deletes the object only while it has contents that `is_expected` accepts. A store that
    /// ignores `If-Match` on a DELETE, as MinIO does, accepts the request for 20 s after that check,
    /// so call [`Self::wait_for_open_deletes`] before another writer may reuse the key.
    pub async fn delete_if_matching(
        &self,
        key: &str,
        priority: Priority,
        is_expected: impl Fn(&Bytes) -> bool,
    ) -> Result<()> {
        let object = self.find_versioned_object(key, priority).await?;
        let Some((_, version)) = object.filter(|(contents, _)| is_expected(contents)) else {
            return Ok(());
        };
        let (Some(client), Some(e_tag)) = (&self.bucket_client, version.e_tag) else {
            return self.delete_many(&[key.to_owned()], priority).await;
        };
        let send = || {
            let (client, path, e_tag) = (client.clone(), key.to_owned(), e_tag.clone());
            let attempt = async move { client.delete_object(&path, &e_tag).await };
            self.late_writes.clone().track_delete(key.into(), attempt)
        };
        let (description, body_size) = (("DELETE", key), BodySize::default());
        let request = Request { description, priority, body_size, is_hedgeable: false };
        match self.writes.execute_request(request, None, send).await {
            // The object is gone, or has other contents.
            Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::AlreadyExists) => {
                Ok(())
            }
            result => result,
        }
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
