//! The requests about indexes that RPC and REST share, and those of indexers.

use std::sync::Arc;

use pennon_core::{IndexRequest, IndexSummary, Permission, Result, TableId, TableInfo};
use pennon_proto::{
    indexing::{IndexBuild, IndexBuildId, IndexingRequest},
    service::VersionSelector,
};
use pennon_transport::{Body, encode_message};

use super::{Services, auth::Principal, s3};
use crate::lance_commit::change_index;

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
        let options = s3::issue_storage_options(services, principal, info)?;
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
    table_id: TableId,
    name: String,
    request: Option<IndexRequest>,
) -> Result<()> {
    services.cluster.catalog.pass_read_barrier().await?;
    let info = services.authorizer.authorize_table(principal, table_id, Permission::Write).await?;
    let action = if request.is_some() { "create_index" } else { "drop_index" };
    let (subject, key_hash) =
        (format!("{name} of {}", info.name), principal.get_catalog_key_hash());
    let result = change_index(&services.committer, table_id, name, request).await;
    let metadata = services.cluster.catalog.get_metadata();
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
    services.committer.index_queue.list_indexes(&table.get_head())
}
