//! The feature flags that keep Lance from changing a table's directory, on the bytes of a manifest file.
//!
//! The fence is a suffix of the `Manifest` message that repeats both flag fields with more bits.
//! The later value of a protobuf scalar wins, so the table's own flags apply again without it.

use bytes::Bytes;
use prost::Message;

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

/// Whether Pennon wrote `file`. Lance's restore copies the writer of an old manifest, but names a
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

pub fn add_fence(file: &[u8]) -> Result<Bytes> {
    let build_file = || {
        let (sections, message, footer) = split_manifest(file)?;
        let fence = ManifestHeader::decode(message).ok()?.encode_fence();
        let length = u32::try_from(message.len() + fence.len()).ok()?.to_le_bytes();
        Some([sections, &length, message, &fence, footer].concat().into())
    };
    build_file().ok_or_else(|| error!(Internal, "cannot add a fence to a malformed manifest"))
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
    let (end, mut file) = (sections.len() + size_of::<u32>() + message.len(), file.to_vec());
    file[end - FENCE_BYTES..end].copy_from_slice(&PADDING);
    Some(file.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_flags(file: &[u8]) -> (u64, u64) {
        let header = decode_manifest::<ManifestHeader>(file).unwrap();
        (header.reader_feature_flags, header.writer_feature_flags)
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
            let file = [&(message.len() as u32).to_le_bytes()[..], &message, &[0; 16]].concat();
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
