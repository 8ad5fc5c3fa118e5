//! The schemas that a new table may have.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef, Schema};
use pennon_core::{Result, ensure, error};

use crate::{
    measure::measure_null,
    path::Path,
    types::{get_element_field, get_value_type, is_json_field},
};

/// The limit on the nesting of a column's type. A column of integers has depth 1, and each list or
/// struct adds one level. Every walk over a type is recursive, in Arrow and in Lance too.
pub const MAX_TYPE_DEPTH: usize = 32;
/// The limit on the fields of a schema, nested ones included.
pub const MAX_FIELD_COUNT: usize = 16_384;
/// The limit on the size of a row of nulls, which fixed-size types store at their full width.
const MAX_NULL_ROW_BYTES: usize = 64 << 20;

/// Refuses a schema past [`MAX_TYPE_DEPTH`] or [`MAX_FIELD_COUNT`], without recursion.
pub fn check_schema_size(schema: &Schema) -> Result<()> {
    let mut field_count = 0;
    for column in schema.fields() {
        let mut pending_types = vec![(column.data_type(), 1)];
        while let Some((data_type, depth)) = pending_types.pop() {
            field_count += 1;
            ensure!(
                field_count <= MAX_FIELD_COUNT,
                LimitExceeded,
                "the schema has more than {MAX_FIELD_COUNT} fields"
            );
            if depth > MAX_TYPE_DEPTH {
                let cause = format!("is nested more than {MAX_TYPE_DEPTH} levels deep");
                return Err(Path::new(column).build_error(cause));
            }
            let children: Vec<&DataType> = match data_type {
                DataType::Struct(fields) => fields.iter().map(|field| field.data_type()).collect(),
                DataType::Union(fields, _) => {
                    fields.iter().map(|(_, field)| field.data_type()).collect()
                }
                DataType::Dictionary(_, values) if values.is_nested() => vec![values],
                DataType::RunEndEncoded(_, values) => vec![values.data_type()],
                _ => Vec::from_iter(get_element_field(data_type).map(|field| field.data_type())),
            };
            pending_types.extend(children.into_iter().map(|child| (child, depth + 1)));
        }
    }
    Ok(())
}

/// The schema of a table that is created from data of `schema`. It has the same values, in types
/// that Lance can write, scan, compact and alter whatever rows are added later.
pub fn build_table_schema(schema: &Schema) -> Result<Schema> {
    check_schema_size(schema)?;
    let fields = schema.fields().iter().map(|field| build_table_field(field, &Path::new(field)));
    let fields: Vec<_> = fields.collect::<Result<_>>()?;
    let schema = Schema::new_with_metadata(fields, schema.metadata().clone());
    check_null_row_size(&schema)?;
    Ok(schema)
}

/// Refuses a schema whose fixed-size values take more than `MAX_NULL_ROW_BYTES` in each row.
pub fn check_null_row_size(schema: &Schema) -> Result<()> {
    let null_row_bytes = measure_null(&DataType::Struct(schema.fields().clone()));
    if null_row_bytes > MAX_NULL_ROW_BYTES {
        return Err(error!(
            LimitExceeded,
            "a row of this schema takes at least {null_row_bytes} bytes, and the limit is {MAX_NULL_ROW_BYTES}"
        ));
    }
    Ok(())
}

fn build_table_field(field: &FieldRef, path: &Path) -> Result<FieldRef> {
    if field.name().is_empty() {
        return Err(path.build_error("has an empty name"));
    }
    // Arrow's C interface ends a name at a NUL. Lance cannot select a column with a backtick, and
    // reads a dot as the path of a struct field.
    let forbidden_characters = if matches!(path, Path::Column(_)) { "\0`." } else { "\0" };
    if let Some(character) = field.name().chars().find(|&c| forbidden_characters.contains(c)) {
        return Err(path.build_error(format_args!("has {character:?} in its name")));
    }
    let mut data_type = build_table_type(field.data_type(), path)?;
    if is_json_field(field) {
        data_type = get_value_type(&data_type).clone();
    }
    let mut field = Field::clone(field).with_data_type(data_type);
    // An id from another table could leave none for the columns that are added later.
    field.metadata_mut().remove("lance:field_id");
    Ok(Arc::new(field))
}

