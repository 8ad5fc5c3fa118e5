//! Primary keys from Arrow arrays.

use arrow::{
    array::{Array, AsArray, downcast_integer_array},
    compute::cast,
    datatypes::DataType,
};
use pennon_core::{KeyList, Result, ensure, error, limits::MAX_KEY_BYTES};

/// Whether a column of this type can be a primary key.
pub fn is_key_type(data_type: &DataType) -> bool {
    use DataType::*;
    match data_type {
        Utf8 | LargeUtf8 | Utf8View | Binary | LargeBinary | BinaryView | FixedSizeBinary(_) => {
            true
        }
        Date32 | Date64 | Timestamp(..) => true,
        Dictionary(_, value_type) => is_key_type(value_type),
        _ => data_type.is_integer(),
    }
}

/// Encodes integer, date, timestamp, string or binary keys. A null key is refused. Repeated keys
/// are kept.
pub fn encode_keys(array: &dyn Array) -> Result<KeyList> {
    let mut keys = KeyList::default();
    if array.is_empty() {
        return Ok(keys);
    }
    if let Some(index) = array.logical_nulls().and_then(|nulls| nulls.iter().position(|bit| !bit)) {
        return Err(error!(InvalidInput, "the primary key of row {index} is null"));
    }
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
                ensure!(
                    value.len() < MAX_KEY_BYTES,
                    LimitExceeded,
                    "a primary key of {} bytes exceeds the limit of {} bytes",
                    value.len(),
                    MAX_KEY_BYTES - 1
                );
                keys.push_bytes(value);
            }
        }
    );
    Ok(keys)
}
