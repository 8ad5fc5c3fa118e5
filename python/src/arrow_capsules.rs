//! Arrow data to Python without a copy, through the Arrow PyCapsule interface.

use arrow::{
    array::{Array, RecordBatch, StructArray},
    datatypes::SchemaRef,
    error::ArrowError,
    ffi::{FFI_ArrowArray, FFI_ArrowSchema},
};
use pennon_core::error;
use pyo3::{prelude::*, types::PyCapsule};

use crate::call::convert_error;

pub type Capsule<'py> = Bound<'py, PyCapsule>;

#[pyclass(frozen)]
pub struct ArrowBatch(pub RecordBatch);

#[pymethods]
impl ArrowBatch {
    /// The interface lets a producer ignore `requested_schema`.
    #[pyo3(signature = (requested_schema=None))]
    fn __arrow_c_array__<'py>(
        &self,
        python: Python<'py>,
        requested_schema: Option<Bound<'py, PyAny>>,
    ) -> PyResult<(Capsule<'py>, Capsule<'py>)> {
        drop(requested_schema);
        let array = FFI_ArrowArray::new(&StructArray::from(self.0.clone()).into_data());
        Ok((
            export_schema(python, self.0.schema_ref())?,
            PyCapsule::new_with_value(python, array, c"arrow_array")?,
        ))
    }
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
