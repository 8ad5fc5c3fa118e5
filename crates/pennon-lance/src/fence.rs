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
    definition::declare_primary_key,
    flags::{FLAG_EXPORTED, FRAGMENT_FLAGS, compute_file_version_flag},
    manifest::{append_section, build_timestamp, build_writer_version, finish_manifest_file},
    reused_row_ids::record_reused_row_ids,
    stable_row_ids::{assign_row_ids, assign_row_versions},
    translate::ParsedManifest,
};

// The definition of a table that is registered from a fence must not keep that flag.
const _: () = assert!(FRAGMENT_FLAGS & FENCE_READER_FLAG != 0);

/// The first Lance release that recorded the fragments of an index correctly.
const MIN_INDEX_WRITER_VERSION: (u64, u64, u64) = (0, 8, 15);

/// What Lance recomputes because of a manifest's `writer_version`. A fence or a generated manifest
/// has Pennon's `writer_version`, which would make Lance trust it.
pub enum OutdatedMetadata {
    RowCounts,
    /// Perhaps the row counts too.
    IndexCoverage,
}

pub fn find_outdated_metadata(manifest_file: &Bytes) -> Result<Option<OutdatedMetadata>> {
    let manifest = ParsedManifest::parse(manifest_file)?;
    let Some(pb::manifest::WriterVersion { library, version, .. }) =
        manifest.message.writer_version
    else {
        return Ok(Some(match manifest.indices.is_empty() {
            true => OutdatedMetadata::RowCounts,
            false => OutdatedMetadata::IndexCoverage,
        }));
    };
    let writer = WriterVersion { library, version, prerelease: None, build_metadata: None };
    let is_outdated = writer.library == "lance"
        && writer.lance_lib_version().is_none_or(|version| {
            (version.major, version.minor, version.patch) < MIN_INDEX_WRITER_VERSION
        });
    Ok((is_outdated && !manifest.indices.is_empty()).then_some(OutdatedMetadata::IndexCoverage))
}

/// What a registration changes in its table. The default is nothing.
#[derive(Clone, Copy, Default)]
pub struct Adoption<'a> {
    /// It has no effect on a table that cannot get stable row ids.
    pub assigns_row_ids: bool,
    /// [`crate::HistoryTranslator::get_fragment_messages`] at the head, for the row versions.
    pub head_fragments: &'a [pb::DataFragment],
    /// [`crate::RowIdReuse::end_row_id`], or 0.
    pub reused_row_id_end: u64,
    /// The caller must check the keys.
    pub primary_key: Option<&'a str>,
    /// The head after a version gap. The fence then takes its version and its next ids.
    pub resumed_head: Option<&'a TableState>,
}

/// The read-only manifest of the version after `head_file`, with the same rows and files.
pub fn generate_next_fence(
    head_file: &Bytes,
    transaction_id: TransactionId,
    adoption: Adoption,
) -> Result<Bytes> {
    let writable_file = read_timestamp_ms(head_file).and_then(|it| remove_fence(head_file, it));
    let head_file = writable_file.as_ref().unwrap_or(head_file);
    let ParsedManifest { message: mut head, message_offset, indices, .. } =
        ParsedManifest::parse(head_file)?;
    record_reused_row_ids(&mut head, adoption.reused_row_id_end);
    if adoption.assigns_row_ids && assign_row_ids(&mut head, &indices) {
        assign_row_versions(&mut head, adoption.head_fragments);
    }
    if let Some(name) = adoption.primary_key {
        declare_primary_key(&mut head, name)?;
    }
    // The message holds the offsets of the sections before it.
    let mut file = head_file[..message_offset].to_vec();
    let transaction =
        encode_transaction(Version(head.version), transaction_id, build_empty_operation());
    head.version = head.version.saturating_add(1);
    if let Some(state) = adoption.resumed_head {
        head.version = state.version.0;
        head.next_row_id = head.next_row_id.max(state.next_row_id);
        head.max_fragment_id = state.next_fragment_id.0.checked_sub(1);
    }
    let message = pb::Manifest {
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

/// Adds the fence to an export of an earlier release, and the flag of mixed file formats if it lacks it.
pub fn upgrade_export(file: &Bytes) -> Result<Bytes> {
    let ParsedManifest { mut message, message_offset, .. } = ParsedManifest::parse(file)?;
    let flag = compute_file_version_flag(&message, &message.fragments);
    if message.reader_feature_flags & flag == flag {
        return add_fence(file);
    }
    message.reader_feature_flags |= flag;
    message.writer_feature_flags |= flag;
    add_fence(&finish_manifest_file(file[..message_offset].to_vec(), &[&message.encode_to_vec()])?)
}

/// The manifest that occupies version 1 of a declared table until its export. It has no timestamp, so
/// it matches no commit. Lance refuses to read it, since the real version may have rows by then.
pub fn generate_placeholder_fence() -> Result<Bytes> {
    let message = pb::Manifest {
        version: Version::FIRST.0,
        writer_version: Some(build_writer_version()),
        reader_feature_flags: FLAG_EXPORTED,
        ..Default::default()
    };
    add_fence(&finish_manifest_file(Vec::new(), &[&message.encode_to_vec()])?)
}

/// A commit on `parent` that changes nothing, and conflicts with no write.
pub fn build_empty_commit(parent: &TableState, transaction_id: TransactionId) -> Intent {
    build_unchanged_version(parent, transaction_id, build_empty_operation())
}

pub(crate) fn build_unchanged_version(
    parent: &TableState,
    transaction_id: TransactionId,
    operation: Operation,
) -> Intent {
    let (next_fragment_id, next_row_id) = (parent.next_fragment_id, parent.next_row_id);
    Intent::Lance {
        parent_version: parent.version,
        change: Change { next_fragment_id, next_row_id, ..Change::default() },
        transaction: encode_transaction(parent.version, transaction_id, operation),
        is_row_level: true,
    }
}

fn build_empty_operation() -> Operation {
    Operation::UpdateConfig(Default::default())
}

pub(crate) fn encode_transaction(
    read_version: Version,
    transaction_id: TransactionId,
    operation: Operation,
) -> Bytes {
    let transaction = pb::Transaction {
        read_version: read_version.0,
        uuid: transaction_id.to_string(),
        operation: Some(operation),
        ..Default::default()
    };
    transaction.encode_to_vec().into()
}
