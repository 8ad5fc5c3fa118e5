//! Recognizes the repeat of a `version/create` or of a batch. These routes take no transaction id,
//! but a staged manifest's key is unique, so the id of its commit derives from that key.

use futures::future::try_join_all;
use pennon_core::{Error, Result, TransactionId, error};
use xxhash_rust::xxh3::xxh3_128;

use super::{LanceCommitter, commit::StagedManifest};

pub(super) fn derive_transaction_id(staged: &StagedManifest, timestamp_ms: u64) -> TransactionId {
    TransactionId::new(timestamp_ms, xxh3_128(staged.key.as_bytes()))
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
    let delta = committer.tables.get_delta(staged.table_id, staged.version).await?;
    let id = delta.map(|delta| delta.transaction_id);
    Ok(id.is_some_and(|id| id == derive_transaction_id(staged, id.get_timestamp_ms())))
}
