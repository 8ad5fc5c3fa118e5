//! Tables, snapshots and leases.

use pennon_client::{
    FetchedRows, MAX_INLINE_BYTES, RowSelector, WriteOperation, run_as_task, run_computation,
};
use pennon_core::{
    CommitResult, ErrorKind, IndexSummary, Result, RowTtl, TransactionId, Version, error,
};
use pennon_proto::{catalog::VersionRange, service::VersionSelector};
use pyo3::prelude::*;
use serde_json::json;

use crate::{
    arrow_capsules::{ArrowSchema, ArrowTable},
    call::{Attached, Call, convert_error},
    client::{convert_timeout, encode_json},
    conversion::{TickKeys, convert_plain_keys, get_tick_keys, import_row_selector},
    encoding::EncodedRows,
    executor::Executor,
    lock::Mutex,
};

fn parse_transaction_id(text: &str) -> PyResult<TransactionId> {
    // The catalog reads the time of an id from the timestamp of that version.
    let id = text.parse().map(TransactionId).ok().filter(|id| id.0.get_version_num() == 7);
    id.ok_or_else(|| {
        convert_error(error!(InvalidInput, "invalid transaction_id {text:?}: it must be a version 7 UUID, as create_transaction_id() returns"))
    })
}

async fn export_rows(
    executor: &'static Executor,
    rows: FetchedRows,
    with_row_id: bool,
) -> Result<ArrowTable> {
    let size_bytes = rows.reply.get_size();
    // The end of a computation on another thread does not wake an event loop.
    let _background_call = (size_bytes > MAX_INLINE_BYTES).then(|| executor.require_driver());
    run_computation(size_bytes, move || ArrowTable::export_rows(&rows, with_row_id)).await
}

#[pyclass(frozen)]
pub struct Table(pub Attached<pennon_client::Table>);

impl Table {
    fn prepare_fetch(
        &self,
        rows: RowSelector,
        tick_keys: Option<TickKeys>,
        columns: Option<Vec<String>>,
        with_row_id: bool,
    ) -> PyResult<Call> {
        let (executor, expected_bytes) =
            (self.0.executor, self.0.get_value()?.estimate_reply_bytes(&rows));
        let call = self.0.prepare_call(|table| async move {
            let retry = tick_keys.map(|keys| (keys, rows.clone(), columns.clone()));
            let mut fetched = table.fetch(table.select_latest_version(), rows, columns).await?;
            if let Some((keys, sent_rows, columns)) = retry {
                let rows = keys.convert_for_schema(fetched.get_table_codec().get_schema())?;
                if rows != sent_rows {
                    let version = VersionSelector::Pinned(fetched.get_version());
                    fetched = Box::pin(table.fetch(version, rows, columns)).await?;
                }
            }
            export_rows(executor, fetched, with_row_id).await
        })?;
        Ok(call.mark_as_fetch(expected_bytes))
    }

    fn prepare_write<F: Future<Output = Result<CommitResult>> + Send>(
        &self,
        transaction_id: Option<&str>,
        write: impl FnOnce(pennon_client::Table, Option<TransactionId>) -> F + Send + 'static,
    ) -> PyResult<Call> {
        let transaction_id = transaction_id.map(parse_transaction_id).transpose()?;
        let task_key = Python::attach(|python| {
            python.import("pennon._dispatcher")?.call_method0("get_task_key")?.extract()
        })?;
        self.0.prepare_call(|table| async move {
            let result = run_as_task(task_key, write(table, transaction_id)).await?;
            Ok((result.version.0, result.row_ids.iter().map(|row_id| row_id.0).collect::<Vec<_>>()))
        })
    }
}

#[pymethods]
impl Table {
    fn get_cached_schema(&self) -> PyResult<Option<ArrowSchema>> {
        Ok(self.0.get_value()?.get_cached_schema().map(ArrowSchema))
    }

    fn write_rows(
        &self,
        rows: &EncodedRows,
        mode: &str,
        base_version: Option<u64>,
        transaction_id: Option<&str>,
    ) -> PyResult<Call> {
        let rows = rows.0.clone();
        let wrap = match mode {
            "append" => WriteOperation::Append,
            "upsert" => WriteOperation::Upsert,
            "update" => WriteOperation::Update,
            "increment" => WriteOperation::Increment,
            _ => return Err(convert_error(error!(InvalidInput, "unknown write mode {mode:?}"))),
        };
        self.prepare_write(transaction_id, move |table, transaction_id| async move {
            table.write_encoded_rows(transaction_id, base_version.map(Version), wrap, rows).await
        })
    }

