//! Converts between the types that Pennon shows and those in Lance's files. They differ for JSON,
//! which is text outside a file, and for dictionary keys, which have at least 32 bits outside one.

use std::{panic::AssertUnwindSafe, sync::Arc};

use arrow::{
    array::{Array, ArrayData, AsArray, RecordBatch, StringArray, StructArray, make_array},
    compute::cast,
    datatypes::{DataType, Field, FieldRef, Schema, SchemaRef},
};
use lance_arrow::json::{
    JsonEncoding, has_arrow_json_fields, has_json_fields, is_json_field, lance_json_to_arrow_json,
};
use lance_table_runtime::write::SchemaAdapter;
use pennon_core::{Result, ensure, error};
use pennon_rows::{MAX_JSON_DEPTH, widen_dictionaries};

use crate::{
    error::Context,
    jsonb::{format_jsonb, measure_jsonb_depth, measure_text_depth},
    packed_nulls::remove_packed_child_nulls,
};

/// Pennon refuses JSON deeper than [`MAX_JSON_DEPTH`], but a Lance client does not. Lance's codec is
/// recursive, so such values are converted on a thread with a stack for this many levels.
const MAX_STORED_JSON_DEPTH: usize = 16_384;
const STACK_BYTES_PER_LEVEL: usize = 4096;

/// The field that Pennon shows for one of a Lance schema.
pub(crate) fn convert_stored_field(field: &FieldRef) -> FieldRef {
    match has_json_fields(field) {
        true => widen_dictionaries(&Arc::new(lance_json_to_arrow_json(field))),
        false => widen_dictionaries(field),
    }
}

/// `stored_schema` if it has a dictionary with narrow keys.
pub(crate) fn find_narrow_schema(stored_schema: Schema) -> Option<SchemaRef> {
    let mut fields = stored_schema.fields().iter();
    let is_narrow = fields.any(|field| widen_dictionaries(field) != *field);
    is_narrow.then(|| Arc::new(stored_schema))
}

/// `narrow_schema` is the result of [`find_narrow_schema`].
pub(crate) fn convert_to_stored_types(
    batch: &RecordBatch,
    narrow_schema: Option<&SchemaRef>,
) -> Result<RecordBatch> {
    let batch = remove_packed_child_nulls(encode_json_columns(batch)?)
        .or_invalid("cannot encode a packed struct")?;
    let Some(schema) = narrow_schema else { return Ok(batch) };
    pennon_rows::conform_batch(&batch, schema).map_err(|cause| {
        error!(
            InvalidInput,
            "{cause}; write fewer distinct values at a time, or alter the column to a dictionary with int32 keys"
        )
    })
}

/// Converts JSON text to Lance's JSONB.
pub(crate) fn encode_json_columns(batch: &RecordBatch) -> Result<RecordBatch> {
    if !batch.schema_ref().fields().iter().any(|field| has_arrow_json_fields(field)) {
        return Ok(batch.clone());
    }
    run_json_codec(batch, || {
        SchemaAdapter::new(batch.schema())
            .to_physical_batch(batch.clone())
            .or_invalid("cannot convert the rows to Lance's types")
    })
}

/// Converts Lance's JSONB to JSON text, and widens dictionary keys.
pub(crate) fn convert_from_stored_types(mut batch: RecordBatch) -> Result<RecordBatch> {
    if batch.schema_ref().fields().iter().any(|field| has_json_fields(field)) {
        batch = run_json_codec(&batch, || {
            let rows = StructArray::from(batch.clone()).into_data();
            let rows = format_json_values(&Field::new("", rows.data_type().clone(), false), rows);
            Ok(StructArray::from(rows.or_internal("cannot decode a JSON column")?).into())
        })?;
    }
    let fields: Vec<_> = batch.schema_ref().fields().iter().map(widen_dictionaries).collect();
    if fields[..] == batch.schema_ref().fields()[..] {
        return Ok(batch);
    }
    let columns = batch.columns().iter().zip(&fields);
    let columns = columns.map(|(column, field)| cast(column, field.data_type()));
    (columns.collect::<Result<_, _>>())
        .and_then(|columns| RecordBatch::try_new(Arc::new(Schema::new(fields)), columns))
        .or_internal("cannot widen a dictionary column")
}

