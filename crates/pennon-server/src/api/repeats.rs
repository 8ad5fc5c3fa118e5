//! Admits the repeat of a write whose table has been dropped, replaced or renamed since it landed.
//!
//! The repeat then runs as an ordinary write to that table. It cannot land again, and the catalog
//! gives it the first outcome only if its digest matches. A request that has not landed is recorded
//! as rejected, since its table may return.

use std::{fmt::Display, sync::Arc};

use pennon_core::{
    Error, ErrorKind, Permission, Result, TableDefinition, TableId, TableName, TransactionId, error,
};
use pennon_proto::catalog::{LandedCommit, UNRESOLVED_TABLE_ID};

use super::{Services, auth::Principal};

/// Call it before a request is refused with `error` for its table, key or size. Afterwards the
/// transaction has an outcome, which may be an earlier one, so no delayed copy of it can land.
/// Returns the catalog's error, or `None` if the transaction has landed on `table_id`.
pub async fn record_refusal(
    services: &Services,
    transaction_id: TransactionId,
    table_id: Option<TableId>,
    error: &Error,
) -> Result<Option<Error>> {
    let table_id = table_id.unwrap_or(UNRESOLVED_TABLE_ID);
    match services.cluster.catalog.reject(transaction_id, table_id, error.clone()).await {
        Err(cause) if cause.kind.is_transient() => Err(cause),
        outcome => Ok(outcome.err()),
    }
}

/// The permanent error of a check that precedes a command. The catalog must get it as the command's
/// `refusal`, so that a repeat gets the first outcome and no delayed copy lands.
pub fn extract_refusal(check_result: Result<()>) -> Result<Option<Error>> {
    match check_result {
        Err(error) if error.kind.is_transient() => Err(error),
        result => Ok(result.err()),
    }
}

/// Returns whether `id` is known not to have landed. If `principal` has a write grant, a permanent
/// `error` is recorded first, so that no attempt with `id` lands later, on any node.
///
/// A key that may only read decides nothing for other keys. Its own attempts are all refused, since
/// a grant never changes.
pub async fn confirm_refusal(
    services: &Services,
    principal: &Principal,
    id: TransactionId,
    error: &Error,
) -> bool {
    if !error.kind.is_transient()
        && services.authorizer.has_write_grant(principal)
        && record_refusal(services, id, None, error).await.is_err()
    {
        return false;
    }
    let catalog = &services.cluster.catalog;
    let own_id = services.authorizer.scope_transaction_id(principal, id);
    // A key's own id that has not been admitted may count as forgotten.
    catalog.may_have_landed(id).await == Ok(false)
        && (own_id == id
            || catalog.admit_transaction(own_id).await.is_ok()
                && catalog.may_have_landed(own_id).await == Ok(false))
}

/// Checks the permission of a write that names its table by id.
pub async fn authorize_write(
    services: &Services,
    principal: &Principal,
    table_id: TableId,
    transaction_id: TransactionId,
) -> Result<()> {
    match services.authorizer.authorize_table(principal, table_id, Permission::Write).await {
        // The table may be undropped, or renamed back into the key's namespace.
        Err(error)
            if matches!(error.kind, ErrorKind::TableNotFound | ErrorKind::PermissionDenied)
                && services.authorizer.has_write_grant(principal) =>
        {
            record_refusal(services, transaction_id, Some(table_id), &error).await?;
            let commit = services.cluster.catalog.find_transaction(transaction_id).await?;
            let Some(commit) = commit.filter(|it| it.table_id == table_id) else {
                return Err(error);
            };
            let rejection_kind = commit.rejection_kind;
            let result = authorize_repeat(services, principal, commit).map(drop);
            result.map_err(|cause| {
                rejection_kind.map_or(cause, |kind| restate_rejection(kind, error))
            })
        }
        result => result.map(drop),
    }
}

/// Returns [`LandedCommit::table`].
pub fn authorize_repeat(
    services: &Services,
    principal: &Principal,
    commit: LandedCommit,
) -> Result<(TableName, Arc<TableDefinition>)> {
    let is_writable = |name: &TableName| {
        services.authorizer.check_namespace(principal, &name.namespace, Permission::Write).is_ok()
    };
    commit.table.filter(|(name, _)| is_writable(name)).ok_or_else(|| {
        build_unmatched_error("its table was deregistered, or the API key may not write to it")
    })
}

/// For the repeat of a rejected write that cannot be matched with its table, and would get `error`.
/// The first message may quote a key, so only its `kind` is given.
pub fn restate_rejection(kind: ErrorKind, error: Error) -> Error {
    match error.kind == kind {
        true => error,
        false => Error::new(kind, format!("the transaction was rejected earlier, and now {error}")),
    }
}

/// Any definite error would tell the client that its write never lands.
pub fn build_unmatched_error(cause: impl Display) -> Error {
    error!(
        OutcomeUnknown,
        "a write with this transaction id has landed, and cannot be matched with this request: {cause}"
    )
}
