//! Copies the rows of a write out of Python's memory, one record batch at a time.

use std::sync::Arc;

use arrow::{
    array::RecordBatch,
    datatypes::{Schema, SchemaRef},
};
use pennon_core::{Result, error};
use pennon_rows::{build_table_schema, check_batch_schema, conform_batch, count_rows_within};
use pyo3::prelude::*;

use crate::{
    arrow_import::{import_batch, import_schema},
    call::convert_error,
};

/// The rows that are converted at a time.
const BATCH_BYTES: usize = 64 << 20;
/// A smaller batch is copied sooner than another thread would return the GIL.
const MAX_ATTACHED_BYTES: usize = 256 << 10;

#[pyclass(frozen)]
pub struct EncodedRows(pub pennon_client::EncodedRows);

struct Encoder {
    encoder: pennon_client::RowEncoder,
    source_schema: SchemaRef,
    /// The schema of a new table. The server cannot convert to it, since the rows define the table.
    table_schema: Option<SchemaRef>,
}

impl Encoder {
    fn new(source_schema: SchemaRef, table_schema: Option<Schema>) -> Result<Self> {
        let table_schema = table_schema.as_ref().map(build_table_schema).transpose()?.map(Arc::new);
        let schema = match &table_schema {
            Some(schema) => {
                conform_batch(&RecordBatch::new_empty(source_schema.clone()), schema)?.schema()
            }
            None => source_schema.clone(),
        };
        let encoder = pennon_client::RowEncoder::new(Arc::unwrap_or_clone(schema))?;
        Ok(Self { encoder, source_schema, table_schema })
    }

    fn push_batch(&mut self, batch: &RecordBatch) -> Result<()> {
        let Some(schema) = &self.table_schema else { return self.encoder.push_batch(batch) };
        check_batch_schema(batch.schema_ref(), &self.source_schema)?;
        let mut batch = batch.clone();
        while let row_count @ 1.. = count_rows_within(&batch, schema, BATCH_BYTES) {
            self.encoder.push_batch(&conform_batch(&batch.slice(0, row_count), schema)?)?;
            batch = batch.slice(row_count, batch.num_rows() - row_count);
        }
        Ok(())
    }
}

/// Copies each of `batches` before it asks for the next.
#[pyfunction]
pub fn encode_rows(
    schema: &Bound<'_, PyAny>,
    batches: &Bound<'_, PyAny>,
    table_schema: Option<Bound<'_, PyAny>>,
    is_stream: bool,
) -> PyResult<EncodedRows> {
    let table_schema = table_schema.as_ref().map(import_schema).transpose()?;
    let schema = import_schema(schema)?.into();
    let mut encoder =
        run_encoding_step(|| Encoder::new(schema, table_schema)).map_err(convert_error)?;
    if is_stream {
        encoder.encoder.enable_streaming();
    }
    for batch in batches.try_iter()? {
        let batch = import_batch(&batch?)?;
        let mut push_batch = || run_encoding_step(|| encoder.push_batch(&batch));
        let is_small = batch.get_array_memory_size() <= MAX_ATTACHED_BYTES;
        if is_small { push_batch() } else { batches.py().detach(push_batch) }
            .map_err(convert_error)?;
    }
    encoder.encoder.finish_stream().map(EncodedRows).map_err(convert_error)
}

/// Arrow's writer panics on some types that it does not support.
fn run_encoding_step<T>(step: impl FnOnce() -> Result<T>) -> Result<T> {
    std::panic::catch_unwind(std::panic::AssertUnwindSafe(step)).unwrap_or_else(|_| {
        Err(error!(InvalidInput, "cannot write the data as an Arrow IPC stream"))
    })
}
