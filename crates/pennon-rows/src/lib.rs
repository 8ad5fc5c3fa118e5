//! The row format of fetch replies and row pages, to and from Arrow.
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

mod codec;
mod conform;
mod decode;
mod encode;
mod ipc;
mod keys;
mod layout;

pub use codec::{EncodedRows, Projection, RowCodec};
pub use conform::conform_batch;
pub use ipc::{IpcStreamDecoder, MAX_DECOMPRESSED_BYTES, read_ipc_stream, write_ipc_stream};
pub use keys::{encode_keys, is_key_type};
