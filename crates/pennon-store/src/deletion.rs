//! Bulk deletes. S3 answers 200 to one in which some keys failed, so each key has its own outcome.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, stream};
use object_store::path::Path;
use parking_lot::Mutex;
use pennon_core::{Error, Result};

use crate::error::is_throttling;
use crate::executor::{BodySize, Request};
use crate::store::{MAX_KEY_COUNT, parse_key};
use crate::{Priority, Store};

/// The timeout allows the store as long for each key as for a body of this size.
const BODY_BYTES_PER_KEY: u64 = 16 << 10;

/// An object that may still exist.
#[derive(Clone, Debug)]
pub struct FailedDelete {
    pub key: String,
    pub error: Error,
}

impl Store {
    /// As [`Self::try_delete_many`], with the error of the first key that failed.
    pub async fn delete_many(&self, keys: &[String], priority: Priority) -> Result<()> {
        let failures = self.try_delete_many(keys, priority).await;
        failures.into_iter().next().map_or(Ok(()), |failure| Err(failure.error))
    }

    /// Deletes 1,000 objects with each request, and retries only the keys that fail. Returns those
    /// whose deletion the store has not confirmed. A missing object counts as deleted.
    pub async fn try_delete_many(&self, keys: &[String], priority: Priority) -> Vec<FailedDelete> {
        let mut failures = Vec::new();
        for keys in keys.chunks(MAX_KEY_COUNT) {
            let mut paths = BTreeSet::new();
            for key in keys {
                match parse_key(key) {
                    Ok(path) => _ = paths.insert(path),
                    Err(error) => failures.push(FailedDelete { key: key.clone(), error }),
                }
            }
            failures.extend(self.delete_paths(paths, priority).await);
        }
        failures
    }

    async fn delete_paths(&self, paths: BTreeSet<Path>, priority: Priority) -> Vec<FailedDelete> {
        let Some(first_path) = paths.first().cloned() else { return Vec::new() };
        let body_size = BodySize::new(paths.len() as u64 * BODY_BYTES_PER_KEY);
        let remaining_paths = Arc::new(Mutex::new(paths));
        let send = || {
            let paths = stream::iter(remaining_paths.lock().clone()).map(Ok).boxed();
            let (mut results, remaining_paths) =
                (self.backend.delete_stream(paths), remaining_paths.clone());
            self.late_writes.clone().track_attempt(first_path.clone(), async move {
                let mut outcome = Ok(());
                while let Some(result) = results.next().await {
                    match result {
                        Ok(path) => _ = remaining_paths.lock().remove(&path),
                        // The limits must adapt, whatever else has failed.
                        Err(cause) if is_throttling(&cause) => outcome = Err(cause),
                        Err(cause) => outcome = outcome.and(Err(cause)),
                    }
                }
                outcome
            })
        };
        let description = ("DELETE", first_path.as_ref());
        let request = Request { description, priority, body_size, is_hedgeable: false };
        let Err(error) = self.writes.execute_request(request, None, send).await else {
            return Vec::new();
        };
        let paths = std::mem::take(&mut *remaining_paths.lock());
        paths
            .into_iter()
            .map(|path| FailedDelete { key: path.into(), error: error.clone() })
            .collect()
    }
}
