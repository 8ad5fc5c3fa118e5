//! PUT, multipart uploads and DELETE: each goes to the catalog, creates a new object, or is refused.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use pennon_core::{DataFile, Error, ErrorKind, Result, Version, ensure, error};
use pennon_proto::catalog::Command;
use pennon_store::{Priority, Store};
use pennon_transport::run_detached;
use tokio::time::Instant;

use super::{caller::Caller, digests::compute_multipart_e_tag, read::compute_e_tag};
use crate::{
    lance_commit::{
        StagedManifest, check_index_source, commit_built_segment, commit_staged_manifests,
        is_index_file, stage_manifest,
    },
    lance_files::{ObjectPath, TagFile, format_staging_e_tag},
    pages::{UploadContents, UploadPart},
    runtime::MemoryClass,
};

/// The limit on one PUT or one part, and on a manifest.
pub(super) const MAX_UPLOAD_BYTES: usize = 128 << 20;
/// Lance copies a transaction of up to this size into its manifest, so nothing reads its file.
const MAX_INLINE_TRANSACTION_BYTES: usize = 20 << 20;
const MAX_TAG_FILE_BYTES: usize = 4 << 10;
/// How long a failed completion can be repeated, and the store keeps its manifest. Lance retries for 180 s.
const COMPLETION_RETRY_WINDOW: Duration = Duration::from_secs(300);

/// Returns the ETag. `is_create_only` is `If-None-Match: *`.
pub(super) async fn put_object(
    caller: &Caller,
    key: &str,
    data: Bytes,
    is_create_only: bool,
) -> Result<String> {
    let (services, handle) = (&caller.services, caller.get_writer()?);
    let e_tag = compute_e_tag(caller, key, data.len() as u64);
    let describe_manifest = |version: Version, key: String| StagedManifest {
        table_id: caller.info.id,
        version,
        key,
        node_id: services.cluster.info.id,
    };
    match caller.parse_path(key)? {
        ObjectPath::StagedManifest(version) => {
            stage_manifest(
                &services.committer,
                handle,
                &describe_manifest(version, key.into()),
                data,
                false,
            )
            .await?;
            return Ok(format_staging_e_tag(services.cluster.info.id));
        }
        ObjectPath::Manifest(_) if let Some(build) = caller.find_index_build()? => {
            commit_built_segment(&services.committer, build, data).await?;
        }
        // A client that was opened without the namespace commits by creating the final manifest.
        ObjectPath::Manifest(version) => {
            let staged = describe_manifest(version, format!("{key}-{}", uuid::Uuid::new_v4()));
            stage_manifest(&services.committer, handle, &staged, data, true).await?;
            caller.read_current_info().await?;
            commit_staged_manifests(
                &services.committer,
                vec![staged],
                caller.principal.create_caller(),
            )
            .await?;
        }
        ObjectPath::Tag(tag) => {
            let version = put_tag(caller, tag, &data, is_create_only).await?;
            return Ok(compute_e_tag(caller, key, version.0));
        }
        ObjectPath::Transaction if data.len() <= MAX_INLINE_TRANSACTION_BYTES => {}
        ObjectPath::Transaction => {
            delete_own_transaction(caller, key).await?;
            create_object(caller, key, &data).await?;
        }
        ObjectPath::ClientFile => {
            create_object(caller, key, &data).await?;
            let contents = UploadContents::Whole(data.clone());
            let fill_rows = fill_rows(caller, key, data.len() as u64, contents);
            tokio::join!(fill_rows, services.pages.fill_object(caller.info.id, key, data));
        }
        _ => return Err(build_unwritable_error(key)),
    }
    Ok(e_tag)
}

async fn create_object(caller: &Caller, key: &str, data: &Bytes) -> Result<()> {
    let put = caller.services.store.put_if_absent(key, data.clone(), Priority::Demand);
    put.await.map_err(|error| convert_creation_error(key, error))?;
    delete_late_index_file(caller, key).await?;
    caller.get_writer()?.record_upload(&caller.services.committer, key, data.len() as u64);
    Ok(())
}

