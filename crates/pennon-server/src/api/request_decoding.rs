//! Decodes a client's message in bounded memory. One byte of it can be an element of a list, and
//! an empty string takes 24 once it is decoded.

use std::ops::ControlFlow;

use pennon_core::{Result, encoding::scan_items, ensure, limits::MAX_COMMIT_KEY_COUNT};
use pennon_transport::decode_message;
use serde::Deserialize;

/// Exceeds the row ids of the largest fetch.
const MAX_ITEM_COUNT: usize = 1 << 20;
/// The same for the largest delete. A write has no list of strings.
pub(super) const MAX_WRITE_ITEM_COUNT: usize = MAX_ITEM_COUNT + MAX_COMMIT_KEY_COUNT;

pub(super) fn decode_request<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T> {
    decode_request_within(body, MAX_ITEM_COUNT)
}

/// `max_item_count` limits the number of the message's integers and strings, but not their sizes.
pub(super) fn decode_request_within<'a, T: Deserialize<'a>>(
    body: &'a [u8],
    max_item_count: usize,
) -> Result<T> {
    let mut item_count = 0;
    let count_item = |_| {
        item_count += 1;
        if item_count > max_item_count { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    };
    ensure!(
        body.len() <= max_item_count || scan_items(body, count_item).is_none(),
        LimitExceeded,
        "the request has too many keys, row ids or names: over {max_item_count}"
    );
    decode_message(body)
}
