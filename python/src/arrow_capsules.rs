//! Arrow data to Python without a copy, through Arrow's C data interface.

use std::{hash::BuildHasher, sync::Arc};

use arrow::{
    array::{Array, RecordBatch, StructArray},
    datatypes::SchemaRef,
    error::ArrowError,
    ffi::{FFI_ArrowArray, FFI_ArrowSchema},
};
use foldhash::fast::FixedState;
use pennon_client::FetchedRows;
use pennon_core::{Result, error};
use pyo3::{
    prelude::*,
    sync::PyOnceLock,
    types::{PyCapsule, PyList},
};

use crate::{call::convert_error, flat_export::export_flat_batch, lock::Mutex};

pub type Capsule<'py> = Bound<'py, PyCapsule>;

const CACHED_SCHEMA_COUNT: usize = 1024;

type CachedSchema = (SchemaRef, Py<PyAny>);

/// Becomes a `pyarrow.Table`.
pub struct ArrowTable {
    schema: SchemaRef,
    array: FFI_ArrowArray,
}

impl ArrowTable {
    /// Needs no GIL.
    pub fn export_rows(rows: &FetchedRows, with_row_ids: bool) -> Result<Self> {
        if let Some((schema, batch)) = rows.to_flat_batch(with_row_ids) {
            return Ok(Self { schema, array: export_flat_batch(batch) });
        }
        if with_row_ids { rows.to_record_batch_with_row_ids() } else { rows.to_record_batch() }
            .map(Self::export_batch)
    }

    /// Needs no GIL.
    pub fn export_batch(batch: RecordBatch) -> Self {
        let schema = batch.schema();
        Self { schema, array: FFI_ArrowArray::new(&StructArray::from(batch).into_data()) }
    }
}

impl<'py> IntoPyObject<'py> for ArrowTable {
    type Target = PyAny;
    type Output = Bound<'py, PyAny>;
    type Error = PyErr;

    fn into_pyobject(mut self, python: Python<'py>) -> PyResult<Self::Output> {
        let functions = PyarrowFunctions::get_functions(python)?;
        let schema = functions.get_schema(python, &self.schema)?;
        // pyarrow moves the array out of that address, and marks it as released.
        let address = (&raw mut self.array).expose_provenance();
        let batch = functions.import_batch.bind(python).call1((address, &schema))?;
        functions.build_table.bind(python).call1((PyList::new(python, [batch])?, schema))
    }
}

struct PyarrowFunctions {
    import_batch: Py<PyAny>,
    import_schema: Py<PyAny>,
    build_table: Py<PyAny>,
    /// Direct-mapped by the addresses of the fields, which all projections of a table's schema share.
    schemas: Mutex<Vec<Option<CachedSchema>>>,
}

impl PyarrowFunctions {
    fn get_functions(python: Python<'_>) -> PyResult<&'static Self> {
        static FUNCTIONS: PyOnceLock<PyarrowFunctions> = PyOnceLock::new();
        FUNCTIONS.get_or_try_init(python, || {
            let pyarrow = python.import("pyarrow")?;
            let get_method = |class: &str, name: &str| {
                Ok::<_, PyErr>(pyarrow.getattr(class)?.getattr(name)?.unbind())
            };
            Ok(Self {
                import_batch: get_method("RecordBatch", "_import_from_c")?,
                import_schema: get_method("Schema", "_import_from_c_capsule")?,
                build_table: get_method("Table", "from_batches")?,
                schemas: Mutex::new((0..CACHED_SCHEMA_COUNT).map(|_| None).collect()),
            })
        })
    }

    fn get_schema<'py>(
        &self,
        python: Python<'py>,
        schema: &SchemaRef,
    ) -> PyResult<Bound<'py, PyAny>> {
        // `Field::eq` ignores whether a dictionary is ordered.
        fn iter_addresses(schema: &SchemaRef) -> impl Iterator<Item = usize> {
            schema.fields().iter().map(|field| Arc::as_ptr(field).addr())
        }
        let hash =
            iter_addresses(schema).fold(0, |hash, it| FixedState::default().hash_one((hash, it)));
        let index = hash as usize % CACHED_SCHEMA_COUNT;
        if let Some((cached_schema, object)) = &self.schemas.lock()[index]
            && iter_addresses(cached_schema).eq(iter_addresses(schema))
            && (Arc::ptr_eq(cached_schema, schema) || cached_schema.metadata() == schema.metadata())
        {
            return Ok(object.bind(python).clone());
        }
        let object = self.import_schema.bind(python).call1((export_schema(python, schema)?,))?;
        // An extension type imports differently once the application has registered it.
        if schema.flattened_fields().iter().any(|field| field.extension_type_name().is_some()) {
            return Ok(object);
        }
        // Dropping a Python object can run any code, so the lock is released first.
        let _evicted =
            self.schemas.lock()[index].replace((schema.clone(), object.clone().unbind()));
        Ok(object)
    }
}

/// Resolves pyarrow's functions. A fork during their first use would leave a lock held.
pub fn import_pyarrow(python: Python<'_>) -> PyResult<()> {
    PyarrowFunctions::get_functions(python).map(drop)
}

#[pyclass(frozen)]
pub struct ArrowSchema(pub SchemaRef);

#[pymethods]
impl ArrowSchema {
    fn __arrow_c_schema__<'py>(&self, python: Python<'py>) -> PyResult<Capsule<'py>> {
        export_schema(python, &self.0)
    }
}

fn export_schema<'py>(python: Python<'py>, schema: &SchemaRef) -> PyResult<Capsule<'py>> {
    let schema = FFI_ArrowSchema::try_from(schema.as_ref()).map_err(convert_arrow_error)?;
    PyCapsule::new_with_value(python, schema, c"arrow_schema")
}

pub fn convert_arrow_error(cause: ArrowError) -> PyErr {
    convert_error(error!(InvalidInput, "cannot convert Arrow data: {cause}"))
}
