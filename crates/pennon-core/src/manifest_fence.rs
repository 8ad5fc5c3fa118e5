//! The feature flags that keep Lance from changing a table's directory, on the bytes of a manifest file.
//!
//! The fence is a suffix of the `Manifest` message that repeats both flag fields with more bits.
//! The later value of a protobuf scalar wins, so the table's own flags apply again without it.

use std::ops::Range;

use bytes::Bytes;
use prost::{Message, encoding};

use crate::{
    Result, error,
    layout::{EXPORTED_MANIFEST_FLAG, WRITER_LIBRARY},
};

/// Lance's `FLAG_SPILLED_ROW_LINEAGE`, which only declares a capability. It keeps Lance 13 and older
/// from opening the table: their cleanup, and some of their commits, ignore the writer flags.
pub const FENCE_READER_FLAG: u64 = 1 << 11;

const FENCE_BYTES: usize = 23;
/// Field 17 as an empty string. Lance 1 and later reserve and skip it. In Lance 0.19 to 0.39 it is an
/// integer, so their cleanup, which reads every manifest and no flag, fails before it deletes anything.
const RESERVED_FIELD: [u8; 3] = [0x8a, 0x01, 0];
/// `Manifest.fragments`.
const FRAGMENTS_FIELD_NUMBER: u32 = 2;
/// Field 6 of a `DataFragment` as an integer. Lance 13 and later reserve and skip it. In Lance 0.12
/// to 12 it is a message, so they cannot decode the manifest, also where they check no flag.
const FRAGMENT_GUARD: [u8; 2] = [6 << 3, 0];
/// `DataFragment.id` with its default value, which the fragment's own field overrides.
const FRAGMENT_PADDING: [u8; 2] = [1 << 3, 0];
/// The keys of `reader_feature_flags` and `writer_feature_flags`.
const FLAG_FIELD_KEYS: [u8; 2] = [9 << 3, 10 << 3];
/// The highest field number with 17 zero bytes, which Lance skips. Tags and open handles hold the
/// size of a manifest, so it must not change.
const PADDING: [u8; FENCE_BYTES] =
    [0xfa, 0xff, 0xff, 0xff, 0x0f, 17, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0];

#[derive(Message)]
struct ManifestHeader {
    #[prost(message, optional, tag = "7")]
    timestamp: Option<prost_types::Timestamp>,
    #[prost(uint64, tag = "9")]
    reader_feature_flags: u64,
    #[prost(uint64, tag = "10")]
    writer_feature_flags: u64,
}

#[derive(Message)]
struct ManifestOrigin {
    #[prost(string, tag = "12")]
    transaction_file: String,
    #[prost(message, optional, tag = "13")]
    writer_version: Option<WriterVersion>,
}

#[derive(Message)]
struct WriterVersion {
    #[prost(string, tag = "1")]
    library: String,
}

impl ManifestHeader {
    /// Each value is a varint that is padded to nine bytes.
    fn encode_fence(&self) -> Vec<u8> {
        let values = [
            self.reader_feature_flags | FENCE_READER_FLAG,
            self.writer_feature_flags | FENCE_READER_FLAG | EXPORTED_MANIFEST_FLAG,
        ];
        let mut fence = Vec::with_capacity(FENCE_BYTES);
        for (key, value) in FLAG_FIELD_KEYS.into_iter().zip(values) {
            fence.push(key);
            fence.extend((0..8).map(|index| (value >> (7 * index)) as u8 | 0x80));
            fence.push((value >> 56) as u8 & 0x7f);
        }
        fence.extend(RESERVED_FIELD);
        fence
    }
}

/// The bytes before the length of the message, the message, and the footer that holds its offset.
fn split_manifest(file: &[u8]) -> Option<(&[u8], &[u8], &[u8])> {
    let (body, footer) = file.split_last_chunk::<16>()?;
    let offset = u64::from_le_bytes(*footer.first_chunk()?);
    let message = find_section(body, offset)?;
    Some((&body[..offset as usize], message, footer))
}

