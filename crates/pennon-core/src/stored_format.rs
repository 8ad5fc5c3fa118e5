//! The versions of the catalog's stored formats: log entries, snapshots and archive blocks.
//!
//! postcard has no field tags, so the version in a header says which fields a value has. A field
//! that version N added, at any depth, is marked `#[serde(deserialize_with = "added_in_version_N")]`.
//! An enum only gains variants at its end. Encoding always writes the current version.

use std::cell::Cell;

use serde::{Deserialize, Deserializer, Serialize, de::DeserializeOwned};

use crate::{Result, error};

/// Serialized as the index of its variant. A catalog state of version 2 has a `bool` in its place.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FormatVersion {
    #[default]
    V1 = 1,
    V2 = 2,
    V3 = 3,
    V4 = 4,
    V5 = 5,
    V6 = 6,
}

thread_local! {
    /// The version of the value that this thread is decoding. serde passes no context to a field.
    static DECODED_VERSION: Cell<FormatVersion> = const { Cell::new(FormatVersion::CURRENT) };
}

/// Resets the decoded version, also on a panic.
struct VersionGuard(FormatVersion);

impl Drop for VersionGuard {
    fn drop(&mut self) {
        DECODED_VERSION.set(self.0);
    }
}

impl FormatVersion {
    pub const CURRENT: Self = Self::V6;

    /// `subject` names the versioned value in the error.
    pub fn parse_version(subject: &str, number: u8) -> Result<Self> {
        [Self::V1, Self::V2, Self::V3, Self::V4, Self::V5, Self::V6]
            .into_iter()
            .find(|version| *version as u8 == number)
            .ok_or_else(|| {
                error!(
                    Unsupported,
                    "{subject} has format version {number}, and this build reads versions 1 to {}",
                    Self::CURRENT as u8
                )
            })
    }

    /// The version of the value that this thread is decoding.
    pub fn get_decoded_version() -> Self {
        DECODED_VERSION.get()
    }

    /// Decodes a value that was encoded in this version, and returns the bytes after it.
    pub fn take_value<T: DeserializeOwned>(self, bytes: &[u8]) -> postcard::Result<(T, &[u8])> {
        let _guard = VersionGuard(DECODED_VERSION.replace(self));
        postcard::take_from_bytes(bytes)
    }

    pub fn decode_value<T: DeserializeOwned>(self, bytes: &[u8]) -> postcard::Result<T> {
        self.take_value(bytes).map(|(value, _)| value)
    }
}

/// Deserializes a field that version 1 lacks. In a value of version 1 it has its default.
pub fn added_in_version_2<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    deserialize_added_field(FormatVersion::V2, deserializer)
}

/// Deserializes a field that versions 1 and 2 lack. In their values it has its default.
pub fn added_in_version_3<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    deserialize_added_field(FormatVersion::V3, deserializer)
}

/// Deserializes a field that versions 1 to 3 lack. In their values it has its default.
pub fn added_in_version_4<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    deserialize_added_field(FormatVersion::V4, deserializer)
}

/// Deserializes a field that versions 1 to 4 lack. In their values it has its default.
pub fn added_in_version_5<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    deserialize_added_field(FormatVersion::V5, deserializer)
}

/// Deserializes a field that versions 1 to 5 lack. In their values it has its default.
pub fn added_in_version_6<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    deserialize_added_field(FormatVersion::V6, deserializer)
}

fn deserialize_added_field<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    first_version: FormatVersion,
    deserializer: D,
) -> Result<T, D::Error> {
    if DECODED_VERSION.get() < first_version {
        Ok(T::default())
    } else {
        T::deserialize(deserializer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Deserialize)]
    struct Entry {
        first: u8,
        #[serde(deserialize_with = "added_in_version_2")]
        added: Option<u8>,
        last: u8,
    }

    #[test]
    fn added_field_has_its_default_in_version_1_only() {
        let entries: Vec<Entry> = FormatVersion::V1.decode_value(&[2, 1, 2, 3, 4]).unwrap();
        assert_eq!(
            entries,
            [Entry { first: 1, added: None, last: 2 }, Entry { first: 3, added: None, last: 4 }]
        );
        let (bytes, expected) = ([5, 1, 6, 7], Entry { first: 5, added: Some(6), last: 7 });
        assert_eq!(postcard::from_bytes::<Entry>(&bytes).unwrap(), expected);
        assert_eq!(FormatVersion::V2.decode_value::<Entry>(&bytes).unwrap(), expected);
    }
}
