//! Reading the whole catalog that the archive holds at one object.

use std::ops::RangeInclusive;

use imbl::OrdMap;
use pennon_core::{ClusterMetadata, Result, TableId, error};
use pennon_store::{Priority, Store};

use super::{
    ARCHIVE_PREFIX, Trailer, decode_block, format::FOOTER_BYTES, format_object_key, parse_object_id,
};
use crate::state::{
    DeregisteredTable, DroppedTable, FormerHeads, Retention, TableArchive, TagFiles,
};

#[derive(Default)]
pub(crate) struct ArchivedCatalog {
    pub metadata: ClusterMetadata,
    pub metadata_version: u64,
    pub retentions: OrdMap<TableId, Retention>,
    pub tag_files: OrdMap<TableId, TagFiles>,
    pub tables: OrdMap<TableId, TableArchive>,
    pub dropped_tables: Vec<DroppedTable>,
    pub deregistered_tables: Vec<DeregisteredTable>,
    pub owned_since_ms: u64,
    pub clock_ms: u64,
    /// `None` before format version 6.
    pub incarnation: Option<u64>,
    pub max_transaction_ms: u64,
    /// `None` before format version 4.
    pub former_heads: Option<FormerHeads>,
}

/// The highest object id within `ids`.
pub(crate) async fn find_newest_object_id(
    store: &Store,
    ids: RangeInclusive<u64>,
) -> Result<Option<u64>> {
    let (mut cursor, mut newest_id) = (format_object_key(ids.start().saturating_sub(1)), None);
    loop {
        let page = store.list_page(ARCHIVE_PREFIX, Some(&cursor), Priority::Demand).await?;
        let Some(last_object) = page.last() else { return Ok(newest_id) };
        cursor = last_object.key.clone();
        let page_ids = page.iter().filter_map(|object| parse_object_id(&object.key));
        newest_id = page_ids.filter(|id| ids.contains(id)).max().or(newest_id);
    }
}

/// Replays the trailers from the last directory to the object `object_id`.
pub(crate) async fn load_catalog(store: &Store, object_id: u64) -> Result<ArchivedCatalog> {
    let mut trailers = vec![read_trailer(store, object_id).await?];
    while let Some(Trailer { update, directory: None, .. }) = trailers.last() {
        let previous_id = update.previous_object_id.filter(|id| Some(*id) < update.object_id);
        let previous_id =
            previous_id.ok_or_else(|| error!(Internal, "the archive has no directory"))?;
        trailers.push(read_trailer(store, previous_id).await?);
    }
    let mut catalog = ArchivedCatalog::default();
    for mut trailer in trailers.into_iter().rev() {
        catalog.apply_metadata(&mut trailer);
        catalog.tables = trailer.directory.unwrap_or(catalog.tables);
        catalog.owned_since_ms = match trailer.owned_since_ms {
            0 => trailer.update.get_max_creation_time_ms(),
            time_ms => time_ms,
        };
        catalog.metadata_version = trailer.update.metadata_version;
        catalog.incarnation = trailer.stamp.map(|stamp| stamp.incarnation);
        catalog.clock_ms = trailer.update.clock_ms;
        catalog.max_transaction_ms = trailer.max_transaction_ms;
        catalog.deregistered_tables = trailer.deregistered_tables;
        catalog.former_heads = trailer.former_heads.or(catalog.former_heads);
        for update in &trailer.tables {
            catalog.tables.entry(update.table_id).or_default().apply_update(update);
        }
    }
    Ok(catalog)
}

pub(crate) async fn read_trailer(store: &Store, object_id: u64) -> Result<Trailer> {
    let key = format_object_key(object_id);
    let size_bytes = store.head(&key, Priority::Demand).await?.size_bytes;
    let footer_offset = size_bytes.saturating_sub(FOOTER_BYTES);
    let footer = store.get_range(&key, footer_offset..size_bytes, Priority::Demand).await?;
    let trailer_offset =
        footer[..].try_into().ok().map(u64::from_le_bytes).filter(|offset| *offset < footer_offset);
    let trailer_offset =
        trailer_offset.ok_or_else(|| error!(Internal, "{key} has a malformed footer"))?;
    decode_block(&store.get_range(&key, trailer_offset..footer_offset, Priority::Demand).await?)
}
