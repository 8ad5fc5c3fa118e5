//! Validates UTF-8 strings that arrive in chunks, in constant memory.

use std::iter::Peekable;

pub(crate) struct Utf8Validator<I: Iterator<Item = u64>> {
    /// The remaining stream offsets at which a string starts or ends, sorted.
    boundaries: Peekable<I>,
    /// The bytes before the first boundary are not validated.
    start: u64,
    /// Of the next byte of the stream.
    offset: u64,
    incomplete_character: Vec<u8>,
    has_error: bool,
}

impl<I: Iterator<Item = u64>> Utf8Validator<I> {
    pub fn new(boundaries: I) -> Self {
        let mut boundaries = boundaries.peekable();
        let start = boundaries.peek().copied().unwrap_or(u64::MAX);
        Self { boundaries, start, offset: 0, incomplete_character: Vec::new(), has_error: false }
    }

    pub fn validate_chunk(&mut self, chunk: &[u8]) {
        let (start, end) = (self.offset, self.offset + chunk.len() as u64);
        self.offset = end;
        while let Some(boundary) = self.boundaries.next_if(|boundary| *boundary < end) {
            let is_continuation_byte = chunk[(boundary - start) as usize] & 0xC0 == 0x80;
            self.has_error |= is_continuation_byte;
        }
        let mut text = &chunk[(self.start.clamp(start, end) - start) as usize..];
        while !self.incomplete_character.is_empty()
            && let Some((byte, remaining_text)) = text.split_first()
        {
            let mut character = std::mem::take(&mut self.incomplete_character);
            character.push(*byte);
            self.validate_text(&character);
            text = remaining_text;
        }
        self.validate_text(text);
    }

    /// Whether the stream is valid if it ends here.
    pub fn is_valid(&self) -> bool {
        !self.has_error && self.incomplete_character.is_empty()
    }

    fn validate_text(&mut self, text: &[u8]) {
        match str::from_utf8(text) {
            Ok(_) => {}
            Err(error) if error.error_len().is_some() => self.has_error = true,
            Err(error) => self.incomplete_character = text[error.valid_up_to()..].to_vec(),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn stream_is_valid_if_each_string_is(
            text in any::<String>(),
            changes in vec(any::<(usize, u8)>(), 0..2),
            split_offset in any::<usize>(),
            chunk_bytes in 1..9_usize,
        ) {
            let mut data = [&[0xFF], text.as_bytes()].concat();
            let size_bytes = data.len();
            changes.iter().for_each(|(offset, byte)| data[offset % size_bytes] = *byte);
            let boundaries = [1, 1 + split_offset % size_bytes, size_bytes];
            let mut validator = Utf8Validator::new(boundaries.iter().map(|it| *it as u64));
            data.chunks(chunk_bytes).for_each(|chunk| validator.validate_chunk(chunk));
            let expected = boundaries.windows(2).all(|it| str::from_utf8(&data[it[0]..it[1]]).is_ok());
            prop_assert_eq!(validator.is_valid(), expected);
        }
    }
}
