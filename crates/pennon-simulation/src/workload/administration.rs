//! Creating and dropping tables, tags and leases, and changing the voters.

use std::sync::Arc;

use pennon_core::{ErrorKind, NodeId, TableName, Version};
use pennon_proto::catalog::{Command, LeaseKind};
use rand::{random_bool, random_range};

use super::{CacheNode, reads, writes};
use crate::environment::system::get_elapsed_ms;
use crate::environment::{HostId, sleep_ms};
use crate::history::{HISTORY, Pin, Write, WriteKind, count_event, get_timestamp};

const TABLE_NAMES: [&str; 2] = ["first", "second"];

/// Declares a free name, and commits the first version of a declared one.
pub async fn create_table(node: Arc<CacheNode>) -> Option<()> {
    let name = TableName::parse_identifier(TABLE_NAMES[random_range(0..TABLE_NAMES.len())], "$");
    let metadata = node.catalog.get_metadata();
    let info = match metadata.table_ids.get(&name) {
        Some(table_id) => metadata.tables[table_id].clone(),
        None => {
            let command = Command::DeclareTable { name, retention_s: None, properties: [].into() };
            let sent_at_ms = get_elapsed_ms();
            let info = node.catalog.execute(command).await.ok()?.into_table().ok()?;
            let (timestamp, mut history) = (get_timestamp(), HISTORY.lock());
            let table = history.tables.entry(info.id).or_default();
            table.declaration_sent_at_ms = sent_at_ms;
            table.declared_at.push(timestamp);
            info
        }
    };
    HISTORY.lock().tables.entry(info.id).or_default().location = info.location.clone();
    if !info.is_created {
        let (kind, base_version) = (WriteKind::Create, Version(0));
        let write = Write { table_id: info.id, kind, base_version, keys: vec![0, 1] };
        writes::start_transaction(&node, vec![write]).await;
    }
    Some(())
}

pub async fn close_or_drop_table(node: Arc<CacheNode>) -> Option<()> {
    let table_id = node.choose_table()?.id;
    // Without a table no commit is sent, which the liveness checks would take for an outage.
    if random_bool(0.92) || node.catalog.get_metadata().tables.len() == 1 {
        node.catalog.unsubscribe(table_id);
        node.tables.0.lock().remove(&table_id);
        return Some(());
    }
    let sent_at = get_timestamp();
    HISTORY.lock().tables.get_mut(&table_id)?.drop_sent_at.get_or_insert(sent_at);
    node.catalog.execute(Command::DropTable { table_id }).await.ok()?;
    let acknowledged_at = get_timestamp();
    HISTORY.lock().tables.get_mut(&table_id)?.drop_acknowledged_at.get_or_insert(acknowledged_at);
    count_event("dropped_tables");
    Some(())
}

/// Holds a tag or a lease for up to several cleanup delays, then reads its version and lets go.
pub async fn pin_version(node: Arc<CacheNode>) -> Option<()> {
    let (table_id, version) = reads::choose_version(&node).await?;
    let duration_s = random_range(1..20);
    let until_ms = get_elapsed_ms() + duration_s * 1000;
    let is_lease = random_bool(0.5);
    let release = if is_lease {
        let command =
            Command::AcquireLease { table_id, kind: LeaseKind::Reader(version), duration_s };
        let lease_id = node.catalog.execute(command).await.ok()?.into_lease().ok()?;
        Command::ReleaseLease { table_id, lease_id }
    } else {
        let tag = format!("tag-{}", rand::random::<u64>());
        node.catalog
            .execute(Command::CreateTag { table_id, tag: tag.clone(), version })
            .await
            .ok()?;
        Command::DeleteTag { table_id, tag }
    };
    let granted_at = get_timestamp();
    HISTORY.lock().pins.push(Pin { table_id, version, is_lease, granted_at, until_ms });
    sleep_ms(until_ms.saturating_sub(get_elapsed_ms() + 500)).await;
    reads::read_version(&node, table_id, version).await;
    while get_elapsed_ms() < until_ms {
        sleep_ms(100).await;
    }
    node.catalog.execute(release).await.ok().map(drop)
}

/// Repeats the change until it succeeds, as an operator would.
pub async fn change_voter(
    host_id: HostId,
    catalog_ids: Vec<HostId>,
    voter_id: HostId,
    is_added: bool,
) {
    let node = CacheNode::start(host_id, &catalog_ids, false);
    let node_id = NodeId(voter_id);
    let command = match is_added {
        true => Command::AddVoter { node_id, address: voter_id.to_string() },
        false => Command::RemoveVoter { node_id },
    };
    while let Err(error) = node.catalog.execute(command.clone()).await {
        if !is_added && error.kind == ErrorKind::NotFound {
            return;
        }
        sleep_ms(200).await;
    }
}
