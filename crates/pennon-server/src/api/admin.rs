//! Answers the listings and catalog commands that native clients send.

use std::sync::{Arc, atomic::Ordering};

use pennon_core::{ClusterMetadata, Permission, Result, TableInfo, error};
use pennon_proto::admin::{AdminRequest, DroppedIndex, JobFailure, TableSummary};
use pennon_proto::catalog::{Command, CommandOptions};
use pennon_transport::{Body, encode_message};

use super::{
    Services, activity,
    auth::{self, Principal},
    indexing,
    repeats::{authorize_repeat, confirm_refusal, extract_refusal},
};
use crate::{
    cluster::audit,
    jobs::placement::{MAX_STORE_LATENCY, probe_store},
    lance_commit::IndexChange,
    pages::Schemas,
};

fn check_store_link(services: &Services) -> bool {
    !services.store.is_unresponsive() && services.writer.find_store_outage().is_none()
}

pub(crate) async fn answer_request(
    services: &Arc<Services>,
    principal: &Principal,
    request: AdminRequest,
) -> Result<Body> {
    let catalog = &services.cluster.catalog;
    let check_cluster_admin =
        || principal.check_permission(&catalog.get_metadata(), &[], Permission::Admin);
    let mut options = CommandOptions::default();
    if let AdminRequest::Execute { command, .. } | AdminRequest::ExecuteOnNamedTable { command, .. } =
        &request
        && let Command::SetRowTtl { table_id, ttl: Some(ttl) } = command
    {
        let check = async {
            services.authorizer.authorize_table(principal, *table_id, Permission::Write).await?;
            crate::jobs::row_expiry::check_ttl(&services.tables, *table_id, ttl).await
        };
        options.refusal = extract_refusal(Box::pin(check).await)?;
    }
    match request {
        AdminRequest::Execute { transaction_id, command } => encode_message(
            &services
                .authorizer
                .execute_command(principal, transaction_id, command, options)
                .await?,
        ),
        AdminRequest::ExecuteOnNamedTable { transaction_id, command, table } => {
            services.authorizer.check_namespace(principal, &table.0.namespace, Permission::Read)?;
            options.named_table = Some(table);
            let authorizer = &services.authorizer;
            encode_message(
                &authorizer.execute_command(principal, transaction_id, command, options).await?,
            )
        }
        AdminRequest::ResolveTable(name) => {
            catalog.pass_read_barrier().await?;
            let info = services.authorizer.find_table(principal, &name, Permission::Read)?;
            encode_message(&summarize_table(&catalog.get_metadata(), &info))
        }
        AdminRequest::ListTables(namespace) => {
            catalog.pass_read_barrier().await?;
            encode_message(&list_tables(&catalog.get_metadata(), principal, &namespace)?)
        }
        AdminRequest::ListVersions { table_id, range } => {
            services.authorizer.authorize_table(principal, table_id, Permission::Read).await?;
            let versions = catalog.list_versions(table_id, range).await?;
            services.authorizer.confirm_read(principal, table_id)?;
            encode_message(&versions)
        }
        AdminRequest::GetTableStatus(table_id) => {
            services.authorizer.authorize_table(principal, table_id, Permission::Read).await?;
            let status = catalog.get_table_status(table_id).await?;
            services.authorizer.confirm_read(principal, table_id)?;
            encode_message(&status)
        }
        AdminRequest::FindCommit { table_id, transaction_id } => {
            let commit = catalog.find_commit(transaction_id).await?;
            let table = (commit.filter(|it| it.table_id == table_id))
                .and_then(|commit| authorize_repeat(services, principal, commit).ok());
            let schemas = table.map(|(_, definition)| Schemas::new(&definition)).transpose()?;
            encode_message(&schemas.map(|schemas| schemas.ipc.clone()))
        }
        AdminRequest::GetCachedBytes(table_id) => {
            services.authorizer.authorize_table(principal, table_id, Permission::Read).await?;
            let table = services.tables.get_table(table_id);
            encode_message(&table.map_or(0, |table| table.cached_bytes.load(Ordering::Relaxed)))
        }
        AdminRequest::ChangeIndex { table_id, name, request, transaction_id } => {
            let change = IndexChange { table_id, name, request, transaction_id };
            let change = indexing::authorize_index_change(services, principal, change);
            encode_message(&Box::pin(change).await?)
        }
        AdminRequest::Purge { table_id, purge_id } => encode_message(
            &super::purge::poll_purge(services, principal, table_id, purge_id).await?,
        ),
        AdminRequest::ListIndexes(table_id) => {
            encode_message(&indexing::list_latest_indexes(services, principal, table_id).await?)
        }
        AdminRequest::Indexing(request) => {
            Box::pin(indexing::answer_indexer(services, principal, request)).await
        }
        AdminRequest::MeasureActivity => {
            check_cluster_admin()?;
            let measure = activity::measure_activity(services.clone());
            encode_message(&services.runtime.background.run(measure).await?)
        }
        AdminRequest::ListJobFailures => encode_message(&list_job_failures(services, principal)),
        AdminRequest::ListDroppedIndices => {
            let (indices, metadata) =
                (catalog.list_dropped_indices().await?, catalog.get_metadata());
            let indices = indices.into_iter().filter_map(|(table_id, index)| {
                let table = metadata.tables.get(&table_id)?.name.to_string();
                let is_readable = services.authorizer.is_table_readable(principal, table_id);
                is_readable.then_some(DroppedIndex { table, index })
            });
            encode_message(&indices.collect::<Vec<_>>())
        }
        AdminRequest::ListApiKeys => {
            encode_message(&services.authorizer.list_api_keys(principal).await?)
        }
        AdminRequest::CheckStoreLink => encode_message(&check_store_link(services)),
        AdminRequest::ProbeStoreLink => {
            let Services { store, writer, .. } = &**services;
            let timeout = MAX_STORE_LATENCY.saturating_sub(store.get_unanswered_duration());
            let has_outage = timeout.is_zero() || writer.find_store_outage().is_some();
            encode_message(&(!has_outage && probe_store(store, timeout).await))
        }
        AdminRequest::CheckRejection { transaction_id, kind } => {
            let transaction_id =
                services.authorizer.scope_transaction_id(principal, transaction_id);
            encode_message(&(catalog.find_rejection_kind(transaction_id).await? == Some(kind)))
        }
        AdminRequest::ConfirmRefusal(id) => {
            // Any other refusal of a key with a write grant is already the outcome of `id`.
            let error = error!(
                LimitExceeded,
                "an attempt of transaction {id} exceeded the size limit of a node; send the write with a new transaction id"
            );
            encode_message(&!confirm_refusal(services, principal, id, &error).await)
        }
        AdminRequest::ListUnusedLocations => {
            check_cluster_admin()?;
            encode_message(&catalog.list_unused_locations().await?)
        }
        AdminRequest::GetCatalogStatus => {
            check_cluster_admin()?;
            encode_message(&catalog.get_status().await?)
        }
        AdminRequest::ForceAdmission(node_id) | AdminRequest::ForceTrustedAdmission(node_id) => {
            check_cluster_admin()?;
            // Only an address that the catalog itself names is contacted.
            let member =
                catalog.get_status().await?.members.into_iter().find(|member| member.id == node_id);
            let member =
                member.ok_or_else(|| error!(NotFound, "catalog node {node_id} does not exist"))?;
            let trusts_disks = matches!(request, AdminRequest::ForceTrustedAdmission(_));
            let result = catalog.force_admission(&member.address, trusts_disks).await;
            let (key_hash, subject) = (principal.get_catalog_key_hash(), format!("node {node_id}"));
            audit::log_change(
                &catalog.get_metadata(),
                key_hash,
                "force_admission",
                &subject,
                &result,
            );
            encode_message(&result?)
        }
    }
}

