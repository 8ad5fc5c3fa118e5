//! Arrow data from Python without a copy, through the Arrow PyCapsule interface.
//!
//! Python may change an imported buffer once the call returns, and releasing one can take the GIL.
//! So no imported array may outlive the call that imported it.

use std::{panic::AssertUnwindSafe, sync::Arc};

use arrow::{
    array::{ArrayData, AsArray, RecordBatch, RecordBatchOptions, make_array},
    compute::cast,
    datatypes::{DataType, Field, FieldRef, Schema, SchemaRef},
    error::ArrowError,
    ffi::{FFI_ArrowArray, FFI_ArrowSchema, from_ffi_and_data_type},
};
use pennon_core::error;
use pennon_rows::MAX_TYPE_DEPTH;
use pyo3::{prelude::*, types::PyCapsule};

use crate::{
    arrow_capsules::{Capsule, convert_arrow_error},
    call::convert_error,
};

/// Bounds the recursion of an import. The exact limit is checked later, on the imported type.
const MAX_IMPORT_DEPTH: usize = 2 * MAX_TYPE_DEPTH;

/// Reads a `pyarrow.Table`.
pub fn import_table(table: &Bound<'_, PyAny>) -> PyResult<(SchemaRef, Vec<RecordBatch>)> {
    let batches = table.call_method0("to_batches")?.try_iter()?;
    let batches: Vec<_> = batches.map(|batch| import_batch(&batch?)).collect::<PyResult<_>>()?;
    let schema = match batches.first() {
        Some(batch) => batch.schema(),
        None => import_schema(&table.getattr("schema")?)?.into(),
    };
    Ok((schema, batches))
}

/// Reads a record batch, with its own schema: an object that has `__arrow_c_array__`.
pub fn import_batch(batch: &Bound<'_, PyAny>) -> PyResult<RecordBatch> {
    let (schema, array): (Capsule, Capsule) = batch.call_method0("__arrow_c_array__")?.extract()?;
    let schema = borrow_schema(&schema)?;
    let pointer = array.pointer_checked(Some(c"arrow_array"))?;
    // SAFETY: a capsule with that name holds a valid `ArrowArray`. `from_raw` moves the array out
    // and leaves a released one, which the capsule's destructor skips.
    let array = unsafe { FFI_ArrowArray::from_raw(pointer.as_ptr().cast()) };
    let import = || {
        let field = Field::try_from(schema)?;
        // SAFETY: the producer exported `schema` as the type of `array`.
        let data = unsafe { from_ffi_and_data_type(array, field.data_type().clone()) }?;
        let rows = make_array(slice_data(&data, 0, data.len()));
        let rows = cast(&rows, restore_extensions(&field, schema)?.data_type())?;
        let rows = rows.as_struct();
        let options = RecordBatchOptions::new().with_row_count(Some(data.len()));
        let schema = Arc::new(Schema::new(rows.fields().clone()));
        RecordBatch::try_new_with_options(schema, rows.columns().to_vec(), &options)
    };
    // Arrow panics on some arrays that it cannot represent.
    std::panic::catch_unwind(AssertUnwindSafe(import))
        .unwrap_or_else(|_| Err(ArrowError::CDataInterface("unsupported array layout".into())))
        .map_err(convert_arrow_error)
}

/// Reads an object that has `__arrow_c_schema__`.
pub fn import_field(field: &Bound<'_, PyAny>) -> PyResult<Field> {
    let capsule = field.call_method0("__arrow_c_schema__")?.cast_into::<PyCapsule>()?;
    let schema = borrow_schema(&capsule)?;
    let field = Field::try_from(schema).and_then(|field| restore_extensions(&field, schema));
    field.map_err(convert_arrow_error)
}

/// As [`import_field`].
pub fn import_schema(schema: &Bound<'_, PyAny>) -> PyResult<Schema> {
    let root = import_field(schema)?;
    let DataType::Struct(fields) = root.data_type() else {
        return Err(convert_error(error!(InvalidInput, "{} is not a schema", root.data_type())));
    };
    Ok(Schema::new_with_metadata(fields.clone(), root.metadata().clone()))
}

