//! Vector searches.

use pennon_client::{FoundRows, SearchQuery, run_computation};
use pennon_core::Result;
use pyo3::{prelude::*, pybacked::PyBackedBytes};

use crate::{
    arrow_capsules::ArrowTable,
    call::Call,
    table::{Snapshot, Table},
};

/// The fields of [`SearchQuery`] in order, with the vector as its bytes.
#[derive(FromPyObject)]
pub struct QueryFields(
    PyBackedBytes,
    u32,
    Option<String>,
    Option<Vec<String>>,
    Option<String>,
    Option<String>,
    Option<u32>,
    bool,
);

impl From<QueryFields> for SearchQuery {
    fn from(fields: QueryFields) -> Self {
        let QueryFields(bytes, k, column, columns, filter, metric, nprobes, is_exact) = fields;
        let vector = bytes.as_chunks().0.iter().copied().map(f32::from_ne_bytes).collect();
        Self { vector, k, column, columns, filter, metric, nprobes, is_exact }
    }
}

async fn export_rows(found: FoundRows) -> Result<ArrowTable> {
    let size_bytes = found.rows.reply.get_size();
    run_computation(size_bytes, move || found.to_record_batch().map(ArrowTable::export_batch)).await
}

#[pyfunction]
pub fn search_table(table: &Table, query: QueryFields) -> PyResult<Call> {
    let query = query.into();
    table.0.prepare_call(|table| async move {
        export_rows(table.search(table.select_latest_version(), query).await?).await
    })
}

#[pyfunction]
pub fn search_snapshot(snapshot: &Snapshot, query: QueryFields) -> PyResult<Call> {
    let query = query.into();
    snapshot
        .0
        .prepare_call(|snapshot| async move { export_rows(snapshot.search(query).await?).await })
}
