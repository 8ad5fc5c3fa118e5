//! Finds the decoded sizes of zstd values in the bytes that Lance reads.
//!
//! Lance stores each value or block that it compresses with zstd as the decoded length, in 8 bytes, and a frame.

use std::{ops::Range, sync::LazyLock};

use lance_encoding::{
    decoder::{PageEncoding, PageInfo},
    format::metadata::{
        CompressionScheme, PageLayout, compressive_encoding::Compression, page_layout::Layout,
    },
};
use memchr::memmem::Finder;
use zstd::zstd_safe::find_frame_compressed_size;

static MAGIC_NUMBER_FINDER: LazyLock<Finder> =
    LazyLock::new(|| Finder::new(&[0x28, 0xB5, 0x2F, 0xFD]));
/// A control word, the stored length and the decoded length.
const MAX_VALUE_HEADER_BYTES: usize = 4 + 8 + 8;

fn parse_decoded_bytes(data: &[u8], frame_offset: usize) -> Option<usize> {
    let size_bytes = u64::from_le_bytes(*data[..frame_offset].last_chunk()?);
    Some(u32::try_from(size_bytes).ok()? as usize)
}

/// The decoded size of each value, and the bytes from the start of its frame. Other data with the
/// same pattern is included.
pub(crate) fn iter_values(data: &[u8]) -> impl Iterator<Item = (usize, &[u8])> {
    let offsets = MAGIC_NUMBER_FINDER.find_iter(data);
    offsets.filter_map(|offset| Some((parse_decoded_bytes(data, offset)?, &data[offset..])))
}

/// The range of the values of `page` in its file, if Lance has compressed each with zstd.
pub(crate) fn find_value_buffer(page: &PageInfo) -> Option<Range<u64>> {
    let PageEncoding::Structural(PageLayout { layout: Some(Layout::FullZipLayout(layout)) }) =
        &page.encoding
    else {
        return None;
    };
    let Compression::General(general) = layout.value_compression.as_ref()?.compression.as_ref()?
    else {
        return None;
    };
    let &(offset, size_bytes) = page.buffer_offsets_and_sizes.first()?;
    (general.compression.as_ref()?.scheme() == CompressionScheme::CompressionAlgorithmZstd)
        .then_some(offset..offset.checked_add(size_bytes)?)
}

/// The decoded sizes of only Lance's own frames. `data` must be from a [`find_value_buffer`].
/// `None` unless it consists of whole values.
pub(crate) fn list_exact_sizes(mut data: &[u8]) -> Option<Vec<usize>> {
    let mut sizes = Vec::new();
    while data.len() > MAX_VALUE_HEADER_BYTES {
        let offset = MAGIC_NUMBER_FINDER.find(data).filter(|it| *it <= MAX_VALUE_HEADER_BYTES)?;
        sizes.push(parse_decoded_bytes(data, offset)?);
        data = data.get(offset + find_frame_compressed_size(&data[offset..]).ok()?..)?;
    }
    Some(sizes)
}
