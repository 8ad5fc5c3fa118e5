//! The connection to a cluster.

use std::{path::PathBuf, sync::Arc, time::Duration};

use pennon_client::{ClientOptions, Consistency, CreateTableOptions, SocketObserver};
use pennon_core::{Result, error};
use pennon_proto::catalog::Command;
use pyo3::{exceptions::PyValueError, prelude::*};

use crate::{
    call::{Attached, Call},
    encoding::EncodedRows,
    executor::Executor,
    table::Table,
};

const MAX_TIMEOUT_S: f64 = 86_400.0;

#[pyfunction]
#[allow(clippy::too_many_arguments, reason = "Python passes each setting")]
pub fn connect(
    python: Python<'_>,
    urls: Vec<String>,
    api_key: String,
    ca_file: Option<PathBuf>,
    is_session_consistent: bool,
    timeouts_s: (f64, f64),
    zone: Option<String>,
    is_asyncio: bool,
) -> PyResult<Call> {
    let (read_timeout_s, write_timeout_s) = timeouts_s;
    let executor = Executor::get_current(python, is_asyncio)?;
    let watch_socket: SocketObserver = Arc::new(|socket| executor.watch_socket(socket));
    let options = ClientOptions {
        socket_observer: is_asyncio.then_some(watch_socket),
        ca_file,
        zone,
        consistency: if is_session_consistent {
            Consistency::Session
        } else {
            Consistency::Linearizable
        },
        read_timeout: convert_timeout("read_timeout_s", read_timeout_s)?,
        write_timeout: convert_timeout("write_timeout_s", write_timeout_s)?,
        ..ClientOptions::new(api_key)
    };
    Ok(executor.prepare_call(async move {
        Ok(Client(Attached::new(executor, pennon_client::Client::connect(&urls, options).await?)))
    }))
}

pub fn convert_timeout(name: &str, timeout_s: f64) -> PyResult<Duration> {
    if !(0.0..=MAX_TIMEOUT_S).contains(&timeout_s) {
        return Err(PyValueError::new_err(format!(
            "{name} must be from 0 to {MAX_TIMEOUT_S}, not {timeout_s}"
        )));
    }
    Ok(Duration::from_secs_f64(timeout_s))
}

/// Small, irregular results cross to Python as JSON text.
pub fn encode_json(value: &impl serde::Serialize) -> Result<String> {
    serde_json::to_string(value).map_err(|cause| error!(Internal, "cannot encode JSON: {cause}"))
}

#[pyclass(frozen)]
pub struct Client(Attached<pennon_client::Client>);

#[pymethods]
impl Client {
    fn create_table(
        &self,
        name: String,
        rows: &EncodedRows,
        primary_key: Option<String>,
        retention_s: Option<u64>,
    ) -> PyResult<Call> {
        let (rows, executor) = (rows.0.clone(), self.0.executor);
        let options = CreateTableOptions { primary_key, retention_s };
        self.0.prepare_call(|client| async move {
            Ok(Table(Attached::new(
                executor,
                client.create_table_from_encoded_rows(&name, rows, options).await?,
            )))
        })
    }

    fn open_table(&self, name: String) -> PyResult<Call> {
        let executor = self.0.executor;
        self.0.prepare_call(|client| async move {
            let open_table = |summary| async {
                let table = client.open_summarized_table(summary);
                // Caches the schema, which gives types to rows that are not Arrow data.
                table.open_snapshot(None).await?;
                Ok(table)
            };
            let table = client.run_on_named_table(&name, open_table).await?;
            Ok(Table(Attached::new(executor, table)))
        })
    }

    fn register_table(
        &self,
        name: String,
        location: String,
        primary_key: Option<String>,
    ) -> PyResult<Call> {
        let executor = self.0.executor;
        self.0.prepare_call(|client| async move {
            let _background_call = executor.require_driver();
            let table = client.register_table(&name, &location, primary_key.as_deref()).await?;
            // The table is registered, and its first write caches the schema otherwise.
            let _ = table.open_snapshot(None).await;
            Ok(Table(Attached::new(executor, table)))
        })
    }

    fn create_transaction_id(&self) -> PyResult<String> {
        Ok(self.0.get_value()?.create_transaction_id().to_string())
    }

    fn drop_table(&self, name: String) -> PyResult<Call> {
        self.0.prepare_call(|client| async move { client.drop_table(&name).await })
    }

    fn undrop_table(&self, name: String, table_id: Option<u64>) -> PyResult<Call> {
        let table_id = table_id.map(pennon_core::TableId);
        self.0.prepare_call(
            |client| async move { client.undrop_table_with_id(&name, table_id).await },
        )
    }

    fn list_tables(&self, namespace: Vec<String>) -> PyResult<Call> {
        self.0.prepare_call(|client| async move {
            let tables = client.list_tables(namespace).await?;
            Ok(tables.iter().map(|table| table.info.name.to_string()).collect::<Vec<_>>())
        })
    }

    fn create_namespace(&self, path: Vec<String>) -> PyResult<Call> {
        let command = Command::CreateNamespace { path, properties: Default::default() };
        self.0.prepare_call(|client| async move { client.execute(command).await.map(drop) })
    }
}
