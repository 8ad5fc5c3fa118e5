//! Single JSON values, as text and in Lance's binary form. The crate `lance-jsonb` documents that.

use lance_arrow::json::decode_json;

// The types of entries.
const NULL_TYPE: u32 = 0;
const NUMBER_TYPE: u32 = 2;
const CONTAINER_TYPE: u32 = 5;
// The only byte of a number that is not finite.
const NAN_TAG: u8 = 0x10;
const INFINITY_TAG: u8 = 0x20;
const NEGATIVE_INFINITY_TAG: u8 = 0x30;
const NULL_TEXT: &str = "null";

/// Text that Lance parses to `value` again. Lance's own text has `null` for a number that is not
/// finite, so a compaction that encoded it would lose the number.
pub(crate) fn format_jsonb(value: &[u8]) -> String {
    let text = decode_json(value);
    if !text.contains(NULL_TEXT) {
        return text;
    }
    let literals = iter_entries(value).filter_map(|entry| match (entry.entry_type, entry.data) {
        (NULL_TYPE, _) => Some(NULL_TEXT),
        (NUMBER_TYPE, [NAN_TAG]) => Some("NaN"),
        (NUMBER_TYPE, [INFINITY_TAG]) => Some("Infinity"),
        (NUMBER_TYPE, [NEGATIVE_INFINITY_TAG]) => Some("-Infinity"),
        _ => None,
    });
    // No other token has this letter.
    let null_offsets = iter_unquoted_bytes(&text).filter(|(_, byte)| *byte == b'n');
    let (mut output, mut copied_bytes) = (String::with_capacity(text.len()), 0);
    for ((offset, _), literal) in null_offsets.zip(literals) {
        output.extend([&text[copied_bytes..offset], literal]);
        copied_bytes = offset + NULL_TEXT.len();
    }
    output + &text[copied_bytes..]
}

/// The bytes of JSON `text` outside its strings, each with its offset.
fn iter_unquoted_bytes(text: &str) -> impl Iterator<Item = (usize, u8)> {
    let (mut is_in_string, mut is_escaped) = (false, false);
    text.bytes().enumerate().filter(move |&(_, byte)| {
        is_in_string ^= byte == b'"' && !is_escaped;
        is_escaped = byte == b'\\' && !is_escaped;
        !is_in_string
    })
}

pub(crate) fn measure_text_depth(text: &str) -> usize {
    let (mut depth, mut max_depth) = (0_usize, 0);
    for (_, byte) in iter_unquoted_bytes(text) {
        match byte {
            b'[' | b'{' => (depth, max_depth) = (depth + 1, max_depth.max(depth + 1)),
            b']' | b'}' => depth = depth.saturating_sub(1),
            _ => {}
        }
    }
    max_depth
}

pub(crate) fn measure_jsonb_depth(value: &[u8]) -> usize {
    let containers = iter_entries(value).filter(|entry| entry.entry_type == CONTAINER_TYPE);
    containers.map(|entry| entry.depth).max().unwrap_or(0)
}

struct Entry<'a> {
    entry_type: u32,
    data: &'a [u8],
    depth: usize,
}

/// `value` and all its entries, without recursion. The values are in the order of the text.
fn iter_entries(value: &[u8]) -> impl Iterator<Item = Entry<'_>> {
    let mut pending_entries = vec![Entry { entry_type: CONTAINER_TYPE, data: value, depth: 1 }];
    std::iter::from_fn(move || {
        let entry = pending_entries.pop()?;
        if entry.entry_type == CONTAINER_TYPE {
            let first_index = pending_entries.len();
            pending_entries.extend(iter_children(entry.data, entry.depth + 1));
            pending_entries[first_index..].reverse();
        }
        Some(entry)
    })
}

/// A container is a header with its kind and size, a header with the type and length of each entry,
/// and the entries.
fn iter_children(container: &[u8], depth: usize) -> impl Iterator<Item = Entry<'_>> {
    const SIZE_MASK: u32 = (1 << 29) - 1;
    const LENGTH_MASK: u32 = (1 << 28) - 1;
    const SCALAR_KIND: u32 = 1;
    const OBJECT_KIND: u32 = 2;
    let mut words = container.as_chunks().0.iter().map(|word| u32::from_be_bytes(*word));
    let entry_count = words.next().map_or(0, |header| match header >> 29 {
        SCALAR_KIND => 1,
        OBJECT_KIND => 2 * (header & SIZE_MASK) as usize,
        _ => (header & SIZE_MASK) as usize,
    });
    let mut entries = container.get(4 * (1 + entry_count)..).unwrap_or_default();
    words.take(entry_count).map_while(move |header| {
        let data = entries.split_off(..(header & LENGTH_MASK) as usize)?;
        Some(Entry { entry_type: header >> 28 & 7, data, depth })
    })
}
