//! Converts the literals of a filter for a comparison with a column. No conversion may change the
//! result of the comparison, except that a number is rounded to the type of a float column.

use std::{cmp::Ordering, sync::Arc};

use arrow::{
    array::{
        Array, ArrayRef, BinaryArray, BooleanArray, Float32Array, Float64Array, StringArray,
        make_array,
    },
    compute::{CastOptions, cast, cast_with_options},
    datatypes::{DECIMAL256_MAX_PRECISION, DataType, TimeUnit},
};
use sqlparser::ast::{DataType as SqlType, Expr, UnaryOperator, Value};

use super::columns::{get_compared_type, normalize_floats};

/// With this many digits after the point, a `Decimal256` still holds every `Decimal128`.
const WIDE_SCALE: i8 = 38;

/// The digits after the point of a `TIMESTAMP` with no precision, as in Lance.
const DEFAULT_TIMESTAMP_PRECISION: usize = 6;

/// The keyword before a string.
pub(super) enum TimeType {
    Date,
    Time,
    Timestamp { precision: usize },
}

pub(super) enum Literal {
    Null,
    Boolean(bool),
    Number(String),
    Text(String),
    Time(TimeType, String),
    Bytes(Vec<u8>),
}

impl Literal {
    pub fn from_expression(expression: &Expr) -> Option<Self> {
        let value = match expression {
            Expr::Value(value) => &value.value,
            Expr::TypedString(typed_string) => {
                let time_type = match typed_string.data_type {
                    SqlType::Date => TimeType::Date,
                    SqlType::Time(None, _) => TimeType::Time,
                    SqlType::Timestamp(precision @ (None | Some(0 | 3 | 6 | 9)), _) => {
                        let precision =
                            precision.map_or(DEFAULT_TIMESTAMP_PRECISION, |it| it as usize);
                        TimeType::Timestamp { precision }
                    }
                    _ => return None,
                };
                return Some(Self::Time(time_type, typed_string.value.clone().into_string()?));
            }
            Expr::Nested(operand) => return Self::from_expression(operand),
            Expr::UnaryOp { op: UnaryOperator::Minus, expr } => {
                let Self::Number(digits) = Self::from_expression(expr)? else { return None };
                let negation = digits.strip_prefix('-').map_or(format!("-{digits}"), str::to_owned);
                return Some(Self::Number(negation));
            }
            _ => return None,
        };
        Some(match value {
            Value::Null => Self::Null,
            Value::Boolean(value) => Self::Boolean(*value),
            Value::Number(digits, _) => Self::Number(digits.clone()),
            Value::SingleQuotedString(text) | Value::DoubleQuotedString(text) => {
                Self::Text(text.clone())
            }
            Value::HexStringLiteral(digits) => Self::Bytes(hex::decode(digits).ok()?),
            _ => return None,
        })
    }

    /// An array of one value, which has the compared type of `column_type`, or a type that holds all
    /// its values. `None` if the literal cannot be compared with them.
    pub fn convert_for_type(&self, column_type: &DataType) -> Option<ArrayRef> {
        use DataType::*;
        if let Dictionary(_, value_type) = column_type {
            return self.convert_for_type(value_type);
        }
        let data_type = &get_compared_type(column_type);
        match (self, data_type) {
            (Self::Number(digits), _) if *column_type == Float16 => {
                let value = Float32Array::from(vec![round_to_odd(digits.parse().ok()?)]);
                let rounded = cast(&value, column_type).ok()?;
                cast(&rounded, data_type).ok().map(normalize_floats)
            }
            (Self::Boolean(value), Boolean) => Some(Arc::new(BooleanArray::from(vec![*value]))),
            (Self::Number(digits), Float32) => {
                Some(Arc::new(Float32Array::from(vec![digits.parse::<f32>().ok()? + 0.0])))
            }
            (Self::Number(digits), Float64) => {
                Some(Arc::new(Float64Array::from(vec![digits.parse::<f64>().ok()? + 0.0])))
            }
            (Self::Number(digits), _) if data_type.is_numeric() => {
                convert_exact_number(digits, data_type)
            }
            (Self::Text(text), Utf8 | Date32 | Date64 | Timestamp(..))
            | (
                Self::Time(TimeType::Date | TimeType::Timestamp { .. }, text),
                Date32 | Date64 | Timestamp(..),
            ) => convert_text(text, data_type),
            // Arrow takes digits alone for a count of the column's unit.
            (Self::Text(text) | Self::Time(TimeType::Time, text), Time32(_) | Time64(_)) => {
                convert_text(text, data_type).filter(|_| text.contains(':'))
            }
            (Self::Bytes(bytes), Binary | LargeBinary) => {
                cast(&BinaryArray::from(vec![bytes.as_slice()]), data_type).ok()
            }
            _ => None,
        }
    }
}

