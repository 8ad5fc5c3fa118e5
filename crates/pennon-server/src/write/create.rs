//! Creates a table under a hidden name, commits version 1, and then gives the table its name. Only
//! that last step is visible, and the catalog drops a table that never reaches it.
//!
//! Each of the three steps has its own transaction id, derived from the request's. A repeat thus
//! gets the first outcome of each step, whatever has since happened to the name or the table.

use std::{fmt::Display, sync::Arc};

use bytes::Bytes;
use futures::{FutureExt, Stream, TryFutureExt};
use pennon_core::{
    CommitRequest, Error, ErrorKind, Intent, RequestDigest, Result, TableId, TransactionId,
    WriteIntent, error,
};
use pennon_proto::{
    catalog::{Command, CommandOptions, Inheritance},
    service::{CreateTableRequest, CreatedTable},
};
use pennon_rows::write_ipc_stream;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{Caller, Transaction, Writer, input::Input, staging::FileStager};
use crate::{pages::Schemas, runtime::UploadingTask};

/// Asks a creation to replace the table that has its name.
pub struct Overwrite {
    /// The new table keeps this key, unless it lacks the column or names another key.
    pub old_primary_key: Option<String>,
    /// If false, the creation fails with `AlreadyExists` unless the name is free.
    pub may_replace: bool,
}

pub async fn create_table(
    writer: &Arc<Writer>,
    request: CreateTableRequest,
    caller: Caller,
) -> Result<CreatedTable> {
    let transaction =
        Transaction::new(&writer.cluster.catalog, request.transaction_id, caller, None);
    let input = Input::from_buffer(request.data.clone(), &writer.runtime.memory);
    create_table_from_input(writer, &transaction, request, None, None, input).await
}

/// As [`create_table`], with the Arrow IPC stream `chunks` instead of `request.data`. Call it on the
/// background threads. With `expected_table_id`, it replaces only that table. The schema of the result
/// lacks an inherited key.
pub async fn create_table_from_stream<E: Display>(
    writer: &Arc<Writer>,
    transaction: &Transaction,
    request: CreateTableRequest,
    overwrite: Option<Overwrite>,
    expected_table_id: Option<TableId>,
    chunks: impl Stream<Item = Result<Bytes, E>> + Send + 'static,
) -> Result<CreatedTable> {
    let input = transaction.supervise(writer.open_input(chunks)).await?;
    create_table_from_input(writer, transaction, request, overwrite, expected_table_id, input).await
}

