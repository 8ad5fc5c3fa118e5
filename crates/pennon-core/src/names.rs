//! The names that every client reads the same way.
//!
//! These rules apply when a name is created. The catalog may hold older names that break them, so
//! a lookup must not apply them, and neither may the replay of its log.

use crate::{Result, ensure};

/// For a table or a namespace, whose names are components of URL paths.
pub fn check_new_name(kind: &str, name: &str) -> Result<()> {
    ensure!(
        !name.contains(' '),
        InvalidInput,
        "the {kind} name {name:?} contains a space, which Lance clients send as \"+\""
    );
    ensure!(
        !matches!(name, "." | ".."),
        InvalidInput,
        "the {kind} name {name:?} is a dot segment, which HTTP clients remove from a path"
    );
    Ok(())
}

/// Lance refuses other tags, except those with non-ASCII letters, whose file names it escapes.
pub fn check_new_tag(tag: &str) -> Result<()> {
    ensure!(
        tag.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte))
            && !tag.split('.').any(str::is_empty)
            && !tag.ends_with(".lock"),
        InvalidInput,
        "the tag name {tag:?} is not valid: it must consist of ASCII letters, digits, \"-\" and \"_\", with single dots between them, and not end in \".lock\""
    );
    Ok(())
}

/// Lance clients get a location inside a URI, and the other clients use it as a key prefix.
pub fn check_new_location(location: &str) -> Result<()> {
    ensure!(
        !location.contains(['%', '?', '#', '\\'])
            && !location.contains(char::is_control)
            && !location.ends_with(' '),
        InvalidInput,
        "the location {location:?} contains \"%\", \"?\", \"#\", a backslash or a control character, or ends in a space, so its URI would name another directory"
    );
    Ok(())
}

/// The characters and the length of a Kubernetes label value. The error omits `zone`, which may be
/// a misplaced secret.
pub fn check_zone(zone: Option<&str>) -> Result<()> {
    let is_valid = |zone: &str| {
        (1..=63).contains(&zone.len())
            && zone.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte))
    };
    ensure!(
        zone.is_none_or(is_valid),
        InvalidInput,
        "zone must consist of 1 to 63 ASCII letters, digits, \".\", \"-\" and \"_\""
    );
    Ok(())
}
