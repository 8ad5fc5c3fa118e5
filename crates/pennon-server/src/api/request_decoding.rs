//! Decodes a client's message in bounded memory. One byte of it can be an element of a list, and
//! an empty string takes 24 once it is decoded. Fields that can expand by more are refused.

use std::{ops::ControlFlow, sync::Arc};

use pennon_core::{
    Result,
    encoding::{Item, refuse_trusted_fields, scan_items},
    ensure,
    limits::MAX_COMMIT_KEY_COUNT,
};
use pennon_proto::service::method;
use pennon_transport::decode_message;
use serde::Deserialize;

use crate::runtime::{MemoryBudget, MemoryClass, Reservation};

/// Exceeds the row ids of the largest fetch.
const MAX_ITEM_COUNT: usize = 1 << 20;
/// The same for the largest delete.
const MAX_WRITE_ITEM_COUNT: usize = MAX_ITEM_COUNT + MAX_COMMIT_KEY_COUNT;
/// A decoded string, list or map without its content, in a list that has doubled.
const CONTAINER_BYTES: usize = 48;
/// The transport does not count a message of this size either.
const MAX_UNRESERVED_BYTES: usize = 16 << 10;

/// Reserves what `body` grows by when it is decoded. Call it before [`decode_request`], and hold the
/// result until the reply.
#[inline]
pub(super) fn reserve_decoded_bytes(
    memory: &Arc<MemoryBudget>,
    method: u8,
    body: &[u8],
) -> Result<Option<Reservation>> {
    if body.len() * CONTAINER_BYTES <= MAX_UNRESERVED_BYTES || method == method::UPLOAD_CHUNK {
        return Ok(None);
    }
    let size_bytes = measure_decoded_bytes(method, body)?;
    (size_bytes > MAX_UNRESERVED_BYTES)
        .then(|| memory.try_reserve(MemoryClass::Message, size_bytes))
        .transpose()
}

fn measure_decoded_bytes(method: u8, body: &[u8]) -> Result<usize> {
    // Fetches and writes have limits of their own for the row ids and keys that wait.
    let (max_item_count, integer_bytes) = match method {
        method::WRITE => (MAX_WRITE_ITEM_COUNT, 0),
        method::FETCH | method::FETCH_CACHED | method::RESOLVE_KEYS => (MAX_ITEM_COUNT, 0),
        _ => (MAX_ITEM_COUNT, size_of::<u64>()),
    };
    let (mut item_count, mut size_bytes) = (0, 0);
    scan_items(body, |item| {
        item_count += 1;
        size_bytes += match item {
            Item::Unsigned(_) => integer_bytes,
            Item::Bytes(_) | Item::Other => CONTAINER_BYTES,
        };
        if item_count > max_item_count { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    ensure!(
        item_count <= max_item_count,
        LimitExceeded,
        "the request has too many keys, row ids or names: over {max_item_count}"
    );
    Ok(size_bytes)
}

#[inline]
pub(super) fn decode_request<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T> {
    refuse_trusted_fields(|| decode_message(body))
}

#[cfg(test)]
mod tests {
    use pennon_core::{
        ErrorKind, TableId, TableName, TableState,
        encoding::{Packed, encode_value},
    };
    use pennon_proto::catalog::{Command, Registration};

    use super::*;

    #[test]
    fn packed_fields_and_registrations_are_decoded_only_from_nodes() {
        let packed = encode_value(&Packed(vec![7u64])).unwrap();
        let command = Command::RegisterTable(Box::new(Registration {
            name: TableName { namespace: Vec::new(), name: "table".into() },
            location: String::new(),
            tagged_states: Vec::new(),
            oldest_state: TableState::new_uncommitted(TableId(1)),
            deltas: Vec::new(),
            tags: Default::default(),
            properties: Default::default(),
            was_read_only: false,
        }));
        let registration = encode_value(&command).unwrap();
        let errors = [
            decode_request::<Packed<Vec<u64>>>(&packed).err(),
            decode_request::<Command>(&registration).err(),
        ];
        assert!(errors.iter().all(|it| it.as_ref().unwrap().message.contains("only a node")));
        assert_eq!(decode_message::<Command>(&registration).unwrap(), command);
    }

    #[tokio::test]
    async fn concurrent_lists_of_empty_strings_are_refused_at_the_memory_limit() {
        let memory = MemoryBudget::open_for_test(256 << 20).await;
        let body = encode_value(&vec![""; 10_000]).unwrap();
        let reserve = || reserve_decoded_bytes(&memory, method::FETCH, &body);
        let reservations: Vec<_> = (0..1000).map_while(|_| reserve().ok()).collect();
        assert!(reservations.len() * 10_000 * size_of::<String>() < 64 << 20);
        assert_eq!(reserve().err().map(|error| error.kind), Some(ErrorKind::Overloaded));
        drop(reservations);
        assert!(reserve().is_ok());
    }
}
