//! Recognizes the repeat of a `version/create` or of a batch. These routes take no transaction id,
//! but a staged manifest's key is unique, so the id of its commit derives from that key.

use futures::future::try_join_all;
use pennon_core::{Error, ErrorKind, Result, TransactionId, Version, error};
use xxhash_rust::xxh3::xxh3_128;

use super::{LanceCommitter, commit::StagedManifest};

pub(super) fn derive_transaction_id(staged: &StagedManifest, timestamp_ms: u64) -> TransactionId {
    derive_id_from_key(&staged.key, timestamp_ms)
}

fn derive_id_from_key(key: &str, timestamp_ms: u64) -> TransactionId {
    TransactionId::new(timestamp_ms, xxh3_128(key.as_bytes())).mark_as_issued()
}

/// The id of a commit of an earlier release lacks the mark.
fn is_derived_from_key(id: TransactionId, key: &str) -> bool {
    id.mark_as_issued() == derive_id_from_key(key, id.get_timestamp_ms())
}

/// The error for a request whose manifest `key` matches no table of its name, which is `refusal`
/// unless an earlier attempt has landed. A batch lands whole, so one manifest decides it.
pub async fn select_unmatched_error(
    committer: &LanceCommitter,
    key: &str,
    version: Version,
    refusal: Error,
) -> Error {
    match has_key_landed(committer, key, version).await {
        Ok(false) => refusal,
        Ok(true) => error!(
            OutcomeUnknown,
            "an earlier attempt of this request has landed, and now {refusal}"
        ),
        Err(cause) => {
            error!(OutcomeUnknown, "{refusal}, and an earlier attempt may have landed: {cause}")
        }
    }
}

/// Also for a table that has been dropped or deregistered.
async fn has_key_landed(committer: &LanceCommitter, key: &str, version: Version) -> Result<bool> {
    let ids = committer.cluster.catalog.list_transactions_at_key(key.to_owned(), version).await?;
    Ok(ids.into_iter().any(|id| is_derived_from_key(id, key)))
}

/// Call it when the commit of `manifests` has failed with `error`. It succeeds if all have landed.
pub(super) async fn check_repeat(
    committer: &LanceCommitter,
    manifests: &[StagedManifest],
    error: Error,
) -> Result<()> {
    match try_join_all(manifests.iter().map(|staged| has_landed(committer, staged))).await {
        Ok(results) if results.iter().all(|has_landed| *has_landed) => Ok(()),
        Err(cause) if cause.kind.is_transient() && !error.kind.is_transient() => Err(error!(
            OutcomeUnknown,
            "{error}, perhaps by an earlier attempt of this request: {cause}"
        )),
        _ => Err(error),
    }
}

async fn has_landed(committer: &LanceCommitter, staged: &StagedManifest) -> Result<bool> {
    let delta = match committer.tables.open_delta(staged.table_id, staged.version).await {
        Ok(delta) if delta.estimate_load_bytes() == 0 => delta,
        Err(error) if error.kind != ErrorKind::TableNotFound => return Err(error),
        _ => return has_key_landed(committer, &staged.key, staged.version).await,
    };
    let id = delta.find_loaded_delta().map(|delta| delta.transaction_id);
    Ok(id.is_some_and(|id| is_derived_from_key(id, &staged.key)))
}
