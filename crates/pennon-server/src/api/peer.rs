//! The methods that only other cache nodes may call.

use std::{sync::Arc, time::Instant};

use bytes::Bytes;
use pennon_cache::{Admission, Extent, ExtentKey};
use pennon_core::{Result, encoding::Packed, error};
use pennon_transport::{Body, decode_message, encode_message};

use super::Services;
use crate::{
    cluster::peers::{self, encode_extents},
    jobs::placement::{PROBE_TIMEOUT, probe_store},
    lance_commit,
    pages::LoadRowExtentRequest,
};

pub async fn handle_peer_method(services: &Arc<Services>, method: u8, body: Bytes) -> Result<Body> {
    use peers::method::*;
    match method {
        GET_EXTENTS => {
            let mut extents = Vec::new();
            for key in decode_message::<Packed<Vec<u128>>>(&body)?.0.into_iter().map(ExtentKey) {
                let extent = services.pages.cache.get_extent_unless_overloaded(key).await;
                extents.extend(extent.map(|extent| (key, extent)));
            }
            encode_extents(&extents)
        }
        COPY_EXTENTS => services.pages.serve_extent_copies(&body).await,
        GET_RECORDS | GET_AWAITED_RECORDS | COPY_RECORDS => {
            let addresses = decode_message::<Packed<Vec<(u128, u32)>>>(&body)?.0.into_iter();
            let addresses: Vec<_> = addresses.map(|(key, index)| (ExtentKey(key), index)).collect();
            let is_awaited = method == GET_AWAITED_RECORDS;
            let admission = if is_awaited { Admission::Normal } else { Admission::Scan };
            let records = services.pages.cache.read_admitted_records(&addresses, admission);
            let records: Vec<_> =
                records.await.into_iter().map(Option::unwrap_or_default).collect();
            let extent = Extent::from_records(&records);
            drop(records);
            if method == COPY_RECORDS {
                let _memory = services.runtime.memory.track(extent.get_data().len());
                services.pages.copy_pacer.pace_bytes(extent.get_data().len() as u64).await;
            }
            encode_extents(&[(ExtentKey::default(), extent)])
        }
        INSERT_EXTENTS => services.pages.serve_fill(body).await.map(|()| Body::default()),
        LOAD_ROW_EXTENT => {
            let request: LoadRowExtentRequest = decode_message(&body)?;
            let table = services.tables.open_table(request.table_id).await?;
            let schemas = table.get_schema(&request.definition)?;
            services.pages.serve_row_extent(&request, schemas, table.get_head()).await
        }
        LOAD_BYTE_EXTENT => services.pages.serve_byte_extent(&body).await,
        RECORD_GATEWAY_READER => {
            *services.tables.open_table(decode_message(&body)?).await?.gateway_read_at.lock() =
                Some(Instant::now());
            Ok(Body::default())
        }
        HAS_KEY_INDEX => {
            let table = services.tables.get_table(decode_message(&body)?);
            encode_message(&table.is_some_and(|table| table.has_used_keys()))
        }
        LOOK_UP_KEYS => services.tables.serve_key_lookup(&body).await,
        HAS_EXTENTS => {
            let keys = decode_message::<Packed<Vec<u128>>>(&body)?.0.into_iter().map(ExtentKey);
            encode_message(&keys.map(|key| services.pages.cache.contains(key)).collect::<Vec<_>>())
        }
        GET_LOAD_REPORT => encode_message(&*services.cluster.catalog.get_load_report()),
        PROBE_STORE => {
            let store = services.store.clone();
            encode_message(
                &services
                    .runtime
                    .background
                    .run(async move { Ok(probe_store(&store, PROBE_TIMEOUT).await) })
                    .await?,
            )
        }
        PROBE_UPLOAD => encode_message(&services.writer.probe_upload().await),
        REPORT_STORE_LOSS => {
            services.cluster.record_store_loss(decode_message(&body)?);
            Ok(Body::default())
        }
        PURGE => Box::pin(services.purger.serve_peer_request(&body)).await,
        LANCE_COMMIT => lance_commit::handle_peer_request(&services.committer, body).await,
        _ => Err(error!(Unsupported, "method {method} is not served by a cache node")),
    }
}