/// A message can name a store key, so only an administrator of the cluster gets it.
fn list_job_failures(services: &Services, principal: &Principal) -> Vec<JobFailure> {
    let (cluster, authorizer) = (&services.cluster, &services.authorizer);
    let is_admin = authorizer.check_namespace(principal, &[], Permission::Admin).is_ok();
    let metadata = cluster.catalog.get_metadata();
    let failures = services.runtime.failures.list_failures().into_iter().filter_map(|failure| {
        let table = match failure.table_id {
            Some(table_id) if authorizer.is_table_readable(principal, table_id) => {
                Some(metadata.tables.get(&table_id)?.name.to_string())
            }
            None if is_admin => None,
            _ => return None,
        };
        let message =
            if is_admin { failure.error.message } else { format!("{:?}", failure.error.kind) };
        Some(JobFailure {
            node_id: cluster.info.id,
            job: failure.job.into(),
            table,
            failure_count: failure.failure_count,
            message,
        })
    });
    failures.collect()
}

fn list_tables(
    metadata: &ClusterMetadata,
    principal: &Principal,
    namespace: &[String],
) -> Result<Vec<TableSummary>> {
    let grant = principal.get_grant(metadata)?;
    // Listing a namespace above the key's own shows only what the key may read.
    if !grant.namespace.starts_with(namespace) {
        principal.check_permission(metadata, namespace, Permission::Read)?;
    }
    if !namespace.is_empty() && !metadata.namespaces.contains_key(namespace) {
        return Err(error!(
            NamespaceNotFound,
            "{} does not exist",
            auth::format_namespace(namespace)
        ));
    }
    let is_listed = |info: &TableInfo| {
        let table_namespace = &info.name.namespace;
        info.is_created
            && !info.name.is_staged()
            && table_namespace.starts_with(namespace)
            && grant.is_allowed(table_namespace, Permission::Read)
    };
    let tables = metadata.table_ids.values().filter_map(|table_id| metadata.tables.get(table_id));
    Ok(tables.filter(|info| is_listed(info)).map(|info| summarize_table(metadata, info)).collect())
}

fn summarize_table(metadata: &ClusterMetadata, info: &TableInfo) -> TableSummary {
    let placement = metadata.placements.get(&info.id).map(|placement| (**placement).clone());
    TableSummary { info: info.clone(), placement: placement.unwrap_or_default() }
}
