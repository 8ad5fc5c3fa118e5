//! The JSON form of a schema that LanceDB's `db://` client parses.

use arrow::datatypes::{DataType, FieldRef, Schema};
use lance_core::datatypes::LogicalType;
use lance_namespace::models::{JsonArrowDataType, JsonArrowField, JsonArrowSchema};
use pennon_core::{Result, error};

/// It differs from that of the Namespace API in the names of the types, which are Lance's.
pub fn convert_to_lancedb_schema(schema: &Schema) -> Result<JsonArrowSchema> {
    Ok(JsonArrowSchema::new(convert_fields(schema.fields())?))
}

fn convert_fields(fields: &[FieldRef]) -> Result<Vec<JsonArrowField>> {
    let convert_field = |field: &FieldRef| {
        let data_type = convert_type(field.data_type())?;
        let metadata = field.metadata().iter().map(|(key, value)| (key.clone(), value.clone()));
        let field = JsonArrowField::new(field.name().clone(), field.is_nullable(), data_type);
        Ok(JsonArrowField { metadata: Some(metadata.collect()), ..field })
    };
    fields.iter().map(convert_field).collect()
}

fn convert_type(data_type: &DataType) -> Result<JsonArrowDataType> {
    use {DataType::*, std::slice::from_ref};
    let (name, children, length) = match data_type {
        // The client has no map type, and fails to open a table whose schema names one.
        List(element) | Map(element, _) => ("list".into(), Some(from_ref(element)), None),
        LargeList(element) => ("large_list".into(), Some(from_ref(element)), None),
        FixedSizeList(element, size) => {
            ("fixed_size_list".into(), Some(from_ref(element)), Some(*size))
        }
        FixedSizeBinary(size) => ("fixed_size_binary".into(), None, Some(*size)),
        Struct(fields) => ("struct".into(), Some(&fields[..]), None),
        _ => {
            let refuse = |_| error!(Unsupported, "the type {data_type} has no JSON form");
            (LogicalType::try_from(data_type).map_err(refuse)?.to_string(), None, None)
        }
    };
    let fields = children.map(convert_fields).transpose()?;
    Ok(JsonArrowDataType { fields, length: length.map(i64::from), ..JsonArrowDataType::new(name) })
}