/// Refuses, without recursion, a type whose import could overflow the stack.
fn borrow_schema<'a>(capsule: &'a Capsule) -> PyResult<&'a FFI_ArrowSchema> {
    let pointer = capsule.pointer_checked(Some(c"arrow_schema"))?;
    // SAFETY: a capsule with that name holds a valid `ArrowSchema`, and outlives the reference.
    let schema: &FFI_ArrowSchema = unsafe { pointer.cast().as_ref() };
    for column in schema.children() {
        let mut pending_types = vec![(column, 1)];
        while let Some((parent, depth)) = pending_types.pop() {
            if depth > MAX_IMPORT_DEPTH {
                return Err(convert_error(error!(
                    InvalidInput,
                    "column {:?} is nested more than {MAX_TYPE_DEPTH} levels deep",
                    column.name().unwrap_or_default()
                )));
            }
            let children = parent.children().chain(parent.dictionary());
            pending_types.extend(children.map(|child| (child, depth + 1)));
        }
    }
    Ok(schema)
}

/// The values of an arrow-rs dictionary have no metadata, so the import of `schema` as `field` has
/// dropped their extension type. Returns `field` with each such dictionary replaced by its values.
fn restore_extensions(field: &Field, schema: &FFI_ArrowSchema) -> Result<Field, ArrowError> {
    use DataType::*;
    let restore_child =
        |index, child: &FieldRef| restore_extensions(child, schema.child(index)).map(Arc::new);
    let mut restored_field = field.clone();
    let data_type = match field.data_type() {
        Dictionary(key_type, value_type) if let Some(schema) = schema.dictionary() => {
            let values =
                Field::new("", *value_type.clone(), true).with_metadata(schema.metadata()?);
            let values = restore_extensions(&values, schema)?;
            if values.extension_type_name().is_some() {
                restored_field.metadata_mut().extend(values.metadata().clone());
                values.data_type().clone()
            } else {
                Dictionary(key_type.clone(), values.data_type().clone().into())
            }
        }
        Struct(fields) => {
            let fields = fields.iter().enumerate().map(|(index, it)| restore_child(index, it));
            Struct(fields.collect::<Result<_, _>>()?)
        }
        List(child) => List(restore_child(0, child)?),
        LargeList(child) => LargeList(restore_child(0, child)?),
        ListView(child) => ListView(restore_child(0, child)?),
        LargeListView(child) => LargeListView(restore_child(0, child)?),
        FixedSizeList(child, size) => FixedSizeList(restore_child(0, child)?, *size),
        Map(child, is_sorted) => Map(restore_child(0, child)?, *is_sorted),
        RunEndEncoded(run_ends, child) => RunEndEncoded(run_ends.clone(), restore_child(1, child)?),
        _ => return Ok(restored_field),
    };
    Ok(restored_field.with_data_type(data_type))
}

/// A slice in which no struct or fixed-size list has an offset. `ArrayData::slice` applies the
/// offset of a struct to the struct and to its children, and `make_array` then applies it again.
fn slice_data(data: &ArrayData, offset: usize, length: usize) -> ArrayData {
    let children_per_value = match data.data_type() {
        DataType::Struct(_) => Some(1),
        DataType::FixedSizeList(_, size) => Some(*size as usize),
        _ => None,
    };
    assert!(offset + length <= data.len(), "a child array is shorter than its parent requires");
    if length == 0 {
        // The import drops the bytes of an empty string array, but keeps its first offset.
        return ArrayData::new_empty(data.data_type());
    }
    let start = data.offset() + offset;
    let slice_child = |child| match children_per_value {
        Some(count) => slice_data(child, start * count, length * count),
        None => slice_data(child, 0, child.len()),
    };
    let builder = ArrayData::builder(data.data_type().clone())
        .offset(if children_per_value.is_some() { 0 } else { start })
        .len(length)
        .buffers(data.buffers().to_vec())
        .nulls(data.nulls().map(|nulls| nulls.slice(offset, length)))
        .child_data(data.child_data().iter().map(slice_child).collect());
    // SAFETY: the result is a range of the values of `data`, and the assertion checks its bounds.
    unsafe { builder.build_unchecked() }
}
