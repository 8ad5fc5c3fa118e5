//! Primary keys. A key of the wrong type is an error, because it could only be reported as absent.

use std::ops::RangeInclusive;

use arrow::{
    array::{Array, AsArray, Int64Array, RecordBatch, downcast_integer_array, make_array},
    buffer::BooleanBuffer,
    compute::{cast, filter, is_not_null},
    datatypes::{DataType, Field, Schema},
};
use bytes::Bytes;
use pennon_core::{
    KeyList, Result, decode_bytes_key, decode_integer_key, ensure, error, format_key,
    limits::MAX_KEY_BYTES,
};

use crate::{
    conform_batch, describe_ipc_message, extension::check_extension, path::Path, read_ipc_stream,
    types::get_value_type,
};

const MAX_KEY_SCHEMA_BYTES: usize = 64 << 10;
const END_OF_STREAM_BYTES: usize = 8;

/// Whether a table's schema marks `field` as its primary key.
pub fn is_key_field(field: &Field) -> bool {
    field.metadata().get("lance-schema:unenforced-primary-key").is_some_and(|value| value == "true")
}

/// Whether a column of this type can be a primary key.
pub fn is_key_type(data_type: &DataType) -> bool {
    let data_type = get_value_type(data_type);
    data_type.is_string() || data_type.is_binary() || get_integer_range(data_type).is_some()
}

/// The values of an integer, or the ticks of a date or a timestamp.
fn get_integer_range(data_type: &DataType) -> Option<RangeInclusive<i128>> {
    let bit_count = 8 * data_type.primitive_width()?;
    match data_type {
        _ if data_type.is_unsigned_integer() => Some(0..=(1 << bit_count) - 1),
        _ if data_type.is_signed_integer() => Some(get_signed_range(bit_count)),
        DataType::Date32 | DataType::Date64 | DataType::Timestamp(..) => {
            Some(get_signed_range(bit_count))
        }
        _ => None,
    }
}

fn get_signed_range(bit_count: usize) -> RangeInclusive<i128> {
    -(1 << (bit_count - 1))..=(1 << (bit_count - 1)) - 1
}

/// Converts a user's keys to the type of `key_field`, as a write converts them, and encodes them.
/// `field` describes `array`. A float is not a key, even a whole one.
pub fn convert_keys(array: &dyn Array, field: &Field, key_field: &Field) -> Result<KeyList> {
    let (name, source, target) = (key_field.name(), array.data_type(), key_field.data_type());
    if array.is_empty() {
        return Ok(KeyList::default());
    }
    check_no_nulls(array)?;
    ensure!(
        is_key_type(source),
        InvalidInput,
        "the keys have type {source}, but the primary key {name:?} has type {target}"
    );
    check_extension(field, key_field, &Path::new(key_field))?;
    if source == target {
        return encode_keys(array);
    }
    let batch = RecordBatch::try_from_iter([(name, make_array(array.to_data()))])
        .map_err(|cause| error!(InvalidInput, "cannot read keys of type {source}: {cause}"))?;
    let schema = Schema::new(vec![Field::new(name, get_value_type(target).clone(), false)]);
    encode_keys(conform_batch(&batch, &schema)?.column(0))
}

/// As [`convert_keys`], for encoded `keys` whose type is the only field of the Arrow IPC stream
/// `key_schema`.
pub fn convert_typed_keys(
    keys: &KeyList,
    key_schema: &Bytes,
    key_field: &Field,
) -> Result<KeyList> {
    let size_bytes = key_schema.len();
    ensure!(
        size_bytes <= MAX_KEY_SCHEMA_BYTES,
        LimitExceeded,
        "key_schema has {size_bytes} bytes, and the limit is {MAX_KEY_SCHEMA_BYTES}"
    );
    // A compressed batch would be decoded outside the memory budget.
    ensure!(
        size_bytes <= describe_ipc_message(key_schema)?.0.saturating_add(END_OF_STREAM_BYTES),
        InvalidInput,
        "key_schema must have no message after its schema"
    );
    let (schema, _) = read_ipc_stream(key_schema.clone())?;
    let [field] = &schema.fields()[..] else {
        return Err(error!(InvalidInput, "key_schema must have exactly one field"));
    };
    let (source, path) = (get_value_type(field.data_type()), Path::new(key_field));
    if !source.is_temporal() && !get_value_type(key_field.data_type()).is_temporal() {
        return check_extension(field, key_field, &path).map(|()| keys.clone());
    }
    check_keys(keys, field)?;
    let decode_ticks = |key| i64::try_from(decode_integer_key(key)?).ok();
    let ticks: Option<Vec<i64>> = keys.iter().map(decode_ticks).collect();
    let ticks = ticks.ok_or_else(|| path.build_type_error(source, key_field.data_type()))?;
    convert_keys(&path.add_context(cast(&Int64Array::from(ticks), source))?, field, key_field)
}