async fn create_table_from_input(
    writer: &Arc<Writer>,
    transaction: &Transaction,
    request: CreateTableRequest,
    overwrite: Option<Overwrite>,
    expected_table_id: Option<TableId>,
    mut input: Input,
) -> Result<CreatedTable> {
    let CreateTableRequest { name, transaction_id, primary_key, retention_s, .. } = request;
    let schema = &*input.decode_schema()?;
    // An inherited key is not hashed, because the old table may have changed before a repeat.
    let key_hash = primary_key.as_ref().map_or(0, |key| xxh3_64(key.as_bytes()));
    let parameter_hash = xxh3_64_with_seed(&write_ipc_stream(schema, &[])?, key_hash);
    let is_overwrite = overwrite.as_ref().is_some_and(|it| it.may_replace);
    // `is_overwrite` depends on the API key, which may differ between the attempts of a request.
    let alias = overwrite.is_some().then(|| {
        RequestDigest::from_request(&("overwrite", &name, retention_s, expected_table_id))
    });
    let definition = Arc::new(pennon_lance::build_definition(schema, primary_key.as_deref())?);
    let inherits_key = definition.primary_key.is_none();
    let inherited_key = overwrite.and_then(|it| it.old_primary_key);
    let inherited_key = inherited_key.filter(|key| inherits_key && schema.index_of(key).is_ok());
    let (schemas, schema_hash) = (Arc::new(Schemas::new(&definition)?), definition.schema_hash);

    let catalog = &writer.cluster.catalog;
    // A purge of the table that has the name waits for this write, and then drops the staged table.
    let _task_guard = (catalog.read_metadata(|it| it.table_ids.get(&name).copied()))
        .map(|id| writer.runtime.uploading_tasks.start_task((id, UploadingTask::Write)));
    let execute_step = |step_id: TransactionId, command| async move {
        // The namespace may have passed to another tenant, which revoked the caller's key.
        transaction.get_caller().refresh_grants(catalog).await?;
        transaction.check_caller()?;
        let inheritance = Some(Inheritance { inherits_key, retention_s });
        let options = CommandOptions { alias, inheritance, ..CommandOptions::default() };
        let result =
            catalog.execute_with_options(step_id, command, options).await.map_err(|error| {
                let message =
                    error.message.replace(&step_id.to_string(), &transaction_id.to_string());
                Error { message, ..error }
            });
        result?.into_table()
    };
    let command =
        Command::StageTable { name: name.clone(), retention_s, is_overwrite, expected_table_id };
    let table_id = execute_step(transaction_id.get_staging_id(), command).await?.id;
    transaction.set_operation("create");
    let commit = async {
        input.receive_segment().await?;
        input.start_hashing(writer, transaction, parameter_hash).await?;
        transaction.skip_landed_input(&mut input).await?;
        let build_exists_error = || error!(AlreadyExists, "table {name} already exists");
        let info = writer.cluster.get_table_info(table_id).await?;
        if info.is_created {
            return Err(build_exists_error());
        }
        // An error here is recorded, so a repeat gets its first outcome instead.
        let (definition, schemas) = match &inherited_key {
            Some(key) => {
                let definition = Arc::new(pennon_lance::build_definition(schema, Some(key))?);
                (definition.clone(), Arc::new(Schemas::new(&definition)?))
            }
            None => (definition, schemas.clone()),
        };
        let stager = FileStager {
            writer,
            info: &info,
            schemas: &schemas,
            // The export of version 1 would copy a file out of a shared object, and so would a merge.
            may_share_object: false,
            is_append: true,
        };
        let (staged, _memory) = stager.stage_input(&mut input, false).await?;
        let (fragments, written_keys) = (staged.fragments, staged.keys);
        let mut write = WriteIntent { fragments, written_keys, ..WriteIntent::default() };
        write.compress_keys();
        let request = CommitRequest {
            transaction_id,
            table_id,
            intent: Intent::Create { definition, write },
        };
        transaction.submit(request).await.map_err(|error| match error.kind {
            ErrorKind::AlreadyExists => build_exists_error(),
            _ => error,
        })
    };
    let convert_not_found_error = |error: Error| match (error.kind, expected_table_id) {
        (ErrorKind::TableNotFound, None) => error!(
            Conflict,
            "table {name} was not created, because its namespace was dropped or overwritten during the request, or its upload expired; retry with a new transaction id"
        ),
        _ => error,
    };
    let commit = commit.boxed().or_else(|error| writer.qualify_store_refusal(error).map(Err));
    let result = transaction.run(table_id, transaction.supervise(commit)).await;
    result.map_err(convert_not_found_error)?;
    let command = Command::PublishTable { table_id, is_overwrite, expected_table_id };
    let result = execute_step(transaction_id.get_publishing_id(), command).await;
    if is_overwrite {
        let (metadata, key_hash) =
            (catalog.get_metadata(), transaction.get_caller().get_key_hash());
        crate::cluster::audit::log_change(
            &metadata,
            key_hash,
            "overwrite_table",
            &name.to_string(),
            &result,
        );
    }
    let info = result.map_err(convert_not_found_error)?;
    (writer.fence_new_table)(table_id).await;
    let placement = catalog.read_metadata(|metadata| metadata.placements.get(&table_id).cloned());
    Ok(CreatedTable {
        info: Arc::unwrap_or_clone(info),
        placement: Arc::unwrap_or_clone(placement.unwrap_or_default()),
        schema: schemas.ipc.clone(),
        schema_hash,
    })
}
