//! Manifests that keep Lance from committing straight to a table's directory.
//!
//! Lance commits by creating the manifest after the newest one, and refuses to if the newest has a
//! feature flag that it does not know.

use bytes::Bytes;
use lance_table::format::{
    WriterVersion,
    pb::{self, transaction::Operation},
};
use pennon_core::{
    Change, Intent, Result, TableState, TransactionId, Version,
    manifest_fence::{FENCE_READER_FLAG, add_fence, read_timestamp_ms, remove_fence},
};
use prost::Message;

use crate::{
    flags::{FLAG_EXPORTED, FRAGMENT_FLAGS},
    manifest::{append_section, build_timestamp, build_writer_version, finish_manifest_file},
    translate::ParsedManifest,
};

// The definition of a table that is registered from a fence must not keep that flag.
const _: () = assert!(FRAGMENT_FLAGS & FENCE_READER_FLAG != 0);

/// The first Lance release that recorded the fragments of an index correctly.
const MIN_INDEX_WRITER_VERSION: (u64, u64, u64) = (0, 8, 15);

/// Names the metadata of a manifest that Lance recomputes because of its `writer_version`. A fence
/// or a generated manifest has Pennon's `writer_version`, which would make Lance trust that metadata.
pub fn find_outdated_metadata(manifest_file: &Bytes) -> Result<Option<&'static str>> {
    let manifest = ParsedManifest::parse(manifest_file)?;
    let Some(pb::manifest::WriterVersion { library, version, .. }) =
        manifest.message.writer_version
    else {
        return Ok(Some("row counts"));
    };
    let writer = WriterVersion { library, version, prerelease: None, build_metadata: None };
    let is_outdated = writer.library == "lance"
        && writer.lance_lib_version().is_none_or(|version| {
            (version.major, version.minor, version.patch) < MIN_INDEX_WRITER_VERSION
        });
    Ok((is_outdated && !manifest.indices.is_empty()).then_some("index fragment bitmaps"))
}

/// The read-only manifest of the version after `head_file`, with the same contents and files.
pub fn generate_next_fence(head_file: &Bytes, transaction_id: TransactionId) -> Result<Bytes> {
    let writable_file = read_timestamp_ms(head_file).and_then(|it| remove_fence(head_file, it));
    let head_file = writable_file.as_ref().unwrap_or(head_file);
    let ParsedManifest { message: head, message_offset, .. } = ParsedManifest::parse(head_file)?;
    // The message holds the offsets of the sections before it.
    let mut file = head_file[..message_offset].to_vec();
    let transaction = encode_empty_transaction(Version(head.version), transaction_id);
    let message = pb::Manifest {
        version: head.version.saturating_add(1),
        timestamp: Some(build_timestamp(transaction_id.get_timestamp_ms())),
        writer_version: Some(build_writer_version()),
        writer_feature_flags: head.writer_feature_flags & !FLAG_EXPORTED,
        transaction_section: Some(append_section(&mut file, &[&transaction])?),
        transaction_section_deprecated: None,
        transaction_file: String::new(),
        tag: String::new(),
        ..head
    };
    add_fence(&finish_manifest_file(file, &[&message.encode_to_vec()])?)
}

/// A commit on `parent` that changes nothing, and conflicts with no write.
pub fn build_empty_commit(parent: &TableState, transaction_id: TransactionId) -> Intent {
    let (next_fragment_id, next_row_id) = (parent.next_fragment_id, parent.next_row_id);
    Intent::Lance {
        parent_version: parent.version,
        change: Change { next_fragment_id, next_row_id, ..Change::default() },
        transaction: encode_empty_transaction(parent.version, transaction_id),
        is_row_level: true,
    }
}

fn encode_empty_transaction(read_version: Version, transaction_id: TransactionId) -> Bytes {
    let transaction = pb::Transaction {
        read_version: read_version.0,
        uuid: transaction_id.to_string(),
        operation: Some(Operation::UpdateConfig(Default::default())),
        ..Default::default()
    };
    transaction.encode_to_vec().into()
}
