//! Lance cannot encode a null child of a packed struct, even where the struct itself is null. Pennon's
//! conversion makes every such child null, so they are marked as valid before encoding.

use arrow::{
    array::{Array, ArrayData, RecordBatch, make_array},
    buffer::NullBuffer,
    datatypes::{DataType, FieldRef},
    error::Result,
};
use lance_arrow::FieldExt;

use crate::stored_types::get_child_fields;

pub(crate) fn remove_packed_child_nulls(batch: RecordBatch) -> Result<RecordBatch> {
    let fields = batch.schema_ref().fields();
    if !fields.iter().any(has_packed_struct) {
        return Ok(batch);
    }
    let columns = fields.iter().zip(batch.columns());
    let columns =
        columns.map(|(field, column)| convert_field(field, column.to_data(), None).map(make_array));
    RecordBatch::try_new(batch.schema(), columns.collect::<Result<_>>()?)
}

fn has_packed_struct(field: &FieldRef) -> bool {
    field.is_packed_struct() || get_child_fields(field.data_type()).iter().any(has_packed_struct)
}

/// `mask` has the nulls of the packed struct that contains `field`, if any.
fn convert_field(
    field: &FieldRef,
    data: ArrayData,
    mask: Option<&NullBuffer>,
) -> Result<ArrayData> {
    if mask.is_none() && !has_packed_struct(field) {
        return Ok(data);
    }
    let child_mask = match data.data_type() {
        DataType::Struct(_) => mask.or(data.nulls().filter(|_| field.is_packed_struct())).cloned(),
        DataType::FixedSizeList(_, size) => mask.map(|mask| mask.expand(*size as usize)),
        // A null key may be out of range.
        DataType::Dictionary(..) => return Ok(data),
        _ => None,
    };
    let children = get_child_fields(field.data_type()).iter().zip(data.child_data());
    let children =
        children.map(|(field, data)| convert_field(field, data.clone(), child_mask.as_ref()));
    let children = children.collect::<Result<_>>()?;
    let nulls = data.nulls().filter(|nulls| mask.is_none_or(|mask| !mask.contains(nulls))).cloned();
    data.into_builder().nulls(nulls).child_data(children).build()
}
