//! Finds the names and literals for which pylance or LanceDB would select other rows than Pennon.

use arrow::{
    array::{Array, AsArray},
    datatypes::{DataType, Float32Type, Schema},
};
use pennon_core::{Result, error};
use sqlparser::ast::{Expr, Ident, Value};

use super::literal::{Literal, TimeType, convert_text, expand_exponent, has_fraction_beyond};

const UTC_NAMES: [&str; 7] = ["UTC", "Etc/UTC", "GMT", "Etc/GMT", "Z", "+00:00", "-00:00"];
const FUNCTION_NAMES: [&str; 3] = ["current_date", "current_time", "current_timestamp"];
/// In bytes: `2027-01-31T`.
const DATE_PREFIX_LENGTH: usize = 11;

pub(super) fn refuse_ambiguity(cause: Option<String>) -> Result<()> {
    cause.map_or(Ok(()), |cause| Err(error!(InvalidInput, "the filter is ambiguous: {cause}")))
}

/// LanceDB reads `"text"` as a column, and pylance as a string. It is a string here only where a
/// misspelled column is unlikely: after an operator, and if `schema` has no column of that name.
pub(super) fn find_quoting_ambiguity(
    operand: &Expr,
    is_left_operand: bool,
    schema: &Schema,
) -> Option<String> {
    let text = match operand {
        Expr::Nested(operand) => return find_quoting_ambiguity(operand, is_left_operand, schema),
        Expr::Value(value) if let Value::DoubleQuotedString(text) = &value.value => text,
        _ => return None,
    };
    let is_column = schema.fields().iter().any(|field| field.name().eq_ignore_ascii_case(text));
    (is_left_operand || is_column).then(|| {
        format!(
            "\"{text:.100}\" is a column in LanceDB and a string in pylance; write `{text:.100}` for a column, or '{text:.100}' for a string"
        )
    })
}

/// Lance calls a function for some names, also if a column has that name.
pub(super) fn find_name_ambiguity(name: &Ident) -> Option<String> {
    let is_function = FUNCTION_NAMES.iter().any(|it| it.eq_ignore_ascii_case(&name.value));
    (is_function && name.quote_style.is_none())
        .then(|| format!("{name} is a function in Lance; write `{name}` for the column"))
}

/// The cause, and the spellings that mean the same everywhere. `literal` converts for `column_type`.
pub(super) fn find_literal_ambiguity(literal: &Literal, column_type: &DataType) -> Option<String> {
    match (literal, column_type) {
        (Literal::Number(digits), _) if column_type.is_integer() => find_rounded_integer(digits),
        (Literal::Number(digits), DataType::Float32) => {
            let rounded = digits.parse::<f64>().ok()? as f32;
            (digits.parse::<i64>().is_err() && digits.parse() != Ok(rounded)).then(|| {
                format!(
                    "Lance rounds {digits:.100} twice, to {rounded:e} and not to the nearest float32; write that number or its neighbor"
                )
            })
        }
        (Literal::Text(text) | Literal::Time(_, text), DataType::Timestamp(..))
            if text.contains(":60") =>
        {
            Some(format!("'{text:.100}' is a leap second; write the second before or after it"))
        }
        (Literal::Time(TimeType::Date, text), _)
            if convert_text(text, &DataType::Date32).is_none() =>
        {
            Some(format!(
                "Lance ignores the time of day in DATE '{text:.100}'; write only the date, or TIMESTAMP in place of DATE"
            ))
        }
        (Literal::Time(TimeType::Timestamp { precision }, text), _)
            if has_fraction_beyond(text, *precision) =>
        {
            Some(format!(
                "Lance truncates TIMESTAMP '{text:.100}' to {precision} digits after the point; write at most that many, or TIMESTAMP(9)"
            ))
        }
        (Literal::Text(text) | Literal::Time(_, text), DataType::Timestamp(_, Some(zone))) => {
            let has_offset = !matches!(literal, Literal::Time(TimeType::Date, _))
                && text
                    .get(DATE_PREFIX_LENGTH..)
                    .is_some_and(|it| it.contains(['Z', 'z', '+', '-']));
            let is_utc = UTC_NAMES.iter().any(|name| name.eq_ignore_ascii_case(zone));
            (!has_offset && !is_utc).then(|| {
                format!(
                    "'{text:.100}' has no offset, so it could be in UTC or in the column's zone {zone}; write a time with an offset, as in TIMESTAMP '2027-01-31 12:00:00+00:00'"
                )
            })
        }
        _ => None,
    }
}

/// Lance compares a field of a struct with an `IN` list as float64, and rounds no number to the field's
/// type. `value` is `expression` in the compared type, which is float32 for a float16 too.
pub(super) fn find_nested_list_ambiguity(expression: &Expr, value: &dyn Array) -> Option<String> {
    let rounded = f64::from(value.as_primitive_opt::<Float32Type>()?.value(0));
    let Literal::Number(digits) = Literal::from_expression(expression)? else { return None };
    (digits.parse() != Ok(rounded)).then(|| {
        format!(
            "in an IN list on a field of a struct, Lance does not round {digits:.100} to the field's {rounded:?}; write that number, or comparisons with = and OR"
        )
    })
}

/// Lance rounds every number but a 64-bit integer to a float64, which may pass or reach an integer.
fn find_rounded_integer(digits: &str) -> Option<String> {
    if digits.parse::<i64>().is_ok() || digits.parse::<u64>().is_ok() {
        return None;
    }
    let rounded = digits.parse::<f64>().ok()?;
    let may_equal_value =
        rounded.fract() == 0.0 && (i64::MIN as f64..=u64::MAX as f64).contains(&rounded);
    (may_equal_value && expand_exponent(digits)? != format!("{rounded:.0}")).then(|| {
        format!(
            "Lance rounds {digits:.100} to {rounded:.0}; write an integer of the column's type, with no point and no exponent"
        )
    })
}