    fn delete(
        &self,
        rows: &Bound<'_, PyAny>,
        base_version: Option<u64>,
        transaction_id: Option<&str>,
    ) -> PyResult<Call> {
        let (tick_keys, rows) = (get_tick_keys(rows), import_row_selector(rows)?);
        self.prepare_write(transaction_id, move |table, transaction_id| async move {
            let operation =
                tick_keys.map_or(Ok(WriteOperation::Delete(rows)), |keys| keys.build_delete())?;
            table.write(transaction_id, base_version.map(Version), operation).await
        })
    }

    fn delete_where(
        &self,
        condition: String,
        base_version: Option<u64>,
        transaction_id: Option<&str>,
    ) -> PyResult<Call> {
        let operation = WriteOperation::DeleteWhere(condition);
        self.prepare_write(transaction_id, move |table, transaction_id| async move {
            table.write(transaction_id, base_version.map(Version), operation).await
        })
    }

    /// `columns` is an Arrow IPC stream with no rows.
    fn add_columns(&self, columns: &[u8], transaction_id: Option<&str>) -> PyResult<Call> {
        let operation = WriteOperation::AddColumns(columns.to_vec().into());
        self.prepare_write(transaction_id, move |table, transaction_id| async move {
            table.write(transaction_id, None, operation).await
        })
    }

    fn set_ttl(&self, ttl: Option<(String, u64)>) -> PyResult<Call> {
        let ttl = ttl.map(|(column, ttl_s)| RowTtl { column, ttl_s });
        self.0.prepare_call(|table| async move { encode_json(&table.set_ttl(ttl).await?) })
    }

    fn purge(&self) -> PyResult<Call> {
        self.0.prepare_call(|table| async move { encode_json(&table.purge().await?) })
    }

    fn commit_transaction(
        &self,
        transaction: String,
        transaction_id: Option<&str>,
    ) -> PyResult<Call> {
        self.prepare_write(transaction_id, |table, transaction_id| async move {
            table.commit_transaction(transaction_id, transaction.into()).await
        })
    }

    /// The schema with which `transaction_id` has committed, or else the latest if it is readable.
    fn find_write_schema(&self, transaction_id: Option<&str>) -> PyResult<Call> {
        let transaction_id = transaction_id.map(parse_transaction_id).transpose()?;
        self.0.prepare_call(move |table| async move {
            if let Some(id) = transaction_id {
                match table.find_commit_schema(id).await {
                    Ok(Some(schema)) => return Ok(Some(ArrowSchema(schema))),
                    Err(cause) if cause.kind.is_transient() || cause.kind == ErrorKind::Unauthenticated => {
                        return Err(error!(
                            OutcomeUnknown,
                            "cannot tell whether an earlier call has committed: {cause}; repeat the call with transaction_id=\"{id}\""
                        ));
                    }
                    Ok(None) | Err(_) => {}
                }
            }
            let snapshot = table.open_snapshot(None).await.ok();
            Ok(snapshot.map(|snapshot| ArrowSchema(snapshot.get_schema().clone())))
        })
    }

    fn register_external_client(&self) -> PyResult<()> {
        self.0.get_value().map(pennon_client::Table::register_external_client)
    }

    fn open_snapshot(&self, version: Option<u64>) -> PyResult<Call> {
        let executor = self.0.executor;
        let call = self.0.prepare_call(|table| async move {
            Ok(Snapshot(Attached::new(executor, table.open_snapshot(version.map(Version)).await?)))
        })?;
        Ok(call.mark_as_fetch(0))
    }

    fn fetch(
        &self,
        rows: &Bound<'_, PyAny>,
        columns: Option<Vec<String>>,
        with_row_id: bool,
    ) -> PyResult<Call> {
        let (tick_keys, rows) = (get_tick_keys(rows), import_row_selector(rows)?);
        self.prepare_fetch(rows, tick_keys, columns, with_row_id)
    }

    /// `None` unless `keys` are plain values of the cached key type.
    fn fetch_plain_keys(
        &self,
        keys: &Bound<'_, PyAny>,
        columns: Option<Vec<String>>,
        with_row_id: bool,
    ) -> PyResult<Option<Call>> {
        let schema = self.0.get_value()?.get_cached_schema();
        let rows = schema.and_then(|schema| convert_plain_keys(keys, &schema));
        rows.map(|rows| self.prepare_fetch(rows, None, columns, with_row_id)).transpose()
    }

    fn describe(&self, version: Option<u64>) -> PyResult<Call> {
        self.0.prepare_call(|table| async move {
            let description = table.describe(version.map(Version)).await?;
            let info = description.info;
            encode_json(&json!({
                "name": info.name.to_string(), "location": info.location, "version": description.version,
                "primary_key": description.primary_key, "row_count": description.row_count,
                "fragment_count": description.fragment_count, "url": table.select_url().await?,
                "table_id": info.id, "ttl_column": info.row_ttl.as_ref().map(|ttl| &ttl.column),
                "ttl_s": info.row_ttl.as_ref().map(|ttl| ttl.ttl_s),
                "has_stable_row_ids": description.has_stable_row_ids,
            }))
        })
    }

