//! The dictionary of one page of a Lance file, and reads of its bytes in constant memory.

use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use lance_encoding::{
    decoder::{PageEncoding, PageInfo},
    format::metadata::{
        CompressionScheme, CompressiveEncoding, PageLayout, compressive_encoding::Compression,
        page_layout::Layout,
    },
};
use pennon_core::{DataFile, Result, ensure};

use crate::{FileSource, error::Context, lz4_stream::Lz4Decoder};

const DICTIONARY_BUFFER_INDEX: usize = 2;
const CHUNK_BYTES: u64 = 2 << 20;
const CHUNK_CONCURRENCY: usize = 4;
/// The memory of [`StoredDictionary::append_ranges`], beside its output.
pub(crate) const STREAM_BYTES: usize = CHUNK_BYTES as usize * CHUNK_CONCURRENCY;

/// A compressed dictionary starts with its decoded size.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Codec {
    Uncompressed,
    Lz4,
    Zstd,
}

impl Codec {
    fn get_prefix_bytes(self) -> usize {
        match self {
            Self::Uncompressed => 0,
            Self::Lz4 => 4,
            Self::Zstd => 8,
        }
    }
}

#[derive(Clone)]
pub(crate) struct StoredDictionary {
    /// In the file.
    pub range: Range<u64>,
    pub entry_count: u64,
    codec: Codec,
    /// Of the decompressed bytes.
    encoding: CompressiveEncoding,
}

impl StoredDictionary {
    pub fn from_page(page: &PageInfo) -> Option<Self> {
        let PageEncoding::Structural(PageLayout { layout: Some(Layout::MiniBlockLayout(layout)) }) =
            &page.encoding
        else {
            return None;
        };
        let encoding = layout.dictionary.as_ref()?;
        let (codec, encoding) = match encoding.compression.as_ref()? {
            Compression::General(general) => match general.compression.as_ref()?.scheme() {
                CompressionScheme::CompressionAlgorithmLz4 => {
                    (Codec::Lz4, general.values.as_deref()?)
                }
                CompressionScheme::CompressionAlgorithmZstd => {
                    (Codec::Zstd, general.values.as_deref()?)
                }
                _ => return None,
            },
            _ => (Codec::Uncompressed, encoding),
        };
        let &(offset, size_bytes) = page.buffer_offsets_and_sizes.get(DICTIONARY_BUFFER_INDEX)?;
        let (range, entry_count) =
            (offset..offset.checked_add(size_bytes)?, layout.num_dictionary_items);
        Some(Self { range, entry_count, codec, encoding: encoding.clone() })
    }

    pub fn get_stored_bytes(&self) -> u64 {
        self.range.end - self.range.start
    }

    /// The bytes that decompression allocates. `data` starts with the stored dictionary.
    pub fn parse_decompressed_bytes(&self, data: &[u8]) -> usize {
        let prefix = data.get(..self.codec.get_prefix_bytes()).unwrap_or_default();
        let size_bytes = prefix.iter().rev().fold(0, |size, byte| size << 8 | u64::from(*byte));
        u32::try_from(size_bytes).unwrap_or(0) as usize
    }

    /// The size of an offset, if the entries are strings or binary values.
    pub fn get_offset_bytes(&self) -> Option<usize> {
        let Compression::Variable(variable) = self.encoding.compression.as_ref()? else {
            return None;
        };
        let Compression::Flat(offsets) = variable.offsets.as_ref()?.compression.as_ref()? else {
            return None;
        };
        (variable.values.is_none() && matches!(offsets.bits_per_value, 32 | 64))
            .then_some(offsets.bits_per_value as usize / 8)
    }

    /// A copy of `page`, which has this dictionary, with an uncompressed one at `range` instead.
    pub fn relocate_page(&self, page: &PageInfo, range: Range<u64>) -> PageInfo {
        let (mut encoding, mut buffers) =
            (page.encoding.clone(), page.buffer_offsets_and_sizes.to_vec());
        if let PageEncoding::Structural(PageLayout {
            layout: Some(Layout::MiniBlockLayout(layout)),
        }) = &mut encoding
        {
            layout.dictionary = Some(self.encoding.clone());
        }
        buffers[DICTIONARY_BUFFER_INDEX] = (range.start, range.end - range.start);
        PageInfo { encoding, buffer_offsets_and_sizes: buffers.into(), ..*page }
    }

