//! A record batch of an Arrow IPC stream has no names or types of its own. Its buffers are read
//! under the stream's schema, whatever they were written from.

use arrow::datatypes::{DataType, Field, FieldRef, Fields, Schema};
use pennon_core::{Result, error};

use crate::{extension::check_extension, path::Path};

/// Fails unless a batch with `batch_schema` has the same values under `stream_schema`. They may
/// differ in nullability, in the names of list elements, and in metadata that gives no meaning.
pub fn check_batch_schema(batch_schema: &Schema, stream_schema: &Schema) -> Result<()> {
    let (actual, expected) = (batch_schema.fields(), stream_schema.fields());
    let Some(index) = find_mismatch(actual, expected) else { return Ok(()) };
    let [actual, expected] = [actual, expected].map(|fields| match fields.get(index) {
        Some(field) => {
            let extension = field.extension_type_name().map(|name| {
                format!(" ({name} {:.200})", field.extension_type_metadata().unwrap_or_default())
            });
            format!(
                "{:?} of type {}{}",
                field.name(),
                field.data_type(),
                extension.unwrap_or_default()
            )
        }
        None => "absent".to_owned(),
    });
    Err(error!(
        InvalidInput,
        "column {index} is {actual} in a record batch, but {expected} in the declared schema"
    ))
}

fn find_mismatch(actual: &Fields, expected: &Fields) -> Option<usize> {
    let is_match = |(actual, expected): &(&FieldRef, &FieldRef)| {
        actual.name() == expected.name() && has_same_values(actual, expected)
    };
    let match_count = actual.iter().zip(expected).take_while(is_match).count();
    (match_count < actual.len().max(expected.len())).then_some(match_count)
}

fn has_same_values(actual: &Field, expected: &Field) -> bool {
    check_extension(actual, expected, &Path::new(actual)).is_ok()
        && is_same_type(actual.data_type(), expected.data_type())
}

fn is_same_type(actual: &DataType, expected: &DataType) -> bool {
    use DataType::*;
    match (actual, expected) {
        (List(actual), List(expected))
        | (LargeList(actual), LargeList(expected))
        | (ListView(actual), ListView(expected))
        | (LargeListView(actual), LargeListView(expected)) => has_same_values(actual, expected),
        (FixedSizeList(actual, actual_size), FixedSizeList(expected, expected_size)) => {
            actual_size == expected_size && has_same_values(actual, expected)
        }
        (Struct(actual), Struct(expected)) => find_mismatch(actual, expected).is_none(),
        // The key and the value of a map are identified by their order.
        (Map(actual, _), Map(expected, _)) => match (actual.data_type(), expected.data_type()) {
            (Struct(actual), Struct(expected)) => {
                actual.len() == expected.len()
                    && actual.iter().zip(expected).all(|pair| has_same_values(pair.0, pair.1))
            }
            _ => false,
        },
        (Dictionary(actual_key, actual), Dictionary(expected_key, expected)) => {
            actual_key == expected_key && is_same_type(actual, expected)
        }
        (RunEndEncoded(actual_ends, actual), RunEndEncoded(expected_ends, expected)) => {
            has_same_values(actual_ends, expected_ends) && has_same_values(actual, expected)
        }
        _ => actual == expected,
    }
}
