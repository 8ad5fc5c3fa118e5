//! Bounds the text that Arrow validates in one IPC message. String views may all refer to one long
//! value, and each is validated separately. Binary views have the same layout, and are not.

use std::sync::Arc;

use arrow::{
    array::ArrayData,
    datatypes::{DataType, Field, FieldRef, Fields, Schema, SchemaRef},
};

/// `schema` with binary views for its string views, if it has any.
pub(crate) fn build_binary_schema(schema: &Schema) -> Option<SchemaRef> {
    let fields: Fields = schema.fields().iter().map(convert_field).collect();
    (fields != *schema.fields()).then(|| Schema::new(fields).into())
}

fn convert_field(field: &FieldRef) -> FieldRef {
    Arc::new(Field::clone(field).with_data_type(convert_type(field.data_type())))
}

fn convert_type(data_type: &DataType) -> DataType {
    use DataType::*;
    let mut data_type = data_type.clone();
    match &mut data_type {
        Utf8View => return BinaryView,
        List(field)
        | LargeList(field)
        | ListView(field)
        | LargeListView(field)
        | FixedSizeList(field, _)
        | Map(field, _)
        | RunEndEncoded(_, field) => *field = convert_field(field),
        Struct(fields) => *fields = fields.iter().map(convert_field).collect(),
        Union(fields, _) => {
            *fields = fields.iter().map(|(id, it)| (id, convert_field(it))).collect()
        }
        Dictionary(_, values) => **values = convert_type(values),
        _ => {}
    }
    data_type
}

/// The total length of the binary views of `data`. A dictionary has its own message.
pub(crate) fn measure_views(data: &ArrayData) -> usize {
    match data.data_type() {
        // The low 32 bits of a view are its length.
        DataType::BinaryView => {
            data.buffer::<u128>(0)[..data.len()].iter().map(|view| *view as u32 as usize).sum()
        }
        DataType::Dictionary(..) => 0,
        _ => data.child_data().iter().map(measure_views).sum(),
    }
}
