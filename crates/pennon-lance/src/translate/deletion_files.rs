//! Reads the deletion files of Lance clients.

use arrow::{array::AsArray, datatypes::UInt32Type, ipc::root_as_footer};
use bytes::Bytes;
use lance_table::{
    format::{
        DeletionFile,
        pb::{self, deletion_file::DeletionFileType},
    },
    io::deletion::relative_deletion_file_path,
};
use pennon_core::{Result, ensure, error};
use pennon_rows::{IpcStreamDecoder, measure_ipc_messages, read_ipc_stream};
use roaring::RoaringBitmap;

use super::TableSource;
use crate::error::Context;

pub(super) async fn read_deleted_offsets(
    source: &dyn TableSource,
    fragment_id: u64,
    file: &pb::DeletionFile,
) -> Result<RoaringBitmap> {
    ensure!(
        file.base_id.is_none() && file.path.is_none(),
        InvalidInput,
        "its deletion file is outside the table's _deletions directory"
    );
    let action = "cannot decode its deletion file";
    let contents = match &file.inline {
        Some(contents) => contents.clone(),
        None => {
            let file = DeletionFile::try_from(file.clone()).or_invalid(action)?;
            source.read_object(&relative_deletion_file_path(fragment_id, &file)).await?
        }
    };
    if file.inline.is_some() || file.file_type() == DeletionFileType::Bitmap {
        return RoaringBitmap::deserialize_from(contents.as_ref()).or_invalid(action);
    }
    let stream = extract_ipc_stream(&contents).ok_or_else(|| error!(InvalidInput, "{action}"))?;
    source.reserve_memory(measure_ipc_messages(&stream).or_invalid(action)? as u64).await?;
    let mut offsets = RoaringBitmap::new();
    for batch in read_ipc_stream(stream).or_invalid(action)?.1 {
        let column = batch.columns().first().and_then(|it| it.as_primitive_opt::<UInt32Type>());
        offsets.extend(column.ok_or_else(|| error!(InvalidInput, "{action}"))?.values());
    }
    Ok(offsets)
}

/// The stream between the padded magic number of an Arrow file and its footer. Arrow's own file reader
/// allocates any size that the file declares. `None` unless the footer, which Lance clients read, lists
/// exactly the batches of the stream.
fn extract_ipc_stream(file: &Bytes) -> Option<Bytes> {
    const MAGIC: &[u8] = b"ARROW1";
    let (contents, footer_length) = file.strip_suffix(MAGIC)?.split_last_chunk()?;
    let end = contents.len().checked_sub(u32::from_le_bytes(*footer_length) as usize)?;
    let padding = contents.strip_prefix(MAGIC)?.iter().take_while(|byte| **byte == 0);
    let start = MAGIC.len() + padding.count();
    let mut offset = start + IpcStreamDecoder::measure_message(contents.get(start..end)?).ok()?;
    for block in root_as_footer(&contents[end..]).ok()?.recordBatches()? {
        let size_bytes = IpcStreamDecoder::measure_message(contents.get(offset..end)?).ok()?;
        let block_bytes = block.bodyLength().checked_add(block.metaDataLength().into())?;
        if (block.offset(), block_bytes) != (offset as i64, size_bytes as i64) {
            return None;
        }
        offset = offset.checked_add(size_bytes)?;
    }
    (offset <= end).then(|| file.slice(start..offset))
}
