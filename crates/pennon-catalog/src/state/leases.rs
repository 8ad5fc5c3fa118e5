//! The limit on a table's leases, with which no API key can lock out another.

use pennon_core::{ApiKeyHash, Result, TableId, ensure, stored_format::FormatVersion};
use pennon_proto::catalog::LeaseKind;

use super::{CatalogState, table::Lease};

const MAX_LEASE_COUNT: usize = 1000;
/// A key may hold this many leases on a table whose limit others have reached. The root key and
/// the nodes count as one key.
const RESERVED_LEASE_COUNT: usize = 100;
/// Beyond this only the root key and the nodes get their reserve: an administrator can create keys.
const MAX_TOTAL_LEASE_COUNT: usize = 3000;

impl CatalogState {
    /// Precedes a new lease. At the limit, it ends the leases of revoked keys.
    pub(super) fn admit_lease(
        &mut self,
        table_id: TableId,
        kind: LeaseKind,
        api_key_hash: Option<ApiKeyHash>,
    ) -> Result<()> {
        let mut leases = self.get_table(table_id)?.leases.clone();
        if leases.len() < MAX_LEASE_COUNT {
            return Ok(());
        }
        ensure!(
            !self.is_replaying_version_3(),
            LimitExceeded,
            "the table has {MAX_LEASE_COUNT} leases"
        );
        // A table has at most one.
        if kind == LeaseKind::Deregistration {
            return Ok(());
        }
        let is_revoked = |lease: &Lease| {
            lease.api_key_hash.is_some_and(|hash| {
                hash != UNKNOWN_API_KEY_HASH && !self.metadata.api_keys.contains_key(&hash)
            })
        };
        let is_reader = |lease: &Lease| matches!(lease.kind, LeaseKind::Reader(_));
        leases = leases.into_iter().filter(|(_, lease)| !is_revoked(lease)).collect();
        let own_count = leases.values().filter(|lease| lease.api_key_hash == api_key_hash).count();
        ensure!(
            leases.len() < MAX_LEASE_COUNT || own_count < RESERVED_LEASE_COUNT,
            LimitExceeded,
            "the table has {MAX_LEASE_COUNT} leases, and the API key holds {own_count} of them"
        );
        ensure!(
            leases.len() < MAX_TOTAL_LEASE_COUNT || api_key_hash.is_none(),
            LimitExceeded,
            "the table has {MAX_TOTAL_LEASE_COUNT} leases"
        );
        let is_paused = !leases.values().all(is_reader);
        self.get_table_mut(table_id)?.leases = leases;
        self.update_table_info(table_id, |info| info.is_compaction_paused = is_paused);
        Ok(())
    }
}

/// Stands for the key of a lease from before format version 4.
const UNKNOWN_API_KEY_HASH: ApiKeyHash = [0; 32];

pub(super) fn deserialize_api_key_hash<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<ApiKeyHash>, D::Error> {
    match FormatVersion::get_decoded_version() < FormatVersion::V4 {
        true => Ok(Some(UNKNOWN_API_KEY_HASH)),
        false => serde::Deserialize::deserialize(deserializer),
    }
}
