//! Checks JSON text before Lance parses it. Lance's parser is recursive, takes text that is not
//! JSON, and stores an integer of more than 64 bits as a float.

use arrow::array::{ArrayRef, AsArray};
use pennon_core::Result;
use serde::de::IgnoredAny;

use crate::path::Path;

/// The limit on the nesting of arrays and objects in one JSON value.
pub const MAX_JSON_DEPTH: usize = 128;
/// Lance builds two trees of a value, which take about 100 bytes for each element.
pub(crate) const MAX_ELEMENT_COUNT: usize = 1 << 20;

pub(super) fn check_values(array: &ArrayRef, path: &Path) -> Result<()> {
    let small_texts = array.as_string_opt::<i32>().into_iter().flatten();
    let large_texts = array.as_string_opt::<i64>().into_iter().flatten();
    let mut texts = small_texts.chain(large_texts).flatten();
    texts.try_for_each(check_text).map_err(|cause| path.build_error(cause))
}

fn check_text(text: &str) -> Result<(), String> {
    let describe_syntax_error = |cause| format!("has a value that is not JSON: {cause}");
    // This checks the grammar without recursion, so the loop below sees only complete tokens.
    serde_json::from_str::<IgnoredAny>(text).map_err(describe_syntax_error)?;
    let (mut remainder, mut depth, mut element_count) = (text, 0, 0);
    while let Some(&first_byte) = remainder.as_bytes().first() {
        let token;
        (token, remainder) = remainder.split_at(measure_token(remainder.as_bytes()));
        match first_byte {
            b'[' | b'{' => (depth, element_count) = (depth + 1, element_count + 1),
            b']' | b'}' => depth -= 1,
            b',' => element_count += 1,
            b'-' | b'0'..=b'9' => check_number(token)?,
            // Finds an unpaired surrogate.
            b'"' if token.contains("\\u") => {
                serde_json::from_str::<String>(token).map_err(describe_syntax_error)?;
            }
            _ => {}
        }
        if depth > MAX_JSON_DEPTH {
            return Err(format!("has a JSON value nested more than {MAX_JSON_DEPTH} levels deep"));
        }
        if element_count > MAX_ELEMENT_COUNT {
            return Err(format!("has a JSON value of more than {MAX_ELEMENT_COUNT} elements"));
        }
    }
    Ok(())
}

/// The length of the string or number that valid JSON `text` starts with, or else 1.
fn measure_token(text: &[u8]) -> usize {
    match text[0] {
        b'"' => {
            let mut index = 1;
            while text[index] != b'"' {
                index += if text[index] == b'\\' { 2 } else { 1 };
            }
            index + 1
        }
        b'-' | b'0'..=b'9' => {
            let is_in_number =
                |byte: &&u8| matches!(byte, b'0'..=b'9' | b'-' | b'+' | b'.' | b'e' | b'E');
            text.iter().take_while(is_in_number).count()
        }
        _ => 1,
    }
}

fn check_number(token: &str) -> Result<(), String> {
    let is_stored = match token.contains(['.', 'e', 'E']) {
        true => token.parse().is_ok_and(f64::is_finite),
        false => token.parse::<i64>().is_ok() || token.parse::<u64>().is_ok(),
    };
    is_stored.then_some(()).ok_or_else(|| {
        format!(
            "has the JSON number {token:.80}, which does not fit in 64 bits; write it as a string"
        )
    })
}