/// An inexact result has an odd last bit, so a second rounding to a float16 does not take it for a tie.
fn round_to_odd(value: f64) -> f32 {
    let rounded = value as f32;
    match value.total_cmp(&rounded.into()) {
        _ if rounded.to_bits() % 2 == 1 => rounded,
        Ordering::Less => rounded.next_down(),
        Ordering::Equal => rounded,
        Ordering::Greater => rounded.next_up(),
    }
}

fn parse_text(text: &str, data_type: &DataType) -> Option<ArrayRef> {
    let options = CastOptions { safe: false, ..Default::default() };
    cast_with_options(&StringArray::from(vec![text]), data_type, &options).ok()
}

/// The same number without an exponent or needless zeros. `None` if the exponent exceeds the digits of
/// every decimal.
pub(super) fn expand_exponent(number: &str) -> Option<String> {
    let (mantissa, exponent) = number.split_once(['e', 'E']).unwrap_or((number, "0"));
    let exponent = isize::from(exponent.parse::<i8>().ok()?);
    let (sign, mantissa) = mantissa.split_at(mantissa.starts_with('-').into());
    let (integer, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let padding = "0".repeat(exponent.unsigned_abs());
    let digits = format!("{padding}{integer}{fraction}{padding}");
    let point_index = (padding.len() + integer.len()).checked_add_signed(exponent)?;
    let (integer, fraction) = digits.split_at_checked(point_index)?;
    let (integer, fraction) = (integer.trim_start_matches('0'), fraction.trim_end_matches('0'));
    Some(format!("{sign}{integer:0>1}.{fraction}").trim_end_matches('.').to_owned())
}

/// For a column of integers or decimals.
fn convert_exact_number(digits: &str, data_type: &DataType) -> Option<ArrayRef> {
    if data_type.is_integer()
        && let Some(integer) = parse_text(digits, data_type)
    {
        return Some(integer);
    }
    let digits = expand_exponent(digits)?;
    let scale = digits.split_once('.').map_or(0, |(_, fraction)| fraction.len());
    let wide_type = match *data_type {
        DataType::Decimal256(..) => data_type.clone(),
        _ => DataType::Decimal256(DECIMAL256_MAX_PRECISION, WIDE_SCALE),
    };
    let DataType::Decimal256(_, max_scale) = wide_type else { unreachable!() };
    let wide = parse_text(&digits, &wide_type).filter(|_| scale as i64 <= max_scale.into())?;
    let is_equal = |narrow: &ArrayRef| cast(narrow, &wide_type).is_ok_and(|it| *it == *wide);
    Some(cast(&wide, data_type).ok().filter(is_equal).unwrap_or(wide))
}

/// Whether a time has more than `digit_count` digits after the point, other than zeros.
pub(super) fn has_fraction_beyond(text: &str, digit_count: usize) -> bool {
    let fraction = text.split_once('.').map_or("", |(_, rest)| rest).bytes();
    fraction.take_while(u8::is_ascii_digit).skip(digit_count).any(|it| it != b'0')
}

/// A time with no offset is in UTC. `None` if the text is more precise than `data_type`.
pub(super) fn convert_text(text: &str, data_type: &DataType) -> Option<ArrayRef> {
    use {DataType::*, TimeUnit::*};
    let (parsed_type, unit) = match *data_type {
        Timestamp(unit, _) => (Timestamp(unit, None), unit),
        Date32 | Date64 => (Date32, Second),
        Time32(unit) | Time64(unit) => (data_type.clone(), unit),
        _ => return parse_text(text, data_type),
    };
    let max_fraction_length = match unit {
        Second => 0,
        Millisecond => 3,
        Microsecond => 6,
        Nanosecond => 9,
    };
    if has_fraction_beyond(text, max_fraction_length) {
        return None;
    }
    let value = parse_text(text, &parsed_type)?;
    let time_type = Timestamp(Second, None);
    if parsed_type == Date32
        && let Some(time) = parse_text(text, &time_type)
        && *cast(&value, &time_type).ok()? != *time
    {
        return None;
    }
    match data_type {
        Timestamp(..) => {
            value.to_data().into_builder().data_type(data_type.clone()).build().ok().map(make_array)
        }
        _ => cast(&value, data_type).ok(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exponent_moves_the_point_and_changes_no_digit() {
        for (number, expected) in [
            ("9007199254740993e0", "9007199254740993"),
            ("-1.250E1", "-12.5"),
            ("12e+3", "12000"),
            (".5e-2", "0.005"),
            ("0e5", "0"),
        ] {
            assert_eq!(expand_exponent(number).as_deref(), Some(expected));
        }
        assert_eq!(expand_exponent("1e-400"), None);
    }
}
