//! Table states to Lance manifest files.
//!
//! A file has Lance's layout: the index section, the transaction and the manifest, each after its
//! `u32` length, then a footer. Its bytes depend only on the state and the delta: the maps of a
//! definition are sorted, and timestamps and file ids come from the catalog.

use bytes::{BufMut, Bytes};
use lance_table::format::{MAGIC, MAJOR_VERSION, MINOR_VERSION, pb};
use pennon_core::{Delta, Result, TableState, error, layout::FileNamer};
use prost::Message;

use crate::{
    definition::decode_definition,
    flags::{FLAG_EXPORTED, compute_fragment_flags},
    fragment::build_fragment_message,
    index::build_index_message,
    transaction::generate_transaction,
    translate::ParsedManifest,
};

/// The version is that of the manifest format, so that two releases generate the same bytes.
pub(crate) fn build_writer_version() -> pb::manifest::WriterVersion {
    pb::manifest::WriterVersion {
        library: "pennon".into(),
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
    let mut message = build_state_message(state, namer)?;
    message.writer_feature_flags |= FLAG_EXPORTED;
    encode_manifest_file(message, state, delta)
}

/// Whether Pennon wrote the manifest `file`.
pub fn is_generated_manifest(file: &Bytes) -> bool {
    let writer =
        ParsedManifest::parse(file).ok().and_then(|manifest| manifest.message.writer_version);
    writer.is_some_and(|writer| writer.library == build_writer_version().library)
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
    let mut file = Vec::new();
    if !state.indices.is_empty() {
        let indices = state.indices.iter().map(build_index_message).collect::<Result<_>>()?;
        let section = pb::IndexSection { indices }.encode_to_vec();
        message.index_section = Some(append_section(&mut file, &[&section])?);
    }
    let transaction = delta.map(|delta| generate_transaction(state, delta, &message.fragments));
    // A registered version may have no transaction.
    if let Some(transaction) = transaction.transpose()?.filter(|bytes| !bytes.is_empty()) {
        message.transaction_section = Some(append_section(&mut file, &[&transaction])?);
    }
    // Protobuf merges concatenated messages, and the later value of a scalar wins.
    let parts = [state.definition.lance_manifest.as_ref(), &message.encode_to_vec()];
    let manifest_offset = append_section(&mut file, &parts)?;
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
        .map(|fragment| build_fragment_message(fragment, has_stable_row_ids, namer))
        .collect::<Result<Vec<_>>>()?;
    let flags = fragments.iter().map(compute_fragment_flags).fold(0, |all, flags| all | flags);
    let definition = decode_definition(&state.definition)?;
    Ok(pb::Manifest {
        fragments,
        version: state.version.0,
        writer_version: Some(build_writer_version()),
        timestamp: Some(prost_types::Timestamp {
            seconds: (state.timestamp_ms / 1000) as i64,
            nanos: (state.timestamp_ms % 1000) as i32 * 1_000_000,
        }),
        reader_feature_flags: definition.reader_feature_flags | flags,
        writer_feature_flags: definition.writer_feature_flags | flags,
        max_fragment_id: state.next_fragment_id.0.checked_sub(1),
        next_row_id: state.next_row_id,
        ..Default::default()
    })
}

/// Returns the section's offset.
fn append_section(file: &mut Vec<u8>, parts: &[&[u8]]) -> Result<u64> {
    const FOOTER_BYTES: usize = 16;
    let offset = file.len() as u64;
    let length: usize = parts.iter().map(|part| part.len()).sum();
    let prefix = u32::try_from(length)
        .map_err(|_| error!(LimitExceeded, "a manifest of {length} bytes exceeds 4 GiB"))?;
    file.reserve(size_of::<u32>() + length + FOOTER_BYTES);
    file.put_u32_le(prefix);
    parts.iter().for_each(|part| file.put_slice(part));
    Ok(offset)
}