/// The message that follows its length at `offset` of a manifest file.
pub fn find_section(file: &[u8], offset: u64) -> Option<&[u8]> {
    let (length, bytes) = file.get(usize::try_from(offset).ok()?..)?.split_first_chunk()?;
    bytes.get(..u32::from_le_bytes(*length) as usize)
}

/// The fields of the `Manifest` message that `T` declares. `None` if `file` is no manifest.
pub fn decode_manifest<T: Message + Default>(file: &[u8]) -> Option<T> {
    T::decode(split_manifest(file)?.1).ok()
}

/// Whether Pennon wrote `file`. Lance's rollback copies the writer of an old manifest, but names a
/// transaction file.
pub fn is_generated_manifest(file: &[u8]) -> bool {
    decode_manifest::<ManifestOrigin>(file).is_some_and(|origin| {
        origin.transaction_file.is_empty()
            && origin.writer_version.is_some_and(|writer| writer.library == WRITER_LIBRARY)
    })
}

/// It tells the manifest of a commit from another one with the same version number.
pub fn read_timestamp_ms(file: &[u8]) -> Option<u64> {
    let timestamp = decode_manifest::<ManifestHeader>(file)?.timestamp?;
    let whole_ms = u64::try_from(timestamp.seconds).ok()?.checked_mul(1000)?;
    whole_ms.checked_add(u64::try_from(timestamp.nanos).ok()? / 1_000_000)
}

/// The offset of the first fragment's length prefix in `message`, and the range of its fields.
fn find_first_fragment(message: &[u8]) -> Option<(usize, Range<usize>)> {
    let mut remaining_bytes = message;
    loop {
        let (number, wire_type) = encoding::decode_key(&mut remaining_bytes).ok()?;
        let length_offset = message.len() - remaining_bytes.len();
        encoding::skip_field(wire_type, number, &mut remaining_bytes, Default::default()).ok()?;
        if (number, wire_type) == (FRAGMENTS_FIELD_NUMBER, encoding::WireType::LengthDelimited) {
            let length = prost::decode_length_delimiter(&message[length_offset..]).ok()?;
            let end = message.len() - remaining_bytes.len();
            return Some((length_offset, end - length..end));
        }
    }
}

/// Starts the first fragment, if any, with [`FRAGMENT_GUARD`], and ends the message with `suffix`.
fn build_guarded_file(file: &[u8], suffix: &[u8]) -> Option<Bytes> {
    let (sections, mut message, footer) = split_manifest(file)?;
    let mut prefix = Vec::new();
    if let Some((length_offset, fields)) = find_first_fragment(message) {
        prefix.extend(&message[..length_offset]);
        encoding::encode_varint((FRAGMENT_GUARD.len() + fields.len()) as u64, &mut prefix);
        prefix.extend(FRAGMENT_GUARD);
        message = &message[fields.start..];
    }
    let length = u32::try_from(prefix.len() + message.len() + suffix.len()).ok()?.to_le_bytes();
    Some([sections, &length, &prefix, message, suffix, footer].concat().into())
}

/// Keeps Lance 12 and older from decoding `file`, unless it has no fragment.
pub fn add_fragment_guard(file: &[u8]) -> Result<Bytes> {
    build_guarded_file(file, &[])
        .ok_or_else(|| error!(Internal, "cannot add a fragment guard to a malformed manifest"))
}

/// Also adds the guard of [`add_fragment_guard`].
pub fn add_fence(file: &[u8]) -> Result<Bytes> {
    decode_manifest::<ManifestHeader>(file)
        .and_then(|header| build_guarded_file(file, &header.encode_fence()))
        .ok_or_else(|| error!(Internal, "cannot add a fence to a malformed manifest"))
}

/// Whether [`add_fence`] produced `file`. Format versions 1 to 3 set only the writer flag.
pub fn has_fence(file: &[u8]) -> bool {
    let suffix =
        split_manifest(file).and_then(|(_, message, _)| message.last_chunk::<FENCE_BYTES>());
    suffix.is_some_and(|suffix| {
        ManifestHeader::decode(&suffix[..]).is_ok_and(|header| header.encode_fence() == suffix)
    })
}

