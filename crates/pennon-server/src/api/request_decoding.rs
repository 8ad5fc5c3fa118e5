//! Decodes a client's message in bounded memory. One byte of it can be an element of a list, and
//! an empty string takes 24 once it is decoded.

use pennon_core::{Result, ensure, limits::MAX_COMMIT_KEY_COUNT};
use pennon_transport::decode_message;
use postcard::de_flavors::{Flavor, Slice};
use serde::Deserialize;

/// Exceeds what the row ids of the largest fetch take, at up to 10 bytes each.
const MAX_INTEGER_BYTES: usize = 1 << 20;
/// The same for the largest delete. A write has no list of strings.
pub(super) const MAX_WRITE_INTEGER_BYTES: usize = MAX_INTEGER_BYTES + 10 * MAX_COMMIT_KEY_COUNT;

pub(super) fn decode_request<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T> {
    decode_request_within(body, MAX_INTEGER_BYTES)
}

/// `max_integer_bytes` limits the integers and lengths of the message, but not its strings and bytes.
pub(super) fn decode_request_within<'a, T: Deserialize<'a>>(
    body: &'a [u8],
    max_integer_bytes: usize,
) -> Result<T> {
    if body.len() > max_integer_bytes {
        let input = LimitedInput { bytes: Slice::new(body), remaining_count: max_integer_bytes };
        let mut deserializer = postcard::Deserializer::from_flavor(input);
        match T::deserialize(&mut deserializer) {
            Ok(request) if deserializer.finalize().is_ok_and(<[u8]>::is_empty) => {
                return Ok(request);
            }
            result => ensure!(
                !matches!(result, Err(LIMIT_ERROR)),
                LimitExceeded,
                "the request has too many keys, row ids or names: their integers and lengths exceed {max_integer_bytes} bytes"
            ),
        }
    }
    decode_message(body)
}

/// postcard has no error for a limit, and never returns this one from a decoding.
const LIMIT_ERROR: postcard::Error = postcard::Error::SerializeBufferFull;

struct LimitedInput<'a> {
    bytes: Slice<'a>,
    remaining_count: usize,
}

impl<'a> Flavor<'a> for LimitedInput<'a> {
    type Remainder = &'a [u8];
    type Source = &'a [u8];

    fn pop(&mut self) -> postcard::Result<u8> {
        self.remaining_count = self.remaining_count.checked_sub(1).ok_or(LIMIT_ERROR)?;
        self.bytes.pop()
    }

    fn size_hint(&self) -> Option<usize> {
        self.bytes.size_hint()
    }

    fn try_take_n(&mut self, size_bytes: usize) -> postcard::Result<&'a [u8]> {
        self.bytes.try_take_n(size_bytes)
    }

    fn finalize(self) -> postcard::Result<&'a [u8]> {
        self.bytes.finalize()
    }
}
