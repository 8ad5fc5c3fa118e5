//! Decodes one LZ4 block in constant memory. The LZ4 libraries need all of its output at once.

use pennon_core::{Result, ensure};

/// The largest distance of a match.
const WINDOW_BYTES: usize = 64 << 10;
const BUFFER_BYTES: usize = 4 * WINDOW_BYTES;
const MIN_MATCH_BYTES: usize = 4;
/// A block ends with this many literals or more.
const MIN_LAST_LITERAL_BYTES: usize = 5;
/// The last match of a block starts at least this far before the end of the output.
const MIN_LAST_MATCH_DISTANCE: usize = 12;
/// A length field of a token with this value continues in the following bytes.
const EXTENDED_LENGTH: usize = 15;

/// What the next byte of the input is.
#[derive(Clone, Copy, Default)]
enum Field {
    #[default]
    Token,
    LiteralLength,
    Literal,
    DistanceLow,
    DistanceHigh,
    MatchLength,
}

#[derive(Default)]
pub(crate) struct Lz4Decoder {
    field: Field,
    literal_bytes: usize,
    match_bytes: usize,
    distance: usize,
    last_match_bytes: usize,
    /// Since the last match.
    trailing_literal_bytes: usize,
    /// The end of the output, of which the first `emitted_bytes` have been emitted.
    buffer: Vec<u8>,
    emitted_bytes: usize,
}

impl Lz4Decoder {
    /// Passes all output that the next part of the block completes to `emit`.
    pub fn decode_chunk(&mut self, mut input: &[u8], mut emit: impl FnMut(&[u8])) -> Result<()> {
        while let Some(byte) = input.first().copied().map(usize::from) {
            let mut read_bytes = 1;
            self.field = match self.field {
                Field::Token => {
                    (self.literal_bytes, self.match_bytes) = (byte >> 4, byte & 0xF);
                    match self.literal_bytes {
                        EXTENDED_LENGTH => Field::LiteralLength,
                        _ => Field::Literal,
                    }
                }
                Field::LiteralLength => {
                    self.literal_bytes += byte;
                    if byte == 0xFF { Field::LiteralLength } else { Field::Literal }
                }
                Field::Literal => {
                    read_bytes = self.literal_bytes.min(input.len()).min(self.make_room(&mut emit));
                    self.buffer.extend_from_slice(&input[..read_bytes]);
                    self.literal_bytes -= read_bytes;
                    self.trailing_literal_bytes += read_bytes;
                    if self.literal_bytes == 0 { Field::DistanceLow } else { Field::Literal }
                }
                Field::DistanceLow => {
                    self.distance = byte;
                    Field::DistanceHigh
                }
                Field::DistanceHigh => {
                    self.distance |= byte << 8;
                    match self.match_bytes {
                        EXTENDED_LENGTH => Field::MatchLength,
                        _ => self.copy_match(&mut emit)?,
                    }
                }
                Field::MatchLength => {
                    self.match_bytes += byte;
                    if byte == 0xFF { Field::MatchLength } else { self.copy_match(&mut emit)? }
                }
            };
            input = &input[read_bytes..];
        }
        self.emit_output(&mut emit);
        Ok(())
    }

    /// Whether a block may end after the input so far.
    pub fn is_complete(&self) -> bool {
        matches!(self.field, Field::DistanceLow)
            && (self.last_match_bytes == 0
                || self.trailing_literal_bytes >= MIN_LAST_LITERAL_BYTES
                    && self.last_match_bytes + self.trailing_literal_bytes
                        >= MIN_LAST_MATCH_DISTANCE)
    }

    fn copy_match(&mut self, emit: &mut impl FnMut(&[u8])) -> Result<Field> {
        let (mut distance, mut remaining_bytes) =
            (self.distance, self.match_bytes + MIN_MATCH_BYTES);
        ensure!(
            (1..=self.buffer.len()).contains(&distance),
            Internal,
            "an LZ4 match has the invalid distance {distance}"
        );
        (self.last_match_bytes, self.trailing_literal_bytes) = (remaining_bytes, 0);
        while remaining_bytes > 0 {
            let size_bytes = remaining_bytes.min(distance).min(self.make_room(emit));
            let start = self.buffer.len() - distance;
            self.buffer.extend_from_within(start..start + size_bytes);
            remaining_bytes -= size_bytes;
            // The output now repeats at twice the distance too.
            if size_bytes == distance && 2 * distance <= WINDOW_BYTES {
                distance *= 2;
            }
        }
        Ok(Field::Token)
    }

    /// Returns the free bytes of the buffer, at least 1.
    fn make_room(&mut self, emit: &mut impl FnMut(&[u8])) -> usize {
        if self.buffer.len() == BUFFER_BYTES {
            self.emit_output(emit);
            self.buffer.drain(..BUFFER_BYTES - WINDOW_BYTES);
            self.emitted_bytes = WINDOW_BYTES;
        }
        BUFFER_BYTES - self.buffer.len()
    }

    fn emit_output(&mut self, emit: &mut impl FnMut(&[u8])) {
        emit(&self.buffer[self.emitted_bytes..]);
        self.emitted_bytes = self.buffer.len();
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
           #![proptest_config(ProptestConfig::with_cases(64))]

           #[test]
           fn block_decodes_in_chunks_of_any_size(
               runs in vec((vec(any::<u8>(), 1..700), 1..600_usize), 0..20),
               chunk_bytes in 1..3000_usize,
           ) {
               let data: Vec<_> = runs.iter().flat_map(|(run, count)| run.repeat(*count)).collect();
               let (mut decoder, mut output) = (Lz4Decoder::default(), Vec::new());
               for chunk in lz4_flex::block::compress(&data).chunks(chunk_bytes) {
                   decoder.decode_chunk(chunk, |part| output.extend_from_slice(part)).unwrap();
               }
               prop_assert!(output == data);
    prop_assert!(data.is_empty() || decoder.is_complete());
           }

           #[test]
           fn corrupt_block_does_not_panic(block in vec(any::<u8>(), 0..200)) {
               Lz4Decoder::default().decode_chunk(&block, |_| {}).ok();
           }
       }
}
