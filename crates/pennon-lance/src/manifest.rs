//! Table states to Lance manifest files.
//!
//! A file has Lance's layout: the index section, the transaction and the manifest, each after its
//! `u32` length, then a footer. Its bytes depend only on the state and the delta: the maps of a
//! definition are sorted, and timestamps and file ids come from the catalog.

use bytes::{Buf, BufMut, Bytes};
use lance_table::format::{MAGIC, MAJOR_VERSION, MINOR_VERSION, pb};
use pennon_core::{
    Delta, Fragment, Operation, Result, TableState, Version, error,
    layout::FileNamer,
    manifest_fence::{add_fence, add_fragment_guard},
};
use prost::Message;

use crate::{
    definition::decode_definition,
    flags::{FLAG_EXPORTED, INDEX_READER_FLAG, compute_file_version_flag, compute_fragment_flags},
    fragment::build_fragment_message,
    index::build_index_message,
    old_lance_indexes::{needs_reader_flag, needs_reader_guard},
    transaction::generate_transaction,
    translate::{ParsedManifest, is_coverage_correction},
};

/// The memory of a manifest file and its decoded message, as a multiple of the file's size.
pub const DECODED_MANIFEST_FACTOR: usize = 6;
const FOOTER_BYTES: usize = 16;

/// The memory that generating the manifest of `state` needs.
pub fn estimate_manifest_memory_bytes(state: &TableState) -> usize {
    /// The message of a fragment and of its files, with their names.
    const FRAGMENT_BYTES: usize = 1024;
    /// A run of row versions, in the message and in the file.
    const VERSION_RUN_BYTES: usize = 64;
    /// The message, its encoding, the transaction and the file.
    const ROW_ID_COPY_COUNT: usize = 4;
    /// The memory that encodes the row ids of one fragment, as a multiple of the result.
    const ROW_ID_ENCODING_FACTOR: usize = 6;
    let fragments = || state.fragments.values().map(|state| &state.fragment);
    let fragment_bytes = fragments().map(|fragment| {
        let file_bytes: usize = fragment.files.iter().map(|file| file.lance_metadata.len()).sum();
        let sequences = [&fragment.lineage.created_at, &fragment.lineage.last_updated_at];
        let inline_sequences = sequences.iter().filter(|_| fragment.lance_metadata.is_empty());
        let run_count: usize = inline_sequences.map(|it| it.iter_runs().count()).sum();
        FRAGMENT_BYTES
            + DECODED_MANIFEST_FACTOR * file_bytes
            + VERSION_RUN_BYTES * run_count
            + ROW_ID_COPY_COUNT * estimate_row_id_bytes(state, fragment)
    });
    let max_row_id_bytes = fragments().map(|it| estimate_row_id_bytes(state, it)).max();
    fragment_bytes.sum::<usize>()
        + ROW_ID_ENCODING_FACTOR * max_row_id_bytes.unwrap_or_default()
        + DECODED_MANIFEST_FACTOR * state.definition.lance_manifest.len()
}

/// As [`estimate_manifest_memory_bytes`], with the transaction of a Lance client in `delta`.
pub fn estimate_generation_memory_bytes(state: &TableState, delta: Option<&Delta>) -> usize {
    /// The file is copied when it gets a fence, a guard or padding.
    const TRANSACTION_COPY_COUNT: usize = 2;
    let transaction_bytes = match delta.map(|delta| &delta.operation) {
        Some(Operation::Lance { transaction, .. }) => transaction.len(),
        _ => 0,
    };
    estimate_manifest_memory_bytes(state) + TRANSACTION_COPY_COUNT * transaction_bytes
}

/// The memory that checks a manifest file of `size_bytes`: its message, that of `parent` and the new
/// state. The row ids of the fragments that it keeps are not decoded.
pub fn estimate_translation_memory_bytes(parent: &TableState, size_bytes: usize) -> usize {
    let fragments = parent.fragments.values();
    let kept_bytes = fragments.map(|state| estimate_row_id_bytes(parent, &state.fragment)).sum();
    let new_bytes = 2 * DECODED_MANIFEST_FACTOR * size_bytes.saturating_sub(kept_bytes);
    (new_bytes + estimate_manifest_memory_bytes(parent))
        .min(2 * DECODED_MANIFEST_FACTOR * size_bytes)
}

