//! Tells the repeat of a request from another request that reuses its transaction id.

use std::io::BufWriter;

use serde::{Deserialize, Serialize};

/// Hashes of a request. Zero stands for a part that is unknown, and matches any value: a write
/// that is rejected before its rows are read has no content hash.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestDigest {
    operation_hash: u32,
    /// The second half of a command's hash, or the hash of the nesting of a write's structs. Format
    /// version 2 kept the hash of a write's keys here.
    command_hash: u32,
    /// Everything that a request asks for, apart from a write's operation and table.
    content_hash: u64,
}

/// Marks a `content_hash` of [`RequestDigest::with_alias`].
const ALIAS_FLAG: u64 = 1 << 63;

impl RequestDigest {
    /// The digest of a write's operation, such as `"upsert"`, whose content is unknown.
    pub fn from_operation(operation: &str) -> Self {
        Self { command_hash: 0, content_hash: 0, ..Self::from_request(&operation) }
    }

    pub fn from_request(request: &impl Serialize) -> Self {
        let hasher = postcard::to_io(request, BufWriter::new(blake3::Hasher::new()));
        let hasher = hasher.ok().and_then(|writer| writer.into_inner().ok());
        let hash = hasher.expect("a request is serializable").finalize();
        let (words, _) = hash.as_bytes().as_chunks();
        let [operation_hash, command_hash, content_hash] =
            [words[0], words[1], words[2]].map(|word| u32::from_le_bytes(word).max(1));
        Self { operation_hash, command_hash, content_hash: content_hash.into() }
    }

    /// `content_hash` must be the same in every attempt of the request.
    #[must_use]
    pub fn with_content(self, content_hash: u64) -> Self {
        Self { content_hash: content_hash.max(1), ..self }
    }

    /// For a write. Releases of format version 6 leave `nesting_hash` unknown, so a repeat through
    /// one of their nodes still matches.
    #[must_use]
    pub fn with_nesting(self, nesting_hash: u32) -> Self {
        Self { command_hash: nesting_hash, ..self }
    }

    /// For a command on a table that its request named. `alias` is the digest of that request, which
    /// stays the same when the name comes to mean another table, or none.
    #[must_use]
    pub fn with_alias(self, alias: Self) -> Self {
        let alias_hash = u64::from(alias.operation_hash) << 32 | u64::from(alias.command_hash);
        Self { content_hash: alias_hash | ALIAS_FLAG, ..self }
    }

    /// Whether two digests of commands have the same command or the same alias.
    pub fn is_same_command(self, other: Self) -> bool {
        let has_alias = (self.content_hash | other.content_hash) & ALIAS_FLAG != 0;
        let has_same_command = self.with_content(0) == other.with_content(0);
        self == other || has_alias && (has_same_command || self.content_hash == other.content_hash)
    }

    /// False in every digest of format versions 1 and 2.
    pub fn has_content(self) -> bool {
        self.content_hash != 0
    }

    pub fn is_compatible_with(self, other: Self) -> bool {
        let is_compatible = |left: u64, right: u64| left == right || left == 0 || right == 0;
        is_compatible(self.operation_hash.into(), other.operation_hash.into())
            && is_compatible(self.command_hash.into(), other.command_hash.into())
            && is_compatible(self.content_hash, other.content_hash)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn digest_of_format_version_2_matches_the_repeat_of_its_operation_only() {
        let [append, upsert] = ["append", "upsert"].map(RequestDigest::from_operation);
        let build_digest = |command_hash| RequestDigest { command_hash, ..append };
        assert!(build_digest(7).is_compatible_with(append.with_content(9)));
        assert!(!build_digest(7).is_compatible_with(upsert.with_content(9)));
        // An old log entry replays with the result that it had.
        assert!(!build_digest(7).is_compatible_with(build_digest(8)));
    }
}