/// Deletes the new object at `key`, and fails, if it belongs to an index build that can no longer
/// commit. It may hold purged rows, and a purge deletes only the files that precede its start.
async fn delete_late_index_file(caller: &Caller, key: &str) -> Result<()> {
    let (services, newest_version) = (&caller.services, caller.get_writer()?.get_newest_version());
    let check_build = async {
        match newest_version {
            _ if !is_index_file(key) || caller.find_index_build()?.is_some() => Ok(()),
            Some(version) => check_index_source(&services.committer, caller.info.id, version).await,
            None => Ok(()),
        }
    };
    let result = Box::pin(check_build).await;
    if result.is_err() {
        services.store.delete_many(&[key.to_owned()], Priority::Demand).await?;
    }
    result
}

/// Each attempt of a Lance commit uploads its transaction at the same `key`, and a rebase changes it.
async fn delete_own_transaction(caller: &Caller, key: &str) -> Result<()> {
    if caller.get_writer()?.has_uploaded_transaction(key) {
        caller.services.store.delete_many(&[key.to_owned()], Priority::Demand).await?;
    }
    Ok(())
}

/// The path below `data/`, if `key` is a data file.
pub(super) fn find_data_path<'a>(caller: &Caller, key: &'a str) -> Option<&'a str> {
    key.strip_prefix(&caller.info.location)?.strip_prefix("/data/")
}

/// Caches the rows of a client's file that the store has just created.
async fn fill_rows(caller: &Caller, key: &str, size_bytes: u64, contents: UploadContents) {
    let (services, table_id) = (&caller.services, caller.info.id);
    let parse_path = |path| services.cluster.create_file_namer(table_id).parse_file_name(path).ok();
    if let Some((id, location, _)) = find_data_path(caller, key).and_then(parse_path) {
        let file = DataFile { id, location, size_bytes, lance_metadata: Bytes::new() };
        services.pages.fill_uploaded_rows(table_id, file, contents).await;
    }
}

/// Returns the store's id of the part with `index`, which counts from 0.
pub(super) async fn put_part(
    caller: &Caller,
    key: &str,
    upload_id: &str,
    index: usize,
    data: Bytes,
) -> Result<String> {
    let (store, pages) = (&caller.services.store, &caller.services.pages);
    let part_id = store.put_part(key, upload_id, index, data.clone(), Priority::Demand).await?;
    if find_data_path(caller, key).is_some() {
        let part = UploadPart::new(caller.info.id, key, upload_id, index, &part_id);
        pages.cache_upload_part(part, data).await;
    }
    Ok(part_id)
}

async fn put_tag(caller: &Caller, tag: &str, data: &[u8], is_create_only: bool) -> Result<Version> {
    ensure!(
        data.len() <= MAX_TAG_FILE_BYTES,
        LimitExceeded,
        "the file of tag {tag:?} has over {MAX_TAG_FILE_BYTES} bytes"
    );
    let TagFile { branch, version, metadata, .. } = serde_json::from_slice(data)
        .map_err(|cause| error!(InvalidInput, "the file of tag {tag:?} is malformed: {cause}"))?;
    ensure!(branch.is_none(), Unsupported, "branches are not supported");
    ensure!(metadata.is_empty(), Unsupported, "tag metadata is not supported");
    let (table_id, tag) = (caller.info.id, tag.to_owned());
    let command = match !caller.read_current_info().await?.tags.contains_key(&tag) || is_create_only
    {
        true => Command::CreateTag { table_id, tag, version },
        false => Command::UpdateTag { table_id, tag, version },
    };
    caller.services.cluster.catalog.execute(command).await.map(|_| version)
}

/// Checks that the caller may upload `key` in parts.
pub(super) fn check_multipart_key(caller: &Caller, key: &str) -> Result<()> {
    caller.get_writer()?;
    match caller.parse_path(key)? {
        ObjectPath::ClientFile | ObjectPath::StagedManifest(_) | ObjectPath::Transaction => Ok(()),
        _ => Err(build_unwritable_error(key)),
    }
}