    fn list_versions(&self, before: Option<u64>, limit: usize) -> PyResult<Call> {
        let range = VersionRange { after: before.map(Version), limit, is_descending: true };
        self.0.prepare_call(|table| async move { encode_json(&table.list_versions(range).await?) })
    }

    fn create_index(&self, name: Option<String>, request: &str) -> PyResult<Call> {
        let request = serde_json::from_str(request).map_err(|cause| {
            convert_error(error!(InvalidInput, "an option of the index is not valid: {cause}"))
        })?;
        self.0.prepare_call(|table| async move {
            encode_json(&table.create_index(name, request).await?)
        })
    }

    fn drop_index(&self, name: String) -> PyResult<Call> {
        self.0.prepare_call(|table| async move { encode_json(&table.drop_index(&name).await?) })
    }

    fn list_indexes(&self) -> PyResult<Call> {
        let describe_index = |index: IndexSummary| {
            json!({
                "name": index.name, "columns": index.columns, "index_type": index.index_type,
                "is_pending": index.request.is_some(), "segment_count": index.segments.len(),
                "indexed_row_count": index.count_indexed_rows(), "error": index.error,
                "unindexed_row_count": index.unindexed_row_count,
            })
        };
        self.0.prepare_call(move |table| async move {
            encode_json(&Vec::from_iter(
                table.list_indexes().await?.into_iter().map(describe_index),
            ))
        })
    }

    fn pause_compaction(&self) -> PyResult<Call> {
        let executor = self.0.executor;
        self.0.prepare_call(|table| async move {
            Ok(Lease(Attached::new(executor, Mutex::new(Some(table.pause_compaction().await?)))))
        })
    }
}

#[pyclass(frozen)]
pub struct Snapshot(pub Attached<pennon_client::Snapshot>);

impl Snapshot {
    fn prepare_fetch(
        &self,
        rows: RowSelector,
        columns: Option<Vec<String>>,
        with_row_id: bool,
    ) -> PyResult<Call> {
        let (executor, expected_bytes) =
            (self.0.executor, self.0.get_value()?.get_table().estimate_reply_bytes(&rows));
        let call = self.0.prepare_call(|snapshot| async move {
            export_rows(executor, snapshot.fetch(rows, columns).await?, with_row_id).await
        })?;
        Ok(call.mark_as_fetch(expected_bytes))
    }
}

#[pymethods]
impl Snapshot {
    fn get_version(&self) -> PyResult<u64> {
        Ok(self.0.get_value()?.get_version().0)
    }

    fn get_schema(&self) -> PyResult<ArrowSchema> {
        Ok(ArrowSchema(self.0.get_value()?.get_schema().clone()))
    }

    fn fetch(
        &self,
        rows: &Bound<'_, PyAny>,
        columns: Option<Vec<String>>,
        with_row_id: bool,
    ) -> PyResult<Call> {
        self.prepare_fetch(import_row_selector(rows)?, columns, with_row_id)
    }

    /// `None` unless `keys` are plain values of the key type.
    fn fetch_plain_keys(
        &self,
        keys: &Bound<'_, PyAny>,
        columns: Option<Vec<String>>,
        with_row_id: bool,
    ) -> PyResult<Option<Call>> {
        let rows = convert_plain_keys(keys, self.0.get_value()?.get_schema());
        rows.map(|rows| self.prepare_fetch(rows, columns, with_row_id)).transpose()
    }

    fn prefetch(&self, plan: &str, timeout_s: f64) -> PyResult<Call> {
        let plan = serde_json::from_str(plan).map_err(|cause| {
            convert_error(error!(InvalidInput, "invalid prefetch plan: {cause}"))
        })?;
        let wait = convert_timeout("timeout_s", timeout_s)?;
        self.0.prepare_call(
            |snapshot| async move { encode_json(&snapshot.prefetch(plan, wait).await?) },
        )
    }

    fn retain_version(&self) -> PyResult<Call> {
        let executor = self.0.executor;
        self.0.prepare_call(|snapshot| async move {
            Ok(Lease(Attached::new(executor, Mutex::new(Some(snapshot.retain_version().await?)))))
        })
    }
}

#[pyclass(frozen)]
pub struct Lease(Attached<Mutex<Option<pennon_client::Lease>>>);

#[pymethods]
impl Lease {
    fn release(&self) -> PyResult<Call> {
        let lease = self.0.get_value()?.lock().take();
        let lease = lease.ok_or_else(|| {
            convert_error(error!(InvalidInput, "the lease has already been released"))
        })?;
        Ok(self.0.executor.prepare_call(lease.release()))
    }
}
