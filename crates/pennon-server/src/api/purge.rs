//! The request for a purge, which RPC and REST share.

use pennon_core::{Permission, Result, TableId};
use pennon_proto::admin::PurgeReport;

use super::{Services, auth::Principal};

/// See [`pennon_proto::admin::AdminRequest::Purge`].
pub(super) async fn poll_purge(
    services: &Services,
    principal: &Principal,
    table_id: TableId,
    purge_id: u64,
) -> Result<Option<PurgeReport>> {
    let (catalog, key_hash) = (&services.cluster.catalog, principal.get_catalog_key_hash());
    catalog.pass_read_barrier().await?;
    let info = services.authorizer.authorize_table(principal, table_id, Permission::Admin).await;
    if info.is_err() {
        let (metadata, subject) = (catalog.get_metadata(), format!("table {table_id}"));
        crate::cluster::audit::log_change(&metadata, key_hash, "purge_table", &subject, &info);
    }
    Box::pin(services.purger.poll_purge(info?.id, purge_id, key_hash)).await
}
