//! The table of a write: the one that has the name, or the one on which its first attempt landed.

use std::sync::Arc;

use pennon_core::{
    CommitResult, Error, ErrorKind, Permission, RequestDigest, Result, TableDefinition, TableId,
    TableInfo, TransactionId, ensure, error,
};
use pennon_proto::catalog::LandedCommit;

use super::{call::Call, error::add_retry_hint, versions::get_schemas};
use crate::{
    api::repeats::{authorize_repeat, build_unmatched_error, record_refusal, restate_rejection},
    pages::Schemas,
};

/// `transaction_id` is the client's. See [`Call::resolve_written_table`] for `depends_on_read`.
pub(super) async fn resolve_write_target(
    call: &Call,
    transaction_id: Option<TransactionId>,
    depends_on_read: bool,
) -> Result<TableId> {
    let info = call.resolve_written_table(depends_on_read).await;
    let transaction_id =
        transaction_id.filter(|_| !info.as_ref().is_ok_and(|info| call.is_table_identified(info)));
    match find_landed_table(call, transaction_id, info.as_deref()).await? {
        Some((table_id, ..)) => Ok(table_id),
        None => Ok(info?.id),
    }
}

/// As [`resolve_write_target`], for a request that `parse` interprets with the table's schema.
/// A repeat gets the schema of its commit, since the primary key may have changed.
pub(super) async fn resolve_and_parse_write<T>(
    call: &Call,
    depends_on_read: bool,
    parse: impl Fn(&Schemas) -> Result<T>,
) -> Result<(TableId, T)> {
    let resolve = async {
        let info = call.resolve_written_table(depends_on_read).await?;
        let request = parse(&*get_schemas(call, &info, None).await?)?;
        Result::Ok((info, request))
    };
    let resolved = resolve.await;
    let info = resolved.as_ref().map(|(info, _)| &**info);
    match find_landed_table(call, call.parse_transaction_id()?, info).await? {
        Some((table_id, definition, is_rejected)) => match parse(&Schemas::new(&definition)?) {
            Err(error) if is_rejected => Err(resolved.err().unwrap_or(error)),
            request => Ok((table_id, request.map_err(build_unmatched_error)?)),
        },
        None => resolved.map(|(info, request)| (info.id, request)),
    }
}

/// One attempt of a write, after it has resolved its table.
pub(super) struct WriteAttempt {
    pub transaction_id: TransactionId,
    /// [`Self::resolve_outcome`] sets it to the table of the outcome.
    pub table_id: TableId,
    /// It has no content unless this node has hashed the whole request.
    pub digest: RequestDigest,
}

impl WriteAttempt {
    pub fn new(transaction_id: TransactionId, table_id: TableId) -> Self {
        Self { transaction_id, table_id, digest: RequestDigest::default() }
    }

    /// The outcome to report for `result`. Overlapping attempts of a write by name may resolve
    /// different tables, so the refusal of one does not show that the write never lands.
    pub async fn resolve_outcome(
        &mut self,
        call: &Call,
        result: Result<CommitResult>,
    ) -> Result<CommitResult> {
        let outcome = match result {
            Err(refusal) if !refusal.kind.is_transient() && call.expected_table_id.is_none() => {
                Box::pin(self.resolve_refusal(call, refusal)).await.map_err(|error| {
                    match error.kind {
                        ErrorKind::Unavailable | ErrorKind::Overloaded => error!(
                            OutcomeUnknown,
                            "cannot determine whether another attempt has committed: {error}"
                        ),
                        _ => error,
                    }
                })
            }
            result => result,
        };
        outcome.map_err(|error| add_retry_hint(error, self.transaction_id))
    }

    async fn resolve_refusal(&mut self, call: &Call, refusal: Error) -> Result<CommitResult> {
        let (catalog, id) = (&call.services.cluster.catalog, self.transaction_id);
        if catalog.find_transaction(id).await?.is_none_or(|it| it.table_id == self.table_id) {
            return Err(refusal);
        }
        let info = match call.resolve_table(Permission::Write).await {
            Err(error) if error.kind != ErrorKind::TableNotFound => {
                return Err(error!(
                    OutcomeUnknown,
                    "transaction {id} has an outcome on another table, and {error}"
                ));
            }
            info => info,
        };
        let Some((table_id, ..)) = find_landed_table(call, Some(id), info.as_deref()).await? else {
            return Err(refusal);
        };
        ensure!(
            self.digest.has_content(),
            OutcomeUnknown,
            "transaction {id} has an outcome on another table that had the name {}",
            call.get_table_name()
        );
        self.table_id = table_id;
        // This records nothing. It returns the existing outcome if the digest matches.
        catalog.reject_with_digest(id, table_id, self.digest, refusal).await
    }
}

/// The table of an earlier attempt. The flag tells whether that attempt was rejected.
pub(super) async fn find_landed_table(
    call: &Call,
    transaction_id: Option<TransactionId>,
    resolved_info: Result<&TableInfo, &Error>,
) -> Result<Option<(TableId, Arc<TableDefinition>, bool)>> {
    let catalog = &call.services.cluster.catalog;
    let is_decided = resolved_info
        .is_err_and(|error| error.kind.is_transient() || error.kind == ErrorKind::PermissionDenied);
    let Some(transaction_id) = transaction_id.filter(|_| !is_decided) else { return Ok(None) };
    let recorded_error = match resolved_info {
        Err(error) => {
            record_refusal(&call.services, transaction_id, call.expected_table_id, error).await?
        }
        Ok(_) => None,
    };
    let Some(commit) = catalog.find_transaction(transaction_id).await? else {
        // The first refusal has no table, and its cause may have changed since.
        return recorded_error.map_or(Ok(None), Err);
    };
    let table_id = commit.table_id;
    let only_id =
        resolved_info.ok().filter(|info| call.is_table_identified(info)).map(|info| info.id);
    if call.expected_table_id.or(only_id).is_some_and(|expected_id| expected_id != table_id) {
        return Ok(None);
    }
    let rejection_kind = commit.rejection_kind;
    match (match_repeat(call, commit), rejection_kind, resolved_info) {
        (Err(_), Some(kind), Err(error)) => Err(restate_rejection(kind, error.clone())),
        (Err(_), Some(kind), Ok(_)) => {
            Err(restate_rejection(kind, error!(TableNotFound, "its table has left the name")))
        }
        (definition, ..) => {
            let definition = definition?;
            call.resolved_name.record_first_table(table_id);
            Ok(Some((table_id, definition, rejection_kind.is_some())))
        }
    }
}

fn match_repeat(call: &Call, commit: LandedCommit) -> Result<Arc<TableDefinition>> {
    let table_id = commit.table_id;
    let (name, definition) = authorize_repeat(&call.services, &call.principal, commit)?;
    if call.expected_table_id.is_none() && name != call.get_table_name() {
        // The table was renamed, or else the id is reused for the same rows in another table.
        return Err(build_unmatched_error(format_args!(
            "its table is named {name}; if that is the table of this request, add table_id={table_id}"
        )));
    }
    Ok(definition)
}
