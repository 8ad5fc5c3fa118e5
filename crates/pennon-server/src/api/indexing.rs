//! The requests about indexes that RPC and REST share, and those of indexers.

use std::sync::Arc;

use pennon_core::{IndexSummary, Permission, Result, TableId, TableInfo};
use pennon_proto::{
    indexing::{IndexBuild, IndexBuildId, IndexingRequest},
    service::VersionSelector,
};
use pennon_transport::{Body, encode_message};

use super::{Services, auth::Principal, repeats::authorize_write, s3};
use crate::lance_commit::{IndexChange, change_index};

pub(super) async fn answer_indexer(
    services: &Arc<Services>,
    principal: &Principal,
    request: IndexingRequest,
) -> Result<Body> {
    services.authorizer.check_namespace(principal, &[], Permission::Write)?;
    let committer = &services.committer;
    match request {
        IndexingRequest::Claim => {
            let (owned_services, principal) = (services.clone(), *principal);
            let claim = async move { claim_build(&owned_services, &principal) };
            encode_message(&services.runtime.background.run(claim).await?)
        }
        IndexingRequest::Renew { id, is_rebuild } => {
            encode_message(&committer.renew_index_build(id, is_rebuild).await?)
        }
        IndexingRequest::Finish { id, errors } => {
            encode_message(&committer.finish_index_build(id, errors).await?)
        }
    }
}

fn claim_build(services: &Services, principal: &Principal) -> Result<Option<IndexBuild>> {
    let open_handle = |info: &TableInfo| {
        let mut options = s3::issue_storage_options(services, principal, info)?;
        s3::mark_index_worker(&mut options);
        let handle_id = s3::find_handle_id(&options).unwrap_or_default();
        let build = IndexBuild {
            id: IndexBuildId { table_id: info.id, handle_id },
            table_name: info.name.clone(),
            url: services.cluster.info.url.clone(),
            table_uri: s3::format_table_uri(&info.location),
            storage_options: options.into_iter().collect(),
            version: Default::default(),
            indexes: Vec::new(),
            has_parallel_rebuild: services.committer.index_queue.has_rebuild(info.id),
        };
        Ok((handle_id, build))
    };
    let claim = services.committer.claim_index_build(open_handle)?;
    Ok(claim.map(|(build, version, indexes)| IndexBuild { version, indexes, ..build }))
}

/// As [`change_index`], for a principal that must have write permission.
pub(super) async fn authorize_index_change(
    services: &Services,
    principal: &Principal,
    mut change: IndexChange,
) -> Result<()> {
    let (catalog, table_id) = (&services.cluster.catalog, change.table_id);
    catalog.pass_read_barrier().await?;
    let transaction_id = *change.transaction_id.get_or_insert_with(|| catalog.new_transaction_id());
    authorize_write(services, principal, table_id, transaction_id).await?;
    let action = if change.request.is_some() { "create_index" } else { "drop_index" };
    let metadata = catalog.get_metadata();
    let table_name = metadata.tables.get(&table_id).map(|info| info.name.to_string());
    let subject = format!("{} of {}", change.name, table_name.unwrap_or(table_id.to_string()));
    let result = change_index(&services.committer, change).await;
    let key_hash = principal.get_catalog_key_hash();
    crate::cluster::audit::log_change(&metadata, key_hash, action, &subject, &result);
    result
}

pub(super) async fn list_latest_indexes(
    services: &Services,
    principal: &Principal,
    table_id: TableId,
) -> Result<Vec<IndexSummary>> {
    services.authorizer.authorize_table(principal, table_id, Permission::Read).await?;
    let table = services.tables.open_table(table_id).await?;
    services.tables.resolve_version(&table, VersionSelector::Latest).await?;
    services.authorizer.confirm_read(principal, table_id)?;
    services.committer.list_indexes(&table.get_head()).await
}