/// The size of the row ids of `fragment` in a manifest, as ranges or as an array of offsets.
fn estimate_row_id_bytes(state: &TableState, fragment: &Fragment) -> usize {
    const RANGE_BYTES: usize = 16;
    let offset_bytes =
        if state.next_row_id >> 32 == 0 { size_of::<u32>() } else { size_of::<u64>() };
    (RANGE_BYTES * fragment.row_ids.iter_ranges().len())
        .min(offset_bytes * fragment.physical_row_count as usize)
}

/// The version is that of the manifest format, so that two releases generate the same bytes.
pub(crate) fn build_writer_version() -> pb::manifest::WriterVersion {
    pb::manifest::WriterVersion {
        library: pennon_core::layout::WRITER_LIBRARY.into(),
        version: "1.0.0".into(),
        ..Default::default()
    }
}

/// The manifest file of `state`, the same bytes on every node. `delta` is the one that produced
/// `state`; without it the manifest holds no transaction.
pub fn generate_manifest(
    state: &TableState,
    delta: Option<&Delta>,
    namer: &FileNamer,
) -> Result<Bytes> {
    encode_manifest_file(build_state_message(state, namer)?, state, delta)
}

/// As [`generate_manifest`], with a writer flag that makes Lance refuse to commit on top of it.
pub fn generate_read_only_manifest(
    state: &TableState,
    delta: Option<&Delta>,
    namer: &FileNamer,
) -> Result<Bytes> {
    add_fence(&generate_manifest(state, delta, namer)?)
}

/// Lance 10 and older cache row ids by the fragment id alone, and an open dataset checks no flag.
pub(crate) fn needs_fragment_guard(state: &TableState) -> bool {
    let may_reuse_ids = state.is_renumbered_after(Version(0)) || state.has_unknown_numbering();
    may_reuse_ids && state.definition.has_stable_row_ids
}

/// As [`generate_manifest`], for the clients of the gateway.
pub fn generate_gateway_manifest(
    state: &TableState,
    delta: Option<&Delta>,
    namer: &FileNamer,
) -> Result<Bytes> {
    let mut file = generate_manifest(state, delta, namer)?;
    if needs_fragment_guard(state) || needs_reader_guard(state)? {
        file = add_fragment_guard(&file)?;
    }
    pad_manifest_file(file, delta.map_or(0, |delta| delta.change.staged_manifest_bytes as usize))
}

/// Extends a generated manifest `file` to at least `min_bytes`. Only its last section moves.
fn pad_manifest_file(file: Bytes, min_bytes: usize) -> Result<Bytes> {
    if file.len() >= min_bytes {
        return Ok(file);
    }
    let (sections, mut footer) = file.split_at(file.len() - FOOTER_BYTES);
    let (leading_sections, last_section) = sections.split_at(footer.get_u64_le() as usize);
    let mut padded_file = Vec::with_capacity(min_bytes);
    padded_file.put_slice(leading_sections);
    padded_file.put_bytes(0, min_bytes - file.len());
    finish_manifest_file(padded_file, &[&last_section[size_of::<u32>()..]])
}

/// Whether [`generate_read_only_manifest`] produced `file`.
pub fn is_read_only_manifest(file: &Bytes) -> bool {
    ParsedManifest::parse(file)
        .is_ok_and(|manifest| manifest.message.writer_feature_flags & FLAG_EXPORTED != 0)
}

