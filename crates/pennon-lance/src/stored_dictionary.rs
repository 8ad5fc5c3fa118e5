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
use zstd::stream::raw::{Decoder, Operation};

use crate::{FileSource, error::Context, lz4_stream::Lz4Decoder};

const DICTIONARY_BUFFER_INDEX: usize = 2;
const CHUNK_BYTES: u64 = 2 << 20;
const CHUNK_CONCURRENCY: usize = 4;
/// The memory of [`StoredDictionary::append_ranges`], beside its output.
pub(crate) const STREAM_BYTES: usize = CHUNK_BYTES as usize * CHUNK_CONCURRENCY;

/// Receives all decompressed bytes, in order.
type Inspector<'a> = dyn FnMut(&[u8]) + Send + 'a;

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
        u32::try_from(self.parse_prefix(data)).unwrap_or(0) as usize
    }

    /// The bytes that bit-packed entries take once they are unpacked, and 0 for other encodings.
    pub fn get_unpacked_bytes(&self) -> usize {
        let bit_count = match &self.encoding.compression {
            Some(Compression::InlineBitpacking(it)) => it.uncompressed_bits_per_value,
            Some(Compression::OutOfLineBitpacking(it)) => it.uncompressed_bits_per_value,
            _ => 0,
        };
        self.entry_count.saturating_mul(bit_count / 8) as usize
    }

    fn parse_prefix(&self, data: &[u8]) -> u64 {
        let prefix = data.get(..self.codec.get_prefix_bytes()).unwrap_or_default();
        prefix.iter().rev().fold(0, |size, byte| size << 8 | u64::from(*byte))
    }

    fn is_compressed(&self) -> bool {
        self.codec != Codec::Uncompressed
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
    /// Returns the decompressed size that the file declares.
    ///
    /// Corruption anywhere in a compressed block can change those bytes. With `inspect`, such a block
    /// is decoded to its end, passed to `inspect` and validated. Without it, the bytes are unvalidated.
    pub async fn append_ranges(
        &self,
        source: &dyn FileSource,
        file: &DataFile,
        ranges: &[Range<u64>],
        output: &mut Vec<u8>,
        mut inspect: Option<&mut Inspector<'_>>,
    ) -> Result<u64> {
        ensure!(
            self.range.end <= file.size_bytes,
            Internal,
            "the dictionary at {:?} is outside data file {}",
            self.range,
            file.id
        );
        let start = self.range.start;
        // Only an uncompressed dictionary can skip chunks.
        let is_required = |offset: &u64| {
            let range = ranges.get(ranges.partition_point(|range| range.end <= offset - start));
            self.is_compressed()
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
        let (mut lz4, mut zstd) = (Lz4Decoder::default(), ZstdDecoder::default());
        let is_validated = self.is_compressed() && inspect.is_some();
        let mut declared_bytes = self.get_stored_bytes();
        while (is_validated || !filter.ranges.is_empty())
            && let Some((offset, chunk)) = chunks.try_next().await?
        {
            let mut input = &chunk[..];
            if !self.is_compressed() {
                filter.offset = offset;
            } else if offset == 0 {
                declared_bytes = self.parse_prefix(input);
                input = input.get(self.codec.get_prefix_bytes()..).unwrap_or_default();
            }
            let mut emit = |data: &[u8]| {
                filter.copy_ranges(data);
                if is_validated && let Some(inspect) = &mut inspect {
                    inspect(data);
                }
            };
            match self.codec {
                Codec::Uncompressed => emit(input),
                Codec::Lz4 => lz4.decode_chunk(input, emit)?,
                Codec::Zstd => {
                    zstd.decode_chunk(input, emit).or_internal("cannot decompress a dictionary")?
                }
            }
        }
        ensure!(
            filter.ranges.is_empty(),
            Internal,
            "a dictionary of data file {} ends before byte {}",
            file.id,
            filter.ranges[0].end
        );
        let is_complete =
            if self.codec == Codec::Lz4 { lz4.is_complete() } else { zstd.is_complete };
        ensure!(
            !is_validated || is_complete && filter.offset == declared_bytes,
            Internal,
            "a dictionary of data file {} is truncated, or its {} bytes are not the declared {declared_bytes}",
            file.id,
            filter.offset
        );
        Ok(declared_bytes)
    }
}

#[derive(Default)]
struct ZstdDecoder {
    /// `None` before the first chunk.
    decoder: Option<Decoder<'static>>,
    /// Whether the input so far ends with a whole frame.
    is_complete: bool,
}

impl ZstdDecoder {
    fn decode_chunk(
        &mut self,
        mut input: &[u8],
        mut emit: impl FnMut(&[u8]),
    ) -> std::io::Result<()> {
        let decoder = match &mut self.decoder {
            Some(decoder) => decoder,
            decoder => decoder.insert(Decoder::new()?),
        };
        let mut buffer = vec![0; 128 << 10];
        while !(self.is_complete && input.is_empty()) {
            let status = decoder.run_on_buffers(input, &mut buffer)?;
            self.is_complete = status.remaining == 0;
            if status.bytes_read + status.bytes_written == 0 {
                break;
            }
            emit(&buffer[..status.bytes_written]);
            input = &input[status.bytes_read..];
        }
        Ok(())
    }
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
