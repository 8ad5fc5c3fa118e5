//! Listings of objects and of unfinished multipart uploads.
//!
//! They omit a key that [`parse_key`] refuses, such as the directory marker `data/` of a console.
//! Pennon can neither write nor read such an object, so it is always another program's.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::TryStreamExt;
use object_store::ObjectStore;
use pennon_core::Result;

use crate::bucket_requests::{Page, Query};
use crate::executor::{BodySize, Request};
use crate::store::{MAX_KEY_COUNT, parse_key};
use crate::{ObjectInfo, Priority, Store};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MultipartUploadInfo {
    pub key: String,
    pub upload_id: String,
    /// Unix time.
    pub started_at_ms: u64,
}

impl Store {
    /// All objects whose key starts with the string `prefix`, in key order.
    pub async fn list(&self, prefix: &str, priority: Priority) -> Result<Vec<ObjectInfo>> {
        self.list_objects(prefix, None, usize::MAX, priority).await
    }

    /// The first 1,000 or fewer of them after the key `start_after`. Empty at the end.
    pub async fn list_page(
        &self,
        prefix: &str,
        start_after: Option<&str>,
        priority: Priority,
    ) -> Result<Vec<ObjectInfo>> {
        self.list_objects(prefix, start_after, 1, priority).await
    }

    /// The directories straight below `prefix`, which ends with a slash. Their names do not.
    pub async fn list_directories(&self, prefix: &str, priority: Priority) -> Result<Vec<String>> {
        let keys = match &self.bucket_client {
            Some(client) => {
                let send = |mut query: Query| {
                    let client = client.clone();
                    query.push(("prefix", prefix.to_owned()));
                    async move { client.list_common_prefixes(query).await }
                };
                self.collect_pages(("LIST", prefix), Vec::new(), usize::MAX, priority, send, |_| {
                    true
                })
                .await?
            }
            None => self.list(prefix, priority).await?.into_iter().map(|it| it.key).collect(),
        };
        let get_directory = |key: &String| {
            let (name, _) = key.strip_prefix(prefix)?.split_once('/')?;
            Some(format!("{prefix}{name}"))
        };
        let mut directories = Vec::from_iter(keys.iter().filter_map(get_directory));
        directories.dedup();
        Ok(directories)
    }

    /// The unfinished uploads whose key starts with `prefix`. MinIO lists none unless `prefix` is
    /// empty or a whole key, so this lists the bucket's until the store has shown that it takes a prefix.
    pub async fn list_multipart_uploads(
        &self,
        prefix: &str,
        priority: Priority,
    ) -> Result<Vec<MultipartUploadInfo>> {
        let Some(client) = &self.bucket_client else { return Ok(Vec::new()) };
        let list_uploads = async |prefix: &str, is_filtered: bool, min_count: usize| {
            let send = |mut query: Query| {
                let client = client.clone();
                query.extend(is_filtered.then(|| ("prefix", prefix.to_owned())));
                async move { client.list_uploads(query).await }
            };
            let is_listed = |upload: &MultipartUploadInfo| {
                upload.key.starts_with(prefix) && parse_key(&upload.key).is_ok()
            };
            let description = ("ListMultipartUploads", prefix);
            self.collect_pages(description, Vec::new(), min_count, priority, send, is_listed).await
        };
        if client.has_upload_prefixes.load(Relaxed) {
            return list_uploads(prefix, true, usize::MAX).await;
        }
        let mut uploads = list_uploads("", false, usize::MAX).await?;
        if let Some((directory, _)) = uploads.iter().find_map(|it| it.key.rsplit_once('/')) {
            let has_prefixes = !list_uploads(&format!("{directory}/"), true, 1).await?.is_empty();
            client.has_upload_prefixes.fetch_or(has_prefixes, Relaxed);
        }
        uploads.retain(|upload| upload.key.starts_with(prefix));
        Ok(uploads)
    }

    async fn list_objects(
        &self,
        prefix: &str,
        start_after: Option<&str>,
        min_count: usize,
        priority: Priority,
    ) -> Result<Vec<ObjectInfo>> {
        let send = |mut query: Query| {
            let (client, backend) = (self.bucket_client.clone(), self.backend.clone());
            let prefix = prefix.to_owned();
            async move {
                let Some(client) = client else {
                    return list_by_filter(backend, &prefix, query).await;
                };
                query.push(("prefix", prefix));
                client.list_objects(query).await
            }
        };
        let query = start_after.map(build_start_query).unwrap_or_default();
        let is_listed = |object: &ObjectInfo| parse_key(&object.key).is_ok();
        self.collect_pages(("LIST", prefix), query, min_count, priority, send, is_listed).await
    }

    /// Requests pages until they hold `min_count` listed entries. A page may be empty before the end.
    async fn collect_pages<T, F>(
        &self,
        description: (&'static str, &str),
        mut query: Query,
        min_count: usize,
        priority: Priority,
        send: impl Fn(Query) -> F,
        is_listed: impl Fn(&T) -> bool,
    ) -> Result<Vec<T>>
    where
        T: Send + 'static,
        F: Future<Output = object_store::Result<Page<T>>> + Send + 'static,
    {
        let mut entries = Vec::new();
        loop {
            let request = Request {
                description,
                priority,
                body_size: BodySize::new(1 << 20),
                is_hedgeable: true,
            };
            let page = self.reads.execute_request(request, None, || send(query.clone())).await?;
            entries.extend(page.entries.into_iter().filter(&is_listed));
            match page.continuation {
                Some(continuation) if entries.len() < min_count => query = continuation,
                _ => return Ok(entries),
            }
        }
    }
}

fn build_start_query(start_after: &str) -> Query {
    vec![("start-after", start_after.to_owned())]
}

/// For the stores of tests, which list by directory and in any order.
async fn list_by_filter(
    backend: Arc<dyn ObjectStore>,
    prefix: &str,
    query: Query,
) -> object_store::Result<Page<ObjectInfo>> {
    let start_after = query.first().map(|(_, key)| key);
    let mut entries: Vec<ObjectInfo> = backend.list(None).map_ok(Into::into).try_collect().await?;
    entries.retain(|object| object.key.starts_with(prefix) && Some(&object.key) > start_after);
    entries.sort_by(|left, right| left.key.cmp(&right.key));
    let continuation =
        (entries.len() > MAX_KEY_COUNT).then(|| build_start_query(&entries[MAX_KEY_COUNT - 1].key));
    entries.truncate(MAX_KEY_COUNT);
    Ok(Page { entries, continuation })
}
