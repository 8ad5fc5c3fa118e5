//! The layout of log segments and snapshots: a header, then checksummed frames.
//!
//! The header is an 8-byte magic, a format version and a checksum of both. A frame is the length of
//! its payload, a checksum of the length and the payload, and the payload. Integers are
//! little-endian `u32`. Damage is reported as `InvalidData`, and a short file as `UnexpectedEof`.

use std::io::{self, ErrorKind, Read};

use crc_fast::{CrcAlgorithm, Digest};
use postcard::ser_flavors::Size;
use serde::Serialize;

const FORMAT_VERSION: u32 = 1;
const FRAME_HEADER_BYTES: usize = 8;

pub type Magic = [u8; 8];

fn compute_checksum(first: &[u8], second: &[u8]) -> [u8; 4] {
    let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
    digest.update(first);
    digest.update(second);
    (digest.finalize() as u32).to_le_bytes()
}

fn read_array<const N: usize>(reader: &mut (impl Read + ?Sized)) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    reader.read_exact(&mut bytes)?;
    Ok(bytes)
}

pub fn is_damage(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof)
}

pub fn encode_header(magic: &Magic) -> Vec<u8> {
    let version = FORMAT_VERSION.to_le_bytes();
    [magic.as_slice(), &version, &compute_checksum(magic, &version)].concat()
}

pub fn read_header(reader: &mut (impl Read + ?Sized), expected_magic: &Magic) -> io::Result<()> {
    let (magic, version) = (read_array::<8>(reader)?, read_array(reader)?);
    if &magic != expected_magic || read_array(reader)? != compute_checksum(&magic, &version) {
        return Err(io::Error::new(ErrorKind::InvalidData, "the file header is damaged"));
    }
    match u32::from_le_bytes(version) {
        FORMAT_VERSION => Ok(()),
        version => Err(io::Error::new(
            ErrorKind::Unsupported,
            format!("the format version is {version}, and this build reads {FORMAT_VERSION}"),
        )),
    }
}

fn encode_frame_header(payload: &[u8]) -> io::Result<[[u8; 4]; 2]> {
    let length = u32::try_from(payload.len()).map_err(io::Error::other)?.to_le_bytes();
    Ok([length, compute_checksum(&length, payload)])
}

pub fn append_frame(buffer: &mut Vec<u8>, payload: &[u8]) -> io::Result<()> {
    buffer.extend_from_slice(encode_frame_header(payload)?.as_flattened());
    buffer.extend_from_slice(payload);
    Ok(())
}

/// Copies the bytes of an entry once. A buffer that grew meanwhile would copy them again.
fn append_encoding(buffer: &mut Vec<u8>, message: &impl Serialize) -> postcard::Result<()> {
    buffer.reserve(postcard::serialize_with_flavor(message, Size::default())?);
    postcard::to_io(message, buffer).map(drop)
}

pub fn append_message(buffer: &mut Vec<u8>, message: &impl Serialize) -> io::Result<()> {
    let offset = buffer.len();
    buffer.extend([0; FRAME_HEADER_BYTES]);
    append_encoding(buffer, message).map_err(io::Error::other)?;
    let (header, payload) = buffer[offset..].split_at_mut(FRAME_HEADER_BYTES);
    header.copy_from_slice(encode_frame_header(payload)?.as_flattened());
    Ok(())
}

pub fn read_frame(reader: &mut (impl Read + ?Sized)) -> io::Result<Vec<u8>> {
    const MAX_PREALLOCATED_BYTES: usize = 4 << 20;
    let (length, checksum) = (read_array(reader)?, read_array(reader)?);
    let payload_bytes = u32::from_le_bytes(length) as usize;
    let mut payload = Vec::with_capacity(payload_bytes.min(MAX_PREALLOCATED_BYTES));
    if Read::take(reader, payload_bytes as u64).read_to_end(&mut payload)? < payload_bytes {
        return Err(io::Error::new(ErrorKind::UnexpectedEof, "the last frame is incomplete"));
    }
    if checksum != compute_checksum(&length, &payload) {
        return Err(io::Error::new(ErrorKind::InvalidData, "a frame has a wrong checksum"));
    }
    Ok(payload)
}

/// A frame that has a right checksum but does not decode is not damage, so it is never discarded.
pub fn read_message<T: serde::de::DeserializeOwned>(
    reader: &mut (impl Read + ?Sized),
) -> io::Result<T> {
    postcard::from_bytes(&read_frame(reader)?).map_err(io::Error::other)
}
