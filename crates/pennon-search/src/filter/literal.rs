//! Converts the literals of a filter for a comparison with a column. No conversion may change the
//! result of the comparison, except that a number is rounded to the type of a float column.

use std::sync::Arc;

use arrow::{
    array::{
        Array, ArrayRef, AsArray, BinaryArray, BooleanArray, Float32Array, Float64Array,
        StringArray, make_array,
    },
    compute::{CastOptions, cast, cast_with_options},
    datatypes::{DECIMAL256_MAX_PRECISION, DataType, Int64Type, TimeUnit},
};
use sqlparser::ast::{Expr, UnaryOperator, Value};

/// With this many digits after the point, a `Decimal256` still holds every `Decimal128`.
const WIDE_SCALE: i8 = 38;

pub(super) enum Literal {
    Null,
    Boolean(bool),
    Number(String),
    Text(String),
    Bytes(Vec<u8>),
}

impl Literal {
    pub fn from_expression(expression: &Expr) -> Option<Self> {
        let value = match expression {
            Expr::Value(value) => &value.value,
            Expr::TypedString(typed_string) => &typed_string.value.value,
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

    /// An array of one value, which has `data_type` or a type that holds all values of `data_type`.
    /// `None` if the literal cannot be compared with them.
    pub fn convert_for_type(&self, data_type: &DataType) -> Option<ArrayRef> {
        use DataType::*;
        match (self, data_type) {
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
            (Self::Text(text), Utf8 | Date32 | Date64 | Time32(_) | Time64(_) | Timestamp(..)) => {
                convert_text(text, data_type)
            }
            (Self::Bytes(bytes), Binary | LargeBinary) => {
                cast(&BinaryArray::from(vec![bytes.as_slice()]), data_type).ok()
            }
            _ => None,
        }
    }
}

fn parse_text(text: &str, data_type: &DataType) -> Option<ArrayRef> {
    let options = CastOptions { safe: false, ..Default::default() };
    cast_with_options(&StringArray::from(vec![text]), data_type, &options).ok()
}

/// For a column of integers or decimals.
fn convert_exact_number(digits: &str, data_type: &DataType) -> Option<ArrayRef> {
    if data_type.is_integer()
        && let Some(integer) = parse_text(digits, data_type)
    {
        return Some(integer);
    }
    let digits = match digits.contains(['e', 'E']) {
        true => digits.parse::<f64>().ok()?.to_string(),
        false => digits.to_owned(),
    };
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

/// A time with no offset is in UTC. `None` if the text is more precise than `data_type`.
fn convert_text(text: &str, data_type: &DataType) -> Option<ArrayRef> {
    use {DataType::*, TimeUnit::Nanosecond};
    let (parsed_type, precise_type) = match data_type {
        Timestamp(unit, _) => (Timestamp(*unit, None), Timestamp(Nanosecond, None)),
        Date32 | Date64 => (Date32, Timestamp(Nanosecond, None)),
        Time32(_) | Time64(_) => (data_type.clone(), Time64(Nanosecond)),
        _ => return parse_text(text, data_type),
    };
    let value = parse_text(text, &parsed_type)?;
    let get_ticks =
        |array: ArrayRef| Some(cast(&array, &Int64).ok()?.as_primitive::<Int64Type>().value(0));
    // Nanoseconds reach only the years 1677 to 2262.
    if let Some(ticks) = parse_text(text, &precise_type).and_then(get_ticks)
        && cast(&value, &precise_type).ok().and_then(get_ticks) != Some(ticks)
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