/// Converts keys that were JSON integers and strings to the type of `key_field`. A decimal string
/// stands for an integer, because JavaScript's numbers hold only 53 bits, and a hyphenated UUID for
/// a value of 16 bytes.
pub fn convert_json_keys(keys: &KeyList, key_field: &Field) -> Result<KeyList> {
    let key_type = get_value_type(key_field.data_type());
    let is_integer = get_integer_range(key_type).is_some();
    let mut converted_keys = KeyList::with_capacity(keys.len());
    for key in keys.iter() {
        let text = decode_bytes_key(key).and_then(|bytes| str::from_utf8(bytes).ok());
        if let Some(value) = text.filter(|_| is_integer).and_then(parse_decimal_integer) {
            converted_keys.push_integer(value);
        } else if *key_type == DataType::FixedSizeBinary(16)
            && let Some(uuid) = text.and_then(|text| text.parse::<uuid::fmt::Hyphenated>().ok())
        {
            converted_keys.push_bytes(uuid.as_uuid().as_bytes());
        } else {
            converted_keys.push_encoded(key);
        }
    }
    check_keys(&converted_keys, key_field).map(|()| converted_keys)
}

/// Takes only the text that printing the integer gives: no plus sign and no leading zero.
fn parse_decimal_integer(text: &str) -> Option<i128> {
    text.parse().ok().filter(|value: &i128| value.to_string() == text)
}

/// Checks that the column `key_field` can hold each of the encoded `keys`.
pub fn check_keys(keys: &KeyList, key_field: &Field) -> Result<()> {
    let key_type = get_value_type(key_field.data_type());
    let integer_range = get_integer_range(key_type);
    let is_valid = |key: &[u8]| match (&integer_range, decode_bytes_key(key), key_type) {
        (Some(range), ..) => decode_integer_key(key).is_some_and(|value| range.contains(&value)),
        (None, None, _) => false,
        (None, Some(bytes), &DataType::FixedSizeBinary(width)) => bytes.len() == width as usize,
        (None, Some(bytes), _) => !key_type.is_string() || str::from_utf8(bytes).is_ok(),
    };
    let Some(key) = keys.iter().find(|key| !is_valid(key)) else {
        return keys.iter().filter_map(decode_bytes_key).try_for_each(check_key_size);
    };
    let description = match decode_integer_key(key) {
        Some(value) => format!("the integer {value}"),
        None => format!("the string {:?}", format!("{:.80}", format_key(key))),
    };
    let name = key_field.name();
    Err(error!(
        InvalidInput,
        "{description} is not a value of the primary key {name:?}, which has type {key_type}"
    ))
}

pub(crate) fn check_key_size(value: &[u8]) -> Result<()> {
    ensure!(
        value.len() < MAX_KEY_BYTES,
        LimitExceeded,
        "a primary key of {} bytes exceeds the limit of {} bytes",
        value.len(),
        MAX_KEY_BYTES - 1
    );
    Ok(())
}

fn check_no_nulls(array: &dyn Array) -> Result<()> {
    match array.logical_nulls().and_then(|nulls| nulls.iter().position(|is_valid| !is_valid)) {
        Some(index) => Err(error!(InvalidInput, "the primary key of row {index} is null")),
        None => Ok(()),
    }
}

/// As [`encode_keys`], for physical rows. It omits the values that are null or too long, which only
/// deleted rows have, and also returns whether each row has a key.
pub fn encode_valid_keys(array: &dyn Array) -> Result<(KeyList, BooleanBuffer)> {
    let select_keys = || {
        let is_key = if get_integer_range(get_value_type(array.data_type())).is_some() {
            is_not_null(array)?
        } else {
            let values = cast(array, &DataType::LargeBinary)?;
            let is_key = |value: Option<&[u8]>| value.is_some_and(|it| it.len() < MAX_KEY_BYTES);
            values.as_binary::<i64>().iter().map(is_key).collect()
        };
        filter(array, &is_key).map(|keys| (keys, is_key))
    };
    let (keys, is_key) =
        select_keys().map_err(|cause| error!(Internal, "cannot select the keys: {cause}"))?;
    Ok((encode_keys(&keys)?, is_key.into_parts().0))
}

/// Encodes the values of a table's key column. A null key is refused. Repeated keys are kept.
pub fn encode_keys(array: &dyn Array) -> Result<KeyList> {
    let mut keys = KeyList::default();
    if array.is_empty() {
        return Ok(keys);
    }
    check_no_nulls(array)?;
    let data_type = array.data_type();
    ensure!(
        is_key_type(data_type),
        InvalidInput,
        "a primary key must be an integer, date, timestamp, string or binary value, not {data_type}"
    );
    let cast_array = |target_type: &DataType| {
        cast(array, target_type)
            .map_err(|error| error!(InvalidInput, "cannot read keys of type {data_type}: {error}"))
    };
    downcast_integer_array!(
        array => array.values().iter().for_each(|&value| keys.push_integer(value)),
        DataType::Dictionary(_, value_type) => return encode_keys(&cast_array(value_type)?),
        _ => {
            if data_type.is_temporal() {
                return encode_keys(&cast_array(&DataType::Int64)?);
            }
            for value in cast_array(&DataType::LargeBinary)?.as_binary::<i64>().iter().flatten() {
                check_key_size(value)?;
                keys.push_bytes(value);
            }
        }
    );
    Ok(keys)
}