/// Returns the id of a new multipart upload.
pub(super) async fn create_upload(caller: &Caller, key: &str) -> Result<String> {
    check_multipart_key(caller, key)?;
    // S3 refuses a conditional completion if the key was deleted after the upload's creation.
    if matches!(caller.parse_path(key)?, ObjectPath::Transaction) {
        delete_own_transaction(caller, key).await?;
    }
    caller.services.store.create_multipart(key, Priority::Demand).await
}

/// Returns the ETag.
pub(super) async fn complete_upload(
    caller: &Arc<Caller>,
    key: &str,
    upload_id: &str,
    part_ids: Vec<String>,
) -> Result<String> {
    check_multipart_key(caller, key)?;
    // As on S3, a client that lost the reply may repeat the completion.
    let completion_id = blake3::hash(format!("{key:?} {upload_id:?} {part_ids:?}").as_bytes());
    let handle = caller.get_writer()?;
    let name_part =
        |(index, id): (_, &String)| UploadPart::new(caller.info.id, key, upload_id, index, id);
    let parts = UploadContents::Parts(part_ids.iter().enumerate().map(name_part).collect());
    let mut completion = handle.get_upload_completion(completion_id).lock_owned().await;
    if let Some(e_tag) = &completion.e_tag {
        return Ok(e_tag.clone());
    }
    if !completion.is_stored {
        // A repeat could not tell the object of a cancelled request from that of another upload.
        let (caller, key, upload_id) = (caller.clone(), key.to_owned(), upload_id.to_owned());
        completion = run_detached(async move {
            create_from_parts(&caller, &key, &upload_id, part_ids, &mut completion.sent_at).await?;
            completion.is_stored = true;
            Ok(completion)
        })
        .await?;
    }
    let is_manifest = matches!(caller.parse_path(key)?, ObjectPath::StagedManifest(_));
    let result = match is_manifest {
        true => stage_stored_manifest(caller, key).await,
        false => record_stored_file(caller, key, parts).await,
    };
    match &result {
        Ok(e_tag) => completion.e_tag = Some(e_tag.clone()),
        Err(error) if error.kind.is_transient() => return result,
        Err(_) => {}
    }
    if is_manifest {
        delete_stored_manifest(&caller.services.store, key).await;
    }
    result
}

async fn create_from_parts(
    caller: &Caller,
    key: &str,
    upload_id: &str,
    part_ids: Vec<String>,
    sent_at: &mut Option<Instant>,
) -> Result<()> {
    let (store, path) = (&caller.services.store, caller.parse_path(key)?);
    let is_repeat = sent_at.is_some_and(|time| time.elapsed() < COMPLETION_RETRY_WINDOW);
    // The completion is conditional, but some stores ignore its condition.
    match store.head(key, Priority::Demand).await {
        Err(error) if error.kind == ErrorKind::NotFound => *sent_at = Some(Instant::now()),
        Err(error) => return Err(error),
        // The object is newer than `sent_at`, and may be that attempt's. After the abort, the
        // completion cannot overwrite it, and succeeds only if it has already taken effect.
        Ok(_) if is_repeat => store.abort_multipart(key, upload_id, Priority::Demand).await?,
        Ok(_) => return Err(build_overwrite_error(key)),
    }
    let expected_e_tag = compute_multipart_e_tag(&part_ids);
    let completion = store.complete_multipart(key, upload_id, part_ids, Priority::Demand);
    let mut result = completion.await.map_err(|error| convert_creation_error(key, error));
    // MinIO refuses the retry of a completion whose reply was lost.
    if result.is_err()
        && let Ok(Some(e_tag)) = store.read_e_tag(key, Priority::Demand).await
        && expected_e_tag.as_deref() == Some(e_tag.trim_matches('"'))
    {
        result = Ok(());
    }
    // The client may never repeat a completion that fails or is cancelled.
    if matches!(path, ObjectPath::StagedManifest(_)) {
        // The store may have applied an attempt whose reply was lost. A repeat needs that object.
        if result.as_ref().is_err_and(|error| !error.kind.is_transient()) {
            delete_stored_manifest(store, key).await;
        }
        let (store, key) = (store.clone(), key.to_owned());
        tokio::spawn(async move {
            tokio::time::sleep(COMPLETION_RETRY_WINDOW).await;
            Box::pin(delete_stored_manifest(&store, &key)).await;
        });
    }
    result
}

