//! The conversion of users' rows and keys to a table's types, and the row format of fetch replies
//! and row pages.
//!
//! A row is the concatenation of one *slot* for each column, so a projection is a concatenation of
//! slices. Integers are little-endian.
//!
//! | Type | Slot | Value |
//! |---|---|---|
//! | Fixed width | `0` for null, or `1` and the value | The Arrow bytes; one byte for a Boolean |
//! | String, binary | `u32::MAX` for null, or the `u32` length and the value | The bytes |
//! | Struct | The same | One slot for each child |
//! | List, map | The same | The `u32` element count, except in a fixed-size list, and the elements |
//!
//! Elements of fixed width are packed, and followed by one validity byte each only if one of them
//! is null. Other elements are slots. A dictionary is stored as its values.

mod assemble;
mod batch_schema;
mod codec;
mod convert;
mod decode;
mod dictionary;
mod distances;
mod encode;
mod extension;
mod flat;
mod hash;
mod increment;
mod ipc;
mod keys;
mod layout;
mod lists;
mod measure;
mod omitted;
mod path;
mod schema;
mod string_views;
mod types;

pub use assemble::{RowAssembler, SlotSource};
pub use batch_schema::check_batch_schema;
pub use codec::{EncodedRows, Projection, RowCodec};
pub use convert::MAX_JSON_DEPTH;
pub use distances::{DISTANCE_COLUMN, append_distances};
pub use flat::{FlatBatch, FlatColumn};
pub use hash::hash_rows;
pub use increment::add_amounts;
pub use ipc::{
    IpcMessageKind, IpcStreamDecoder, build_stream_error, describe_ipc_message,
    measure_ipc_messages, read_ipc_stream, write_ipc_stream,
};
pub use keys::{
    check_keys, convert_json_keys, convert_keys, convert_typed_keys, encode_keys,
    encode_valid_keys, is_key_field, is_key_type,
};
pub use measure::{MAX_DECODED_BYTES, count_rows_within, measure_json_tree, measure_rows};
pub use omitted::{
    PartialBatch, check_no_omitted_fields, conform_batch, may_omit_column, relabel_batch,
};
pub use schema::{
    MAX_FIELD_COUNT, MAX_TYPE_DEPTH, build_table_schema, check_null_row_size, check_schema_size,
    widen_dictionaries,
};
pub use types::MIN_FLOAT_BITS_METADATA;
