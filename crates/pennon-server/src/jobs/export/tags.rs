//! Changing the tag files of a directory, beside requests that the store applies late.
//!
//! On S3 an ETag is a digest of the contents, so a request that is conditional on a tag's ETag would
//! apply again once the tag has moved back, or has been kept after all. Each change therefore first
//! adds a random mark, which Lance ignores, and is conditional on the marked file. No condition
//! stops the late creation of a tag that has been deleted since, so a new file is a multipart upload.

use bytes::Bytes;
use pennon_core::{
    Result, TableId, Version,
    cleanup_guard::{TAG_MARK_FIELD, format_tag_backup_key},
};
use serde_json::{Map, Value};

use super::Directory;

fn parse_fields(file: &[u8]) -> Map<String, Value> {
    serde_json::from_slice(file).unwrap_or_default()
}

fn encode_fields(fields: Map<String, Value>) -> Bytes {
    Value::Object(fields).to_string().into()
}

impl Directory {
    /// Keeps the other fields of an existing tag, and does not write one that is up to date.
    pub(super) async fn write_tag(
        &self,
        tag: &str,
        version: Version,
        is_new_manifest: bool,
    ) -> Result<()> {
        let key = self.format_tag_key(tag);
        let manifest_size = self.manifests.get(&version).map_or(0, |object| object.size_bytes);
        let file = self.store.get_if_present(&key, self.priority).await?;
        let mut fields = file.as_deref().map(parse_fields).unwrap_or_default();
        let previous_version = fields.insert("version".into(), version.0.into());
        let previous_size = fields.insert("manifestSize".into(), manifest_size.into());
        if fields.remove(TAG_MARK_FIELD).is_none()
            && previous_version == Some(version.0.into())
            && (!is_new_manifest || previous_size == Some(manifest_size.into()))
        {
            return Ok(());
        }
        fields.insert("branch".into(), Value::Null);
        if file.is_none() {
            return self.store.create_object_once(&key, encode_fields(fields), self.priority).await;
        }
        self.mark_tag(&key).await?;
        self.store.replace(&key, encode_fields(fields), self.priority).await
    }

    /// Keeps the first backup of each file. If the deregistration fails, a drop must leave the table as it was registered.
    pub(super) async fn delete_tags(
        &self,
        table_id: TableId,
        is_deleted: impl Fn(&String) -> bool,
    ) -> Result<()> {
        let mut names = self.list_tag_names().await?;
        names.retain(is_deleted);
        for name in names {
            let key = self.format_tag_key(&name);
            let Some(file) = self.store.get_if_present(&key, self.priority).await? else {
                continue;
            };
            let backup_key = format_tag_backup_key(&self.location, table_id, &name);
            self.store.create_missing_object(&backup_key, file, self.priority).await?;
            let mark = self.mark_tag(&key).await?;
            let is_marked = |file: &Bytes| parse_fields(file).get(TAG_MARK_FIELD) == Some(&mark);
            self.store.delete_if_matching(&self.location, &key, self.priority, is_marked).await?;
        }
        Ok(())
    }

    /// Returns the mark.
    async fn mark_tag(&self, key: &str) -> Result<Value> {
        let mark = Value::from(format!("{:032x}", rand::random::<u128>()));
        let add_mark = |file: Option<Bytes>| {
            let mut fields = parse_fields(&file?);
            fields.insert(TAG_MARK_FIELD.into(), mark.clone());
            Some(encode_fields(fields))
        };
        self.store.update_object(key, self.priority, add_mark).await?;
        Ok(mark)
    }
}