fn build_table_type(data_type: &DataType, path: &Path) -> Result<DataType> {
    use DataType::*;
    let build_element = |field: &FieldRef| {
        // Polars and DuckDB leave the elements of a list unnamed.
        let name = if field.name().is_empty() { "item" } else { field.name() };
        build_table_field(&Field::clone(field).with_name(name).into(), &Path::Elements(path))
    };
    let is_valid_decimal = |precision: u8, scale: i8, max_precision| {
        (1..=max_precision).contains(&precision) && scale.unsigned_abs() <= max_precision
    };
    Ok(match data_type {
        Utf8View => Utf8,
        BinaryView => Binary,
        &Decimal32(precision, scale) | &Decimal64(precision, scale) => {
            build_table_type(&Decimal128(precision, scale), path)?
        }
        &Decimal128(precision, scale) if is_valid_decimal(precision, scale, 38) => {
            data_type.clone()
        }
        &Decimal256(precision, scale) if is_valid_decimal(precision, scale, 76) => {
            data_type.clone()
        }
        RunEndEncoded(..) => build_table_type(get_value_type(data_type), path)?,
        Dictionary(keys, _) => match build_table_type(get_value_type(data_type), path)? {
            values if values.is_string() || matches!(values, Binary | LargeBinary) => {
                Dictionary(widen_key_type(keys).into(), values.into())
            }
            values => values,
        },
        List(field) | ListView(field) => List(build_element(field)?),
        LargeList(field) | LargeListView(field) => LargeList(build_element(field)?),
        FixedSizeList(field, size @ 1..) => {
            let element = build_element(field)?;
            if !matches!(element.data_type(), Struct(_)) && !has_fixed_width(element.data_type()) {
                return Err(path.build_error(format_args!(
                    "is a fixed-size list of {}, which Lance cannot store; use a list",
                    element.data_type()
                )));
            }
            FixedSizeList(element, *size)
        }
        Map(entries, _) => Map(build_element(entries)?, false),
        Struct(fields) if !fields.is_empty() => {
            let build_child =
                |field: &FieldRef| build_table_field(field, &Path::Field(path, field.name()));
            Struct(fields.iter().map(build_child).collect::<Result<_>>()?)
        }
        Struct(_)
        | FixedSizeList(..)
        | FixedSizeBinary(..=0)
        | Union(..)
        | Interval(_)
        | Decimal128(..)
        | Decimal256(..) => {
            return Err(
                path.build_error(format_args!("has type {data_type}, which Lance cannot store"))
            );
        }
        _ => data_type.clone(),
    })
}

fn has_fixed_width(data_type: &DataType) -> bool {
    match data_type {
        DataType::FixedSizeList(element, _) => has_fixed_width(element.data_type()),
        DataType::Boolean | DataType::FixedSizeBinary(_) => true,
        _ => data_type.is_primitive(),
    }
}

/// A key of 8 or 16 bits limits the distinct values of one array, and so of one fetch or one file.
fn widen_key_type(key_type: &DataType) -> DataType {
    match key_type.primitive_width() {
        Some(1 | 2) => DataType::Int32,
        _ => key_type.clone(),
    }
}

/// `field` with keys of at least 32 bits in every dictionary.
pub fn widen_dictionaries(field: &FieldRef) -> FieldRef {
    use DataType::*;
    let data_type = match field.data_type() {
        Dictionary(keys, values) => Dictionary(widen_key_type(keys).into(), values.clone()),
        List(element) => List(widen_dictionaries(element)),
        LargeList(element) => LargeList(widen_dictionaries(element)),
        FixedSizeList(element, size) => FixedSizeList(widen_dictionaries(element), *size),
        Map(entries, is_sorted) => Map(widen_dictionaries(entries), *is_sorted),
        Struct(fields) => Struct(fields.iter().map(widen_dictionaries).collect()),
        _ => return field.clone(),
    };
    Arc::new(Field::clone(field).with_data_type(data_type))
}