    /// Appends the decompressed bytes at `ranges`, which are sorted and disjoint, to `output`.
    pub async fn append_ranges(
        &self,
        source: &dyn FileSource,
        file: &DataFile,
        ranges: &[Range<u64>],
        output: &mut Vec<u8>,
    ) -> Result<()> {
        ensure!(
            self.range.end <= file.size_bytes,
            Internal,
            "the dictionary at {:?} is outside data file {}",
            self.range,
            file.id
        );
        let start = self.range.start + self.codec.get_prefix_bytes() as u64;
        // Only an uncompressed dictionary can skip chunks.
        let is_required = |offset: &u64| {
            let range = ranges.get(ranges.partition_point(|range| range.end <= offset - start));
            self.codec != Codec::Uncompressed
                || range.is_some_and(|range| range.start < offset - start + CHUNK_BYTES)
        };
        let offsets: Vec<_> =
            (start..self.range.end).step_by(CHUNK_BYTES as usize).filter(is_required).collect();
        let read_chunk = |offset: u64| async move {
            let range = offset..self.range.end.min(offset + CHUNK_BYTES);
            source.read_streamed_range(file, range).await.map(|chunk| (offset - start, chunk))
        };
        let mut chunks = stream::iter(offsets).map(read_chunk).buffered(CHUNK_CONCURRENCY);
        let mut filter = RangeFilter { ranges, offset: 0, output };
        filter.copy_ranges(&[]);
        let (mut lz4, mut zstd) = (Lz4Decoder::default(), None);
        while !filter.ranges.is_empty()
            && let Some((offset, chunk)) = chunks.try_next().await?
        {
            match self.codec {
                Codec::Uncompressed => {
                    filter.offset = offset;
                    filter.copy_ranges(&chunk);
                }
                Codec::Lz4 => lz4.decode_chunk(&chunk, |data| filter.copy_ranges(data))?,
                Codec::Zstd => decode_zstd_chunk(&mut zstd, &chunk, &mut filter)
                    .or_internal("cannot decompress a dictionary")?,
            }
        }
        ensure!(
            filter.ranges.is_empty(),
            Internal,
            "a dictionary of data file {} ends before byte {}",
            file.id,
            filter.ranges[0].end
        );
        Ok(())
    }
}

/// `decoder` is `None` before the first chunk.
fn decode_zstd_chunk(
    decoder: &mut Option<zstd::stream::raw::Decoder<'static>>,
    chunk: &[u8],
    filter: &mut RangeFilter,
) -> std::io::Result<()> {
    use zstd::stream::raw::{Decoder, Operation};
    let decoder = match decoder {
        Some(decoder) => decoder,
        None => decoder.insert(Decoder::new()?),
    };
    let (mut input, mut buffer) = (chunk, vec![0; 128 << 10]);
    while !filter.ranges.is_empty() {
        let status = decoder.run_on_buffers(input, &mut buffer)?;
        if status.bytes_read + status.bytes_written == 0 {
            break;
        }
        filter.copy_ranges(&buffer[..status.bytes_written]);
        input = &input[status.bytes_read..];
    }
    Ok(())
}

/// Keeps some ranges of a stream.
struct RangeFilter<'a> {
    /// Those that are not complete.
    ranges: &'a [Range<u64>],
    /// Of the next byte of the stream.
    offset: u64,
    output: &'a mut Vec<u8>,
}

impl RangeFilter<'_> {
    fn copy_ranges(&mut self, data: &[u8]) {
        let (start, end) = (self.offset, self.offset + data.len() as u64);
        let get_index = |offset: u64| (offset.clamp(start, end) - start) as usize;
        while let [range, remaining_ranges @ ..] = self.ranges {
            self.output.extend_from_slice(&data[get_index(range.start)..get_index(range.end)]);
            if range.end > end && !range.is_empty() {
                break;
            }
            self.ranges = remaining_ranges;
        }
        self.offset = end;
    }
}
