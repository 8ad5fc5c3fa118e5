//! The differences among format versions 1 to 5. The types have the fields of version 5.

use std::cell::Cell;

use crate::prelude::*;

thread_local! {
    /// serde passes no context to a field.
    static DECODED_VERSION: Cell<u8> = const { Cell::new(crate::LAST_VERSION) };
}

pub(crate) fn set_decoded_version(version: u8) {
    DECODED_VERSION.set(version);
}

/// Deserializes a field that exists from format `VERSION` on. In an older value it has its default.
pub(crate) fn since<'de, const VERSION: u8, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    if DECODED_VERSION.get() < VERSION { Ok(T::default()) } else { T::deserialize(deserializer) }
}

/// Before version 4, a lease has no API key. Zeros stand for an unknown one.
pub(crate) fn deserialize_api_key_hash<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<ApiKeyHash>, D::Error> {
    if DECODED_VERSION.get() < 4 { Ok(Some([0; 32])) } else { Option::deserialize(deserializer) }
}

/// Version 1 lists each row, and later versions the first row and the row count of each run.
pub(crate) fn deserialize_deleted_runs<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<(DeletedRow, u32)>, D::Error> {
    if DECODED_VERSION.get() >= 2 {
        return Vec::deserialize(deserializer);
    }
    Ok(Vec::deserialize(deserializer)?.into_iter().map(|row| (row, 1)).collect())
}

/// Before version 4, a list holds each state whole.
pub(crate) fn deserialize_state_list<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<StateDiff>, D::Error> {
    deserialize_states(deserializer, |state| state)
}

/// Before version 4, a map holds each version and its whole state.
pub(crate) fn deserialize_state_map<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<StateDiff>, D::Error> {
    deserialize_states(deserializer, |(_, state): (Version, _)| state)
}

fn deserialize_states<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
    extract_state: fn(T) -> TableState,
) -> Result<Vec<StateDiff>, D::Error> {
    if DECODED_VERSION.get() >= 4 {
        return Vec::deserialize(deserializer);
    }
    // Each state replaces every fragment of the previous one.
    let mut previous_ids = Vec::new();
    let build_diff = |state: TableState| StateDiff {
        removed_fragment_ids: std::mem::replace(
            &mut previous_ids,
            state.fragments.keys().copied().collect(),
        ),
        state,
        has_same_definition: false,
        has_same_indices: false,
    };
    Ok(Vec::deserialize(deserializer)?.into_iter().map(extract_state).map(build_diff).collect())
}