/// Returns the ETag.
async fn record_stored_file(caller: &Caller, key: &str, parts: UploadContents) -> Result<String> {
    let services = &caller.services;
    delete_late_index_file(caller, key).await?;
    let size_bytes = match caller.parse_path(key)? {
        ObjectPath::Transaction => services.pages.read_object_info(key).await?.size_bytes,
        _ => services.pages.get_object_size(caller.info.id, key).await?,
    };
    caller.get_writer()?.record_upload(&services.committer, key, size_bytes);
    fill_rows(caller, key, size_bytes, parts).await;
    Ok(compute_e_tag(caller, key, size_bytes))
}

/// Returns the ETag.
async fn stage_stored_manifest(caller: &Caller, key: &str) -> Result<String> {
    let services = &caller.services;
    let size_bytes = services.pages.read_object_info(key).await?.size_bytes;
    ensure!(
        size_bytes <= MAX_UPLOAD_BYTES as u64,
        LimitExceeded,
        "the manifest has {size_bytes} bytes, and the limit is {MAX_UPLOAD_BYTES}"
    );
    let _reservation =
        services.runtime.memory.reserve(MemoryClass::Request, size_bytes as usize).await?;
    put_object(caller, key, services.store.get(key, Priority::Demand).await?, false).await
}

async fn delete_stored_manifest(store: &Store, key: &str) {
    if let Err(error) = store.delete_many(&[key.to_owned()], Priority::Demand).await {
        tracing::warn!(key, %error, "cannot delete a staged manifest");
    }
}

/// Deletes only tags. A client also removes the files of its failed commit: those requests
/// succeed, and leave the files to Pennon's cleanup, which knows what versions need.
pub(super) async fn delete_object(caller: &Caller, key: &str) -> Result<()> {
    let handle = caller.get_writer()?;
    match caller.parse_path(key)? {
        ObjectPath::Tag(tag) => {
            caller.read_current_info().await?;
            let command = Command::DeleteTag { table_id: caller.info.id, tag: tag.into() };
            caller.services.cluster.catalog.execute(command).await.map(drop)
        }
        ObjectPath::StagedManifest(_) | ObjectPath::Transaction => Ok(()),
        ObjectPath::ClientFile if handle.has_uncommitted_upload(key) => Ok(()),
        _ => Err(error!(
            PermissionDenied,
            "{key:?} cannot be deleted: Pennon removes old versions and their files itself, after the table's retention period"
        )),
    }
}

/// Refuses a bulk delete that names a tag and any other key, as Lance's removal of a whole directory does.
/// It cannot remove the table, and must not release the table's tagged versions either.
pub(super) fn check_bulk_delete<'a>(
    caller: &Caller,
    keys: impl Iterator<Item = &'a str>,
) -> Result<()> {
    let paths: Vec<_> = keys.filter_map(|key| caller.parse_path(key).ok()).collect();
    ensure!(
        !(paths.iter().any(|path| matches!(path, ObjectPath::Tag(_)))
            && paths.iter().any(|path| !matches!(path, ObjectPath::Tag(_)))),
        PermissionDenied,
        "files cannot be deleted, so the tags of this request are kept too; drop the table through its namespace"
    );
    Ok(())
}

fn convert_creation_error(key: &str, error: Error) -> Error {
    if error.kind == ErrorKind::AlreadyExists { build_overwrite_error(key) } else { error }
}

fn build_overwrite_error(key: &str) -> Error {
    error!(AlreadyExists, "{key:?} exists, and objects cannot be overwritten")
}

fn build_unwritable_error(key: &str) -> Error {
    error!(
        PermissionDenied,
        "{key:?} cannot be written: the gateway accepts new data, deletion and index files, manifests and tags, but no branches or detached versions"
    )
}