fn encode_manifest_file(
    mut message: pb::Manifest,
    state: &TableState,
    delta: Option<&Delta>,
) -> Result<Bytes> {
    if needs_reader_flag(state)? {
        message.reader_feature_flags |= INDEX_READER_FLAG;
    }
    let mut file = Vec::new();
    if !state.indices.is_empty() {
        let indices = state.indices.iter().map(|index| build_index_message(state, index));
        let indices = indices.collect::<Result<_>>()?;
        let section = pb::IndexSection { indices }.encode_to_vec();
        message.index_section = Some(append_section(&mut file, &[&section])?);
    }
    let transaction = delta.map(|delta| generate_transaction(state, delta, &message.fragments));
    let transaction = transaction.transpose()?;
    let transaction = transaction.as_deref().or(state.registered_transaction.as_deref());
    // A registered version may have no transaction. The version that a recovery adds must have none:
    // a commit across its gap then fails before Lance 15 collects the skipped numbers in a vector.
    if let Some(transaction) = transaction.filter(|bytes| !bytes.is_empty()) {
        /// The footer, two length prefixes and the field `transaction_section`.
        const FRAMING_BYTES: usize = 64;
        // A reallocation would copy the transaction.
        let message_bytes = state.definition.lance_manifest.len() + message.encoded_len();
        file.reserve_exact(transaction.len() + message_bytes + FRAMING_BYTES);
        message.transaction_section = Some(append_section(&mut file, &[transaction])?);
        // Lance 13 and older read only this field, and their retry after an `IndexCorrection` needs it.
        // Some of them cannot open a version whose transaction in it has a newer operation.
        if delta.is_some_and(is_coverage_correction) {
            message.transaction_section_deprecated = message.transaction_section;
        }
    }
    // Protobuf merges concatenated messages, and the later value of a scalar wins.
    let parts = [state.definition.lance_manifest.as_ref(), &message.encode_to_vec()];
    finish_manifest_file(file, &parts)
}

/// Appends the `Manifest` message, which is the concatenation of `parts`, and the footer.
pub(crate) fn finish_manifest_file(mut file: Vec<u8>, parts: &[&[u8]]) -> Result<Bytes> {
    let manifest_offset = append_section(&mut file, parts)?;
    file.put_u64_le(manifest_offset);
    file.put_i16_le(MAJOR_VERSION);
    file.put_i16_le(MINOR_VERSION);
    file.put_slice(MAGIC);
    Ok(file.into())
}

/// The fields of the `Manifest` message that the definition does not hold or that override it.
pub(crate) fn build_state_message(state: &TableState, namer: &FileNamer) -> Result<pb::Manifest> {
    let has_stable_row_ids = state.definition.has_stable_row_ids;
    let fragments = state.fragments.values();
    let fragments = fragments
        .map(|fragment| build_fragment_message(state.table_id, fragment, has_stable_row_ids, namer))
        .collect::<Result<Vec<_>>>()?;
    let flags = fragments.iter().map(compute_fragment_flags).fold(0, |all, flags| all | flags);
    let definition = decode_definition(&state.definition)?;
    let flags = flags | compute_file_version_flag(&definition, &fragments);
    Ok(pb::Manifest {
        fragments,
        version: state.version.0,
        writer_version: Some(build_writer_version()),
        timestamp: Some(build_timestamp(state.timestamp_ms)),
        reader_feature_flags: definition.reader_feature_flags | flags,
        writer_feature_flags: definition.writer_feature_flags | flags,
        max_fragment_id: state.next_fragment_id.0.checked_sub(1),
        next_row_id: state.next_row_id,
        ..Default::default()
    })
}

pub(crate) fn build_timestamp(timestamp_ms: u64) -> prost_types::Timestamp {
    let nanos = (timestamp_ms % 1000) as i32 * 1_000_000;
    prost_types::Timestamp { seconds: (timestamp_ms / 1000) as i64, nanos }
}

/// Returns the section's offset.
pub(crate) fn append_section(file: &mut Vec<u8>, parts: &[&[u8]]) -> Result<u64> {
    let offset = file.len() as u64;
    let length: usize = parts.iter().map(|part| part.len()).sum();
    let prefix = u32::try_from(length)
        .map_err(|_| error!(LimitExceeded, "a manifest of {length} bytes exceeds 4 GiB"))?;
    file.reserve(size_of::<u32>() + length + FOOTER_BYTES);
    file.put_u32_le(prefix);
    parts.iter().for_each(|part| file.put_slice(part));
    Ok(offset)
}