/// Runs `convert` on a stack that holds the deepest JSON value of `batch`.
fn run_json_codec(
    batch: &RecordBatch,
    convert: impl FnOnce() -> Result<RecordBatch> + Send,
) -> Result<RecordBatch> {
    let mut max_depth = 0;
    for (field, column) in batch.schema_ref().fields().iter().zip(batch.columns()) {
        max_depth = max_depth.max(measure_json_depth(field, column.to_data()));
        ensure!(
            max_depth <= MAX_STORED_JSON_DEPTH,
            Unsupported,
            "column {:?} has a JSON value nested more than {MAX_STORED_JSON_DEPTH} levels deep",
            field.name()
        );
    }
    let result = if max_depth <= MAX_JSON_DEPTH {
        std::panic::catch_unwind(AssertUnwindSafe(convert))
    } else {
        let stack_bytes = (max_depth + MAX_JSON_DEPTH) * STACK_BYTES_PER_LEVEL;
        let builder = std::thread::Builder::new().name("deep-json".into()).stack_size(stack_bytes);
        std::thread::scope(|scope| builder.spawn_scoped(scope, convert).map(|thread| thread.join()))
            .map_err(|cause| error!(Overloaded, "cannot start a thread: {cause}"))?
    };
    result.unwrap_or_else(|_| Err(error!(Internal, "a stored JSON value is corrupt")))
}

pub(crate) fn get_child_fields(data_type: &DataType) -> &[FieldRef] {
    use DataType::*;
    match data_type {
        Struct(fields) => fields,
        List(field) | LargeList(field) | FixedSizeList(field, _) | Map(field, _) => {
            std::slice::from_ref(field)
        }
        _ => &[],
    }
}

/// Gives `data` a type that differs from its own in nullability. `None` if the values do not fit.
pub(crate) fn apply_nullability(data: ArrayData, data_type: &DataType) -> Option<ArrayData> {
    if data.data_type() == data_type {
        return Some(data);
    }
    let children = get_child_fields(data_type).iter().zip(data.child_data());
    let children = children.map(|(field, data)| apply_nullability(data.clone(), field.data_type()));
    let children = children.collect::<Option<_>>()?;
    data.into_builder().data_type(data_type.clone()).child_data(children).build().ok()
}

/// Converts the JSONB values of `data` to text, at any depth.
fn format_json_values(field: &Field, data: ArrayData) -> arrow::error::Result<ArrayData> {
    if is_json_field(field) {
        let array = make_array(data);
        let texts = array.as_binary::<i64>().iter().map(|value| value.map(format_jsonb));
        return Ok(texts.collect::<StringArray>().into_data());
    }
    if !has_json_fields(field) {
        return Ok(data);
    }
    let children = get_child_fields(field.data_type()).iter().zip(data.child_data());
    let children = children.map(|(field, data)| format_json_values(field, data.clone()));
    let children = children.collect::<Result<_, _>>()?;
    let data_type = lance_json_to_arrow_json(field).data_type().clone();
    data.into_builder().data_type(data_type).child_data(children).build()
}

fn measure_json_depth(field: &Field, data: ArrayData) -> usize {
    if JsonEncoding::of_field(field).is_some() {
        let array = make_array(data);
        let small_texts = array.as_string_opt::<i32>().into_iter().flatten();
        let large_texts = array.as_string_opt::<i64>().into_iter().flatten();
        let text_depths = small_texts.chain(large_texts).flatten().map(measure_text_depth);
        let values = array.as_binary_opt::<i64>().into_iter().flatten().flatten();
        return text_depths.chain(values.map(measure_jsonb_depth)).max().unwrap_or(0);
    }
    let children = get_child_fields(field.data_type()).iter().zip(data.child_data());
    children.map(|(field, data)| measure_json_depth(field, data.clone())).max().unwrap_or(0)
}