/// The writable manifest of the same size. `None` unless `file` has a fence and `timestamp_ms`.
pub fn remove_fence(file: &[u8], timestamp_ms: u64) -> Option<Bytes> {
    if !has_fence(file) || read_timestamp_ms(file) != Some(timestamp_ms) {
        return None;
    }
    let (sections, message, _) = split_manifest(file)?;
    let mut file = file.to_vec();
    let new_message = &mut file[sections.len() + size_of::<u32>()..][..message.len()];
    *new_message.last_chunk_mut()? = PADDING;
    // The fence of an earlier release has no fragment guard.
    if let Some((_, fields)) = find_first_fragment(message)
        && message[fields.clone()].starts_with(&FRAGMENT_GUARD)
    {
        *new_message[fields].first_chunk_mut()? = FRAGMENT_PADDING;
    }
    Some(file.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_flags(file: &[u8]) -> (u64, u64) {
        let header = decode_manifest::<ManifestHeader>(file).unwrap();
        (header.reader_feature_flags, header.writer_feature_flags)
    }

    fn build_file(message: &[u8]) -> Vec<u8> {
        [&(message.len() as u32).to_le_bytes()[..], message, &[0; 16]].concat()
    }

    /// The fields of Lance 12.
    #[derive(Message, PartialEq)]
    struct OldManifest {
        #[prost(string, tag = "1")]
        schema: String,
        #[prost(message, repeated, tag = "2")]
        fragments: Vec<OldFragment>,
        #[prost(message, optional, tag = "7")]
        timestamp: Option<prost_types::Timestamp>,
    }

    #[derive(Message, PartialEq)]
    struct OldFragment {
        #[prost(uint64, tag = "1")]
        id: u64,
        #[prost(string, tag = "6")]
        external_row_ids: String,
    }

    #[test]
    fn old_lance_decodes_fragments_only_after_the_fence_is_removed() {
        // The guard extends the length prefix of a fragment of 126 or 127 bytes.
        for size_bytes in 0..140 {
            for ids in [[0, 1], [5, 9]] {
                let build_fragment =
                    |id| OldFragment { id, external_row_ids: "a".repeat(size_bytes) };
                let manifest = OldManifest {
                    schema: "schema".into(),
                    fragments: ids.map(build_fragment).into(),
                    timestamp: Some(Default::default()),
                };
                let fenced_file = add_fence(&build_file(&manifest.encode_to_vec())).unwrap();
                assert_eq!(decode_manifest::<OldManifest>(&fenced_file), None);
                let writable_file = remove_fence(&fenced_file, 0).unwrap();
                assert_eq!(decode_manifest(&writable_file), Some(manifest));
            }
        }
    }

    #[test]
    fn removing_the_fence_restores_the_flags_and_keeps_the_size() {
        for flags in [0, 3, FENCE_READER_FLAG] {
            let timestamp = Some(prost_types::Timestamp { seconds: 2, nanos: 5_000_000 });
            let message = ManifestHeader {
                timestamp,
                reader_feature_flags: flags,
                writer_feature_flags: flags,
            }
            .encode_to_vec();
            let file = build_file(&message);
            assert_eq!(remove_fence(&file, 2005), None);

            let fenced_file = add_fence(&file).unwrap();
            let reader_flags = flags | FENCE_READER_FLAG;
            assert_eq!(read_flags(&fenced_file), (reader_flags, reader_flags | 1 << 62));
            assert_eq!(remove_fence(&fenced_file, 2006), None);

            let writable_file = remove_fence(&fenced_file, 2005).unwrap();
            assert_eq!(read_flags(&writable_file), (flags, flags));
            assert_eq!(writable_file.len(), fenced_file.len());
            assert!(!has_fence(&writable_file));
        }
    }
}
