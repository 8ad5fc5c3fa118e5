//! Limits on one request. Input past a limit is refused with [`crate::ErrorKind::LimitExceeded`].

/// Row ids or keys in one fetch.
pub const MAX_FETCH_ROW_COUNT: usize = 65_536;
/// Row bytes in the reply to one fetch.
pub const MAX_FETCH_REPLY_BYTES: usize = 256 << 20;
/// Keys, or deleted row ids, in one commit.
pub const MAX_COMMIT_KEY_COUNT: usize = 4_000_000;
/// Bytes of one encoded primary key.
pub const MAX_KEY_BYTES: usize = 1024;
/// Bytes of one namespace, table or tag name.
pub const MAX_NAME_BYTES: usize = 255;
