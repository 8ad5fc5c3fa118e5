//! Arrow extension types. Equal storage values of two such types may be different values: the
//! integer of a pandas period counts months or days, depending on the type's parameters.

use arrow::datatypes::Field;
use pennon_core::Result;
use serde_json::{Value, json};

use crate::path::Path;

const TENSOR_NAME: &str = "arrow.fixed_shape_tensor";

#[derive(PartialEq)]
struct Extension<'a> {
    name: &'a str,
    /// An empty object if there are none, and a string if they are not JSON.
    parameters: Value,
}

impl<'a> Extension<'a> {
    fn parse_field(field: &'a Field) -> Option<Self> {
        let name = field.extension_type_name()?;
        let text = field.extension_type_metadata().filter(|text| !text.is_empty()).unwrap_or("{}");
        let mut parameters = serde_json::from_str(text).unwrap_or_else(|_| Value::from(text));
        if let Some(parameters) = parameters.as_object_mut().filter(|_| name == TENSOR_NAME) {
            // Writers differ in whether they list a parameter that has its default value.
            let is_identity = |axes: &Vec<Value>| (0_u64..).zip(axes).all(|(i, axis)| *axis == i);
            parameters.retain(|key, value| {
                let is_permutation = key.starts_with("permutation");
                !(value.is_null() || is_permutation && value.as_array().is_some_and(is_identity))
            });
        }
        Some(Self { name, parameters })
    }

    /// Whether a value and its storage value mean the same.
    fn is_plain(&self) -> bool {
        match self.name {
            "arrow.bool8" | "lance.bfloat16" => false,
            TENSOR_NAME => self.parameters["shape"].as_array().is_some_and(|it| it.len() == 1),
            _ => self.parameters == json!({}),
        }
    }
}

/// A `source` without an extension type holds storage values of `target`.
pub(crate) fn check_extension(source: &Field, target: &Field, path: &Path) -> Result<()> {
    let Some(given) = Extension::parse_field(source) else { return Ok(()) };
    let describe_type = |it: &Extension| format!("{} {:.200}", it.name, it.parameters.to_string());
    let table_type = match Extension::parse_field(target) {
        Some(expected) if expected == given => return Ok(()),
        None if given.is_plain() => return Ok(()),
        Some(expected) => describe_type(&expected),
        None => target.data_type().to_string(),
    };
    Err(path.build_error(format_args!(
        "has the extension type {}, but the table has {table_type}",
        describe_type(&given)
    )))
}
