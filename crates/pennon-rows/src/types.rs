//! Which types convert to which. Whether each value fits is decided later.

use arrow::datatypes::{DataType, Field, FieldRef, Fields, Schema};
use pennon_core::Result;

use crate::{extension::check_extension, path::Path};

/// Field metadata of floats, some of which were given as integers and so must not be rounded. The
/// value is the width in bits of the narrowest float type that holds each of those integers.
pub const MIN_FLOAT_BITS_METADATA: &str = "pennon:min-float-bits";

/// The type without its dictionary or run-end encoding.
pub(crate) fn get_value_type(data_type: &DataType) -> &DataType {
    match data_type {
        DataType::Dictionary(_, values) => get_value_type(values),
        DataType::RunEndEncoded(_, values) => get_value_type(values.data_type()),
        _ => data_type,
    }
}

pub(crate) fn is_json_field(field: &Field) -> bool {
    field.extension_type_name() == Some("arrow.json")
}

/// The elements of any kind of list, or the entries of a map.
pub(crate) fn get_element_field(data_type: &DataType) -> Option<&FieldRef> {
    use DataType::*;
    match data_type {
        List(field) | LargeList(field) | ListView(field) | LargeListView(field) => Some(field),
        FixedSizeList(field, _) | Map(field, _) => Some(field),
        _ => None,
    }
}

/// What to do with a struct that lacks a field of the table's type.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum OmittedFields {
    Allow,
    Refuse,
}

/// Whether `source` has the columns of `target` in their order, and all are scalars or vectors of
/// the same type with no extension. The conversion then changes no value that is not null.
pub(crate) fn has_same_plain_columns(source: &Schema, target: &Schema) -> bool {
    let has_plain_metadata =
        |field: &Field| field.metadata().keys().all(|it| it.starts_with("lance"));
    let is_plain = |data_type: &DataType| match data_type {
        DataType::FixedSizeList(element, _) => {
            element.data_type().is_primitive() && element.metadata().is_empty()
        }
        DataType::Boolean | DataType::Utf8 | DataType::Binary => true,
        _ => data_type.is_primitive(),
    };
    source.fields().len() == target.fields().len()
        && source.fields().iter().zip(target.fields()).all(|(source, target)| {
            source.name() == target.name()
                && source.data_type() == target.data_type()
                && is_plain(target.data_type())
                && has_plain_metadata(source)
                && has_plain_metadata(target)
        })
}

/// Checks the columns of `source` that `target` has.
pub(crate) fn check_columns(
    source: &Schema,
    target: &Schema,
    omitted: OmittedFields,
) -> Result<()> {
    if has_same_plain_columns(source, target) {
        return Ok(());
    }
    target.fields().iter().try_for_each(|target| match source.fields().find(target.name()) {
        Some((_, source)) => check_convertible(source, target, omitted, &Path::new(target)),
        None => Ok(()),
    })
}

fn check_convertible(
    source: &Field,
    target: &Field,
    omitted: OmittedFields,
    path: &Path,
) -> Result<()> {
    use DataType::*;
    check_extension(source, target, path)?;
    check_float_width(source, get_value_type(target.data_type()), path)?;
    if let RunEndEncoded(_, values) = source.data_type() {
        return check_convertible(values, target, omitted, path);
    }
    let (source, target) = (source.data_type(), target.data_type());
    let (source_values, target_values) = (get_value_type(source), get_value_type(target));
    let elements = get_element_field(source_values).zip(get_element_field(target_values));
    let element_path = Path::Elements(path);
    match (source_values, target_values, elements) {
        // Writers name the key and the value of a map differently.
        (Map(..), Map(..), Some((source, target)))
            if let (Struct(sources), Struct(targets)) =
                (source.data_type(), target.data_type())
                && sources.len() == targets.len() =>
        {
            sources.iter().zip(targets).try_for_each(|(source, target)| {
                let path = Path::Field(&element_path, target.name());
                check_convertible(source, target, omitted, &path)
            })
        }
        (_, _, Some((source, target))) => check_convertible(source, target, omitted, &element_path),
        (Struct(sources), Struct(targets), _) => check_fields(sources, targets, omitted, path),
        _ if is_convertible_scalar(source_values, target_values) => Ok(()),
        _ => Err(path.build_type_error(source, target)),
    }
}

fn check_float_width(source: &Field, target: &DataType, path: &Path) -> Result<()> {
    let min_bits = source.metadata().get(MIN_FLOAT_BITS_METADATA).and_then(|it| it.parse().ok());
    if target.is_floating() && target.primitive_width().map(|bytes| 8 * bytes) < min_bits {
        return Err(path.build_error(format_args!(
            "has an integer among its floats, which {target} cannot hold exactly"
        )));
    }
    Ok(())
}

fn check_fields(
    sources: &Fields,
    targets: &Fields,
    omitted: OmittedFields,
    path: &Path,
) -> Result<()> {
    for (index, source) in sources.iter().enumerate() {
        let path = Path::Field(path, source.name());
        let (_, target) = targets
            .find(source.name())
            .ok_or_else(|| path.build_error("is not in the table's schema"))?;
        if sources[..index].iter().any(|other| other.name() == source.name()) {
            return Err(path.build_error("is repeated"));
        }
        check_convertible(source, target, omitted, &path)?;
    }
    if omitted == OmittedFields::Refuse
        && let Some(target) = targets.iter().find(|target| sources.find(target.name()).is_none())
    {
        return Err(Path::Field(path, target.name()).build_error(
            "is omitted, but an upsert or update replaces a whole struct; give the field a value or null",
        ));
    }
    Ok(())
}

fn is_convertible_scalar(source: &DataType, target: &DataType) -> bool {
    use DataType::*;
    let is_number = |data_type: &DataType| data_type.is_integer() || data_type.is_floating();
    match (source, target) {
        (Null, _) => true,
        (Utf8 | LargeUtf8 | Utf8View, Utf8 | LargeUtf8 | Utf8View) => true,
        (
            Binary | LargeBinary | BinaryView | FixedSizeBinary(_),
            Binary | LargeBinary | BinaryView | FixedSizeBinary(_),
        ) => true,
        // A timestamp with a zone is an instant, and one without is a reading of a local clock.
        (Timestamp(_, source_zone), Timestamp(_, target_zone)) => {
            source_zone.is_some() == target_zone.is_some()
        }
        (Duration(_), Duration(_)) | (Date32 | Date64, Date32 | Date64) => true,
        (Time32(_) | Time64(_), Time32(_) | Time64(_)) => true,
        _ if target.is_decimal() => source.is_decimal() || source.is_integer(),
        _ => (is_number(source) && is_number(target)) || (source == target && !source.is_nested()),
    }
}
